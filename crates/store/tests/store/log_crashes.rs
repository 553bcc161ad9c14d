//! Power cuts in a log that is being appended to, extended, drained and compacted, on a disk that another program keeps full.
//! One sector of the log turns to zeros in some runs, and can't be read for a while in others.
//!
//! The promise: every confirmed frame comes back. Only a damaged sector excuses one, and then its replica says that it is lost.
//! `STORE_SEEDS=100000` runs more seeds.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::path::Path;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join_all, select};
use protocol::level::Level;
use runtime::disk::{self, BLOCK_BYTES, Mode};
use sim_runtime::{Machine, Random, SECTOR_BYTES, Volume, World};
use tallyfs_store::{Config, LOG, extents_in_segment};

use crate::sample::{SEALED, Sample, TestStore};
use crate::simulated::{DIR, files_in, open, segments, stop_and_end_faults};

const FRAMES: usize = 12;
const SEGMENT_BYTES: u64 = 40_000;
const MILLISECOND: Duration = Duration::from_millis(1);

struct Chunk {
    sample: Sample,
    confirmed_frames: Cell<usize>,
    is_deleted: Cell<bool>,
}

type Chunks = Vec<Rc<Chunk>>;

impl Chunk {
    fn new(index: usize, random: &Random) -> Rc<Self> {
        let payload = |_| {
            let (bytes, is_sparse) = (random.spread(1..=7000), random.one_in(4));
            let seed = random.between(1..=250);
            (0..bytes)
                .map(|at| if is_sparse && at % 1500 != 0 { 0 } else { (at * seed % 251) as u8 })
                .collect()
        };
        let sample = Sample::of(Sample::in_file(index as u64 + 1, 0, []).handle, (0..FRAMES).map(payload));
        Rc::new(Self { sample, confirmed_frames: Cell::new(0), is_deleted: Cell::new(false) })
    }

    fn confirm(&self, frames: usize) {
        self.confirmed_frames.update(|known| known.max(frames));
    }

    async fn append(&self, store: &TestStore, random: &Random) {
        for frame in 0..random.between(FRAMES / 2..=FRAMES) {
            if self.sample.append(store, frame).await.is_err() {
                break;
            }
            self.confirm(frame + 1);
        }
        store.close(self.sample.handle);
    }

    /// Gives it a few more frames, as a seal does.
    async fn extend(&self, store: &TestStore, random: &Random) {
        let Ok(found) = store.examine_for_seal(self.sample.handle, u32::MAX).await else { return };
        let from = found.records as usize;
        let to = FRAMES.min(from + random.below(4));
        let frames = self.sample.frames[from..to].concat().into();
        if store.extend(self.sample.handle, frames, self.sample.prefixes[to]).await.is_ok() {
            self.confirm(to);
        }
    }

    async fn check(&self, store: &TestStore, is_damaged: bool) {
        let handle = self.sample.handle;
        let found = store.examine_for_seal(handle, u32::MAX).await.unwrap();
        assert_eq!(found, self.sample.prefixes[found.records as usize], "{handle} has wrong bytes");
        match store.examine_rest(handle, found, u32::MAX).await {
            Ok(rest) => assert!(
                rest.records as usize >= self.confirmed_frames.get(),
                "{handle} denies a confirmed frame: {rest:?}"
            ),
            Err(error) => assert!(is_damaged, "{handle} is damaged, though its disk isn't: {error}"),
        }
    }
}

fn config(random: &Random) -> Config {
    let drain_delay = *random.pick(&[20 * MILLISECOND, Duration::from_secs(3600), Duration::from_secs(3600)]);
    Config {
        segment_bytes: SEGMENT_BYTES,
        drain_delay,
        idle_timeout: drain_delay,
        cache_bytes: *random.pick(&[0, 1 << 20]),
        transfer_bytes: random.spread(1000..=256_000),
        reserve_bytes: 5000,
        check_interval: 5 * MILLISECOND,
        ..Config::default()
    }
}

/// One process: it writes new chunks and extends old ones, and deletes some once another program has filled the disk.
async fn run_process(known: Rc<RefCell<Chunks>>, is_filled: Rc<Cell<bool>>, random: Random) {
    let Ok(store) = TestStore::open(Path::new(DIR), config(&random)).await else { return };
    let old = known.borrow().clone();
    let new: Chunks = (0..4).map(|nth| Chunk::new(old.len() + nth, &random)).collect();
    known.borrow_mut().extend(new.clone());
    let extending = old.iter().rev().take(4).filter(|it| !it.is_deleted.get());
    futures::join!(
        join_all(new.iter().map(|it| it.append(&store, &random))),
        join_all(extending.map(|it| it.extend(&store, &random))),
    );
    runtime::sleep(20 * MILLISECOND).await;
    is_filled.set(true);
    runtime::sleep(MILLISECOND).await;
    // This write is how the store finds out.
    let _ = Sample::small(1).copy(&store, SEALED, 5).await;
    let chunks = known.borrow().clone();
    for chunk in chunks.iter().filter(|_| random.one_in(3)) {
        chunk.is_deleted.set(true);
        let _ = store.delete(chunk.sample.handle).await;
    }
    loop {
        // This pins the segments that it reads.
        let _ = store.examine(random.pick(&chunks).sample.handle, u32::MAX).await;
        runtime::sleep(random.time(MILLISECOND..=5 * MILLISECOND)).await;
    }
}

/// Stops the process while it appends, or at any time after that.
async fn run_and_stop(world: &World, machine: &Machine, known: &Rc<RefCell<Chunks>>) {
    let (disk, random, is_filled) = (machine.disk(), world.random(), Rc::<Cell<bool>>::default());
    let _process = machine.spawn(run_process(known.clone(), is_filled.clone(), random.clone()));
    let filling = async {
        let mut capacity_bytes = u64::MAX;
        loop {
            runtime::sleep(MILLISECOND / 2).await;
            if is_filled.get() {
                capacity_bytes = capacity_bytes.min(disk.used_bytes());
                disk.set_capacity(Some(capacity_bytes));
            }
            match random.below(1000) {
                0 => disk.fail_syncs(1),
                1 => disk.fail_writes(1),
                _ => {}
            }
        }
    };
    let waiting = async {
        let time_max = *random.pick(&[100, 400]) * MILLISECOND;
        runtime::sleep(random.time(Duration::ZERO..=time_max)).await;
    };
    select(pin!(filling), pin!(waiting)).await;
    stop_and_end_faults(machine, random.one_in(4));
}

/// Damages a sector of a file of the log, which half of the time has the last frames of the newest segment in it.
fn damage(disk: &Volume, random: &Random, is_unreadable: bool) {
    let last_frames = segments(disk).last().and_then(|id| {
        let path = id.path(Path::new(DIR));
        let (_, extent) = extents_in_segment(*id, &disk.read(&path)?).pop()?;
        Some((path, extent.offset as usize + random.below(extent.length as usize)))
    });
    let files = Vec::from_iter(files_in(disk, LOG).into_iter().filter(|(_, bytes)| *bytes > 0));
    let (path, offset) = match last_frames {
        Some(place) if random.one_in(2) => place,
        _ if files.is_empty() => return,
        _ => {
            let (path, bytes) = random.pick(&files).clone();
            (path, random.below(bytes))
        }
    };
    let sector_bytes = *random.pick(&[SECTOR_BYTES, BLOCK_BYTES]);
    disk.set_sector_bytes(sector_bytes);
    let start = offset / sector_bytes * sector_bytes;
    for at in (start..start + sector_bytes).step_by(SECTOR_BYTES) {
        let _ = if is_unreadable { disk.make_bad_sector(&path, at) } else { disk.zero_sector(&path, at) };
    }
}

async fn run_with_crashes(world: World, level: Level) -> BTreeSet<&'static str> {
    let (machine, random) = (world.machine("a"), world.random().clone());
    let (disk, known) = (machine.disk(), Rc::<RefCell<Chunks>>::default());
    // A segment is at most a hundredth of its disk.
    let padding_the_disk = async move {
        open().await.raise_level(level).await.unwrap();
        let file = disk::open(&Path::new(DIR).join("ballast"), Mode::Create).await.unwrap();
        file.allocate(100 * SEGMENT_BYTES).await.unwrap();
        file.sync().await.unwrap();
        disk::sync_dir(Path::new(DIR)).await.unwrap();
    };
    machine.run(padding_the_disk).await;
    machine.crash();
    let (damaged_life, is_unreadable) = (random.below(6), random.one_in(2));
    for life in 0..5 {
        run_and_stop(&world, &machine, &known).await;
        if life == damaged_life {
            machine.cut_power();
            damage(&disk, &random, is_unreadable);
        } else if life > damaged_life {
            disk.clear_bad_sectors();
        }
        if life == 4 || random.one_in(2) {
            let is_damaged = life == damaged_life || life > damaged_life && !is_unreadable;
            let chunks = known.borrow().clone();
            let checking = async move {
                let store = open().await;
                for chunk in chunks.iter().filter(|it| !it.is_deleted.get()) {
                    chunk.check(&store, is_damaged).await;
                }
            };
            machine.run(checking).await;
            machine.cut_power();
        }
    }
    world.coverage().into_keys().collect()
}

#[test]
fn every_confirmed_frame_outlasts_power_cuts_a_full_disk_and_one_damaged_sector() {
    run_seeds(Level::OLDEST);
}

#[test]
fn the_same_holds_at_the_newest_level() {
    run_seeds(Level::NEWEST);
}

fn run_seeds(level: Level) {
    let seeds = std::env::var("STORE_SEEDS").map_or(500, |seeds| seeds.parse().unwrap());
    let reached: BTreeSet<_> = (0..seeds)
        .flat_map(|seed| sim_runtime::run(seed, async move |world| run_with_crashes(world, level).await))
        .collect();
    for mark in [
        "a commit group was torn",
        "frames of the log are rebuilt from parity",
        "a replica waits for an unreadable part of the log",
        "a segment is compacted into the reserve",
    ] {
        assert!(reached.contains(mark), "no seed reached {mark:?}");
    }
}
