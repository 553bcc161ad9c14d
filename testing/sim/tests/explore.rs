#![allow(clippy::all)]
use futures::future::join_all;
use protocol::level::Added;
use protocol::messages::coding::{CodingRule, GetCoding, SetCoding};
use protocol::messages::housekeeping::{Limits, SetLimits};
use runtime::{now, sleep};
use sim_runtime::DiskLatency;
use std::time::Duration;
use tallyfs_sim::{Cluster, Settings};
const SECOND: Duration = Duration::from_secs(1);
fn knob(name: &str) -> usize {
    std::env::var(name).unwrap().parse().unwrap()
}
#[test]
fn explore() {
    let scale = knob("S");
    let mut settings = Settings {
        disks_by_server: vec![1; 12],
        racks: 4,
        files: 24,
        ..Settings::plain(((knob("C") << 20) / scale) as u32)
    };
    settings.chunkserver.copy_piece_bytes /= scale as u32;
    settings.chunkserver.store.transfer_bytes /= scale;
    settings.chunkserver.store.segment_bytes /= scale as u64;
    settings.chunkserver.store.cache_bytes = 0;
    settings.coordinator.repair.scrub_bytes_per_second = 1;
    let quick = SECOND / 50_000;
    settings.disk = DiskLatency { call: quick..=quick, sync: quick..=quick };
    sim_runtime::run(0, move |world| async move {
        let cluster = Cluster::start(&world, settings).await;
        cluster
            .operator
            .clone()
            .run(async move {
                let client = cluster.client();
                let mut appenders = Vec::new();
                for file in cluster.files() {
                    cluster.release(&file, protocol::Offset(u64::MAX));
                    appenders.push(client.appender(&file.path).await.unwrap());
                }
                let record =
                    bytes::Bytes::from(Vec::from_iter((0..110_000 / scale).map(|_| runtime::random() as u8)));
                let append = async |nth: usize| {
                    cluster.append(&appenders[nth], record.clone()).await.unwrap().await.unwrap()
                };
                let secs = knob("T") as u32;
                for _ in 0..secs * 8 {
                    join_all((0..100).map(|_| append(0))).await;
                }
                for server in &cluster.servers {
                    let disk = &server.disks[0].1;
                    let rate = Some((knob("D") * 1_000_000 / scale) as u64);
                    disk.set_read_rate(rate);
                    disk.set_write_rate(rate);
                    if knob("SH") == 1 {
                        disk.share_drive_with(&cluster.servers[0].disks[0].1);
                    }
                }
                client
                    .change(&SetLimits(Limits { server: Some(100_000_000 / scale as u64), ..Limits::NONE }))
                    .await
                    .unwrap();
                let path: protocol::FilePath = cluster.files()[0].path.parse().unwrap();
                let mut out = String::new();
                for codes in [false, true] {
                    if codes {
                        client
                            .change(&SetCoding {
                                added: Added,
                                path: path.clone(),
                                rule: Some(CodingRule::After(Duration::ZERO)),
                            })
                            .await
                            .unwrap();
                    }
                    let secs = if codes { secs } else { 3 };
                    let timed = async |nth: u32| {
                        sleep(SECOND * nth / 500).await;
                        let began = now();
                        append(1 + nth as usize % 23).await;
                        began.elapsed()
                    };
                    let coded = async || {
                        client
                            .call(&GetCoding { added: Added, path: path.clone() })
                            .await
                            .unwrap()
                            .coded_bytes
                            * scale as u64
                            / 1_000_000
                    };
                    let (mut times, mid) = futures::join!(join_all((0..500 * secs).map(timed)), async {
                        sleep(SECOND * secs / 3).await;
                        coded().await
                    });
                    if !codes {
                        times.drain(..500);
                    }
                    times.sort();
                    out += &format!(
                        " | p50 {:.1?} p99 {:.1?} coded {} MB/s",
                        times[times.len() / 2],
                        times[times.len() * 99 / 100],
                        (coded().await - mid) * 3 / 2 / secs as u64
                    );
                }
                println!("RESULT {out}");
            })
            .await;
    });
}
