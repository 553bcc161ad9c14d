//! Finding the coordinators' leader, and following it as it moves.

use std::convert::Infallible;
use std::mem;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::layout::AwaitLease;
use protocol::messages::members::WhoLeads;
use protocol::{Access, Addr, Refusal, Request};

use crate::{CallError, Connection, Identity, Pool};

/// How long a first try may take. Each one that runs out gives the next longer, in case the leader is just slow.
const FIRST_TRY_TIME: Duration = Duration::from_secs(1);
/// How long an answer may take before the other members are asked whether there is a new leader.
const DOUBT_TIME: Duration = Duration::from_millis(400);
const SHORTEST_BACKOFF: Duration = Duration::from_millis(10);
const LONGEST_BACKOFF: Duration = Duration::from_millis(150);

pub struct Coordinators {
    pool: Pool,
    members: Mutex<Members>,
    /// One overdue call looks for a new leader on behalf of all.
    scouting: tokio::sync::Mutex<()>,
}

struct Members {
    known: Vec<Addr>,
    likely_leader: usize,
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

impl Coordinators {
    /// Any one live member among `seeds` is enough to find the rest.
    pub fn new(seeds: Vec<Addr>, identity: Identity) -> Self {
        assert!(!seeds.is_empty(), "a cluster has at least one coordinator");
        Self {
            pool: Pool::new(identity.to_coordinators()),
            members: Mutex::new(Members { known: seeds, likely_leader: 0 }),
            scouting: Default::default(),
        }
    }

    /// Calls the leader, through elections and lost connections, for up to `patience` beyond the request's
    /// hold. The request may arrive more than once.
    ///
    /// When patience runs out, the error is the most telling one seen: a try in doubt, then a member that
    /// answered but didn't lead, then a member out of reach.
    pub async fn call<R: Request>(&self, request: &R, patience: Duration) -> Result<R::Reply, CallError> {
        let deadline = runtime::now() + patience;
        let (mut try_time, mut backoff) = (FIRST_TRY_TIME, SHORTEST_BACKOFF);
        let mut most_telling: Option<CallError> = None;
        let (mut followed_hint, mut is_in_overtime) = (false, false);
        loop {
            let addr = self.likely_leader();
            let began = runtime::now();
            let limit = try_time.min((deadline - began).max(FIRST_TRY_TIME));
            let error = match self.try_once(&addr, request, limit).await {
                Ok(reply) => return Ok(reply),
                Err(error) => error,
            };
            if began.elapsed() >= limit {
                try_time += try_time / 2;
            }
            let was_called_away = self.likely_leader() != addr && began.elapsed() < limit;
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
                runtime::sleep(runtime::jitter(backoff)).await;
                backoff = LONGEST_BACKOFF.min(backoff * 2);
            }
        }
    }

    async fn try_once<R: Request>(
        &self,
        addr: &Addr,
        request: &R,
        limit: Duration,
    ) -> Result<R::Reply, CallError> {
        let doubt_time = match request.access() {
            // A new leader gives a server only a moment to take up a lease, which it does by a heartbeat.
            Access::Chunkserver => DOUBT_TIME / 4,
            // Appends are stalled for as long as this long poll lasts. Others may be held with nothing wrong.
            _ if R::METHOD == AwaitLease::METHOD => DOUBT_TIME,
            _ => R::HOLD + DOUBT_TIME,
        };
        let connection = self.pool.get(addr);
        let doubting = async {
            runtime::sleep(doubt_time).await;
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
            let answer = runtime::timeout(DOUBT_TIME / 2, self.pool.get(&member).send(&WhoLeads, &[])).await;
            asked = match answer {
                // By any other name, it might be the silent one itself.
                Ok(Ok((leader, _))) if leader == member => {
                    runtime::probe("a caller leaves a silent leader for its successor");
                    self.members.lock().move_on(silent.addr(), Some(&leader));
                    silent.close(&format!("it is silent, so the call was taken to the leader, {leader}"));
                    break;
                }
                Ok(Err(CallError::Refused(Refusal::NotLeader { leader: Some(leader), .. })))
                    if leader != *silent.addr() =>
                {
                    runtime::sleep(SHORTEST_BACKOFF).await;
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
