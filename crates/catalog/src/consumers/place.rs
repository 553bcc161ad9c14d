//! The rules for what one consumer has committed (T11), and for which worker of a pool has which numbers (T12).
//!
//! None of them depends on time. The leader says which claim has lapsed, and a wrong guess costs only repeated work.

use std::ops::Range;

use protocol::level::{Added, Since};
use protocol::messages::consumers::{ConsumerEpoch, Superseded};
use protocol::{Nonce, RecordNumber};
use serde::{Deserialize, Serialize};

const EARLIER_RUNS_MAX: usize = 8;

/// Every number below `next` has been committed, unless it is in one of the claims.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ConsumerPlace {
    epoch: ConsumerEpoch,
    is_shared: bool,
    next: RecordNumber,
    /// In order. Only a pool has any.
    claims: Vec<RangeClaim>,
    /// No range from here on has had a second claim, unless it is in `takeovers`.
    contested_below: RecordNumber,
    /// The last claim of each range that has lately changed hands, oldest first.
    takeovers: Since<2, Vec<RangeClaim>>,
    /// How far each of the last lone consumers that committed anything had got when it was fenced, oldest first.
    earlier_runs: Since<2, Vec<(ConsumerEpoch, RecordNumber)>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RangeClaim {
    pub numbers: Range<RecordNumber>,
    pub nonce: Nonce,
}

impl ConsumerPlace {
    pub fn new(epoch: ConsumerEpoch, is_shared: bool, place: RecordNumber) -> Self {
        Self {
            epoch,
            is_shared,
            next: place,
            claims: Vec::new(),
            contested_below: place,
            takeovers: Since::default(),
            earlier_runs: Since::default(),
        }
    }

    pub fn epoch(&self) -> ConsumerEpoch {
        self.epoch
    }

    pub fn is_shared(&self) -> bool {
        self.is_shared
    }

    /// The lowest number that hasn't been committed.
    pub fn lowest_unfinished(&self) -> RecordNumber {
        self.claims.first().map_or(self.next, |claim| claim.numbers.start)
    }

    /// No number from here on has been claimed or committed.
    pub fn next(&self) -> RecordNumber {
        self.next
    }

    /// No number from here on has been committed.
    pub fn committed_end(&self) -> RecordNumber {
        let ranges = self.claims.iter().rev().map(|claim| &claim.numbers);
        ranges.fold(self.next, |end, unfinished| if unfinished.end == end { unfinished.start } else { end })
    }

    pub fn claims(&self) -> &[RangeClaim] {
        &self.claims
    }

    pub fn range_of(&self, nonce: Nonce) -> Option<Range<RecordNumber>> {
        self.claims.iter().find(|claim| claim.nonce == nonce).map(|claim| claim.numbers.clone())
    }

    /// Whether a client that opened the consumer under `epoch`, as a pool or not, may still use it.
    pub fn check(&self, epoch: ConsumerEpoch, is_shared: bool) -> Result<(), Superseded> {
        let is_current = epoch == self.epoch && is_shared == self.is_shared;
        is_current.then_some(()).ok_or(Superseded::Fenced)
    }

    /// Joins the pool, or else fences everyone who has opened the consumer before. Returns false, and changes nothing, if a pool
    /// has unfinished ranges and isn't being joined: a lone consumer would get the committed ones between them again.
    #[must_use]
    pub fn open(&mut self, new_epoch: ConsumerEpoch, is_shared: bool) -> bool {
        if self.is_shared && (is_shared || !self.claims.is_empty()) {
            return is_shared;
        }
        let mut earlier_runs = std::mem::take(&mut self.earlier_runs);
        if !self.is_shared && self.contested_below < self.next {
            if earlier_runs.len() == EARLIER_RUNS_MAX {
                earlier_runs.remove(0);
            }
            earlier_runs.push((self.epoch, self.next));
        }
        *self = Self { earlier_runs, ..Self::new(new_epoch, is_shared, self.next) };
        true
    }

    /// Fences everyone who has opened the consumer. A pool keeps its unfinished ranges, whose claims will lapse.
    pub fn fence(&mut self, new_epoch: ConsumerEpoch) {
        match self.is_shared {
            true => self.epoch = new_epoch,
            false => assert!(self.open(new_epoch, false), "a lone consumer can always be opened"),
        }
    }

    /// How many claims it keeps, whether they are unfinished or only remembered.
    pub fn kept_claims(&self) -> usize {
        self.claims.len() + self.takeovers.len()
    }

    pub fn takeover_count(&self) -> usize {
        self.takeovers.len()
    }

    /// Forgets all but the newest `kept` takeovers.
    pub fn forget_takeovers(&mut self, kept: usize) {
        let count = self.takeovers.len().saturating_sub(kept);
        let ends = self.takeovers.drain(..count).map(|claim| claim.numbers.end);
        self.contested_below = ends.fold(self.contested_below, RecordNumber::max);
    }

    /// Forgets all that a cluster below level 2 can't store.
    pub fn forget_committers(&mut self) {
        self.forget_takeovers(0);
        self.earlier_runs.clear();
    }

    pub fn seek(&mut self, new_epoch: ConsumerEpoch, place: RecordNumber) {
        *self = Self::new(new_epoch, self.is_shared, place);
    }

    /// Commits every number below `end` (T11). A consumer that has been fenced is only told whether it had done so before.
    pub fn commit_to(&mut self, epoch: ConsumerEpoch, end: RecordNumber) -> Result<(), Superseded> {
        let runs = &*self.earlier_runs;
        match self.check(epoch, false) {
            Ok(()) => self.next = self.next.max(end),
            Err(_) if runs.iter().any(|(run, reached)| *run == epoch && end <= *reached) => {}
            Err(_) if runs.len() == EARLIER_RUNS_MAX && epoch < runs[0].0 && end < runs[0].1 => {
                return Err(Superseded::CommitterForgotten(Added));
            }
            fenced => return fenced,
        }
        Ok(())
    }

    /// Gives the claim `nonce` the range that it has already, or else that of the `lapsed` claim, or else the numbers from
    /// [`next`](Self::next) up to `end` if there are any (T12).
    pub fn claim(
        &mut self,
        epoch: ConsumerEpoch,
        nonce: Nonce,
        lapsed: Option<Nonce>,
        end: RecordNumber,
    ) -> Result<Option<Range<RecordNumber>>, Superseded> {
        self.check(epoch, true)?;
        if let Some(numbers) = self.range_of(nonce) {
            return Ok(Some(numbers));
        }
        if let Some(claim) = self.claims.iter_mut().find(|claim| Some(claim.nonce) == lapsed) {
            claim.nonce = nonce;
            self.takeovers.retain(|earlier| earlier.numbers != claim.numbers);
            self.takeovers.push(claim.clone());
        } else if self.next < end {
            self.claims.push(RangeClaim { numbers: self.next..end, nonce });
            self.next = end;
        }
        Ok(self.range_of(nonce))
    }

    /// Has a claim's range stop at `end`, if that is within it, and leaves the rest under the claim `rest` (T12).
    pub fn shorten(&mut self, nonce: Nonce, end: RecordNumber, rest: Nonce) {
        let has_end = |it: &RangeClaim| it.nonce == nonce && it.numbers.start < end && end < it.numbers.end;
        let Some(nth) = self.claims.iter().position(has_end).filter(|_| self.range_of(rest).is_none()) else {
            return;
        };
        self.takeovers.iter_mut().filter(|it| has_end(it)).for_each(|it| it.numbers.end = end);
        let whole_end = std::mem::replace(&mut self.claims[nth].numbers.end, end);
        self.claims.insert(nth + 1, RangeClaim { numbers: end..whole_end, nonce: rest });
    }

    /// Commits a claim's range (T12). Of all the claims that a range has had, this succeeds for at most one.
    ///
    /// A finished range was finished by its last claim, so a repeat of that claim's commit succeeds, for as long as the catalog
    /// knows which claim that was.
    pub fn commit_claim(&mut self, epoch: ConsumerEpoch, claim: &RangeClaim) -> Result<(), Superseded> {
        self.check(epoch, true)?;
        let Range { start, end } = claim.numbers;
        let nth = self.claims.partition_point(|other| other.numbers.end <= start);
        match self.claims.get(nth).filter(|other| other.numbers.start < end) {
            Some(holder) if holder == claim => _ = self.claims.remove(nth),
            None if end <= self.next => self.check_was_last(claim)?,
            _ => return Err(Superseded::ClaimLapsed),
        }
        if self.claims.is_empty() {
            self.claims = Vec::new();
        }
        Ok(())
    }

    fn check_was_last(&self, claim: &RangeClaim) -> Result<(), Superseded> {
        match self.takeovers.iter().find(|last| last.numbers.start == claim.numbers.start) {
            Some(last) if last != claim => Err(Superseded::ClaimLapsed),
            None if claim.numbers.start < self.contested_below => Err(Superseded::CommitterForgotten(Added)),
            _ => Ok(()),
        }
    }

    /// Takes back every number from `end` on, since those will be given to new records (T4).
    pub fn lower(&mut self, new_epoch: ConsumerEpoch, end: RecordNumber) {
        assert!(end < self.next, "a consumer that hasn't passed the end keeps its epoch");
        self.claims.retain(|claim| claim.numbers.start < end);
        self.claims.iter_mut().for_each(|claim| claim.numbers.end = claim.numbers.end.min(end));
        self.takeovers.clear();
        self.earlier_runs.clear();
        self.next = end;
        self.epoch = new_epoch;
    }
}
