//! Scans of a replica that a client asks for.
//!
//! They take at most half of a disk's time between them, one at a time, and principals get equal shares of it. Callers that are
//! waiting for the same scan share it. None joins a scan that has begun, since it may have missed a later append.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::coding::{CheckPieces, CheckedPieces, Purpose};
use protocol::messages::data::{CHECK_QUEUE_TIMEOUT, Check, Checked, ReportDamage};
use protocol::{DiskId, Handle, Refusal};
use rpc::{FairQueue, Principal, WeakMap};
use tokio::sync::SetOnce;

use crate::coding::gather::PieceSet;
use crate::coding::read::locate;
use crate::coding::verify::verify;
use crate::server::Server;

#[derive(Default)]
pub struct CheckQueue {
    checks: Waiting<Checked>,
    piece_checks: Waiting<Option<CheckedPieces>>,
    reports: Waiting<()>,
    turns: Mutex<BTreeMap<DiskId, Arc<FairQueue>>>,
}

/// The outcomes of scans that have yet to begin.
type Waiting<T> = WeakMap<(DiskId, Handle), SetOnce<Result<T, Refusal>>>;

impl CheckQueue {
    async fn share<T: Clone + Send + Sync + 'static>(
        &self,
        waiting: &Waiting<T>,
        (disk, handle): (DiskId, Handle),
        principal: Principal,
        scan: impl Future<Output = Result<T, Refusal>> + Send + 'static,
    ) -> Result<T, Refusal> {
        let outcome = waiting.get((disk, handle));
        let turns = self.turns.lock().entry(disk).or_insert_with(|| FairQueue::new(1)).clone();
        let mut turn = tokio::select! {
            biased;
            shared = outcome.wait() => return shared.clone(),
            turn = runtime::timeout(CHECK_QUEUE_TIMEOUT, turns.turn(principal)) => turn.map_err(|_| busy())?,
        };
        // The previous scan set its outcome before giving up the turn.
        if let Some(shared) = outcome.get() {
            return shared.clone();
        }
        waiting.remove(&(disk, handle));
        let shared = outcome.clone();
        runtime::spawn(async move {
            let began = runtime::now();
            let _ = shared.set(scan.await);
            turn.charge(began.elapsed());
            runtime::sleep(began.elapsed()).await;
            drop(turn);
        });
        outcome.wait().await.clone()
    }
}

fn busy() -> Refusal {
    Refusal::Unavailable(format!(
        "the disk was busy with other checks for {} s, and they may take only half of its time; try again",
        CHECK_QUEUE_TIMEOUT.as_secs()
    ))
}

pub async fn check(
    server: Arc<Server>,
    Check { disk, handle }: Check,
    by: Principal,
) -> Result<Checked, Refusal> {
    let store = server.disk(disk)?.clone();
    store.replica(handle).ok_or(Refusal::NoReplica)?;
    let scan = async move {
        let (verified, undecodable_pack) = store.examine_and_unpack(handle).await?;
        let replica = store.replica(handle).ok_or(Refusal::NoReplica)?;
        if verified.length < replica.length {
            // A second look, in case the replica grew or was replaced during the first.
            let _ = store.verify(handle).await;
        }
        Ok(Checked { version: replica.version, verified, undecodable_pack: undecodable_pack.into() })
    };
    let checks = &server.repair.checks;
    checks.share(&checks.checks, (disk, handle), by, scan).await
}

pub async fn check_pieces(
    server: Arc<Server>,
    request: CheckPieces,
    by: Principal,
) -> Result<Option<CheckedPieces>, Refusal> {
    let CheckPieces { disk, handle, .. } = request;
    let store = server.disk(disk)?;
    if store.pieces().of(handle).is_empty() && store.replica(handle).is_none() {
        return Err(Refusal::NoReplica);
    }
    let owned = server.clone();
    let scan = async move {
        let located = match locate(&owned, handle, Duration::ZERO).await {
            Err(Refusal::NoReplica) => return Ok(None),
            located => located?,
        };
        let pieces = PieceSet {
            server: &owned,
            chunk: located.chunk,
            sources: &located.holders,
            purpose: Purpose::Repair,
        };
        Ok(Some(verify(pieces, Duration::ZERO, true).await))
    };
    let checks = &server.repair.checks;
    checks.share(&checks.piece_checks, (disk, handle), by, scan).await
}

/// Verifies a replica that a client or a peer found damaged. A refused report does no harm: it is made again, or a
/// scrub finds the damage.
pub async fn report_damage(server: Arc<Server>, report: ReportDamage, by: Principal) -> Result<(), Refusal> {
    let ReportDamage { disk, handle } = report;
    let store = server.disk(disk)?.clone();
    if store.replica(handle).is_none() {
        return Ok(());
    }
    let scan = async move {
        if !store.damaged().contains(&handle) {
            let _ = store.verify(handle).await;
        }
        Ok(())
    };
    let checks = &server.repair.checks;
    checks.share(&checks.reports, (disk, handle), by, scan).await
}
