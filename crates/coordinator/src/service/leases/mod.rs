//! What the rest of the leader may ask of leases.

use std::sync::Arc;

use protocol::{FileId, LeaseId, Refusal, Version};

use super::Leader;
use crate::catalog::{Command, ServerNumber};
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
    leases.iter().for_each(|&version| leader.record_hand_over_cause(LeaseId { file, version }, cause));
    leader.propose(Command::HandOver { file, leases, successors }).await.map(drop)
}

/// The servers that the file's clients couldn't reach as primaries, oldest first.
pub fn unreachable_primaries(leader: &Leader, file: FileId) -> Vec<ServerNumber> {
    leader.failover_limiter.lock().unreachable_primaries(file).to_vec()
}
