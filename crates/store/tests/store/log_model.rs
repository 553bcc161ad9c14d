//! A model of the log: the power is cut at any step of a start, of appends of any size and of the drain, while writes fail.
//! Sectors of the log are damaged once, or twice if the damage can't be a write that the drive has forgotten.
//!
//! The promise: no confirmed frame is denied or replaced, and without damage no frame is in doubt.
//! `STORE_SEEDS=100000` runs more seeds.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::path::Path;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join_all, select};
use protocol::level::Level;
use protocol::{ChunkIndex, FileId, LeaseId, Version};
use runtime::disk::BLOCK_BYTES;
use sim_runtime::{DiskLatency, Machine, Random, SECTOR_BYTES, World};
use tallyfs_store::{Config, SegmentId, extents_in_segment};

use crate::sample::{Sample, TestStore};
use crate::simulated::*;

pub const FRAMES: usize = 6;
const RECORD_BYTES_MAX: usize = 256 << 10;

/// Each chunk, with how many of its frames have been confirmed.
pub type Model = Rc<RefCell<Vec<Rc<(Sample, Cell<usize>)>>>>;

pub fn sample(file: usize, bytes_max: usize, random: &Random) -> Sample {
    let payload = |_| {
        let bytes = *random.pick(&[1, random.spread(1..=bytes_max), random.spread(1..=bytes_max), bytes_max]);
        let mut payload = vec![*random.pick(&[0, 0xff, 7]); bytes];
        payload.iter_mut().step_by(random.between(200..=3000)).for_each(|it| *it = random.below(256) as u8);
        payload
    };
    Sample::of(Sample::in_file(file as u64 + 1, 0, []).handle, (0..FRAMES).map(payload))
}

/// Appends the same few payloads again and again, and deletes the first chunks, so that later groups are written over
/// sectors that are all alike, or the same as their own. It raises the disk's level at some point.
async fn run_recycling_process(model: Model, random: Random) {
    let config = Config {
        segment_bytes: random.spread(30_000..=200_000) as u64,
        drain_delay: *random.pick(&[Duration::from_millis(40), Duration::from_secs(3600)]),
        erase_delay: *random.pick(&[Duration::from_millis(60), Duration::from_secs(3600)]),
        transfer_bytes: random.spread(1000..=256_000),
        check_interval: Duration::from_millis(5),
        reserve_bytes: 100,
        ..never_draining()
    };
    let Ok(store) = TestStore::open(Path::new(DIR), config).await else { return };
    let lengths = [4 * random.spread(1..=8000), 4 * random.between(2000..=8000)];
    let kinds = [random.below(4), random.below(4)];
    let payload = |_| match (*random.pick(&kinds), *random.pick(&lengths), random.below(251)) {
        (0, bytes, _) => vec![*random.pick(&[0, 0x55]); bytes],
        (1, bytes, _) => b"same".repeat(bytes / 4),
        (_, bytes, seed) => (0..bytes).map(|at| ((at * seed + at / 300) % 251) as u8).collect(),
    };
    let appending = async |round: usize| {
        let handle = Sample::in_file(random.between(1..=1 << 40) as u64, 0, []).handle;
        let chunk = Rc::new((Sample::of(handle, (0..FRAMES).map(payload)), Cell::new(0)));
        if round >= 2 {
            model.borrow_mut().push(chunk.clone());
        }
        append_overlapping(&store, &chunk).await;
        if round < 2 {
            let _ = store.delete(handle).await;
        }
    };
    let rounds = async {
        for round in 0..6 {
            join_all([appending(round), appending(round)]).await;
        }
    };
    let raising = async {
        runtime::sleep(random.time(Duration::ZERO..=Duration::from_millis(10))).await;
        store.raise_level(Level::NEWEST).await
    };
    let _ = futures::join!(rounds, raising);
}

/// Appends long records to a spinning disk in bursts, between which it fills its pool. Some chunks are deleted, so that
/// their segments are recycled, by this process or by the next.
async fn run_spinning_process(model: Model, random: Random) {
    let config = Config {
        segment_bytes: random.between(270_000..=500_000) as u64,
        idle_timeout: Duration::from_millis(60),
        transfer_bytes: 64_000,
        check_interval: Duration::from_millis(5),
        reserve_bytes: 100,
        ..never_draining()
    };
    let Ok(store) = TestStore::open(Path::new(DIR), config).await else { return };
    let _ = store.raise_level(Level::NEWEST).await;
    let file = random.between(1..=1 << 40) as u64;
    let earlier = store.replicas().into_iter().map(|it| it.handle);
    let mut unwanted =
        Vec::from_iter(earlier.filter(|it| model.borrow().iter().all(|kept| kept.0.handle != *it)));
    for index in 0.. {
        let payload =
            |_| (random.between(1..=1 << 40) as u64).to_le_bytes().repeat(random.between(1500..=4000));
        // A lease would go on to its next chunk only after padding this one.
        let lease = LeaseId { file: FileId(file), version: Version(index + 1) };
        let chunk =
            Rc::new((Sample::of(lease.handle(ChunkIndex(index)), (0..FRAMES).map(payload)), Cell::new(0)));
        let (sample, confirmed) = &*chunk;
        if index % 12 < 6 {
            unwanted.push(sample.handle)
        } else {
            model.borrow_mut().push(chunk.clone())
        }
        for frame in 0..FRAMES {
            if sample.append(&store, frame).await.is_ok() {
                confirmed.set(frame + 1);
            }
        }
        if index % 6 == 2 {
            let _ = store.delete_all(std::mem::take(&mut unwanted).into_iter()).await;
        } else if index % 6 == 4 {
            runtime::sleep(Duration::from_millis(300)).await;
        }
        runtime::sleep(Duration::from_millis(1)).await;
    }
}

pub async fn append_overlapping(store: &TestStore, (sample, confirmed): &(Sample, Cell<usize>)) {
    join_all((0..FRAMES).map(async |frame| {
        runtime::sleep(Duration::from_millis(3 * frame as u64)).await;
        if sample.append(store, frame).await.is_ok() {
            confirmed.set(confirmed.get().max(frame + 1));
        }
    }))
    .await;
}

async fn run_process(model: Model, random: Random) {
    let delay = *random.pick(&[Duration::from_millis(5), Duration::from_secs(3600)]);
    let config = Config {
        segment_bytes: *random.pick(&[30_000, 8 << 20]),
        drain_delay: delay,
        idle_timeout: delay,
        transfer_bytes: random.spread(1000..=256_000),
        check_interval: Duration::from_millis(5),
        reserve_bytes: 100,
        ..Config::default()
    };
    let Ok(store) = TestStore::open(Path::new(DIR), config).await else { return };
    let bytes_max = *random.pick(&[100, 3000, 3000, 20_000, 20_000, RECORD_BYTES_MAX]);
    let appending = async |_| {
        let chunk = Rc::new((sample(model.borrow().len(), bytes_max, &random), Cell::new(0)));
        model.borrow_mut().push(chunk.clone());
        append_overlapping(&store, &chunk).await
    };
    join_all((0..random.between(1..=3)).map(appending)).await;
    runtime::sleep(Duration::from_millis(30)).await;
}

/// Damages the newest segment, mostly in or just after its last frames.
pub async fn damage(machine: &Machine, random: &Random) {
    let disk = machine.disk();
    // The spare has bytes too, if it is a recycled file or one from the pool.
    let is_spare = |id: &SegmentId| {
        let path = id.path(Path::new(DIR));
        let is_recycled = disk.read(path.with_extension("before")).is_some();
        let bytes = disk.read(path).unwrap();
        let is_from_pool = bytes.len() > 256 << 10 && bytes.starts_with(&id.filler(SECTOR_BYTES));
        (is_recycled || is_from_pool) && extents_in_segment(*id, &bytes).is_empty()
    };
    let Some(id) = segments(&disk).into_iter().rfind(|id| !is_spare(id)) else { return };
    let path = id.path(Path::new(DIR));
    let bytes = disk.read(&path).unwrap();
    let Some((_, last)) = extents_in_segment(id, &bytes).pop() else { return };
    let near = (last.offset as usize / BLOCK_BYTES * BLOCK_BYTES, last.offsets().end + 4 * BLOCK_BYTES);
    let place = || random.between(if random.one_in(4) { 0 } else { near.0 }..=near.1.min(bytes.len() - 1));
    let sectors = |bytes: usize| {
        let start = place() / bytes * bytes;
        (start..start + bytes).step_by(SECTOR_BYTES)
    };
    match random.below(8) {
        0 => {
            // Without an index, nothing tells a segment that is cut this short from one that was never written.
            let is_indexed = disk.read(id.index_path(Path::new(DIR))).is_some_and(|it| !it.is_empty());
            let length = place().max(if is_indexed { 0 } else { SECTOR_BYTES });
            machine.run(async move { set_length(&path, length as u32).await }).await;
        }
        1 => sectors(BLOCK_BYTES).for_each(|at| _ = disk.set_sector(&path, at, &id.filler(SECTOR_BYTES))),
        _ => {
            for _ in 0..random.between(1..=2) {
                let kind = random.below(5);
                for at in sectors(*random.pick(&[SECTOR_BYTES, BLOCK_BYTES])) {
                    let _ = match kind {
                        0 => disk.make_bad_sector(&path, at),
                        1 => disk.rot(&path, at + random.below(SECTOR_BYTES)),
                        2 => disk.set_sector(&path, at, &[0x55; SECTOR_BYTES]),
                        _ => disk.zero_sector(&path, at),
                    };
                }
            }
        }
    }
    machine.cut_power();
}

async fn check(model: Model, is_damaged: bool) {
    let (store, chunks) = (open().await, model.borrow().clone());
    for (sample, confirmed) in chunks.iter().map(|it| &**it) {
        for (frames, prefix) in sample.prefixes.iter().enumerate() {
            match store.examine_rest(sample.handle, *prefix, u32::MAX).await {
                Ok(rest) if rest == *prefix => {
                    assert!(frames >= confirmed.get(), "{} denies confirmed frame {frames}", sample.handle)
                }
                Ok(rest) => assert!(sample.prefixes.contains(&rest), "{} has wrong bytes", sample.handle),
                Err(error) => assert!(is_damaged, "a power cut needs an operator: {error}"),
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Workload {
    Plain,
    Recycling,
    Spinning,
}

async fn run_with_crashes(world: World, workload: Workload) -> BTreeSet<&'static str> {
    let (machine, random, model) = (world.machine("a"), world.random().clone(), Model::default());
    let (disk, damaged_life) = (machine.disk(), random.below(4));
    if workload == Workload::Spinning {
        let time = Duration::from_millis(5);
        disk.set_latency(DiskLatency { sync: time..=time, ..DiskLatency::default() });
        disk.set_seek_time(time);
    }
    for life in 0..3 {
        let (_process, steps) = match workload {
            Workload::Spinning => {
                (machine.spawn(run_spinning_process(model.clone(), random.clone())), 1500..=6000)
            }
            Workload::Plain => (machine.spawn(run_process(model.clone(), random.clone())), 20..=400),
            Workload::Recycling => {
                (machine.spawn(run_recycling_process(model.clone(), random.clone())), 400..=1500)
            }
        };
        for _ in 0..2 {
            let _ =
                runtime::timeout(Duration::from_secs(1), machine.steps(random.spread(steps.clone()) as u64))
                    .await;
            match random.below(12) {
                0 => disk.fail_syncs(1),
                1 => disk.fail_writes(1),
                2 => disk.set_capacity(Some(disk.used_bytes() + random.spread(1..=300_000) as u64)),
                _ => {}
            }
        }
        stop_and_end_faults(&machine, life != damaged_life && random.one_in(4));
        if life == damaged_life {
            damage(&machine, &random).await;
        }
        if random.one_in(2) {
            run_for(&machine, random.spread(1..=200) as u64, check(model.clone(), life >= damaged_life))
                .await;
            machine.cut_power();
        }
    }
    machine.run(check(model, damaged_life < 3)).await;
    world.coverage().into_keys().collect()
}

#[test]
fn no_confirmed_frame_is_denied_and_no_power_cut_needs_an_operator() {
    let seeds = std::env::var("STORE_SEEDS").map_or(2000, |seeds| seeds.parse().unwrap());
    let run = |seed: u64| {
        sim_runtime::run(8_400_000 + seed, async |world| run_with_crashes(world, Workload::Plain).await)
    };
    let reached: BTreeSet<_> = (0..seeds).flat_map(run).collect();
    for mark in [
        "a commit group was torn",
        "a table of the log is taken from the next",
        "a commit group waits for the one before it",
        "frames of the log are rebuilt from parity",
        "a replica waits for an unreadable part of the log",
        "a seal meets a rotten frame",
    ] {
        assert!(reached.contains(mark), "no seed reached {mark:?}");
    }
}

#[test]
fn the_same_holds_while_the_level_rises_and_segments_are_recycled() {
    let seeds = std::env::var("STORE_SEEDS").map_or(300, |seeds| seeds.parse().unwrap());
    let run = |seed: u64| {
        sim_runtime::run(8_500_000 + seed, async |world| run_with_crashes(world, Workload::Recycling).await)
    };
    let reached: BTreeSet<_> = (0..seeds).flat_map(run).collect();
    for mark in [
        "a commit group over old sectors was torn",
        "a sector is written over its like",
        "a commit group waits for the one before it",
        "a recycled segment loses its old end",
        "frames of the log are rebuilt from parity",
        "a seal meets a rotten frame",
    ] {
        assert!(reached.contains(mark), "no seed reached {mark:?}");
    }
}

#[test]
fn the_same_holds_on_a_spinning_disk_whose_segments_come_from_its_pool() {
    let seeds = std::env::var("STORE_SEEDS").map_or(150, |seeds| seeds.parse().unwrap());
    let run = |seed: u64| {
        sim_runtime::run(8_600_000 + seed, async |world| run_with_crashes(world, Workload::Spinning).await)
    };
    let reached: BTreeSet<_> = (0..seeds).flat_map(run).collect();
    for mark in [
        "a file is added to the log's pool",
        "a segment is taken from the pool",
        "a segment is recycled",
        "a commit group pads its segment out",
        "a commit group was torn",
        "a seal meets a rotten frame",
    ] {
        assert!(reached.contains(mark), "no seed reached {mark:?}");
    }
}

/// With this many replicas, a group's table is longer than its lead. The drive writes the group's blocks in order.
#[test]
fn a_power_cut_in_the_middle_of_a_long_table_needs_no_operator() {
    let samples = || (0..400).map(|index| Sample::new(index, [1; 2])).collect::<Vec<_>>();
    sim_runtime::run(0, async move |world| {
        let machine = world.machine("a");
        let (disk, images) = (machine.disk(), RefCell::new(Vec::new()));
        let appending = machine.spawn(async move {
            let store = open_with(never_draining()).await;
            // A short group is followed by filler, in which the long one would fit.
            Sample::in_file(1, 0, [1]).append(&store, 0).await.unwrap();
            for frame in 0..2 {
                join_all(samples().iter().map(|it| it.queue(&store, frame..frame + 1))).await;
            }
        });
        let watching = async {
            loop {
                machine.steps(1).await;
                let Some(path) = segments(&disk).pop().map(|id| id.path(Path::new(DIR))) else { continue };
                let image = (disk.with_durable(&path, <[u8]>::to_vec).unwrap(), path);
                if images.borrow().last() != Some(&image) {
                    images.borrow_mut().push(image);
                }
            }
        };
        select(appending, pin!(watching)).await;
        machine.cut_power();
        let whole_disk = disk.image();
        for [(before, path), (after, _)] in images.take().array_windows() {
            let Some(start) = before.iter().zip(after).position(|(old, new)| old != new) else { continue };
            let end = start / BLOCK_BYTES * BLOCK_BYTES + 2 * BLOCK_BYTES;
            let (torn, path) =
                ([&after[..end], before.get(end..).unwrap_or_default()].concat(), path.clone());
            disk.restore(&whole_disk);
            on(&machine, async move |_| {
                set_length(&path, 0).await;
                overwrite(&path, 0, torn).await;
                let (store, sample) = (open().await, Sample::in_file(1, 0, [1]));
                let rest = store.examine_rest(sample.handle, sample.prefixes[0], u32::MAX).await;
                let found = rest.expect("a power cut needs an operator");
                store
                    .examine_rest(sample.handle, found, u32::MAX)
                    .await
                    .expect("a power cut needs an operator");
            })
            .await;
            machine.cut_power();
        }
    });
}
