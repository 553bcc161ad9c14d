//! Batches on their way to three disks, and the commit mark that follows them.

use std::collections::VecDeque;
use std::ops::Add;
use std::time::Duration;

use protocol::{ChunkDigest, ChunkIndex, ChunkSize, Offset};
use runtime::Instant;

use crate::Config;
use crate::peak::Peak;
use crate::prefix::LeasePrefix;
use crate::replica::Batch;

/// A replica lags if it takes this many times as long as the slower of the other two, plus `LAG_FLOOR`.
const LAG_FACTOR: u32 = 8;
const LAG_FLOOR: Duration = Duration::from_millis(20);

/// Numbers the primary's requests to all three replicas, whether batches or bare confirmations. A round that all three
/// answer shows that none was fenced when it began, as Raft's ReadIndex does (S15).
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
    digest: ChunkDigest,
    sent: Instant,
    /// How long each replica took to sync it.
    synced_in: [Option<Duration>; 3],
}

impl Flight {
    /// How long each replica took, or has taken so far, quickest first.
    fn ranking(&self, now: Instant) -> [(Duration, usize); 3] {
        let mut replicas = [0, 1, 2].map(|slot| (self.synced_in[slot].unwrap_or(now - self.sent), slot));
        replicas.sort_unstable();
        replicas
    }

    /// The replica that is far behind both others, and more than `excused`, if there is one.
    fn laggard(&self, excused: Duration, now: Instant) -> Option<usize> {
        let [_, (second, _), (slowest, slot)] = self.ranking(now);
        (slowest > second * LAG_FACTOR + LAG_FLOOR + excused).then_some(slot)
    }
}

#[derive(Debug)]
pub(super) struct Flights {
    flights: VecDeque<Flight>,
    pub committed: LeasePrefix,
    pub last_begun: Round,
    pub last_confirmed: Round,
    /// How long batches have waited for a laggard, since the last that had none.
    lagged: Duration,
    /// How much lag is put down to overload, as of the last tick.
    excused: Duration,
    /// How long batches have waited since the last commit.
    waited: Duration,
}

impl Flights {
    pub fn new(chunk_size: ChunkSize, first: ChunkIndex) -> Self {
        Self {
            flights: VecDeque::new(),
            committed: LeasePrefix::new(chunk_size, first),
            last_begun: Round::default(),
            last_confirmed: Round::default(),
            lagged: Duration::ZERO,
            excused: Duration::ZERO,
            waited: Duration::ZERO,
        }
    }

    pub fn len(&self) -> usize {
        self.flights.len()
    }

    /// The offset up to which all three replicas have synced.
    pub fn commit(&self) -> Offset {
        self.committed.end()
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
        let &Batch { index, digest, .. } = batch;
        self.flights.push_back(Flight { round, index, digest, sent: now, synced_in: [None; 3] });
        round
    }

    /// When the oldest batch that this replica has yet to sync was sent.
    pub fn oldest_unsynced(&self, slot: usize) -> Option<Instant> {
        self.flights.iter().find(|flight| flight.synced_in[slot].is_none()).map(|flight| flight.sent)
    }

    /// A replica's sync has returned. The mark passes a batch only when all three have, and in order (S5). Returns when
    /// the batch was sent.
    pub fn synced(&mut self, round: Round, slot: usize, now: Instant) -> Instant {
        let flight =
            self.flights.iter_mut().find(|flight| flight.round == round).expect("a replica answers once");
        let sent = flight.sent;
        flight.synced_in[slot] = Some(now - sent);
        while let Some(flight) =
            self.flights.pop_front_if(|flight| flight.synced_in.iter().all(Option::is_some))
        {
            self.committed.grow(flight.index, flight.digest);
            self.confirmed(flight.round);
            self.waited = Duration::ZERO;
            if flight.laggard(self.excused, now).is_none() {
                self.lagged = Duration::ZERO;
            }
        }
        sent
    }

    /// Counts one tick of waiting, and names a replica to suspect if there has been too much. Counting ticks
    /// rather than time keeps a primary from blaming others for a pause of its own.
    ///
    /// An overloaded disk lets quiet files pass, so two replicas may sync at once what the third still has queued. A
    /// lag counts only beyond the `overload` that all of this server's leases are seeing.
    pub fn tick(&mut self, config: &Config, overload: &mut Peak, now: Instant) -> Option<usize> {
        let &Config { keepalive_interval: tick, slow_timeout, commit_timeout, .. } = config;
        let oldest = self.flights.front()?;
        let [_, (second, _), _] = oldest.ranking(now);
        overload.note(second.min(4 * slow_timeout), now);
        self.excused = 2 * overload.at(now);
        let laggard = oldest.laggard(self.excused, now).filter(|&slot| oldest.synced_in[slot].is_none());
        self.waited += tick;
        self.lagged += laggard.map_or(Duration::ZERO, |_| tick);
        if (laggard.is_none() || self.lagged < slow_timeout) && self.waited < commit_timeout {
            return None;
        }
        (self.lagged, self.waited) = (Duration::ZERO, Duration::ZERO);
        oldest.synced_in.iter().position(Option::is_none)
    }
}
