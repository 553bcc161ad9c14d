//! One file: the catalog's part of it, and the three servers of each lease.
//!
//! No clock is trusted. A primary may stamp or promise anything up to its ceiling, and the committed time rises at any
//! moment. A skipped lease goes on stamping, committing and promising, as if it never ran out. A fence and the seal that
//! follows it are one step, since a fenced replica is one that takes no step in between.

use super::Breach::*;
use super::rules::catalog::{FileFloor, final_ceiling, free_lane};
use super::rules::merge::{Progress, watermark};
use super::rules::position::{Lanes, Position, TICK};
use super::rules::stamper::{Stamper, promise};
use super::{Focus, Scope};

/// Each of the model's records stands for this many, so that a few of them fill a lane's turn.
pub const RUN: u64 = 1536;
pub const FRAMES_PER_CHUNK: usize = 2;
/// The size of a lease's range, in frames. An offset counts frames too.
const CONCURRENT_RANGE: usize = 2 * FRAMES_PER_CHUNK;
const EXCLUSIVE_RANGE: usize = 8 * FRAMES_PER_CHUNK;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Record {
    pub writer: usize,
    pub sequence: u8,
}

/// A pack of one writer's consecutive records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Frame {
    pub first: Record,
    pub count: u8,
    pub position: Position,
    pub resent: Option<Bound>,
}

/// A resend's lower bound (O9).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Bound {
    pub position: Position,
    /// S9's commit mark, for the breaches that keep it. Otherwise zero.
    pub offset: usize,
}

impl Frame {
    pub fn last(&self) -> Position {
        self.position + (u64::from(self.count) * RUN - 1)
    }

    /// Each record, at the last position of its run.
    pub fn records(self) -> impl Iterator<Item = (Record, Position)> {
        (0..self.count).map(move |nth| {
            let record = Record { sequence: self.first.sequence + nth, ..self.first };
            (record, self.position + (u64::from(nth + 1) * RUN - 1))
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Stage {
    Open,
    Closed,
    Skipped,
    Provisional,
    Finalized,
    /// A trim took it whole while it was skipped, or it was granted in a lost history.
    Gone,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Secondary {
    synced: usize,
    heard: Position,
}

/// What the catalog has of a lease.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Grant {
    pub stage: Stage,
    lanes: Lanes,
    pub floor: Position,
    pub final_ceiling: Position,
    pub range: std::ops::Range<usize>,
    /// The commit mark, in frames, and the promise, as the primary last reported them.
    reported: (usize, Position),
    /// How many frames its seal keeps.
    kept: usize,
    /// How many frames are in chunks that have been trimmed.
    pub trimmed: usize,
    /// It was unsealed in a backup that was restored (S19).
    pub is_abandoned: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Lease {
    pub grant: Grant,
    /// The highest ceiling that the leader knows the primary may have.
    highest_ceiling: Position,
    pub stamper: Stamper,
    pub takes_appends: bool,
    /// All that the primary has stamped. It syncs them at once, and a seal leaves them on its disk.
    pub frames: Vec<Frame>,
    secondaries: [Secondary; 2],
    /// For the checks: the fewest frames that a seal had kept before any restore.
    pub never_cut: usize,
    /// For the checks: how many frames were readable at the last trim or removal.
    pub settled: usize,
}

/// Some of a lease's replicas: bit 0 is the primary, and bits 1 and 2 are the secondaries.
pub type Replicas = u8;
pub const SECONDARIES: Replicas = 0b110;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileStep {
    CommitTime,
    Elect,
    Grant { count: usize },
    Renew { lease: usize },
    Replicate { lease: usize, to: Replicas },
    Round { lease: usize, ticks: u32, to: Replicas },
    Report { lease: usize },
    Close { lease: usize, successors: usize },
    Skip { lease: usize, successors: usize },
    Seal { lease: usize, live: Replicas, kept: usize, successors: usize },
    SealAgain { lease: usize, kept: usize },
    Finalize { lease: usize },
    Trim { to: Position },
    Remove,
    FinishRemoval,
    Undelete,
    BackUp,
    Restore,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Presence {
    #[default]
    Present,
    Removing,
    Removed,
    Undeleted,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct File {
    pub leases: Vec<Lease>,
    /// The committed cluster time.
    pub time: Position,
    pub floor: FileFloor,
    frontier: usize,
    /// Everything at or below this has been trimmed.
    pub start: Position,
    pub presence: Presence,
    backup: Option<(Vec<Grant>, Position, FileFloor)>,
    pub is_restored: bool,
}

impl Lease {
    pub fn stage(&self) -> Stage {
        self.grant.stage
    }

    pub fn is_sealed(&self) -> bool {
        matches!(self.stage(), Stage::Provisional | Stage::Finalized | Stage::Gone)
    }

    /// How many frames all three have synced. Each of them may have been acknowledged.
    pub fn committed(&self) -> usize {
        self.secondaries[0].synced.min(self.secondaries[1].synced)
    }

    /// The frames that every reader must get.
    pub fn readable(&self) -> &[Frame] {
        &self.frames[..if self.is_sealed() { self.grant.kept } else { self.committed() }]
    }

    /// How many frames the catalog knows to be safe from a second seal.
    pub fn lasting(&self) -> usize {
        if self.stage() == Stage::Provisional { self.grant.reported.0 } else { self.readable().len() }
    }

    pub fn last_position(&self) -> Position {
        self.readable().last().map_or(Position(0), Frame::last)
    }

    /// What the catalog knows its records to be at or below. It forgets a final ceiling at the seal.
    pub fn end(&self) -> Position {
        if self.is_sealed() { self.last_position() } else { self.grant.final_ceiling }
    }

    /// The frames that its primary stamped and its seal doesn't keep.
    pub fn cut_off(&self) -> &[Frame] {
        if self.is_sealed() { &self.frames[self.grant.kept..] } else { &[] }
    }

    pub fn promise(&self, scope: &Scope) -> Position {
        let [first, second] = self.secondaries.map(|it| it.heard);
        let [first, second] =
            if scope.takes(PromiseWhatTwoHaveHeard) { [first.max(second); 2] } else { [first, second] };
        let in_flight = self.frames.get(self.committed()).filter(|_| !scope.takes(PromisePastFramesInFlight));
        promise([self.stamper.highest(), first, second], in_flight.map(|frame| frame.position))
    }

    /// What the primary's clock shows, if it is `ticks` past its last stamp or promise.
    pub fn clock(&self, ticks: u32) -> Position {
        self.stamper.highest() + TICK * ticks
    }

    /// How many frames each of `live` has synced, and the highest position that it has heard.
    fn reports(&self, live: Replicas) -> impl Iterator<Item = Secondary> {
        let primary = Secondary { synced: self.frames.len(), heard: self.stamper.highest() };
        let all = [primary, self.secondaries[0], self.secondaries[1]];
        (0..3).filter(move |slot| live & 1 << slot != 0).map(move |slot| all[slot])
    }

    /// The last position of each chunk that is in the chunk table.
    pub fn rows(&self, scope: &Scope) -> impl Iterator<Item = Position> {
        let finished = self.grant.reported.0 / FRAMES_PER_CHUNK * FRAMES_PER_CHUNK;
        let recorded = if self.is_sealed() { self.readable() } else { &self.frames[..finished] };
        let last_frames = recorded.chunks(FRAMES_PER_CHUNK).filter_map(<[Frame]>::last);
        last_frames.map(|it| if scope.takes(EndARowAtItsLastFramesStart) { it.position } else { it.last() })
    }

    fn steps(&self, scope: &Scope, lease: usize, room: usize, offer: &mut impl FnMut(FileStep)) {
        if self.stage() == Stage::Provisional {
            (self.committed()..self.grant.kept).for_each(|kept| offer(FileStep::SealAgain { lease, kept }));
            offer(FileStep::Finalize { lease });
        }
        if self.is_sealed() {
            return;
        }
        let is_open = self.stage() == Stage::Open;
        if is_open || scope.takes(RenewALeaseThatIsEnding) {
            offer(FileStep::Renew { lease });
        }
        if scope.focus == Focus::Trims {
            offer(FileStep::Report { lease });
        }
        for to in [0b010, 0b100, SECONDARIES].into_iter().filter(|_| !self.grant.is_abandoned) {
            if self.reports(to).any(|it| it.synced < self.frames.len()) {
                offer(FileStep::Replicate { lease, to });
            }
            let promises = self.takes_appends || scope.takes(PromiseAfterClosing);
            if promises && !scope.takes(PromiseOnlyByAppending) {
                offer(FileStep::Round { lease, ticks: 1, to });
            }
        }
        for successors in 0..=if is_open { room } else { 0 } {
            if is_open {
                offer(FileStep::Close { lease, successors });
                offer(FileStep::Skip { lease, successors });
            }
            for live in (1..8).filter(|_| !self.grant.is_abandoned) {
                let kept = self.reports(live).map(|it| it.synced).min().expect("one is live");
                offer(FileStep::Seal { lease, live, kept, successors });
            }
            // With no live replica, two may have lost anything, and the third has all that was committed.
            for kept in self.committed()..=self.frames.len() {
                offer(FileStep::Seal { lease, live: 0, kept, successors });
            }
        }
    }

    fn cut_to(&mut self, kept: usize) {
        self.grant.kept = kept;
        if !self.grant.is_abandoned {
            self.never_cut = self.never_cut.min(kept);
        }
    }

    fn secondaries_mut(&mut self, to: Replicas) -> impl Iterator<Item = &mut Secondary> {
        (1..).zip(&mut self.secondaries).filter(move |(slot, _)| to & 1 << slot != 0).map(|(_, it)| it)
    }
}

impl File {
    pub fn width(&self) -> usize {
        self.leases.iter().filter(|it| it.stage() == Stage::Open).count()
    }

    fn ceiling(&self, scope: &Scope) -> Position {
        self.time + TICK * scope.ceiling_ticks
    }

    pub fn steps(&self, scope: &Scope, mut offer: impl FnMut(FileStep)) {
        let may_grant = matches!(self.presence, Presence::Present | Presence::Undeleted);
        let grants_left = if may_grant { scope.leases - self.leases.len() } else { 0 };
        let room = |width: usize| scope.width.saturating_sub(width).min(grants_left).min(2);
        if self.time < Position(0) + TICK * scope.ticks {
            offer(FileStep::CommitTime);
        }
        offer(FileStep::Elect);
        let all_are_concurrent = self.leases.iter().all(|it| it.grant.lanes != Lanes::All);
        if self.width() == 0 || scope.takes(GrantWhenNoLeaseEnds) && all_are_concurrent {
            (1..=room(self.width())).for_each(|count| offer(FileStep::Grant { count }));
        }
        for (lease, it) in self.leases.iter().enumerate() {
            it.steps(scope, lease, room(self.width().saturating_sub(1)), &mut offer);
        }
        let is_waited_for = |it: &Lease| match it.stage() {
            Stage::Closed => !scope.takes(RemoveWithoutWaitingForAClosedLease),
            stage => stage == Stage::Open,
        };
        match (scope.focus, self.presence) {
            (Focus::Trims, _) => self.trims(scope).for_each(|to| offer(FileStep::Trim { to })),
            (Focus::Removal, Presence::Present) => offer(FileStep::Remove),
            (_, Presence::Removing) if !self.leases.iter().any(is_waited_for) => {
                offer(FileStep::FinishRemoval)
            }
            (_, Presence::Removed) => offer(FileStep::Undelete),
            (Focus::Restore, _) if self.backup.is_some() => offer(FileStep::Restore),
            (Focus::Restore, _) if !self.is_restored => offer(FileStep::BackUp),
            _ => {}
        }
    }

    /// The positions that the catalog may trim to, by the watermark that it can tell from the primaries' reports (O11).
    fn trims(&self, scope: &Scope) -> impl Iterator<Item = Position> {
        let skipped = self.leases.iter().filter(|it| it.stage() == Stage::Skipped);
        let rows = self.leases.iter().flat_map(|it| it.rows(scope));
        rows.chain(skipped.map(|it| it.grant.final_ceiling)).filter(|to| {
            let holding = self.leases.iter().filter(|it| match it.stage() {
                Stage::Open => !scope.takes(TrimPastAnOpenLease),
                Stage::Closed => !scope.takes(TrimPastAClosedLease),
                Stage::Skipped => *to < it.grant.final_ceiling,
                _ => false,
            });
            let progress =
                |it: &Lease| Progress { promise: it.grant.reported.1, final_ceiling: it.grant.final_ceiling };
            let unlisted = self.floor.for_later_grants(self.time, self.width() == 0);
            self.start < *to && *to <= watermark(holding.map(progress), unlisted)
        })
    }

    pub fn take(&mut self, scope: &Scope, step: FileStep) {
        let ceiling = self.ceiling(scope);
        match step {
            FileStep::CommitTime => self.time = self.time + TICK,
            FileStep::Elect => {
                if scope.takes(SetTheTimeBackAtAnElection) {
                    self.time = Position(0);
                }
                let inherited = if scope.takes(ForgetCeilingsAtAnElection) { self.time } else { ceiling };
                let open = self.leases.iter_mut().filter(|it| it.stage() == Stage::Open);
                open.for_each(|it| it.highest_ceiling = inherited);
            }
            FileStep::Grant { count } => self.grant(scope, count, self.floor),
            FileStep::Renew { lease } => {
                let is_uncommitted = scope.takes(GiveACeilingFromAnUncommittedTime);
                let it = &mut self.leases[lease];
                it.highest_ceiling = if is_uncommitted { ceiling + TICK * 2 } else { ceiling };
                it.stamper.raise_ceiling(it.highest_ceiling);
            }
            FileStep::Replicate { lease, to } => {
                let it = &mut self.leases[lease];
                let ends = Vec::from_iter(it.frames.iter().map(Frame::last));
                for secondary in it.secondaries_mut(to).filter(|it| it.synced < ends.len()) {
                    secondary.heard = secondary.heard.max(ends[secondary.synced]);
                    secondary.synced += 1;
                }
            }
            FileStep::Round { lease, ticks, to } => {
                let it = &mut self.leases[lease];
                if scope.takes(PromiseAboveTheCeiling) {
                    it.stamper.raise_ceiling(it.clock(ticks));
                }
                let position = it.stamper.begin_round(it.clock(ticks));
                it.secondaries_mut(to).for_each(|it| it.heard = position);
            }
            FileStep::Report { lease } => {
                let it = &mut self.leases[lease];
                it.grant.reported = (it.committed(), it.promise(scope));
            }
            FileStep::Close { lease, successors } => {
                let it = &mut self.leases[lease];
                it.takes_appends = false;
                let report =
                    if scope.takes(CloseAtThePromise) { it.promise(scope) } else { it.stamper.highest() };
                let (end, used) = (final_ceiling([report], it.highest_ceiling), it.frames.len());
                self.end_lease(scope, lease, Stage::Closed, end, used, successors);
            }
            FileStep::Skip { lease, successors } => {
                let it = &self.leases[lease];
                let ceiling =
                    if scope.takes(SkipAtTheCommittedTime) { self.time } else { it.highest_ceiling };
                self.end_lease(
                    scope,
                    lease,
                    Stage::Skipped,
                    final_ceiling([], ceiling),
                    EXCLUSIVE_RANGE,
                    successors,
                );
            }
            FileStep::Seal { lease, live, kept, successors } => {
                self.seal(scope, lease, live, kept, successors)
            }
            FileStep::SealAgain { lease, kept } => self.leases[lease].cut_to(kept),
            FileStep::Finalize { lease } => self.leases[lease].grant.stage = Stage::Finalized,
            FileStep::Trim { to } => self.trim(scope, to),
            FileStep::Remove => self.presence = Presence::Removing,
            FileStep::FinishRemoval => {
                self.presence = Presence::Removed;
                self.leases.iter_mut().for_each(|it| it.settled = it.committed());
            }
            FileStep::Undelete => {
                self.presence = Presence::Undeleted;
                if scope.takes(ForgetTheFloorAtARemoval) {
                    self.floor = FileFloor::default();
                }
            }
            FileStep::BackUp => {
                let grants = self.leases.iter().map(|it| it.grant.clone()).collect();
                self.backup = Some((grants, self.time, self.floor));
            }
            FileStep::Restore => self.restore(scope),
        }
        // The two are interchangeable, so keeping them in order makes for fewer states.
        self.leases.iter_mut().for_each(|it| it.secondaries.sort());
    }

    fn seal(&mut self, scope: &Scope, lease: usize, live: Replicas, kept: usize, successors: usize) {
        let it = &mut self.leases[lease];
        let by_frames = if live == 0 { SealFromDisksAtTheLastFrame } else { SealFromMemoryAtTheLastFrame };
        let end = match scope.takes(by_frames) {
            true => it.frames[..kept].last().map_or(it.grant.floor, Frame::last),
            false => final_ceiling(it.reports(live).map(|it| it.heard), it.highest_ceiling),
        };
        // A live replica's report has a commit mark.
        it.grant.reported.0 = if live == 0 { it.grant.reported.0 } else { it.committed() };
        it.cut_to(kept);
        it.takes_appends = false;
        let stage = if kept > it.grant.reported.0 { Stage::Provisional } else { Stage::Finalized };
        self.end_lease(scope, lease, stage, end, kept, successors);
    }

    /// One log entry ends a lease, fixes its final ceiling, and grants its successors (O4, O5).
    fn end_lease(
        &mut self,
        scope: &Scope,
        lease: usize,
        stage: Stage,
        end: Position,
        used: usize,
        count: usize,
    ) {
        let grant = &mut self.leases[lease].grant;
        if std::mem::replace(&mut grant.stage, stage) != Stage::Open {
            return;
        }
        grant.final_ceiling = end;
        if grant.lanes == Lanes::All {
            grant.range.end = grant.range.start + used.next_multiple_of(FRAMES_PER_CHUNK);
            self.frontier = grant.range.end;
        }
        self.floor.handle_lease_end(end);
        self.grant(
            scope,
            count,
            if scope.takes(GrantAboveThePredecessorAlone) { FileFloor(end) } else { self.floor },
        );
    }

    fn grant(&mut self, scope: &Scope, count: usize, floor: FileFloor) {
        let floor =
            if scope.takes(GrantBelowTheCommittedTime) { floor.0 } else { floor.for_grant(self.time) };
        let is_concurrent = self.width() + count > 1;
        for _ in 0..count {
            let open = self.leases.iter().filter(|it| it.stage() == Stage::Open && !scope.takes(ShareALane));
            let taken = Vec::from_iter(open.map(|it| it.grant.lanes));
            let lanes =
                if is_concurrent { free_lane(&taken).expect("the width is small") } else { Lanes::All };
            let range =
                self.frontier..self.frontier + if is_concurrent { CONCURRENT_RANGE } else { EXCLUSIVE_RANGE };
            self.frontier = range.end;
            let grant = Grant {
                stage: Stage::Open,
                lanes,
                floor,
                final_ceiling: Position::MAX,
                range,
                reported: (0, floor),
                kept: 0,
                trimmed: 0,
                is_abandoned: false,
            };
            self.leases.push(Lease {
                grant,
                highest_ceiling: self.ceiling(scope),
                stamper: Stamper::new(lanes, floor, self.ceiling(scope)),
                takes_appends: true,
                frames: Vec::new(),
                secondaries: [Secondary { synced: 0, heard: floor }; 2],
                never_cut: usize::MAX,
                settled: 0,
            });
        }
    }

    /// Drops the chunks and the skipped leases that end at or below `to`. The file then starts at the highest of those ends.
    fn trim(&mut self, scope: &Scope, to: Position) {
        for it in &mut self.leases {
            let rows = Vec::from_iter(it.rows(scope).take_while(|last| *last <= to));
            it.grant.trimmed = it.grant.trimmed.max(rows.len() * FRAMES_PER_CHUNK);
            self.start = rows.into_iter().fold(self.start, Position::max);
            if it.stage() == Stage::Skipped && it.grant.final_ceiling <= to {
                (it.grant.kept, it.grant.trimmed) = (it.committed(), it.committed());
                (it.grant.stage, it.takes_appends) = (Stage::Gone, false);
                if !scope.takes(DropASkippedLeaseInSilence) {
                    self.start = self.start.max(it.grant.final_ceiling);
                }
            }
            it.settled = it.readable().len();
        }
    }

    /// Goes back to the backup, and accepts the loss. The model *assumes* that the leap passes every ceiling of the lost
    /// history, which in life rests on the coordinators' clocks and the servers' memories (O12).
    fn restore(&mut self, scope: &Scope) {
        let (grants, time, floor) = self.backup.take().expect("it was offered");
        self.time = if scope.takes(AcceptALossWithoutALeap) { time } else { self.ceiling(scope) };
        (self.floor, self.is_restored) = (floor, true);
        for (lease, it) in self.leases.iter_mut().enumerate() {
            it.takes_appends = false;
            match grants.get(lease) {
                None => (it.grant.stage, it.grant.kept) = (Stage::Gone, 0),
                Some(grant) if matches!(grant.stage, Stage::Provisional | Stage::Finalized) => {}
                Some(grant) => {
                    let final_ceiling = grant.final_ceiling.min(self.time);
                    it.grant =
                        Grant { stage: Stage::Skipped, final_ceiling, is_abandoned: true, ..grant.clone() };
                    self.floor.handle_lease_end(final_ceiling);
                }
            }
        }
    }
}
