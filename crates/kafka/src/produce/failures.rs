//! The batches that have failed on a connection, any of which may be why a later one leaves a gap (K3).

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// It holds a random id of the latest failure, or zero.
#[derive(Default)]
pub struct Failures(AtomicU64);

impl Failures {
    pub fn note(&self) {
        self.0.store(runtime::random().max(1), Relaxed);
    }

    pub fn mark(&self) -> FailureMark {
        FailureMark(self.0.load(Relaxed))
    }
}

/// A connection's failures at some moment.
#[derive(Clone, Copy, PartialEq)]
pub struct FailureMark(u64);

impl FailureMark {
    pub fn has_any(self) -> bool {
        self.0 != 0
    }

    /// The earlier mark may be of another connection, and then every failure of this one counts.
    pub fn has_any_since(self, earlier: Self) -> bool {
        self.has_any() && self != earlier
    }
}
