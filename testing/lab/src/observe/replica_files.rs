//! The replica files on a server's disk.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use load::Payloads;
use protocol::frame::{HEADER_BYTES, Header, Kind};
use protocol::{Handle, Version};

use crate::check::StoredFrame;

pub struct ReplicaFile {
    pub handle: Handle,
    pub version: Version,
    pub path: PathBuf,
}

/// The replicas on a disk, apart from those in quarantine. One that is being wiped or has lost power has nothing.
pub fn list(disk: &Path) -> Vec<ReplicaFile> {
    list_dir(&disk.join(store::CHUNKS))
}

/// The replicas that the server has quarantined, which may still show who wrote what.
pub fn list_quarantined(disk: &Path) -> Vec<ReplicaFile> {
    list_dir(&disk.join(store::QUARANTINE))
}

fn list_dir(dir: &Path) -> Vec<ReplicaFile> {
    let files = |entry: std::fs::DirEntry| {
        let store::ReplicaName { handle, version, .. } =
            store::ReplicaName::parse(entry.file_name().to_str()?.rsplit('_').next()?)?;
        Some(ReplicaFile { handle, version, path: entry.path() })
    };
    let mut all: Vec<_> = std::fs::read_dir(dir).into_iter().flatten().flatten().filter_map(files).collect();
    all.sort_unstable_by_key(|replica| (replica.handle, replica.version));
    all
}

/// The records in a replica's bytes that are right to the last byte, judged by the payloads themselves.
pub fn intact_frames(bytes: &[u8], handle: Handle, payloads: &Payloads) -> Vec<StoredFrame> {
    let (mut frames, mut position) = (Vec::new(), 0);
    while let Ok(header) = Header::decode_at(&bytes[position..], handle, position as u32) {
        let Some(payload) = bytes.get(position + HEADER_BYTES..position + header.frame_bytes()) else {
            break;
        };
        frames.extend(payloads.verify(payload).map(|label| StoredFrame { position: position as u32, label }));
        position += header.frame_bytes();
    }
    frames
}

impl ReplicaFile {
    /// Whether the replica is still open: no seal has given it a new version, and no pad has finished it.
    pub fn is_open(&self) -> bool {
        let last_frame = || {
            let (file, mut bytes) = (std::fs::File::open(&self.path).ok()?, [0; HEADER_BYTES]);
            let position = file.metadata().ok()?.len().checked_sub(HEADER_BYTES as u64)?;
            file.read_exact_at(&mut bytes, position).ok()?;
            Header::decode_at(&bytes, self.handle, position as u32).ok()
        };
        self.version == self.handle.lease.version && last_frame().is_none_or(|last| last.kind != Kind::Pad)
    }

    /// Where in the file each whole record's payload lies.
    pub fn payloads(&self) -> Vec<std::ops::Range<u64>> {
        let Ok(file) = std::fs::File::open(&self.path) else { return Vec::new() };
        let length = file.metadata().map_or(0, |info| info.len());
        let (mut payloads, mut position, mut bytes) = (Vec::new(), 0, [0; HEADER_BYTES]);
        while file.read_exact_at(&mut bytes, position).is_ok() {
            let Ok(header) = Header::decode_at(&bytes, self.handle, position as u32) else { break };
            let end = position + header.frame_bytes() as u64;
            if header.kind != Kind::Pad && end <= length {
                payloads.push(position + HEADER_BYTES as u64..end);
            }
            position = end;
        }
        payloads
    }
}
