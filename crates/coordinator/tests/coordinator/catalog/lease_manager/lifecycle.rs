//! Announcement, rotation and hand-over, and keeping a file within its maximum width.

use std::collections::BTreeSet;

use protocol::messages::housekeeping::Retention;

use super::*;

#[test]
fn a_lease_is_announced_rotated_and_released() {
    let mut leader = Leader::new();
    let lease = leader.grant(Version(0), 1)[0];
    assert_eq!(leader.transcript(), ["notify 0", "notify 1", "notify 2"]);
    for (slot, is_announced) in [(2, false), (0, false), (1, true)] {
        leader.event(lease, Event::Notified { slot, is_acknowledged: true });
        assert_eq!(leader.manager.is_announced(lease), is_announced);
    }
    assert_eq!(leader.transcript(), ["announced"]);

    leader.log.report(progress(lease, 0, 1000));
    leader.advance(2_699_999);
    assert_eq!(leader.transcript(), NOTHING);
    leader.advance(900_001);
    assert_eq!(leader.transcript(), ["hand 1 over to 1"]);
    leader.hand_over(&[lease], 1);
    assert_eq!(leader.transcript(), ["notify 0"]);
    leader.release(lease, 1);
    assert_eq!(leader.transcript(), ["notify 0", "notify 1", "notify 2", "forgotten"]);
    assert_eq!(leader.causes, [Some(HandOverCause::Rotation)]);
}

/// The leases that the last transcript proposes to hand over.
fn proposed_hand_overs(leader: &Leader) -> Vec<LeaseId> {
    let proposed = |action: &Action| match action {
        Action::Lease(lease, LeaseAction::Propose(Command::HandOver { .. })) => Some(*lease),
        _ => None,
    };
    leader.actions.iter().filter_map(proposed).collect()
}

#[test]
fn age_ends_no_more_leases_while_ten_are_changing() {
    let (mut leader, _) = Leader::with_leases::<16>();
    leader.log.retain("/f", Retention::new(Some(Duration::from_secs(60)), None));
    leader.advance(60_000);
    let proposals = leader.transcript();
    assert_eq!(proposals.len(), 10, "{proposals:?}");

    let first = proposed_hand_overs(&leader)[0];
    leader.hand_over(&[first], 1);
    let successor = leader.release(first, 1)[0];
    leader.advance(250);
    assert!(!leader.transcript().iter().any(|line| line.starts_with("hand")));
    leader.announce(successor);
    leader.advance(250);
    assert_eq!(leader.transcript().iter().filter(|line| line.starts_with("hand")).count(), 1);
}

#[test]
fn a_lease_lasts_for_a_tenth_of_its_files_retention_but_between_20_seconds_and_an_hour() {
    for (retention_s, limit_s) in [(6, 20), (1000, 100), (86_400, 3600)] {
        let (mut leader, [_]) = Leader::with_leases();
        leader.log.retain("/f", Retention::new(Some(Duration::from_secs(retention_s)), None));
        leader.advance(limit_s * 750 - 1);
        assert_eq!(leader.transcript(), NOTHING);
        leader.advance(limit_s * 250 + 1);
        assert_eq!(leader.transcript(), ["hand 1 over to 1"]);
    }
}

#[test]
fn a_new_rule_applies_to_the_leases_that_are_open() {
    let (mut leader, [_]) = Leader::with_leases();
    leader.advance(600_000);
    leader.log.retain("/f", Retention::new(Some(Duration::from_secs(1000)), None));
    leader.advance(20_000);
    assert_eq!(leader.transcript(), ["hand 1 over to 1"]);
}

#[test]
fn a_lease_ends_once_it_holds_back_a_tenth_of_a_limit_on_size() {
    for (limit_bytes, expected) in [(1 << 40, None), (5000, Some("hand 1 over to 1"))] {
        let (mut leader, [lease]) = Leader::with_leases();
        leader.log.retain("/f", Retention::new(None, Some(limit_bytes)));
        leader.advance(60_000);
        assert_eq!(leader.transcript(), NOTHING);
        leader.log.report(progress(lease, 0, 1000));
        leader.advance(20_000);
        assert_eq!(leader.transcript(), Vec::from_iter(expected));
    }
}

#[test]
fn leases_that_begin_together_end_apart() {
    let (mut leader, _) = Leader::with_leases::<16>();
    let ends_each_minute = [(); 60].map(|()| {
        leader.advance(60_000);
        let proposals = leader.transcript();
        for lease in proposed_hand_overs(&leader) {
            leader.hand_over(&[lease], 1);
            leader.release(lease, 0);
        }
        leader.transcript();
        proposals.len()
    });
    assert_eq!(ends_each_minute.iter().sum::<usize>(), 16);
    assert!(ends_each_minute.iter().all(|count| *count <= 4), "{ends_each_minute:?}");
}

#[test]
fn a_server_fails_an_announcement_by_refusing_it_or_by_silence_but_not_by_being_busy() {
    // Whether the second server refuses, and whether it sends a heartbeat.
    let cases = [(true, true, true), (false, false, true), (false, true, false)];
    for (refuses, is_heard, fails) in cases {
        let mut leader = Leader::new();
        let lease = leader.grant(Version(0), 1)[0];
        [0, 2]
            .into_iter()
            .for_each(|slot| leader.event(lease, Event::Notified { slot, is_acknowledged: true }));
        leader.advance(299);
        leader.transcript();
        if is_heard {
            leader.heartbeat(&heartbeat(1));
        }
        if refuses {
            leader.event(lease, Event::Notified { slot: 1, is_acknowledged: false });
        } else {
            leader.advance(1);
            assert_eq!(leader.transcript(), ["confirm quorum"]);
            leader.event(lease, Event::QuorumConfirmed);
        }
        assert_eq!(leader.transcript(), Vec::from_iter(fails.then_some("end: LeaseUnacknowledged by 1")));
    }
}

#[test]
fn an_overdue_hand_over_is_proposed_for_failover_until_that_commits() {
    let (mut leader, [lease]) = Leader::with_leases();
    leader.hand_over(&[lease], 1);
    leader.advance(4999);
    assert_eq!(leader.transcript(), ["notify 0"]);
    leader.advance(1000);
    assert_eq!(leader.transcript(), ["end: HandOverOverdue"]);
    leader.event(lease, Event::Refused);
    leader.advance(1000);
    assert_eq!(leader.transcript(), ["end: HandOverOverdue"]);
    leader.end(lease, Reason::HandOverOverdue, None);
    assert_eq!(leader.transcript(), ["penalize", "fence 0", "fence 1", "fence 2"]);
}

#[test]
fn a_primary_that_acknowledges_a_hand_over_has_thirty_seconds_to_drain() {
    let (mut leader, [lease]) = Leader::with_leases();
    leader.hand_over(&[lease], 1);
    leader.event(lease, Event::Notified { slot: 0, is_acknowledged: true });
    leader.advance(29_999);
    assert_eq!(leader.transcript(), ["notify 0"]);
    leader.advance(1);
    assert_eq!(leader.transcript(), ["end: HandOverOverdue"]);
}

/// Readers wait for its seal, and give up after 20 s.
#[test]
fn a_closed_lease_has_fifteen_seconds_to_drain() {
    for is_closed_first in [true, false] {
        let (mut leader, [lease]) = Leader::with_leases();
        leader.hand_over(&[lease], 1);
        for is_closing in [is_closed_first, !is_closed_first] {
            if is_closing {
                leader.close(lease, 0);
            } else {
                leader.event(lease, Event::Notified { slot: 0, is_acknowledged: true });
            }
        }
        leader.advance(14_999);
        assert_eq!(leader.transcript(), ["notify 0"]);
        leader.advance(1);
        assert_eq!(leader.transcript(), ["end: HandOverOverdue"]);
    }
}

#[test]
fn a_lease_is_closed_early_only_while_the_clusters_delay_is_short() {
    let (mut leader, [lease]) = Leader::with_leases();
    leader.hand_over(&[lease], 1);
    for is_delay_short in [false, true] {
        assert_eq!(
            leader.step(|manager, cx| manager.handle_close(lease, is_delay_short, cx)),
            is_delay_short
        );
    }
    leader.close(lease, 1);
    assert!(!leader.step(|manager, cx| manager.handle_close(lease, true, cx)));
}

#[test]
fn a_closed_leases_successor_is_announced_at_once_and_a_drain_that_is_overdue_is_fenced_by_any_leader() {
    let (mut leader, [lease]) = Leader::with_leases();
    leader.hand_over(&[lease], 1);
    assert_eq!(leader.transcript(), ["notify 0"]);
    assert_eq!(leader.close(lease, 1).len(), 1);
    assert_eq!(leader.transcript(), ["notify 0", "notify 1", "notify 2"]);

    let mut leader = Leader::elect(leader.log);
    leader.transcript();
    leader.advance(5000);
    assert_eq!(leader.transcript(), ["end: HandOverOverdue"]);
    leader.end(lease, Reason::HandOverOverdue, None);
    // The successor is handed over, so that the closed lease's writers get a window (S9).
    assert_eq!(leader.transcript(), ["penalize", "fence 0", "fence 1", "fence 2", "notify 0"]);
}

#[test]
fn a_hand_over_waits_for_the_announcement() {
    let mut leader = Leader::new();
    let lease = leader.grant(Version(0), 1)[0];
    leader.transcript();
    leader.hand_over(&[lease], 1);
    assert_eq!(leader.transcript(), NOTHING);
    leader.announce(lease);
    assert_eq!(leader.transcript(), ["announced", "notify 0"]);
}

#[test]
fn a_new_leader_carries_on_from_each_stage() {
    type Prepare = fn(&mut Log, LeaseId);
    let cases: [(Prepare, &[&str]); 4] = [
        (|log, lease| log.report(progress(lease, 0, 0)), &[]),
        (|log, lease| log.report(progress(lease, 0, 10)), &[]),
        (
            |log, lease| {
                log.report(progress(lease, 0, 10));
                log.apply(Command::hand_over(lease)).unwrap();
            },
            &["notify 0"],
        ),
        (|log, lease| drop(log.end(lease)), &["fence 0", "fence 1", "fence 2"]),
    ];
    for (prepare, expected) in cases {
        let (Leader { mut log, .. }, [lease]) = Leader::with_leases();
        prepare(&mut log, lease);
        assert_eq!(Leader::elect(log).transcript(), expected);
    }
}

#[test]
fn a_new_leader_offers_an_unused_lease_without_calling_its_servers() {
    let (earlier, [lease]) = Leader::with_leases();
    let mut leader = Leader::elect(earlier.log);
    assert!(leader.manager.is_announced(lease));
    leader.advance(5000);
    assert_eq!(leader.transcript(), NOTHING);
}

#[test]
fn a_new_leader_narrows_a_file_whose_maximum_was_lowered() {
    let (mut leader, leases) = Leader::with_leases::<3>();
    leader.set_width(1, 1);
    let mut leader = Leader::elect(leader.log);
    leases.iter().for_each(|lease| leader.announce(*lease));
    leader.transcript();
    leader.advance(250);
    assert_eq!(leader.transcript(), ["hand 3 over to 1"]);

    leader.hand_over(&leases, 1);
    for lease in leases {
        assert!(leader.log.is_too_wide(leader.file));
        leader.release(lease, 1);
    }
    assert!(!leader.log.is_too_wide(leader.file));
    assert_eq!(leader.causes, [Some(HandOverCause::WidthLimits); 3]);
}

#[test]
fn a_lower_maximum_is_not_in_force_while_a_writer_may_still_need_a_grant() {
    let (mut leader, [_, _, lapsed]) = Leader::with_leases();
    leader.release(lapsed, 0);
    leader.set_width(1, 2);
    assert!(leader.log.needs_grant(lapsed) && leader.log.is_too_wide(leader.file));
    leader.set_width(1, 3);
    assert!(!leader.log.is_too_wide(leader.file));
}

#[test]
fn narrowing_waits_for_the_hand_over_that_is_under_way() {
    let (mut leader, [slow, _, _]) = Leader::with_leases();
    leader.hand_over(&[slow], 1);
    leader.set_width(1, 1);
    leader.advance(1000);
    assert_eq!(leader.transcript(), ["notify 0"]);
    assert_eq!(leader.release(slow, 1), []);
    leader.advance(250);
    assert_eq!(leader.transcript(), ["forgotten", "hand 2 over to 1"]);
    assert!(leader.log.current_leases(leader.file).all(|grant| grant.stage == Stage::Active));
}

#[test]
fn a_sweep_looks_at_only_so_many_wide_files_and_the_next_goes_on_from_there() {
    const FILES: usize = 3000;
    let mut log = Log::new(6, 3);
    log.create("/f");
    log.set_width("/", 2, 2).unwrap();
    for nth in 0..FILES {
        let file = log.create(&format!("/{nth}"));
        log.grant_after(LeaseId { file, version: Version(0) }).unwrap();
    }
    log.set_width("/", 1, 1).unwrap();
    let mut leader = Leader::elect(log);
    let mut narrowed = BTreeSet::new();
    for _ in 0..4 {
        leader.advance(250);
        leader.transcript();
        let files = Vec::from_iter(leader.actions.iter().filter_map(|action| match action {
            Action::Propose(Command::HandOver { file, .. }) => Some(*file),
            _ => None,
        }));
        assert!(files.len() < FILES / 2, "{} files at once", files.len());
        narrowed.extend(files);
    }
    assert_eq!(narrowed.len(), FILES);
}
