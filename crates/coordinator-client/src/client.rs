//! Finding the coordinators' leader, and following it as it moves.
//!
//! A client that can't reach the leader, while a follower can, has that follower relay its calls.

use std::convert::Infallible;
use std::mem;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use protocol::messages::layout::AwaitLease;
use protocol::messages::members::FindLeader;
use protocol::messages::relay::{Hop, Relayed, can_be_relayed};
use protocol::{Access, Addr, Refusal, Request};
use rpc::{CallError, Connection, Identity, Pending, Pool};
use runtime::{Backoff, Instant};

/// The timeout of a call's first attempt. Each attempt that times out lengthens the next, in case the leader is just
/// slow.
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long an answer may take before the other members are asked whether there is a new leader.
const DISCOVERY_DELAY: Duration = Duration::from_millis(400);
/// How long a leader that is out of reach has to answer a probe, before another is sent.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_millis(150));

/// Sends calls to whichever coordinator leads.
pub struct CoordinatorClient {
    identity: Identity,
    pool: Pool,
    members: Mutex<Members>,
    /// Held by the one overdue call that looks for a new leader on behalf of all.
    discovering: tokio::sync::Mutex<()>,
}

struct Members {
    known: Vec<Addr>,
    likely_leader: usize,
    /// The last member that didn't answer, unless it has since.
    unreachable: Option<Addr>,
    relay: Option<Relay>,
}

/// A route through a follower, which calls take until the leader that it named answers directly.
struct Relay {
    follower: Addr,
    leader: Addr,
    probe: Pending<FindLeader>,
    probed_at: Instant,
}

impl Members {
    fn add(&mut self, addr: &Addr) -> usize {
        self.known.iter().position(|known| known == addr).unwrap_or_else(|| {
            self.known.push(addr.clone());
            self.known.len() - 1
        })
    }

    /// Moves on from `from`, which didn't lead, to the hinted or the next member, unless another call already has.
    fn advance_leader(&mut self, from: &Addr, hint: Option<&Addr>) {
        if self.known[self.likely_leader] == *from {
            let next = (self.likely_leader + 1) % self.known.len();
            self.likely_leader = hint.filter(|hint| *hint != from).map_or(next, |hint| self.add(hint));
        }
    }
}

impl CoordinatorClient {
    /// Any one live member among `seeds` is enough to find the rest.
    pub fn new(seeds: Vec<Addr>, identity: Identity) -> Self {
        assert!(!seeds.is_empty(), "a cluster has at least one coordinator");
        Self {
            identity: identity.to_coordinators(),
            pool: Pool::new(identity.to_coordinators()),
            members: Mutex::new(Members { known: seeds, likely_leader: 0, unreachable: None, relay: None }),
            discovering: Default::default(),
        }
    }

    /// Calls the leader, through elections and lost connections, for up to `timeout` beyond the request's
    /// `MAX_WAIT`. The request may arrive more than once.
    ///
    /// On a timeout, the error is the most informative one seen: an attempt in doubt, then a member that answered but
    /// didn't lead, then an unreachable member.
    pub async fn call<R: Request>(&self, request: &R, timeout: Duration) -> Result<R::Reply, CallError> {
        let deadline = runtime::now() + timeout;
        let mut attempt_timeout = FIRST_ATTEMPT_TIMEOUT;
        let mut backoffs = 0;
        let mut best_error: Option<CallError> = None;
        let (mut followed_hint, mut is_past_deadline) = (false, false);
        loop {
            let is_relayable = can_be_relayed(request);
            let (addr, relay_to) = match is_relayable.then(|| self.relay()).flatten() {
                Some((follower, leader)) => (follower, Some(leader)),
                None => (self.likely_leader(), None),
            };
            let began = runtime::now();
            let limit = attempt_timeout.min((deadline - began).max(FIRST_ATTEMPT_TIMEOUT));
            let outcome = self.attempt(&addr, relay_to.as_ref(), request, limit).await;
            if is_relayable {
                self.update_relay(&addr, relay_to.is_some(), outcome.as_ref().err());
            }
            let error = match outcome {
                Ok(reply) => return Ok(reply),
                Err(error) => error,
            };
            if began.elapsed() >= limit {
                attempt_timeout += attempt_timeout / 2;
            }
            let was_redirected =
                relay_to.is_none() && self.likely_leader() != addr && began.elapsed() < limit;
            let hinted = match &error {
                CallError::Refused(Refusal::NotLeader { leader, members }) => {
                    let mut ours = self.members.lock();
                    members.iter().for_each(|member| _ = ours.add(member));
                    ours.advance_leader(&addr, leader.as_ref());
                    leader.is_some()
                }
                CallError::Refused(Refusal::InDoubt) => false,
                CallError::Refused(_) => return Err(error),
                CallError::Unreachable { .. } | CallError::Lost { .. } => {
                    self.members.lock().advance_leader(&addr, None);
                    false
                }
            };
            let error =
                best_error.into_iter().chain([error]).max_by_key(informativeness).expect("there is one");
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

    /// The follower to call, and the leader that it is to relay to, while that leader still doesn't answer.
    fn relay(&self) -> Option<(Addr, Addr)> {
        let mut members = self.members.lock();
        let relay = members.relay.as_mut()?;
        let probe_again = match (&mut relay.probe).now_or_never() {
            Some(Ok(_) | Err(CallError::Refused(_))) => {
                (members.relay, members.unreachable) = (None, None);
                return None;
            }
            Some(Err(_)) => true,
            None => relay.probed_at.elapsed() >= PROBE_TIMEOUT,
        };
        if probe_again {
            (relay.probe, relay.probed_at) = (self.probe(&relay.leader), runtime::now());
        }
        Some((relay.follower.clone(), relay.leader.clone()))
    }

    /// Pings the leader on a connection of its own, so that dropping an overdue probe fails no call.
    fn probe(&self, leader: &Addr) -> Pending<FindLeader> {
        Connection::open(leader.clone(), self.identity.clone()).send(&FindLeader, &[])
    }

    /// Starts relaying when a member names a leader that has just failed to answer, and stops if the relay fails.
    fn update_relay(&self, tried: &Addr, was_relayed: bool, error: Option<&CallError>) {
        let mut members = self.members.lock();
        match error {
            Some(CallError::Refused(Refusal::NotLeader { .. } | Refusal::InDoubt))
            | Some(CallError::Unreachable { .. } | CallError::Lost { .. })
                if was_relayed =>
            {
                members.relay = None;
            }
            Some(CallError::Unreachable { .. } | CallError::Lost { .. }) => {
                members.unreachable = Some(tried.clone())
            }
            Some(CallError::Refused(Refusal::NotLeader { leader: Some(leader), .. }))
                if members.unreachable.as_ref() == Some(leader) && leader != tried =>
            {
                let (probe, probed_at) = (self.probe(leader), runtime::now());
                members.relay =
                    Some(Relay { follower: tried.clone(), leader: leader.clone(), probe, probed_at });
            }
            _ => _ = members.unreachable.take_if(|unreachable| unreachable == tried),
        }
    }

    async fn attempt<R: Request>(
        &self,
        addr: &Addr,
        relay_to: Option<&Addr>,
        request: &R,
        limit: Duration,
    ) -> Result<R::Reply, CallError> {
        let discovery_delay = match request.access() {
            // A new leader gives a server only a moment to activate a lease, which it does by a heartbeat.
            Access::Chunkserver => DISCOVERY_DELAY / 4,
            // Appends are stalled for as long as this long poll lasts. Other long polls may wait with nothing wrong.
            _ if R::METHOD == AwaitLease::METHOD => DISCOVERY_DELAY,
            _ => R::MAX_WAIT + DISCOVERY_DELAY,
        };
        let connection = self.pool.get(addr);
        if let Some(leader) = relay_to {
            // The follower aborts this call by itself if its leader changes.
            let relayed =
                Relayed { hop: Hop::ToFollower { leader: leader.clone() }, request: request.clone() };
            return Box::pin(connection.call(&relayed, limit)).await;
        }
        let discovery = async {
            runtime::sleep(discovery_delay).await;
            Box::pin(self.discover_leader(&connection)).await
        };
        tokio::select! {
            biased;
            outcome = connection.call(request, limit) => outcome,
            never = discovery => match never {},
        }
    }

    /// Asks the other members for a new leader, since one that is paused or cut off says nothing. The calls to it are
    /// aborted as soon as it has a successor, and no sooner, since it may only be slow.
    async fn discover_leader(&self, unresponsive: &Connection) -> Infallible {
        let discovering = self.discovering.lock().await;
        let mut asked = self.any_member_but(unresponsive.addr());
        while let Some(member) = asked.filter(|_| !unresponsive.is_closed()) {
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
                _ => {
                    runtime::sleep_until(began + runtime::jitter(DISCOVERY_DELAY / 4)).await;
                    self.any_member_but(unresponsive.addr())
                }
            };
        }
        drop(discovering);
        std::future::pending().await
    }

    fn any_member_but(&self, addr: &Addr) -> Option<Addr> {
        let members = self.members.lock();
        let others: Vec<_> = members.known.iter().filter(|known| *known != addr).collect();
        others.get(runtime::random_below(others.len().max(1) as u64) as usize).copied().cloned()
    }

    pub fn likely_leader(&self) -> Addr {
        let members = self.members.lock();
        members.known[members.likely_leader].clone()
    }
}

fn informativeness(error: &CallError) -> (bool, bool) {
    (error.is_in_doubt(), matches!(error, CallError::Refused(_)))
}
