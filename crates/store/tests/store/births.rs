//! The log's model on a spinning disk that keeps beginning, sealing, draining and removing replicas, whose files it syncs later.
//!
//! The promise: no removed replica comes back, and no confirmed frame is denied unless damage has made the disk an old image.
//! `STORE_SEEDS=10000` runs more seeds.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use protocol::level::Level;
use protocol::messages::heartbeat::Stamp;
use protocol::{Handle, LogIndex};
use sim_runtime::{DiskLatency, Random, SECTOR_BYTES, Volume, World};
use tallyfs_store::{Config, STAMP, extents_in_segment, inspect};

use crate::log_model::{self, FRAMES, append_overlapping, damage, sample};
use crate::sample::{SEALED, TestStore};
use crate::simulated::*;

#[derive(Default)]
struct Model {
    kept: log_model::Model,
    removed: RefCell<Vec<Handle>>,
    is_damaged: Cell<bool>,
    had_stamp_when_damaged: Cell<bool>,
}

async fn run_process(model: Rc<Model>, random: Random) {
    let config = Config {
        segment_bytes: random.between(60_000..=200_000) as u64,
        drain_delay: *random.pick(&[Duration::from_millis(20), Duration::from_secs(3600)]),
        transfer_bytes: 64_000,
        check_interval: Duration::from_millis(*random.pick(&[5, 50])),
        reserve_bytes: 100,
        ..never_draining()
    };
    let Ok(store) = TestStore::open(Path::new(DIR), config).await else { return };
    let _ = store.raise_level(Level::NEWEST).await;
    let (mut doomed, doomed_count_max) = (VecDeque::new(), *random.pick(&[0, 2, 20]));
    loop {
        // A new stamp would hide that a start has dropped the old one.
        if !model.is_damaged.get() {
            store.raise_stamp(LogIndex(1), Duration::ZERO);
        }
        let chunk = Rc::new((sample(random.between(1..=1 << 40), 12_000, &random), Cell::new(0)));
        let (sample, confirmed) = &*chunk;
        if random.one_in(3) {
            doomed.push_back(sample.handle);
        } else {
            model.kept.borrow_mut().push(chunk.clone());
        }
        append_overlapping(&store, &chunk).await;
        store.close(sample.handle);
        if confirmed.get() == FRAMES && random.one_in(10) {
            let _ = store.adopt(sample.handle, SEALED, sample.whole()).await;
        }
        if doomed.len() > doomed_count_max
            && let Some(handle) = doomed.pop_front()
            && store.delete(handle).await.is_ok()
        {
            model.removed.borrow_mut().push(handle);
        }
    }
}

async fn check(model: Rc<Model>) {
    let (is_damaged, kept) = (model.is_damaged.get(), model.kept.borrow().clone());
    if !is_damaged && !kept.is_empty() {
        inspect(Path::new(DIR)).await.expect("a disk can be inspected before its start");
    }
    let store = open().await;
    let is_old_image = model.had_stamp_when_damaged.get() && store.details().stamp == Stamp::default();
    for handle in model.removed.borrow().iter() {
        assert_eq!(store.replica(*handle), None, "a removed replica has come back");
    }
    for (sample, confirmed) in kept.iter().map(|it| &**it) {
        let may_deny = is_old_image && store.replica(sample.handle).is_none();
        let mut prefix = sample.prefixes[0];
        loop {
            match store.examine_rest(sample.handle, prefix, u32::MAX).await {
                Ok(rest) if rest != prefix => prefix = rest,
                Ok(_) => {
                    let frames = sample.prefixes.iter().position(|it| *it == prefix).expect("wrong bytes");
                    break assert!(
                        may_deny || frames >= confirmed.get(),
                        "{} denies frame {frames}",
                        sample.handle
                    );
                }
                Err(error) => break assert!(is_damaged, "a power cut needs an operator: {error}"),
            }
        }
    }
}

/// Turns the log's last few groups to zeros, tables and all.
fn erase_last_groups(disk: &Volume) {
    let last_groups = segments(disk).into_iter().rev().find_map(|id| {
        let path = id.path(Path::new(DIR));
        let bytes = disk.read(&path)?;
        let (_, extent) = *extents_in_segment(id, &bytes).iter().rev().take(8).next_back()?;
        Some((path, extent.offset as usize / SECTOR_BYTES * SECTOR_BYTES..bytes.len()))
    });
    if let Some((path, offsets)) = last_groups {
        offsets.step_by(SECTOR_BYTES).for_each(|at| _ = disk.zero_sector(&path, at));
    }
}

async fn run_with_crashes(world: World) -> BTreeSet<&'static str> {
    let (machine, random, model) = (world.machine("a"), world.random().clone(), Rc::<Model>::default());
    let (disk, damaged_life, time) = (machine.disk(), random.below(4), Duration::from_millis(5));
    disk.set_latency(DiskLatency { sync: time..=time, ..DiskLatency::default() });
    disk.set_seek_time(time);
    for life in 0..2 {
        let _process = machine.spawn(run_process(model.clone(), random.clone()));
        runtime::sleep(Duration::from_millis(1200)).await;
        for _ in 0..2 {
            machine.steps(random.spread(20..=1500) as u64).await;
            match random.below(12) {
                0 => disk.fail_syncs(1),
                1 => disk.fail_writes(1),
                2 => disk.set_capacity(Some(disk.used_bytes() + random.spread(1..=300_000) as u64)),
                _ => {}
            }
        }
        stop_and_end_faults(&machine, life != damaged_life && random.one_in(4));
        if life == damaged_life {
            model.had_stamp_when_damaged.set(disk.read(Path::new(DIR).join(STAMP)).is_some());
            model.is_damaged.set(true);
            if random.one_in(3) {
                erase_last_groups(&disk);
            } else {
                damage(&machine, &random).await;
            }
        }
        if random.one_in(2) {
            run_for(&machine, random.spread(20..=1000) as u64, async { drop(open().await) }).await;
            machine.cut_power();
        }
    }
    machine.run(check(model)).await;
    world.coverage().into_keys().collect()
}

#[test]
fn a_replica_that_is_born_in_the_log_outlasts_a_power_cut_and_not_its_removal() {
    let seeds = std::env::var("STORE_SEEDS").map_or(600, |seeds| seeds.parse().unwrap());
    let reached: BTreeSet<_> =
        (0..seeds).flat_map(|seed: u64| sim_runtime::run(8_700_000 + seed, run_with_crashes)).collect();
    for mark in [
        "a start makes the file of a replica that was born in the log",
        "the birth mark moves on",
        "the birth mark is removed",
        "a lost table may hide a birth",
    ] {
        assert!(reached.contains(mark), "no seed reached {mark:?}");
    }
}
