//! The readers of a file whose first lease may grow after they have passed it.

use super::{File, Scope, Shortcut};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// One reader, or several that pass a cursor on. It knows how long the first lease was when it read that.
    Follower,
    /// A batch job with a split for each lease, which are read in either order.
    Splits,
    /// A new reader for each frame, which starts from a bare offset, and so can't know what the earlier ones saw.
    BareOffsets,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    CutSplits,
    FirstLease,
    LateFrames,
    NextFrame,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Reader {
    /// The first lease's length when the splits were cut.
    cut_at: Option<u8>,
    /// How many frames of each lease it has passed.
    first_lease: Option<u8>,
    second_lease: usize,
    delivered: Vec<u8>,
    /// It has given an error, which names the frames that it missed.
    pub has_stopped: bool,
}

impl Kind {
    pub(super) fn steps(self) -> &'static [Step] {
        match self {
            Self::Follower => &[Step::FirstLease, Step::LateFrames, Step::NextFrame],
            Self::Splits => &[Step::CutSplits, Step::FirstLease, Step::NextFrame],
            Self::BareOffsets => &[Step::FirstLease, Step::NextFrame],
        }
    }
}

impl Reader {
    pub fn take(&mut self, scope: &Scope, step: Step, file: &File) -> Option<()> {
        let must_cut = scope.reader == Kind::Splits && self.cut_at.is_none();
        (!self.has_stopped && must_cut == (step == Step::CutSplits)).then_some(())?;
        match step {
            Step::CutSplits => self.cut_at = Some(file.length),
            Step::FirstLease => {
                let length =
                    self.cut_at.filter(|_| !scope.takes(Shortcut::LetSplitsGrow)).unwrap_or(file.length);
                self.first_lease.replace(length).is_none().then_some(())?;
                // A job's output is put together in the order of its splits.
                self.delivered.splice(..0, 0..length);
            }
            Step::LateFrames => self.read_late_frames(file)?,
            Step::NextFrame => self.read_next_frame(scope, file)?,
        }
        Some(())
    }

    /// Delivers the late records that it has had no copy of, unless a commit is proved or they would be out of order.
    fn read_late_frames(&mut self, file: &File) -> Option<()> {
        let passed = self.first_lease.replace(file.length)?;
        let missed = Vec::from_iter((passed..file.length).filter(|record| !self.delivered.contains(record)));
        self.has_stopped = file.proved > passed || missed.iter().any(|it| Some(it) < self.delivered.last());
        if !self.has_stopped {
            self.delivered.extend(missed);
        }
        Some(())
    }

    fn read_next_frame(&mut self, scope: &Scope, file: &File) -> Option<()> {
        // The frames of the first lease that count as earlier copies.
        let counted = match scope.reader {
            Kind::Follower => self.first_lease?,
            Kind::Splits => self.cut_at?,
            Kind::BareOffsets => self.first_lease.map(|_| file.sealed)?,
        };
        let counted = if scope.takes(Shortcut::LookBackAtLateFrames) { file.length } else { counted };
        let record = *file.second_lease.get(self.second_lease)?;
        if record >= counted && !file.second_lease[..self.second_lease].contains(&record) {
            self.delivered.push(record);
        }
        self.second_lease += 1;
        Some(())
    }

    /// Readers from bare offsets may repeat a late record, since the only other choice is to risk losing it.
    pub fn is_in_order(&self, scope: &Scope, file: &File) -> bool {
        let is_excused = |nth: usize| {
            let record = &self.delivered[nth];
            scope.reader == Kind::BareOffsets
                && (file.sealed..file.length).contains(record)
                && self.delivered[..nth].contains(record)
        };
        (0..self.delivered.len())
            .filter(|nth| !is_excused(*nth))
            .map(|nth| self.delivered[nth])
            .is_sorted_by(|a, b| a < b)
    }

    /// Whether it is at the file's end with no error, and lacks a record of the second lease or one of the `acknowledged`.
    /// Only a follower is owed those that come back after it has begun.
    pub fn has_missed_any(&self, scope: &Scope, file: &File, acknowledged: u8) -> bool {
        let Some(passed) = self.first_lease else { return false };
        let is_at_end = self.second_lease == file.second_lease.len()
            && (scope.reader != Kind::Follower || passed == file.length);
        let mut owed = (0..acknowledged.min(passed)).chain(file.second_lease.iter().copied());
        is_at_end && !self.has_stopped && owed.any(|record| !self.delivered.contains(&record))
    }
}
