//! The sending half of an established connection. It keeps a buffer only while the socket is full.

use std::cell::RefCell;
use std::io::{self, IoSlice};
use std::mem;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use runtime::net::WriteHalf;
use rustls::ContentType;
use tokio::io::AsyncWrite;

use crate::keys::{CONTENT_BYTES_MAX, KEY_UPDATE, KeyUpdates, RecordKey, broken};

/// How much is encrypted for one write to the socket.
const WRITE_BYTES_MAX: usize = 256 << 10;
/// Copying a piece shorter than this into a record with its neighbours costs less than a record of its own.
const GATHER_BELOW_BYTES: usize = 4 << 10;
/// The alert that ends a stream in good order.
const CLOSE_NOTIFY: [u8; 2] = [1, 0];

thread_local! {
    /// All of a thread's connections share this, so it stays in the cache.
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

#[derive(Default)]
struct Scratch {
    records: Vec<u8>,
    /// Short pieces that are to share a record.
    gathered: Vec<u8>,
}

pub struct RecordWriter {
    socket: WriteHalf,
    key: RecordKey,
    /// How many records one key may protect.
    records_per_key_max: u64,
    updates: Arc<KeyUpdates>,
    /// Records that the socket has yet to take.
    unsent: Bytes,
    has_sent_close: bool,
}

impl RecordWriter {
    pub fn new(
        socket: WriteHalf,
        key: RecordKey,
        records_per_key_max: u64,
        updates: Arc<KeyUpdates>,
    ) -> Self {
        Self { socket, key, records_per_key_max, updates, unsent: Bytes::new(), has_sent_close: false }
    }

    /// Appends a record to `out`, after a `KeyUpdate` if one is due.
    fn seal(&mut self, kind: ContentType, content: &[u8], out: &mut Vec<u8>) -> io::Result<()> {
        if self.key.sequence + 1 >= self.records_per_key_max || self.updates.is_requested.load(Relaxed) {
            self.updates.is_requested.store(false, Relaxed);
            self.key.seal(ContentType::Handshake, &[&KEY_UPDATE[..], &[0]].concat(), out);
            self.key = RecordKey::new(self.updates.schedule.lock().next_for_sending().map_err(broken)?);
        }
        self.key.seal(kind, content, out);
        Ok(())
    }

    fn seal_data(&mut self, data: &[u8], out: &mut Vec<u8>) -> io::Result<()> {
        data.chunks(CONTENT_BYTES_MAX).try_for_each(|it| self.seal(ContentType::ApplicationData, it, out))
    }

    /// Encrypts the start of `pieces` into `scratch.records`, and gives its length.
    fn seal_pieces(&mut self, pieces: &[IoSlice<'_>], scratch: &mut Scratch) -> io::Result<usize> {
        let Scratch { records, gathered } = scratch;
        records.clear();
        gathered.clear();
        let mut bytes = 0;
        for piece in pieces {
            let piece = &piece[..piece.len().min(WRITE_BYTES_MAX - bytes)];
            bytes += piece.len();
            if piece.len() < GATHER_BELOW_BYTES && pieces.len() > 1 {
                gathered.extend_from_slice(piece);
            } else {
                self.seal_data(gathered, records)?;
                gathered.clear();
                self.seal_data(piece, records)?;
            }
        }
        self.seal_data(gathered, records).map(|()| bytes)
    }

    fn poll_unsent(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(context, &self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written if written < self.unsent.len() => self.unsent.advance(written),
                _ => self.unsent = Bytes::new(),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for RecordWriter {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    /// What the socket doesn't take goes with the next write or flush.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_unsent(context))?;
        SCRATCH.with_borrow_mut(|scratch| {
            let bytes = self.seal_pieces(pieces, scratch)?;
            let written = match Pin::new(&mut self.socket).poll_write(context, &scratch.records)? {
                Poll::Ready(written) => written,
                Poll::Pending => 0,
            };
            self.unsent = Bytes::copy_from_slice(&scratch.records[written..]);
            Poll::Ready(Ok(bytes))
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_unsent(context))?;
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_unsent(context))?;
        if !mem::replace(&mut self.has_sent_close, true) {
            let mut record = Vec::new();
            self.seal(ContentType::Alert, &CLOSE_NOTIFY, &mut record)?;
            self.unsent = record.into();
            ready!(self.poll_unsent(context))?;
        }
        match ready!(Pin::new(&mut self.socket).poll_shutdown(context)) {
            // The other end has hung up on reading the alert.
            Err(error) if error.kind() == io::ErrorKind::NotConnected => Poll::Ready(Ok(())),
            outcome => Poll::Ready(outcome),
        }
    }
}
