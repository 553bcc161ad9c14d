//! What a start makes of the bytes that the last process left unsynced.

use std::time::Duration;

use protocol::frame::Header;
use runtime::sleep;
use sim_runtime::Volume;

use crate::sample::{LEASED, SEALED, Sample};
use crate::simulated::*;

const SECOND: Duration = Duration::from_secs(1);

/// A restarted replica "syncs and verifies before it answers" (S10), and an adoption is durable (S11).
#[test]
fn an_extension_that_a_crash_left_unsynced_is_synced_before_its_replica_takes_a_seal() {
    seal_an_unsynced_extension(false);
}

#[test]
fn an_unsynced_extension_takes_no_seal_if_the_start_fails_to_sync_it() {
    seal_an_unsynced_extension(true);
}

/// Has the sync of each `.partial` file fail. What was unsynced still reads back, and no later sync will write it.
async fn fail_to_sync_partial_files(disk: Volume) {
    for (path, _) in
        disk.files().iter().filter(|(path, _)| path.extension().is_some_and(|it| it == "partial"))
    {
        let file = runtime::disk::open(path, runtime::disk::Mode::Read).await.unwrap();
        disk.fail_syncs(1);
        file.sync().await.unwrap_err();
    }
}

fn seal_an_unsynced_extension(does_sync_fail: bool) {
    fn finished() -> Sample {
        let mut sample = Sample::small(0);
        let (mut digest, pad) = (sample.whole(), Header::PAD.placed(sample.handle, sample.whole().length));
        digest.add(&pad);
        sample.frames.push(pad.encode().to_vec().into());
        sample.prefixes.push(digest);
        sample
    }
    for seed in 0..200 {
        sim_runtime::run(seed, async move |world| {
            let machine = world.machine("a");
            on(&machine, async |disk| {
                let store = open().await;
                finished().queue(&store, 0..3).await.unwrap();
                until_the_log_is_empty(&disk).await;
                let_upkeep_finish().await;
            })
            .await;
            machine.cut_power();
            let store = machine.run(open()).await;
            let extending = async move {
                let sample = finished();
                store.examine_for_seal(sample.handle, u32::MAX).await.unwrap();
                store
                    .extend(sample.handle, sample.frames[3..].concat().into(), sample.whole())
                    .await
                    .unwrap();
            };
            run_for(&machine, seed % 50, extending).await;
            machine.crash();
            if does_sync_fail {
                on(&machine, fail_to_sync_partial_files).await;
            }
            let is_holder = on(&machine, async |_| {
                let store = open().await;
                sleep(5 * SECOND).await;
                store.adopt(finished().handle, LEASED, finished().whole()).await.unwrap()
            })
            .await;
            machine.cut_power();
            on(&machine, async move |_| {
                let found = open().await.examine(finished().handle, u32::MAX).await.unwrap();
                assert!(
                    !is_holder || found == finished().whole(),
                    "a power cut left a holder with {found:?}"
                );
            })
            .await;
        });
    }
}

/// The last process died in a drain, between a write and its sync. Nothing here rots or is wiped.
#[test]
fn a_segment_with_a_bad_sector_is_not_freed_on_the_strength_of_unsynced_bytes() {
    start_after_an_unsynced_drain(false);
}

#[test]
fn a_segment_with_a_bad_sector_is_not_freed_if_the_start_fails_to_sync_an_unsynced_drain() {
    start_after_an_unsynced_drain(true);
}

fn start_after_an_unsynced_drain(does_sync_fail: bool) {
    for seed in 0..200 {
        sim_runtime::run(seed, async move |world| {
            let machine = world.machine("a");
            let store = on(&machine, async |_| {
                let (store, sample) = (open().await, Sample::small(0));
                sample.append_each(&store).await;
                assert_eq!(store.adopt(sample.handle, SEALED, sample.whole()).await, Ok(true));
                store
            })
            .await;
            let segment = only_segment(&machine.disk());
            run_for(&machine, seed % 50, async move { store.drain().await.unwrap() }).await;
            machine.crash();
            if does_sync_fail {
                on(&machine, fail_to_sync_partial_files).await;
            }
            on(&machine, async move |disk| {
                disk.make_bad_sector(segment.with_extension("index"), 0);
                disk.make_bad_sector(&segment, 4 * GROUP_BYTES + 600);
                let _store = open().await;
                sleep(2 * SECOND).await;
            })
            .await;
            machine.cut_power();
            machine.disk().clear_bad_sectors();
            on(&machine, crate::log::all_is_there).await;
        });
    }
}
