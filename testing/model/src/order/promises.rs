//! What must hold in every state.

use super::Breach::{
    ExpectALossToRepeatNothing, ExpectAPositionToRepeatNothing, ExpectOneOrderAcrossASecondSeal,
};
use super::file::{Frame, Lease, Presence, Record, Stage};
use super::rules::position::Position;
use super::{Focus, Scope, State};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Two records of the file have one position.
    SharedPosition,
    /// A reader has passed a record without delivering it, or delivered it at a later place than a replay would.
    Missed,
    Repeated,
    /// One writer's records were delivered out of their order.
    OutOfOrder,
    /// A bounded read ended without a record that had been acknowledged before it began.
    FalseEnd,
    /// A window of time has given a record that the file no longer has there.
    Truncated,
    StoredBelowATrim,
    AcknowledgedAfterRemoval,
    /// All faults have ended, and a reader still can't get every record.
    Stuck,
}

impl State {
    /// The file's frames. An accepted loss may bring back some that a seal had cut off, and no promise covers those (O12).
    pub(super) fn frames(&self, scope: &Scope) -> impl Iterator<Item = &Frame> {
        let covered =
            |it: &Lease| if scope.takes(ExpectALossToRepeatNothing) { usize::MAX } else { it.never_cut };
        self.file.leases.iter().flat_map(move |it| it.readable().iter().take(covered(it)))
    }

    /// A reader that misses nothing and repeats nothing has delivered each record at its first position, in the order of
    /// those positions. That is what a replay does, so these checks also show that all readers get one order.
    pub(super) fn fault(&self, scope: &Scope) -> Option<Fault> {
        let mut frames = Vec::from_iter(self.frames(scope));
        frames.sort_by_key(|frame| frame.position);
        if frames.windows(2).any(|pair| pair[0].last() >= pair[1].position) {
            return Some(Fault::SharedPosition);
        }
        let stored = Vec::from_iter(frames.iter().flat_map(|frame| frame.records()));
        let delivered = Vec::from_iter(self.readers.iter().flat_map(|reader| &reader.delivered).copied());
        let unfinished = self.readers.iter().find(|reader| reader.until != Some(reader.at));
        let passed = unfinished.map_or(Position::MAX, |reader| reader.at);
        let is_delivered = |(record, position): &(Record, Position)| {
            delivered.iter().any(|(other, at)| other == record && at <= position)
        };
        if !stored.iter().take_while(|(_, position)| *position <= passed).all(is_delivered) {
            return Some(Fault::Missed);
        }
        let must_stay = scope.focus == Focus::Windows || scope.takes(ExpectOneOrderAcrossASecondSeal);
        if must_stay && self.has_delivered_what_is_cut_off() {
            return Some(Fault::Truncated);
        }
        if self.readers[0].gave_false_end {
            return Some(Fault::FalseEnd);
        }
        self.fault_in_deliveries(scope, &stored, &delivered).or_else(|| self.fault_in_leases(scope))
    }

    fn has_delivered_what_is_cut_off(&self) -> bool {
        // A stamp that no live replica heard may be given again, even to a resend of the same record.
        let stored = || self.file.leases.iter().flat_map(Lease::readable).flat_map(|frame| frame.records());
        let mut cut_off = self.file.leases.iter().flat_map(Lease::cut_off).flat_map(|frame| frame.records());
        cut_off.any(|copy| {
            self.readers.iter().any(|it| it.delivered.contains(&copy)) && stored().all(|it| it != copy)
        })
    }

    fn fault_in_deliveries(
        &self,
        scope: &Scope,
        stored: &[(Record, Position)],
        delivered: &[(Record, Position)],
    ) -> Option<Fault> {
        let is_in = |frames: &[Frame], copy| frames.iter().flat_map(|it| it.records()).any(|it| it == copy);
        let leases = || self.file.leases.iter().filter(|_| !scope.takes(ExpectALossToRepeatNothing));
        let came_back = |copy| {
            leases().any(|it| {
                it.grant.is_abandoned && is_in(it.frames.get(it.never_cut..).unwrap_or_default(), copy)
            })
        };
        let is_abandoned = |copy| leases().any(|it| it.grant.is_abandoned && is_in(&it.frames, copy));
        // O10 and O12: a reader that has only a position may repeat a record whose first copy it can't find or trust.
        let is_exact = matches!(scope.focus, Focus::Cursor | Focus::Windows)
            || scope.takes(ExpectAPositionToRepeatNothing);
        let may_repeat = |copy: (Record, Position)| {
            !is_exact && (!stored.contains(&copy) || copy.1 <= self.file.start || is_abandoned(copy))
        };
        let delivered = Vec::from_iter(delivered.iter().copied().filter(|copy| !came_back(*copy)));
        for (nth, &(record, at)) in delivered.iter().enumerate() {
            let mut earlier = delivered[..nth].iter().filter(|(other, _)| other.writer == record.writer);
            match earlier.clone().rfind(|(other, _)| *other == record) {
                Some(copy) if !may_repeat(*copy) => return Some(Fault::Repeated),
                // Until the first window is finished, the second's records have no known predecessors.
                None if earlier.any(|(other, before)| other.sequence > record.sequence && *before < at) => {
                    return Some(Fault::OutOfOrder);
                }
                _ => {}
            }
        }
        None
    }

    fn fault_in_leases(&self, scope: &Scope) -> Option<Fault> {
        self.file.leases.iter().find_map(|it| {
            let first_new = it.readable().get(it.settled);
            if scope.focus == Focus::Trims && first_new.is_some_and(|frame| frame.position <= self.file.start)
            {
                return Some(Fault::StoredBelowATrim);
            }
            // That a skipped lease has stopped rests on the rate of its primary's clock (S3), which this model doesn't trust.
            let may_commit = self.file.presence != Presence::Removed || it.stage() != Stage::Closed;
            (!may_commit && it.committed() > it.settled).then_some(Fault::AcknowledgedAfterRemoval)
        })
    }
}

/// Something that random runs must reach, so that their passing means something.
pub(super) type Situation = (&'static str, fn(&State) -> bool);

pub(super) fn situations(focus: Focus) -> Vec<Situation> {
    let delivers: Situation = ("ten records are delivered", |it| {
        it.readers.iter().map(|it| it.delivered.len()).sum::<usize>() >= 10
    });
    let looks_back: Situation = ("a look-back finds a copy", |it| it.readers.iter().any(|it| it.found_copy));
    let goes_back: Situation = ("a resend is stored at a lower offset than its first copy", |it| {
        let leases = &it.file.leases;
        leases.iter().enumerate().any(|(lease, older)| {
            let mut later = leases[lease + 1..].iter().flat_map(Lease::readable);
            later.any(|first| {
                older.readable().iter().any(|it| it.first == first.first && it.position > first.position)
            })
        })
    });
    let own: Situation = match focus {
        Focus::Cursor | Focus::Position | Focus::BoundedReads => {
            ("a delivered record is truncated", State::has_delivered_what_is_cut_off)
        }
        Focus::Windows => ("the windows divide a pack", |it| {
            let mut frames = it.file.leases.iter().flat_map(Lease::readable);
            frames.any(|frame| {
                it.readers.iter().all(|reader| frame.records().any(|it| reader.delivered.contains(&it)))
            })
        }),
        Focus::Trims => ("a trim takes a skipped lease with records", |it| {
            it.file.leases.iter().any(|it| it.stage() == Stage::Gone && it.committed() > 0)
        }),
        Focus::Removal => ("an undeleted file has a lease", |it| {
            it.file.presence == Presence::Undeleted && it.file.width() > 0
        }),
        Focus::Restore => ("a frame that was cut off comes back", |it| {
            it.file.leases.iter().any(|it| it.readable().len() > it.never_cut)
        }),
    };
    vec![delivers, looks_back, goes_back, own]
}
