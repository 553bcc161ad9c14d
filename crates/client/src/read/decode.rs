//! Decoding a chunk's bytes into verified frames, however the bytes are divided as they arrive.

use std::borrow::Cow;
use std::mem;
use std::ops::Range;

use bytes::Bytes;
use protocol::frame::{BadFrame, Kind, Walked, Walker};
use protocol::{Handle, Offset};

use super::frame::Frame;

pub struct FrameDecoder {
    walker: Walker,
    chunk_start: Offset,
    voids: Vec<Range<Offset>>,
}

impl FrameDecoder {
    pub fn new(handle: Handle, chunk_start: Offset, position: u32) -> Self {
        Self { walker: Walker::at(handle, position), chunk_start, voids: Vec::new() }
    }

    pub fn handle(&self) -> Handle {
        self.walker.handle()
    }

    /// Where the frames that have been decoded so far end.
    pub fn offset(&self) -> Offset {
        self.chunk_start + u64::from(self.walker.digest().length)
    }

    pub fn is_padded(&self) -> bool {
        self.walker.digest().padded
    }

    pub fn is_mid_frame(&self) -> bool {
        self.walker.is_mid_frame()
    }

    pub fn is_mid_void(&self) -> bool {
        self.walker.partial_header().is_some_and(|header| header.kind == Kind::Void)
    }

    /// The offsets of the voids that have been decoded since this was last called.
    pub fn take_voids(&mut self) -> Vec<Range<Offset>> {
        mem::take(&mut self.voids)
    }

    /// Decodes the chunk's next bytes into `frames`. On an error, `frames` has all those before the bad one.
    pub fn decode(&mut self, bytes: &Bytes, frames: &mut Vec<Frame>) -> Result<(), BadFrame> {
        let mut rest = &bytes[..];
        while !self.is_padded()
            && let Some(Walked { position, header, payload }) = self.walker.next(&mut rest)?
        {
            let offset = self.chunk_start + u64::from(position);
            if header.kind == Kind::Void {
                self.voids.push(offset..self.offset());
                continue;
            }
            let payload = match payload {
                Cow::Borrowed(payload) => bytes.slice_ref(payload),
                Cow::Owned(payload) => payload.into(),
            };
            if frames.is_empty() {
                frames.reserve(bytes.len() / header.frame_bytes() * 9 / 8 + 1);
            }
            frames.push(Frame::new(offset, header, payload));
        }
        Ok(())
    }
}
