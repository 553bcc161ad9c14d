//! A log on another device than its disk: moving it loses nothing, and losing it makes no replica deny a frame.

use std::path::Path;
use std::time::Duration;

use protocol::LogIndex;
use protocol::messages::heartbeat::DiskHealth;
use sim_runtime::{Hang, Machine, Volume};
use tallyfs_store::{Config, Inspection, OpenError, SegmentId, StoreError, inspect};

use crate::sample::{LEASED, SEALED, Sample, TestStore, until};
use crate::simulated::*;

const SSD: &str = "/ssd";

fn chunk(number: u64) -> Sample {
    Sample::in_file(number + 1, 0, [1000; 5])
}

fn with_log_in(log_dir: Option<&str>) -> Config {
    Config { log_dir: log_dir.map(Into::into), segment_bytes: 30_000, ..never_draining() }
}

async fn open_separate() -> TestStore {
    open_with(with_log_in(Some(SSD))).await
}

fn segment_bytes(device: &Volume) -> usize {
    device.files().iter().filter(|(path, _)| SegmentId::at(path).is_some()).map(|(_, bytes)| bytes).sum()
}

async fn write_and_cut_power(machine: &Machine, log_dir: Option<&'static str>, index: u64) {
    on(machine, async move |_| chunk(index).append_each(&open_with(with_log_in(log_dir)).await).await).await;
    machine.cut_power();
}

async fn expect_whole(store: &TestStore, sample: Sample) {
    assert!(sample.read(store, LEASED).await.unwrap() == sample.bytes(5));
    assert_eq!(store.examine_rest(sample.handle, sample.whole(), u32::MAX).await, Ok(sample.whole()));
}

async fn expect_no_denial(store: &TestStore, sample: Sample) {
    let found = store.examine_for_seal(sample.handle, u32::MAX).await.unwrap();
    assert_ne!(found, sample.whole());
    store.examine_rest(sample.handle, found, u32::MAX).await.expect_err("it denies a confirmed frame");
}

#[test]
fn appends_go_to_the_other_device_and_are_drained_to_the_disk() {
    with_a_machine(async |machine| {
        let ssd = machine.mount(SSD);
        write_and_cut_power(&machine, Some(SSD), 0).await;
        on(&machine, async move |disk| {
            assert!(segment_bytes(&ssd) > 5000 && segment_bytes(&disk) < 100);
            let Ok(Inspection::Disk(found)) = inspect(Path::new(DIR)).await else { panic!("it is a disk") };
            assert_eq!(found.replicas[0].digest, chunk(0).whole());
            let store = open_separate().await;
            store.drain().await.unwrap();
            until("the log is empty", || segment_bytes(&ssd) == 0).await;
            assert!(disk.read(whole_path(&chunk(0), LEASED)) == Some(chunk(0).bytes(5)));
        })
        .await;
    });
}

#[test]
fn moving_a_log_loses_nothing_wherever_it_is_cut_off() {
    const PLACES: [Option<&str>; 3] = [None, Some(SSD), Some("/other")];
    for seed in 0..300 {
        sim_runtime::run(seed, async |world| {
            let (machine, random) = (world.machine("a"), world.random());
            machine.mount(SSD);
            machine.mount("/other");
            for index in 0..2 {
                write_and_cut_power(&machine, *random.pick(&PLACES), index).await;
                for _ in 0..6 {
                    let config = with_log_in(*random.pick(&PLACES));
                    let _start = machine.spawn(TestStore::open(Path::new(DIR), config));
                    let steps = machine.steps(random.between(1..=200) as u64);
                    let _ = runtime::timeout(Duration::from_secs(1), steps).await;
                    stop_and_end_faults(&machine, random.one_in(2));
                }
            }
            let config = with_log_in(*random.pick(&PLACES));
            on(&machine, async |_| {
                let store = open_with(config).await;
                expect_whole(&store, chunk(0)).await;
                expect_whole(&store, chunk(1)).await;
            })
            .await;
        });
    }
}

#[test]
fn a_log_that_does_not_fit_stays_where_it_is() {
    with_a_machine(async |machine| {
        let ssd = machine.mount(SSD);
        ssd.set_capacity(Some(20_000));
        write_and_cut_power(&machine, None, 0).await;
        on(&machine, async move |_| {
            let refused = TestStore::open(Path::new(DIR), with_log_in(Some(SSD))).await;
            assert!(matches!(refused, Err(OpenError::LogMove { .. })) && segment_bytes(&ssd) == 0);
            expect_whole(&open().await, chunk(0)).await;
        })
        .await;
    });
}

#[test]
fn a_missing_log_leaves_its_replicas_damaged_or_in_doubt_until_it_is_back() {
    with_a_machine(async |machine| {
        let ssd = machine.mount(SSD);
        on(&machine, async |_| {
            let (store, sealed) = (open_separate().await, chunk(1));
            chunk(2).copy(&store, SEALED, 5).await.unwrap();
            chunk(0).append_each(&store).await;
            sealed.write(&store, 5).await;
            store.adopt(sealed.handle, SEALED, sealed.whole()).await.unwrap();
        })
        .await;
        machine.cut_power();
        let image = ssd.image();
        ssd.wipe();
        on(&machine, async |_| {
            let refused = TestStore::open(Path::new(DIR), with_log_in(None)).await;
            assert!(matches!(refused, Err(OpenError::MissingLog { .. })));
            inspect(Path::new(DIR)).await.unwrap_err();
        })
        .await;
        for _ in 0..2 {
            on(&machine, async |_| {
                let store = open_separate().await;
                assert!(store.damaged().contains(&chunk(1).handle));
                expect_no_denial(&store, chunk(0)).await;
                assert_eq!(store.verify(chunk(2).handle).await, Ok(chunk(2).whole()));
                let_upkeep_finish().await;
            })
            .await;
            machine.cut_power();
        }
        ssd.restore(&image);
        on(&machine, async |_| {
            let sample = chunk(0);
            assert!(sample.read(&*open_separate().await, LEASED).await.unwrap() == sample.bytes(5));
        })
        .await;
    });
}

#[test]
fn a_log_from_before_the_last_start_denies_nothing() {
    with_a_machine(async |machine| {
        let ssd = machine.mount(SSD);
        write_and_cut_power(&machine, Some(SSD), 0).await;
        let image = ssd.image();
        write_and_cut_power(&machine, Some(SSD), 1).await;
        ssd.restore(&image);
        on(&machine, async |_| expect_no_denial(&open_separate().await, chunk(1)).await).await;
    });
}

#[test]
fn a_log_from_before_the_last_stamp_denies_nothing() {
    with_a_machine(async |machine| {
        let ssd = machine.mount(SSD);
        let device = ssd.clone();
        let image = on(&machine, async move |_| {
            let (store, sample) = (open_separate().await, chunk(0));
            sample.append(&store, 0).await.unwrap();
            let image = device.image();
            sample.queue(&store, 1..5).await.unwrap();
            store.raise_stamp(LogIndex(7), Duration::ZERO);
            until("the stamp is saved", || store.details().stamp.index == LogIndex(7)).await;
            image
        })
        .await;
        machine.cut_power();
        ssd.restore(&image);
        on(&machine, async |_| expect_no_denial(&open_separate().await, chunk(0)).await).await;
    });
}

#[test]
fn a_log_that_an_old_image_of_its_disk_has_emptied_denies_nothing() {
    with_a_machine(async |machine| {
        let (ssd, disk) = (machine.mount(SSD), machine.disk());
        write_and_cut_power(&machine, Some(SSD), 0).await;
        let old = disk.image();
        write_and_cut_power(&machine, Some(SSD), 1).await;
        let real = disk.image();
        disk.restore(&old);
        on(&machine, async move |_| {
            let store = open_separate().await;
            store.delete(chunk(0).handle).await.unwrap();
            until("the log is empty", || segment_bytes(&ssd) == 0).await;
        })
        .await;
        machine.cut_power();
        disk.restore(&real);
        on(&machine, async |_| expect_no_denial(&open_separate().await, chunk(1)).await).await;
    });
}

#[test]
fn a_disk_has_failed_for_as_long_as_its_logs_device_has() {
    with_a_machine(async |machine| {
        let ssd = machine.mount(SSD);
        on(&machine, async move |_| {
            let store = open_separate().await;
            let_upkeep_finish().await;
            ssd.fail_writes(u64::MAX);
            assert!(matches!(chunk(0).append(&store, 0).await, Err(StoreError::Failed(_))));
            runtime::sleep(Duration::from_secs(10)).await;
            assert_eq!(store.report().health, DiskHealth::Failed);
            ssd.fail_writes(0);
            until_health_is(&store, DiskHealth::Healthy).await;
            ssd.hang(Hang::Syncs);
            until_health_is(&store, DiskHealth::Failed).await;
        })
        .await;
    });
}

#[test]
fn a_log_stays_within_its_share_of_a_small_device() {
    sim_runtime::run(0, async |world| {
        let machine = world.machine("a");
        let ssd = machine.mount(SSD);
        ssd.set_capacity(Some(8 << 20));
        on(&machine, async move |_| {
            let store =
                open_with(Config { log_dir: Some(SSD.into()), ..never_draining() }.shared_by(2)).await;
            for index in 0..24 {
                Sample::new(index, [50_000; 10]).append_each(&store).await;
                assert!(ssd.used_bytes() <= 4 << 20);
            }
        })
        .await;
    });
}

#[test]
fn a_move_leaves_the_free_files_behind() {
    with_a_machine(async |machine| {
        machine.mount(SSD).set_capacity(Some(1 << 20));
        write_and_cut_power(&machine, None, 0).await;
        on(&machine, async |_| {
            let dead = SegmentId { number: 0, salt: 1 };
            set_length(&dead.path(Path::new(DIR)).with_extension("free"), 2 << 20).await;
            expect_whole(&open_separate().await, chunk(0)).await;
        })
        .await;
    });
}

/// A compaction that is cut off leaves a segment's old file there, with the records of removed replicas.
#[test]
fn a_start_removes_the_reserve_of_a_separate_log() {
    with_a_machine(async |machine| {
        let ssd = machine.mount(SSD);
        write_and_cut_power(&machine, Some(SSD), 0).await;
        on(&machine, async move |_| {
            let reserve = tallyfs_store::log_home(Path::new(DIR)).await.unwrap().join("reserve");
            set_length(&reserve, 1000).await;
            let _store = open_separate().await;
            assert!(ssd.read(reserve).is_none());
        })
        .await;
    });
}

async fn write_at_the_newest_level(machine: &Machine) {
    on(machine, async |_| {
        let store = open_separate().await;
        store.raise_level(protocol::level::Level::NEWEST).await.unwrap();
        chunk(0).append_each(&store).await;
    })
    .await;
    machine.cut_power();
}

/// Starts once with this `--log-dir` while the log's device is away, and then as before.
fn start_without_the_device(log_dir: &'static str) {
    with_a_machine(async move |machine| {
        let ssd = machine.mount(SSD);
        machine.mount("/other");
        write_at_the_newest_level(&machine).await;
        machine.unmount(Path::new(SSD));
        on(&machine, async move |_| drop(TestStore::open(Path::new(DIR), with_log_in(Some(log_dir))).await))
            .await;
        machine.cut_power();
        machine.remount(Path::new(SSD), &ssd);
        let found = on(&machine, async |_| {
            open_separate().await.examine_rest(chunk(0).handle, chunk(0).whole(), u32::MAX).await
        });
        assert_eq!(found.await, Ok(chunk(0).whole()), "a whole log is in doubt");
    });
}

#[test]
fn a_move_that_misses_the_old_device_can_be_undone() {
    start_without_the_device("/other");
}

#[test]
fn a_log_whose_device_missed_one_start_is_whole() {
    start_without_the_device(SSD);
}

#[test]
fn a_disk_waits_for_its_logs_device_before_the_upgrade_is_finalized() {
    with_a_machine(async |machine| {
        machine.mount(SSD);
        on(&machine, async |_| open_separate().await.raise_level(protocol::level::Level(1)).await.unwrap())
            .await;
        machine.cut_power();
        machine.unmount(Path::new(SSD));
        on(&machine, async |_| {
            let refused = TestStore::open(Path::new(DIR), with_log_in(Some(SSD))).await;
            assert!(matches!(refused, Err(OpenError::MissingLog { .. })));
        })
        .await;
    });
}

#[test]
fn a_log_whose_device_is_away_is_given_up_only_on_the_operators_word() {
    with_a_machine(async |machine| {
        machine.mount(SSD);
        write_at_the_newest_level(&machine).await;
        machine.unmount(Path::new(SSD));
        on(&machine, async |disk| {
            let refused = TestStore::open(Path::new(DIR), with_log_in(Some(SSD))).await;
            assert!(matches!(refused, Err(OpenError::MissingLog { .. })));
            let consent = Path::new(DIR).join("log-is-lost");
            runtime::disk::open(&consent, runtime::disk::Mode::Create).await.unwrap();
            expect_no_denial(&open_separate().await, chunk(0)).await;
            assert!(disk.read(consent).is_none());
        })
        .await;
    });
}

#[test]
fn a_disk_opens_though_its_log_device_can_take_no_new_file() {
    with_a_machine(async |machine| {
        let ssd = machine.mount(SSD);
        write_and_cut_power(&machine, Some(SSD), 0).await;
        ssd.use_up_inodes();
        on(&machine, async |_| expect_whole(&open_separate().await, chunk(0)).await).await;
    });
}

#[test]
fn inspecting_a_disk_names_the_replicas_whose_frames_an_erased_log_may_hide() {
    with_a_machine(async |machine| {
        let ssd = machine.mount(SSD);
        write_and_cut_power(&machine, Some(SSD), 0).await;
        on(&machine, async move |_| {
            let losses = async || {
                let Ok(Inspection::Disk(found)) = inspect(Path::new(DIR)).await else {
                    panic!("it is a disk")
                };
                Vec::from_iter(found.losses.into_iter().map(|(handle, _)| handle))
            };
            assert_eq!(losses().await, []);
            for (path, bytes) in ssd.files().into_iter().filter(|(path, _)| SegmentId::at(path).is_some()) {
                set_length(&path, 0).await;
                set_length(&path, bytes.try_into().unwrap()).await;
            }
            assert_eq!(losses().await, [chunk(0).handle]);
        })
        .await;
    });
}

#[test]
fn a_log_moves_though_an_index_cannot_be_read() {
    with_a_machine(async |machine| {
        machine.mount(SSD);
        on(&machine, async |_| {
            let store = open_with(with_log_in(None)).await;
            chunk(0).append_each(&store).await;
            let_upkeep_finish().await;
        })
        .await;
        machine.crash();
        on(&machine, async |disk| {
            let is_index =
                |(path, _): &(std::path::PathBuf, _)| path.extension().is_some_and(|it| it == "index");
            let (index, _) = disk.files().into_iter().find(is_index).unwrap();
            assert!(disk.make_bad_sector(index, 0));
            expect_whole(&open_separate().await, chunk(0)).await;
        })
        .await;
    });
}

#[test]
fn a_hung_disk_is_noticed_as_soon_as_any_while_its_log_takes_appends() {
    for hang in [Hang::Syncs, Hang::AllCalls] {
        with_a_machine(async move |machine| {
            machine.mount(SSD);
            on(&machine, async move |disk| {
                let (store, sample) = (open_separate().await, Sample::new(0, [100; 100]));
                sample.append(&store, 0).await.unwrap();
                runtime::sleep(Duration::from_secs(2)).await;
                disk.hang(hang);
                // An idle disk is asked every 3 s.
                for frame in 1..50 {
                    sample.append(&store, frame).await.unwrap();
                    runtime::sleep(Duration::from_millis(100)).await;
                }
                assert!(store.is_silent());
            })
            .await;
        });
    }
}

#[test]
fn a_hang_is_blamed_on_the_device_that_hangs() {
    for is_log_hung in [true, false] {
        sim_runtime::run(0, async move |world| {
            let machine = world.machine("a");
            let ssd = machine.mount(SSD);
            on(&machine, async move |disk| {
                let store = open_separate().await;
                chunk(0).append_each(&store).await;
                if is_log_hung { &ssd } else { &disk }.hang(Hang::AllCalls);
                until("it has hung", || store.why_out_of_use().is_some()).await;
                let cause = store.why_out_of_use().unwrap();
                assert!(cause.contains("hung") && cause.contains(SSD) == is_log_hung, "{cause}");
            })
            .await;
        });
    }
}
