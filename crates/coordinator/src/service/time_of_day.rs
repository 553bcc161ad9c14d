//! The cluster's time of day, by which frames are stamped and file tokens expire (T10).
//!
//! It follows the leader's clock forward. If that clock falls behind it, either of the two may be the wrong one, and going back
//! would move records between windows that have been read. So it goes back only if most chunkservers' clocks agree.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use protocol::Incarnation;
use runtime::Instant;

/// The time stands still for a clock that is no further behind than this, and otherwise runs on without it.
const STANDSTILL_MAX: Duration = Duration::from_secs(10);

/// The leader's two clocks at one moment.
#[derive(Clone, Copy)]
pub struct Reading {
    pub now: Instant,
    pub wall: SystemTime,
}

pub struct TimeOfDayClock {
    last: (Instant, SystemTime),
    /// Whether chunkservers report their clocks. Below level 2 they don't, and the leader's clock is believed.
    has_voters: bool,
    /// While the time runs on without the leader's clock, when the first vote came, and what each server's clock showed then.
    votes: Option<(Instant, BTreeMap<Incarnation, SystemTime>)>,
    /// The time has gone back, and the file tokens from before that have yet to be ended.
    pub has_gone_back: bool,
}

impl TimeOfDayClock {
    pub fn resume(logged: SystemTime, now: Instant, has_voters: bool) -> Self {
        Self { last: (now, logged), has_voters, votes: None, has_gone_back: false }
    }

    pub fn read(&mut self, reading @ Reading { now, wall }: Reading) -> SystemTime {
        let (then, last) = self.last;
        if last <= wall + STANDSTILL_MAX {
            self.votes = None;
            self.last = (now, last.max(wall));
        } else if self.has_voters {
            self.last = (now, last + (now - then));
        } else {
            self.go_back(reading);
        }
        self.last.1
    }

    /// Takes a chunkserver's clock. The votes are counted once they have been coming in for `poll_time`.
    pub fn handle_vote(
        &mut self,
        (server, vote): (Incarnation, SystemTime),
        reading: Reading,
        poll_time: Duration,
    ) {
        self.has_voters = true;
        let time = self.read(reading);
        let Some(lead) = time.duration_since(reading.wall).ok().filter(|lead| *lead > STANDSTILL_MAX) else {
            return;
        };
        let (began, votes) = self.votes.get_or_insert((reading.now, BTreeMap::new()));
        let elapsed = reading.now - *began;
        votes.insert(server, vote - elapsed);
        if elapsed < poll_time {
            return;
        }
        let mut times = Vec::from_iter(votes.values().copied());
        times.sort_unstable();
        let median = times[times.len() / 2] + elapsed;
        self.votes = None;
        if median < reading.wall + lead / 2 {
            self.go_back(reading);
        } else {
            tracing::warn!(behind = ?lead, "this coordinator's clock is behind the chunkservers'; put it right");
            // The time that passed without a leader is in no entry of the log.
            self.last.1 = time.max(median);
        }
    }

    fn go_back(&mut self, Reading { now, wall }: Reading) {
        self.last = (now, wall);
        self.has_gone_back = true;
    }
}
