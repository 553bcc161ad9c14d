use protocol::Incarnation;

use super::*;
use crate::history::DatedMembership;
use crate::membership::Membership;

const CLUSTER: ClusterId = ClusterId(1);
const ME: RaftId = RaftId(1);

fn ids(ids: &[u64]) -> Ids {
    ids.iter().copied().map(RaftId).collect()
}

fn at(index: u64) -> EntryId {
    EntryId { ballot: Ballot::default(), index }
}

/// Member `id`, whose log ends at `last` with a membership of members 1 to 5.
fn member(id: u64, last: u64, electorates: &[&[u64]]) -> Standing {
    let members = (1..=5).map(|id| (RaftId(id), id.to_string().into())).collect();
    let membership =
        Membership { electorates: electorates.iter().map(|voters| ids(voters)).collect(), members };
    Standing {
        id: RaftId(id),
        incarnation: Incarnation(0),
        addr: id.to_string().into(),
        cluster: Some(CLUSTER),
        active: false,
        is_whole: false,
        is_disk_hung: false,
        leads: false,
        vote: None,
        last: Some(at(last)),
        membership: Some(DatedMembership { since: at(last), membership }),
    }
}

fn floor_index(heard: &[Standing], gone: &[u64], expired: bool) -> Option<u64> {
    let heard = Findings(heard.iter().map(|member| (member.addr.clone(), member.clone())).collect());
    Some(floor(ME, CLUSTER, &heard, &ids(gone), expired, 1)?.last?.index)
}

#[test]
fn one_of_three_needs_both_others_unless_one_is_gone() {
    let heard = [(1, 10), (2, 20), (3, 30)].map(|(id, last)| member(id, last, &[&[1, 2, 3]]));
    assert_eq!(floor_index(&heard, &[], false), Some(30));
    assert_eq!(floor_index(&heard[..2], &[], true), None);
    assert_eq!(floor_index(&heard[..2], &[3], false), Some(20));
}

#[test]
fn one_of_five_needs_three_others_and_some_patience() {
    let heard = [1, 2, 3, 4, 5].map(|id| member(id, 10, &[&[1, 2, 3, 4, 5]]));
    assert_eq!(floor_index(&heard, &[], false), Some(10));
    assert_eq!(floor_index(&heard[..4], &[], false), None);
    assert_eq!(floor_index(&heard[..4], &[], true), Some(10));
    assert_eq!(floor_index(&heard[..3], &[4], true), None);
}

#[test]
fn where_two_may_be_on_old_images_another_restarted_member_is_no_witness() {
    let has_floor = |whole: &[u64], answering| {
        let standing = |id| Standing { is_whole: whole.contains(&id), ..member(id, 10, &[&[1, 2, 3, 4, 5]]) };
        let heard = Findings((1..=answering).map(standing).map(|it| (it.addr.clone(), it)).collect());
        floor(ME, CLUSTER, &heard, &Ids::new(), true, 2).is_some()
    };
    assert!(has_floor(&[2, 3, 4], 4));
    assert!(!has_floor(&[2, 3], 4));
    assert!(has_floor(&[], 5));
}

#[test]
fn the_newest_membership_decides_who_must_be_heard() {
    let heard = [member(1, 10, &[&[1, 2]]), member(2, 20, &[&[1, 2], &[1, 2, 3]]), member(3, 15, &[&[1, 2]])];
    assert_eq!(floor_index(&heard[..2], &[], true), None);
    assert_eq!(floor_index(&heard, &[], false), Some(20));
}

#[test]
fn a_lone_voter_asks_its_learners() {
    let heard = [1, 2, 3, 4, 5].map(|id| member(id, 10, &[&[1]]));
    assert_eq!(floor_index(&heard[..4], &[], true), None);
    assert_eq!(floor_index(&heard, &[], false), Some(10));
}

#[test]
fn a_learners_log_sets_no_floor() {
    let heard = [(1, 10), (2, 20), (3, 30)].map(|(id, last)| member(id, last, &[&[1, 2]]));
    assert_eq!(floor_index(&heard, &[], false), Some(20));
}
