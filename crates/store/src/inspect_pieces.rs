//! Looking at pieces with no cluster, and joining six or more of them into the chunk that they stand for.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use protocol::coding::{self, BadPiece, Cells, Footer, PieceChecksum, PieceName};
use protocol::{ChunkDigest, frame};
use runtime::disk::{self, File, Mode};

use crate::layout::INCOMING;
use crate::{InspectError, ReplicaName};

#[derive(Debug)]
pub struct PieceInspection {
    pub path: PathBuf,
    pub name: PieceName,
    pub fault: Option<BadPiece>,
}

/// The piece that a path is for. One in quarantine has its name after a prefix.
pub fn piece_at(path: &Path) -> Option<PieceName> {
    PieceName::parse(path.file_name()?.to_str()?.rsplit('_').next()?)
}

struct PieceFile {
    name: PieceName,
    file: Arc<dyn File>,
}

impl PieceFile {
    async fn open(path: &Path) -> Result<Self, InspectError> {
        let name = piece_at(path).ok_or_else(|| InspectError::NotAPiece(path.to_owned()))?;
        let file = disk::open(path, Mode::Read).await;
        Ok(Self { name, file: file.map_err(|error| InspectError::Io { path: path.to_owned(), error })? })
    }

    /// What can't be read is missing, as it is from a short file.
    async fn read(&self, range: Range<u64>) -> Bytes {
        self.file.read_at(range.start, (range.end - range.start) as usize).await.unwrap_or_default()
    }

    async fn blocks(&self, blocks: Range<u32>) -> Result<Bytes, BadPiece> {
        let stored = self.read(self.name.stored_range(&blocks)).await;
        self.name.check_blocks(blocks, &stored)
    }

    async fn footer(&self) -> Result<Footer, BadPiece> {
        Footer::decode(self.name, &self.read(self.name.footer_range()).await)
    }

    async fn verify(&self) -> Result<(), BadPiece> {
        let mut checksum = PieceChecksum::default();
        for stripe in self.name.layout().stripes() {
            checksum.add(&self.blocks(stripe.in_piece).await?);
        }
        self.footer().await?.check(checksum)
    }
}

pub async fn inspect_piece(path: &Path) -> Result<PieceInspection, InspectError> {
    let piece = PieceFile::open(path).await?;
    Ok(PieceInspection { path: path.to_owned(), name: piece.name, fault: piece.verify().await.err() })
}

/// Decodes a chunk from the pieces at `paths`, checks it against its digest, and writes it to `dir` as a replica's file.
/// Returns that file's path. Any piece may have damaged blocks, as long as six have each block whole.
pub async fn join_pieces(paths: &[PathBuf], dir: &Path) -> Result<PathBuf, InspectError> {
    let cant_join = |reason: &str| InspectError::CantJoin(reason.to_owned());
    let (mut pieces, mut footer) = (Vec::new(), None);
    for path in paths {
        let piece = PieceFile::open(path).await?;
        footer = footer.or(piece.footer().await.ok());
        pieces.push(piece);
    }
    let chunk = footer.ok_or_else(|| cant_join("none has a sound footer"))?.chunk;
    if pieces.iter().any(|piece| piece.name != chunk.piece(piece.name.number)) {
        return Err(cant_join("they aren't all of one chunk"));
    }
    let (layout, mut data) = (chunk.layout(), <[Vec<u8>; coding::DATA_PIECES]>::default());
    for block in layout.each_block(0..layout.piece_bytes()) {
        let mut cells = Cells::default();
        for piece in &pieces {
            let cell = &mut cells[piece.name.number.index()];
            *cell = cell.take().or(piece.blocks(block.clone()).await.ok());
        }
        let too_few = || cant_join(&format!("fewer than six have a sound block at position {}", block.start));
        let decoded = coding::decode(&cells).ok_or_else(too_few)?;
        data.iter_mut().zip(decoded).for_each(|(piece, block)| piece.extend_from_slice(&block));
    }
    let (joined, mut digest) = (layout.join(&data), ChunkDigest::default());
    if frame::verify_all(&joined, chunk.handle, &mut digest).is_err() || digest != chunk.digest {
        return Err(cant_join("they don't decode to the chunk that their footers describe"));
    }
    let name = ReplicaName { handle: chunk.handle, version: chunk.version, is_whole: true };
    write_replica(dir, name, joined.into()).await
}

async fn write_replica(dir: &Path, name: ReplicaName, bytes: Bytes) -> Result<PathBuf, InspectError> {
    let draft = dir.join(format!("{INCOMING}{name}-{:016x}", runtime::random()));
    let path = dir.join(name.to_string());
    let writing = async {
        let file = disk::open(&draft, Mode::Create).await?;
        file.write_at(0, vec![bytes]).await?;
        file.sync().await?;
        disk::rename(&draft, &path).await?;
        disk::sync_dir(dir).await
    };
    let failed = |error| InspectError::CantJoin(format!("{} can't be written: {error}", path.display()));
    writing.await.map_err(failed)?;
    Ok(path)
}
