//! What can happen to the file, and what the catalog tells its tally of each event.

use coordinator::catalog::tallies::{Tally, Work};
use protocol::messages::numbers::ChunkOrdinal;

use super::file::{CHUNKS_PER_LEASE, FRAMES_PER_CHUNK, Lease, Stage, View};
use super::{Catalog, Disks, Fault, Scope, Shortcut, State};

/// More numbers than one history of the model can use.
const NUMBERS_PER_HISTORY: u64 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Grant {
        count: u8,
    },
    OnLease(usize, LeaseStep),
    /// An entry that only numbers. The first one finalizes the upgrade.
    CatchUp,
    Backup,
    Restore,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaseStep {
    Store,
    Commit,
    Report,
    Close,
    Skip,
    Seal {
        frames: u8,
        by: SealedBy,
        has_void: bool,
    },
    Finalize,
    /// A provisional seal that ends at its commit mark is numbered.
    NumberSeal,
    Reopen,
    GiveUp {
        frame: u8,
    },
    DestroyDisks,
    Trim,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SealedBy {
    LiveReplicas,
    /// A disk that was thought destroyed may still come back with frames that were never committed.
    AllDisksLeft,
    /// Both may be old images, so the seal may lack any frame that wasn't reported.
    TwoDisks,
}

impl Scope {
    fn allows(&self, fault: Fault, state: &State) -> bool {
        self.faults.contains(&fault) && state.fault_count < self.fault_count
    }

    pub(super) fn steps(&self, state: &State) -> Vec<Step> {
        let leases = &state.catalog.leases;
        let mut steps = vec![Step::CatchUp];
        if !leases.iter().any(|lease| lease.stage == Stage::Open && lease.overlaps.is_none()) {
            let count_max = (self.leases - leases.len()).min(1 + usize::from(self.is_wide));
            steps.extend((1..=count_max as u8).map(|count| Step::Grant { count }));
        }
        for nth in 0..leases.len() {
            steps.extend(self.steps_of_lease(nth, state).into_iter().map(|step| Step::OnLease(nth, step)));
        }
        if self.allows(Fault::Restore, state) {
            steps.push(if state.backup.is_some() { Step::Restore } else { Step::Backup });
        }
        steps
    }

    fn steps_of_lease(&self, nth: usize, state: &State) -> Vec<LeaseStep> {
        let (lease, disks) = (&state.catalog.leases[nth], state.disks[nth]);
        let (is_open, is_sealed) = (lease.stage <= Stage::Closed, !lease.is_unsealed());
        let is_undecided = matches!(lease.stage, Stage::Skipped | Stage::Provisional);
        let has_room = state.disks.iter().map(|it| it.stored).sum::<u8>() < self.frames
            && disks.stored < FRAMES_PER_CHUNK * CHUNKS_PER_LEASE;
        let trimmed = lease.trimmed_chunks * FRAMES_PER_CHUNK;
        let (earlier, later) = state.catalog.leases.split_at(nth);
        let is_first = earlier.iter().all(|it| !it.is_unsealed() && it.chunks().next().is_none());
        let is_end_kept = trimmed <= lease.recorded && later[1..].iter().all(|it| it.trimmed_chunks == 0);
        let is_certain = (lease.reported + 1..=disks.committed).contains(&lease.recorded)
            && !lease.can_be_reopened
            && disks.given_up.is_none();
        let steps = [
            (LeaseStep::Store, lease.stage == Stage::Open && has_room),
            (LeaseStep::Commit, is_open && disks.committed < disks.stored),
            (LeaseStep::Report, is_open && lease.reported < disks.committed),
            (LeaseStep::Close, lease.stage == Stage::Open),
            (LeaseStep::Skip, is_open),
            (LeaseStep::Finalize, lease.stage == Stage::Provisional),
            (LeaseStep::NumberSeal, lease.stage == Stage::Provisional && is_certain),
            (LeaseStep::Reopen, lease.can_be_reopened && lease.recorded < disks.stored && is_end_kept),
            (LeaseStep::DestroyDisks, is_undecided && self.allows(Fault::DestroyDisks, state)),
            (
                LeaseStep::Trim,
                self.trims && is_first && (lease.stage == Stage::Skipped || lease.chunks().next().is_some()),
            ),
        ];
        let mut steps = Vec::from_iter(steps.into_iter().filter(|it| it.1).map(|it| it.0));
        let longest = if is_sealed { lease.recorded } else { disks.stored };
        if is_undecided && disks.given_up.is_none() && self.allows(Fault::GiveUp, state) {
            steps.extend((lease.decided.max(trimmed)..longest).map(|frame| LeaseStep::GiveUp { frame }));
        }
        if lease.stage == Stage::Skipped || (is_undecided && lease.decided.max(trimmed) < longest) {
            let ways = [SealedBy::LiveReplicas, SealedBy::AllDisksLeft, SealedBy::TwoDisks];
            for &by in &ways[..if self.allows(Fault::PowerCut, state) { 3 } else { 1 }] {
                let kept = if by == SealedBy::TwoDisks { 0 } else { disks.committed.min(longest) };
                // A disk may come back with the frame, unless its chunk is final or gone.
                let can_change = disks.given_up.is_some_and(|frame| frame >= lease.decided.max(trimmed));
                for has_void in
                    [false, true].into_iter().filter(|it| can_change || *it == lease.void.is_some())
                {
                    let lengths = kept.max(lease.reported).max(trimmed)..=longest;
                    steps.extend(lengths.map(|frames| LeaseStep::Seal { frames, by, has_void }));
                }
            }
        }
        steps
    }

    pub(super) fn take(&self, step: Step, is_followed: bool, state: &mut State) {
        let mut work = Work { steps_left: if self.is_upgraded { 1 } else { usize::MAX }, ..Work::default() };
        match step {
            Step::Grant { count } => grant(count, state),
            Step::OnLease(nth, LeaseStep::Store) => return state.disks[nth].stored += 1,
            Step::OnLease(nth, LeaseStep::Commit) => return state.disks[nth].committed += 1,
            Step::OnLease(nth, step) => {
                if let Catalog { leases, tally: Some(tally) } = &mut state.catalog {
                    self.tell_tally(step, &leases[nth], tally, &self.view(leases), &mut work);
                }
                change_lease(step, &mut state.catalog.leases[nth], &mut state.disks[nth]);
                state.fault_count += u8::from(is_fault(step));
            }
            Step::CatchUp => _ = state.catalog.tally.get_or_insert_default(),
            Step::Backup => state.backup = Some(Box::new(state.catalog.clone())),
            Step::Restore => self.restore(state),
        }
        if !self.allows(Fault::Restore, state) {
            state.backup = None;
        }
        if let Catalog { leases, tally: Some(tally) } = &mut state.catalog {
            if let Step::OnLease(nth, LeaseStep::Reopen) = step
                && state.disks[nth].given_up.is_some_and(|frame| frame >= leases[nth].decided)
                && self.shortcut != Some(Shortcut::ForgetAGiveUpThatLeftNoVoid)
            {
                let lease = &leases[nth];
                tally.give_up(lease.version(), lease.place_of(lease.decided), &self.view(leases));
            }
            tally.advance(&self.view(leases), is_followed, &mut work);
        }
    }

    fn tell_tally(&self, step: LeaseStep, lease: &Lease, tally: &mut Tally, file: &View, work: &mut Work) {
        let (version, limit) = (lease.version(), lease.index(CHUNKS_PER_LEASE));
        let keeps = |rule_broken_by| self.shortcut != Some(rule_broken_by);
        match (step, lease.chunks().next()) {
            (LeaseStep::Seal { by: SealedBy::TwoDisks, .. }, _)
                if keeps(Shortcut::ReuseAnAbsentDisksNumbers) =>
            {
                tally.seal_without_a_disk(version);
            }
            (LeaseStep::Reopen, _) if keeps(Shortcut::NumberLateRecordsInPlace) => {
                tally.reopen(
                    version,
                    lease.place_of(lease.recorded)..ChunkOrdinal::start_of(limit),
                    true,
                    file,
                );
            }
            (LeaseStep::GiveUp { frame }, _) if keeps(Shortcut::CountPastAVoid) => {
                tally.give_up(version, lease.place_of(frame), file);
            }
            (LeaseStep::NumberSeal, _) => {
                lease.chunks().last().into_iter().for_each(|last| tally.number_committed(last, file))
            }
            (LeaseStep::Trim, Some(chunk)) if keeps(Shortcut::ForgetTrimmedChunks) => {
                tally.trim_chunk(chunk, file, work)
            }
            (LeaseStep::Trim, None) if keeps(Shortcut::TrimALeaseWithoutALeap) => {
                tally.trim_lease(version, limit, file, work)
            }
            _ => {}
        }
    }

    /// Restores the backup, and accepts the loss. Each restore skips all the log entries that the earlier ones did (S19).
    fn restore(&self, state: &mut State) {
        let Some(Catalog { mut leases, tally: Some(mut tally) }) = state.backup.as_deref().cloned() else {
            return;
        };
        for (lease, disks) in leases.iter_mut().zip(&state.disks).filter(|(lease, _)| lease.is_unsealed()) {
            lease.stage = Stage::Skipped;
            lease.void = disks.given_up;
        }
        let lost = leases.len() as u8..state.disks.len() as u8;
        leases.extend(lost.map(|id| Lease { id, stage: Stage::Forgotten, ..Lease::default() }));
        state.fault_count += 1;
        let histories = if self.shortcut == Some(Shortcut::LeapByAConstant) { 1 } else { state.fault_count };
        tally.accept_loss(NUMBERS_PER_HISTORY * u64::from(histories), &self.view(&leases));
        state.catalog = Catalog { leases, tally: Some(tally) };
    }
}

fn is_fault(step: LeaseStep) -> bool {
    match step {
        LeaseStep::Seal { by, .. } => by != SealedBy::LiveReplicas,
        _ => matches!(step, LeaseStep::GiveUp { .. } | LeaseStep::DestroyDisks),
    }
}

fn grant(count: u8, state: &mut State) {
    for _ in 0..count {
        let leases = &mut state.catalog.leases;
        let open: u8 =
            leases.iter().filter(|lease| lease.stage == Stage::Open).map(|lease| 1 << lease.id).sum();
        let overlaps = (open != 0 || count > 1).then_some(open);
        leases.push(Lease { id: leases.len() as u8, overlaps, ..Lease::default() });
        state.disks.push(Disks::default());
    }
}

fn change_lease(step: LeaseStep, lease: &mut Lease, disks: &mut Disks) {
    let whole_chunks = |frames: u8| frames - frames % FRAMES_PER_CHUNK;
    match step {
        LeaseStep::Store | LeaseStep::Commit => {}
        LeaseStep::Report => {
            lease.reported = disks.committed;
            lease.recorded = whole_chunks(lease.reported);
            lease.decided = lease.recorded;
        }
        LeaseStep::Close => lease.stage = Stage::Closed,
        LeaseStep::Skip => lease.stage = Stage::Skipped,
        LeaseStep::Seal { frames, by, has_void } => {
            lease.stage = Stage::Provisional;
            lease.recorded = frames;
            lease.void = disks.given_up.filter(|_| has_void);
            lease.can_be_reopened |= by != SealedBy::LiveReplicas;
            lease.are_disks_destroyed = false;
        }
        LeaseStep::Finalize => {
            lease.stage = Stage::Final;
            // If it is reopened, no second seal goes below this end.
            lease.reported = lease.recorded;
            lease.decided = whole_chunks(lease.recorded);
            lease.are_disks_destroyed = false;
        }
        // No second seal goes below a commit mark.
        LeaseStep::NumberSeal => lease.reported = lease.recorded,
        LeaseStep::Reopen => {
            lease.stage = Stage::Provisional;
            lease.recorded = disks.stored;
            // Second seals and reopenings could otherwise take turns for ever.
            lease.can_be_reopened = false;
        }
        LeaseStep::GiveUp { frame } => {
            disks.given_up = Some(frame);
            // A provisional chunk gets its void only from a second seal.
            lease.void = disks.given_up.filter(|_| lease.is_unsealed());
        }
        LeaseStep::DestroyDisks => lease.are_disks_destroyed = true,
        LeaseStep::Trim if lease.chunks().next().is_some() => lease.trimmed_chunks += 1,
        LeaseStep::Trim => {
            lease.stage = Stage::Forgotten;
            lease.trimmed_chunks = CHUNKS_PER_LEASE;
        }
    }
}
