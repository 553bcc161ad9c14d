//! What a server's disks would hold after a power cut: each replica's file, with the log's extents laid over it.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::path::PathBuf;

use protocol::{DiskId, Handle, Version};
use sim_runtime::Volume;
use store::{Extent, ReplicaName, SegmentId};

use crate::Node;

impl Node {
    /// Shows `reader` each of the wanted replicas that would outlast a power cut, and those of its bytes that would.
    pub(crate) fn durable_replicas(
        &self,
        is_wanted: impl Fn(Handle) -> bool,
        mut reader: impl FnMut(Handle, Version, &[u8]),
    ) {
        self.disks.iter().for_each(|disk| self.durable_replicas_on(disk, &is_wanted, &mut reader));
    }

    pub(crate) fn durable_replicas_on(
        &self,
        mounted @ (dir, volume): &(PathBuf, Volume),
        is_wanted: impl Fn(Handle) -> bool,
        mut reader: impl FnMut(Handle, Version, &[u8]),
    ) {
        let names = volume.durable_names(dir.join(store::CHUNKS), ReplicaName::parse);
        let log = DurableLog::read(self, mounted, &is_wanted);
        for name in log.unnamed.iter().copied().map(ReplicaName::first) {
            reader(name.handle, name.version, &overlay(name, &[], log.pieces(name)));
        }
        for name in names.into_iter().filter(|name| is_wanted(name.handle)) {
            let pieces = log.pieces(name);
            volume.with_durable(name.path(dir), |file| {
                reader(name.handle, name.version, &overlay(name, file, pieces));
            });
        }
    }

    /// Looks at what is durable of one replica.
    pub fn with_replica<T>(&self, handle: Handle, version: Version, look: impl Fn(&[u8]) -> T) -> Option<T> {
        self.disks.iter().find_map(|disk| with_replica_on(self, disk, handle, version, &look))
    }

    /// How much is durable of a replica, on each disk that has it.
    pub fn lengths(&self, handle: Handle, version: Version) -> impl Iterator<Item = usize> {
        self.disks.iter().filter_map(move |disk| with_replica_on(self, disk, handle, version, <[u8]>::len))
    }

    /// How much is durable of a replica on one particular disk. The server's other disk may have a stale one.
    pub fn length_on(&self, id: DiskId, handle: Handle, version: Version) -> Option<usize> {
        let is_another = |(dir, volume): &(PathBuf, Volume)| {
            volume
                .with_durable(store::identity_path(dir), store::disk_named_in)
                .is_some_and(|it| it != Some(id))
        };
        let mut disks = self.disks.iter().filter(|disk| !is_another(disk));
        disks.find_map(|disk| with_replica_on(self, disk, handle, version, <[u8]>::len))
    }

    /// The directory that has a disk's `log/`, and the device that it is on.
    pub(crate) fn log_home<'a>(&'a self, (dir, volume): &'a (PathBuf, Volume)) -> (PathBuf, &'a Volume) {
        let separate = self.log_device.as_ref().and_then(|device| {
            let log = dir.join(store::LOG);
            let pointers =
                volume.durable_names(&log, |name| store::is_log_pointer(name).then(|| log.join(name)));
            let home =
                volume.with_durable(pointers.first()?, |it| String::from_utf8_lossy(it).into_owned())?;
            Some((home.into(), device))
        });
        separate.unwrap_or((dir.clone(), volume))
    }

    /// The disk with this identity, and its directory.
    pub fn disk_named(&self, id: DiskId) -> Option<&(PathBuf, Volume)> {
        self.disks.iter().find(|mounted| identity_of(mounted) == Some(id))
    }
}

pub(crate) fn identity_of((dir, volume): &(PathBuf, Volume)) -> Option<DiskId> {
    volume.with_durable(store::identity_path(dir), store::disk_named_in).flatten()
}

pub(crate) fn with_replica_on<T>(
    node: &Node,
    mounted @ (dir, volume): &(PathBuf, Volume),
    handle: Handle,
    version: Version,
    look: impl Fn(&[u8]) -> T,
) -> Option<T> {
    volume.with_durable(store::replica_path(dir, handle, version), &look).or_else(|| {
        let name = ReplicaName { handle, version, is_whole: false };
        let log = DurableLog::read(node, mounted, |other| other == handle);
        let pieces = log.pieces(name);
        if name == ReplicaName::first(handle) && log.unnamed.contains(&handle) {
            return Some(look(&overlay(name, &[], pieces)));
        }
        volume.with_durable(name.path(dir), |file| look(&overlay(name, file, pieces)))
    })
}

/// The extents that a start would find in a disk's log.
pub(crate) struct DurableLog<'a> {
    pub dir: PathBuf,
    pub volume: &'a Volume,
    extents: BTreeMap<Handle, Vec<(SegmentId, Extent)>>,
    /// The replicas that have no durable file, and that a start would make one for.
    unnamed: Vec<Handle>,
}

impl<'a> DurableLog<'a> {
    pub fn read(node: &'a Node, mounted: &'a (PathBuf, Volume), is_wanted: impl Fn(Handle) -> bool) -> Self {
        let (dir, volume) = node.log_home(mounted);
        let mut extents = BTreeMap::<_, Vec<(SegmentId, Extent)>>::new();
        for id in volume.durable_names(dir.join(store::LOG), SegmentId::parse) {
            let old_sums = volume.with_durable(id.old_sums_path(&dir), store::SectorSums::decode);
            let extents_in = |segment: &[u8]| {
                let mut segment = Cow::from(segment);
                old_sums.iter().for_each(|sums| sums.mask(id, segment.to_mut()));
                store::extents_in_segment(id, &segment)
            };
            let listed = volume
                .with_durable(id.index_path(&dir), |index| store::extents_in_index(id, index))
                .flatten()
                .or_else(|| volume.with_durable(id.path(&dir), |bytes| extents_in(bytes)));
            for (handle, extent) in listed.into_iter().flatten().filter(|(handle, _)| is_wanted(*handle)) {
                extents.entry(handle).or_default().push((id, extent));
            }
        }
        let mut unnamed = Vec::new();
        if let Some(mark) = volume.durable_names(dir.join(store::LOG), store::birth_mark_in).into_iter().min()
        {
            let names = mounted.1.durable_names(mounted.0.join(store::CHUNKS), ReplicaName::parse);
            let is_birth = |(id, extent): &(SegmentId, Extent)| extent.position == 0 && mark <= id.number;
            let born = extents.iter().filter(|(_, own)| own.iter().any(is_birth)).map(|(handle, _)| *handle);
            unnamed.extend(born.filter(|handle| names.iter().all(|name| name.handle != *handle)));
        }
        Self { dir, volume, extents, unnamed }
    }

    /// The extents that lie over a replica's file, oldest first.
    pub fn extents(&self, name: ReplicaName) -> &[(SegmentId, Extent)] {
        self.extents.get(&name.handle).filter(|_| !name.is_whole).map_or(&[], Vec::as_slice)
    }

    /// The bytes of those extents. What a segment's file lacks reads as zeros.
    fn pieces(&self, name: ReplicaName) -> Vec<(Extent, Vec<u8>)> {
        let piece = |&(id, extent): &(SegmentId, Extent)| {
            let copy = |segment: &[u8]| {
                let rest = segment.get(extent.offset as usize..).unwrap_or_default();
                let mut bytes = rest[..rest.len().min(extent.length as usize)].to_vec();
                bytes.resize(extent.length as usize, 0);
                (extent, bytes)
            };
            self.volume.with_durable(id.path(&self.dir), copy).expect("the segment was listed")
        };
        self.extents(name).iter().map(piece).collect()
    }
}

fn overlay(name: ReplicaName, file: &[u8], pieces: Vec<(Extent, Vec<u8>)>) -> Cow<'_, [u8]> {
    let (file_bytes, mut replica) = (file.len(), Cow::from(file));
    for (extent, bytes) in pieces.into_iter().rev() {
        let (end, replica) = (extent.end() as usize, replica.to_mut());
        replica.resize(replica.len().max(end), 0);
        replica[extent.position as usize..end].copy_from_slice(&bytes);
    }
    if name != ReplicaName::first(name.handle) && replica.len() > file_bytes {
        replica.to_mut().truncate(file_bytes);
    }
    replica
}
