//! A tenant with every right over one directory, which sends requests as fast as they are answered.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use client::Client;
use coordinator_client::{CoordinatorClient, FileTokenCache};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use protocol::messages::data::MAX_READ_BYTES;
use protocol::messages::housekeeping::EmptyTrash;
use protocol::messages::layout::AwaitLease;
use protocol::messages::quotas::GetQuotas;
use protocol::messages::relay::{Hop, Relayed, can_be_relayed};
use protocol::messages::set_consumers::{ChangeSetConsumer, GetSetConsumer, SetChange};
use protocol::{Addr, FileId, FilePath, Lease, Refusal, Request, Token, TokenKey, Version};
use rpc::{CallError, Identity, Pool};
use tokio::task::JoinSet;

use super::Operator;
use super::floods::Flood;

pub const DIRECTORY: &str = "/t";
/// A directory with a full page of files, whose names are as long as can be.
pub const FULL_PAGE: &str = "/t/page";
const PAGE_ENTRIES: usize = 1000;
const CONNECTIONS: usize = 16;
/// How long a flood may overrun, while it waits for a first grant of each kind of request.
const GRANT_TIMEOUT: Duration = Duration::from_secs(120);
const SETS_REMOVED_AT_ONCE: usize = 64;
pub const SET_CONSUMER: &str = "pool";
const CLEAN_UP_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, PartialEq)]
pub enum Route {
    Direct,
    ThroughFollowers,
}

pub struct Attacker {
    pub key: TokenKey,
    /// Holds all that this flood makes.
    directory: String,
    /// A file with as much data as one read can ask for, and its first lease.
    pub data: (FilePath, Lease),
    /// The latest lease of that file.
    pub lease: Mutex<Lease>,
    /// Where the flood has asked for a directory's consumer.
    pub set_paths: Mutex<Vec<FilePath>>,
    /// The files in [`FULL_PAGE`].
    pub files: Vec<FileId>,
    client: Client,
    operator: Client,
    /// It follows an election, which only a timed run holds against the cluster.
    leader: Mutex<Addr>,
    members: Vec<Addr>,
    route: Route,
    /// To coordinators, and to chunkservers.
    pools: Vec<(Pool, Pool)>,
}

/// One of the attacker's tasks, which has one request in flight.
pub struct Sender {
    pub attacker: Arc<Attacker>,
    index: usize,
    replies: Arc<Mutex<Replies>>,
}

#[derive(Default)]
struct Replies {
    /// By method.
    granted: BTreeMap<u16, u64>,
    refused: u64,
    /// A node hangs up on a request that it can't decode, and a flood that lacks the rights tests nothing.
    misunderstood: Option<CallError>,
}

pub async fn prepare(client: &Client) -> Result<()> {
    try_join_all(
        (0..PAGE_ENTRIES).map(async |nth| client.open(&format!("{FULL_PAGE}/{nth:x>255}"), true).await),
    )
    .await?;
    Ok(())
}

impl Attacker {
    pub(super) async fn new(
        operator: &Operator,
        token: &Token,
        leader: Addr,
        route: Route,
        name: &str,
    ) -> Result<Arc<Self>> {
        let (client, directory) = (operator.client_with(token), format!("{DIRECTORY}/{name}"));
        let path = format!("{directory}/data");
        let appender = client.appender(&path).await?;
        for _ in 0..MAX_READ_BYTES.div_ceil(200_000) {
            appender.append(load::incompressible(200_000)).await?.await?;
        }
        let file = client.open(&path, false).await?.file;
        let lease = crate::scale::next_lease(&client, file, Version(0)).await?;
        let files =
            client.list(FULL_PAGE).await?.into_iter().filter_map(|entry| Some(entry.file?.id)).collect();
        let identity = Identity::client().with(Some(tls::for_token(token)));
        let coordinators = CoordinatorClient::new(operator.coordinators.clone(), identity.clone());
        let file_tokens = FileTokenCache::new(token.key, Arc::new(coordinators));
        file_tokens.get(file, GRANT_TIMEOUT).await?;
        let to_servers = identity.clone().with_authorization_source(file_tokens);
        let pools = |_| (Pool::new(identity.to_coordinators()), Pool::new(to_servers.clone()));
        Ok(Arc::new(Self {
            key: token.key,
            directory,
            data: (path.parse()?, lease.clone()),
            lease: Mutex::new(lease),
            set_paths: Mutex::default(),
            files,
            client,
            operator: operator.client.clone(),
            members: operator.coordinators.clone(),
            leader: Mutex::new(leader),
            route,
            pools: (0..CONNECTIONS).map(pools).collect(),
        }))
    }

    /// Deals the floods out to `in_flight` tasks, checks that the nodes understood them, and says how they answered.
    pub async fn flood(
        self: Arc<Self>,
        floods: Vec<Flood>,
        in_flight: usize,
        duration: Duration,
    ) -> Result<String> {
        let (replies, mut tasks) = (Arc::new(Mutex::new(Replies::default())), JoinSet::new());
        for (index, flood) in floods.iter().cloned().cycle().take(in_flight.max(floods.len())).enumerate() {
            let sender =
                Sender { attacker: self.clone(), index: index / floods.len(), replies: replies.clone() };
            tasks.spawn(async move {
                loop {
                    (flood.step)(&sender).await;
                    tokio::task::coop::consume_budget().await;
                }
            });
        }
        tasks.spawn(self.clone().follow_lease());
        let began = runtime::now();
        runtime::sleep(duration).await;
        while let Some(flood) = floods.iter().find(|it| !replies.lock().granted.contains_key(&it.method)) {
            ensure!(began.elapsed() < duration + GRANT_TIMEOUT, "no {} request was granted", flood.name);
            runtime::sleep(Duration::from_millis(10)).await;
        }
        tasks.shutdown().await;
        let Replies { granted, refused, misunderstood } = &*replies.lock();
        if let Some(error) = misunderstood {
            bail!("a request wasn't understood, or wasn't allowed: {error}");
        }
        let per_second = |count: u64| count as f64 / began.elapsed().as_secs_f64();
        Ok(format!(
            "{:.0}/s granted, {:.0}/s refused",
            per_second(granted.values().sum()),
            per_second(*refused)
        ))
    }

    async fn follow_lease(self: Arc<Self>) {
        loop {
            let past = self.lease.lock().id;
            let offers = self.client.call(&AwaitLease { file: past.file, past: Version(0) }).await;
            if let Some(offer) = offers.unwrap_or_default().pop() {
                *self.lease.lock() = offer.lease;
            }
            runtime::sleep(Duration::from_millis(50)).await;
        }
    }

    /// Hangs up, and destroys what the flood made, so that the next has the token's whole quota.
    pub async fn clean_up(self: Arc<Self>) -> Result<()> {
        let Self { client, operator, directory, key, set_paths, .. } =
            Arc::into_inner(self).expect("the flood has ended");
        let (began, set_paths) = (runtime::now(), set_paths.into_inner());
        loop {
            ensure!(
                began.elapsed() < CLEAN_UP_TIMEOUT,
                "what the flood made in {directory} can't be removed"
            );
            // A request that was still on its way may have made the directory again.
            if client.stat(&directory).await.is_ok() {
                client.remove(&directory, true).await?;
            }
            // Snapshots outlive their files. A removal that was still on its way may come first.
            let snapshots = client.list_snapshots(DIRECTORY).await?;
            join_all(snapshots.iter().map(|it| client.remove_snapshot_exactly(it))).await;
            // So do directories' consumers.
            for paths in set_paths.chunks(SETS_REMOVED_AT_ONCE) {
                join_all(paths.iter().map(|path| remove_set_consumer(&client, path))).await;
            }
            client.empty_trash(DIRECTORY, &client.list_trash(DIRECTORY).await?).await?;
            // Even this frees some more of what is being purged.
            client.change(&EmptyTrash { within: DIRECTORY.parse()?, entries: Vec::new() }).await?;
            let usage = operator.call(&GetQuotas).await?.names.top_tokens;
            if usage.iter().all(|(token, names)| *token != key.id || *names < 2 * PAGE_ENTRIES as u64) {
                return Ok(());
            }
        }
    }
}

async fn remove_set_consumer(client: &Client, path: &FilePath) -> Result<()> {
    let (added, path, name) = (protocol::level::Added, path.clone(), SET_CONSUMER.parse()?);
    let request = GetSetConsumer { added, path, name, wants_ledger: false };
    let Some(state) = client.call(&request).await? else { return Ok(()) };
    let (GetSetConsumer { path, name, .. }, nonce) = (request, protocol::Nonce(runtime::random()));
    let (seen, change) = (Some(state.handle.epoch), SetChange::Remove);
    client.call(&ChangeSetConsumer { added, nonce, path, name, seen, change }).await?;
    Ok(())
}

impl Sender {
    /// A path in this flood's directory.
    pub fn path(&self, name: impl std::fmt::Display) -> FilePath {
        format!("{}/{name}", self.attacker.directory).parse().expect("the floods' paths are valid")
    }

    /// A path in this flood's directory that nothing has had before, with the longest name.
    pub fn new_path(&self) -> FilePath {
        self.path(format_args!("{:x>255x}", runtime::random()))
    }

    pub async fn call<R: Request>(&self, request: R) -> Option<R::Reply> {
        let Attacker { leader, members, route, pools, .. } = &*self.attacker;
        let leader = &leader.lock().clone();
        let pool = &pools[self.index % CONNECTIONS].0;
        let outcome = if *route == Route::ThroughFollowers && can_be_relayed(&request) {
            let relayed = Relayed::new(Hop::ToFollower { leader: leader.clone() }, request);
            let followers: Vec<_> = members.iter().filter(|it| *it != leader).collect();
            pool.get(followers[self.index % followers.len()]).send(&relayed, &[]).await
        } else {
            pool.get(leader).send(&request, &[]).await
        };
        self.count::<R>(outcome)
    }

    pub async fn call_server<R: Request>(&self, addr: &Addr, request: R, payload: &[Bytes]) {
        let connection = self.attacker.pools[self.index % CONNECTIONS].1.get(addr);
        self.count::<R>(connection.send(&request, payload).await);
    }

    fn count<R: Request>(&self, outcome: Result<(R::Reply, Bytes), CallError>) -> Option<R::Reply> {
        let mut replies = self.replies.lock();
        match &outcome {
            Ok(_) => *replies.granted.entry(R::METHOD).or_default() += 1,
            Err(
                error @ (CallError::Lost { .. }
                | CallError::Unreachable { .. }
                | CallError::Refused(
                    Refusal::Forbidden(_) | Refusal::Unauthenticated(_) | Refusal::Corrupt,
                )),
            ) => replies.misunderstood = Some(error.clone()),
            Err(CallError::Refused(Refusal::NotLeader { leader: Some(leader), .. })) => {
                *self.attacker.leader.lock() = leader.clone();
            }
            Err(CallError::Refused(_)) => replies.refused += 1,
        }
        Some(outcome.ok()?.0)
    }
}
