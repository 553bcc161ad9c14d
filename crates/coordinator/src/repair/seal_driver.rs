//! The task that carries out the [`SealManager`]'s actions, and gives it their results and its timeouts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::StreamExt;
use futures::future::abortable;
use futures::stream::FuturesUnordered;
use protocol::{ChunkDigest, FileId, LeaseId};
use rpc::CallError;

use super::chunkserver_calls::{self, AdoptRequest, CopyOrder};
use super::driver::{self, Turn};
use super::propose;
use crate::catalog::{DiskNumber, Housekeeping};
use crate::seal::{Action, Adoption, Call, Context, CopyPlan, CutAt, Event, SealManager, SealedChunk};
use crate::service::Leader;
use crate::service::recovery::{cut_end, examine_replica, follow_good_frames, reseal};

/// The manager is given this many events at a time, so that it keeps the catalog and the registry locked only briefly.
const EVENTS_PER_STEP: usize = 64;

pub fn handle_sealed(leader: &Leader, lease: LeaseId) {
    tell(leader, |manager, cx| manager.handle_sealed(lease, cx));
}

/// Somebody is waiting for this file's provisional seals, so they are finalized ahead of the others.
pub fn hurry_seals(leader: &Leader, file: FileId) {
    if leader.read(|catalog| catalog.provisional_leases_of(file).next().is_some()) {
        tell(leader, |manager, cx| manager.handle_awaited(file, cx));
    }
}

/// A [`step`] from another task, which wakes the driver if need be.
fn tell(leader: &Leader, input: impl FnOnce(&mut SealManager, Context)) {
    step(leader, |manager, cx| {
        let timeout = manager.poll_timeout();
        input(manager, cx);
        if manager.has_actions() || manager.poll_timeout() != timeout {
            leader.repair.seals_changed.notify_one();
        }
    });
}

/// Gives the manager an input, with what the leader now knows. The caller must hold no lock.
fn step<T>(leader: &Leader, input: impl FnOnce(&mut SealManager, Context) -> T) -> T {
    leader.read(|catalog| {
        let servers = &leader.registry.read();
        let mut manager = leader.repair.seals.lock();
        let strays = &leader.repair.strays.lock();
        let (config, has_backlog) = (&leader.config, leader.leases.has_backlog());
        input(&mut manager, Context { catalog, servers, strays, config, now: runtime::now(), has_backlog })
    })
}

/// Runs until the leader epoch ends, which cancels every call.
pub async fn run(leader: Arc<Leader>) {
    let leader = &leader;
    let (mut calls, mut ended) = (FuturesUnordered::new(), Vec::new());
    let (mut cancellers, mut turns) = (BTreeMap::new(), BTreeMap::new());
    step(leader, SealManager::handle_election);
    loop {
        let is_due = leader.repair.seals.lock().poll_timeout().is_some_and(|due| due <= runtime::now());
        let status_table = is_due.then(|| leader.repair.cached_disk_status(leader).1);
        let (actions, timeout) = step(leader, |manager, cx| {
            for (id, (event, turn)) in ended.drain(..).flatten() {
                cancellers.remove(&id);
                turns.extend(Option::map(turn, |turn: Turn| (id, turn)));
                manager.handle_event(id, event, cx);
            }
            status_table.inspect(|status_table| manager.handle_timeout(status_table, cx));
            (Vec::from_iter(std::iter::from_fn(|| manager.poll_action())), manager.poll_timeout())
        });
        for action in actions {
            match action {
                Action::Call(id, call) => {
                    let (call, canceller) = abortable(async move { (id, make_call(leader, call).await) });
                    cancellers.insert(id, canceller);
                    calls.push(call);
                }
                Action::Cancel(id) => {
                    cancellers.remove(&id).inspect(|canceller| canceller.abort());
                    turns.remove(&id);
                }
                Action::ListBatches(lease) => {
                    leader.spawn(leader.clone().keep_listing_provisional_batches(lease))
                }
                Action::ClearAlarm(handle) => leader.repair.unreadable_frames.lock().forget(handle),
                Action::Audit(disks) => leader.repair.request_audits(disks),
            }
        }
        tokio::select! {
            biased;
            Some(first) = calls.next() => ended.push(first),
            () = leader.repair.seals_changed.notified() => {}
            () = runtime::sleep_until(timeout.unwrap_or_else(runtime::now)), if timeout.is_some() => {}
        }
        while ended.len() < EVENTS_PER_STEP
            && let Poll::Ready(Some(next)) = futures::poll!(calls.next())
        {
            ended.push(next);
        }
        if ended.len() == EVENTS_PER_STEP {
            runtime::yield_now().await;
        }
    }
}

/// The rare calls are boxed, since every call would otherwise be as large as they are.
async fn make_call(leader: &Arc<Leader>, call: Call) -> (Event, Option<Turn<'_>>) {
    let event = match call {
        Call::Adopt(chunk, disk) => Event::Adopted(adopt(leader, chunk, disk).await),
        Call::AwaitTurn(demand) => {
            let turn = driver::wait_for_turn(leader, &demand).await.expect("the demand has a source");
            return (Event::Turn(turn.source), Some(turn));
        }
        Call::Copy(chunk, plan) => Box::pin(copy(leader, chunk, plan)).await,
        Call::Propose(command) => Event::Proposed(propose(leader, command).await.map(drop)),
        Call::Reseal { chunk: SealedChunk { handle, row, lease_disks }, answered, away } => {
            Event::Resealed(Box::pin(reseal(leader, handle, &row, lease_disks, &answered, away)).await)
        }
        Call::Search(SealedChunk { handle, row, .. }, disks) => {
            let walk =
                follow_good_frames(leader, handle, &disks, ChunkDigest::default(), row.digest().length);
            Event::Searched(Box::pin(walk).await.err())
        }
        Call::Cut(chunk, disks, at) => Event::Cut(Box::pin(cut(leader, chunk, &disks, at)).await.is_some()),
    };
    (event, None)
}

async fn adopt(leader: &Arc<Leader>, chunk: SealedChunk, disk: DiskNumber) -> Adoption {
    let request = leader.read(|catalog| AdoptRequest::new(catalog, chunk.handle, chunk.row.version, disk));
    let Some(request) = request else { return Adoption::Silent };
    match request.try_send(leader).await {
        Ok(true) => Adoption::Has(request.receipt),
        Ok(false) => Adoption::Lacks(request.receipt),
        Err(CallError::Refused(_)) => Adoption::Refused,
        Err(_) => Adoption::Silent,
    }
}

async fn copy(leader: &Arc<Leader>, SealedChunk { handle, row, .. }: SealedChunk, plan: CopyPlan) -> Event {
    let order = CopyOrder {
        to: plan.to,
        sources: &plan.sources,
        route: &plan.route,
        spread_over: Duration::ZERO,
        is_urgent: plan.is_urgent,
        then: plan.final_rows.map(|rows| Housekeeping::FinalizeSeal { lease: handle.lease, rows }),
    };
    let copy = chunkserver_calls::copy(leader, handle, row.version, order);
    let (target, failures) = (plan.to.target, plan.earlier_failures);
    Event::Copied(
        chunkserver_calls::unless_target_stalls(leader, target, &plan.staying, failures, copy).await,
    )
}

async fn cut(leader: &Arc<Leader>, chunk: SealedChunk, disks: &[DiskNumber], at: CutAt) -> Option<()> {
    let kept = match at {
        CutAt::Bytes(at_most) => examine_replica(leader, disks[0], chunk.handle, at_most).await?,
        CutAt::Prefix(prefix) => prefix,
    };
    cut_end(leader, chunk.handle, &chunk.row, chunk.lease_disks, disks, kept).await.ok()
}
