//! Appends and reads over HTTP, for programs that can't link the client. `docs/gateway.md` is the contract.
//!
//! A gateway keeps nothing that it needs: any number can serve one cluster, and any can be killed.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod append;
mod batch;
mod budget;
mod failure;
mod metrics;
mod read;
mod repeats;
mod server;
mod session;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{FromRequestParts, Path};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::middleware::from_fn_with_state;
use axum::routing::get;
use parking_lot::Mutex;
use protocol::{Addr, FilePath};
use tls::Certificate;
use tokio::sync::{Semaphore, watch};

use crate::budget::Budget;
use crate::failure::Failure;
use crate::repeats::Repeats;
pub use crate::server::Gateway;
use crate::session::Sessions;

#[derive(Clone, Debug)]
pub struct Config {
    pub listen: Addr,
    pub coordinators: Vec<Addr>,
    /// With one, it speaks only HTTPS, and every request needs a token.
    pub certificate: Option<Certificate>,
    pub tuning: Tuning,
}

#[derive(Clone, Debug)]
pub struct Tuning {
    /// The largest body, as sent and as decompressed.
    pub body_bytes: usize,
    /// What all appends under way may hold between them.
    pub memory_bytes: usize,
    /// Reads and tails at once. Each holds as much as the client reads ahead.
    pub reads: u32,
    pub connections: u32,
    /// Large or compressed bodies that are taken apart at once. Many would each get halfway, and then find no memory.
    pub unpackers: usize,
    /// How long the cluster is retried before the answer is 503.
    pub patience: Duration,
    /// How long a request's headers may take to arrive, and so how long an idle connection is kept.
    pub header_time: Duration,
    pub body_time: Duration,
    /// A peer that takes none of its reply for this long is hung up on.
    pub stall_time: Duration,
    /// How long, and in how much memory, numbered batches are remembered.
    pub repeat_time: Duration,
    pub repeat_bytes: usize,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            body_bytes: 64 << 20,
            memory_bytes: 512 << 20,
            reads: 256,
            connections: 8192,
            unpackers: 4,
            patience: Duration::from_secs(20),
            header_time: Duration::from_secs(75),
            body_time: Duration::from_secs(60),
            stall_time: Duration::from_secs(300),
            repeat_time: Duration::from_secs(600),
            repeat_bytes: 64 << 20,
        }
    }
}

/// What every request shares.
struct Shared {
    tuning: Tuning,
    certificate: Option<Certificate>,
    sessions: Sessions,
    budget: Arc<Budget>,
    reads: Arc<Semaphore>,
    unpackers: Arc<Semaphore>,
    repeats: Repeats,
    leaving: watch::Sender<bool>,
    meter: Mutex<metrics::Meter>,
}

impl Shared {
    fn new(Config { coordinators, certificate, tuning, .. }: Config) -> Self {
        Self {
            sessions: Sessions::new(coordinators, certificate.as_ref().map(|it| it.authority), &tuning),
            certificate,
            budget: Budget::new(tuning.memory_bytes),
            reads: Arc::new(Semaphore::new(tuning.reads as usize)),
            unpackers: Arc::new(Semaphore::new(tuning.unpackers)),
            repeats: Repeats::new(&tuning),
            leaving: watch::Sender::new(false),
            meter: Mutex::default(),
            tuning,
        }
    }

    async fn until_leaving(&self) {
        _ = self.leaving.subscribe().wait_for(|leaving| *leaving).await;
    }
}

fn routes(shared: Arc<Shared>) -> Router {
    let lost = async || Failure::new(StatusCode::NOT_FOUND, "there is nothing here; try /v1/files/PATH");
    Router::new()
        .route("/v1/files/{*path}", get(read::handle).post(append::handle))
        .route_layer(from_fn_with_state(shared.clone(), metrics::count))
        .route("/metrics", get(metrics::handle))
        .route("/health", get("ok\n"))
        .fallback(lost)
        .with_state(shared)
}

/// The file that a request names. It is checked after percent-decoding, so `..` has no other spelling.
struct Target(FilePath);

impl<S: Send + Sync> FromRequestParts<S> for Target {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Failure> {
        let Path(path) = Path::<String>::from_request_parts(parts, state).await.map_err(Failure::bad)?;
        format!("/{path}").parse().map(Self).map_err(Failure::bad)
    }
}
