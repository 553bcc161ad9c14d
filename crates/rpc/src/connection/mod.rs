//! The caller's end of a connection.

mod task;

use std::future::poll_fn;
use std::marker::PhantomData;
use std::pin::{Pin, pin};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Once, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::level::Level;
use protocol::messages::data::Ping;
use protocol::messages::guides::Notice;
use protocol::messages::reach::Identify;
use protocol::messages::upgrade::{GetLevel, Supports};
use protocol::wire::encode_at;
use protocol::{Addr, Incarnation, Refusal, Request};
use runtime::Instant;
use rustc_hash::FxHashMap;
use tokio::sync::{SetOnce, oneshot};

use crate::callee::Callee;
use crate::levels::KnownLevel;
use crate::notices::{self, NoticeHandler};
use crate::outbox::{Outbox, Payload};
use crate::{CallError, Identity};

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
    outbox: Arc<Outbox>,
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
    incarnation: Arc<OnceLock<Incarnation>>,
    notice_handler: OnceLock<NoticeHandler>,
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
    /// For how long at least a ping has been waiting, if one has been sent since the last reply of any kind.
    ping_wait: Option<Duration>,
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
            outbox: Arc::default(),
            calls: Mutex::default(),
            closed: SetOnce::new(),
            opened: SetOnce::new(),
            incarnation: Arc::default(),
            notice_handler: OnceLock::new(),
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

    /// Has `take` run on the connection's own task for each such notice from the server. Only the first call counts.
    pub fn listen<N: Notice>(&self, take: impl Fn(&Addr, N) + Send + Sync + 'static) {
        self.shared.notice_handler.get_or_init(|| notices::handler(take));
    }

    /// Opens a second connection to the same server.
    pub(crate) fn open_another(&self) -> Self {
        Self::open(self.addr().clone(), self.shared.identity.clone())
    }

    pub fn is_same_as(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.shared, &other.shared)
    }

    /// Whether it has another clone, or a call is waiting on it.
    pub(crate) fn is_in_use(&self) -> bool {
        Arc::strong_count(&self._in_use) > 1 || !self.shared.calls.lock().waiting.is_empty()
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
        let message = self.shared.identity.with_authorization(request, self);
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
        let message = self.shared.identity.with_authorization(request, self);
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

    /// Whether a chunkserver gives any reply on this connection within `patience`, which leaves out this process's own lateness.
    /// All who ask share one ping, and the time for which it has been unanswered already counts.
    pub async fn answers_within(&self, patience: Duration) -> bool {
        let (before, waited) = {
            let mut calls = self.shared.calls.lock();
            let waited = calls.ping_wait;
            calls.ping_wait.get_or_insert_default();
            (calls.answered, waited)
        };
        if waited.is_none() {
            let incarnation = self.shared.incarnation.clone();
            let _ = self.send_then(&Ping, 0, |_| {}, move |reply| drop(reply.map(|it| incarnation.set(it))));
        }
        // This looks at each of the timeout's turns, so that no reply has to wake anybody.
        let replied = poll_fn(|_| if self.answered() == before { Poll::Pending } else { Poll::Ready(()) });
        let (replied, closed) = (pin!(replied), pin!(self.shared.closed.wait()));
        let waiting = futures::future::select(replied, closed);
        let _ = runtime::timeout_unpaused(patience.saturating_sub(waited.unwrap_or_default()), waiting).await;
        let mut calls = self.shared.calls.lock();
        if calls.answered == before {
            calls.ping_wait = calls.ping_wait.max(Some(patience));
        }
        calls.answered != before
    }

    /// Whether the connection is open, and has brought nothing since [`answers_within`](Self::answers_within) last gave up on it.
    pub fn is_overdue(&self) -> bool {
        let calls = self.shared.calls.lock();
        calls.established && calls.ping_wait.is_some_and(|waited| !waited.is_zero())
    }

    /// The process at the other end, if that has answered a ping from [`answers_within`](Self::answers_within).
    pub fn incarnation(&self) -> Option<Incarnation> {
        self.shared.incarnation.get().copied()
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
        // Clients that are short of CPU would otherwise all close their connections to coordinators, and open more.
        let Identity { calls_coordinators, is_node, .. } = self.shared.identity;
        let outcome = match calls_coordinators && !is_node {
            true => runtime::timeout_unpaused(R::MAX_WAIT + timeout, calling).await,
            false => runtime::timeout(R::MAX_WAIT + timeout, calling).await,
        };
        if let Ok(outcome) = outcome {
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
    pub fn handshake_age(&self) -> Option<Duration> {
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
