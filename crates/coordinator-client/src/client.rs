//! Finding the coordinators' leader, and following it as it moves.
//!
//! A client that can't reach the leader, while a follower can, has that follower relay its calls. One whose calls are
//! answered late makes fewer, as its [`Window`] allows.

use std::convert::Infallible;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use protocol::level::OUTDATED_CLUSTER;
use protocol::messages::consumers::{ChangeConsumer, CommitRange};
use protocol::messages::layout::AwaitLease;
use protocol::messages::members::FindLeader;
use protocol::messages::relay::{Hop, Relayed, can_be_relayed};
use protocol::{Access, Addr, Refusal, Request};
use rpc::{CallError, Connection, Identity, Pool};
use runtime::{Backoff, Task};

use crate::members::{self, Members};
use crate::servers::Servers;
use crate::window::{Signal, TIMEOUT_MIN, Window};

/// How long an answer may take before the other members are asked whether there is a new leader.
const DISCOVERY_DELAY: Duration = Duration::from_millis(400);
/// How long a client that has two slow handshakes under way waits before it begins a third.
const CROWD_PATIENCE: Duration = Duration::from_secs(2);
/// A call that has backed off this often has met an outage, and not just a change of leader.
const OUTAGE_BACKOFFS: u32 = 3;
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_millis(150));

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
}

/// Sends calls to whichever coordinator leads.
pub struct CoordinatorClient(Arc<Caller>);

/// What a client's calls share.
struct Caller {
    pool: Arc<Pool>,
    is_client: bool,
    members: Arc<Mutex<Members>>,
    /// Keeps `members` up to date, from the first call on. A chunkserver has no need of it, since heartbeats' replies do that.
    refreshing: Mutex<Option<Task>>,
    servers: Mutex<Servers>,
    route: Mutex<Route>,
    /// For clients' calls. Those of chunkservers are few, and keep leases alive, so they never wait.
    window: Window,
    /// Held by the one overdue call that looks for a new leader on behalf of all.
    discovering: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Route {
    /// The last member that didn't answer, unless it has since.
    unreachable: Option<Addr>,
    relay: Option<Relay>,
    /// Why the attempts since the leader's last answer have failed, for calls that get no turn to find out.
    trouble: Option<CallError>,
    /// When a long poll last asked the leader whether it still leads.
    leader_asked: Option<runtime::Instant>,
}

/// A route through a follower, which calls take until the leader that it named answers directly.
struct Relay {
    follower: Addr,
    leader: Addr,
    probe: Task<Result<Addr, CallError>>,
}

impl CoordinatorClient {
    /// Any one live member among `seeds` is enough to find the rest.
    pub fn new(seeds: Vec<Addr>, identity: Identity) -> Self {
        Self(Arc::new(Caller {
            is_client: !identity.is_node(),
            pool: Arc::new(Pool::new(identity.to_coordinators().allowing_aliases(true))),
            members: Arc::new(Mutex::new(Members::new(seeds))),
            refreshing: Mutex::default(),
            servers: Mutex::new(Servers::new(identity)),
            route: Mutex::default(),
            window: Window::default(),
            discovering: Default::default(),
        }))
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
        if request.access() == Access::Chunkserver {
            return self.0.call(purpose, request, timeout).await;
        }
        self.keep_members_fresh();
        // A call may hold a place in the window, in the line for one, or in the line for `discovering`. So it runs in a task of
        // its own, since its future may be put aside unpolled, as a reader's is between two records, and would then keep the
        // other calls out.
        let (caller, request) = (self.0.clone(), request.clone());
        Task::spawn(async move { caller.call(purpose, &request, timeout).await }).await
    }

    fn keep_members_fresh(&self) {
        let mut refreshing = self.0.refreshing.lock();
        if !refreshing.as_mut().is_some_and(Task::is_running) {
            *refreshing = Some(Task::spawn(members::refresh(self.0.members.clone(), self.0.pool.clone())));
        }
    }

    /// Hears from the leader, if there is one within `timeout`, so that the caller's identity has the cluster's level.
    pub async fn learn_level(&self, timeout: Duration) {
        let from = self.0.members.lock().turn();
        match self.0.call(Purpose::Query, &FindLeader, timeout).await {
            Ok(_) => self.0.members.lock().handle_search_succeeded(),
            Err(_) => self.0.members.lock().handle_search_failed(from),
        }
    }

    pub fn learn_members(&self, addrs: &[Addr]) {
        self.0.pool.note_advertised(addrs);
        self.0.members.lock().learn(addrs);
    }

    /// Remembers a chunkserver, which is asked for the members if no leader can be found.
    pub fn learn_server(&self, addr: &Addr) {
        self.0.servers.lock().learn(addr);
    }

    pub fn likely_leader(&self) -> Addr {
        self.0.likely_leader()
    }
}

impl Caller {
    async fn call<R: Request>(
        &self,
        purpose: Purpose,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Reply, CallError> {
        let began = runtime::now();
        let deadline = began + timeout;
        let is_from_client = can_be_relayed(request);
        // Each attempt that times out lengthens the next, in case this request is just slow.
        let mut attempt_timeout = TIMEOUT_MIN;
        let mut backoffs = 0;
        let mut best_error: Option<CallError> = None;
        let (mut followed_hint, mut is_past_deadline) = (false, false);
        loop {
            // A long poll that only reads may be held with nothing wrong, and would keep other calls out meanwhile.
            let is_idle_poll = R::IS_READ_ONLY && !R::MAX_WAIT.is_zero();
            let _slot = if is_from_client && !is_idle_poll && !is_past_deadline {
                let deadline = deadline.max(began + TIMEOUT_MIN);
                let slot = match purpose {
                    Purpose::Query | Purpose::Change => self.window.enter_by(deadline).await,
                    Purpose::Background => self.window.enter_in_background(deadline).await,
                };
                if slot.is_none() {
                    return Err(most_informative(best_error, self.why_no_room()));
                }
                slot
            } else {
                None
            };
            let (addr, relay_to) = match is_from_client.then(|| self.relay()).flatten() {
                Some((follower, leader)) => (follower, Some(leader)),
                None => (self.likely_leader(), None),
            };
            let sent = runtime::now();
            let needed = if is_from_client { self.window.timeout() } else { TIMEOUT_MIN };
            let at_least = if purpose == Purpose::Background { needed } else { TIMEOUT_MIN };
            let limit = attempt_timeout.max(needed).min(deadline - sent).max(at_least);
            let connection = self.pool.get(&addr);
            let outcome = self.attempt(&connection, relay_to.as_ref(), request, limit).await;
            let delay = sent.elapsed().saturating_sub(R::MAX_WAIT);

            let failure = outcome.as_ref().err();
            let is_unanswered =
                matches!(failure, Some(CallError::Unreachable { .. } | CallError::Lost { .. }));
            let has_timed_out = is_unanswered && delay >= limit;
            // A member whose connection has outlasted a timeout has answered something else. It is slow, not out of reach.
            let is_slow = has_timed_out
                && !connection.is_closed()
                && (connection.is_established() || (connection.is_accepted() && self.is_in_a_crowd()));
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
                if !is_slow {
                    self.update_relay(&addr, relay_to.is_some(), failure);
                }
            }
            let error = match outcome {
                Ok(reply) => return Ok(reply),
                Err(error) => error,
            };
            if sent.elapsed() >= limit {
                attempt_timeout += attempt_timeout / 2;
            }
            let was_redirected = relay_to.is_none() && self.likely_leader() != addr && sent.elapsed() < limit;
            let hinted = match &error {
                CallError::Refused(Refusal::NotLeader { leader, members }) => {
                    self.pool.note_advertised(members);
                    let mut ours = self.members.lock();
                    ours.learn(members);
                    ours.advance_leader(&addr, leader.as_ref());
                    leader.is_some()
                }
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
                CallError::Unreachable { .. } | CallError::Lost { .. } => {
                    if !is_slow {
                        self.members.lock().advance_leader(&addr, None);
                    }
                    false
                }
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
                runtime::sleep(runtime::jitter(RETRY_BACKOFF.delay(backoffs))).await;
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
        let mut route = self.route.lock();
        route.trouble = unsent.map(|unsent| most_informative(route.trouble.take(), unsent));
    }

    fn why_no_room(&self) -> CallError {
        let behind = "the coordinators' leader is behind, and has yet to answer this client's earlier calls";
        self.route.lock().trouble.clone().unwrap_or_else(|| Refusal::Unavailable(behind.to_owned()).into())
    }

    /// The follower to call, and the leader that it is to relay to, while that leader still doesn't answer.
    fn relay(&self) -> Option<(Addr, Addr)> {
        let mut route = self.route.lock();
        let relay = route.relay.as_mut()?;
        match (&mut relay.probe).now_or_never() {
            Some(Ok(_) | Err(CallError::Refused(_))) => {
                (route.relay, route.unreachable) = (None, None);
                return None;
            }
            Some(Err(_)) => relay.probe = self.probe(&relay.leader),
            None => {}
        }
        Some((relay.follower.clone(), relay.leader.clone()))
    }

    /// Pings the leader, on the connection that calls will take once it answers.
    fn probe(&self, leader: &Addr) -> Task<Result<Addr, CallError>> {
        let (connection, timeout) = (self.pool.get(leader), self.window.timeout().max(2 * TIMEOUT_MIN));
        Task::spawn(async move { connection.call(&FindLeader, timeout).await })
    }

    /// Starts relaying when a member names a leader that has just failed to answer, and stops if the relay fails.
    fn update_relay(&self, tried: &Addr, was_relayed: bool, error: Option<&CallError>) {
        let mut route = self.route.lock();
        match error {
            Some(CallError::Refused(Refusal::NotLeader { .. } | Refusal::InDoubt))
            | Some(CallError::Unreachable { .. } | CallError::Lost { .. })
                if was_relayed =>
            {
                route.relay = None;
            }
            Some(CallError::Unreachable { .. } | CallError::Lost { .. }) => {
                route.unreachable = Some(tried.clone())
            }
            Some(CallError::Refused(Refusal::NotLeader { leader: Some(leader), .. }))
                if route.unreachable.as_ref() == Some(leader) && leader != tried =>
            {
                let under_way = route.relay.take().filter(|relay| relay.leader == *leader);
                let probe = under_way.map_or_else(|| self.probe(leader), |relay| relay.probe);
                route.relay = Some(Relay { follower: tried.clone(), leader: leader.clone(), probe });
            }
            _ => _ = route.unreachable.take_if(|unreachable| unreachable == tried),
        }
    }

    async fn attempt<R: Request>(
        &self,
        connection: &Connection,
        relay_to: Option<&Addr>,
        request: &R,
        limit: Duration,
    ) -> Result<R::Reply, CallError> {
        if let Some(leader) = relay_to {
            // The follower aborts this call by itself if its leader changes.
            let relayed =
                Relayed { hop: Hop::ToFollower { leader: leader.clone() }, request: request.clone() };
            return Box::pin(connection.call(&relayed, limit)).await;
        }
        let discovery = async {
            match request.access() {
                // A new leader gives a server only a moment to activate a lease, which it does by a heartbeat.
                Access::Chunkserver => runtime::sleep(DISCOVERY_DELAY / 4).await,
                // A user is stalled for as long as one of these lasts. Other long polls may wait with nothing wrong.
                _ if [AwaitLease::METHOD, CommitRange::METHOD, ChangeConsumer::METHOD]
                    .contains(&R::METHOD) =>
                {
                    Box::pin(self.wait_while_leading(connection)).await
                }
                _ => runtime::sleep(R::MAX_WAIT + DISCOVERY_DELAY).await,
            }
            Box::pin(self.discover_leader(connection)).await
        };
        let calling = async {
            if connection.is_too_new(request) {
                // Only the leader is sure to know the cluster's level.
                Box::pin(connection.call(&FindLeader, limit)).await?;
            }
            connection.call(request, limit).await
        };
        tokio::select! {
            biased;
            outcome = calling => outcome,
            never = discovery => match never {},
        }
    }

    /// Asks the other members for a new leader, since one that is paused or cut off says nothing. The calls to it are
    /// aborted as soon as it has a successor, and no sooner, since it may only be slow.
    async fn discover_leader(&self, unresponsive: &Connection) -> Infallible {
        let discovering = self.discovering.lock().await;
        let mut asked = self.any_member_but(unresponsive.addr());
        while let Some(member) = asked.filter(|_| !unresponsive.is_closed()) {
            if self.is_in_a_crowd() && !self.pool.has(&member) {
                runtime::sleep(runtime::jitter(DISCOVERY_DELAY / 4)).await;
                asked = self.any_member_but(unresponsive.addr());
                continue;
            }
            let began = runtime::now();
            let answer =
                runtime::timeout(DISCOVERY_DELAY / 2, self.pool.get(&member).send(&FindLeader, &[])).await;
            asked = match answer {
                // Only a member that names itself counts: another address might be an alias of the unresponsive one.
                Ok(Ok((leader, _))) if leader == member => {
                    runtime::cover("a caller leaves a silent leader for its successor");
                    self.members.lock().advance_leader(unresponsive.addr(), Some(&leader));
                    unresponsive
                        .close(&format!("it is silent, so the call was taken to the leader, {leader}"));
                    break;
                }
                Ok(Err(CallError::Refused(Refusal::NotLeader { leader: Some(leader), .. })))
                    if leader != *unresponsive.addr() =>
                {
                    runtime::sleep(RETRY_BACKOFF.delay(0)).await;
                    Some(leader)
                }
                // The member is in touch with it, so it is probably just behind, and every client is asking this.
                Ok(Err(CallError::Refused(Refusal::NotLeader { leader: Some(_), .. }))) => {
                    runtime::sleep_until(began + runtime::jitter(self.window.timeout() / 10)).await;
                    self.any_member_but(unresponsive.addr())
                }
                _ => {
                    runtime::sleep_until(began + runtime::jitter(DISCOVERY_DELAY / 4)).await;
                    self.any_member_but(unresponsive.addr())
                }
            };
        }
        drop(discovering);
        std::future::pending().await
    }

    /// Whether to wait for the handshakes that are under way, and begin no other. One slow member may be paused, but when
    /// two are slow, a crowd is probably connecting to all of them, and further handshakes would slow every one. Two may
    /// be paused all the same, so each further member is tried after a longer wait.
    fn is_in_a_crowd(&self) -> bool {
        let ages = self.pool.handshake_ages();
        let patience = CROWD_PATIENCE * ages.len().saturating_sub(1) as u32;
        self.is_client && ages.iter().any(|age| *age < patience)
    }

    fn any_member_but(&self, addr: &Addr) -> Option<Addr> {
        self.members.lock().any_but(addr)
    }

    fn likely_leader(&self) -> Addr {
        self.members.lock().likely_leader().clone()
    }

    /// Returns once the member has taken [`DISCOVERY_DELAY`] without showing that it still leads. When a primary is slow, all of
    /// its clients have long polls waiting, and asking the followers instead would cost each client four handshakes.
    ///
    /// One poll asks on behalf of all, and its discovery of a new leader aborts the others too.
    async fn wait_while_leading(&self, member: &Connection) {
        let interval = DISCOVERY_DELAY / 2;
        let take_turn = || {
            let asked = &mut self.route.lock().leader_asked;
            asked.take_if(|at| at.elapsed() >= interval);
            asked.is_none().then(|| *asked = Some(runtime::now())).is_some()
        };
        loop {
            runtime::sleep(interval).await;
            if take_turn()
                && !matches!(runtime::timeout(interval, member.send(&FindLeader, &[])).await, Ok(Ok(_)))
            {
                return;
            }
        }
    }
}

/// An attempt in doubt says most, and then a refusal. Of equals, the later is taken.
fn most_informative(earlier: Option<CallError>, later: CallError) -> CallError {
    let is_outdated = |error: &CallError| matches!(error, CallError::Unreachable { reason, .. } if reason == OUTDATED_CLUSTER);
    let rank =
        |error: &CallError| (error.is_in_doubt(), matches!(error, CallError::Refused(_)), is_outdated(error));
    earlier.filter(|earlier| rank(earlier) > rank(&later)).unwrap_or(later)
}
