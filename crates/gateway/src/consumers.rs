//! `/v1/consumers/PATH` and `/v1/batches/RECEIPT/ACTION`.
//!
//! A receipt holds all that a commit needs, so each request may go to a different gateway.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use client::{Batch, BatchReceipt, ConsumeOptions};
use futures::{StreamExt, stream};
use serde::Deserialize;
use serde_json::Value;

use crate::Shared;
use crate::failure::Failure;
use crate::read::Format;
use crate::request::{NoParameters, OwnSite, Parameters, Target};
use crate::session::Admitted;

/// Smaller than a client's batches, since a gateway fills many at once.
const BATCH_BYTES: u32 = 4 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Options {
    name: String,
    #[serde(default)]
    shared: bool,
    batch: Option<u32>,
    /// In seconds.
    #[serde(default)]
    wait: u32,
    #[serde(default)]
    allow_gaps: bool,
    format: Option<Format>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Action {
    Commit,
    Renew,
    Release,
}

pub async fn next_batch(
    State(shared): State<Arc<Shared>>,
    Target(path): Target,
    Admitted { session, deadline, request_claim }: Admitted,
    Parameters(options): Parameters<Options>,
) -> Result<Response, Failure> {
    let read_claim = shared.reads.claim(session.owner, 1)?;
    let consume_options = ConsumeOptions {
        shared: options.shared,
        batch_records: options.batch.unwrap_or(ConsumeOptions::default().batch_records),
        batch_bytes: BATCH_BYTES,
        allow_gaps: options.allow_gaps,
        give_up_after: shared.config.timeout,
        follow: false,
    };
    let opening = session.client.consumer(&options.name, path.as_str(), consume_options);
    let mut consumer = deadline.run("opening the consumer", opening).await?;
    let wait = Duration::from_secs(options.wait.into()).min(shared.config.timeout / 2);
    let batch = deadline.run("reading the batch", consumer.poll(wait)).await;
    consumer.close().await;
    let Some(batch) = batch? else { return Ok(StatusCode::NO_CONTENT.into_response()) };

    let format = options.format.unwrap_or_default();
    let encoded = encode(&batch, options.format)
        .and_then(|body| Ok((shared.memory.claim(session.owner, body.len())?, body)));
    if encoded.is_err() {
        batch.release().await;
    }
    let (memory_claim, body) = encoded?;
    let headers = [
        (header::CONTENT_LENGTH.as_str(), body.len().to_string()),
        ("tallyfs-receipt", batch.receipt().to_string()),
        ("tallyfs-first-number", batch.numbers().start.to_string()),
    ];
    let warning = batch.skipped.first().map(|error| [("tallyfs-warning", error.to_string())]);
    let claims = [request_claim, read_claim, memory_claim];
    let body = stream::iter([body]).map(move |body| {
        let _held_until_sent = &claims;
        Ok::<_, std::io::Error>(body)
    });
    Ok((format.headers(), headers, warning, Body::from_stream(body)).into_response())
}

fn encode(batch: &Batch, format: Option<Format>) -> Result<Vec<u8>, Failure> {
    if format.is_none() && batch.records.iter().any(|record| record.data.contains(&b'\n')) {
        return Err(Failure::bad(
            "a record of this batch has a newline in it, and would be taken for several; use 'format=json', or \
             'format=lines' if that doesn't matter",
        ));
    }
    let mut body = Vec::new();
    batch.records.iter().for_each(|record| format.unwrap_or_default().write(record, &mut body));
    Ok(body)
}

pub async fn finish_batch(
    _: OwnSite,
    target: Result<Path<(String, Action)>, PathRejection>,
    Admitted { session, deadline, request_claim: _claim }: Admitted,
    _: Parameters<NoParameters>,
) -> Result<StatusCode, Failure> {
    let Path((receipt, action)) = target.map_err(Failure::bad)?;
    let (client, receipt) = (&session.client, receipt.parse::<BatchReceipt>()?);
    match action {
        Action::Commit => deadline.run("committing", client.commit(&receipt)).await?,
        Action::Renew => deadline.run("renewing the claim", client.renew_claim(&receipt, false)).await?,
        Action::Release => deadline.run("releasing the claim", client.renew_claim(&receipt, true)).await?,
    }
    Ok(StatusCode::NO_CONTENT)
}

pub async fn list(
    State(shared): State<Arc<Shared>>,
    Target(path): Target,
    Admitted { session, deadline, request_claim: _claim }: Admitted,
    _: Parameters<NoParameters>,
) -> Result<Json<Value>, Failure> {
    let _read_claim = shared.reads.claim(session.owner, 1)?;
    let consumers =
        deadline.run("listing the consumers", session.client.list_consumers(path.as_str())).await?;
    Ok(Json(consumers.iter().map(monitor::describe_consumer).collect()))
}
