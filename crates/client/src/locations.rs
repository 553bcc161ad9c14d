//! Where a file's chunks are, for operators and tools.

use futures::future::join_all;
use protocol::coding::PieceNumber;
use protocol::frame::{HEADER_BYTES, MAX_PAYLOAD_BYTES};
use protocol::level::Added;
use protocol::messages::data::{CommitMark, Read, Tail};
use protocol::messages::housekeeping::LocateInTrash;
use protocol::messages::layout::{Layout, LayoutTail, Locate};
use protocol::{
    Addr, Chunk, ChunkDigest, ChunkIndex, ChunkSize, FileId, Handle, Holder, Lease, ReplicaSlot, Request,
    Version,
};

use crate::{Client, Error};

/// Where one chunk of a file is stored, and what state it is in. [`Client::locate`] lists them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location {
    /// The chunk's name, which is never reused.
    pub handle: Handle,
    /// The version that its current replicas have. A replica with an older one is stale.
    pub version: Version,
    /// How many bytes it stores. For an open chunk, that is as much as is committed, or 0 if the primary doesn't
    /// answer.
    pub length: u32,
    /// Why an open chunk's primary didn't give its commit mark, if it didn't. The chunk may then hold any number of
    /// records, and chunks that aren't listed may follow it.
    pub length_error: Option<Error>,
    /// The server and disk of each replica or piece.
    pub holders: Vec<Holder>,
    /// If the chunk is erasure coded, the number of the piece that each of the first holders has. Any others have replicas.
    pub pieces: Option<Vec<PieceNumber>>,
    /// Whether it is still being written.
    pub state: ChunkState,
}

/// How far a chunk is from being open for appends to being recorded by the coordinator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChunkState {
    /// The coordinator has recorded the chunk's length in its catalog.
    Recorded {
        /// Its length and checksum, among other totals.
        digest: ChunkDigest,
        /// Its seal isn't yet confirmed by three replicas, so a second seal could still truncate records that were
        /// never acknowledged (S13).
        provisional: bool,
    },
    /// The chunk is full, but the coordinator hasn't recorded it yet.
    Finished,
    /// The next append under its lease goes to this chunk.
    Open {
        /// The replica that orders the appends.
        primary: Addr,
    },
    /// The chunk's lease has ended, and isn't sealed yet. Its length and holders are what restarted replicas have
    /// verified so far.
    Unsealed,
}

impl Location {
    /// The chunk's position in its file. Indices rise, but may skip (S12).
    pub fn index(&self) -> ChunkIndex {
        self.handle.index
    }

    /// The holders that have whole replicas.
    pub fn replicas(&self) -> &[Holder] {
        self.holders.get(self.pieces.as_ref().map_or(0, Vec::len)..).unwrap_or_default()
    }

    /// The holders that have pieces, in the order of their pieces' numbers.
    pub fn piece_holders(&self) -> Vec<(PieceNumber, &Holder)> {
        let mut holders = Vec::from_iter(self.pieces.iter().flatten().copied().zip(&self.holders));
        holders.sort_by_key(|(number, _)| *number);
        holders
    }

    /// The chunk's primary, or `None` unless the chunk is open.
    pub fn primary(&self) -> Option<&Addr> {
        match &self.state {
            ChunkState::Open { primary } => Some(primary),
            _ => None,
        }
    }

    fn new(Chunk { handle, version, digest, holders, coding, .. }: Chunk, state: ChunkState) -> Self {
        let pieces = coding.0.map(|coding| coding.pieces);
        Self { handle, version, length: digest.length, length_error: None, holders, pieces, state }
    }

    fn recorded(chunk: Chunk) -> Self {
        let state = ChunkState::Recorded { digest: chunk.digest, provisional: chunk.provisional };
        Self::new(chunk, state)
    }

    /// The first chunk of an unsealed lease, of which no replica has said anything yet.
    fn unknown(handle: Handle) -> Self {
        Self {
            handle,
            version: handle.lease.version,
            length: 0,
            length_error: None,
            holders: Vec::new(),
            pieces: None,
            state: ChunkState::Unsealed,
        }
    }
}

impl Client {
    /// Lists all of a file's chunks, in order. Each of its leases has an open chunk, even if that is still empty, and on a
    /// wide file other chunks may follow one that is open.
    pub async fn locate(&self, path: &str) -> Result<Vec<Location>, Error> {
        let opened = self.open(path, false).await?;
        self.locate_by_id(opened.file, opened.chunk_size).await
    }

    /// Like [`locate`](Self::locate), for the file with this id, whatever its path is by now.
    pub async fn locate_by_id(&self, file: FileId, chunk_size: ChunkSize) -> Result<Vec<Location>, Error> {
        self.locate_with(file, chunk_size, |locate| locate).await
    }

    /// The same, for a file that may be in the trash. It takes the right to administer the file.
    pub async fn locate_in_trash(&self, file: FileId, chunk_size: ChunkSize) -> Result<Vec<Location>, Error> {
        self.locate_with(file, chunk_size, |locate| LocateInTrash { added: Added, locate }).await
    }

    async fn locate_with<R: Request<Reply = Layout>>(
        &self,
        file: FileId,
        chunk_size: ChunkSize,
        request: fn(Locate) -> R,
    ) -> Result<Vec<Location>, Error> {
        let (mut locations, mut open_leases) = (Vec::new(), Vec::new());
        let mut next_page = Some(ChunkIndex(0));
        while let Some(from) = next_page {
            let layout =
                self.call(&request(Locate { file, from, limit: self.config().locate_chunks })).await?;
            next_page = layout.next_page().filter(|next| *next > from);
            locations.extend(layout.chunks.into_iter().map(Location::recorded));
            match layout.tail {
                LayoutTail::Open(lease) => open_leases.push((lease, next_page)),
                LayoutTail::Unsealed { lease, indices, verified } if next_page.is_some() => {
                    locations
                        .extend(verified.is_empty().then(|| Location::unknown(lease.handle(indices.start))));
                    locations
                        .extend(verified.into_iter().map(|chunk| Location::new(chunk, ChunkState::Unsealed)));
                }
                LayoutTail::More | LayoutTail::End { .. } | LayoutTail::Unsealed { .. } => {}
            }
        }
        let open = open_leases.into_iter().map(|(lease, range_end)| async move {
            let mut chunks = self.locate_open(&lease, chunk_size).await;
            // A concurrent lease that has filled its range has no next chunk.
            chunks.retain(|chunk| range_end.is_none_or(|end| chunk.index() < end));
            chunks
        });
        locations.extend(join_all(open).await.into_iter().flatten());
        locations.sort_by_key(Location::index);
        Ok(locations)
    }

    async fn locate_open(&self, lease: &Lease, chunk_size: ChunkSize) -> Vec<Location> {
        let (from, primary) = (chunk_size.start_of(lease.unrecorded), lease.primary().addr.clone());
        let tail = Tail { lease: lease.id, from, max_bytes: 0, wait: false };
        let (commit, length_error) = match self.call_server(&primary, &tail, std::time::Duration::ZERO).await
        {
            Ok(CommitMark(commit, ..)) => (commit.max(from), None),
            Err(error) => (from, Some(error)),
        };
        let location = |index, length, state| Location {
            handle: lease.id.handle(index),
            version: lease.id.version,
            length,
            length_error: length_error.clone(),
            holders: lease.replicas.iter().map(ReplicaSlot::holder).collect(),
            pieces: None,
            state,
        };
        let open = chunk_size.index_of(commit);
        let mut locations = Vec::new();
        for index in (lease.unrecorded.0..open.0).map(ChunkIndex) {
            let length = self.measure_finished(lease, index, chunk_size).await;
            locations.push(location(index, length.unwrap_or(chunk_size.bytes()), ChunkState::Finished));
        }
        locations.push(location(open, chunk_size.position_of(commit), ChunkState::Open { primary }));
        locations
    }

    /// Finds the length of a full chunk that isn't recorded yet, by reading its end. A chunk is nearly always padded
    /// because a record didn't fit, and then ends within one record of the chunk size (S7).
    async fn measure_finished(&self, lease: &Lease, index: ChunkIndex, chunk_size: ChunkSize) -> Option<u32> {
        let length = chunk_size.bytes().min((MAX_PAYLOAD_BYTES + 2 * HEADER_BYTES) as u32);
        let (replica, mut position) = (lease.primary(), chunk_size.bytes());
        loop {
            position = position.saturating_sub(length);
            let read = Read {
                disk: replica.disk,
                handle: lease.id.handle(index),
                version: lease.id.version,
                position,
                length,
            };
            let connection = self.shared.reads.get(&replica.addr);
            let ((), bytes) = connection.transfer(&read, &[], self.config().ping_interval).await.ok()?;
            if position == 0 || !bytes.is_empty() {
                return Some(position + bytes.len() as u32);
            }
        }
    }
}
