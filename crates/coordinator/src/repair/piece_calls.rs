//! Having chunkservers make and verify the pieces of a coded chunk, and committing the results to the catalog (S24).

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use protocol::Refusal;
use protocol::coding::{CodedChunk, DATA_PIECES, PIECES, PieceNumber, piece_bytes};
use protocol::level::Added;
use protocol::messages::coding::{MakePiece, Purpose, VerifyPieces};
use tokio::sync::RwLockReadGuard;

use super::chunkserver_calls::{COMMIT_ATTEMPTS, CopyError, await_work, unless_target_stalls};
use super::maintenance::{KEEPS_BOTH_FORMS, are_enough_in_service};
use super::manager::{Failure, Job, PieceSources};
use super::priority::Priority;
use super::{gc, propose};
use crate::catalog::{AdoptReceipt, DiskNumber, Housekeeping, PieceChange, Pieces};
use crate::service::Leader;

/// Replaces a chunk's replicas with nine pieces. The replicas are let go only after the pieces have been read back and decoded.
pub async fn code(
    leader: &Arc<Leader>,
    job: &Job,
    targets: &[DiskNumber; PIECES],
    sources: &PieceSources,
) -> Result<(), Failure> {
    let (chunk, mut spread_over) = (job.chunk(), job.spread_over);
    let mut attempts = 1..COMMIT_ATTEMPTS;
    let outcome = async {
        loop {
            let receipts = make_all(leader, job, targets, sources, spread_over).await?;
            verify(leader, chunk, targets, spread_over, purpose_of(job))
                .await
                .map_err(|error| error.at(targets[0]))?;
            // The catalog refuses this only from level 2, and not once the replicas have gone silent.
            if !sources.replicas.is_empty()
                && leader.read(|it| targets.iter().any(|disk| it.is_draining(*disk)))
            {
                return Err(Failure { target: None, reason: "a piece's disk is being drained".to_owned() });
            }
            // A chunk whose pieces are being taken back has no replica to rely on.
            let needed = if job.priority == Priority::LastCopy { 0 } else { DATA_PIECES };
            let _modes = hold_modes(leader, *targets, needed).await?;
            match commit(leader, PieceChange::Code { chunk, receipts }).await {
                Err(_) if attempts.next().is_some() => {
                    runtime::cover("a piece went stale before it was committed")
                }
                outcome => {
                    return outcome.map_err(|refusal| Failure { target: None, reason: refusal.to_string() });
                }
            }
            spread_over = Duration::ZERO;
        }
    };
    // Audits collect the pieces that a failure leaves behind.
    outcome.await.inspect_err(|_| leader.repair.request_audits(*targets))?;
    if job.priority == Priority::LastCopy {
        runtime::cover("a chunk's pieces are taken back");
    } else {
        runtime::cover("a chunk is coded");
    }
    job.row.holders.iter().for_each(|disk| gc::discard_soon(leader, disk, job.replica()));
    Ok(())
}

/// The parities come first. Each has the checksums of all nine pieces, so the data pieces then needn't read the whole chunk.
async fn make_all(
    leader: &Leader,
    job: &Job,
    targets: &[DiskNumber; PIECES],
    sources: &PieceSources,
    spread_over: Duration,
) -> Result<Box<[AdoptReceipt; PIECES]>, Failure> {
    let (parities, data): (Vec<_>, Vec<_>) =
        PieceNumber::all().zip(*targets).partition(|it| it.0.is_parity());
    let (mut sources, mut receipts) = (sources.clone(), Vec::new());
    for stage in [parities, data] {
        let order = Order { spread_over, ..Order::of(job, &sources) };
        let making: Vec<_> =
            stage.iter().map(|&(number, disk)| order.make_for_job(leader, number, disk)).collect();
        receipts = [try_join_all(making).await?, receipts].concat();
        sources.pieces.retain(|piece| !stage.contains(piece));
        sources.pieces.extend(stage);
    }
    Ok(receipts.try_into().expect("each piece has a receipt"))
}

/// Rebuilds or moves one piece. Its target checks it against the chunk's digest, so it needs no other verification.
pub async fn put(
    leader: &Arc<Leader>,
    job: &Job,
    number: PieceNumber,
    target: DiskNumber,
    sources: &PieceSources,
) -> Result<(), Failure> {
    let (order, name) = (Order::of(job, sources), job.chunk().piece(number));
    let staying: Vec<_> = sources.pieces.iter().filter(|it| it.0 != number).map(|(_, disk)| *disk).collect();
    let mut attempts = 1..COMMIT_ATTEMPTS;
    let putting = async {
        loop {
            let receipt = order.make(leader, number, target).await?;
            match commit(leader, PieceChange::Put { piece: name.id(), version: name.version, receipt }).await
            {
                Err(_) if attempts.next().is_some() => {}
                outcome => return outcome.map_err(CopyError::NotCommitted),
            }
        }
    };
    let outcome = if job.priority < Priority::Drain {
        unless_target_stalls(leader, target, &staying, job.failures, putting).await
    } else {
        putting.await
    };
    if let Err(error) = outcome {
        leader.repair.totals.lock().failed_copies += u64::from(!matches!(error, CopyError::TargetStalled));
        leader.repair.request_audits([target]);
        return Err(error.at(target));
    }
    runtime::cover("a piece gets a new holder");
    leader.repair.count_copy(piece_bytes(name.chunk_length));
    let replaced = sources.pieces.iter().filter(|(other, disk)| *other == number && *disk != target);
    replaced.for_each(|(_, disk)| gc::discard_soon(leader, *disk, name.item()));
    Ok(())
}

/// Drops the pieces of a chunk that has three replicas again.
pub async fn uncode(leader: &Arc<Leader>, job: &Job, pieces: Pieces) -> Result<(), Failure> {
    let _modes = hold_modes(leader, job.row.holders.iter(), 1).await?;
    let change = PieceChange::Uncode { handle: job.handle, version: job.row.version };
    commit(leader, change).await.map_err(|refusal| Failure { target: None, reason: refusal.to_string() })?;
    runtime::cover("a chunk goes back to replicas");
    pieces.iter().for_each(|(number, disk)| gc::discard_soon(leader, disk, job.chunk().piece(number).item()));
    Ok(())
}

/// Keeps any maintenance from beginning, and fails if one has begun that the chunk's new form couldn't be read through.
async fn hold_modes(
    leader: &Leader,
    disks: impl IntoIterator<Item = DiskNumber>,
    needed: usize,
) -> Result<RwLockReadGuard<'_, ()>, Failure> {
    let guard = leader.repair.changing_mode.read().await;
    match leader.read(|catalog| are_enough_in_service(catalog, disks, needed)) {
        true => Ok(guard),
        false => Err(Failure { target: None, reason: KEEPS_BOTH_FORMS.to_owned() }),
    }
}

/// Lists those of these pieces that read back.
pub async fn take_back(leader: &Arc<Leader>, job: &Job, pieces: Pieces) -> Result<(), Failure> {
    let chunk = job.chunk();
    let adopting = Vec::from_iter(pieces.iter().map(|(number, disk)| adopt(leader, chunk, number, disk)));
    let outcomes = join_all(adopting).await.into_iter().zip(pieces.iter());
    let receipts = outcomes.filter_map(|(receipt, (number, _))| Some((number, receipt.ok()?))).collect();
    let change = PieceChange::TakeBack { added: Added, chunk, receipts };
    commit(leader, change).await.map_err(|refusal| Failure { target: None, reason: refusal.to_string() })
}

/// Has a disk read back a piece that it has already.
pub async fn adopt(
    leader: &Leader,
    chunk: CodedChunk,
    number: PieceNumber,
    disk: DiskNumber,
) -> Result<AdoptReceipt, CopyError> {
    let order = Order {
        chunk,
        sources: &PieceSources::default(),
        spread_over: Duration::ZERO,
        purpose: Purpose::Repair,
    };
    order.make(leader, number, disk).await
}

/// Has the holder of the first piece read all nine from their `disks`, and decode the chunk from them.
pub async fn verify(
    leader: &Leader,
    chunk: CodedChunk,
    disks: &[DiskNumber],
    spread_over: Duration,
    purpose: Purpose,
) -> Result<(), CopyError> {
    assert_eq!(disks.len(), PIECES, "a verification covers every piece");
    let request = leader.read(|catalog| {
        let pieces = disks.iter().map(|disk| catalog.holder(*disk)).collect::<Option<_>>()?;
        Some(VerifyPieces {
            added: Added,
            log_position: catalog.log_position(),
            chunk,
            pieces,
            spread_over,
            purpose,
        })
    });
    let request = request.ok_or(CopyError::Gone)?;
    let addr = &request.pieces[0].addr;
    match await_work(leader, addr, disks[0], chunk.handle, chunk.version, || request.clone()).await {
        Err(CopyError::SourcesLate { .. } | CopyError::NoSource) => Err(CopyError::Unverified),
        outcome => outcome,
    }
}

pub async fn commit(leader: &Arc<Leader>, change: PieceChange) -> Result<(), Refusal> {
    propose(leader, Housekeeping::ChangePieces(Added, vec![change])).await.map(drop)
}

fn purpose_of(job: &Job) -> Purpose {
    match job.priority {
        Priority::LastCopy => Purpose::UrgentRepair,
        Priority::Convert => Purpose::Conversion,
        _ => Purpose::Repair,
    }
}

/// What the requests for a chunk's pieces have in common.
#[derive(Clone, Copy)]
struct Order<'a> {
    chunk: CodedChunk,
    sources: &'a PieceSources,
    spread_over: Duration,
    purpose: Purpose,
}

impl<'a> Order<'a> {
    fn of(job: &Job, sources: &'a PieceSources) -> Self {
        Self { chunk: job.chunk(), sources, spread_over: job.spread_over, purpose: purpose_of(job) }
    }

    async fn make_for_job(
        self,
        leader: &Leader,
        number: PieceNumber,
        disk: DiskNumber,
    ) -> Result<AdoptReceipt, Failure> {
        let made = self.make(leader, number, disk).await;
        made.inspect_err(|_| leader.repair.totals.lock().failed_copies += 1).map_err(|error| error.at(disk))
    }

    /// The request and the receipt come from one state of the catalog, so that they cite the same log position.
    async fn make(
        self,
        leader: &Leader,
        number: PieceNumber,
        disk: DiskNumber,
    ) -> Result<AdoptReceipt, CopyError> {
        let Self { chunk, sources, spread_over, purpose } = self;
        let prepared = leader.read(|catalog| {
            let (holder, log_position) = (catalog.holder(disk)?, catalog.log_position());
            let request = MakePiece {
                added: Added,
                log_position,
                disk: holder.disk,
                chunk,
                number,
                replicas: sources.replicas_for(number).filter_map(|disk| catalog.holder(disk)).collect(),
                pieces: sources.pieces.iter().filter_map(|it| Some((it.0, catalog.holder(it.1)?))).collect(),
                spread_over,
                purpose,
            };
            let incarnation = catalog.incarnation_of(disk)?;
            Some((holder.addr, request, AdoptReceipt { disk, incarnation, requested_at: log_position.index }))
        });
        let (addr, request, receipt) = prepared.ok_or(CopyError::Gone)?;
        await_work(leader, &addr, disk, chunk.handle, chunk.version, || request.clone()).await?;
        if leader.registry.write().note_piece_mended(disk, chunk.piece(number).id()) {
            *leader.repair.status_table.lock() = None;
        }
        Ok(receipt)
    }
}
