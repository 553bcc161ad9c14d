//! Claims of numbered batches (S23).

use protocol::level::{Added, Level};
use protocol::messages::batches::{
    BatchId, Claim, ClaimBatch, FinishBatch, FirstRecord, IsSoleSender, RETRY_WINDOW, Untraceable,
};
use protocol::messages::chunkserver_control::LateFrames;
use protocol::messages::width::Bucket;
use protocol::{Fingerprint, Sequence, TokenId, WriterId};
use tallyfs_coordinator::catalog::Reopen;

use super::leases::seal;
use super::snapshots::Snapshot;
use super::*;

/// A file with a lease, and attempts at one batch. Attempt `n` proposes writer `n`.
struct Attempts {
    log: Log,
    lease: LeaseId,
    token: Option<TokenId>,
}

fn first(writer: u64) -> FirstRecord {
    FirstRecord { writer: WriterId(writer), sequence: Sequence(7), is_packed: false.into() }
}

fn send_as(writer: u64, look_back_to: u64) -> Claim {
    Claim::Send { first: first(writer), look_back_to: Offset(look_back_to), substitute: None.into() }
}

fn stored() -> Claim {
    Claim::Stored { first: first(1), placement: vec![Offset(0)..=Offset(50)] }
}

impl Attempts {
    fn new() -> Self {
        Self::at(Level::NEWEST)
    }

    fn at_each_level() -> [Self; 2] {
        [Level(2), Level::NEWEST].map(Self::at)
    }

    fn at(level: Level) -> Self {
        let mut log = Log::with(Settings { level: level.into(), ..Settings::default() }, 3, 3);
        let file = log.create("/file");
        Self { lease: log.grant(file), log, token: None }
    }

    fn batch(&self) -> BatchId {
        BatchId { file: self.lease.file, digest: Fingerprint::of(b"batch") }
    }

    fn claim(&mut self, writer: u64) -> Claim {
        let request = ClaimBatch {
            alias: None.into(),
            epoch: None.into(),
            batch: self.batch(),
            bucket: Bucket::of(b""),
            proposed: first(writer),
            producer: None.into(),
        };
        let Ok(Answer::Claim(claim)) = self.log.apply(Command::ClaimBatch(request).by(self.token)) else {
            panic!()
        };
        claim
    }

    /// Whether a claim takes the batch for lost. At level 2 it is then new. From then on it is looked for, unless it is trimmed.
    fn takes_for_lost(&self, claim: Claim, writer: u64) -> bool {
        let start = self.log.file(self.lease.file).unwrap().start;
        match claim {
            Claim::Send { first: sent, .. } => self.log.level() == Level(2) && sent == first(writer),
            Claim::Damaged { look_back_to, .. } => {
                self.log.level() > Level(2) && look_back_to == start && start == Offset(0)
            }
            Claim::Untraceable(_, Untraceable::Trimmed) => self.log.level() > Level(2) && start > Offset(0),
            _ => false,
        }
    }

    fn is_taken_for_lost(&mut self, writer: u64) -> bool {
        let claim = self.claim(writer);
        self.takes_for_lost(claim, writer)
    }

    /// Gives whether the writer may be used again.
    fn finish(&mut self, writer: u64, is_stored: bool) -> bool {
        let placement = is_stored.then(|| vec![Offset(0)..=Offset(50)]);
        let request = FinishBatch { batch: self.batch(), first: first(writer), placement };
        self.log.apply(Command::FinishBatch(request).by(self.token)) == Ok(Answer::IsSoleSender(true))
    }

    /// The coordinators start from a snapshot.
    fn restart(&mut self) {
        let mut snapshot = Snapshot::default();
        snapshot.update(&self.log);
        self.log.catalog = snapshot.restore();
    }

    /// They then seal the lease from its disks alone.
    fn restart_and_seal(&mut self, end: u64) {
        self.restart();
        self.log.end(self.lease).unwrap();
        let Command::Seal { lease, mut decision, next } = seal(self.lease, 0, 0, end, None) else { panic!() };
        decision.keeps_range = true;
        self.log.apply(Command::Seal { lease, decision, next }).unwrap();
    }
}

#[test]
fn a_retry_gets_the_first_attempts_writer_and_bound_and_then_its_offsets() {
    let mut it = Attempts::new();
    assert_eq!(it.claim(1), send_as(1, 0));
    it.log.report(progress(it.lease, 0, 2 * CHUNK));
    let mut snapshot = Snapshot::default();
    snapshot.update(&it.log);
    assert_eq!(snapshot.restore(), it.log.catalog);
    assert_eq!(it.claim(2), send_as(1, 0));
    assert!(!it.finish(1, true), "the retry may still be sending under that writer");
    assert_eq!(it.claim(3), stored());
}

#[test]
fn a_copy_of_a_claim_is_no_second_sender() {
    let mut it = Attempts::new();
    assert_eq!([it.claim(1), it.claim(1)], [send_as(1, 0), send_as(1, 0)]);
    assert!(it.finish(1, true));
}

#[test]
fn a_claim_that_stored_nothing_is_forgotten_unless_another_sender_has_it() {
    let mut it = Attempts::new();
    it.claim(1);
    it.finish(1, false);
    it.log.report(progress(it.lease, 0, 2 * CHUNK));
    assert_eq!([it.claim(2), it.claim(3)], [send_as(2, 2 * CHUNK), send_as(2, 2 * CHUNK)]);
    it.finish(2, false);
    assert!(!it.finish(1, true), "a late word on an earlier claim");
    assert_eq!(it.claim(4), send_as(2, 2 * CHUNK));
}

#[test]
fn an_equal_batch_is_new_after_the_window_and_under_another_token() {
    let changes: [fn(&mut Attempts); 2] =
        [|it| it.log.entries += RETRY_WINDOW.as_secs(), |it| it.token = Some(TokenId(1))];
    for change in changes {
        let mut it = Attempts::new();
        it.claim(1);
        it.finish(1, true);
        it.log.entries += RETRY_WINDOW.as_secs() - 5;
        assert_eq!(it.claim(2), stored());
        change(&mut it);
        assert_eq!(it.claim(3), send_as(3, 0));
    }
}

#[test]
fn a_batch_that_a_loss_may_have_touched_is_looked_for_and_after_a_trim_is_untraceable() {
    for mut it in Attempts::at_each_level() {
        it.claim(1);
        it.finish(1, true);
        it.log.apply(Command::NoteLoss(it.lease.file)).unwrap();
        assert!(it.is_taken_for_lost(2));
    }
    let mut it = Attempts::new();
    it.claim(1);
    it.finish(1, true);
    it.restart_and_seal(100);
    it.log.apply(Command::NoteLoss(it.lease.file)).unwrap();
    it.log.trim_all(it.lease.file);
    assert_eq!(it.claim(2), Claim::Untraceable(Added, Untraceable::Trimmed));
}

/// The seal keeps the batch's first record and lacks its last.
#[test]
fn a_batch_that_is_partly_lost_and_then_trimmed_is_not_appended_again() {
    let mut it = Attempts::new();
    it.claim(1);
    it.finish(1, true);
    it.restart_and_seal(50);
    assert!(matches!(it.claim(2), Claim::Damaged { .. }));
    it.log.trim_all(it.lease.file);
    assert_eq!(it.claim(3), Claim::Untraceable(Added, Untraceable::Trimmed));
}

#[test]
fn a_first_sender_is_alone_until_there_is_a_second_and_only_once_the_earlier_leases_are_shut() {
    let mut it = Attempts::new();
    it.claim(1);
    it.log.end(it.lease).unwrap();
    it.log.apply(Command::Skip(it.lease)).unwrap();
    let lease = it.log.grant(it.lease.file).version;
    let request = IsSoleSender { added: Added, batch: it.batch(), first: first(1), lease };
    let is_alone = |it: &Attempts| it.log.is_sole_sender(None, &request, it.log.uptime());
    assert!(!is_alone(&it), "a second sender could still reach the skipped lease's primary");
    it.log.seal_empty(it.lease, None);
    assert!(is_alone(&it));
    it.claim(2);
    assert!(!is_alone(&it));
}

/// The batch's last record is at 50, so a seal at 50 lacks it and one at 100 has it. Its sender may say so late.
#[test]
fn a_batch_that_a_seal_from_disks_lacks_is_new_though_a_trim_has_since_passed_it() {
    for (end, is_finished_late) in [(50, false), (50, true), (100, false), (100, true)] {
        let mut it = Attempts::new();
        it.claim(1);
        assert!(is_finished_late || it.finish(1, true));
        it.restart_and_seal(end);
        assert!(!is_finished_late || it.finish(1, true));
        it.log.trim_all(it.lease.file);
        assert_eq!(it.claim(2) == stored(), end == 100, "sealed at {end}, finished late: {is_finished_late}");
    }
}

#[test]
fn a_batch_that_a_second_seal_lacks_is_new_though_a_trim_has_since_passed_it() {
    for end in [50, 100] {
        let mut it = Attempts::new();
        it.claim(1);
        it.finish(1, true);
        it.restart_and_seal(200);
        let chunk = it.lease.handle(ChunkIndex(0));
        (0..3).for_each(|disk| it.log.remove_holder(chunk, disk));
        it.log.reseal(chunk, [Some(end); 3]).unwrap();
        it.log.trim_all(it.lease.file);
        assert_eq!(it.claim(2) == stored(), end == 100, "sealed again at {end}");
    }
}

/// The seal keeps our batch, at 50, and lacks another, at 150.
#[test]
fn a_batch_is_still_stored_though_a_seal_lacks_a_later_one() {
    for mut it in Attempts::at_each_level() {
        it.claim(1);
        it.finish(1, true);
        let batch = BatchId { digest: Fingerprint::of(b"later"), ..it.batch() };
        let claim = |writer| {
            Command::ClaimBatch(ClaimBatch {
                alias: None.into(),
                epoch: None.into(),
                batch,
                bucket: Bucket::of(b""),
                proposed: first(writer),
                producer: None.into(),
            })
        };
        it.log.apply(claim(8)).unwrap();
        let placement = Some(vec![Offset(100)..=Offset(150)]);
        it.log.apply(Command::FinishBatch(FinishBatch { batch, first: first(8), placement })).unwrap();
        it.restart_and_seal(100);
        assert_eq!(it.claim(2), stored());
        it.log.trim_all(it.lease.file);
        assert_eq!(it.claim(2), stored());
        let Ok(Answer::Claim(later)) = it.log.apply(claim(9)) else { panic!() };
        assert!(it.takes_for_lost(later, 9));
    }
}

/// The batch's last record is at offset 50 of the first chunk.
#[test]
fn a_give_up_has_a_batch_sent_again_only_if_its_void_can_reach_the_batch() {
    for (chunk, length, is_kept) in [(0, 0, false), (0, 50, false), (0, 100, true), (1, 0, true)] {
        for mut it in Attempts::at_each_level() {
            it.claim(1);
            it.finish(1, true);
            for (chunk, length) in [(chunk, length), (2, 0)] {
                let (handle, prefix) =
                    (it.lease.handle(ChunkIndex(chunk)), ChunkDigest { length, ..Default::default() });
                it.log.apply(Command::NoteAcknowledgedLoss(Added, handle, prefix)).unwrap();
            }
            it.restart();
            assert!(
                if is_kept { it.claim(2) == stored() } else { it.is_taken_for_lost(2) },
                "{chunk}, {length}"
            );
        }
    }
}

#[test]
fn a_batch_that_a_give_up_has_spared_is_sent_again_if_the_seal_ends_before_it() {
    for mut it in Attempts::at_each_level() {
        it.claim(1);
        it.finish(1, true);
        let handle = it.lease.handle(ChunkIndex(1));
        it.log.apply(Command::NoteAcknowledgedLoss(Added, handle, ChunkDigest::default())).unwrap();
        it.restart_and_seal(50);
        it.log.apply(Command::NoteAcknowledgedLoss(Added, handle, ChunkDigest::default())).unwrap();
        it.log.trim_all(it.lease.file);
        assert!(it.is_taken_for_lost(2));
    }
}

/// The backup is from before the claim, and the lease's disks still have the batch.
#[test]
fn a_batch_that_survives_a_restore_is_not_sent_again() {
    let mut it = Attempts::new();
    let mut backup = Snapshot::default();
    backup.update(&it.log);
    it.claim(1);
    it.finish(1, true);
    it.log.catalog = backup.restore();
    it.log.apply(Command::AcceptLoss(LogIndex(it.log.entries))).unwrap();
    it.log.entries += RETRY_WINDOW.as_secs() - 5;
    assert_eq!(it.claim(2), Claim::Untraceable(Added, Untraceable::LostHistory), "it is stored again");
    it.log.entries += 5;
    assert_eq!(first_sent(it.claim(3)), Some(first(3)));
}

fn first_sent(claim: Claim) -> Option<FirstRecord> {
    if let Claim::Send { first, .. } = claim { Some(first) } else { None }
}

/// Each further report of its offsets marks it again, and the file's count of losses starts at 0.
#[test]
fn a_lost_batch_stays_lost_however_many_marks_and_losses_follow() {
    for (reports, losses) in (0..4).flat_map(|reports| (0..4).map(move |losses| (reports, losses))) {
        for mut it in Attempts::at_each_level() {
            it.claim(1);
            it.finish(1, true);
            it.restart_and_seal(50);
            (0..reports).for_each(|_| _ = it.finish(1, true));
            (0..losses).for_each(|_| _ = it.log.apply(Command::NoteLoss(it.lease.file)).unwrap());
            it.restart();
            it.log.trim_all(it.lease.file);
            assert!(it.is_taken_for_lost(2), "{reports} reports, {losses} losses");
        }
    }
}

/// Readers know a copy by its writer and sequence, so a retry that has other ones is delivered as well.
#[test]
fn a_batch_that_is_cut_retried_and_put_back_is_read_once() {
    let mut it = Attempts::at(Level(2));
    let (lease, disk) = (it.lease, it.log.lease(it.lease).unwrap().disks[2]);
    it.claim(1);
    it.finish(1, true);
    it.restart_and_seal(0);
    let Claim::Send { first: retry, substitute, .. } = it.claim(2) else {
        panic!("a batch that was cut counts as stored")
    };

    let late = LateFrames { chunks: chunks(0, 100), was_committed: true, ..LateFrames::default() };
    let end = it.log.reopenable_end(lease).unwrap();
    it.log.apply(Command::Reopen(Added, Reopen { lease, end, disk, late })).unwrap();
    assert_eq!(it.log.are_stored(lease.file, 0, [Offset(50)]), Ok(true));
    let retried = &it.log.file(lease.file).unwrap().amendments[0].retried;
    let read_as = retried.first().map_or(first(1).writer, |it| it.writer);
    assert_eq!(substitute.unwrap_or(retry.writer), read_as, "the batch is in the file twice");
    assert_eq!(retry.sequence, first(1).sequence);
}
