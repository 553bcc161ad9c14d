//! `POST /v1/files/PATH`.

use std::collections::VecDeque;
use std::sync::Arc;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use client::{Ack, Appender, Error, Offset};
use futures::StreamExt;
use serde::{Deserialize, Serialize};

use crate::batch::Batch;
use crate::budget::{self, Claim};
use crate::failure::Failure;
use crate::repeats::Label;
use crate::session::Session;
use crate::{Shared, Target};

/// How many of a request's records may be without an outcome, and what the client spends on each of those.
const WINDOW_RECORDS: usize = 16_384;
const OUTSTANDING_RECORD_BYTES: usize = 256;

/// One for each record of a batch. A record that is too large has none.
pub type Offsets = Vec<Option<Offset>>;

#[derive(Deserialize)]
pub struct Options {
    create: Option<bool>,
    #[serde(default)]
    oversized: Oversized,
}

/// What a record that is too large does to its batch.
#[derive(Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Oversized {
    /// A shipper won't send a refused batch again, so refusing it would lose the good records too.
    #[default]
    Skip,
    Refuse,
}

pub async fn handle(
    State(shared): State<Arc<Shared>>,
    session: Session,
    Target(path): Target,
    options: Result<Query<Options>, QueryRejection>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Failure> {
    let (Query(options), label) = (options.map_err(Failure::bad)?, Label::of(&headers)?);
    let mut batch = receive(&shared, &headers, body).await?;
    batch.claim.grow(batch.records.len().min(WINDOW_RECORDS) * OUTSTANDING_RECORD_BYTES)?;
    let appender = session.appender(&path, options.create.unwrap_or(true)).await?;
    check_sizes(&batch.records, appender.max_record_bytes(), options.oversized)?;

    // In a task of its own, so that a shipper that hangs up leaves neither half a batch nor memory unaccounted for.
    let work = tokio::spawn(async move {
        let Batch { records, claim } = batch;
        let outcome = label.map(|label| shared.repeats.outcome(appender.file(), &label, &records));
        let (outcome, mut is_repeat) = (outcome.unwrap_or_default(), true);
        let attempt = || {
            is_repeat = false;
            append_all(&appender, records)
        };
        let offsets = outcome.get_or_try_init(attempt).await?;
        if offsets.contains(&None) {
            tracing::warn!(%path, "left an oversized record out of a batch");
        }
        Ok(reply(offsets, appender.max_record_bytes(), is_repeat, claim))
    });
    work.await.unwrap_or_else(|stopped| Err(Failure::unavailable(stopped)))
}

async fn receive(shared: &Shared, headers: &HeaderMap, body: Body) -> Result<Batch, Failure> {
    let (limit, deadline) = (shared.tuning.body_bytes, runtime::now() + shared.tuning.body_time);
    let is_too_large = body.size_hint().lower() > limit as u64;
    if is_too_large && headers.contains_key(header::EXPECT) {
        return Err(budget::body_too_large(limit));
    }
    let mut body = body.into_data_stream();
    let received = if is_too_large {
        Err(budget::body_too_large(limit))
    } else {
        let received = runtime::timeout_at(deadline, Batch::receive(shared, headers, &mut body)).await;
        received.map_err(|_| Failure::unavailable("the body took too long to arrive"))?
    };
    if received.is_err() {
        _ = runtime::timeout_at(deadline, discard(body)).await;
    }
    received
}

/// Most senders look for an answer only once they have sent everything. Hanging up sooner would hide it.
async fn discard(mut body: BodyDataStream) {
    while let Some(Ok(_)) = body.next().await {}
}

fn check_sizes(records: &[Bytes], limit: usize, policy: Oversized) -> Result<(), Failure> {
    let is_oversized = |record: &Bytes| record.len() > limit;
    match records.iter().find(|record| is_oversized(record)) {
        Some(record) if policy == Oversized::Refuse || records.iter().all(is_oversized) => {
            let error = Error::RecordTooLarge { bytes: record.len(), limit };
            Err(Failure::too_large(format!("nothing was appended: {error}")))
        }
        _ => Ok(()),
    }
}

/// Queues no more after a failure, and returns once every record that it did queue has its outcome.
async fn append_all(appender: &Appender, records: Vec<Bytes>) -> Result<Offsets, Failure> {
    let mut offsets = vec![None; records.len()];
    let fitting = records.into_iter().enumerate();
    let mut fitting = fitting.filter(|(_, record)| record.len() <= appender.max_record_bytes());
    let (mut window, mut failure) = (VecDeque::<(usize, Ack)>::new(), None);
    loop {
        let may_queue = failure.is_none() && window.len() < WINDOW_RECORDS;
        let next = if may_queue { fitting.next() } else { None };
        let step = if let Some((index, record)) = next {
            appender.append(record).await.map(|ack| window.push_back((index, ack)))
        } else if let Some((index, ack)) = window.pop_front() {
            ack.await.map(|offset| offsets[index] = Some(offset)).map_err(|error| error.cause().clone())
        } else {
            break;
        };
        failure = failure.or(step.err());
    }
    match failure.map(Failure::from) {
        None => Ok(offsets),
        Some(Failure { status, message }) => {
            Err(Failure::new(status, format!("some of the batch may not be in the file: {message}")))
        }
    }
}

fn reply(offsets: &Offsets, limit: usize, is_repeat: bool, claim: Claim) -> Response {
    #[derive(Serialize)]
    struct Reply<'a> {
        offsets: &'a Offsets,
        #[serde(skip_serializing_if = "Option::is_none")]
        error: Option<String>,
    }
    let skipped = offsets.iter().filter(|offset| offset.is_none()).count();
    let error = (skipped > 0).then(|| {
        format!("{skipped} left out for being over {limit} bytes, and shown as null; the rest were appended")
    });
    let status = if skipped > 0 { StatusCode::UNPROCESSABLE_ENTITY } else { StatusCode::OK };
    let mut text = serde_json::to_vec(&Reply { offsets, error }).expect("numbers and text are valid JSON");
    text.push(b'\n');
    let text = Bytes::from_owner(Claimed { text, _claim: claim });
    let mut response = (status, [(header::CONTENT_TYPE, "application/json")], text).into_response();
    if is_repeat {
        response.headers_mut().insert("tallyfs-repeat", HeaderValue::from_static("true"));
    }
    response
}

/// A reply counts against the budget until it has been sent.
struct Claimed {
    text: Vec<u8>,
    _claim: Claim,
}

impl AsRef<[u8]> for Claimed {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}
