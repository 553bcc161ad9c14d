//! The async side of leases. Every decision is the [`LeaseManager`](crate::lease::LeaseManager)'s, which the
//! [`LeaseDriver`] owns.

mod calls;
mod driver;
pub(super) mod requests;

use std::sync::Arc;

use protocol::messages::admin::Reason;
use protocol::{FileId, Refusal, Version};

pub(super) use self::driver::{LeaseDriver, run, step};
use super::Leader;
use crate::catalog::{Grant, ServerNumber, Stage};
use crate::lease::Waiter;
use crate::lease::hand_over::HandOverCause;

/// Hands a file's `leases` over to `successors` new ones. Returns once that is committed, which is before their primaries
/// have released them. It is refused with `NoLease` unless all of them are active.
pub async fn hand_over(
    leader: &Arc<Leader>,
    file: FileId,
    leases: Vec<Version>,
    successors: u32,
    cause: HandOverCause,
) -> Result<(), Refusal> {
    let command = leader.leases.manager().hand_over(file, leases, successors, cause);
    leader.propose(command).await.map(drop)
}

/// Begins or moves up any failovers of the file that are waiting for their turn. The caller must hold no lock.
pub(super) fn hurry_failovers(leader: &Leader, file: FileId, waiter: Waiter) {
    if leader.leases.manager().has_waiting_failovers() {
        step(leader, |manager, cx| manager.hurry_failovers(file, waiter, cx));
    }
}

/// The servers that the file's clients couldn't reach as primaries, oldest first.
pub fn unreachable_primaries(leader: &Leader, file: FileId) -> Vec<ServerNumber> {
    leader.leases.manager().unreachable_primaries(file).to_vec()
}

/// Tells the manager that a lease is no longer open, and logs one line that says why.
pub(super) fn handle_lease_ended(leader: &Leader, grant: &Grant) {
    let hand_over_cause = step(leader, |manager, cx| manager.handle_lease_ended(grant, cx));
    let lease = grant.lease.id;
    let file = leader.read(|catalog| catalog.path_of(lease.file));
    let servers = grant.lease.replicas.each_ref().map(|replica| replica.addr.to_string()).join(",");
    match grant.stage {
        Stage::Ending { reason: Reason::Removed, .. } => {
            tracing::info!(%lease, file, %servers, "lease ended by a fence, because the file was removed");
        }
        Stage::Ending { reason, .. } => {
            let suspect = grant.suspect().map(|replica| tracing::field::display(&replica.addr));
            tracing::warn!(%lease, file, %servers, suspect, "lease ended by a failover, because {reason}");
        }
        _ => {
            let cause = hand_over_cause.map_or("an earlier leader asked for it", HandOverCause::describe);
            tracing::info!(%lease, file, %servers, "lease ended by a hand-over, because {cause}");
        }
    }
}
