//! Small records, whose short extents are drained from memory ahead of their segments.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tallyfs_store::Config;

use crate::sample::{LEASED, SEALED, Sample, TestStore};
use crate::simulated::*;

const SECOND: Duration = Duration::from_secs(1);

/// No segment is drained, and a round of short runs comes each second.
fn config() -> Config {
    Config { cache_bytes: 512 << 10, idle_timeout: SECOND, ..never_draining() }
}

/// Appends to a replica that keeps the log from being idle, for `seconds`.
async fn keep_busy(store: &TestStore, index: u32, seconds: usize) {
    let busy = Sample::new(index, vec![10_000; 2 * seconds]);
    for frame in 0..busy.frames.len() {
        busy.append(store, frame).await.unwrap();
        runtime::sleep(SECOND / 2).await;
    }
}

/// A spinning disk pays a seek for each read, so a replica's reads must be few whatever was appended between its records.
#[test]
fn small_records_beside_a_busier_replica_take_few_reads() {
    const RECORDS: usize = 64;
    in_a_process(async |disk| {
        let store = open_with(Config { cache_bytes: 256 << 10, ..Config::default() }).await;
        let (quiet, busy) = (Sample::new(0, [1000; RECORDS]), Sample::new(1, [64 << 10; RECORDS]));
        for frame in 0..RECORDS {
            quiet.append(&store, frame).await.unwrap();
            busy.append(&store, frame).await.unwrap();
        }
        let before = disk.reads();
        assert_eq!(quiet.read(&store, LEASED).await.unwrap(), quiet.bytes(RECORDS));
        let reads = disk.reads() - before;
        assert!(reads <= RECORDS as u64 / 4, "a seek for each record: {reads} reads for {RECORDS} records");
    });
}

#[test]
fn small_records_take_few_reads_once_they_have_left_memory() {
    const RECORDS: usize = 300;
    in_a_process(async |disk| {
        let store = open_with(config()).await;
        let (quiet, busy) = (Sample::new(0, [1000; RECORDS]), Sample::new(1, [40_000; RECORDS]));
        for frame in 0..RECORDS {
            quiet.append(&store, frame).await.unwrap();
            busy.append(&store, frame).await.unwrap();
            runtime::sleep(SECOND / 50).await;
        }
        keep_busy(&store, 2, 15).await;
        let before = disk.reads();
        assert!(quiet.read(&store, LEASED).await.unwrap() == quiet.bytes(RECORDS));
        let reads = disk.reads() - before;
        assert!((1..=32).contains(&reads), "{reads} reads for {RECORDS} records");
    });
}

#[test]
fn a_run_that_a_seal_has_cut_is_drained_only_as_far_as_the_seal() {
    let sample = || Sample::new(0, [1000; 50]);
    let seal = async move |disk: sim_runtime::Volume| {
        let store = open_with(config()).await;
        sample().append_each(&store).await;
        assert_eq!(store.adopt(sample().handle, SEALED, sample().prefixes[40]).await, Ok(true));
        keep_busy(&store, 1, 3).await;
        assert!(disk.read(whole_path(&sample(), SEALED)).unwrap() == sample().bytes(40));
    };
    let check =
        async move |_| assert!(sample().read(&*open().await, SEALED).await.unwrap() == sample().bytes(40));
    across_a_power_cut(seal, check);
}

/// Segments are short, so some are indexed or freed while their extents are being drained.
#[test]
fn no_power_cut_or_failed_sync_loses_a_record_whose_run_is_being_drained() {
    let sample = || Sample::new(0, [300; 150]);
    let mut drained_count = 0;
    for seed in 0..300 {
        drained_count += sim_runtime::run(seed, async move |world| {
            let (machine, random) = (world.machine("a"), world.random().clone());
            let confirmed = Rc::new(Cell::new(0));
            let counting = confirmed.clone();
            let _appending = machine.spawn(async move {
                let idle_timeout = Duration::from_millis(60);
                let (store, sample) =
                    (open_with(Config { segment_bytes: 200_000, idle_timeout, ..config() }).await, sample());
                while counting.get() < sample.frames.len()
                    && sample.append(&store, counting.get()).await.is_ok()
                {
                    counting.set(counting.get() + 1);
                }
                std::future::pending::<()>().await;
            });
            runtime::sleep(random.time(SECOND / 10..=SECOND / 2)).await;
            machine.disk().fail_syncs(random.below(2) as u64);
            runtime::sleep(random.time(Duration::ZERO..=SECOND / 10)).await;
            machine.disk().fail_syncs(0);
            machine.cut_power();
            on(&machine, async move |_| {
                let examined = open().await.examine(sample().handle, u32::MAX).await.unwrap();
                assert!(examined.records as usize >= confirmed.get(), "{examined:?}, {confirmed:?}");
                assert_eq!(examined, sample().prefixes[examined.records as usize]);
            })
            .await;
            usize::from(world.coverage().contains_key("short extents are drained from memory"))
        });
    }
    assert!(drained_count > 100, "{drained_count}");
}
