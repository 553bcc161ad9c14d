//! One file of a snapshot: parts in ascending order of id, which override those of the layers below.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use protocol::level::{self, Level};
use runtime::disk::{self, File, Mode};
use serde::{Deserialize, Serialize};

use super::StorageError;
use super::block::{self, BlockAddress, HEADER_BYTES};
use super::directory::{Directory, LAYER};
use crate::raft_types::RaftId;
use crate::{MAX_COMMAND_BYTES, PartId, StateMachine};

/// A layer is synced each time this much is written, which keeps the log's own syncs from queueing behind gigabytes.
const SYNC_EVERY_BYTES: u64 = 4 << 20;
/// Each is read, verified and decoded on a thread of its own.
const BLOCKS_READ_AHEAD: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub id: PartId,
    /// `None` removes the part.
    pub bytes: Option<Bytes>,
}

impl Part {
    fn size(&self) -> usize {
        size_of::<Self>() + self.bytes.as_ref().map_or(0, Bytes::len)
    }
}

/// Cuts an encoded piece into slices that each fit in a message.
pub fn slices(piece: Bytes) -> impl ExactSizeIterator<Item = Bytes> {
    let starts = (0..piece.len()).step_by(MAX_COMMAND_BYTES);
    starts.map(move |start| piece.slice(start..piece.len().min(start + MAX_COMMAND_BYTES)))
}

/// Gathers a machine's [parts](StateMachine::parts) into pieces of about `piece_bytes`, or more if one part is larger.
/// They are encoded at the machine's level.
pub fn pieces<'a, M: StateMachine>(
    machine: &'a M,
    earlier: Option<&'a M>,
    piece_bytes: usize,
) -> impl Iterator<Item = Vec<Part>> + Send + 'a {
    let level = machine.level();
    let parts = level::at(level, || machine.parts(earlier));
    let mut previous = None;
    let mut parts = parts.fuse().map(move |(id, bytes)| {
        assert!(previous.replace(id) < Some(id), "the machine gave {id:?} out of order");
        Part { id, bytes: bytes.map(Bytes::from) }
    });
    std::iter::from_fn(move || {
        let (mut piece, mut bytes) = (Vec::new(), 0);
        while bytes < piece_bytes
            && let Some(part) = level::at(level, || parts.next())
        {
            bytes += part.size();
            piece.push(part);
        }
        (!piece.is_empty()).then_some(piece)
    })
}

/// A whole, synced layer. Its file is kept for as long as this is.
#[derive(Clone)]
pub struct Layer {
    pub(super) number: Arc<u64>,
    pub(super) length: u64,
    /// What its parts are encoded at. All of a snapshot's layers have the same.
    pub(super) level: Level,
}

/// A layer being written.
pub struct LayerWriter {
    number: Arc<u64>,
    file: Arc<dyn File>,
    end: BlockAddress,
    synced: u64,
    level: Level,
}

impl LayerWriter {
    pub(super) async fn create(
        directory: &Directory,
        member: RaftId,
        number: Arc<u64>,
        level: Level,
    ) -> io::Result<Self> {
        directory.raise_level(level).await?;
        let file = disk::open(&directory.numbered(LAYER, *number), Mode::Create).await?;
        disk::sync_dir(directory.path()).await?;
        Ok(Self { end: BlockAddress::start_of(member, *number), number, file, synced: 0, level })
    }

    pub async fn add(&mut self, piece: &[Part]) -> io::Result<()> {
        let block = block::encode(self.end, &piece);
        let next = self.end.after(block.len());
        self.file.write_at(self.end.position, vec![block]).await?;
        self.end = next;
        if self.end.position - self.synced >= SYNC_EVERY_BYTES {
            self.file.sync().await?;
            self.synced = self.end.position;
        }
        Ok(())
    }

    pub async fn finish(self) -> io::Result<Layer> {
        self.file.sync().await?;
        Ok(Layer { number: self.number, length: self.end.position, level: self.level })
    }
}

/// Reads several layers as one, holding a few blocks of each at a time.
pub struct MergeReader {
    /// From the bottom up.
    cursors: Vec<Cursor>,
}

struct Cursor {
    file: Arc<dyn File>,
    next_block: BlockAddress,
    length: u64,
    parts: VecDeque<Part>,
    /// The blocks between those parts and `next_block`.
    reading: VecDeque<runtime::Task<Result<VecDeque<Part>, StorageError>>>,
}

impl MergeReader {
    pub async fn open(directory: &Directory, member: RaftId, layers: &[Layer]) -> Result<Self, StorageError> {
        let mut cursors = Vec::new();
        for Layer { number, length, .. } in layers {
            let file = match disk::open(&directory.numbered(LAYER, **number), Mode::Read).await {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    return Err(StorageError::Damaged(format!("snapshot layer {number} is missing")));
                }
                other => other?,
            };
            let next_block = BlockAddress::start_of(member, **number);
            cursors.push(Cursor {
                file,
                next_block,
                length: *length,
                parts: VecDeque::new(),
                reading: VecDeque::new(),
            });
        }
        Ok(Self { cursors })
    }

    /// The lowest part that is left, as the topmost layer that mentions it has it.
    pub async fn next(&mut self) -> Result<Option<Part>, StorageError> {
        for cursor in &mut self.cursors {
            cursor.fill().await?;
        }
        let lowest = self.cursors.iter().filter_map(|cursor| Some(cursor.parts.front()?.id)).min();
        let versions = self
            .cursors
            .iter_mut()
            .filter_map(|cursor| cursor.parts.pop_front_if(|part| Some(part.id) == lowest));
        Ok(versions.reduce(|_, upper| upper))
    }

    pub async fn next_piece(&mut self, piece_bytes: usize) -> Result<Option<Vec<Part>>, StorageError> {
        let (mut piece, mut bytes) = (Vec::new(), 0);
        while bytes < piece_bytes
            && let Some(part) = self.next().await?
        {
            bytes += part.size();
            piece.push(part);
        }
        Ok((!piece.is_empty()).then_some(piece))
    }
}

impl Cursor {
    async fn fill(&mut self) -> Result<(), StorageError> {
        while self.parts.is_empty() {
            self.read_ahead().await?;
            let Some(block) = self.reading.pop_front() else { break };
            self.parts = block.await?;
        }
        Ok(())
    }

    async fn read_ahead(&mut self) -> Result<(), StorageError> {
        while self.reading.len() < BLOCKS_READ_AHEAD && self.next_block.position < self.length {
            let address @ BlockAddress { file, position, .. } = self.next_block;
            let damaged =
                move || StorageError::Damaged(format!("snapshot layer {file} is damaged at byte {position}"));
            let size = block::size(address, &self.file.read_at(position, HEADER_BYTES).await?)
                .ok_or_else(damaged)?;
            let file = self.file.clone();
            self.reading.push_back(runtime::on_disk_thread(async move {
                let (parts, _) =
                    block::decode(address, &file.read_at(position, size).await?).ok_or_else(damaged)?;
                Ok(parts)
            }));
            self.next_block = address.after(size);
        }
        Ok(())
    }
}
