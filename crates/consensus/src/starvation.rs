//! Transferring leadership from a member that can't keep up to one that can get clearly more CPU.
//!
//! Lateness alone would be the wrong sign: a flood of requests causes it too, and idle followers always look well.
//! So it only prompts a comparison, in which each member computes flat out and reports the CPU time that its process
//! got. Load can't lower that, so no client can cause an election among equal members, or move the lead back.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::time::Duration;

use protocol::{Addr, Refusal};
use runtime::Instant;

use crate::leadership::Term;
use crate::member::Member;
use crate::messages::{CpuShare, MeasureCpu};
use crate::{Config, StateMachine};

/// The leader is behind if a quarter of its probes in this time are late.
const WATCH_TIME: Duration = Duration::from_millis(1500);
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// A probe is a timer, and then this many waits behind the tasks that are ready, as a request has.
const PROBE_YIELDS: usize = 2;
const PROBE_LATENESS_MAX: Duration = Duration::from_millis(10);

/// It spans four of the 100 ms periods in which CPU quotas are enforced, so an idle member gains at most a quarter by
/// beginning with a whole quota.
const MEASUREMENT_TIME: Duration = Duration::from_millis(400);
/// A leader's work is seldom spread over more cores than this.
const MEASURED_CORES: usize = 4;
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// A successor must win this many comparisons in a row, since a shared machine can favour either side for a moment.
const COMPARISONS: usize = 2;
/// Measuring costs CPU time, so a leader that has found no successor waits this long, unless its situation changes.
const SEARCH_INTERVAL: Duration = Duration::from_secs(20);

/// For this long after it was last behind as leader, a member lets the others stand first.
const HOLD_BACK_TIME: Duration = Duration::from_secs(60);
/// It does stand after this many election timeouts without a leader, since no other member may be able to win.
const HOLD_BACK_ELECTION_TIMEOUTS: u32 = 5;

impl CpuShare {
    fn of_cores(cores: f64) -> Self {
        Self((cores.min(MEASURED_CORES as f64) * 1000.0) as u32)
    }

    fn is_clearly_more_than(self, other: Self) -> bool {
        self.0 > other.0.saturating_add(other.0 / 2)
    }
}

/// Keeps a member that was behind when its term ended, however that ended, from winning the next election.
#[derive(Default)]
pub struct Candidacy {
    behind_at: Option<Instant>,
    had_leader_at: Option<Instant>,
}

impl Candidacy {
    pub fn note_leader(&mut self, now: Instant) {
        self.had_leader_at = Some(now);
    }

    pub fn is_held_back(&self, config: &Config, now: Instant) -> bool {
        let delay = HOLD_BACK_ELECTION_TIMEOUTS * config.election_timeout_max;
        self.behind_at.is_some_and(|at| now < at + HOLD_BACK_TIME)
            && self.had_leader_at.is_some_and(|at| now < at + delay)
    }
}

impl<M: StateMachine> Member<M> {
    pub async fn step_down_if_starved(&self, term: &Term<M>) -> Infallible {
        let mut last_search: Option<(Instant, CpuShare)> = None;
        loop {
            let Watch { is_behind, used } = watch_lateness().await;
            self.peers.candidacy.lock().behind_at = is_behind.then(runtime::now);
            // A leader that has caught up since the last search, or that now gets less than it did, has a new problem.
            last_search.take_if(|(ended, used_then)| {
                !is_behind || used_then.is_clearly_more_than(used) || ended.elapsed() > SEARCH_INTERVAL
            });
            if is_behind && last_search.is_none() {
                self.step_down_for_more_cpu(term, used).await;
                last_search = Some((runtime::now(), used));
            }
        }
    }

    /// `own` is the most that this process has been seen to get. The followers are measured one at a time, so that the
    /// quorum isn't slowed, and so that those on one machine don't compete.
    async fn step_down_for_more_cpu(&self, term: &Term<M>, mut own: CpuShare) {
        for successor in self.possible_successors(term) {
            runtime::cover("a leader compares its share of CPU with the others'");
            if self.gets_more_cpu(&successor, &mut own).await {
                runtime::cover("a starved leader transfers leadership");
                tracing::warn!(%successor, "this coordinator is starved of CPU, so it is transferring leadership");
                // A starved leader reads replies late, so none of its followers need seem to be answering heartbeats.
                self.step_down_for(&successor).await;
            }
        }
    }

    /// The other voters, beginning with those that are up to date and have answered last.
    fn possible_successors(&self, term: &Term<M>) -> Vec<Addr> {
        let Some(mut membership) = self.peers.log.membership().map(|logged| logged.membership) else {
            return Vec::new();
        };
        let mut voters =
            Vec::from_iter(self.followers(term).into_iter().filter(|(id, _)| membership.is_voter(*id)));
        voters.sort_by_key(|(_, follower)| Reverse((follower.matched, follower.answered)));
        voters.iter().filter_map(|(id, _)| membership.members.remove(id)).collect()
    }

    async fn gets_more_cpu(&self, other: &Addr, own: &mut CpuShare) -> bool {
        let ask = || self.status_client.pool.call(other, &MeasureCpu, MEASUREMENT_TIMEOUT);
        // A leader that already uses as much as the other can get needn't spend any on measuring.
        if !ask().await.is_ok_and(|theirs| theirs.is_clearly_more_than(*own)) {
            return false;
        }
        for _ in 0..COMPARISONS {
            let (Ok(theirs), Ok(ours)) = futures::join!(ask(), measure_cpu()) else { return false };
            *own = ours.max(*own);
            if !theirs.is_clearly_more_than(*own) {
                return false;
            }
        }
        true
    }
}

struct Watch {
    is_behind: bool,
    used: CpuShare,
}

async fn watch_lateness() -> Watch {
    let (began, used_before) = (runtime::now(), runtime::cpu_time());
    let (mut count, mut late_count) = (0, 0);
    while began.elapsed() < WATCH_TIME {
        let due = runtime::now() + runtime::jitter(PROBE_INTERVAL);
        runtime::sleep_until(due).await;
        for _ in 0..PROBE_YIELDS {
            runtime::yield_now().await;
        }
        count += 1;
        late_count += u32::from(due.elapsed() > PROBE_LATENESS_MAX);
    }
    let used = CpuShare::of_cores((runtime::cpu_time() - used_before).div_duration_f64(began.elapsed()));
    Watch { is_behind: 4 * late_count >= count, used }
}

pub async fn measure_cpu() -> Result<CpuShare, Refusal> {
    let cores = runtime::burn_cpu(MEASURED_CORES, MEASUREMENT_TIME).await;
    cores.map(CpuShare::of_cores).ok_or_else(|| Refusal::Unavailable("it can't start a thread".to_owned()))
}

#[test]
fn a_member_that_was_behind_stands_once_the_others_have_had_their_chance() {
    let at = |seconds| Instant::BOOT + Duration::from_secs(seconds);
    let is_held_back = |had_leader, now| {
        let candidacy = Candidacy { behind_at: Some(at(0)), had_leader_at: Some(at(had_leader)) };
        candidacy.is_held_back(&Config::default(), at(now))
    };
    assert!(is_held_back(30, 32));
    assert!(!is_held_back(30, 33));
    assert!(!is_held_back(60, 61));
}
