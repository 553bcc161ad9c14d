//! Batches on their way to three disks, and the commit mark that follows them.

use std::collections::VecDeque;
use std::ops::Add;

use protocol::{ChunkDigest, ChunkIndex, ChunkSize, Offset};
use runtime::Instant;

use crate::prefix::LeasePrefix;
use crate::replica::Batch;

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
    is_synced: [bool; 3],
}

#[derive(Debug)]
pub(super) struct Flights {
    flights: VecDeque<Flight>,
    pub committed: LeasePrefix,
    pub last_begun: Round,
    pub last_confirmed: Round,
}

impl Flights {
    pub fn new(chunk_size: ChunkSize, first: ChunkIndex) -> Self {
        Self {
            flights: VecDeque::new(),
            committed: LeasePrefix::new(chunk_size, first),
            last_begun: Round::default(),
            last_confirmed: Round::default(),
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
        self.flights.push_back(Flight { round, index, digest, sent: now, is_synced: [false; 3] });
        round
    }

    /// When the oldest batch that this replica has yet to sync was sent.
    pub fn oldest_unsynced(&self, slot: usize) -> Option<Instant> {
        self.flights.iter().find(|flight| !flight.is_synced[slot]).map(|flight| flight.sent)
    }

    /// A replica's sync has returned. The mark passes a batch only when all three have, and in order (S5). Returns when
    /// the batch was sent.
    pub fn synced(&mut self, round: Round, slot: usize) -> Instant {
        let flight =
            self.flights.iter_mut().find(|flight| flight.round == round).expect("a replica answers once");
        let sent = flight.sent;
        flight.is_synced[slot] = true;
        while let Some(flight) = self.flights.pop_front_if(|flight| flight.is_synced == [true; 3]) {
            self.committed.grow(flight.index, flight.digest);
            self.confirmed(flight.round);
        }
        sent
    }
}
