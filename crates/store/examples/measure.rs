//! Measures the store alone: `cargo run --release -p tallyfs-store --example measure -- DIR`.
//!
//! It writes about 2 GB under `DIR`, and removes it again.

use std::fs;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use protocol::{ChunkIndex, FileId, Handle, LeaseId, Version};
use runtime::Task;
use tallyfs_store::{Config, Store, replica_path};

const VERSION: Version = Version(1);
const READ_REPLICAS: u32 = 16;
const READ_REPLICA_BYTES: u32 = 64 << 20;

#[tokio::main]
async fn main() {
    let under = std::env::args().nth(1).expect("give a directory on the disk to be measured");
    let dir = tempfile::tempdir_in(under).unwrap();
    let store = start_up(dir.path()).await;
    idle().await;
    append(&store, 2, 1, 4 << 10, 1000).await;
    append(&store, 3, 64, 4 << 10, 200).await;
    append(&store, 4, 64, 128 << 10, 100).await;
    append(&store, 5, READ_REPLICAS, 1 << 20, READ_REPLICA_BYTES >> 20).await;
    for piece_bytes in [64 << 10, 1 << 20, 4 << 20] {
        read(&store, 5, piece_bytes).await;
    }
}

fn handle(file: u64, index: u32) -> Handle {
    LeaseId { file: FileId(file), version: VERSION }.handle(ChunkIndex(index))
}

async fn start_up(dir: &Path) -> Store {
    drop(Store::open(dir, Config::default()).await.unwrap());
    (0..35_000).for_each(|index| fs::write(replica_path(dir, handle(1, index), VERSION), []).unwrap());
    let (began, before_kib) = (runtime::now(), resident_kib());
    let store = Store::open(dir, Config::default()).await.unwrap();
    println!("open with 35,000 replicas: {:.0?}, {} KiB more", began.elapsed(), resident_kib() - before_kib);
    store
}

async fn idle() {
    let before = cpu_time();
    runtime::sleep(Duration::from_secs(9)).await;
    println!("idle: {:.0?} of CPU a second", cpu_time().saturating_sub(before) / 9);
}

/// Each replica has one append under way at a time.
async fn append(store: &Store, file: u64, replicas: u32, piece_bytes: u32, pieces: u32) {
    let (began, piece) = (runtime::now(), Bytes::from(vec![7; piece_bytes as usize]));
    let writers = (0..replicas).map(async |index| {
        for position in (0..pieces).map(|count| count * piece_bytes) {
            store.append_and_wait(handle(file, index), position, vec![piece.clone()]).await.unwrap();
        }
        store.close(handle(file, index));
    });
    join_all(writers).await;
    let time = began.elapsed();
    let speed = f64::from(replicas * pieces * piece_bytes) / time.as_secs_f64() / 1e6;
    println!(
        "append {} KiB to {replicas} replicas: {:.2?} each, {speed:.0} MB/s",
        piece_bytes >> 10,
        time / pieces
    );
}

async fn read(store: &Store, file: u64, piece_bytes: u32) {
    let began = runtime::now();
    let readers = (0..READ_REPLICAS).map(|index| {
        let store = store.clone();
        Task::spawn(async move {
            for position in (0..READ_REPLICA_BYTES).step_by(piece_bytes as usize) {
                store.read(handle(file, index), VERSION, position, piece_bytes).await.unwrap();
            }
        })
    });
    join_all(readers).await;
    let speed = f64::from(READ_REPLICAS * READ_REPLICA_BYTES) / began.elapsed().as_secs_f64() / 1e6;
    println!(
        "read {} KiB from the page cache, {READ_REPLICAS} at a time: {speed:.0} MB/s",
        piece_bytes >> 10
    );
}

fn resident_kib() -> i64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    status.split_whitespace().skip_while(|word| *word != "VmRSS:").nth(1).unwrap().parse().unwrap()
}

fn cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
