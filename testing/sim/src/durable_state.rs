//! What a server's disks would hold after a power cut, once their journals had been replayed.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use protocol::{DiskId, Handle, Version};
use sim_runtime::Volume;

use crate::Node;

impl Node {
    /// Shows `visit` each replica that would outlast a power cut, and those of its bytes that would.
    pub(crate) fn durable_replicas(&self, mut reader: impl FnMut(Handle, Version, &[u8])) {
        for (dir, volume) in &self.disks {
            let journal = durable_journal(dir, volume, |_| true);
            volume.any_durable(|path, bytes| {
                if let Some((handle, version)) = store::replica_at(path.as_ref()) {
                    reader(handle, version, &replayed(&journal, handle, version, bytes));
                }
                false
            });
        }
    }

    /// Looks at what is durable of one replica.
    pub fn with_replica<T>(&self, handle: Handle, version: Version, look: impl Fn(&[u8]) -> T) -> Option<T> {
        self.disks.iter().find_map(|disk| with_replica_on(disk, handle, version, &look))
    }

    /// How much is durable of a replica, on each disk that has it.
    pub fn lengths(&self, handle: Handle, version: Version) -> impl Iterator<Item = usize> {
        self.disks.iter().filter_map(move |disk| with_replica_on(disk, handle, version, <[u8]>::len))
    }

    /// How much is durable of a replica on one particular disk. The server's other disk may have a stale one.
    pub fn length_on(&self, id: DiskId, handle: Handle, version: Version) -> Option<usize> {
        let is_another = |(dir, volume): &(PathBuf, Volume)| {
            volume
                .with_durable(store::identity_path(dir), store::disk_named_in)
                .is_some_and(|it| it != Some(id))
        };
        let mut disks = self.disks.iter().filter(|disk| !is_another(disk));
        disks.find_map(|disk| with_replica_on(disk, handle, version, <[u8]>::len))
    }

    /// The disk with this identity, and its directory.
    pub fn disk_named(&self, id: DiskId) -> Option<&(PathBuf, Volume)> {
        let is_it = |(dir, volume): &&(PathBuf, Volume)| {
            volume.with_durable(store::identity_path(dir), store::disk_named_in) == Some(Some(id))
        };
        self.disks.iter().find(is_it)
    }
}

fn with_replica_on<T>(
    (dir, volume): &(PathBuf, Volume),
    handle: Handle,
    version: Version,
    look: impl Fn(&[u8]) -> T,
) -> Option<T> {
    let journal = durable_journal(dir, volume, |other| other == handle);
    let path = store::replica_path(dir, handle, version);
    volume.with_durable(path, |bytes| look(&replayed(&journal, handle, version, bytes)))
}

/// For each replica, the bytes that a start would write to it, and where.
type Journal = BTreeMap<Handle, Vec<(usize, Vec<u8>)>>;

fn durable_journal(dir: &Path, volume: &Volume, is_wanted: impl Fn(Handle) -> bool) -> Journal {
    let mut journal = Journal::new();
    // A segment that couldn't be read at a start is kept. Its readable start is replayed from a salvaged copy, and the
    // rest only into the replicas that are listed as incomplete.
    let kept = volume.files().into_iter().map(|(path, _)| path).filter(|path| store::is_kept_segment(path));
    let segments = store::segment_paths(dir).into_iter();
    for path in segments.flat_map(|path| [path.with_added_extension("salvaged"), path]).chain(kept) {
        let is_kept = store::is_kept_segment(&path);
        let listed = if is_kept { listed_incomplete(dir, volume) } else { None };
        let is_replayed = |handle| listed.as_ref().is_none_or(|listed| listed.contains(&handle));
        volume.with_durable(path, |segment| {
            let entries = store::journal_entries(segment);
            for entry in entries.filter(|entry| is_wanted(entry.handle) && is_replayed(entry.handle)) {
                journal
                    .entry(entry.handle)
                    .or_default()
                    .push((entry.position as usize, entry.bytes.to_vec()));
            }
        });
    }
    journal
}

/// `None` if the list is damaged, which a store takes for a list of every replica.
fn listed_incomplete(dir: &Path, volume: &Volume) -> Option<Vec<Handle>> {
    let list = volume.with_durable(store::incomplete_path(dir), <[u8]>::to_vec).unwrap_or_default();
    String::from_utf8_lossy(&list).lines().map(|name| Some(store::parse_replica_name(name)?.0)).collect()
}

fn replayed<'a>(journal: &Journal, handle: Handle, version: Version, file: &'a [u8]) -> Cow<'a, [u8]> {
    let mut file = Cow::from(file);
    for (position, bytes) in
        journal.get(&handle).filter(|_| version == handle.lease.version).into_iter().flatten()
    {
        let (end, file) = (position + bytes.len(), file.to_mut());
        file.resize(file.len().max(end), 0);
        file[*position..end].copy_from_slice(bytes);
    }
    file
}
