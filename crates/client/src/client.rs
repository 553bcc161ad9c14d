//! The client itself: its connections to a cluster, and the operations on the namespace.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use coordinator_client::{CoordinatorClient, FileTokenCache, Purpose};
use protocol::messages::changes::Revision;
use protocol::messages::namespace::{Entry, List, MakeDirectory, Open, Opened, Remove, Rename, Stat};
use protocol::{
    Access, Addr, FileId, FilePath, Incarnation, Lease, LogIndex, Nonce, Refusal, Request, Token,
};
use rpc::{CallError, Credentials, Identity, Pool, WeakMap};

use crate::append::{FileSenders, PrimaryCheck};
use crate::read::ReplicaSelector;
use crate::{Config, Error};

/// A handle on one cluster, which opens [`Appender`](crate::Appender)s and [`Reader`](crate::Reader)s and changes the
/// namespace.
///
/// Make one for each process, and clone it: clones share their connections, and separate clients share nothing. It
/// runs no task and holds no socket until it is used. Don't use it across a `fork`.
///
/// Paths are absolute, such as `/queues/clicks`. Calls to the coordinator are retried through elections and lost
/// connections, for up to [`Config::timeout`].
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    /// The name of the snapshots in which it looks files up.
    pub(crate) snapshot: Option<Arc<str>>,
    pub(crate) ends_topics: bool,
}

/// The state that all clones of a [`Client`] share.
pub(crate) struct Shared {
    pub config: Config,
    pub coordinators: Arc<CoordinatorClient>,
    /// `None` without a token.
    pub file_tokens: Option<Arc<FileTokenCache>>,
    /// Connections for appends alone. A server applies backpressure by not reading a connection, so no other request
    /// may queue behind an append.
    pub appends: Pool,
    /// Connections for the appends of busy files that are under backpressure.
    pub floods: Pool,
    /// Connections for reading chunks.
    pub reads: Pool,
    /// Connections for tail reads, pings and other small requests, which must not wait behind bulk data.
    pub control: Pool,
    pub identity: Identity,
    pub senders: FileSenders,
    pub tickets: crate::relayed::appends::Tickets,
    pub lead_permits: parking_lot::Mutex<crate::time_leads::LeadPermits>,
    pub primary_checks: WeakMap<Incarnation, PrimaryCheck>,
    pub replica_selector: ReplicaSelector,
}

impl Client {
    /// Makes a client with the default [`Config`], and checks that a coordinator answers. The address of any one
    /// running coordinator is enough to find the rest. For a secured cluster, use [`with_token`](Self::with_token).
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if `coordinators` is empty, and otherwise as [`reach`](Self::reach).
    pub async fn connect(coordinators: impl IntoIterator<Item = Addr>) -> Result<Self, Error> {
        let coordinators: Vec<_> = coordinators.into_iter().collect();
        if coordinators.is_empty() {
            return Err(Error::Invalid("give the address of at least one coordinator".to_owned()));
        }
        let client = Self::new(coordinators, Config::default());
        client.reach().await?;
        Ok(client)
    }

    /// The highest level that any reply has announced.
    #[doc(hidden)]
    pub fn known_level(&self) -> protocol::level::Level {
        self.shared.identity.level()
    }

    /// Checks that a coordinator answers, whether or not it is the leader, and that it accepts this client.
    ///
    /// # Errors
    ///
    /// [`Error::Unreachable`] if none answers within [`Config::connect_timeout`], and [`Error::Unauthenticated`] if
    /// the cluster rejects the client's credentials.
    pub async fn reach(&self) -> Result<(), Error> {
        let (root, timeout) = (Stat { path: FilePath::root() }, self.config().connect_timeout);
        let mut has_answered = false;
        // A leader holds a token's calls until it has checked its history, but any node tells its level at once.
        let probing = async {
            runtime::sleep(timeout / 2).await;
            has_answered = self.call(&protocol::messages::upgrade::GetLevel).await.is_ok();
            std::future::pending().await
        };
        let answer = tokio::select! {
            biased;
            answer = self.call_within(&root, timeout) => answer,
            never = probing => never,
        };
        match answer {
            Err(Error::Unreachable(_)) if has_answered => Ok(()),
            Err(error @ (Error::Unreachable(_) | Error::Unauthenticated(_))) => Err(error),
            _ => Ok(()),
        }
    }

    /// Makes a client for a cluster that isn't secured. It connects only when first used.
    ///
    /// # Panics
    ///
    /// If `coordinators` is empty.
    pub fn new(coordinators: impl IntoIterator<Item = Addr>, config: Config) -> Self {
        Self::with_credentials(coordinators, config, None)
    }

    /// Like [`new`](Self::new), for a secured cluster. It speaks only TLS, and only to the token's own cluster.
    pub fn with_token(coordinators: impl IntoIterator<Item = Addr>, config: Config, token: &Token) -> Self {
        Self::with_credentials(coordinators, config, Some(tls::for_token(token)))
    }

    /// Like [`new`](Self::new), with any credentials, such as an operator's certificate. With `None`, it connects
    /// without TLS.
    pub fn with_credentials(
        coordinators: impl IntoIterator<Item = Addr>,
        config: Config,
        credentials: Option<Credentials>,
    ) -> Self {
        let token = credentials.as_ref().and_then(|credentials| credentials.token);
        let identity = Identity::client().with(credentials);
        let coordinators =
            Arc::new(CoordinatorClient::new(coordinators.into_iter().collect(), identity.clone()));
        let file_tokens = token.map(|token| FileTokenCache::new(token, coordinators.clone()));
        let identity = match file_tokens.clone() {
            Some(file_tokens) => identity.with_authorization_source(file_tokens),
            None => identity,
        };
        let appending = identity.patient().resetting(config.relays_appends);
        let shared = Shared {
            lead_permits: Default::default(),
            config,
            coordinators,
            file_tokens,
            appends: Pool::new(appending.clone()),
            floods: Pool::new(appending),
            reads: Pool::new(identity.clone()),
            control: Pool::new(identity.clone()),
            identity,
            senders: FileSenders::default(),
            tickets: Default::default(),
            primary_checks: WeakMap::default(),
            replica_selector: ReplicaSelector::default(),
        };
        Self { shared: Arc::new(shared), snapshot: None, ends_topics: false }
    }

    /// The limits and timeouts that this client was made with.
    pub fn config(&self) -> &Config {
        &self.shared.config
    }

    /// Looks up a file's id and the cluster's chunk size. With `create`, makes the file and the directories above it
    /// if they are missing. Nothing is held open, so there is nothing to close.
    ///
    /// It fails with [`Error::Unknown`] if it may have made the empty file. Calling it again is safe.
    pub async fn open(&self, path: &str, create: bool) -> Result<Opened, Error> {
        let path: FilePath = path.parse()?;
        if let Some(name) = &self.snapshot {
            return self.open_in_snapshot(path, name).await;
        }
        let open = |create| Open { path: path.clone(), create };
        match self.shared.coordinators.call(&open(None), self.config().timeout).await {
            Err(CallError::Refused(Refusal::NoFile { seen, .. })) if create => {
                self.create(&path, Some(seen), |creation| async move {
                    self.send_change(&open(Some(creation))).await
                })
                .await
            }
            found => Ok(found?),
        }
    }

    /// Describes the file or directory at `path`.
    pub async fn stat(&self, path: &str) -> Result<Entry, Error> {
        match &self.snapshot {
            Some(name) => self.stat_in_snapshot(path.parse()?, name).await,
            None => self.call(&Stat { path: path.parse()? }).await,
        }
    }

    /// The id of the file or directory at `path`, if there is one.
    pub async fn look_up(&self, path: &str) -> Result<Option<FileId>, Error> {
        match self.stat(path).await {
            Err(Error::NotFound(_)) => Ok(None),
            entry => Ok(Some(entry?.id)),
        }
    }

    /// Lists a directory's entries, in order of name. A large directory is fetched a page at a time, so the list is
    /// not a snapshot.
    pub async fn list(&self, path: &str) -> Result<Vec<Entry>, Error> {
        self.refuse_in_snapshot("listed by directory; use `list_snapshot_files`")?;
        let mut request = List { path: path.parse()?, after: None };
        let mut entries = Vec::new();
        loop {
            let page = self.call(&request).await?;
            request.after = page.entries.last().map(|entry| entry.name.clone());
            entries.extend(page.entries);
            if !page.more || request.after.is_none() {
                return Ok(entries);
            }
        }
    }

    /// Makes a directory and those above it. It is no error if it is already there.
    pub async fn make_directory(&self, path: &str) -> Result<(), Error> {
        let path: FilePath = path.parse()?;
        let make = |creation| MakeDirectory { creation, path: path.clone() };
        self.create(&path, None, |creation| async move { self.change(&make(creation)).await }).await
    }

    /// A client that shares this one's connections, and whose renames and removals may end Kafka's topics.
    ///
    /// A consumer that hasn't read all of such a topic then stops with an error, and a producer's retry is stored again in
    /// the name's next file.
    pub fn ending_topics(&self) -> Self {
        Self { ends_topics: true, ..self.clone() }
    }

    /// Moves a file or directory atomically. Appenders and readers follow a file to its new name. With `replace`, a
    /// file that is already at `to` is removed.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if `from` is a file and `to` ends with a slash, or if it would take the file of a Kafka topic
    /// that has producers or groups, or only some of a topic's partitions (see [`ending_topics`](Self::ending_topics)),
    /// [`Error::Exists`] if `to` is taken and `replace` is false, [`Error::Replaced`] if something else takes either
    /// path during the call, and [`Error::Unknown`] if the rename may or may not have happened.
    pub async fn rename(&self, from: &str, to: &str, replace: bool) -> Result<(), Error> {
        self.change(&self.prepare_rename(from, to, replace).await?).await
    }

    /// The request that [`rename`](Self::rename) sends, for a caller that wants to preview its effect first.
    #[doc(hidden)]
    pub async fn prepare_rename(&self, from: &str, to: &str, replace: bool) -> Result<Rename, Error> {
        let seen = self.revision(Some(&from.parse()?)).await?.position.index;
        let Entry { id: node, file, .. } = self.stat(from).await?;
        if file.is_some() && to.ends_with('/') {
            return Err(Error::Invalid(format!("{to} names a directory; give the file's whole new path")));
        }
        let replace = if replace { self.look_up(to).await? } else { None };
        let nonce = Nonce(runtime::random());
        Ok(Rename {
            nonce,
            seen,
            from: from.parse()?,
            node,
            to: to.parse()?,
            replace,
            ends_topics: self.ends_topics.into(),
        })
    }

    /// Removes a file or an empty directory, or with `recursive` a directory and all that is in it. Once this has
    /// succeeded, no further append to a removed file is acknowledged (S3).
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] for one of a Kafka topic's several partitions (see [`ending_topics`](Self::ending_topics)),
    /// [`Error::NotEmpty`] for a directory with entries unless `recursive` is set, [`Error::Replaced`] if something
    /// else takes the path during the call, and [`Error::Unknown`] if the removal may or may not have happened.
    pub async fn remove(&self, path: &str, recursive: bool) -> Result<(), Error> {
        let path = path.parse()?;
        let Revision { position, node, .. } = self.revision(Some(&path)).await?;
        self.send_removal(path, node, position.index, recursive).await
    }

    /// Like [`remove`](Self::remove), for a caller that has examined what is at `path`, and gives its id. If anything
    /// else has the path by now, that is left alone (S20). `None` says that nothing was there, and removes nothing.
    pub async fn remove_exactly(
        &self,
        path: &str,
        node: Option<FileId>,
        recursive: bool,
    ) -> Result<(), Error> {
        let path = path.parse()?;
        let seen = self.revision(Some(&path)).await?.position.index;
        self.send_removal(path, node, seen, recursive).await
    }

    async fn send_removal(
        &self,
        path: FilePath,
        node: Option<FileId>,
        seen: LogIndex,
        recursive: bool,
    ) -> Result<(), Error> {
        let nonce = Nonce(runtime::random());
        let request = Remove { nonce, seen, path, node, recursive, ends_topics: self.ends_topics.into() };
        // No attempt can remove anything without a node, so a refusal of any is the truth about all.
        let purpose = if request.node.is_some() { Purpose::Change } else { Purpose::Query };
        self.send_change_as(purpose, &request).await
    }

    /// Sends an idempotent request to the leading coordinator, with retries. This is for tools that need a message of
    /// the `protocol` crate that has no method here.
    pub async fn call<R: Request>(&self, request: &R) -> Result<R::Reply, Error> {
        self.call_within(request, self.config().timeout).await
    }

    /// Like [`call`](Self::call), for a request that changes the cluster. If it fails but may have taken effect, the
    /// error is [`Error::Unknown`].
    pub(crate) async fn send_change<R: Request>(&self, request: &R) -> Result<R::Reply, Error> {
        self.send_change_as(Purpose::Change, request).await
    }

    async fn send_change_as<R: Request>(&self, purpose: Purpose, request: &R) -> Result<R::Reply, Error> {
        self.refuse_in_snapshot("changed")?;
        let outcome = match crate::relayed::current_request() {
            Some(relayed) => Box::pin(self.send_relayed_change(purpose, request, &relayed)).await,
            None => self.shared.coordinators.call_as(purpose, request, self.config().timeout).await,
        };
        match outcome {
            Err(error @ CallError::Refused(_)) if error.is_in_doubt() => {
                Err(Error::Unknown(error.to_string()))
            }
            Err(error) if error.is_in_doubt() => {
                Err(Error::Unknown(format!("the change may or may not have been made ({error})")))
            }
            outcome => Ok(outcome?),
        }
    }

    /// Sends a request to the chunkserver at `addr`, with no retries, and waits up to `timeout` for the reply.
    pub async fn call_server<R: Request>(
        &self,
        addr: &Addr,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Reply, Error> {
        self.prepare(Purpose::Query, request.access(), self.config().timeout).await?;
        Ok(self.shared.control.call(addr, request, timeout).await?)
    }

    pub(crate) async fn call_within<R: Request>(
        &self,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Reply, Error> {
        self.call_as(Purpose::Query, request, timeout).await
    }

    pub(crate) async fn call_as<R: Request>(
        &self,
        purpose: Purpose,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Reply, Error> {
        self.prepare(purpose, request.access(), timeout).await?;
        Ok(self.shared.coordinators.call_as(purpose, request, timeout).await?)
    }

    /// A lease's servers can say where the coordinators are, should all those that this client knows be replaced.
    pub(crate) fn learn_servers(&self, lease: &Lease) {
        lease.replicas.iter().for_each(|replica| self.shared.coordinators.learn_server(&replica.addr));
    }

    pub(crate) fn token_id(&self) -> Option<protocol::TokenId> {
        self.shared.file_tokens.as_ref().map(|it| it.token_id())
    }

    /// Like [`prepare`](Self::prepare), without the coordinators. It returns whether there is a file token.
    pub(crate) async fn prepare_at(&self, guide: &rpc::Connection, access: Access<'_>) -> bool {
        match (&self.shared.file_tokens, access) {
            (Some(file_tokens), Access::File(_, file)) => file_tokens.ensure_at(guide, file).await,
            _ => true,
        }
    }

    /// Fetches the file token that a request about a file needs, and checks that it grants `access`. Chunkservers
    /// accept only file tokens, and a caller that asks the coordinator about a file is about to go to them.
    pub(crate) async fn prepare(
        &self,
        purpose: Purpose,
        access: Access<'_>,
        timeout: Duration,
    ) -> Result<(), Error> {
        let (Some(file_tokens), Access::File(needed, file)) = (&self.shared.file_tokens, access) else {
            return Ok(());
        };
        let file_token = file_tokens.get_as(purpose, file, timeout).await?;
        let forbidden = || {
            Error::Forbidden(format!(
                "token {} doesn't allow that: it has {}",
                file_token.token, file_token.rights
            ))
        };
        file_token.rights.cover_one_of(needed).then_some(()).ok_or_else(forbidden)
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Client").field("coordinator", &self.shared.coordinators.likely_leader()).finish()
    }
}
