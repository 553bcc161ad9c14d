//! A connection that sends whatever bytes it is given, valid or not, and reads only when asked.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::BytesMut;
use protocol::wire::{Envelope, Hello};
use protocol::{Addr, Request};
use serde::Serialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

/// Small, so that unread replies stay in the node, and not in this end's kernel.
const RECEIVE_BUFFER_BYTES: u32 = 4096;

/// The totals of one group of attackers, for the report.
#[derive(Default)]
pub struct Counters {
    pub connections: AtomicU64,
    pub requests: AtomicU64,
    pub refusals: AtomicU64,
}

pub struct RawConnection<'a> {
    stream: TcpStream,
    unsent: BytesMut,
    calls: u64,
    counters: &'a Counters,
}

impl<'a> RawConnection<'a> {
    /// Connects, and says nothing.
    pub async fn dial(addr: &Addr, counters: &'a Counters) -> io::Result<Self> {
        let addr = tokio::net::lookup_host(addr.to_string()).await?.next().ok_or(io::ErrorKind::NotFound)?;
        let socket = if addr.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        let stream = socket.connect(addr).await?;
        stream.set_nodelay(true)?;
        stream.set_zero_linger()?;
        counters.connections.fetch_add(1, Ordering::Relaxed);
        Ok(Self { stream, unsent: BytesMut::new(), calls: 0, counters })
    }

    pub async fn open(addr: &Addr, counters: &'a Counters) -> io::Result<Self> {
        let mut connection = Self::dial(addr, counters).await?;
        connection.send(&Hello { cluster: None }.encode()).await?;
        connection.stream.read_exact(&mut [0; Hello::BYTES]).await?;
        Ok(connection)
    }

    /// Queues any message under any method, announcing a payload that is up to the caller to send.
    pub fn queue_raw(&mut self, method: u16, message: &impl Serialize, payload_bytes: usize) {
        self.calls += 1;
        self.counters.requests.fetch_add(1, Ordering::Relaxed);
        Envelope::write(&mut self.unsent, self.calls, method, message, payload_bytes);
    }

    pub fn queue<R: Request>(&mut self, request: &R, times: usize) {
        (0..times).for_each(|_| self.queue_raw(R::METHOD, request, 0));
    }

    /// Sends what is queued, and then these bytes.
    pub async fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.unsent.extend_from_slice(bytes);
        self.stream.write_all_buf(&mut self.unsent).await
    }

    /// Sends what is queued, and reads a reply. Gives whether the request was granted.
    pub async fn reply(&mut self) -> io::Result<bool> {
        self.send(&[]).await?;
        let mut header = [0; Envelope::BYTES];
        let envelope = loop {
            self.stream.read_exact(&mut header).await?;
            let envelope = Envelope::decode(&header).map_err(io::Error::other)?;
            if envelope.call != Envelope::NO_CALL {
                break envelope;
            }
        };
        let mut rest = vec![0; envelope.message_bytes + envelope.payload_bytes];
        self.stream.read_exact(&mut rest).await?;
        let is_granted = rest.first() == Some(&0);
        self.counters.refusals.fetch_add(u64::from(!is_granted), Ordering::Relaxed);
        Ok(is_granted)
    }

    /// Makes a call whose message needn't be one that the request's own type would allow.
    pub async fn call_as<R: Request>(&mut self, message: &(impl Serialize + Sync)) -> io::Result<bool> {
        self.queue_raw(R::METHOD, message, 0);
        self.reply().await
    }

    /// Returns once the node has hung up.
    pub async fn closed(&mut self) -> io::Result<()> {
        while self.stream.read(&mut [0; 256]).await? > 0 {}
        Ok(())
    }
}
