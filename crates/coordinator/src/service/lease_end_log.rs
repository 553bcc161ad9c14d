//! Recording why each lease ends, and logging one line when it does.

use protocol::LeaseId;
use protocol::messages::admin::Reason;

use super::Leader;
use crate::catalog::{Command, Grant, Stage};
use crate::lease::hand_over::HandOverCause;

impl Leader {
    /// Returns the command that asks for a hand-over, and keeps its cause for the log.
    pub(super) fn hand_over_command(&self, lease: LeaseId, cause: HandOverCause) -> Command {
        self.record_hand_over_cause(lease, cause);
        Command::hand_over(lease)
    }

    /// The first cause given for a lease stands.
    pub(super) fn record_hand_over_cause(&self, lease: LeaseId, cause: HandOverCause) {
        if let Some(state) = self.lease_states.lock().get_mut(&lease) {
            state.hand_over_cause.get_or_insert(cause);
        }
    }

    pub(super) fn cause_of_release(&self, command: &Command) -> Option<HandOverCause> {
        let Command::Release { progress, .. } = command else { return None };
        self.lease_states.lock().get(&progress.lease)?.hand_over_cause
    }

    /// `hand_over_cause` is what was recorded for the lease, if it was released.
    pub(super) fn log_lease_end(&self, grant: &Grant, hand_over_cause: Option<HandOverCause>) {
        let lease = grant.lease.id;
        let file = self.read(|catalog| catalog.path_of(lease.file));
        let servers = grant.lease.replicas.each_ref().map(|replica| replica.addr.to_string()).join(",");
        match grant.stage {
            Stage::Ending { reason: Reason::Removed, .. } => {
                tracing::info!(%lease, file, %servers, "lease ended by a fence, because the file was removed");
            }
            Stage::Ending { reason, .. } => {
                self.failover_storm.lock().record(self.clock.uptime());
                let suspect = grant.suspect().map(|replica| tracing::field::display(&replica.addr));
                tracing::warn!(%lease, file, %servers, suspect, "lease ended by a failover, because {reason}");
            }
            _ => {
                let cause = hand_over_cause.map_or("an earlier leader asked for it", HandOverCause::describe);
                tracing::info!(%lease, file, %servers, "lease ended by a hand-over, because {cause}");
            }
        }
    }
}
