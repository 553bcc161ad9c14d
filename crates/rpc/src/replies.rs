//! A connection's replies, and backpressure on them: each request is charged for its reply's memory from when it is
//! read until the reply is written.

use std::convert::Infallible;
use std::io;
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::messages::upgrade::GetLevel;
use protocol::wire::Envelope;
use protocol::{Refusal, Request, TokenId, level};
use runtime::net::WriteHalf;
use serde::Serialize;
use tokio::sync::{Notify, SetOnce};

use crate::memory_budget::{ALLOWANCE_BYTES, Account, MemoryBudget, Orphan, Reservation};
use crate::outbox::Outbox;
use crate::{Identity, Principal};

/// A connection isn't read while replies this large are being made, or are waiting for the caller to read them.
pub(crate) const WINDOW_BYTES: usize = 9 << 20;
/// A reply may be longer than its request declared. A caller that leaves this much unread is cut off.
const BACKLOG_BYTES_MAX: usize = 64 << 20;
/// A client that has stopped reading is cut off after this long.
const UNREAD_TIMEOUT: Duration = Duration::from_secs(30);
/// The same, while others are waiting for the memory that it holds.
const CONTENDED_UNREAD_TIMEOUT: Duration = Duration::from_secs(3);
/// How often the caller of a connection that isn't being read is probed.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Replies {
    pub outbox: Arc<Outbox>,
    pub identity: Identity,
    pub window: Arc<ReplyWindow>,
    /// Set when the connection has ended, or must.
    pub closed: SetOnce<()>,
    /// How many requests have yet to be answered.
    unanswered: AtomicUsize,
    label: std::sync::OnceLock<u64>,
}

/// One connection's count of what its replies are charged.
pub(crate) struct ReplyWindow {
    budget: Arc<MemoryBudget>,
    held: AtomicUsize,
    released: Notify,
    /// How much of the connection's allowance is in use.
    allowance_used: AtomicUsize,
    /// Whom the budget last charged for this connection.
    last_charged: Mutex<Option<Principal>>,
}

/// Memory set aside for a reply, until this is dropped.
pub struct Charge {
    window: Arc<ReplyWindow>,
    /// `None` if only the window bounds it: for a node, or an unauthenticated connection.
    account: Option<Account>,
    bytes: usize,
    funding: Funding,
}

/// What a charge was paid from.
enum Funding {
    Allowance(usize),
    MemoryBudget { _reservation: Reservation },
}

impl ReplyWindow {
    /// Waits until the connection would hold no more than `limit`, and then for the node's budget, which is charged
    /// `work_bytes` besides.
    pub async fn charge(
        self: &Arc<Self>,
        account: Option<Account>,
        bytes: usize,
        work_bytes: usize,
        limit: usize,
    ) -> Charge {
        while self.held.load(Relaxed) + bytes > limit {
            self.released.notified().await;
        }
        // Otherwise a caller could hang up on its requests, and get a new allowance with each new connection.
        let indebted = account.filter(|account| work_bytes > 0 && self.budget.is_full_of_orphans(*account));
        let funding = match indebted.map_or_else(|| self.use_allowance(account, bytes + work_bytes), Err) {
            Ok(funding) => funding,
            Err(account) => {
                Funding::MemoryBudget { _reservation: self.budget.reserve(account, bytes + work_bytes).await }
            }
        };
        self.take(account, bytes, funding)
    }

    fn try_charge(self: &Arc<Self>, account: Option<Account>, bytes: usize) -> Option<Charge> {
        if self.held.load(Relaxed) + bytes > WINDOW_BYTES {
            return None;
        }
        let funding = match self.use_allowance(account, bytes) {
            Ok(funding) => funding,
            Err(account) => Funding::MemoryBudget { _reservation: self.budget.try_reserve(account, bytes)? },
        };
        Some(self.take(account, bytes, funding))
    }

    /// If the allowance is too small, the error is the account to reserve from.
    fn use_allowance(&self, account: Option<Account>, bytes: usize) -> Result<Funding, Account> {
        let Some(account) = account else { return Ok(Funding::Allowance(0)) };
        let add = |used| Some(used + bytes).filter(|used| *used <= ALLOWANCE_BYTES);
        if self.allowance_used.fetch_update(Relaxed, Relaxed, add).is_ok() {
            return Ok(Funding::Allowance(bytes));
        }
        *self.last_charged.lock() = Some(account.principal);
        Err(account)
    }

    fn take(self: &Arc<Self>, account: Option<Account>, bytes: usize, funding: Funding) -> Charge {
        self.held.fetch_add(bytes, Relaxed);
        Charge { window: self.clone(), account, bytes, funding }
    }

    /// Whether to disconnect a caller that has read next to nothing for this long.
    fn should_disconnect(&self, stall: Duration) -> bool {
        let Some(last_charged) = *self.last_charged.lock() else { return false };
        stall >= UNREAD_TIMEOUT || stall >= CONTENDED_UNREAD_TIMEOUT && self.budget.should_evict(last_charged)
    }
}

impl Charge {
    /// A second charge for whatever a reply of this size has beyond the first.
    fn excess(&self, reply_bytes: usize) -> Option<Self> {
        let Self { window, account, .. } = self;
        let bytes = reply_bytes.checked_sub(self.bytes).filter(|bytes| *bytes > 0)?;
        let funding = window.use_allowance(*account, bytes).unwrap_or_else(|account| Funding::MemoryBudget {
            _reservation: window.budget.overdraw(account, bytes),
        });
        Some(window.take(*account, bytes, funding))
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if let Funding::Allowance(bytes) = self.funding {
            self.window.allowance_used.fetch_sub(bytes, Relaxed);
        }
        self.window.held.fetch_sub(self.bytes, Relaxed);
        self.window.released.notify_one();
    }
}

impl Replies {
    pub fn new(budget: Arc<MemoryBudget>, identity: Identity) -> Arc<Self> {
        let window = ReplyWindow {
            budget,
            held: 0.into(),
            released: Notify::new(),
            allowance_used: 0.into(),
            last_charged: Mutex::default(),
        };
        Arc::new(Self {
            outbox: Arc::default(),
            identity,
            window: Arc::new(window),
            closed: SetOnce::new(),
            unanswered: 0.into(),
            label: Default::default(),
        })
    }

    /// Writes replies until that fails, or the caller has stopped reading them.
    pub async fn drain_into(&self, writer: WriteHalf) -> io::Error {
        self.outbox.drain_into(writer, |stall| self.window.should_disconnect(stall)).await
    }

    /// Writes to the caller now and then, while its next request is waiting for room. The connection isn't read
    /// meanwhile, so only a write that fails can show that the caller has hung up.
    pub async fn probe_caller(&self) -> Infallible {
        loop {
            runtime::sleep(PROBE_INTERVAL).await;
            if self.outbox.backlog_bytes() == 0 {
                self.outbox.push_without_call(0, &());
                self.outbox.send(false);
            }
        }
    }

    pub fn refuse(&self, to: Envelope, refusal: Refusal, charge: Charge) {
        self.push(to, &Err::<(), _>(refusal), &[], true, charge);
        self.outbox.send(false);
    }

    fn push(
        &self,
        to: Envelope,
        reply: &impl Serialize,
        payload: &[Bytes],
        changed_nothing: bool,
        charge: Charge,
    ) {
        if self.outbox.backlog_bytes() > BACKLOG_BYTES_MAX {
            let _ = self.closed.set(());
        }
        if !self.closed.initialized() {
            let level = self.identity.level();
            let is_behind = to.level < level;
            if is_behind && to.call != Envelope::NO_CALL && !self.identity.is_level_assumed() {
                self.outbox.push_without_call(GetLevel::METHOD, &Ok::<_, Refusal>(level));
            }
            // Any other refusal would tell the caller that its request had no effect.
            let if_too_new =
                || if is_behind && !changed_nothing { Refusal::InDoubt } else { level::too_old() };
            self.outbox.push_reply(to, reply, payload, if_too_new, |bytes| {
                charge.excess(bytes).into_iter().chain([charge])
            });
        }
    }
}

/// Who made a request, and the means to set aside more memory for its reply than it declared.
pub struct Call {
    pub principal: Principal,
    window: Arc<ReplyWindow>,
    account: Option<Account>,
}

impl Call {
    /// Charges for `bytes` without waiting, for a reply that can do without its payload. Keep the charge until the
    /// reply is returned.
    pub fn try_charge(&self, bytes: usize) -> Option<Charge> {
        self.window.try_charge(self.account, bytes)
    }
}

/// The handle through which one request is answered. If it is dropped, the answer is `InDoubt`: silence never means
/// success.
pub struct Responder<R: Request> {
    pub(crate) replies: Arc<Replies>,
    envelope: Envelope,
    principal: Principal,
    /// `None` once answered.
    charge: Option<Charge>,
    request: PhantomData<fn(R)>,
}

impl<R: Request> Responder<R> {
    pub(crate) fn new(
        replies: Arc<Replies>,
        envelope: Envelope,
        principal: Principal,
        charge: Charge,
    ) -> Self {
        replies.unanswered.fetch_add(1, Relaxed);
        Self { replies, envelope, principal, charge: Some(charge), request: PhantomData }
    }

    pub fn principal(&self) -> Principal {
        self.principal
    }

    /// The token that the request was allowed by. `None` for a certificate, and in an open cluster.
    pub fn token(&self) -> Option<TokenId> {
        self.principal.token()
    }

    /// A number that stands for the request's connection: the first that any of its requests proposed.
    pub fn connection_label(&self, proposed: u64) -> u64 {
        *self.replies.label.get_or_init(|| proposed)
    }

    /// The level that the request was sent at, which is that of its reply too.
    pub fn level(&self) -> protocol::level::Level {
        self.envelope.level
    }

    pub(crate) fn is_without_call(&self) -> bool {
        self.envelope.call == Envelope::NO_CALL
    }

    pub(crate) fn account(&self) -> Option<Account> {
        self.charge.as_ref()?.account
    }

    /// Counts the request against its principal, for as long as it goes on after its connection has ended.
    pub(crate) fn orphan(&self) -> Option<Orphan> {
        let charge = self.charge.as_ref()?;
        let uncharged_bytes = match charge.funding {
            Funding::Allowance(bytes) => bytes,
            Funding::MemoryBudget { .. } => 0,
        };
        Some(charge.window.budget.adopt(charge.account?, uncharged_bytes))
    }

    pub(crate) fn call(&self) -> Call {
        Call { principal: self.principal, window: self.replies.window.clone(), account: self.account() }
    }

    pub fn reply(self, reply: Result<R::Reply, Refusal>) {
        self.send(reply, &[]);
    }

    pub(crate) fn send(mut self, reply: Result<R::Reply, Refusal>, payload: &[Bytes]) {
        let charge = self.charge.take().expect("answering uses the responder up");
        self.replies.push(self.envelope, &reply, payload, R::IS_READ_ONLY, charge);
        self.replies.outbox.send(self.replies.unanswered.fetch_sub(1, Relaxed) == 1);
    }
}

impl<R: Request> Drop for Responder<R> {
    fn drop(&mut self) {
        if let Some(charge) = self.charge.take() {
            self.replies.unanswered.fetch_sub(1, Relaxed);
            self.replies.refuse(self.envelope, Refusal::InDoubt, charge);
        }
    }
}
