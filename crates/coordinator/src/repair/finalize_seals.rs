//! Finalizing a provisional seal: bringing the lease's last chunks to three holders at the seal's version (S11, S13).
//!
//! Nobody can read such a chunk until a holder has adopted it, or its uncommitted end until three have. So this
//! waits for no grace period or budget, and takes turns at the disks that it copies from. A seal that nobody is waiting for
//! also lets the next lease's appends go first.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use protocol::inventory::Item;
use protocol::level::{Added, Feature};
use protocol::messages::chunkserver_control::Leg;
use protocol::{ChunkDigest, ChunkIndex, FileId, Handle, Incarnation, LeaseId, Version};
use rpc::CallError;

use super::adoptions::{AdoptReply, Adoptions};
use super::chunkserver_calls::{self, AdoptRequest, CopyError, Sources};
use super::disk_status::Liveness;
use super::driver::{self, Turn};
use super::manager::{Demand, DemandKind};
use super::plan::{Move, NO_TARGET};
use super::priority::{ChunkHealth, Redundancy};
use super::propose;
use crate::catalog::{Catalog, DiskNumber, DiskState, HolderChange, Housekeeping, Row};
use crate::service::Leader;
use crate::service::recovery::{Resealing, cut_end, examine_replica, follow_good_frames, reseal};

const CONCURRENT_COPIES_PER_LEASE: usize = 4;
/// So many seals begin to be finalized at once. Thousands would leave the leader and the disks no time for the appends.
pub const STARTING_SEALS_MAX: usize = 64;
/// They first let a backlog of failovers clear, since writers are waiting for those. They do so for this long, and this often.
const GIVE_WAY_MAX: Duration = Duration::from_secs(1);
const GIVE_WAY_INTERVAL: Duration = Duration::from_secs(5);
/// How long a second seal that can lose nothing waits for a holder, whose unacknowledged records readers may have seen.
const LONE_HOLDER_TIMEOUT: Duration = Duration::from_secs(15);

pub async fn finalize_loop(leader: Arc<Leader>) {
    let start = |lease| start(&leader, lease, false);
    let mut seals = leader.seals.subscribe();
    loop {
        let provisional: Vec<_> = leader.read(|it| it.provisional_seals().map(|(lease, _)| lease).collect());
        provisional.into_iter().for_each(start);
        while let Ok(lease) = seals.recv().await {
            give_way_to_failovers(&leader).await;
            start(lease);
        }
    }
}

async fn give_way_to_failovers(leader: &Leader) {
    if !leader.leases.has_backlog() {
        return;
    }
    let began = {
        let mut gave_way = leader.repair.seals_gave_way.lock();
        gave_way.take_if(|at| at.elapsed() > GIVE_WAY_INTERVAL);
        *gave_way.get_or_insert_with(runtime::now)
    };
    while leader.leases.has_backlog() && began.elapsed() < GIVE_WAY_MAX {
        runtime::sleep(leader.config.repair.finalize_delay.max(GIVE_WAY_MAX / 100)).await;
    }
}

fn start(leader: &Arc<Leader>, lease: LeaseId, is_awaited: bool) {
    let mut pending = leader.repair.pending_seals.lock();
    let is_new = pending.begin(lease);
    if is_awaited {
        pending.note_awaited(lease);
    }
    drop(pending);
    if is_new {
        leader.spawn(keep_finalizing(leader.clone(), lease));
    }
}

/// Somebody is waiting for this file's provisional seals, so they are finalized ahead of the others.
pub fn hurry_seals(leader: &Arc<Leader>, file: FileId) {
    for lease in leader.read(|catalog| Vec::from_iter(catalog.provisional_leases_of(file))) {
        start(leader, lease, true);
    }
}

/// The replicas of provisional chunks that audits have found on disks which the catalog doesn't list for them. An earlier
/// leader may have had one made, and never got the reply.
#[derive(Default)]
pub struct UnlistedCopies(BTreeMap<(Handle, Version), BTreeSet<DiskNumber>>);

impl UnlistedCopies {
    pub fn note_listing(&mut self, catalog: &Catalog, disk: DiskNumber, orphans: &[Item]) {
        let is_awaited = |&(handle, version): &(Handle, Version)| {
            catalog.is_provisional(handle) && catalog.row_of(handle).is_some_and(|row| row.version == version)
        };
        self.0.retain(|chunk, _| is_awaited(chunk));
        let replicas = orphans.iter().filter(|it| it.piece.is_none()).map(|it| (it.handle, it.version));
        for chunk in replicas.filter(is_awaited) {
            self.0.entry(chunk).or_default().insert(disk);
        }
    }

    fn of(&self, handle: Handle, version: Version) -> BTreeSet<DiskNumber> {
        self.0.get(&(handle, version)).cloned().unwrap_or_default()
    }
}

/// A seal may be reopened between its last entry and the end of its task, when no other task would be started for it.
async fn keep_finalizing(leader: Arc<Leader>, lease: LeaseId) {
    loop {
        // Kafka's producers can append nothing until the seal is final (K2).
        if leader.read(|catalog| catalog.has_kafka_writers(lease.file)) {
            leader.repair.pending_seals.lock().note_awaited(lease);
            if leader.read(|catalog| catalog.has(Feature::KnownCuts)) {
                leader.spawn(leader.clone().keep_listing_provisional_batches(lease));
            }
        }
        let awaited = leader.repair.pending_seals.lock().until_awaited(lease);
        let in_turn = async {
            runtime::sleep(leader.config.repair.finalize_delay).await;
            leader.repair.starting_seals.acquire().await
        };
        let permit = tokio::select! {
            biased;
            () = awaited => {
                // Every follower looks its seal up, but passes one that ends at its mark without waiting (S16).
                if !leader.read(|it| it.ends_beyond_mark(lease) || it.has_kafka_writers(lease.file)) {
                    give_way_to_failovers(&leader).await;
                }
                leader.repair.starting_awaited_seals.acquire().await
            }
            permit = in_turn => permit,
        };
        let mut finalizing = Box::pin(finalize_seal(leader.clone(), lease));
        // A seal that is stuck, or has much to copy, mustn't keep the others' chunks from being read.
        let patience =
            leader.config.repair.tick_interval + leader.registry.read().lateness_allowance(runtime::now());
        let is_done = runtime::timeout(patience, &mut finalizing).await.is_ok();
        drop(permit);
        if !is_done {
            finalizing.await;
        }
        if leader.read(|it| it.provisional(lease).is_none())
            || !leader.repair.pending_seals.lock().begin(lease)
        {
            return;
        }
    }
}

async fn finalize_seal(leader: Arc<Leader>, lease: LeaseId) {
    let config = &leader.config.repair;
    let mut chunks = BTreeMap::<ChunkIndex, ChunkRecovery>::new();
    let timeouts = runtime::Backoff::new(config.adopt_timeout, config.request_timeout);
    let backoff = runtime::Backoff::new(config.tick_interval / 8, config.retry_interval / 2);
    let mut failures = 0;
    while let Some((lease_disks, version, rows)) = leader.read(|catalog| {
        catalog.provisional(lease).map(|seal| (seal.disks, seal.version, catalog.provisional_rows(lease)))
    }) {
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
        // An attempt that failed because its chunks were dropped says nothing about those that are left.
        let is_current = leader.read(|it| chunks.values().all(|chunk| it.row_of(chunk.handle).is_some()));
        leader.repair.pending_seals.lock().note_stuck(lease, stuck_reason.filter(|_| is_current));
        if chunks.values().any(|chunk| chunk.lacks_target) {
            let_readers_pass(&leader, lease, version, &chunks).await;
        }
        join_all(chunks.values_mut().map(|chunk| chunk.look_for_unreadable_frame(&leader))).await;
        runtime::sleep(runtime::jitter(backoff.delay(failures))).await;
        failures += 1;
    }
    leader.repair.pending_seals.lock().end(lease);
}

/// Brings a seal's end and its mark together for a waiting reader, while no disk can take a third copy. Where neither may move,
/// the reader waits: the frames between them may have been acknowledged, and two losses could still take them.
async fn let_readers_pass(
    leader: &Arc<Leader>,
    lease: LeaseId,
    version: Version,
    chunks: &BTreeMap<ChunkIndex, ChunkRecovery>,
) {
    let is_awaited = leader.repair.pending_seals.lock().is_awaited(lease);
    if !is_awaited || !leader.read(|catalog| catalog.has(Feature::FinalSeals)) {
        return;
    }
    // After a refusal, the next attempt to finalize the seal tries again.
    let unacknowledged =
        leader.read(|it| it.uncommitted_rows(lease).next().filter(|_| it.is_commit_final(lease)));
    if let Some(row) = unacknowledged
        && let Some(chunk) = chunks.get(&row.index)
        && chunk.cut_at_commit_mark(leader, &row).await.is_some()
    {
        runtime::cover("a seal ends at its final commit mark for want of a third disk");
    } else if leader.read(|catalog| catalog.can_raise_mark(lease)) {
        runtime::cover("a seal's mark is raised for want of a third disk");
        if propose(leader, Housekeeping::RaiseMark(Added, lease, version)).await.is_ok() {
            tracing::warn!(%lease, "a seal can get no third copy, so its mark is raised");
        }
    }
}

/// The recovery of one provisional chunk, at one version. It is only in memory: a new leader asks the disks again.
struct ChunkRecovery {
    handle: Handle,
    version: Version,
    /// The disks of the lease's three replicas.
    lease_disks: [DiskNumber; 3],
    /// The disks that a lost history had moved the chunk to (S19), and any copies once the lease's own disks have failed it.
    stray_disks: Vec<DiskNumber>,
    /// Holders that have the chunk at this version.
    confirmed: Vec<DiskNumber>,
    /// The disks that have replied that they lack the chunk, and the process that replied.
    lacking: BTreeMap<DiskNumber, Incarnation>,
    adoptions: Adoptions,
    /// The disks that answered their latest `Adopt` with a no or an error. Any other that hasn't confirmed may be just late.
    answered: BTreeSet<DiskNumber>,
    /// Whether to try a copy that merges the partial replicas. Set when something has been learned since the last
    /// try.
    should_try_merge: bool,
    /// How the partial replicas last added up to the seal. Empty until a copy has failed without it.
    route: Vec<Leg>,
    failed_target: Option<DiskNumber>,
    /// No disk could take the latest copy that was wanted.
    lacks_target: bool,
    /// The targets of copies that failed. One whose reply was only lost has the whole chunk, and may be the last that does.
    doubtful_targets: BTreeSet<DiskNumber>,
    failed_copies: u32,
    /// The only one of `lease_disks` that is down, and since when that has been so.
    down: Option<(DiskNumber, runtime::Instant)>,
    /// Since when every search has stopped at a frame that was never acknowledged.
    stopped_since: Option<runtime::Instant>,
}

impl ChunkRecovery {
    fn new(handle: Handle, version: Version, lease_disks: [DiskNumber; 3]) -> Self {
        let (confirmed, lacking) = Default::default();
        Self {
            handle,
            version,
            lease_disks,
            stray_disks: Vec::new(),
            confirmed,
            lacking,
            adoptions: Adoptions::default(),
            answered: BTreeSet::new(),
            should_try_merge: false,
            route: Vec::new(),
            failed_target: None,
            lacks_target: false,
            doubtful_targets: BTreeSet::new(),
            failed_copies: 0,
            down: None,
            stopped_since: None,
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
        let others = self.stray_disks.iter().chain(self.lacking.keys()).copied();
        for disk in row.holders.iter().chain(self.lease_disks).chain(others) {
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

    /// Asks every disk that may have the chunk to adopt it, and waits a while for the replies.
    async fn request_adoption(&mut self, leader: &Arc<Leader>, timeout: Duration) {
        let Ok(row) = self.row(leader) else { return };
        self.drop_lost_holders(leader, &row);
        if self.confirmed.len() == 3 {
            return;
        }
        self.stray_disks =
            leader.read(|catalog| leader.repair.strays.lock().disks_with(catalog, self.handle));
        let is_up = |disk: &DiskNumber| leader.registry.read().is_up(*disk);
        if self.confirmed.is_empty() && !self.answered.is_empty() {
            let copies = leader.read(|catalog| catalog.lease_copies(self.handle.lease));
            self.stray_disks.extend(copies.into_iter().filter(is_up));
        }
        let has_holder = leader.read(|catalog| catalog.surviving_holders(&row).next().is_some());
        if self.confirmed.is_empty() && (!self.answered.is_empty() || !has_holder) {
            self.doubtful_targets.extend(leader.repair.unlisted_copies.lock().of(self.handle, self.version));
            self.stray_disks.extend(self.doubtful_targets.iter().copied().filter(is_up));
        }
        for request in leader.read(|catalog| self.adopt_requests(catalog, &row)) {
            self.adoptions.send(leader, request);
        }
        let replies = self.gather_adopt_replies(leader, timeout).await;
        // A holder with a bad sector says neither yes nor no, and nor does one that can't write. Both may give frames.
        let may_give_frames = |disk| self.is_damaged(leader, disk) || leader.registry.read().has_failed(disk);
        let surviving: Vec<_> = leader.read(|catalog| catalog.surviving_holders(&row).collect());
        self.should_try_merge |= surviving.into_iter().any(may_give_frames);
        self.handle_adopt_replies(leader, replies).await;
        // A copy verifies what it takes. So a last copy needn't wait for a holder that has many other chunks to verify.
        let demand = self.demand(leader, &row);
        let is_late = demand.sources.iter().any(|disk| !self.answered.contains(disk));
        self.should_try_merge |= demand.is_urgent() && is_late && self.confirmed.is_empty();
    }

    /// Nothing else repairs a provisional chunk, so a holder that has been lost since it confirmed is dropped here.
    fn drop_lost_holders(&mut self, leader: &Leader, row: &Row) {
        if !self.confirmed.is_empty() {
            let (_, status_table) = leader.repair.cached_disk_status(leader);
            let health =
                ChunkHealth { status_table: &status_table, handle: self.handle, holders: row.holders };
            self.confirmed.retain(|disk| health.liveness(*disk) < Liveness::Lost);
        }
    }

    fn is_damaged(&self, leader: &Leader, disk: DiskNumber) -> bool {
        leader.registry.read().disk_report(disk).is_some_and(|it| it.damaged.contains(&self.handle))
    }

    /// Once there is a replica to copy from, the others get only as long again as that one took, plus `timeout`. A last
    /// copy stops waiting for its holder's reply as soon as that is seen to be slow.
    async fn gather_adopt_replies(&mut self, leader: &Leader, timeout: Duration) -> Vec<AdoptReply> {
        let began = runtime::now();
        let mut deadline = (!self.confirmed.is_empty()).then_some(began + timeout);
        let mut replies = Vec::new();
        let latest = began + leader.config.repair.request_timeout;
        loop {
            let next_look = latest.min(runtime::now() + leader.config.repair.retry_interval / 2);
            let reply = match runtime::timeout_at(deadline.unwrap_or(next_look), self.adoptions.next()).await
            {
                Ok(Some(reply)) => reply,
                Err(_) if deadline.is_none() && next_look < latest && !self.is_last_copy(leader) => continue,
                Ok(None) | Err(_) => return replies,
            };
            if reply.1 == Ok(true) {
                deadline.get_or_insert(runtime::now() + began.elapsed() + timeout);
            }
            replies.push(reply);
        }
    }

    fn is_last_copy(&mut self, leader: &Leader) -> bool {
        let demand = self.row(leader).map(|row| self.demand(leader, &row));
        demand.is_ok_and(|demand| demand.is_urgent() && !demand.sources.is_empty())
    }

    /// A replica that missed the seal but matches it becomes a holder, and a holder that doesn't match is removed.
    async fn handle_adopt_replies(&mut self, leader: &Arc<Leader>, mut replies: Vec<AdoptReply>) {
        let Ok(row) = self.row(leader) else { return };
        // Holders first, so that a new holder never replaces one that has replied.
        replies.sort_by_key(|(request, _)| !row.holders.contains(request.receipt.disk));
        for (request, reply) in replies {
            let (disk, handle, version) = (request.receipt.disk, self.handle, self.version);
            if matches!(reply, Ok(_) | Err(CallError::Refused(_))) {
                self.answered.insert(disk);
            } else {
                self.answered.remove(&disk);
            }
            let Ok(has_chunk) = reply else { continue };
            let Ok(row) = self.row(leader) else { return };
            if self.confirmed.len() == 3 {
                return;
            }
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
                self.answered.remove(&disk);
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
            let is_beside = |holder| catalog.disk(holder).server == catalog.disk(disk).server;
            silent.max_by_key(|holder| (is_beside(*holder), !leader.registry.read().is_up(*holder)))
        })
    }

    /// Copies the chunk until three holders have confirmed it, and gives its row as it then is.
    async fn re_replicate(&mut self, leader: &Arc<Leader>) -> Result<Row, String> {
        loop {
            let row = self.row(leader)?;
            match self.confirmed.len() {
                3 => return Ok(row),
                0 if !self.should_try_merge => return Err(self.reseal(leader, &row).await),
                _ => {}
            }
            let demand = self.demand(leader, &row);
            let Some(turn) = self.wait_for_turn(leader, &demand).await else { continue };
            let row = self.row(leader)?;
            if self.confirmed.is_empty() {
                self.should_try_merge = false;
            }
            self.copy(leader, &row, turn.as_ref().map(|turn| turn.source), demand.is_urgent()).await?;
        }
    }

    fn demand(&self, leader: &Leader, row: &Row) -> Demand {
        let is_up = |disk: &DiskNumber| leader.registry.read().is_up(*disk);
        let sound_count = row.holders.iter().filter(|it| is_up(it) && !self.is_damaged(leader, *it)).count();
        let mut sources =
            if self.confirmed.is_empty() { row.holders.iter().collect() } else { self.confirmed.clone() };
        sources.retain(is_up);
        let is_awaited = leader.repair.pending_seals.lock().is_awaited(self.handle.lease);
        // A source that is suspected, or far slower than another, isn't worth a shorter queue.
        let registry = leader.registry.read();
        let best = sources.iter().map(|disk| registry.read_order(*disk)).min();
        sources.retain(|disk| {
            let (is_suspected, slowness) = registry.read_order(*disk);
            best.is_some_and(|best| is_suspected == best.0 && slowness <= best.1.saturating_mul(2))
        });
        let kind = match is_awaited {
            _ if Redundancy::REPLICAS.is_urgent(sound_count) => DemandKind::LastCopy,
            true => DemandKind::AwaitedSeal,
            false => DemandKind::Seal,
        };
        Demand { sources, bytes: row.digest().length.into(), kind }
    }

    /// Waits for a turn at a source, if any is up. Meanwhile disks go on adopting the chunk, which may make the copy
    /// needless. It gives `None` as soon as the demand is out of date.
    async fn wait_for_turn<'a>(
        &mut self,
        leader: &'a Arc<Leader>,
        demand: &Demand,
    ) -> Option<Option<Turn<'a>>> {
        let confirmed = self.confirmed.clone();
        let mut turn = pin!(driver::wait_for_turn(leader, demand));
        loop {
            let reply = tokio::select! {
                biased;
                Some(reply) = self.adoptions.next() => Some(reply),
                turn = &mut turn => return Some(turn),
                () = runtime::sleep(leader.config.repair.retry_interval / 2) => None,
            };
            let row = self.row(leader).ok()?;
            if let Some(reply) = reply {
                self.handle_adopt_replies(leader, vec![reply]).await;
            } else {
                runtime::cover("a seal's copy waits for its turn");
                self.drop_lost_holders(leader, &row);
                let mut requests = leader.read(|catalog| self.adopt_requests(catalog, &row));
                requests.retain(|AdoptRequest { receipt, .. }| {
                    !self.answered.contains(&receipt.disk) && leader.registry.read().is_up(receipt.disk)
                });
                requests.into_iter().for_each(|request| self.adoptions.send(leader, request));
            }
            let row = self.row(leader).ok()?;
            let now_wanted = self.demand(leader, &row);
            let is_current = self.confirmed == confirmed
                && now_wanted.kind == demand.kind
                && demand.sources.iter().all(|disk| leader.registry.read().is_up(*disk));
            is_current.then_some(())?;
        }
    }

    async fn copy(
        &mut self,
        leader: &Arc<Leader>,
        row: &Row,
        source: Option<DiskNumber>,
        is_urgent: bool,
    ) -> Result<(), String> {
        let (target, sources) = leader.read(|catalog| {
            let registry = leader.registry.read();
            let place = |is_preferred: &dyn Fn(DiskNumber) -> bool| {
                registry.place_copy(catalog, &self.confirmed, is_preferred)
            };
            // A copy to a disk that is still verifying its own replica would only wait for that. A last copy's holder
            // may be doing so though the request has timed out, and a copy to it would add no replica.
            let is_late_holder =
                |disk| is_urgent && row.holders.contains(disk) && !self.answered.contains(&disk);
            let is_idle = |disk| !self.adoptions.is_waiting_for(disk) && !is_late_holder(disk);
            let target = place(&|disk| Some(disk) != self.failed_target && is_idle(disk))
                .or_else(|| place(&|disk| Some(disk) != self.failed_target))
                .or_else(|| place(&|_| true));
            let mut sources = self.candidates(row);
            sources.sort_by_key(|disk| (Some(*disk) != source, registry.read_order(*disk)));
            (target, sources)
        });
        self.lacks_target = target.is_none();
        let target = target.ok_or(NO_TARGET)?;
        let to = Move { target, replaces: self.holder_replaced_by(leader, target, row) };
        self.failed_target = Some(target);
        self.adoptions.cancel(target);
        let route = if self.confirmed.is_empty() { &self.route[..] } else { &[] };
        let copy = chunkserver_calls::copy(
            leader,
            self.handle,
            self.version,
            to,
            Sources { disks: &sources, route },
            Duration::ZERO,
            is_urgent,
        );
        let staying = if self.confirmed.is_empty() { source.as_slice() } else { &self.confirmed };
        let copied =
            chunkserver_calls::unless_target_stalls(leader, target, staying, self.failed_copies, copy).await;
        self.failed_copies += u32::from(copied.is_err());
        if !matches!(copied, Ok(()) | Err(CopyError::NoSource | CopyError::SourcesLate { .. })) {
            self.doubtful_targets.insert(target);
        }
        // A holder that confirmed the chunk may have lost it since, and it can't be sealed again while that one counts.
        // One that is only late still counts.
        let has_lost_chunk = |disk: DiskNumber| match &copied {
            Err(CopyError::NoSource) => true,
            Err(CopyError::SourcesLate { lacking }) => leader.read(|it| lacking.contains(&it.disk(disk).id)),
            _ => false,
        };
        self.confirmed.retain(|disk| !has_lost_chunk(*disk));
        let holders: Vec<_> = leader.read(|catalog| catalog.surviving_holders(row).collect());
        let is_dead = |disk: &DiskNumber| has_lost_chunk(*disk) && leader.registry.read().has_failed(*disk);
        if !holders.is_empty() && holders.iter().all(is_dead) {
            return Err(self.reseal(leader, row).await);
        }
        copied.map_err(|error| error.to_string())?;
        self.failed_target = None;
        self.answered.remove(&target);
        self.confirmed.push(target);
        Ok(())
    }

    /// A disk of the lease that has stayed down for as long as the other two wait for a third (S13).
    fn away_disk(&mut self, leader: &Leader) -> Option<DiskNumber> {
        let down =
            Vec::from_iter(self.lease_disks.into_iter().filter(|it| !leader.registry.read().is_up(*it)));
        let earlier = self.down.take();
        let [disk] = down[..] else { return None };
        let (_, since) =
            *self.down.insert(earlier.filter(|it| it.0 == disk).unwrap_or((disk, runtime::now())));
        let is_safe = leader.read(|catalog| catalog.is_commit_final(self.handle.lease));
        let timeout = leader.config.third_disk_timeout.or(is_safe.then_some(LONE_HOLDER_TIMEOUT))?;
        (since.elapsed() >= timeout).then_some(disk)
    }

    /// Seals the chunk again from its stale replicas, if all its holders are destroyed or away. Either way finalizing has to
    /// start over, and the reason is returned.
    async fn reseal(&mut self, leader: &Arc<Leader>, row: &Row) -> String {
        let away = self.away_disk(leader);
        match reseal(leader, self.handle, row, self.lease_disks, &self.answered, away).await {
            Ok(Resealing::Done) => "a chunk has just been sealed again".to_owned(),
            Ok(Resealing::Needless(route)) => {
                self.route = route;
                self.should_try_merge = true;
                "a sealed chunk has yet to be merged from its partial replicas".to_owned()
            }
            Err(stuck_reason) => stuck_reason,
        }
    }

    /// Seals the chunk again at its final commit mark, if it keeps all its holders.
    async fn cut_at_commit_mark(&self, leader: &Arc<Leader>, row: &Row) -> Option<()> {
        let (holders, committed) =
            leader.read(|it| (Vec::from_iter(it.surviving_holders(row)), it.committed_bytes(self.handle)));
        let would_stay = |disk| self.confirmed.contains(disk) && self.lease_disks.contains(disk);
        let first = holders.first().filter(|_| holders.iter().all(would_stay))?;
        let kept = examine_replica(leader, *first, self.handle, committed).await?;
        cut_end(leader, self.handle, row, self.lease_disks, &holders, kept).await.ok()
    }

    /// A holder that can't read a frame neither confirms its chunk nor is removed. If every disk is up and still none
    /// has confirmed, this finds the frame that is missing, for the alarm (S10). A frame beyond a final commit mark was never
    /// acknowledged, so the chunk is ended before it, even while other disks are down (S13).
    async fn look_for_unreadable_frame(&mut self, leader: &Arc<Leader>) {
        let stopped_since = self.stopped_since.take();
        let Ok(row) = self.row(leader) else { return };
        if !self.confirmed.is_empty() {
            return leader.repair.unreadable_frames.lock().forget(self.handle);
        }
        let mut disks = self.candidates(&row);
        disks.retain(|disk| leader.read(|catalog| catalog.disk(*disk).state != DiskState::Destroyed));
        let is_commit_final = leader.read(|catalog| catalog.is_commit_final(self.handle.lease));
        if is_commit_final {
            let is_stale =
                |disk: &DiskNumber| self.lease_disks.contains(disk) && !row.holders.contains(*disk);
            disks.retain(|disk| !is_stale(disk) || leader.registry.read().is_up(*disk));
        }
        // The search reads the whole chunk on every disk, which would only add to the work of one that is late.
        let is_late = |disk: &DiskNumber| !self.answered.contains(disk) && !self.is_damaged(leader, *disk);
        if !(is_commit_final || row.holders.iter().any(|disk| disks.contains(&disk)))
            || disks.iter().any(is_late)
            || !disks.iter().all(|disk| leader.registry.read().is_responsive(*disk))
        {
            return;
        }
        let walking =
            follow_good_frames(leader, self.handle, &disks, ChunkDigest::default(), row.digest().length);
        let Err(stop) = walking.await else { return };
        let is_committed = leader.read(|catalog| catalog.is_committed_after(self.handle, &stop.prefix));
        if is_commit_final && is_committed == Some(false) && stop.prefix.length < row.digest().length {
            let since = *self.stopped_since.insert(stopped_since.unwrap_or_else(runtime::now));
            if stop.is_for_good || since.elapsed() >= LONE_HOLDER_TIMEOUT {
                // After a refusal the alarm stands, and the next search tries again.
                let _ = cut_end(leader, self.handle, &row, self.lease_disks, &disks, stop.prefix).await;
            }
        }
    }
}
