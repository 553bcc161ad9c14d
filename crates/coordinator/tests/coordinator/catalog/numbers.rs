//! Numbering records (T1 to T8). Each record here takes 100 bytes, so offset 2300 is record 3 of chunk 2, written `2:3`.

use protocol::level::{Added, Level};
use protocol::messages::chunkserver_control::LateFrames;
use protocol::messages::housekeeping::Keep;
use protocol::messages::numbers::{
    AwaitNumberOf, AwaitNumbered, ChunkOrdinal, FindNumber, ListRuns, NumberOf, RunPage,
};
use protocol::{ClusterId, RecordNumber};
use tallyfs_coordinator::catalog::{Housekeeping, Numbering, Reopen, Row};
use tallyfs_coordinator::lease::seal::{SealDecision, SealedChunk};

use super::snapshots::Snapshot;
use super::width::RANGE;
use super::*;

fn records(first: ChunkIndex, end: u64) -> Vec<ChunkDigest> {
    chunks(first.0, end).into_iter().map(|it| ChunkDigest { records: it.length / 100, ..it }).collect()
}

#[derive(Clone, Copy, PartialEq)]
pub enum SealedBy {
    LiveReplicas,
    ThreeDisks,
    TwoDisks,
}

impl Log {
    fn progress_to(&self, lease: LeaseId, end: u64) -> Progress {
        let first = self.lease(lease).unwrap().lease.unrecorded;
        Progress { lease, commit: Offset(end), first, chunks: records(first, end), marks: None.into() }
    }

    pub fn report_to(&mut self, lease: LeaseId, end: u64) {
        self.report(self.progress_to(lease, end));
    }

    pub fn release_at(&mut self, lease: LeaseId, end: u64) {
        self.apply(Command::Release { progress: self.progress_to(lease, end), next: Vec::new() }).unwrap();
    }

    pub fn seal_at(&mut self, lease: LeaseId, end: u64, by: SealedBy) {
        let _ = self.end(lease);
        let sealed = |digest| SealedChunk { digest, finished: false, held: [true; 3] };
        let decision = SealDecision {
            end: Offset(end),
            commit: Offset(0),
            chunks: self.progress_to(lease, end).chunks.into_iter().map(sealed).collect(),
            keeps_range: by != SealedBy::LiveReplicas,
            lacks_a_disk: (by == SealedBy::TwoDisks).into(),
            is_commit_final: false.into(),
            has_lone_denial: false.into(),
        };
        self.apply(Command::Seal { lease, decision, next: Vec::new() }).unwrap();
    }

    pub fn finalize_seal(&mut self, lease: LeaseId) {
        let rows = self.provisional_rows(lease);
        self.apply_housekeeping(Housekeeping::FinalizeSeal { lease, rows }).unwrap();
    }

    pub fn try_reopen_to(&mut self, lease: LeaseId, to: u64) {
        let end = self.reopenable_end(lease).unwrap();
        let late =
            LateFrames { chunks: records(end.index, to), was_committed: false, ..LateFrames::default() };
        if self.apply(Command::Reopen(Added, Reopen { lease, end, disk: self.number(2), late })).is_err() {
            return;
        }
        let handles = Vec::from_iter(self.provisional_rows(lease).iter().map(|row| row.handle(lease.file)));
        for handle in handles {
            (0..2).for_each(|disk| _ = self.add_holder(handle, self.adopt_receipt(disk), 5).unwrap());
        }
    }

    pub fn skip(&mut self, lease: LeaseId) {
        self.end(lease).unwrap();
        self.apply(Command::Skip(lease)).unwrap();
    }

    pub fn trim_to(&mut self, file: FileId, offset: u64) -> usize {
        self.discards(Housekeeping::Trim { file, keep: Keep::From(Offset(offset)), chunks_max: 1000 })
    }

    pub fn numbering(&mut self, command: Numbering) {
        self.apply(Command::Numbering(Added, command)).unwrap();
    }

    pub fn page(&self, file: FileId, from: u64, limit: u32) -> RunPage {
        self.run_page(ClusterId(1), &ListRuns { added: Added, file, from: RecordNumber(from), limit })
            .unwrap()
    }

    /// The file's runs and leaps, in order.
    pub fn tally(&self, file: FileId) -> String {
        let page = self.page(file, 0, u32::MAX);
        let runs = page.runs.iter().map(|run| {
            (run.first, run.first + run.count.into(), format!("{}:{}", run.start.chunk, run.start.ordinal))
        });
        let leaps = page.leaps.iter().map(|it| (it.numbers.start, it.numbers.end, format!("{:?}", it.cause)));
        let mut all = Vec::from_iter(runs.chain(leaps));
        all.sort();
        Vec::from_iter(all.iter().map(|(first, end, what)| format!("{first}..{end} {what}"))).join(", ")
    }

    fn base(&self, file: FileId) -> Option<u64> {
        self.live_lease(file).map(|live| live.base.0)
    }

    fn bounds(&self, file: FileId) -> [u64; 3] {
        let numbers = self.file_numbers(file);
        [numbers.first.0, numbers.trimmed_below.0, numbers.next.0]
    }

    fn end_of_read(&self, file: FileId, marks: &[(LeaseId, u64)]) -> Option<u64> {
        let marks = marks.iter().map(|(lease, mark)| (lease.version, Offset(*mark))).collect();
        let request = AwaitNumbered { added: Added, file, version: self.file(file).unwrap().version, marks };
        self.end_if_numbered(&request).unwrap().map(|end| end.0)
    }
}

pub fn narrow_file() -> (Log, FileId, LeaseId) {
    let mut log = Log::new(6, 3);
    let file = log.create("/file");
    let lease = log.grant(file);
    (log, file, lease)
}

/// Its two leases begin at chunks 0 and 10.
pub fn wide_file() -> (Log, FileId, [LeaseId; 2]) {
    wide_file_in(Log::new(6, 3))
}

pub fn wide_file_in(mut log: Log) -> (Log, FileId, [LeaseId; 2]) {
    let file = log.create("/file");
    log.set_width("/file", 2, 3).unwrap();
    log.grant_after(LeaseId { file, version: Version(0) }).unwrap();
    let leases = log.current(file).try_into().unwrap();
    (log, file, leases)
}

#[test]
fn a_narrow_file_is_numbered_from_each_base_and_a_provisional_seal_numbers_nothing() {
    let (mut log, file, first) = narrow_file();
    assert_eq!(log.base(file), Some(0));
    log.report_to(first, 1300);
    assert_eq!(log.tally(file), "0..10 0:0, 10..13 1:0");
    assert_eq!([1300, 1400].map(|mark| log.end_of_read(file, &[(first, mark)])), [Some(13), None]);

    log.seal_at(first, 1500, SealedBy::LiveReplicas);
    let second = log.grant(file);
    log.report_to(second, 2200);
    assert_eq!((log.base(file), log.bounds(file)), (None, [0, 0, 13]));
    assert_eq!(log.end_of_read(file, &[(second, 2200)]), None);

    log.finalize_seal(first);
    assert_eq!(log.tally(file), "0..10 0:0, 10..15 1:0, 15..17 2:0");
    assert_eq!((log.base(file), log.end_of_read(file, &[(second, 2200)])), (Some(15), Some(17)));
    let page = log.page(file, 12, 1);
    assert_eq!((page.runs[0].start.ordinal, page.runs[0].count, page.until.0), (2, 3, 15));
    assert_eq!(*log.stat(&path("/file")).unwrap().file.unwrap().numbers, Some(log.file_numbers(file)));
}

#[test]
fn a_wide_file_is_numbered_side_by_side_only_while_it_is_followed() {
    let (mut log, file, [low, high]) = wide_file();
    log.report_to(high, 10_200);
    log.report_to(low, 300);
    assert_eq!((log.tally(file).as_str(), log.base(file)), ("0..3 0:0", None));
    log.numbering(Numbering::Follow(file));
    log.report_to(low, 400);
    assert_eq!(log.tally(file), "0..3 0:0, 3..5 10:0, 5..6 0:3");

    // A writer may have moved from the failed lease to its successor, so that waits for it even now (W2).
    log.seal_at(high, 10_300, SealedBy::LiveReplicas);
    log.grant_after(high).unwrap();
    log.report_to(log.current(file)[1], 20_100);
    assert_eq!(log.bounds(file), [0, 0, 6]);
    log.finalize_seal(high);
    assert_eq!(log.tally(file), "0..3 0:0, 3..5 10:0, 5..6 0:3, 6..7 10:2, 7..8 20:0");

    let at = |chunk, ordinal| ChunkOrdinal { chunk: ChunkIndex(chunk), ordinal };
    let lowest = |among: &[_]| log.find_number(&FindNumber { added: Added, file, among: among.to_vec() });
    assert_eq!(lowest(&[at(0, 3)..at(10, 0), at(10, 1)..ChunkOrdinal::MAX]), Ok(RecordNumber(4)));
    assert_eq!(lowest(&[at(0, 4)..at(10, 0), at(20, 1)..ChunkOrdinal::MAX]), Ok(RecordNumber(8)));

    log.release_at(low, 1000);
    log.trim_to(file, 1000);
    assert_eq!(
        (log.tally(file).as_str(), log.bounds(file)),
        ("3..5 10:0, 6..7 10:2, 7..8 20:0", [3, 14, 14])
    );
}

#[test]
fn a_writer_is_given_no_number_from_the_next_leases_chunk() {
    let (mut log, file, [low, high]) = wide_file();
    log.numbering(Numbering::Follow(file));
    log.report_to(high, 10_200);
    // The low lease's last chunk has five records, and the high lease's first comes straight after it.
    log.seal_at(low, 9500, SealedBy::LiveReplicas);
    let number_of = |log: &Log, ordinal| {
        log.number_of_ordinal(&AwaitNumberOf { added: Added, lease: low, first: ChunkIndex(0), ordinal })
            .unwrap()
    };
    assert_eq!(number_of(&log, 95), None);
    log.finalize_seal(low);
    assert_eq!(number_of(&log, 94), Some(NumberOf::Run { ordinals: 94..95, first: RecordNumber(96) }));
    assert_eq!(number_of(&log, 95), Some(NumberOf::Unknown));
}

#[test]
fn trimmed_records_take_their_numbers_even_if_they_had_none() {
    let (mut log, file, first) = narrow_file();
    log.report_to(first, 1300);
    log.trim_to(file, 1000);
    assert_eq!((log.base(file), log.bounds(file)), (Some(0), [10, 10, 13]));
    log.seal_at(first, 1500, SealedBy::LiveReplicas);
    log.grant(file);
    log.trim_to(file, 2000);
    assert_eq!((log.base(file), log.bounds(file)), (Some(15), [15, 15, 15]));
}

#[test]
fn a_skipped_lease_holds_up_numbers_until_it_is_trimmed_with_a_leap() {
    let (mut log, file, first) = narrow_file();
    log.report_to(first, 300);
    log.skip(first);
    let second = log.grant(file);
    log.report_to(second, 500_200);
    assert_eq!((log.tally(file).as_str(), log.page(file, 3, 1).skipped), ("0..3 0:0", Some(first.version)));
    log.trim_to(file, 500_000);
    assert_eq!((log.tally(file).as_str(), log.bounds(file)[1]), ("500000..500002 500:0", 500_000));
}

#[test]
fn a_file_leaps_over_a_destroyed_lease_and_numbers_its_records_if_they_come_back() {
    let (mut log, file, first) = narrow_file();
    log.report_to(first, 300);
    log.skip(first);
    log.apply_housekeeping(Housekeeping::Forget([0, 1, 2].map(DiskId).to_vec())).unwrap();
    log.numbering(Numbering::CatchUp(log.files_awaiting_destroyed_leases().collect()));
    assert_eq!(log.tally(file), "0..3 0:0, 3..500000 DestroyedLease");
    assert_eq!(
        (log.files_awaiting_destroyed_leases().count(), log.count_numbers_from(file, RecordNumber(1))),
        (0, 2)
    );

    for server in 0..3 {
        log.apply(Command::Register(registration(server, 10 + server, &[server]))).unwrap();
    }
    log.seal_at(first, 500, SealedBy::ThreeDisks);
    log.finalize_seal(first);
    assert!(log.tally(file).ends_with("DestroyedLease, 500000..500001 Reopened, 500001..500003 0:3"));
}

#[test]
fn giving_up_on_a_frame_withdraws_the_numbers_from_there_on() {
    let (mut log, file, lease) = narrow_file();
    log.report_to(lease, 500);
    log.skip(lease);
    log.apply(Command::NoteAcknowledgedLoss(
        Added,
        lease.handle(ChunkIndex(0)),
        records(ChunkIndex(0), 200)[0],
    ))
    .unwrap();
    assert_eq!(log.tally(file), "0..2 0:0, 5..500000 GivenUp");
    log.seal_at(lease, 600, SealedBy::ThreeDisks);
    log.finalize_seal(lease);
    assert_eq!(log.tally(file), "0..2 0:0, 5..500000 GivenUp, 500000..500004 0:2");
}

fn give_up_after(log: &mut Log, lease: LeaseId, end: u64) {
    let chunk = ChunkIndex((end / CHUNK) as u32);
    let prefix = records(chunk, end).pop().unwrap_or_default();
    log.apply(Command::NoteAcknowledgedLoss(Added, lease.handle(chunk), prefix)).unwrap();
}

#[test]
fn numbers_leap_when_they_reach_a_loss_and_not_before() {
    let (mut log, file, lease) = narrow_file();
    log.report_to(lease, 200);
    log.skip(lease);
    give_up_after(&mut log, lease, 1300);
    give_up_after(&mut log, lease, 1500);
    assert_eq!(log.tally(file), "0..2 0:0");
    log.seal_at(lease, 1600, SealedBy::ThreeDisks);
    log.finalize_seal(lease);
    assert_eq!(
        log.tally(file),
        "0..10 0:0, 10..13 1:0, 13..500000 GivenUp, 500000..500002 1:3, 500002..500003 GivenUp, 500003..500004 1:5"
    );
}

#[test]
fn a_waiting_lease_that_loses_all_its_records_leaps_in_its_turn() {
    let (mut log, file, [first, second]) = wide_file();
    log.skip(second);
    give_up_after(&mut log, second, 10 * CHUNK);
    log.seal_at(second, 10 * CHUNK, SealedBy::ThreeDisks);
    log.release_at(first, 1000);
    assert_eq!(log.tally(file), "0..10 0:0, 10..11 GivenUp");
}

#[test]
fn a_seal_that_proves_short_before_it_is_final_leaps_at_its_own_end() {
    let (mut log, file, first) = narrow_file();
    log.seal_at(first, 300, SealedBy::ThreeDisks);
    let second = log.grant(file);
    log.report_to(second, 500_200);
    log.apply(Command::NoteShortSeal(Added, first, Offset(400))).unwrap();
    log.finalize_seal(first);
    assert_eq!(log.tally(file), "0..3 0:0, 3..500000 DestroyedLease, 500000..500002 500:0");
}

#[test]
fn only_a_seal_without_one_of_its_disks_keeps_its_numbers_free() {
    for (by, next_base) in
        [(SealedBy::LiveReplicas, 3), (SealedBy::ThreeDisks, 3), (SealedBy::TwoDisks, 500_000)]
    {
        let (mut log, file, lease) = narrow_file();
        log.seal_at(lease, 300, by);
        log.finalize_seal(lease);
        log.grant(file);
        assert_eq!(log.base(file), Some(next_base));
    }
}

#[test]
fn a_reopened_seals_records_are_numbered_at_the_end_once_no_lease_has_a_base() {
    let mut log = Log::at_level_2(6, 3);
    let file = log.create("/file");
    let first = log.grant(file);
    log.seal_at(first, 300, SealedBy::ThreeDisks);
    log.finalize_seal(first);
    let second = log.grant(file);
    log.report_to(second, 500_200);
    log.try_reopen_to(first, 1100);
    assert_eq!(log.lease_before_late_records(file), None);
    log.finalize_seal(first);
    assert_eq!((log.tally(file).as_str(), log.base(file)), ("0..3 0:0, 3..5 500:0", Some(3)));
    assert_eq!(
        (log.end_of_read(file, &[(second, 500_200)]), log.lease_before_late_records(file)),
        (None, Some(second))
    );
    log.release_at(second, 501_000);
    assert_eq!(log.tally(file), "0..3 0:0, 3..13 500:0, 13..14 Reopened, 14..21 0:3, 21..22 1:0");
}

#[test]
fn a_second_restore_of_one_backup_leaps_past_the_first() {
    let (mut backup, file, lease) = narrow_file();
    backup.report_to(lease, 1300);
    let restore = |newest_seen| {
        let mut log = backup.clone();
        log.apply(Command::AcceptLoss(newest_seen)).unwrap();
        log.seal_at(lease, 1400, SealedBy::ThreeDisks);
        log.finalize_seal(lease);
        log
    };
    let first = restore(LogIndex(0));
    let end = 13 + (1_u64 << 46);
    assert_eq!(first.tally(file), format!("0..10 0:0, 13..{end} LostHistory, {end}..{} 1:0", end + 4));
    assert!(
        restore(first.info().index).page(file, 10, 1).runs[0].first
            > first.file_numbers(file).next + (1 << 45)
    );
}

#[test]
fn old_records_are_numbered_in_offset_order_over_several_entries() {
    let mut log = Log::with(Settings { level: Level(0).into(), ..Settings::default() }, 3, 3);
    let [long, short] = ["/long", "/short"].map(|name| log.create(name));
    for nth in 1..=60 {
        let lease = log.grant(long);
        log.release_at(lease, nth * 400 * CHUNK);
    }
    log.trim_to(long, 2000);
    let [open, trimmed] = [long, short].map(|file| log.grant(file));
    log.report_to(trimmed, 1200);
    log.trim_to(short, 1000);
    log.apply(Command::Numbering(Added, Numbering::Follow(long))).unwrap_err();
    let shown = |log: &Log, name| log.stat(&path(name)).unwrap().file.unwrap().numbers.map(|it| it.next.0);
    assert_eq!(shown(&log, "/long"), None);

    log.apply(Command::Finalize(Level(1))).unwrap();
    assert!((1..=100_000).contains(&log.bounds(long)[2]));
    assert_eq!((shown(&log, "/long"), shown(&log, "/short")), (None, None));
    assert_eq!(log.end_of_read(long, &[(open, 24_000 * CHUNK)]), None);
    let mut grouped = log.clone();
    let catch_up = (None, Command::Numbering(Added, Numbering::CatchUp(Vec::new())));
    grouped.apply(Command::Group(Added, vec![catch_up; 10])).unwrap();
    assert!(grouped.has_numbering_backlog(), "the limit is for an entry, however many commands it has");
    let mut snapshot = Snapshot::default();
    snapshot.update(&log);
    log.catalog = snapshot.restore();
    (0..2).for_each(|_| log.numbering(Numbering::CatchUp(Vec::new())));
    assert!(!log.has_numbering_backlog());
    assert_eq!((shown(&log, "/long"), log.base(long)), (Some(239_980), Some(239_980)));
    assert_eq!(
        log.page(long, 123_456, 1).runs[0].start,
        ChunkOrdinal { chunk: ChunkIndex(12_347), ordinal: 6 }
    );
    // Its primary's ordinals count the trimmed chunk, which the catalog never did.
    assert_eq!((log.tally(short).as_str(), log.base(short)), ("0..2 1:0", None));
}

/// The lost history may have trimmed the file before it began numbering, and so have given 0 to a later record.
#[test]
fn a_backup_from_before_numbering_is_numbered_only_after_the_leap() {
    let mut log = Log::with(Settings { level: Level(0).into(), ..Settings::default() }, 3, 3);
    let file = log.create("/file");
    let lease = log.grant(file);
    log.release_at(lease, 1000);
    log.catalog.mark_restored();
    log.apply(Command::Finalize(Level(1))).unwrap();
    log.apply(Command::AcceptLoss(LogIndex(0))).unwrap();
    assert_eq!(log.bounds(file), [1 << 46, 0, (1 << 46) + 10]);
}

#[test]
fn a_followed_files_runs_are_saved_and_charged_until_they_are_trimmed() {
    let (mut log, file, _) = wide_file();
    log.numbering(Numbering::Follow(file));
    let (mut snapshot, mut expected) = (Snapshot::default(), Vec::new());
    for _ in 0..4 {
        let leases = Vec::from_iter(log.leases_of(file).map(|it| (it.lease.id, it.commit.0)));
        for record in 0..u64::from(RANGE) * 10 {
            for &(lease, start) in &leases {
                expected.push(start + record * 100);
                log.report_to(lease, start + record * 100 + 100);
            }
        }
        leases.iter().for_each(|&(lease, start)| log.release_at(lease, start + u64::from(RANGE) * CHUNK));
        log.grant_after(leases[1].0).unwrap();
        snapshot.update(&log);
    }
    let run_units = |log: &Log| log.quota_report().chunks.used - log.table().total().chunks;
    let bytes = run_units(&log) * size_of::<Row>() as u64;
    assert!((3 * 768..5 * 768).contains(&bytes), "{bytes} bytes for 768 packed runs");
    for start in [0, 3000, 12_000, 45_000, 80_000] {
        log.trim_to(file, start);
        let records = log.page(file, 0, u32::MAX).runs.into_iter().flat_map(|run| {
            let offset = u64::from(run.start.chunk.0) * CHUNK + u64::from(run.start.ordinal) * 100;
            (0..run.count.into()).map(move |nth: u64| (run.first.0 + nth, offset + nth * 100))
        });
        assert!(records.eq((0..).zip(expected.clone()).filter(|(_, offset)| *offset >= start)));
        snapshot.update(&log);
        assert!(snapshot.restore() == log.catalog);
    }
    assert_eq!(run_units(&log), 0);
}
