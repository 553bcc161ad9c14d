//! Segments that are written over the files of dead ones: a group takes one sync, and old bytes pass for nothing else.

use std::path::{Path, PathBuf};
use std::time::Duration;

use protocol::level::Level;
use protocol::messages::heartbeat::DiskHealth;
use runtime::disk::BLOCK_BYTES;
use sim_runtime::Volume;
use tallyfs_store::{Config, LOG, QUARANTINE, SegmentId, extents_in_segment};

use crate::sample::{LEASED, SEALED, Sample, TestStore};
use crate::simulated::*;

const SECOND: Duration = Duration::from_secs(1);
const RECORD_BYTES: usize = 40_000;
/// So many records fill a segment.
const RECORDS: usize = 5;
const SECRET: &[u8] = b"a purged record.";

fn config() -> Config {
    Config { segment_bytes: 200_000, erase_delay: 20 * SECOND, cache_bytes: 0, ..never_draining() }
}

fn repeating(file: u64, pattern: &[u8], count: usize) -> Sample {
    Sample::of(Sample::in_file(file, 0, []).handle, vec![pattern.repeat(RECORD_BYTES / pattern.len()); count])
}

/// Leaves a store whose next segments are written over ones that were full of `pattern`, if its level allows.
async fn open_over(pattern: &[u8], level: Level, config: Config) -> TestStore {
    let store = open_with(config).await;
    store.raise_level(level).await.unwrap();
    // The second takes the spare that was made before any segment had died.
    for sample in [repeating(100, pattern, 3 * RECORDS), repeating(101, pattern, RECORDS)] {
        for frame in 0..sample.frames.len() {
            sample.append(&store, frame).await.unwrap();
            let_upkeep_finish().await;
        }
        store.delete(sample.handle).await.unwrap();
        let_upkeep_finish().await;
    }
    store
}

fn files_ending(disk: &Volume, extension: &str) -> Vec<(PathBuf, usize)> {
    files_in(disk, LOG)
        .into_iter()
        .filter(|(path, _)| path.extension().is_some_and(|it| it == extension))
        .collect()
}

/// The segment that has a chunk's last frames, and where they begin there.
fn place_of(disk: &Volume, sample: &Sample) -> (PathBuf, usize) {
    let place = |id: SegmentId| {
        let path = id.path(Path::new(DIR));
        let (handle, extent) = extents_in_segment(id, &disk.read(&path)?).pop()?;
        (handle == sample.handle).then_some((path, extent.offset as usize))
    };
    segments(disk).into_iter().rev().find_map(place).unwrap()
}

fn has_the_secret(disk: &Volume, directory: &str) -> bool {
    disk.any_durable(|path, bytes| {
        path.contains(directory) && bytes.windows(SECRET.len()).any(|it| it == SECRET)
    })
}

async fn syncs_of_a_group(disk: &Volume, store: &TestStore, pattern: &[u8]) -> u64 {
    let sample = repeating(1, pattern, 4);
    let mut counts = Vec::new();
    for frame in 0..4 {
        let before = disk.syncs();
        sample.append(store, frame).await.unwrap();
        counts.push(disk.syncs() - before);
        let_upkeep_finish().await;
    }
    counts.into_iter().min().unwrap()
}

#[test]
fn a_long_group_takes_one_sync_unless_the_old_sectors_could_pass_for_damage_or_for_new_ones() {
    for (old, new, level, syncs) in [
        (SECRET, &b"something else.."[..], Level::NEWEST, 1),
        (SECRET, &[0], Level::NEWEST, 1),
        (SECRET, SECRET, Level::NEWEST, 2),
        (&[0], SECRET, Level::NEWEST, 2),
        (SECRET, &[0], Level::OLDEST, 2),
    ] {
        in_a_process(async move |disk| {
            assert_eq!(syncs_of_a_group(&disk, &open_over(old, level, config()).await, new).await, syncs);
        });
    }
}

#[test]
fn a_log_at_the_oldest_level_has_only_segments_and_indexes() {
    in_a_process(async |disk| {
        let store = open_over(SECRET, Level::OLDEST, config()).await;
        repeating(1, SECRET, 2 * RECORDS).append_each(&store).await;
        let_upkeep_finish().await;
        assert!(files_in(&disk, LOG).iter().all(|(path, _)| path.extension().is_none_or(|it| it == "index")));
    });
}

#[test]
fn two_confirmed_sectors_that_are_lost_never_pass_for_a_torn_write_whatever_was_there_before() {
    let patterns = [(SECRET, SECRET), (&[0], SECRET), (&[0xff], SECRET), (b"ab", b"ab"), (b"ab", SECRET)];
    for ((old, new), lost_as) in patterns.into_iter().flat_map(|it| [(it, 0), (it, 0xff)]) {
        with_a_machine(async move |machine| {
            on(&machine, async move |_| {
                repeating(1, new, 2).append_each(&open_over(old, Level::NEWEST, config()).await).await
            })
            .await;
            machine.cut_power();
            on(&machine, async move |disk| {
                let sample = repeating(1, new, 2);
                let (path, offset) = place_of(&disk, &sample);
                assert!(disk.read(path.with_extension("before")).is_some(), "the segment is a recycled one");
                for at in [offset + 10_000, offset + 30_000] {
                    assert!(disk.set_sector(&path, at, &[lost_as; 512]));
                }
                let rest = open().await.examine_rest(sample.handle, sample.prefixes[1], u32::MAX).await;
                rest.expect_err("a confirmed frame is denied");
            })
            .await;
        });
    }
}

#[test]
fn one_bad_block_of_the_old_checksums_does_not_hide_where_the_log_ends() {
    for block in 0..2 {
        across_a_power_cut(
            async |_| {
                let store = open_over(SECRET, Level::NEWEST, config()).await;
                repeating(1, b"ab", 2).append_each(&store).await;
                let_upkeep_finish().await;
            },
            async move |disk| {
                let sample = repeating(1, b"ab", 2);
                disk.set_sector_bytes(BLOCK_BYTES);
                assert_eq!(files_ending(&disk, "before").len(), 2, "the head and the spare are recycled");
                for (path, _) in files_ending(&disk, "before") {
                    assert!(disk.make_bad_sector(path, block * BLOCK_BYTES));
                }
                let rest = open().await.examine_rest(sample.handle, sample.whole(), u32::MAX).await;
                assert_eq!(rest, Ok(sample.whole()));
            },
        );
    }
}

#[test]
fn a_torn_write_takes_no_old_bytes_to_quarantine_and_a_start_erases_the_rest() {
    let has_torn = |seed| {
        sim_runtime::run(seed, async |world| {
            let (machine, steps) = (world.machine("a"), world.random().between(1..=20) as u64);
            let (store, sample) = on(&machine, async |_| {
                let (store, sample) =
                    (open_over(SECRET, Level::NEWEST, config()).await, repeating(1, b"ab", 2));
                sample.append(&store, 0).await.unwrap();
                let_upkeep_finish().await;
                (store, sample)
            })
            .await;
            run_for(&machine, steps, async move { sample.append(&store, 1).await.unwrap() }).await;
            machine.cut_power();
            on(&machine, async |disk| {
                let _store = open_with(config()).await;
                assert!(files_ending(&disk, "free").is_empty());
                runtime::sleep(25 * SECOND).await;
                assert!(!has_the_secret(&disk, DIR));
                !files_in(&disk, QUARANTINE).is_empty()
            })
            .await
        })
    };
    // Few cuts tear the write, so the search goes on until one has.
    assert!((0..60).filter(|seed| has_torn(*seed)).count() > 0 || (60..1000).any(has_torn));
}

#[test]
fn old_bytes_are_erased_in_time_though_the_segment_over_them_stays() {
    in_a_process(async |disk| {
        let (store, sample) = (open_over(SECRET, Level::NEWEST, config()).await, repeating(1, b"ab", 1));
        sample.append_each(&store).await;
        assert!(has_the_secret(&disk, LOG));
        runtime::sleep(22 * SECOND).await;
        assert!(!has_the_secret(&disk, DIR));
        assert!(sample.read(&store, LEASED).await.unwrap() == sample.bytes(1));
    });
}

#[test]
fn an_idle_disk_keeps_no_free_segment() {
    in_a_process(async |disk| {
        let config = Config { segment_bytes: config().segment_bytes, ..Config::default() };
        let _store = open_over(SECRET, Level::NEWEST, config).await;
        assert!(!files_ending(&disk, "free").is_empty());
        until_the_log_is_empty(&disk).await;
    });
}

#[test]
fn a_full_disk_gives_up_its_free_segments() {
    in_a_process(async |disk| {
        let config = Config { erase_delay: 3600 * SECOND, reserve_bytes: 100, ..config() };
        let store = open_over(SECRET, Level::NEWEST, config).await;
        disk.set_capacity(Some(disk.used_bytes()));
        Sample::small(9).copy(&store, SEALED, 5).await.unwrap_err();
        until_the_log_is_empty(&disk).await;
        until_health_is(&store, DiskHealth::Healthy).await;
    });
}

#[test]
fn a_segment_that_has_failed_a_read_is_not_used_again() {
    in_a_process(async |disk| {
        let (store, sample) = (open_with(config()).await, repeating(1, SECRET, RECORDS + 1));
        store.raise_level(Level::NEWEST).await.unwrap();
        for frame in 0..=RECORDS {
            sample.append(&store, frame).await.unwrap();
            let_upkeep_finish().await;
        }
        assert_eq!(files_ending(&disk, "sums").len(), 1);
        assert!(disk.make_bad_sector(only_segment(&disk), 10_000));
        store.verify(sample.handle).await.unwrap_err();
        store.preserve(sample.handle).await.unwrap();
        let_upkeep_finish().await;
        assert!(files_ending(&disk, "free").is_empty() && files_ending(&disk, "sums").is_empty());
    });
}

#[test]
fn a_segment_from_before_a_restart_is_recycled_from_level_3_on() {
    for (level, free_count) in [(Level(2), 0), (Level(3), 1)] {
        across_a_power_cut(
            async move |_| {
                let (store, sample) = (open_with(config()).await, repeating(1, SECRET, RECORDS));
                store.raise_level(level).await.unwrap();
                sample.append_each(&store).await;
                let_upkeep_finish().await;
                repeating(2, b"ab", 1).append_each(&store).await;
                let_upkeep_finish().await;
            },
            async move |disk| {
                let store = open_with(config()).await;
                store.delete(repeating(1, SECRET, 0).handle).await.unwrap();
                let_upkeep_finish().await;
                assert_eq!(files_ending(&disk, "free").len(), free_count);
            },
        );
    }
}

#[test]
fn a_segment_that_quarantine_links_to_is_not_recycled_after_a_restart() {
    across_a_power_cut(
        async |disk| {
            let (store, sample) = (open_with(config()).await, repeating(1, SECRET, RECORDS - 1));
            store.raise_level(Level::NEWEST).await.unwrap();
            sample.append_each(&store).await;
            let_upkeep_finish().await;
            repeating(2, b"ab", 2).append_each(&store).await;
            let_upkeep_finish().await;
            assert_eq!(files_ending(&disk, "sums").len(), 1);
            assert!(disk.make_bad_sector(only_segment(&disk), 10_000));
            store.verify(sample.handle).await.unwrap_err();
            store.preserve(sample.handle).await.unwrap();
        },
        async |disk| {
            let store = open_with(config()).await;
            store.delete(repeating(2, b"ab", 0).handle).await.unwrap();
            let_upkeep_finish().await;
            assert_eq!(files_ending(&disk, "free"), []);
        },
    );
}
