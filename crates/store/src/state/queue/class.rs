//! What a read or a write is for, and the share of the drive that it gets.

use protocol::messages::coding::Purpose;

/// What a read or a write is for, if it isn't an append.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// The copying of a chunk's last copy, from this disk or to it.
    Rescue,
    /// A reader at a file's tail.
    Tail,
    /// A seal, which such readers wait for.
    Seal,
    /// The drain of a run from memory. Its requests have a limit of their own, which may be longer than the window.
    Run,
    /// Any other reader.
    Scan,
    Repair,
    Drain,
    Scrub,
    /// The erasure coding of a cold chunk: reading its replicas, and writing and verifying its pieces.
    Conversion,
}

impl From<Purpose> for Class {
    fn from(purpose: Purpose) -> Self {
        match purpose {
            Purpose::Client => Self::Scan,
            Purpose::Repair => Self::Repair,
            Purpose::UrgentRepair => Self::Rescue,
            Purpose::Conversion => Self::Conversion,
        }
    }
}

impl Class {
    pub const ALL: [Self; 9] = [
        Self::Rescue,
        Self::Tail,
        Self::Seal,
        Self::Run,
        Self::Scan,
        Self::Repair,
        Self::Drain,
        Self::Scrub,
        Self::Conversion,
    ];

    /// Classes that are waiting together get bytes in inverse proportion to this.
    ///
    /// Seals give way to a last copy. They don't stop, since another last copy may have to be sealed before it is copied.
    pub(super) fn cost_per_byte(self, is_rescue_waiting: bool) -> u64 {
        match self {
            Self::Seal if is_rescue_waiting => 16,
            Self::Rescue | Self::Tail | Self::Seal => 1,
            Self::Run => 0,
            Self::Scan => 2,
            Self::Repair => 4,
            Self::Drain | Self::Conversion => 8,
            Self::Scrub => 16,
        }
    }
}
