//! The causes of hand-overs.

/// Why a lease is handed over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HandOverCause {
    Rotation,
    Vacating,
    OneRack,
    ClientCannotReach,
    Split,
    Merge,
    Move,
    RangeEnding,
    WidthLimits,
    OverQuota,
    ClosedLeaseFailed,
    /// The primary released the lease unasked, because the file is idle.
    Idle,
    /// The primary released the lease unasked, because it has no room for more writers or chunks.
    Exhausted,
}

impl HandOverCause {
    pub fn describe(self) -> &'static str {
        match self {
            Self::Rotation => "it was time to spread the file over other servers",
            Self::Vacating => "a server is stopping, out of service or nearly full",
            Self::OneRack => "its replicas were all in one rack",
            Self::ClientCannotReach => "a client couldn't reach the primary",
            Self::Split => "a lease's rate was high, or it had many clients",
            Self::Merge => "the file's load has fallen",
            Self::Move => "one of its disks is slower or busier than the others",
            Self::RangeEnding => "its range was nearly used up",
            Self::WidthLimits => "the file was outside its limits on width",
            Self::OverQuota => "the file is over a quota on bytes",
            Self::ClosedLeaseFailed => {
                "an earlier lease failed as it drained, so its writers need a window for resends"
            }
            Self::Idle => "the file is idle",
            Self::Exhausted => {
                "the primary's table of writers was full, or it reached the lease's last chunk"
            }
        }
    }
}
