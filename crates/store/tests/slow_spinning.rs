//! What one spinning disk sustains under appends to 300 files, in simulated time.
//!
//! The disk is the lab's: 150 MB/s, and 8 ms for a seek or a sync. Every size and rate is divided by `SCALE`.

#[allow(dead_code)]
#[path = "store/sample.rs"]
mod sample;

use std::cell::RefCell;
use std::path::Path;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::frame::Header;
use protocol::level::Level;
use protocol::{Sequence, WriterId};
use sim_runtime::DiskLatency;
use tallyfs_store::{Config, Store};

use crate::sample::{SEALED, Sample, TestStore};

const SCALE: usize = 8;
const FILES: usize = 300;
const CHUNK_BYTES: u32 = (64 << 20) / SCALE as u32;
/// No more appends than this are in flight, so an offered rate that is too high is a closed loop.
const WRITERS: usize = 600;
const SEEK_TIME: Duration = Duration::from_millis(8);

#[derive(Clone, Copy)]
struct Load {
    offered_mb_s: f64,
    seconds: u64,
    log_mib: u64,
    is_log_on_flash: bool,
    /// The exponent of Zipf's law, by which files are chosen.
    skew: f64,
    /// Every 5 s the files are replaced, and 5 s later the old ones are sealed and removed.
    replaces_files: bool,
}

/// The figures of the appends that were sent after the first 20 s.
#[derive(Debug)]
struct Measured {
    mb_s: f64,
    p99: Duration,
    longest: Duration,
}

fn config(load: Load) -> Config {
    let usual = Config::default();
    Config {
        log_dir: load.is_log_on_flash.then(|| "/ssd".into()),
        log_bytes: (load.log_mib << 20) / SCALE as u64,
        segment_bytes: usual.segment_bytes / SCALE as u64,
        cache_bytes: usual.cache_bytes / SCALE,
        run_bytes: usual.run_bytes / SCALE,
        transfer_bytes: usual.transfer_bytes / SCALE,
        ..usual
    }
}

fn uniform() -> f64 {
    (runtime::random() >> 11) as f64 / (1u64 << 53) as f64
}

/// Makes a sample hold only its file's next frame.
fn advance(sample: &mut Sample, record_bytes: usize) {
    if sample.whole().length > CHUNK_BYTES {
        *sample = Sample::in_file(sample.handle.lease.file.0, sample.handle.index.0 + 1, []);
    }
    let payload = runtime::random().to_le_bytes().repeat(record_bytes / 8);
    let mut digest = sample.whole();
    let header = Header::record(WriterId(1), Sequence(0), &payload).placed(sample.handle, digest.length);
    digest.add(&header);
    sample.frames = vec![[&header.encode()[..], &payload].concat().into()];
    sample.prefixes = vec![*sample.prefixes.last().unwrap(), digest];
}

async fn remove_later(store: Store, files: Vec<Sample>) {
    runtime::sleep(Duration::from_secs(5)).await;
    let sealing = futures::stream::iter(Vec::from_iter(
        files.iter().map(|it| store.adopt(it.handle, SEALED, it.whole())),
    ));
    sealing.buffer_unordered(64).for_each(async |adopted| _ = adopted.unwrap()).await;
    let replicas = Vec::from_iter(files.iter().flat_map(|it| store.replicas_of(it.handle.lease)));
    store.delete_all(replicas.into_iter().map(|it| it.handle)).await.unwrap();
}

/// Sends records of 1 to 256 KiB at random times, to files that are chosen by Zipf's law.
async fn offer(store: &TestStore, load: Load) -> Measured {
    let mut files = Vec::from_iter((1..=FILES as u64).map(|file| Sample::in_file(file, 0, [])));
    let weights = Vec::from_iter(
        (1..=FILES).map(|rank| (1..=rank).map(|it| (it as f64).powf(-load.skew)).sum::<f64>()),
    );
    let mean_bytes = 1024.0 * 255.0 / 256f64.ln();
    let began = runtime::now();
    let window = began + Duration::from_secs(20)..began + Duration::from_secs(load.seconds);
    let answers = RefCell::new(Vec::new());
    let (mut in_flight, mut due) = (FuturesUnordered::new(), began);
    let (mut replaced, mut removals) = (began, Vec::new());
    while runtime::now() < window.end {
        if load.replaces_files && replaced.elapsed() >= Duration::from_secs(5) {
            replaced = runtime::now();
            let next = files
                .iter()
                .map(|it| Sample::in_file(it.handle.lease.file.0 + FILES as u64, 0, []))
                .collect();
            let old = std::mem::replace(&mut files, next);
            removals.push(runtime::Task::spawn(remove_later(Store::clone(store), old)));
        }
        let pick = uniform() * weights[FILES - 1];
        let file = &mut files[weights.partition_point(|it| *it < pick)];
        let record_bytes = 1024.0 * 256f64.powf(uniform());
        advance(file, record_bytes as usize / SCALE);
        let (appending, sent, answers) = (file.append(store, 0), runtime::now(), &answers);
        if file.whole().length > CHUNK_BYTES {
            store.close(file.handle);
        }
        in_flight.push(async move {
            appending.await.unwrap();
            answers.borrow_mut().push((sent.elapsed(), sent, record_bytes));
        });
        if in_flight.len() == WRITERS {
            in_flight.next().await;
        }
        due = due + Duration::from_secs_f64(-(1.0 - uniform()).ln() * mean_bytes / (load.offered_mb_s * 1e6));
        if runtime::now() < due {
            let _ = runtime::timeout_at(due, async { while in_flight.next().await.is_some() {} }).await;
            runtime::sleep_until(due).await;
        }
    }
    in_flight.count().await;
    let mut answers = answers.take();
    answers.retain(|(_, sent, _)| window.contains(sent));
    answers.sort_unstable_by_key(|(wait, ..)| *wait);
    Measured {
        mb_s: answers.iter().map(|it| it.2).sum::<f64>() / 1e6 / (window.end - window.start).as_secs_f64(),
        p99: answers[answers.len() * 99 / 100].0,
        longest: answers[answers.len() - 1].0,
    }
}

fn measure(load: Load) -> Measured {
    sim_runtime::run(0, async move |world| {
        let machine = world.machine("a");
        let disk = machine.disk();
        machine.mount("/ssd");
        disk.set_latency(DiskLatency { sync: SEEK_TIME..=SEEK_TIME, ..DiskLatency::default() });
        disk.set_seek_time(SEEK_TIME);
        disk.set_read_rate(Some(150_000_000 / SCALE as u64));
        disk.set_write_rate(Some(150_000_000 / SCALE as u64));
        disk.share_syncs();
        let offering = async move {
            let store = TestStore::open(Path::new("/disk"), config(load)).await.unwrap();
            store.raise_level(Level::NEWEST).await.unwrap();
            offer(&store, load).await
        };
        let measured = machine.run(offering).await;
        println!("{measured:?}");
        measured
    })
}

const STEADY: Load = Load {
    offered_mb_s: 30.0,
    seconds: 80,
    log_mib: 1 << 20,
    is_log_on_flash: false,
    skew: 1.0,
    replaces_files: false,
};

#[test]
fn the_drain_keeps_up_with_a_steady_load_without_stalling_it() {
    let measured = measure(STEADY);
    assert!(
        measured.p99 < Duration::from_millis(250) && measured.longest < Duration::from_millis(500),
        "{measured:?}"
    );
}

#[test]
fn a_flood_that_has_filled_the_log_gets_a_fifth_of_the_disks_speed() {
    let measured = measure(Load { offered_mb_s: 200.0, log_mib: 1024, ..STEADY });
    assert!(measured.mb_s > 30.0, "{measured:?}");
}

#[test]
fn with_its_log_on_flash_the_disk_takes_90_mb_s_within_50_ms() {
    let measured =
        measure(Load { offered_mb_s: 90.0, seconds: 100, log_mib: 4096, is_log_on_flash: true, ..STEADY });
    assert!(measured.mb_s > 88.0 && measured.p99 < Duration::from_millis(50), "{measured:?}");
}

#[test]
fn no_append_is_left_behind_while_the_log_is_full_and_files_are_removed() {
    for skew in [0.0, 1.0] {
        let measured =
            measure(Load { offered_mb_s: 200.0, log_mib: 128, skew, replaces_files: true, ..STEADY });
        assert!(measured.longest < Duration::from_secs(7), "{measured:?}");
    }
}
