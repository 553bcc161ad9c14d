//! Leaving a coordinator that is silent, slow or the leader, and learning of new members.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use protocol::messages::members::{FindLeader, GetMembers, MEMBERS_REFRESH_INTERVAL};
use protocol::{Addr, Refusal};
use rpc::{CallError, Connection};

use crate::client::{Caller, RETRY_BACKOFF};

/// How long an answer may take before the other members are asked.
pub(crate) const DISCOVERY_DELAY: Duration = Duration::from_millis(400);
/// How long a client that has two slow handshakes under way waits before it begins a third.
pub(crate) const CROWD_PATIENCE: Duration = Duration::from_secs(2);
/// Pings slow to this while a call waits, since a crowd's pings would otherwise be most of a front's work.
const PING_INTERVAL_MAX: Duration = Duration::from_millis(800);
/// It is long because a timeout may close a connection that other calls are waiting on.
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// A lone command has ended by then, and so makes no second handshake.
const LEAVE_DELAY: Duration = Duration::from_millis(100);
/// An idle client would be lost only if the coordinators and the chunkservers that it knows were all replaced in this time.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(600);
/// A front answers a check by itself, so one that takes this long is far away, crowded or starved of CPU.
const SLOW_CHECK: Duration = Duration::from_millis(10);
/// After this many of those in a row, the front is first compared with another follower.
const SLOW_CHECKS_MIN: u32 = 4;
/// How many times as quickly the other must answer.
const RIVAL_ADVANTAGE: u32 = 4;

enum Role {
    Leader,
    Follower {
        leader: Addr,
    },
    /// It knows of no leader.
    Stray,
}

impl Caller {
    /// Asks the front for the members while calls are being made. An idle client relies on the chunkservers that it has met
    /// to tell it of new members, and goes on asking only if it has met none.
    pub async fn keep_checking_front(self: Arc<Self>) {
        let mut slow_checks = 0;
        loop {
            let is_working = self.check_front(&mut slow_checks).await;
            runtime::sleep(runtime::jitter(MEMBERS_REFRESH_INTERVAL)).await;
            if is_working && self.servers.lock().knows_any() {
                let _ = runtime::timeout(runtime::jitter(IDLE_CHECK_INTERVAL), self.calling.notified()).await;
            }
        }
    }

    async fn check_front(&self, slow_checks: &mut u32) -> bool {
        let (front, began) = (self.front_route().0, runtime::now());
        let was_connected = self.pool.get(&front).is_established();
        let role = self.ask_for_members(&front).await;
        let took = began.elapsed();
        *slow_checks = if was_connected && took >= SLOW_CHECK { *slow_checks + 1 } else { 0 };
        match role {
            Some(Role::Follower { leader }) => {
                self.front.lock().handle_hint(&front, Some(leader.clone()));
                // Each comparison costs a handshake, and all members may be as slow, so each waits twice as long as the last.
                if *slow_checks >= SLOW_CHECKS_MIN && slow_checks.is_power_of_two() {
                    self.leave_if_slower(&front, &leader, took).await;
                }
            }
            Some(Role::Leader) => self.leave_leader(&front).await,
            Some(Role::Stray) => {
                self.front.lock().handle_refusal(&front, began, runtime::now());
                return false;
            }
            None => {
                self.front.lock().leave(&front);
                return false;
            }
        }
        true
    }

    /// Moves to a follower, once one has answered. Calls that are waiting at the leader go on.
    async fn leave_leader(&self, front: &Addr) {
        runtime::sleep(LEAVE_DELAY).await;
        let mut asked = vec![front.clone()];
        while let Some(member) = { self.members.lock().any(|it| !asked.contains(it)) } {
            match self.ask_for_members(&member).await {
                Some(Role::Follower { leader }) => {
                    runtime::cover("a client leaves the leader for a follower");
                    self.front.lock().replace(front, member, Some(leader));
                    return self.pool.forget(front);
                }
                // The front's address may be an alias of this one.
                Some(Role::Leader) => self.pool.forget(&member),
                Some(Role::Stray) | None => {}
            }
            asked.push(member);
        }
    }

    /// Moves to another follower, if that answers far sooner than the front, which `took` this long.
    async fn leave_if_slower(&self, front: &Addr, leader: &Addr, took: Duration) {
        let Some(rival) = self.members.lock().any(|it| it != front && it != leader) else { return };
        // The first answer waits for the handshake.
        if self.ask_for_members(&rival).await.is_none() {
            return;
        }
        let began = runtime::now();
        if let Some(Role::Follower { leader }) = self.ask_for_members(&rival).await
            && began.elapsed() * RIVAL_ADVANTAGE < took
        {
            runtime::cover("a client leaves a slow front for a quick one");
            self.front.lock().replace(front, rival, Some(leader));
        }
    }

    async fn ask_for_members(&self, member: &Addr) -> Option<Role> {
        let answer = self.pool.call(member, &GetMembers, CHECK_TIMEOUT).await;
        self.role_in(answer.map(|members| self.learn_members(&members)))
    }

    fn role_in(&self, answer: Result<(), CallError>) -> Option<Role> {
        match answer {
            Ok(()) => Some(Role::Leader),
            Err(CallError::Refused(Refusal::NotLeader { leader, members })) => {
                self.learn_members(&members);
                Some(leader.map_or(Role::Stray, |leader| Role::Follower { leader }))
            }
            Err(CallError::Refused(_)) => Some(Role::Stray),
            Err(CallError::Unreachable { .. } | CallError::Lost { .. }) => None,
        }
    }

    /// Pings a front while a call waits, on the connection that it has, and replaces it if it is silent while another member
    /// answers. A front answers pings by itself, so a leader that is slow or gone costs a client no handshake.
    ///
    /// One call pings on behalf of all, and the closing of the connection aborts the others too.
    pub async fn watch_front(&self, front: &Connection) -> Infallible {
        let watching = self.watching.lock().await;
        let mut interval = self.hedges.lock().delay(runtime::now()) / 2;
        while !front.is_closed() {
            let _ = runtime::timeout_unpaused(interval, pending::<()>()).await;
            interval = interval.max(PING_INTERVAL_MAX.min(2 * interval));
            let answered = front.answered();
            tokio::select! {
                biased;
                _ = Box::pin(front.call(&FindLeader, CHECK_TIMEOUT)) => {}
                (member, leader) = Box::pin(self.find_another_front(front)) => {
                    if front.answered() == answered {
                        runtime::cover("a client leaves a silent front");
                        front.close(&format!("it is silent, so the call was taken to {member}"));
                        self.front.lock().replace(front.addr(), member, leader);
                    }
                }
            }
        }
        drop(watching);
        pending().await
    }

    /// A front that answers a knock is only behind, as the others then probably are. If the fault is in this one connection, the
    /// call's own timeout closes that.
    async fn find_another_front(&self, front: &Connection) -> (Addr, Option<Addr>) {
        let mut patience = self.hedges.lock().delay(runtime::now()) / 2;
        loop {
            until_silent(front, patience * 3 / 8).await;
            runtime::cover("a client knocks at a silent front");
            if !matches!(
                runtime::timeout_unpaused(patience * 5 / 8, rpc::knock(front.addr())).await,
                Ok(Ok(()))
            ) {
                break;
            }
            runtime::cover("a client stays with a front that is only behind");
            patience = patience.max(CROWD_PATIENCE);
        }
        loop {
            let began = runtime::now();
            if let Some(member) = self.pick_hedge(front.addr()) {
                match self.hedge_at(&member).await {
                    Some(Role::Follower { leader }) => return (member, Some(leader)),
                    Some(Role::Leader) => return (member, None),
                    // Some calls need no leader, and nothing has been sent to the front.
                    Some(Role::Stray) if !front.is_established() => return (member, None),
                    Some(Role::Stray) | None => {}
                }
            }
            runtime::sleep_until(began + runtime::jitter(DISCOVERY_DELAY / 4)).await;
        }
    }

    /// The leader gets a handshake only once a follower has failed to answer one.
    fn pick_hedge(&self, front: &Addr) -> Option<Addr> {
        let may_open = self.hedges.lock().may_open(runtime::now());
        let leader = self.front.lock().last_leader().cloned();
        let members = self.members.lock();
        let is_allowed = |it: &Addr| it != front && (may_open || self.pool.has(it));
        let is_follower = |it: &Addr| is_allowed(it) && Some(it) != leader.as_ref();
        let has_asked = members.any(|it| is_follower(it) && self.pool.has(it)).is_some();
        members.any(|it| !has_asked && is_follower(it)).or_else(|| members.any(is_allowed))
    }

    async fn hedge_at(&self, member: &Addr) -> Option<Role> {
        let is_new = !self.pool.has(member);
        let connection = self.pool.get(member);
        if is_new {
            runtime::cover("a client connects to another member beside its front");
            self.hedges.lock().handle_opened(connection.clone(), runtime::now());
        }
        let answer = runtime::timeout_unpaused(DISCOVERY_DELAY / 2, connection.send(&FindLeader, &[])).await;
        if is_new && (answer.is_ok() || !connection.is_accepted()) {
            self.hedges.lock().handle_no_crowd();
        }
        self.role_in(answer.ok()?.map(drop))
    }

    /// Hangs up on the members that were asked beside a front which has now answered. They then skip what is left of the handshake.
    pub fn end_hedges(&self, front: &Addr) {
        let unanswered = self.hedges.lock().handle_answer();
        unanswered.iter().filter(|it| it.addr() != front).for_each(|it| self.pool.forget(it.addr()));
    }

    async fn ask_for_leader(&self, member: &Addr) -> Option<Result<Addr, CallError>> {
        let answer =
            runtime::timeout(DISCOVERY_DELAY / 2, self.pool.get(member).send(&FindLeader, &[])).await;
        Some(answer.ok()?.map(|(leader, _)| leader))
    }

    /// Asks the other members for a new leader, since one that is paused or cut off says nothing. The calls to it are
    /// aborted as soon as it has a successor, and no sooner, since it may only be slow.
    pub async fn discover_leader(&self, unresponsive: &Connection) -> Infallible {
        let discovering = self.discovering.lock().await;
        let any_other = || self.members.lock().any_but(unresponsive.addr());
        let mut asked = any_other();
        while let Some(member) = asked.filter(|_| !unresponsive.is_closed()) {
            let began = runtime::now();
            let answer = if self.may_call(&member) { self.ask_for_leader(&member).await } else { None };
            asked = match answer {
                // Only a member that names itself counts: another address might be an alias of the unresponsive one.
                Some(Ok(leader)) if leader == member => {
                    runtime::cover("a caller leaves a silent leader for its successor");
                    self.members.lock().advance_leader(unresponsive.addr(), Some(&leader));
                    unresponsive
                        .close(&format!("it is silent, so the call was taken to the leader, {leader}"));
                    break;
                }
                Some(Err(CallError::Refused(Refusal::NotLeader { leader: Some(leader), .. })))
                    if leader != *unresponsive.addr() =>
                {
                    runtime::sleep(RETRY_BACKOFF.delay(0)).await;
                    Some(leader)
                }
                // The member is in touch with it, so it is probably just behind, and every caller is asking this.
                Some(Err(CallError::Refused(Refusal::NotLeader { leader: Some(_), .. }))) => {
                    runtime::sleep_until(began + runtime::jitter(self.window.timeout() / 10)).await;
                    any_other()
                }
                // Some calls need no leader. Nothing has been sent, and each further member that is off would take longer.
                Some(Err(CallError::Refused(_))) if self.is_client && !unresponsive.is_accepted() => {
                    self.members.lock().advance_leader(unresponsive.addr(), Some(&member));
                    unresponsive.close("timed out");
                    break;
                }
                _ => {
                    runtime::sleep_until(began + runtime::jitter(DISCOVERY_DELAY / 4)).await;
                    any_other()
                }
            };
        }
        drop(discovering);
        pending().await
    }

    fn may_call(&self, member: &Addr) -> bool {
        self.pool.has(member) || !self.is_in_a_crowd()
    }

    /// Whether to wait for the handshakes that are under way, and begin no other. One slow member may be paused, but when
    /// two are slow, a crowd is probably connecting to all of them, and further handshakes would slow every one. Two may
    /// be paused all the same, so each further member is tried after a longer wait.
    pub fn is_in_a_crowd(&self) -> bool {
        let ages = self.pool.handshake_ages();
        let patience = CROWD_PATIENCE * ages.len().saturating_sub(1) as u32;
        self.is_client && ages.iter().any(|age| *age < patience)
    }
}

/// Returns once a connection has made no progress for `patience`. A process that is short of CPU is late with the connection's
/// task as it is with this timer, so a step that ends late counts for less.
async fn until_silent(connection: &Connection, patience: Duration) {
    let progress = || (connection.is_established(), connection.answered());
    let (step, mut silence, mut seen) = (patience / 4, Duration::ZERO, progress());
    while silence < patience {
        let due = runtime::now() + step;
        runtime::sleep_until(due).await;
        silence += if due.elapsed() < step / 2 { step } else { step / 4 };
        if std::mem::replace(&mut seen, progress()) != seen {
            silence = Duration::ZERO;
        }
    }
}
