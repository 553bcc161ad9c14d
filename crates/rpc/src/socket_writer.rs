//! A socket's sending half, with the write that is under way. Any thread can carry that write on.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes};
use runtime::net::WriteHalf;
use tokio::io::AsyncWrite;

use crate::Charge;

/// A write lets other tasks run after this much. Encrypting a window of replies takes milliseconds, and a busy thread polls
/// the network only after dozens of tasks, so a few fast readers would otherwise delay every other connection.
const BYTES_PER_YIELD: usize = 128 << 10;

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
        let yield_at = self.written_bytes + BYTES_PER_YIELD;
        while !self.unwritten.is_empty() {
            if self.written_bytes >= yield_at {
                ready!(pin!(runtime::yield_now()).poll(context));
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

#[cfg(test)]
pub(crate) mod tests {
    use std::future::poll_fn;

    use super::*;

    /// Like TLS to a fast reader, it takes a part of each write, and is never full.
    #[derive(Default)]
    pub struct OnePieceAtATime {
        pub lengths: std::sync::Arc<parking_lot::Mutex<Vec<usize>>>,
    }

    impl AsyncWrite for OnePieceAtATime {
        fn poll_write(self: Pin<&mut Self>, _: &mut Context<'_>, piece: &[u8]) -> Poll<io::Result<usize>> {
            self.lengths.lock().push(piece.len());
            Poll::Ready(Ok(piece.len()))
        }

        fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
            Poll::Ready(Ok(()))
        }

        fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
            Poll::Ready(Ok(()))
        }
    }

    #[test]
    fn a_long_write_yields_even_if_the_socket_never_fills() {
        sim_runtime::run(0, |world| async move {
            let writing = async {
                let mut socket = SocketWriter::new(Box::new(OnePieceAtATime::default()));
                let mut pieces = vec![Bytes::from(vec![0; BYTES_PER_YIELD]); 3];
                socket.load(&mut pieces, &mut Vec::new());
                let mut written = Vec::new();
                let polling = poll_fn(|context| {
                    let polled = socket.poll_write(context);
                    written.push(socket.written_bytes() / BYTES_PER_YIELD);
                    polled
                });
                polling.await.unwrap();
                assert_eq!(written, [1, 2, 3]);
            };
            world.machine("server").run(writing).await;
        });
    }
}
