//! Bringing one provisional chunk, at one version, to three holders.
//!
//! ```text
//! Idle ──request_adoptions──▶ Gathering ──▶ Recording ──▶ Idle
//! Idle ──begin_copies──▶ Planning ──▶ AwaitingTurn ──▶ Copying ──▶ Planning, until it is Settled
//!                            └──▶ Resealing ──▶ Settled ◀──┘
//! Idle ──look_for_unreadable_frame──▶ Searching ──▶ Cutting ──▶ Idle
//! ```

use std::time::Duration;

use protocol::messages::chunkserver_control::Leg;
use runtime::Instant;

use super::adoptions::{Adoptions, Reply};
use super::evidence::Evidence;
use super::new_end::{Search, Waits};
use super::{Action, Adoption, Call, CallId, Context, CopyPlan, Event, Resealing, SealedChunk, Step, Stuck};
use crate::catalog::{DiskNumber, Row};
use crate::repair::disk_status::DiskStatusTable;
use crate::repair::{Demand, Move};

pub struct ChunkMachine {
    phase: Phase,
    pub evidence: Evidence,
    adoptions: Adoptions,
    waits: Waits,
    /// How the partial replicas last added up to the seal. Empty until a copy has failed without it.
    route: Vec<Leg>,
    /// No disk could take the latest copy that was wanted.
    pub lacks_target: bool,
    failed_copies: u32,
}

/// How long other disks are waited for once there is a replica to copy from.
#[derive(Clone, Copy)]
pub struct Patience {
    /// They get as long again as that replica took, plus this.
    pub for_others: Duration,
    /// Disks that are suspected or down get only until then. Otherwise a silent server would cost each of its seals that wait in turn.
    pub for_suspects: Option<Instant>,
}

#[derive(Default)]
enum Phase {
    #[default]
    Idle,
    Gathering(Gathering),
    Recording,
    Planning,
    AwaitingTurn(AwaitingTurn),
    Copying {
        call: CallId,
        turn: Option<CallId>,
        target: DiskNumber,
    },
    Resealing(CallId),
    Settled(Result<Row, Stuck>),
    Searching(CallId, Search),
    Cutting(CallId),
}

struct Gathering {
    began: Instant,
    patience: Patience,
    /// It is set once there is a replica to copy from.
    deadline: Option<Instant>,
    next_look: Instant,
    replies: Vec<Reply>,
}

/// Meanwhile disks go on adopting the chunk, which may make the copy needless.
struct AwaitingTurn {
    demand: Demand,
    /// The holders that had confirmed when the demand was made.
    confirmed: Vec<DiskNumber>,
    /// `None` if no source is up, so there is no turn to wait for.
    turn: Option<CallId>,
    source: Option<DiskNumber>,
    next_look: Instant,
}

impl ChunkMachine {
    pub fn new(chunk: SealedChunk) -> Self {
        Self {
            phase: Phase::Idle,
            evidence: Evidence::new(chunk),
            adoptions: Adoptions::default(),
            waits: Waits::default(),
            route: Vec::new(),
            lacks_target: false,
            failed_copies: 0,
        }
    }

    pub fn sealed(&self) -> &SealedChunk {
        &self.evidence.chunk
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.phase, Phase::Idle)
    }

    pub fn has_call(&self, call: CallId) -> bool {
        self.calls().any(|own| own == call)
    }

    pub fn abandon(self, step: &mut Step) {
        step.cancel(self.calls());
    }

    fn calls(&self) -> impl Iterator<Item = CallId> {
        let own = match self.phase {
            Phase::AwaitingTurn(AwaitingTurn { turn, .. }) => [None, turn],
            Phase::Copying { call, turn, .. } => [Some(call), turn],
            Phase::Resealing(call) | Phase::Searching(call, _) | Phase::Cutting(call) => [Some(call), None],
            _ => [None; 2],
        };
        own.into_iter().flatten().chain(self.adoptions.calls())
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        match self.phase {
            Phase::Gathering(Gathering { next_look, .. })
            | Phase::AwaitingTurn(AwaitingTurn { next_look, .. }) => Some(next_look),
            _ => None,
        }
    }

    pub fn drop_lost_holders(&mut self, status_table: &DiskStatusTable, cx: Context) {
        if self.evidence.refresh(cx.catalog).is_some() {
            self.evidence.drop_lost_holders(status_table);
        }
    }

    /// Asks every disk that may have the chunk to adopt it, and waits a while for the replies.
    pub fn request_adoptions(&mut self, patience: Patience, step: &mut Step) {
        assert!(self.is_idle(), "an attempt begins only once the last has ended");
        let cx = step.cx;
        if self.evidence.refresh(cx.catalog).is_none() || self.evidence.confirmed.len() == 3 {
            return;
        }
        self.evidence.find_strays(step);
        for disk in self.evidence.unconfirmed(cx.catalog) {
            self.adoptions.ask(disk, &self.evidence, step);
        }
        let deadline = (!self.evidence.confirmed.is_empty()).then_some(cx.now + patience.for_others);
        let next_look = cx.now + look_interval(cx).min(cx.repair().request_timeout);
        self.phase =
            Phase::Gathering(Gathering { began: cx.now, patience, deadline, next_look, replies: Vec::new() });
    }

    /// Copies the chunk until three holders have confirmed it. [`take_outcome`](Self::take_outcome) then gives its row.
    pub fn begin_copies(&mut self) {
        assert!(self.is_idle(), "a chunk is copied only once its adoptions are recorded");
        self.phase = Phase::Planning;
    }

    pub fn take_outcome(&mut self) -> Option<Result<Row, Stuck>> {
        match std::mem::take(&mut self.phase) {
            Phase::Settled(outcome) => return Some(outcome),
            other => self.phase = other,
        }
        None
    }

    pub fn look_for_unreadable_frame(&mut self, step: &mut Step) {
        let is_current = self.evidence.refresh(step.cx.catalog).is_some();
        let is_confirmed = !self.evidence.confirmed.is_empty();
        if is_current && is_confirmed {
            step.act(Action::ClearAlarm(self.sealed().handle));
        }
        let unconfirmed = (is_current && !is_confirmed).then_some(&self.evidence);
        if let Some(search) = self.waits.plan_search(unconfirmed, step.cx) {
            self.phase =
                Phase::Searching(step.call(Call::Search(*self.sealed(), search.disks.clone())), search);
        }
    }

    pub fn handle_timeout(&mut self, status_table: &DiskStatusTable, step: &mut Step) {
        let cx = step.cx;
        let Phase::AwaitingTurn(waiting) = &mut self.phase else { return };
        if waiting.next_look <= cx.now {
            runtime::cover("a seal's copy waits for its turn");
            waiting.next_look = cx.now + look_interval(cx);
            self.drop_lost_holders(status_table, cx);
            for disk in self.evidence.unconfirmed(cx.catalog) {
                if !self.evidence.answered.contains(&disk) && cx.servers.is_up(disk) {
                    self.adoptions.ask(disk, &self.evidence, step);
                }
            }
        }
    }

    /// `call` must be [one of this chunk's](Self::has_call).
    pub fn handle_event(&mut self, call: CallId, event: Event, step: &mut Step) {
        self.phase = match (std::mem::take(&mut self.phase), event) {
            (phase, Event::Adopted(adoption)) => {
                self.adoptions.handle_reply(call, adoption);
                phase
            }
            (phase, Event::Proposed(outcome)) => {
                self.adoptions.handle_recorded(outcome.is_ok(), &mut self.evidence);
                phase
            }
            (Phase::AwaitingTurn(waiting), Event::Turn(source)) => {
                Phase::AwaitingTurn(AwaitingTurn { source: Some(source), ..waiting })
            }
            (Phase::Copying { turn, target, .. }, Event::Copied(copied)) => {
                step.cancel(turn);
                self.failed_copies += u32::from(copied.is_err());
                if self.evidence.note_copy(target, &copied, step.cx) {
                    self.reseal(step)
                } else {
                    copied.map_or_else(|error| Phase::Settled(Err(Stuck::Copy(error))), |()| Phase::Planning)
                }
            }
            // However a second seal turns out, finalizing has to start over.
            (Phase::Resealing(_), Event::Resealed(outcome)) => Phase::Settled(Err(match outcome {
                Ok(Resealing::Done) => Stuck::SealedAgain,
                Ok(Resealing::Needless(route)) => {
                    self.route = route;
                    self.adoptions.should_try_merge = true;
                    Stuck::Unmerged
                }
                Err(reason) => Stuck::SecondSealWaits(reason),
            })),
            (Phase::Searching(_, search), Event::Searched(stop)) => {
                let cut =
                    stop.and_then(|stop| self.waits.cut_after(search, &stop, self.evidence.chunk, step.cx));
                cut.map_or(Phase::Idle, |cut| Phase::Cutting(step.call(cut)))
            }
            // After a refusal the alarm stands, and the next search tries again.
            (Phase::Cutting(_), Event::Cut(_)) => Phase::Idle,
            (_, event) => unreachable!("{event:?} answers none of the chunk's calls"),
        };
    }

    /// Goes on until it has to wait. `other_rows` are those of the seal's other chunks, once all of them have three holders.
    pub fn advance(&mut self, other_rows: Option<&[Row]>, step: &mut Step) {
        while self.adoptions.record(&mut self.evidence, step) {
            let before = std::mem::discriminant(&self.phase);
            self.phase = match std::mem::take(&mut self.phase) {
                Phase::Gathering(gathering) => self.gather(gathering, step),
                Phase::Recording => {
                    // A copy verifies what it takes. So a last copy needn't wait for a holder that has many other chunks to verify.
                    let demand = self.evidence.demand(step);
                    let is_late = demand.sources.iter().any(|disk| !self.evidence.answered.contains(disk));
                    self.adoptions.should_try_merge |=
                        demand.is_urgent() && is_late && self.evidence.confirmed.is_empty();
                    Phase::Idle
                }
                Phase::Planning => self.plan(step),
                Phase::AwaitingTurn(waiting) => match self.adoptions.take_reply() {
                    Some(reply) => {
                        self.adoptions.queue_for_recording(vec![reply], &self.evidence);
                        self.phase = Phase::AwaitingTurn(waiting);
                        continue;
                    }
                    None => self.await_turn(waiting, other_rows, step),
                },
                waiting => waiting,
            };
            if std::mem::discriminant(&self.phase) == before {
                return;
            }
        }
    }

    fn gather(&mut self, mut gathering: Gathering, step: &mut Step) -> Phase {
        let Context { now, servers, catalog, .. } = step.cx;
        let latest = gathering.began + step.cx.repair().request_timeout;
        let next_look = latest.min(now + look_interval(step.cx));
        while let Some(reply) = self.adoptions.take_reply() {
            if matches!(reply.1, Adoption::Has(_)) {
                gathering
                    .deadline
                    .get_or_insert(now + (now - gathering.began) + gathering.patience.for_others);
            }
            gathering.replies.push(reply);
            gathering.next_look = next_look;
        }
        if let Some(deadline) = gathering.deadline {
            let are_all_suspects = self.adoptions.asked_disks().all(|disk| !servers.is_responsive(disk));
            let sooner = gathering.patience.for_suspects.filter(|_| are_all_suspects);
            gathering.next_look = sooner.map_or(deadline, |it| it.min(deadline));
        } else if gathering.next_look <= now && !self.is_last_copy(step) {
            // Only a last copy stops waiting for the first replica, as soon as that is seen to be slow.
            gathering.next_look = next_look;
        }
        if now < gathering.next_look && self.adoptions.asked_disks().next().is_some() {
            return Phase::Gathering(gathering);
        }
        // A holder with a bad sector says neither yes nor no, and nor does one that can't write. Both may give frames.
        let may_give_frames = |disk| self.evidence.is_damaged(disk, step.cx) || servers.has_failed(disk);
        self.adoptions.should_try_merge |=
            catalog.surviving_holders(&self.evidence.chunk.row).any(may_give_frames);
        if self.evidence.refresh(catalog).is_some() {
            self.adoptions.queue_for_recording(gathering.replies, &self.evidence);
        }
        Phase::Recording
    }

    fn is_last_copy(&mut self, step: &Step) -> bool {
        let demand = self.evidence.refresh(step.cx.catalog).map(|_| self.evidence.demand(step));
        demand.is_some_and(|demand| demand.is_urgent() && !demand.sources.is_empty())
    }

    fn plan(&mut self, step: &mut Step) -> Phase {
        let Some(row) = self.evidence.refresh(step.cx.catalog) else {
            return Phase::Settled(Err(Stuck::ChunkChanged));
        };
        match self.evidence.confirmed.len() {
            3 => return Phase::Settled(Ok(row)),
            0 if !self.adoptions.should_try_merge => return self.reseal(step),
            _ => {}
        }
        let (demand, confirmed) = (self.evidence.demand(step), self.evidence.confirmed.clone());
        let turn = (!demand.sources.is_empty()).then(|| step.call(Call::AwaitTurn(demand.clone())));
        let next_look = step.cx.now + look_interval(step.cx);
        Phase::AwaitingTurn(AwaitingTurn { demand, confirmed, turn, source: None, next_look })
    }

    /// Plans again as soon as the demand is out of date.
    fn await_turn(&mut self, waiting: AwaitingTurn, other_rows: Option<&[Row]>, step: &mut Step) -> Phase {
        let AwaitingTurn { demand, confirmed, turn, source, .. } = &waiting;
        let is_needed =
            self.evidence.refresh(step.cx.catalog).is_some() && self.evidence.confirmed == *confirmed;
        if is_needed && (source.is_some() || turn.is_none()) {
            return self.copy(&waiting, other_rows, step);
        }
        let are_sources_up = demand.sources.iter().all(|disk| step.cx.servers.is_up(*disk));
        if is_needed && are_sources_up && self.evidence.demand(step).kind == demand.kind {
            return Phase::AwaitingTurn(waiting);
        }
        step.cancel(*turn);
        Phase::Planning
    }

    fn copy(&mut self, granted: &AwaitingTurn, other_rows: Option<&[Row]>, step: &mut Step) -> Phase {
        let (evidence, cx, is_urgent) = (&self.evidence, step.cx, granted.demand.is_urgent());
        let is_merge = evidence.confirmed.is_empty();
        self.adoptions.should_try_merge &= !is_merge;
        let target = evidence.choose_target(
            is_urgent,
            self.failed_copies,
            |disk| self.adoptions.asked_disks().any(|it| it == disk),
            step,
        );
        self.lacks_target = target.is_none();
        let Some(target) = target else {
            step.cancel(granted.turn);
            return Phase::Settled(Err(Stuck::NoTarget));
        };
        self.adoptions.cancel(target, step);
        step.recent_writes.add(target, evidence.chunk.row.digest().length);
        let mut sources = evidence.candidates();
        sources.sort_by_key(|disk| (Some(*disk) != granted.source, cx.servers.read_order(*disk)));
        let plan = CopyPlan {
            to: Move { target, replaces: evidence.holder_replaced_by(target, cx) },
            sources,
            route: if is_merge { self.route.clone() } else { Vec::new() },
            is_urgent,
            staying: if is_merge { Vec::from_iter(granted.source) } else { evidence.confirmed.clone() },
            earlier_failures: self.failed_copies,
            final_rows: other_rows
                .zip(evidence.row_completed_by(target))
                .map(|(others, row)| [others, &[row]].concat()),
        };
        Phase::Copying { call: step.call(Call::Copy(evidence.chunk, plan)), turn: granted.turn, target }
    }

    /// Seals the chunk again from its stale replicas, if all its holders are destroyed or away.
    fn reseal(&mut self, step: &mut Step) -> Phase {
        let (chunk, answered) = (self.evidence.chunk, self.evidence.answered.clone());
        let away = self.waits.away_disk(&chunk, step.cx);
        Phase::Resealing(step.call(Call::Reseal { chunk, answered, away }))
    }
}

/// How often a chunk that is waiting looks at whether that still makes sense.
fn look_interval(cx: Context) -> Duration {
    cx.repair().retry_interval / 2
}
