//! The status page: its files, which are in `page/`, and the JSON that it asks for.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use protocol::messages::admin::{ClusterStatus, Failover};
use protocol::messages::housekeeping::{DiskInfo, Mode, ServerInfo};
use protocol::messages::namespace::{Entry, List};
use protocol::messages::traffic::Sample;
use protocol::{FilePath, Refusal, Request};
use rpc::{CallError, Peer};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::http;
use crate::overview::{Observer, Overview};

const ENTRIES_PER_PAGE: usize = 100;

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 8] = [
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/page.css", "text/css; charset=utf-8", include_str!("../page/page.css")),
    ("/icon.svg", "image/svg+xml", include_str!("../page/icon.svg")),
    ("/page.js", SCRIPT, include_str!("../page/page.js")),
    ("/chart.js", SCRIPT, include_str!("../page/chart.js")),
    ("/files.js", SCRIPT, include_str!("../page/files.js")),
    ("/servers.js", SCRIPT, include_str!("../page/servers.js")),
    ("/show.js", SCRIPT, include_str!("../page/show.js")),
];

pub fn routes(observer: Arc<Observer>) -> Router {
    let api = Router::new().route("/api/overview", get(overview)).route("/api/files", get(files));
    FILES.into_iter().fold(api.with_state(observer), |routes, (path, kind, contents)| {
        routes.route(path, get(([(header::CONTENT_TYPE, kind)], contents)))
    })
}

async fn overview(State(observer): State<Arc<Observer>>) -> (StatusCode, Json<Value>) {
    let Overview { status, members, servers, repair, traffic, upgrade, lags, .. } =
        &*observer.overview().await;
    let status = match status {
        Ok(status) => status,
        Err(error) => {
            let body = json!({ "error": error.to_string(), "members": members });
            return (StatusCode::SERVICE_UNAVAILABLE, Json(body));
        }
    };
    let nodes = upgrade.iter().flat_map(|upgrade| &upgrade.nodes);
    let body = json!({
        "now_s": seconds(runtime::wall_time()),
        "status": describe_status(status),
        "members": members,
        "servers": Value::from_iter(servers.iter().map(describe_server)),
        "repair": repair,
        "consumers": lags.as_ref().map(|lags| {
            json!({ "count": lags.count, "worst": Value::from_iter(lags.worst.iter().map(crate::describe_consumer)) })
        }),
        "versions": Value::from_iter(nodes.map(|node| (&*node.addr, node.version()))),
        "traffic": {
            "samples": Value::from_iter(traffic.samples.iter().map(describe_sample)),
            "busiest": traffic.busiest,
        },
    });
    (StatusCode::OK, Json(body))
}

#[derive(Deserialize)]
struct ListQuery {
    path: String,
    after: Option<String>,
}

/// The leader is asked with this coordinator's certificate, so the caller's own right to list is checked here.
async fn files(
    State(observer): State<Arc<Observer>>,
    Extension(peer): Extension<Peer>,
    headers: HeaderMap,
    Query(query): Query<ListQuery>,
) -> Response {
    let failure = |status, error: String| (status, Json(json!({ "error": error }))).into_response();
    let path = match query.path.parse::<FilePath>() {
        Ok(path) => path,
        Err(error) => return failure(StatusCode::BAD_REQUEST, error.to_string()),
    };
    let list = List { path, after: query.after };
    if let Some(denial) = http::denial(&peer, &headers, list.access()) {
        return denial;
    }
    match observer.ask_as(peer.token(http::token(&headers).as_deref()), list).await {
        Ok(page) => {
            let entries = Value::from_iter(page.entries.iter().take(ENTRIES_PER_PAGE).map(describe_entry));
            let more = page.more || page.entries.len() > ENTRIES_PER_PAGE;
            Json(json!({ "entries": entries, "more": more })).into_response()
        }
        Err(error @ CallError::Refused(Refusal::NotFound(_) | Refusal::NotADirectory(_))) => {
            failure(StatusCode::NOT_FOUND, error.to_string())
        }
        Err(error) => failure(StatusCode::SERVICE_UNAVAILABLE, error.to_string()),
    }
}

fn describe_status(status: &ClusterStatus) -> Value {
    let mut described = json!(status);
    described["cluster"] = json!(status.cluster.to_string());
    described["racks"] = json!(status.racks.len());
    described["failovers"] = status.failovers.iter().map(describe_failover).collect();
    described
}

fn describe_failover(Failover { path, at, reason, suspect, sealed_after, .. }: &Failover) -> Value {
    json!({
        "at_s": seconds(*at), "path": path, "reason": reason.to_string(), "suspect": suspect,
        "sealed_after_s": sealed_after.as_ref().map(Duration::as_secs_f64),
    })
}

fn describe_server(ServerInfo { addr, rack, mode, silent_for, leases, disks, .. }: &ServerInfo) -> Value {
    let sum = |figure: fn(&DiskInfo) -> u64| disks.iter().map(figure).fold(0, u64::saturating_add);
    let mode = match mode {
        Mode::InService => "in service",
        Mode::Draining => "draining",
        Mode::Maintenance { .. } => "maintenance",
    };
    json!({
        "addr": addr, "rack": rack, "mode": mode, "leases": leases,
        "silent_s": silent_for.as_ref().map(Duration::as_secs_f64),
        "disks": Vec::from_iter(disks.iter().map(|disk| disk.health)),
        "total_bytes": sum(|disk| disk.total_bytes), "free_bytes": sum(|disk| disk.free_bytes),
        "replicas": sum(|disk| disk.replicas), "replica_bytes": sum(|disk| disk.replica_bytes),
    })
}

fn describe_sample(Sample { at, records, bytes, median, p99 }: &Sample) -> Value {
    let [p50_s, p99_s] = [median, p99].map(|time| time.as_ref().map(Duration::as_secs_f64));
    json!({ "at_s": seconds(*at), "records": records, "bytes": bytes, "p50_s": p50_s, "p99_s": p99_s })
}

fn describe_entry(Entry { name, created, file, usage, .. }: &Entry) -> Value {
    json!({ "name": name, "created_s": seconds(*created), "file": file, "size": usage.map(|it| it.size) })
}

fn seconds(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}
