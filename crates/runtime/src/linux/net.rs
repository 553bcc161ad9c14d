//! Real sockets.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use super::movable_socket::MovableSocket;
use super::{Linux, admission, names, overflow};
use crate::net::{AcceptQueue, Listener, Net, Pass, ReadHalf, Stream};

/// The length of the accept queue. Thousands of writers connect to a new primary in the same millisecond.
const BACKLOG: u32 = 8192;

/// How long one of a name's addresses is tried alone, before the next is tried beside it.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(100);

/// Stateful firewalls forget a connection that is idle, and then drop its packets without a word. Keepalives prevent that,
/// and they close within 15 s a connection that was forgotten all the same, so that no call is made on it.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(5))
    .with_interval(Duration::from_secs(2))
    .with_retries(5);

impl Net for Linux {
    fn connect(&self, addr: &str) -> BoxFuture<'static, io::Result<Stream>> {
        Box::pin(connect_by(addr.to_owned(), TcpStream::connect))
    }

    fn connect_resetting(&self, addr: &str) -> BoxFuture<'static, io::Result<Stream>> {
        Box::pin(connect_by(addr.to_owned(), connect_without_linger))
    }

    fn connect_sending(&self, addr: &str, first: Vec<u8>) -> BoxFuture<'static, io::Result<Stream>> {
        Box::pin(connect_by(addr.to_owned(), move |addr| admission::connect_sending(addr, first.clone())))
    }

    fn probe(&self, addr: &str) -> BoxFuture<'static, io::Result<()>> {
        let name = addr.to_owned();
        Box::pin(
            async move { first_to_connect(&names::resolve(&name).await?, connect_and_reset).await.map(drop) },
        )
    }

    fn listen(&self, addr: &str) -> BoxFuture<'static, io::Result<Box<dyn Listener>>> {
        let addr = addr.to_owned();
        Box::pin(async move {
            let addr = *names::resolve(&addr).await?.first().ok_or(io::ErrorKind::AddrNotAvailable)?;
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

    fn id(&self) -> Option<u64> {
        super::machine::listener(&self.addr())
    }

    fn ignore_probes(&self) -> io::Result<()> {
        set_tcp_option(self, libc::TCP_DEFER_ACCEPT, 1)
    }

    fn accept_queue(&self) -> io::Result<AcceptQueue> {
        admission::accept_queue(self)
    }

    fn admit_only(&self, pass: Option<Pass>) -> io::Result<()> {
        match pass {
            Some(pass) => SockRef::from(self).attach_filter(&admission::filter(pass)),
            None => SockRef::from(self).detach_filter(),
        }
    }
}

#[allow(unsafe_code)]
pub(super) fn set_tcp_option(
    socket: &impl AsRawFd,
    option: libc::c_int,
    value: libc::c_int,
) -> io::Result<()> {
    let bytes = size_of_val(&value) as _;
    // SAFETY: the socket is open, and the pointer is to an integer of the size that is given.
    let outcome = unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, option, (&raw const value).cast(), bytes)
    };
    if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

async fn connect_by<F: Future<Output = io::Result<TcpStream>>>(
    name: String,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<Stream> {
    let addrs = names::resolve(&name).await?;
    let (stream, addr) = first_to_connect(&addrs, connect).await?;
    SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
    let mut stream = split(stream)?;
    if addrs.len() > 1 {
        stream.reader = Box::new(SilenceWatcher { reader: stream.reader, unheard: Some((name, addr)) });
    }
    Ok(stream)
}

/// Tries the addresses in order, without waiting long for any, since a machine that is off says nothing.
async fn first_to_connect<T, F: Future<Output = io::Result<T>>>(
    addrs: &[SocketAddr],
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<(T, SocketAddr)> {
    let (mut untried, mut attempts) = (addrs.iter().copied(), FuturesUnordered::new());
    let mut last_error = io::ErrorKind::AddrNotAvailable.into();
    loop {
        if let Some(addr) = untried.next() {
            attempts.push(connect(addr).map_ok(move |connected| (connected, addr)));
        }
        tokio::select! {
            biased;
            attempt = attempts.next() => match attempt {
                Some(Ok(connected)) => return Ok(connected),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = tokio::time::sleep(NEXT_ADDRESS_DELAY), if untried.len() > 0 => {}
        }
    }
}

/// Reads a connection to one of a name's several addresses. A frozen process's machine still accepts connections, so if
/// this is dropped before any byte has come, the next connection tries the other addresses first.
struct SilenceWatcher {
    reader: ReadHalf,
    unheard: Option<(String, SocketAddr)>,
}

impl AsyncRead for SilenceWatcher {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let filled = buffer.filled().len();
        let outcome = Pin::new(&mut self.reader).poll_read(cx, buffer);
        self.unheard.take_if(|_| buffer.filled().len() > filled);
        outcome
    }
}

impl Drop for SilenceWatcher {
    fn drop(&mut self) {
        if let Some((name, addr)) = self.unheard.take() {
            names::try_last(name, addr);
        }
    }
}

pub(super) fn socket_for(addr: SocketAddr) -> io::Result<TcpSocket> {
    if addr.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

/// An orderly close would put the connection in the accept queue, and would keep our port in use for a minute.
async fn connect_and_reset(addr: SocketAddr) -> io::Result<()> {
    connect_without_linger(addr).await.map(drop)
}

async fn connect_without_linger(addr: SocketAddr) -> io::Result<TcpStream> {
    let socket = socket_for(addr)?;
    socket.set_zero_linger()?;
    socket.connect(addr).await
}

fn split(stream: TcpStream) -> io::Result<Stream> {
    stream.set_nodelay(true)?;
    if overflow::may_move_tasks() {
        let (reader, writer) = tokio::io::split(MovableSocket::new(stream));
        return Ok(Stream { reader: Box::new(reader), writer: Box::new(writer) });
    }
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
