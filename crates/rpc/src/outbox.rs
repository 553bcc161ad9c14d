//! The sending half of a connection. Whatever piles up during one write goes out together in the next.
//!
//! A message that has its connection to itself is written by whoever pushes it, since waking a thread takes longer than
//! a write. Any other is left to the connection's task, so that more messages can share its write.
//! A [corked](crate::corked) thread writes all of its messages itself, at the end.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use protocol::Refusal;
use protocol::level::Level;
use protocol::wire::{Envelope, MAX_MESSAGE_BYTES, NeedsNewerLevel};
use runtime::net::WriteHalf;
use serde::Serialize;
use tokio::sync::Notify;

use crate::Charge;
use crate::memory_budget::{ALLOWANCE_BYTES, STALL_CHECK_INTERVAL, StallTimer};
use crate::socket_writer::SocketWriter;

/// Copying a piece shorter than this costs less than having the kernel gather it.
const COPY_BELOW_BYTES: usize = 2 << 10;
/// The most that a sender writes on its own task. A longer write would delay it by more than a wake-up costs.
const INLINE_WRITE_BYTES_MAX: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct Outbox {
    /// Present while the outbox is being drained. Locked before `queue`.
    socket: Mutex<Option<SocketWriter>>,
    queue: Mutex<Queue>,
    filled: Notify,
    /// A [corked](crate::corked) thread is going to flush it.
    is_corked: AtomicBool,
}

#[derive(Default)]
struct Queue {
    pieces: Vec<Bytes>,
    /// Copied bytes, which follow `pieces`.
    tail: BytesMut,
    /// The queued replies' memory, which is released once they are written.
    charges: Vec<Charge>,
    /// The total length of `pieces`.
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
    /// Queues a message that is no part of a call, and that every level can encode.
    pub fn push_without_call(&self, method: u16, message: &impl Serialize) {
        self.push(Level::OLDEST, Envelope::NO_CALL, method, message, 0, |_| {})
            .expect("every level can encode it");
    }

    /// Queues a request, which must then be [sent](Self::send). `write` must add exactly `payload_bytes`.
    pub fn push(
        &self,
        level: Level,
        call: u64,
        method: u16,
        message: &impl Serialize,
        payload_bytes: usize,
        write: impl FnOnce(&mut Payload),
    ) -> Result<(), NeedsNewerLevel> {
        let mut queue = self.queue.lock();
        Envelope::write_at(level, &mut queue.tail, call, method, message, payload_bytes)?;
        let mut payload = Payload { queue: &mut queue, bytes: 0 };
        write(&mut payload);
        assert_eq!(payload.bytes, payload_bytes, "a payload is as long as its envelope says");
        Ok(())
    }

    /// Queues a reply, or a refusal if the caller would have to hang up on a message so long. `if_too_new` replaces a
    /// reply that its request's level can't encode. `charge` is told the reply's size, and what it gives is kept until
    /// the reply is written.
    pub fn push_reply<C: IntoIterator<Item = Charge>>(
        &self,
        to: Envelope,
        reply: &impl Serialize,
        mut payload: &[Bytes],
        if_too_new: impl FnOnce() -> Refusal,
        charge: impl FnOnce(usize) -> C,
    ) {
        let queue = &mut *self.queue.lock();
        let start = queue.tail.len();
        let payload_bytes = payload.iter().map(Bytes::len).sum();
        let refusal =
            match Envelope::write_at(to.level, &mut queue.tail, to.call, to.method, reply, payload_bytes) {
                Err(NeedsNewerLevel) => Some(if_too_new()),
                Ok(()) if queue.tail.len() - start > Envelope::BYTES + MAX_MESSAGE_BYTES => {
                    Some(Refusal::Invalid(format!(
                        "the reply would be over the limit of {MAX_MESSAGE_BYTES} bytes; ask for less"
                    )))
                }
                Ok(()) => None,
            };
        if let Some(refusal) = refusal {
            queue.tail = BytesMut::from(&queue.tail[..start]);
            Envelope::write_at(to.level, &mut queue.tail, to.call, to.method, &Err::<(), _>(refusal), 0)
                .expect("every level can encode these refusals");
            payload = &[];
        }
        let message_bytes = queue.tail.len() - start;
        if queue.tail.len() > ALLOWANCE_BYTES {
            // What is left of a large buffer would keep all of it alive in an idle connection, charged to nobody.
            queue.cut_tail();
            queue.tail = BytesMut::new();
        }
        let mut out = Payload { bytes: message_bytes, queue };
        payload.iter().for_each(|piece| out.share(piece));
        out.queue.charges.extend(charge(out.bytes));
    }

    /// Starts writing everything that was pushed. `is_alone` says that no other call is under way.
    pub fn send(self: &Arc<Self>, is_alone: bool) {
        if !crate::cork::holds(self) {
            self.flush(is_alone);
        }
    }

    /// Whether the caller is the one who must [uncork](Self::uncork) it.
    pub fn cork(&self) -> bool {
        !self.is_corked.load(SeqCst) && !self.is_corked.swap(true, SeqCst)
    }

    pub fn uncork(&self) {
        self.is_corked.store(false, SeqCst);
        self.flush(true);
    }

    /// `is_complete` says that nothing more is about to be pushed.
    fn flush(&self, is_complete: bool) {
        if is_complete
            && self.backlog_bytes() < INLINE_WRITE_BYTES_MAX
            && let Some(mut socket) = self.socket.try_lock()
            && let Some(socket) = socket.as_mut().filter(|socket| socket.is_idle())
        {
            self.load(socket);
            if socket.try_write() {
                return;
            }
        }
        self.filled.notify_one();
    }

    fn load(&self, socket: &mut SocketWriter) {
        let queue = &mut *self.queue.lock();
        queue.cut_tail();
        queue.bytes = 0;
        socket.load(&mut queue.pieces, &mut queue.charges);
    }

    /// What is waiting behind the write that is under way.
    pub fn backlog_bytes(&self) -> usize {
        let queue = self.queue.lock();
        queue.bytes + queue.tail.len()
    }

    /// Writes whatever is sent, until that fails, or `should_disconnect` says that a stall has lasted too long. The
    /// writer is closed when this future is dropped.
    pub async fn drain_into(
        &self,
        writer: WriteHalf,
        should_disconnect: impl Fn(Duration) -> bool,
    ) -> io::Error {
        let guard = WriterGuard(self);
        *self.socket.lock() = Some(SocketWriter::new(writer));
        loop {
            self.filled.notified().await;
            // Tasks that were woken together each have something to send, and one write can carry it all.
            runtime::yield_now().await;
            self.load(&mut guard.socket());
            let stalling = async {
                let mut stall_timer = StallTimer::new(guard.socket().written_bytes());
                loop {
                    runtime::sleep(STALL_CHECK_INTERVAL).await;
                    let written_bytes = guard.socket().written_bytes();
                    if should_disconnect(stall_timer.stalled_for(written_bytes)) {
                        return io::Error::other("the caller doesn't read its replies");
                    }
                }
            };
            tokio::select! {
                biased;
                written = poll_fn(|context| guard.socket().poll_write(context)) => if let Err(error) = written {
                    return error;
                },
                error = stalling => return error,
            }
        }
    }
}

/// Closes the socket and empties the queue when dropped, since the outbox may outlive the connection.
struct WriterGuard<'a>(&'a Outbox);

impl WriterGuard<'_> {
    fn socket(&self) -> MappedMutexGuard<'_, SocketWriter> {
        MutexGuard::map(self.0.socket.lock(), |socket| socket.as_mut().expect("only the guard takes it out"))
    }
}

impl Drop for WriterGuard<'_> {
    fn drop(&mut self) {
        self.0.socket.lock().take();
        *self.0.queue.lock() = Queue::default();
    }
}
