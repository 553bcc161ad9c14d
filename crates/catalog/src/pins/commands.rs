//! Taking and removing snapshots, and keeping their pins as they were while their sources change.

use std::collections::BTreeSet;
use std::ops::Range;

use protocol::level::Feature;
use protocol::messages::amendments::{Amendment, AmendmentKind};
use protocol::messages::numbers::ChunkOrdinal;
use protocol::messages::snapshots::{CreateSnapshot, RemoveSnapshot};
use protocol::{ChunkDigest, ChunkIndex, FileId, FilePath, LeaseId, Offset, Refusal};
use serde::{Deserialize, Serialize};

use super::pin::{Cut, Extent, Pin};
use super::table::Snapshot;
use crate::housekeeping::DroppedChunks;
use crate::quotas::units_for;
use crate::{Answer, Catalog, File};

/// A snapshot is taken in one log entry, which mustn't hold up a seal for long.
const NODES_PER_SNAPSHOT_MAX: usize = 5000;
/// A trim may check each chunk against each of its file's pins.
const SNAPSHOTS_PER_NODE_MAX: usize = 1000;
const NAME_BYTES_MAX: usize = 100;

/// The files whose acknowledged records have been numbered since a snapshot was asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwaitedFiles {
    pub files: BTreeSet<FileId>,
    /// Any later file was made since then, so the snapshot is owed none of its records.
    pub newest_owed: FileId,
}

impl AwaitedFiles {
    pub fn lack(&self, file: FileId) -> bool {
        file <= self.newest_owed && !self.files.contains(&file)
    }
}

impl Catalog {
    /// The files that a snapshot would have, unless it would be refused.
    pub fn files_for_snapshot(&self, request: &CreateSnapshot) -> Result<Vec<FileId>, Refusal> {
        let CreateSnapshot { path, node, name, .. } = request;
        self.require(Feature::Snapshots)?;
        self.check_node_at(path, *node)?;
        if !(1..=NAME_BYTES_MAX).contains(&name.len())
            || name.contains(|it: char| it.is_control() || it == '/')
        {
            return Err(Refusal::Invalid(format!(
                "a snapshot's name is 1 to {NAME_BYTES_MAX} bytes, with no slash or control character"
            )));
        }
        let siblings = || self.pins.snapshots_over(path).filter(|(_, it)| it.path == *path);
        if siblings().any(|(_, it)| it.name == *name) {
            return Err(Refusal::Invalid(format!("{path} already has a snapshot named {name}")));
        }
        if self.has(Feature::UnshadowedSnapshots) {
            self.check_snapshot_name_is_clear(request)?;
        }
        let (mut nodes, mut visited) = (vec![*node], 0);
        while let Some(&id) = nodes.get(visited) {
            nodes.extend(self.children(id, None).take(NODES_PER_SNAPSHOT_MAX));
            if nodes.len() > NODES_PER_SNAPSHOT_MAX {
                return Err(Refusal::Invalid(format!(
                    "a snapshot can have at most {NODES_PER_SNAPSHOT_MAX} files and directories; take several, of the \
                     parts of {path}"
                )));
            }
            visited += 1;
        }
        nodes.retain(|id| self.file(*id).is_some());
        let is_full = |id: &&FileId| self.pins.count_of_source(**id) >= SNAPSHOTS_PER_NODE_MAX;
        match nodes.iter().find(is_full).or((siblings().count() >= SNAPSHOTS_PER_NODE_MAX).then_some(node)) {
            None => Ok(nodes),
            Some(full) => Err(Refusal::Invalid(format!(
                "{} is in {SNAPSHOTS_PER_NODE_MAX} snapshots, which is the limit; remove some with `tallyfs snapshot rm`",
                self.path_of(*full)
            ))),
        }
    }

    /// A read names a snapshot by any path beneath its own, so two that overlap can't share a name.
    pub fn check_snapshot_name_is_clear(
        &self,
        CreateSnapshot { path, name, .. }: &CreateSnapshot,
    ) -> Result<(), Refusal> {
        let beneath = self.pins.snapshots_within(path, None).filter_map(|id| self.pins.snapshot(id));
        let mut overlapping = self.pins.snapshots_over(path).map(|(_, it)| it).chain(beneath);
        match overlapping.find(|it| it.name == *name && it.path != *path) {
            None => Ok(()),
            Some(other) => Err(Refusal::Invalid(format!(
                "{} already has a snapshot named {name}, which overlaps {path}; choose another name",
                other.path
            ))),
        }
    }

    /// Every file that is made later has a higher id.
    pub fn last_file_id(&self) -> FileId {
        self.head.last_file
    }

    pub(crate) fn create_awaited_snapshot(
        &mut self,
        request: &CreateSnapshot,
        awaited: &AwaitedFiles,
    ) -> Result<Answer, Refusal> {
        let files = self.files_for_snapshot(request).unwrap_or_default();
        if self.answer_to(request.nonce).is_none() && files.into_iter().any(|file| awaited.lack(file)) {
            return Err(Refusal::NotYet(format!(
                "a file has just been moved into {}; try again",
                request.path
            )));
        }
        self.create_snapshot(request)
    }

    pub(crate) fn create_snapshot(&mut self, request: &CreateSnapshot) -> Result<Answer, Refusal> {
        let id = self.head.last_file + 1;
        let pins = self
            .files_for_snapshot(request)
            .and_then(|files| files.into_iter().map(|it| self.new_pin(id, it)).collect());
        match pins {
            // A refusal that will pass isn't remembered, so that the caller can try again with the same nonce.
            Err(refusal @ Refusal::NotYet(_)) if self.answer_to(request.nonce).is_none() => Err(refusal),
            pins => self.apply_once(request.nonce, |catalog| catalog.insert_snapshot(id, request, pins?)),
        }
    }

    /// A pin of all the file's records that have numbers. No seal can cut those.
    fn new_pin(&self, snapshot: FileId, source: FileId) -> Result<Pin, Refusal> {
        let (node, path) = (self.node(source).expect("it was just found"), self.path_of(source));
        let mut file = File { disk_seals: Vec::new(), ..node.file.clone().expect("it is a file") };
        let not_yet = || {
            Refusal::NotYet(format!(
                "a lease of {path} has yet to be sealed or numbered; see `tallyfs status`, and try again"
            ))
        };
        let (waiting, unnumbered) = self.unnumbered_parts(source).ok_or_else(not_yet)?;
        file.next = waiting.unwrap_or(self.first_unleased_chunk(source));
        // An exclusive lease gives back the chunks that it doesn't use, and later leases are no part of the pin (W1).
        if let Some((_, Range { start, end })) = unnumbered.last()
            && file.next <= end.chunk
            && !self.was_wide_at(source, start.chunk)
        {
            file.next = start.chunk + u32::from(start.ordinal > 0);
        }
        let mut extent = Extent::new(self.chunk_size().index_of(file.start)..file.next);
        for (version, Range { start, end }) in unnumbered {
            let prefix = self.prefix_before(LeaseId { file: source, version }, start).ok_or_else(not_yet)?;
            extent.cut(Cut { lease: version, chunks: start.chunk..end.chunk.min(file.next), prefix });
        }
        let left_out = extent.cuts().iter().map(|cut| cut.chunks.clone());
        for chunks in left_out.chain(std::iter::once(file.next..ChunkIndex(u32::MAX))) {
            let rows = self.table.rows(source, chunks.start).take_while(|row| row.index < chunks.end);
            rows.for_each(|row| file.totals.subtract(&row.digest()));
        }
        extent.cuts().iter().filter(|cut| cut.prefix.length > 0).for_each(|cut| file.totals.add(&cut.prefix));
        Ok(Pin {
            snapshot,
            source,
            path: path.parse().expect("a node's path is valid"),
            created: node.created,
            file,
            extent,
            trimmed_bytes_before: self.pins.trimmed_bytes(source),
            may_have_void: false,
        })
    }

    /// What a chunk holds before its lease's first unnumbered record. A provisional seal hides that, unless it is all numbered.
    fn prefix_before(&self, lease: LeaseId, next: ChunkOrdinal) -> Option<ChunkDigest> {
        if next.ordinal == 0 {
            return Some(ChunkDigest::default());
        }
        let open = self.lease(lease).map(|grant| (grant.lease.unrecorded, grant.open_chunk));
        let (index, prefix) =
            open.or_else(|| self.committed_end(lease).map(|last| (last.index, last.digest())))?;
        (index == next.chunk && prefix.records == next.ordinal).then_some(prefix)
    }

    fn insert_snapshot(
        &mut self,
        id: FileId,
        request: &CreateSnapshot,
        mut pins: Vec<Pin>,
    ) -> Result<Answer, Refusal> {
        let CreateSnapshot { path, name, .. } = request.clone();
        self.check_name_quota(name_units(&path, &pins))?;
        self.check_room_for_chunks(pins.iter().map(|pin| self.tallies.quota_units(pin.source)).sum())?;
        pins.sort_by(|a, b| a.path.cmp(&b.path));
        for pin in pins {
            self.head.last_file = self.head.last_file.max(id) + 1;
            self.tallies.insert_frozen_copy(pin.source, self.head.last_file);
            self.pins.insert_pin(self.head.last_file, pin);
        }
        self.head.last_file = self.head.last_file.max(id);
        let pins = id + 1..self.head.last_file + 1;
        self.pins.insert(id, Snapshot { path, name, created: self.now(), owner: self.caller, pins });
        self.charge_for_snapshot(id, Charge::Add);
        Ok(Answer::File(id))
    }

    pub(crate) fn remove_snapshot(&mut self, &RemoveSnapshot { ref path, id, .. }: &RemoveSnapshot) {
        if self.pins.snapshot(id).is_some_and(|snapshot| snapshot.path == *path) {
            self.charge_for_snapshot(id, Charge::Refund);
            self.pins.of_snapshot(id).for_each(|(pin, _)| self.tallies.remove(pin));
            self.pins.remove(id);
        }
    }

    pub(crate) fn recharge_for_snapshots(&mut self) {
        let all = Vec::from_iter(self.pins.snapshots_within(&FilePath::root(), None));
        all.into_iter().for_each(|id| self.charge_for_snapshot(id, Charge::Add));
    }

    fn charge_for_snapshot(&mut self, id: FileId, charge: Charge) {
        let Snapshot { path, owner, .. } = self.pins.snapshot(id).expect("it is in the table");
        let names = name_units(path, self.pins.of_snapshot(id).map(|(_, pin)| pin));
        let chunks = self.pins.of_snapshot(id).map(|(pin, _)| self.tallies.quota_units(pin)).sum::<u64>();
        let (before, after) = if charge == Charge::Add { (0, 1) } else { (1, 0) };
        self.ledgers.names.resize(*owner, before * names, after * names);
        self.ledgers.chunks.resize(*owner, before * chunks, after * chunks);
    }

    /// Drops some of the rows that were held for pins which have since been removed.
    pub(crate) fn release_held_chunks(&mut self, dropped: &mut DroppedChunks) {
        while dropped.chunks_left > 0
            && let Some((file, from)) = self.pins.next_release()
        {
            let start = self.end_of_held_chunks(file);
            let row = self.table.rows(file, from).next().filter(|row| row.index < start);
            if let Some(row) = row.filter(|row| !self.pins.cover(file, row.index)) {
                self.drop_row(file, &row, dropped);
            }
            self.forget_concurrent_leases(file, from..=row.map_or(start, |row| row.index + 1));
            self.pins.advance_release(file, row.map(|row| row.index + 1));
            dropped.chunks_left -= 1;
        }
    }

    /// Keeps the records that a reopened seal puts back out of the snapshots that were taken without them (S11).
    pub(crate) fn cut_pins(&mut self, lease: LeaseId, chunks: Range<ChunkIndex>, prefix: ChunkDigest) {
        let cut = Cut { lease: lease.version, chunks, prefix };
        self.pins.change_pins_of(lease.file, |pin| pin.extent.cut(cut.clone()));
    }

    /// Has the readers of each snapshot with this frame stop at it, as the source's readers do (S16).
    pub(crate) fn note_loss_in_pins(&mut self, source: FileId, offset: Offset) {
        let size = self.chunk_size();
        self.pins.change_pins_of(source, |pin| {
            if pin.extent.covers(size.index_of(offset), size.position_of(offset)) {
                pin.may_have_void = true;
                pin.file.version = pin.file.version + 1;
                let (version, offsets) = (pin.file.version, offset..offset + 1);
                pin.file.amendments.push(Amendment {
                    version,
                    offsets,
                    kind: AmendmentKind::GivenUp,
                    retried: Vec::new(),
                    kafka_writers: Default::default(),
                });
            }
        });
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Charge {
    Add,
    Refund,
}

/// A snapshot and each of its pins count as a name, or as several if the path is long.
fn name_units<'a>(path: &'a FilePath, pins: impl IntoIterator<Item = &'a Pin>) -> u64 {
    let paths = pins.into_iter().map(|pin| &pin.path).chain([path]);
    paths.map(|path| units_for(path.as_str().len())).sum()
}
