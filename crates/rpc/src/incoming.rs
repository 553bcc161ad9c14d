//! The server's end of a connection: what its caller may ask, and how much it can make this node hold.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use protocol::level::Level;
use protocol::messages::LONG_POLL;
use protocol::messages::data::MAX_APPEND_BYTES;
use protocol::messages::held::Held;
use protocol::messages::layout::Watch;
use protocol::messages::upgrade::Supports;
use protocol::wire::{BadWire, Envelope, MAX_CLIENT_MESSAGE_BYTES, decode_request};
use protocol::{Access, Refusal, Request, level};
use runtime::net::ReadHalf;

use crate::inbox::Inbox;
use crate::limiter::ConnectionPermit;
use crate::memory_budget::{
    ALLOWANCE_BYTES, Account, MemoryBudget, Reservation, STALL_CHECK_INTERVAL, StallTimer,
};
use crate::old_clients::{OldClients, is_from_client};
use crate::peer::Recheck;
use crate::replies::{Charge, Replies, WINDOW_BYTES};
use crate::scheduler::{Scheduler, Share};
use crate::{Peer, Responder};

/// The most that a request is charged in advance. One that needed the whole window would wait for every long poll in
/// it.
const CHARGE_BYTES_MAX: usize = 4 << 20;
/// What any request is charged besides its reply, so that the number of requests in flight is bounded too.
const REQUEST_BYTES: usize = 128;
/// What a request that has a task of its own takes of its connection's window.
const TASK_BYTES: usize = 1 << 10;
/// What such a request takes of the budget besides, for whatever its handler holds or sets going. It gives one
/// principal about 2,000 requests in flight.
const WORK_BYTES: usize = 40 << 10;
/// The same for a long poll, which mostly sleeps.
const LONG_POLL_WORK_BYTES: usize = 4 << 10;
/// An unauthenticated connection has no share of the budget, so its window allows few requests in flight.
const UNAUTHENTICATED_WINDOW_BYTES: usize = 16 << 10;
/// The first part of a long payload. Its buffer is then copied into a larger one, so smaller parts would cost more CPU.
const FIRST_PART_BYTES: usize = 5 * ALLOWANCE_BYTES;
/// A caller that takes longer over the start of a payload, or over the rest, is cut off.
const PAYLOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// A client that stalls in mid-payload is cut off after this long, if others are waiting for the memory that it holds.
const CONTENDED_PAYLOAD_TIMEOUT: Duration = Duration::from_secs(1);

/// How a route answers its requests.
pub(crate) enum Dispatch {
    /// On the connection's task, with [admission](crate::InOrder::admit) of its own.
    InOrder,
    Task,
}

pub(crate) struct IncomingConnection {
    peer: Peer,
    permit: ConnectionPermit,
    inbox: Inbox,
    replies: Arc<Replies>,
    payloads: Arc<MemoryBudget>,
    pub scheduler: Scheduler,
    pub old_clients: Option<Arc<OldClients>>,
    /// The caller has done something that the previous release never does.
    is_caller_current: bool,
}

impl IncomingConnection {
    pub fn new(
        peer: Peer,
        permit: ConnectionPermit,
        reader: ReadHalf,
        replies: Arc<Replies>,
        payloads: Arc<MemoryBudget>,
        scheduler: Scheduler,
    ) -> Self {
        Self {
            peer,
            permit,
            inbox: Inbox::new(reader),
            replies,
            payloads,
            scheduler,
            old_clients: None,
            is_caller_current: false,
        }
    }

    /// Waits for a request to begin to arrive, and gives the connection's replies.
    pub async fn await_request(&mut self) -> io::Result<Arc<Replies>> {
        self.inbox.peek().await.map(|_| self.replies.clone())
    }

    /// The next envelope and its message, with the reservation that a long message took.
    pub async fn next(&mut self) -> io::Result<(Envelope, BytesMut, Option<Reservation>)> {
        let envelope = self.inbox.peek().await?;
        if self.peer.is_limited()
            && (envelope.message_bytes > MAX_CLIENT_MESSAGE_BYTES
                || envelope.payload_bytes > MAX_APPEND_BYTES)
        {
            return Err(io::Error::other(BadWire::TooLong));
        }
        let mut reservation = None;
        if envelope.message_bytes > ALLOWANCE_BYTES
            && let Some(principal) = self.permit.principal()
        {
            let account = Account { principal, file: None };
            reservation = Some(self.receive_large(account, Envelope::BYTES + envelope.message_bytes).await?);
        }
        Ok((envelope, self.inbox.take_message(envelope).await?, reservation))
    }

    /// Decodes, authorizes and charges a request. Gives `None` if it was refused, and the caller has been told.
    pub async fn accept_request<R: Request>(
        &mut self,
        envelope: Envelope,
        message: &[u8],
        dispatch: Dispatch,
    ) -> io::Result<Option<(R, Recheck, Responder<R>)>> {
        let (request, authorization) =
            level::at(envelope.level, || decode_request::<R>(message)).map_err(io::Error::other)?;
        let access = request.access();
        let principal = self.peer.principal(authorization.as_ref(), access);
        let allowed = self.peer.authorize(authorization.as_ref(), access).and_then(|()| match access {
            Access::Anyone if envelope.payload_bytes > 0 => {
                Err(Refusal::Invalid("that request takes no payload".to_owned()))
            }
            Access::Anyone => Ok(()),
            // In an open cluster this is all that tells a node from a client. Replication must never wait for
            // clients' memory, since their appends hold that while they wait for replication.
            Access::Operator | Access::Chunkserver | Access::Coordinator => {
                self.permit.stop_counting();
                Ok(())
            }
            _ => self.permit.promote_to_client(principal),
        });
        if let Err(refusal) = allowed {
            return self.refuse(envelope, refusal).await.map(|()| None);
        }
        let identity = &self.replies.identity;
        // A request at this node's own level proves nothing, since its sender may only assume that too.
        if access == Access::Coordinator && envelope.level > identity.level() {
            identity.raise_level(envelope.level);
        }
        self.is_caller_current |= envelope.level == Level::NEWEST
            || (R::METHOD == Supports::METHOD
                && decode_request::<Supports>(message)
                    .is_ok_and(|(supports, _)| supports.level >= Level::NEWEST));
        if let Some(old_clients) = &self.old_clients
            && !self.is_caller_current
            && is_from_client(&request)
        {
            old_clients.note(self.peer.ip, principal.token());
        }
        let lowest = if self.old_clients.is_some() { identity.level() } else { Level::OLDEST_RUNNING };
        if access != Access::Anyone && envelope.level < lowest {
            return self.refuse(envelope, level::too_old_for(access)).await.map(|()| None);
        }
        let account = match access {
            Access::Anyone => None,
            Access::File(_, file) => Some(Account { principal, file: Some(file) }),
            _ => Some(Account { principal, file: None }),
        };
        // A task may keep its payload, whether or not it wants one, and only a large one has a reservation of its own.
        let kept_bytes = TASK_BYTES + envelope.payload_bytes.min(ALLOWANCE_BYTES);
        let (task_bytes, work_bytes) = match dispatch {
            Dispatch::InOrder => (0, 0),
            Dispatch::Task if R::MAX_WAIT == LONG_POLL || R::METHOD == Held::<Watch>::METHOD => {
                (kept_bytes, LONG_POLL_WORK_BYTES)
            }
            Dispatch::Task => (kept_bytes, WORK_BYTES),
        };
        let charge =
            self.charge(account, message.len() + task_bytes + request.reply_bytes(), work_bytes).await;
        let recheck = self.peer.recheck(authorization, access);
        Ok(Some((request, recheck, Responder::new(self.replies.clone(), envelope, principal, charge))))
    }

    /// Whose share of the threads a request is answered in. One that anyone may make goes by its connection.
    pub fn share_of<R: Request>(&self, request: &R, account: Option<Account>) -> Option<Share> {
        let client = request.relayed_for().or(account.map(|it| it.principal));
        client.map(Share::Client).or_else(|| self.permit.share())
    }

    pub async fn refuse(&mut self, envelope: Envelope, refusal: Refusal) -> io::Result<()> {
        tracing::debug!(method = envelope.method, %refusal, "a request was refused");
        with_payload_timeout(self.inbox.skip(envelope.payload_bytes)).await?;
        let charge = self.charge(None, 0, 0).await;
        self.replies.refuse(envelope, refusal, charge);
        Ok(())
    }

    /// Waits for memory for a request's reply. With no `account`, the connection's own principal is charged.
    async fn charge(&mut self, account: Option<Account>, bytes: usize, work_bytes: usize) -> Charge {
        let (account, limit) = match self.permit.principal() {
            None => (None, WINDOW_BYTES),
            Some(_) if self.permit.is_unauthenticated() => (None, UNAUTHENTICATED_WINDOW_BYTES),
            Some(principal) => (account.or(Some(Account { principal, file: None })), WINDOW_BYTES),
        };
        let bytes = (bytes + REQUEST_BYTES).min(CHARGE_BYTES_MAX).min(limit);
        self.replies.window.charge(account, bytes, work_bytes, limit).await
    }

    /// A whole payload, with the reservation that it took if it is a client's and is large.
    pub async fn payload(
        &mut self,
        envelope: Envelope,
        account: Option<Account>,
    ) -> io::Result<(BytesMut, Option<Reservation>)> {
        let bytes = envelope.payload_bytes;
        let reservation = match account {
            Some(account) if bytes > ALLOWANCE_BYTES => Some(self.receive_large(account, bytes).await?),
            _ => None,
        };
        Ok((with_payload_timeout(self.inbox.take(bytes)).await?, reservation))
    }

    /// Buffers `bytes`, which take nothing from the budget until the connection's allowance of them has arrived. The first
    /// part of a long payload is then reserved alone, if the budget allows parts, and the rest once that has arrived.
    async fn receive_large(&mut self, account: Account, bytes: usize) -> io::Result<Reservation> {
        let mut time_left = PAYLOAD_TIMEOUT;
        let reservation = match self.receive_allowance(account, bytes.min(FIRST_PART_BYTES)).await? {
            Some(whole) if bytes <= FIRST_PART_BYTES => whole,
            Some(part) => {
                let began = runtime::now();
                self.fill_unless_stalled(account, FIRST_PART_BYTES, time_left).await?;
                time_left = time_left.saturating_sub(began.elapsed());
                part.merge(self.payloads.reserve(account, bytes - FIRST_PART_BYTES).await)
            }
            None => self.payloads.reserve(account, bytes).await,
        };
        self.fill_unless_stalled(account, bytes, time_left).await.map(|()| reservation)
    }

    /// Waits for the allowance to arrive, and reserves the first part if the budget allows parts. The allowance has usually
    /// arrived already, and is then read into the part's own buffer, which spares a copy.
    async fn receive_allowance(
        &mut self,
        account: Account,
        part_bytes: usize,
    ) -> io::Result<Option<Reservation>> {
        if let Some(part) = self.payloads.try_reserve_part(account, part_bytes)
            && self.inbox.fill_at_once(part_bytes, ALLOWANCE_BYTES).await?
        {
            return Ok(Some(part));
        }
        with_payload_timeout(self.inbox.fill(ALLOWANCE_BYTES)).await?;
        Ok(self.payloads.try_reserve_part(account, part_bytes))
    }

    async fn fill_unless_stalled(
        &mut self,
        account: Account,
        bytes: usize,
        timeout: Duration,
    ) -> io::Result<()> {
        let Self { inbox, payloads, .. } = self;
        let (began, mut stall_timer) = (runtime::now(), StallTimer::new(inbox.buffered_bytes()));
        loop {
            if let Ok(filled) = runtime::timeout(STALL_CHECK_INTERVAL, inbox.fill(bytes)).await {
                return filled;
            }
            let is_stalled = stall_timer.stalled_for(inbox.buffered_bytes()) >= CONTENDED_PAYLOAD_TIMEOUT;
            if is_stalled && payloads.should_evict(account.principal) || began.elapsed() >= timeout {
                return Err(io::Error::other("the caller stalled in the middle of a payload"));
            }
        }
    }
}

impl Drop for IncomingConnection {
    fn drop(&mut self) {
        let _ = self.replies.closed.set(());
    }
}

async fn with_payload_timeout<T>(receiving: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    runtime::timeout(PAYLOAD_TIMEOUT, receiving).await.map_err(|_| io::ErrorKind::TimedOut)?
}
