//! The ways in which a history can break a promise.

use std::fmt::Arguments;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Anomaly {
    /// A read of every frame lacks an acknowledged record, or marks its first copy as a duplicate.
    Lost,
    /// Two acknowledged records share bytes of the file.
    Overlap,
    /// A record was delivered with bytes that no writer sent.
    Torn,
    /// An intact record was delivered from a file that its writer didn't send it to.
    NeverSent,
    /// A record is in the file, though its writer was told that it never would be.
    RefusedButRead,
    /// A record was delivered twice, or from a later copy than its first.
    Repeated,
    /// A writer's records came out of order or are in leases that overlap, or a reader went backwards or left the range
    /// that it asked for.
    Reordered,
    /// One offset meant two records.
    Disagreement,
    /// A read at an acknowledged offset didn't find that record.
    Stale,
    /// A reader was told that the file ends before what had been acknowledged when it began.
    FalseEnd,
    /// A reader went past an acknowledged record without getting it.
    Skipped,
    /// A record was placed before one that had been acknowledged before it was sent, which takes two primaries unless
    /// their leases overlap in time. Or two leases were granted the same chunk.
    TwoPrimaries,
}

/// Takes each anomaly with a description. The description isn't formatted unless it is used.
pub trait Report: FnMut(Anomaly, Arguments<'_>) {}

impl<F: FnMut(Anomaly, Arguments<'_>)> Report for F {}
