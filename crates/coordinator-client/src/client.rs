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

/// How long a first try may take. Each one that runs out gives the next longer, in case the leader is just slow.
const FIRST_TRY_TIME: Duration = Duration::from_secs(1);
/// How long an answer may take before the other members are asked whether there is a new leader.
const DOUBT_TIME: Duration = Duration::from_millis(400);
/// How long a leader that is out of reach has to answer a probe, before another is sent.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_millis(150));

pub struct CoordinatorClient {
    identity: Identity,
    pool: Pool,
    members: Mutex<Members>,
    /// One overdue call looks for a new leader on behalf of all.
    scouting: tokio::sync::Mutex<()>,
}

struct Members {
    known: Vec<Addr>,
    likely_leader: usize,
    /// The last member that didn't answer, unless it has since.
    unreached: Option<Addr>,
    detour: Option<Detour>,
}

/// Calls go through a follower, until the leader that it named answers directly.
struct Detour {
    follower: Addr,
    leader: Addr,
    probe: Pending<FindLeader>,
    probed: Instant,
}

impl Members {
    fn learn(&mut self, addr: &Addr) -> usize {
        self.known.iter().position(|known| known == addr).unwrap_or_else(|| {
            self.known.push(addr.clone());
            self.known.len() - 1
        })
    }

    /// Moves on from a member that didn't lead, unless another call already has.
    fn move_on(&mut self, from: &Addr, hint: Option<&Addr>) {
        if self.known[self.likely_leader] == *from {
            let next = (self.likely_leader + 1) % self.known.len();
            self.likely_leader = hint.filter(|hint| *hint != from).map_or(next, |hint| self.learn(hint));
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
            members: Mutex::new(Members { known: seeds, likely_leader: 0, unreached: None, detour: None }),
            scouting: Default::default(),
        }
    }

    /// Calls the leader, through elections and lost connections, for up to `timeout` beyond the request's
    /// hold. The request may arrive more than once.
    ///
    /// When patience runs out, the error is the most telling one seen: a try in doubt, then a member that
    /// answered but didn't lead, then a member out of reach.
    pub async fn call<R: Request>(&self, request: &R, timeout: Duration) -> Result<R::Reply, CallError> {
        let deadline = runtime::now() + timeout;
        let mut try_time = FIRST_TRY_TIME;
        let mut backoffs = 0;
        let mut most_telling: Option<CallError> = None;
        let (mut followed_hint, mut is_in_overtime) = (false, false);
        loop {
            let is_relayable = can_be_relayed(request);
            let (addr, relay_to) = match is_relayable.then(|| self.detour()).flatten() {
                Some((follower, leader)) => (follower, Some(leader)),
                None => (self.likely_leader(), None),
            };
            let began = runtime::now();
            let limit = try_time.min((deadline - began).max(FIRST_TRY_TIME));
            let outcome = self.try_once(&addr, relay_to.as_ref(), request, limit).await;
            if is_relayable {
                self.choose_route(&addr, relay_to.is_some(), outcome.as_ref().err());
            }
            let error = match outcome {
                Ok(reply) => return Ok(reply),
                Err(error) => error,
            };
            if began.elapsed() >= limit {
                try_time += try_time / 2;
            }
            let was_called_away =
                relay_to.is_none() && self.likely_leader() != addr && began.elapsed() < limit;
            let hinted = match &error {
                CallError::Refused(Refusal::NotLeader { leader, members }) => {
                    let mut ours = self.members.lock();
                    members.iter().for_each(|member| _ = ours.learn(member));
                    ours.move_on(&addr, leader.as_ref());
                    leader.is_some()
                }
                CallError::Refused(Refusal::InDoubt) => false,
                CallError::Refused(_) => return Err(error),
                CallError::Unreachable { .. } | CallError::Lost { .. } => {
                    self.members.lock().move_on(&addr, None);
                    false
                }
            };
            let worst =
                most_telling.into_iter().chain([error]).max_by_key(how_telling).expect("there is one");
            // A try that was broken off for a leader is followed by one there, however late it is.
            if runtime::now() >= deadline && (!was_called_away || mem::replace(&mut is_in_overtime, true)) {
                return Err(worst);
            }
            most_telling = Some(worst);
            // Two members can each name the other for a moment, so only every other hint skips the wait.
            followed_hint = hinted && !followed_hint;
            if !followed_hint {
                runtime::sleep(runtime::jitter(RETRY_BACKOFF.delay(backoffs))).await;
                backoffs += 1;
            }
        }
    }

    /// The follower to call, and the leader that it is to relay to, while that leader still doesn't answer.
    fn detour(&self) -> Option<(Addr, Addr)> {
        let mut members = self.members.lock();
        let detour = members.detour.as_mut()?;
        let probe_again = match (&mut detour.probe).now_or_never() {
            Some(Ok(_) | Err(CallError::Refused(_))) => {
                (members.detour, members.unreached) = (None, None);
                return None;
            }
            Some(Err(_)) => true,
            None => detour.probed.elapsed() >= PROBE_TIMEOUT,
        };
        if probe_again {
            (detour.probe, detour.probed) = (self.probe(&detour.leader), runtime::now());
        }
        Some((detour.follower.clone(), detour.leader.clone()))
    }

    /// On a connection of its own, which goes with it, so that no call is lost with an overdue probe.
    fn probe(&self, leader: &Addr) -> Pending<FindLeader> {
        Connection::open(leader.clone(), self.identity.clone()).send(&FindLeader, &[])
    }

    /// Takes a detour when a member names a leader that has just failed to answer, and drops one that fails.
    fn choose_route(&self, tried: &Addr, was_relayed: bool, error: Option<&CallError>) {
        let mut members = self.members.lock();
        match error {
            Some(CallError::Refused(Refusal::NotLeader { .. } | Refusal::InDoubt))
            | Some(CallError::Unreachable { .. } | CallError::Lost { .. })
                if was_relayed =>
            {
                members.detour = None;
            }
            Some(CallError::Unreachable { .. } | CallError::Lost { .. }) => {
                members.unreached = Some(tried.clone())
            }
            Some(CallError::Refused(Refusal::NotLeader { leader: Some(leader), .. }))
                if members.unreached.as_ref() == Some(leader) && leader != tried =>
            {
                let (probe, probed) = (self.probe(leader), runtime::now());
                members.detour =
                    Some(Detour { follower: tried.clone(), leader: leader.clone(), probe, probed });
            }
            _ => _ = members.unreached.take_if(|unreached| unreached == tried),
        }
    }

    async fn try_once<R: Request>(
        &self,
        addr: &Addr,
        relay_to: Option<&Addr>,
        request: &R,
        limit: Duration,
    ) -> Result<R::Reply, CallError> {
        let ping_delay = match request.access() {
            // A new leader gives a server only a moment to take up a lease, which it does by a heartbeat.
            Access::Chunkserver => DOUBT_TIME / 4,
            // Appends are stalled for as long as this long poll lasts. Others may be held with nothing wrong.
            _ if R::METHOD == AwaitLease::METHOD => DOUBT_TIME,
            _ => R::MAX_WAIT + DOUBT_TIME,
        };
        let connection = self.pool.get(addr);
        if let Some(leader) = relay_to {
            // The follower breaks this off by itself if its leader changes.
            let relayed =
                Relayed { hop: Hop::ToFollower { leader: leader.clone() }, request: request.clone() };
            return Box::pin(connection.call(&relayed, limit)).await;
        }
        let doubting = async {
            runtime::sleep(ping_delay).await;
            Box::pin(self.scout(&connection)).await
        };
        tokio::select! {
            biased;
            outcome = connection.call(request, limit) => outcome,
            never = doubting => match never {},
        }
    }

    /// A leader that is paused or cut off says nothing. This breaks off the calls to it as soon as it has a
    /// successor, and no sooner, since it may only be slow.
    async fn scout(&self, silent: &Connection) -> Infallible {
        let scouting = self.scouting.lock().await;
        let mut asked = self.any_member_but(silent.addr());
        while let Some(member) = asked.filter(|_| !silent.is_closed()) {
            let began = runtime::now();
            let answer =
                runtime::timeout(DOUBT_TIME / 2, self.pool.get(&member).send(&FindLeader, &[])).await;
            asked = match answer {
                // By any other name, it might be the silent one itself.
                Ok(Ok((leader, _))) if leader == member => {
                    runtime::cover("a caller leaves a silent leader for its successor");
                    self.members.lock().move_on(silent.addr(), Some(&leader));
                    silent.close(&format!("it is silent, so the call was taken to the leader, {leader}"));
                    break;
                }
                Ok(Err(CallError::Refused(Refusal::NotLeader { leader: Some(leader), .. })))
                    if leader != *silent.addr() =>
                {
                    runtime::sleep(RETRY_BACKOFF.delay(0)).await;
                    Some(leader)
                }
                _ => {
                    runtime::sleep_until(began + runtime::jitter(DOUBT_TIME / 4)).await;
                    self.any_member_but(silent.addr())
                }
            };
        }
        drop(scouting);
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

fn how_telling(error: &CallError) -> (bool, bool) {
    (error.is_in_doubt(), matches!(error, CallError::Refused(_)))
}
