//! Where a replica's bytes lie on a disk, and whose bytes are lost if a place on the disk is damaged.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};

use protocol::Handle;
use protocol::coding::PieceName;
use sim_runtime::{SECTOR_BYTES, Volume};
use store::{Extent, ReplicaName, SegmentId, Table};

use crate::Node;
use crate::durable_state::DurableLog;

/// One byte of one file.
pub type Place = (PathBuf, usize);

/// A replica that a running server would find, and the extents that a start would lay over its file.
pub struct StoredReplica<'a> {
    pub disk: &'a Volume,
    pub name: ReplicaName,
    pub length: usize,
    dir: &'a Path,
    log_home: PathBuf,
    log_device: &'a Volume,
    file_bytes: usize,
    extents: Vec<(SegmentId, Extent)>,
}

impl<'a> StoredReplica<'a> {
    pub(crate) fn all_on(node: &'a Node, mounted @ (dir, disk): &'a (PathBuf, Volume)) -> Vec<Self> {
        let log = DurableLog::read(node, mounted, |_| true);
        let names = disk.names(dir.join(store::CHUNKS), ReplicaName::parse);
        names.into_iter().map(|name| Self::new(mounted, name, &log)).collect()
    }

    pub(crate) fn find_on(
        node: &'a Node,
        mounted @ (dir, disk): &'a (PathBuf, Volume),
        handle: Handle,
    ) -> Option<Self> {
        let prefix = format!("{handle}.");
        let parse = |name: &str| name.starts_with(&prefix).then(|| ReplicaName::parse(name))?;
        let name = disk.names(dir.join(store::CHUNKS), parse).into_iter().max()?;
        Some(Self::new(mounted, name, &DurableLog::read(node, mounted, |other| other == handle)))
    }

    fn new((dir, disk): &'a (PathBuf, Volume), name: ReplicaName, log: &DurableLog<'a>) -> Self {
        let file_bytes = disk.read(name.path(dir)).map_or(0, |bytes| bytes.len());
        let (segments, mut extents) =
            (log.volume.names(log.dir.join(store::LOG), SegmentId::parse), log.extents(name).to_vec());
        extents.retain(|(id, _)| segments.contains(id));
        let ends = extents.iter().map(|(_, extent)| extent.end() as usize);
        let length = ends.filter(|_| name == ReplicaName::first(name.handle)).fold(file_bytes, usize::max);
        Self {
            disk,
            name,
            length,
            dir,
            log_home: log.dir.clone(),
            log_device: log.volume,
            file_bytes,
            extents,
        }
    }

    pub(crate) fn has_bad_sector(&self) -> bool {
        let is_bad = |(id, extent): &(SegmentId, Extent)| {
            self.log_device.has_bad_sector_in(id.path(&self.log_home), extent.offsets())
        };
        if self.name.is_whole || self.extents.is_empty() {
            return self.disk.has_bad_sector(self.name.path(self.dir)) || self.extents.iter().any(is_bad);
        }
        // No read meets the parts of the file that the log's extents are laid over.
        let mut covered = Vec::from_iter(self.extents.iter().map(|(_, it)| (it.position, it.end())));
        covered.sort_unstable();
        covered.push((u32::MAX, u32::MAX));
        let mut from = 0;
        let is_file_bad = covered.into_iter().any(|(start, end)| {
            let uncovered = from as usize..start as usize;
            from = end.max(from);
            !uncovered.is_empty() && self.disk.has_bad_sector_in(self.name.path(self.dir), uncovered)
        });
        is_file_bad || self.extents.iter().any(is_bad)
    }

    /// The device that has one of its [places](Self::places).
    pub(crate) fn device_of(&self, path: &Path) -> &'a Volume {
        if path.starts_with(self.dir) { self.disk } else { self.log_device }
    }

    /// Flips a bit of one of its bytes, which the loss budget isn't told of.
    pub fn rot(&self, position: usize) {
        let places = self.places(position);
        assert!(!places.is_empty() && places.iter().all(|(path, at)| self.device_of(path).rot(path, *at)));
    }

    pub fn make_bad_sector(&self, position: usize) {
        let places = self.places(position);
        assert!(
            !places.is_empty()
                && places.iter().all(|(path, at)| self.device_of(path).make_bad_sector(path, *at))
        );
    }

    /// Where one of its bytes is: in the log, in its file, or around a drain in both.
    pub fn places(&self, position: usize) -> Vec<Place> {
        let in_log = self.extents.iter().filter_map(|(id, extent)| {
            let within = position.checked_sub(extent.position as usize)?;
            (within < extent.length as usize)
                .then(|| (id.path(&self.log_home), extent.offset as usize + within))
        });
        in_log.chain((position < self.file_bytes).then(|| (self.name.path(self.dir), position))).collect()
    }
}

/// The file of a piece, as a running server would find it.
pub struct StoredPiece<'a> {
    pub disk: &'a Volume,
    pub name: PieceName,
    pub path: PathBuf,
}

impl Node {
    pub fn stored_pieces(&self) -> Vec<StoredPiece<'_>> {
        self.pieces_named("")
    }

    pub fn stored_pieces_of(&self, handle: Handle) -> Vec<StoredPiece<'_>> {
        self.pieces_named(&format!("{handle}."))
    }

    fn pieces_named(&self, start: &str) -> Vec<StoredPiece<'_>> {
        let mut pieces = Vec::new();
        for (dir, disk) in &self.disks {
            let names = disk.names_from(dir.join(store::PIECES), start, PieceName::parse);
            pieces.extend(names.into_iter().map(|name| StoredPiece {
                disk,
                name,
                path: store::piece_path(dir, name),
            }));
        }
        pieces
    }

    pub fn stored_replica(&self, handle: Handle) -> Option<StoredReplica<'_>> {
        self.disks.iter().find_map(|disk| StoredReplica::find_on(self, disk, handle))
    }
}

/// The sound tables in a segment's bytes, and the sound copies of them, each with where it lies.
pub(crate) fn tables(id: SegmentId, bytes: &[u8]) -> Vec<(usize, Table)> {
    let table_at = |offset| Some((offset, Table::decode(&bytes[offset..], id)?));
    (0..bytes.len()).step_by(SECTOR_BYTES).filter_map(table_at).collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Damage {
    Rot,
    BadSector,
}

/// What the format allows damage to one place of a chunkserver's disk to cost.
pub(crate) enum Loss {
    Replicas(BTreeSet<Handle>),
    /// Any partial replica may be affected. So it is if both copies of a table may be lost.
    Server,
}

impl Loss {
    /// An index costs nothing, and neither does one of a table's two copies, nor one sector that holds no data.
    pub fn of(damage: Damage, disk: &Volume, (path, position): &Place) -> Self {
        let Some(id) = SegmentId::at(path) else {
            return Self::Replicas(store::replica_at(path).map(|(handle, _)| handle).into_iter().collect());
        };
        let bytes = if damage == Damage::Rot { 1 } else { SECTOR_BYTES };
        let start = position / bytes * bytes;
        let is_hit = |offsets: Range<usize>| offsets.start < start + bytes && start < offsets.end;

        let durable = disk.with_durable(path, |bytes| tables(id, bytes)).unwrap_or_default();
        let is_sound = |place: Range<usize>| {
            durable.iter().any(|(offset, _)| *offset == place.start) && !disk.has_bad_sector_in(path, place)
        };
        // A commit group that is in flight is only in the second of these.
        let written = tables(id, &disk.read(path).unwrap_or_default());
        let mut lost = BTreeSet::new();
        for (_, table) in durable.iter().chain(&written) {
            let extents = table.extents.iter().chain(&table.previous_extents);
            lost.extend(extents.filter(|(_, extent)| is_hit(extent.offsets())).map(|(handle, _)| *handle));
            let [first, copy] = table.places();
            if is_hit(first.clone()) && !is_sound(copy.clone()) || is_hit(copy) && !is_sound(first) {
                return Self::Server;
            }
        }
        // Past the last group, one bad sector where a table would begin and another where its copy would end may hide one.
        let end = durable.last().map_or(0, |(_, table)| table.end as usize);
        let unused = disk.with_durable(path, |bytes| bytes.get(end..).unwrap_or_default().to_vec());
        let unused = unused.unwrap_or_default();
        let is_second =
            disk.has_bad_sector_in(path, end..end + unused.len()) || unused.iter().any(|it| *it != 0);
        if start >= end && is_second { Self::Server } else { Self::Replicas(lost) }
    }
}
