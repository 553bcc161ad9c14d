//! Scans of a replica that a client asks for.

use std::sync::Arc;
use std::time::Duration;

use protocol::Refusal;
use protocol::messages::coding::{CheckPieces, CheckedPieces, Purpose};
use protocol::messages::data::{Check, Checked, ReportDamage};
use rpc::Principal;

use crate::coding::gather::PieceSet;
use crate::coding::read::locate;
use crate::coding::verify::verify;
use crate::server::Server;

pub async fn check(
    server: Arc<Server>,
    Check { disk, handle }: Check,
    by: Principal,
) -> Result<Checked, Refusal> {
    let store = server.disk(disk)?;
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
    let store = &server.disk(disk)?;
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
    let store = server.disk(disk)?;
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
