//! What one spinning disk sustains under appends to 300 files, in simulated time.
//!
//! The disk is the lab's: 150 MB/s, and 8 ms for a seek or a sync. Every size and rate is divided by `SCALE`.

#[allow(dead_code)]
#[path = "store/sample.rs"]
mod sample;

use std::cell::RefCell;
use std::collections::VecDeque;
use std::path::Path;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::frame::Header;
use protocol::level::Level;
use protocol::{
    ChunkIndex, FileId, Handle, LeaderEpoch, LeaseId, LogIndex, LogPosition, Sequence, Version, WriterId,
};
use runtime::Instant;
use sim_runtime::{DiskLatency, Machine, World};
use tallyfs_store::{Config, Store};

use crate::sample::{SEALED, Sample, TestStore};

const SCALE: usize = 8;
const FILES: usize = 300;
const CHUNK_BYTES: u32 = (64 << 20) / SCALE as u32;
/// No more appends than this are in flight, so an offered rate that is too high is a closed loop.
const WRITERS: usize = 600;
const SECOND: Duration = Duration::from_secs(1);
const SEEK_TIME: Duration = Duration::from_millis(8);

#[derive(Clone, Copy)]
struct Load {
    offered_mb_s: f64,
    /// Appends are measured from the first of these times to the second.
    warm_up_seconds: u64,
    seconds: u64,
    log_mib: u64,
    log_extents: usize,
    is_log_on_flash: bool,
    /// The exponent of Zipf's law, by which files are chosen.
    skew: f64,
    /// Every 5 s the files are replaced, and 5 s later the old ones are sealed and removed.
    replaces_files: bool,
    /// Each lease lasts for 15 to 20 s, and each chunk is removed 40 s after it has closed.
    has_retention: bool,
}

#[derive(Debug)]
struct Measured {
    mb_s: f64,
    p99: Duration,
    /// The most that the p99 can be of appends that each wait for three such disks.
    p99_of_three: Duration,
    longest: Duration,
}

fn config(load: Load) -> Config {
    let usual = Config::default();
    Config {
        log_dir: load.is_log_on_flash.then(|| "/ssd".into()),
        log_bytes: (load.log_mib << 20) / SCALE as u64,
        log_extents: load.log_extents,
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
        *sample = Sample::of(sample.handle.lease.handle(sample.handle.index + 1), []);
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

/// Does each second what a chunkserver has its disk do besides appends: it raises the stamp, and removes the expired chunks.
async fn keep_house(store: &Store, closed: &RefCell<VecDeque<(Instant, Handle)>>) {
    for index in (1..).map(LogIndex) {
        runtime::sleep(SECOND).await;
        store.raise_stamp(index, SECOND / 2);
        let take_expired = || closed.borrow_mut().pop_front_if(|(at, _)| at.elapsed() >= 40 * SECOND);
        let expired = Vec::from_iter(std::iter::from_fn(take_expired).map(|(_, handle)| handle));
        if !expired.is_empty() {
            let position = LogPosition { index, epoch: LeaderEpoch(1), servers: 0.into() };
            store.save_log_position(position).await.unwrap();
            store.delete_all(expired.into_iter()).await.unwrap();
        }
    }
}

async fn offer(store: &TestStore, load: Load, first_file: u64) -> Measured {
    let closed = RefCell::default();
    tokio::select! {
        biased;
        measured = send(store, load, first_file, &closed) => measured,
        () = keep_house(store, &closed), if load.has_retention => unreachable!("it never ends"),
    }
}

/// Sends records of 1 to 256 KiB at random times, to files that are chosen by Zipf's law.
async fn send(
    store: &TestStore,
    load: Load,
    first_file: u64,
    closed: &RefCell<VecDeque<(Instant, Handle)>>,
) -> Measured {
    let mut files = Vec::from_iter((0..FILES as u64).map(|file| Sample::in_file(first_file + file, 0, [])));
    let lease_end = || runtime::now() + SECOND.mul_f64(15.0 + 5.0 * uniform());
    let mut lease_ends =
        Vec::from_iter((0..FILES).map(|_| runtime::now() + SECOND.mul_f64(20.0 * uniform())));
    let close = |handle| {
        store.close(handle);
        closed.borrow_mut().push_back((runtime::now(), handle));
    };
    let weights = Vec::from_iter(
        (1..=FILES).map(|rank| (1..=rank).map(|it| (it as f64).powf(-load.skew)).sum::<f64>()),
    );
    let mean_bytes = 1024.0 * 255.0 / 256f64.ln();
    let began = runtime::now();
    let window = began + Duration::from_secs(load.warm_up_seconds)..began + Duration::from_secs(load.seconds);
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
        let now = runtime::now();
        let ending = files.iter_mut().zip(&mut lease_ends).filter(|(_, end)| **end <= now);
        for (file, end) in ending.filter(|_| load.has_retention) {
            close(file.handle);
            let next = LeaseId { version: Version(file.handle.lease.version.0 + 2), ..file.handle.lease };
            *file = Sample::of(next.handle(ChunkIndex(file.handle.index.0 + 1)), []);
            *end = lease_end();
        }
        let file = &mut files[weights.partition_point(|it| *it < pick)];
        let record_bytes = 1024.0 * 256f64.powf(uniform());
        advance(file, record_bytes as usize / SCALE);
        let (appending, sent, answers) = (file.append(store, 0), runtime::now(), &answers);
        if file.whole().length > CHUNK_BYTES {
            close(file.handle);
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
        p99_of_three: answers[answers.len() * 299 / 300].0,
        longest: answers[answers.len() - 1].0,
    }
}

fn spinning_machine(world: &World) -> Machine {
    let machine = world.machine("a");
    let disk = machine.disk();
    machine.mount("/ssd");
    disk.set_latency(DiskLatency { sync: SEEK_TIME..=SEEK_TIME, ..DiskLatency::default() });
    disk.set_seek_time(SEEK_TIME);
    disk.set_read_rate(Some(150_000_000 / SCALE as u64));
    disk.set_write_rate(Some(150_000_000 / SCALE as u64));
    disk.share_syncs();
    machine
}

async fn open(load: Load) -> TestStore {
    let store = TestStore::open(Path::new("/disk"), config(load)).await.unwrap();
    store.raise_level(Level::NEWEST).await.unwrap();
    store
}

fn measure(load: Load) -> Measured {
    sim_runtime::run(0, async move |world| {
        let offering = async move { offer(&open(load).await, load, 1).await };
        let measured = spinning_machine(&world).run(offering).await;
        println!("{}: {measured:?}", std::thread::current().name().unwrap_or_default());
        measured
    })
}

/// Reads all of the busiest file as a batch job does, 4 MiB at a time, and returns its share of the disk's speed.
async fn scan_busiest_file(store: &Store) -> f64 {
    let (began, mut bytes, read_bytes) = (runtime::now(), 0, (4 << 20) / SCALE as u32);
    for replica in store.replicas().into_iter().filter(|it| it.handle.lease.file == FileId(1)) {
        for position in (0..replica.length).step_by(read_bytes as usize) {
            bytes += store.read(replica.handle, replica.version, position, read_bytes).await.unwrap().len();
        }
    }
    (bytes * SCALE) as f64 / began.elapsed().as_secs_f64() / 150e6
}

const STEADY: Load = Load {
    offered_mb_s: 30.0,
    warm_up_seconds: 20,
    seconds: 80,
    log_mib: 1 << 20,
    log_extents: 4 << 20,
    is_log_on_flash: false,
    skew: 1.0,
    replaces_files: false,
    has_retention: false,
};
const RETAINED: Load =
    Load { offered_mb_s: 50.0, warm_up_seconds: 100, seconds: 160, has_retention: true, ..STEADY };
/// With this skew, the busiest file has three quarters of the bytes.
const ONE_BUSY_FILE: f64 = 2.5;
const LIMIT: Duration = Duration::from_millis(50);

#[test]
fn with_retention_three_disks_take_30_and_50_mb_s_within_50_ms() {
    for (offered_mb_s, least_mb_s) in [(30.0, 29.0), (50.0, 48.0)] {
        for skew in [1.0, ONE_BUSY_FILE] {
            let measured = measure(Load { offered_mb_s, skew, ..RETAINED });
            assert!(measured.mb_s > least_mb_s && measured.p99_of_three < LIMIT, "{measured:?}");
        }
    }
}

#[test]
fn a_growing_log_takes_50_mb_s_within_50_ms_from_a_pool_that_was_filled_before_a_power_cut() {
    let load = Load { offered_mb_s: 50.0, warm_up_seconds: 12, seconds: 40, skew: ONE_BUSY_FILE, ..STEADY };
    sim_runtime::run(0, async move |world| {
        let machine = spinning_machine(&world);
        let first_life = async move {
            let store = open(load).await;
            offer(&store, Load { seconds: 50, ..load }, 1).await;
            runtime::sleep(60 * SECOND).await;
        };
        machine.run(first_life).await;
        machine.cut_power();
        let measured = machine.run(async move { offer(&open(load).await, load, 1000).await }).await;
        println!("from the pool: {measured:?}");
        assert!(measured.p99 < LIMIT, "{measured:?}");
    });
}

#[test]
fn a_light_load_has_the_pool_filled_beside_it() {
    let measured =
        measure(Load { offered_mb_s: 7.0, warm_up_seconds: 70, seconds: 130, skew: ONE_BUSY_FILE, ..STEADY });
    assert!(measured.p99 < LIMIT, "appends wait too long beside the pool's filling: {measured:?}");
}

#[test]
fn a_cold_scan_of_a_busy_file_gets_60_percent_of_the_disk() {
    // Interleaved files are drained once the disk has the time.
    for (skew, is_written_once) in [(20.0, true), (ONE_BUSY_FILE, true), (1.0, false)] {
        let load = Load { offered_mb_s: 50.0, seconds: 40, skew, ..STEADY };
        let scanning = async move {
            let store = open(load).await;
            offer(&store, load, 1).await;
            let at_once = scan_busiest_file(&store).await;
            runtime::sleep(400 * SECOND).await;
            (at_once, scan_busiest_file(&store).await, store.stats().log_live_bytes)
        };
        let (at_once, later, log_bytes) =
            sim_runtime::run(0, async move |world| spinning_machine(&world).run(scanning).await);
        println!("with a skew of {skew}, a scan got {at_once:.2} of the disk at once, and later {later:.2}");
        assert_eq!(log_bytes > 1_000_000_000 / SCALE as u64, is_written_once);
        assert!(later > 0.6, "{later} with a skew of {skew}");
    }
}

#[test]
fn a_light_load_on_many_files_is_drained_within_150_ms() {
    let measured = measure(Load { offered_mb_s: 12.0, ..RETAINED });
    assert!(measured.p99 < 3 * LIMIT, "{measured:?}");
}

#[test]
fn the_drain_keeps_up_with_a_steady_load_without_stalling_it() {
    // With the lower limit on extents, the drain can be put off for only 15 s.
    for log_extents in [STEADY.log_extents, 32_000] {
        let measured = measure(Load { log_extents, ..STEADY });
        assert!(
            measured.p99 < Duration::from_millis(250) && measured.longest < Duration::from_millis(500),
            "{measured:?}"
        );
    }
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
