//! Real sockets.

use std::io;
use std::net::IpAddr;

use futures::future::BoxFuture;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};

use super::{Linux, names};
use crate::net::{Listener, Net, Stream};

/// The length of the accept queue. Thousands of writers connect to a new primary in the same millisecond.
const BACKLOG: u32 = 8192;

impl Net for Linux {
    fn connect(&self, addr: &str) -> BoxFuture<'static, io::Result<Stream>> {
        let addr = addr.to_owned();
        Box::pin(async move { split(TcpStream::connect(&*names::resolve(&addr).await?).await?) })
    }

    fn listen(&self, addr: &str) -> BoxFuture<'static, io::Result<Box<dyn Listener>>> {
        let addr = addr.to_owned();
        Box::pin(async move {
            let addr = lookup_host(addr).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
            let socket = if addr.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            // Accepted sockets inherit this. Without it, a caller that lost power would keep its socket for good.
            socket.set_keepalive(true)?;
            socket.bind(addr)?;
            Ok(Box::new(socket.listen(BACKLOG)?) as Box<dyn Listener>)
        })
    }
}

impl Listener for TcpListener {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<(Stream, IpAddr)>> {
        Box::pin(async {
            let (stream, peer) = TcpListener::accept(self).await?;
            Ok((split(stream)?, peer.ip()))
        })
    }

    fn addr(&self) -> String {
        self.local_addr().expect("a listener is bound").to_string()
    }
}

fn split(stream: TcpStream) -> io::Result<Stream> {
    stream.set_nodelay(true)?;
    let (reader, writer) = stream.into_split();
    Ok(Stream { reader: Box::new(reader), writer: Box::new(writer) })
}
