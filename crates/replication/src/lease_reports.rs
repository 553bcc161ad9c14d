//! Leaving out of a heartbeat what the leader already knows of this server's leases. No IO.

use std::collections::{BTreeMap, BTreeSet};

use protocol::messages::heartbeat::{LeaseReport, Progress};
use protocol::{LeaseId, Offset};

/// What the leader has been told. The default is nothing, which is right for a new leader.
#[derive(Default)]
pub struct Reported {
    commits: BTreeMap<LeaseId, (Offset, bool)>,
    idle: BTreeSet<LeaseId>,
}

impl Reported {
    /// Takes the reports of all leases, and removes those that are no news.
    pub fn keep_news(&mut self, progress: &mut Vec<Progress>, reports: &mut Vec<LeaseReport>) {
        let commits = progress.iter().map(|it| (it.lease, it.stage())).collect();
        let is_idle = |it: &LeaseReport| it.bytes_per_second == 0 && it.batches == 0;
        let idle = reports.iter().filter(|it| is_idle(it)).map(|it| it.lease).collect();
        progress.retain(|it| self.commits.get(&it.lease) != Some(&it.stage()));
        reports.retain(|it| !is_idle(it) || !self.idle.contains(&it.lease));
        *self = Self { commits, idle };
    }

    /// Takes the news in a heartbeat that may or may not have arrived, so that only those leases are reported again.
    pub fn handle_unanswered(&mut self, progress: &[Progress], reports: &[LeaseReport]) {
        for it in progress {
            self.commits.remove(&it.lease);
        }
        for it in reports {
            self.idle.remove(&it.lease);
        }
    }
}
