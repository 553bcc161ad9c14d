//! The sending half of a connection. Whatever piles up during one write goes out together in the next.

use std::io::{self, IoSlice};
use std::mem;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use protocol::wire::Envelope;
use runtime::Instant;
use runtime::net::WriteHalf;
use serde::Serialize;
use tokio::io::AsyncWriteExt;
use tokio::sync::{Notify, OwnedSemaphorePermit};

/// Copying a piece shorter than this costs less than having the kernel gather it.
const COPY_BELOW_BYTES: usize = 2 << 10;
/// A message that follows the last write this closely is part of a burst. A lone one goes at once.
const BURST_TIME: Duration = Duration::from_micros(100);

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
    /// Of `pieces`.
    bytes: usize,
}

impl Queue {
    fn cut_tail(&mut self) {
        if !self.tail.is_empty() {
            self.bytes += self.tail.len();
            self.pieces.push(self.tail.split().freeze());
        }
    }
}

/// A request's payload, being written straight into the connection's queue.
pub struct Payload<'a> {
    queue: &'a mut Queue,
    bytes: usize,
}

impl Payload<'_> {
    pub fn copy(&mut self, piece: &[u8]) {
        self.bytes += piece.len();
        self.queue.tail.extend_from_slice(piece);
    }

    /// Adds a piece without copying it, unless it is small.
    pub fn share(&mut self, piece: &Bytes) {
        if piece.len() < COPY_BELOW_BYTES {
            return self.copy(piece);
        }
        self.bytes += piece.len();
        self.queue.cut_tail();
        self.queue.bytes += piece.len();
        self.queue.pieces.push(piece.clone());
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
        let write = |out: &mut Payload| payload.iter().for_each(|piece| out.share(piece));
        self.push_with(call, method, message, payload.iter().map(Bytes::len).sum(), write, room);
    }

    /// `write` must add exactly `payload_bytes`.
    pub fn push_with(
        &self,
        call: u64,
        method: u16,
        message: &impl Serialize,
        payload_bytes: usize,
        write: impl FnOnce(&mut Payload),
        room: Option<OwnedSemaphorePermit>,
    ) {
        let mut queue = self.queue.lock();
        Envelope::write(&mut queue.tail, call, method, message, payload_bytes);
        let mut payload = Payload { queue: &mut queue, bytes: 0 };
        write(&mut payload);
        assert_eq!(payload.bytes, payload_bytes, "a payload is as long as its envelope says");
        queue.room.extend(room);
        drop(queue);
        self.filled.notify_one();
    }

    /// What is waiting behind the write that is under way.
    pub fn backlog_bytes(&self) -> usize {
        let queue = self.queue.lock();
        queue.bytes + queue.tail.len()
    }

    /// Writes whatever is pushed, until that fails.
    pub async fn drain_into(&self, mut writer: WriteHalf) -> io::Error {
        let mut last_written = Instant::BOOT;
        loop {
            self.filled.notified().await;
            if last_written.elapsed() < BURST_TIME {
                // Tasks that were woken together each have something to send, and one write can carry it all.
                runtime::give_way().await;
            }
            let (pieces, _room) = {
                let mut queue = self.queue.lock();
                queue.cut_tail();
                queue.bytes = 0;
                (mem::take(&mut queue.pieces), mem::take(&mut queue.room))
            };
            if let Err(error) = write_all(&mut writer, &pieces).await {
                return error;
            }
            last_written = runtime::now();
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
