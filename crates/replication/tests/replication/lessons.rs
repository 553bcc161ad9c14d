//! The rules of docs/protocol.md, each as a transcript of what three shards do.

use std::task::Poll::{Pending, Ready};
use std::time::Duration;

use protocol::messages::heartbeat::Phase;
use protocol::{LogIndex, Refusal};

use crate::cluster::{Cluster, LEASE, LEASE_DURATION, NOTHING, P, S1, S2, TICK};

#[test]
fn s5_an_append_is_acknowledged_by_the_third_sync_and_no_sooner() {
    let mut it = Cluster::new();
    assert_eq!(it.append("a", 0), ["P sends 100 bytes", "P writes 0..100 of chunk 0"]);
    assert_eq!(it.deliver(S1), ["S1 writes 0..100 of chunk 0"]);
    assert_eq!(it.deliver(S2), ["S2 writes 0..100 of chunk 0"]);
    assert_eq!(it.sync(P), NOTHING);
    assert_eq!(it.sync(S2), ["S2 answers Ok(())"]);
    assert_eq!(it.sync(S1), ["S1 answers Ok(())", "P acknowledges a at 0"]);
}

#[test]
fn small_records_share_the_next_batch_while_one_is_in_flight() {
    let mut it = Cluster::new();
    it.append("a", 0);
    assert_eq!([it.append("b", 0), it.append("c", 0)], [NOTHING; 2]);
    assert_eq!(
        it.replicate(),
        ["P acknowledges a at 0", "P sends 200 bytes", "P writes 100..300 of chunk 0"]
    );
    assert_eq!(it.replicate(), ["P acknowledges b at 100", "P acknowledges c at 200"]);
}

#[test]
fn s3_a_primary_whose_lease_has_run_out_takes_nothing_until_it_is_renewed() {
    let mut it = Cluster::new();
    it.wait(LEASE_DURATION);
    assert_eq!(it.append("a", 0), ["P answers a with NoLease"]);
    it.heartbeat_reply(P, 1, Some(Phase::Active));
    assert_eq!(it.append("a", 0), ["P sends 100 bytes", "P writes 0..100 of chunk 0"]);
}

#[test]
fn s3_stays_renew_a_live_lease_and_revive_no_other() {
    let mut it = Cluster::new();
    it.wait(LEASE_DURATION / 2);
    it.shards[P].handle_stays(it.now + LEASE_DURATION, it.now);
    it.wait(LEASE_DURATION / 2);
    assert_eq!(it.append("a", 0), ["P sends 100 bytes", "P writes 0..100 of chunk 0"]);
    it.replicate();
    it.wait(LEASE_DURATION / 2);
    it.shards[P].handle_stays(it.now + LEASE_DURATION, it.now);
    assert_eq!(it.append("a", 1), ["P answers a with NoLease"]);
}

#[test]
fn s4_a_replica_takes_a_batch_only_at_its_next_offset() {
    let mut it = Cluster::new();
    it.append_sized("a", 0, 600);
    it.append_sized("b", 0, 600);
    it.network[S1].pop_front();
    assert_eq!(
        it.deliver(S1),
        [
            "S1 answers Err(OutOfOrder)",
            "P answers a with InDoubt",
            "P answers b with InDoubt",
            "P reports S1"
        ]
    );
}

#[test]
fn s4_fencing_any_one_replica_stops_the_primary() {
    let mut it = Cluster::new();
    it.fence(S2, 2);
    it.append("a", 0);
    assert_eq!(it.deliver(S2), ["S2 answers Err(NoLease)", "P answers a with InDoubt", "P reports S2"]);
    assert_eq!(it.append("b", 0), ["P answers b with NoLease"]);
}

#[test]
fn s6_nothing_after_a_failed_sync_counts_as_synced() {
    let mut it = Cluster::new();
    it.append_sized("a", 0, 600);
    it.append_sized("b", 0, 600);
    assert_eq!(it.fail_sync(P), ["P answers a with InDoubt", "P answers b with InDoubt", "P reports P"]);
    assert_eq!(it.sync(P), NOTHING);
    assert_eq!(it.report(P), Some(vec![]));
}

#[test]
fn s7_a_record_that_does_not_fit_goes_after_a_pad() {
    let mut it = Cluster::new();
    it.append_sized("a", 0, 600);
    it.replicate();
    assert_eq!(it.append_sized("b", 0, 600), ["P sends 48 bytes", "P writes 600..648 of chunk 0"]);
    assert_eq!(it.replicate(), ["P sends 600 bytes", "P writes 0..600 of chunk 1"]);
    assert_eq!(it.replicate(), ["P acknowledges b at 1000"]);
}

#[test]
fn s8_a_repeat_is_answered_with_its_first_offset_once_that_is_committed() {
    let mut it = Cluster::new();
    it.append("a", 0);
    assert_eq!(it.append("a again", 0), NOTHING);
    assert_eq!(it.replicate(), ["P acknowledges a at 0", "P acknowledges a again at 0"]);
    assert_eq!(it.append("a once more", 0), ["P acknowledges a once more at 0"]);
    assert_eq!(it.append("a's third record", 2), ["P answers a's third record with OutOfOrder"]);
}

#[test]
fn s10_a_replica_finishes_its_syncs_before_it_reports_since_they_can_still_commit() {
    let mut it = Cluster::new();
    it.append("a", 0);
    let _ = (it.deliver(S1), it.deliver(S2), it.sync(P), it.sync(S2));
    it.fence(S1, 2);
    assert_eq!(it.report(S1), None);
    assert_eq!(it.sync(S1), ["S1 answers Ok(())", "P acknowledges a at 0"]);
    assert_eq!(it.report(S1), Some(vec![100]));
}

#[test]
fn s10_a_sync_that_was_given_up_on_is_never_acknowledged() {
    let mut it = Cluster::new();
    it.append("a", 0);
    let _ = (it.deliver(S1), it.deliver(S2), it.sync(P), it.sync(S2));
    it.fence(S1, 2);
    it.shards[S1].handle_hang(LEASE);
    assert_eq!(it.report(S1), Some(vec![]));
    assert_eq!(it.sync(S1), ["S1 answers Err(NoLease)", "P answers a with InDoubt", "P reports S1"]);
}

#[test]
fn s10_a_fence_that_overtakes_its_lease_still_holds() {
    let mut it = Cluster::before_any_heartbeat();
    assert_eq!(it.shards[P].handle_fence(LEASE, LogIndex(2)), Ok(false));
    it.heartbeat_reply(P, 1, Some(Phase::Active));
    assert_eq!(it.append("a", 0), ["P answers a with NoLease"]);
}

#[test]
fn s10_a_replica_keeps_its_report_until_the_seal_and_never_says_nothing_after_it() {
    let mut it = Cluster::new();
    it.append("a", 0);
    it.replicate();
    it.wait(2 * LEASE_DURATION);
    it.fence(P, 2);
    assert_eq!(it.report(P), Some(vec![100]));

    it.heartbeat_reply(P, 3, None);
    it.heartbeat_reply(P, 1, Some(Phase::Active));
    assert_eq!(it.shards[P].handle_fence(LEASE, LogIndex(2)), Err(Refusal::NoLease));
}

#[test]
fn s15_one_round_serves_all_the_reads_that_arrived_before_it_and_no_other() {
    let mut it = Cluster::new();
    let early = [it.begin_read(), it.begin_read()];
    assert_eq!(early.map(|read| it.read(read, None)), [Pending, Pending]);
    assert_eq!(it.poll(), ["P asks for confirmation"]);
    let late = it.begin_read();
    assert_eq!((it.read(late, None), it.confirm(S1), it.read(early[0], None)), (Pending, vec![], Pending));

    assert_eq!(it.confirm(S2), ["P asks for confirmation"]);
    assert_eq!(early.map(|read| it.read(read, None)), [Ready(Ok(0)), Ready(Ok(0))]);
    assert_eq!(it.read(late, None), Pending);
}

#[test]
fn s15_a_deposed_primary_gives_no_end_of_file() {
    let mut it = Cluster::new();
    it.fence(S2, 2);
    let read = it.begin_read();
    let _ = (it.read(read, None), it.poll(), it.confirm(S1), it.confirm(S2));
    assert_eq!(it.read(read, None), Pending);
}

#[test]
fn s15_a_round_is_worth_nothing_once_the_lease_has_run_out() {
    let mut it = Cluster::new();
    let read = it.begin_read();
    let _ = (it.read(read, None), it.poll(), it.confirm(S1), it.confirm(S2));
    it.wait(LEASE_DURATION);
    assert_eq!(it.read(read, None), Ready(Err(Refusal::NoLease)));
}

#[test]
fn s15_a_tailing_read_is_answered_by_the_commit_itself() {
    let mut it = Cluster::new();
    let read = it.begin_read();
    assert_eq!((it.read(read, Some(0)), it.poll()), (Pending, vec![]));
    it.append("a", 0);
    assert_eq!(it.read(read, Some(0)), Pending);
    assert_eq!(it.replicate(), ["P acknowledges a at 0"]);
    assert_eq!(it.read(read, Some(0)), Ready(Ok(100)));
}

#[test]
fn w9_a_hand_over_closes_the_lease_at_once_and_releases_it_when_it_has_drained() {
    let mut it = Cluster::new();
    let read = it.begin_read();
    it.append("a", 0);
    assert_eq!(
        it.heartbeat_reply(P, 2, Some(Phase::HandOver)),
        ["P closes the lease before chunk 1", "P sends 48 bytes", "P writes 100..148 of chunk 0"]
    );
    assert_eq!(it.append("b", 0), ["P answers b with NoLease"]);
    assert_eq!(it.replicate(), ["P acknowledges a at 0"]);
    // The read has had its round, but a successor may have acknowledged more.
    assert_eq!(it.read(read, None), Ready(Err(Refusal::NoLease)));
    assert_eq!(it.replicate(), ["P releases the lease at 1000, idle: false"]);
}

#[test]
fn a_lease_that_is_not_used_is_given_back() {
    let mut it = Cluster::new();
    assert_eq!(it.wait(Duration::from_secs(59)), NOTHING);
    assert_eq!(it.wait(Duration::from_secs(1)), ["P releases the lease at 0, idle: true"]);
}

#[test]
fn a_silent_disk_is_suspected_only_while_another_is_getting_on() {
    let mut it = Cluster::new();
    it.append("a", 0);
    assert_eq!(it.wait(TICK), NOTHING);
    let _ = (it.sync(P), it.deliver(S1), it.sync(S1));
    assert_eq!(it.wait(TICK), ["P suspects S2"]);
}
