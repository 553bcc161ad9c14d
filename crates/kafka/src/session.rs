//! A gateway has no rights over files. Each token gets a client that shows that token, which all its connections share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use client::{Client, Error};
use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use protocol::messages::tokens::GetWriterId;
use protocol::{FileId, Fingerprint, Principal, Token, TokenId, WriterId};
use rpc::Unpackers;
use runtime::Task;
use tokio::sync::Semaphore;

use crate::StartOptions;
use crate::fetch::FeedPlaces;
use crate::topics::Topics;

/// How many tokens may be being checked at once. Anyone can make one up, and finding that out takes a connection to a coordinator.
const TOKEN_CHECKS_MAX: usize = 64;
/// The cluster judges every request, but fetches read ahead. So a token's connections are closed this soon after it ends.
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);
const APPENDABLE_FILES_MAX: usize = 1 << 16;
const TOKENS_UNPACKERS_MAX: usize = 8;

pub struct Sessions {
    options: StartOptions,
    anonymous: Arc<Session>,
    by_token: Mutex<BTreeMap<Fingerprint, Weak<Session>>>,
    token_checks: Semaphore,
}

/// What the connections of one token share, or all those without a token.
pub struct Session {
    pub client: Client,
    pub topics: Arc<Topics>,
    pub token: Option<TokenId>,
    pub secret: Option<Fingerprint>,
    pub feed_places: FeedPlaces,
    pub unpackers: Unpackers,
    /// Some of the files that the token has been found to have the right to append to.
    appendable: Mutex<BTreeSet<FileId>>,
    /// It finishes when the token has expired or been revoked.
    token_watch: Option<Shared<Task>>,
}

impl Sessions {
    pub fn new(options: &StartOptions) -> Self {
        Self {
            options: options.clone(),
            anonymous: Arc::new(Session::new(
                client_for(None, options),
                None,
                options,
                &Unpackers::new(2 * unpackers_per_token()),
            )),
            by_token: Mutex::default(),
            token_checks: Semaphore::new(TOKEN_CHECKS_MAX),
        }
    }

    pub fn anonymous(&self) -> Arc<Session> {
        self.anonymous.clone()
    }

    /// The token's session, if the cluster says that the token is good.
    pub async fn for_token(&self, token: &Token) -> Result<Arc<Session>, Error> {
        if self.options.certificate.as_ref().is_some_and(|ours| !ours.knows(token)) {
            return Err(Error::Unauthenticated("that token is for another cluster".to_owned()));
        }
        let key = Fingerprint::of(token.reveal().as_bytes());
        let kept = self.by_token.lock().get(&key).and_then(Weak::upgrade);
        if let Some(session) = kept {
            return check_token(&session.client).await.map(|()| session);
        }
        let _turn = self.token_checks.acquire().await;
        let client = client_for(Some(token), &self.options);
        check_token(&client).await?;
        let new = || Arc::new(Session::new(client, Some(token), &self.options, &self.anonymous.unpackers));
        let mut all = self.by_token.lock();
        all.retain(|_, session| session.strong_count() > 0);
        let session = all.get(&key).and_then(Weak::upgrade).unwrap_or_else(new);
        all.insert(key, Arc::downgrade(&session));
        Ok(session)
    }
}

impl Session {
    fn new(client: Client, token: Option<&Token>, options: &StartOptions, unpackers: &Unpackers) -> Self {
        let (kept_token, kept_options) = (token.cloned(), options.clone());
        Self {
            topics: Arc::new(Topics::new(client.clone(), options.config.root.clone())),
            token: token.map(|it| it.key.id),
            secret: token.map(|it| it.key.secret.fingerprint()),
            feed_places: FeedPlaces::new(client.clone(), move || {
                client_for(kept_token.as_ref(), &kept_options)
            }),
            unpackers: unpackers.share(unpackers_per_token()),
            appendable: Mutex::default(),
            token_watch: token.map(|_| Task::spawn(watch_token(client.clone())).shared()),
            client,
        }
    }

    /// Whom a connection from `peer` counts against.
    pub fn principal(&self, peer: std::net::IpAddr) -> Principal {
        self.token.map_or(Principal::at(peer), Principal::Token)
    }

    /// This only saves work for a batch that would be refused. The cluster still judges each append.
    pub async fn check_may_append(&self, file: FileId) -> Result<(), Error> {
        if self.token.is_some() && !self.appendable.lock().contains(&file) {
            self.client.call(&GetWriterId { file, writer: WriterId(0) }).await?;
            let mut files = self.appendable.lock();
            if files.len() >= APPENDABLE_FILES_MAX {
                files.clear();
            }
            files.insert(file);
        }
        Ok(())
    }

    pub async fn until_token_ends(&self) {
        match &self.token_watch {
            Some(watch) => watch.clone().await,
            None => std::future::pending().await,
        }
    }
}

fn unpackers_per_token() -> usize {
    runtime::worker_count().min(TOKENS_UNPACKERS_MAX)
}

fn client_for(token: Option<&Token>, options: &StartOptions) -> Client {
    Client::with_credentials(
        options.coordinators.clone(),
        client::Config { relays_appends: true, ..options.config.client.clone() },
        token.map(options.config.credentials_for),
    )
}

async fn check_token(client: &Client) -> Result<(), Error> {
    match client.stat("/").await {
        Ok(_) | Err(Error::Forbidden(_)) => Ok(()),
        Err(error) => Err(error),
    }
}

async fn watch_token(client: Client) {
    loop {
        runtime::sleep(RECHECK_INTERVAL).await;
        if let Err(Error::Unauthenticated(_)) = check_token(&client).await {
            return;
        }
    }
}
