//! The replicas on a server's disk. Each is its own file, with the log's extents laid over it.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use load::Payloads;
use protocol::frame::{HEADER_BYTES, Header, Kind};
use protocol::pack::unpack;
use protocol::{Handle, Version};
use rand::seq::IndexedRandom;
use rustix::fs::Advice;
use store::{ReplicaLayout, ReplicaName};

use crate::check::StoredFrame;

/// How many times the log is read, if a running server keeps freeing its segments meanwhile.
const ATTEMPTS_MAX: usize = 20;

pub struct ReplicaFile {
    pub handle: Handle,
    pub version: Version,
    pub path: PathBuf,
    pub length: u64,
    /// Where all of its bytes are, in order.
    pub parts: Vec<Part>,
}

/// The bytes at these positions of a replica, which begin at `offset` in a segment or in the replica's own file.
pub struct Part {
    pub positions: Range<u64>,
    pub path: PathBuf,
    pub offset: u64,
}

/// The replicas on a disk, apart from those in quarantine. One that is being wiped or has lost power has nothing.
///
/// This reads the whole of the log's newest segment, so it isn't for polling.
pub fn list(disk: &Path) -> Vec<ReplicaFile> {
    let attempt = || {
        let segments = paths_in(&disk.join(store::LOG));
        let tokio = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
        let layouts = tokio.block_on(store::inspect_layout(disk)).ok()?;
        segments.iter().all(|path| path.exists()).then_some(layouts)
    };
    // On a thread of its own, since the caller's may be running tasks.
    let layouts = std::thread::scope(|it| it.spawn(|| (0..ATTEMPTS_MAX).find_map(|_| attempt())).join());
    layouts.expect("a panic has been reported").into_iter().flatten().map(ReplicaFile::from).collect()
}

pub fn is_empty(disk: &Path) -> bool {
    !paths_in(&disk.join(store::CHUNKS)).iter().any(|path| store::replica_at(path).is_some())
}

/// The replicas that the server has quarantined, which may still show who wrote what.
pub fn list_quarantined(disk: &Path) -> Vec<ReplicaFile> {
    let replica = |path: PathBuf| {
        let ReplicaName { handle, version, .. } =
            ReplicaName::parse(path.file_name()?.to_str()?.rsplit('_').next()?)?;
        let length = path.metadata().ok()?.len();
        let parts = vec![Part { positions: 0..length, path: path.clone(), offset: 0 }];
        Some(ReplicaFile { handle, version, path, length, parts })
    };
    paths_in(&disk.join(store::QUARANTINE)).into_iter().filter_map(replica).collect()
}

fn paths_in(dir: &Path) -> Vec<PathBuf> {
    fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path()).collect()
}

/// The records in a replica's bytes that are right to the last byte, judged by the payloads themselves.
pub fn intact_frames(bytes: &[u8], handle: Handle, payloads: &Payloads) -> Vec<StoredFrame> {
    let (mut frames, mut position) = (Vec::new(), 0);
    while let Ok(header) = Header::decode_at(&bytes[position..], handle, position as u32) {
        let Some(payload) = bytes.get(position + HEADER_BYTES..position + header.frame_bytes()) else {
            break;
        };
        match header.pack.map(|pack| unpack(pack, payload.to_vec().into())) {
            None => frames.extend(
                payloads.verify(payload).map(|label| StoredFrame { position: position as u32, label }),
            ),
            Some(Ok(pack)) if header.verify_payload(&bytes[position..]).is_ok() => {
                let labels = pack.records().map(|record| payloads.verify(record.value?));
                frames.extend(
                    (position as u32..)
                        .zip(labels)
                        .filter_map(|(position, label)| Some(StoredFrame { position, label: label? })),
                );
            }
            Some(_) => {}
        }
        position += header.frame_bytes();
    }
    frames
}

/// Opens a file without readahead, which would cache blocks of the log that the server has yet to write.
pub fn open(path: &Path) -> Option<File> {
    let file = File::options().read(true).write(true).open(path).ok()?;
    _ = rustix::fs::fadvise(&file, 0, None, Advice::Random);
    Some(file)
}

impl From<ReplicaLayout> for ReplicaFile {
    fn from(ReplicaLayout { name, path, length, extents, .. }: ReplicaLayout) -> Self {
        let in_file = |positions: Range<u64>| Part { offset: positions.start, positions, path: path.clone() };
        let (mut parts, mut end) = (Vec::new(), 0);
        for (extent, segment) in extents {
            let positions = u64::from(extent.position)..u64::from(extent.end());
            parts.push(in_file(end..positions.start));
            end = positions.end;
            parts.push(Part { positions, path: segment.to_path_buf(), offset: extent.offset.into() });
        }
        parts.push(in_file(end..length.into()));
        parts.retain(|part| !part.positions.is_empty());
        Self { handle: name.handle, version: name.version, path, length: length.into(), parts }
    }
}

impl ReplicaFile {
    /// The file that has the byte at `position`, and where.
    pub fn locate(&self, position: u64) -> Option<(&Path, u64)> {
        let part = self.parts.get(self.parts.partition_point(|part| part.positions.end <= position))?;
        Some((&part.path, part.offset + position - part.positions.start))
    }

    /// All of its bytes, with zeros for any that are missing, and with those in `bad_sectors_of` a file inverted.
    pub fn read(&self, bad_sectors_of: impl Fn(&Path) -> Vec<Range<u64>>) -> Vec<u8> {
        let mut bytes = vec![0; self.length as usize];
        for parts in self.parts.chunk_by(|part, next| part.path == next.path) {
            let Ok(file) = File::open(&parts[0].path) else { continue };
            let bad_sectors = bad_sectors_of(&parts[0].path);
            for Part { positions, offset, .. } in parts {
                let bytes = &mut bytes[positions.start as usize..positions.end as usize];
                _ = file.read_exact_at(bytes, *offset);
                let unreadable =
                    bad_sectors.iter().cloned().flatten().filter_map(|it| it.checked_sub(*offset));
                unreadable.for_each(|at| _ = bytes.get_mut(at as usize).map(|byte| *byte = !*byte));
            }
        }
        bytes
    }

    fn header_at(&self, position: u64) -> Option<Header> {
        let ((path, offset), mut bytes) = (self.locate(position)?, [0; HEADER_BYTES]);
        open(path)?.read_exact_at(&mut bytes, offset).ok()?;
        Header::decode_at(&bytes, self.handle, position as u32).ok()
    }

    /// Whether the replica is still open: no seal has given it a new version, and no pad has finished it.
    pub fn is_open(&self) -> bool {
        let last_frame = || self.header_at(self.length.checked_sub(HEADER_BYTES as u64)?);
        self.version == self.handle.lease.version && last_frame().is_none_or(|last| last.kind != Kind::Pad)
    }

    /// The positions of one record's payload, drawn from anywhere in the replica. No frame spans two parts.
    pub fn random_payload(&self, rng: &mut load::Rng) -> Option<Range<u64>> {
        let weight =
            |part: &Part| (part.positions.end - part.positions.start).saturating_sub(HEADER_BYTES as u64);
        let positions = &self.parts.choose_weighted(rng, weight).ok()?.positions;
        let (mut payloads, mut position) = (Vec::new(), positions.start);
        while let Some(header) = self.header_at(position)
            && let end = position + header.frame_bytes() as u64
            && end <= positions.end
        {
            if header.kind != Kind::Pad {
                payloads.push(position + HEADER_BYTES as u64..end);
            }
            position = end;
        }
        payloads.choose(rng).cloned()
    }
}
