//! Appends, which are durable in the log before they are in their replicas' files.

use std::cell::Cell;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use protocol::messages::heartbeat::DiskHealth;
use protocol::{ChunkIndex, FileId, LeaseId};
use sim_runtime::{Machine, Volume};
use tallyfs_store::{Config, Inspection, LOG, SegmentId, inspect};

use crate::format::table;
use crate::sample::{LEASED, SEALED, Sample};
use crate::simulated::*;

pub async fn all_is_there(_: Volume) {
    let sample = Sample::small(0);
    assert_eq!(open().await.examine(sample.handle, u32::MAX).await, Ok(sample.whole()));
}

#[test]
fn a_short_group_takes_one_sync() {
    in_a_process(async |disk| {
        let (store, sample) = (open().await, Sample::small(0));
        sample.append(&store, 0).await.unwrap();
        for frame in 1..5 {
            let_upkeep_finish().await;
            let before = disk.syncs();
            sample.append(&store, frame).await.unwrap();
            assert_eq!(disk.syncs() - before, 1);
        }
    });
}

#[test]
fn appends_to_many_replicas_share_one_groups_syncs_and_outlast_a_power_cut() {
    across_a_power_cut(
        async |disk| {
            let (store, samples) = (open().await, (0..100).map(Sample::small).collect::<Vec<_>>());
            for frame in 0..5 {
                let before = disk.syncs();
                let queued: Vec<_> = samples.iter().map(|it| it.queue(&store, frame..frame + 1)).collect();
                assert!(join_all(queued).await.iter().all(Result::is_ok));
                assert!(frame == 0 || (1..=2).contains(&(disk.syncs() - before)));
                let_upkeep_finish().await;
            }
            assert_eq!(disk.read(partial_path(&samples[0])).unwrap(), []);
        },
        async |_| {
            let Ok(Inspection::Disk(stopped)) = inspect(Path::new(DIR)).await else { panic!("it is a disk") };
            assert_eq!(stopped.logged_bytes, 100 * 5 * 1048);
            let store = open().await;
            for sample in (0..100).map(Sample::small) {
                assert_eq!(store.verify(sample.handle).await, Ok(sample.whole()));
            }
        },
    );
}

#[test]
fn a_quiet_files_append_goes_before_a_flood_that_was_queued_first() {
    in_a_process(async |_| {
        let store = open_with(Config { transfer_bytes: 1024, ..Config::default() }).await;
        let handle = LeaseId { file: FileId(8), version: LEASED }.handle(ChunkIndex(0));
        let (flood, quiet) = (Sample::new(0, [4000; 200]), Sample::of(handle, [vec![1; 100], vec![2; 100]]));
        join_all([&flood, &quiet].map(|sample| sample.append(&store, 0))).await;
        let flooding: Vec<_> = (1..200).map(|frame| flood.append(&store, frame)).collect();
        quiet.append(&store, 1).await.unwrap();
        assert!(store.replica(flood.handle).unwrap().length < flood.whole().length / 4);
        assert!(join_all(flooding).await.iter().all(Result::is_ok));
    });
}

#[test]
fn a_tail_is_served_from_memory_and_what_is_older_from_the_disk() {
    in_a_process(async |disk| {
        let store = open_with(Config { cache_bytes: 10_000, run_bytes: 5000, ..Config::default() }).await;
        let sample = Sample::new(0, [1000; 50]);
        let before = disk.bytes_read();
        for (frame, bytes) in sample.frames.iter().enumerate() {
            sample.append(&store, frame).await.unwrap();
            let tail = store.read(sample.handle, LEASED, sample.prefixes[frame].length, u32::MAX).await;
            assert_eq!(tail.unwrap(), bytes);
        }
        assert_eq!(disk.bytes_read(), before);
        assert!(sample.read(&store, LEASED).await.unwrap() == sample.bytes(50));
        assert!(disk.bytes_read() - before >= u64::from(sample.whole().length) - 10_000);
    });
}

#[test]
fn a_small_piece_does_not_keep_its_buffer_in_memory_though_a_large_one_is_beside_it() {
    in_a_process(async |_| {
        let (store, mut sample) = (open().await, Sample::new(0, [100, 200_000]));
        let buffer = bytes::Bytes::from([&sample.frames[0][..], &vec![0; 1 << 20]].concat());
        sample.frames[0] = buffer.slice(..sample.frames[0].len());
        sample.write(&store, 2).await;
        sample.frames.clear();
        assert!(buffer.is_unique());
    });
}

#[test]
fn seals_that_wait_together_read_the_log_in_one_pass() {
    fn samples() -> Vec<Sample> {
        (0..50).map(|index| Sample::new(index, [1000; 40])).collect()
    }
    across_a_power_cut(
        async |_| {
            let store = open_with(Config { segment_bytes: 500_000, ..never_draining() }).await;
            let samples = samples();
            for frame in 0..40 {
                join_all(samples.iter().map(|sample| sample.queue(&store, frame..frame + 1))).await;
                if frame == 3 {
                    store.drain().await.unwrap();
                }
            }
        },
        async |disk| {
            let (store, samples) = (open_with(never_draining()).await, samples());
            let before = disk.reads();
            join_all(samples.iter().map(async |sample| {
                assert_eq!(store.examine_for_seal(sample.handle, u32::MAX).await, Ok(sample.whole()));
            }))
            .await;
            assert!(disk.reads() - before < 200, "2,000 extents took {} reads", disk.reads() - before);
        },
    );
}

#[test]
fn a_start_reads_the_indexes_and_only_the_last_segments() {
    const SEGMENT_BYTES: u64 = 100_000;
    fn long() -> Sample {
        Sample::new(0, [10_000; 200])
    }
    across_a_power_cut(
        async |_| {
            long()
                .append_each(&open_with(Config { segment_bytes: SEGMENT_BYTES, ..never_draining() }).await)
                .await
        },
        async |disk| {
            let store = open().await;
            assert!(disk.bytes_read() < 4 * SEGMENT_BYTES, "it read {} bytes", disk.bytes_read());
            assert_eq!(store.verify(long().handle).await, Ok(long().whole()));
        },
    );
}

/// Leaves a replica whose file has lost its middle, and whose end is in the log.
async fn cut_short_under_the_log(machine: &Machine) -> Sample {
    let sample = || Sample::new(0, [100_000, 100_000, 1000, 1000]);
    on(machine, async move |_| {
        let (store, sample) = (open().await, sample());
        sample.queue(&store, 0..2).await.unwrap();
        store.drain().await.unwrap();
        sample.queue(&store, 2..4).await.unwrap();
    })
    .await;
    machine.cut_power();
    on(machine, async move |disk| {
        set_length(&partial_path(&sample()), sample().prefixes[1].length).await;
        // Until the drained segment has been removed, a start would find the lost bytes there.
        if let Some(drained) = segments(&disk).first().filter(|id| id.number == 1) {
            runtime::disk::remove(&drained.path(Path::new(DIR))).await.unwrap();
            runtime::disk::sync_dir(&Path::new(DIR).join(LOG)).await.unwrap();
        }
    })
    .await;
    sample()
}

#[test]
fn the_log_does_not_hide_that_a_file_was_cut_short() {
    with_a_machine(async |machine| {
        let cut = cut_short_under_the_log(&machine).await;
        on(&machine, async move |_| {
            let store = open().await;
            assert_eq!(store.replica(cut.handle).unwrap().length, cut.whole().length);
            assert_eq!(store.damaged(), [cut.handle]);
        })
        .await;
    });
}

#[test]
fn a_gap_is_not_forgotten_wherever_a_start_and_its_drain_are_cut_off() {
    for steps in 0..200 {
        sim_runtime::run(steps, async move |world| {
            let machine = world.machine("a");
            let handle = cut_short_under_the_log(&machine).await.handle;
            let starting = async {
                let store = open().await;
                let _ = store.drain().await;
                runtime::sleep(Duration::from_secs(60)).await;
            };
            run_for(&machine, steps, starting).await;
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
fn a_gap_is_forgotten_once_its_replica_is_replaced_cut_or_gone() {
    for remedy in 0..3 {
        sim_runtime::run(0, async move |world| {
            let machine = world.machine("a");
            let sample = cut_short_under_the_log(&machine).await;
            on(&machine, async move |disk| {
                let store = open().await;
                match remedy {
                    0 => sample.copy(&store, LEASED, 4).await.unwrap(),
                    1 => assert_eq!(store.adopt(sample.handle, SEALED, sample.prefixes[1]).await, Ok(true)),
                    _ => store.delete(sample.handle).await.unwrap(),
                }
                until_the_log_is_empty(&disk).await;
            })
            .await;
            machine.crash();
            assert_eq!(machine.run(async { open().await.damaged() }).await, []);
        });
    }
}

#[test]
fn the_log_undoes_no_removal_seal_or_copy() {
    across_a_power_cut(
        async |disk| {
            let (store, samples) = (open().await, [0, 1, 2].map(Sample::small));
            join_all(samples.iter().map(|sample| sample.append_each(&store))).await;
            let [deleted, sealed, replaced] = &samples;
            store.delete(deleted.handle).await.unwrap();
            assert_eq!(store.adopt(sealed.handle, SEALED, sealed.prefixes[2]).await, Ok(true));
            replaced.copy(&store, SEALED, 2).await.unwrap();
            assert_eq!(durable_extents(&disk).len(), 15);
        },
        async |_| {
            let found =
                open().await.replicas().into_iter().map(|it| (it.handle.index.0, it.version, it.length));
            assert_eq!(Vec::from_iter(found), [(1, SEALED, 2096), (2, SEALED, 2096)]);
        },
    );
}

#[test]
fn a_file_that_is_created_ahead_does_not_bring_a_removed_replica_back() {
    across_a_power_cut(
        async |_| {
            let (store, busy, next) = (open().await, Sample::new(0, [200_000; 6]), Sample::small(1));
            next.write(&store, 5).await;
            store.delete(next.handle).await.unwrap();
            busy.append_each(&store).await;
            let_upkeep_finish().await;
        },
        async |_| assert_eq!(open().await.replicas().len(), 1),
    );
}

#[test]
fn the_log_does_not_lengthen_what_was_cut_or_replaced_at_the_leases_own_version() {
    across_a_power_cut(
        async |_| {
            let (store, [cut, replaced]) = (open().await, [0, 1].map(Sample::small));
            cut.append_each(&store).await;
            assert_eq!(store.adopt(cut.handle, LEASED, cut.prefixes[2]).await, Ok(true));
            assert_eq!(store.replica(cut.handle).unwrap().length, 2096);
            replaced.append_each(&store).await;
            replaced.copy(&store, LEASED, 2).await.unwrap();
        },
        async |_| assert_eq!(Vec::from_iter(open().await.replicas().iter().map(|it| it.length)), [2096; 2]),
    );
    across_a_power_cut(
        async |_| {
            let (store, cut) = (open().await, Sample::small(0));
            cut.append_each(&store).await;
            assert_eq!(store.adopt(cut.handle, LEASED, cut.prefixes[2]).await, Ok(true));
        },
        async |_| assert_eq!(open().await.replicas()[0].length, 2096),
    );
}

#[test]
fn a_failed_append_does_not_come_back_after_a_seal() {
    let fail_seal_and_fail = async |disk: Volume| {
        let (store, [first, sample]) = (open().await, [0, 1].map(Sample::small));
        first.append_each(&store).await;
        sample.append(&store, 0).await.unwrap();
        sample.append(&store, 1).await.unwrap();
        store.examine(sample.handle, u32::MAX).await.unwrap();
        let_upkeep_finish().await;
        disk.fail_syncs(1);
        assert!(sample.append(&store, 2).await.is_err());
        assert_eq!(store.adopt(sample.handle, SEALED, sample.prefixes[2]).await, Ok(true));
        disk.fail_syncs(1);
        while store.drain().await.is_err() {}
        assert_eq!(disk.read(whole_path(&sample, SEALED)).unwrap().len(), 2096);
    };
    across_a_power_cut(fail_seal_and_fail, async |_| assert_eq!(open().await.replicas()[1].length, 2096));
}

#[test]
fn appends_after_a_failed_commit_group_outlast_a_power_cut() {
    let fail_and_go_on = async |disk: Volume| {
        let (store, unlucky) = (open_with(never_draining()).await, Sample::small(1));
        unlucky.append(&store, 0).await.unwrap();
        unlucky.append(&store, 1).await.unwrap();
        let_upkeep_finish().await;
        disk.fail_syncs(1);
        assert!(unlucky.append(&store, 2).await.is_err());
        until_health_is(&store, DiskHealth::Healthy).await;
        Sample::small(0).append_each(&store).await;
    };
    across_a_power_cut(fail_and_go_on, all_is_there);
}

/// A record of secrets that is to be the first in its segment. At each block it has a table that is right in every way
/// but its salt, which is that of the segment's first use. Each gives `victim` a further extent.
fn forgery(victim: &Sample, salt: u64) -> Sample {
    const PAYLOAD_OFFSET: usize = 40 + 28 + 48;
    let mut payload = vec![0xff; 70_000];
    for offset in (4096..65_536).step_by(4096) {
        let extent = (victim.handle, [victim.whole().length, 1000, offset + 100]);
        let forged = table(salt, [offset, offset + 4096, offset - 4096], &[extent], &[extent]);
        payload[offset as usize - PAYLOAD_OFFSET..][..forged.len()].copy_from_slice(&forged);
    }
    Sample::of(Sample::small(9).handle, [payload])
}

#[test]
fn nothing_from_a_segments_earlier_use_counts_or_can_be_read_wherever_a_write_is_torn() {
    fn victim() -> Sample {
        Sample::of(Sample::small(0).handle, (1..=12).map(|byte| vec![byte; 3000]))
    }
    let config = || Config { segment_bytes: 65_536, transfer_bytes: 1024, ..never_draining() };
    let mut torn_count = 0;
    for seed in 0..1000 {
        torn_count += sim_runtime::run(seed, async move |world| {
            let machine = world.machine("a");
            let store = on(&machine, async move |disk| {
                let (store, filler) = (open_with(config()).await, Sample::new(1, [70_000; 2]));
                let_upkeep_finish().await;
                let first = SegmentId::at(&files_in(&disk, LOG)[0].0).unwrap();
                let forgery = forgery(&victim(), first.salt);
                forgery.write(&store, 1).await;
                let_upkeep_finish().await;
                filler.append(&store, 0).await.unwrap();
                store.delete(forgery.handle).await.unwrap();
                let_upkeep_finish().await;
                filler.append(&store, 1).await.unwrap();
                let_upkeep_finish().await;
                victim().append(&store, 0).await.unwrap();
                let id = segments(&disk).pop().unwrap();
                let head = disk.read(id.path(Path::new(DIR))).unwrap();
                let rest = head[GROUP_BYTES..].strip_prefix(&id.filler(GROUP_BYTES)[..]).unwrap();
                assert!(rest.iter().all(|byte| *byte == 0), "it holds bytes of an earlier use");
                store
            })
            .await;
            let confirmed = Rc::new(Cell::new(1));
            let appending = {
                let confirmed = confirmed.clone();
                async move {
                    let victim = victim();
                    for outcome in Vec::from_iter((1..12).map(|frame| victim.append(&store, frame))) {
                        outcome.await.unwrap();
                        confirmed.set(confirmed.get() + 1);
                    }
                }
            };
            run_for(&machine, seed % 40, appending).await;
            machine.cut_power();
            on(&machine, async move |_| {
                let (store, victim) = (open().await, victim());
                let examined = store.examine(victim.handle, u32::MAX).await.unwrap();
                assert!(victim.prefixes[confirmed.get()..].contains(&examined));
                let (read, written) = (victim.read(&store, LEASED).await.unwrap(), victim.bytes(12));
                assert!(read == written[..examined.length as usize]);
                assert_eq!(store.replicas().len(), 2);
            })
            .await;
            u32::from(world.coverage().contains_key("a commit group was torn"))
        });
    }
    assert!(torn_count > 20, "only {torn_count} writes were torn");
}

#[test]
fn the_first_append_to_a_segment_outlasts_a_power_cut() {
    across_a_power_cut(
        async |_| {
            let store = open().await;
            Sample::small(0).append(&store, 0).await.unwrap();
        },
        async |_| {
            let (store, sample) = (open().await, Sample::small(0));
            assert_eq!(sample.read(&store, LEASED).await.unwrap(), sample.bytes(1));
        },
    );
}
