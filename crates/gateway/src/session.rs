//! The client that a request is served with, and the appenders that requests share.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{HeaderMap, header};
use client::{AppendOptions, Appender, Bucket, Client, Error};
use parking_lot::Mutex;
use protocol::messages::namespace::Opened;
use protocol::{Addr, Fingerprint, Token, TokenId};
use rpc::Unpackers;
use runtime::Instant;
use rustc_hash::FxHashMap;
use tls::Certificate;
use tokio::sync::Semaphore;

use crate::failure::Failure;
use crate::quota::{Claim, Owner, Quota, ReaderShare, id_of};
use crate::request::Deadline;
use crate::server::ConnectionPermit;
use crate::writers::WriterCache;
use crate::{Config, Shared};

/// How many files all sessions together keep appenders for between requests.
const KEPT_FILES: usize = 8192;
/// How many unknown tokens may be being checked at once. Anyone can make up a token, and finding that out takes a client and a connection to a coordinator.
const NEW_TOKEN_CHECKS_MAX: usize = 64;
/// Beyond this many tokens, the one that was used longest ago loses its session.
const KEPT_SESSIONS: usize = 1024;
/// The cluster judges every request. A token is also checked this often before a body is read, so that one that
/// has ended can't use up the gateway's memory, and during a read, which may have fetched far ahead of its client.
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A gateway has no rights of its own. Each token gets a client that shows that token.
pub struct Sessions {
    coordinators: Vec<Addr>,
    certificate: Option<Certificate>,
    config: Config,
    memory: Arc<Quota>,
    writers: Mutex<WriterCache<FileWriters>>,
    new_token_checks: Semaphore,
    anonymous: Arc<Session>,
    by_token: Mutex<FxHashMap<Fingerprint, Arc<Session>>>,
}

pub struct Session {
    pub client: Client,
    pub owner: Owner,
    pub token: Option<TokenId>,
    /// When the cluster was last asked about the token, and found it good.
    checked: Mutex<Option<Instant>>,
    /// A token's share of [`Config::unpackers`].
    pub unpackers: Unpackers,
}

#[derive(Default)]
struct FileWriters {
    /// One for each bucket, which is made when a shipper first needs it.
    appenders: [Option<Arc<Appender>>; Bucket::COUNT],
}

/// A request whose token has been checked, and which is within that token's share of requests.
pub struct Admitted {
    pub session: Arc<Session>,
    pub deadline: Deadline,
    /// To be kept until the reply has been sent.
    pub request_claim: Claim,
}

impl Sessions {
    pub fn new(
        coordinators: Vec<Addr>,
        certificate: Option<Certificate>,
        config: &Config,
        memory: &Arc<Quota>,
    ) -> Self {
        Self {
            anonymous: Session::new(&coordinators, config, memory, None, Unpackers::new(config.unpackers)),
            memory: memory.clone(),
            coordinators,
            certificate,
            config: config.clone(),
            writers: Mutex::new(WriterCache::new(KEPT_FILES)),
            new_token_checks: Semaphore::new(NEW_TOKEN_CHECKS_MAX),
            by_token: Mutex::default(),
        }
    }

    async fn for_request(&self, headers: &HeaderMap) -> Result<Arc<Session>, Failure> {
        match (bearer(headers).map(str::parse::<Token>), &self.certificate) {
            (Some(Ok(token)), Some(ours)) if !ours.knows(&token) => {
                Err(Failure::unauthenticated("that token is for another cluster"))
            }
            (Some(Ok(token)), _) => self.for_token(token).await,
            (_, None) => Ok(self.anonymous.clone()),
            (Some(Err(bad)), Some(_)) => Err(Failure::unauthenticated(bad)),
            (None, Some(_)) => {
                Err(Failure::unauthenticated("send a token, as \"Authorization: Bearer TOKEN\""))
            }
        }
    }

    async fn for_token(&self, token: Token) -> Result<Arc<Session>, Failure> {
        let owner = owner_of(&token);
        let kept = self.by_token.lock().get(&owner).cloned();
        if let Some(session) = kept {
            return Ok(session.check_token().await.map(|()| session)?);
        }
        let _turn = self.new_token_checks.acquire().await.ok();
        let unpackers = self.anonymous.unpackers.share(self.config.unpackers.div_ceil(2));
        let session = Session::new(&self.coordinators, &self.config, &self.memory, Some(&token), unpackers);
        session.check_token().await?;
        let mut all = self.by_token.lock();
        let session = all.entry(owner).or_insert(session).clone();
        if all.len() > KEPT_SESSIONS {
            let oldest =
                all.iter().min_by_key(|(_, session)| *session.checked.lock()).map(|(owner, _)| *owner);
            all.remove(&oldest.expect("there are many"));
            self.writers.lock().remove_owner(oldest);
        }
        Ok(session)
    }

    /// The appender that a shipper's batches for a file go through. It looks the name up every time, so that a request made
    /// after a rename or removal never reaches the old file. It also gives what that found.
    pub async fn appender(
        &self,
        Session { client, owner, .. }: &Session,
        opened: &Opened,
        bucket: Bucket,
        compression: client::Compression,
    ) -> Result<Arc<Appender>, Error> {
        // One that has closed, because a record failed or the file was removed for a while, is replaced.
        let is_open = |appender: &Arc<Appender>| !appender.is_closed();
        let index = bucket.index();
        let kept = self.writers.lock().entry(*owner, opened.file, runtime::now()).appenders[index].clone();
        if let Some(appender) = kept.filter(is_open) {
            return Ok(appender);
        }
        let options = AppendOptions { bucket: Some(bucket), compression, ..AppendOptions::default() };
        let mut new = client.appender_of(opened.clone(), options).await?;
        let mut writers = self.writers.lock();
        let slot = &mut writers.entry(*owner, opened.file, runtime::now()).appenders[index];
        // Another request may have filled the slot meanwhile.
        if let Some(closed) = slot.take_if(|kept| kept.is_closed()) {
            new.succeed(&closed);
        }
        Ok(slot.get_or_insert_with(|| Arc::new(new)).clone())
    }
}

fn owner_of(token: &Token) -> Fingerprint {
    Fingerprint::of(token.reveal().as_bytes())
}

fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token)
}

impl FromRequestParts<Arc<Shared>> for Admitted {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, shared: &Arc<Shared>) -> Result<Self, Failure> {
        let deadline = Deadline::after(shared.config.timeout);
        let session = deadline.run("checking the token", shared.sessions.for_request(&parts.headers)).await?;
        // A gateway without credentials takes tokens of any authority, so a forged one can have another's id.
        let id = if shared.certificate.is_some() { session.token } else { session.owner.map(id_of) };
        parts.extensions.get::<ConnectionPermit>().expect("the server adds it").authenticated(id)?;
        let request_claim = shared.requests.claim(session.owner, 1)?;
        Ok(Self { session, deadline, request_claim })
    }
}

impl Session {
    fn new(
        coordinators: &[Addr],
        config: &Config,
        memory: &Arc<Quota>,
        token: Option<&Token>,
        unpackers: Unpackers,
    ) -> Arc<Self> {
        let owner = token.map(owner_of);
        let share = Arc::new(ReaderShare { memory: memory.clone(), owner });
        let client = Client::with_credentials(
            coordinators.to_vec(),
            client::Config {
                timeout: config.timeout,
                reader_memory: Some(share),
                relays_appends: true,
                ..client::Config::default()
            },
            token.map(tls::for_token),
        );
        Arc::new(Self {
            client,
            owner,
            token: token.map(|token| token.key.id),
            checked: Mutex::default(),
            unpackers,
        })
    }

    /// Asks the cluster whether the token is good, unless it has only just said so.
    async fn check_token(&self) -> Result<(), Error> {
        let asked = runtime::now();
        if self.checked.lock().is_some_and(|checked| asked < checked + RECHECK_INTERVAL) {
            return Ok(());
        }
        match self.client.stat("/").await {
            Ok(_) | Err(Error::Forbidden(_)) => {}
            Err(error) => return Err(error),
        }
        let mut checked = self.checked.lock();
        *checked = checked.max(Some(asked));
        Ok(())
    }

    /// Returns once the cluster says that the token has ended. While the coordinators are out of reach, the life of its
    /// file tokens bounds what it can fetch.
    pub async fn until_token_ends(self: Arc<Self>) -> Failure {
        if self.token.is_none() {
            return std::future::pending().await;
        }
        loop {
            runtime::sleep(RECHECK_INTERVAL / 2).await;
            if let Err(error @ Error::Unauthenticated(_)) = self.check_token().await {
                return error.into();
            }
        }
    }
}
