//! Appends and reads over HTTP, for programs that can't link the client. `docs/guide/gateway.md` is the contract.
//!
//! A gateway keeps nothing that it needs: any number can serve one cluster, and any can be killed.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod append;
mod batch;
mod consumers;
mod failure;
mod fence;
mod json;
mod label;
mod list;
mod metrics;
mod otlp;
mod passed_gaps;
mod producers;
mod quota;
mod read;
mod reply_encoding;
mod request;
mod s3;
mod server;
mod session;
mod shipper;
mod upload;
mod writers;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::handler::Handler;
use axum::http::StatusCode;
use axum::middleware::{from_fn, from_fn_with_state, map_response};
use axum::response::Response;
use axum::routing::{get, options, post};
use monitor::AllowedHosts;
use parking_lot::Mutex;
use protocol::Addr;
use tls::Certificate;
use tokio::sync::watch;

use crate::failure::Failure;
use crate::quota::Quota;
use crate::request::{NoParameters, Parameters};
pub use crate::server::Gateway;
use crate::session::Sessions;

#[derive(Clone, Debug)]
pub struct StartOptions {
    pub listen: Addr,
    /// Where to serve files as S3 objects. That port shares every limit with the other.
    pub s3: Option<Addr>,
    pub coordinators: Vec<Addr>,
    /// With one, it speaks only HTTPS, and every request needs a token.
    pub certificate: Option<Certificate>,
    /// Without a certificate, requests for files are taken only by these names.
    pub allowed_hosts: AllowedHosts,
    pub config: Config,
}

#[derive(Clone, Debug)]
pub struct Config {
    /// The largest body, as sent and as decompressed.
    pub body_bytes: usize,
    /// What all appends under way, and readers' tables of writers, may hold between them.
    pub memory_bytes: usize,
    /// How the records that it appends are stored.
    pub compression: client::Compression,
    /// Reads and tails at once. Each holds as much as the client reads ahead.
    pub reads: u32,
    pub connections: rpc::Limits,
    /// Large or compressed bodies that are taken apart at once. Many would each get halfway, and then find no memory.
    pub unpackers: usize,
    /// From the arrival of a request's headers until the answer is 503. Also how long a read may go without progress.
    pub timeout: Duration,
    /// How long a request's headers may take to arrive, and so how long an idle connection is kept.
    pub header_timeout: Duration,
    /// A peer that takes none of its reply for this long is hung up on.
    pub stall_timeout: Duration,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            body_bytes: 64 << 20,
            memory_bytes: 512 << 20,
            compression: client::Compression::default(),
            reads: 256,
            connections: rpc::Limits { clients: 8192, ..rpc::Limits::default() },
            unpackers: 4,
            timeout: Duration::from_secs(20),
            header_timeout: Duration::from_secs(75),
            stall_timeout: Duration::from_secs(300),
        }
    }
}

/// What every request shares.
struct Shared {
    config: Config,
    certificate: Option<Certificate>,
    sessions: Sessions,
    absences: Arc<client::Absences>,
    allowed_hosts: AllowedHosts,
    /// A request holds its connection until its reply has been taken.
    requests: Arc<Quota>,
    memory: Arc<Quota>,
    reads: Arc<Quota>,
    leaving: watch::Sender<bool>,
    meter: Mutex<metrics::Meter>,
    more_metrics: Mutex<Vec<metrics::Source>>,
}

impl Shared {
    fn new(StartOptions { coordinators, certificate, allowed_hosts, config, .. }: StartOptions) -> Self {
        let memory = Quota::new(config.memory_bytes, "bytes for appends and reads under way (--memory)");
        Self {
            sessions: Sessions::new(coordinators, certificate.clone(), &config, &memory),
            absences: client::Absences::watch(),
            certificate,
            allowed_hosts,
            requests: Quota::new(config.connections.clients, "requests at once (--max-connections)"),
            memory,
            reads: Quota::new(config.reads as usize, "reads and tails at once (--max-reads)"),
            leaving: watch::Sender::new(false),
            meter: Mutex::default(),
            more_metrics: Mutex::default(),
            config,
        }
    }

    async fn until_leaving(&self) {
        _ = self.leaving.subscribe().wait_for(|leaving| *leaving).await;
    }
}

fn routes(shared: Arc<Shared>) -> Router {
    let lost = async || Failure::new(StatusCode::NOT_FOUND, "there is nothing here; try /v1/files/PATH");
    let health = async |_: Parameters<NoParameters>| "ok\n";
    let is_encrypted = shared.certificate.is_some();
    let export = post(append::handle::<otlp::Export>).layer(from_fn(otlp::fail_with_status));
    let routes = Router::new()
        .route("/v1/files/", get(list::handle))
        .route("/v1/files/{*path}", get(read_or_list).post(append::handle::<append::Destination>))
        .route("/v1/logs", export.clone())
        .route("/v1/otlp/{*path}", export)
        .route_layer(from_fn_with_state(shared.clone(), metrics::count))
        .route("/v1/producers/{*name}", post(producers::handle))
        .route("/v1/consumers/", get(consumers::list))
        .route("/v1/consumers/{*path}", get(consumers::list).post(consumers::next_batch))
        .route("/v1/batches/{receipt}/{action}", post(consumers::finish_batch))
        .route("/metrics", get(metrics::handle))
        .route("/health", get(health).options(health))
        // This is HAProxy's default health check.
        .route("/", options(health).fallback(lost))
        .fallback(lost)
        .with_state(shared);
    if is_encrypted { routes.layer(map_response(failure::ask_for_token)) } else { routes }
}

/// Only a slash asks for a listing, so that no reader of a directory takes its entries for records.
async fn read_or_list(State(shared): State<Arc<Shared>>, request: Request) -> Response {
    if request.uri().path().ends_with('/') {
        Handler::call(list::handle, request, shared).await
    } else {
        Handler::call(read::handle, request, shared).await
    }
}
