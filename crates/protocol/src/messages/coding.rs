//! Erasure coding: its rules at the coordinator, and making, reading and checking pieces at the chunkservers (S24).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::changes::Once;
use super::chunkserver_control::CopyState;
use super::data::CHECK_QUEUE_TIMEOUT;
use crate::coding::{CodedChunk, Footer, PieceName, PieceNumber};
use crate::level::Added;
use crate::{DiskId, FilePath, Handle, Holder, LogPosition, Rights};

requests! {
    320: CheckPieces => Option<CheckedPieces>, |it| File(Rights::READ, it.handle.lease.file), waits CHECK_QUEUE_TIMEOUT, reads 0;
    420: FetchPiece => (), |_| Chunkserver, reads 1 << 20;
    421: FetchFooter => Footer, |_| Chunkserver, reads 0;
    530: LocatePieces => Option<LocatedPieces>, |_| Chunkserver, reads 0;
    670: MakePiece => CopyState, |_| Coordinator;
    671: VerifyPieces => CopyState, |_| Coordinator;
    745: Once<SetCoding> => (), |it| Path(Rights::ADMIN, &it.change.path), once nonce;
    746: GetCoding => CodingInfo, |it| Path(Rights::READ, &it.path), reads 0;
}

/// The disks that have pieces of a chunk, each with the number of its piece.
pub type PieceHolders = Vec<(PieceNumber, Holder)>;

/// Asks a disk to become the holder of a piece. A disk that has the piece reads it back, and any other makes it from the
/// sources in the cheapest way that they allow. It is refused with `NoReplica` if they can't give the bytes.
///
/// It is repeated as a [`MakeCopy`](super::chunkserver_control::MakeCopy) is, and protects the piece against earlier discards
/// in the same way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MakePiece {
    pub added: Added<1>,
    pub log_position: LogPosition,
    pub disk: DiskId,
    pub chunk: CodedChunk,
    pub number: PieceNumber,
    pub replicas: Vec<Holder>,
    /// Any one of these lets a data piece be cut from a replica, with no need to read the rest of the chunk.
    pub pieces: PieceHolders,
    pub spread_over: Duration,
    pub purpose: Purpose,
}

/// Has a server read all nine pieces from their disks, and decode the chunk from them. It is repeated for as long as the
/// answer is `UnderWay`. A failure is `SourcesLate`, with the disks whose pieces are bad or missing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerifyPieces {
    pub added: Added<1>,
    /// A position after the pieces were made. It keeps this request from getting the outcome of an earlier verification.
    pub log_position: LogPosition,
    pub chunk: CodedChunk,
    /// By number.
    pub pieces: Vec<Holder>,
    pub spread_over: Duration,
    pub purpose: Purpose,
}

/// Reads up to a cell of a piece. The reply's payload is the bytes, which have passed their checksums.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchPiece {
    pub added: Added<1>,
    pub disk: DiskId,
    pub piece: PieceName,
    pub position: u32,
    pub length: u32,
    pub purpose: Purpose,
}

/// Why a piece is read or made, which decides that work's place in the disk's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Client,
    /// All but a client read what the drive itself holds, whatever the page cache says.
    Repair,
    UrgentRepair,
    /// The coding of a chunk that has three good replicas, and so can wait.
    Conversion,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchFooter {
    pub added: Added<1>,
    pub disk: DiskId,
    pub piece: PieceName,
}

/// Asks the leader where a chunk's pieces are. There is no answer if the table doesn't have the chunk as coded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocatePieces(pub Added<1>, pub Handle);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocatedPieces {
    pub chunk: CodedChunk,
    /// Those believed to be up come first.
    pub holders: PieceHolders,
}

/// Has any holder of a chunk do for a client what [`VerifyPieces`] does. Damage is reported, and so repaired. The answer is
/// `None` if the chunk isn't coded, as when it has just gone back to replicas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckPieces {
    pub added: Added<1>,
    pub disk: DiskId,
    pub handle: Handle,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckedPieces {
    pub faults: Vec<PieceFault>,
    /// The pieces gave exactly the bytes that the chunk's digest describes.
    pub is_decoded: bool,
    /// The position of the first pack that passes its checksum, but can't be unpacked.
    pub undecodable_pack: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceFault {
    pub number: PieceNumber,
    pub holder: Holder,
    /// Its holder was slow or out of reach, which says nothing about the piece.
    pub is_late: bool,
    pub problem: String,
}

/// Whether a file's cold chunks are coded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CodingRule {
    /// Every chunk has three replicas. Those that are coded go back to that.
    #[default]
    Off,
    /// A chunk is coded once it has been finished for this long.
    After(Duration),
}

/// Sets the rule of a file, or of each file beneath a directory that has none nearer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetCoding {
    pub added: Added<1>,
    pub path: FilePath,
    /// `None` goes back to the rule of the directories above.
    pub rule: Option<CodingRule>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetCoding {
    pub added: Added<1>,
    pub path: FilePath,
}

/// The rule that applies to a file or directory, and how far the chunks at or beneath it have been converted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CodingInfo {
    pub rule: CodingRule,
    /// Where the rule was set, or `None` for the default.
    pub set_on: Option<FilePath>,
    /// These four count one copy of each finished chunk.
    pub coded_bytes: u64,
    pub replicated_bytes: u64,
    /// How much of the replicated bytes is due to be coded.
    pub bytes_to_code: u64,
    /// How much of the coded bytes is due to go back to replicas.
    pub bytes_to_replicate: u64,
    /// Why the cluster can code nothing now, if it can't.
    pub obstacle: Option<String>,
}
