//! Whether other nodes can move data to each server, which its heartbeats don't show: they are small, and it sends them on
//! a connection that it opened itself.
//!
//! A server that no peer can reach counts as down. Its leases still run out only by its heartbeats (S3).

use std::time::Duration;

use runtime::Instant;

use super::{ServerRegistry, ServerState};
use crate::catalog::ServerNumber;

/// How often a server is checked while nothing speaks against it.
const ROUTINE_INTERVAL: Duration = Duration::from_secs(10);
/// How often any other server is checked.
const URGENT_INTERVAL: Duration = Duration::from_secs(1);
/// How often [`ServerRegistry::begin_reach_checks`] is to be called.
pub const REACH_TICK_INTERVAL: Duration = Duration::from_millis(500);
/// The most checks of each kind that one tick begins, since each costs the leader new connections. A larger cluster's other
/// servers are screened.
pub const CHECKS_PER_TICK: usize = 10;
/// A server's checks must have failed for this long, which takes at least two, before that has any effect.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(3);

/// What one check of a server found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReachOutcome {
    Reached,
    /// No node that was asked reached the server, and this many said that they had tried.
    Failed {
        witnesses: usize,
        cause: String,
    },
    /// The one peer that screened the server didn't reach it.
    Doubted,
    /// The peer that was to screen it didn't answer.
    NoVerdict,
}

#[derive(Default)]
pub struct Reach {
    checked_at: Option<Instant>,
    is_being_checked: bool,
    /// A lease has failed with the server, or a client has reported it, since the last check began.
    is_doubted: bool,
    /// When the first of the latest failures in a row was known.
    failing_since: Option<Instant>,
    pub trouble: Option<ReachTrouble>,
}

pub struct ReachTrouble {
    pub cause: String,
    /// Several nodes have found it. One alone may be at fault itself, so its word only raises an alarm.
    pub is_confirmed: bool,
}

impl ServerState {
    pub fn is_unreachable(&self) -> bool {
        self.reach.trouble.as_ref().is_some_and(|trouble| trouble.is_confirmed)
    }

    /// How long the server has been silent or out of reach. What earlier leaders counted is included until the server has
    /// passed a check, so that an election doesn't lengthen its grace period.
    pub fn downtime(&self, now: Instant) -> Duration {
        let out_of_reach = match self.reach.failing_since.filter(|_| self.is_unreachable()) {
            Some(_) if !self.inherited_silence.is_zero() => self.inherited_silence + (now - self.known_since),
            Some(since) => now - since,
            None => Duration::ZERO,
        };
        self.silence(now).max(out_of_reach)
    }

    fn needs_urgent_check(&self) -> bool {
        let Reach { checked_at, is_doubted, failing_since, .. } = self.reach;
        checked_at.is_none() || is_doubted || failing_since.is_some()
    }
}

impl ServerRegistry {
    /// Has the server checked soon.
    pub fn doubt_reach(&mut self, number: ServerNumber) {
        if let Some(state) = self.states.get_mut(&number) {
            state.reach.is_doubted = true;
        }
    }

    /// The servers to check now. Each check must end in a call of [`finish_reach_check`](Self::finish_reach_check).
    pub fn begin_reach_checks(&mut self, now: Instant) -> Vec<ServerNumber> {
        let mut begun = Vec::new();
        for (is_urgent, interval) in [(true, URGENT_INTERVAL), (false, ROUTINE_INTERVAL)] {
            let is_due = |state: &ServerState| {
                state.is_running()
                    && !state.reach.is_being_checked
                    && state.needs_urgent_check() == is_urgent
                    && now >= state.reach.checked_at.unwrap_or(state.known_since) + interval
            };
            let mut due: Vec<_> = self.states.iter_mut().filter(|(_, state)| is_due(state)).collect();
            due.sort_by_key(|(_, it)| {
                let is_suspect =
                    it.reach.is_doubted || (it.reach.failing_since.is_some() && it.reach.trouble.is_none());
                (!is_suspect, it.reach.checked_at, it.inherited_silence.is_zero())
            });
            for (number, state) in due.into_iter().take(CHECKS_PER_TICK) {
                state.reach.is_being_checked = true;
                state.reach.is_doubted = false;
                begun.push(*number);
            }
        }
        begun
    }

    /// The further servers that must be tried now, if each is to be tried in every interval. One peer screens many of them, on one
    /// connection from the leader, and only those that it misses are checked. Each screening ends as a check does.
    pub fn begin_reach_screenings(&mut self, now: Instant) -> Vec<ServerNumber> {
        let ticks = ROUTINE_INTERVAL.div_duration_f64(REACH_TICK_INTERVAL) as usize;
        let count = self.states.keys().count().div_ceil(ticks);
        let is_behind = self.lateness_allowance(now) >= self.config.heartbeat_interval;
        if count <= CHECKS_PER_TICK || is_behind {
            return Vec::new();
        }
        let tried_at = |state: &ServerState| state.reach.checked_at.unwrap_or(state.known_since);
        let is_due = |state: &ServerState| {
            let Reach { is_being_checked, is_doubted, failing_since, .. } = state.reach;
            let is_sound = state.is_running() && !is_doubted && failing_since.is_none();
            is_sound && !is_being_checked && now >= tried_at(state) + ROUTINE_INTERVAL
        };
        let mut due: Vec<_> = self.states.iter_mut().filter(|(_, state)| is_due(state)).collect();
        due.sort_by_key(|(_, state)| tried_at(state));
        due.truncate(count);
        due.iter_mut().for_each(|(_, state)| state.reach.is_being_checked = true);
        due.into_iter().map(|(number, _)| *number).collect()
    }

    /// Takes the outcome of a check that `began` then.
    pub fn finish_reach_check(
        &mut self,
        number: ServerNumber,
        began: Instant,
        outcome: ReachOutcome,
        now: Instant,
    ) {
        let Some(state) = self.states.get_mut(&number).filter(|state| state.known_since <= began) else {
            return;
        };
        let (was_unreachable, is_running) = (state.is_unreachable(), state.is_running());
        state.reach.is_being_checked = false;
        if outcome != ReachOutcome::NoVerdict {
            state.reach.checked_at = Some(began);
        }
        match outcome {
            ReachOutcome::NoVerdict => {}
            ReachOutcome::Doubted => state.reach.is_doubted = true,
            ReachOutcome::Reached => {
                state.reach.failing_since = None;
                state.reach.trouble = None;
                state.inherited_silence = Duration::ZERO;
            }
            ReachOutcome::Failed { witnesses, cause } => {
                let since = *state.reach.failing_since.get_or_insert(now);
                // A server that has stopped fails its checks too, and is left to the timeout for heartbeats.
                if is_running && now >= since + FAILURE_TIMEOUT && state.last_heard > Some(since) {
                    state.reach.trouble =
                        Some(ReachTrouble { cause, is_confirmed: was_unreachable || witnesses > 1 });
                }
            }
        }
        let server = &state.server.addr;
        match (was_unreachable, &state.reach.trouble) {
            (false, Some(ReachTrouble { cause, is_confirmed: true })) => {
                runtime::cover("a server sends heartbeats, but no peer can reach it");
                tracing::warn!(%server, cause, "a server sends heartbeats, but no peer can move data to it");
            }
            (true, None) => tracing::info!(%server, "a server can be reached again"),
            _ => {}
        }
        self.update_eligibility(number, now);
    }
}

impl Reach {
    /// Failures during a server's absence say nothing of the network, unless it was already out of reach.
    pub(super) fn handle_return(&mut self) {
        self.failing_since.take_if(|_| self.trouble.is_none());
    }
}
