//! The cluster's time of day, by which frames are stamped and tokens expire (T10).
//!
//! It follows the machines' clocks, but never goes back over a *settled* time: one that a reader has been answered for, or that
//! most clocks have shown. While the clocks are behind that, nobody can tell whether they are wrong now or were wrong before.
//! So the time runs on without them, and no time is resolved.

use std::time::{Duration, SystemTime};

use humantime::format_rfc3339_seconds;
use protocol::Refusal;
use runtime::Instant;

use super::clock_votes::{ClockVotes, Reading, VOTE_INTERVALS};
use crate::catalog::ServerNumber;

/// The time stands still for clocks that are no further behind than this.
const STANDSTILL_MAX: Duration = Duration::from_secs(10);

/// When most clocks step forward together, they settle nothing for this long, so that the step can be undone.
const PROBATION: Duration = Duration::from_secs(600);

/// How far an operator's clock may be from those that the operator vouches for.
const OPERATOR_TOLERANCE: Duration = Duration::from_secs(60);

pub fn time_in_doubt() -> Refusal {
    Refusal::NotYet(
        "too few machines' clocks bear out the leader's time of day; if that lasts, start the chunkservers that are down, \
         `tallyfs server forget` those that are destroyed, and put any wrong clocks right"
            .to_owned(),
    )
}

pub struct TimeOfDayClock {
    last: Reading,
    pub votes: ClockVotes,
    settled: SystemTime,
    /// From when a majority's time counts as settled. It is `None` until this leader has had a majority.
    settles_from: Option<Instant>,
    /// Since when the time has run on without the clocks.
    ahead_since: Option<Instant>,
    /// Votes that were held up, as by a pause of the leader, can make the clocks seem behind for less than this.
    patience: Duration,
    /// The time has gone back, and that has yet to be logged.
    pub has_gone_back: bool,
}

impl TimeOfDayClock {
    pub fn resume(logged: Reading, settled: SystemTime, interval: Duration) -> Self {
        Self {
            last: logged,
            votes: ClockVotes::new(interval, Reading { wall: settled, ..logged }),
            settled,
            settles_from: None,
            ahead_since: None,
            patience: (VOTE_INTERVALS + 1) * interval,
            has_gone_back: false,
        }
    }

    pub fn read(&mut self, own: Reading) -> SystemTime {
        let now = own.now;
        let shown = self.votes.shown(own);
        if self.last.wall <= shown + STANDSTILL_MAX {
            self.follow(shown, now);
            return self.last.wall;
        }
        let has_lasted = now - *self.ahead_since.get_or_insert(now) >= self.patience;
        let is_harmless = self.votes.majority(now).is_some() && self.settled <= shown;
        if has_lasted && is_harmless {
            self.go_back(shown, now);
        } else {
            self.last = Reading { now, wall: self.last.at(now) };
        }
        self.last.wall
    }

    fn follow(&mut self, shown: SystemTime, now: Instant) {
        if self.settles_from.is_some() && self.last.at(now) + STANDSTILL_MAX < shown {
            self.settles_from = Some(now + PROBATION);
        }
        self.ahead_since = None;
        self.last = Reading { now, wall: self.last.wall.max(shown) };
        if let Some(agreed) = self.votes.majority(now)
            && *self.settles_from.get_or_insert(now) <= now
        {
            self.settled = self.settled.max(agreed.min(shown));
        }
    }

    fn go_back(&mut self, wall: SystemTime, now: Instant) {
        self.last = Reading { now, wall };
        self.votes.vouch_for(self.last);
        self.settled = self.settled.min(wall);
        self.ahead_since = None;
        self.has_gone_back = true;
    }

    /// Takes a server's clock, and gives the time by which it is to stamp frames, if that is known. A frame
    /// with no stamp goes by the next one, whereas an early stamp would hide it from readers.
    pub fn handle_vote(
        &mut self,
        server: ServerNumber,
        vote: SystemTime,
        own: Reading,
    ) -> Option<SystemTime> {
        self.votes.handle_vote(server, vote, own);
        let time = self.read(own);
        let given = match (self.votes.doubt(self.last), self.votes.majority(own.now)) {
            // The time has yet to go back to the majority's, and no stamp need wait for that.
            (Some(reached), Some(_)) => reached,
            // Meanwhile primaries go on by their own estimates.
            (Some(_), None) if !self.votes.is_borne_out(self.last) => return None,
            _ => time,
        };
        (!self.votes.may_yet_side_with(server, self.last)).then_some(given)
    }

    pub fn settled(&self) -> SystemTime {
        self.settled
    }

    /// The time, and how far it may go back if only a fast clock may have reached it.
    pub fn read_with_doubt(&mut self, own: Reading) -> (SystemTime, Option<SystemTime>) {
        let time = self.read(own);
        (time, self.votes.doubt(self.last))
    }

    /// The time, for a reader who needs everything up to `needed` to be settled. That is done if it has passed.
    pub fn settle(&mut self, needed: SystemTime, own: Reading) -> Result<SystemTime, Refusal> {
        let (time, doubt) = self.read_with_doubt(own);
        let Some(since) = self.ahead_since else {
            if doubt.is_some() && self.settled < needed {
                return Err(time_in_doubt());
            }
            if needed <= time {
                self.settled = self.settled.max(needed);
            }
            return Ok(time);
        };
        let has_majority = self.votes.majority(own.now).is_some();
        let text = format!(
            "reads by time have stopped, since the cluster's time is {}, but {} {}; put the clocks right, or if \
             they are right, run `tallyfs repair set-time-back`",
            format_rfc3339_seconds(time),
            if has_majority { "most machines' clocks show" } else { "the leader's clock shows" },
            format_rfc3339_seconds(self.votes.shown(own).max(SystemTime::UNIX_EPOCH)),
        );
        let is_lasting = own.now - since >= 2 * self.patience;
        Err(if is_lasting { Refusal::Invalid(text) } else { Refusal::Unavailable(text) })
    }

    /// Goes back to the clocks, whatever is settled, on the word of an operator whose own clock shows `vouched`.
    pub fn set_back(&mut self, vouched: SystemTime, own: Reading) -> Result<(), Refusal> {
        if self.step_back_to(vouched, own)?.is_some() {
            let shown = self.votes.shown(own);
            self.go_back(shown, own.now);
        }
        Ok(())
    }

    /// How far [`set_back`](Self::set_back) would go back, if at all.
    pub fn step_back_to(&mut self, vouched: SystemTime, own: Reading) -> Result<Option<Duration>, Refusal> {
        let time = self.read(own);
        let shown = self.votes.shown(own);
        let apart = shown.duration_since(vouched).unwrap_or_else(|it| it.duration());
        if apart > OPERATOR_TOLERANCE {
            return Err(Refusal::Invalid(format!(
                "this machine's clock and the cluster's machines' are {} s apart; put the wrong ones right first",
                apart.as_secs()
            )));
        }
        Ok(self.ahead_since.map(|_| time.duration_since(shown).unwrap_or_default()))
    }
}
