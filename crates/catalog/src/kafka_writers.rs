//! The latest batches of each Kafka producer in each file, so that nobody has to search old chunks for them (K4).
//!
//! Once a gateway has asked about a file, each chunk that is recorded for it is *unfolded*, until the leader has fetched the
//! chunk's list of batches and folded that into this table. So a writer's batches are in the table, in an unfolded chunk, or
//! in a lease's unrecorded chunks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use consensus::{BadPart, PartId};
use imbl::{OrdMap, OrdSet};
use protocol::level::{Feature, Since};
use protocol::messages::amendments::AmendmentKind;
use protocol::messages::kafka_batches::{BatchList, LATEST_BATCHES, StoredBatch, keep_latest};
use protocol::{ChunkIndex, FileId, Refusal, TokenId, Version, WriterId};
use serde::{Deserialize, Serialize};

use super::parts::{Diff, PartBytes, PartKey, Parts, Table, restore_entry};
use super::quotas::{Ledger, Owner};
use super::snapshot::{KAFKA_FILE, KAFKA_WRITER, UNFOLDED_CHUNK};
use super::{Catalog, Grant, Row, Uptime};

/// A producer counts once for each file that it writes to. This many take about 150 MB.
const WRITERS_MAX: u64 = 500_000;
/// A writer may be forgotten once it has been idle for this long, which is Kafka's default too.
pub(super) const WRITER_RETENTION: Duration = Duration::from_secs(24 * 60 * 60);
/// In a full table, it is kept for this long. By default, clients stop retrying a batch within five minutes.
const CROWDED_RETENTION: Duration = Duration::from_secs(15 * 60);
/// Room beyond a full table, for producers that had begun before it filled.
const SPARE_WRITERS: u64 = 250_000;
/// How many of the tokens that have produced to a file are remembered.
const TOKENS_MAX: usize = 32;
/// Bounds the work of one log entry.
const REMOVALS_PER_STEP: usize = 256;

/// What the leader has fetched from the holders of some of a file's chunks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fold {
    pub file: FileId,
    /// Each chunk, with the version that it had. A fold of none only notes that the file has Kafka producers.
    pub chunks: Vec<(ChunkIndex, Version)>,
    pub list: BatchList,
    /// A token that has begun to produce to the file. Only 0.3.0 logs one.
    pub token: Since<2, Option<TokenId>>,
    /// The token of each of the list's writers, as far as the leader remembers.
    pub owners: Since<2, BTreeMap<WriterId, TokenId>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct KafkaFile {
    has_forgotten: bool,
    /// The tokens that have produced to the file, the newest first. It is empty from level 3.
    tokens: Since<2, Vec<TokenId>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct KafkaWriter {
    /// The token that it counts against. At level 1, that is the owner of its file.
    owner: Owner,
    folded: Uptime,
    batches: Vec<StoredBatch>,
}

type WriterKey = (FileId, WriterId);

/// `by_age`, `owners_by_age` and `counts` aren't in a snapshot.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct KafkaWriters {
    files: OrdMap<FileId, KafkaFile>,
    /// Each with the time at which it was recorded.
    unfolded: OrdMap<(FileId, ChunkIndex), Uptime>,
    writers: OrdMap<WriterKey, KafkaWriter>,
    by_age: OrdSet<(Owner, Uptime, WriterKey)>,
    /// Each owner, with the time of its oldest writer.
    owners_by_age: OrdSet<(Uptime, Owner)>,
    counts: Ledger<()>,
}

impl KafkaWriters {
    /// A chunk has been recorded, or its length has changed.
    pub fn handle_recorded(&mut self, file: FileId, index: ChunkIndex, now: Uptime) {
        if self.files.contains_key(&file) {
            self.unfolded.insert((file, index), now);
        }
    }

    pub fn handle_dropped(&mut self, file: FileId, index: ChunkIndex) {
        if self.unfolded.contains_key(&(file, index)) {
            self.unfolded.remove(&(file, index));
            self.files[&file].has_forgotten = true;
        }
    }

    /// A lease has been trimmed away before its seal, so its last batches were never listed.
    pub fn handle_dropped_lease(&mut self, file: FileId) {
        self.files.get_mut(&file).into_iter().for_each(|it| it.has_forgotten = true);
    }

    /// Drops some of what is known of a file that is being purged, and returns whether any is left.
    pub fn purge_some(&mut self, file: FileId) -> bool {
        let writers = self.writers.range((file, WriterId(0))..=(file, WriterId(u64::MAX)));
        let keys = Vec::from_iter(writers.map(|(key, _)| *key).take(REMOVALS_PER_STEP));
        keys.iter().for_each(|key| _ = self.remove(*key));
        keys.len() == REMOVALS_PER_STEP
    }

    /// The file has been purged, and so has no writers or chunks left.
    pub fn forget_file(&mut self, file: FileId) {
        self.files.remove(&file);
    }

    pub fn forget_tokens(&mut self) {
        let listing = self.files.iter().filter(|(_, it)| !it.tokens.is_empty()).map(|(file, _)| *file);
        Vec::from_iter(listing).iter().for_each(|file| self.files[file].tokens.clear());
    }

    fn insert(&mut self, key: WriterKey, writer: KafkaWriter) {
        self.change_ages(writer.owner, |ages| _ = ages.insert((writer.owner, writer.folded, key)));
        self.counts.resize(writer.owner, 0, 1);
        self.writers.insert(key, writer);
    }

    fn remove(&mut self, key: WriterKey) -> Option<KafkaWriter> {
        let writer = self.writers.remove(&key)?;
        self.change_ages(writer.owner, |ages| _ = ages.remove(&(writer.owner, writer.folded, key)));
        self.counts.resize(writer.owner, 1, 0);
        Some(writer)
    }

    fn change_ages(&mut self, owner: Owner, change: impl FnOnce(&mut OrdSet<(Owner, Uptime, WriterKey)>)) {
        if let Some((folded, _)) = self.oldest(owner) {
            self.owners_by_age.remove(&(folded, owner));
        }
        change(&mut self.by_age);
        if let Some((folded, _)) = self.oldest(owner) {
            self.owners_by_age.insert((folded, owner));
        }
    }

    /// Forgets some writers that have expired, whoever owns them. A token that has been replaced has no more folds of its own.
    fn expire_some(&mut self, now: Uptime) {
        for _ in 0..REMOVALS_PER_STEP {
            let Some(&(_, owner)) = self.owners_by_age.get_min() else { break };
            if !self.forget_oldest(owner, |folded| folded + WRITER_RETENTION < now) {
                break;
            }
        }
    }

    /// Whom a writer counts against if the leader doesn't remember its token: the same as before, or else the file's newest.
    fn likely_token(&self, key: WriterKey) -> Option<TokenId> {
        let newest = *self.files.get(&key.0)?.tokens.first()?;
        Some(self.writers.get(&key).and_then(|known| known.owner).unwrap_or(newest))
    }

    fn oldest(&self, owner: Owner) -> Option<(Uptime, WriterKey)> {
        let oldest = self.by_age.get_next(&(owner, Uptime::default(), (FileId(0), WriterId(0))));
        oldest.filter(|it| it.0 == owner).map(|&(_, folded, key)| (folded, key))
    }

    fn is_crowded(&self, owner: Owner, now: Uptime, writers_max: u64) -> bool {
        self.counts.total() >= writers_max
            && self.counts.largest_owner() == Some(owner)
            && self.oldest(owner).is_some_and(|(folded, _)| now <= folded + CROWDED_RETENTION)
    }

    /// Forgets the owner's writer that has been idle for longest, if `is_due` takes its time. Returns whether it did.
    fn forget_oldest(&mut self, owner: Owner, is_due: impl Fn(Uptime) -> bool) -> bool {
        let Some((_, key)) = self.oldest(owner).filter(|(folded, _)| is_due(*folded)) else { return false };
        self.remove(key);
        self.files[&key.0].has_forgotten = true;
        true
    }

    /// If the table overflows, the owner with most writers gives way, so that one's flood can't push out another's few.
    fn add(
        &mut self,
        Fold { file, list, owners, .. }: Fold,
        file_owner: Owner,
        now: Uptime,
        writers_max: u64,
        spare: u64,
    ) {
        self.files.entry(file).or_default().has_forgotten |= list.is_partial;
        let mut charged = BTreeSet::from([file_owner]);
        for (writer, mut batches) in list.writers {
            let owner =
                owners.get(&writer).copied().or_else(|| self.likely_token((file, writer))).or(file_owner);
            charged.insert(owner);
            batches.extend(self.remove((file, writer)).into_iter().flat_map(|known| known.batches));
            keep_latest(&mut batches, LATEST_BATCHES);
            self.insert((file, writer), KafkaWriter { owner, folded: now, batches });
            if let Some(largest) = self.counts.largest_owner().filter(|_| self.counts.total() > writers_max) {
                let has_no_spare = self.counts.total() > writers_max + spare;
                self.forget_oldest(largest, |folded| has_no_spare || folded + CROWDED_RETENTION < now);
            }
        }
        for _ in 0..REMOVALS_PER_STEP {
            let retention =
                if self.counts.total() > writers_max { CROWDED_RETENTION } else { WRITER_RETENTION };
            if !charged.iter().any(|owner| self.forget_oldest(*owner, |folded| folded + retention < now)) {
                break;
            }
        }
    }
}

impl PartKey for WriterKey {
    fn to_numbers(&self) -> (u64, u64) {
        (self.0.0, self.1.0)
    }

    fn from_numbers(major: u64, minor: u64) -> Option<Self> {
        Some((FileId(major), WriterId(minor)))
    }
}

impl Table for KafkaWriters {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(KAFKA_FILE, table.of(|it| &it.files));
        parts.add_map(KAFKA_WRITER, table.of(|it| &it.writers));
        parts.add_map(UNFOLDED_CHUNK, table.of(|it| &it.unfolded));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        match id.0 {
            KAFKA_FILE => restore_entry(&mut self.files, id, bytes)?,
            KAFKA_WRITER => self.insert(PartKey::of_part(id)?, bytes.decode()?),
            _ => restore_entry(&mut self.unfolded, id, bytes)?,
        }
        Ok(())
    }
}

impl Catalog {
    pub(super) fn fold_kafka_batches(&mut self, mut fold: Fold) -> Result<(), Refusal> {
        let Fold { file, token, .. } = fold;
        let chunks = std::mem::take(&mut fold.chunks);
        self.require(Feature::Numbers)?;
        self.file(file).ok_or(Refusal::Removed)?;
        let (owner, now) = (self.ledgers.names.owner(&file), self.uptime());
        let spare = if self.has(Feature::KeptKafkaWriters) { SPARE_WRITERS } else { 0 };
        self.kafka_writers.add(fold, owner, now, WRITERS_MAX, spare);
        if self.has(Feature::KafkaTokens) {
            self.kafka_writers.expire_some(now);
        }
        let tokens = &mut self.kafka_writers.files[&file].tokens;
        if let Some(token) = token.filter(|it| !tokens.contains(it)) {
            tokens.insert(0, token);
            tokens.truncate(TOKENS_MAX);
        }
        for (index, version) in chunks {
            // A seal that has been reopened since has more batches (S11).
            if self.table.row(file, index).is_some_and(|row| row.version == version) {
                self.kafka_writers.unfolded.remove(&(file, index));
            }
        }
        Ok(())
    }

    /// Whether a gateway has asked about the file's Kafka producers. Until then it has none.
    pub fn has_kafka_writers(&self, file: FileId) -> bool {
        self.kafka_writers.files.contains_key(&file)
    }

    pub fn has_forgotten_kafka_writers(&self, file: FileId) -> bool {
        self.kafka_writers.files.get(&file).is_some_and(|it| it.has_forgotten)
    }

    /// Whether batches that were acknowledged may be missing, since an operator has accepted a loss.
    pub fn may_have_lost_batches(&self, file: FileId) -> bool {
        let mut amendments = self.file(file).into_iter().flat_map(|it| it.amendments.iter());
        // A lost history may also have had an earlier file of this name.
        self.history_mark() > 0 || amendments.any(|it| !matches!(it.kind, AmendmentKind::Reopened { .. }))
    }

    /// A writer's latest batches in the chunks that have been folded.
    pub fn folded_batches(&self, file: FileId, writer: WriterId) -> &[StoredBatch] {
        self.kafka_writers.writers.get(&(file, writer)).map_or(&[], |it| &it.batches)
    }

    /// Whether a chunk may have the only trace of a producer that has yet to expire.
    pub(super) fn awaits_fold(&self, file: FileId, row: &Row, now: Uptime) -> bool {
        self.kafka_writers.unfolded.get(&(file, row.index)).is_some_and(|at| now <= *at + WRITER_RETENTION)
    }

    /// Whether a lease that isn't sealed may have the only trace of a producer, which a disk could yet bring back.
    pub(super) fn may_hide_kafka_writers(&self, grant: &Grant) -> bool {
        self.has_kafka_writers(grant.lease.id.file)
            && !self.is_abandoned(grant.lease.id)
            && !grant.disks.iter().all(|disk| self.is_destroyed(*disk))
    }

    /// Whether a token's new producers must wait, since they would push out one that may still be retrying.
    pub fn has_too_many_kafka_writers(&self, token: Option<TokenId>, now: Uptime) -> bool {
        self.has(Feature::KeptKafkaWriters) && self.kafka_writers.is_crowded(token, now, WRITERS_MAX)
    }

    /// A file's unfolded chunks in order, but for those that a second seal could still shorten (S13).
    pub fn unfolded_rows(&self, file: FileId) -> impl Iterator<Item = &Row> {
        let unfolded =
            self.kafka_writers.unfolded.range((file, ChunkIndex(0))..=(file, ChunkIndex(u32::MAX)));
        let rows = unfolded.filter_map(move |((_, index), _)| self.table.row(file, *index));
        // A lease counts as settled once its provisional chunks are trimmed, though a snapshot may still hold them.
        let held_below = self.end_of_held_chunks(file);
        rows.filter(move |row| row.index < held_below || !self.is_provisional(row.handle(file)))
    }

    /// The files that have this many unfolded chunks, or one that was recorded this long ago.
    pub fn files_to_fold(&self, chunks: usize, age: Duration, now: Uptime) -> Vec<FileId> {
        let unfolded = Vec::from_iter(self.kafka_writers.unfolded.iter().map(|((file, _), at)| (*file, *at)));
        let is_due = |of_file: &&[(FileId, Uptime)]| {
            of_file.len() >= chunks || of_file.iter().any(|(_, at)| *at + age <= now)
        };
        unfolded.chunk_by(|a, b| a.0 == b.0).filter(is_due).map(|of_file| of_file[0].0).collect()
    }
}

#[test]
fn writers_are_forgotten_after_a_day_or_by_their_own_owners_flood() {
    let batch = StoredBatch {
        sequence: protocol::Sequence(0),
        records: 1,
        place: Default::default(),
        checksum: None.into(),
    };
    let fold = |file, ids: std::ops::Range<u64>| Fold {
        file: FileId(file),
        list: BatchList { writers: ids.map(|id| (WriterId(id), vec![batch])).collect(), is_partial: false },
        ..Fold::default()
    };
    let [quiet, flooding] = [1, 2].map(|id| Some(protocol::TokenId(id)));
    let hours = |hours| Uptime(Duration::from_hours(hours));
    let kept = |table: &KafkaWriters| Vec::from_iter(table.writers.keys().map(|(_, writer)| writer.0));
    let mut table = KafkaWriters::default();
    table.add(fold(1, 0..2), quiet, hours(0), 5, 0);
    table.add(fold(2, 10..20), flooding, hours(1), 5, 0);
    assert_eq!(kept(&table), [0, 1, 17, 18, 19]);
    assert_eq!([1, 2].map(|file| table.files[&FileId(file)].has_forgotten), [false, true]);
    table.add(fold(1, 1..2), quiet, hours(25), 5, 0);
    assert_eq!(kept(&table), [1, 17, 18, 19]);
    assert!(table.files[&FileId(1)].has_forgotten);

    // With spare room, a flood pushes out only idle writers, and then has to wait.
    table.add(fold(2, 20..26), flooding, hours(26), 5, 3);
    assert_eq!(kept(&table), [1, 20, 21, 22, 23, 24, 25]);
    assert_eq!([quiet, flooding].map(|owner| table.is_crowded(owner, hours(26), 5)), [false, true]);
    assert!(!table.is_crowded(flooding, hours(27), 5));
    table.add(fold(2, 30..31), flooding, hours(27), 5, 3);
    assert_eq!(kept(&table), [1, 23, 24, 25, 30]);
}

#[test]
fn writers_count_against_the_token_that_produces_and_expire_without_it() {
    let [maker, quiet, flooding] = [1, 2, 3].map(TokenId);
    let file = FileId(1);
    let now = Uptime::default();
    let mut table = KafkaWriters::default();
    table.files.insert(file, KafkaFile { has_forgotten: false, tokens: vec![flooding, quiet].into() });
    let list =
        BatchList { writers: (0..6).map(|id| (WriterId(id), Vec::new())).collect(), is_partial: false };
    let owners = BTreeMap::from([(WriterId(0), quiet), (WriterId(1), flooding)]).into();
    table.add(Fold { file, list, owners, ..Fold::default() }, Some(maker), now, 5, 0);
    assert_eq!([maker, quiet, flooding].map(|it| table.is_crowded(Some(it), now, 5)), [false, false, true]);
    assert!(table.writers.contains_key(&(file, WriterId(0))));
    table.expire_some(now + WRITER_RETENTION);
    assert_eq!(table.writers.len(), 5);
    table.expire_some(now + 2 * WRITER_RETENTION);
    assert!(table.writers.is_empty() && table.owners_by_age.is_empty());
}
