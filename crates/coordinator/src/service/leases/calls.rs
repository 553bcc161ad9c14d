//! The calls that the leases' machines ask for. Those that come together and go to the same place share one request.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use protocol::level::Added;
use protocol::messages::chunkserver_control::{Fence, FenceLeases, FenceReply, NotifyLease, NotifyLeases};
use protocol::messages::data::Ping;
use protocol::{Addr, DiskId, Incarnation, LeaseId, Refusal};
use rpc::CallError;
use runtime::Task;
use rustc_hash::FxHashMap;

use super::step;
use crate::catalog::Catalog;
use crate::lease::{Call, Event};
use crate::service::Leader;
use crate::service::recovery::merge_chunks;

/// Long, since a restarted replica reads its chunks back before it answers.
const FENCE_TIMEOUT: Duration = Duration::from_secs(10);
const LEASES_PER_REQUEST_MAX: usize = 256;
/// A lease has a call to each of its three replicas at most, and one other.
const OTHER_SLOT: usize = 3;

/// One lease's share in the task that makes a call. The task is cancelled when the last share is dropped.
type Share = OnceLock<Arc<Task>>;

#[derive(Default)]
pub struct Calls {
    shares: FxHashMap<LeaseId, [Option<Arc<Share>>; OTHER_SLOT + 1]>,
    /// These have yet to be [sent](Self::send).
    notifications: BTreeMap<(Addr, Duration), Vec<Caller>>,
    fences: BTreeMap<(Addr, DiskId), Vec<(Caller, Fence)>>,
    confirmations: Vec<Caller>,
}

/// A lease that is waiting for the outcome of a call, unless it has dropped its share.
#[derive(Clone)]
struct Caller {
    lease: LeaseId,
    slot: usize,
    share: Weak<Share>,
}

impl Calls {
    /// Takes a call in place of the lease's previous one to the same replica.
    pub fn queue(&mut self, leader: &Arc<Leader>, lease: LeaseId, call: Call) {
        let slot =
            if let Call::Notify { slot, .. } | Call::Fence { slot, .. } = call { slot } else { OTHER_SLOT };
        let share = Arc::downgrade(self.shares.entry(lease).or_default()[slot].insert(Arc::default()));
        let caller = Caller { lease, slot, share };
        match call {
            Call::Notify { addr, timeout, .. } => {
                self.notifications.entry((addr, timeout)).or_default().push(caller)
            }
            Call::ConfirmQuorum => self.confirmations.push(caller),
            Call::Fence { addr, request, .. }
                if leader.read(|catalog| is_for_live_replica(catalog, &request)) =>
            {
                self.fences.entry((addr, request.replica.disk)).or_default().push((caller, request));
            }
            Call::Fence { addr, request, .. } => {
                start(leader, vec![caller], fence(leader.clone(), addr, vec![request]), fenced)
            }
            Call::Merge { input, disks } => {
                let merger = leader.clone();
                let merging = async move { vec![merge_chunks(&merger, lease, input, &disks).await] };
                start(leader, vec![caller], merging, |_, merged| Event::Merged(merged));
            }
        }
    }

    /// How many leases are being announced, handed over or failed over.
    pub fn lease_count(&self) -> usize {
        self.shares.len()
    }

    pub fn cancel(&mut self, lease: LeaseId) {
        self.shares.remove(&lease);
    }

    /// Starts the calls that have been queued.
    pub fn send(&mut self, leader: &Arc<Leader>) {
        for ((addr, timeout), callers) in std::mem::take(&mut self.notifications) {
            for callers in callers.chunks(LEASES_PER_REQUEST_MAX) {
                let leases = callers.iter().map(|it| it.lease).collect();
                let call = announce(leader.clone(), addr.clone(), leases, timeout);
                start(leader, callers.to_vec(), call, |slot, is_acknowledged| Event::Notified {
                    slot,
                    is_acknowledged,
                });
            }
        }
        for ((addr, _), fences) in std::mem::take(&mut self.fences) {
            for fences in fences.chunks(LEASES_PER_REQUEST_MAX) {
                let (callers, requests) = fences.iter().cloned().unzip();
                start(leader, callers, fence(leader.clone(), addr.clone(), requests), fenced);
            }
        }
        if !self.confirmations.is_empty() {
            let callers = std::mem::take(&mut self.confirmations);
            let outcomes = vec![(); callers.len()];
            let leases = callers.iter().map(|it| it.lease).collect();
            start(leader, callers, confirm_quorum(leader.clone(), leases).map(|()| outcomes), |_, ()| {
                Event::QuorumConfirmed
            });
        }
    }
}

/// Any other replica reads its chunks back, which would hold up the answers for the other leases.
fn is_for_live_replica(catalog: &Catalog, Fence { replica, .. }: &Fence) -> bool {
    catalog.disk_number(replica.disk).and_then(|disk| catalog.incarnation_of(disk))
        == Some(replica.incarnation)
}

fn fenced(slot: usize, reply: Option<FenceReply>) -> Event {
    Event::Fenced { slot, reply }
}

/// Runs a call that has an outcome for each caller, and tells the manager of those that are still awaited.
fn start<T: 'static>(
    leader: &Arc<Leader>,
    callers: Vec<Caller>,
    call: impl Future<Output = Vec<T>> + Send + 'static,
    event: fn(usize, T) -> Event,
) {
    let shares = Vec::from_iter(callers.iter().filter_map(|it| it.share.upgrade()));
    let leader = leader.clone();
    let task = Arc::new(Task::spawn(async move {
        let outcomes = call.await;
        step(&leader, |manager, cx| {
            for (caller, outcome) in
                callers.iter().zip(outcomes).filter(|(it, _)| it.share.strong_count() > 0)
            {
                manager.handle_event(caller.lease, event(caller.slot, outcome), cx);
            }
        });
    }));
    shares.iter().for_each(|share| _ = share.set(task.clone()));
}

/// Makes sure that the silence of these leases' servers isn't the leader's own.
async fn confirm_quorum(leader: Arc<Leader>, leases: Vec<LeaseId>) {
    let began = runtime::now();
    let _ = leader.confirm().await;
    leader.note_wait(began.elapsed());
    let allowance = leader.registry.read().lateness_allowance(runtime::now());
    if allowance.is_zero() {
        return;
    }
    let servers: BTreeMap<Incarnation, Addr> = leader.read(|catalog| {
        let replicas = leases.iter().filter_map(|it| catalog.lease(*it)).flat_map(|it| &it.lease.replicas);
        replicas.map(|it| (it.incarnation, it.addr.clone())).collect()
    });
    let pings = servers.iter().map(|(incarnation, addr)| note_if_alive(&leader, *incarnation, addr));
    let _ = runtime::timeout(allowance.min(leader.config.notify_timeout), join_all(pings)).await;
}

async fn note_if_alive(leader: &Leader, incarnation: Incarnation, addr: &Addr) {
    let answer = leader.leases.connections.get(addr).send(&Ping, &[]).await;
    if answer.is_ok_and(|(answerer, _)| answerer == incarnation)
        && let Some(number) = leader.read(|catalog| catalog.server_of_incarnation(incarnation))
    {
        leader.registry.write().note_answer(number, runtime::now());
    }
}

async fn fence(leader: Arc<Leader>, addr: Addr, requests: Vec<Fence>) -> Vec<Option<FenceReply>> {
    let (pool, count) = (&leader.leases.connections, requests.len());
    if let [request] = &requests[..] {
        return vec![pool.call(&addr, request, FENCE_TIMEOUT).await.ok()];
    }
    runtime::cover("several leases share a fence");
    let replies = pool.call(&addr, &FenceLeases(Added, requests), FENCE_TIMEOUT).await;
    replies.ok().filter(|replies| replies.len() == count).unwrap_or_else(|| vec![None; count])
}

/// Returns whether the server has acknowledged each lease.
async fn announce(leader: Arc<Leader>, addr: Addr, leases: Vec<LeaseId>, timeout: Duration) -> Vec<bool> {
    // The offer waits for the witnesses, which can sync meanwhile.
    leader.call_witnesses_of_grant();
    match notify(&leader, &addr, &leases, timeout).await {
        Ok(are_held) if are_held.len() == leases.len() => are_held,
        _ => vec![false; leases.len()],
    }
}

/// The server needs the reply to a heartbeat, and says so if that is slow to come. It is then alive, and is asked again
/// until its other leases would have run out too. A leader that is behind also asks again after a timeout, and one that can't
/// open a connection for want of descriptors asks until it can.
async fn notify(
    leader: &Leader,
    addr: &Addr,
    leases: &[LeaseId],
    timeout: Duration,
) -> Result<Vec<bool>, CallError> {
    let (pool, began) = (&leader.leases.connections, runtime::now());
    let allowance = || leader.registry.read().lateness_allowance(runtime::now());
    loop {
        // A timeout can close the connection, which fences share.
        let wait = timeout + allowance();
        let outcome = match *leases {
            [lease] => pool.call(addr, &NotifyLease { lease }, wait).await.map(|()| vec![true]),
            _ => pool.call(addr, &NotifyLeases(Added, leases.to_vec()), wait).await,
        };
        let Err(error) = &outcome else { return outcome };
        tracing::debug!(?leases, %error, "a notification failed");
        let is_ours = match error {
            CallError::Unreachable { .. } => leader.identity.is_short_of_descriptors(),
            CallError::Refused(Refusal::Unavailable(_)) => {
                began.elapsed() < leader.read(|catalog| catalog.settings().lease_duration) + allowance()
            }
            _ => allowance() > leader.config.notify_timeout && began.elapsed() < timeout + allowance(),
        };
        if !is_ours {
            return outcome;
        }
        runtime::sleep(leader.config.progress_interval).await;
    }
}
