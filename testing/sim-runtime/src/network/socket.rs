//! The streams and listeners that a simulated process holds.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use runtime::net::{AcceptQueue, Listener, Pass, Stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::Network;
use super::tcp::{BindingId, EndId};

pub(super) fn stream(network: &Network, end: EndId) -> Stream {
    Stream { reader: Box::new(Reader(network.clone(), end)), writer: Box::new(Writer(network.clone(), end)) }
}

struct Reader(Network, EndId);

impl AsyncRead for Reader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.0.tcp().read(self.1, into, context.waker())
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.0.tcp().drop_half(self.1);
    }
}

struct Writer(Network, EndId);

impl AsyncWrite for Writer {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.0.tcp().write(self.1, pieces, context.waker())
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.tcp().finish(self.1);
        Poll::Ready(Ok(()))
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let mut tcp = self.0.tcp();
        tcp.finish(self.1);
        tcp.drop_half(self.1);
    }
}

pub(super) struct Port {
    pub network: Network,
    pub binding: BindingId,
    pub addr: String,
    pub id: u64,
}

impl Listener for Port {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<(Stream, IpAddr)>> {
        Box::pin(async {
            let (end, peer) =
                poll_fn(|context| self.network.tcp().accept(self.binding, context.waker())).await;
            Ok((stream(&self.network, end), peer))
        })
    }

    fn addr(&self) -> String {
        self.addr.clone()
    }

    fn id(&self) -> Option<u64> {
        Some(self.id)
    }

    fn accept_queue(&self) -> io::Result<AcceptQueue> {
        self.network.tcp().accept_queue(self.binding)
    }

    fn admit_only(&self, pass: Option<Pass>) -> io::Result<()> {
        self.network.tcp().admit_only(self.binding, pass);
        Ok(())
    }

    fn ignore_probes(&self) -> io::Result<()> {
        self.network.tcp().ignore_probes(self.binding);
        Ok(())
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.network.tcp().unbind(self.binding);
    }
}
