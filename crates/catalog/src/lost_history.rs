//! Recovery from a catalog that lacks some of the cluster's history, such as a restored backup (S19).
//!
//! Nobody knows what the lost entries did, but one entry can do only so much. So the log skips to an index that
//! they never reached, and each counter rises by the most that the skipped entries could have raised it. That
//! holds however often it is done, and from whichever backup.

use std::collections::BTreeSet;
use std::sync::Arc;

use protocol::level::{Feature, Since};
use protocol::messages::amendments::AmendmentKind;
use protocol::messages::heartbeat::Register;
use protocol::messages::recovery::{CatalogInfo, LOST_VERSIONS_MIN};
use protocol::messages::width::MAX_SUCCESSORS;
use protocol::{ChunkIndex, FileId, Handle, Incarnation, LeaseId, LogIndex, LogPosition, Refusal, Version};
use serde::{Deserialize, Serialize};

use super::grants::GRANT_COUNTER_MAX;
use super::leases::index_after;
use super::suspensions::Suspensions;
use super::{Catalog, DiskNumber, DiskState, Stage};

/// One entry raises a file's version at most for a seal, and for each of its successors.
const VERSIONS_PER_ENTRY: u64 = 1 + MAX_SUCCESSORS as u64;
/// One entry creates at most a file and all the directories above it.
const FILES_PER_ENTRY: u64 = 4096;
/// A margin for lost entries after the last that any server acted on.
const MARGIN_ENTRIES: u64 = 1 << 20;
const _: () = assert!(MARGIN_ENTRIES * VERSIONS_PER_ENTRY >= 2 * LOST_VERSIONS_MIN as u64);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LostHistory {
    /// How far the catalog's log indices are ahead of Raft's.
    pub skipped: u64,
    /// Every log position before this is either in our history or in one that was given up.
    pub abandoned_through: LogIndex,
    /// The catalog came from a backup, and nobody has yet accepted the loss of what it lacks.
    is_restored: bool,
    /// How many servers joined in a lost history, and have yet to register again.
    pub unknown_servers: Since<1, u32>,
    /// The first and last id of each run that a lost history may have used.
    files: Vec<(FileId, FileId)>,
    pub suspensions: Since<1, Suspensions>,
    /// The newest position outside our history that a server has shown, until its loss is accepted.
    shown: Since<2, Option<LogPosition>>,
    /// How many of the servers' numbers went to servers that had only changed address.
    moved_servers: Since<2, u32>,
    /// The disks of each server whose address another has taken, until it registers elsewhere.
    displaced: Since<2, Vec<Vec<DiskNumber>>>,
}

impl Catalog {
    pub fn info(&self) -> CatalogInfo {
        let (files, chunks) = (self.file_count(), self.table.total().chunks);
        CatalogInfo { index: self.head.applied, as_of: self.now(), files, chunks }
    }

    /// Marks, in the copy of the catalog that a backup saves, the leases whose commit marks were fetched for it.
    pub fn mark_reported_to_backup(&mut self, leases: impl IntoIterator<Item = LeaseId>) {
        for lease in leases {
            if self.has(Feature::ReportsToBackups) && self.lease(lease).is_some() {
                *self.leases.get_mut(lease).has_reported_to_backup = true;
            }
        }
        self.leases.finish_entry();
    }

    /// Readies the catalog for a new Raft log, whose leader will change nothing until the loss is accepted.
    pub fn mark_restored(&mut self) {
        self.head.lost_history.skipped = self.head.applied.0;
        self.head.lost_history.is_restored = true;
    }

    /// A backup may lack the last commit mark of a lease that was skipped in it. If the lost history moved that lease's chunks to
    /// servers that joined later, nothing would wait for those, and if its last grant was at level 0, where log positions
    /// don't count the servers, only the operator knows of them (S19).
    pub fn files_with_unreported_records(&self) -> BTreeSet<FileId> {
        if !self.is_restored() || self.last_grant().is_some_and(|position| *position.servers > 0) {
            return BTreeSet::new();
        }
        let skipped = self.unsealed_leases().filter(|it| it.stage == Stage::Skipped).map(|it| it.lease.id);
        skipped.filter(|lease| !self.is_abandoned(*lease)).map(|lease| lease.file).collect()
    }

    pub fn unknown_servers(&self) -> usize {
        *self.head.lost_history.unknown_servers as usize
    }

    /// A number that rises whenever a loss of history is accepted, and is zero until then.
    pub fn history_mark(&self) -> u64 {
        self.head.lost_history.abandoned_through.0
    }

    pub fn has_lost_history(&self) -> bool {
        self.head.lost_history.abandoned_through > LogIndex(0)
    }

    pub fn is_restored(&self) -> bool {
        self.head.lost_history.is_restored
    }

    /// Whether the lease is from before a loss was accepted, so that a lost history may have sealed it and moved its chunks.
    pub fn is_abandoned(&self, lease: LeaseId) -> bool {
        self.file(lease.file).is_some_and(|file| lease.version <= file.lost_through)
    }

    /// Whether a lost history may have made this chunk.
    pub(super) fn may_have_lost(&self, Handle { lease, .. }: Handle) -> bool {
        self.is_abandoned(lease) || self.is_skipped_file_id(lease.file)
    }

    pub(super) fn is_skipped_file_id(&self, id: FileId) -> bool {
        self.head.lost_history.files.iter().any(|(first, last)| (first..=last).contains(&&id))
    }

    /// How many log entries had been skipped, for lost histories, when a file was made.
    pub(super) fn entries_skipped_before(&self, id: FileId) -> u64 {
        let runs = self.head.lost_history.files.iter().filter(|(_, last)| *last < id);
        runs.map(|(first, last)| (last.0 + 1 - first.0) / FILES_PER_ENTRY).sum()
    }

    pub fn lost_position(&self) -> Option<LogPosition> {
        *self.head.lost_history.shown
    }

    /// A position whose loss could never be accepted is refused, or one bad report would stop the cluster for good.
    pub(super) fn note_lost_history(&mut self, shown: LogPosition) -> Result<(), Refusal> {
        self.entries_to_skip(shown.index)?;
        *self.head.lost_history.shown =
            self.lost_position().max(Some(shown).filter(|it| !self.is_in_history(*it)));
        Ok(())
    }

    fn entries_to_skip(&self, newest_seen: LogIndex) -> Result<u64, Refusal> {
        let entries = newest_seen.0.saturating_sub(self.head.applied.0).saturating_add(MARGIN_ENTRIES);
        if entries.saturating_mul(VERSIONS_PER_ENTRY) >= u64::from(u32::MAX - u32::MAX / 8) {
            return Err(Refusal::Invalid(format!(
                "{entries} entries are too many to skip; restore a newer backup"
            )));
        }
        Ok(entries)
    }

    pub(super) fn accept_loss(&mut self, newest_seen: LogIndex) -> Result<(), Refusal> {
        let entries = self.entries_to_skip(newest_seen)?;
        *self.head.lost_history.shown = None;
        // The lost history may have replaced and retired every member.
        self.head.witness_panels = Default::default();
        let files: Vec<_> =
            self.namespace.nodes().map(|(id, _)| id).filter(|id| self.file(*id).is_some()).collect();
        files.into_iter().for_each(|id| self.skip_file_ahead(id, entries as u32));

        let (first_lost, head) = (self.head.last_file + 1, &mut self.head);
        head.last_file = head.last_file + entries * FILES_PER_ENTRY;
        head.applied = head.applied + entries;
        head.lost_history.files.push((first_lost, head.last_file));
        head.lost_history.skipped += entries;
        (head.lost_history.abandoned_through, head.lost_history.is_restored) = (head.applied, false);
        self.suspend();
        Ok(())
    }

    /// Like [`accept_loss`](Self::accept_loss), and counts the servers that only the lost history knew.
    pub(super) fn accept_loss_of(&mut self, newest_seen: LogPosition) -> Result<(), Refusal> {
        self.accept_loss(newest_seen.index)?;
        *self.head.lost_history.unknown_servers +=
            newest_seen.servers.saturating_sub(self.servers_ever_joined());
        // This catalog lists a displaced server's disks with another's, though the lost history may have parted them.
        *self.head.lost_history.unknown_servers += self.displaced_servers().count() as u32;
        self.head.lost_history.displaced.clear();
        Ok(())
    }

    /// This includes the unknown servers, so that they are still counted if history is lost again before they are back.
    pub(super) fn servers_ever_joined(&self) -> u32 {
        let lost = &self.head.lost_history;
        self.head.last_server.0.saturating_sub(*lost.moved_servers).saturating_add(*lost.unknown_servers)
    }

    /// Keeps a server that is getting a new number out of the count of those that joined, if it has every disk of a known one.
    /// Any catalog that lacks this entry awaits those disks already, under the old address or as an unknown server's.
    pub(super) fn recognise_moved_server(&mut self, Register { addr, disks, .. }: &Register) {
        if !self.has(Feature::MovedServers) {
            return;
        }
        let here = self.server_at(addr);
        let is_shown = |disk: &DiskNumber| disks.contains(&self.disk(*disk).id);
        let (returning, mut displaced): (Vec<_>, Vec<_>) =
            self.displaced_servers().cloned().partition(|own| own.iter().all(is_shown));
        let homes = disks.iter().filter_map(|id| Some(self.disk(self.disk_number(*id)?).server));
        let mut others = homes.filter(|home| Some(*home) != here).filter_map(|home| self.server(home));
        let is_move = !returning.is_empty() || others.any(|former| former.disks.iter().all(is_shown));
        match here.and_then(|number| self.server(number)) {
            None => *self.head.lost_history.moved_servers += u32::from(is_move),
            Some(former) if is_move && !former.disks.iter().any(is_shown) => {
                displaced.push(former.disks.clone())
            }
            Some(_) => {}
        }
        *self.head.lost_history.displaced = displaced;
    }

    fn displaced_servers(&self) -> impl Iterator<Item = &Vec<DiskNumber>> {
        let is_absent = |disk: &DiskNumber| self.disk(*disk).state == DiskState::Absent;
        self.head.lost_history.displaced.iter().filter(move |own| own.iter().all(is_absent))
    }

    /// Takes a server that is about to be registered off the count of unknown ones, if it is one. A blank server is none of
    /// them, and nor is a known one that has moved.
    pub(super) fn recognise_unknown_server(&mut self, register: &Register) {
        let is_new = self.server_at(&register.addr).is_none()
            && register.disks.iter().all(|id| self.disk_number(*id).is_none());
        let lost = &mut self.head.lost_history;
        if is_new && register.log_position.is_some_and(|position| position.index < lost.abandoned_through) {
            *lost.unknown_servers = lost.unknown_servers.saturating_sub(1);
        }
    }

    /// The first chunk that no lease of ours covers.
    pub(super) fn first_unleased_chunk(&self, id: FileId) -> ChunkIndex {
        let next = self.file(id).expect("it is a file").next;
        self.leases_of(id).map(|grant| grant.lease.limit).fold(next, ChunkIndex::max)
    }

    /// Moves a file's version and next chunk past anything that the lost entries could have used. No promise rests on
    /// the leap in offsets, a chunk for each entry, but it keeps most saved cursors behind new records. Concurrent ranges
    /// use up chunks faster, so a reader checks that for itself. A file that this takes past its last index or version gets no
    /// more leases, and can still be read.
    fn skip_file_ahead(&mut self, id: FileId, entries: u32) {
        let next = index_after(self.first_unleased_chunk(id), entries);
        let frontier = self.chunk_size().start_of(self.first_unleased_chunk(id));
        let known_to = self.leases_of(id).map(|grant| grant.commit).fold(frontier, Ord::min);
        let known_to = self.first_cuttable_offset(id).map_or(known_to, |offset| offset.min(known_to));
        let exclusive = self.current_leases(id).find(|grant| self.concurrent_lease(grant).is_none());
        let exclusive = exclusive.map(|grant| grant.lease.id);
        for lease in self.leases_of(id).map(|grant| grant.lease.id).collect::<Vec<_>>() {
            self.abandon_lease(lease, Some(next).filter(|_| Some(lease) == exclusive));
        }
        let file = self.file_mut(id);
        file.version = version_after(file.version, entries);
        (file.lost_through, file.next) = (file.version, next);
        self.amend(
            id,
            known_to..self.chunk_size().start_of(next),
            AmendmentKind::LostHistory,
            Default::default(),
        );
        self.tally_lost_entries(id, entries);
    }

    /// Has a lease sealed from whatever any disk still holds. Its servers may have seen it sealed and forgotten it,
    /// so none counts as a live replica (S10). Its commit mark still holds: disks that fall short of it leave the
    /// lease unsealed, with an alarm, since nothing says whether its chunks were trimmed or are out of reach.
    fn abandon_lease(&mut self, id: LeaseId, limit: Option<ChunkIndex>) {
        let mut grant = Arc::unwrap_or_clone(self.leases.remove(id));
        for (placeholder, replica) in (0..).map(Incarnation).zip(&mut grant.lease.replicas) {
            replica.incarnation = placeholder;
        }
        grant.lease.limit = limit.unwrap_or(grant.lease.limit);
        grant.stage = Stage::Skipped;
        self.leases.insert(grant);
        self.index_leases_of(id.file);
    }
}

/// A version above any that `entries` lost entries could have given a file.
///
/// Past [`GRANT_COUNTER_MAX`] a file's version rises only as its last leases are sealed, so there a far smaller leap
/// will do. Room is always left for those seals.
fn version_after(Version(version): Version, entries: u32) -> Version {
    let leap = version.saturating_add(entries * VERSIONS_PER_ENTRY as u32);
    let past_last_grant = version.max(GRANT_COUNTER_MAX).saturating_add(entries / 128);
    Version(leap.min(past_last_grant).min(u32::MAX - (1 << 16)).max(version))
}
