//! What time of day the leader's and the chunkservers' clocks show between them (T10).

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use runtime::Instant;

use crate::catalog::ServerNumber;

/// Clocks agree if they are this close to the median.
const TOLERANCE: Duration = Duration::from_secs(2);

/// A vote that is delayed seems slow, so the leader's clock may be this far ahead of the majority.
const LEAD_MAX: Duration = Duration::from_secs(10);

/// The first machine of a new cluster is no majority.
const MAJORITY_MIN: usize = 3;

/// A vote counts for this many heartbeat intervals.
pub const VOTE_INTERVALS: u32 = 3;

/// One machine's wall clock, at a moment of the leader's monotonic clock.
#[derive(Clone, Copy)]
pub struct Reading {
    pub now: Instant,
    pub wall: SystemTime,
}

impl Reading {
    pub fn at(self, now: Instant) -> SystemTime {
        self.wall + (now - self.now)
    }
}

struct Vote {
    first_heard: Instant,
    reading: Reading,
}

pub struct ClockVotes {
    interval: Duration,
    votes: BTreeMap<ServerNumber, Vote>,
    /// How many servers may vote beside the leader, including those that are silent.
    pub servers: usize,
    counted: Instant,
    has_majority: bool,
    /// The last majority's time. A leader that it has outvoted goes by it even once the majority is silent.
    agreed: Option<Reading>,
    /// From when the machines that are heard may outvote a slow leader. It is `None` once there has been a majority.
    minority_counts_from: Option<Instant>,
    /// The latest time that is known to have come: one that was settled, or that most machines' clocks have reached.
    reached: Reading,
}

impl ClockVotes {
    pub fn new(interval: Duration, settled: Reading) -> Self {
        Self {
            interval,
            votes: BTreeMap::new(),
            servers: 0,
            counted: settled.now,
            has_majority: false,
            agreed: None,
            minority_counts_from: Some(settled.now + (VOTE_INTERVALS - 1) * interval),
            reached: settled,
        }
    }

    /// If `time` may only be that of a fast clock, the latest time that is known to have come.
    pub fn doubt(&self, time: Reading) -> Option<SystemTime> {
        Some(self.reached.at(time.now)).filter(|reached| *reached + LEAD_MAX < time.wall)
    }

    /// Whether two servers' clocks have reached `time`. One could be on the leader's own machine.
    pub fn is_borne_out(&self, time: Reading) -> bool {
        let mut reached =
            self.votes.values().filter(|vote| time.wall <= vote.reading.at(time.now) + LEAD_MAX);
        reached.nth(1).is_some()
    }

    /// Takes `time` to be right, whatever the clocks have shown.
    pub fn vouch_for(&mut self, time: Reading) {
        self.reached = time;
    }

    fn note_reached(&mut self, time: Reading) {
        if self.reached.at(time.now) < time.wall {
            self.reached = time;
        }
    }

    pub fn handle_vote(&mut self, server: ServerNumber, wall: SystemTime, own: Reading) {
        let earlier = self.votes.get(&server).map(|vote| vote.first_heard);
        let reading = Reading { wall, ..own };
        self.votes.insert(server, Vote { first_heard: earlier.unwrap_or(own.now), reading });
        if earlier.is_none() && !self.has_majority {
            self.count(own);
        }
    }

    /// The leader's clock, unless a majority has outvoted it.
    pub fn shown(&mut self, own: Reading) -> SystemTime {
        if own.now - self.counted >= self.interval / 4 {
            self.count(own);
        }
        self.correction(own).unwrap_or(own.wall)
    }

    pub fn majority(&self, now: Instant) -> Option<SystemTime> {
        self.agreed.filter(|_| self.has_majority).map(|agreed| agreed.at(now))
    }

    /// Whether a server's clock is ahead of `time`, and the votes that may prove it right have had no time to come in.
    pub fn may_yet_side_with(&self, server: ServerNumber, time: Reading) -> bool {
        let is_new = |vote: &&Vote| time.now - vote.first_heard < VOTE_INTERVALS * self.interval;
        let is_ahead = |vote: &Vote| time.wall + TOLERANCE < vote.reading.at(time.now);
        !self.has_majority && self.votes.get(&server).filter(is_new).is_some_and(is_ahead)
    }

    fn correction(&self, own: Reading) -> Option<SystemTime> {
        let agreed = self.agreed?.at(own.now);
        (own.wall + TOLERANCE < agreed || agreed + LEAD_MAX < own.wall).then_some(agreed)
    }

    pub fn count(&mut self, own: Reading) {
        let lifetime = VOTE_INTERVALS * self.interval;
        let is_fresh = |then: Instant| own.now - then < lifetime;
        let readings = self.votes.values().map(|vote| vote.reading).filter(|it| is_fresh(it.now));
        let mut times = Vec::from_iter(readings.chain([own]).map(|it| it.at(own.now)));
        let heard = times.len();
        let most = heard.max(self.servers + 1) / 2 + 1;
        if let Some(slower) = heard.checked_sub(most) {
            self.note_reached(Reading { wall: *times.select_nth_unstable(slower).1, ..own });
        }
        let median = Reading { wall: *times.select_nth_unstable(heard / 2).1, ..own };
        times.retain(|time| median.wall <= *time + TOLERANCE && *time <= median.wall + TOLERANCE);

        self.has_majority = times.len() >= MAJORITY_MIN.max(most);
        // Appends can't wait for a majority, and a slow leader would make their records seem older than they are.
        let is_slow = self.minority_counts_from.is_some_and(|from| from <= own.now)
            && times.len() >= MAJORITY_MIN.max(heard / 2 + 1)
            && own.wall + TOLERANCE < median.wall;
        if self.has_majority {
            self.minority_counts_from = None;
            self.note_reached(median);
        }
        if self.has_majority || is_slow {
            self.agreed = Some(median);
        } else if !is_fresh(self.counted) || self.correction(own).is_none() {
            self.agreed = None;
        }
        self.counted = own.now;
    }
}
