//! Rot and bad sectors, anywhere in a segment or in its index.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::join_all;
use protocol::frame::HEADER_BYTES;
use protocol::messages::chunkserver_control::LostFrame;
use protocol::messages::coding::Purpose;
use runtime::disk::BLOCK_BYTES;
use sim_runtime::{Machine, Volume};
use tallyfs_store::{CHUNKS, Config, QUARANTINE, SegmentId, Store, StoreError};

use crate::format::table;
use crate::sample::{LEASED, SEALED, Sample, frame_key, until};
use crate::simulated::*;

const SECTOR_BYTES: usize = 512;
/// The replicas that have a frame in each commit group.
const GROUPS: [&[usize]; 9] = [&[0], &[1], &[2], &[3], &[0, 1], &[1, 2], &[0, 2], &[0, 1], &[1, 2]];
const LAST_GROUP: usize = (GROUPS.len() - 1) * GROUP_BYTES;

/// A disk whose replicas are all in one segment.
#[derive(Clone)]
struct Logged {
    segment: PathBuf,
    index: Option<PathBuf>,
    /// Each replica, with where each of its frames is in the segment.
    replicas: Vec<(Sample, Vec<Range<usize>>)>,
}

impl Logged {
    async fn write(machine: &Machine, is_indexed: bool) -> Self {
        let frame_count = |replica| GROUPS.iter().filter(|group| group.contains(&replica)).count();
        let samples =
            move || [0, 1, 2, 3].map(|it| Sample::in_file(it as u64 + 1, 0, vec![1300; frame_count(it)]));
        on(machine, async move |_| {
            let (store, samples, mut next) = (open().await, samples(), [0; 4]);
            for group in GROUPS {
                group.iter().for_each(|&it| next[it] += 1);
                join_all(group.iter().map(|&it| samples[it].queue(&store, next[it] - 1..next[it]))).await;
            }
        })
        .await;
        machine.cut_power();
        let disk = machine.disk();
        let (id, extents) = (segments(&disk)[0], durable_extents(&disk));
        let index = is_indexed.then(|| id.index_path(Path::new(DIR)));
        if let Some(index) = index.clone() {
            on(machine, async move |disk| {
                let _store = open().await;
                let_upkeep_finish().await;
                assert!(disk.read(index).is_some());
            })
            .await;
            machine.crash();
        }
        assert_eq!(extents.last().unwrap().1.offset as usize / GROUP_BYTES * GROUP_BYTES, LAST_GROUP);
        let with_offsets = |sample: Sample| {
            let own = extents.iter().filter(|(handle, ..)| *handle == sample.handle);
            let offsets = own.map(|(_, extent, _)| extent.offsets()).collect();
            (sample, offsets)
        };
        Self { segment: id.path(Path::new(DIR)), index, replicas: samples().map(with_offsets).into() }
    }

    async fn check_all_is_there(&self, store: &Store) {
        for (sample, _) in &self.replicas {
            assert_eq!(store.verify(sample.handle).await, Ok(sample.whole()));
            assert_eq!(store.examine_rest(sample.handle, sample.whole(), u32::MAX).await, Ok(sample.whole()));
        }
    }

    /// Only a replica with bytes in the sector loses any, and then the store never says that it has no more (S10).
    async fn check_bad_sector(&self, store: &Store, sector: Range<usize>) {
        for (sample, frames) in &self.replicas {
            let is_lost = |frame: &Range<usize>| frame.start < sector.end && sector.start < frame.end;
            let readable = sample.prefixes[frames.iter().position(is_lost).unwrap_or(frames.len())];
            assert_eq!(store.examine_for_seal(sample.handle, u32::MAX).await, Ok(readable), "{sector:?}");
            let rest = store.examine_rest(sample.handle, readable, u32::MAX).await;
            if readable != sample.whole() {
                assert!(rest.is_err(), "{sector:?} made {} seem short", sample.handle);
                assert!(store.adopt(sample.handle, SEALED, sample.whole()).await.is_err());
            } else {
                assert_eq!(rest, Ok(readable), "{sector:?}");
                assert!(!store.damaged().contains(&sample.handle));
            }
        }
    }

    /// Only the frame that has the byte is lost. It is never taken for the end of its replica.
    async fn check_rot(&self, store: &Store, offset: usize) {
        for (sample, frames) in &self.replicas {
            let is_lost = |frame: &Range<usize>| frame.contains(&offset);
            let Some(lost) = frames.iter().position(is_lost) else {
                assert_eq!(store.verify(sample.handle).await, Ok(sample.whole()), "{offset}");
                continue;
            };
            assert_eq!(store.examine(sample.handle, u32::MAX).await, Ok(sample.prefixes[lost]), "{offset}");
            let rest = store.examine_rest(sample.handle, sample.prefixes[lost + 1], u32::MAX).await;
            assert_eq!(rest, Ok(sample.whole()), "{offset} cost the frames after it");
            assert!(matches!(store.verify(sample.handle).await, Err(StoreError::Damaged { .. })), "{offset}");
        }
    }
}

/// Runs `check` after a start, after a drain, and after the start that follows that.
async fn check_twice_across_a_drain(machine: &Machine, check: impl AsyncFn(&Store) + Clone + 'static) {
    for _ in 0..2 {
        let check = check.clone();
        on(machine, async move |_| {
            let store = open().await;
            check(&store).await;
            runtime::sleep(Duration::from_secs(30)).await;
            check(&store).await;
        })
        .await;
        machine.cut_power();
    }
}

#[test]
fn a_bad_sector_anywhere_in_a_segment_is_silence_and_costs_only_the_replicas_with_bytes_in_it() {
    for is_indexed in [false, true] {
        for start in (0..LAST_GROUP + 3 * GROUP_BYTES).step_by(SECTOR_BYTES) {
            sim_runtime::run(start as u64, async move |world| {
                let machine = world.machine("a");
                let logged = Logged::write(&machine, is_indexed).await;
                assert!(machine.disk().make_bad_sector(&logged.segment, start));
                let damaged = logged.clone();
                let check = async move |store: &Store| {
                    damaged.check_bad_sector(store, start..start + SECTOR_BYTES).await
                };
                check_twice_across_a_drain(&machine, check).await;
                machine.disk().clear_bad_sectors();
                on(&machine, async move |_| logged.check_all_is_there(&*open().await).await).await;
            });
        }
    }
}

#[test]
fn rot_anywhere_in_a_segment_costs_only_the_frame_that_it_is_in() {
    let in_tables =
        (0..GROUPS.len()).flat_map(|group| (0..200).step_by(5).map(move |at| group * GROUP_BYTES + at));
    for offset in in_tables.chain((0..LAST_GROUP + 2 * GROUP_BYTES).step_by(331)) {
        for is_indexed in [false, true] {
            sim_runtime::run(offset as u64, async move |world| {
                let machine = world.machine("a");
                let logged = Logged::write(&machine, is_indexed).await;
                assert!(machine.disk().rot(&logged.segment, offset));
                check_twice_across_a_drain(&machine, async move |store: &Store| {
                    logged.check_rot(store, offset).await
                })
                .await;
            });
        }
    }
}

#[test]
fn an_index_that_is_rotten_torn_or_unreadable_costs_nothing() {
    const INDEX_BYTES: usize = 40 + 14 * 28;
    for (position, fault) in (0..INDEX_BYTES).flat_map(|position| [0, 1, 2].map(|fault| (position, fault))) {
        sim_runtime::run(position as u64, async move |world| {
            let machine = world.machine("a");
            let logged = Logged::write(&machine, true).await;
            let index = logged.index.clone().unwrap();
            on(&machine, async move |disk| {
                match fault {
                    0 => assert!(disk.rot(index, position)),
                    1 => set_length(&index, position as u32).await,
                    _ => assert!(disk.make_bad_sector(index, position)),
                }
                disk.evict();
            })
            .await;
            check_twice_across_a_drain(&machine, async move |store: &Store| {
                logged.check_all_is_there(store).await
            })
            .await;
        });
    }
}

#[test]
fn an_extent_counts_only_as_far_as_its_segment_goes() {
    with_a_machine(async |machine| {
        let logged = Logged::write(&machine, true).await;
        let (id, sample) = (SegmentId::at(&logged.segment).unwrap(), logged.replicas[0].0.clone());
        let extents = [(sample.handle, [0, 1 << 31, 68]), (sample.handle, [1 << 31, 1 << 30, 1 << 31])];
        let index = table(id.salt, [0; 3], &extents, &[]);
        on(&machine, async move |disk| {
            runtime::disk::replace(&id.index_path(Path::new(DIR)), index.into()).await.unwrap();
            let store = open().await;
            assert!(store.replica(sample.handle).unwrap().length as usize <= log_bytes(&disk));
            assert_eq!(store.examine(sample.handle, u32::MAX).await, Ok(sample.prefixes[1]));
        })
        .await;
    });
}

#[test]
fn a_segment_whose_number_leaves_none_for_later_ones_is_refused() {
    in_a_process(async |_| {
        drop(open().await);
        set_length(&SegmentId { number: u32::MAX, salt: 1 }.path(Path::new(DIR)), 0).await;
        let refusal = Store::open(Path::new(DIR), Config::default()).await.err().unwrap().to_string();
        assert!(refusal.contains("ffffffff-0000000000000001"), "{refusal}");
    });
}

#[test]
fn an_index_that_a_start_did_without_does_not_come_back() {
    with_a_machine(async |machine| {
        let index = Logged::write(&machine, true).await.index.unwrap();
        machine.run(async { drop(open().await) }).await;
        machine.crash();
        assert!(machine.disk().make_bad_sector(&index, 0));
        machine.run(async { drop(open().await) }).await;
        machine.cut_power();
        assert!(!machine.disk().has_bad_sector(&index));
    });
}

#[test]
fn a_copy_gets_the_bytes_of_a_log_that_has_become_readable_again() {
    for offset in [0, LAST_GROUP] {
        with_a_machine(async move |machine| {
            let logged = Logged::write(&machine, false).await;
            assert!(machine.disk().make_bad_sector(&logged.segment, offset));
            on(&machine, async move |disk| {
                let store = open().await;
                runtime::sleep(Duration::from_secs(10)).await;
                disk.clear_bad_sectors();
                for (sample, _) in &logged.replicas {
                    assert!(
                        store.salvage(Purpose::Repair, sample.handle, 0, u32::MAX).await.unwrap()
                            == sample.frames.concat()
                    );
                }
                until_the_log_is_empty(&disk).await;
                logged.check_all_is_there(&store).await;
            })
            .await;
        });
    }
}

#[test]
fn giving_up_on_a_frame_keeps_its_segment_in_quarantine_and_lets_the_seal_go_on() {
    for offset in [LAST_GROUP, LAST_GROUP + SECTOR_BYTES] {
        with_a_machine(async move |machine| {
            let logged = Logged::write(&machine, false).await;
            let sample = logged.replicas[1].0.clone();
            let (handle, readable) = (sample.handle, sample.prefixes[sample.frames.len() - 1]);
            let segment = machine.disk().read(&logged.segment).unwrap();
            assert!(machine.disk().make_bad_sector(&logged.segment, offset));
            on(&machine, async move |_| open().await.give_up(handle, readable, 0).await.unwrap()).await;
            machine.cut_power();
            on(&machine, async move |disk| {
                let store = open().await;
                assert_eq!(store.examine_rest(handle, readable, u32::MAX).await, Ok(readable));
                assert_eq!(store.adopt(handle, SEALED, readable).await, Ok(true));
                assert!(
                    files_in(&disk, QUARANTINE).iter().any(|(path, _)| disk.read(path).unwrap() == segment)
                );
            })
            .await;
        });
    }
}

#[test]
fn a_rotten_frame_is_not_the_end_of_its_replica_and_only_a_marked_one_is_filled() {
    // In its header, and in its payload. The smaller pieces end within headers.
    for (within, transfer_bytes) in [(20, 3), (20, 4096), (600, 4096)] {
        in_a_process(async move |disk: Volume| {
            let (store, sample) =
                (open_with(Config { transfer_bytes, ..never_draining() }).await, Sample::small(0));
            sample.write(&store, 5).await;
            store.drain().await.unwrap();
            store.close(sample.handle);
            let (handle, before, until) =
                (sample.handle, sample.prefixes[1], Some(sample.prefixes[2].length));
            let (path, _) = files_in(&disk, CHUNKS).remove(0);
            assert!(disk.rot(path, before.length as usize + within));
            let lost = |is_given_up| {
                Err(StoreError::Lost {
                    handle,
                    position: before.length,
                    frame: LostFrame { until: until.filter(|_| within >= HEADER_BYTES), is_given_up },
                })
            };
            store.fill_hole(handle, before, until, u32::MAX).await.unwrap();
            assert_eq!(store.examine_rest(handle, before, u32::MAX).await, lost(false));
            store.give_up(handle, before, 0).await.unwrap();
            assert_eq!(store.examine_rest(handle, before, u32::MAX).await, lost(true));
            assert_eq!(store.find_next_frame(handle, before.length, frame_key()).await, Ok(until));
            store.fill_hole(handle, before, until, u32::MAX).await.unwrap();
            let (filled, whole) = (store.verify(handle).await.unwrap(), sample.prefixes[5]);
            assert_eq!((filled.length, filled.records), (whole.length, whole.records - 1));
        });
    }
}

#[test]
fn rot_in_one_replica_has_the_rest_of_the_disk_scrubbed() {
    in_a_process(async |disk: Volume| {
        let (store, samples) = (open().await, [0, 1, 2, 3].map(Sample::small));
        samples[0].write(&store, 5).await;
        samples[1].write(&store, 5).await;
        store.drain().await.unwrap();
        samples[2].write(&store, 5).await;
        samples[3].write(&store, 5).await;
        assert!(
            disk.rot(whole_path(&samples[0], LEASED), 3000) && disk.rot(whole_path(&samples[1], LEASED), 10)
        );
        let (_, logged, _) = durable_extents(&disk).into_iter().find(|it| it.0 == samples[2].handle).unwrap();
        let segment = segments(&disk).into_iter().find(|id| id.number == logged.segment).unwrap();
        assert!(disk.rot(segment.path(Path::new(DIR)), logged.offset as usize));

        assert!(store.verify(samples[1].handle).await.is_err());
        until("the rest is found", || store.damaged() == [0, 1, 2].map(|it| samples[it].handle)).await;
    });
}

#[test]
fn a_rotten_table_has_the_rest_of_the_disk_scrubbed() {
    with_a_machine(async |machine| {
        let logged = Logged::write(&machine, false).await;
        let (sample, frames) = logged.replicas[3].clone();
        assert!(
            machine.disk().rot(&logged.segment, GROUP_BYTES)
                && machine.disk().rot(&logged.segment, frames[0].start)
        );
        on(&machine, async move |_| {
            let store = open().await;
            until("the rotten frame is found", || store.damaged() == [sample.handle]).await;
        })
        .await;
    });
}

#[test]
fn a_torn_frame_with_a_bad_sector_in_it_is_silence_only_while_that_hides_the_tear() {
    const MISSED_SECTOR: usize = 2;
    let sample = || Sample::of(Sample::small(0).handle, [vec![1; 3000], vec![2; 3000]]);
    let rest = async move |store: &Store| {
        assert!(
            store.salvage(Purpose::Repair, sample().handle, 0, u32::MAX).await.unwrap() == sample().bytes(1)
        );
        store.examine_rest(sample().handle, sample().prefixes[1], u32::MAX).await
    };
    for bad_sector in 1..5 {
        with_a_machine(async move |machine| {
            on(&machine, async move |_| sample().append_each(&open().await).await).await;
            machine.cut_power();
            on(&machine, async move |disk| {
                let path = segments(&disk)[0].path(Path::new(DIR));
                tear(&disk, &path, GROUP_BYTES + MISSED_SECTOR * SECTOR_BYTES);
                assert!(disk.make_bad_sector(&path, GROUP_BYTES + bad_sector * SECTOR_BYTES));
            })
            .await;
            check_twice_across_a_drain(&machine, async move |store: &Store| {
                assert_eq!(
                    rest(store).await.ok(),
                    (bad_sector != MISSED_SECTOR).then(|| sample().prefixes[1])
                );
            })
            .await;
            machine.disk().clear_bad_sectors();
            check_twice_across_a_drain(&machine, async move |store: &Store| {
                assert_eq!(rest(store).await, Ok(sample().prefixes[1]));
            })
            .await;
        });
    }
}

#[test]
fn a_bad_block_is_passed_over_whole_by_a_start_and_by_a_copy() {
    across_a_power_cut(
        async |_| Sample::new(0, [20_000; 5]).append_each(&open().await).await,
        async |disk| {
            let (sample, segment) = (Sample::new(0, [20_000; 5]), segments(&disk)[0].path(Path::new(DIR)));
            disk.set_sector_bytes(BLOCK_BYTES);
            assert!(
                disk.make_bad_sector(&segment, BLOCK_BYTES)
                    && disk.make_bad_sector(&segment, 90_000 + 4 * BLOCK_BYTES)
            );
            let store = open().await;
            store.quarantine(sample.handle).await.unwrap();
            // Going through even one of them by sectors of 512 bytes would fail two reads for each.
            assert!(disk.bad_sector_errors() < 16, "{} reads failed", disk.bad_sector_errors());
        },
    );
}

#[test]
fn the_drain_tries_a_slow_bad_sector_less_and_less_often() {
    in_a_process(async |disk| {
        let store = open().await;
        Sample::small(0).append_each(&store).await;
        assert!(disk.make_bad_sector(segments(&disk)[0].path(Path::new(DIR)), SECTOR_BYTES));
        // A try then takes 5 s, and fails three reads. One every 15 s would fail 200 of them below.
        disk.set_read_rate(Some(4000));
        runtime::sleep(Duration::from_secs(1000)).await;
        let before = disk.bad_sector_errors();
        runtime::sleep(Duration::from_secs(1000)).await;
        assert!(disk.bad_sector_errors() - before < 100);
        disk.clear_bad_sectors();
        runtime::sleep(Duration::from_secs(1000)).await;
        assert_eq!(log_bytes(&disk), 0);
    });
}

#[test]
fn a_seal_is_answered_while_a_slow_bad_sector_is_read_again_and_the_disk_then_gets_a_rest() {
    with_a_machine(async |machine| {
        let logged = Logged::write(&machine, false).await;
        // One sector then has both of the group's tables.
        machine.disk().set_sector_bytes(GROUP_BYTES);
        assert!(machine.disk().make_bad_sector(&logged.segment, LAST_GROUP));
        on(&machine, async move |disk| {
            let (store, sample) = (open().await, &logged.replicas[3].0);
            runtime::sleep(Duration::from_secs(10)).await;
            disk.set_read_rate(Some(disk.read(&logged.segment).unwrap().len() as u64 / 6));
            let began = runtime::now();
            while began.elapsed() < Duration::from_secs(1000) {
                let rest = store.examine_rest(sample.handle, sample.whole(), u32::MAX);
                runtime::timeout(Duration::from_secs(5), rest).await.unwrap().unwrap_err();
                runtime::sleep(Duration::from_secs(1)).await;
            }
            assert!(disk.bad_sector_errors() < 60, "{} reads failed", disk.bad_sector_errors());
        })
        .await;
    });
}

#[test]
fn the_drain_finds_rot_and_copies_it_only_once_the_replica_is_listed_as_damaged() {
    in_a_process(async |disk| {
        let (store, sample) = (open().await, Sample::small(0));
        sample.append_each(&store).await;
        assert!(disk.rot(segments(&disk)[0].path(Path::new(DIR)), GROUP_BYTES + SECTOR_BYTES));
        assert!(matches!(store.drain().await, Err(StoreError::Damaged { .. })));
        assert_eq!(disk.read(partial_path(&sample)).unwrap(), []);
        until_the_log_is_empty(&disk).await;
        assert_eq!(store.damaged(), [sample.handle]);
    });
}

#[test]
fn an_incomplete_segment_is_not_drained_even_on_request() {
    with_a_machine(async |machine| {
        let logged = Logged::write(&machine, false).await;
        hide_tables(&machine.disk(), &logged.segment, LAST_GROUP);
        on(&machine, async |_| {
            let store = open().await;
            store.drain().await.unwrap_err();
            assert_eq!(store.stats().drained_bytes_total, 0);
        })
        .await;
    });
}

#[test]
fn a_scan_that_a_passing_error_cut_short_is_not_kept() {
    in_a_process(async |disk| {
        let (store, sample) = (open_with(never_draining()).await, Sample::small(0));
        sample.append_each(&store).await;
        let_upkeep_finish().await;
        disk.set_out_of_descriptors(true);
        store.examine_for_seal(sample.handle, u32::MAX).await.unwrap_err();
        disk.set_out_of_descriptors(false);
        assert!(disk.make_bad_sector(segments(&disk)[0].path(Path::new(DIR)), SECTOR_BYTES));
        assert_eq!(store.examine_for_seal(sample.handle, u32::MAX).await, Ok(sample.prefixes[0]));
        runtime::sleep(Duration::from_secs(20)).await;
        assert_eq!(store.examine_for_seal(sample.handle, u32::MAX).await, Ok(sample.prefixes[0]));
        disk.clear_bad_sectors();
        runtime::sleep(Duration::from_secs(60)).await;
        assert_eq!(store.examine_for_seal(sample.handle, u32::MAX).await, Ok(sample.whole()));
    });
}

#[test]
fn a_segment_that_is_cut_short_denies_no_frame() {
    for is_indexed in [true, false] {
        for length in (usize::from(!is_indexed) * BLOCK_BYTES..=LAST_GROUP).step_by(BLOCK_BYTES) {
            sim_runtime::run(length as u64, async move |world| {
                let machine = world.machine("a");
                let logged = Logged::write(&machine, is_indexed).await;
                let segment = logged.segment.clone();
                machine.run(async move { set_length(&segment, length as u32).await }).await;
                check_twice_across_a_drain(&machine, async move |store: &Store| {
                    for (sample, _) in &logged.replicas {
                        let found = store.examine_for_seal(sample.handle, u32::MAX).await.unwrap();
                        let rest = store.examine_rest(sample.handle, found, u32::MAX).await;
                        assert!(found == sample.whole() || rest.is_err(), "it denies a confirmed frame");
                    }
                })
                .await;
            });
        }
    }
}
