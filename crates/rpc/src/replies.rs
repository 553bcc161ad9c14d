//! What a connection is owed: each request is charged for its reply from when it is read until the reply is written.

use std::io;
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::wire::Envelope;
use protocol::{Refusal, Request, TokenId};
use runtime::net::WriteHalf;
use serde::Serialize;
use tokio::sync::{Notify, SetOnce};

use crate::Principal;
use crate::budget::{ALLOWANCE_BYTES, Account, Budget, Reservation};
use crate::outbox::Outbox;

/// A connection isn't read while replies this large are being made, or are waiting for the caller to read them.
pub(crate) const WINDOW_BYTES: usize = 9 << 20;
/// A reply may be longer than its request declared. A caller that leaves this much unread is cut off.
const BACKLOG_BYTES: usize = 64 << 20;
/// A client that has stopped reading is cut off after this long.
const UNREAD_TIMEOUT: Duration = Duration::from_secs(30);
/// The same, while others are waiting for the memory that it holds.
const CONTENDED_UNREAD_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct Replies {
    outbox: Outbox,
    pub window: Arc<Window>,
    /// Set when the connection has ended, or must.
    pub closed: SetOnce<()>,
    /// How many requests have yet to be answered.
    owed: AtomicUsize,
}

/// One connection's count of the bytes that its replies are charged.
pub(crate) struct Window {
    budget: Arc<Budget>,
    held: AtomicUsize,
    released: Notify,
    /// Whom the budget last charged for this connection.
    debtor: Mutex<Option<Principal>>,
}

/// Memory set aside for a reply, until this is dropped.
pub struct Charge {
    window: Arc<Window>,
    /// `None` if only the window bounds it: a node's replies, or a stranger's.
    account: Option<Account>,
    bytes: usize,
    _reservation: Option<Reservation>,
}

impl Window {
    /// Waits until the connection would hold no more than `limit`, and then for the node's budget.
    pub async fn charge(self: &Arc<Self>, account: Option<Account>, bytes: usize, limit: usize) -> Charge {
        while self.held.load(Relaxed) + bytes > limit {
            self.released.notified().await;
        }
        let reservation = match self.beyond_allowance(account, bytes) {
            Some(account) => Some(self.budget.reserve(account, bytes).await),
            None => None,
        };
        self.take(account, bytes, reservation)
    }

    fn try_charge(self: &Arc<Self>, account: Option<Account>, bytes: usize) -> Option<Charge> {
        if self.held.load(Relaxed) + bytes > WINDOW_BYTES {
            return None;
        }
        let reservation = match self.beyond_allowance(account, bytes) {
            Some(account) => Some(self.budget.try_reserve(account, bytes)?),
            None => None,
        };
        Some(self.take(account, bytes, reservation))
    }

    /// The account to reserve from, if these bytes need a reservation.
    fn beyond_allowance(&self, account: Option<Account>, bytes: usize) -> Option<Account> {
        let account = account.filter(|_| self.held.load(Relaxed) + bytes > ALLOWANCE_BYTES)?;
        *self.debtor.lock() = Some(account.principal);
        Some(account)
    }

    fn take(self: &Arc<Self>, account: Option<Account>, bytes: usize, from: Option<Reservation>) -> Charge {
        self.held.fetch_add(bytes, Relaxed);
        Charge { window: self.clone(), account, bytes, _reservation: from }
    }

    /// Whether to give up on a caller that has read next to nothing for this long.
    fn gives_up_after(&self, stall: Duration) -> bool {
        let Some(debtor) = *self.debtor.lock() else { return false };
        stall >= UNREAD_TIMEOUT || stall >= CONTENDED_UNREAD_TIMEOUT && self.budget.evicts(debtor)
    }
}

impl Charge {
    /// A second charge for whatever a reply of this size has beyond the first.
    fn excess(&self, reply_bytes: usize) -> Option<Self> {
        let Self { window, account, .. } = self;
        let bytes = reply_bytes.checked_sub(self.bytes).filter(|bytes| *bytes > 0)?;
        let reservation =
            window.beyond_allowance(*account, bytes).map(|it| window.budget.overdraw(it, bytes));
        Some(window.take(*account, bytes, reservation))
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.window.held.fetch_sub(self.bytes, Relaxed);
        self.window.released.notify_one();
    }
}

impl Replies {
    pub fn new(budget: Arc<Budget>) -> Arc<Self> {
        let window = Window { budget, held: 0.into(), released: Notify::new(), debtor: Mutex::default() };
        Arc::new(Self {
            outbox: Outbox::default(),
            window: Arc::new(window),
            closed: SetOnce::new(),
            owed: 0.into(),
        })
    }

    /// Writes replies until that fails, or the caller has stopped reading them.
    pub async fn drain_into(&self, writer: WriteHalf) -> io::Error {
        self.outbox.drain_into(writer, |stall| self.window.gives_up_after(stall)).await
    }

    pub fn refuse(&self, to: Envelope, refusal: Refusal, charge: Charge) {
        self.push(to, &Err::<(), _>(refusal), &[], charge);
        self.outbox.send(false);
    }

    fn push(&self, to: Envelope, reply: &impl Serialize, payload: &[Bytes], charge: Charge) {
        if self.outbox.backlog_bytes() > BACKLOG_BYTES {
            let _ = self.closed.set(());
        }
        if !self.closed.initialized() {
            self.outbox
                .push_reply(to, reply, payload, |bytes| charge.excess(bytes).into_iter().chain([charge]));
        }
    }
}

/// Who made a request, and the means to set aside more memory for its reply than it declared.
pub struct Call {
    pub principal: Principal,
    window: Arc<Window>,
    account: Option<Account>,
}

impl Call {
    /// For a reply that can do without its payload. Keep the charge until the reply is returned.
    pub fn try_charge(&self, bytes: usize) -> Option<Charge> {
        self.window.try_charge(self.account, bytes)
    }
}

/// The duty to answer one request. If it is dropped, the answer is `InDoubt`: silence never means success.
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
        replies.owed.fetch_add(1, Relaxed);
        Self { replies, envelope, principal, charge: Some(charge), request: PhantomData }
    }

    /// The token that the request was allowed by. `None` for a certificate, and in an open cluster.
    pub fn token(&self) -> Option<TokenId> {
        self.principal.token()
    }

    pub(crate) fn account(&self) -> Option<Account> {
        self.charge.as_ref()?.account
    }

    pub(crate) fn call(&self) -> Call {
        Call { principal: self.principal, window: self.replies.window.clone(), account: self.account() }
    }

    pub fn reply(self, reply: Result<R::Reply, Refusal>) {
        self.send(reply, &[]);
    }

    pub(crate) fn send(mut self, reply: Result<R::Reply, Refusal>, payload: &[Bytes]) {
        let charge = self.charge.take().expect("answering uses the responder up");
        self.replies.push(self.envelope, &reply, payload, charge);
        self.replies.outbox.send(self.replies.owed.fetch_sub(1, Relaxed) == 1);
    }
}

impl<R: Request> Drop for Responder<R> {
    fn drop(&mut self) {
        if let Some(charge) = self.charge.take() {
            self.replies.owed.fetch_sub(1, Relaxed);
            self.replies.refuse(self.envelope, Refusal::InDoubt, charge);
        }
    }
}
