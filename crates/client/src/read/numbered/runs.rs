//! Which record has the next number, by a page of the catalog's runs (T5, T6, T9). It does no IO.

use std::collections::VecDeque;

use protocol::messages::consumers::KnownTrim;
use protocol::messages::numbers::{FileNumbers, Leap, LeapCause, LiveLease, Run, RunPage};
use protocol::{Offset, RecordNumber};

use crate::Error;
use crate::read::gaps::{Gap, Gaps};

/// Which of the numbers that name no stored record a reader may pass in silence.
#[derive(Clone, Copy)]
pub struct Tolerance {
    /// Trimmed numbers, as long as there has been no trim since this one.
    pub trim: KnownTrim,
    /// The leaps at which records may have been lost or numbered again.
    pub leaps: bool,
}

impl Tolerance {
    pub const ANY: Self =
        Self { trim: KnownTrim { below: RecordNumber(u64::MAX), start: Offset(u64::MAX) }, leaps: true };
}

#[derive(Debug, PartialEq, Eq)]
pub enum Next {
    /// This run has the number.
    Run(Run),
    /// No record has a number from there up to this one.
    SkipTo(RecordNumber),
    /// The page doesn't say.
    AnotherPage,
    /// The catalog has yet to give the number. This lease's committed records have the numbers from `first` on (T4).
    Live { lease: LiveLease, first: RecordNumber },
    /// Nobody has given the number yet.
    Unnumbered,
}

/// What is left of a [`RunPage`].
pub struct Runs {
    numbers: FileNumbers,
    runs: VecDeque<Run>,
    leaps: Vec<Leap>,
    until: RecordNumber,
    live: Option<LiveLease>,
    dead_below: RecordNumber,
    /// The file's start, if the page has trimmed numbers. A trim of a wide file may move only this.
    start: Offset,
}

impl Runs {
    pub fn new(
        RunPage { numbers, runs, leaps, until, live, dead_below, .. }: RunPage,
        start: Offset,
    ) -> Self {
        Self { numbers, runs: runs.into(), leaps, until, live, dead_below: *dead_below, start }
    }

    /// What a reader at `number` does next. `number` may never fall.
    pub fn next(&mut self, number: RecordNumber, tolerance: Tolerance) -> Result<Next, Error> {
        while self.runs.pop_front_if(|run| run.first + u64::from(run.count) <= number).is_some() {}
        match self.runs.front() {
            Some(run) if run.first <= number => Ok(Next::Run(*run)),
            Some(run) => self.pass_gap(number, run.first, tolerance),
            None if number >= self.numbers.next => {
                Ok(self.live.map_or(Next::Unnumbered, |lease| Next::Live { lease, first: self.numbers.next }))
            }
            None if number >= self.until => Ok(Next::AnotherPage),
            None => self.pass_gap(number, self.until, tolerance),
        }
    }

    /// Like [`next`](Self::next), but a read that allows gaps names the numbers that would have stopped it, and skips them.
    pub fn next_past_gap(
        &mut self,
        number: RecordNumber,
        tolerance: Tolerance,
        gaps: &Gaps,
    ) -> Result<Next, Error> {
        let stop = match self.next(number, tolerance) {
            Err(stop) if gaps.are_allowed() => stop,
            next => return next,
        };
        let Next::SkipTo(to) = self.next(number, Tolerance::ANY)? else { return Err(stop) };
        gaps.pass(match stop {
            Error::Leapt { cause, .. } => Gap::Leap(number..to, cause),
            _ => Gap::TrimmedNumbers(number..to),
        })?;
        Ok(Next::SkipTo(to))
    }

    /// The live lease has ended, so its other records must wait for the catalog.
    pub fn handle_live_end(&mut self) {
        self.live = None;
    }

    fn pass_gap(&self, number: RecordNumber, end: RecordNumber, tolerance: Tolerance) -> Result<Next, Error> {
        // Leaps and withdrawn numbers can follow each other, and a reader that is told where to go on must clear them all.
        let to = if number < self.numbers.trimmed_below { number } else { end };
        let leap = self.leaps.iter().find(|leap| number < leap.numbers.end);
        if let Some(&Leap { ref numbers, cause }) = leap.filter(|leap| leap.numbers.start <= number) {
            let may_pass = tolerance.leaps || !cause.stops_readers();
            let leapt = Error::Leapt { from: numbers.start, to: to.max(numbers.end), cause };
            return may_pass.then_some(Next::SkipTo(numbers.end)).ok_or(leapt);
        }
        let end = leap.map_or(end, |leap| leap.numbers.start.min(end));
        let trimmed_below = self.numbers.trimmed_below;
        if number < trimmed_below {
            let may_pass = trimmed_below <= tolerance.trim.below && self.start <= tolerance.trim.start;
            return may_pass
                .then_some(Next::SkipTo(end.min(trimmed_below)))
                .ok_or(Error::NumberTrimmed { first: trimmed_below });
        }
        if number < self.dead_below {
            return Ok(Next::SkipTo(end.min(self.dead_below)));
        }
        // The numbers were withdrawn, and a read may well end before the leap that follows them.
        let is_lost_history = leap.is_some_and(|leap| leap.cause == LeapCause::LostHistory);
        let cause = if is_lost_history { LeapCause::LostHistory } else { LeapCause::GivenUp };
        tolerance.leaps.then_some(Next::SkipTo(end)).ok_or(Error::Leapt { from: number, to, cause })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STRICT: Tolerance =
        Tolerance { trim: KnownTrim { below: RecordNumber(0), start: Offset(0) }, leaps: false };

    fn run(first: u64) -> Run {
        Run { first: RecordNumber(first), count: 10, lease: Default::default(), start: Default::default() }
    }

    /// Numbers 10 to 19 have been trimmed and 30 to 39 withdrawn, and 50 to 59 are a leap.
    fn page(cause: LeapCause) -> Runs {
        let numbers =
            FileNumbers { first: RecordNumber(0), trimmed_below: RecordNumber(20), next: RecordNumber(80) };
        let leaps = vec![Leap { numbers: RecordNumber(50)..RecordNumber(60), cause }];
        Runs {
            numbers,
            runs: [0, 20, 40, 60].map(run).into(),
            leaps,
            until: RecordNumber(70),
            live: None,
            dead_below: RecordNumber(0),
            start: Offset(0),
        }
    }

    #[test]
    fn no_number_is_passed_in_silence_unless_the_reader_allows_it() {
        let cause = LeapCause::GivenUp;
        let leapt = |from, to| Error::Leapt { from: RecordNumber(from), to: RecordNumber(to), cause };
        let trimmed = Error::NumberTrimmed { first: RecordNumber(20) };
        for (number, error, end) in [(10, trimmed, 20), (30, leapt(30, 40), 40), (55, leapt(50, 60), 60)] {
            assert_eq!(page(cause).next(RecordNumber(number), STRICT), Err(error));
            assert_eq!(
                page(cause).next(RecordNumber(number), Tolerance::ANY),
                Ok(Next::SkipTo(RecordNumber(end)))
            );
        }
        let before_the_last_trim =
            Tolerance { trim: KnownTrim { below: RecordNumber(15), start: Offset(0) }, ..STRICT };
        assert!(page(cause).next(RecordNumber(10), before_the_last_trim).is_err());
    }

    #[test]
    fn a_page_leads_through_its_runs_and_harmless_leaps_to_the_next_page() {
        let mut page = page(LeapCause::AbsentDisk);
        let steps = [9, 49, 50, 70, 80].map(|number| page.next(RecordNumber(number), STRICT).unwrap());
        let leap = Next::SkipTo(RecordNumber(60));
        assert_eq!(steps, [Next::Run(run(0)), Next::Run(run(40)), leap, Next::AnotherPage, Next::Unnumbered]);
    }
}
