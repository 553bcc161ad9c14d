//! The lease that a file's appends go to, with the back-off after failures and the detection of stalls. All of a
//! client's writers on the file share it.

use protocol::{ChunkSize, Lease, Offset, Version};
use runtime::Instant;

use super::writer::KnownCommitMark;
use crate::Config;

pub struct Route {
    chunk_size: ChunkSize,
    lease: Option<Lease>,
    /// The highest commit mark that this client has heard for the file.
    mark: Offset,
    /// When a commit mark last arrived. It is `None` after a failure, so that an empty request finds out whether the
    /// primary is back.
    mark_received_at: Option<Instant>,
    /// Nothing is sent before this.
    backoff_until: Option<Instant>,
    /// Failures since the last acknowledgement.
    failures: u32,
    /// When the last acknowledgement came, or when the file went from idle to having records outstanding.
    last_progress: Instant,
}

/// The checks that the supervisor should be running for a file that has records outstanding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StallChecks {
    /// Long-poll the coordinator for a newer lease, while still trying this one.
    pub await_lease: bool,
    /// Ping the primary.
    pub check_primary: bool,
    /// When to call [`Route::stall_checks`] again.
    pub next_check: Instant,
}

impl Route {
    pub fn new(chunk_size: ChunkSize) -> Self {
        Self {
            chunk_size,
            lease: None,
            mark: Offset(0),
            mark_received_at: None,
            backoff_until: None,
            failures: 0,
            last_progress: Instant::BOOT,
        }
    }

    pub fn lease(&self) -> Option<&Lease> {
        self.lease.as_ref()
    }

    pub fn version(&self) -> Version {
        self.lease.as_ref().map_or(Version(0), |lease| lease.id.version)
    }

    /// The lease to send under, and the commit mark to send with. `None` if there is no lease yet, or during
    /// back-off.
    pub fn poll_lease(&self, now: Instant, config: &Config) -> Option<(&Lease, KnownCommitMark)> {
        let is_fresh = self.mark_received_at.is_some_and(|heard| now - heard <= config.commit_mark_max_age);
        let lease = self.lease.as_ref().filter(|_| !self.is_backing_off(now))?;
        Some((lease, KnownCommitMark { offset: self.mark, is_fresh }))
    }

    /// Moves to `lease` if it is newer. Going back would put a writer's records out of order.
    pub fn handle_lease(&mut self, lease: Lease, now: Instant) -> bool {
        if lease.id.version <= self.version() {
            return false;
        }
        self.handle_commit_mark(self.chunk_size.start_of(lease.unrecorded), now);
        self.handle_progress(now);
        (self.lease, self.backoff_until) = (Some(lease), None);
        true
    }

    pub fn handle_commit_mark(&mut self, mark: Offset, now: Instant) {
        (self.mark, self.mark_received_at) = (self.mark.max(mark), Some(now));
    }

    pub fn handle_progress(&mut self, now: Instant) {
        (self.last_progress, self.failures) = (now, 0);
    }

    /// Starts a back-off, unless one is running, and returns whether it did. Many requests fail together, and they
    /// count as one failure.
    pub fn handle_failure(&mut self, now: Instant, config: &Config) -> bool {
        self.mark_received_at = None;
        let is_new = !self.is_backing_off(now);
        if is_new {
            self.backoff_until = Some(now + config.backoff(self.failures));
            self.failures = self.failures.saturating_add(1);
        }
        is_new
    }

    pub fn stall_checks(&self, now: Instant, config: &Config) -> StallChecks {
        let waited = now - self.last_progress;
        let stalled = waited >= config.stall_timeout;
        let next_check = if stalled { now } else { self.last_progress } + config.stall_timeout;
        let backoff_end = self.backoff_until.filter(|_| self.is_backing_off(now));
        StallChecks {
            await_lease: self.lease.is_none() || self.failures > 0 || backoff_end.is_some() || stalled,
            check_primary: self.lease.is_some() && waited >= config.ping_delay,
            next_check: backoff_end.map_or(next_check, |backoff_end| backoff_end.min(next_check)),
        }
    }

    fn is_backing_off(&self, now: Instant) -> bool {
        self.backoff_until.is_some_and(|until| now < until)
    }
}
