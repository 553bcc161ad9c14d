//! What readers see of snapshots. The functions that take a file's id take a pin's too.

use std::ops::Range;

use protocol::level::Feature;
use protocol::messages::namespace::Entry;
use protocol::messages::snapshots::{ENTRIES_PER_PAGE, ListSnapshotFiles, ListSnapshots, SnapshotInfo};
use protocol::{ChunkIndex, FileId, FilePath, LeaseId, Refusal};

use super::pin::{Cut, Pin};
use super::table::Snapshot;
use crate::{Catalog, File, Row, Stage};

impl Catalog {
    /// A file that clients may read: one that is in the namespace, or in a snapshot.
    pub fn readable_file(&self, id: FileId) -> Result<&File, Refusal> {
        self.pins.get(id).map_or_else(|| self.live_file(id), |pin| Ok(&pin.file))
    }

    /// The file that the handles of this one's chunks name.
    pub fn source_of(&self, id: FileId) -> FileId {
        self.pins.get(id).map_or(id, |pin| pin.source)
    }

    /// Whatever the catalog has of a file below this index, it keeps only for snapshots.
    pub(crate) fn end_of_held_chunks(&self, file: FileId) -> ChunkIndex {
        self.pins
            .is_source(file)
            .then(|| self.file(file))
            .flatten()
            .map_or(ChunkIndex(0), |file| self.chunk_size().index_of(file.start))
    }

    /// The path and name of each snapshot that keeps a trim or a purge from dropping an unsealed lease, since it has a part of
    /// the open chunk of that lease, or of a stuck one before it (T13).
    pub fn snapshots_keeping(&self, lease: LeaseId) -> impl Iterator<Item = (&FilePath, &str)> {
        let up_to_this = self.leases_of(lease.file).take_while(|it| it.lease.id <= lease);
        let stuck = up_to_this.filter(|it| it.lease.id == lease || it.stage == Stage::Skipped);
        let open_chunks = Vec::from_iter(stuck.map(|it| it.lease.unrecorded));
        let pins = self.pins.of_source(lease.file).map(|(_, pin)| pin);
        pins.filter(move |pin| open_chunks.iter().any(|index| pin.extent.covers(*index, 0)))
            .filter_map(|pin| self.pins.snapshot(pin.snapshot))
            .map(|snapshot| (&snapshot.path, snapshot.name.as_str()))
    }

    /// A file's own rows from an index on, which leaves out those that are only held for snapshots. This takes no pin's id.
    pub fn untrimmed_rows(&self, file: FileId, from: ChunkIndex) -> impl DoubleEndedIterator<Item = Row> {
        self.table.rows(file, from.max(self.end_of_held_chunks(file)))
    }

    /// The rows that a file's readers see, from an index on. A pin's last row in a lease may be a prefix of a longer chunk.
    pub fn readable_rows(&self, id: FileId, from: ChunkIndex) -> impl Iterator<Item = Row> {
        let pinned = self.pins.get(id).into_iter().flat_map(move |pin| self.pinned_rows(pin, from));
        self.untrimmed_rows(id, from).chain(pinned)
    }

    /// The last of those rows that `is_wanted`, searching from the end.
    pub(crate) fn last_readable_row(&self, id: FileId, is_wanted: impl Fn(&Row) -> bool) -> Option<Row> {
        let Some(pin) = self.pins.get(id) else {
            return self.untrimmed_rows(id, ChunkIndex(0)).rfind(is_wanted);
        };
        let stretches = Vec::from_iter(pin.extent.stretches());
        stretches
            .into_iter()
            .flat_map(|(whole, cut)| self.rows_of_stretch(pin.source, whole, cut))
            .rfind(is_wanted)
    }

    fn pinned_rows(&self, pin: &Pin, from: ChunkIndex) -> impl Iterator<Item = Row> {
        let stretches = pin.extent.stretches().filter(move |(whole, _)| from <= whole.end);
        stretches.flat_map(move |(whole, cut)| {
            self.rows_of_stretch(pin.source, from.max(whole.start)..whole.end, cut)
        })
    }

    fn rows_of_stretch(
        &self,
        file: FileId,
        whole: Range<ChunkIndex>,
        cut: Option<&Cut>,
    ) -> impl DoubleEndedIterator<Item = Row> {
        self.table.rows_within(file, whole).chain(cut.and_then(|cut| self.row_of_cut(file, cut)))
    }

    /// A chunk that is still open is read from its lease's disks, as a follower would read it (S15).
    fn row_of_cut(&self, file: FileId, cut: &Cut) -> Option<Row> {
        let handle = LeaseId { file, version: cut.lease }.handle(cut.chunks.start);
        let (version, holders, finished) = match self.row_of(handle) {
            Some(row) => (row.version, row.holders, row.finished()),
            None => {
                let disks = self.lease(handle.lease).into_iter().flat_map(|grant| self.seal_disks(grant));
                (cut.lease, disks.collect(), self.uptime())
            }
        };
        (cut.prefix.length > 0).then(|| Row::new(handle, version, cut.prefix, holders, finished))
    }

    /// A snapshot's own name has no slash, so `PATH/NAME` chooses among several of one name, as releases before 0.5.0 could take.
    fn find_snapshot(&self, path: &FilePath, name: &str) -> Result<(FileId, &Snapshot), Refusal> {
        self.require(Feature::Snapshots)?;
        let is_named = |(_, it): &(FileId, &Snapshot)| it.name == name || it.full_name() == name;
        match Vec::from_iter(self.pins.snapshots_over(path).filter(is_named))[..] {
            [only] => Ok(only),
            [] => Err(Refusal::Invalid(format!(
                "there is no snapshot named {name} of {path}, or of a directory above it; see `tallyfs snapshot list`"
            ))),
            [(_, outer), .., (_, inner)] => Err(Refusal::Invalid(format!(
                "{} and {} both have a snapshot named {name}; ask for {} or for {}",
                outer.path,
                inner.path,
                outer.full_name(),
                inner.full_name()
            ))),
        }
    }

    /// The id of the pin of the file that was at `path`.
    pub fn resolve_in_snapshot(&self, path: &FilePath, name: &str) -> Result<FileId, Refusal> {
        let (id, snapshot) = self.find_snapshot(path, name)?;
        self.pins.at_path(id, path).ok_or_else(|| {
            match snapshot.path == *path || self.pins.of_snapshot(id).any(|(_, pin)| pin.path.is_within(path))
            {
                true => Refusal::IsADirectory(path.clone()),
                false => Refusal::NotFound(path.clone()),
            }
        })
    }

    pub fn list_snapshot_files(
        &self,
        request: &ListSnapshotFiles,
    ) -> Result<Vec<(FilePath, Entry)>, Refusal> {
        let ListSnapshotFiles { path, name, after, .. } = request;
        let (id, snapshot) = self.find_snapshot(path, name)?;
        let mut pins = self.pins.of_snapshot(id).filter(|(_, pin)| pin.path.is_within(path)).peekable();
        if pins.peek().is_none() && snapshot.path != *path {
            return Err(Refusal::NotFound(path.clone()));
        }
        let describe = |(id, pin): (FileId, &Pin)| {
            let name = pin.path.names().next_back().unwrap_or_default().to_owned();
            (
                pin.path.clone(),
                Entry {
                    id,
                    name,
                    created: pin.created,
                    file: Some(self.file_info(id, &pin.file)),
                    usage: None.into(),
                    is_compacted: false.into(),
                },
            )
        };
        Ok(pins.filter(|(id, _)| id > after).take(ENTRIES_PER_PAGE).map(describe).collect())
    }

    /// This visits each listed snapshot's pins, so it belongs on a clone.
    pub fn list_snapshots(&self, request: &ListSnapshots) -> Vec<SnapshotInfo> {
        let ids = self.pins.snapshots_within(&request.within, request.after.as_ref());
        ids.take(ENTRIES_PER_PAGE).filter_map(|id| self.snapshot_info(id)).collect()
    }

    pub fn snapshot_info(&self, id: FileId) -> Option<SnapshotInfo> {
        let Snapshot { path, name, created, .. } = self.pins.snapshot(id)?.clone();
        let mut info =
            SnapshotInfo { id, path, name, created, files: 0, records: 0, stored_bytes: 0, held_bytes: 0 };
        for (id, pin) in self.pins.of_snapshot(id) {
            let stored_bytes = self.file_info(id, &pin.file).stored_bytes();
            let trimmed_since = self.pins.trimmed_bytes(pin.source).saturating_sub(pin.trimmed_bytes_before);
            info.files += 1;
            info.records += pin.file.totals.records;
            info.stored_bytes = info.stored_bytes.saturating_add(stored_bytes);
            // A purge may have yet to reach the file's chunks, but nothing else can bring them back.
            let is_purged = self.is_being_purged(pin.source);
            info.held_bytes += if is_purged { stored_bytes } else { stored_bytes.min(trimmed_since) };
        }
        Some(info)
    }
}

impl Snapshot {
    fn full_name(&self) -> String {
        format!("{}/{}", self.path.as_str().trim_end_matches('/'), self.name)
    }
}
