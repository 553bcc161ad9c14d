//! The receiving half of a connection.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll};
use std::{io, mem};

use bytes::{Buf, BytesMut};
use protocol::wire::Envelope;
use runtime::net::ReadHalf;
use tokio::io::AsyncReadExt;

/// Messages up to this long share buffers, so that one read brings in many.
const SHORT_BYTES_MAX: usize = 16 << 10;
const SHARED_BUFFER_BYTES: usize = SHORT_BYTES_MAX + LONG_READ_AHEAD_BYTES;
/// A longer message is read straight into a buffer of its own size, with this much room for the start of the next message. So
/// whoever keeps the payload needn't copy it.
const LONG_READ_AHEAD_BYTES: usize = 256;

/// After a message larger than this, the buffer is replaced, or a stalled connection would keep all its memory.
const KEEP_BUFFER_BYTES: usize = 64 << 10;

thread_local! {
    /// A connection that has nothing to read leaves its buffer here, for the next that is polled. So idle connections hold no
    /// memory, and busy ones read into memory that is in the cache.
    static SPARE: Cell<Option<BytesMut>> = const { Cell::new(None) };
}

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
        if taken.len() <= SHORT_BYTES_MAX { BytesMut::from(&taken[..]) } else { taken }
    }

    /// Discards a payload, holding little of it at a time.
    pub async fn skip(&mut self, mut bytes: usize) -> io::Result<()> {
        while bytes > 0 {
            bytes -= self.take(bytes.min(SHORT_BYTES_MAX)).await?.len();
        }
        Ok(())
    }

    pub fn buffered_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Waits until this much is buffered. If it is cancelled, nothing is lost.
    pub async fn fill(&mut self, bytes: usize) -> io::Result<()> {
        poll_fn(|context| self.poll_fill(context, bytes)).await
    }

    /// Reads what has already arrived into a buffer for `bytes`, and returns whether `enough_bytes` are then buffered. If they
    /// aren't, it keeps no more memory than they take.
    pub async fn fill_at_once(&mut self, bytes: usize, enough_bytes: usize) -> io::Result<bool> {
        let _ = poll_fn(|context| Poll::Ready(self.poll_fill(context, bytes))).await?;
        let has_enough = self.buffer.len() >= enough_bytes;
        if !has_enough {
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        Ok(has_enough)
    }

    fn poll_fill(&mut self, context: &mut Context<'_>, bytes: usize) -> Poll<io::Result<()>> {
        if self.buffer.capacity() < bytes {
            let mut larger = match bytes > SHORT_BYTES_MAX {
                true => BytesMut::with_capacity(bytes + LONG_READ_AHEAD_BYTES),
                false => SPARE.take().unwrap_or_else(|| BytesMut::with_capacity(SHARED_BUFFER_BYTES)),
            };
            larger.extend_from_slice(&self.buffer);
            recycle(mem::replace(&mut self.buffer, larger));
        }
        while self.buffer.len() < bytes {
            match pin!(self.reader.read_buf(&mut self.buffer)).poll(context) {
                Poll::Ready(Ok(1..)) => {}
                Poll::Ready(Err(error)) if error.kind() != io::ErrorKind::UnexpectedEof => {
                    return Poll::Ready(Err(error));
                }
                Poll::Ready(_) => {
                    let closed = io::Error::new(io::ErrorKind::UnexpectedEof, "the connection was closed");
                    return Poll::Ready(Err(closed));
                }
                Poll::Pending => {
                    // A buffer that replies still point into is used up first, or each short reply could keep a whole one.
                    if self.buffer.is_empty()
                        && bytes <= SHORT_BYTES_MAX
                        && self.buffer.try_reclaim(SHARED_BUFFER_BYTES)
                    {
                        recycle(mem::take(&mut self.buffer));
                    }
                    return Poll::Pending;
                }
            }
        }
        Poll::Ready(Ok(()))
    }
}

/// Makes a buffer the spare, if it is of the usual size and nothing points into it.
fn recycle(mut buffer: BytesMut) {
    buffer.clear();
    if buffer.try_reclaim(SHARED_BUFFER_BYTES) && buffer.capacity() == SHARED_BUFFER_BYTES {
        SPARE.set(Some(buffer));
    }
}
