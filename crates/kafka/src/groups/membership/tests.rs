use kafka_protocol::ResponseError::*;

use super::*;

const SESSION_S: u64 = 10;
const REBALANCE_S: u64 = 60;

/// A group, with a clock and the answers that it has given to each member's requests.
#[derive(Default)]
struct Bench {
    group: Membership,
    seconds: u64,
    askers: Vec<Option<String>>,
    answers: BTreeMap<String, Answer>,
}

fn profile(protocols: &[&str], subscription: &'static str) -> Profile {
    Profile {
        instance: None,
        client_id: String::new(),
        host: String::new(),
        session_timeout: Duration::from_secs(SESSION_S),
        rebalance_timeout: Duration::from_secs(REBALANCE_S),
        protocol_type: "consumer".to_owned(),
        protocols: protocols.iter().map(|name| (name.to_string(), subscription.into())).collect(),
    }
}

fn eager() -> Profile {
    profile(&["range"], "topic")
}

fn fixed(instance: &str) -> Profile {
    Profile { instance: Some(instance.to_owned()), ..eager() }
}

impl Bench {
    /// A stable group in generation 1, which its first member leads.
    fn stable(members: &[(&str, Profile)]) -> Self {
        let mut bench = Self::default();
        members.iter().for_each(|(id, profile)| bench.arrive(id, profile.clone()).unwrap());
        bench.pass(3, &[]);
        members.iter().for_each(|(id, _)| bench.sync(id, 1).unwrap());
        assert_eq!(bench.group.state(), "Stable");
        bench.answers.clear();
        bench
    }

    fn now(&self) -> Instant {
        Instant::BOOT + Duration::from_secs(self.seconds)
    }

    fn ticket(&mut self, id: &str) -> Ticket {
        self.askers.push(Some(id.to_owned()));
        Ticket(self.askers.len() as u64 - 1)
    }

    fn collect(&mut self) {
        while let Some((ticket, answer)) = self.group.poll_answer() {
            self.answers.insert(self.askers[ticket.0 as usize].take().expect("one answer each"), answer);
        }
    }

    fn settle(&mut self, outcome: Result<(), ResponseError>) -> Result<(), ResponseError> {
        self.collect();
        outcome.inspect_err(|_| assert!(self.askers.pop().unwrap().is_some()))
    }

    fn join(
        &mut self,
        member: &str,
        id: &str,
        takes_id_first: bool,
        profile: Profile,
    ) -> Result<(), ResponseError> {
        let join = Join { member: member.to_owned(), new_id: id.to_owned(), takes_id_first, profile };
        let ticket = self.ticket(id);
        let outcome = self.group.handle_join(self.now(), join, ticket);
        self.settle(outcome)
    }

    fn arrive(&mut self, id: &str, profile: Profile) -> Result<(), ResponseError> {
        self.join("", id, false, profile)
    }

    fn rejoin(&mut self, id: &str, profile: Profile) -> Result<(), ResponseError> {
        self.join(id, id, true, profile)
    }

    /// Every member proposes an assignment that names the proposer, the receiver and the generation.
    fn sync(&mut self, member: &str, generation: i32) -> Result<(), ResponseError> {
        let assign = |id: &String| (id.clone(), format!("{member}:{id}:{generation}").into());
        let assignments = self.group.members.keys().map(assign).collect();
        let ticket = self.ticket(member);
        let outcome = self.group.handle_sync(
            self.now(),
            Identity { member, instance: None, generation },
            assignments,
            ticket,
        );
        self.settle(outcome)
    }

    fn heartbeat(&mut self, member: &str, generation: i32) -> Result<(), ResponseError> {
        self.group.handle_heartbeat(self.now(), Identity { member, instance: None, generation })
    }

    fn commit(&mut self, member: &str, generation: i32) -> Result<(), ResponseError> {
        self.group.handle_commit(self.now(), Identity { member, instance: None, generation })
    }

    fn leave(&mut self, member: &str, instance: Option<&str>) -> Result<(), ResponseError> {
        self.group.handle_leave(self.now(), member, instance).map(|()| self.collect())
    }

    fn pass(&mut self, seconds: u64, heartbeating: &[&str]) {
        for _ in 0..seconds {
            self.seconds += 1;
            heartbeating.iter().for_each(|id| _ = self.heartbeat(id, self.group.generation));
            self.group.handle_timeout(self.now());
            self.collect();
        }
    }

    fn joined(&mut self, id: &str) -> Joined {
        match self.answers.remove(id) {
            Some(Answer::Joined(joined)) => joined,
            other => panic!("{id} got {other:?}"),
        }
    }

    fn assignment(&mut self, id: &str) -> Bytes {
        match self.answers.remove(id) {
            Some(Answer::Assigned { assignment, .. }) => assignment,
            other => panic!("{id} got {other:?}"),
        }
    }

    fn ids(&self) -> Vec<String> {
        self.group.members.keys().cloned().collect()
    }
}

#[test]
fn members_that_start_together_share_one_rebalance_and_get_what_the_leader_assigns() {
    let mut bench = Bench::default();
    bench.join("", "a", true, eager()).unwrap();
    assert_eq!(bench.answers.remove("a"), Some(Answer::IdRequired("a".to_owned())));
    bench.rejoin("a", eager()).unwrap();
    bench.pass(2, &[]);
    bench.arrive("b", eager()).unwrap();
    assert!(bench.answers.is_empty());
    bench.pass(1, &[]);
    let (a, b) = (bench.joined("a"), bench.joined("b"));
    assert_eq!((a.generation, &*a.leader, a.subscriptions.len()), (1, "a", 2));
    assert_eq!((b.generation, &*b.leader, b.subscriptions.len()), (1, "a", 0));

    bench.sync("b", 1).unwrap();
    assert!(bench.answers.is_empty());
    bench.sync("a", 1).unwrap();
    assert_eq!([bench.assignment("a"), bench.assignment("b")], ["a:a:1", "a:b:1"]);
}

#[test]
fn a_member_commits_until_its_generation_ends_and_an_outsider_only_to_an_empty_group() {
    let mut bench = Bench::stable(&[("a", eager())]);
    assert_eq!(bench.commit("", -1), Err(UnknownMemberId));
    bench.arrive("b", eager()).unwrap();
    assert_eq!(bench.heartbeat("a", 1), Err(RebalanceInProgress));
    assert_eq!(bench.commit("a", 1), Ok(()));
    bench.rejoin("a", eager()).unwrap();
    assert_eq!(bench.commit("a", 1), Err(IllegalGeneration));
    assert_eq!(bench.commit("a", 2), Err(RebalanceInProgress));
    bench.sync("a", 2).unwrap();
    assert_eq!(bench.commit("a", 2), Ok(()));

    bench.leave("a", None).unwrap();
    assert_eq!(bench.commit("a", 2), Err(UnknownMemberId));
    bench.leave("b", None).unwrap();
    assert_eq!((bench.group.state(), bench.commit("", -1)), ("Empty", Ok(())));
}

#[test]
fn a_cooperative_member_starts_the_second_rebalance_and_a_repeated_join_starts_none() {
    let owning = |partitions| profile(&["cooperative-sticky"], partitions);
    let mut bench = Bench::stable(&[("a", owning("")), ("b", owning("0 1"))]);
    bench.rejoin("b", owning("0 1")).unwrap();
    assert_eq!((bench.joined("b").generation, bench.heartbeat("a", 1)), (1, Ok(())));
    bench.rejoin("b", owning("0")).unwrap();
    assert_eq!(bench.heartbeat("a", 1), Err(RebalanceInProgress));
    bench.rejoin("a", owning("")).unwrap();
    assert_eq!(bench.joined("a").subscriptions[1].metadata, "0");
}

#[test]
fn a_join_during_the_assignment_voids_it() {
    let mut bench = Bench::stable(&[("a", eager()), ("b", eager())]);
    bench.rejoin("a", eager()).unwrap();
    bench.rejoin("b", eager()).unwrap();
    bench.sync("b", 2).unwrap();
    bench.arrive("c", eager()).unwrap();
    assert_eq!(bench.answers["b"], Answer::Refused(RebalanceInProgress));
    assert_eq!(bench.sync("a", 2), Err(RebalanceInProgress));
    bench.rejoin("a", eager()).unwrap();
    bench.rejoin("b", eager()).unwrap();
    assert_eq!((bench.joined("c").generation, bench.sync("a", 2)), (3, Err(IllegalGeneration)));
}

#[test]
fn a_silent_member_goes_at_its_session_timeout_and_a_stuck_one_at_the_rebalance_timeout() {
    let mut bench = Bench::stable(&[("silent", eager()), ("stuck", eager()), ("well", eager())]);
    bench.pass(SESSION_S - 1, &["stuck", "well"]);
    assert_eq!(bench.group.state(), "Stable");
    bench.pass(1, &["stuck", "well"]);
    bench.rejoin("well", eager()).unwrap();
    bench.pass(REBALANCE_S - 1, &["stuck"]);
    assert_eq!(bench.ids(), ["stuck", "well"]);
    bench.pass(1, &["stuck"]);
    assert_eq!(bench.joined("well").leader, "well");
    assert_eq!(bench.heartbeat("stuck", 1), Err(UnknownMemberId));
}

#[test]
fn a_leader_that_never_assigns_is_dropped() {
    let mut bench = Bench::stable(&[("a", eager()), ("b", eager())]);
    bench.rejoin("a", eager()).unwrap();
    bench.rejoin("b", eager()).unwrap();
    bench.sync("b", 2).unwrap();
    bench.pass(REBALANCE_S, &["a"]);
    assert_eq!(bench.answers["b"], Answer::Refused(RebalanceInProgress));
    assert_eq!(bench.ids(), ["b"]);
}

#[test]
fn a_static_member_that_restarts_keeps_its_assignment_and_fences_its_predecessor() {
    let mut bench = Bench::stable(&[("a", fixed("one")), ("b", fixed("two"))]);
    bench.arrive("a2", fixed("one")).unwrap();
    let joined = bench.joined("a2");
    assert_eq!((joined.generation, &*joined.leader, joined.skips_assignment), (1, "a2", true));
    bench.sync("a2", 1).unwrap();
    assert_eq!(bench.assignment("a2"), "a:a:1");
    assert_eq!(bench.heartbeat("b", 1), Ok(()));

    let predecessor = Identity { member: "a", instance: Some("one"), generation: 1 };
    assert_eq!(bench.group.handle_commit(bench.now(), predecessor), Err(FencedInstanceId));
    assert_eq!(bench.rejoin("a", fixed("one")), Err(FencedInstanceId));
    bench.leave("", Some("one")).unwrap();
    assert_eq!(bench.ids(), ["b"]);
}

#[test]
fn a_static_member_that_misses_a_rebalance_keeps_its_share_but_not_the_lead() {
    let mut bench = Bench::stable(&[("a", fixed("one"))]);
    bench.arrive("b", eager()).unwrap();
    bench.pass(REBALANCE_S, &["a"]);
    let joined = bench.joined("b");
    assert_eq!((&*joined.leader, joined.subscriptions.len()), ("b", 2));
}

#[test]
fn the_assignor_is_the_favourite_among_those_that_all_support() {
    let both = profile(&["sticky", "range"], "");
    let mut bench = Bench::stable(&[("a", both.clone()), ("b", both.clone()), ("c", eager())]);
    assert_eq!(bench.group.stable_protocol(), Some("range"));
    assert_eq!(bench.arrive("d", profile(&["sticky"], "")), Err(InconsistentGroupProtocol));
    bench.rejoin("c", profile(&["range", "sticky"], "")).unwrap();
    bench.rejoin("a", both.clone()).unwrap();
    bench.rejoin("b", both).unwrap();
    assert_eq!(bench.joined("c").protocol, "sticky");
}

#[test]
fn a_join_beyond_a_limit_is_refused_and_disturbs_nobody() {
    let mut bench = Bench::stable(&[("a", eager())]);
    let hasty = Profile { session_timeout: Duration::from_secs(5), ..eager() };
    assert_eq!(bench.arrive("b", hasty), Err(InvalidSessionTimeout));
    assert_eq!(bench.arrive("b", profile(&[], "")), Err(InconsistentGroupProtocol));
    assert_eq!(bench.arrive("b", profile(&["range"; 17], "")), Err(InconsistentGroupProtocol));
    assert_eq!(bench.rejoin("b", eager()), Err(UnknownMemberId));
    let before = bench.group.bytes();
    (1..MEMBERS_MAX).for_each(|id| bench.join("", &id.to_string(), true, eager()).unwrap());
    assert_eq!(bench.arrive("b", eager()), Err(GroupMaxSizeReached));
    bench.pass(SESSION_S, &["a"]);
    assert_eq!((bench.group.state(), bench.group.bytes()), ("Stable", before));
}

#[test]
fn under_random_requests_each_is_answered_once_and_no_generation_has_two_assignments() {
    let mut assignment_count = 0;
    for mut seed in 0..300_u64 {
        let mut below = |bound: usize| {
            seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (seed >> 33) as usize % bound
        };
        let mut bench = Bench::default();
        let mut assigners = BTreeMap::new();
        for step in 0..200 {
            let profiles =
                [eager(), fixed("one"), profile(&["sticky", "range"], "x"), profile(&["sticky"], "")];
            let profile = profiles[below(4)].clone();
            let member =
                bench.ids().get(below(bench.ids().len().max(1))).cloned().unwrap_or("none".to_owned());
            _ = match below(16) {
                0 => bench.arrive(&step.to_string(), profile),
                1 => bench.rejoin(&member, profile),
                2 => bench.leave(&member, None),
                3..8 => bench.rejoin(
                    &member,
                    bench.group.members.get(&member).map_or(profile, |it| it.profile.clone()),
                ),
                8..14 => bench.sync(&member, bench.group.generation - i32::from(below(8) == 0)),
                _ => {
                    bench.pass(below(8) as u64, &[&member]);
                    Ok(())
                }
            };
            for answer in std::mem::take(&mut bench.answers).into_values() {
                let Answer::Assigned { assignment, .. } = answer else { continue };
                let parts =
                    Vec::from_iter(str::from_utf8(&assignment).unwrap().split(':').map(str::to_owned));
                assert_eq!(parts[2], bench.group.generation.to_string());
                assert_eq!(*assigners.entry(bench.group.generation).or_insert(parts[0].clone()), parts[0]);
                assignment_count += 1;
            }
        }
        bench.pass(2 * REBALANCE_S, &[]);
        assert_eq!((bench.group.state(), bench.group.bytes()), ("Empty", 0));
        assert!(bench.askers.iter().all(Option::is_none));
    }
    assert!(assignment_count > 1000, "{assignment_count}");
}

#[test]
fn a_static_member_that_restarts_with_other_topics_causes_a_rebalance() {
    let wanting =
        |subscription| Profile { instance: Some("one".to_owned()), ..profile(&["range"], subscription) };
    let mut bench = Bench::stable(&[("a", wanting("\0\0\0\0\0\x01\0\x01x\0\0\0\0")), ("b", eager())]);
    bench.arrive("c", wanting("\0\0\0\0\0\x01\0\x01y\0\0\0\0")).unwrap();
    assert_eq!(bench.group.state(), "PreparingRebalance");
}

#[test]
fn a_roster_restores_a_stable_group_whose_silent_members_then_expire() {
    let mut bench = Bench::stable(&[("a", eager()), ("b", eager())]);
    let roster = bench.group.poll_roster().unwrap();
    assert!((0..roster.len()).all(|cut| Membership::from_roster(bench.now(), &roster[..cut]).is_none()));
    bench.group = Membership::from_roster(bench.now(), &roster).unwrap();
    assert_eq!((bench.group.state(), bench.group.members().len()), ("Stable", 2));
    bench.pass(SESSION_S, &[]);
    assert_eq!(bench.group.poll_roster(), Some(Bytes::new()));
}

#[test]
fn an_id_that_is_newer_than_the_roster_is_fenced_only_once_the_rosters_member_has_been_heard() {
    let mut bench = Bench::stable(&[("old", fixed("instance"))]);
    let roster = bench.group.poll_roster().unwrap();
    let mut group = Membership::from_roster(bench.now(), &roster).unwrap();
    let mut beat = |member| {
        group.handle_heartbeat(bench.now(), Identity { member, instance: Some("instance"), generation: 1 })
    };
    assert_eq!(
        [beat("new"), beat("old"), beat("new")],
        [Err(UnknownMemberId), Ok(()), Err(FencedInstanceId)]
    );
}
