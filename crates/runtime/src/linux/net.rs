//! Real sockets.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;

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

    fn probe(&self, addr: &str) -> BoxFuture<'static, io::Result<()>> {
        let addr = addr.to_owned();
        Box::pin(async move {
            let mut outcome = Err(io::ErrorKind::AddrNotAvailable.into());
            for addr in names::resolve(&addr).await? {
                outcome = connect_and_reset(addr).await;
                if outcome.is_ok() {
                    break;
                }
            }
            outcome
        })
    }

    fn listen(&self, addr: &str) -> BoxFuture<'static, io::Result<Box<dyn Listener>>> {
        let addr = addr.to_owned();
        Box::pin(async move {
            let addr = lookup_host(addr).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
            let socket = socket_for(addr)?;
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

    #[allow(unsafe_code)]
    fn ignore_probes(&self) -> io::Result<()> {
        let seconds: libc::c_int = 1;
        // SAFETY: the socket is open, and the pointer is to an integer of the size that is given.
        let outcome = unsafe {
            libc::setsockopt(
                self.as_raw_fd(),
                libc::IPPROTO_TCP,
                libc::TCP_DEFER_ACCEPT,
                (&raw const seconds).cast(),
                size_of_val(&seconds) as _,
            )
        };
        if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }
}

fn socket_for(addr: SocketAddr) -> io::Result<TcpSocket> {
    if addr.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

/// An orderly close would put the connection in the accept queue, and would keep our port in use for a minute.
async fn connect_and_reset(addr: SocketAddr) -> io::Result<()> {
    let socket = socket_for(addr)?;
    socket.set_zero_linger()?;
    socket.connect(addr).await.map(drop)
}

fn split(stream: TcpStream) -> io::Result<Stream> {
    stream.set_nodelay(true)?;
    let (reader, writer) = stream.into_split();
    Ok(Stream { reader: Box::new(reader), writer: Box::new(writer) })
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use crate::net::{connect, listen, probe};

    #[tokio::test]
    async fn probes_take_no_place_in_the_accept_queue() {
        let mut listener = listen("127.0.0.1:0").await.unwrap();
        listener.ignore_probes().unwrap();
        for _ in 0..100 {
            probe(&listener.addr()).await.unwrap();
        }
        let mut caller = connect(&listener.addr()).await.unwrap();
        caller.writer.write_u8(7).await.unwrap();
        let (mut first, _) = listener.accept().await.unwrap();
        assert_eq!(first.reader.read_u8().await.ok(), Some(7), "a probe was accepted");
    }
}
