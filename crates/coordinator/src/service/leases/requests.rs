//! The requests that ask for a lease, give one back, or want one ended.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use protocol::messages::LONG_POLL;
use protocol::messages::admin::{FailOver, Reason};
use protocol::messages::heartbeat::{Close, Release, ReportFailure, ReportFailures};
use protocol::messages::layout::{AwaitBucketLease, AwaitFence, AwaitLease, CannotReach, LeaseOffer};
use protocol::messages::width::Bucket;
use protocol::{Access, FileId, LeaseId, Principal, Refusal, Rights, TokenId, Version};
use runtime::Instant;

use super::step;
use crate::catalog::{Catalog, Command, Grant, Stage};
use crate::lease::Waiter;
use crate::lease::hand_over::HandOverCause;
use crate::lease::offers::{Decision, WaitingWriter};
use crate::service::{Leader, placement};

/// How long the answer to a report waits for a failover that has yet to begin. The server then reports it again, so that
/// a new leader would hear of it too.
const REPORT_DELAY: Duration = Duration::from_millis(300);

/// A [`Decision`] that has let go of the catalog.
enum Next {
    Answer(Vec<LeaseOffer>),
    Wait(Option<Instant>),
    /// With the lease that it has to follow, and the file's version.
    Grant(LeaseId, Version),
}

pub async fn await_lease(
    leader: Arc<Leader>,
    AwaitLease { file, past }: AwaitLease,
    token: Option<TokenId>,
) -> Result<Vec<LeaseOffer>, Refusal> {
    await_offers(leader, LeaseId { file, version: past }, None, token).await
}

pub async fn await_bucket_lease(
    leader: Arc<Leader>,
    AwaitBucketLease { file, past, bucket }: AwaitBucketLease,
    token: Option<TokenId>,
) -> Result<Vec<LeaseOffer>, Refusal> {
    await_offers(leader, LeaseId { file, version: past }, Some(bucket), token).await
}

async fn await_offers(
    leader: Arc<Leader>,
    past: LeaseId,
    bucket: Option<Bucket>,
    token: Option<TokenId>,
) -> Result<Vec<LeaseOffer>, Refusal> {
    let (file, deadline) = (past.file, runtime::now() + LONG_POLL);
    let mut writer = WaitingWriter::new(past, runtime::random()).in_bucket(bucket);
    let _waiting = leader.leases.waiting_writers.changed(file);
    loop {
        leader.authorise(token, Access::File(Rights::APPEND, file))?;
        let changed = leader.file_watchers.changed(file);
        super::hurry_failovers(&leader, file, Waiter::Writer);
        let next = leader.read(|catalog| {
            let version = catalog.live_file(file)?.version;
            let decision = writer.poll(catalog, &leader.leases.manager(), runtime::now());
            Ok::<_, Refusal>(match decision {
                Decision::Offer(grants) => Next::Answer(offers(&leader, catalog, past, &grants)),
                Decision::Wait(until) => Next::Wait(until),
                Decision::Grant => Next::Grant(writer.grant_follows(catalog), version),
            })
        });
        let (answer, retry_at) = match next? {
            Next::Answer(offers) => return leader.await_witnesses_of_grant().await.map(|()| offers),
            Next::Wait(until) => (Ok(()), until.unwrap_or(deadline)),
            // No file's watchers are notified when a server turns healthy, so this has to poll.
            Next::Grant(follows, version) => match grant(&leader, follows, version, token).await {
                Err(lasting @ (Refusal::Full | Refusal::OverQuota(..) | Refusal::Invalid(_))) => {
                    return Err(lasting);
                }
                granted => (granted, runtime::now() + leader.config.progress_interval),
            },
        };
        let _ = runtime::timeout_at(retry_at.min(deadline), changed).await;
        if runtime::now() >= deadline {
            return answer.map(|()| Vec::new());
        }
    }
}

pub async fn await_fence(leader: Arc<Leader>, AwaitFence { lease }: AwaitFence) -> Result<bool, Refusal> {
    let deadline = runtime::now() + LONG_POLL;
    loop {
        let changed = leader.file_watchers.changed(lease.file);
        leader.read(|catalog| catalog.live_file(lease.file).map(drop))?;
        let was_fenced = leader.leases.manager().was_fenced(lease) == Some(true);
        if was_fenced || runtime::timeout_at(deadline, changed).await.is_err() {
            return Ok(was_fenced);
        }
    }
}

fn offers(leader: &Leader, catalog: &Catalog, past: LeaseId, grants: &[&Grant]) -> Vec<LeaseOffer> {
    let past_was_fenced = leader.leases.manager().was_fenced(past).unwrap_or(false);
    let offer = |grant: &&Grant| LeaseOffer {
        lease: grant.lease.clone(),
        past_was_fenced,
        weight: placement::offer_weight(leader, grant),
        is_exclusive: catalog.concurrent_lease(grant).is_none(),
        outlasts_resends: catalog.outlasts_resends(past.file).into(),
    };
    grants.iter().map(offer).collect()
}

/// Of all the writers that find a file at `version` in need of a grant, one proposes it.
async fn grant(
    leader: &Arc<Leader>,
    past: LeaseId,
    version: Version,
    token: Option<TokenId>,
) -> Result<(), Refusal> {
    let file = past.file;
    leader.read(|catalog| catalog.check_chunk_quota(file).and(catalog.check_lease_quota(token)))?;
    leader.read(|catalog| catalog.check_byte_quotas(file))?;
    leader.registry.read().can_place()?;
    if !leader.leases.manager().begin_grant(file, version) {
        return Ok(());
    }
    let _granting = Granting { leader, file, version };
    if !leader.read(|catalog| catalog.needs_grant(past)) {
        return Ok(());
    }
    let terms = placement::grant_terms(leader, file, token)?;
    placement::propose_placed(leader, file, Command::Grant { file, past: past.version, terms }.by(token))
        .await
}

/// Lets another writer propose the grant, however this one's request ends.
struct Granting<'a> {
    leader: &'a Leader,
    file: FileId,
    version: Version,
}

impl Drop for Granting<'_> {
    fn drop(&mut self) {
        self.leader.leases.manager().finish_grant(self.file, self.version);
    }
}

pub async fn close(leader: Arc<Leader>, Close { lease, until }: Close) -> Result<(), Refusal> {
    let is_delay_short = is_typical_delay_short(&leader);
    if !step(&leader, |manager, cx| manager.handle_close(lease, is_delay_short, cx)) {
        return Ok(());
    }
    let next = placement::successor_terms(&leader, lease);
    unless_ended(placement::propose_placed(&leader, lease.file, Command::Close { lease, until, next }).await)
}

fn is_typical_delay_short(leader: &Leader) -> bool {
    leader.registry.read().delays().typical_delay() < leader.config.early_close_delay_max
}

pub async fn release(leader: Arc<Leader>, Release { progress, idle }: Release) -> Result<(), Refusal> {
    let lease = progress.lease;
    if leader.read(|catalog| catalog.lease(lease).is_some_and(|grant| grant.stage == Stage::Active)) {
        let cause = if idle { HandOverCause::Idle } else { HandOverCause::Exhausted };
        leader.leases.manager().record_cause(lease, cause);
    }
    if idle && leader.read(|catalog| catalog.lease(lease).is_some()) {
        leader.leases.manager().handle_idle_release(lease.file, runtime::now());
    }
    let next = if idle { Vec::new() } else { placement::successor_terms(&leader, lease) };
    unless_ended(placement::propose_placed(&leader, lease.file, Command::Release { progress, next }).await)
}

pub async fn report_failure(leader: Arc<Leader>, report: ReportFailure) -> Result<(), Refusal> {
    answer_reports(&leader, &[report]).await.remove(0)
}

/// What the answer to a failure report waits for.
enum Verdict {
    Confirm,
    Propose(Box<Command>),
    Queued,
}

async fn answer_reports(leader: &Arc<Leader>, reports: &[ReportFailure]) -> Vec<Result<(), Refusal>> {
    let verdicts: Vec<Result<_, Refusal>> = step(leader, |manager, cx| {
        let judge = |report: &ReportFailure| {
            let Some(end) = manager.handle_failure_report(report, cx)? else { return Ok(Verdict::Confirm) };
            let end = manager.queue_failover(report.lease, end, cx);
            Ok(end.map_or(Verdict::Queued, |end| Verdict::Propose(Box::new(end))))
        };
        reports.iter().map(judge).collect()
    });
    let queued = verdicts.iter().map(|verdict| matches!(verdict, Ok(Verdict::Queued)));
    let queued: Vec<_> = queued.enumerate().filter_map(|(nth, is_queued)| is_queued.then_some(nth)).collect();
    let carry_out = |verdict: Result<Verdict, Refusal>| async move {
        match verdict? {
            Verdict::Confirm => leader.confirm().await,
            Verdict::Propose(end) => unless_ended(leader.propose(*end).await),
            Verdict::Queued => Ok(()),
        }
    };
    let mut outcomes = join_all(verdicts.into_iter().map(carry_out)).await;
    if !queued.is_empty() {
        runtime::sleep(REPORT_DELAY).await;
        leader.read(|catalog| {
            let is_open =
                |nth: &usize| catalog.lease(reports[*nth].lease).is_some_and(|it| it.stage.is_open());
            for nth in queued.into_iter().filter(is_open) {
                outcomes[nth] =
                    Err(Refusal::Unavailable("other leases are being failed over first".to_owned()));
            }
        });
    }
    outcomes
}

pub async fn report_failures(
    leader: Arc<Leader>,
    ReportFailures(_, reports): ReportFailures,
) -> Result<Vec<bool>, Refusal> {
    let outcomes = answer_reports(&leader, &reports).await;
    // The caller looks for another leader only if the whole request is refused.
    let is_accepted = |outcome| match outcome {
        Err(refusal @ (Refusal::NotLeader { .. } | Refusal::InDoubt)) => Err(refusal),
        outcome => Ok(outcome == Ok(())),
    };
    outcomes.into_iter().map(is_accepted).collect()
}

pub async fn cannot_reach(
    leader: Arc<Leader>,
    CannotReach { lease, commit }: CannotReach,
    principal: Principal,
) -> Result<(), Refusal> {
    if leader.authorise(principal.token(), Access::File(Rights::APPEND, lease.file)).is_err() {
        return Ok(());
    }
    let command = step(&leader, |manager, cx| {
        commit.inspect(|commit| manager.handle_writers_commit(lease, *commit, cx));
        manager.handle_cannot_reach(lease, principal, cx)
    });
    if command.is_some()
        && let Some(primary) =
            leader.read(|it| it.server_of_incarnation(it.lease(lease)?.lease.primary().incarnation))
    {
        let mut registry = leader.registry.write();
        registry.doubt_reach(primary);
        registry.charge_move(lease);
    }
    match command {
        Some(command) => unless_ended(leader.propose(command).await),
        None => Ok(()),
    }
}

pub async fn request_failover(leader: Arc<Leader>, FailOver { lease }: FailOver) -> Result<(), Refusal> {
    unless_ended(leader.propose(Command::End { lease, reason: Reason::Requested, suspect: None }).await)
}

/// A request to end a lease also succeeds if something else, or an earlier copy of it, has ended the lease first.
fn unless_ended<T>(outcome: Result<T, Refusal>) -> Result<(), Refusal> {
    match outcome {
        Ok(_) | Err(Refusal::NoLease) => Ok(()),
        Err(refusal) => Err(refusal),
    }
}
