//! Client to coordinator: how far the times that writers give their records may be ahead of the cluster's stamps (K8).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::level::Added;
use crate::{FileId, RecordNumber, Rights, TimeOfDay, Version};

requests! {
    292: DeclareRecordTime => LeadPermit, |it| File(Rights::APPEND, it.file), repeatable "it only makes searches begin earlier";
    293: ListTimeLeads => Vec<TimeLead>, |it| File(Rights::READ, it.file), reads 2 << 10;
}

/// A record's time may be this far ahead of the leader's clock with nothing logged.
pub const FREE_LEAD: Duration = Duration::from_secs(1);

/// What a writer gives as its lease, if its records may go to any.
pub const ANY_LEASE: Version = Version(u32::MAX);

/// A writer is about to append a record with this time, which no permit of its covers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeclareRecordTime {
    pub added: Added<3>,
    pub file: FileId,
    pub time_ms: i64,
    /// The record goes to no later lease than this.
    pub lease: Version,
}

/// Lets a writer append records that are ahead of the leader's clock by up to [`FREE_LEAD`], or in one file by up to `lead`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeadPermit {
    /// Only an operator can take the cluster's time back over this.
    pub now: TimeOfDay,
    pub lead: Duration,
    /// The last lease in which `lead` may be used.
    pub through: Version,
}

impl LeadPermit {
    pub const LIFETIME: Duration = Duration::from_secs(10 * 60);
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListTimeLeads {
    pub added: Added<3>,
    pub file: FileId,
}

/// The records from the number `from` on may have times up to `lead` ahead of their stamps, but none after `latest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeLead {
    pub lead: Duration,
    pub from: RecordNumber,
    pub latest: TimeOfDay,
}

impl TimeLead {
    /// Says that no lead was logged for the records below `end`, in a way that an earlier release's search ignores.
    pub fn unknown_below(end: RecordNumber) -> Self {
        Self { lead: Duration::MAX, from: end, latest: TimeOfDay(0) }
    }

    pub fn end_of_unknown(self) -> Option<RecordNumber> {
        (self == Self::unknown_below(self.from)).then_some(self.from)
    }
}

/// How far a record's time is ahead of the clock.
pub fn lead_of(time_ms: i64, now: TimeOfDay) -> Duration {
    Duration::from_millis(time_ms.try_into().unwrap_or(0)).saturating_sub(Duration::from_micros(now.0))
}
