//! Which resends a primary stores (S9), as transcripts. The lease starts at offset 1,000.

use std::time::Duration;

use protocol::Offset;
use protocol::messages::heartbeat::{Marks, Phase, Resends};
use tallyfs_replication::Config;

use crate::cluster::{Cluster, NOTHING, P};

const WINDOW: Resends = Resends::Window { floor: Offset(500), is_closing: false };
const FIRST_WRITE: [&str; 2] = ["P sends 100 bytes", "P writes 0..100 of chunk 1"];

fn refusal(name: &str) -> [String; 1] {
    [format!("P answers {name} with AskLeader(Added)")]
}

fn marks(offsets: Option<(u64, u64)>, is_closed: bool) -> Option<Marks> {
    Some(Marks { offsets: offsets.map(|(start, end)| Offset(start)..Offset(end)), is_closed })
}

#[test]
fn s9_a_lease_with_no_window_takes_only_the_resends_whose_bounds_are_within_it() {
    let mut it = Cluster::storing(Resends::Refused, Config::default());
    assert_eq!(it.resend("a", 0, 999), refusal("a"));
    assert_eq!(it.append("a", 1), ["P answers a with OutOfOrder"]);
    assert_eq!(it.resend("a", 0, 1000), FIRST_WRITE);
    assert_eq!(it.replicate(), ["P acknowledges a at 1000"]);
    assert_eq!(it.marks(), None);
}

#[test]
fn s9_a_window_takes_no_resend_whose_bound_is_below_its_floor() {
    let mut it = Cluster::storing(WINDOW, Config::default());
    assert_eq!(it.resend("a", 0, 499), refusal("a"));
    assert_eq!(it.resend("b", 0, 1000), FIRST_WRITE);
    assert_eq!(it.marks(), marks(None, false));
    assert_eq!([it.resend("c", 0, 500), it.append("d", 0), it.resend("e", 0, 999)], [NOTHING; 3]);
    assert_eq!(it.marks(), marks(Some((1100, 1400)), false));
}

#[test]
fn s9_a_window_closes_ten_seconds_after_the_earlier_leases_are_final_and_still_answers_repeats() {
    let mut it = Cluster::storing(WINDOW, Config::default());
    it.wait(Duration::from_secs(30));
    it.resends = Resends::Window { floor: Offset(500), is_closing: true };
    it.heartbeat_reply(P, 2, Some(Phase::Active));
    it.wait(Duration::from_secs(9));
    it.heartbeat_reply(P, 3, Some(Phase::Active));
    assert_eq!(it.resend("a", 0, 500), FIRST_WRITE);
    it.replicate();
    it.wait(Duration::from_secs(1));
    assert_eq!(it.resend("b", 0, 500), refusal("b"));
    assert_eq!(it.resend("a", 0, 500), ["P acknowledges a at 1000"]);
    assert_eq!(it.marks(), marks(Some((1000, 1100)), true));
}

#[test]
fn s9_a_hand_over_closes_the_window() {
    let mut it = Cluster::storing(WINDOW, Config::default());
    it.heartbeat_reply(P, 2, Some(Phase::HandOver));
    assert_eq!(it.marks(), marks(None, true));
}

#[test]
fn s9_a_window_takes_only_so_many_frames_from_each_token_and_in_all() {
    let config = Config { marked_frames: 3, marked_frames_per_token: 2, ..Config::default() };
    let mut it = Cluster::storing(WINDOW, config);
    assert_eq!(it.resend("a1", 0, 500), FIRST_WRITE);
    assert_eq!(it.resend("b1", 0, 500), NOTHING);
    assert_eq!(it.resend("c1", 0, 500), refusal("c1"));
    assert_eq!(it.resend("d2", 0, 500), NOTHING);
    assert_eq!(it.resend("e3", 0, 500), refusal("e3"));
    assert_eq!(it.append("f", 0), NOTHING);
}

#[test]
fn s23_a_sender_that_another_has_overtaken_is_sent_to_the_leader() {
    let mut it = Cluster::storing(WINDOW, Config::default());
    assert_eq!(it.resend("a", 1, 1000), FIRST_WRITE);
    assert_eq!(it.resend("a", 0, 500), refusal("a"));
}

#[test]
fn a_lease_from_below_level_3_takes_any_resend() {
    let mut it = Cluster::storing(Resends::Any, Config::default());
    assert_eq!(it.resend("a", 0, 0), FIRST_WRITE);
    assert_eq!(it.marks(), None);
}
