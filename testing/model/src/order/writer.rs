//! A writer, which may change leases (O8), and its requests, which may be refused, or arrive late or never.

use super::Breach::*;
use super::Scope;
use super::file::{Bound, File, Frame, Lease, RUN, Record, Stage};
use super::rules::position::Position;

const IN_TRANSIT_MAX: usize = 2;
/// How many sends of one pack to one lease may be in doubt.
const SENDS_MAX: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Request {
    lease: usize,
    pack: usize,
    oldest_outstanding: usize,
    above: Position,
    resent: Option<Bound>,
}

/// What a writer knows of one pack's sends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Sends {
    bound: Option<Bound>,
    /// How many went to the writer's present lease, and haven't been refused.
    here: u8,
    /// One that wasn't refused went to an earlier lease.
    elsewhere: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriterStep {
    /// It moves, if the lease isn't its own, and sends its next pack.
    Send {
        lease: usize,
    },
    Arrive {
        request: usize,
        ticks: u32,
    },
    Refuse {
        request: usize,
    },
    HearAnswer,
    /// Its connection fails, so it will send its outstanding packs again.
    Reconnect,
    GiveUp,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Writer {
    id: usize,
    lease: Option<usize>,
    /// The first pack that has no outcome, and the next to send.
    oldest: usize,
    next: usize,
    /// Whatever it sends must be stamped above this.
    above: Position,
    packs: Vec<Sends>,
    in_transit: Vec<Request>,
}

impl Writer {
    pub fn new(id: usize, scope: &Scope) -> Self {
        let packs = vec![Sends::default(); scope.packs[id].len()];
        Self { id, lease: None, oldest: 0, next: 0, above: Position(0), packs, in_transit: Vec::new() }
    }

    fn first_record(&self, scope: &Scope, pack: usize) -> Record {
        Record { writer: self.id, sequence: scope.packs[self.id][..pack].iter().sum() }
    }

    fn is_in_doubt(&self) -> bool {
        self.packs.iter().any(|sends| sends.here > 0)
    }

    fn answer(&self, scope: &Scope, file: &File) -> Option<Frame> {
        let lease = &file.leases[self.lease.filter(|_| self.oldest < self.next)?];
        let record = self.first_record(scope, self.oldest);
        lease.frames[..lease.committed()].iter().copied().find(|frame| frame.first == record)
    }

    /// The frame that the primary would make of a request, if it is the writer's next (S8) and there is room for it.
    fn stamp(&self, scope: &Scope, lease: &mut Lease, request: Request, ticks: u32) -> Option<Frame> {
        let taken = lease.frames.iter().rfind(|frame| frame.first.writer == self.id);
        let expected = taken.map_or(0, |frame| frame.first.sequence + frame.count);
        let expected = expected.max(self.first_record(scope, request.oldest_outstanding).sequence);
        let (first, count) = (self.first_record(scope, request.pack), scope.packs[self.id][request.pack]);
        let range = &lease.grant.range;
        if !lease.takes_appends || first.sequence != expected || lease.frames.len() >= range.len() {
            return None;
        }
        let resent = request.resent.filter(|bound| match scope.breach {
            Some(UnmarkABoundFromTheLeasesFirstOffsetOn) => bound.offset < range.start,
            Some(UnmarkABoundWithinTheLeasesRange) => !range.contains(&bound.offset),
            Some(UnmarkABoundAboveTheLeasesFloor) => bound.position < lease.grant.floor,
            _ => true,
        });
        let positions = if scope.takes(StampAPackAsOneRecord) { RUN } else { u64::from(count) * RUN };
        let position = lease.stamper.stamp(lease.clock(ticks), request.above, [positions]).ok()?[0];
        Some(Frame { first, count, position, resent })
    }

    pub fn steps(&self, scope: &Scope, file: &File, mut offer: impl FnMut(WriterStep)) {
        let has_ended = self.lease.is_none_or(|own| file.leases[own].stage() != Stage::Open);
        let may_leave = has_ended || !self.is_in_doubt() || scope.takes(LeaveAnOpenLeaseInDoubt);
        for (lease, it) in file.leases.iter().enumerate() {
            let can_send = match self.lease == Some(lease) {
                true => self.packs.get(self.next).is_some_and(|it| it.here < SENDS_MAX) && !it.is_sealed(),
                false => self.oldest < self.packs.len() && it.stage() == Stage::Open && may_leave,
            };
            if can_send && self.in_transit.len() < IN_TRANSIT_MAX {
                offer(WriterStep::Send { lease });
            }
        }
        for request in 0..self.in_transit.len() {
            (0..2).for_each(|ticks| offer(WriterStep::Arrive { request, ticks }));
            if scope.sends_fail {
                offer(WriterStep::Refuse { request });
            }
        }
        if self.answer(scope, file).is_some() {
            offer(WriterStep::HearAnswer);
        }
        if scope.sends_fail && self.oldest < self.next {
            offer(WriterStep::GiveUp);
            offer(WriterStep::Reconnect);
        }
    }

    pub fn take(&mut self, scope: &Scope, file: &mut File, step: WriterStep) {
        match step {
            WriterStep::Send { lease } => {
                if self.lease != Some(lease) {
                    self.move_to(scope, file, lease);
                }
                self.send(scope, &file.leases[lease], lease);
            }
            // A request that isn't stamped is a repeat, or is one whose refusal is lost.
            WriterStep::Arrive { request, ticks } => {
                let request = self.in_transit.remove(request);
                let lease = &mut file.leases[request.lease];
                let frame = self.stamp(scope, lease, request, ticks);
                lease.frames.extend(frame);
            }
            WriterStep::Refuse { request } => {
                let request = self.in_transit.remove(request);
                if Some(request.lease) == self.lease && request.pack >= self.oldest {
                    let sends = &mut self.packs[request.pack];
                    sends.here = if scope.takes(TakeOneRefusalForAll) { 0 } else { sends.here - 1 };
                    sends.bound = sends.bound.filter(|_| sends.here > 0 || sends.elsewhere);
                    self.next = self.oldest;
                }
            }
            WriterStep::HearAnswer => {
                let frame = self.answer(scope, file).expect("it was offered");
                if !scope.takes(MoveWithoutNamingTheLastPosition) {
                    self.above = self.above.max(frame.last());
                }
                // The primary takes nothing older from now on, so the packs that were given up on are settled too.
                self.oldest += 1;
                self.packs[..self.oldest].fill(Sends::default());
            }
            WriterStep::Reconnect => self.next = self.oldest,
            WriterStep::GiveUp => {
                if scope.takes(ForgetARecordThatWasGivenUpOn) {
                    self.packs[self.oldest] = Sends::default();
                }
                self.oldest += 1;
            }
        }
    }

    /// Nothing can come of these, and forgetting them makes for fewer states.
    pub fn drop_requests_to_sealed_leases(&mut self, file: &File) {
        self.in_transit.retain(|request| !file.leases[request.lease].is_sealed());
    }

    fn move_to(&mut self, scope: &Scope, file: &File, lease: usize) {
        if self.is_in_doubt() && !scope.takes(ResendWithoutNamingTheFilesFloor) {
            self.above = self.above.max(file.floor.0);
        }
        for sends in &mut self.packs {
            sends.elsewhere |= std::mem::take(&mut sends.here) > 0;
        }
        (self.lease, self.next) = (Some(lease), self.oldest);
    }

    fn send(&mut self, scope: &Scope, it: &Lease, lease: usize) {
        let sends = &mut self.packs[self.next];
        if sends.bound.is_none() || scope.takes(RenewTheBoundAtEachSend) {
            self.above = self.above.max(it.promise(scope));
            let offset = if scope.has_offset_bounds() { it.grant.range.start + it.committed() } else { 0 };
            sends.bound = Some(Bound { position: self.above, offset });
        }
        sends.here += 1;
        let resent = sends.bound.filter(|_| sends.elsewhere);
        self.in_transit.push(Request {
            lease,
            pack: self.next,
            oldest_outstanding: self.oldest,
            above: self.above,
            resent,
        });
        self.next += 1;
    }
}
