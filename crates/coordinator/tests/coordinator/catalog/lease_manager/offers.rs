//! What a writer that asks for a lease is offered, waits for, or is granted (W2).

use tallyfs_coordinator::lease::offers::{Decision, WaitingWriter};

use self::Answer::{Grant, Offer, Wait};
use super::*;

#[derive(Debug, PartialEq)]
enum Answer {
    Offer(Vec<LeaseId>),
    Wait,
    Grant,
}

impl Leader {
    fn poll(&self, writer: &mut WaitingWriter) -> Answer {
        match writer.poll(&self.log, &self.manager, self.now) {
            Decision::Offer(grants) => Offer(grants.iter().map(|grant| grant.lease.id).collect()),
            Decision::Wait(_) => Wait,
            Decision::Grant => Grant,
        }
    }

    fn ask(&self, past: LeaseId) -> Answer {
        self.poll(&mut WaitingWriter::new(past, 0))
    }

    fn ask_as_new_writer(&self) -> Answer {
        self.ask(LeaseId { file: self.file, version: Version(0) })
    }
}

#[test]
fn the_first_writers_wait_for_all_the_leases_that_a_file_starts_with() {
    let mut leader = Leader::new();
    leader.set_width(2, 64);
    assert_eq!(leader.ask_as_new_writer(), Grant);
    let leases = leader.grant(Version(0), 2);
    for lease in &leases {
        assert_eq!(leader.ask_as_new_writer(), Wait);
        leader.announce(*lease);
    }
    assert_eq!(leader.ask_as_new_writer(), Offer(leases));
}

#[test]
fn a_late_successor_holds_up_only_the_writers_that_pick_it_and_gets_those() {
    let (mut leader, [split]) = Leader::with_leases();
    let mut writers = [0, 1, 2].map(|draw| WaitingWriter::new(split, draw));
    let mut poll_all = |leader: &Leader| writers.each_mut().map(|writer| leader.poll(writer));
    leader.hand_over(&[split], 3);
    assert_eq!(poll_all(&leader), [Wait, Wait, Wait]);
    let [first, late, third] = leader.release(split, 3)[..] else { panic!() };
    [first, third].into_iter().for_each(|lease| leader.announce(lease));
    leader.advance(99);
    assert_eq!(poll_all(&leader), [Wait, Wait, Wait]);
    leader.advance(1);
    assert_eq!(poll_all(&leader), [Offer(vec![first, third]), Wait, Offer(vec![first, third])]);
    leader.announce(late);
    assert_eq!(poll_all(&leader)[1], Offer(vec![late]));
    assert_eq!(leader.ask(split), Offer(vec![first, late, third]));
}

#[test]
fn a_writer_whose_pick_fails_takes_a_sibling_without_waiting_for_the_seal() {
    let (mut leader, [split]) = Leader::with_leases();
    leader.hand_over(&[split], 2);
    let [failing, sibling] = leader.release(split, 2)[..] else { panic!() };
    leader.announce(sibling);
    leader.advance(100);
    let mut writer = WaitingWriter::new(split, 0);
    assert_eq!(leader.poll(&mut writer), Wait);
    leader.end(failing, Reason::LeaseUnacknowledged, Some(3));
    assert_eq!(leader.poll(&mut writer), Offer(vec![sibling]));
}

#[test]
fn each_lease_s_writers_go_to_its_own_successor_whatever_the_other_leases_are_doing() {
    let (mut leader, [first, second, stuck, steady]) = Leader::with_leases();
    leader.end(stuck, Reason::Requested, None);
    let after_first = leader.release(first, 1);
    let after_second = leader.release(second, 1);
    assert_eq!(leader.ask_as_new_writer(), Offer(vec![steady]));
    leader.announce(after_second[0]);
    assert_eq!(leader.ask(second), Offer(after_second.clone()));
    assert_eq!(leader.ask(first), Wait);
    leader.announce(after_first[0]);
    assert_eq!(leader.ask(first), Offer(after_first.clone()));
    assert_eq!([leader.ask(stuck), leader.ask(steady)], [Wait, Wait]);
    assert_eq!(leader.ask_as_new_writer(), Offer([vec![steady], after_first, after_second].concat()));
}

#[test]
fn a_writer_waits_a_moment_for_a_merge_partner_and_not_at_all_for_an_unrelated_hand_over() {
    let (mut leader, [quick, slow, lapsed]) = Leader::with_leases();
    leader.hand_over(&[quick, slow], 1);
    leader.release(quick, 1);
    leader.release(lapsed, 0);
    assert_eq!(leader.ask(lapsed), Grant);
    let mut writer = WaitingWriter::new(quick, 0);
    for (delay, expected) in [(0, Wait), (99, Wait), (1, Grant)] {
        leader.advance(delay);
        assert_eq!(leader.poll(&mut writer), expected);
    }
    let merged = leader.release(slow, 1);
    leader.announce(merged[0]);
    assert_eq!([leader.ask(quick), leader.ask(slow)], [Offer(merged.clone()), Offer(merged)]);
}

#[test]
fn a_stuck_seal_of_a_writer_s_only_lawful_lease_gets_it_a_grant_if_the_maximum_allows() {
    for (max, expected) in [(3, Grant), (2, Wait)] {
        let (mut leader, [past, _]) = Leader::with_leases();
        leader.set_width(1, max);
        let stuck = leader.release(past, 1)[0];
        leader.end(stuck, Reason::Requested, None);
        let mut writer = WaitingWriter::new(past, 0);
        assert_eq!(leader.poll(&mut writer), Wait);
        leader.advance(100);
        assert_eq!(leader.poll(&mut writer), expected);
    }
}

#[test]
fn no_past_that_a_client_makes_up_gets_more_grants_than_leases_have_ended() {
    let (mut leader, [_, skipped, lapsed]) = Leader::with_leases();
    let grant_all = |leader: &mut Leader| {
        let pasts =
            (0..40).chain([u32::MAX]).map(|version| LeaseId { file: lapsed.file, version: Version(version) });
        let is_granted =
            |past: &LeaseId| leader.ask(*past) == Grant && leader.grant(past.version, 1).len() == 1;
        pasts.rev().filter(is_granted).count()
    };
    assert_eq!(grant_all(&mut leader), 0);
    leader.release(lapsed, 0);
    assert_eq!(grant_all(&mut leader), 1);
    leader.end(skipped, Reason::Requested, None);
    leader.commit(Command::Skip(skipped));
    assert_eq!(grant_all(&mut leader), 1);
    // This raises the file's version above all its leases, and ends none.
    leader.release(skipped, 0);
    assert_eq!(grant_all(&mut leader), 0);
    assert_eq!(leader.log.width(leader.file), 3);
}

#[test]
fn a_made_up_past_waits_for_a_merge_like_the_true_one() {
    let (mut leader, [quick, slow]) = Leader::with_leases();
    leader.hand_over(&[quick, slow], 1);
    leader.release(quick, 1);
    let version = leader.log.file(leader.file).unwrap().version;
    assert_eq!(leader.ask(LeaseId { file: leader.file, version }), Wait);
}

#[test]
fn each_lease_of_a_merge_is_remembered_for_a_while_as_fenced_or_not() {
    let (mut leader, [fenced, released]) = Leader::with_leases();
    leader.hand_over(&[fenced, released], 1);
    leader.release(released, 1);
    leader.end(fenced, Reason::Requested, None);
    let were_fenced = |leader: &Leader| [fenced, released].map(|lease| leader.manager.was_fenced(lease));
    assert_eq!(were_fenced(&leader), [Some(true), Some(false)]);
    leader.release(fenced, 1);
    leader.advance(9_000);
    assert_eq!(were_fenced(&leader), [Some(true), Some(false)]);
    leader.advance(2_000);
    assert_eq!(were_fenced(&leader), [None, None]);
}

#[test]
fn a_closed_leases_writers_are_offered_its_successor_and_told_if_it_is_then_fenced() {
    let (mut leader, [closed]) = Leader::with_leases();
    let successors = leader.close(closed, 1);
    leader.announce(successors[0]);
    assert_eq!(
        (leader.ask(closed), leader.manager.was_fenced(closed)),
        (Offer(successors.clone()), Some(false))
    );
    leader.end(closed, Reason::Requested, None);
    assert_eq!((leader.ask(closed), leader.manager.was_fenced(closed)), (Offer(successors), Some(true)));
}
