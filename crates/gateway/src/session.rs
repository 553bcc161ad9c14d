//! The client that a request is served with, and the appenders that requests share.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{HeaderMap, header};
use client::{AppendOptions, Appender, Client, Error, FileId};
use parking_lot::Mutex;
use protocol::{Addr, FilePath, Fingerprint, Token, TokenId};
use runtime::Instant;
use rustc_hash::FxHashMap;

use crate::failure::Failure;
use crate::{Shared, Tuning};

/// Beyond this many appenders, those that no request is using are dropped.
const KEPT_APPENDERS: usize = 4096;

/// Beyond this many tokens, the one that was used longest ago loses its session.
const KEPT_SESSIONS: usize = 1024;
/// The cluster judges every request. A token is also checked this often before a body is read, so that one that
/// has ended can't use up the gateway's memory.
const RECHECK_TIME: Duration = Duration::from_secs(1);

/// A gateway has no rights of its own. Each token gets a client that shows that token.
pub struct Sessions {
    coordinators: Vec<Addr>,
    /// The cluster's, if this gateway has a certificate.
    authority: Option<Fingerprint>,
    anonymous: Session,
    by_token: Mutex<FxHashMap<TokenId, Kept>>,
}

#[derive(Clone)]
struct Kept {
    token: Token,
    session: Session,
    checked: Instant,
}

#[derive(Clone)]
pub struct Session {
    pub client: Client,
    patience: Duration,
    /// A writer for each request would soon fill a primary's table of them, and end its lease (S8).
    appenders: Arc<Mutex<FxHashMap<FileId, Arc<Appender>>>>,
}

impl Sessions {
    pub fn new(coordinators: Vec<Addr>, authority: Option<Fingerprint>, tuning: &Tuning) -> Self {
        let anonymous = Session::new(coordinators.clone(), tuning.patience, None);
        Self { coordinators, authority, anonymous, by_token: Mutex::default() }
    }

    async fn for_request(&self, headers: &HeaderMap) -> Result<Session, Failure> {
        match (bearer(headers).map(str::parse::<Token>), self.authority) {
            (Some(Ok(token)), Some(ours)) if token.authority != ours => {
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

    async fn for_token(&self, token: Token) -> Result<Session, Failure> {
        let kept = self.by_token.lock().get(&token.key.id).filter(|kept| kept.token == token).cloned();
        let session = match kept {
            Some(kept) if kept.checked.elapsed() < RECHECK_TIME => return Ok(kept.session),
            Some(kept) => kept.session,
            None => Session::new(self.coordinators.clone(), self.anonymous.patience, Some(&token)),
        };
        match session.client.stat("/").await {
            Ok(_) | Err(Error::Forbidden(_)) => {}
            Err(error) => return Err(error.into()),
        }
        let (checked, mut all) = (runtime::now(), self.by_token.lock());
        let kept = all.entry(token.key.id).or_insert(Kept { token, session, checked });
        kept.checked = checked;
        let session = kept.session.clone();
        if all.len() > KEPT_SESSIONS {
            let oldest = all.iter().min_by_key(|(_, kept)| kept.checked).map(|(id, _)| *id);
            all.remove(&oldest.expect("there are many"));
        }
        Ok(session)
    }
}

fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token)
}

impl FromRequestParts<Arc<Shared>> for Session {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, shared: &Arc<Shared>) -> Result<Self, Failure> {
        shared.sessions.for_request(&parts.headers).await
    }
}

impl Session {
    fn new(coordinators: Vec<Addr>, patience: Duration, token: Option<&Token>) -> Self {
        let client = Client::with_credentials(
            coordinators,
            client::Tuning { patience, ..client::Tuning::default() },
            token.map(tls::for_token),
        );
        Self { client, patience, appenders: Arc::default() }
    }

    /// Looks the name up every time, so that a request made after a rename or removal never reaches the old file.
    pub async fn appender(&self, path: &FilePath, create: bool) -> Result<Arc<Appender>, Error> {
        let file = self.client.open(path.as_str(), create).await?.file;
        if let Some(appender) = self.appenders.lock().get(&file) {
            return Ok(appender.clone());
        }
        let options = AppendOptions { create, give_up_after: self.patience, ..AppendOptions::default() };
        let appender = self.client.appender_with(path.as_str(), options).await?;
        let mut appenders = self.appenders.lock();
        if appenders.len() >= KEPT_APPENDERS {
            appenders.retain(|_, appender| Arc::strong_count(appender) > 1);
        }
        Ok(appenders.entry(appender.file()).or_insert_with(|| Arc::new(appender)).clone())
    }
}
