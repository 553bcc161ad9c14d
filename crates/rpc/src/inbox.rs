//! The receiving half of a connection.

use std::io;

use bytes::{Buf, BytesMut};
use protocol::wire::Envelope;
use runtime::net::ReadHalf;
use tokio::io::AsyncReadExt;

/// Buffer space beyond what is needed, so that one read brings in many small messages.
const READ_AHEAD_BYTES: usize = 16 << 10;
/// The same after a longer message, which is thus read straight into a buffer of about its own size. That has room for the
/// start of the next message, and whoever keeps the payload needn't copy it.
const LONG_READ_AHEAD_BYTES: usize = 256;

/// After a message larger than this, the buffer is replaced, or an idle connection would keep all its memory.
const KEEP_BUFFER_BYTES: usize = 64 << 10;

pub(crate) struct Inbox {
    reader: ReadHalf,
    buffer: BytesMut,
}

impl Inbox {
    pub fn new(reader: ReadHalf) -> Self {
        Self { reader, buffer: BytesMut::new() }
    }

    /// The next envelope, which is left in place. Its message and then its payload must be taken before the one after.
    pub async fn peek(&mut self) -> io::Result<Envelope> {
        self.fill(Envelope::BYTES).await?;
        Envelope::decode(self.buffer.first_chunk().expect("just filled")).map_err(io::Error::other)
    }

    pub async fn take_message(&mut self, envelope: Envelope) -> io::Result<BytesMut> {
        let mut message = self.take(Envelope::BYTES + envelope.message_bytes).await?;
        Envelope::verify(&message).map_err(io::Error::other)?;
        message.advance(Envelope::BYTES);
        Ok(message)
    }

    pub async fn take(&mut self, bytes: usize) -> io::Result<BytesMut> {
        self.fill(bytes).await?;
        let taken = self.buffer.split_to(bytes);
        if bytes > KEEP_BUFFER_BYTES {
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        Ok(taken)
    }

    /// Copies a payload that was [taken](Self::take), if it is short. Its request is charged only for its length, and a slice
    /// would keep the whole buffer for as long as the request waits.
    pub fn to_keep(taken: BytesMut) -> BytesMut {
        if taken.len() <= READ_AHEAD_BYTES { BytesMut::from(&taken[..]) } else { taken }
    }

    /// Discards a payload, holding little of it at a time.
    pub async fn skip(&mut self, mut bytes: usize) -> io::Result<()> {
        while bytes > 0 {
            bytes -= self.take(bytes.min(READ_AHEAD_BYTES)).await?.len();
        }
        Ok(())
    }

    pub fn buffered_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Waits until this much is buffered. If it is cancelled, nothing is lost.
    pub async fn fill(&mut self, bytes: usize) -> io::Result<()> {
        if self.buffer.capacity() < bytes {
            let ahead_bytes = if bytes > READ_AHEAD_BYTES { LONG_READ_AHEAD_BYTES } else { READ_AHEAD_BYTES };
            let ahead_bytes = if runtime::knob!("P_TIGHT", 1) == 1 { ahead_bytes } else { READ_AHEAD_BYTES }; // KNOB
            let mut larger = BytesMut::with_capacity(bytes + ahead_bytes);
            larger.extend_from_slice(&self.buffer);
            self.buffer = larger;
        }
        while self.buffer.len() < bytes {
            match self.reader.read_buf(&mut self.buffer).await {
                Ok(1..) => {}
                Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error),
                _ => return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the connection was closed")),
            }
        }
        Ok(())
    }
}
