use super::*;

const LEADER: RaftId = RaftId(1);

fn ids(ids: &[u64]) -> MemberIds {
    ids.iter().copied().map(RaftId).collect()
}

/// Members 1 to 3.
fn membership(voter_sets: &[&[u64]]) -> Membership {
    let members = (1..=3).map(|id| (RaftId(id), id.to_string().into())).collect();
    Membership { voter_sets: voter_sets.iter().map(|voters| ids(voters)).collect(), members }
}

fn steps(from: Membership, liveness: &MemberLiveness) -> Vec<Membership> {
    std::iter::successors(Some(from), |membership| next_membership(membership, LEADER, liveness))
        .skip(1)
        .take(10)
        .collect()
}

#[test]
fn a_wiped_voter_loses_its_vote_and_then_its_place() {
    let liveness = MemberLiveness {
        gone: ids(&[3]),
        occupants: BTreeMap::from([("3".into(), RaftId(9))]),
        ..MemberLiveness::default()
    };
    let mut replaced = membership(&[&[1, 2]]);
    replaced.members.remove(&RaftId(3));
    replaced.members.insert(RaftId(9), "3".into());
    assert_eq!(
        steps(membership(&[&[1, 2, 3]]), &liveness),
        [membership(&[&[1, 2, 3], &[1, 2]]), membership(&[&[1, 2]]), replaced]
    );
}

#[test]
fn a_learner_votes_once_it_has_caught_up() {
    assert_eq!(steps(membership(&[&[1, 2]]), &MemberLiveness::default()), []);
    let liveness = MemberLiveness { caught_up: ids(&[3]), ..MemberLiveness::default() };
    assert_eq!(
        steps(membership(&[&[1, 2]]), &liveness),
        [membership(&[&[1, 2], &[1, 2, 3]]), membership(&[&[1, 2, 3]])]
    );
}

#[test]
fn absence_never_leaves_a_lone_voter() {
    let liveness = MemberLiveness { absent: ids(&[2, 3]), ..MemberLiveness::default() };
    assert_eq!(steps(membership(&[&[1, 2, 3]]), &liveness), []);
}

#[test]
fn absence_never_makes_a_quorum_smaller() {
    for (members, absent, voters_left) in [(3, 1, 3), (4, 1, 4), (5, 1, 4), (5, 2, 4), (7, 1, 6), (7, 2, 6)] {
        let all = Membership {
            voter_sets: vec![(1..=members).map(RaftId).collect()],
            members: (1..=members).map(|id| (RaftId(id), id.to_string().into())).collect(),
        };
        let liveness =
            MemberLiveness { absent: (2..2 + absent).map(RaftId).collect(), ..MemberLiveness::default() };
        let last = steps(all.clone(), &liveness).pop().unwrap_or(all);
        assert_eq!(last.voters().len(), voters_left, "{absent} of {members} are absent");
    }
}

#[test]
fn two_wiped_members_of_five_are_replaced_with_a_quorum_of_three_throughout() {
    let address = |id: u64| Addr::from((id % 10).to_string());
    let mut membership = Membership {
        voter_sets: vec![ids(&[1, 2, 3, 4, 5])],
        members: (1..=5).map(|id| (RaftId(id), address(id))).collect(),
    };
    // The fifth is forgotten, and has no successor until the fourth has been wiped and replaced.
    let stages: [[&[u64]; 3]; 5] = [
        [&[5], &[], &[]],
        [&[4, 5], &[14], &[]],
        [&[5], &[14, 15], &[]],
        [&[5], &[14, 15], &[14]],
        [&[], &[14, 15], &[14, 15]],
    ];
    for [gone, new, caught_up] in stages {
        let occupants = new.iter().map(|id| (address(*id), RaftId(*id))).collect();
        let liveness =
            MemberLiveness { gone: ids(gone), caught_up: ids(caught_up), occupants, ..Default::default() };
        for next in steps(membership.clone(), &liveness) {
            assert!(next.voter_sets.iter().all(|voters| quorum(voters) == 3), "{next:?}");
            membership = next;
        }
    }
    assert_eq!(membership.voter_sets, [ids(&[1, 2, 3, 14, 15])]);
}

#[test]
fn a_leader_takes_back_its_own_half_finished_demotion() {
    assert_eq!(
        steps(membership(&[&[1, 2, 3], &[2, 3]]), &MemberLiveness::default()),
        [membership(&[&[1, 2, 3]])]
    );
}

#[test]
fn survivors_act_as_proxies_only_if_every_quorum_includes_one_of_them() {
    assert_eq!(membership(&[&[1, 2]]).proxies(&ids(&[2]), &MemberIds::new()), Some(ids(&[1])));
    assert_eq!(membership(&[&[1, 2], &[1, 2, 3]]).proxies(&ids(&[2]), &MemberIds::new()), Some(ids(&[1, 3])));
    assert_eq!(
        membership(&[&[1, 2, 3]]).proxies(&ids(&[2]), &MemberIds::new()),
        None,
        "there is a quorum as it is"
    );
    assert_eq!(
        membership(&[&[1, 2, 3]]).proxies(&ids(&[2, 3]), &MemberIds::new()),
        None,
        "those two may have committed by themselves"
    );
}
