use super::*;
use crate::membership::Membership;
use crate::raft_types::LoggedMembership;

const CLUSTER: ClusterId = ClusterId(1);
const ME: RaftId = RaftId(1);

fn ids(ids: &[u64]) -> MemberIds {
    ids.iter().copied().map(RaftId).collect()
}

fn at(index: u64) -> EntryId {
    EntryId { ballot: Ballot::default(), index }
}

/// Member `id`, whose log ends at `last` with a membership of members 1 to 5.
fn member(id: u64, last: u64, voter_sets: &[&[u64]]) -> MemberStatus {
    let members = (1..=5).map(|id| (RaftId(id), id.to_string().into())).collect();
    let membership =
        Membership { voter_sets: voter_sets.iter().map(|voters| ids(voters)).collect(), members };
    MemberStatus {
        id: RaftId(id),
        incarnation: Incarnation(0),
        addr: id.to_string().into(),
        cluster: Some(CLUSTER),
        generation: Default::default(),
        is_pending_restore: false,
        peers: Vec::new(),
        active: false,
        is_recovered: false,
        is_disk_hung: false,
        kept_copy: None,
        is_new: false,
        matched: Default::default(),
        history_verdict: Default::default(),
        renewal_ages: Default::default(),
        leads: false,
        vote: None,
        last: Some(at(last)),
        membership: Some(LoggedMembership { since: at(last), membership }),
    }
}

fn bound_index(statuses: &[MemberStatus], gone: &[u64], expired: bool) -> Option<u64> {
    let statuses =
        MemberStatuses(statuses.iter().map(|member| (member.addr.clone(), member.clone())).collect());
    Some(recovery_bound(ME, CLUSTER, &statuses, &ids(gone), expired, 1)?.last?.index)
}

#[test]
fn one_of_three_needs_both_others_unless_one_is_gone() {
    let statuses = [(1, 10), (2, 20), (3, 30)].map(|(id, last)| member(id, last, &[&[1, 2, 3]]));
    assert_eq!(bound_index(&statuses, &[], false), Some(30));
    assert_eq!(bound_index(&statuses[..2], &[], true), None);
    assert_eq!(bound_index(&statuses[..2], &[3], false), Some(20));
}

#[test]
fn one_of_five_needs_three_others_and_its_old_replies_to_expire() {
    let statuses = [1, 2, 3, 4, 5].map(|id| member(id, 10, &[&[1, 2, 3, 4, 5]]));
    assert_eq!(bound_index(&statuses, &[], false), Some(10));
    assert_eq!(bound_index(&statuses[..4], &[], false), None);
    assert_eq!(bound_index(&statuses[..4], &[], true), Some(10));
    assert_eq!(bound_index(&statuses[..3], &[4], true), None);
}

#[test]
fn where_two_may_be_on_old_images_another_restarted_member_does_not_count() {
    let has_bound = |whole: &[u64], answering| {
        let status =
            |id| MemberStatus { is_recovered: whole.contains(&id), ..member(id, 10, &[&[1, 2, 3, 4, 5]]) };
        let statuses = MemberStatuses((1..=answering).map(status).map(|it| (it.addr.clone(), it)).collect());
        recovery_bound(ME, CLUSTER, &statuses, &MemberIds::new(), true, 2).is_some()
    };
    assert!(has_bound(&[2, 3, 4], 4));
    assert!(!has_bound(&[2, 3], 4));
    assert!(has_bound(&[], 5));
}

#[test]
fn the_newest_membership_decides_who_must_be_heard() {
    let statuses =
        [member(1, 10, &[&[1, 2]]), member(2, 20, &[&[1, 2], &[1, 2, 3]]), member(3, 15, &[&[1, 2]])];
    assert_eq!(bound_index(&statuses[..2], &[], true), None);
    assert_eq!(bound_index(&statuses, &[], false), Some(20));
}

#[test]
fn a_lone_voter_asks_its_learners() {
    let statuses = [1, 2, 3, 4, 5].map(|id| member(id, 10, &[&[1]]));
    assert_eq!(bound_index(&statuses[..4], &[], true), None);
    assert_eq!(bound_index(&statuses, &[], false), Some(10));
}

#[test]
fn a_learners_log_sets_no_recovery_bound() {
    let statuses = [(1, 10), (2, 20), (3, 30)].map(|(id, last)| member(id, last, &[&[1, 2]]));
    assert_eq!(bound_index(&statuses, &[], false), Some(20));
}

#[test]
fn the_same_processes_leap_once_and_to_the_same_term() {
    let leap = |term, ids: [u64; 2]| term_after_leap(term, ids.map(Incarnation).into_iter());
    let term = leap(7, [1 << 20, 5]);
    assert_eq!([leap(9, [5, 1 << 20]), leap(term, [5, 1 << 20])], [term; 2]);
    assert!(term >= 7 + SKIPPED_TERMS_MIN && leap(term, [1 << 20, 6]) >= term + SKIPPED_TERMS_MIN);
}
