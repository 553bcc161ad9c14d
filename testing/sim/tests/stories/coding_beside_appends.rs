//! Coding beside appends, on twelve servers that share one drive. Sizes and rates are a sixteenth of the real ones.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use protocol::level::Added;
use protocol::messages::coding::{CodingRule, GetCoding, SetCoding};
use protocol::{FilePath, Offset};
use runtime::{now, sleep};
use sim_runtime::DiskLatency;
use tallyfs_sim::{Settings, Story};

const SECOND: Duration = Duration::from_secs(1);
const SCALE: u32 = 16;
/// The appends come to 55 MB/s.
const RECORD_BYTES: u32 = 220_000 / SCALE;
const RECORDS_PER_SECOND: u32 = 250;
const DRIVE_BYTES_PER_SECOND: u32 = 600_000_000 / SCALE;
const FILES: usize = 24;

#[test]
fn coding_takes_what_appends_leave_of_a_shared_drive_and_keeps_their_p99_within_50_ms() {
    let mut settings =
        Settings { disks_by_server: vec![1; 12], racks: 4, files: FILES, ..Settings::plain(400 << 10) };
    let quick = Duration::from_micros(20);
    settings.disk = DiskLatency { call: quick..=quick, sync: quick..=quick };
    settings.chunkserver.copy_piece_bytes /= SCALE;
    settings.chunkserver.store.transfer_bytes /= SCALE as usize;
    settings.chunkserver.store.segment_bytes /= u64::from(SCALE);
    settings.chunkserver.store.cache_bytes = 0;
    settings.coordinator.repair.scrub_bytes_per_second = 1;
    Story::on(settings).tell(async |cluster, client| {
        let mut appenders = Vec::new();
        for file in cluster.files() {
            // There are no faults, so the checkers needn't search the disks at each acknowledgement.
            cluster.release(&file, Offset(u64::MAX));
            appenders.push(client.appender(&file.path).await.unwrap());
        }
        let record = Bytes::from_iter((0..RECORD_BYTES).map(|_| runtime::random() as u8));
        let time_append = async |nth: u32, file: usize| {
            sleep(SECOND * nth / RECORDS_PER_SECOND).await;
            let began = now();
            cluster.append(&appenders[file], record.clone()).await.unwrap().await.unwrap();
            began.elapsed()
        };
        join_all((0..3 * RECORDS_PER_SECOND).map(|nth| time_append(nth, 0))).await;
        for (_, disk) in cluster.servers.iter().flat_map(|server| &server.disks) {
            disk.set_read_rate(Some(DRIVE_BYTES_PER_SECOND.into()));
            disk.set_write_rate(Some(DRIVE_BYTES_PER_SECOND.into()));
            disk.share_drive_with(&cluster.servers[0].disks[0].1);
        }

        let path: FilePath = cluster.files()[0].path.parse().unwrap();
        let rule = Some(CodingRule::After(Duration::ZERO));
        client.change(&SetCoding { added: Added, path: path.clone(), rule }).await.unwrap();
        let appends = (0..5 * RECORDS_PER_SECOND).map(|nth| time_append(nth, nth as usize % FILES));
        let mut times = join_all(appends).await.split_off(RECORDS_PER_SECOND as usize);
        times.sort();
        let p99 = times[times.len() * 99 / 100];
        let coded_bytes = client.call(&GetCoding { added: Added, path }).await.unwrap().coded_bytes;
        assert!(p99 < SECOND / 20 && coded_bytes > 0, "a p99 of {p99:?}, with {coded_bytes} bytes coded");
    });
}
