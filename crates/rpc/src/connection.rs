//! The caller's end of a connection.

use std::convert::Infallible;
use std::io;
use std::marker::PhantomData;
use std::mem;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Once};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use protocol::level::{Level, OUTDATED_CLUSTER};
use protocol::messages::reach::Identify;
use protocol::messages::upgrade::{GetLevel, Supports};
use protocol::wire::{BadWire, Envelope, decode_at, encode_at};
use protocol::{Addr, Refusal, Request};
use runtime::Instant;
use runtime::net::{Stream, WriteHalf};
use rustc_hash::FxHashMap;
use tokio::io::AsyncWriteExt;
use tokio::sync::{SetOnce, oneshot};

use crate::callee::Callee;
use crate::gate::opening_with_pass;
use crate::handshake::HANDSHAKE_TIMEOUT;
use crate::inbox::Inbox;
use crate::levels::KnownLevel;
use crate::outbox::{Outbox, Payload};
use crate::{CallError, Identity};

/// How often a caller that has the node key tries to connect, beside its first attempt.
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// One TCP connection, which is never reopened: what arrives is a prefix of what was sent, in that order.
///
/// It can be used at once, while it is still being opened. It closes when the last clone is dropped, which fails any
/// call that is still waiting.
#[derive(Clone)]
pub struct Connection {
    shared: Arc<Shared>,
    /// Dropping this has the connection's task close it. Callbacks must not run in the drop, whose caller may hold a lock.
    _in_use: Arc<oneshot::Sender<()>>,
}

struct Shared {
    addr: Addr,
    identity: Identity,
    outbox: Outbox,
    /// What the server has said that the cluster's level is.
    callee_level: KnownLevel,
    /// The connection begins with a `GetLevel`.
    asks_level: bool,
    has_named_level: Once,
    calls: Mutex<Calls>,
    /// Set under the lock of `calls`, so that no call starts to wait after the others were failed.
    closed: SetOnce<CallError>,
    /// Set when the handshake is done and the level is known, or the connection has closed before that.
    opened: SetOnce<()>,
}

#[derive(Default)]
struct Calls {
    /// When the server's machine accepted the TCP connection.
    accepted_at: Option<Instant>,
    /// The handshake is done, so requests may have left this process.
    established: bool,
    callee: Callee,
    is_callee_outdated: bool,
    sent: u64,
    answered: u64,
    /// Counts the replies of several connections to one server.
    shared_count: Option<Arc<AtomicU64>>,
    waiting: FxHashMap<u64, Waiter>,
}

enum Waiter {
    Pending(oneshot::Sender<Result<RawReply, Refusal>>),
    Callback(Callback),
}

struct RawReply {
    level: Level,
    message: Bytes,
    payload: Bytes,
}

type Callback = Box<dyn FnOnce(Result<(Level, &[u8]), CallError>, &Shared) + Send>;

impl Connection {
    pub fn open(addr: Addr, identity: Identity) -> Self {
        let shared = Arc::new(Shared {
            addr,
            callee_level: KnownLevel::new(Level::OLDEST_RUNNING),
            asks_level: identity.level() < Level::NEWEST,
            has_named_level: Once::new(),
            identity,
            outbox: Outbox::default(),
            calls: Mutex::default(),
            closed: SetOnce::new(),
            opened: SetOnce::new(),
        });
        shared.outbox.push_without_call(Identify::METHOD, &shared.identity.identify(&shared.addr));
        if shared.asks_level {
            shared.outbox.push_without_call(GetLevel::METHOD, &GetLevel);
        }
        shared.outbox.send(false);
        // The task may be dropped with its runtime, and the callers on other runtimes must then make a new connection.
        let driven = scopeguard::guard(shared.clone(), |shared| shared.abandon());
        let (in_use, dropped) = oneshot::channel();
        runtime::spawn(async move {
            let driving = runtime::with_panic_handler(driven.drive(), || driven.close("its task panicked"));
            tokio::select! {
                biased;
                _ = driven.closed.wait() => {}
                _ = dropped => driven.close("the connection was dropped"),
                Err(error) = driving => driven.fail(&error),
            }
        });
        Self { shared, _in_use: Arc::new(in_use) }
    }

    /// Has each reply from now on add one to `count`, which may outlive the connection.
    pub fn count_replies_in(self, count: Arc<AtomicU64>) -> Self {
        self.shared.calls.lock().shared_count = Some(count);
        self
    }

    /// Opens a second connection to the same server.
    pub(crate) fn open_another(&self) -> Self {
        Self::open(self.addr().clone(), self.shared.identity.clone())
    }

    pub fn is_same_as(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.shared, &other.shared)
    }

    pub fn addr(&self) -> &Addr {
        &self.shared.addr
    }

    /// The level at which requests are sent.
    fn level(&self) -> Level {
        self.shared.identity.level().max(self.shared.callee_level.get())
    }

    /// A request that is sent at an older level doesn't show which level its sender supports, so a client says that first.
    fn begin_request(&self) -> Level {
        let level = self.level();
        if level < Level::NEWEST && !self.shared.identity.is_node {
            let supports = Supports { level: Level::NEWEST };
            self.shared
                .has_named_level
                .call_once(|| self.shared.outbox.push_without_call(Supports::METHOD, &supports));
        }
        level
    }

    /// Whether the request would be refused unsent, for needing a level that the cluster isn't known to have reached.
    pub fn is_too_new(&self, request: &impl Request) -> bool {
        self.level() < Level::NEWEST && encode_at(self.level(), request).is_err()
    }

    /// Queues a request now, behind those sent before it.
    ///
    /// The reply has no deadline. This is for a stream of requests, whose owner watches its progress.
    pub fn send<R: Request>(&self, request: &R, payload: &[Bytes]) -> Pending<R> {
        let (answer, reply) = oneshot::channel();
        let message = self.shared.identity.with_authorization(request);
        let mut calls = self.shared.calls.lock();
        if !self.is_closed() {
            calls.sent += 1;
            let call = calls.sent;
            calls.waiting.insert(call, Waiter::Pending(answer));
            let is_alone = calls.waiting.len() == 1;
            drop(calls);
            let write = |out: &mut Payload| payload.iter().for_each(|piece| out.share(piece));
            let payload_bytes = payload.iter().map(Bytes::len).sum();
            match self.shared.outbox.push(
                self.begin_request(),
                call,
                R::METHOD,
                &message,
                payload_bytes,
                write,
            ) {
                Ok(()) => self.shared.outbox.send(is_alone),
                Err(too_new) => {
                    if let Some(Waiter::Pending(answer)) = self.shared.withdraw(call, R::METHOD) {
                        drop(answer.send(Err(too_new.into())));
                    }
                }
            }
        }
        Pending { reply, connection: self.clone(), request: PhantomData }
    }

    /// Like [`send`](Self::send), but the reply goes to `then`, on the connection's own task, which saves waking
    /// another. `then` must not block. It is never run during this call, so the caller may hold a lock that it takes.
    ///
    /// `write` must add exactly `payload_bytes`. If this fails, nothing is sent and nothing is run.
    pub fn send_then<R: Request>(
        &self,
        request: &R,
        payload_bytes: usize,
        write: impl FnOnce(&mut Payload),
        then: impl FnOnce(Result<R::Reply, CallError>) + Send + 'static,
    ) -> Result<(), CallError> {
        let callback: Callback =
            Box::new(|message, shared| then(message.and_then(|message| shared.decode_reply::<R>(message))));
        let message = self.shared.identity.with_authorization(request);
        let mut calls = self.shared.calls.lock();
        if self.is_closed() {
            let reason = "the connection was closed".to_owned();
            return Err(CallError::Unreachable { addr: self.addr().clone(), reason });
        }
        calls.sent += 1;
        let call = calls.sent;
        calls.waiting.insert(call, Waiter::Callback(callback));
        let is_alone = calls.waiting.len() == 1;
        drop(calls);
        if let Err(too_new) =
            self.shared.outbox.push(self.begin_request(), call, R::METHOD, &message, payload_bytes, write)
        {
            // If the connection has closed meanwhile, that has run the callback.
            return self
                .shared
                .withdraw(call, R::METHOD)
                .map_or(Ok(()), |_| Err(CallError::Refused(too_new.into())));
        }
        self.shared.outbox.send(is_alone);
        Ok(())
    }

    /// How many replies have arrived. While this rises, the connection is alive, however slow.
    pub fn answered(&self) -> u64 {
        self.shared.calls.lock().answered
    }

    /// A call with payloads both ways, which may take `timeout` beyond the request's `MAX_WAIT`.
    ///
    /// If the server shows no sign of life in that time, the connection is closed: after a partition, a new one works
    /// long before TCP's back-off would revive the old. A slow handshake goes on for the next call, since starting
    /// again would take as long, and would add to the load of a server that is behind.
    pub async fn transfer<R: Request>(
        &self,
        request: &R,
        payload: &[Bytes],
        timeout: Duration,
    ) -> Result<(R::Reply, Bytes), CallError> {
        let (was_established, answered_before) = (self.is_established(), self.answered());
        let mut is_sent = false;
        let calling = async {
            // A request that was queued during the handshake would be sent even if its caller had gone by then.
            self.shared.opened.wait().await;
            is_sent = true;
            let level = self.level();
            match self.send(request, payload).await {
                // The level rose while the request was on its way, so it may have been refused as an older program's.
                Err(CallError::Refused(Refusal::Invalid(_) | Refusal::Unavailable(_)))
                    if self.level() > level => {}
                outcome => return outcome,
            }
            self.send(request, payload).await
        };
        if let Ok(outcome) = runtime::timeout(R::MAX_WAIT + timeout, calling).await {
            return outcome;
        }
        let is_alive = match was_established {
            true => self.answered() != answered_before,
            false => self.is_accepted(),
        };
        if !is_alive {
            self.close("timed out");
        }
        let (addr, reason) = (self.addr().clone(), "timed out".to_owned());
        Err(if is_sent { CallError::Lost { addr, reason } } else { CallError::Unreachable { addr, reason } })
    }

    pub async fn call<R: Request>(&self, request: &R, timeout: Duration) -> Result<R::Reply, CallError> {
        Ok(self.transfer(request, &[], timeout).await?.0)
    }

    /// Fails every call that is waiting, and any made later.
    pub fn close(&self, reason: &str) {
        self.shared.close(reason);
    }

    /// Whether the server's machine has accepted the TCP connection, which it does however busy its process is.
    pub fn is_accepted(&self) -> bool {
        self.shared.calls.lock().accepted_at.is_some()
    }

    /// How long the handshake has taken since the connection was accepted, if it is still under way.
    pub(crate) fn handshake_age(&self) -> Option<Duration> {
        let calls = self.shared.calls.lock();
        calls.accepted_at.filter(|_| !calls.established && !self.is_closed()).map(|at| at.elapsed())
    }

    /// Whether the handshake is done. Until then no request has left this process.
    pub fn is_established(&self) -> bool {
        self.shared.calls.lock().established
    }

    /// Which node is at the other end. That is known before any reply arrives.
    pub fn callee(&self) -> Callee {
        self.shared.calls.lock().callee
    }

    /// Whether this was closed because the coordinator at the other end runs below [`Level::OLDEST_RUNNING`].
    pub fn is_callee_outdated(&self) -> bool {
        self.shared.calls.lock().is_callee_outdated
    }

    pub fn is_closed(&self) -> bool {
        self.shared.closed.initialized()
    }

    /// Waits for the connection to break, or to fail to open.
    pub async fn closed(&self) -> CallError {
        self.shared.closed.wait().await.clone()
    }
}

impl Shared {
    async fn drive(&self) -> io::Result<Infallible> {
        let opening = runtime::timeout(HANDSHAKE_TIMEOUT, async {
            let (stream, has_sent_proof) = self.connect().await?;
            self.calls.lock().accepted_at = Some(runtime::now());
            let stream = self.identity.handshake_as_caller(stream, has_sent_proof).await?;
            let (mut inbox, mut writer) = (Inbox::new(stream.reader), stream.writer);
            if self.identity.is_level_assumed() && self.identity.calls_coordinators {
                self.check_level(&mut inbox, &mut writer).await?;
            }
            io::Result::Ok((inbox, writer))
        });
        let (inbox, writer) = opening.await.map_err(|_| io::ErrorKind::TimedOut)??;
        self.calls.lock().established = true;
        if self.closed.initialized() {
            // Callers have been told that their requests never left.
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        if !self.asks_level {
            let _ = self.opened.set(());
        }
        tokio::select! {
            biased;
            error = self.outbox.drain_into(writer, |_| false) => Err(error),
            broken = self.receive(inbox) => broken,
        }
    }

    /// Hangs up on an outdated coordinator before it has seen any request. The level isn't believed yet, since the callee has yet
    /// to say who it is.
    async fn check_level(&self, inbox: &mut Inbox, writer: &mut WriteHalf) -> io::Result<()> {
        let mut request = BytesMut::new();
        Envelope::write_at(Level::OLDEST, &mut request, Envelope::NO_CALL, GetLevel::METHOD, &GetLevel, 0)
            .expect("every level can encode it");
        writer.write_all(&request).await?;
        writer.flush().await?;
        let envelope = inbox.peek().await?;
        let message = inbox.take_message(envelope).await?;
        self.level_in(decode_at(envelope.level, &message).map_err(io::Error::other)?).map(drop)
    }

    /// A kernel whose accept queue is full of strangers drops further attempts, and TCP waits a second before it repeats
    /// one. Nodes and operators can't afford that. Clients are too many to be so eager.
    ///
    /// Every other retry shows the pass, which not all networks carry. This gives whether that one got in, and so sent the proof.
    async fn connect(&self) -> io::Result<(Stream, bool)> {
        let plainly = async || Ok((runtime::net::connect(&self.addr).await?, false));
        let Some(key) = self.identity.node_key() else { return plainly().await };
        let retrying = async {
            runtime::sleep(CONNECT_RETRY_INTERVAL).await;
            loop {
                let passing = runtime::net::connect_sending(&self.addr, opening_with_pass(key));
                if let Ok(Ok(stream)) = runtime::timeout(CONNECT_RETRY_INTERVAL, passing).await {
                    return Ok((stream, true));
                }
                if let Ok(outcome) = runtime::timeout(CONNECT_RETRY_INTERVAL, plainly()).await {
                    return outcome;
                }
            }
        };
        tokio::select! {
            biased;
            outcome = plainly() => outcome,
            Ok(connected) = retrying => Ok(connected),
        }
    }

    async fn receive(&self, mut inbox: Inbox) -> io::Result<Infallible> {
        loop {
            let envelope = inbox.peek().await?;
            let message = inbox.take_message(envelope).await?;
            let payload = inbox.take(envelope.payload_bytes).await?;
            if envelope.call == Envelope::NO_CALL {
                if envelope.method == Identify::METHOD {
                    self.check_callee(&message)?;
                } else if envelope.method == GetLevel::METHOD {
                    self.handle_level(decode_at(envelope.level, &message).map_err(io::Error::other)?)?;
                }
                continue;
            }
            let mut calls = self.calls.lock();
            calls.answered += 1;
            if let Some(count) = &calls.shared_count {
                count.fetch_add(1, Ordering::Relaxed);
            }
            let caller = calls.waiting.remove(&envelope.call);
            drop(calls);
            match caller {
                Some(Waiter::Pending(caller)) => drop(caller.send(Ok(RawReply {
                    level: envelope.level,
                    message: message.freeze(),
                    payload: payload.freeze(),
                }))),
                Some(Waiter::Callback(then)) => then(Ok((envelope.level, &message)), self),
                None => {}
            }
        }
    }

    /// A server that doesn't know the question is of the first release. A chunkserver's low level says only that it has yet to
    /// register. `None` is a coordinator that has yet to learn its level.
    fn level_in(&self, answer: Result<Level, Refusal>) -> io::Result<Option<Level>> {
        if matches!(answer, Err(Refusal::Unavailable(_))) {
            return Ok(None);
        }
        let level = answer.unwrap_or(Level::OLDEST);
        if level < Level::OLDEST_RUNNING && self.identity.calls_coordinators {
            self.calls.lock().is_callee_outdated = true;
            let reason = OUTDATED_CLUSTER.to_owned();
            self.end(|_| CallError::Unreachable { addr: self.addr.clone(), reason });
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        Ok(Some(level))
    }

    fn handle_level(&self, answer: Result<Level, Refusal>) -> io::Result<()> {
        if let Some(level) = self.level_in(answer)? {
            self.callee_level.raise(level);
            self.identity.handle_callee_level(level);
        }
        let _ = self.opened.set(());
        Ok(())
    }

    /// Forgets a call whose request needs a newer level, and so wasn't sent.
    fn withdraw(&self, call: u64, method: u16) -> Option<Waiter> {
        if self.identity.is_node {
            runtime::cover("a node's request needs a newer level");
            tracing::error!(method, "a request wasn't sent, since it needs a newer level than the cluster's");
        }
        self.calls.lock().waiting.remove(&call)
    }

    fn check_callee(&self, reply: &[u8]) -> io::Result<()> {
        match Callee::from_reply(&self.identity.identify(&self.addr), &self.addr, reply) {
            Ok(callee) => {
                self.calls.lock().callee = callee;
                Ok(())
            }
            Err(reason) => {
                // The wrong node acts on no request, so none is in doubt.
                self.end(|_| CallError::Unreachable { addr: self.addr.clone(), reason });
                Err(io::ErrorKind::ConnectionAborted.into())
            }
        }
    }

    fn fail(&self, error: &io::Error) {
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(BadWire::Secured) => self.end(|_| Refusal::Unauthenticated(error.to_string()).into()),
            _ => self.close(&error.to_string()),
        }
    }

    fn close(&self, reason: &str) {
        let (addr, reason) = (self.addr.clone(), reason.to_owned());
        self.end(|established| {
            if established {
                CallError::Lost { addr, reason }
            } else {
                CallError::Unreachable { addr, reason }
            }
        });
    }

    fn end(&self, error: impl FnOnce(bool) -> CallError) {
        let mut calls = self.calls.lock();
        let error = error(calls.established);
        let _ = self.closed.set(error.clone());
        let waiting = mem::take(&mut calls.waiting);
        drop(calls);
        let _ = self.opened.set(());
        for waiter in waiting.into_values() {
            if let Waiter::Callback(then) = waiter {
                then(Err(error.clone()), self);
            }
        }
    }

    /// Closes it without running any callback, since there may be no runtime to run them on.
    fn abandon(&self) {
        let callbacks = mem::take(&mut self.calls.lock().waiting);
        self.close("its runtime has ended");
        drop(callbacks);
    }

    fn decode_reply<R: Request>(&self, (level, message): (Level, &[u8])) -> Result<R::Reply, CallError> {
        match decode_at::<Result<R::Reply, Refusal>>(level, message) {
            Ok(reply) => Ok(reply.inspect_err(|refusal| self.identity.handle_refusal(refusal))?),
            Err(error) => Err(CallError::Lost { addr: self.addr.clone(), reason: error.to_string() }),
        }
    }
}

/// A reply on its way, with its payload.
#[must_use]
pub struct Pending<R> {
    reply: oneshot::Receiver<Result<RawReply, Refusal>>,
    connection: Connection,
    request: PhantomData<fn() -> R>,
}

impl<R> Pending<R> {
    pub(crate) fn connection(&self) -> &Connection {
        &self.connection
    }
}

impl<R: Request> Future for Pending<R> {
    type Output = Result<(R::Reply, Bytes), CallError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let Ok(reply) = ready!(Pin::new(&mut self.reply).poll(context)) else {
            return Poll::Ready(Err(self
                .connection
                .shared
                .closed
                .get()
                .expect("only closing drops a call")
                .clone()));
        };
        let RawReply { level, message, payload } = reply?;
        Poll::Ready(self.connection.shared.decode_reply::<R>((level, &message)).map(|reply| (reply, payload)))
    }
}
