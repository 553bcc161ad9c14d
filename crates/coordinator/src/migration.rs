//! Bringing a cluster that 0.1.0 or 0.2.0 stored to the oldest level at which this release runs.
//!
//! The old entries replay under their own rules, and the first leader then finalizes through Raft. Members couldn't each
//! convert their own directory, since only a leader knows which entries are committed. Chunkservers raise their disks' formats
//! once they have registered, which is after this.

use std::collections::BTreeSet;
use std::time::Duration;

use consensus::{Consensus, Leadership};
use futures::future::join_all;
use protocol::level::Level;
use protocol::messages::upgrade::GetLevel;
use protocol::{Addr, Refusal};
use rpc::{Connection, Identity};

use crate::StartError;
use crate::catalog::{Catalog, Command, Proposal};

const OLD_MEMBER_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Stops a member on an old or blank directory if another still runs at an old level, since the two can't work together.
pub(crate) struct OldMemberCheck {
    pub addr: Addr,
    pub peers: Vec<Addr>,
    pub identity: Identity,
    pub timeout: Duration,
}

impl OldMemberCheck {
    pub async fn run(&self, consensus: &Consensus<Catalog>) -> Result<(), StartError> {
        if !self.identity.is_level_assumed() {
            return Ok(());
        }
        let mut others = BTreeSet::from_iter(self.peers.iter().cloned().chain(consensus.members()));
        others.remove(&self.addr);
        let identity = self.identity.to_coordinators().allowing_aliases(true);
        let connections =
            Vec::from_iter(others.into_iter().map(|addr| Connection::open(addr, identity.clone())));
        join_all(Vec::from_iter(connections.iter().map(|it| it.call(&GetLevel, self.timeout)))).await;
        match connections.iter().find(|it| it.is_callee_outdated()) {
            Some(older) => Err(StartError::OlderMember(older.addr().clone())),
            None => Ok(()),
        }
    }

    /// Waits for such a member to be started. Once the catalog has been migrated, a member of 0.3.0 just catches up.
    pub async fn watch(&self, consensus: &Consensus<Catalog>) -> StartError {
        while self.identity.is_level_assumed() {
            runtime::sleep(OLD_MEMBER_CHECK_INTERVAL).await;
            if let Err(error) = self.run(consensus).await {
                return error;
            }
        }
        std::future::pending().await
    }
}

/// Finalizes an old catalog, before its leader decides anything. Gives whether it was old.
///
/// This comes before the check of the history, so the catalog may be an old image. [`must_await_history`] makes that harmless.
pub(crate) async fn migrate(
    consensus: &Consensus<Catalog>,
    leadership: &Leadership<Catalog>,
    stamp: impl Fn(Command) -> Proposal,
) -> Result<bool, Refusal> {
    let from = consensus.read(Catalog::level);
    if from >= Level::OLDEST_RUNNING {
        return Ok(false);
    }
    leadership.propose(stamp(Command::Finalize(Level::OLDEST_RUNNING))).await?;
    // The first entry at the new level is what raises the format of each member's directory.
    leadership.propose(stamp(Command::AdvanceUptime)).await?;
    runtime::cover("an old catalog is migrated");
    tracing::info!(%from, to = %Level::OLDEST_RUNNING, "the catalog has been migrated");
    Ok(true)
}

/// Whether a command must wait for the check of the history. Any change to a file numbers its old records, and a lost history may
/// have numbered them otherwise (T7). So until numbering has begun, only what the check itself needs is committed.
pub(crate) fn must_await_history(catalog: &Catalog, command: &Command) -> bool {
    use Command::{ByToken, Once, RefuseClone, Register, RegisterPartial};
    let is_for_check =
        matches!(command, Register(_) | RegisterPartial(_) | RefuseClone(..) | Once { .. } | ByToken(..));
    catalog.has_yet_to_number_old_records() && !is_for_check
}
