//! Walking through a chunk's frames, and checking each, however the bytes are divided as they arrive.

use std::borrow::Cow;
use std::mem;

use crate::frame::{self, BadFrame, HEADER_BYTES, Header};
use crate::{ChunkDigest, Handle};

/// Checks a chunk that comes in pieces, cut anywhere.
pub struct Walker {
    handle: Handle,
    digest: ChunkDigest,
    /// If an earlier piece ended inside a frame, that frame's header once it is whole.
    partial_header: Option<Header>,
    /// What has come of that header, or else of its payload.
    partial: Vec<u8>,
}

/// A frame that has been checked.
pub struct Walked<'a> {
    pub position: u32,
    pub header: Header,
    /// It is a copy only if it came in several pieces.
    pub payload: Cow<'a, [u8]>,
}

impl Walker {
    /// The first piece is to follow the frames that `digest` describes.
    pub fn new(handle: Handle, digest: ChunkDigest) -> Self {
        Self { handle, digest, partial_header: None, partial: Vec::new() }
    }

    /// The first piece is to start with the frame at `position`. Only the length of this walker's digest is the chunk's.
    pub fn at(handle: Handle, position: u32) -> Self {
        Self::new(handle, ChunkDigest { length: position, ..ChunkDigest::default() })
    }

    pub fn handle(&self) -> Handle {
        self.handle
    }

    /// Describes the good frames so far.
    pub fn digest(&self) -> ChunkDigest {
        self.digest
    }

    pub fn is_mid_frame(&self) -> bool {
        self.partial_header.is_some() || !self.partial.is_empty()
    }

    /// The checked header of the frame that the last piece ended in.
    pub fn partial_header(&self) -> Option<&Header> {
        self.partial_header.as_ref()
    }

    /// Takes the next frame off the front of `piece`. `None` asks for another piece. A walk can't go on after an error.
    #[inline]
    pub fn next<'a>(&mut self, piece: &mut &'a [u8]) -> Result<Option<Walked<'a>>, BadFrame> {
        if piece.is_empty() {
            return Ok(None);
        }
        if self.digest.padded {
            return Err(BadFrame::Header);
        }
        let position = self.digest.length;
        let header = match self.partial_header.take() {
            Some(header) => header,
            None => match self.take(HEADER_BYTES, piece) {
                Some(bytes) => Header::decode_at(&bytes, self.handle, position)?,
                None => return Ok(None),
            },
        };
        let Some(payload) = self.take(header.payload_bytes as usize, piece) else {
            self.partial_header = Some(header);
            return Ok(None);
        };
        if frame::crc(&payload) != header.payload_checksum {
            return Err(BadFrame::Payload);
        }
        self.digest.add(&header);
        Ok(Some(Walked { position, header, payload }))
    }

    /// Shows `visit` the position, header and payload of each good frame that `piece` completes.
    pub fn feed(
        &mut self,
        mut piece: &[u8],
        mut visit: impl FnMut(u32, &Header, &[u8]),
    ) -> Result<(), BadFrame> {
        while let Some(Walked { position, header, payload }) = self.next(&mut piece)? {
            visit(position, &header, &payload);
        }
        Ok(())
    }

    /// The next `length` bytes, or `None` if `piece` ends before they do.
    #[inline]
    fn take<'a>(&mut self, length: usize, piece: &mut &'a [u8]) -> Option<Cow<'a, [u8]>> {
        let missing = length - self.partial.len();
        let (taken, rest) = piece.split_at(missing.min(piece.len()));
        *piece = rest;
        if taken.len() == length {
            return Some(Cow::Borrowed(taken));
        }
        self.partial.reserve_exact(missing);
        self.partial.extend_from_slice(taken);
        (self.partial.len() == length).then(|| Cow::Owned(mem::take(&mut self.partial)))
    }
}
