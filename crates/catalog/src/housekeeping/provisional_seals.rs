//! The two ways out of a provisional seal: it is finalized once three holders confirm it, or the chunk is sealed
//! again (S13).

use protocol::level::Feature;
use protocol::{ChunkDigest, ChunkIndex, Handle, LeaseId, Offset, Refusal, Version};
use serde::{Deserialize, Serialize};

use super::stale_command;
use crate::denials;
use crate::{Catalog, Change, DiskNumber, DiskState, Provisional, Row};

/// Seals a chunk again, after all its holders were lost, or have lost its end, or to drop an end that was never acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reseal {
    pub handle: Handle,
    pub version: Version,
    /// What each of the lease's three disks has verified. `None` only for one that is destroyed, or that the seal can do without.
    pub verified: [Option<ChunkDigest>; 3],
    /// What the three disks hold between them, merged frame by frame. It stops at a frame that one of them once
    /// had only if an operator has given up on that (S10).
    pub merged: ChunkDigest,
}

impl Catalog {
    /// The lease's chunks that are provisional.
    pub fn provisional_rows(&self, lease: LeaseId) -> Vec<Row> {
        let Some(seal) = self.provisional(lease) else { return Vec::new() };
        self.table.rows(lease.file, seal.first).take_while(|row| row.lease == lease.version).collect()
    }

    /// Whether the frame that follows `prefix` is below a reported commit mark. `None` once its lease's end is final.
    pub fn is_committed_after(&self, handle: Handle, prefix: &ChunkDigest) -> Option<bool> {
        let commit = self.commit_mark(handle.lease)?;
        Some(self.chunk_size().end_of(handle.index, prefix) < commit)
    }

    /// How much of a chunk is below a reported commit mark, or 0 once its lease's end is final.
    pub fn committed_bytes(&self, handle: Handle) -> u32 {
        let (commit, size) = (self.commit_mark(handle.lease).unwrap_or_default(), self.chunk_size());
        commit.0.saturating_sub(size.start_of(handle.index).0).min(size.bytes().into()) as u32
    }

    /// The highest commit mark of a lease whose end isn't final yet.
    fn commit_mark(&self, lease: LeaseId) -> Option<Offset> {
        self.lease(lease).map(|grant| grant.commit).or_else(|| Some(self.provisional(lease)?.commit))
    }

    /// How far a lease whose end isn't final may be read.
    pub(crate) fn readable_mark(&self, lease: LeaseId) -> Option<Offset> {
        self.commit_mark(lease).max(self.provisional(lease).map(|seal| *seal.raised_mark))
    }

    /// Whether a provisional seal has frames that readers may not have yet.
    pub fn ends_beyond_mark(&self, lease: LeaseId) -> bool {
        self.readable_mark(lease) < self.provisional_end(lease)
    }

    fn provisional_end(&self, lease: LeaseId) -> Option<Offset> {
        let last = self.provisional_rows(lease).pop()?;
        Some(self.chunk_size().end_of(last.index, &last.digest()))
    }

    fn has_raised_mark(&self, lease: LeaseId) -> bool {
        self.provisional(lease).is_some_and(|seal| seal.commit < *seal.raised_mark)
    }

    /// Whether readers may have all of a provisional seal. Each of the lease's disks must hold what lies beyond the commit mark,
    /// or be destroyed already, so that only the loss of all three can cut it.
    pub fn can_raise_mark(&self, lease: LeaseId) -> bool {
        let Some(seal) = self.provisional(lease).filter(|_| self.ends_beyond_mark(lease)) else {
            return false;
        };
        self.uncommitted_rows(lease)
            .all(|row| seal.disks.iter().all(|disk| row.holders.contains(*disk) || self.is_destroyed(*disk)))
    }

    /// The lease's provisional chunks that end beyond its commit mark.
    pub fn uncommitted_rows(&self, lease: LeaseId) -> impl Iterator<Item = Row> {
        let rows = self.provisional_rows(lease).into_iter();
        rows.filter(move |row| self.committed_bytes(lease.handle(row.index)) < row.digest().length)
    }

    /// The last chunk of a provisional seal whose records are as certain as those that an open lease has reported. It was made from
    /// a live replica, no second seal may cut it, since it ends at its commit mark, and no void has changed its counts.
    pub fn committed_end(&self, lease: LeaseId) -> Option<Row> {
        let seal = self.provisional(lease).filter(|_| self.has(Feature::FinalSeals))?;
        let is_certain = self.uncommitted_rows(lease).next().is_none()
            && self.disk_seal(lease).is_none()
            && !self.is_abandoned(lease)
            && !self.has_given_up_in(lease.file, seal.first..=ChunkIndex(u32::MAX));
        self.provisional_rows(lease).pop().filter(|_| is_certain)
    }

    /// Whether a genuine commit mark shows more of a provisional seal to be committed. One beyond its end proves a loss instead (S11).
    pub fn can_raise_commit(&self, lease: LeaseId, mark: Offset) -> bool {
        self.provisional(lease).is_some_and(|seal| seal.primary.is_some() && seal.commit < mark)
            && Some(mark) <= self.provisional_end(lease)
    }

    pub(super) fn raise_commit(&mut self, lease: LeaseId, commit: Offset) {
        if let Some(seal) = self.provisional(lease).filter(|_| self.can_raise_commit(lease, commit)).cloned()
        {
            self.provisional.insert(lease, Provisional { commit, ..seal });
        }
    }

    pub(super) fn raise_mark(&mut self, lease: LeaseId, version: Version) -> Result<(), Refusal> {
        if !self.can_raise_mark(lease) || self.provisional(lease).is_none_or(|seal| seal.version != version) {
            return Err(stale_command("the seal has changed"));
        }
        self.set_mark_to_end(lease);
        Ok(())
    }

    pub(crate) fn set_mark_to_end(&mut self, lease: LeaseId) {
        if let Some(seal) = self.provisional(lease).cloned() {
            let raised_mark = self.provisional_end(lease).unwrap_or_default().into();
            self.provisional.insert(lease, Provisional { raised_mark, ..seal });
        }
    }

    /// A second seal is ending this chunk after `kept`. Readers that had more of it must not take its resends for new records.
    fn lower_raised_mark(&mut self, handle: Handle, kept: &ChunkDigest) {
        let end = self.chunk_size().end_of(handle.index, kept);
        if let Some(seal) = self.provisional(handle.lease).filter(|seal| end < *seal.raised_mark).cloned() {
            self.provisional.insert(handle.lease, Provisional { raised_mark: end.into(), ..seal });
            self.note_acknowledged_loss(handle, kept);
        }
    }

    /// Whether nothing beyond a provisional seal's commit mark was acknowledged or read. A second seal never ends below that
    /// mark, and so loses nothing, whichever disks it does without.
    pub fn is_commit_final(&self, lease: LeaseId) -> bool {
        self.provisional(lease).is_some_and(|seal| *seal.is_commit_final)
            && !self.is_abandoned(lease)
            && !self.has_raised_mark(lease)
    }

    /// Whether the other two disks may seal a lease again while this one is away. Without a final commit mark, that takes a
    /// seal whose late disks are examined, so that whatever is cut is found when the disk returns (S11).
    pub fn can_reseal_without(&self, lease: LeaseId, away: DiskNumber) -> bool {
        let (own, copies) = (self.own_disks(lease), self.lease_copies(lease));
        if !own.contains(&away) {
            return false;
        }
        let others = own.iter().filter(|it| **it != away && !self.is_destroyed(**it) && !copies.contains(it));
        let can_be_mended = self.reopenable_end(lease).is_some()
            && self.disk_seal(lease).is_some_and(|seal| seal.witnesses >= 2)
            && !self.is_abandoned(lease)
            && !self.has_raised_mark(lease)
            && denials::can_do_without_third(others.map(|disk| self.source(lease, *disk)));
        self.is_commit_final(lease) || can_be_mended
    }

    /// What the chunk would be cut to, by the rule for a seal with no live replica (S10).
    pub fn choose_new_end(&self, reseal: &Reseal) -> Result<ChunkDigest, Refusal> {
        let Reseal { handle, version, verified, merged } = reseal;
        let row = self.row_at_version(*handle, *version)?;
        let seal = self.provisional(handle.lease).filter(|_| self.is_provisional(*handle));
        let seal = seal.ok_or_else(|| stale_command("the seal is no longer provisional"))?;
        let is_spared = |disk: DiskNumber| {
            self.can_reseal_without(handle.lease, disk)
                && seal.disks.iter().zip(verified).all(|(asked, it)| it.is_none() == (*asked == disk))
        };
        let is_short = |disk: DiskNumber| {
            let report =
                seal.disks.iter().zip(verified).find_map(|(asked, it)| it.filter(|_| *asked == disk));
            report.is_some_and(|it| it.length < row.digest().length)
        };
        // The commit mark, which is checked below, then shows that no silent disk has more that was acknowledged.
        let has_lost_end = self.is_commit_final(handle.lease) && self.surviving_holders(&row).all(is_short);
        if !has_lost_end && !self.surviving_holders(&row).all(is_spared) {
            return Err(stale_command("a holder may still have the whole chunk"));
        }
        let mut reports =
            seal.disks.iter().zip(verified).filter(|(disk, _)| !has_lost_end && !is_spared(**disk));
        if reports.any(|(disk, it)| it.is_none() && self.disk(*disk).state != DiskState::Destroyed) {
            return Err(stale_command(
                "a disk that had the chunk is silent; bring it back, or `server forget` it",
            ));
        }
        let longest = verified.iter().flatten().max_by_key(|digest| digest.length);
        let longest =
            *longest.ok_or_else(|| stale_command("all three of the chunk's disks are destroyed"))?;
        let longest = if merged.length > longest.length { *merged } else { longest };
        let is_shorter = longest.length < row.digest().length;
        if is_shorter && self.chunk_size().end_of(handle.index, &longest) < seal.commit {
            return Err(stale_command("no disk that is left has all of the chunk's acknowledged records"));
        }
        // At the same length it may still differ: voids have taken the place of records that an operator gave up on, or a
        // disk has come back with those.
        if longest.length > row.digest().length {
            return Err(stale_command("a disk has more bytes than were sealed"));
        }
        Ok(longest)
    }

    pub(super) fn reseal(&mut self, reseal: &Reseal) -> Result<(), Refusal> {
        let (handle, lease) = (reseal.handle, reseal.handle.lease);
        let digest = self.choose_new_end(reseal)?;
        let before = self.row_at_version(handle, reseal.version)?;
        let may_be_short = !self.is_commit_final(lease);
        if digest != before.digest() && !digest.padded {
            let (rows, size) = (self.provisional_rows(lease), self.chunk_size());
            let until = size.start_of(rows.last().map_or(handle.index, |row| row.index) + 1);
            let old_end = rows.last().map(|row| size.end_of(row.index, &row.digest()));
            self.lower_raised_mark(handle, &digest);
            self.note_cut(handle, &digest, old_end.unwrap_or_default());
            self.note_cut_batches(lease.file, size.end_of(handle.index, &digest)..until);
            let mut asked = self.own_disks(lease).into_iter().zip(reseal.verified);
            let may_return = |disk| {
                !self.is_destroyed(disk) || (self.has(Feature::ProvedStops) && self.seal_end(lease).is_some())
            };
            if may_be_short && asked.any(|(disk, verified)| verified.is_none() && may_return(disk)) {
                self.tally_seal_without_a_disk(lease);
            }
            // The later chunks would leave a hole in their writers' order.
            for later in rows.iter().filter(|row| row.index > handle.index) {
                self.set_row(lease.file, later.index, None);
            }
        }
        let end = self.seal_end(lease).map(|end| match digest.padded && handle.index < end.index {
            true => end,
            false => end.after(handle.index, &[digest]),
        });
        if (may_be_short && digest.length < before.digest().length) || end.is_some() {
            self.note_disk_seal(lease, reseal.verified.iter().flatten().count(), end);
        }
        let version = self.raise_version(lease.file);
        let seal = self.provisional.seal_again(lease, version);
        let holders = seal.disks.into_iter().zip(reseal.verified).filter(|(_, it)| *it == Some(digest));
        let row =
            Row::new(handle, version, digest, holders.map(|(disk, _)| disk).collect(), before.finished());
        self.set_row(lease.file, handle.index, Some(row).filter(|_| digest.length > 0));
        self.changes.push(Change::Sealed(lease));
        Ok(())
    }

    pub(super) fn finalize_seal(&mut self, lease: LeaseId, confirmed: &[Row]) -> Result<(), Refusal> {
        let is_confirmed = |row: &Row| confirmed.contains(row) && self.surviving_holders(row).count() == 3;
        if !self.provisional_rows(lease).iter().all(is_confirmed) {
            return Err(stale_command("a chunk's holders changed after they confirmed it"));
        }
        self.defer_retention_for_final_seal(lease);
        let leaps_in_place = self.has(Feature::LossRanges);
        if leaps_in_place {
            self.leap_if_short(lease);
        }
        self.provisional.finalize(lease);
        self.follow_windows(lease.file);
        self.number_file(lease.file);
        if !leaps_in_place {
            self.leap_if_short(lease);
        }
        Ok(())
    }
}
