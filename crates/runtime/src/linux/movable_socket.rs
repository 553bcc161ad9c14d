//! A socket that follows its reader from one tokio runtime to another, for [`overflow`](super::overflow).
//!
//! If it stayed behind, the old runtime's thread would have to wake one of the new runtime's for every packet.

use std::io::{self, IoSlice};
use std::net::Shutdown;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{Handle, Id};

pub struct MovableSocket {
    /// `None` once a move has failed, which closes the connection.
    stream: Option<TcpStream>,
    runtime: Id,
    /// The task whose last write found the socket full. The old runtime forgets it in a move.
    blocked_writer: Option<Waker>,
}

impl MovableSocket {
    /// `stream` must have been made on the current runtime, or it stays where it is until the next move.
    pub fn new(stream: TcpStream) -> Self {
        Self { stream: Some(stream), runtime: Handle::current().id(), blocked_writer: None }
    }

    fn follow_task(&mut self) -> io::Result<()> {
        let current = Handle::current().id();
        if let Some(stream) = self.stream.take_if(|_| self.runtime != current) {
            self.runtime = current;
            self.blocked_writer.take().into_iter().for_each(Waker::wake);
            self.stream = Some(TcpStream::from_std(stream.into_std()?)?);
        }
        Ok(())
    }

    fn stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        self.stream.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

impl Drop for MovableSocket {
    /// Closing a socket that has unread bytes resets it. This lets the peer read an orderly end first, as tokio's own halves do.
    fn drop(&mut self) {
        if let Some(stream) = &self.stream {
            let _ = SockRef::from(stream).shutdown(Shutdown::Write);
        }
    }
}

impl AsyncRead for MovableSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.follow_task()?;
        self.stream()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for MovableSocket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = self.stream()?.poll_write_vectored(context, pieces);
        self.blocked_writer = written.is_pending().then(|| context.waker().clone());
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.stream()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.stream()?.poll_shutdown(context)
    }
}

#[tokio::test]
async fn a_peer_reads_an_orderly_end_even_if_its_last_bytes_were_never_read() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let mut listener = crate::net::listen("127.0.0.1:0").await.unwrap();
    let mut socket = MovableSocket::new(TcpStream::connect(listener.addr()).await.unwrap());
    let (mut peer, _) = listener.accept().await.unwrap();
    peer.writer.write_all(b"ab").await.unwrap();
    socket.read_u8().await.unwrap();
    drop(socket);
    assert_eq!(peer.reader.read(&mut [0]).await.map_err(|error| error.kind()), Ok(0));
}
