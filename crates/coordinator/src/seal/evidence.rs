//! What the disks have said of one provisional chunk, at one version, and what follows from that for its copies.

use std::collections::{BTreeMap, BTreeSet};

use protocol::Incarnation;

use super::{Context, SealedChunk, Step};
use crate::catalog::{Catalog, DiskNumber, Row};
use crate::repair::disk_status::{DiskStatusTable, Liveness};
use crate::repair::{ChunkHealth, CopyError, Demand, DemandKind, Redundancy};
use crate::servers::{ReserveShare, suits_retry};

pub struct Evidence {
    pub chunk: SealedChunk,
    /// Holders that have the chunk at this version.
    pub confirmed: Vec<DiskNumber>,
    /// The disks that have replied that they lack the chunk, and the process that replied.
    pub lacking: BTreeMap<DiskNumber, Incarnation>,
    /// The disks that answered their latest `Adopt` with a no or an error. Any other that hasn't confirmed may be just late.
    pub answered: BTreeSet<DiskNumber>,
    /// The disks that a lost history had moved the chunk to (S19), and any copies once the lease's own disks have failed it.
    stray_disks: Vec<DiskNumber>,
    /// The targets of copies that failed. One whose reply was only lost has the whole chunk, and may be the last that does.
    doubtful_targets: BTreeSet<DiskNumber>,
    failed_target: Option<DiskNumber>,
}

impl Evidence {
    pub fn new(chunk: SealedChunk) -> Self {
        Self {
            chunk,
            confirmed: Vec::new(),
            lacking: BTreeMap::new(),
            answered: BTreeSet::new(),
            stray_disks: Vec::new(),
            doubtful_targets: BTreeSet::new(),
            failed_target: None,
        }
    }

    /// Takes the chunk's row as it is now. `None` if the chunk has been dropped, or sealed again.
    pub fn refresh(&mut self, catalog: &Catalog) -> Option<Row> {
        let row = catalog.row_of(self.chunk.handle).filter(|row| row.version == self.chunk.row.version)?;
        self.confirmed.retain(|disk| catalog.surviving_holders(&row).any(|holder| holder == *disk));
        self.chunk.row = row;
        Some(row)
    }

    pub fn confirm(&mut self, disk: DiskNumber) {
        self.answered.remove(&disk);
        if !self.confirmed.contains(&disk) {
            self.confirmed.push(disk);
        }
    }

    pub fn is_holder(&self, disk: DiskNumber) -> bool {
        self.chunk.row.holders.contains(disk)
    }

    pub fn is_damaged(&self, disk: DiskNumber, cx: Context) -> bool {
        cx.servers.disk_report(disk).is_some_and(|it| it.damaged.contains(&self.chunk.handle))
    }

    /// Nothing else repairs a provisional chunk, so a holder that has been lost since it confirmed is dropped here.
    pub fn drop_lost_holders(&mut self, status_table: &DiskStatusTable) {
        let health = ChunkHealth { status_table, handle: self.chunk.handle, holders: self.chunk.row.holders };
        self.confirmed.retain(|disk| health.liveness(*disk) < Liveness::Lost);
    }

    /// Looks beyond the lease's own disks, and further once those have failed the chunk.
    pub fn find_strays(&mut self, step: &Step) {
        let (Context { catalog, servers, strays, .. }, SealedChunk { handle, row, .. }) =
            (step.cx, self.chunk);
        self.stray_disks = strays.disks_with(catalog, handle);
        if !self.confirmed.is_empty() {
            return;
        }
        let is_up = |disk: &DiskNumber| servers.is_up(*disk);
        if !self.answered.is_empty() {
            self.stray_disks.extend(catalog.lease_copies(handle.lease).into_iter().filter(is_up));
        }
        if !self.answered.is_empty() || catalog.surviving_holders(&row).next().is_none() {
            self.doubtful_targets.extend(step.unlisted_copies.of(handle, row.version));
            self.stray_disks.extend(self.doubtful_targets.iter().copied().filter(is_up));
        }
    }

    /// The disks that may have some of the chunk, likeliest first.
    pub fn candidates(&self) -> Vec<DiskNumber> {
        let mut disks = self.confirmed.clone();
        let others = self.stray_disks.iter().chain(self.lacking.keys()).copied();
        for disk in self.chunk.row.holders.iter().chain(self.chunk.lease_disks).chain(others) {
            if !disks.contains(&disk) {
                disks.push(disk);
            }
        }
        disks
    }

    /// The disks that are worth asking to adopt the chunk.
    pub fn unconfirmed(&self, catalog: &Catalog) -> Vec<DiskNumber> {
        let is_worth_asking = |disk: &DiskNumber| {
            let Some(process) = catalog.holder(*disk).and(catalog.incarnation_of(*disk)) else {
                return false;
            };
            self.is_holder(*disk) || self.lacking.get(disk) != Some(&process)
        };
        self.candidates().into_iter().skip(self.confirmed.len()).filter(is_worth_asking).collect()
    }

    /// A holder that hasn't confirmed, and that `disk` could take the place of.
    pub fn holder_replaced_by(&self, disk: DiskNumber, cx: Context) -> Option<DiskNumber> {
        let silent = cx.catalog.surviving_holders(&self.chunk.row).filter(|it| !self.confirmed.contains(it));
        let is_beside = |holder| cx.catalog.disk(holder).server == cx.catalog.disk(disk).server;
        silent.max_by_key(|holder| (is_beside(*holder), !cx.servers.is_up(*holder)))
    }

    pub fn demand(&self, step: &Step) -> Demand {
        let (servers, row) = (step.cx.servers, self.chunk.row);
        let is_up = |disk: &DiskNumber| servers.is_up(*disk);
        let sound_count = row.holders.iter().filter(|it| is_up(it) && !self.is_damaged(*it, step.cx)).count();
        let mut sources =
            if self.confirmed.is_empty() { row.holders.iter().collect() } else { self.confirmed.clone() };
        sources.retain(is_up);
        // A source that is suspected, or far slower than another, isn't worth a shorter queue.
        let best = sources.iter().map(|disk| servers.read_order(*disk)).min();
        sources.retain(|disk| {
            let (is_suspected, slowness) = servers.read_order(*disk);
            best.is_some_and(|best| is_suspected == best.0 && slowness <= best.1.saturating_mul(2))
        });
        let kind = match step.is_awaited {
            _ if Redundancy::REPLICAS.is_urgent(sound_count) => DemandKind::LastCopy,
            true => DemandKind::AwaitedSeal,
            false => DemandKind::Seal,
        };
        Demand { sources, bytes: row.digest().length.into(), kind }
    }

    /// `is_asked` says whether a disk has yet to reply to an `Adopt`.
    pub fn choose_target(
        &self,
        is_urgent: bool,
        earlier_failures: u32,
        is_asked: impl Fn(DiskNumber) -> bool,
        step: &Step,
    ) -> Option<DiskNumber> {
        let Context { catalog, servers, .. } = step.cx;
        // A rack's death starts many copies between two reports, which together could take all of a disk's reserve.
        let written = |disk| step.recent_writes.bytes_on(disk);
        let has_room = |disk| servers.has_room(disk, written(disk), ReserveShare::None) != Some(false);
        let place = |is_preferred: &dyn Fn(DiskNumber) -> bool| {
            servers.place_copy(catalog, &self.confirmed, |disk| has_room(disk) && is_preferred(disk))
        };
        let place_as_last_resort = |is_preferred: &dyn Fn(DiskNumber) -> bool| {
            let (length, share) = (u64::from(self.chunk.row.digest().length), reserve_share(step));
            let takes_copy =
                |disk| is_preferred(disk) && servers.takes_copy(disk, written(disk) + length, share);
            servers.place_copy_as_last_resort(catalog, &self.confirmed, &self.chunk.lease_disks, takes_copy)
        };
        let is_untried = |disk| Some(disk) != self.failed_target;
        // A copy to a disk that is still verifying its own replica would only wait for that. A last copy's holder
        // may be doing so though the request has timed out, and a copy to it would add no replica.
        let is_late_holder = |disk| is_urgent && self.is_holder(disk) && !self.answered.contains(&disk);
        let is_idle = |disk| is_untried(disk) && !is_asked(disk) && !is_late_holder(disk);
        // One of the lease's own disks has every acknowledged record, and so fetches only the chunk's end.
        let is_just_short = |disk| {
            let is_well = servers.read_order(disk) <= (false, 1) && !servers.is_stalled(disk);
            self.chunk.lease_disks.contains(&disk)
                && self.lacking.contains_key(&disk)
                && is_well
                && is_idle(disk)
        };
        let has_short_disk =
            !self.confirmed.is_empty() && self.chunk.lease_disks.into_iter().any(is_just_short);
        let suits = |disk| is_idle(disk) && suits_retry(catalog, &self.confirmed, earlier_failures, disk);
        (has_short_disk.then(|| place(&|disk| is_just_short(disk) && suits(disk))).flatten())
            .or_else(|| place(&suits))
            .or_else(|| place(&is_idle))
            .or_else(|| place(&is_untried))
            .or_else(|| place(&|_| true))
            .or_else(|| place_as_last_resort(&is_idle))
            .or_else(|| place_as_last_resort(&|_| true))
    }

    /// Returns whether the copy has shown that every holder has failed, and lost the chunk.
    pub fn note_copy(&mut self, target: DiskNumber, copied: &Result<(), CopyError>, cx: Context) -> bool {
        self.failed_target = copied.is_err().then_some(target);
        if !matches!(copied, Ok(()) | Err(CopyError::NoSource | CopyError::SourcesLate { .. })) {
            self.doubtful_targets.insert(target);
        }
        // A holder that confirmed the chunk may have lost it since, and it can't be sealed again while that one counts.
        // One that is only late still counts.
        let has_lost_chunk = |disk: DiskNumber| match copied {
            Err(CopyError::NoSource) => true,
            Err(CopyError::SourcesLate { lacking }) => lacking.contains(&cx.catalog.disk(disk).id),
            _ => false,
        };
        self.confirmed.retain(|disk| !has_lost_chunk(*disk));
        if copied.is_ok() {
            self.confirm(target);
        }
        let mut holders = cx.catalog.surviving_holders(&self.chunk.row).peekable();
        holders.peek().is_some() && holders.all(|disk| has_lost_chunk(disk) && cx.servers.has_failed(disk))
    }

    /// The chunk's row once a copy to `target` counts, if that is its last. Only the copy's receipt can make the catalog's row
    /// equal to this, so it is no use for a disk that is listed already.
    pub fn row_completed_by(&self, target: DiskNumber) -> Option<Row> {
        let mut row = self.chunk.row;
        row.holders =
            row.holders.iter().filter(|disk| self.confirmed.contains(disk)).take(2).chain([target]).collect();
        (self.confirmed.len() == 2 && !self.is_holder(target)).then_some(row)
    }
}

/// The seals that readers can't pass get the reserve first. Any other is cut at its final mark or numbered as it is, if a reader waits.
fn reserve_share(step: &Step) -> ReserveShare {
    let Context { catalog, now, .. } = step.cx;
    let has_waited = now >= step.known_since + step.cx.repair().retry_interval;
    let is_passable = catalog.committed_end(step.lease).is_some();
    let may_be_cut = catalog.is_commit_final(step.lease) && !(has_waited && step.is_awaited);
    if !is_passable && !may_be_cut {
        ReserveShare::BlockingCopy
    } else if has_waited {
        ReserveShare::Copy
    } else {
        ReserveShare::None
    }
}
