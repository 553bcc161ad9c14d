//! Batches on their way to three disks, and the commit mark that follows them.

use std::collections::VecDeque;
use std::ops::Add;
use std::time::Duration;

use protocol::{ChunkIndex, ChunkSize, Offset, Summary};
use runtime::Instant;

use crate::prefix::Prefix;
use crate::replica::Batch;

/// A replica lags if it takes this many times as long as the slower of the other two, plus `LAG_FLOOR`.
const LAG_FACTOR: u32 = 8;
const LAG_FLOOR: Duration = Duration::from_millis(20);

/// Numbers each time that the primary asks all three replicas something, be it a batch or a bare
/// confirmation. One that all three answer shows that none was fenced when it began (S15).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Round(u64);

impl Add<u64> for Round {
    type Output = Self;

    fn add(self, count: u64) -> Self {
        Self(self.0 + count)
    }
}

#[derive(Debug)]
struct Flight {
    round: Round,
    index: ChunkIndex,
    summary: Summary,
    sent: Instant,
    /// How long each seat took to sync it.
    synced_in: [Option<Duration>; 3],
}

impl Flight {
    /// The seat that is far behind both others, if there is one.
    fn laggard(&self, now: Instant) -> Option<usize> {
        let mut seats = [0, 1, 2].map(|seat| (self.synced_in[seat].unwrap_or(now - self.sent), seat));
        seats.sort_unstable();
        let [_, (second, _), (slowest, seat)] = seats;
        (slowest > second * LAG_FACTOR + LAG_FLOOR).then_some(seat)
    }
}

#[derive(Debug)]
pub(super) struct Flights {
    flights: VecDeque<Flight>,
    pub committed: Prefix,
    pub last_begun: Round,
    pub last_confirmed: Round,
    /// How long batches have waited for a laggard, since the last that had none.
    lagged: Duration,
    /// How long batches have waited since the last commit.
    waited: Duration,
    /// How long the last batch took to commit.
    last_took: Duration,
}

impl Flights {
    pub fn new(chunk_size: ChunkSize, first: ChunkIndex) -> Self {
        Self {
            flights: VecDeque::new(),
            committed: Prefix::new(chunk_size, first),
            last_begun: Round::default(),
            last_confirmed: Round::default(),
            lagged: Duration::ZERO,
            waited: Duration::ZERO,
            last_took: Duration::ZERO,
        }
    }

    pub fn len(&self) -> usize {
        self.flights.len()
    }

    /// The offset up to which all three replicas have synced.
    pub fn commit(&self) -> Offset {
        self.committed.end()
    }

    /// How long batches are taking, by the last that was committed and the oldest that isn't.
    pub fn delay(&self, now: Instant) -> Duration {
        self.last_took.max(self.flights.front().map_or(Duration::ZERO, |oldest| now - oldest.sent))
    }

    pub fn begin_round(&mut self) -> Round {
        self.last_begun = self.last_begun + 1;
        self.last_begun
    }

    pub fn confirmed(&mut self, round: Round) {
        self.last_confirmed = self.last_confirmed.max(round);
    }

    pub fn launch(&mut self, batch: &Batch, now: Instant) -> Round {
        let round = self.begin_round();
        let &Batch { index, summary, .. } = batch;
        self.flights.push_back(Flight { round, index, summary, sent: now, synced_in: [None; 3] });
        round
    }

    /// A seat's sync has returned. The mark passes a batch only when all three have, and in order (S5).
    pub fn synced(&mut self, round: Round, seat: usize, now: Instant) {
        let flight =
            self.flights.iter_mut().find(|flight| flight.round == round).expect("a seat answers once");
        flight.synced_in[seat] = Some(now - flight.sent);
        while let Some(flight) =
            self.flights.pop_front_if(|flight| flight.synced_in.iter().all(Option::is_some))
        {
            self.committed.grow(flight.index, flight.summary);
            self.confirmed(flight.round);
            (self.waited, self.last_took) = (Duration::ZERO, now - flight.sent);
            if flight.laggard(now).is_none() {
                self.lagged = Duration::ZERO;
            }
        }
    }

    /// Counts one tick of waiting, and names a seat to suspect if there has been too much. Counting ticks
    /// rather than time keeps a primary from blaming others for a pause of its own.
    pub fn tick(
        &mut self,
        tick: Duration,
        slow_time: Duration,
        stuck_time: Duration,
        now: Instant,
    ) -> Option<usize> {
        let oldest = self.flights.front()?;
        let laggard = oldest.laggard(now).filter(|&seat| oldest.synced_in[seat].is_none());
        self.waited += tick;
        self.lagged += laggard.map_or(Duration::ZERO, |_| tick);
        if (laggard.is_none() || self.lagged < slow_time) && self.waited < stuck_time {
            return None;
        }
        (self.lagged, self.waited) = (Duration::ZERO, Duration::ZERO);
        oldest.synced_in.iter().position(Option::is_none)
    }
}
