//! Decoding a chunk's bytes into verified frames, however the bytes are divided as they arrive.

use std::mem;
use std::ops::Range;

use bytes::{Buf, Bytes, BytesMut};
use protocol::frame::{self, BadFrame, HEADER_BYTES, Header, Kind};
use protocol::{Handle, Offset};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    pub offset: Offset,
    pub header: Header,
    pub payload: Bytes,
}

pub struct FrameDecoder {
    pub handle: Handle,
    chunk_start: Offset,
    /// The position of the next frame in the chunk.
    position: u32,
    /// The start of the next frame, if the last input ended inside it. Only such frames are copied.
    partial_frame: BytesMut,
    padded: bool,
    /// The offsets of the voids that have been decoded, until the caller takes them.
    pub voids: Vec<Range<Offset>>,
}

impl FrameDecoder {
    pub fn new(handle: Handle, chunk_start: Offset, position: u32) -> Self {
        Self {
            handle,
            chunk_start,
            position,
            partial_frame: BytesMut::new(),
            padded: false,
            voids: Vec::new(),
        }
    }

    /// Where the frames that have been decoded so far end.
    pub fn offset(&self) -> Offset {
        self.chunk_start + u64::from(self.position)
    }

    pub fn is_padded(&self) -> bool {
        self.padded
    }

    pub fn is_mid_frame(&self) -> bool {
        !self.partial_frame.is_empty()
    }

    /// Decodes the chunk's next bytes into `frames`. On an error, `frames` has all those before the bad one.
    pub fn decode(&mut self, mut bytes: Bytes, frames: &mut Vec<Frame>) -> Result<(), BadFrame> {
        while self.is_mid_frame() && !bytes.is_empty() {
            let header = Header::decode_at(&self.partial_frame, self.handle, self.position);
            let wanted =
                header.map_or(HEADER_BYTES, |header| header.frame_bytes()) - self.partial_frame.len();
            self.partial_frame.extend_from_slice(&bytes.split_to(wanted.min(bytes.len())));
            if let Some(header) = self.verify(&self.partial_frame)? {
                let mut whole = mem::take(&mut self.partial_frame).freeze();
                frames.extend(self.take(header, &mut whole));
            }
        }
        while !self.padded && !bytes.is_empty() {
            match self.verify(&bytes)? {
                Some(header) => frames.extend(self.take(header, &mut bytes)),
                None => self.partial_frame.extend_from_slice(&mem::take(&mut bytes)),
            }
        }
        Ok(())
    }

    /// Verifies the frame at the start of `bytes`. `None` if the frame is incomplete.
    fn verify(&self, bytes: &[u8]) -> Result<Option<Header>, BadFrame> {
        match frame::verify(bytes, self.handle, self.position) {
            Err(BadFrame::Incomplete) => Ok(None),
            result => result.map(Some),
        }
    }

    /// `None` for a void, which holds nothing.
    fn take(&mut self, header: Header, bytes: &mut Bytes) -> Option<Frame> {
        let offset = self.offset();
        self.position += header.frame_bytes() as u32;
        self.padded = header.kind == Kind::Pad;
        bytes.advance(HEADER_BYTES);
        let payload = bytes.split_to(header.payload_bytes as usize);
        if header.kind == Kind::Void {
            self.voids.push(offset..self.offset());
            return None;
        }
        Some(Frame { offset, header, payload })
    }
}
