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
    began: Instant,
    /// When there was last a sign that the leader's clock is fast, with no majority to say.
    doubted: Option<Instant>,
}

impl ClockVotes {
    pub fn new(interval: Duration, now: Instant) -> Self {
        Self {
            interval,
            votes: BTreeMap::new(),
            servers: 0,
            counted: now,
            has_majority: false,
            agreed: None,
            began: now,
            doubted: None,
        }
    }

    /// Doubts a new leader's clock if it is ahead of both the log and `known`, an earlier reading of the cluster's time.
    /// The log alone is no sign, since it is as old as any outage.
    pub fn check_own_clock(&mut self, own: Reading, logged: SystemTime, known: Reading) {
        let drift_max = (own.now - known.now) / 10;
        if logged.max(known.at(own.now) + drift_max) + LEAD_MAX < own.wall {
            self.doubted = Some(own.now);
        }
    }

    pub fn was_doubted_within(&self, span: Duration, now: Instant) -> bool {
        self.doubted.is_some_and(|then| now - then < span)
    }

    pub fn handle_vote(&mut self, server: ServerNumber, wall: SystemTime, own: Reading) {
        let earlier = self.votes.get(&server).map(|vote| vote.first_heard);
        let reading = Reading { wall, ..own };
        self.votes.insert(server, Vote { first_heard: earlier.unwrap_or(own.now), reading });
        if earlier.is_none() && !self.has_majority {
            // A later vote may have been held up by a pause of the leader.
            if own.now - self.began < LEAD_MAX / 2 && wall + LEAD_MAX < own.wall {
                self.doubted = Some(own.now);
            }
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

    fn count(&mut self, own: Reading) {
        let is_fresh = |then: Instant| own.now - then < VOTE_INTERVALS * self.interval;
        let readings = self.votes.values().map(|vote| vote.reading).filter(|it| is_fresh(it.now));
        let mut times = Vec::from_iter(readings.chain([own]).map(|it| it.at(own.now)));
        let middle = times.len() / 2;
        let median = *times.select_nth_unstable(middle).1;
        times.retain(|time| median <= *time + TOLERANCE && *time <= median + TOLERANCE);

        self.has_majority = times.len() >= MAJORITY_MIN.max(self.servers.div_ceil(2) + 1);
        if self.has_majority {
            self.agreed = Some(Reading { wall: median, ..own });
        } else if !is_fresh(self.counted) || self.correction(own).is_none() {
            if self.correction(own).is_some_and(|agreed| agreed < own.wall) {
                self.doubted = Some(own.now);
            }
            self.agreed = None;
        }
        self.counted = own.now;
    }
}
