//! Checking a chunk's bytes, frame by frame.

use protocol::frame::{BadFrame, HEADER_BYTES, Header};
use protocol::{ChunkDigest, Handle};

/// Checks a chunk that comes in pieces, cut anywhere.
pub(crate) struct Verifier {
    handle: Handle,
    /// The good frames so far.
    pub digest: ChunkDigest,
    /// The start of a frame that an earlier piece ended in.
    partial: Vec<u8>,
}

impl Verifier {
    /// The first piece is to follow the frames that `digest` describes.
    pub fn new(handle: Handle, digest: ChunkDigest) -> Self {
        Self { handle, digest, partial: Vec::new() }
    }

    /// Shows `visit` the position, header and payload of each good frame that `piece` completes.
    pub fn feed(
        &mut self,
        mut piece: &[u8],
        mut visit: impl FnMut(u32, &Header, &[u8]),
    ) -> Result<(), BadFrame> {
        while !piece.is_empty() {
            if self.digest.padded {
                return Err(BadFrame::Header);
            }
            let is_joined = !self.partial.is_empty();
            if is_joined {
                top_up(&mut self.partial, HEADER_BYTES, &mut piece);
                if let Ok(header) = Header::decode(&self.partial) {
                    top_up(&mut self.partial, header.frame_bytes(), &mut piece);
                }
            }
            let bytes = if is_joined { &self.partial[..] } else { piece };
            match protocol::frame::verify(bytes, self.handle, self.digest.length) {
                Ok(header) => {
                    visit(self.digest.length, &header, &bytes[HEADER_BYTES..header.frame_bytes()]);
                    self.digest.add(&header);
                    if is_joined { self.partial.clear() } else { piece = &piece[header.frame_bytes()..] }
                }
                Err(BadFrame::Incomplete) => {
                    self.partial.extend_from_slice(piece);
                    break;
                }
                Err(fault) => return Err(fault),
            }
        }
        Ok(())
    }
}

fn top_up(partial: &mut Vec<u8>, wanted_bytes: usize, piece: &mut &[u8]) {
    let (taken, rest) = piece.split_at(wanted_bytes.saturating_sub(partial.len()).min(piece.len()));
    partial.extend_from_slice(taken);
    *piece = rest;
}
