use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use proptest::prelude::*;
use protocol::frame::{Header, Kind};
use protocol::messages::data::MAX_OUTSTANDING_RECORDS;
use protocol::messages::layout::LeaseOffer;
use protocol::{
    ChunkIndex, ChunkSize, DiskId, FileId, Incarnation, Lease, LeaseId, Offset, ReplicaSlot, Version,
    WriterId,
};
use runtime::Instant;

use super::framing::Frame;
use super::offers::OfferPicker;
use super::route::{Failure, Route};
use super::writer::{Deadline, KnownCommitMark, Outcome, Reply, RequestId, Writer};
use crate::Config;

fn at(milliseconds: u64) -> Instant {
    Instant::BOOT + Duration::from_millis(milliseconds)
}

/// A writer under test. Each record's deadline, in milliseconds, is its sequence number.
struct Harness {
    writer: Writer<u64>,
    config: Config,
    outcomes: Vec<(u64, Outcome)>,
}

#[derive(Clone, Debug)]
struct Sent {
    request_id: RequestId,
    oldest: u64,
    headers: Vec<Header>,
}

impl Sent {
    fn records(&self) -> Vec<(u64, Kind)> {
        self.headers.iter().map(|header| (header.sequence.0, header.kind)).collect()
    }
}

impl Harness {
    fn new(config: Config) -> Self {
        Self { writer: Writer::new(WriterId(1), protocol::ChunkSize::DEFAULT), config, outcomes: Vec::new() }
    }

    fn push(&mut self, count: u64) {
        for _ in 0..count {
            let sequence = self.writer.outstanding().end;
            self.writer.push(
                Frame::new(None, Bytes::from_static(b"data")),
                Deadline::At(at(sequence)),
                sequence,
            );
        }
    }

    fn send_with(&mut self, mark: KnownCommitMark) -> Option<Sent> {
        let batch = self.writer.poll_batch(mark, &self.config)?;
        let headers = batch.frames().map(|(header, _)| header).collect();
        Some(Sent { request_id: batch.request_id, oldest: batch.oldest_outstanding.0, headers })
    }

    fn send(&mut self, mark: u64) -> Option<Sent> {
        self.send_with(KnownCommitMark { offset: Offset(mark), is_fresh: true })
    }

    fn push_and_send(&mut self, count: u64, mark: u64) -> Sent {
        self.push(count);
        self.send(mark).unwrap()
    }

    fn reply(&mut self, sent: &Sent, reply: Reply) {
        self.writer
            .handle_reply(sent.request_id, reply, |record, outcome| self.outcomes.push((record, outcome)));
    }

    fn has_failure(&self) -> bool {
        self.outcomes.iter().any(|(_, outcome)| !matches!(outcome, Outcome::Acknowledged(_)))
    }

    fn give_up_through(&mut self, sequence: u64) {
        self.writer
            .give_up(|due| due <= at(sequence), |record, outcome| self.outcomes.push((record, outcome)));
    }
}

fn stored(offsets: &[u64]) -> Reply {
    Reply::Stored(offsets.iter().copied().map(receipt_at).collect())
}

fn receipt_at(offset: u64) -> super::Receipt {
    super::Receipt { offset: Offset(offset), ..Default::default() }
}

fn resent(look_back_to: u64) -> Kind {
    Kind::Resent { look_back_to: Offset(look_back_to) }
}

#[test]
fn a_writer_that_has_given_up_asks_nothing_when_its_resend_is_refused() {
    let mut harness = Harness::new(Config::default());
    let sent = harness.push_and_send(1, 0);
    harness.give_up_through(0);
    harness.reply(&sent, Reply::AskLeader);
    assert!(!harness.writer.begin_asking() && !harness.writer.is_late());
}

#[test]
fn records_gather_only_while_earlier_requests_are_unanswered() {
    let mut harness = Harness::new(Config { eager_requests: 2, ..Config::default() });
    let first = harness.push_and_send(1, 0);
    harness.push_and_send(1, 0);
    harness.push(3);
    assert!(harness.send(0).is_none());
    harness.reply(&first, stored(&[0]));
    assert_eq!(harness.send(0).unwrap().headers.len(), 3);
}

#[test]
fn a_resent_record_carries_the_mark_of_its_first_send() {
    let mut harness = Harness::new(Config::default());
    harness.push_and_send(1, 100);
    harness.push_and_send(1, 200);
    harness.writer.resend_outstanding();
    let again = harness.push_and_send(1, 900);
    assert_eq!(again.records(), [(0, resent(100)), (1, resent(200)), (2, Kind::Record)]);
    harness.writer.resend_outstanding();
    assert_eq!(harness.send(5000).unwrap().records(), [(0, resent(100)), (1, resent(200)), (2, resent(900))]);
}

#[test]
fn a_stale_mark_is_refreshed_by_one_empty_request() {
    let (mut harness, stale) =
        (Harness::new(Config::default()), KnownCommitMark { offset: Offset(0), is_fresh: false });
    harness.push(1);
    let empty_request = harness.send_with(stale).unwrap();
    assert!(empty_request.headers.is_empty() && harness.send_with(stale).is_none());
    harness.reply(&empty_request, stored(&[]));
    assert_eq!(harness.send(700).unwrap().records(), [(0, Kind::Record)]);
}

#[test]
fn a_hand_over_duplicates_nothing_though_its_refusal_overtakes_an_acknowledgement() {
    let mut harness = Harness::new(Config::default());
    let (taken, late) = (harness.push_and_send(1, 0), harness.push_and_send(1, 0));
    harness.reply(&late, Reply::Refused);
    assert!(harness.send(0).is_none());
    harness.reply(&taken, stored(&[40]));
    assert_eq!(harness.outcomes, [(0, Outcome::Acknowledged(receipt_at(40)))]);
    assert_eq!(harness.send(0).unwrap().records(), [(1, Kind::Record)]);
}

#[test]
fn a_record_needs_a_look_back_only_from_its_first_send_that_was_not_refused() {
    let mut harness = Harness::new(Config::default());
    let refused = harness.push_and_send(1, 100);
    harness.reply(&refused, Reply::Refused);
    for (mark, kind, reply) in [(200, Kind::Record, Reply::InDoubt), (300, resent(200), Reply::Refused)] {
        let sent = harness.send(mark).unwrap();
        assert_eq!(sent.records(), [(0, kind)]);
        harness.reply(&sent, reply);
    }
    assert_eq!(harness.send(400).unwrap().records(), [(0, resent(200))]);
}

#[test]
fn a_record_is_refused_only_if_every_send_of_it_was() {
    let mut harness = Harness::new(Config::default());
    let (lost, refused) = (harness.push_and_send(1, 0), harness.push_and_send(1, 0));
    harness.reply(&lost, Reply::InDoubt);
    harness.reply(&refused, Reply::Refused);
    let again = harness.send(0).unwrap();
    harness.reply(&again, Reply::Refused);
    harness.push(1);
    harness.give_up_through(2);
    assert_eq!(harness.outcomes, [(0, Outcome::Unknown), (1, Outcome::Refused), (2, Outcome::Refused)]);
}

#[test]
fn the_records_behind_one_that_times_out_fail_with_it() {
    let mut harness = Harness::new(Config::default());
    harness.push_and_send(2, 0);
    harness.push(1);
    harness.give_up_through(0);
    assert_eq!(harness.outcomes, [(0, Outcome::Unknown), (1, Outcome::Unknown), (2, Outcome::Refused)]);
    harness.writer.resend_outstanding();
    assert!(harness.send(0).is_none());
}

#[test]
fn a_writer_stays_within_what_a_primary_remembers() {
    let mut harness = Harness::new(Config::default());
    harness.push(MAX_OUTSTANDING_RECORDS + 5);
    let sent: usize = std::iter::from_fn(|| harness.send(0)).map(|sent| sent.headers.len()).sum();
    assert_eq!(sent as u64, MAX_OUTSTANDING_RECORDS);
}

fn offer(version: u32, first: u32) -> LeaseOffer {
    let replica = ReplicaSlot { addr: "a:1".into(), disk: DiskId(1), incarnation: Incarnation(1) };
    let lease = Lease {
        id: LeaseId { file: FileId(1), version: Version(version) },
        replicas: [replica.clone(), replica.clone(), replica],
        first: ChunkIndex(first),
        unrecorded: ChunkIndex(first),
        limit: ChunkIndex(first + 100),
    };
    LeaseOffer { lease, past_was_fenced: false, weight: 1, is_exclusive: true, outlasts_resends: true.into() }
}

#[test]
fn a_route_only_moves_forward() {
    let config = Config::default();
    let mut route = Route::new(Some(offer(3, 7)), ChunkSize::try_from(1000).unwrap(), at(0));
    assert!(!route.handle_offers(vec![offer(3, 7), offer(1, 0)]));
    let (lease, mark) = route.poll_lease(at(0), &config).unwrap();
    assert_eq!((lease.id.version, mark.offset), (Version(3), Offset(7000)));

    assert!(route.handle_offers(vec![offer(1, 0), offer(4, 9)]));
    assert_eq!(route.successors().unwrap().offers, [offer(4, 9)]);
    assert!(route.poll_lease(at(0), &config).is_none() && !route.takes_new_writers());
}

proptest! {
    #[test]
    fn offers_are_picked_in_proportion_to_their_weights(start: u64) {
        let counts = |weights: [u32; 3]| {
            let offers = [0, 1, 2].map(|n| LeaseOffer { weight: weights[n as usize], ..offer(n, 0) });
            let (mut picker, mut counts) = (OfferPicker::new(start), [0u32; 3]);
            (0..60).for_each(|_| counts[picker.pick(&offers).lease.id.version.0 as usize] += 1);
            counts
        };
        let cases = [([1, 2, 3], [10, 20, 30]), ([0; 3], [20; 3]), ([u32::MAX; 3], [20; 3])];
        for (weights, expected) in cases {
            prop_assert!(counts(weights).iter().zip(expected).all(|(count, fair)| count.abs_diff(fair) <= 3));
        }
        prop_assert_eq!(counts([0, 5, 0]), [0, 60, 0]);
    }
}

#[test]
fn a_silent_primary_is_checked_in_stages_and_still_sent_to() {
    let (route, config) = (Route::new(Some(offer(1, 0)), ChunkSize::DEFAULT, at(0)), Config::default());
    let stage =
        |now| (route.stall_checks(now, &config).await_lease, route.stall_checks(now, &config).check_primary);
    assert_eq!([at(99), at(100), at(1000)].map(stage), [(false, false), (true, false), (true, true)]);
    assert!(route.poll_lease(at(1000), &config).is_some());
}

#[test]
fn a_failed_lease_is_tried_again_without_the_coordinator() {
    let (mut route, config) = (Route::new(Some(offer(1, 0)), ChunkSize::DEFAULT, at(0)), Config::default());
    assert!(
        route.handle_failure(Failure::Refused, at(1), &config)
            && !route.handle_failure(Failure::Refused, at(2), &config)
    );
    assert!(route.poll_lease(at(2), &config).is_none());
    let (_, mark) = route.poll_lease(route.stall_checks(at(2), &config).next_check, &config).unwrap();
    assert!(!mark.is_fresh);
}

/// The primaries of a file, as S8 describes them, with a record at each offset.
#[derive(Default)]
struct Primaries {
    file: Vec<Header>,
    oldest: u64,
    taken: BTreeMap<u64, u64>,
}

impl Primaries {
    fn take(&mut self, sent: &Sent) -> Reply {
        self.oldest = self.oldest.max(sent.oldest);
        let next = self.taken.keys().last().map_or(0, |last| last + 1).max(self.oldest);
        if !(self.oldest..=next).contains(&sent.headers[0].sequence.0) {
            return Reply::Refused;
        }
        let offsets = sent.headers.iter().map(|header| {
            receipt_at(*self.taken.entry(header.sequence.0).or_insert_with(|| {
                self.file.push(*header);
                self.file.len() as u64 - 1
            }))
        });
        Reply::Stored(offsets.collect())
    }
}

proptest! {
    // A writer gives up at most once, so it takes this many cases to try a thousand moments for that.
    #![proptest_config(ProptestConfig::with_cases(2048))]

    /// Requests and replies are delayed, reordered and lost, leases change, and records are given up on, early or late.
    #[test]
    fn outcomes_are_honest_and_order_holds(
        steps in prop::collection::vec((0..12u8, 0..64usize), 0..300),
        give_up_below in prop::sample::select(&[1, 4, 20][..]),
    ) {
        let mut harness = Harness::new(Config { eager_requests: 3, batch_bytes: 100, ..Config::default() });
        let mut primaries = Primaries::default();
        // A request whose connection was lost can still arrive, and its reply goes nowhere.
        let (mut requests, mut replies) = (Vec::<(Sent, bool)>::new(), Vec::<(Sent, Reply)>::new());
        let fault_free = [(2, 0), (4, 0), (6, 0)].into_iter().cycle().take(3000);
        for (step, pick) in steps.into_iter().chain(fault_free) {
            match step {
                0 | 1 if !harness.has_failure() => harness.push(1),
                2 | 3 => requests.extend(harness.send(primaries.file.len() as u64).map(|sent| (sent, true))),
                4 | 5 if !requests.is_empty() => {
                    let (sent, heard) = requests.remove(if step == 4 { 0 } else { pick % requests.len() });
                    let reply = primaries.take(&sent);
                    replies.extend(heard.then_some((sent, reply)));
                }
                6 | 7 if !replies.is_empty() => {
                    let (sent, reply) = replies.remove(pick % replies.len());
                    harness.reply(&sent, if step == 7 && pick < 20 { Reply::InDoubt } else { reply });
                }
                8 if pick < 20 => for (sent, heard) in &mut requests {
                    if std::mem::take(heard) {
                        harness.reply(sent, Reply::InDoubt);
                    }
                },
                9 if pick < 20 => {
                    requests.clear();
                    primaries = Primaries { file: primaries.file, ..Primaries::default() };
                    harness.writer.resend_outstanding();
                }
                10 if pick < give_up_below => harness.give_up_through(harness.writer.outstanding().start),
                _ => {}
            }
        }

        prop_assert!(harness.writer.outstanding().is_empty() && harness.writer.wire_bytes() == 0);
        let mut first_copies = BTreeMap::new();
        for (offset, header) in (0..).zip(&primaries.file) {
            let first = *first_copies.entry(header.sequence.0).or_insert(offset);
            match header.kind {
                Kind::Resent { look_back_to } => prop_assert!(look_back_to.0 <= first),
                _ => prop_assert_eq!(first, offset),
            }
        }
        prop_assert!(first_copies.values().is_sorted());
        prop_assert!(first_copies.keys().copied().eq(0..first_copies.len() as u64), "the file has a gap");
        let mut acknowledged = Vec::new();
        for (index, (sequence, outcome)) in (0..).zip(harness.outcomes) {
            prop_assert_eq!(sequence, index);
            match outcome {
                Outcome::Acknowledged(super::Receipt { offset, .. }) => {
                    prop_assert_eq!(primaries.file[offset.0 as usize].sequence.0, sequence);
                    acknowledged.push(offset);
                }
                Outcome::Refused => prop_assert!(!first_copies.contains_key(&sequence)),
                Outcome::Unknown => {}
            }
        }
        prop_assert!(acknowledged.is_sorted());
    }
}
