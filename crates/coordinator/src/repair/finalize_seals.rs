//! Finalizing a provisional seal: bringing the lease's last chunks to three holders at the seal's version (S11, S13).
//!
//! Nobody can read such a chunk until a holder has adopted it, and readers can't trust it against duplicates
//! until three have. So this waits for no grace period or budget, but only lets the next lease's appends go first.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use protocol::messages::chunkserver_control::Examine;
use protocol::{ChunkDigest, ChunkIndex, Handle, Incarnation, LeaseId, Version};

use super::chunkserver_calls::{self, AdoptRequest, CopyError};
use super::disk_status::Liveness;
use super::plan::Move;
use super::priority::ChunkHealth;
use super::propose;
use crate::catalog::{Catalog, DiskNumber, DiskState, HolderChange, Housekeeping, Reseal, Row};
use crate::service::Leader;
use crate::service::leases::{combined_prefix, follow_good_frames};

const CONCURRENT_COPIES_PER_LEASE: usize = 4;

pub async fn finalize_loop(leader: Arc<Leader>) {
    let start = |lease| {
        if leader.repair.pending_seals.lock().begin(lease) {
            leader.spawn(finalize_seal(leader.clone(), lease));
        }
    };
    let mut seals = leader.seals.subscribe();
    loop {
        let provisional: Vec<_> = leader.read(|it| it.provisional_seals().map(|(lease, _)| lease).collect());
        provisional.into_iter().for_each(start);
        while let Ok(lease) = seals.recv().await {
            start(lease);
        }
    }
}

/// The leases whose seals are being finalized, each with the reason that its last attempt failed.
#[derive(Default)]
pub struct PendingSeals(BTreeMap<LeaseId, Option<String>>);

impl PendingSeals {
    fn begin(&mut self, lease: LeaseId) -> bool {
        let is_new = !self.0.contains_key(&lease);
        self.0.entry(lease).or_default();
        is_new
    }

    pub fn stuck_reasons(&self) -> impl Iterator<Item = &String> {
        self.0.values().flatten()
    }
}

async fn finalize_seal(leader: Arc<Leader>, lease: LeaseId) {
    let config = &leader.config.repair;
    runtime::sleep(config.finalize_delay).await;
    let mut chunks = BTreeMap::<ChunkIndex, ChunkRecovery>::new();
    let timeouts = runtime::Backoff::new(config.adopt_timeout, config.request_timeout);
    let backoff = runtime::Backoff::new(config.tick_interval / 8, config.retry_interval / 2);
    let mut failures = 0;
    while let Some((lease_disks, rows)) =
        leader.read(|catalog| Some((catalog.provisional(lease)?.disks, catalog.provisional_rows(lease))))
    {
        chunks.retain(|index, chunk| {
            rows.iter().any(|row| (row.index, row.version) == (*index, chunk.version))
        });
        for row in &rows {
            chunks
                .entry(row.index)
                .or_insert_with(|| ChunkRecovery::new(lease.handle(row.index), row.version, lease_disks));
        }
        join_all(chunks.values_mut().map(|chunk| chunk.request_adoption(&leader, timeouts.delay(failures))))
            .await;
        let copying: Vec<_> = chunks.values_mut().map(|chunk| chunk.re_replicate(&leader)).collect();
        let outcomes: Vec<_> =
            stream::iter(copying).buffer_unordered(CONCURRENT_COPIES_PER_LEASE).collect().await;
        let stuck_reason = match outcomes.into_iter().collect() {
            Ok(rows) => propose(&leader, Housekeeping::FinalizeSeal { lease, rows })
                .await
                .err()
                .map(|it| it.to_string()),
            Err(stuck_reason) => Some(stuck_reason),
        };
        if stuck_reason.is_none() {
            leader.repair.request_audits(lease_disks);
            break;
        }
        leader.repair.pending_seals.lock().0.insert(lease, stuck_reason);
        join_all(chunks.values_mut().map(|chunk| chunk.look_for_unreadable_frame(&leader))).await;
        runtime::sleep(runtime::jitter(backoff.delay(failures))).await;
        failures += 1;
    }
    leader.repair.pending_seals.lock().0.remove(&lease);
}

/// The recovery of one provisional chunk, at one version. It is only in memory: a new leader asks the disks again.
struct ChunkRecovery {
    handle: Handle,
    version: Version,
    /// The disks of the lease's three replicas.
    lease_disks: [DiskNumber; 3],
    /// Holders that have the chunk at this version.
    confirmed: Vec<DiskNumber>,
    /// The disks that have replied that they lack the chunk, and the process that replied.
    lacking: BTreeMap<DiskNumber, Incarnation>,
    /// Whether to try a copy that merges the partial replicas. Set when something has been learned since the last
    /// try.
    should_try_merge: bool,
    failed_target: Option<DiskNumber>,
    failed_copies: u32,
}

impl ChunkRecovery {
    fn new(handle: Handle, version: Version, lease_disks: [DiskNumber; 3]) -> Self {
        let (confirmed, lacking) = Default::default();
        Self {
            handle,
            version,
            lease_disks,
            confirmed,
            lacking,
            should_try_merge: false,
            failed_target: None,
            failed_copies: 0,
        }
    }

    fn row(&mut self, leader: &Leader) -> Result<Row, String> {
        leader.read(|catalog| {
            let row = catalog.row_of(self.handle).filter(|row| row.version == self.version);
            let row = *row.ok_or("a chunk changed while its seal was being finalized")?;
            self.confirmed.retain(|disk| catalog.surviving_holders(&row).any(|holder| holder == *disk));
            Ok(row)
        })
    }

    /// The disks that may have some of the chunk, likeliest first.
    fn candidates(&self, row: &Row) -> Vec<DiskNumber> {
        let mut disks = self.confirmed.clone();
        for disk in row.holders.iter().chain(self.lease_disks).chain(self.lacking.keys().copied()) {
            if !disks.contains(&disk) {
                disks.push(disk);
            }
        }
        disks
    }

    fn adopt_requests(&self, catalog: &Catalog, row: &Row) -> Vec<AdoptRequest> {
        let unconfirmed = self.candidates(row).into_iter().skip(self.confirmed.len());
        let requests =
            unconfirmed.filter_map(|disk| AdoptRequest::new(catalog, self.handle, self.version, disk));
        let is_worth_asking = |AdoptRequest { receipt, .. }: &AdoptRequest| {
            row.holders.contains(receipt.disk)
                || self.lacking.get(&receipt.disk) != Some(&receipt.incarnation)
        };
        requests.filter(is_worth_asking).collect()
    }

    /// Asks every disk that may have the chunk to adopt it. A replica that missed the seal but matches it becomes a
    /// holder, and a holder that doesn't match is removed.
    async fn request_adoption(&mut self, leader: &Arc<Leader>, timeout: Duration) {
        let Ok(row) = self.row(leader) else { return };
        if !self.confirmed.is_empty() {
            // Nothing else repairs a provisional chunk, so a holder that has been lost since it confirmed is dropped
            // here.
            let (_, status_table) = leader.repair.cached_disk_status(leader);
            let health =
                ChunkHealth { status_table: &status_table, handle: self.handle, holders: row.holders };
            self.confirmed.retain(|disk| health.liveness(*disk) < Liveness::Lost);
        }
        if self.confirmed.len() == 3 {
            return;
        }
        let requests = leader.read(|catalog| self.adopt_requests(catalog, &row));
        let mut replies = gather_adopt_replies(leader, &requests, !self.confirmed.is_empty(), timeout).await;
        // A holder with a bad sector says neither yes nor no, but its other frames can be copied.
        let is_damaged = |disk| {
            leader.registry.read().disk_report(disk).is_some_and(|it| it.damaged.contains(&self.handle))
        };
        let surviving: Vec<_> = leader.read(|catalog| catalog.surviving_holders(&row).collect());
        self.should_try_merge |= surviving.into_iter().any(is_damaged);
        // Holders first, so that a new holder never replaces one that has replied.
        replies.sort_by_key(|(request, _)| !row.holders.contains(request.receipt.disk));
        for (request, has_chunk) in replies {
            let (disk, handle, version) = (request.receipt.disk, self.handle, self.version);
            let Ok(row) = self.row(leader) else { return };
            let change = match (has_chunk, row.holders.contains(disk)) {
                (true, true) => None,
                (true, false) => {
                    runtime::cover("a late replica matched its seal");
                    Some(request.to_add_holder(self.holder_replaced_by(leader, disk, &row)))
                }
                (false, true) => {
                    runtime::cover("a holder lost a chunk between its report and the seal");
                    Some(HolderChange::Remove { handle, version, disk })
                }
                (false, false) => None,
            };
            if let Some(change) = change
                && propose(leader, Housekeeping::ChangeHolders(vec![change])).await.is_err()
            {
                continue;
            }
            if has_chunk {
                self.confirmed.push(disk);
            } else {
                self.lacking.insert(disk, request.receipt.incarnation);
                self.should_try_merge = true;
            }
        }
    }

    /// A holder that hasn't confirmed, and that `disk` could take the place of.
    fn holder_replaced_by(&self, leader: &Leader, disk: DiskNumber, row: &Row) -> Option<DiskNumber> {
        leader.read(|catalog| {
            let silent = catalog.surviving_holders(row).filter(|holder| !self.confirmed.contains(holder));
            silent.max_by_key(|holder| catalog.disk(*holder).server == catalog.disk(disk).server)
        })
    }

    /// Copies the chunk until three holders have confirmed it, and gives its row as it then is.
    async fn re_replicate(&mut self, leader: &Arc<Leader>) -> Result<Row, String> {
        loop {
            let row = self.row(leader)?;
            match self.confirmed.len() {
                3 => return Ok(row),
                0 if !std::mem::take(&mut self.should_try_merge) => {
                    return Err(self.reseal(leader, &row).await);
                }
                _ => self.copy(leader, &row).await?,
            }
        }
    }

    async fn copy(&mut self, leader: &Arc<Leader>, row: &Row) -> Result<(), String> {
        let (target, sources) = leader.read(|catalog| {
            let registry = leader.registry.read();
            let place =
                |excluded| registry.place_copy(catalog, &self.confirmed, |disk| Some(disk) != excluded);
            let mut sources = self.candidates(row);
            sources.sort_by_key(|disk| registry.read_order(*disk));
            (place(self.failed_target).or_else(|| place(None)), sources)
        });
        let target = target.ok_or(chunkserver_calls::NO_TARGET)?;
        let to = Move { target, replaces: self.holder_replaced_by(leader, target, row) };
        self.failed_target = Some(target);
        let is_urgent = self.confirmed.len() < 2;
        let copy = chunkserver_calls::copy(
            leader,
            self.handle,
            self.version,
            to,
            &sources,
            Duration::ZERO,
            is_urgent,
        );
        let copied = chunkserver_calls::unless_target_stalls(
            leader,
            target,
            &self.confirmed,
            self.failed_copies,
            copy,
        )
        .await;
        self.failed_copies += u32::from(copied.is_err());
        if matches!(copied, Err(CopyError::NoSource)) {
            // The holders that confirmed the chunk may have lost it since, and it can't be sealed again while they
            // count.
            self.confirmed.clear();
        }
        copied.map_err(|error| error.to_string())?;
        self.failed_target = None;
        self.confirmed.push(target);
        Ok(())
    }

    /// Seals the chunk again from its stale replicas, if all its holders are destroyed. Either way finalizing has to
    /// start over, and the reason is returned.
    async fn reseal(&mut self, leader: &Arc<Leader>, row: &Row) -> String {
        if leader.read(|catalog| catalog.surviving_holders(row).next().is_some()) {
            return "no holder of a sealed chunk answers; bring one back, or `server forget` them".to_owned();
        }
        let [a, b, c] = self.lease_disks.map(|disk| self.examine(leader, disk, row));
        let verified: [_; 3] = tokio::join!(a, b, c).into();
        let disks: Vec<_> =
            (0..3).filter_map(|slot| verified[slot].map(|_| self.lease_disks[slot])).collect();
        let is_left = |disk: &DiskNumber| leader.read(|it| it.disk(*disk).state != DiskState::Destroyed);
        if self.lease_disks.iter().any(|disk| is_left(disk) && !disks.contains(disk)) {
            return "a disk that had the chunk is silent; bring it back, or `server forget` it".to_owned();
        }
        let longest = verified.into_iter().flatten().max_by_key(|it| it.length).unwrap_or_default();
        let Some(merged) = combined_prefix(leader, self.handle, &disks, longest, row.digest().length).await
        else {
            return "a disk that has part of a sealed chunk doesn't answer, or can't give its next frame"
                .to_owned();
        };
        if merged != longest && merged == row.digest() {
            self.should_try_merge = true;
            return "a sealed chunk has yet to be merged from its partial replicas".to_owned();
        }
        let reseal = Reseal { handle: self.handle, version: self.version, verified, merged };
        if let Err(refusal) = leader.read(|catalog| catalog.choose_new_end(&reseal)) {
            return refusal.to_string();
        }
        runtime::cover("a chunk is sealed again");
        tracing::warn!(handle = %self.handle, "a chunk lost all its holders, and is sealed again");
        let outcome = propose(leader, Housekeeping::Reseal(reseal)).await;
        outcome
            .map_or_else(|refusal| refusal.to_string(), |_| "a chunk has just been sealed again".to_owned())
    }

    /// A holder that can't read a frame neither confirms its chunk nor is removed. If every disk is up and still none
    /// has confirmed, this finds the frame that is missing, for the alarm (S10).
    async fn look_for_unreadable_frame(&mut self, leader: &Leader) {
        let Ok(row) = self.row(leader) else { return };
        if !self.confirmed.is_empty() {
            return leader.repair.unreadable_frames.lock().forget(self.handle);
        }
        let mut disks = self.candidates(&row);
        disks.retain(|disk| leader.read(|catalog| catalog.disk(*disk).state != DiskState::Destroyed));
        if !row.holders.iter().any(|disk| disks.contains(&disk))
            || !disks.iter().all(|disk| leader.registry.read().is_responsive(*disk))
        {
            return;
        }
        follow_good_frames(leader, self.handle, &disks, ChunkDigest::default(), row.digest().length).await;
    }

    async fn examine(&self, leader: &Leader, disk: DiskNumber, row: &Row) -> Option<ChunkDigest> {
        let (holder, log_position) =
            leader.read(|catalog| Some((catalog.holder(disk)?, catalog.log_position())))?;
        let request =
            Examine { log_position, disk: holder.disk, handle: self.handle, at_most: row.digest().length };
        chunkserver_calls::call(leader, &holder.addr, disk, &request, Duration::ZERO).await.ok()
    }
}

/// Sends the requests, and gathers the replies. Once there is a replica to copy from, the others get only as long
/// again as that one took, plus `timeout`.
async fn gather_adopt_replies<'a>(
    leader: &Leader,
    requests: &'a [AdoptRequest],
    has_source: bool,
    timeout: Duration,
) -> Vec<(&'a AdoptRequest, bool)> {
    let began = runtime::now();
    let mut deadline = has_source.then_some(began + timeout);
    let mut asking = FuturesUnordered::new();
    for request in requests {
        asking.push(async move { (request, request.send(leader).await) });
    }
    let mut replies = Vec::new();
    let latest = began + leader.config.repair.request_timeout;
    while let Ok(Some((request, reply))) =
        runtime::timeout_at(deadline.unwrap_or(latest), asking.next()).await
    {
        replies.extend(reply.map(|has_chunk| (request, has_chunk)));
        if reply == Some(true) {
            deadline.get_or_insert(runtime::now() + began.elapsed() + timeout);
        }
    }
    replies
}
