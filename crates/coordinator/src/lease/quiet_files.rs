//! Which leases may stay idle for far longer than others.
//!
//! A file whose writers come back every few minutes would otherwise cost a grant and a short chunk each time. But most files
//! that fall idle are finished, and each lease that they kept would be one more to fail over when a rack dies. So a file
//! keeps a lease for longer only if its writers have paused and come back, under that lease or soon after giving one back.

use std::collections::VecDeque;

use protocol::FileId;
use protocol::messages::heartbeat::{Assignment, Idling};
use runtime::Instant;
use rustc_hash::FxHashMap;

use super::{Context, LeaseManager};

const RELEASES_MAX: usize = 500_000;

/// The files that have lately given an idle lease back. A new leader knows of none.
#[derive(Default)]
pub struct QuietFiles {
    counts: FxHashMap<FileId, u32>,
    /// Oldest first.
    releases: VecDeque<(Instant, FileId)>,
}

impl QuietFiles {
    pub fn mark(&self, assignment: &mut Assignment, cx: Context) {
        let id = assignment.lease.id;
        // A wide file narrows as its idle leases lapse, and idle leases mustn't use up a quota that other files need.
        let may_stay = cx.catalog.lease(id).is_some_and(|grant| {
            cx.catalog.concurrent_lease(grant).is_none() && cx.catalog.has_leases_to_spare(grant)
        });
        let if_staying = if self.counts.contains_key(&id.file) { Idling::Long } else { Idling::ByPauses };
        assignment.idling = if may_stay { if_staying } else { Idling::Brief }.into();
    }

    pub fn prune(&mut self, cx: Context) {
        while let Some(&(at, file)) = self.releases.front()
            && (cx.now - at >= 2 * cx.config.lease_age_max || self.releases.len() > RELEASES_MAX)
        {
            self.releases.pop_front();
            let count = self.counts.remove(&file).expect("each release is counted");
            self.counts.extend((count > 1).then_some((file, count - 1)));
        }
    }
}

impl LeaseManager {
    pub fn handle_idle_release(&mut self, file: FileId, now: Instant) {
        *self.quiet_files.counts.entry(file).or_default() += 1;
        self.quiet_files.releases.push_back((now, file));
    }
}
