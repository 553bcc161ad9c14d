//! The client that a request is served with, and the appenders that requests share.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::HeaderMap;
use axum::http::request::Parts;
use client::{AppendOptions, Appender, Client, Error, FileId};
use parking_lot::Mutex;
use protocol::{Addr, FilePath};
use rustc_hash::FxHashMap;

use crate::failure::Failure;
use crate::{Shared, Tuning};

/// Beyond this many appenders, those that no request is using are dropped.
const KEPT_APPENDERS: usize = 4096;

pub struct Sessions {
    only: Session,
}

#[derive(Clone)]
pub struct Session {
    pub client: Client,
    patience: Duration,
    /// A writer for each request would soon fill a primary's table of them, and end its lease (S8).
    appenders: Arc<Mutex<FxHashMap<FileId, Arc<Appender>>>>,
}

impl Sessions {
    pub fn new(coordinators: Vec<Addr>, tuning: &Tuning) -> Self {
        Self { only: Session::new(coordinators, tuning.patience) }
    }

    fn for_request(&self, _headers: &HeaderMap) -> Result<Session, Failure> {
        Ok(self.only.clone())
    }
}

impl FromRequestParts<Arc<Shared>> for Session {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, shared: &Arc<Shared>) -> Result<Self, Failure> {
        shared.sessions.for_request(&parts.headers)
    }
}

impl Session {
    fn new(coordinators: Vec<Addr>, patience: Duration) -> Self {
        let client = Client::new(coordinators, client::Tuning { patience, ..client::Tuning::default() });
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
