//! The attempts to finalize one seal. All its chunks finish each step before any begins the next.
//!
//! ```text
//! Adopting ──▶ Copying ──▶ Finalizing ──▶ Ended
//!    ▲            └────────────┴──▶ Cutting, RaisingMark or Numbering ──▶ Searching ──▶ BackingOff ─┐
//!    └──────────────────────────────────────────────────────────────────────────────────────────────┘
//! ```

use std::collections::BTreeMap;

use protocol::level::{Added, Feature};
use protocol::{ChunkIndex, Version};
use runtime::{Backoff, Instant};

use super::chunk::{ChunkMachine, Patience};
use super::{Action, Call, CallId, Event, SealedChunk, Step, Stuck, new_end};
use crate::catalog::{DiskNumber, Housekeeping, Row};
use crate::repair::disk_status::DiskStatusTable;

const CONCURRENT_COPIES_PER_LEASE: usize = 4;

pub struct Attempts {
    phase: Phase,
    /// The seal's version and its lease's disks, as this attempt found them.
    seal: Option<(Version, [DiskNumber; 3])>,
    chunks: BTreeMap<ChunkIndex, ChunkMachine>,
    failures: u32,
    /// Why the last attempt failed.
    pub stuck_reason: Option<Stuck>,
}

enum Phase {
    Adopting,
    Copying(Copying),
    Finalizing(CallId),
    /// A reader is waiting, and no disk can take a third copy. So the seal's end is brought down to its mark.
    Cutting(CallId),
    /// Or else its mark is brought up to its end.
    RaisingMark(CallId),
    /// Or if the two are together, its records are numbered.
    Numbering(CallId),
    Searching,
    BackingOff(Instant),
    Ended,
}

#[derive(Default)]
struct Copying {
    begun_count: usize,
    /// Of the chunks that three holders have confirmed.
    rows: Vec<Row>,
    first_failure: Option<Stuck>,
}

impl Attempts {
    pub fn new() -> Self {
        Self { phase: Phase::Adopting, seal: None, chunks: BTreeMap::new(), failures: 0, stuck_reason: None }
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.phase, Phase::Ended)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        match self.phase {
            Phase::BackingOff(until) => Some(until),
            _ => self.chunks.values().filter_map(ChunkMachine::poll_timeout).min(),
        }
    }

    /// Begins an attempt, from the seal as it is now. A chunk that hasn't changed keeps what has been learned of it.
    pub fn begin(&mut self, step: &mut Step) {
        let (catalog, config) = (step.cx.catalog, step.cx.repair());
        let Some(seal) = catalog.provisional(step.lease) else { return self.end(step) };
        self.seal = Some((seal.version, seal.disks));
        let patience = Patience {
            for_others: Backoff::new(config.adopt_timeout, config.request_timeout).delay(self.failures),
            for_suspects: (self.failures == 0)
                .then(|| step.known_since + config.finalize_delay + config.adopt_timeout),
        };
        let mut earlier = std::mem::take(&mut self.chunks);
        for row in catalog.provisional_rows(step.lease) {
            let sealed = SealedChunk { handle: step.lease.handle(row.index), row, lease_disks: seal.disks };
            let is_same =
                earlier.get(&row.index).is_some_and(|chunk| chunk.sealed().row.version == row.version);
            let kept = is_same.then(|| earlier.remove(&row.index)).flatten();
            let chunk =
                self.chunks.entry(row.index).or_insert(kept.unwrap_or_else(|| ChunkMachine::new(sealed)));
            chunk.request_adoptions(patience, step);
        }
        earlier.into_values().for_each(|chunk| chunk.abandon(step));
        self.phase = Phase::Adopting;
    }

    pub fn handle_timeout(&mut self, status_table: &DiskStatusTable, step: &mut Step) {
        match self.phase {
            Phase::BackingOff(until) if until <= step.cx.now => {
                self.failures += 1;
                self.chunks.values_mut().for_each(|chunk| chunk.drop_lost_holders(status_table, step.cx));
                self.begin(step);
            }
            _ => self.chunks.values_mut().for_each(|chunk| chunk.handle_timeout(status_table, step)),
        }
    }

    pub fn handle_event(&mut self, call: CallId, event: Event, step: &mut Step) {
        match (&self.phase, event) {
            (&Phase::Finalizing(own), Event::Proposed(outcome)) if own == call => match outcome {
                Ok(()) => self.finish(step),
                Err(refusal) => self.fail(Stuck::Refused(refusal), step),
            },
            (&Phase::Cutting(own), Event::Cut(true)) if own == call => {
                runtime::cover("a seal ends at its final commit mark for want of a third disk");
                self.search(step);
            }
            (&Phase::Cutting(own), Event::Cut(false)) if own == call => self.raise_mark(step),
            (&Phase::RaisingMark(own), Event::Proposed(outcome)) if own == call => {
                if outcome.is_ok() {
                    tracing::warn!(lease = %step.lease, "a seal can get no third copy, so its mark is raised");
                }
                self.search(step);
            }
            (&Phase::Numbering(own), Event::Proposed(_)) if own == call => self.search(step),
            (_, event) => {
                if let Some(chunk) = self.chunks.values_mut().find(|chunk| chunk.has_call(call)) {
                    chunk.handle_event(call, event, step);
                }
            }
        }
    }

    /// Goes through every step that needs no further event.
    pub fn advance(&mut self, step: &mut Step) {
        if let Phase::Adopting = self.phase {
            self.chunks.values_mut().for_each(|chunk| chunk.advance(None, step));
            if self.chunks.values().all(ChunkMachine::is_idle) {
                self.phase = Phase::Copying(Copying::default());
            }
        }
        if let Phase::Copying(copying) = &mut self.phase
            && copying.advance(&mut self.chunks, step)
        {
            let Copying { rows, first_failure, .. } = std::mem::take(copying);
            match first_failure {
                Some(reason) => self.fail(reason, step),
                None if step.cx.catalog.provisional(step.lease).is_none() => self.finish(step),
                None => {
                    let finalize = Housekeeping::FinalizeSeal { lease: step.lease, rows };
                    self.phase = Phase::Finalizing(step.call(Call::Propose(finalize)));
                }
            }
        }
        if matches!(self.phase, Phase::Searching) && self.chunks.values().all(ChunkMachine::is_idle) {
            let config = step.cx.repair();
            let delay =
                Backoff::new(config.tick_interval / 8, config.retry_interval / 2).delay(self.failures);
            self.phase = Phase::BackingOff(step.cx.now + runtime::jitter(delay));
        }
    }

    fn fail(&mut self, reason: Stuck, step: &mut Step) {
        let catalog = step.cx.catalog;
        // An attempt that failed because its chunks were dropped says nothing about those that are left.
        let is_current = self.chunks.values().all(|chunk| catalog.row_of(chunk.sealed().handle).is_some());
        self.stuck_reason = is_current.then_some(reason);
        let lacks_target = self.chunks.values().any(|chunk| chunk.lacks_target);
        if !(lacks_target && step.is_awaited && catalog.has(Feature::FinalSeals)) {
            return self.search(step);
        }
        let evidence_of = |index| self.chunks.get(&index).map(|chunk| &chunk.evidence);
        match new_end::cut_at_final_mark(catalog, step.lease, evidence_of) {
            Some(cut) => self.phase = Phase::Cutting(step.call(cut)),
            None if catalog.can_number_seal(step.lease) => {
                runtime::cover("a seal is numbered for want of a third disk");
                self.phase =
                    Phase::Numbering(step.call(Call::Propose(Housekeeping::NumberSeal(Added, step.lease))));
            }
            None => self.raise_mark(step),
        }
    }

    /// If the mark may not move either, the reader waits: the frames beyond it may have been acknowledged, and two losses could
    /// still take them. After a refusal, the next attempt tries again.
    fn raise_mark(&mut self, step: &mut Step) {
        let Some((version, _)) = self.seal.filter(|_| step.cx.catalog.can_raise_mark(step.lease)) else {
            return self.search(step);
        };
        runtime::cover("a seal's mark is raised for want of a third disk");
        let raise = Housekeeping::RaiseMark(Added, step.lease, version);
        self.phase = Phase::RaisingMark(step.call(Call::Propose(raise)));
    }

    fn search(&mut self, step: &mut Step) {
        self.chunks.values_mut().for_each(|chunk| chunk.look_for_unreadable_frame(step));
        self.phase = Phase::Searching;
    }

    fn finish(&mut self, step: &mut Step) {
        self.seal.inspect(|(_, disks)| step.act(Action::Audit(*disks)));
        self.end(step);
    }

    fn end(&mut self, step: &mut Step) {
        std::mem::take(&mut self.chunks).into_values().for_each(|chunk| chunk.abandon(step));
        self.phase = Phase::Ended;
    }
}

impl Copying {
    /// Returns whether every chunk has three holders, or has failed to get them.
    fn advance(&mut self, chunks: &mut BTreeMap<ChunkIndex, ChunkMachine>, step: &mut Step) -> bool {
        let (chunk_count, mut busy_count) = (chunks.len(), 0);
        for (nth, chunk) in chunks.values_mut().enumerate() {
            if nth == self.begun_count {
                if busy_count == CONCURRENT_COPIES_PER_LEASE {
                    break;
                }
                self.begun_count += 1;
                chunk.begin_copies();
            }
            chunk.advance((self.rows.len() + 1 == chunk_count).then_some(&self.rows), step);
            match chunk.take_outcome() {
                Some(Ok(row)) => self.rows.push(row),
                Some(Err(reason)) => _ = self.first_failure.get_or_insert(reason),
                None => busy_count += usize::from(!chunk.is_idle()),
            }
        }
        busy_count == 0
    }
}
