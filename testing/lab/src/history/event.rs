//! What can happen to a client.

use load::Label;
use protocol::{Chunk, ChunkIndex, ConcurrentLease, FileId, Handle, LeaseId, Offset, Version, WriterId};
use serde::{Deserialize, Serialize};

/// The group of the records that are written before the clock starts, and of the lab's own reads.
pub const PRELOAD: u16 = u16::MAX;

const MAX_TEXT_BYTES: usize = 200;

/// Names one reader's pass through one file. Unique within a history file.
pub type ReadId = u32;

/// A send is recorded before it happens, and a reply after it came, so that the recorded span covers the real one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    /// A producer took up a record that it had meant to send `late_us` ago.
    Due {
        group: u16,
        label: Label,
        bytes: u32,
        late_us: u64,
    },
    /// A record was still waiting its turn long after the load had ended, and was never sent.
    Shed {
        group: u16,
        late_us: u64,
    },
    /// Each attempt at a record has a writer of its own.
    Sent {
        label: Label,
        writer: WriterId,
        file: FileId,
    },
    Acked {
        label: Label,
        offset: Offset,
    },
    Refused {
        label: Label,
    },
    Unknown {
        label: Label,
    },

    /// A reader was asked for `took_us` ago, and is now ready.
    Opened {
        read: ReadId,
        group: u16,
        file: FileId,
        mode: ReadMode,
        took_us: u64,
    },
    /// Only a read-back is shown duplicates.
    Got {
        read: ReadId,
        seen: Seen,
        duplicate: bool,
    },
    /// A read-back met a pad, with this much of its chunk left.
    Padded {
        read: ReadId,
        gap_bytes: u32,
    },
    /// The reader was told that the file ends here.
    Ended {
        read: ReadId,
    },
    /// A tailing reader stopped following its file.
    Left {
        read: ReadId,
    },
    /// A read failed, which it may.
    Failed {
        why: String,
    },
    /// A read at an offset that had already been acknowledged.
    Spot {
        group: u16,
        file: FileId,
        offset: Offset,
        found: Found,
    },
    /// The lab is about to remove this file. It has read it back, unless `Unverified` follows.
    Retired {
        file: FileId,
    },
    /// The lab retired the file without reading it back, as its scenario asked.
    Unverified {
        file: FileId,
    },

    /// Since the last sample: how much of its threads' time the process used, and how late a timer was at worst.
    LoadSample {
        busy_pct: u8,
        late_us: u64,
    },
    /// All that a group of attackers did, and how many of the replies that it read were refusals.
    Attacked {
        group: u16,
        connections: u64,
        requests: u64,
        refusals: u64,
    },

    /// The coordinator lists this among a file's leases.
    Listed {
        file: FileId,
        lease: ConcurrentLease,
    },
    /// A reader was dropped. Another was asked for `took_us` ago, and now goes on from its cursor.
    Resumed {
        read: ReadId,
        took_us: u64,
    },
    /// A follower has passed this offset, and waits in vain, though another reader finds a record there.
    Stuck {
        read: ReadId,
        offset: Offset,
    },
    /// No coordinator would list the files for the final check.
    Leaderless,
    /// A reader was told that the record at this offset has this number.
    Numbered {
        file: FileId,
        number: protocol::RecordNumber,
        offset: Offset,
    },
    /// A follower was told that the file now starts here, under a rule that keeps each record for `age_s`.
    Trimmed {
        file: FileId,
        start: Offset,
        age_s: f64,
    },
    /// Retention passed this index before its follower had listed it, so the chunk's lease may be unknown.
    Unlisted {
        file: FileId,
        index: ChunkIndex,
    },
    /// Retention passed this index before a follower's read-back got there.
    Overtaken {
        read: ReadId,
        index: ChunkIndex,
    },
    /// The coordinator listed this server among a chunk's holders. Only the report uses it.
    Held {
        file: FileId,
        index: ChunkIndex,
        lease: Version,
        server: String,
    },
    /// The first follower has set the retention rule, or has lifted it.
    Retention {
        is_in_force: bool,
    },
}

impl Event {
    /// A [`Held`](Self::Held) for each of the chunk's holders.
    pub fn holders_of(chunk: &Chunk) -> impl Iterator<Item = Self> {
        let Handle { lease: LeaseId { file, version: lease }, index } = chunk.handle;
        chunk.holders.iter().map(move |holder| Self::Held {
            file,
            index,
            lease,
            server: shorten(&holder.addr),
        })
    }

    /// A [`Failed`](Self::Failed) that is short enough for a history file.
    pub fn failure(why: impl std::fmt::Display) -> Self {
        Self::Failed { why: shorten(why) }
    }
}

fn shorten(text: impl std::fmt::Display) -> String {
    let mut text = text.to_string();
    text.truncate(text.floor_char_boundary(MAX_TEXT_BYTES));
    text
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadMode {
    Batch,
    TailFromStart,
    TailFromEnd,
    /// The lab's own reading of every frame.
    ReadBack,
    /// A follower from the start that is resumed again and again, and last of all by a read to the end.
    Resume,
}

impl ReadMode {
    pub fn follows(self) -> bool {
        matches!(self, Self::TailFromStart | Self::TailFromEnd | Self::Resume)
    }
}

/// A record as a reader got it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    pub offset: Offset,
    pub writer: WriterId,
    /// `None` unless every byte is right.
    pub label: Option<Label>,
    pub bytes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Found {
    Record(Seen),
    /// The reader was told that there is no record there.
    Nothing,
}
