//! Byte streams between processes.

use std::io;
use std::net::IpAddr;

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::host;

pub trait Net {
    fn connect(&self, addr: &str) -> BoxFuture<'static, io::Result<Stream>>;
    fn connect_resetting(&self, addr: &str) -> BoxFuture<'static, io::Result<Stream>>;
    fn connect_sending(&self, addr: &str, first: Vec<u8>) -> BoxFuture<'static, io::Result<Stream>>;
    fn probe(&self, addr: &str) -> BoxFuture<'static, io::Result<()>>;
    fn listen(&self, addr: &str) -> BoxFuture<'static, io::Result<Box<dyn Listener>>>;
}

pub trait Listener: Send {
    /// The next connection, and where it is from.
    fn accept(&mut self) -> BoxFuture<'_, io::Result<(Stream, IpAddr)>>;

    /// The `host:port` that is bound, with the real port if 0 was asked for.
    fn addr(&self) -> String;

    /// Names this address in this network namespace of this boot, unless that can't be found out. Only one process at a time
    /// can listen there, so whichever had the same id before has stopped.
    fn id(&self) -> Option<u64>;

    /// Leaves each [`probe`] to the kernel, so that it takes no place in the accept queue. Any other connection is then
    /// accepted with its first bytes, or after a second without any.
    fn ignore_probes(&self) -> io::Result<()>;

    fn accept_queue(&self) -> io::Result<AcceptQueue>;

    /// Has the kernel drop every attempt to connect, as it does when the accept queue is full, unless that comes from
    /// [`connect_sending`] and begins with `pass`. With `None`, everybody may connect again.
    fn admit_only(&self, pass: Option<Pass>) -> io::Result<()>;
}

/// How many connections are waiting to be accepted, and how many may.
#[derive(Clone, Copy, Debug)]
pub struct AcceptQueue {
    pub len: usize,
    pub capacity: usize,
}

pub type Pass = [u8; 12];

pub type ReadHalf = Box<dyn AsyncRead + Send + Unpin>;
pub type WriteHalf = Box<dyn AsyncWrite + Send + Unpin>;

/// A TCP connection. It closes when its halves are dropped.
pub struct Stream {
    pub reader: ReadHalf,
    pub writer: WriteHalf,
}

pub fn connect(addr: &str) -> BoxFuture<'static, io::Result<Stream>> {
    host::with(|host| host.connect(addr))
}

/// Opens a connection that is reset when it closes, or its process ends. The kernel then drops what it has yet to deliver, which it
/// would otherwise go on sending for minutes.
pub fn connect_resetting(addr: &str) -> BoxFuture<'static, io::Result<Stream>> {
    host::with(|host| host.connect_resetting(addr))
}

/// Connects and sends `first`, in the very first packet. Some hosts and networks refuse or drop such a packet.
pub fn connect_sending(addr: &str, first: Vec<u8>) -> BoxFuture<'static, io::Result<Stream>> {
    host::with(|host| host.connect_sending(addr, first))
}

/// Opens a TCP connection and resets it at once, to see whether a machine is within reach however busy its process is.
pub fn probe(addr: &str) -> BoxFuture<'static, io::Result<()>> {
    host::with(|host| host.probe(addr))
}

pub fn listen(addr: &str) -> BoxFuture<'static, io::Result<Box<dyn Listener>>> {
    host::with(|host| host.listen(addr))
}
