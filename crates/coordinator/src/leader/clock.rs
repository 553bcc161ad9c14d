//! Carrying the cluster's [`Uptime`] on through a reign.

use std::sync::Arc;

use runtime::Instant;

use super::Leader;
use crate::catalog::{Catalog, Command, Proposal, Uptime};

pub struct Clock {
    inherited: Uptime,
    since: Instant,
}

impl Clock {
    pub(super) fn carry_on(catalog: &Catalog) -> Self {
        Self { inherited: catalog.uptime(), since: runtime::now() }
    }

    pub fn uptime(&self) -> Uptime {
        self.inherited + self.since.elapsed()
    }

    pub(super) fn stamp(&self, command: Command) -> Proposal {
        Proposal::new(runtime::wall_time(), self.uptime(), command)
    }
}

impl Leader {
    /// Keeps a quiet log's uptime fresh, since what passed after its last entry is lost at an election.
    pub(super) async fn mark_time(self: Arc<Self>) {
        loop {
            let before = self.read(Catalog::uptime);
            runtime::sleep(self.tuning.uptime_interval).await;
            if self.read(Catalog::uptime) == before {
                let _ = self.propose(Command::MarkTime).await;
            }
        }
    }
}
