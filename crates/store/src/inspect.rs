//! Looking at a stopped server's disk, or at one replica's file, without changing anything.

use std::io;
use std::path::{Path, PathBuf};

use futures::TryStreamExt;
use protocol::frame::{BadFrame, Header};
use protocol::{ChunkDigest, ClusterId, DiskId, Handle, LogPosition, Version};
use runtime::disk::{self, Mode};

use crate::identity::Identity;
use crate::journal::{journal_entries, read_segments};
use crate::layout::{CHUNKS, JOURNAL, QUARANTINE, parse_replica_name};
use crate::verify::{Scan, Verifier, scan};
use crate::watchdog::Watchdog;
use crate::{Config, OpenError};

#[derive(Debug)]
pub enum Inspection {
    Disk(DiskInspection),
    Replica(ReplicaInspection),
}

#[derive(Debug)]
pub struct DiskInspection {
    pub disk: DiskId,
    pub cluster: Option<ClusterId>,
    pub log_position: Option<LogPosition>,
    /// In order of handle.
    pub replicas: Vec<ReplicaInspection>,
    /// What the journal holds, after a stop that wasn't clean. If the power was cut, the replicas' files may lack
    /// these bytes until a server has started on the disk.
    pub journaled_bytes: u64,
    /// Oldest first.
    pub quarantined: Vec<PathBuf>,
}

#[derive(Debug)]
pub struct ReplicaInspection {
    pub path: PathBuf,
    pub handle: Handle,
    pub version: Version,
    pub file_bytes: u64,
    /// The good frames at its start.
    pub digest: ChunkDigest,
    /// What is wrong with the bytes after those, if there are any.
    pub fault: Option<BadFrame>,
}

#[derive(Debug, thiserror::Error)]
pub enum InspectError {
    #[error("{0} has no identity file; give a chunkserver's disk, or a file in its chunks directory")]
    NotADisk(PathBuf),
    #[error(
        "{0} isn't named like a replica (such as 7-2-0.v3), and its frames can't be checked without that"
    )]
    NotAReplica(PathBuf),
    #[error(transparent)]
    Identity(#[from] OpenError),
    #[error("can't read {path}: {error}")]
    Io { path: PathBuf, error: io::Error },
}

/// Verifies every frame of a disk's directory, or of one replica's file.
pub async fn inspect(path: &Path) -> Result<Inspection, InspectError> {
    match disk::list(path).await {
        Ok(_) => inspect_disk(path).await.map(Inspection::Disk),
        Err(error) if error.kind() == io::ErrorKind::NotADirectory || name_of(path).is_some() => {
            inspect_frames(path, |_, _, _| ()).await.map(Inspection::Replica)
        }
        Err(error) => Err(InspectError::Io { path: path.to_owned(), error }),
    }
}

/// Verifies one replica's file, and shows `visit` the position, header and payload of each good frame.
pub async fn inspect_frames(
    path: &Path,
    visit: impl FnMut(u32, &Header, &[u8]),
) -> Result<ReplicaInspection, InspectError> {
    let failed = |error| InspectError::Io { path: path.to_owned(), error };
    let (handle, version) = name_of(path).ok_or_else(|| InspectError::NotAReplica(path.to_owned()))?;
    let file = disk::open(path, Mode::Read).await.map_err(failed)?;
    let file_bytes = file.length().await.map_err(failed)?;
    let (length, piece_bytes) =
        (file_bytes.try_into().unwrap_or(u32::MAX), Config::default().scan_piece_bytes);
    let verifier = Verifier::new(handle, ChunkDigest::default());
    let scan = scan(&*file, &Watchdog::default(), None, verifier, length, piece_bytes, visit).await;
    let Scan { digest, fault, .. } = scan.unless_unreadable().map_err(failed)?;
    Ok(ReplicaInspection { path: path.to_owned(), handle, version, file_bytes, digest, fault })
}

async fn inspect_disk(dir: &Path) -> Result<DiskInspection, InspectError> {
    let (identity, _) = Identity::load(dir).await?.ok_or_else(|| InspectError::NotADisk(dir.to_owned()))?;
    let mut replicas = Vec::new();
    for path in paths_in(&dir.join(CHUNKS)).await?.iter().filter(|path| name_of(path).is_some()) {
        replicas.push(inspect_frames(path, |_, _, _| ()).await?);
    }
    replicas.sort_by_key(|replica| (replica.handle, replica.version));
    let mut journaled_bytes = 0;
    let mut segments = read_segments(dir);
    let unreadable = |error| InspectError::Io { path: dir.join(JOURNAL), error };
    while let Some((_, segment)) = segments.try_next().await.map_err(unreadable)? {
        journaled_bytes += journal_entries(&segment).map(|entry| entry.bytes.len() as u64).sum::<u64>();
    }
    let Identity { disk, cluster, log_position } = identity;
    Ok(DiskInspection {
        disk,
        cluster,
        log_position,
        replicas,
        journaled_bytes,
        quarantined: paths_in(&dir.join(QUARANTINE)).await?,
    })
}

async fn paths_in(dir: &Path) -> Result<Vec<PathBuf>, InspectError> {
    match disk::list(dir).await {
        Ok(entries) => Ok(entries.iter().map(|entry| dir.join(&entry.name)).collect()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        Err(error) => Err(InspectError::Io { path: dir.to_owned(), error }),
    }
}

/// A replica in quarantine has its name after a prefix.
fn name_of(path: &Path) -> Option<(Handle, Version)> {
    parse_replica_name(path.file_name()?.to_str()?.rsplit('_').next()?)
}
