//! What heartbeats do to leases, and what their replies list.

use std::collections::BTreeMap;

use proptest::prelude::*;
use protocol::LogPosition;
use protocol::messages::heartbeat::Assignment;

use super::*;

#[test]
fn a_disk_report_ends_or_hands_over_the_leases_on_that_disk() {
    type Edit = fn(&mut Heartbeat, LeaseId);
    let cases: [(Edit, &[&str]); 6] = [
        (|_, _| {}, &[]),
        (|it, _| it.disks[0].health = DiskHealth::Failed, &["end: DiskFailed by 1"; 2]),
        (|it, _| it.disks[0].health = DiskHealth::Full, &["end: DiskFull by 1"; 2]),
        (|it, lease| it.disks[0].damaged = vec![lease.handle(ChunkIndex(0))], &["end: Damaged by 1"]),
        (|it, _| it.disks[0].free_bytes = 0, &["hand 1 over to 1"; 2]),
        (|it, _| it.leaving = true, &["hand 1 over to 1"; 2]),
    ];
    for (edit, expected) in cases {
        for (server, expected) in [(1, expected), (4, &[])] {
            let (mut leader, [lease, _]) = Leader::with_leases();
            let mut heartbeat = heartbeat(server);
            edit(&mut heartbeat, lease);
            leader.heartbeat(&heartbeat);
            assert_eq!(leader.transcript(), expected);
        }
    }
}

#[test]
fn a_heartbeat_is_answered_at_once_only_while_one_of_its_leases_is_changing() {
    let mut leader = Leader::new();
    let routine = |leader: &Leader| [0, 3].map(|server| leader.manager.is_routine(&heartbeat(server)));
    let lease = leader.grant(Version(0), 1)[0];
    assert_eq!(routine(&leader), [false, true]);
    leader.announce(lease);
    assert_eq!(routine(&leader), [true, true]);
    leader.hand_over(&[lease], 1);
    assert_eq!(routine(&leader), [false, true]);
    leader.release(lease, 1);
    assert_eq!(routine(&leader), [true, false]);
}

#[test]
fn progress_that_fails_to_commit_is_asked_for_again() {
    for is_committed in [true, false] {
        let (mut leader, [lease]) = Leader::with_leases();
        let reply = leader.heartbeat(&Heartbeat { progress: vec![progress(lease, 0, 1500)], ..heartbeat(0) });
        leader.advance(0);
        assert_eq!(leader.transcript(), ["record progress"]);
        leader.step(|manager, cx| manager.handle_progress_recorded(is_committed, cx));
        let reply = leader.heartbeat(&Heartbeat { leases_as_of: Some(reply.log_position), ..heartbeat(0) });
        assert_eq!(reply.since.is_some(), is_committed);
    }
}

#[test]
fn a_late_heartbeat_does_not_displace_newer_progress_which_would_not_be_reported_again() {
    let (mut leader, [lease]) = Leader::with_leases();
    for commit in [2500, 1500] {
        leader.heartbeat(&Heartbeat { progress: vec![progress(lease, 0, commit)], ..heartbeat(0) });
    }
    leader.advance(0);
    leader.transcript();
    let [Action::RecordProgress(commands)] = &leader.actions[..] else { panic!("{:?}", leader.actions) };
    leader.commit(commands[0].clone());
    assert_eq!(leader.log.lease(lease).unwrap().commit, Offset(2500));
}

#[test]
fn a_reply_lists_only_what_has_changed_however_many_leases_there_are() {
    let mut leader = Leader::new();
    for nth in 0..1000 {
        let file = leader.log.create(&format!("/{nth}"));
        leader.log.grant(file);
    }
    let whole = leader.heartbeat(&heartbeat(1));
    assert_eq!((whole.since, whole.assignments.len()), (None, 1000));
    let lease = leader.grant(Version(0), 1)[0];
    let reply = leader.heartbeat(&Heartbeat { leases_as_of: Some(whole.log_position), ..heartbeat(1) });
    assert_eq!(Vec::from_iter(reply.assignments.iter().map(|it| it.lease.id)), [lease]);
    leader.release(lease, 0);
    let reply = leader.heartbeat(&Heartbeat { leases_as_of: Some(reply.log_position), ..heartbeat(1) });
    assert_eq!((reply.assignments, reply.sealed), (vec![], vec![lease]));
}

#[test]
fn lost_replies_cost_only_a_longer_list_of_changes() {
    let (mut leader, [_, _]) = Leader::with_leases();
    let request =
        Heartbeat { leases_as_of: Some(leader.heartbeat(&heartbeat(1)).log_position), ..heartbeat(1) };
    for count in 1..10 {
        let file = leader.log.create(&format!("/new/{count}"));
        leader.log.grant(file);
        let reply = leader.heartbeat(&request);
        assert_eq!((reply.since, reply.assignments.len()), (request.leases_as_of, count));
    }
}

#[test]
fn progress_is_asked_for_again_though_the_first_reply_that_asks_is_lost() {
    let (mut leader, [lease]) = Leader::with_leases();
    let reply = leader.heartbeat(&Heartbeat { progress: vec![progress(lease, 0, 1500)], ..heartbeat(0) });
    leader.advance(0);
    leader.step(|manager, cx| manager.handle_progress_recorded(false, cx));
    let request = Heartbeat { leases_as_of: Some(reply.log_position), ..heartbeat(0) };
    assert_eq!([(); 2].map(|()| leader.heartbeat(&request).since), [None; 2]);
}

/// A server's leases, as it learns them from replies.
#[derive(Default)]
struct Held {
    as_of: Option<LogPosition>,
    leases: BTreeMap<LeaseId, Assignment>,
}

impl Held {
    fn apply(&mut self, reply: HeartbeatReply) {
        match reply.since {
            None => self.leases.clear(),
            since => assert_eq!(since, self.as_of),
        }
        self.leases.retain(|lease, _| !reply.sealed.contains(lease));
        // The leader adds this hint itself, so the catalog has none to compare.
        let unhinted =
            reply.assignments.into_iter().map(|it| Assignment { idling: Default::default(), ..it });
        self.leases.extend(unhinted.map(|it| (it.lease.id, it)));
        self.as_of = Some(reply.log_position);
    }
}

/// One of the commands that change a lease, which the catalog may refuse.
fn change(log: &Log, file: FileId, kind: u8, pick: usize) -> Command {
    let leases: Vec<_> = log.leases_of(file).collect();
    let Some(grant) = leases.get(pick % (leases.len() + 1)) else {
        return Command::Grant { file, past: Version(0), terms: vec![terms([0, 1, 2])] };
    };
    let (lease, from) = (grant.lease.id, grant.lease.unrecorded.0);
    let progress = progress(lease, from, u64::from(from + 1) * CHUNK);
    match kind {
        0 => Command::Progress { reports: vec![progress], chunk_allowance: CHUNK_ALLOWANCE },
        1 => Command::HandOver { file, leases: vec![lease.version], successors: 3 },
        2 => Command::Release { progress, next: vec![terms([0, 1, 2]), terms([3, 4, 5]), terms([2, 1, 3])] },
        3 => Command::End { lease, reason: Reason::Requested, suspect: None },
        _ => Command::Skip(lease),
    }
}

proptest! {
    #[test]
    fn a_server_holds_exactly_its_leases_through_lost_replies_and_elections(
        steps in proptest::collection::vec((0..10u8, 0..64usize), 0..200),
    ) {
        let (mut leader, mut held) = (Leader::new(), Held::default());
        for (kind, pick) in steps {
            let request = Heartbeat { leases_as_of: held.as_of, ..heartbeat(1) };
            match kind {
                0..5 => drop(leader.log.apply(change(&leader.log, leader.file, kind, pick))),
                5 => drop(leader.heartbeat(&request)),
                6 if pick < 8 => leader = Leader::elect(leader.log),
                _ => {
                    held.apply(leader.heartbeat(&request));
                    let named = leader.log.leases().filter(|it| it.lease.replicas[1].incarnation == Incarnation(1));
                    prop_assert_eq!(named.count(), held.leases.len());
                    prop_assert_eq!(Vec::from_iter(held.leases.values().cloned()), leader.log.assignments(Incarnation(1)));
                }
            }
        }
    }
}
