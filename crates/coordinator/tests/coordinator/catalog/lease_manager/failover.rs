//! Failure reports, fences and seals.

use protocol::Principal;
use protocol::messages::chunkserver_control::FenceReply;
use protocol::messages::heartbeat::{Cause, ReportFailure};
use tallyfs_coordinator::lease::offers::{Decision, WaitingWriter};
use tallyfs_coordinator::lease::seal::Merged;

use super::*;

fn live(end: u64) -> Option<FenceReply> {
    Some(FenceReply::Live { commit: Offset(0), chunks: chunks(0, end) })
}

fn restarted(end: u64) -> Option<FenceReply> {
    Some(FenceReply::Restarted { chunks: chunks(0, end) })
}

impl Leader {
    fn fencing(suspect: Option<u64>) -> (Self, LeaseId) {
        let (mut leader, [lease]) = Self::with_leases();
        leader.end(lease, Reason::MissedHeartbeats, suspect);
        assert_eq!(leader.transcript(), ["fence 0", "fence 1", "fence 2"]);
        (leader, lease)
    }

    fn fenced(&mut self, lease: LeaseId, slot: usize, reply: Option<FenceReply>) -> Vec<String> {
        self.event(lease, Event::Fenced { slot, reply });
        self.transcript()
    }

    /// Commits the seal that the last transcript ended with.
    fn seal(&mut self) -> Vec<LeaseId> {
        let Some(Action::Lease(lease, LeaseAction::Seal(decision))) = self.actions.pop() else {
            panic!("no seal")
        };
        self.commit(Command::Seal { lease, decision, next: vec![terms([0, 1, 2])] })
    }

    fn report(&mut self, lease: LeaseId, cause: Cause) -> Result<Option<Command>, Refusal> {
        self.report_by(1, lease, cause)
    }

    fn report_by(&mut self, reporter: u64, lease: LeaseId, cause: Cause) -> Result<Option<Command>, Refusal> {
        let report = ReportFailure { lease, reporter: Incarnation(reporter), suspect: Incarnation(0), cause };
        self.step(|manager, cx| manager.handle_failure_report(&report, cx))
    }

    /// Fails a lease over for its primary's silence, and returns its successor.
    fn time_out(&mut self, lease: LeaseId) -> LeaseId {
        let end = self.report(lease, Cause::Silent).unwrap().unwrap();
        self.commit(end);
        self.transcript();
        for action in &self.actions {
            if let Action::Lease(_, LeaseAction::Penalize { servers, granted }) = action {
                self.servers.penalize(servers, *granted, self.now);
            }
        }
        self.advance(1);
        self.fenced(lease, 1, live(0));
        self.fenced(lease, 2, live(0));
        self.seal()[0]
    }
}

#[test]
fn the_seal_is_proposed_as_soon_as_all_but_the_suspect_have_replied() {
    let (mut leader, lease) = Leader::fencing(Some(0));
    assert_eq!(leader.fenced(lease, 1, live(2300)), NOTHING);
    assert_eq!(leader.fenced(lease, 2, live(2000)), ["seal at 2000"]);
    leader.seal();
    assert_eq!(leader.transcript(), ["notify 0", "notify 1", "notify 2", "forgotten"]);
}

#[test]
fn a_replica_that_is_not_suspected_is_waited_for_only_briefly() {
    let (mut leader, lease) = Leader::fencing(None);
    leader.advance(40);
    assert_eq!(leader.fenced(lease, 1, live(2300)), NOTHING);
    leader.advance(99);
    assert_eq!(leader.transcript(), NOTHING);
    leader.advance(1);
    assert_eq!(leader.transcript(), ["seal at 2300"]);
}

#[test]
fn the_suspects_reply_does_not_begin_the_wait_for_the_others() {
    let (mut leader, lease) = Leader::fencing(Some(0));
    assert_eq!(leader.fenced(lease, 0, live(2300)), NOTHING);
    leader.advance(500);
    assert_eq!(leader.fenced(lease, 1, live(2000)), NOTHING);
    leader.advance(100);
    assert_eq!(leader.transcript(), ["seal at 2000"]);
}

#[test]
fn a_fence_that_fails_is_sent_again_with_back_off() {
    let (mut leader, lease) = Leader::fencing(None);
    for delay in [5, 10, 20, 40, 80, 160, 250, 250] {
        leader.fenced(lease, 2, None);
        leader.advance(delay - 1);
        assert_eq!(leader.transcript(), NOTHING);
        leader.advance(1);
        assert_eq!(leader.transcript(), ["fence 2"]);
    }
}

#[test]
fn a_seal_is_proposed_once_at_a_time_until_it_commits() {
    let (mut leader, lease) = Leader::fencing(Some(0));
    leader.fenced(lease, 1, live(300));
    assert_eq!(leader.fenced(lease, 2, live(300)), ["seal at 300"]);
    assert_eq!(leader.fenced(lease, 0, live(200)), NOTHING);
    leader.event(lease, Event::DecisionRefused);
    leader.advance(1000);
    assert_eq!(leader.transcript(), ["seal at 200"]);
}

#[test]
fn silence_skips_a_lease_once_it_has_expired_and_never_seals_it() {
    let (mut leader, lease) = Leader::fencing(None);
    leader.fenced(lease, 0, restarted(300));
    leader.advance(11_249);
    assert_eq!(leader.transcript(), NOTHING);
    leader.advance(250);
    assert_eq!(leader.transcript(), ["skip"]);
    assert_eq!(leader.manager.verified_chunks(lease), []);

    leader.commit(Command::Skip(lease));
    assert_eq!(leader.manager.verified_chunks(lease)[0].digest.length, 300);
    leader.advance(3_600_000);
    assert_eq!(leader.transcript(), NOTHING);
    assert_eq!(leader.fenced(lease, 2, live(200)), ["seal at 200"]);
}

#[test]
fn silence_skips_a_lease_that_writers_were_told_of() {
    let (mut leader, _) = Leader::fencing(None);
    leader.advance(11_500);
    assert_eq!(leader.transcript(), ["skip"]);
}

#[test]
fn a_lease_that_no_writer_was_told_of_is_sealed_once_it_has_expired_unless_a_disk_has_frames() {
    for (reason, has_election, frames, expected) in [
        (Reason::MissedHeartbeats, false, 0, "seal at 0"),
        (Reason::LeaseUnacknowledged, true, 0, "seal at 0"),
        (Reason::MissedHeartbeats, true, 0, "skip"),
        (Reason::LeaseUnacknowledged, false, 300, "skip"),
    ] {
        let mut leader = Leader::new();
        let lease = leader.grant(Version(0), 1)[0];
        leader.end(lease, reason, Some(0));
        if has_election {
            leader = Leader::elect(leader.log);
        }
        leader.fenced(lease, 0, restarted(frames));
        leader.advance(11_249);
        assert_eq!(leader.transcript(), NOTHING);
        leader.advance(250);
        assert_eq!(leader.transcript(), [expected], "{reason:?}");
    }
}

#[test]
fn a_lease_that_ran_out_before_it_was_fenced_is_not_skipped_until_its_replicas_have_had_time_to_answer() {
    let (mut leader, [lease]) = Leader::with_leases();
    leader.advance(12_000);
    leader.end(lease, Reason::MissedHeartbeats, Some(0));
    leader.transcript();
    assert_eq!(leader.fenced(lease, 0, None), NOTHING);
    leader.advance(1000);
    assert_eq!(leader.transcript(), ["fence 0", "skip"]);
}

const TRUSTING: Option<Duration> = Some(Duration::from_secs(15));

#[test]
fn a_lease_need_not_run_out_once_all_its_replicas_have_restarted() {
    expect_after_restarts(TRUSTING, &["skip"]);
}

#[test]
fn by_default_a_lease_must_run_out_though_all_its_replicas_seem_to_have_restarted() {
    expect_after_restarts(None, &[]);
}

fn expect_after_restarts(third_disk_timeout: Option<Duration>, after_all: &[&str]) {
    for (restarted, expected) in [(&[0, 1, 2][..], after_all), (&[0, 2], &[]), (&[0], &[]), (&[1, 2], &[])] {
        let (mut leader, _) = Leader::fencing(None);
        leader.config.third_disk_timeout = third_disk_timeout;
        for &server in restarted {
            leader.commit(Command::Register(registration(server, 100 + server, &[server])));
        }
        leader.advance(999);
        assert_eq!(leader.transcript(), NOTHING);
        leader.advance(1);
        assert_eq!(leader.transcript(), expected, "{restarted:?}");
    }
}

#[test]
fn restarted_replicas_are_merged_and_one_that_restarts_meanwhile_is_asked_again() {
    for third_disk_timeout in [TRUSTING, None] {
        let (mut leader, lease) = Leader::fencing(None);
        leader.config.third_disk_timeout = third_disk_timeout;
        assert_eq!(leader.fenced(lease, 0, restarted(100)), NOTHING);
        assert_eq!(leader.fenced(lease, 1, restarted(300)), NOTHING);
        let mut transcript = leader.fenced(lease, 2, restarted(200));
        if third_disk_timeout.is_none() {
            assert_eq!(transcript, NOTHING);
            leader.advance(11_000);
            assert_eq!(leader.transcript(), NOTHING);
            leader.advance(250);
            transcript = leader.transcript();
        }
        assert_eq!(transcript, ["merge"]);
        leader.event(lease, Event::Merged(None));
        if third_disk_timeout.is_none() {
            assert_eq!(leader.transcript(), ["skip"]);
            leader.commit(Command::Skip(lease));
        }
        leader.advance(250);
        assert_eq!(leader.transcript(), ["merge"]);

        leader.commit(Command::Register(registration(2, 102, &[2])));
        leader.event(lease, Event::Merged(Some(Merged { chunks: chunks(0, 400), has_lone_denial: false })));
        assert_eq!(leader.transcript(), ["fence 2"]);
        assert_eq!(leader.fenced(lease, 2, restarted(500)), ["merge"]);
        leader.event(lease, Event::Merged(Some(Merged { chunks: chunks(0, 600), has_lone_denial: false })));
        assert_eq!(leader.transcript(), ["seal at 600"]);
    }
}

#[test]
fn a_servers_back_off_holds_back_only_timeouts_of_the_leases_that_it_was_given_meanwhile() {
    let (mut leader, [troubled, earlier]) = Leader::with_leases();
    let troubled = leader.time_out(troubled);
    for cause in [Cause::Silent, Cause::DiskSilent] {
        assert!(matches!(leader.report(troubled, cause), Err(Refusal::Unavailable(_))));
    }
    assert!(leader.report(troubled, Cause::Gone).unwrap().is_some());
    assert!(leader.report(earlier, Cause::Silent).unwrap().is_some());
    leader.advance(1000);
    assert!(leader.report(troubled, Cause::Silent).unwrap().is_some());

    // It has come back from one silence, so no number of witnesses makes a brief one count.
    leader.transcript();
    for reporter in [1, 2] {
        assert_eq!(leader.report_by(reporter, troubled, Cause::Late), Ok(None));
    }
    assert_eq!(leader.transcript(), NOTHING);
}

#[test]
fn a_late_server_loses_its_leases_only_when_two_others_say_so_at_about_the_same_time() {
    let (mut leader, [first, second]) = Leader::with_leases();
    assert_eq!(leader.report_by(2, first, Cause::Late), Ok(None));
    leader.advance(250);
    assert_eq!(leader.report_by(1, first, Cause::Late), Ok(None));
    assert_eq!(leader.report_by(1, second, Cause::Late), Ok(None));
    assert_eq!(leader.transcript(), NOTHING);
    for _ in 0..2 {
        assert_eq!(leader.report_by(2, second, Cause::Late), Ok(None));
    }
    assert_eq!(leader.transcript(), ["end: Reported(Late) by 0"; 2]);
}

#[test]
fn a_client_can_move_two_leases_of_a_file_at_once_but_each_only_once() {
    let (mut leader, [first, second]) = Leader::with_leases();
    for (lease, is_moved) in [(first, true), (first, false), (second, true), (second, false)] {
        let command = leader
            .step(|manager, cx| manager.handle_cannot_reach(lease, Principal::at([127, 0, 0, 1].into()), cx));
        assert_eq!(command.is_some(), is_moved);
    }
    assert_eq!(leader.manager.unreachable_primaries(leader.file).len(), 1);
}

#[test]
fn once_the_budget_is_spent_a_crowds_lease_moves_only_for_reports_that_go_on() {
    use protocol::messages::heartbeat::{LeaseReport, Senders};
    for (clients, is_spent, reports_needed) in [(500, true, 3), (500, false, 1), (5, true, 1)] {
        let (mut leader, [lease]) = Leader::with_leases();
        leader.servers.refresh_lease_rates(&leader.log, leader.file);
        let report = LeaseReport {
            lease,
            bytes_per_second: 1000,
            divisible_into: 1,
            is_backlogged: false,
            batches: 1,
            delays: Default::default(),
            senders: Senders { appends_per_second: 1, writers: clients, clients }.into(),
        };
        leader.heartbeat(&Heartbeat { leases: vec![report], ..heartbeat(0) });
        while is_spent && leader.servers.can_afford_moves() {
            leader.servers.charge_move(lease);
        }
        let client = Principal::at([127, 0, 0, 1].into());
        let is_moved = |_: &u32| {
            leader.advance(1000);
            leader.step(|manager, cx| manager.handle_cannot_reach(lease, client, cx)).is_some()
        };
        assert_eq!((1..20).find(is_moved), Some(reports_needed));
    }
}

#[test]
fn a_clients_second_report_fences_only_a_primary_that_has_not_acknowledged_the_hand_over() {
    for is_acknowledged in [true, false] {
        let (mut leader, [lease]) = Leader::with_leases();
        leader.hand_over(&[lease], 1);
        leader.event(lease, Event::Notified { slot: 0, is_acknowledged });
        let client = Principal::at([127, 0, 0, 1].into());
        for is_fenced in [false, !is_acknowledged] {
            let command = leader.step(|manager, cx| manager.handle_cannot_reach(lease, client, cx));
            assert_eq!(command.is_some(), is_fenced);
            leader.advance(300);
        }
    }
}

impl Leader {
    /// With so many files, whose leases are all on a server that has just gone missing.
    fn after_a_death(files: usize) -> (Self, Vec<LeaseId>) {
        let (mut leader, leases) = Self::with_files(files);
        leader.miss_first_server();
        (leader, leases)
    }

    fn with_files(files: usize) -> (Self, Vec<LeaseId>) {
        let mut leader = Self::new();
        let grant = |nth| {
            leader.file = leader.log.create(&format!("/{nth}"));
            let lease = leader.grant(Version(0), 1)[0];
            leader.announce(lease);
            lease
        };
        let leases = (0..files).map(grant).collect();
        leader.transcript();
        (leader, leases)
    }

    fn miss_first_server(&mut self) {
        let server = self.log.server_of_incarnation(Incarnation(0)).unwrap();
        self.step(|manager, cx| manager.handle_missing_server(server, cx));
    }

    fn proposed_ends(&mut self) -> Vec<LeaseId> {
        self.transcript();
        let ended = |action: &Action| match action {
            Action::Propose(Command::End { lease, .. }) => Some(*lease),
            _ => None,
        };
        self.actions.iter().filter_map(ended).collect()
    }

    fn complete_failover(&mut self, lease: LeaseId) -> Vec<LeaseId> {
        self.file = lease.file;
        self.end(lease, Reason::MissedHeartbeats, Some(0));
        self.fenced(lease, 1, live(0));
        self.fenced(lease, 2, live(0));
        self.seal();
        self.proposed_ends()
    }
}

#[test]
fn a_writers_failover_begins_at_once_and_a_readers_has_the_next_turn() {
    let (mut leader, leases) = Leader::after_a_death(200);
    assert_eq!(leader.proposed_ends(), leases[..128]);
    leader.step(|manager, cx| manager.hurry_failovers(leases[150].file, Waiter::Reader, cx));
    assert_eq!(leader.proposed_ends(), []);
    assert_eq!(leader.complete_failover(leases[0]), [leases[150], leases[128]]);

    for expected in [&leases[199..], &[]] {
        leader.step(|manager, cx| manager.hurry_failovers(leases[199].file, Waiter::Writer, cx));
        assert_eq!(leader.proposed_ends(), expected);
    }
}

#[test]
fn more_failovers_have_turns_while_they_stay_quick_and_fewer_once_they_queue() {
    let (mut leader, _) = Leader::after_a_death(1300);
    let mut round = leader.proposed_ends();
    for (milliseconds, count) in [(20, 256), (30, 512), (50, 256), (50, 128)] {
        leader.advance(milliseconds);
        round = round.into_iter().flat_map(|lease| leader.complete_failover(lease)).collect();
        assert_eq!(round.len(), count);
    }
}

#[test]
fn each_servers_first_failover_begins_at_once_and_no_waiting_lease_is_offered() {
    let (mut leader, leases) = Leader::after_a_death(200);
    let mut writer = WaitingWriter::new(LeaseId { version: Version(0), ..leases[199] }, 0);
    assert_eq!(writer.poll(&leader.log, &leader.manager, leader.now), Decision::Wait(None));

    let suspect = Some(Incarnation(1));
    for begins in [true, false] {
        leader.file = leader.log.create(&format!("/{begins}"));
        let lease = leader.grant(Version(0), 1)[0];
        let end = Command::End { lease, reason: Reason::MissedHeartbeats, suspect };
        assert_eq!(leader.step(|manager, cx| manager.queue_failover(lease, end, cx)).is_some(), begins);
    }
}

#[test]
fn failovers_that_wait_for_their_servers_let_ever_more_begin() {
    let (mut leader, _) = Leader::after_a_death(2000);
    for count in [128, 256, 512, 1024, 80, 0] {
        assert_eq!(leader.proposed_ends().len(), count);
        leader.advance(500);
    }
}

#[test]
fn a_stopping_servers_hand_overs_take_turns_and_become_failovers_if_it_dies_first() {
    let (mut leader, leases) = Leader::with_files(200);
    for count in [128, 0] {
        leader.heartbeat(&Heartbeat { leaving: true, ..heartbeat(0) });
        assert_eq!(leader.transcript(), vec!["hand 1 over to 1"; count]);
    }
    let mut writer = WaitingWriter::new(LeaseId { version: Version(0), ..leases[199] }, 0);
    assert!(matches!(writer.poll(&leader.log, &leader.manager, leader.now), Decision::Offer(_)));

    leader.miss_first_server();
    assert_eq!(leader.proposed_ends(), leases[..129]);
    leader.advance(500);
    assert_eq!(leader.proposed_ends(), leases[129..]);
}
