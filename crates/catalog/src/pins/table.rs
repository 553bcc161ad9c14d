//! The snapshots and their pins, with the ways to find them by path and by source.

use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use consensus::{BadPart, PartId};
use imbl::{OrdMap, OrdSet};
use protocol::{ChunkDigest, ChunkIndex, FileId, FilePath};
use serde::{Deserialize, Serialize};

use super::pin::Pin;
use crate::parts::{Diff, PartBytes, PartKey, Parts, Table, restore_entry};
use crate::path_index::PathIndex;
use crate::quotas::Owner;
use crate::snapshot::{PIN, PIN_RELEASE, PIN_SOURCE, USER_SNAPSHOT};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub path: FilePath,
    pub name: String,
    pub created: SystemTime,
    /// The token whose quotas it counts against.
    pub owner: Owner,
    /// The ids of its pins, in order of path.
    pub pins: Range<FileId>,
}

/// A file that has pins, or had them and has yet to let go of their rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Source {
    pins: usize,
    held_chunks: u64,
    held_bytes: u64,
    /// It only rises, so each pin can tell how much has been trimmed since it was made.
    trimmed_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Pins {
    snapshots: OrdMap<FileId, Arc<Snapshot>>,
    pins: OrdMap<FileId, Arc<Pin>>,
    sources: OrdMap<FileId, Source>,
    /// The sources that have lost a pin, each with the first chunk that may be held for nothing.
    releases: OrdMap<FileId, ChunkIndex>,
    /// The rest are derived.
    snapshots_by_path: PathIndex,
    pins_by_path: OrdMap<(FileId, FilePath), FileId>,
    pins_by_source: OrdSet<(FileId, FileId)>,
}

impl Pins {
    pub fn get(&self, id: FileId) -> Option<&Pin> {
        self.pins.get(&id).map(Arc::as_ref)
    }

    pub fn snapshot(&self, id: FileId) -> Option<&Snapshot> {
        self.snapshots.get(&id).map(Arc::as_ref)
    }

    pub fn snapshots_within(
        &self,
        path: &FilePath,
        after: Option<&(FilePath, FileId)>,
    ) -> impl Iterator<Item = FileId> + use<'_> {
        self.snapshots_by_path.within(path, after)
    }

    /// The snapshots of `path` and of the directories above it, with the nearest last.
    pub fn snapshots_over(&self, path: &FilePath) -> impl Iterator<Item = (FileId, &Snapshot)> {
        self.snapshots_by_path.at_or_above(path).filter_map(|(id, _)| Some((id, self.snapshot(id)?)))
    }

    pub fn of_snapshot(&self, snapshot: FileId) -> impl Iterator<Item = (FileId, &Pin)> {
        let ids = self.snapshot(snapshot).map(|it| it.pins.clone()).filter(|ids| !ids.is_empty());
        ids.into_iter().flat_map(|ids| self.pins.range(ids)).map(|(id, pin)| (*id, &**pin))
    }

    pub fn at_path(&self, snapshot: FileId, path: &FilePath) -> Option<FileId> {
        self.pins_by_path.get(&(snapshot, path.clone())).copied()
    }

    /// Newest first, since that one is likeliest to have any chunk that is being trimmed.
    pub fn of_source(&self, source: FileId) -> impl Iterator<Item = (FileId, &Pin)> {
        let ids = self.pins_by_source.range((source, FileId(0))..=(source, FileId(u64::MAX)));
        ids.rev().map(|(_, id)| (*id, &*self.pins[id]))
    }

    pub fn count_of_source(&self, source: FileId) -> usize {
        self.sources.get(&source).map_or(0, |it| it.pins)
    }

    pub fn is_source(&self, file: FileId) -> bool {
        self.sources.contains_key(&file)
    }

    pub fn cover(&self, source: FileId, index: ChunkIndex) -> bool {
        self.of_source(source).any(|(_, pin)| pin.extent.covers(index, 0))
    }

    /// Whether any pin's range reaches into these chunks.
    pub fn overlap(&self, source: FileId, chunks: &Range<ChunkIndex>) -> bool {
        let mut ranges = self.of_source(source).map(|(_, pin)| pin.extent.chunks());
        ranges.any(|pinned| pinned.start < chunks.end && chunks.start < pinned.end)
    }

    pub fn held_chunks(&self, source: FileId) -> u64 {
        self.sources.get(&source).map_or(0, |it| it.held_chunks)
    }

    pub fn held_bytes(&self, source: FileId) -> u64 {
        self.sources.get(&source).map_or(0, |it| it.held_bytes)
    }

    pub fn trimmed_bytes(&self, source: FileId) -> u64 {
        self.sources.get(&source).map_or(0, |it| it.trimmed_bytes)
    }

    pub fn next_release(&self) -> Option<(FileId, ChunkIndex)> {
        self.releases.get_min().copied()
    }

    pub fn count_trimmed_bytes(&mut self, source: FileId, bytes: u32) {
        self.sources.get_mut(&source).into_iter().for_each(|it| it.trimmed_bytes += u64::from(bytes));
    }

    pub fn count_held_chunk(
        &mut self,
        source: FileId,
        before: Option<ChunkDigest>,
        after: Option<ChunkDigest>,
    ) {
        let Source { held_chunks, held_bytes, .. } = &mut self.sources[&source];
        let length = |digest: Option<ChunkDigest>| digest.map_or(0, |it| u64::from(it.length));
        *held_chunks = *held_chunks + u64::from(after.is_some()) - u64::from(before.is_some());
        *held_bytes = *held_bytes + length(after) - length(before);
    }

    pub(super) fn insert(&mut self, id: FileId, snapshot: Snapshot) {
        self.snapshots_by_path.insert(&snapshot.path, id);
        self.snapshots.insert(id, Arc::new(snapshot));
    }

    pub(super) fn insert_pin(&mut self, id: FileId, pin: Pin) {
        self.sources.entry(pin.source).or_default().pins += 1;
        self.pins_by_path.insert((pin.snapshot, pin.path.clone()), id);
        self.pins_by_source.insert((pin.source, id));
        self.pins.insert(id, Arc::new(pin));
    }

    pub(super) fn change_pins_of(&mut self, source: FileId, change: impl Fn(&mut Pin)) {
        for id in Vec::from_iter(self.of_source(source).map(|(id, _)| id)) {
            change(Arc::make_mut(&mut self.pins[&id]));
        }
    }

    /// Removes a snapshot and its pins. The rows that they held are released later, a few at a time.
    pub(super) fn remove(&mut self, snapshot: FileId) {
        for id in Vec::from_iter(self.of_snapshot(snapshot).map(|(id, _)| id)) {
            let pin = self.pins.remove(&id).expect("it was just listed");
            self.pins_by_path.remove(&(snapshot, pin.path.clone()));
            self.pins_by_source.remove(&(pin.source, id));
            self.sources[&pin.source].pins -= 1;
            let from = self.releases.entry(pin.source).or_insert(ChunkIndex(u32::MAX));
            *from = pin.extent.chunks().start.min(*from);
        }
        self.snapshots.remove(&snapshot).inspect(|it| _ = self.snapshots_by_path.remove(&it.path, snapshot));
    }

    /// Notes where a release is to go on from, or with `None` that it has finished.
    pub(super) fn advance_release(&mut self, source: FileId, next: Option<ChunkIndex>) {
        self.releases.remove(&source);
        self.releases.extend(next.map(|next| (source, next)));
        if next.is_none() && self.of_source(source).next().is_none() {
            assert_eq!(
                self.held_chunks(source),
                0,
                "T13: a row is held only for a pin, or until its release"
            );
            self.sources.remove(&source);
        }
    }
}

impl Table for Pins {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(USER_SNAPSHOT, table.of(|it| &it.snapshots));
        parts.add_map(PIN, table.of(|it| &it.pins));
        parts.add_map(PIN_SOURCE, table.of(|it| &it.sources));
        parts.add_map(PIN_RELEASE, table.of(|it| &it.releases));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        match id.0 {
            USER_SNAPSHOT => self.insert(FileId::of_part(id)?, bytes.decode()?),
            PIN => self.insert_pin(FileId::of_part(id)?, bytes.decode()?),
            PIN_SOURCE => restore_entry(&mut self.sources, id, bytes)?,
            _ => restore_entry(&mut self.releases, id, bytes)?,
        }
        Ok(())
    }
}
