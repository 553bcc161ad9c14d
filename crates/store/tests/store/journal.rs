//! Small appends, which are durable in the journal before they are in their replicas' files.

use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::join_all;
use protocol::messages::heartbeat::DiskHealth;
use sim_runtime::{Machine, Volume};
use tallyfs_store::{Config, Inspection, Store, inspect, journal_entries, replica_path, segment_paths};

use crate::faults::{DIR, open};
use crate::sample::{LEASED, SEALED, Sample, until};

fn path_of(sample: &Sample) -> PathBuf {
    replica_path(Path::new(DIR), sample.handle, LEASED)
}

/// Runs `before` in one process, cuts the power, and runs `after` in another.
fn across_a_power_cut(
    before: impl AsyncFn(Volume) + Copy + 'static,
    after: impl AsyncFn(Volume) + Copy + 'static,
) {
    for seed in 0..20 {
        sim_runtime::run(seed, async move |world| {
            let machine = world.machine("a");
            let (disk, same_disk) = (machine.disk(), machine.disk());
            machine.run(async move { before(disk).await }).await;
            machine.cut_power();
            machine.run(async move { after(same_disk).await }).await;
        });
    }
}

async fn append_each(store: &Store, sample: &Sample) {
    for frame in 0..sample.frames.len() {
        sample.append(store, frame).await.unwrap();
    }
}

fn file_is_durable(disk: &Volume, sample: &Sample) -> bool {
    disk.with_durable(path_of(sample), |bytes| bytes == sample.frames.concat()) == Some(true)
}

fn durable_entries(disk: &Volume) -> usize {
    let count = |path| disk.with_durable(path, |segment| journal_entries(segment).count());
    segment_paths(Path::new(DIR)).into_iter().filter_map(count).sum()
}

async fn all_is_there(_: Volume) {
    let sample = Sample::small(0);
    assert_eq!(open().await.examine(sample.handle, u32::MAX).await, Ok(sample.whole()));
}

#[test]
fn small_appends_to_many_replicas_share_one_sync_and_outlast_a_power_cut() {
    across_a_power_cut(
        async |disk| {
            let (store, samples) = (open().await, (0..100).map(Sample::small).collect::<Vec<_>>());
            for frame in 0..5 {
                let before = disk.syncs();
                for outcome in join_all(samples.iter().map(|sample| sample.append(&store, frame))).await {
                    outcome.unwrap();
                }
                assert!(frame < 2 || disk.syncs() - before == 1);
            }
            assert!(!file_is_durable(&disk, &samples[0]));
        },
        async |disk| {
            let Ok(Inspection::Disk(stopped)) = inspect(Path::new(DIR)).await else { panic!("it is a disk") };
            assert_eq!(stopped.journaled_bytes, 100 * 4 * 1048);
            let _store = open().await;
            assert!((0..100).all(|index| file_is_durable(&disk, &Sample::small(index))));
            assert_eq!(durable_entries(&disk), 0);
        },
    );
}

#[test]
fn a_replay_does_not_hide_that_a_file_was_cut_short() {
    fn samples() -> [Sample; 2] {
        [0, 1].map(|index| Sample::new(index, [100_000, 100_000, 1000, 1000]))
    }
    across_a_power_cut(
        async |_| {
            let store = open().await;
            for sample in &samples() {
                append_each(&store, sample).await;
            }
        },
        async |_| {
            let [cut, _] = samples();
            let file = runtime::disk::open(&path_of(&cut), runtime::disk::Mode::Update).await.unwrap();
            file.set_length(cut.prefixes[1].length.into()).await.unwrap();
            let store = open().await;
            assert_eq!(store.replica(cut.handle).unwrap().length, cut.whole().length);
            assert_eq!(store.damaged(), [cut.handle]);
        },
    );
}

/// Leaves a replica whose file has lost its middle, and whose end is in the journal.
async fn cut_short_under_the_journal(machine: &Machine) -> Sample {
    let sample = || Sample::new(0, [100_000, 100_000, 1000, 1000]);
    machine.run(async move { append_each(&open().await, &sample()).await }).await;
    machine.cut_power();
    let cutting = async move {
        let file = runtime::disk::open(&path_of(&sample()), runtime::disk::Mode::Update).await.unwrap();
        file.set_length(sample().prefixes[1].length.into()).await.unwrap();
        file.sync().await.unwrap();
    };
    machine.run(cutting).await;
    sample()
}

#[test]
fn a_hole_is_not_forgotten_wherever_the_start_that_made_it_is_cut_off() {
    for steps in 0..100 {
        sim_runtime::run(steps, async move |world| {
            let machine = world.machine("a");
            let handle = cut_short_under_the_journal(&machine).await.handle;
            let _starting = machine.spawn(async { drop(open().await) });
            let _ = runtime::timeout(Duration::from_secs(1), machine.steps(steps)).await;
            for _ in 0..2 {
                if steps % 2 == 0 {
                    machine.cut_power()
                } else {
                    machine.crash()
                }
                assert_eq!(machine.run(async { open().await.damaged() }).await, [handle]);
            }
        });
    }
}

#[test]
fn a_hole_is_forgotten_once_its_replica_is_replaced_or_gone() {
    for is_replaced in [true, false] {
        sim_runtime::run(0, async move |world| {
            let machine = world.machine("a");
            let sample = cut_short_under_the_journal(&machine).await;
            let dealing_with_it = async move {
                let store = open().await;
                if !is_replaced {
                    return store.delete(sample.handle).await.unwrap();
                }
                let mut copy = store.receive(sample.handle, LEASED, sample.whole()).await.unwrap();
                copy.write(sample.frames.concat().into()).await.unwrap();
                copy.finish().await.unwrap();
            };
            machine.run(dealing_with_it).await;
            machine.crash();
            assert_eq!(machine.run(async { open().await.damaged() }).await, []);
            assert!(!machine.disk().files().iter().any(|(path, _)| path.starts_with("/disk/journal")));
        });
    }
}

#[test]
fn large_appends_are_written_once() {
    let append = async |disk: Volume| {
        let (store, sample) = (open().await, Sample::new(0, [200_000; 3]));
        append_each(&store, &sample).await;
        assert!(file_is_durable(&disk, &sample) && durable_entries(&disk) == 0);
    };
    across_a_power_cut(append, async |_| ());
}

#[test]
fn once_appends_stop_the_files_are_whole_and_the_journal_goes() {
    let append_and_wait = async |disk: Volume| {
        let (store, sample) = (open().await, Sample::small(0));
        append_each(&store, &sample).await;
        runtime::sleep(3 * Config::default().journal_idle_timeout).await;
        assert!(file_is_durable(&disk, &sample) && durable_entries(&disk) == 0);
        let has_journal = || disk.files().iter().any(|(path, _)| path.starts_with("/disk/journal"));
        until("the journal's files are removed", || !has_journal()).await;
    };
    across_a_power_cut(append_and_wait, all_is_there);
}

#[test]
fn a_checkpoint_leaves_nothing_to_replay() {
    let append = async |disk: Volume| {
        let (store, sample) = (open().await, Sample::small(0));
        append_each(&store, &sample).await;
        store.checkpoint().await.unwrap();
        assert!(file_is_durable(&disk, &sample) && durable_entries(&disk) == 0);
    };
    across_a_power_cut(append, all_is_there);
}

#[test]
fn a_journal_in_steady_use_stays_short_and_its_files_are_used_again() {
    fn long() -> Sample {
        Sample::new(0, [3000; 300])
    }
    across_a_power_cut(
        async |disk| {
            let config = Config { journal_segment_bytes: 40_000, ..Config::default() };
            append_each(&Store::open(Path::new(DIR), config).await.unwrap(), &long()).await;
            assert!((1..=40).contains(&durable_entries(&disk)) || file_is_durable(&disk, &long()));
        },
        async |_| assert_eq!(open().await.examine(long().handle, u32::MAX).await, Ok(long().whole())),
    );
}

#[test]
fn a_replay_undoes_no_removal_seal_or_copy() {
    across_a_power_cut(
        async |disk| {
            let (store, samples) = (open().await, [0, 1, 2].map(Sample::small));
            join_all(samples.iter().map(|sample| append_each(&store, sample))).await;
            let [deleted, sealed, replaced] = &samples;
            store.delete(deleted.handle).await.unwrap();
            assert_eq!(store.adopt(sealed.handle, SEALED, sealed.prefixes[2]).await, Ok(true));
            replaced.copy(&store, SEALED, 2).await.unwrap();
            assert_eq!(durable_entries(&disk), 12);
        },
        async |_| {
            let found =
                open().await.replicas().into_iter().map(|it| (it.handle.index.0, it.version, it.length));
            assert_eq!(Vec::from_iter(found), [(1, SEALED, 2096), (2, SEALED, 2096)]);
        },
    );
}

#[test]
fn a_replay_does_not_lengthen_what_was_cut_or_replaced_at_the_leases_own_version() {
    across_a_power_cut(
        async |_| {
            let (store, [cut, replaced]) = (open().await, [0, 1].map(Sample::small));
            append_each(&store, &cut).await;
            assert_eq!(store.adopt(cut.handle, LEASED, cut.prefixes[2]).await, Ok(true));
            assert_eq!(store.replica(cut.handle).unwrap().length, 2096);
            append_each(&store, &replaced).await;
            replaced.copy(&store, LEASED, 2).await.unwrap();
        },
        async |_| assert_eq!(Vec::from_iter(open().await.replicas().iter().map(|it| it.length)), [2096; 2]),
    );
    across_a_power_cut(
        async |_| {
            let (store, cut) = (open().await, Sample::small(0));
            append_each(&store, &cut).await;
            assert_eq!(store.adopt(cut.handle, LEASED, cut.prefixes[2]).await, Ok(true));
        },
        async |_| assert_eq!(open().await.replicas()[0].length, 2096),
    );
}

#[test]
fn what_a_failed_checkpoint_dropped_is_written_again_from_the_journal() {
    let fail_once = async |disk: Volume| {
        let (store, sample) = (open().await, Sample::small(0));
        append_each(&store, &sample).await;
        disk.fail_syncs(1);
        assert!(store.checkpoint().await.is_err());
        assert_eq!(store.report().health, DiskHealth::Failed);
        assert_eq!(durable_entries(&disk), 4);
        until("the journal is empty", || durable_entries(&disk) == 0).await;
        assert!(file_is_durable(&disk, &sample));
        runtime::sleep(Duration::from_secs(2)).await;
        assert!(!store.replica(sample.handle).unwrap().open, "its part in its lease is over (S6)");
    };
    across_a_power_cut(fail_once, all_is_there);
}

#[test]
fn a_failed_append_does_not_come_back_after_a_seal() {
    let fail_seal_and_fail = async |disk: Volume| {
        // A checkpoint begins with the first replica, and so leaves the second for later.
        let (store, [first, sample]) = (open().await, [0, 1].map(Sample::small));
        append_each(&store, &first).await;
        sample.append(&store, 0).await.unwrap();
        sample.append(&store, 1).await.unwrap();
        store.examine(sample.handle, u32::MAX).await.unwrap();
        disk.fail_syncs(1);
        assert!(sample.append(&store, 2).await.is_err());
        assert_eq!(store.adopt(sample.handle, SEALED, sample.prefixes[2]).await, Ok(true));
        disk.fail_syncs(1);
        while store.checkpoint().await.is_err() {}
        assert_eq!(disk.read(replica_path(Path::new(DIR), sample.handle, SEALED)).unwrap().len(), 2096);
    };
    across_a_power_cut(fail_seal_and_fail, async |_| ());
}

#[test]
fn bundles_left_from_a_files_earlier_use_do_not_count() {
    let use_twice = async |disk: Volume| {
        let (store, [earlier, later]) = (open().await, [0, 1].map(Sample::small));
        append_each(&store, &earlier).await;
        store.checkpoint().await.unwrap();
        later.append(&store, 0).await.unwrap();
        later.append(&store, 1).await.unwrap();
        assert_eq!(durable_entries(&disk), 1);
    };
    across_a_power_cut(use_twice, all_is_there);
}

#[test]
fn appends_after_a_failed_bundle_outlast_a_power_cut() {
    let fail_and_go_on = async |disk: Volume| {
        let config = Config { journal_idle_timeout: Duration::from_secs(60), ..Config::default() };
        let (store, unlucky) = (Store::open(Path::new(DIR), config).await.unwrap(), Sample::small(1));
        unlucky.append(&store, 0).await.unwrap();
        unlucky.append(&store, 1).await.unwrap();
        disk.fail_syncs(1);
        assert!(unlucky.append(&store, 2).await.is_err());
        until("the disk has recovered", || store.report().health == DiskHealth::Healthy).await;
        append_each(&store, &Sample::small(0)).await;
    };
    across_a_power_cut(fail_and_go_on, all_is_there);
}

#[test]
fn a_copy_gets_the_bytes_of_a_journal_that_has_become_readable_again() {
    for seed in 0..20 {
        sim_runtime::run(seed, async move |world| {
            let machine = world.machine("a");
            machine.run(async { append_each(&open().await, &Sample::small(0)).await }).await;
            machine.cut_power();
            let disk = machine.disk();
            assert!(disk.make_bad_sector(&segment_paths(Path::new(DIR))[0], 0));
            let copying = async move {
                let (store, sample) = (open().await, Sample::small(0));
                disk.clear_bad_sectors();
                runtime::sleep(Duration::from_secs(10)).await;
                assert!(store.salvage(sample.handle, 0, u32::MAX).await.unwrap() == sample.bytes(5));
            };
            machine.run(copying).await;
        });
    }
}
