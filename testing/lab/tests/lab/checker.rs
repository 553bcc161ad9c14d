//! Each test takes a history that is right, spoils it in one way, and sees the checker say so.

use std::collections::{BTreeMap, BTreeSet};

use load::Label;
use protocol::{ChunkIndex, ChunkSize, ConcurrentLease, FileId, LeaseId, Offset, Version, WriterId};
use tallyfs_lab::check::{self, Breach, Replica, ReplicaScan, ServerState, StoredFrame};
use tallyfs_lab::history::{Event, Found, HistoryFile, ReadMode, Seen};

const FILE: FileId = FileId(7);
const WRITER: WriterId = WriterId(1);
const BYTES: u32 = 952;

fn label(sequence: u32) -> Label {
    Label { producer: 0, sequence }
}

fn seen(sequence: u32, offset: u64) -> Seen {
    Seen { offset: Offset(offset), writer: WRITER, label: Some(label(sequence)), bytes: BYTES }
}

fn replica(server: usize, lease: u32, frames: &[(u32, u64)]) -> Replica {
    let frame =
        |&(sequence, offset): &(u32, u64)| StoredFrame { position: offset as u32, label: label(sequence) };
    Replica {
        server: format!("server{server}"),
        rack: format!("rack{server}"),
        handle: LeaseId { file: FILE, version: Version(lease) }.handle(ChunkIndex(0)),
        current: true,
        is_piece: false,
        tampered: false,
        state: ServerState::Here,
        frames: frames.iter().map(frame).collect(),
    }
}

/// One writer, whose record `n` is sent at `n` seconds and acknowledged half a second later.
struct Story {
    appends: Vec<(f64, Event)>,
    killed: bool,
    reads: Vec<(f64, Event)>,
    read_back: Vec<(Seen, bool)>,
    replicas: Vec<Replica>,
    skew_s: f64,
}

const IN_ORDER: [(u32, u64); 3] = [(0, 0), (1, 1000), (2, 2000)];

impl Story {
    fn new(acks: &[(u32, u64)]) -> Self {
        let mut frames = acks.to_vec();
        frames.sort_by_key(|frame| frame.1);
        let mut story = Self {
            appends: Vec::new(),
            killed: false,
            reads: Vec::new(),
            read_back: frames.iter().map(|&(sequence, offset)| (seen(sequence, offset), false)).collect(),
            replicas: (0..3).map(|server| replica(server, 1, &frames)).collect(),
            skew_s: 0.0,
        };
        for &(sequence, offset) in acks {
            story.send(sequence, Some(Event::Acked { label: label(sequence), offset: Offset(offset) }));
        }
        story
    }

    fn send(&mut self, sequence: u32, outcome: Option<Event>) {
        let (at, label) = (f64::from(sequence), label(sequence));
        self.appends.push((at, Event::Due { group: 0, label, bytes: BYTES, late_us: 0 }));
        self.appends.push((at, Event::Sent { label, writer: WRITER, file: FILE }));
        self.appends.extend(outcome.map(|outcome| (at + 0.5, outcome)));
    }

    fn read(mut self, at: f64, mode: ReadMode, records: &[Seen]) -> Self {
        self.reads.push((at, Event::Opened { read: 0, group: 0, file: FILE, mode, took_us: 0 }));
        self.reads.extend(records.iter().map(|&seen| (at, Event::Got { read: 0, seen, duplicate: false })));
        self.reads.extend((mode == ReadMode::Batch).then_some((at, Event::Ended { read: 0 })));
        self
    }

    fn breaches(self) -> Vec<Breach> {
        let opened = Event::Opened { read: 0, group: 0, file: FILE, mode: ReadMode::ReadBack, took_us: 0 };
        let frames = self.read_back.iter().map(|&(seen, duplicate)| Event::Got { read: 0, seen, duplicate });
        let read_back = [opened].into_iter().chain(frames).chain([Event::Ended { read: 0 }]);
        let mut history_files = [self.appends, self.reads, read_back.map(|event| (99.0, event)).collect()]
            .map(|events| HistoryFile::of(&events));
        history_files[0].killed = self.killed;
        let scan = ReplicaScan {
            trimmed_before: Default::default(),
            chunk_size: ChunkSize::DEFAULT,
            racks: 2,
            replicas: BTreeMap::from([((FILE, ChunkIndex(0)), self.replicas)]),
            lacking_in_time: BTreeSet::new(),
            unfetched: BTreeSet::new(),
        };
        check::check(&history_files, &scan, load::Content::Random, self.skew_s).violations.kinds()
    }
}

fn reading(records: &[Seen]) -> Vec<Breach> {
    Story::new(&IN_ORDER).read(9.0, ReadMode::TailFromStart, records).breaches()
}

#[test]
fn a_clean_history_passes() {
    let all = IN_ORDER.map(|(sequence, offset)| seen(sequence, offset));
    assert_eq!(Story::new(&IN_ORDER).read(9.0, ReadMode::Batch, &all).breaches(), []);
}

#[test]
fn catches_a_lost_record_wherever_it_was() {
    for lost in 0..3 {
        let mut story = Story::new(&IN_ORDER);
        story.read_back.remove(lost);
        assert_eq!(story.breaches(), [Breach::Lost]);
    }
}

#[test]
fn catches_a_record_hidden_as_a_duplicate() {
    let mut story = Story::new(&IN_ORDER);
    story.read_back[1].1 = true;
    assert_eq!(story.breaches(), [Breach::Lost]);
}

#[test]
fn catches_overlapping_records() {
    assert!(Story::new(&[(0, 0), (1, 999)]).breaches().contains(&Breach::Overlap));
}

#[test]
fn catches_a_torn_record() {
    assert_eq!(reading(&[seen(0, 0), Seen { label: None, ..seen(1, 1000) }]), [Breach::Torn]);
}

#[test]
fn catches_a_record_that_was_never_sent() {
    assert_eq!(reading(&[seen(0, 0), seen(1, 1000), seen(2, 2000), seen(3, 3000)]), [Breach::NeverSent]);
}

#[test]
fn catches_a_refused_record_that_is_read() {
    let mut story = Story { killed: true, ..Story::new(&IN_ORDER[..1]) };
    story.send(1, Some(Event::Refused { label: label(1) }));
    story.read_back.push((seen(1, 1000), false));
    assert_eq!(story.breaches(), [Breach::RefusedButRead]);
}

#[test]
fn catches_a_duplicated_record() {
    assert_eq!(reading(&[seen(0, 0), seen(1, 1000), seen(2, 2000), seen(1, 3000)]), [Breach::Repeated]);
}

#[test]
fn a_resent_record_may_be_read_from_its_first_copy_but_not_from_both() {
    let resent = || {
        let mut story = Story::new(&[(0, 1000), (1, 2000)]);
        story.read_back = vec![(seen(0, 0), false), (seen(0, 1000), true), (seen(1, 2000), false)];
        story
    };
    assert_eq!(resent().read(9.0, ReadMode::Batch, &[seen(0, 0), seen(1, 2000)]).breaches(), []);
    let both = [seen(0, 0), seen(0, 1000), seen(1, 2000)];
    assert_eq!(resent().read(9.0, ReadMode::Batch, &both).breaches(), [Breach::Repeated]);
}

#[test]
fn catches_reordered_records() {
    let mut story = Story::new(&[(0, 1000), (1, 0)]);
    // Both were in flight together, so only their order is wrong.
    story.appends[2].0 = 5.0;
    assert_eq!(story.breaches(), [Breach::Reordered]);
}

#[test]
fn catches_a_stale_read() {
    for (found, breaches) in [
        (Found::Record(seen(1, 1000)), &[][..]),
        (Found::Nothing, &[Breach::Stale]),
        (Found::Record(seen(0, 1000)), &[Breach::Stale]),
    ] {
        let mut story = Story::new(&IN_ORDER);
        story.reads.push((1.6, Event::Spot { group: 0, file: FILE, offset: Offset(1000), found }));
        assert_eq!(story.breaches(), breaches);
    }
}

#[test]
fn catches_a_false_end_of_file_but_not_one_that_raced_an_append() {
    let ending_at = |at, skew_s| {
        Story { skew_s, ..Story::new(&IN_ORDER) }
            .read(at, ReadMode::Batch, &[seen(0, 0), seen(1, 1000)])
            .breaches()
    };
    assert_eq!(ending_at(2.6, 0.0), [Breach::FalseEnd]);
    assert_eq!(ending_at(2.4, 0.0), []);
    assert_eq!(ending_at(2.6, 0.2), []);
}

#[test]
fn catches_a_reader_passing_an_offset_that_is_acknowledged_later() {
    let story = Story::new(&IN_ORDER).read(0.9, ReadMode::TailFromStart, &[seen(0, 0), seen(2, 2000)]);
    assert_eq!(story.breaches(), [Breach::Passed]);
}

#[test]
fn a_tail_from_the_end_is_owed_only_what_was_sent_after_it_began() {
    let from = |at| Story::new(&IN_ORDER).read(at, ReadMode::TailFromEnd, &[seen(2, 2000)]).breaches();
    assert_eq!(from(1.2), []);
    assert_eq!(from(0.9), [Breach::Passed]);
}

#[test]
fn catches_readers_disagreeing_on_acknowledged_bytes() {
    assert_eq!(reading(&[seen(0, 0), seen(2, 1000)]), [Breach::Disagreement]);
}

#[test]
fn catches_a_deposed_primary_acknowledging_after_its_successor() {
    assert!(Story::new(&[(0, 0), (1, 5000), (2, 1000)]).breaches().contains(&Breach::TwoPrimaries));
}

#[test]
fn catches_one_chunk_acknowledged_under_two_leases() {
    let mut story = Story::new(&IN_ORDER);
    story.replicas = (0..3).map(|server| replica(server, 2, &IN_ORDER[1..])).collect();
    story.replicas.push(Replica { current: false, ..replica(3, 1, &IN_ORDER[..1]) });
    assert!(story.breaches().contains(&Breach::TwoPrimaries));
}

#[test]
fn neither_a_server_that_is_gone_nor_a_damaged_replica_counts() {
    for (state, frames, breaches) in [
        (ServerState::Gone, &IN_ORDER[..], &[Breach::TooFewReplicas][..]),
        (ServerState::Here, &IN_ORDER[..1], &[Breach::TooFewReplicas]),
    ] {
        let mut story = Story::new(&IN_ORDER);
        story.replicas[0] = Replica { state, tampered: true, ..replica(0, 1, frames) };
        assert_eq!(story.breaches(), breaches);
    }
}

#[test]
fn an_unanswered_record_is_a_breach_only_if_its_producer_survived() {
    for (killed, breaches) in [(false, &[Breach::Unacknowledged][..]), (true, &[])] {
        let mut story = Story { killed, ..Story::new(&IN_ORDER) };
        story.send(3, None);
        assert_eq!(story.breaches(), breaches);
    }
}

#[test]
fn catches_a_missing_replica_a_short_one_and_a_single_rack() {
    let spoiled = |spoil: fn(&mut Vec<Replica>)| {
        let mut story = Story::new(&IN_ORDER);
        spoil(&mut story.replicas);
        story.breaches()
    };
    assert_eq!(spoiled(|replicas| replicas[0].current = false), [Breach::TooFewReplicas]);
    assert_eq!(
        spoiled(|replicas| _ = replicas[0].frames.pop()),
        [Breach::Disagreement, Breach::TooFewReplicas]
    );
    assert_eq!(
        spoiled(|replicas| replicas.iter_mut().for_each(|it| it.rack.clear())),
        [Breach::TooFewReplicas]
    );
}

#[test]
fn catches_a_missing_piece_and_a_fourth_in_one_rack() {
    for (racks, breaches) in [
        ("aaabbbccc", &[][..]),
        ("aaabbbcc", &[Breach::TooFewReplicas]),
        ("aaaabbccd", &[Breach::TooFewReplicas]),
    ] {
        let piece = |(server, rack): (usize, char)| Replica {
            rack: rack.into(),
            is_piece: true,
            ..replica(server, 1, &IN_ORDER)
        };
        let story = Story { replicas: racks.char_indices().map(piece).collect(), ..Story::new(&IN_ORDER) };
        assert_eq!(story.breaches(), breaches, "{racks}");
    }
}

#[test]
fn a_resumed_follower_must_reach_the_end_with_every_record() {
    let resumed = |records: usize, last: &[Event]| {
        let all = IN_ORDER.map(|(sequence, offset)| seen(sequence, offset));
        let mut story = Story::new(&IN_ORDER).read(0.0, ReadMode::Resume, &all[..records]);
        story.reads.extend(last.iter().map(|event| (9.0, event.clone())));
        story.breaches()
    };
    let to_the_end = [Event::Resumed { read: 0, took_us: 0 }, Event::Ended { read: 0 }];
    assert_eq!(resumed(3, &to_the_end), []);
    assert_eq!(resumed(2, &to_the_end), [Breach::FalseEnd]);
    assert_eq!(resumed(2, &to_the_end[..1]), [Breach::Passed]);
}

#[test]
fn a_tail_may_pass_an_offset_only_between_leases_that_overlap_and_must_come_back_for_it() {
    let upper = u64::from(ChunkSize::DEFAULT.bytes());
    let follow = |overlaps: &[Version], last: Option<Event>| {
        let mut story = Story::new(&[(0, 0)]);
        story.killed = true;
        story.send(1, None);
        for (index, overlaps) in [(0, Vec::new()), (1, overlaps.to_vec())] {
            let chunks = ChunkIndex(index)..ChunkIndex(index + 1);
            let lease = ConcurrentLease { version: Version(index + 1), chunks, overlaps };
            story.appends.push((99.0, Event::Listed { file: FILE, lease }));
        }
        let mut story = story.read(9.0, ReadMode::TailFromStart, &[seen(1, upper)]);
        story.reads.extend(last.map(|event| (9.0, event)));
        story.breaches()
    };
    assert_eq!(follow(&[Version(1)], None), []);
    assert_eq!(follow(&[], None), [Breach::Passed]);
    assert_eq!(follow(&[Version(1)], Some(Event::Stuck { read: 0, offset: Offset(0) })), [Breach::Passed]);
}

#[test]
fn readers_must_agree_on_each_records_number() {
    let breaches = |told: [(u64, u64); 2]| {
        let mut story = Story::new(&IN_ORDER);
        let event = |(number, offset)| Event::Numbered {
            file: FILE,
            number: protocol::RecordNumber(number),
            offset: Offset(offset),
        };
        story.reads.extend(told.map(|it| (9.0, event(it))));
        story.breaches()
    };
    assert_eq!(breaches([(0, 0), (0, 0)]), []);
    assert_eq!(breaches([(0, 0), (0, 148)]), [Breach::Disagreement]);
    assert_eq!(breaches([(0, 0), (1, 0)]), [Breach::Disagreement]);
}

const CHUNK_BYTES: u64 = 64 << 20;

/// Record `n` is sent at `n` seconds, and acknowledged at the start of chunk `chunks[n]`. The read-back has the given events
/// between its opening and its end, and retention has left nothing of the file.
fn following(chunks: &[u64], read_back: &[Event], at: f64) -> Vec<Breach> {
    let acks = Vec::from_iter((0..).zip(chunks.iter().map(|index| index * CHUNK_BYTES)));
    let opened = Event::Opened { read: 0, group: 0, file: FILE, mode: ReadMode::ReadBack, took_us: 0 };
    let read_back = [&[opened], read_back, &[Event::Ended { read: 0 }]].concat();
    let read_back = read_back.into_iter().map(|event| (at, event)).collect();
    let scan = ReplicaScan {
        trimmed_before: BTreeMap::from([(FILE, Offset(u64::MAX))]),
        chunk_size: ChunkSize::DEFAULT,
        racks: 2,
        replicas: BTreeMap::new(),
        lacking_in_time: BTreeSet::new(),
        unfetched: BTreeSet::new(),
    };
    let history_files = [Story::new(&acks).appends, read_back].map(|events| HistoryFile::of(&events));
    check::check(&history_files, &scan, load::Content::Random, 0.0).violations.kinds()
}

fn got(sequence: u32, chunk: u64) -> Event {
    Event::Got { read: 0, seen: seen(sequence, chunk * CHUNK_BYTES), duplicate: false }
}

fn overtaken(chunk: u32) -> Event {
    Event::Overtaken { read: 0, index: ChunkIndex(chunk) }
}

#[test]
fn an_overtaken_follower_fails_the_run_and_hides_no_loss_in_another_chunk() {
    let breaches = |read_back: &[Event]| following(&[0, 1, 3], read_back, 99.0);
    assert_eq!(breaches(&[got(0, 0), got(1, 1), overtaken(2), got(2, 3)]), []);
    assert_eq!(breaches(&[got(0, 0), got(2, 3)]), [Breach::Lost]);
    assert_eq!(breaches(&[got(0, 0), overtaken(1), got(2, 3)]), [Breach::Overtaken]);
    assert_eq!(breaches(&[overtaken(1), got(2, 3)]), [Breach::Lost, Breach::Overtaken]);
    assert_eq!(breaches(&[got(0, 0), overtaken(1)]), [Breach::Lost, Breach::Overtaken]);
}

#[test]
fn a_record_that_is_trimmed_before_its_time_is_lost_even_if_it_was_read() {
    let trimmed = Event::Trimmed { file: FILE, start: Offset(2 * CHUNK_BYTES), age_s: 10.0 };
    let read_back = [got(0, 0), got(1, 1), got(2, 2), trimmed];
    assert_eq!(following(&[0, 1, 2], &read_back, 11.1), []);
    assert_eq!(following(&[0, 1, 2], &read_back, 10.9), [Breach::Lost]);
}

#[test]
fn only_chunks_whose_leases_are_unknown_may_be_written_out_of_order() {
    let has_two_primaries = |known: &[Event]| {
        let read_back = [&[overtaken(0), overtaken(1)], known].concat();
        following(&[1, 0], &read_back, 99.0).contains(&Breach::TwoPrimaries)
    };
    let unlisted = |index| Event::Unlisted { file: FILE, index: ChunkIndex(index) };
    let listed = |index| {
        let chunks = ChunkIndex(index)..ChunkIndex(index + 1);
        let lease = ConcurrentLease { version: Version(index + 1), chunks, overlaps: Vec::new() };
        Event::Listed { file: FILE, lease }
    };
    assert!(!has_two_primaries(&[unlisted(0), unlisted(1)]));
    assert!(!has_two_primaries(&[listed(0), unlisted(1)]));
    assert!(has_two_primaries(&[listed(0)]));
    assert!(has_two_primaries(&[unlisted(1)]));
    assert!(has_two_primaries(&[listed(0), unlisted(1), listed(1)]));
}
