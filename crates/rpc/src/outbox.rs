//! The sending half of a connection. Whatever piles up during one write goes out together in the next.

use std::io::{self, IoSlice};
use std::mem;

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use protocol::wire::Envelope;
use runtime::net::WriteHalf;
use serde::Serialize;
use tokio::io::AsyncWriteExt;
use tokio::sync::{Notify, OwnedSemaphorePermit};

/// Copying a piece shorter than this costs less than having the kernel gather it.
const COPY_BELOW_BYTES: usize = 2 << 10;

#[derive(Default)]
pub(crate) struct Outbox {
    queue: Mutex<Queue>,
    filled: Notify,
}

#[derive(Default)]
struct Queue {
    pieces: Vec<Bytes>,
    /// Follows `pieces`.
    tail: BytesMut,
    /// Given back once the queued bytes are written.
    room: Vec<OwnedSemaphorePermit>,
}

impl Queue {
    fn cut_tail(&mut self) {
        if !self.tail.is_empty() {
            self.pieces.push(self.tail.split().freeze());
        }
    }
}

impl Outbox {
    pub fn push(
        &self,
        call: u64,
        method: u16,
        message: &impl Serialize,
        payload: &[Bytes],
        room: Option<OwnedSemaphorePermit>,
    ) {
        let mut queue = self.queue.lock();
        Envelope::write(&mut queue.tail, call, method, message, payload.iter().map(Bytes::len).sum());
        for piece in payload {
            if piece.len() < COPY_BELOW_BYTES {
                queue.tail.extend_from_slice(piece);
            } else {
                queue.cut_tail();
                queue.pieces.push(piece.clone());
            }
        }
        queue.room.extend(room);
        drop(queue);
        self.filled.notify_one();
    }

    /// Writes whatever is pushed, until that fails.
    pub async fn drain_into(&self, mut writer: WriteHalf) -> io::Error {
        loop {
            self.filled.notified().await;
            let (pieces, _room) = {
                let mut queue = self.queue.lock();
                queue.cut_tail();
                (mem::take(&mut queue.pieces), mem::take(&mut queue.room))
            };
            if let Err(error) = write_all(&mut writer, &pieces).await {
                return error;
            }
        }
    }
}

async fn write_all(writer: &mut WriteHalf, pieces: &[Bytes]) -> io::Result<()> {
    let mut slices: Vec<_> = pieces.iter().map(|piece| IoSlice::new(piece)).collect();
    let mut unwritten = &mut slices[..];
    while !unwritten.is_empty() {
        match writer.write_vectored(unwritten).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut unwritten, written),
        }
    }
    writer.flush().await
}
