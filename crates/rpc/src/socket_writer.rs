//! A socket's sending half, with the write that is under way. Any thread can carry that write on.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes};
use runtime::net::WriteHalf;
use tokio::io::AsyncWrite;

use crate::Charge;

pub(crate) struct SocketWriter {
    writer: WriteHalf,
    unwritten: Vec<Bytes>,
    /// The memory of the replies in `unwritten`, which is released once they are written.
    charges: Vec<Charge>,
    is_idle: bool,
    written_bytes: usize,
    /// An error from [`try_write`](Self::try_write), kept for the next poll. Nothing may be written after it.
    error: Option<io::Error>,
}

impl SocketWriter {
    pub fn new(writer: WriteHalf) -> Self {
        Self {
            writer,
            unwritten: Vec::new(),
            charges: Vec::new(),
            is_idle: true,
            written_bytes: 0,
            error: None,
        }
    }

    /// All that was loaded has been written and flushed, so no task is waiting on the socket.
    pub fn is_idle(&self) -> bool {
        self.is_idle
    }

    pub fn written_bytes(&self) -> usize {
        self.written_bytes
    }

    pub fn load(&mut self, pieces: &mut Vec<Bytes>, charges: &mut Vec<Charge>) {
        self.unwritten.append(pieces);
        self.charges.append(charges);
        self.is_idle = false;
    }

    /// Writes what the socket takes now. Unless it took everything, the caller must go on to poll.
    pub fn try_write(&mut self) -> bool {
        if let Poll::Ready(Err(error)) = self.poll_write(&mut Context::from_waker(Waker::noop())) {
            self.error = Some(error);
        }
        self.is_idle
    }

    pub fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.error.take().map_or(Ok(()), Err)?;
        static K: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| std::env::var("K_YIELD").map_or(usize::MAX / 2, |it| it.parse().unwrap()));
        let limit = self.written_bytes + *K;
        while !self.unwritten.is_empty() {
            if self.written_bytes >= limit {
                let _ = std::pin::pin!(runtime::yield_now()).poll(context);
                return Poll::Pending;
            }
            let slices: Vec<_> = self.unwritten.iter().map(|piece| IoSlice::new(piece)).collect();
            match ready!(Pin::new(&mut self.writer).poll_write_vectored(context, &slices))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => self.advance(written),
            }
        }
        ready!(Pin::new(&mut self.writer).poll_flush(context))?;
        self.charges.clear();
        self.is_idle = true;
        Poll::Ready(Ok(()))
    }

    fn advance(&mut self, mut bytes: usize) {
        self.written_bytes += bytes;
        self.unwritten.retain_mut(|piece| {
            let written = piece.len().min(bytes);
            piece.advance(written);
            bytes -= written;
            !piece.is_empty()
        });
    }
}
