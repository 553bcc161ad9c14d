//! The one place where a read goes on without records that are lost or trimmed, and says so (S16).

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use protocol::messages::numbers::LeapCause;
use protocol::{Offset, RecordNumber};

use super::ReadOptions;
use crate::Error;

/// How many gaps a reader remembers having named. Its stages can meet one gap several times in a row.
const NAMED_GAPS_KEPT: usize = 64;

/// A range that a read has passed because it [allows gaps](ReadOptions::allow_gaps). Otherwise it would have been an error.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Gap {
    /// See [`Error::Lost`].
    #[error("passed offsets {} to {}, where acknowledged records may have been lost", .0.start, .0.end)]
    Lost(Range<Offset>),
    /// See [`Error::Trimmed`].
    #[error("passed offsets {} to {}, which have been trimmed", .0.start, .0.end)]
    Trimmed(Range<Offset>),
    /// See [`Error::Leapt`].
    #[error("passed numbers {} to {}, where records may be missing because {}", .0.start, .0.end, .1)]
    Leap(Range<RecordNumber>, LeapCause),
    /// See [`Error::NumberTrimmed`].
    #[error("passed numbers {} to {}, which have been trimmed", .0.start, .0.end)]
    TrimmedNumbers(Range<RecordNumber>),
    /// See [`Error::WindowTrimmed`].
    #[error("passed the part of the window of time that may have been trimmed")]
    TrimmedWindow,
    /// A file of a directory or a pattern has been removed, or is beyond the token's rights. See [`Error::RemovedMidway`].
    #[error("passed a file that has gone, with any records of it that hadn't been read")]
    Removed,
    /// See [`Error::ForgottenMoves`].
    #[error("passed any files that have come to the directory and left it since it was last read")]
    ForgottenMoves,
    /// A gap in one of several files.
    #[error("{0}: {1}")]
    InFile(String, Box<Gap>),
}

impl From<Gap> for Error {
    fn from(gap: Gap) -> Self {
        match gap {
            Gap::Lost(offsets) => Self::Lost { from: offsets.start, to: offsets.end },
            Gap::Trimmed(offsets) => Self::Trimmed { start: offsets.end },
            Gap::Leap(numbers, cause) => Self::Leapt { from: numbers.start, to: numbers.end, cause },
            Gap::TrimmedNumbers(numbers) => Self::NumberTrimmed { first: numbers.end },
            Gap::TrimmedWindow => Self::WindowTrimmed,
            Gap::Removed => Self::RemovedMidway,
            Gap::ForgottenMoves => Self::ForgottenMoves,
            Gap::InFile(path, gap) => Self::from(*gap).in_file(&path),
        }
    }
}

/// What a reader calls with each [`Gap`] that it passes, before it returns a later record. The default logs a warning.
#[derive(Clone)]
pub struct OnGap(Arc<dyn Fn(&Gap) + Send + Sync>);

impl OnGap {
    /// `report` is called from within the read, and so mustn't block.
    pub fn new(report: impl Fn(&Gap) + Send + Sync + 'static) -> Self {
        Self(Arc::new(report))
    }

    pub(crate) fn in_file(&self, path: &str) -> Self {
        let (whole, path) = (self.clone(), path.to_owned());
        Self::new(move |gap| whole.report(&Gap::InFile(path.clone(), Box::new(gap.clone()))))
    }

    pub(crate) fn report(&self, gap: &Gap) {
        (self.0)(gap);
    }
}

impl Default for OnGap {
    fn default() -> Self {
        Self::new(|gap| tracing::warn!("{gap}"))
    }
}

impl fmt::Debug for OnGap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("OnGap")
    }
}

/// What one read does at a gap. The default is to stop.
#[derive(Clone, Default)]
pub struct Gaps {
    /// `None` if the read doesn't allow gaps.
    on_gap: Option<OnGap>,
    named: Arc<Mutex<Vec<Gap>>>,
}

impl Gaps {
    pub fn of(options: &ReadOptions) -> Self {
        Self { on_gap: options.allow_gaps.then(|| options.on_gap.clone()), ..Self::default() }
    }

    /// For a search that gives no records to any caller.
    pub fn ignored() -> Self {
        Self { on_gap: Some(OnGap::new(|_| ())), ..Self::default() }
    }

    pub fn are_allowed(&self) -> bool {
        self.on_gap.is_some()
    }

    /// Names the gap if the read may pass it, and otherwise gives the error that the read stops with.
    pub fn pass(&self, gap: Gap) -> Result<(), Error> {
        let Some(on_gap) = &self.on_gap else { return Err(gap.into()) };
        let mut named = self.named.lock();
        if !named.contains(&gap) {
            on_gap.report(&gap);
            named.truncate(NAMED_GAPS_KEPT - 1);
            named.insert(0, gap);
        }
        Ok(())
    }
}
