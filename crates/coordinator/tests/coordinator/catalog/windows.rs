//! Which leases get windows for resends, and for how long their floors hold (S9).

use protocol::level::Level;
use protocol::messages::heartbeat::{Marks, Resends};
use tallyfs_coordinator::catalog::Stage;

use super::leases::seal;
use super::snapshots::Snapshot;
use super::width::{plenty_of_terms, wide_file};
use super::*;

const EVERYWHERE: std::ops::Range<Offset> = Offset(0)..Offset(u64::MAX);

fn window(floor: u64, is_closing: bool) -> Resends {
    Resends::Window { floor: Offset(floor), is_closing }
}

impl Log {
    fn newest(&self, file: FileId) -> LeaseId {
        *self.current(file).last().unwrap()
    }

    fn resends(&self, lease: LeaseId) -> Resends {
        *self.lease(lease).unwrap().resends
    }

    /// Seals a lease provisionally, in the middle of its first unrecorded chunk, and gives its successor.
    fn fail_over(&mut self, lease: LeaseId) -> LeaseId {
        let from = self.lease(lease).unwrap().lease.unrecorded.0;
        let start = u64::from(from) * CHUNK;
        self.end(lease).unwrap();
        self.apply(seal(lease, from, start, start + 500, Some(terms([0, 1, 2])))).unwrap();
        self.newest(lease.file)
    }

    fn confirm_seal(&mut self, lease: LeaseId) {
        for row in self.provisional_rows(lease) {
            self.add_holder(row.handle(lease.file), self.adopt_receipt(0), 0).unwrap();
        }
        self.finalize_seal(lease);
    }

    fn report_marks(&mut self, lease: LeaseId, commit: u64, offsets: Option<(u64, u64)>, is_closed: bool) {
        let offsets = offsets.map(|(start, end)| Offset(start)..Offset(end));
        let first = self.lease(lease).unwrap().lease.unrecorded.0;
        self.report(Progress {
            marks: Some(Marks { offsets, is_closed }).into(),
            ..progress(lease, first, commit)
        });
    }
}

/// A lease that finished a chunk every four seconds, up to offset 6,000.
fn busy_lease() -> (Log, LeaseId) {
    let mut log = Log::new(3, 3);
    let file = log.create("/file");
    let lease = log.grant(file);
    for _ in 0..6 {
        log.entries += 3;
        log.finish_chunks(lease, 1);
    }
    (log, lease)
}

#[test]
fn a_hand_over_grants_no_window_and_its_leases_have_no_marked_frames() {
    let (mut log, first) = busy_lease();
    log.release(first, 1, vec![terms([0, 1, 2])]);
    let second = log.newest(first.file);
    assert_eq!((log.resends(second), log.lowest_floor(first.file)), (Resends::Refused, None));
    assert_eq!([first, second].map(|lease| log.possible_marks(lease, EVERYWHERE)), [None, None]);
}

#[test]
fn a_floor_lies_ten_seconds_before_the_failure_however_late_the_seal_is() {
    let (mut log, failed) = busy_lease();
    log.entries += 100;
    let successor = log.fail_over(failed);
    assert_eq!(log.resends(successor), window(3000, false));
    assert_eq!(log.lowest_floor(failed.file), Some((Offset(3000), successor)));
    let mut snapshot = Snapshot::default();
    snapshot.update(&log);
    assert_eq!(snapshot.restore(), log.catalog);
}

#[test]
fn every_lease_gets_a_window_until_the_failed_one_is_final() {
    let (mut log, failed) = busy_lease();
    let second = log.fail_over(failed);
    log.release(second, 1, vec![terms([0, 1, 2])]);
    let third = log.newest(failed.file);
    assert_eq!(log.resends(third), window(3000, false));
    log.confirm_seal(failed);
    assert_eq!(log.resends(third), window(3000, true));
    log.release(third, 1, vec![terms([0, 1, 2])]);
    assert_eq!(log.resends(log.newest(failed.file)), Resends::Refused);
}

#[test]
fn a_lease_that_fails_with_its_window_open_passes_its_floor_on() {
    let (mut log, failed) = busy_lease();
    let second = log.fail_over(failed);
    log.confirm_seal(failed);
    let third = log.fail_over(second);
    assert_eq!(log.resends(third), window(3000, false));
    assert_eq!(log.windows_to_judge(), []);
    log.confirm_seal(second);
    assert_eq!(log.windows_to_judge(), [(failed.file, Offset(7000)..Offset(7500))]);
}

#[test]
fn a_window_that_closes_with_no_marked_frame_is_forgotten_with_no_search() {
    let (mut log, failed) = busy_lease();
    let successor = log.fail_over(failed);
    log.confirm_seal(failed);
    log.report_marks(successor, 7200, None, false);
    assert_eq!(log.possible_marks(successor, Offset(7000)..Offset(7300)), Some(Offset(7200)..Offset(7300)));
    log.report_marks(successor, 7200, None, true);
    assert_eq!((log.resends(successor), log.lowest_floor(failed.file)), (Resends::Refused, None));
}

#[test]
fn a_closed_window_holds_its_floor_and_is_judged_once_its_marked_frames_are_committed() {
    let (mut log, failed) = busy_lease();
    let successor = log.fail_over(failed);
    log.confirm_seal(failed);
    log.report_marks(successor, 7200, Some((7100, 7300)), true);
    log.report_marks(successor, 7100, None, false);
    assert_eq!(log.possible_marks(successor, EVERYWHERE), Some(Offset(7100)..Offset(7300)));
    assert_eq!(log.windows_to_judge(), []);
    log.report_marks(successor, 7400, Some((7100, 7300)), true);
    assert_eq!(log.windows_to_judge(), [(failed.file, Offset(7100)..Offset(7300))]);
    assert_eq!(log.lowest_floor(failed.file), Some((Offset(3000), successor)));
}

#[test]
fn the_successor_of_a_closed_lease_that_fails_is_handed_over_to_one_with_a_window() {
    let (mut log, file, [closed]) = wide_file();
    log.apply(Command::Close { lease: closed, until: ChunkIndex(3), next: plenty_of_terms() }).unwrap();
    let successor = log.newest(file);
    assert_eq!(log.resends(successor), Resends::Refused);
    log.end(closed).unwrap();
    assert_eq!(log.lease(successor).unwrap().stage, Stage::HandOver);
    log.release(successor, 1, plenty_of_terms());
    assert_eq!(log.resends(log.newest(file)), window(0, false));
}

#[test]
fn only_the_leases_from_before_the_finalizing_predate_windows() {
    let mut log = Log::with(Settings { level: Level(2).into(), ..Settings::default() }, 3, 3);
    let file = log.create("/file");
    let first = log.grant(file);
    let old = log.fail_over(first);
    log.apply(Command::Finalize(Level(3))).unwrap();
    assert_eq!((log.resends(old), log.possible_marks(old, EVERYWHERE)), (Resends::Any, Some(EVERYWHERE)));
    log.release(old, 1, vec![terms([0, 1, 2])]);
    let new = log.newest(file);
    assert_eq!([old, new].map(|lease| log.predates_windows(lease)), [true, false]);
    assert_eq!(log.resends(new), window(0, false));
}
