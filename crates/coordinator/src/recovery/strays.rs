//! Finding the chunks of a lease that was unsealed when history was lost (S19).
//!
//! The lost history may have sealed such a lease, and moved its chunks to any disk, or coded them. Audits find them there, and the lease's
//! seal waits for that search. What they found is only in memory: a new leader audits every disk again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use protocol::coding::{CodedChunk, DATA_PIECES, PieceName};
use protocol::inventory::Item;
use protocol::messages::coding::LocatedPieces;
use protocol::{ChunkIndex, Handle, Lease};
use runtime::Instant;

use crate::catalog::{Catalog, DiskNumber, DiskState, Grant};
use crate::servers::ServerRegistry;

/// With no more servers unsearched than this, one of every chunk's three holders has been.
pub const UNSEARCHED_SERVERS_MAX: usize = 2;
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Strays {
    searched: BTreeSet<DiskNumber>,
    found: BTreeMap<Handle, BTreeSet<DiskNumber>>,
    coded: BTreeMap<Handle, CodedStray>,
    /// Whether no known disk was awaited, and until when that answer stands. Every lease asks often, and each server is looked at.
    has_searched_known: Option<(bool, Instant)>,
}

#[derive(Default)]
struct CodedStray {
    pieces: BTreeSet<(PieceName, DiskNumber)>,
    /// What the footer of one of the pieces says of the chunk.
    chunk: Option<CodedChunk>,
    /// The disk that has been given a replica from the pieces.
    joined_on: Option<DiskNumber>,
}

impl Strays {
    /// `orphans` must be all the replicas and pieces that the disk has and the table doesn't expect there.
    pub fn note_listing(&mut self, catalog: &Catalog, disk: DiskNumber, orphans: &[Item]) {
        self.searched.insert(disk);
        for item @ Item { handle, .. } in orphans {
            let is_undecided = catalog.lease(handle.lease).is_some() || catalog.is_provisional(*handle);
            if is_undecided && catalog.is_abandoned(handle.lease) {
                match PieceName::of_item(item) {
                    Some(piece) => self.coded.entry(*handle).or_default().pieces.insert((piece, disk)),
                    None => self.found.entry(*handle).or_default().insert(disk),
                };
            }
        }
    }

    /// Whether anything has been found of this chunk, or of a later one of its lease.
    pub fn has_any_from(&self, first: Handle) -> bool {
        let next = [
            self.found.range(first..).next().map(|it| it.0),
            self.coded.range(first..).next().map(|it| it.0),
        ];
        next.into_iter().flatten().any(|handle| handle.lease == first.lease)
    }

    /// The disks on which the chunk has been found, but for those that are destroyed.
    pub fn disks_with(&self, catalog: &Catalog, handle: Handle) -> Vec<DiskNumber> {
        let disks = self.found.get(&handle).into_iter().flatten().copied();
        disks.filter(|disk| catalog.disk(*disk).state != DiskState::Destroyed).collect()
    }

    /// The pieces that have been found of a chunk, if there are enough to decode it and that has yet to be done.
    pub fn pieces_to_join(&self, catalog: &Catalog, handle: Handle) -> Vec<(PieceName, DiskNumber)> {
        let survives = |disk: DiskNumber| catalog.disk(disk).state != DiskState::Destroyed;
        let unjoined = self.coded.get(&handle).filter(|stray| !stray.joined_on.is_some_and(survives));
        let pieces = unjoined.into_iter().flat_map(|it| &it.pieces).copied().filter(|it| survives(it.1));
        let count = BTreeSet::from_iter(pieces.clone().map(|(piece, _)| piece.number)).len();
        pieces.filter(|_| count >= DATA_PIECES).collect()
    }

    /// The runs of an abandoned lease's chunks that once had records and are on no disk, as after a trim. A snapshot may
    /// have kept earlier chunks.
    pub fn missing_chunks(&self, catalog: &Catalog, grant: &Grant) -> Vec<Range<ChunkIndex>> {
        let Lease { id, unrecorded, limit, .. } = grant.lease;
        let is_searched =
            |disk| self.searched.contains(disk) || catalog.disk(*disk).state == DiskState::Destroyed;
        if !(catalog.is_abandoned(id) && self.was_over(catalog) && grant.disks.iter().all(is_searched)) {
            return Vec::new();
        }
        let handles = || id.handle(unrecorded)..id.handle(limit);
        let replicated = self.found.range(handles()).map(|(handle, _)| handle.index);
        let found = BTreeSet::from_iter(replicated.chain(self.coded.range(handles()).map(|it| it.0.index)));
        let past_commit = ChunkIndex(grant.commit.0.div_ceil(catalog.chunk_size().bytes().into()) as u32);
        let starts = [unrecorded].into_iter().chain(found.iter().map(|index| *index + 1));
        let gaps = starts.zip(found.iter().copied().chain([past_commit])).map(|(start, end)| start..end);
        gaps.filter(|gap| !gap.is_empty()).collect()
    }

    pub fn note_coded(&mut self, chunk: CodedChunk) {
        self.coded.entry(chunk.handle).or_default().chunk = Some(chunk);
    }

    pub fn note_joined(&mut self, handle: Handle, disk: DiskNumber) {
        self.coded.entry(handle).or_default().joined_on = Some(disk);
        self.found.entry(handle).or_default().insert(disk);
    }

    pub fn locate_pieces(&self, catalog: &Catalog, handle: Handle) -> Option<LocatedPieces> {
        let CodedStray { pieces, chunk, .. } = self.coded.get(&handle)?;
        let holders = pieces.iter().filter_map(|(piece, disk)| Some((piece.number, catalog.holder(*disk)?)));
        Some(LocatedPieces { chunk: (*chunk)?, holders: holders.collect() })
    }

    pub fn is_over(&mut self, catalog: &Catalog, registry: &ServerRegistry, now: Instant) -> bool {
        let recent = self.has_searched_known.filter(|(_, until)| now < *until);
        let answer = recent
            .unwrap_or_else(|| (self.awaited_disks(catalog, registry).is_empty(), now + CHECK_INTERVAL));
        self.has_searched_known = Some(answer);
        self.was_over(catalog)
    }

    fn was_over(&self, catalog: &Catalog) -> bool {
        matches!(self.has_searched_known, Some((true, _)))
            && catalog.unknown_servers() <= UNSEARCHED_SERVERS_MAX
    }

    /// The disks that the search is waiting for: each that is up, and those that are down if they could have a whole chunk
    /// between them.
    pub fn awaited_disks(&self, catalog: &Catalog, registry: &ServerRegistry) -> Vec<DiskNumber> {
        let disks = catalog.servers().flat_map(|(_, server)| server.disks.iter().copied());
        let mut disks: Vec<_> = disks.filter(|disk| !self.searched.contains(disk)).collect();
        let servers: BTreeSet<_> = disks.iter().map(|disk| catalog.disk(*disk).server).collect();
        let unsearched = servers.len() + catalog.unknown_servers();
        disks.retain(|disk| unsearched > UNSEARCHED_SERVERS_MAX || registry.is_up(*disk));
        disks
    }
}
