//! Counting requests.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::{Method, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use monitor::Scrape;
use protocol::messages::recovery::GetLoss;
use protocol::messages::traffic::AppendTally;
use protocol::{Access, Role};

use crate::Shared;
use crate::append::Skipped;
use crate::failure::Failure;
use crate::request::{NoParameters, Parameters};
use crate::session::Admitted;

/// Adds the metrics of something else in the gateway's process.
pub type Source = Box<dyn Fn(&mut Scrape) + Send>;

#[derive(Default)]
pub struct Meter {
    /// By status.
    appends: BTreeMap<u16, u64>,
    reads: BTreeMap<u16, u64>,
    /// Each request that succeeded counts as one record.
    latencies: AppendTally,
    skipped: Skipped,
    repeats: u64,
}

impl Meter {
    pub fn count_skipped(&mut self, skipped: Skipped) {
        self.skipped.blank += skipped.blank;
        self.skipped.oversized += skipped.oversized;
    }

    pub fn count_repeat(&mut self) {
        self.repeats += 1;
    }
}

pub async fn count(State(shared): State<Arc<Shared>>, request: Request, next: Next) -> Response {
    let (is_append, began) = (request.method() == Method::POST, runtime::now());
    let response = next.run(request).await;
    let Meter { appends, reads, latencies, .. } = &mut *shared.meter.lock();
    *if is_append { appends } else { reads }.entry(response.status().as_u16()).or_default() += 1;
    if is_append && response.status().is_success() {
        latencies.count(1, 0, began.elapsed());
    }
    response
}

/// A gateway knows no tokens, so it has the cluster judge one, by asking a question that takes the same right.
pub async fn handle(
    State(shared): State<Arc<Shared>>,
    role: Option<Extension<Role>>,
    _: Parameters<NoParameters>,
    admitted: Result<Admitted, Failure>,
) -> Result<Response, Failure> {
    if shared.certificate.is_some() && !role.is_some_and(|role| role.may(Access::Observer)) {
        let Admitted { session, deadline, request_claim: _claim } = admitted?;
        deadline.run("checking the token", session.client.call(&GetLoss)).await?;
    }
    let mut scrape = Scrape::new("gateway");
    let meter = shared.meter.lock();
    scrape.counters(("gateway_appends", "code"), "POSTs, by their answers", meter.appends.clone());
    scrape.counters(("gateway_reads", "code"), "GETs, by how their answers began", meter.reads.clone());
    let help = "From the headers of a POST that succeeded to its answer";
    scrape.latencies("gateway_append_latency_seconds", help, &meter.latencies);
    let skipped = [("blank", meter.skipped.blank), ("oversized", meter.skipped.oversized)];
    scrape.counters(
        ("gateway_skipped", "reason"),
        "Lines and elements left out of appended batches",
        skipped,
    );
    scrape.counter(
        "gateway_repeats",
        "Numbered batches that were taken for retries, and not appended again",
        meter.repeats,
    );
    scrape.gauge("gateway_reads_under_way", "Reads and tails", shared.reads.used());
    scrape.gauge(
        "gateway_append_memory_bytes",
        "What appends and reads under way hold of --memory",
        shared.memory.used(),
    );
    shared.more_metrics.lock().iter().for_each(|add| add(&mut scrape));
    Ok(([(header::CONTENT_TYPE, Scrape::CONTENT_TYPE)], scrape.finish()).into_response())
}
