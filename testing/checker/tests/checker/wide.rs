//! The rules on a wide file. Each test has a history that is right, and spoils it in one way.
//!
//! ```text
//! chunk    0             1       2       3       4       5
//! lease    exclusive     A       B       C       D       exclusive
//! time     exclusive ─┬─ A ──────────────┬─ D ── exclusive
//!                     └─ B ────── C ─────┘
//! ```

use std::collections::BTreeSet;
use std::fmt::Arguments;

use protocol::messages::width::Bucket;
use protocol::{ChunkIndex, ChunkSize, ConcurrentLease, FileId, Offset, Version, WriterId};
use tallyfs_checker::Anomaly::{self, *};
use tallyfs_checker::{
    AppendId, Checker, Delivery, History, Payload, Read, ReadCheck, ReadStart, Time, WriterHistory,
};

const BYTES: u32 = 100;
const X: u32 = 0;
const Y: u32 = 1;
/// A writer, the second at which it sent a record, and the chunk that took it. Acknowledgements take half a second.
type Append = (u32, u32, u32);
/// A record is named by the second at which it was sent.
const APPENDS: [Append; 9] =
    [(X, 0, 0), (Y, 1, 2), (X, 2, 1), (Y, 3, 2), (Y, 4, 3), (X, 5, 1), (X, 6, 4), (Y, 7, 4), (X, 8, 5)];
const BY_TIME: [u32; 9] = [0, 1, 2, 3, 4, 5, 6, 7, 8];
const BY_OFFSET: [u32; 9] = [0, 2, 5, 1, 3, 4, 6, 7, 8];
const IN_OFFSET_ORDER: Read = Read { in_offset_order: true, ..Read::FINAL };

fn lease(version: u32, chunks: std::ops::Range<u32>, overlaps: &[u32]) -> ConcurrentLease {
    ConcurrentLease {
        version: Version(version),
        chunks: ChunkIndex(chunks.start)..ChunkIndex(chunks.end),
        overlaps: overlaps.iter().copied().map(Version).collect(),
    }
}

fn leases() -> [ConcurrentLease; 4] {
    [lease(1, 1..2, &[]), lease(2, 2..3, &[1]), lease(3, 3..4, &[1]), lease(4, 4..5, &[])]
}

struct File {
    checker: Checker,
    /// By the second at which the record was sent.
    deliveries: Vec<Delivery>,
}

impl File {
    fn new(appends: &[Append], leases: &[ConcurrentLease], unacked: &[u32]) -> Self {
        let mut history = History::new(FileId(7));
        history.writers.extend([X, Y].map(|writer| WriterHistory::new(WriterId(writer.into()))));
        leases.iter().for_each(|lease| history.add_concurrent_lease(lease, ChunkSize::DEFAULT));
        let append = |&(writer, second, chunk): &Append| {
            let id: AppendId = history.send(writer, BYTES, second.into());
            let offset = ChunkSize::DEFAULT.start_of(ChunkIndex(chunk)) + 1000 * u64::from(second);
            let at = Time::from(second) + 0.5;
            if !unacked.contains(&second) {
                history.acknowledge(id, offset, at);
            }
            Delivery { offset, bytes: BYTES, payload: Payload::Of(id), is_duplicate: false, at: Some(at) }
        };
        let deliveries = appends.iter().map(append).collect();
        Self { checker: Checker::new(history, 0.0), deliveries }
    }

    fn wide() -> Self {
        Self::new(&APPENDS, &leases(), &[])
    }

    fn check_appends(&self) -> Vec<Anomaly> {
        let mut found = BTreeSet::new();
        self.checker.check_appends(&mut |anomaly, _: Arguments<'_>| _ = found.insert(anomaly));
        found.into_iter().collect()
    }

    fn replay(&self, read: Read, records: &[u32], ends: bool) -> Vec<Anomaly> {
        let mut found = BTreeSet::new();
        let report = &mut |anomaly, _: Arguments<'_>| _ = found.insert(anomaly);
        let mut check = ReadCheck::new(&self.checker, read);
        records.iter().for_each(|&record| _ = check.deliver(&self.deliveries[record as usize], report));
        if ends {
            check.end(report);
        }
        found.into_iter().collect()
    }

    fn read(&self, read: Read, records: &[u32]) -> Vec<Anomaly> {
        self.replay(read, records, true)
    }

    fn follow(&self, read: Read, records: &[u32]) -> Vec<Anomaly> {
        self.replay(read, records, false)
    }
}

/// The usual appends, with one of them in another chunk.
fn moved(record: usize, chunk: u32) -> File {
    let mut appends = APPENDS;
    appends[record].2 = chunk;
    File::new(&appends, &leases(), &[])
}

#[test]
fn leases_that_overlap_may_be_written_and_read_side_by_side() {
    let file = File::wide();
    assert_eq!(file.check_appends(), []);
    assert_eq!(file.read(Read::FINAL, &BY_TIME), []);
    assert_eq!(file.read(Read::FINAL, &BY_OFFSET), []);
    assert_eq!(file.read(IN_OFFSET_ORDER, &BY_OFFSET), []);
}

#[test]
fn the_same_history_is_wrong_in_a_file_that_was_never_wide() {
    let file = File::new(&APPENDS, &[], &[]);
    assert_eq!(file.check_appends(), [TwoPrimaries]);
    assert_eq!(file.read(Read::FINAL, &BY_TIME), [Reordered, Skipped]);
}

#[test]
fn catches_a_lease_that_acknowledges_after_one_that_it_precedes() {
    let late = |chunk| {
        let mut appends = APPENDS.map(|(_, second, chunk)| (X, second, chunk)).to_vec();
        appends.retain(|append| append.2 != 1);
        appends.push((Y, 9, chunk));
        File::new(&appends, &leases(), &[]).check_appends()
    };
    (0..5).for_each(|chunk| assert_eq!(late(chunk), [TwoPrimaries], "chunk {chunk}"));
    assert_eq!(late(5), []);
    // B precedes C, though A overlaps both.
    assert_eq!(File::new(&[(X, 0, 3), (Y, 1, 2)], &leases(), &[]).check_appends(), [TwoPrimaries]);
    assert_eq!(File::new(&[(X, 0, 3), (Y, 1, 1)], &leases(), &[]).check_appends(), []);
}

#[test]
fn catches_leases_that_share_a_chunk() {
    let file = File::new(&[], &[lease(1, 1..3, &[]), lease(2, 2..4, &[1])], &[]);
    assert_eq!(file.check_appends(), [TwoPrimaries]);
}

#[test]
fn catches_a_writer_that_moves_to_a_lease_that_overlaps_its_own() {
    assert_eq!(moved(5, 3).check_appends(), [Reordered]);
    assert_eq!(moved(4, 1).check_appends(), [Reordered]);
}

#[test]
fn catches_a_bucket_that_is_in_two_leases_at_once() {
    let in_buckets = |keys: [u8; 2]| {
        let mut history = File::wide().checker.into_history();
        history
            .writers
            .iter_mut()
            .zip(keys)
            .for_each(|(writer, key)| writer.bucket = Some(Bucket::of(&[key])));
        File { checker: Checker::new(history, 0.0), deliveries: Vec::new() }.check_appends()
    };
    assert_eq!(in_buckets([0, 1]), []);
    assert_eq!(in_buckets([0, 0]), [Reordered]);
}

#[test]
fn catches_any_record_that_a_follower_misses() {
    for order in [BY_TIME, BY_OFFSET] {
        for missing in 0..8 {
            let rest: Vec<_> = order.into_iter().filter(|&record| record != missing).collect();
            assert_eq!(File::wide().follow(Read::FINAL, &rest), [Skipped], "{rest:?}");
        }
    }
}

#[test]
fn a_follower_may_be_behind_in_a_lease_until_it_begins_one_that_this_precedes() {
    let file = File::wide();
    assert_eq!(file.follow(Read::FINAL, &[0, 1, 3, 4]), []);
    assert_eq!(file.follow(Read::FINAL, &[0, 1, 4]), [Skipped]);
    assert_eq!(file.follow(Read::FINAL, &[0, 1, 3, 4, 6]), [Skipped]);

    let mut check = ReadCheck::new(&file.checker, Read::FINAL);
    for record in [0, 1, 3, 4] {
        check.deliver(&file.deliveries[record], &mut |_, what: Arguments<'_>| panic!("{what}"));
    }
    let owed = [2, 5, 6, 7, 8].map(|record| file.deliveries[record].offset);
    assert_eq!(check.remaining().map(|ack| ack.offset).collect::<Vec<Offset>>(), owed);
}

#[test]
fn catches_a_follower_that_repeats_or_reorders_a_writers_records() {
    let file = File::wide();
    assert_eq!(file.follow(Read::FINAL, &[0, 2, 1, 2]), [Repeated, Reordered]);
    assert_eq!(file.follow(Read::FINAL, &[0, 1, 4, 3]), [Reordered, Skipped]);
    assert_eq!(File::new(&APPENDS, &leases(), &[3]).follow(Read::FINAL, &[0, 1, 4, 3]), [Reordered]);
}

#[test]
fn a_reader_in_offset_order_passes_no_offset() {
    let file = File::wide();
    assert_eq!(file.follow(IN_OFFSET_ORDER, &[0, 2, 1]), [Skipped]);
    assert_eq!(File::new(&APPENDS, &leases(), &[5]).follow(IN_OFFSET_ORDER, &[0, 2, 1, 5]), [Reordered]);
}

#[test]
fn a_bounded_read_is_owed_what_each_lease_had_acknowledged_when_it_began() {
    let (file, read) = (File::wide(), Read { began: 4.9, ..Read::FINAL });
    assert_eq!(file.read(read, &[0, 2, 1, 3, 4]), []);
    assert_eq!(file.read(read, &[0, 1, 3, 4]), [FalseEnd]);
    assert_eq!(file.read(read, &[0, 2, 1, 3]), [FalseEnd]);
    assert_eq!(file.read(Read { began: 5.9, ..read }, &[0, 2, 1, 3, 4]), [FalseEnd]);
}

#[test]
fn a_follower_from_the_end_is_owed_new_records_in_lower_leases_too() {
    let read = Read { from: ReadStart::End { opened: 3.7 }, ..Read::FINAL };
    assert_eq!(File::wide().follow(read, &[4, 5, 6]), []);
    assert_eq!(File::wide().follow(read, &[4, 6]), [Skipped]);
}

#[test]
fn a_follower_of_the_last_records_is_owed_new_records_in_lower_leases_too() {
    let (file, read) = (File::wide(), Read { from: ReadStart::LastRecords, ..Read::FINAL });
    assert_eq!(file.follow(read, &[3, 4, 5, 6]), []);
    assert_eq!(file.follow(read, &[3, 2, 4, 5, 6]), []);
    assert_eq!(file.follow(read, &[3, 4, 6]), [Skipped]);
    assert_eq!(file.follow(read, &[3, 5, 6]), [Skipped]);
}

#[test]
fn a_provisional_record_of_a_forgotten_lease_passes_nothing() {
    let leases = [lease(1, 1..2, &[]), lease(3, 3..4, &[1])];
    let file = File::new(&[(Y, 0, 2), (Y, 1, 3), (X, 2, 1)], &leases, &[0]);
    assert_eq!(file.check_appends(), []);
    assert_eq!(file.read(Read::FINAL, &[0, 1, 2]), []);
}
