//! The previous release's rules, which a cluster keeps until its upgrade is finalized.

use protocol::level::Level;
use protocol::messages::housekeeping::Retention;
use tallyfs_coordinator::catalog::Housekeeping;

use super::*;

fn with_a_skipped_lease() -> (Log, LeaseId) {
    let mut log = Log::with(Settings { level: Level(0).into(), ..Settings::default() }, 3, 3);
    let file = log.create("/file");
    let skipped = log.grant(file);
    log.end(skipped).unwrap();
    log.apply(Command::Skip(skipped)).unwrap();
    (log, skipped)
}

/// A leader of the previous release may propose this, and members of both releases must apply it alike.
#[test]
fn retention_drops_a_skipped_lease() {
    let (mut log, skipped) = with_a_skipped_lease();
    let later = log.grant(skipped.file);
    log.report(progress(later, 500, 503 * CHUNK));
    log.retain("/file", Retention::new(Some(Duration::from_secs(50)), None));
    log.discards(Housekeeping::Expire { files: vec![skipped.file], chunks_max: 100 });
    assert!(log.lease(skipped).is_some());
    log.entries += 100;
    log.discards(Housekeeping::Expire { files: vec![skipped.file], chunks_max: 100 });
    assert_eq!((log.lease(skipped), log.indices(skipped.file)), (None, vec![]));
}

#[test]
fn a_backup_that_lacks_a_commit_mark_needs_an_operators_word() {
    let (mut log, skipped) = with_a_skipped_lease();
    assert!(log.files_with_unreported_records().is_empty());
    log.catalog.mark_restored();
    log.apply(Command::Finalize(Level::OLDEST_RUNNING)).unwrap();
    assert_eq!(log.files_with_unreported_records(), [skipped.file].into());

    let (mut finalized, skipped) = with_a_skipped_lease();
    finalized.apply(Command::Finalize(Level(1))).unwrap();
    finalized.grant(skipped.file);
    finalized.catalog.mark_restored();
    assert!(finalized.files_with_unreported_records().is_empty());
}
