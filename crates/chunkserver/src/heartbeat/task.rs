//! Registering with the coordinator, sending it heartbeats, and applying its replies.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coordinator_client::Purpose;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::level::Level;
use protocol::messages::chunkserver_control::{NotifyLease, NotifyLeases, Witness};
use protocol::messages::data::Ping;
use protocol::messages::heartbeat::{Heartbeat, HeartbeatReply, Register, RegisterPartial, Registered};
use protocol::{Addr, ChunkSize, ClusterId, LeaseId, LogPosition, Refusal};
use replication::Renewal;
use replication::lease_reports::Reported;
use rpc::{CallError, Connection, Identity};
use runtime::Instant;
use store::Store;

use super::stays::LastRenewal;
use crate::StartError;
use crate::config::COORDINATOR_TIMEOUT;
use crate::driver::now;
use crate::server::Server;

/// The wait after a refusal, which asking again at once wouldn't change.
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// It covers a new connection's handshakes, on a slow link or with a busy coordinator.
const CLUSTER_ID_TIMEOUT: Duration = Duration::from_secs(5);

/// No heartbeat is sent while a registration waits for a disk.
const REREAD_TIMEOUT: Duration = Duration::from_secs(1);

/// Registers and sends heartbeats. Returns only if the server can't be part of this cluster.
pub(crate) async fn run(server: Arc<Server>) -> StartError {
    let mut has_registered = false;
    let mut last_warning = None;
    loop {
        let disk_count = server.disks.admitted_count();
        match register(&server, has_registered).await {
            Ok(chunk_size) => {
                has_registered = true;
                last_warning = None;
                send_while_registered(&server, chunk_size, disk_count).await;
                // An operator may have forgotten the server's last disk, and registering would undo that.
                while server.disks.iter().all(|store| store.failure().is_some()) {
                    runtime::sleep(RETRY_DELAY).await;
                }
            }
            Err(error) => {
                if !has_registered && let Err(error) = check_cluster(&server).await {
                    return error;
                }
                // The reason for a lasting refusal is logged even if some passing error came first.
                let is_lasting =
                    matches!(error, CallError::Refused(Refusal::Invalid(_) | Refusal::Unavailable(_)));
                if last_warning.as_ref().is_none_or(|last| is_lasting && *last != error.to_string()) {
                    last_warning = Some(error.to_string());
                    tracing::warn!(%error, "can't register yet, and will keep trying");
                }
                runtime::sleep(runtime::jitter(RETRY_DELAY)).await;
            }
        }
    }
}

/// Finds out whether the coordinators turn us away because the disks are from another cluster.
async fn check_cluster(server: &Server) -> Result<(), StartError> {
    let theirs = cluster_id_at(server.coordinators.likely_leader(), &server.identity, RETRY_DELAY).await;
    match (server.identity.cluster(), theirs) {
        (Some(ours), Some(theirs)) if ours != theirs => Err(StartError::OtherCluster { ours, theirs }),
        _ => Ok(()),
    }
}

async fn cluster_id_at(coordinator: Addr, identity: &Identity, timeout: Duration) -> Option<ClusterId> {
    let unjoined = Identity::client().with(identity.credentials()).to_coordinators();
    // Whatever the answer is, the handshake before it names their cluster.
    let _ = Connection::open(coordinator, unjoined.clone()).call(&Ping, timeout).await;
    unjoined.cluster()
}

/// Asks the coordinators which cluster is theirs, for a server that can't take its disks' word for it. One address may have
/// gone to another cluster, so the answer is `of_disk` if any of them names that.
pub(crate) async fn await_cluster_id(
    coordinators: &[Addr],
    identity: &Identity,
    of_disk: ClusterId,
) -> ClusterId {
    tracing::warn!(
        "a log is to go to a new device, or not every disk has named the same cluster, so the server waits for a coordinator to name its cluster"
    );
    loop {
        let ask = |coordinator: &Addr| cluster_id_at(coordinator.clone(), identity, CLUSTER_ID_TIMEOUT);
        let (mut answers, mut other) = (FuturesUnordered::from_iter(coordinators.iter().map(ask)), None);
        while let Some(answer) = answers.next().await {
            if answer == Some(of_disk) {
                return of_disk;
            }
            other = other.or(answer);
        }
        if let Some(other) = other {
            return other;
        }
        runtime::sleep(runtime::jitter(RETRY_DELAY)).await;
    }
}

async fn register(server: &Server, has_registered: bool) -> Result<ChunkSize, CallError> {
    if server.identity.level() < Level::NEWEST {
        server.coordinators.learn_level(COORDINATOR_TIMEOUT).await;
    }
    // A restart is how an operator brings back a forgotten disk that takes no writes, but may have a last copy.
    let is_failed = |store: &Store| store.failure().is_some() && (has_registered || store.is_silent());
    let mut failed: Vec<_> = server.disks.iter().filter(is_failed).map(|store| store.disk()).collect();
    if has_registered {
        failed.extend(detached_disks(server).await);
    }
    let request = Register {
        addr: server.addr.clone(),
        rack: server.rack.clone(),
        incarnation: server.incarnation,
        disks: server.disks.iter().map(|store| store.disk()).collect(),
        failed,
        log_position: server.newest_log_position(),
        details: Vec::from_iter(server.disks.iter().map(|store| store.details())).into(),
        listener: server.listener.into(),
    };
    let disks = request.disks.clone();
    let registered = send_registration(server, request.clone()).await;
    // A leader that has raised the alarm refuses every registration, and must go on being shown the cause.
    if matches!(registered, Ok(_) | Err(CallError::Refused(_))) {
        show_unchecked_positions(server, &request).await?;
    }
    let Registered { cluster, chunk_size } = registered?;
    server.identity.join(cluster).map_err(|error| Refusal::Invalid(error.to_string()))?;
    server.checked_disks.set(disks);
    server.heartbeat.has_registered.store(true, Ordering::Relaxed);
    // No lease arrives before the first heartbeat, so an old disk's format rises before it has any work.
    if server.disks.iter().any(|store| store.cluster().is_none() || store.level() < Level::OLDEST_RUNNING) {
        server.save_identities().await;
    }
    Ok(chunk_size)
}

async fn send_registration(server: &Server, request: Register) -> Result<Registered, CallError> {
    if request.disks.len() == server.disks.configured() {
        server.coordinators.call(&request, COORDINATOR_TIMEOUT).await
    } else {
        server.coordinators.call(&RegisterPartial(request), COORDINATOR_TIMEOUT).await
    }
}

/// Repeats a registration with the position of each of its disks that opened late, so that the leader checks that too.
async fn show_unchecked_positions(server: &Server, request: &Register) -> Result<(), CallError> {
    let unchecked = server.unchecked_positions.lock().clone();
    let mut outcome = Ok(());
    for (disk, position) in unchecked.into_iter().filter(|(disk, _)| request.disks.contains(disk)) {
        match send_registration(server, Register { log_position: Some(position), ..request.clone() }).await {
            Ok(_) => server.unchecked_positions.lock().retain(|(other, _)| *other != disk),
            Err(error) => outcome = Err(error),
        }
    }
    outcome
}

/// The disks that seemed to work, but whose identity can't be read now. A process that registers again takes its working
/// disks back from any other server, and a volume may really have been moved there while this process was paused.
async fn detached_disks(server: &Server) -> Vec<protocol::DiskId> {
    let mut checks = Vec::new();
    for store in server.disks.iter().filter(|store| store.failure().is_none()) {
        checks.push(async move {
            let reread = runtime::timeout(REREAD_TIMEOUT, store.reread_identity()).await;
            (!matches!(reread, Ok(Ok(())))).then(|| store.disk())
        });
    }
    futures::future::join_all(checks).await.into_iter().flatten().collect()
}

/// Once an interval a heartbeat reports on the leases, and its reply renews them. Those in between only fetch what has
/// changed, so that a new lease costs the same however many the server has.
async fn send_while_registered(server: &Arc<Server>, chunk_size: ChunkSize, disk_count: usize) {
    let mut in_touch = true;
    let mut reported = Reported::default();
    let mut report_at = runtime::now();
    // A registration says more at a higher level, so the server registers again when the upgrade is finalized.
    let level = server.identity.level();
    while server.disks.admitted_count() == disk_count && server.identity.level() == level {
        let asked = runtime::now();
        let is_report =
            server.heartbeat.report_requested.swap(false, Ordering::Relaxed) || asked >= report_at;
        let heartbeat = build_heartbeat(server, is_report.then_some(&mut reported));
        // However late the reply is, its renewals count from `asked` (S3).
        let outcome = server.coordinators.call_as(Purpose::Patient, &heartbeat, COORDINATOR_TIMEOUT).await;
        let send_at = match outcome {
            Ok(mut reply) => {
                if reply.since.is_none() {
                    reported = Reported::default();
                }
                if is_report {
                    report_at = asked + runtime::jitter(reply.interval);
                }
                apply_reply(server, &mut reply, asked, is_report, chunk_size);
                crate::stamps::raise(&server.disks, &heartbeat, &reply);
                in_touch = true;
                report_at
            }
            Err(CallError::Refused(Refusal::NotRegistered)) => return,
            Err(error) => {
                if std::mem::take(&mut in_touch) {
                    tracing::warn!(%error, "out of touch with the coordinator");
                }
                reported.handle_unanswered(&heartbeat.progress, &heartbeat.leases);
                report_at = asked;
                asked + runtime::jitter(RETRY_DELAY)
            }
        };
        let _ = runtime::timeout_at(send_at, server.heartbeat.send_requested.notified()).await;
    }
}

fn apply_reply(
    server: &Arc<Server>,
    reply: &mut HeartbeatReply,
    asked: Instant,
    renews_all: bool,
    chunk_size: ChunkSize,
) {
    server.coordinators.learn_members(&reply.members);
    *server.heartbeat.members.lock() = std::mem::take(&mut reply.members);
    let replicas = reply.assignments.iter().flat_map(|assignment| &assignment.lease.replicas);
    replicas
        .filter(|it| it.addr != server.addr)
        .for_each(|peer| server.coordinators.learn_server(&peer.addr));
    server.authorizer.set_rules(reply.file_tokens.take(), asked);
    *server.heartbeat.frame_key.lock() = Some(reply.frame_key);
    *server.heartbeat.trusted.lock() = Some(reply.log_position.epoch);
    if let Some(last_grant) = reply.last_grant {
        server.note_checked_position(last_grant);
    }
    server.note_log_position_if_far_behind(reply.log_position);
    server.note_level();
    if renews_all {
        server.heartbeat.note_renewal(LastRenewal { asked, lease_duration: reply.lease_duration });
    }
    let asked = replication::Instant(asked.since_boot);
    server.leases.renew(server, &Renewal { reply, asked, renews_all, chunk_size });
    *server.heartbeat.last_reply.lock() = Some(runtime::now());
    server.heartbeat.reply_applied.notify_waiters();
}

/// With `reported`, the heartbeat reports on the leases.
fn build_heartbeat(server: &Server, reported: Option<&mut Reported>) -> Heartbeat {
    let (mut progress, mut leases) = (Vec::new(), Vec::new());
    if let Some(reported) = reported {
        for driver in server.disks.drivers() {
            driver.with(|shard| shard.report(&mut progress, &mut leases, now()));
        }
        reported.keep_news(&mut progress, &mut leases);
    }
    // A disk that has just opened has yet to be told of any lease, and needs the whole list.
    let as_of = server.disks.drivers().map(|driver| driver.with(|shard| shard.complete_as_of()));
    let leases_as_of = as_of.reduce(|all, next| all.filter(|_| all == next)).flatten();
    let appends = server.meter.lock().take_recent(runtime::now());
    Heartbeat {
        incarnation: server.incarnation,
        log_position: server.newest_log_position(),
        leases_as_of,
        disks: server.disks.iter().map(|store| store.report()).collect(),
        progress,
        leases,
        leaving: server.heartbeat.leaving.load(Ordering::Relaxed),
        appends,
        wall_time: Some(runtime::wall_time().into()).into(),
        failed_disks: server.disks.failed(),
    }
}

pub(crate) async fn notify_lease(server: Arc<Server>, request: NotifyLease) -> Result<(), Refusal> {
    fetch_leases(&server, &[request.lease]).await?;
    server.leases.get(request.lease).map(drop)
}

pub(crate) async fn notify_leases(
    server: Arc<Server>,
    NotifyLeases(_, leases): NotifyLeases,
) -> Result<Vec<bool>, Refusal> {
    fetch_leases(&server, &leases).await?;
    Ok(leases.into_iter().map(|lease| server.holds(lease)).collect())
}

async fn fetch_leases(server: &Server, leases: &[LeaseId]) -> Result<(), Refusal> {
    // The second reply, at the latest, answers a heartbeat that was sent after the notification.
    for _ in 0..2 {
        let followed = runtime::timeout(COORDINATOR_TIMEOUT, server.heartbeat.next_reply()).await;
        if leases.iter().all(|lease| server.holds(*lease)) {
            break;
        }
        followed.map_err(|_| Refusal::Unavailable("this server can't reach the coordinator".to_owned()))?;
    }
    Ok(())
}

pub(crate) async fn witness(
    server: Arc<Server>,
    Witness(_, position, disks): Witness,
) -> Result<(), Refusal> {
    server.heartbeat.until_trusted(position.epoch).await?;
    server.note_log_position_in_memory(position);
    // Every working disk saves it, since the server may next start with any one of them alone.
    let mut saves = Vec::new();
    let mut counts = Vec::new();
    for store in server.disks.iter().filter(|it| it.failure().is_none() && !it.is_stalled()) {
        counts.push(disks.is_empty() || disks.contains(&store.disk()));
        saves.push(save_witnessed(&server, store, position));
    }
    let outcomes = futures::future::join_all(saves).await.into_iter().zip(counts);
    let counted = outcomes.filter_map(|(outcome, counts)| counts.then_some(outcome));
    counted.reduce(Result::or).unwrap_or(Err(Refusal::NoDisk))
}

async fn save_witnessed(server: &Server, store: Store, position: LogPosition) -> Result<(), Refusal> {
    server.require_checked_position(&store)?;
    // The position may be the one that finalized an upgrade, and no disk of the old format may hold that.
    store.raise_level(server.identity.level()).await?;
    Ok(store.save_log_position(position).await?)
}

pub(crate) async fn leave(server: &Server) {
    server.heartbeat.leaving.store(true, Ordering::Relaxed);
    server.heartbeat.next_reply().await;
    server.heartbeat.next_reply().await;
    while !server.leases.is_empty() {
        runtime::sleep(RETRY_DELAY / 10).await;
        server.heartbeat.next_reply().await;
    }
}
