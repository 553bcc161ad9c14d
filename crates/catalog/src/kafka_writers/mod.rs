//! The latest batches of each Kafka producer in each file, so that nobody has to search old chunks for them (K4).
//!
//! Once a gateway has asked about a file, each chunk that is recorded for it is *unfolded*, until the leader has fetched the
//! chunk's list of batches and folded that into this table. So a writer's batches are in the table, in an unfolded chunk, or
//! in a lease's unrecorded chunks.

mod level_2;
mod room;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use consensus::{BadPart, PartId};
use imbl::{OrdMap, OrdSet};
use protocol::level::{Feature, Since};
use protocol::messages::amendments::AmendmentKind;
use protocol::messages::kafka_batches::{BatchList, LATEST_BATCHES, StoredBatch, keep_latest};
use protocol::{ChunkIndex, FileId, Refusal, TokenId, Version, WriterId};
use serde::{Deserialize, Serialize};

use self::room::{Limits, WRITERS_MAX};
use super::parts::{Diff, PartBytes, PartKey, Parts, Table, restore_entry};
use super::quotas::{Ledger, Owner};
use super::snapshot::{KAFKA_FILE, KAFKA_WRITER, UNFOLDED_CHUNK};
use super::{Catalog, Grant, Row, Uptime};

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
    /// The writers whose ids gateways drew, as far as the leader remembers.
    pub drawn: Since<3, BTreeSet<WriterId>>,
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
    is_drawn: Since<3, bool>,
}

type WriterKey = (FileId, WriterId);

/// Only the first three fields are in a snapshot.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct KafkaWriters {
    files: OrdMap<FileId, KafkaFile>,
    /// Each with the time at which it was recorded.
    unfolded: OrdMap<(FileId, ChunkIndex), Uptime>,
    writers: OrdMap<WriterKey, KafkaWriter>,
    by_age: OrdSet<(Owner, Uptime, WriterKey)>,
    /// Each owner, with the time of its oldest writer.
    owners_by_age: OrdSet<(Uptime, Owner)>,
    drawn_by_age: OrdSet<(Uptime, WriterKey)>,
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

    fn merge(
        &mut self,
        key: WriterKey,
        mut batches: Vec<StoredBatch>,
        owner: Owner,
        is_drawn: bool,
        now: Uptime,
    ) {
        batches.extend(self.remove(key).into_iter().flat_map(|known| known.batches));
        keep_latest(&mut batches, LATEST_BATCHES);
        self.insert(key, KafkaWriter { owner, folded: now, batches, is_drawn: is_drawn.into() });
    }

    fn insert(&mut self, key: WriterKey, writer: KafkaWriter) {
        self.drawn_by_age.extend(writer.is_drawn.then_some((writer.folded, key)));
        self.change_ages(writer.owner, |ages| _ = ages.insert((writer.owner, writer.folded, key)));
        self.counts.resize(writer.owner, 0, 1);
        self.writers.insert(key, writer);
    }

    fn remove(&mut self, key: WriterKey) -> Option<KafkaWriter> {
        let writer = self.writers.remove(&key)?;
        self.change_ages(writer.owner, |ages| _ = ages.remove(&(writer.owner, writer.folded, key)));
        self.drawn_by_age.remove(&(writer.folded, key));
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

    fn oldest(&self, owner: Owner) -> Option<(Uptime, WriterKey)> {
        let oldest = self.by_age.get_next(&(owner, Uptime::default(), (FileId(0), WriterId(0))));
        oldest.filter(|it| it.0 == owner).map(|&(_, folded, key)| (folded, key))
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
        let file = fold.file;
        let chunks = std::mem::take(&mut fold.chunks);
        self.require(Feature::Numbers)?;
        self.file(file).ok_or(Refusal::Removed)?;
        let owner = self.ledgers.names.owner(&file);
        if !self.has(Feature::ProducerIdBlocks) {
            self.add_kafka_writers_below_level_3(fold, owner);
        } else if self.has_room_for_fold(&fold, self.uptime()) {
            let (now, limits) = (self.uptime(), self.kafka_writer_limits());
            self.kafka_writers.add_and_expire(fold, owner, now, limits);
        } else {
            return Err(Refusal::Unavailable("the table of Kafka's producers is full".to_owned()));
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

    /// A writer's latest batches in the chunks that have been folded. A writer that has only claimed its id has none (K1).
    pub fn folded_batches(&self, file: FileId, writer: WriterId) -> Option<&[StoredBatch]> {
        self.kafka_writers.writers.get(&(file, writer)).map(|it| &*it.batches)
    }

    /// Whether a chunk may have the only trace of a producer that has yet to expire.
    pub(super) fn awaits_fold(&self, file: FileId, row: &Row, now: Uptime) -> bool {
        self.kafka_writers
            .unfolded
            .get(&(file, row.index))
            .is_some_and(|at| now <= *at + self.producer_expiry())
    }

    /// Whether a lease that isn't sealed may have the only trace of a producer, which a disk could yet bring back.
    pub(super) fn may_hide_kafka_writers(&self, grant: &Grant) -> bool {
        self.has_kafka_writers(grant.lease.id.file)
            && !self.is_abandoned(grant.lease.id)
            && !grant.disks.iter().all(|disk| self.is_destroyed(*disk))
    }

    /// Whether a token's new producers must wait, since they would push out one that may still be retrying.
    pub fn has_too_many_kafka_writers(&self, token: Option<TokenId>, now: Uptime) -> bool {
        if self.has(Feature::ProducerIdBlocks) {
            return !self.kafka_writers.admits(token, now, self.kafka_writer_limits());
        }
        self.kafka_writers.is_crowded(token, now, level_2::WRITERS_MAX)
    }

    pub fn has_room_for_fold(&self, fold: &Fold, now: Uptime) -> bool {
        let owner = self.ledgers.names.owner(&fold.file);
        !self.has(Feature::ProducerIdBlocks)
            || self.kafka_writers.takes(fold, owner, now, self.kafka_writer_limits())
    }

    fn kafka_writer_limits(&self) -> Limits {
        Limits { writers: WRITERS_MAX, expiry: self.producer_expiry() }
    }

    /// A file's unfolded chunks in order, but for those that a second seal could still shorten (S13).
    pub fn unfolded_rows(&self, file: FileId) -> impl Iterator<Item = Row> {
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
