//! Telling a gateway which of a Kafka producer's batches are stored (K2), and folding chunks into the catalog to keep that
//! search short (K4).
//!
//! The leader asks the holders itself, since a token that may only append can't read, and no token may speak for another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::stream::{self, FuturesUnordered, StreamExt};
use protocol::level::Added;
use protocol::messages::LONG_POLL;
use protocol::messages::kafka_batches::{
    BatchList, FOUND_BATCHES_MAX, FindBatches, FoundBatches, KafkaProducer, LATEST_BATCHES, ListBatches,
    StoredBatch, keep_latest,
};
use protocol::{
    ChunkIndex, ChunkSize, FileId, Handle, Holder, Lease, LeaseId, Offset, Refusal, ReplicaSlot, Sequence,
    TokenId, Version, WriterId,
};

use super::Leader;
use super::kafka_old_ids::Claimant;
use crate::catalog::{Catalog, Command, Fold, LastBatches, Row};

/// A file is folded once it has this many unfolded chunks, or has had one for `FOLD_DELAY`.
const FOLD_CHUNKS: usize = 16;
const FOLD_DELAY: Duration = Duration::from_secs(60);
const FILES_FOLDED_AT_ONCE: usize = 16;
/// A trim waits this long for its chunks to be folded. It then goes ahead, since it may be what gets rid of an unreadable one.
const FOLD_TIMEOUT: Duration = Duration::from_millis(500);
/// A holder that hasn't answered by then may be paused, so the next is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(50);
const WRITERS_PER_ENTRY: usize = 4096;
const LIST_TIMEOUT: Duration = Duration::from_secs(5);

/// A prefix of a chunk, and who has it.
pub(super) struct Prefix {
    handle: Handle,
    version: Version,
    length: u32,
    /// It is empty if all the chunk's disks have been destroyed.
    holders: Vec<Holder>,
}

impl Leader {
    pub async fn find_batches(
        self: Arc<Self>,
        FindBatches { lease, writer, from, producer, .. }: FindBatches,
        token: Option<TokenId>,
    ) -> Result<Option<FoundBatches>, Refusal> {
        let file = lease.file;
        self.read(|catalog| serving(catalog, lease))?;
        let foreign = || Ok(Some(FoundBatches { is_foreign: true.into(), ..FoundBatches::default() }));
        if let Some(KafkaProducer::Idempotent(id)) = *producer
            && !self.read(|catalog| catalog.may_use_producer_id(token, id))
        {
            return foreign();
        }
        if !self.read(|catalog| catalog.has_kafka_writers(file)) {
            self.propose(Command::FoldKafkaBatches(Added, Fold { file, ..Fold::default() })).await?;
        }
        let stored = self.stored_writer(file, writer, token);
        let if_settled = |catalog: &Catalog| {
            serving(catalog, lease)?;
            Ok(catalog.are_predecessors_settled(lease).then_some(()))
        };
        if self.await_numbers(file, if_settled).await?.is_none() {
            runtime::cover("a Kafka producer waits for a lease to settle");
            return Ok(None);
        }
        let mark = self.ask_commit_mark(lease, runtime::now() + LONG_POLL).await;
        let mark =
            mark.ok_or_else(|| Refusal::Unavailable("the file's primary doesn't answer".to_owned()))?;
        let (mut batches, mut may_have_forgotten) = self.search(lease, mark, stored, from).await?;
        may_have_forgotten |= self.read(|catalog| catalog.may_have_lost_batches(file));
        if batches.is_empty() && self.read(|it| it.has_too_many_kafka_writers(token, self.clock.uptime())) {
            let reason = "too many Kafka producers have written lately; reuse producers, or lower producer.id.expiration.ms";
            return Err(Refusal::Unavailable(reason.to_owned()));
        }
        let next = batches.last().map(StoredBatch::next_sequence).unwrap_or_default();
        if let (Some(KafkaProducer::Idempotent(id)), Some(token)) = (*producer, token)
            && !self.claim_producer_id(lease, mark, Claimant { id, writer, token, next }).await?
        {
            return foreign();
        }
        self.kafka_producers.lock().handle_session(
            file,
            stored,
            token,
            *producer == Some(KafkaProducer::Gateway),
        );
        batches.retain(|batch| from < batch.next_sequence());
        let numbered = self.await_numbers(file, |catalog| catalog.number_batches(file, &batches)).await?;
        Ok(numbered.map(|batches| FoundBatches {
            next,
            batches,
            may_have_forgotten,
            ..FoundBatches::default()
        }))
    }

    /// Finds a writer's latest batches below `mark`, and says whether any may have been forgotten. Its offsets rise (W2), so the
    /// search goes backwards, and ends at a batch that begins at or before `from`.
    async fn search(
        &self,
        lease: LeaseId,
        mark: Offset,
        writer: WriterId,
        from: Sequence,
    ) -> Result<(Vec<StoredBatch>, bool), Refusal> {
        // One state of the catalog must say both what is folded and what is not.
        let (prefixes, folded, mut may_have_forgotten) = self.read(|catalog| {
            let file = lease.file;
            let prefixes = self.unfolded_prefixes_below(catalog, lease, mark)?;
            let folded = catalog.folded_batches(file, writer).unwrap_or_default().to_vec();
            Ok::<_, Refusal>((prefixes, folded, catalog.has_forgotten_kafka_writers(file)))
        })?;
        let mut batches = Vec::<StoredBatch>::new();
        // A busy producer's last batch is nearly always in one of the last two chunks.
        let (older, newest) = prefixes.split_at(prefixes.len().saturating_sub(2));
        for wave in std::iter::once(newest).chain(older.rchunks(FOLD_CHUNKS)) {
            for list in
                try_join_all(wave.iter().map(|prefix| self.list_batches(prefix, Some(writer)))).await?
            {
                may_have_forgotten |= list.is_partial;
                batches.extend(list.writers.into_iter().flat_map(|(_, listed)| listed));
            }
            if batches.iter().any(|batch| batch.sequence <= from) || batches.len() >= FOUND_BATCHES_MAX {
                break;
            }
        }
        batches.extend(folded);
        keep_latest(&mut batches, FOUND_BATCHES_MAX);
        Ok((batches, may_have_forgotten))
    }

    /// All that the catalog doesn't list, up to a commit mark of this lease.
    pub(super) fn unfolded_prefixes_below(
        &self,
        catalog: &Catalog,
        lease: LeaseId,
        mark: Offset,
    ) -> Result<Vec<Prefix>, Refusal> {
        let lease = serving(catalog, lease)?;
        let mut prefixes = self.unfolded_prefixes(catalog, lease.id.file);
        prefixes.retain(|prefix| prefix.handle.index < lease.unrecorded);
        prefixes.extend(committed_prefixes(&lease, mark, catalog.chunk_size()));
        Ok(prefixes)
    }

    fn unfolded_prefixes(&self, catalog: &Catalog, file: FileId) -> Vec<Prefix> {
        self.prefixes_of(catalog, file, catalog.unfolded_rows(file))
    }

    pub(super) fn prefixes_of(
        &self,
        catalog: &Catalog,
        file: FileId,
        rows: impl Iterator<Item = Row>,
    ) -> Vec<Prefix> {
        let registry = self.registry.read();
        let prefixes = rows.map(|row| {
            let mut disks = catalog.disks_of(file, &row);
            disks.sort_by_key(|disk| registry.read_order(*disk));
            let holders = disks.into_iter().filter_map(|disk| catalog.holder(disk)).collect();
            Prefix { handle: row.handle(file), version: row.version, length: row.digest().length, holders }
        });
        prefixes.collect()
    }

    /// Takes the list of whichever holder gives one first.
    pub(super) async fn list_batches(
        &self,
        prefix: &Prefix,
        writer: Option<WriterId>,
    ) -> Result<BatchList, Refusal> {
        let &Prefix { handle, version, length, ref holders } = prefix;
        let ask = async |&Holder { ref addr, disk }: &Holder| {
            let request = ListBatches { added: Added, disk, handle, version, length, writer };
            self.batch_list_pool.call(addr, &request, LIST_TIMEOUT).await
        };
        let (mut unasked, mut calls) = (holders.iter(), FuturesUnordered::new());
        let mut outcome = Ok(BatchList { writers: Vec::new(), is_partial: true });
        loop {
            calls.extend(unasked.next().map(&ask));
            match runtime::timeout(HEDGE_DELAY, calls.next()).await {
                Ok(Some(Ok(list))) => return Ok(list),
                Ok(Some(Err(error))) => {
                    outcome = Err(Refusal::Unavailable(format!(
                        "no holder of chunk {handle} can list its batches: {error}"
                    )));
                }
                Ok(None) => return outcome,
                Err(_) => {}
            }
        }
    }

    /// Records whose batches a provisional seal has, since no disk can tell that once a second seal has cut them (S13).
    pub async fn keep_listing_provisional_batches(self: Arc<Self>, lease: LeaseId) {
        let interval = self.config.heartbeat_interval;
        // A seal with two holders is nearly always final before it could lose both.
        if self
            .read(|catalog| catalog.provisional_rows(lease).iter().all(|row| row.holders.iter().count() > 1))
        {
            runtime::sleep(interval).await;
        }
        for attempt in 0.. {
            let state =
                |it: &Catalog| it.provisional(lease).map(|seal| (seal.version, seal.kafka_batches.is_some()));
            let Some((version, is_listed)) = self.read(state) else { return };
            if !is_listed && let Some(batches) = self.list_provisional_batches(lease).await {
                // The next attempt proposes it again if it is still needed.
                let _ = self.propose(Command::NoteProvisionalBatches(Added, lease, version, batches)).await;
            }
            runtime::sleep(runtime::Backoff::new(interval / 64, LIST_TIMEOUT).delay(attempt)).await;
        }
    }

    /// `None` unless the list is whole, and fits in a log entry.
    async fn list_provisional_batches(&self, lease: LeaseId) -> Option<LastBatches> {
        let mut batches = LastBatches::new();
        for prefix in self.read(|it| self.prefixes_of(it, lease.file, it.provisional_rows(lease).into_iter()))
        {
            let list = self.list_batches(&prefix, None).await.ok().filter(|list| !list.is_partial)?;
            batches
                .extend(list.writers.into_iter().filter_map(|(writer, mut own)| Some((writer, own.pop()?))));
        }
        Some(batches).filter(|batches| batches.len() <= WRITERS_PER_ENTRY)
    }

    pub(super) async fn keep_folding(self: Arc<Self>) {
        loop {
            runtime::sleep(self.config.heartbeat_interval).await;
            if self.require_checked_history().is_ok() {
                let due =
                    self.read(|catalog| catalog.files_to_fold(FOLD_CHUNKS, FOLD_DELAY, self.clock.uptime()));
                self.fold_files(&due).await;
            }
        }
    }

    /// A producer's last batch may be in a chunk that is about to be trimmed, and its next must still be known to follow it.
    pub(super) async fn fold_before_trim(self: &Arc<Self>, files: &[FileId]) {
        if self.read(|catalog| files.iter().any(|file| catalog.has_kafka_writers(*file))) {
            let _ = runtime::timeout(FOLD_TIMEOUT, self.fold_files(files)).await;
        }
    }

    /// Whatever fails stays unfolded, and is tried again.
    async fn fold_files(self: &Arc<Self>, files: &[FileId]) {
        let fold = |file| async move { _ = self.fold(file).await };
        stream::iter(files.iter().copied()).for_each_concurrent(FILES_FOLDED_AT_ONCE, fold).await;
    }

    async fn fold(self: &Arc<Self>, file: FileId) -> Result<(), Refusal> {
        for wave in self.read(|catalog| self.unfolded_prefixes(catalog, file)).chunks(2 * FOLD_CHUNKS) {
            let lists = join_all(wave.iter().map(|prefix| self.list_batches(prefix, None))).await;
            for mut fold in folds_of(file, wave, lists) {
                self.kafka_producers.lock().describe(&mut fold);
                if !self.read(|catalog| catalog.has_room_for_fold(&fold, self.clock.uptime())) {
                    continue;
                }
                runtime::cover("Kafka's batches are folded into the catalog");
                self.propose(Command::FoldKafkaBatches(Added, fold)).await?;
            }
        }
        Ok(())
    }
}

fn serving(catalog: &Catalog, lease: LeaseId) -> Result<Lease, Refusal> {
    catalog.live_file(lease.file)?;
    catalog
        .lease(lease)
        .filter(|grant| grant.is_serving())
        .map(|grant| grant.lease.clone())
        .ok_or(Refusal::NoLease)
}

/// The parts of a lease's unrecorded chunks that are below a commit mark.
fn committed_prefixes(lease: &Lease, mark: Offset, chunk_size: ChunkSize) -> impl Iterator<Item = Prefix> {
    let indices = (lease.unrecorded.0..lease.limit.0).map(ChunkIndex);
    indices.take_while(move |index| chunk_size.start_of(*index) < mark).map(move |index| Prefix {
        handle: lease.id.handle(index),
        version: lease.id.version,
        length: (mark.0 - chunk_size.start_of(index).0).min(chunk_size.bytes().into()) as u32,
        holders: lease.replicas.iter().map(ReplicaSlot::holder).collect(),
    })
}

/// Merges the lists that could be fetched into as few folds as keep each log entry small.
fn folds_of(file: FileId, prefixes: &[Prefix], lists: Vec<Result<BatchList, Refusal>>) -> Vec<Fold> {
    let mut fetched = prefixes.iter().zip(lists).filter_map(|(prefix, list)| Some((prefix, list.ok()?)));
    let next_fold = || {
        let (mut fold, mut writers) = (Fold { file, ..Fold::default() }, BTreeMap::<_, Vec<_>>::new());
        while writers.len() < WRITERS_PER_ENTRY
            && let Some((prefix, list)) = fetched.next()
        {
            fold.chunks.push((prefix.handle.index, prefix.version));
            fold.list.is_partial |= list.is_partial;
            list.writers.into_iter().for_each(|(id, batches)| writers.entry(id).or_default().extend(batches));
        }
        writers.values_mut().for_each(|batches| keep_latest(batches, LATEST_BATCHES));
        fold.list.writers = writers.into_iter().collect();
        (!fold.chunks.is_empty()).then_some(fold)
    };
    std::iter::from_fn(next_fold).collect()
}
