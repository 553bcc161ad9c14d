//! Looking at a stopped server's disk, or at one replica's file, without changing anything.

use std::io;
use std::path::{Path, PathBuf};

use protocol::frame::{BadFrame, Header, Walker};
use protocol::{ChunkDigest, ClusterId, DiskId, Handle, LogPosition, Version};
use runtime::disk::{self, Mode};

use crate::identity::Identity;
use crate::layout::{PIECES, QUARANTINE, ReplicaName, replica_at};
use crate::log::Extent;
use crate::recovery::{Contents, Indexes, read_contents};
use crate::span::{self, Place, Span};
use crate::{OpenError, PieceInspection, inspect_piece, log_home, piece_at};

const PIECE_BYTES: usize = 4 << 20;

#[derive(Debug)]
pub enum Inspection {
    Disk(DiskInspection),
    Replica(ReplicaInspection),
    Piece(PieceInspection),
}

#[derive(Debug)]
pub struct DiskInspection {
    pub disk: DiskId,
    pub cluster: Option<ClusterId>,
    pub log_position: Option<LogPosition>,
    /// In order of handle.
    pub replicas: Vec<ReplicaInspection>,
    pub pieces: Vec<PieceInspection>,
    /// How many of the replicas' bytes are in the log, and have yet to be drained into their files.
    pub logged_bytes: u64,
    /// Oldest first.
    pub quarantined: Vec<PathBuf>,
    /// The replicas that lack bytes, or may, though every frame that is left may be sound. Each comes with the reason.
    pub losses: Vec<(Handle, &'static str)>,
}

#[derive(Debug)]
pub struct ReplicaInspection {
    pub path: PathBuf,
    pub handle: Handle,
    pub version: Version,
    /// In its file and in the log together.
    pub length: u32,
    /// How much of that is in the log, and has yet to be drained into its file.
    pub logged_bytes: u32,
    /// The good frames at its start.
    pub digest: ChunkDigest,
    /// What is wrong with the bytes after those, if there are any.
    pub fault: Option<BadFrame>,
}

/// Where a replica's bytes are: in these extents, each with the path of its segment, and otherwise in its file.
#[derive(Debug)]
pub struct ReplicaLayout {
    pub name: ReplicaName,
    pub path: PathBuf,
    pub length: u32,
    pub extents: Vec<(Extent, PathBuf)>,
    spans: Vec<Span>,
}

#[derive(Debug, thiserror::Error)]
pub enum InspectError {
    #[error("{0} has no identity file; give a chunkserver's disk, or a file in its chunks directory")]
    NotADisk(PathBuf),
    #[error(
        "{0} isn't named like a replica (such as 7-2-0.v3), and its frames can't be checked without that"
    )]
    NotAReplica(PathBuf),
    #[error(
        "{0} isn't named like a piece (such as 7-2-0.v3.67108864.piece4), and can't be checked without that"
    )]
    NotAPiece(PathBuf),
    #[error("can't join those pieces, because {0}")]
    CantJoin(String),
    #[error(transparent)]
    Identity(#[from] OpenError),
    #[error("can't read {path}: {error}")]
    Io { path: PathBuf, error: io::Error },
}

/// Verifies every frame of a disk's directory, or of one replica's file.
pub async fn inspect(path: &Path) -> Result<Inspection, InspectError> {
    match disk::list(path).await {
        Ok(_) => inspect_disk(path).await.map(Inspection::Disk),
        Err(_) if piece_at(path).is_some() => inspect_piece(path).await.map(Inspection::Piece),
        Err(error) if error.kind() == io::ErrorKind::NotADirectory || name_of(path).is_some() => {
            inspect_frames(path, |_, _, _| ()).await.map(Inspection::Replica)
        }
        Err(error) => Err(InspectError::Io { path: path.to_owned(), error }),
    }
}

/// Verifies one replica, and shows `visit` the position, header and payload of each good frame.
pub async fn inspect_frames(
    path: &Path,
    visit: impl FnMut(u32, &Header, &[u8]),
) -> Result<ReplicaInspection, InspectError> {
    let failed = |error| InspectError::Io { path: path.to_owned(), error };
    let name = name_of(path).ok_or_else(|| InspectError::NotAReplica(path.to_owned()))?;
    if !name.is_whole && replica_at(path).is_some() {
        let layouts = inspect_layout(path.ancestors().nth(2).expect("it is in a chunks directory")).await?;
        let layout = layouts.into_iter().find(|layout| layout.name == name);
        return inspect_replica(layout.ok_or_else(|| failed(io::ErrorKind::NotFound.into()))?, visit).await;
    }
    inspect_frames_from(path, 0, visit).await
}

/// Like [`inspect_frames`], for the frames from `position` on in a file that needs no log. Damage before that doesn't matter.
pub async fn inspect_frames_from(
    path: &Path,
    position: u32,
    visit: impl FnMut(u32, &Header, &[u8]),
) -> Result<ReplicaInspection, InspectError> {
    let failed = |error| InspectError::Io { path: path.to_owned(), error };
    let name = name_of(path).ok_or_else(|| InspectError::NotAReplica(path.to_owned()))?;
    let file = disk::open(path, Mode::Read).await.map_err(failed)?;
    let length: u32 = file.length().await.map_err(failed)?.try_into().unwrap_or(u32::MAX);
    let span = Span {
        handle: name.handle,
        position,
        length: length.saturating_sub(position),
        place: Place::File { has_gap: false },
        seek_bytes: 0,
    };
    inspect_replica(
        ReplicaLayout { name, path: path.to_owned(), length, extents: Vec::new(), spans: vec![span] },
        visit,
    )
    .await
}

/// Where each of a disk's replicas is, in order of handle. It reads none of them.
pub async fn inspect_layout(dir: &Path) -> Result<Vec<ReplicaLayout>, InspectError> {
    Ok(layouts_of(dir, &contents_of(dir).await?))
}

async fn contents_of(dir: &Path) -> Result<Contents, InspectError> {
    let home = log_home::find(dir).await?;
    read_contents(dir, &home, Indexes::All)
        .await
        .map_err(|error| InspectError::Io { path: dir.to_owned(), error })
}

fn losses_of(contents: &Contents) -> Vec<(Handle, &'static str)> {
    let mut losses = Vec::from_iter(contents.missing.iter().map(|handle| (*handle, "its file is gone")));
    for replica in contents.replicas.all() {
        if replica.hidden_end > 0 {
            losses.push((
                replica.name.handle,
                "it may have frames in a part of the log that is erased or unreadable",
            ));
        } else if replica.gap.is_some() {
            losses.push((replica.name.handle, "its file is shorter than it was"));
        }
    }
    losses
}

fn layouts_of(dir: &Path, contents: &Contents) -> Vec<ReplicaLayout> {
    let segment_of =
        |extent: &Extent| contents.log.get(extent.segment).expect("it is live").path.to_path_buf();
    let layouts = contents.replicas.all().map(|replica| ReplicaLayout {
        name: replica.name,
        path: replica.name.path(dir),
        length: replica.length,
        extents: replica.extents().iter().map(|extent| (*extent, segment_of(extent))).collect(),
        spans: replica.spans(0..u32::MAX, false, &contents.log).into(),
    });
    layouts.collect()
}

/// Like [`inspect_frames`], for a replica whose layout is known.
pub async fn inspect_replica(
    layout: ReplicaLayout,
    mut visit: impl FnMut(u32, &Header, &[u8]),
) -> Result<ReplicaInspection, InspectError> {
    let ReplicaLayout { name: ReplicaName { handle, version, .. }, path, length, extents, spans } = layout;
    let logged_bytes = extents.iter().map(|(extent, _)| extent.length).sum();
    let failed = |error| InspectError::Io { path: path.clone(), error };
    // A power cut may have taken the empty file of a replica that was born in the log.
    let needs_file = spans.is_empty() || spans.iter().any(|it| matches!(it.place, Place::File { .. }));
    let file = if needs_file { Some(disk::open(&path, Mode::Read).await.map_err(failed)?) } else { None };
    let skipped = ChunkDigest { length: spans.first().map_or(0, |span| span.position), ..Default::default() };
    let (mut spans, mut walker, mut fault) = (spans.into(), Walker::new(handle, skipped), None);
    while fault.is_none()
        && let taken @ [_, ..] = &span::take_for_one_turn(&mut spans, PIECE_BYTES)[..]
    {
        let (pieces, error) = span::read_spans(taken, file.as_deref(), Mode::Read).await;
        error.map_or(Ok(()), |it| Err(failed(it.error)))?;
        fault = pieces.iter().find_map(|piece| walker.feed(piece, &mut visit).err());
    }
    let digest = walker.digest();
    let fault = fault.or((digest.length < length).then_some(BadFrame::Incomplete));
    Ok(ReplicaInspection { path, handle, version, length, logged_bytes, digest, fault })
}

async fn inspect_disk(dir: &Path) -> Result<DiskInspection, InspectError> {
    let (identity, _) = Identity::load(dir).await?.ok_or_else(|| InspectError::NotADisk(dir.to_owned()))?;
    let mut replicas = Vec::new();
    let contents = contents_of(dir).await?;
    for layout in layouts_of(dir, &contents) {
        replicas.push(inspect_replica(layout, |_, _, _| ()).await?);
    }
    let mut pieces = Vec::new();
    for path in paths_in(&dir.join(PIECES)).await?.iter().filter(|path| piece_at(path).is_some()) {
        pieces.push(inspect_piece(path).await?);
    }
    let logged_bytes = replicas.iter().map(|replica| u64::from(replica.logged_bytes)).sum();
    let Identity { disk, cluster, log_position, .. } = identity;
    let quarantined = paths_in(&dir.join(QUARANTINE)).await?;
    Ok(DiskInspection {
        disk,
        cluster,
        log_position,
        replicas,
        pieces,
        logged_bytes,
        quarantined,
        losses: losses_of(&contents),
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
fn name_of(path: &Path) -> Option<ReplicaName> {
    ReplicaName::parse(path.file_name()?.to_str()?.rsplit('_').next()?)
}
