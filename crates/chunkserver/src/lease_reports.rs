//! Leaving out of a heartbeat what the leader already knows of this server's leases. No IO.

use std::collections::{BTreeMap, BTreeSet};

use protocol::messages::heartbeat::{LeaseDemand, Progress};
use protocol::{LeaseId, Offset};

/// What the leader has been told. The default is nothing, which is right for a leader that may have missed a heartbeat.
#[derive(Default)]
pub(crate) struct Reported {
    commits: BTreeMap<LeaseId, Offset>,
    idle: BTreeSet<LeaseId>,
}

impl Reported {
    /// Takes the reports of all leases, and removes those that are no news.
    pub fn keep_news(&mut self, progress: &mut Vec<Progress>, demand: &mut Vec<LeaseDemand>) {
        let commits = progress.iter().map(|it| (it.lease, it.commit)).collect();
        let is_idle = |it: &LeaseDemand| it.bytes_per_second == 0 && !it.is_backlogged;
        let idle = demand.iter().filter(|it| is_idle(it)).map(|it| it.lease).collect();
        progress.retain(|it| self.commits.get(&it.lease) != Some(&it.commit));
        demand.retain(|it| !is_idle(it) || !self.idle.contains(&it.lease));
        *self = Self { commits, idle };
    }
}

#[cfg(test)]
mod tests {
    use protocol::{ChunkIndex, FileId, Version};

    use super::*;

    #[test]
    fn a_lease_is_reported_while_it_is_in_use_and_once_more() {
        let lease = LeaseId { file: FileId(1), version: Version(1) };
        let mut reported = Reported::default();
        // The commit mark and the rate, and whether each is news.
        let heartbeats = [
            (0, 0, true, true),
            (0, 0, false, false),
            (5, 5, true, true),
            (5, 5, false, true),
            (5, 0, false, true),
            (5, 0, false, false),
        ];
        for (commit, bytes_per_second, has_progress, has_demand) in heartbeats {
            let mut progress =
                vec![Progress { lease, commit: Offset(commit), first: ChunkIndex(0), chunks: Vec::new() }];
            let mut demand =
                vec![LeaseDemand { lease, bytes_per_second, divisible_into: 1, is_backlogged: false }];
            reported.keep_news(&mut progress, &mut demand);
            assert_eq!((!progress.is_empty(), !demand.is_empty()), (has_progress, has_demand));
        }
    }

    #[test]
    fn the_end_of_a_backlog_is_reported_even_if_nothing_more_arrives() {
        let lease = LeaseId { file: FileId(1), version: Version(1) };
        let mut reported = Reported::default();
        for (is_backlogged, is_news) in [(true, true), (false, true), (false, false)] {
            let mut demand =
                vec![LeaseDemand { lease, bytes_per_second: 0, divisible_into: 1, is_backlogged }];
            reported.keep_news(&mut Vec::new(), &mut demand);
            assert_eq!(!demand.is_empty(), is_news);
        }
    }
}
