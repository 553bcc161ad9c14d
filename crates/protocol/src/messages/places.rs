//! Finding where a time or a record lies in a file: its chunks at the coordinator, and then its frame at a holder (T8, T10).

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::level::Added;
use crate::{ChunkIndex, DiskId, FileId, Handle, Rights, TimeOfDay, Version};

requests! {
    240: FindTime => TimeCandidates, |it| File(Rights::READ, it.file), reads 0;
    310: FindFrame => FoundFrame, |it| File(Rights::READ, it.handle.lease.file), reads SEARCH_READ_BYTES as usize;
    311: FindLastStamp => Option<TimeOfDay>, |it| File(Rights::READ, it.handle.lease.file), reads SEARCH_READ_BYTES as usize;
    747: SetTimeBack => (), |_| Operator, repeatable "it is refused once the clocks have moved on";
}

/// A time is resolved once it is this far in the past. A resent frame's stamp is rounded down by up to a second, and the
/// other second is for a primary whose clock is behind.
pub const SETTLING_DELAY: Duration = Duration::from_secs(2);

/// The most of a replica that a [`FindFrame`] has in memory at once.
pub const SEARCH_READ_BYTES: u32 = 1 << 20;

/// An operator's word that the machines' clocks are right, though the cluster's time of day is ahead of them (T10).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetTimeBack {
    pub added: Added<2>,
    /// The operator's own clock. The request is refused unless the machines' are within a minute of it.
    pub to: TimeOfDay,
}

/// Asks the leader which of a file's chunks may hold frames from `time` or later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindTime {
    pub added: Added<1>,
    pub file: FileId,
    pub time: TimeOfDay,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeCandidates {
    /// The leader's time of day.
    pub now: TimeOfDay,
    /// In order. Each but the last is the rest of a concurrent lease's range, and the last has no end.
    /// But a leader of 0.3.0 makes the last empty if the time lies at the file's start, whatever the stamps there say.
    /// Also see [`Self::if_held_back`].
    pub chunks: Vec<Range<ChunkIndex>>,
    /// The file's lowest chunk that a second seal could still shorten (S13).
    pub first_provisional: Option<ChunkIndex>,
    /// `None` if the catalog doesn't keep such times.
    pub gone: crate::level::Hint<2, Option<GoneRecords>>,
    /// `None` if the catalog doesn't keep the stamps of trimmed chunks.
    pub trimmed: crate::level::Hint<3, Option<TrimmedLeases>>,
}

impl TimeCandidates {
    /// The candidates if a trimmed chunk whose stamp wasn't kept is later than the time, where that may be so. Level 2 has no
    /// field for this, so the leader says it with an empty range at the start of the last.
    pub fn if_held_back(&self) -> Option<Self> {
        let [.., empty, last] = &self.chunks[..] else { return None };
        (*empty == (last.start..last.start))
            .then(|| Self { chunks: self.chunks[..self.chunks.len() - 1].to_vec(), ..self.clone() })
    }
}

/// The leases whose trimmed frames aren't all from before some time. Version 0 stands for any that precede all that are left.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrimmedLeases {
    /// The rest of each of these lies after the time, and so does every lease that it precedes.
    pub later: Vec<Version>,
    /// The same may hold for these, whose stamps couldn't be read.
    pub unknown: Vec<Version>,
    /// Whatever was trimmed before stamps were kept is from before the time.
    pub is_complete: bool,
}

/// How the records that a file no longer has stand to some time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GoneRecords {
    /// Set if a chunk has been trimmed whose row may not be from before the time.
    pub later_trim: Option<LaterTrim>,
    /// The losses whose amendments have this version or a lower one were accepted before the time.
    pub lost_earlier: Version,
}

/// What is known of the trimmed records that may be from some time or later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaterTrim {
    /// None is older than its file.
    pub file_created: TimeOfDay,
    /// Some were in concurrent leases, and so may be newer than the file's first record that is left.
    pub was_wide: bool,
    /// Some were trimmed before their times were kept, and may have been in concurrent leases too.
    pub is_undated: bool,
}

impl LaterTrim {
    pub const UNDATED: Self = Self { file_created: TimeOfDay(0), was_wide: false, is_undated: true };
}

/// Asks a holder for a frame of a replica that is at exactly `version` (S14).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindFrame {
    pub added: Added<1>,
    pub disk: DiskId,
    pub handle: Handle,
    pub version: Version,
    /// The search ends here or after a pad. It is the chunk's recorded length, or the position of a commit mark, or the chunk
    /// size if the mark is in a later chunk.
    pub length: u32,
    pub target: Target,
}

/// Asks a holder for the latest stamp in a recorded chunk. There is none if the chunk goes by its row's time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindLastStamp {
    pub added: Added<3>,
    pub disk: DiskId,
    pub handle: Handle,
    pub version: Version,
    pub length: u32,
    pub is_padded: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    /// The frame with the record that this many records of the chunk come before. If a void comes first, it is that void.
    Ordinal(u32),
    /// The first frame that is stamped at or after this time, or the first of the unstamped frames that directly precede it.
    /// If no stamp is so late, it is the first of the unstamped frames that end the search.
    Time(TimeOfDay),
    /// Like [`Ordinal`](Self::Ordinal), for the frame with this one of the chunk's [rendered bytes](crate::frame::rendered_bytes).
    RenderedByte(Added<3>, u64),
}

/// The frame that a search has found, or else the place where the search ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundFrame {
    pub position: u32,
    /// How many of the chunk's records come before that position.
    pub ordinal: u32,
    /// The stamp of the frame that met the target, if one did and it has a stamp.
    pub stamp: Option<TimeOfDay>,
    /// No frame was found, and this is where the search ended.
    pub is_end: bool,
    /// The rendered bytes of the chunk's records before that position, duplicates and all.
    pub rendered_bytes: crate::level::Hint<3, u64>,
}
