//! Erasure coding: a cold chunk as six data pieces and three parity pieces, any six of which give all its bytes.
//!
//! [`Layout`] says which piece has which byte, `codec` does the arithmetic, and `format` is a piece's file.

mod codec;
mod format;
mod layout;

use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::codec::{
    BadChunk, Cells, Encoder, PieceChecksum, StripeWalker, decode, decode_cell, decode_from_parity,
};
pub use self::format::{BadPiece, Footer};
pub use self::layout::{Layout, Slice, Stripe};
use crate::inventory::Item;
use crate::{ChunkDigest, Handle, Version};

pub const DATA_PIECES: usize = 6;
pub const PARITY_PIECES: usize = 3;
pub const PIECES: usize = DATA_PIECES + PARITY_PIECES;

/// Which of a chunk's pieces this is. Numbers 0 to 5 hold data, and 6 to 8 hold parity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum PieceNumber {
    Data0,
    Data1,
    Data2,
    Data3,
    Data4,
    Data5,
    Parity6,
    Parity7,
    Parity8,
}

impl PieceNumber {
    const ALL: [Self; PIECES] = {
        use PieceNumber::*;
        [Data0, Data1, Data2, Data3, Data4, Data5, Parity6, Parity7, Parity8]
    };
    pub const FIRST: Self = Self::Data0;

    pub fn all() -> impl DoubleEndedIterator<Item = Self> + Clone {
        Self::ALL.into_iter()
    }

    pub fn data() -> impl Iterator<Item = Self> + Clone {
        Self::all().take(DATA_PIECES)
    }

    pub fn index(self) -> usize {
        self as usize
    }

    pub fn is_parity(self) -> bool {
        self.index() >= DATA_PIECES
    }
}

impl TryFrom<u8> for PieceNumber {
    type Error = &'static str;

    fn try_from(number: u8) -> Result<Self, Self::Error> {
        Self::ALL.get(usize::from(number)).copied().ok_or("pieces are numbered 0 to 8")
    }
}

impl fmt::Display for PieceNumber {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.index().fmt(out)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PieceId {
    pub handle: Handle,
    pub number: PieceNumber,
}

/// The bytes that a set of pieces stands for. Coding leaves a chunk's version and digest as they were.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CodedChunk {
    pub handle: Handle,
    pub version: Version,
    pub digest: ChunkDigest,
}

impl CodedChunk {
    pub fn layout(&self) -> Layout {
        Layout::of(self.digest.length)
    }

    pub fn piece(&self, number: PieceNumber) -> PieceName {
        PieceName { handle: self.handle, version: self.version, chunk_length: self.digest.length, number }
    }
}

/// The name of a piece's file, which is all that it takes to read the piece or to audit it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PieceName {
    pub handle: Handle,
    pub version: Version,
    pub chunk_length: u32,
    pub number: PieceNumber,
}

impl PieceName {
    pub fn parse(name: &str) -> Option<Self> {
        let (handle, rest) = name.split_once(".v")?;
        let (version, rest) = rest.split_once('.')?;
        let (chunk_length, number) = rest.split_once(".piece")?;
        let parsed = Self {
            handle: handle.parse().ok()?,
            version: Version(version.parse().ok()?),
            chunk_length: chunk_length.parse().ok()?,
            number: number.parse::<u8>().ok()?.try_into().ok()?,
        };
        (parsed.to_string() == name).then_some(parsed)
    }

    /// `None` if the item is a whole replica.
    pub fn of_item(&Item { handle, version, length, piece }: &Item) -> Option<Self> {
        Some(Self { handle, version, chunk_length: length, number: piece.0? })
    }

    pub fn item(self) -> Item {
        let Self { handle, version, chunk_length, number } = self;
        Item { handle, version, length: chunk_length, piece: Some(number).into() }
    }

    pub fn id(self) -> PieceId {
        PieceId { handle: self.handle, number: self.number }
    }

    pub fn layout(self) -> Layout {
        Layout::of(self.chunk_length)
    }
}

impl fmt::Display for PieceName {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}.v{}.{}.piece{}", self.handle, self.version, self.chunk_length, self.number)
    }
}

/// How long each piece of a chunk of this length is, without its checksums.
pub fn piece_bytes(chunk_length: u32) -> u32 {
    Layout::of(chunk_length).piece_bytes()
}
