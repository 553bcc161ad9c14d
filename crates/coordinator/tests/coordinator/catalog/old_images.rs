use protocol::level::Added;
use protocol::messages::heartbeat::{DiskDetails, Mount, Stamp};

use super::snapshots::Snapshot;
use super::*;

fn stamp(index: u64) -> Stamp {
    Stamp { index: LogIndex(index), count: 0 }
}

/// A lease whose first disk has reported the stamp 5.
fn stamped_lease() -> (Log, LeaseId) {
    let mut log = Log::new(3, 3);
    let file = log.create("/queue");
    let lease = log.grant(file);
    let disk = log.disk_number(DiskId(0)).unwrap();
    log.apply(Command::RecordStamps(Added, vec![(disk, stamp(5))])).unwrap();
    (log, lease)
}

/// Registers that disk, and says whether it then counts as an old image.
fn show(log: &mut Log, lease: LeaseId, process: u64, index: u64) -> bool {
    let mount = Some(Mount { dir: "/disk/data".to_owned(), point: "/disk".to_owned() });
    let details = vec![DiskDetails { disk: DiskId(0), stamp: stamp(index), mount }].into();
    log.apply(Command::Register(Register { details, ..registration(0, process, &[0]) })).unwrap();
    log.old_images_of(lease).next().is_some()
}

#[test]
fn an_image_and_the_real_disk_are_told_apart_however_often_they_change_places() {
    let (mut log, lease) = stamped_lease();
    assert!(show(&mut log, lease, 10, 4));
    let in_use = log.entries;
    assert!(show(&mut log, lease, 11, in_use));
    assert!(!show(&mut log, lease, 12, 5));
    assert!(show(&mut log, lease, 13, in_use));
}

#[test]
fn a_late_registration_of_the_running_process_makes_no_old_image() {
    let (mut log, lease) = stamped_lease();
    assert!(!show(&mut log, lease, 0, 4));
}

#[test]
fn a_snapshot_has_the_stamps_the_old_images_and_the_mount_points() {
    let (mut log, lease) = stamped_lease();
    assert!(show(&mut log, lease, 10, 4));
    let mut snapshot = Snapshot::default();
    snapshot.update(&log);
    assert!(snapshot.restore() == *log);
}
