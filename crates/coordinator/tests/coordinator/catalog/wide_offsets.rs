//! What the catalog must remember of concurrent leases, for readers to refuse a bare offset in one (W7), and to tell
//! whether a trim took anything from them (W8).

use protocol::Lease;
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

#[test]
fn a_file_remembers_the_last_few_gaps_that_trims_have_passed_and_no_record_is_in_one() {
    let mut log = Log::new(3, 3);
    let (file, _) = wide_file(&mut log);
    let terms = vec![LeaseTerms { chunk_allowance: 2, ..terms([0, 1, 2]) }; 2];
    let mut written = Vec::new();
    for round in 0..300 {
        let Lease { id, first, .. } = log.current_leases(file).next().unwrap().lease;
        let chunks = first.0..first.0 + u32::from(round % 3 != 0);
        let progress = progress(id, first.0, u64::from(chunks.end) * CHUNK);
        log.apply(Command::Release { progress, next: terms.clone() }).unwrap();
        written.extend(chunks);
        let keep = Keep::From(Offset(u64::MAX));
        log.apply_housekeeping(Housekeeping::Trim { file, keep, chunks_max: 100 }).unwrap();
    }
    let is_in_gap = |index: u32| {
        log.locate(file, index).trimmed_gap.is_some_and(|gap| gap.contains(&Offset(u64::from(index) * CHUNK)))
    };
    let last = *written.last().unwrap();
    assert!((last - 100..=last).all(|index| is_in_gap(index) != written.contains(&index)));
    assert_eq!(log.file(file).unwrap().trimmed_gaps.len(), 128);
}

/// A follower has caught up with the lowest lease, which stays open and idle while it reads hundreds of later ones.
#[test]
fn a_file_remembers_the_gap_of_a_lease_that_outlasted_many_others() {
    let mut log = Log::new(3, 3);
    let (file, _) = wide_file(&mut log);
    let terms = vec![LeaseTerms { chunk_allowance: 2, ..terms([0, 1, 2]) }];
    let mut replace = |nth: usize, next: &[LeaseTerms]| {
        let Lease { id, first, .. } = log.current_leases(file).nth(nth).unwrap().lease;
        let progress = progress(id, first.0, u64::from(first.0 + 1) * CHUNK);
        log.apply(Command::Release { progress, next: next.to_vec() }).unwrap();
        first.0
    };
    (0..2).for_each(|_| _ = replace(0, &terms));
    (0..300).for_each(|_| _ = replace(1, &terms));
    let idle_at = replace(0, &[]) + 1;
    let keep = Keep::From(Offset(u64::MAX));
    log.apply_housekeeping(Housekeeping::Trim { file, keep, chunks_max: 1000 }).unwrap();

    let layout = log.locate(file, idle_at);
    assert!(layout.trimmed_to > Offset(600 * CHUNK));
    assert!(layout.trimmed_gap.unwrap().contains(&Offset(u64::from(idle_at) * CHUNK)));
    assert_eq!(log.file(file).unwrap().trimmed_gaps.len(), 128);
}

/// Gives a file a lease of this many chunks, which stands for the weeks or years in which it uses them up.
fn use_up_indices(log: &mut Log, file: FileId, chunk_allowance: u32) {
    let terms = vec![LeaseTerms { chunk_allowance, ..terms([0, 1, 2]) }];
    log.apply(Command::Grant { file, past: Version(0), terms }).unwrap();
}

#[test]
fn a_file_that_is_short_of_indices_does_not_keep_a_cluster_from_being_restored() {
    for used in [u32::MAX - u32::MAX / 8, u32::MAX] {
        let mut log = Log::new(3, 3);
        let file = log.create("/file");
        use_up_indices(&mut log, file, used);
        log.remove("/file", false).unwrap();
        // That many restores use up the file's versions too.
        let mut version = Version(0);
        for _ in 0..300 {
            log.catalog.mark_restored();
            log.apply(Command::AcceptLoss(LogIndex(0))).unwrap();
            assert!(std::mem::replace(&mut version, log.file(file).unwrap().version) < version);
        }
    }
}

#[test]
fn a_file_is_listed_as_short_of_indices_from_half_way_and_while_it_is_appended_to() {
    for (used, expected) in [(u32::MAX / 100 * 49, None), (u32::MAX / 100 * 51, Some(51))] {
        let mut log = Log::new(3, 3);
        let file = log.create("/file");
        use_up_indices(&mut log, file, used);
        let lease = log.catalog.leases_of(file).next().unwrap().lease.id;
        log.end(lease).unwrap();
        log.apply(Command::Skip(lease)).unwrap();
        log.apply(Command::Grant { file, past: lease.version, terms: vec![terms([0, 1, 2])] }).unwrap();
        assert_eq!(log.catalog.files_short_of_indices().next(), expected.map(|percent| (file, percent)));
        log.remove("/file", false).unwrap();
        assert_eq!(log.catalog.files_short_of_indices().len(), 0);
    }
}
