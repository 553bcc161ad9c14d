//! Sending orders to disks, and committing what comes of them.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use protocol::messages::orders::{Adopt, Discard, MakeCopy, Pace};
use protocol::{Addr, Handle, Refusal, Request, Version};
use rpc::CallError;

use super::plan::Move;
use super::propose;
use crate::catalog::{Answer, Catalog, DiskNumber, Housekeeping, Proof, Revision};
use crate::service::Leader;

const DISCARDS_AT_ONCE: usize = 64;
/// A copy that is made, but overtaken by a discard on its disk, is vouched for again this many times.
const VOUCHES: usize = 3;

pub const NO_TARGET: &str = "no other server is up, in service and has room; add one, or free some space";

#[derive(Debug, thiserror::Error)]
pub enum CopyError {
    #[error("the servers within reach don't have the whole chunk between them")]
    NoSource,
    #[error("the chunk, or the disk that it was to be copied to, is gone")]
    Gone,
    #[error("copying to {target} fails: {error}")]
    Failed { target: Addr, error: CallError },
    #[error(transparent)]
    NotCommitted(Refusal),
}

/// A request that a disk hold a chunk, and what its success would prove.
pub struct Plea {
    addr: Addr,
    adopt: Adopt,
    pub proof: Proof,
}

impl Plea {
    /// All of it comes from one state of the catalog.
    pub fn new(catalog: &Catalog, handle: Handle, version: Version, disk: DiskNumber) -> Option<Self> {
        let digest = catalog.row_of(handle).filter(|row| row.version == version)?.digest();
        let (holder, log_position) = (catalog.holder(disk)?, catalog.log_position());
        Some(Self {
            addr: holder.addr,
            adopt: Adopt { log_position, disk: holder.disk, handle, version, digest },
            proof: Proof { disk, incarnation: catalog.incarnation_of(disk)?, asked_at: log_position.index },
        })
    }

    pub fn enlisting(&self, instead_of: Option<DiskNumber>) -> Revision {
        let Adopt { handle, version, .. } = self.adopt;
        Revision::Enlist { handle, version, proof: self.proof, instead_of }
    }

    /// Whether the disk has the chunk, or `None` if it didn't say.
    pub async fn adopt(&self, leader: &Leader) -> Option<bool> {
        call(leader, &self.addr, self.proof.disk, &self.adopt, Duration::ZERO).await.ok()
    }
}

/// Gives up early if the disk goes missing meanwhile. Nothing is sent by a leader that has lost history (S19).
pub async fn call<R: Request>(
    leader: &Leader,
    addr: &Addr,
    disk: DiskNumber,
    order: &R,
    extra_time: Duration,
) -> Result<R::Reply, CallError> {
    leader.check_history()?;
    let config = &leader.config.repair;
    let missing = async {
        loop {
            runtime::sleep(config.tick).await;
            if !leader.registry.read().is_up(disk) {
                return CallError::Lost { addr: addr.clone(), reason: "it has gone missing".to_owned() };
            }
        }
    };
    tokio::select! {
        biased;
        reply = leader.repair.orders.call(addr, order, config.order_timeout + extra_time) => reply,
        error = missing => Err(error),
    }
}

/// Makes `to.target` a holder, or says why it couldn't. The copy counts once it is committed (S21).
pub async fn copy(
    leader: &Arc<Leader>,
    handle: Handle,
    version: Version,
    to: Move,
    sources: &[DiskNumber],
    pace: Pace,
) -> Result<(), CopyError> {
    let mut outcome = Ok(());
    for attempt in 0..VOUCHES {
        let (plea, sources) = leader.read(|catalog| {
            let sources = sources.iter().filter_map(|disk| catalog.holder(*disk)).collect();
            (Plea::new(catalog, handle, version, to.target), sources)
        });
        let plea = plea.ok_or(CopyError::Gone)?;
        let order = MakeCopy { adopt: plea.adopt.clone(), sources, pace };
        if let Err(error) = call(leader, &plea.addr, to.target, &order, pace.delay()).await {
            runtime::cover("a copy failed");
            tracing::debug!(%handle, to = %plea.addr, %error, "a copy failed");
            leader.repair.totals.lock().failed_copies += 1;
            return Err(match error {
                CallError::Refused(Refusal::NoReplica) => CopyError::NoSource,
                error => CopyError::Failed { target: plea.addr, error },
            });
        }
        if attempt == 0 {
            let mut totals = leader.repair.totals.lock();
            totals.copies += 1;
            totals.copied_bytes += u64::from(order.adopt.digest.length);
        }
        outcome = propose(leader, Housekeeping::Revise(vec![plea.enlisting(to.instead_of)])).await.map(drop);
        if outcome.is_ok() {
            return Ok(());
        }
        runtime::cover("a copy was overtaken before it was committed");
    }
    leader.repair.audits.lock().recheck(to.target);
    outcome.map_err(CopyError::NotCommitted)
}

/// Commits a command that lets replicas go, and sends the orders that the catalog makes for it (S20).
pub async fn discard(leader: &Arc<Leader>, command: Housekeeping) -> Result<(), Refusal> {
    let Answer::Discard(orders) = propose(leader, command).await? else {
        unreachable!("every such command is answered with orders")
    };
    stream::iter(orders)
        .for_each_concurrent(DISCARDS_AT_ONCE, |(addr, order)| deliver(leader, addr, order))
        .await;
    Ok(())
}

async fn deliver(leader: &Leader, addr: Addr, order: Discard) {
    let disk = leader.read(|catalog| catalog.disk_number(order.disk)).expect("a disk is never forgotten");
    let is_responsive = leader.registry.read().is_responsive(disk);
    if is_responsive && call(leader, &addr, disk, &order, Duration::ZERO).await.is_ok() {
        leader.repair.totals.lock().discarded += order.replicas.len() as u64;
    } else {
        leader.repair.audits.lock().recheck(disk);
    }
}
