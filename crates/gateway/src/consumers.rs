//! `/v1/consumers/PATH` and `/v1/batches/RECEIPT/ACTION`.
//!
//! A receipt holds all that a commit needs, so each request may go to a different gateway.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use client::{Batch, BatchReceipt, ConsumeOptions, Error, Record};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt, future, stream};
use runtime::Task;
use serde::Deserialize;
use serde_json::Value;

use crate::Shared;
use crate::failure::Failure;
use crate::fence::Date;
use crate::passed_gaps::PassedGaps;
use crate::quota::Claim;
use crate::read::Format;
use crate::request::{NoParameters, OwnSite, Parameters, Target};
use crate::session::{Admitted, Session};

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
    date: Date,
    Admitted { session, deadline, request_claim }: Admitted,
    Parameters(options): Parameters<Options>,
) -> Result<Response, Failure> {
    let read_claim = shared.reads.claim(session.owner, 1)?;
    let (on_gap, mut gaps) = PassedGaps::channel(path.clone());
    let consume_options = ConsumeOptions {
        shared: options.shared,
        batch_records: options.batch.unwrap_or(ConsumeOptions::default().batch_records),
        batch_bytes: BATCH_BYTES,
        allow_gaps: options.allow_gaps,
        on_gap,
        give_up_after: shared.config.timeout,
        ..ConsumeOptions::default()
    };
    let opening = session.client.consumer(&options.name, path.as_str(), consume_options);
    let mut consumer = deadline
        .run("opening the consumer", date.request(&shared, None, deadline).0.carry_out(opening))
        .await?;
    let wait = Duration::from_secs(options.wait.into()).min(shared.config.timeout / 2);
    let batch = deadline.run("reading the batch", consumer.poll(wait)).await;
    consumer.close().await;
    let Some(batch) = batch? else {
        return Ok((StatusCode::NO_CONTENT, gaps.take_headers()).into_response());
    };

    let (warning, body) = match prepare(&shared, &session, &batch, options.format).await {
        Ok(prepared) => prepared,
        Err(failure) => {
            batch.release().await;
            return Err(failure);
        }
    };
    let format = options.format.unwrap_or_default();
    let headers = [
        ("tallyfs-receipt", batch.receipt().to_string()),
        ("tallyfs-first-number", batch.numbers().start.to_string()),
    ];
    let length = [(header::CONTENT_LENGTH, body.first.len() + body.rest_bytes)];
    let mut unsent_bytes = body.rest_bytes;
    let warning = warning.map(|error| [("tallyfs-warning", error.to_string())]);
    // The batch renews its claim while the rest is being sent.
    let held = (request_claim, read_claim, body.memory_claim, body.rest.is_some().then_some(batch));
    let mut token_ended = Task::spawn(session.until_token_ends());
    let rest = stream::iter(body.rest).flatten().map(move |record| {
        if let Some(Failure { message, .. }) = (&mut token_ended).now_or_never() {
            return Err(io::Error::other(message));
        }
        let mut piece = Vec::new();
        format.write(&record.map_err(io::Error::other)?, &mut piece);
        let too_long = || io::Error::other("the batch is longer than at its first reading");
        unsent_bytes = unsent_bytes.checked_sub(piece.len()).ok_or_else(too_long)?;
        Ok(piece)
    });
    let pieces = stream::iter([Ok(body.first)]).chain(rest).inspect(move |_| {
        let _until_sent = &held;
    });
    Ok((format.headers(), headers, length, warning, gaps.take_headers(), Body::from_stream(pieces))
        .into_response())
}

struct BatchBody {
    first: Vec<u8>,
    memory_claim: Claim,
    rest: Option<BoxStream<'static, Result<Record, Error>>>,
    rest_bytes: usize,
}

/// Also gives the first pack that was left out. The rest of a large batch is read twice, since its length and whatever is
/// wrong with it must be known before the status is sent.
async fn prepare(
    shared: &Shared,
    session: &Session,
    batch: &Batch,
    format: Option<Format>,
) -> Result<(Option<Error>, BatchBody), Failure> {
    let mut first = Vec::new();
    for record in &batch.records {
        check_fits(record, format)?;
        format.unwrap_or_default().write(record, &mut first);
    }
    let mut body = BatchBody {
        memory_claim: shared.memory.claim(session.owner, first.len())?,
        first,
        rest: None,
        rest_bytes: 0,
    };
    let mut warning = batch.skipped.first().cloned();
    if let Some(rest) = &batch.rest {
        let mut piece = Vec::new();
        let mut records = rest.read().await?.boxed();
        while let Some(record) = records.next().await {
            match record {
                Err(skipped @ Error::Undecodable { .. }) => _ = warning.get_or_insert(skipped),
                record => {
                    let record = record?;
                    check_fits(&record, format)?;
                    piece.clear();
                    format.unwrap_or_default().write(&record, &mut piece);
                    body.rest_bytes += piece.len();
                }
            }
        }
        let is_sent =
            |record: &Result<_, _>| future::ready(!matches!(record, Err(Error::Undecodable { .. })));
        body.rest = Some(rest.read().await?.filter(is_sent).boxed());
    }
    Ok((warning, body))
}

fn check_fits(record: &Record, format: Option<Format>) -> Result<(), Failure> {
    if format.is_none() && record.data.contains(&b'\n') {
        return Err(Failure::bad(
            "a record of this batch has a newline in it, and would be taken for several; use 'format=json', or \
             'format=lines' if that doesn't matter",
        ));
    }
    Ok(())
}

pub async fn finish_batch(
    _: OwnSite,
    target: Result<Path<(String, Action)>, PathRejection>,
    Admitted { session, deadline, request_claim: _claim }: Admitted,
    _: Parameters<NoParameters>,
) -> Result<StatusCode, Failure> {
    let Path((receipt, action)) = target.map_err(Failure::bad)?;
    let (client, receipt) = (&session.client, receipt.parse::<BatchReceipt>()?);
    let (doing, work) = match action {
        Action::Commit => ("committing", client.commit(&receipt).boxed()),
        Action::Renew => ("renewing the claim", client.renew_claim(&receipt, false).boxed()),
        Action::Release => ("releasing the claim", client.renew_claim(&receipt, true).boxed()),
    };
    // A receipt names its file by id, so no retry would find another one.
    let to_failure = |error| match error {
        Error::Removed => Failure::new(
            StatusCode::NOT_FOUND,
            "this batch's file has been removed or replaced; ask for the next batch",
        ),
        other => other.into(),
    };
    deadline.run(doing, work.map_err(to_failure)).await?;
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
