//! Leases that are closed, and so end before they are sealed (W9).

use protocol::TokenId;
use protocol::messages::layout::LayoutTail;
use protocol::messages::quotas::Resource;

use super::width::{RANGE, plenty_of_terms, wide_file};
use super::*;

impl Log {
    fn close(&mut self, lease: LeaseId, until: u32) -> Result<Answer, Refusal> {
        self.apply(Command::Close { lease, until: ChunkIndex(until), next: plenty_of_terms() })
    }

    fn range(&self, lease: LeaseId) -> (u32, u32) {
        let lease = &self.lease(lease).unwrap().lease;
        (lease.first.0, lease.limit.0)
    }
}

/// A file whose exclusive lease was closed with three chunks taken, and that lease's successor.
fn closed_and_successor() -> (Log, LeaseId, LeaseId) {
    let (mut log, file, [closed]) = wide_file();
    log.close(closed, 3).unwrap();
    let [successor] = log.current(file).try_into().unwrap();
    (log, closed, successor)
}

#[test]
fn closing_an_exclusive_lease_fixes_its_limit_and_its_successor_starts_there() {
    let (mut log, closed, successor) = closed_and_successor();
    log.finish_chunks(closed, 2);
    assert_eq!([log.range(closed), log.range(successor)], [(0, 3), (3, 3 + RANGE)]);
    assert_eq!(log.concurrent_lease(log.lease(successor).unwrap()), None);
    assert_eq!(log.offers(closed), [successor]);

    let tails = Vec::from_iter(log.pages(closed.file, 10).into_iter().map(|page| page.tail));
    assert!(matches!(tails[..], [LayoutTail::Unsealed { .. }, LayoutTail::Open(_)]), "{tails:?}");
}

#[test]
fn a_closed_lease_has_ended_once_however_it_is_then_sealed() {
    let endings: [fn(&mut Log, LeaseId); 4] = [
        |log, lease| assert_eq!(log.close(lease, 3), Err(Refusal::NoLease)),
        |log, lease| log.release(lease, 3, plenty_of_terms()),
        |log, lease| {
            log.end(lease).unwrap();
            log.seal_empty(lease, plenty_of_terms().pop());
        },
        |log, lease| {
            log.end(lease).unwrap();
            log.apply(Command::Skip(lease)).unwrap();
            log.seal_empty(lease, plenty_of_terms().pop());
        },
    ];
    for ending in endings {
        let (mut log, closed, successor) = closed_and_successor();
        ending(&mut log, closed);
        assert_eq!(log.current(closed.file), [successor]);
        assert!(log.lease(successor).unwrap().follows_every_end);
    }
}

#[test]
fn a_merge_is_granted_when_the_last_of_its_group_is_closed() {
    let (mut log, file, [low, high]) = wide_file();
    log.split(&[low, high], 1).unwrap();
    log.close(high, RANGE + 1).unwrap();
    assert_eq!(log.current(file), [low]);
    log.close(low, 1).unwrap();
    let [merged] = log.current(file).try_into().unwrap();
    assert_eq!([log.offers(low), log.offers(high)], [[merged]; 2]);
    assert_eq!([low, high, merged].map(|lease| log.range(lease)), [(0, 10), (10, 20), (20, 30)]);
}

#[test]
fn a_lease_is_closed_only_while_it_is_open_and_within_what_it_may_have_taken() {
    let (mut log, _, [lease]) = wide_file();
    assert!(log.close(lease, 0).is_err() && log.close(lease, RANGE + 1).is_err());
    log.finish_chunks(lease, 2);
    assert!(log.close(lease, 1).is_err());
    log.end(lease).unwrap();
    assert_eq!(log.close(lease, 3), Err(Refusal::NoLease));
}

#[test]
fn no_trim_passes_a_closed_lease() {
    let (mut log, closed, successor) = closed_and_successor();
    log.finish_chunks(closed, 1);
    log.finish_chunks(successor, 2);
    log.trim_all(closed.file);
    assert_eq!(log.indices(closed.file), [3, 4]);
}

#[test]
fn a_removal_fences_a_closed_lease_and_waits_for_its_seal() {
    let (mut log, closed, successor) = closed_and_successor();
    log.remove("/dir", true).unwrap();
    log.seal_empty(successor, None);
    assert_eq!(log.leased_file_removed_from(&path("/dir")), Some(closed.file));
    log.seal_empty(closed, None);
    assert_eq!(log.leased_file_removed_from(&path("/dir")), None);
}

#[test]
fn a_lease_is_not_closed_unless_its_tokens_quota_has_room_for_all_its_successors_beside_it() {
    let mut log = Log::new(3, 3);
    let file = log.create("/file");
    log.apply(Command::Grant { file, past: Version(0), terms: plenty_of_terms() }.by(Some(TokenId(1))))
        .unwrap();
    log.set_quota(Resource::Leases, 100, 2);
    let lease = log.current(file)[0];
    log.split(&[lease], 2).unwrap();
    assert!(log.close(lease, 1).is_err());
    log.release(lease, 1, plenty_of_terms());
    assert_eq!(log.offers(lease).len(), 2);
}

#[test]
fn a_closed_lease_does_not_make_its_file_count_as_wide() {
    let (log, ..) = closed_and_successor();
    assert_eq!((log.wide_files().count(), log.lease_counts().wide_files), (0, 0));
}
