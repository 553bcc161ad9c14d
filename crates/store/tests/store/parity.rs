//! Confirmed sectors of the log's last commit group that turn to zeros.

use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::join_all;
use runtime::disk::BLOCK_BYTES;
use sim_runtime::{Machine, SECTOR_BYTES, Volume};

use crate::sample::Sample;
use crate::simulated::*;

/// The last commit group has all but the first frame of each. One is mostly zeros, and one repeats from block to block.
fn samples() -> [Sample; 3] {
    let sparse = [vec![0; 2000], vec![1], vec![0; 5000], vec![2; 700]].concat();
    [
        Sample::new(0, [100, 1, 1000, 9000]),
        Sample::of(Sample::in_file(8, 0, []).handle, [vec![1], sparse]),
        Sample::of(Sample::in_file(9, 0, []).handle, [vec![1], vec![7; 13_000]]),
    ]
}

async fn confirm_and_cut_power(machine: &Machine) -> PathBuf {
    on(machine, async |_| {
        let (store, samples) = (open().await, samples());
        for sample in &samples {
            sample.append(&store, 0).await.unwrap();
        }
        let outcomes = join_all(samples.iter().map(|it| it.queue(&store, 1..it.frames.len()))).await;
        assert!(outcomes.iter().all(Result::is_ok));
    })
    .await;
    machine.cut_power();
    segments(&machine.disk())[0].path(Path::new(DIR))
}

const LAST_GROUP: usize = 3 * GROUP_BYTES;

async fn all_is_there(_: Volume) {
    let store = open().await;
    for sample in samples() {
        let found = store.examine_for_seal(sample.handle, u32::MAX).await;
        assert_eq!(found, Ok(sample.whole()), "the replica denies a confirmed frame");
        assert_eq!(store.examine_rest(sample.handle, sample.whole(), u32::MAX).await, Ok(sample.whole()));
    }
    assert_eq!(store.damaged(), []);
}

#[test]
fn a_confirmed_sector_or_block_of_the_last_group_that_turns_to_zeros_is_rebuilt() {
    for start in (LAST_GROUP..LAST_GROUP + 10 * BLOCK_BYTES).step_by(SECTOR_BYTES) {
        for bytes in [SECTOR_BYTES, BLOCK_BYTES] {
            sim_runtime::run(start as u64, async move |world| {
                let machine = world.machine("a");
                let segment = confirm_and_cut_power(&machine).await;
                machine.run(async move { overwrite(&segment, start, vec![0; bytes]).await }).await;
                for _ in 0..2 {
                    on(&machine, all_is_there).await;
                    machine.cut_power();
                }
            });
        }
    }
}

#[test]
fn a_rebuilt_sector_is_not_lost_wherever_its_start_is_cut_off() {
    for seed in 0..300 {
        sim_runtime::run(seed, async move |world| {
            let machine = world.machine("a");
            let segment = confirm_and_cut_power(&machine).await;
            assert!(machine.disk().zero_sector(segment, LAST_GROUP + 5000));
            run_for(&machine, seed / 2, async { drop(open().await) }).await;
            if seed % 2 == 0 {
                machine.crash();
                on(&machine, all_is_there).await;
            }
            machine.cut_power();
            on(&machine, all_is_there).await;
        });
    }
}

#[test]
fn a_replica_waits_for_a_rebuilt_sector_that_cannot_be_written_yet() {
    with_a_machine(async |machine| {
        let segment = confirm_and_cut_power(&machine).await;
        assert!(machine.disk().zero_sector(segment, LAST_GROUP + 5000));
        on(&machine, async |disk| {
            disk.fail_writes(u64::MAX);
            let (store, [sample, ..]) = (open().await, samples());
            let rest = async || store.examine_rest(sample.handle, sample.prefixes[3], u32::MAX).await;
            let mut waiting = rest().await;
            // A write that fails may have been made all the same.
            assert!(waiting.is_err() || waiting == Ok(sample.whole()), "it denies a confirmed frame");
            disk.fail_writes(0);
            runtime::sleep(Duration::from_secs(2)).await;
            waiting = rest().await;
            assert_eq!(waiting, Ok(sample.whole()));
        })
        .await;
    });
}

#[test]
fn two_confirmed_sectors_of_the_last_group_that_turn_to_zeros_are_not_taken_for_a_torn_write() {
    with_a_machine(async |machine| {
        let segment = confirm_and_cut_power(&machine).await;
        for offset in [LAST_GROUP + 5000, LAST_GROUP + 5000 + BLOCK_BYTES] {
            assert!(machine.disk().zero_sector(&segment, offset));
        }
        on(&machine, async |_| {
            let (store, [sample, ..]) = (open().await, samples());
            let rest = store.examine_rest(sample.handle, sample.prefixes[3], u32::MAX).await;
            assert!(rest != Ok(sample.prefixes[3]), "the replica denies a confirmed frame");
        })
        .await;
    });
}
