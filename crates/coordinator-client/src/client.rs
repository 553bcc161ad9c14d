//! Calls to the coordinators' leader, wherever it is.
//!
//! A node calls the leader itself. A client has its [`Front`] relay every call that can be relayed, and makes fewer when
//! they are answered late, as its [`Window`] allows.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use protocol::level::{Added, OUTDATED_CLUSTER};
use protocol::messages::consumers::{ChangeConsumer, ClaimRange, CommitRange};
use protocol::messages::fences::LeaderTime;
use protocol::messages::layout::AwaitLease;
use protocol::messages::members::FindLeader;
use protocol::messages::relay::{Hop, RELAYED_METHOD_BASE, Relayed, can_be_relayed};
use protocol::messages::stays::{AskForStay, STAY_TIMEOUT};
use protocol::{Access, Addr, Refusal, Request};
use rpc::{CallError, Connection, Identity, Pool};
use runtime::{Backoff, Instant, Task};
use tokio::sync::Notify;

use crate::discovery::DISCOVERY_DELAY;
use crate::front::Front;
use crate::hedges::Hedges;
use crate::members::Members;
use crate::patience::call_patiently;
use crate::servers::Servers;
use crate::window::{Signal, TIMEOUT_MIN, Window};

/// A call that has backed off this often has met an outage, and not just a change of leader.
const OUTAGE_BACKOFFS: u32 = 3;
pub(crate) const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_millis(150));

/// What a call is for, which decides how it ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// It doesn't matter to the caller whether an unanswered attempt arrived.
    Query,
    /// Once any attempt is in doubt, so is every failure. A refusal speaks only for the attempt that it answers.
    Change,
    /// A query that no user is waiting on, and that will be made again if it fails. Even past the call's timeout, it
    /// keeps its place in the window's line while the leader is answering, and an attempt that has been sent gets all the
    /// time that the leader has lately needed, so that neither is wasted.
    Background,
    /// A query that only saves others. It is refused at once if the coordinator that it comes to is below its level.
    Shortcut,
    /// A node's query that would only be made again, to a leader that is further behind. An attempt that has been sent is
    /// waited for past the call's timeout, while its connection shows signs of life and no other member leads.
    Patient,
}

/// Sends calls to whichever coordinator leads.
pub struct CoordinatorClient {
    caller: Arc<Caller>,
    /// Runs from a client's first call on. A node learns of the members from heartbeats' replies and from refusals.
    checking_front: Mutex<Option<Task>>,
}

/// What a client's calls share.
pub(crate) struct Caller {
    pub pool: Pool,
    pub is_client: bool,
    pub members: Arc<Mutex<Members>>,
    pub servers: Mutex<Servers>,
    /// It is locked before `members`.
    pub front: Mutex<Front>,
    pub hedges: Mutex<Hedges>,
    /// For clients' calls. Those of chunkservers are few, and keep leases alive, so they never wait.
    pub window: Window,
    /// Why the attempts since the leader's last answer have failed, for calls that get no turn to find out.
    trouble: Mutex<Option<CallError>>,
    /// Told of each call that a client begins.
    pub calling: Notify,
    /// Held by the one overdue call that looks for a new leader on behalf of all.
    pub discovering: tokio::sync::Mutex<()>,
    /// The same for the one that pings the front.
    pub watching: tokio::sync::Mutex<()>,
}

/// Where an attempt goes.
enum Route {
    Leader(Addr),
    Front { member: Addr, relay_to: Option<Addr> },
}

impl Route {
    fn addr(&self) -> &Addr {
        let (Self::Leader(addr) | Self::Front { member: addr, .. }) = self;
        addr
    }
}

impl CoordinatorClient {
    /// Any one live member among `seeds` is enough to find the rest.
    pub fn new(seeds: Vec<Addr>, identity: Identity) -> Self {
        let caller = Caller {
            is_client: !identity.is_node(),
            pool: Pool::new(identity.to_coordinators().allowing_aliases(true)),
            members: Arc::new(Mutex::new(Members::new(seeds))),
            servers: Mutex::new(Servers::new(identity)),
            front: Mutex::default(),
            hedges: Mutex::default(),
            window: Window::default(),
            trouble: Mutex::default(),
            calling: Notify::new(),
            discovering: Default::default(),
            watching: Default::default(),
        };
        Self { caller: Arc::new(caller), checking_front: Mutex::default() }
    }

    /// Calls the leader, through elections and lost connections, for up to `timeout` beyond the request's
    /// `MAX_WAIT`. The request may arrive more than once.
    ///
    /// On a timeout, the error is the most informative one seen: an attempt in doubt, then a member that answered but
    /// didn't lead, then an unreachable member.
    pub async fn call<R: Request>(&self, request: &R, timeout: Duration) -> Result<R::Reply, CallError> {
        self.call_as(Purpose::Query, request, timeout).await
    }

    /// Like [`call`](Self::call), for any purpose.
    pub async fn call_as<R: Request>(
        &self,
        purpose: Purpose,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Reply, CallError> {
        self.call_expiring(purpose, request, None, timeout).await
    }

    /// Like [`call_as`](Self::call_as), and the leader refuses every attempt that reaches it after `expiry` (S25).
    pub async fn call_expiring<R: Request>(
        &self,
        purpose: Purpose,
        request: &R,
        expiry: Option<LeaderTime>,
        timeout: Duration,
    ) -> Result<R::Reply, CallError> {
        if request.access() == Access::Chunkserver {
            return self.caller.call(purpose, request, expiry, timeout).await;
        }
        if self.caller.is_client {
            self.keep_checking_front();
        }
        // A call may hold a place in the window, in the line for one, or in the line for `discovering`. So it runs in a task of
        // its own, since its future may be put aside unpolled, as a reader's is between two records, and would then keep the
        // other calls out.
        let (caller, request) = (self.caller.clone(), request.clone());
        Task::spawn(async move { caller.call(purpose, &request, expiry, timeout).await }).await
    }

    fn keep_checking_front(&self) {
        let mut checking = self.checking_front.lock();
        if !checking.as_mut().is_some_and(Task::is_running) {
            *checking = Some(Task::spawn(self.caller.clone().keep_checking_front()));
        }
        self.caller.calling.notify_waiters();
    }

    /// Hears from the leader, if there is one within `timeout`, so that the caller's identity has the cluster's level.
    pub async fn learn_level(&self, timeout: Duration) {
        let from = self.caller.members.lock().turn();
        match self.caller.call(Purpose::Query, &FindLeader, None, timeout).await {
            Ok(_) => self.caller.members.lock().handle_search_succeeded(),
            Err(_) => self.caller.members.lock().handle_search_failed(from),
        }
    }

    /// Asks all the members for a stay (S3). Gives when it asked, if a quorum has given one in time.
    pub async fn ask_for_stays(&self, members: &[Addr]) -> Option<Instant> {
        let (asked, mut stays) = (runtime::now(), Vec::new());
        let ask = |member| self.caller.pool.call(member, &AskForStay(Added), STAY_TIMEOUT);
        let mut answers = FuturesUnordered::from_iter(members.iter().map(ask));
        while let Some(answer) = answers.next().await {
            stays.extend(answer);
            if stays.last().is_some_and(|stay| stay.has_quorum_in(&stays)) {
                return (asked.elapsed() <= STAY_TIMEOUT).then_some(asked);
            }
        }
        None
    }

    pub fn learn_members(&self, addrs: &[Addr]) {
        self.caller.learn_members(addrs);
    }

    /// Remembers a chunkserver, which is asked for the members if no leader can be found.
    pub fn learn_server(&self, addr: &Addr) {
        self.caller.servers.lock().learn(addr);
    }

    pub fn likely_leader(&self) -> Addr {
        self.caller.likely_leader()
    }
}

impl Caller {
    async fn call<R: Request>(
        &self,
        purpose: Purpose,
        request: &R,
        expiry: Option<LeaderTime>,
        timeout: Duration,
    ) -> Result<R::Reply, CallError> {
        let began = runtime::now();
        let deadline = began + timeout;
        let is_from_client = can_be_relayed(request);
        // Each attempt that times out lengthens the next, in case this request is just slow. A guide's would only lose its place at
        // the leader, and the heartbeats on its connection find any fault in that.
        let mut attempt_timeout = if request.relayed_for().is_some() { timeout } else { TIMEOUT_MIN };
        let mut backoffs = 0;
        let mut best_error: Option<CallError> = None;
        let (mut followed_hint, mut is_past_deadline) = (false, false);
        // Such a long poll may be held with nothing wrong, and would keep other calls out meanwhile.
        let is_idle_poll = (R::IS_READ_ONLY || R::METHOD == ClaimRange::METHOD) && !R::MAX_WAIT.is_zero();
        let has_front = self.is_client && is_from_client && R::METHOD < RELAYED_METHOD_BASE;
        let mut is_left_to_leader = false;
        loop {
            let _slot = if is_from_client && !is_idle_poll && !is_past_deadline {
                let deadline = deadline.max(began + TIMEOUT_MIN);
                let slot = match purpose {
                    Purpose::Query | Purpose::Change | Purpose::Shortcut | Purpose::Patient => {
                        self.window.enter_by(deadline).await
                    }
                    Purpose::Background => self.window.enter_in_background(deadline).await,
                };
                if slot.is_none() {
                    return Err(most_informative(best_error, self.why_no_room()));
                }
                slot
            } else {
                None
            };
            let route = if has_front && !mem::take(&mut is_left_to_leader) {
                let (member, relay_to) = self.front_route();
                Route::Front { member, relay_to }
            } else {
                Route::Leader(self.likely_leader())
            };
            let addr = route.addr().clone();
            let sent = runtime::now();
            let needed = if is_from_client { self.window.timeout() } else { TIMEOUT_MIN };
            let at_least = if purpose == Purpose::Background { needed } else { TIMEOUT_MIN };
            let limit = attempt_timeout.max(needed).min(deadline - sent).max(at_least);
            let connection = self.pool.get(&addr);
            let is_new = !connection.is_established();
            let outcome = self.attempt(purpose, &connection, &route, request, expiry, limit).await;
            let delay = sent.elapsed().saturating_sub(R::MAX_WAIT);

            let failure = outcome.as_ref().err();
            let is_unanswered =
                matches!(failure, Some(CallError::Unreachable { .. } | CallError::Lost { .. }));
            let has_timed_out = is_unanswered && delay >= limit;
            // A member whose connection has outlasted a timeout has answered something else. It is slow, not out of reach.
            // A front whose handshake is slow is left only for a member that has answered.
            let is_front = matches!(route, Route::Front { .. });
            let is_slow = has_timed_out
                && !connection.is_closed()
                && (connection.is_established()
                    || (connection.is_accepted() && (is_front || self.is_in_a_crowd())));
            let is_put_off = matches!(failure, Some(CallError::Refused(Refusal::NotYet(_))));
            if is_front && !is_unanswered && !is_put_off {
                self.end_hedges(&addr);
            }
            let is_redirect = matches!(failure, Some(CallError::Refused(Refusal::NotLeader { .. })));
            if is_redirect || (is_unanswered && !is_slow) {
                self.servers.lock().handle_leader_missing(&self.members);
            } else {
                self.servers.lock().handle_leader_found();
            }
            if is_from_client {
                let trouble = failure.filter(|_| is_unanswered || is_redirect);
                match trouble {
                    None => self.window.handle(Signal::Answered(delay)),
                    Some(_) if has_timed_out => self.window.handle(Signal::TimedOut(limit)),
                    Some(_) if backoffs >= OUTAGE_BACKOFFS => self.window.handle(Signal::Absent),
                    Some(_) => {}
                }
                self.note_trouble(trouble);
            }
            let has_moved = match route {
                Route::Leader(_) => self.likely_leader() != addr,
                Route::Front { .. } => !self.front.lock().is(&addr),
            };
            let due = (sent + R::MAX_WAIT).min(runtime::now());
            is_left_to_leader = self.update_route(&route, failure, is_slow, due);
            let error = match outcome {
                Ok(reply) => return Ok(reply),
                Err(error) => error,
            };
            if sent.elapsed() >= limit {
                attempt_timeout += attempt_timeout / 2;
            }
            let was_redirected = has_moved && sent.elapsed() < limit;
            let was_hung_up_on = is_front
                && is_unanswered
                && !has_moved
                && !has_timed_out
                && connection.is_accepted()
                && connection.answered() == 0;
            let pause = if was_hung_up_on {
                self.hedges.lock().handle_hang_up(sent.elapsed())
            } else if is_front && is_put_off && is_new {
                // A front that is full has closed the connection on which this call was waiting its turn.
                self.hedges.lock().handle_hang_up(RETRY_BACKOFF.delay(backoffs))
            } else {
                Duration::ZERO
            };
            let hinted = match &error {
                CallError::Refused(Refusal::NotLeader { leader, .. }) => leader.is_some(),
                CallError::Refused(Refusal::InDoubt | Refusal::Unconfirmed(..)) => false,
                CallError::Refused(Refusal::NotYet(_)) => {
                    // The leader's own reason says more than an earlier failure, unless that may have made a change.
                    best_error.take_if(|_| purpose != Purpose::Change);
                    false
                }
                CallError::Refused(refusal) => {
                    let is_in_doubt = best_error.as_ref().is_some_and(CallError::is_in_doubt);
                    if purpose == Purpose::Change && is_in_doubt {
                        let reason =
                            format!("one attempt had no clear outcome, and the next was refused: {refusal}");
                        return Err(CallError::Lost { addr, reason });
                    }
                    return Err(error);
                }
                CallError::Unreachable { .. } | CallError::Lost { .. } => false,
            };
            let error = most_informative(best_error, error);
            // An attempt that was aborted for a new leader is followed by one at that leader, even past the deadline.
            if runtime::now() >= deadline && (!was_redirected || mem::replace(&mut is_past_deadline, true)) {
                return Err(error);
            }
            best_error = Some(error);
            // Two members can each name the other for a moment, so only every other hint skips the wait.
            followed_hint = hinted && !followed_hint;
            if !followed_hint {
                let pause = pause.min(deadline - runtime::now());
                runtime::sleep(runtime::jitter(RETRY_BACKOFF.delay(backoffs).max(pause))).await;
                backoffs += 1;
            }
        }
    }

    /// Takes why an attempt found no leader, or `None` if the leader answered it.
    fn note_trouble(&self, trouble: Option<&CallError>) {
        // Those who are given this have sent nothing, so it must not leave them in doubt.
        let unsent = trouble.cloned().map(|trouble| match trouble {
            CallError::Lost { addr, reason } => CallError::Unreachable { addr, reason },
            other => other,
        });
        let mut known = self.trouble.lock();
        *known = unsent.map(|unsent| most_informative(known.take(), unsent));
    }

    fn why_no_room(&self) -> CallError {
        let behind = "the coordinators' leader is behind, and has yet to answer this client's earlier calls";
        self.trouble.lock().clone().unwrap_or_else(|| Refusal::Unavailable(behind.to_owned()).into())
    }

    /// Chooses where later attempts go. Gives whether the front has left this call to the leader, as it does when only the leader's
    /// refusal would be final.
    fn update_route(&self, route: &Route, failure: Option<&CallError>, is_slow: bool, due: Instant) -> bool {
        if let Some(CallError::Refused(Refusal::NotLeader { members, .. })) = failure {
            self.learn_members(members);
        }
        let (addr, mut front) = (route.addr(), self.front.lock());
        match (route, failure) {
            (Route::Leader(_), Some(CallError::Refused(Refusal::NotLeader { leader, .. }))) => {
                self.members.lock().advance_leader(addr, leader.as_ref());
            }
            (Route::Front { relay_to, .. }, Some(CallError::Refused(Refusal::NotLeader { leader, .. }))) => {
                leader.iter().for_each(|leader| self.members.lock().set_leader(leader));
                front.handle_hint(addr, leader.clone());
                // To learn whom to relay to is no failure, however long the handshake took.
                if relay_to.is_some() || leader.is_none() {
                    front.handle_refusal(addr, due, runtime::now());
                }
                return leader.is_some() && leader == relay_to;
            }
            (_, Some(CallError::Refused(Refusal::InDoubt))) => {
                front.handle_refusal(addr, due, runtime::now())
            }
            (Route::Front { relay_to: None, .. }, None) => {
                self.members.lock().set_leader(addr);
                front.handle_answer(addr);
            }
            (_, Some(CallError::Refused(_)) | None) => front.handle_answer(addr),
            _ if is_slow => front.handle_delay(addr, due),
            (Route::Leader(_), _) => self.members.lock().advance_leader(addr, None),
            (Route::Front { .. }, _) => front.leave(addr),
        }
        false
    }

    async fn attempt<R: Request>(
        &self,
        purpose: Purpose,
        connection: &Connection,
        route: &Route,
        request: &R,
        expiry: Option<LeaderTime>,
        limit: Duration,
    ) -> Result<R::Reply, CallError> {
        let discovery = async {
            // A user is stalled for as long as one of these lasts. Other long polls may wait with nothing wrong.
            if ![AwaitLease::METHOD, CommitRange::METHOD, ChangeConsumer::METHOD].contains(&R::METHOD)
                && (request.access() != Access::Chunkserver || R::IS_READ_ONLY)
            {
                runtime::sleep(R::MAX_WAIT).await;
            }
            match (route, request.access()) {
                (Route::Front { .. }, _) => return Box::pin(self.watch_front(connection)).await,
                // A new leader gives a server only a moment to activate a lease, which it does by a heartbeat.
                (_, Access::Chunkserver) => runtime::sleep(DISCOVERY_DELAY / 4).await,
                _ => runtime::sleep(DISCOVERY_DELAY).await,
            }
            Box::pin(self.discover_leader(connection)).await
        };
        let calling = async {
            if purpose != Purpose::Shortcut && connection.is_too_new(request) {
                // Only the leader is sure to know the cluster's level.
                match Box::pin(connection.call(&FindLeader, limit)).await {
                    Err(CallError::Refused(_)) if !connection.is_too_new(request) => {}
                    answer => drop(answer?),
                }
            }
            let hop = match route {
                // The follower aborts this call by itself if its leader changes.
                Route::Front { relay_to: Some(leader), .. } => Hop::ToFollower { leader: leader.clone() },
                _ if expiry.is_some() => Hop::Direct(Added),
                _ if purpose == Purpose::Patient => {
                    return Box::pin(call_patiently(connection, request, limit)).await;
                }
                _ => return connection.call(request, limit).await,
            };
            let relayed = Relayed { hop, request: request.clone(), expiry: expiry.into() };
            Box::pin(connection.call(&relayed, limit)).await
        };
        tokio::select! {
            biased;
            outcome = calling => outcome,
            never = discovery => match never {},
        }
    }

    pub fn front_route(&self) -> (Addr, Option<Addr>) {
        self.front.lock().route(&self.members.lock())
    }

    pub fn learn_members(&self, addrs: &[Addr]) {
        self.pool.note_advertised(addrs);
        self.members.lock().learn(addrs);
    }

    fn likely_leader(&self) -> Addr {
        self.members.lock().likely_leader().clone()
    }
}

/// An attempt in doubt says most, and then a refusal. Of equals, the later is taken.
fn most_informative(earlier: Option<CallError>, later: CallError) -> CallError {
    let is_outdated = |error: &CallError| matches!(error, CallError::Unreachable { reason, .. } if reason == OUTDATED_CLUSTER);
    let rank =
        |error: &CallError| (error.is_in_doubt(), matches!(error, CallError::Refused(_)), is_outdated(error));
    earlier.filter(|earlier| rank(earlier) > rank(&later)).unwrap_or(later)
}
