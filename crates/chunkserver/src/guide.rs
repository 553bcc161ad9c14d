//! Answering the questions of a lease's clients, with one call to the leader for all who have the same one.
//!
//! A shared answer may have been given before its client asked. That suits only what stays true: that one lease precedes another
//! (W2), that a lease was fenced, and that a file has reached a version. So no bounded read takes its end from a guide (W5).

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::level::{Added, Feature};
use protocol::messages::guides::Guided;
use protocol::messages::held::Held;
use protocol::messages::layout::{
    AwaitBucketLease, AwaitFence, AwaitLease, CannotReach, LeaseOffer, TaggedCommit, Watch,
};
use protocol::messages::tokens::{ConfirmFileToken, GrantedFileToken, RenewFileToken};
use protocol::messages::width::Bucket;
use protocol::{FileId, LeaseId, Principal, Refusal, Request, TokenId, Version};
use rpc::{Account, CallError, Coalescer, HeldPolls, MemoryBudget, Responder, Router, WeakMap};
use runtime::Instant;
use rustc_hash::FxHashMap;

use crate::config::COORDINATOR_TIMEOUT;
use crate::server::Server;

/// Writers with few records learn of a lease's end one by one, long after it. Offers that have ended meanwhile cost them a refusal.
const OFFERS_KEPT: Duration = Duration::from_secs(10);
/// For how long after its last lease of a file a server answers about it. Otherwise one client could poll through every server.
const FILE_KEPT: Duration = Duration::from_secs(600);
/// The calls share the heartbeats' connection, so they must stay well within the leader's window for it.
const CALLS_MAX: usize = 4096;
const HELD_WATCHES_MAX: usize = 2048;
/// How long a client's own watch is held. Its file token has to outlast that.
const WATCH_HELD: Duration = Duration::from_secs(10);
/// A server that has had no heartbeat reply for this long sends its clients to the coordinators.
const OUT_OF_TOUCH_TIMEOUT: Duration = Duration::from_millis(2500);
/// How long a leader that answers heartbeats may take over a call. A refusal sends every client that shares the call to the
/// coordinators, where each would wait longer still, and would put the leader further behind.
const SLOW_LEADER_TIMEOUT: Duration = Duration::from_secs(20);

type Answers<K, V> = Coalescer<K, Result<V, Refusal>>;

pub(crate) struct Guide {
    offers: Answers<(LeaseId, Option<Bucket>), Vec<LeaseOffer>>,
    fences: Answers<LeaseId, bool>,
    versions: Answers<LeaseId, Version>,
    held_versions: Arc<HeldPolls<LeaseId, Version>>,
    /// Each principal's reports go by themselves, so that a false commit mark hides no other token's (S10).
    reports: Answers<(LeaseId, Principal), ()>,
    highest_commits: WeakMap<(LeaseId, Principal), Mutex<Option<TaggedCommit>>>,
    /// By the token and the number of its secret, with when each was asked for.
    file_tokens: Answers<(TokenId, u32, FileId), (GrantedFileToken, Instant)>,
    /// When this server was last seen to hold a lease of each file.
    served: Mutex<FxHashMap<FileId, Instant>>,
    calls: Arc<MemoryBudget>,
}

impl Guide {
    pub fn new() -> Self {
        Self {
            offers: Coalescer::default(),
            fences: Coalescer::default(),
            versions: Coalescer::default(),
            held_versions: HeldPolls::new(HELD_WATCHES_MAX),
            reports: Coalescer::default(),
            highest_commits: WeakMap::default(),
            file_tokens: Coalescer::default(),
            served: Mutex::default(),
            calls: MemoryBudget::new(CALLS_MAX),
        }
    }

    pub fn note_served(&self, file: FileId) {
        let mut served = self.served.lock();
        if served.len() == served.capacity() {
            served.retain(|_, at| at.elapsed() < FILE_KEPT);
        }
        served.insert(file, runtime::now());
    }

    /// Adds a lease's successors to its refusal of an append, if they are at hand, which saves the writer a round trip.
    pub fn explain<R: Request>(&self, refusal: Refusal, lease: LeaseId, to: &Responder<R>) -> Refusal {
        match (refusal, self.offers.kept(&(lease, None))) {
            (Refusal::NoLease, Some(Ok(offers))) if to.level().has(Feature::Guides) => {
                runtime::cover("a refusal carries the lease's successors");
                Refusal::Moved(Added, offers)
            }
            (refusal, _) => refusal,
        }
    }
}

pub(crate) fn add_routes(router: &mut Router, server: &Arc<Server>) {
    router
        .call_as(server, |server, request @ AwaitLease { file, past }, principal| {
            await_offers(server, LeaseId { file, version: past }, None, request, principal)
        })
        .call_as(server, |server, request @ AwaitBucketLease { file, past, bucket }, principal| {
            await_offers(server, LeaseId { file, version: past }, Some(bucket), request, principal)
        })
        .call_as(server, await_fence)
        .call_as(server, watch)
        .call_as(server, hold_watch)
        .call_as(server, cannot_reach)
        .call(server, renew_file_token);
}

pub(crate) async fn await_offers(
    server: Arc<Server>,
    past: LeaseId,
    bucket: Option<Bucket>,
    request: impl Request<Reply = Vec<LeaseOffer>>,
    principal: Principal,
) -> Result<Vec<LeaseOffer>, Refusal> {
    if past.version == Version(0) {
        return Err(Refusal::Invalid("a new writer gets its first lease from the coordinators".to_owned()));
    }
    let keep = |answer: &Result<Vec<_>, _>| match answer {
        Ok(offers) if !offers.is_empty() => OFFERS_KEPT,
        _ => Duration::ZERO,
    };
    server.guide.offers.join((past, bucket), keep, pass_on(server.clone(), past, request, principal)).await
}

async fn await_fence(
    server: Arc<Server>,
    request: AwaitFence,
    principal: Principal,
) -> Result<bool, Refusal> {
    let keep = |answer: &Result<_, _>| if *answer == Ok(true) { OFFERS_KEPT } else { Duration::ZERO };
    let lease = request.lease;
    server.guide.fences.join(lease, keep, pass_on(server.clone(), lease, request, principal)).await
}

async fn watch(server: Arc<Server>, request: Watch, principal: Principal) -> Result<Version, Refusal> {
    let past = LeaseId { file: request.file, version: request.past };
    server.check_guiding(past.file)?;
    let hold = |last: &Version| {
        let (server, request) =
            (server.clone(), Guided { added: Added, principal, request: Held::new(request.clone(), last) });
        async move { server.coordinators.call(&request, COORDINATOR_TIMEOUT).await.map_err(|_| out_of_touch()) }
    };
    let (guide, guided) = (server.clone(), Guided { added: Added, principal, request: request.clone() });
    let asking = async move { guide.ask_leader(past.file, principal, &guided).await };
    let asking = server.guide.versions.join(past, |_| Duration::ZERO, asking);
    unless_isolated(&server, past, server.guide.held_versions.poll(past, asking, hold)).await
}

async fn hold_watch(
    server: Arc<Server>,
    held: Held<Watch>,
    principal: Principal,
) -> Result<Version, Refusal> {
    let began = runtime::now();
    loop {
        let asked = runtime::now();
        let version = watch(server.clone(), held.request.clone(), principal).await?;
        if !held.has_had(&version) || asked.elapsed() < Watch::MAX_WAIT / 2 || began.elapsed() >= WATCH_HELD {
            return Ok(version);
        }
    }
}

/// Each report is answered only once the leader has had its commit mark, or a higher one.
async fn cannot_reach(
    server: Arc<Server>,
    CannotReach { lease, commit }: CannotReach,
    principal: Principal,
) -> Result<(), Refusal> {
    let highest = server.guide.highest_commits.get((lease, principal));
    {
        let mut highest = highest.lock();
        *highest = commit.max(*highest);
    }
    let guide = server.clone();
    let reporting = async move {
        let commit = *highest.lock();
        pass_on(guide, lease, CannotReach { lease, commit }, principal).await
    };
    server.guide.reports.fresh((lease, principal), reporting).await
}

async fn renew_file_token(
    server: Arc<Server>,
    RenewFileToken { ticket, .. }: RenewFileToken,
) -> Result<GrantedFileToken, Refusal> {
    server.authorizer.check_ticket(&ticket)?;
    let (guide, file) = (server.clone(), ticket.0.file);
    let confirming = async move {
        let (asked, request) = (runtime::now(), ConfirmFileToken { added: Added, ticket });
        Ok((guide.ask_leader(file, Principal::Token(ticket.0.token), &request).await?, asked))
    };
    let keep = |answer: &Result<(GrantedFileToken, _), _>| {
        answer.as_ref().map_or(Duration::ZERO, |(granted, _)| granted.lifetime / 4)
    };
    let key = (ticket.0.token, *ticket.0.secret_number, file);
    let (granted, asked) = server.guide.file_tokens.join(key, keep, confirming).await?;
    runtime::cover("a guide renews a file token");
    Ok(GrantedFileToken { lifetime: granted.lifetime.saturating_sub(asked.elapsed()), ..granted })
}

async fn pass_on<R: Request>(
    server: Arc<Server>,
    lease: LeaseId,
    request: R,
    principal: Principal,
) -> Result<R::Reply, Refusal> {
    let request = Guided { added: Added, principal, request };
    unless_isolated(&server, lease, server.ask_leader(lease.file, principal, &request)).await
}

/// A primary that has lost both secondaries may be the one that is cut off, and its writers would wait while it found that out.
async fn unless_isolated<T>(
    server: &Server,
    lease: LeaseId,
    asking: impl Future<Output = Result<T, Refusal>>,
) -> Result<T, Refusal> {
    let isolated = async {
        while !server.leases.is_isolated(lease) {
            runtime::sleep(server.config.keepalive_interval).await;
        }
    };
    tokio::select! {
        biased;
        () = isolated => Err(out_of_touch()),
        answer = asking => answer,
    }
}

impl Server {
    fn check_guiding(&self, file: FileId) -> Result<(), Refusal> {
        if !self.identity.level().has(Feature::Guides)
            || !self.heartbeat.has_reply_within(OUT_OF_TOUCH_TIMEOUT)
        {
            return Err(out_of_touch());
        }
        if self.guide.served.lock().get(&file).is_none_or(|at| at.elapsed() >= FILE_KEPT) {
            self.leases.has_any_of(file).then(|| self.guide.note_served(file)).ok_or(Refusal::NoLease)?;
        }
        Ok(())
    }

    async fn ask_leader<R: Request>(
        &self,
        file: FileId,
        principal: Principal,
        request: &R,
    ) -> Result<R::Reply, Refusal> {
        self.check_guiding(file)?;
        let busy = || Refusal::Unavailable("this server has too many calls to the leader".to_owned());
        let _room = self.guide.calls.try_reserve(Account { principal, file: None }, 1).ok_or_else(busy)?;
        let (usual_time, deadline) =
            (R::MAX_WAIT + COORDINATOR_TIMEOUT, runtime::now() + SLOW_LEADER_TIMEOUT);
        let calling = async {
            loop {
                let asked = runtime::now();
                match self.coordinators.call(request, deadline - asked).await {
                    // A refusal that comes so late means that the leader's own wait ran out, as its wait for witnesses does.
                    Err(CallError::Refused(Refusal::Unavailable(_)))
                        if asked.elapsed() > usual_time && runtime::now() < deadline => {}
                    answer => return answer,
                }
            }
        };
        let losing_touch = async {
            runtime::sleep(usual_time).await;
            while self.heartbeat.has_reply_within(OUT_OF_TOUCH_TIMEOUT) {
                runtime::sleep(COORDINATOR_TIMEOUT / 4).await;
            }
        };
        tokio::select! {
            biased;
            // The leader's refusal may be meant for one token alone, so the others that share the call aren't shown it.
            answer = calling => answer.map_err(|_| out_of_touch()),
            () = losing_touch => Err(out_of_touch()),
        }
    }
}

fn out_of_touch() -> Refusal {
    Refusal::Unavailable("this server has no answer from the leader; ask the coordinators".to_owned())
}
