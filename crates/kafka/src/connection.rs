//! One client's connection. Its requests are read ahead, so that a producer's batches overlap, and are answered in order.

use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use client::RelayedRequest;
use kafka_protocol::messages::ApiKey;
use kafka_protocol::protocol::StrBytes;
use rpc::{ConnectionPermit, HANDSHAKE_TIMEOUT, MemoryBudget, Reservation, StallTimer};
use runtime::Instant;
use runtime::net::{ReadHalf, Stream, WriteHalf};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::api::{self, Call, Hangup, Reply};
use crate::sasl::Login;
use crate::{Broker, Context};

/// How many of a connection's requests may be unanswered before it is no longer read.
const IN_FLIGHT_MAX: u32 = 256;
/// A request of this size doesn't wait for memory if it is its connection's only one, so a group's heartbeats never queue
/// behind records. It is also the limit for a client that has yet to show a token.
const SMALL_REQUEST_BYTES: usize = 16 << 10;
const PIECES_PER_WRITE: usize = 128;
/// A client that moves next to nothing of a larger request or reply for this long is hung up on, if others need the memory.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// A reply that is owed, and its place among the connection's requests in flight.
type Owed = (Reply, OwnedSemaphorePermit);

pub async fn serve(mut stream: Stream, peer: IpAddr, permit: ConnectionPermit, broker: Arc<Broker>) {
    let mut last_heard = broker.registry.absences.earliest_connect();
    if let Some(certificate) = &broker.certificate {
        match within(HANDSHAKE_TIMEOUT, certificate.credentials.transport.accept(stream)).await {
            Ok((private, _)) => stream = private,
            Err(error) => return tracing::debug!(%peer, %error, "a Kafka client failed to begin TLS"),
        }
        last_heard = runtime::now();
    }
    let session = broker.sessions.anonymous();
    let requests = Requests {
        reader: BufReader::new(stream.reader),
        login: Login::new(broker.certificate.is_some(), permit),
        in_flight: Arc::new(Semaphore::new(IN_FLIGHT_MAX as usize)),
        last_heard,
        context: Context {
            connected_in_tenure: broker.registry.latest_tenure(),
            broker: broker.clone(),
            session,
            peer,
            connection: runtime::random(),
            connected_at: runtime::now(),
            version: 0,
            client_id: StrBytes::new(),
            feeds: Arc::default(),
            failures: Arc::default(),
            has_timed_out_in_lapse: Arc::default(),
            date: last_heard,
            is_stale: false,
            changes_deadline: Arc::new(Instant::BOOT.into()),
            has_excused_heartbeat: Arc::default(),
        },
    };
    let (owe, owed) = mpsc::unbounded_channel();
    let both = futures::future::try_join(requests.read_all(owe), write_all(stream.writer, owed, &broker));
    if let Err(reason) = both.await {
        tracing::debug!(%peer, %reason, "a Kafka client's connection has ended");
    }
}

struct Requests {
    reader: BufReader<ReadHalf>,
    login: Login,
    in_flight: Arc<Semaphore>,
    /// When the client was last known to be using this connection.
    last_heard: Instant,
    context: Context,
}

impl Requests {
    /// Returns `Ok` if the replies that are owed should still be sent.
    async fn read_all(mut self, owe: mpsc::UnboundedSender<Owed>) -> Result<(), Hangup> {
        let broker = self.context.broker.clone();
        while !self.login.has_failed() {
            let session = self.context.session.clone();
            let (frame, memory) = tokio::select! {
                biased;
                () = broker.until_leaving() => break,
                () = session.until_token_ends() => return Err(Hangup::because("its token has ended")),
                frame = self.read_frame() => frame?,
            };
            let place = self.in_flight.clone().acquire_owned().await.expect("it is never closed");
            self.note_read();
            _ = owe.send((self.handle(frame, memory).await?, place));
        }
        Ok(())
    }

    /// S25: nothing tells the last of the requests that have waited from the first new one, so those after a stale one are stale too.
    fn note_read(&mut self) {
        self.context.date = self.context.broker.registry.absences.earliest_send(self.last_heard);
        self.context.is_stale = self.context.date.elapsed() >= RelayedRequest::PATIENCE;
        if !self.context.is_stale {
            self.last_heard = runtime::now();
        }
    }

    async fn read_frame(&mut self) -> Result<(Bytes, Reservation), Hangup> {
        let Broker { config, memory, .. } = &*self.context.broker;
        let is_idle = || self.in_flight.available_permits() == IN_FLIGHT_MAX as usize;
        while runtime::timeout(config.idle_timeout, self.reader.fill_buf()).await.is_err() {
            if is_idle() {
                return Err(Hangup::because("it was idle"));
            }
        }
        let bytes = within(config.transfer_timeout, self.reader.read_u32()).await? as usize;
        let limit = if self.login.is_due() { SMALL_REQUEST_BYTES } else { config.request_bytes };
        if !(1..=limit).contains(&bytes) {
            return Err(Hangup::because(format!("a request has {bytes} bytes, and the limit is {limit}")));
        }
        let reservation = if bytes <= SMALL_REQUEST_BYTES && is_idle() {
            memory.overdraw(self.context.account(), bytes)
        } else {
            memory.reserve(self.context.account(), bytes).await
        };
        let frame = within(config.transfer_timeout, read_exactly(&mut self.reader, bytes, memory)).await?;
        Ok((frame, reservation))
    }

    async fn handle(&mut self, frame: Bytes, memory: Reservation) -> Result<Reply, Hangup> {
        if self.login.expects_bare_credentials() {
            return self.login.authenticate_bare(&frame, &mut self.context).await;
        }
        let call = Call::new(frame, memory, self.context.clone())?;
        match call.key {
            ApiKey::ApiVersions => {
                // A client that has given up sends nothing after the answer.
                self.last_heard = runtime::now();
                api::versions(call)
            }
            ApiKey::SaslHandshake => self.login.handshake(call),
            ApiKey::SaslAuthenticate => self.login.authenticate(call, &mut self.context).await,
            _ => {
                self.login.admit(&self.context)?;
                api::dispatch(call).await
            }
        }
    }
}

/// A request or a reply on its way, whose memory a client that is frozen mustn't keep from others.
struct Transfer<'a> {
    memory: Option<&'a MemoryBudget>,
    moved_bytes: usize,
    timer: StallTimer,
}

impl<'a> Transfer<'a> {
    fn new(bytes: usize, memory: &'a MemoryBudget) -> Self {
        Self {
            memory: (bytes > SMALL_REQUEST_BYTES).then_some(memory),
            moved_bytes: 0,
            timer: StallTimer::new(0),
        }
    }

    /// Awaits one read or write, which gives the bytes that it has moved.
    async fn step(&mut self, moving: impl Future<Output = io::Result<usize>>) -> io::Result<usize> {
        let Some(memory) = self.memory else { return moving.await };
        let mut moving = pin!(moving);
        while self.timer.stalled_for(self.moved_bytes) < STALL_TIMEOUT || !memory.is_contended() {
            if let Ok(moved) = runtime::timeout(STALL_CHECK_INTERVAL, &mut moving).await {
                return moved.inspect(|bytes| self.moved_bytes += bytes);
            }
        }
        Err(io::Error::other("it stalled while others needed its memory"))
    }
}

async fn read_exactly(
    reader: &mut BufReader<ReadHalf>,
    bytes: usize,
    memory: &MemoryBudget,
) -> io::Result<Bytes> {
    let mut transfer = Transfer::new(bytes, memory);
    let mut frame = Vec::with_capacity(bytes).limit(bytes);
    while frame.has_remaining_mut() {
        if transfer.step(reader.read_buf(&mut frame)).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(frame.into_inner().into())
}

async fn write_all(
    mut writer: WriteHalf,
    mut owed: mpsc::UnboundedReceiver<Owed>,
    broker: &Broker,
) -> Result<(), Hangup> {
    let timeout = broker.config.transfer_timeout;
    while let Some((reply, _place)) = owed.recv().await {
        if let Some(encoded) = reply.await? {
            let writing = write_pieces(&mut writer, &encoded.pieces, &broker.fetch_memory.budget);
            within(timeout, broker.scheduler.run(|| encoded.share, pin!(writing))).await?;
            drop(encoded);
            within(timeout, writer.flush()).await?;
        }
    }
    within(timeout, writer.shutdown()).await
}

async fn write_pieces(writer: &mut WriteHalf, pieces: &[Bytes], memory: &MemoryBudget) -> io::Result<()> {
    let mut transfer = Transfer::new(pieces.iter().map(Bytes::len).sum(), memory);
    let mut slices = Vec::from_iter(pieces.iter().map(|piece| IoSlice::new(piece)));
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        match transfer.step(writer.write_vectored(&rest[..rest.len().min(PIECES_PER_WRITE)])).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut rest, written),
        }
    }
    Ok(())
}

async fn within<T>(limit: Duration, transfer: impl Future<Output = io::Result<T>>) -> Result<T, Hangup> {
    runtime::timeout(limit, transfer)
        .await
        .map_err(|_| Hangup::because("it stalled"))?
        .map_err(Hangup::because)
}
