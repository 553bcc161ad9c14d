//! The simulated disk keeps what was synced, and promises nothing else.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use runtime::disk::{self, File, Mode};
use runtime::timeout;
use tallyfs_sim_runtime::{Hang, run};

const LONG: Duration = Duration::from_secs(60);

async fn create(path: &str) -> Arc<dyn File> {
    let file = disk::open(Path::new(path), Mode::Create).await.unwrap();
    disk::sync_dir(Path::new("/")).await.unwrap();
    file
}

/// Every state that `/file` is found in, over many seeds, when the power is cut after `work`.
fn after_power_cut<F: Future<Output = ()> + 'static>(work: fn() -> F) -> BTreeSet<Option<Vec<u8>>> {
    let outcome = |seed| {
        run(seed, move |world| async move {
            let machine = world.machine("a");
            machine.run(work()).await;
            machine.cut_power();
            machine.disk().read("/file")
        })
    };
    (0..200).map(outcome).collect()
}

#[test]
fn unsynced_writes_are_lost_kept_or_torn() {
    let outcomes = after_power_cut(|| async {
        let file = create("/file").await;
        file.write_at(0, vec![vec![1; 100].into()]).await.unwrap();
        file.sync().await.unwrap();
        file.write_at(100, vec![vec![2; 2000].into()]).await.unwrap();
    });
    let tails: Vec<_> =
        outcomes.iter().map(|file| file.as_ref().unwrap().strip_prefix(&[1; 100]).unwrap()).collect();
    assert!(tails.iter().any(|tail| tail.is_empty()));
    assert!(tails.iter().any(|tail| *tail == [2; 2000]));
    assert!(tails.iter().any(|tail| tail.windows(2).any(|pair| pair == [0, 2])), "no write was reordered");
}

#[test]
fn a_name_needs_its_directory_synced() {
    let outcomes = after_power_cut(|| async {
        let file = disk::open(Path::new("/file"), Mode::Create).await.unwrap();
        file.write_at(0, vec!["x".into()]).await.unwrap();
        file.sync().await.unwrap();
    });
    assert_eq!(outcomes, [None, Some(b"x".to_vec())].into());
}

#[test]
fn a_sync_that_has_not_returned_promises_nothing() {
    let outcomes = after_power_cut(|| async {
        let file = create("/file").await;
        file.write_at(0, vec!["x".into()]).await.unwrap();
        assert!(futures::poll!(file.sync()).is_pending());
    });
    assert!(outcomes.contains(&Some(Vec::new())));
}

#[test]
fn a_sync_covers_only_what_was_written_before_it_began() {
    let outcomes = after_power_cut(|| async {
        let file = create("/file").await;
        let _ = tokio::join!(file.sync(), file.write_at(0, vec!["x".into()]));
    });
    assert!(outcomes.contains(&Some(Vec::new())));
}

#[test]
fn a_replacement_is_whole_at_every_await() {
    let outcome = |seed| {
        run(seed, move |world| async move {
            let machine = world.machine("a");
            machine.run(disk::replace(Path::new("/file"), "old".into())).await.unwrap();
            machine.spawn(disk::replace(Path::new("/file"), "new".into()));
            machine.steps(1 + seed % 7).await;
            machine.cut_power();
            machine.disk().read("/file").unwrap()
        })
    };
    assert_eq!((0..200).map(outcome).collect::<BTreeSet<_>>(), [b"old".to_vec(), b"new".to_vec()].into());
}

#[test]
fn after_a_failed_sync_bytes_read_back_that_no_later_sync_saves() {
    let lost = |seed| {
        run(seed, |world| async move {
            let volume = world.machine("driver").disk();
            let file = create("/file").await;
            file.write_at(0, vec!["x".into()]).await.unwrap();
            volume.fail_syncs(1);
            file.sync().await.unwrap_err();
            file.sync().await.unwrap();
            assert_eq!(file.read_at(0, 1).await.unwrap(), "x");
            file.evict().await.unwrap();
            file.read_at(0, 1).await.unwrap() != "x"
        })
    };
    assert!((0..20).any(lost));
}

#[test]
fn a_crash_keeps_the_page_cache_and_frees_the_lock() {
    run(0, |world| async move {
        let machine = world.machine("a");
        let _file = machine
            .run(async {
                let file = create("/file").await;
                file.lock().await.unwrap();
                assert_eq!(create("/file").await.lock().await.unwrap_err().kind(), ErrorKind::WouldBlock);
                file.write_at(0, vec!["x".into()]).await.unwrap();
                file
            })
            .await;
        machine.crash();
        assert_eq!(machine.disk().read("/file").unwrap(), b"x");
        machine.run(async { create("/file").await.lock().await }).await.unwrap();
    });
}

#[test]
fn disks_fill_up_rot_and_go_back_in_time() {
    run(0, |world| async move {
        let (volume, path) = (world.machine("driver").mount("/data"), Path::new("/data/file"));
        disk::replace(path, "old".into()).await.unwrap();
        let image = volume.image();
        volume.set_capacity(Some(5));
        assert_eq!(disk::replace(path, "new".into()).await.unwrap_err().kind(), ErrorKind::StorageFull);
        assert!(volume.rot(path, 1));
        assert_eq!(volume.read(path).unwrap(), b"old");
        volume.evict();
        assert_ne!(volume.read(path).unwrap(), b"old");
        volume.wipe();
        assert_eq!(disk::list(Path::new("/data")).await.unwrap(), []);
        volume.restore(&image);
        assert_eq!(volume.read(path).unwrap(), b"old");
    });
}

#[test]
fn a_hole_takes_no_space_until_it_is_written_or_allocated() {
    run(0, |world| async move {
        let (volume, file) = (world.machine("driver").disk(), create("/file").await);
        file.write_at(100, vec!["end".into()]).await.unwrap();
        file.set_length(200).await.unwrap();
        file.write_at(98, vec!["over".into()]).await.unwrap();
        assert_eq!(volume.used_bytes(), 5);
        file.allocate(50).await.unwrap();
        assert_eq!(volume.used_bytes(), 55);
        volume.set_capacity(Some(56));
        assert_eq!(file.write_at(60, vec!["no".into()]).await.unwrap_err().kind(), ErrorKind::StorageFull);
    });
}

#[test]
fn a_hung_call_neither_returns_nor_takes_effect_until_the_hang_ends() {
    run(0, |world| async move {
        let (volume, file) = (world.machine("driver").disk(), create("/file").await);
        volume.hang(Hang::Syncs);
        file.write_at(0, vec!["x".into()]).await.unwrap();
        let mut sync = file.sync();
        assert!(timeout(LONG, &mut sync).await.is_err());
        volume.hang(Hang::AllCalls);
        assert!(timeout(LONG, file.read_at(0, 1)).await.is_err());
        assert_eq!(volume.hung_calls(), 2);
        assert_eq!(volume.with_durable("/file", <[u8]>::len), Some(0));
        volume.end_hang();
        sync.await.unwrap();
        assert_eq!(volume.with_durable("/file", <[u8]>::len), Some(1));
    });
}

#[test]
fn a_bad_sector_fails_until_it_is_written_whole_or_cut_off() {
    run(0, |world| async move {
        let (volume, file) = (world.machine("driver").disk(), create("/file").await);
        file.write_at(0, vec![vec![1; 2000].into()]).await.unwrap();
        assert!(volume.make_bad_sector("/file", 600));
        file.read_at(0, 512).await.unwrap();
        file.read_at(1024, 5000).await.unwrap();
        file.read_at(0, 513).await.unwrap_err();
        file.write_at(600, vec![vec![2; 1000].into()]).await.unwrap_err();
        file.write_at(512, vec![vec![2; 512].into()]).await.unwrap();
        file.read_at(0, 2000).await.unwrap();

        assert!(volume.make_bad_sector("/file", 1999));
        file.set_length(1600).await.unwrap();
        file.read_at(0, 2000).await.unwrap_err();
        file.set_length(1536).await.unwrap();
        assert!(!volume.has_bad_sector("/file"));

        assert!(volume.make_bad_sector("/file", 0));
        volume.clear_bad_sectors();
        assert_eq!(file.read_at(0, 1).await.unwrap(), [1][..]);
    });
}

#[test]
fn reads_share_a_limited_rate() {
    run(0, |world| async move {
        let (volume, file) = (world.machine("driver").disk(), create("/file").await);
        file.write_at(0, vec![vec![1; 2000].into()]).await.unwrap();
        volume.set_read_rate(Some(1000));
        tokio::try_join!(file.read_at(0, 9000), file.read_at(1000, 1000)).unwrap();
        assert_eq!((world.now().as_secs(), volume.bytes_read()), (3, 3000));
    });
}
