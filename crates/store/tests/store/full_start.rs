//! A start after a power cut, on a disk that has no room for what its journal holds.

use std::path::Path;
use std::time::Duration;

use protocol::messages::heartbeat::DiskHealth;
use runtime::disk::{self, Mode};
use sim_runtime::Machine;
use tallyfs_store::{Store, StoreError, replica_path};

use crate::faults::{DIR, open};
use crate::sample::{LEASED, SEALED, Sample, until};

const FITS_IN_THE_RESERVE: usize = 5;
const NEEDS_MORE: usize = 40;

fn journaled(frames: usize) -> Sample {
    Sample::new(0, vec![10_000; frames])
}

fn bystander() -> Sample {
    Sample::new(1, [200_000; 5])
}

/// Leaves all but the first frame of one replica in the journal alone, and not a byte free.
async fn cut_power_and_fill(machine: &Machine, frames: usize) {
    let appending = async move {
        let (store, sample) = (open().await, journaled(frames));
        bystander().write(&store, 5).await;
        for frame in 0..frames {
            sample.append(&store, frame).await.unwrap();
        }
    };
    machine.run(appending).await;
    machine.cut_power();
    let losing_the_rest = async move {
        let sample = journaled(frames);
        let path = replica_path(Path::new(DIR), sample.handle, LEASED);
        let file = disk::open(&path, Mode::Update).await.unwrap();
        file.set_length(sample.prefixes[1].length.into()).await.unwrap();
        file.sync().await.unwrap();
    };
    machine.run(losing_the_rest).await;
    machine.disk().set_capacity(Some(machine.disk().used_bytes()));
}

fn after_a_power_cut(frames: usize, test: impl AsyncFn(Machine) + Copy + 'static) {
    for seed in 0..10 {
        sim_runtime::run(seed, async move |world| {
            let machine = world.machine("a");
            cut_power_and_fill(&machine, frames).await;
            test(machine).await;
        });
    }
}

async fn until_healthy(store: &Store) {
    until("the disk is healthy", || store.report().health == DiskHealth::Healthy).await;
}

#[test]
fn the_reserve_is_given_up_for_a_replay() {
    after_a_power_cut(FITS_IN_THE_RESERVE, async |machine| {
        let starting = async {
            let sample = journaled(FITS_IN_THE_RESERVE);
            assert_eq!(open().await.examine(sample.handle, u32::MAX).await, Ok(sample.whole()));
        };
        machine.run(starting).await;
        assert!(machine.disk().read("/disk/reserve").is_some_and(|reserve| !reserve.is_empty()));
    });
}

#[test]
fn a_replica_that_awaits_its_replay_is_never_said_to_be_short_and_the_others_are_served() {
    let starting = || async {
        let (store, sample) = (open().await, journaled(NEEDS_MORE));
        let (handle, first) = (sample.handle, sample.prefixes[1]);
        runtime::sleep(Duration::from_secs(60)).await;
        assert_eq!((store.report().health, store.damaged()), (DiskHealth::Full, vec![]));
        assert_eq!(store.replica(handle).unwrap().length, sample.whole().length);
        let refusals = [
            store.examine(handle, u32::MAX).await.err(),
            store.verify(handle).await.err(),
            store.adopt(handle, SEALED, first).await.err(),
            store.adopt(handle, SEALED, sample.prefixes[0]).await.err(),
            store.quarantine(handle).await.err(),
            store.preserve(handle).await.err(),
            sample.read(&store, LEASED).await.err(),
        ];
        assert_eq!(refusals, [(); 7].map(|()| Some(StoreError::Unreplayed(handle))));
        assert_eq!(store.read(handle, LEASED, 0, first.length).await.unwrap(), sample.bytes(1));
        assert_eq!(Sample::small(2).append(&store, 0).await, Err(StoreError::Full));
        assert_eq!(sample.copy(&store, SEALED, 1).await, Err(StoreError::Full));
        assert_eq!(store.adopt(bystander().handle, SEALED, bystander().whole()).await, Ok(true));
        assert_eq!(bystander().read(&store, SEALED).await.unwrap(), bystander().bytes(5));
    };
    after_a_power_cut(NEEDS_MORE, async move |machine| {
        for _ in 0..2 {
            machine.run(starting()).await;
            machine.cut_power();
        }
    });
}

#[test]
fn a_deletion_lets_the_replay_finish_wherever_the_power_is_cut_again() {
    let recovering = || async {
        let (store, sample) = (open().await, journaled(NEEDS_MORE));
        store.delete(bystander().handle).await.unwrap();
        until_healthy(&store).await;
        assert_eq!(store.examine(sample.handle, u32::MAX).await, Ok(sample.whole()));
        assert_eq!(store.damaged(), []);
    };
    for steps in 0..200 {
        sim_runtime::run(steps, async move |world| {
            let machine = world.machine("a");
            cut_power_and_fill(&machine, NEEDS_MORE).await;
            let _first_try = machine.spawn(recovering());
            let _ = runtime::timeout(Duration::from_secs(60), machine.steps(steps)).await;
            machine.cut_power();
            machine.run(recovering()).await;
        });
    }
}

#[test]
fn a_replica_that_awaits_its_replay_can_be_deleted() {
    after_a_power_cut(NEEDS_MORE, async |machine| {
        let deleting = async {
            let store = open().await;
            store.delete(journaled(NEEDS_MORE).handle).await.unwrap();
            until_healthy(&store).await;
            Sample::small(2).write(&store, 5).await;
        };
        machine.run(deleting).await;
    });
}
