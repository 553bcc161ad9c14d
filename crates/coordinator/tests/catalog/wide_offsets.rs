//! What the catalog must remember of concurrent leases, for readers to refuse a bare offset in one (W7).

use protocol::messages::housekeeping::Keep;
use protocol::messages::width::{SetWidth, WidthLimits};
use tallyfs_coordinator::catalog::Housekeeping;

use super::leases::seal;
use super::*;

/// A file with two concurrent leases, of one chunk each.
fn wide_file(log: &mut Log) -> (FileId, [LeaseId; 2]) {
    let file = log.create("/file");
    let limits = Some(WidthLimits { min: 2, max: 2 });
    log.apply(Command::SetWidth(SetWidth { path: path("/file"), limits })).unwrap();
    let terms = vec![LeaseTerms { chunk_allowance: 1, ..terms([0, 1, 2]) }; 2];
    log.apply(Command::Grant { file, past: Version(0), terms }).unwrap();
    let leases: Vec<_> = log.current_leases(file).map(|grant| grant.lease.id).collect();
    (file, leases.try_into().unwrap())
}

#[test]
fn a_skipped_lease_that_is_sealed_empty_is_still_shown_as_concurrent() {
    let mut log = Log::new(3, 3);
    let (file, [released, skipped]) = wide_file(&mut log);
    log.apply(Command::Release { progress: progress(released, 0, 0), next: Vec::new() }).unwrap();
    log.end(skipped).unwrap();
    log.apply(Command::Skip(skipped)).unwrap();
    log.apply(seal(skipped, 1, CHUNK, CHUNK, None)).unwrap();
    let shown: Vec<_> = log.locate(file, 0).concurrent.iter().map(|lease| lease.version).collect();
    assert_eq!(shown, [skipped.version]);
}

#[test]
fn every_offset_in_a_concurrent_range_that_was_trimmed_away_counts_as_trimmed() {
    let mut log = Log::new(3, 3);
    let (file, [lower, _]) = wide_file(&mut log);
    log.apply(Command::Release { progress: progress(lower, 0, CHUNK), next: Vec::new() }).unwrap();
    log.apply_housekeeping(Housekeeping::Trim { file, keep: Keep::From(Offset(CHUNK)), chunks_max: 100 })
        .unwrap();
    assert_eq!(log.locate(file, 0).trimmed_to, Offset(CHUNK));
}
