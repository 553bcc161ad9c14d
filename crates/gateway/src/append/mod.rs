//! `POST /v1/files/PATH`.

mod numbered;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use client::{Ack, Appender, Error, NewRecord, Offset, Opened, RelayedRequest};
use protocol::{FilePath, Fingerprint};
use serde::{Deserialize, Serialize};

use self::numbered::NumberedBatch;
use crate::Shared;
use crate::batch::{self, Batch, Framing};
use crate::failure::Failure;
use crate::fence::Date;
use crate::label::Label;
use crate::quota::Claim;
use crate::request::{Deadline, Parameters, Target};
use crate::server::ConnectionPermit;
use crate::session::{Admitted, Session};
use crate::shipper;

/// How many of a request's records may be without an outcome, and what the client spends on each. A pack counts as one.
const WINDOW_RECORDS: usize = 16_384;
const OUTSTANDING_RECORD_BYTES: usize = 256;

/// An offset for each record of a batch. A record that is too large has none.
type Offsets = Vec<Option<Offset>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Options {
    create: Option<bool>,
    #[serde(default)]
    oversized: Oversized,
    key: Option<String>,
    /// A JSON object whose values are text.
    headers: Option<String>,
}

/// The key and the headers that every record of a batch gets.
struct Attributes {
    key: Option<String>,
    headers: Vec<(String, Bytes)>,
}

impl Attributes {
    fn of(options: &Options) -> Result<Self, Failure> {
        let headers: BTreeMap<String, String> =
            serde_json::from_str(options.headers.as_deref().unwrap_or("{}")).map_err(|error| {
                Failure::bad(format!(r#"headers must be like {{"name": "value"}}: {error}"#))
            })?;
        let headers = headers.into_iter().map(|(name, value)| (name, value.into())).collect();
        Ok(Self { key: options.key.clone(), headers })
    }

    fn on<'a>(&'a self, value: &'a [u8]) -> NewRecord<'a> {
        NewRecord { key: self.key.as_deref().map(str::as_bytes), headers: &self.headers, value }
    }

    /// A batch with neither keeps the digest that every release gives it.
    fn add_to(&self, digest: Fingerprint) -> Fingerprint {
        if self.on(&[]).is_plain() {
            return digest;
        }
        let text = serde_json::to_vec(&(&self.key, &self.headers)).expect("numbers and text are valid JSON");
        Fingerprint::of_parts([digest.as_bytes(), &text[..]])
    }
}

/// What a record that is too large does to its batch.
#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Oversized {
    /// A shipper won't send a refused batch again, so refusing it would lose the good records too.
    #[default]
    Skip,
    Refuse,
}

/// What a batch held that didn't become records.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Skipped {
    pub blank: u64,
    pub oversized: u64,
}

/// The file that a request appends to, and how its body divides into records.
pub struct Destination {
    pub path: FilePath,
    pub framing: Framing,
}

impl FromRequestParts<Arc<Shared>> for Destination {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, shared: &Arc<Shared>) -> Result<Self, Failure> {
        let Target(path) = Target::from_request_parts(parts, shared).await?;
        Ok(Self { path, framing: batch::framing(&parts.headers) })
    }
}

pub async fn handle<D: Into<Destination>>(
    State(shared): State<Arc<Shared>>,
    // The date is taken first, since checking a token may take long.
    (date, destination): (Date, D),
    Admitted { session, deadline, request_claim }: Admitted,
    Extension(connection): Extension<ConnectionPermit>,
    Parameters(options): Parameters<Options>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Failure> {
    let Destination { path, framing } = destination.into();
    batch::check_length_is_known(&headers)?;
    let label = Label::of(&headers)?;
    let attributes = Attributes::of(&options)?;
    let sender = shipper::id(label.as_ref(), connection.peer, session.token);
    let awaited = date.request(&shared, Some(sender), deadline);
    let mut batch = receive(&shared, &session, &headers, framing, body, deadline).await?;
    let request = awaited.0.clone();
    request.handle_more_read();
    batch.claim.grow(batch.records.len().min(WINDOW_RECORDS) * OUTSTANDING_RECORD_BYTES)?;
    let bucket = shipper::bucket(label.as_ref(), connection.peer);
    let writers = Writers { shared: shared.clone(), session, bucket };
    let opening = async {
        let numbered = label.as_ref().filter(|label| label.sequence.is_some());
        let opened =
            match (open(&writers.session, &path, &options, &attributes, &batch.records).await, numbered) {
                (Err(refusal), Some(label)) if is_about_the_path(&refusal) => {
                    let numbered = NumberedBatch {
                        path: &path,
                        label,
                        attributes: &attributes,
                        deadline,
                        request: &request,
                    };
                    numbered.earlier_file(&writers.session.client, &batch.records, refusal).await?
                }
                (opened, _) => opened?,
            };
        Ok::<_, Failure>((writers.of(&opened).await?, opened.lost_through))
    };
    let (appender, lost_through) =
        deadline.run("asking the coordinators for the file", request.carry_out(opening)).await?;
    let limit = appender.max_record_bytes();
    if let Some(longest) = check_sizes(&batch.records, limit, options.oversized)? {
        appender.check(attributes.on(longest))?;
    }

    // In a task of its own, which outlives a shipper that hangs up and a deadline that passes. The records that it
    // has queued stay in memory until each has its outcome, and the claim has to last as long.
    let stalled = appender.clone();
    let work = tokio::spawn(async move {
        let Batch { records, blank_lines, undecodable, claim } = batch;
        let appended = match label.as_ref().filter(|label| label.sequence.is_some()) {
            Some(label) => {
                let batch = NumberedBatch {
                    path: &path,
                    label,
                    attributes: &attributes,
                    deadline,
                    request: &request,
                };
                batch.append(&appender, lost_through, &writers, records).await
            }
            None => append_all(&appender, records, &attributes, deadline, &request)
                .await
                .map(|offsets| (offsets, false))
                .map_err(partly_appended),
        };
        let (offsets, is_repeat) = appended?;
        let oversized = offsets.iter().filter(|offset| offset.is_none()).count() as u64;
        let skipped = Skipped { blank: blank_lines, oversized };
        if let Some(Label { producer, sequence, .. }) = label.filter(|_| is_repeat) {
            shared.meter.lock().count_repeat();
            let producer = String::from_utf8_lossy(&producer);
            tracing::warn!(%path, ?producer, sequence, "took a batch for a retry, and didn't append it again");
        } else {
            shared.meter.lock().count_skipped(skipped);
        }
        if oversized > 0 {
            tracing::warn!(%path, oversized, "left oversized records out of a batch");
        }
        Ok(match framing {
            Framing::Otlp(encoding) => encoding.reply(undecodable, oversized, limit),
            _ => reply(&offsets, skipped, limit, is_repeat, [claim, request_claim]),
        })
    });
    match runtime::timeout_at(deadline.at, work).await {
        Ok(done) => done.unwrap_or_else(|stopped| Err(Failure::unavailable(stopped))),
        Err(_) => Err(partly_appended(overdue(&stalled, deadline))),
    }
}

/// The appenders that a request's shipper uses.
struct Writers {
    shared: Arc<Shared>,
    session: Arc<Session>,
    bucket: client::Bucket,
}

impl Writers {
    async fn of(&self, file: &Opened) -> Result<Arc<Appender>, Error> {
        self.shared.sessions.appender(&self.session, file, self.bucket, self.shared.config.compression).await
    }
}

/// A missing file is made only for a batch that it will take, so that a refusal leaves no empty file.
async fn open(
    session: &Session,
    path: &FilePath,
    options: &Options,
    attributes: &Attributes,
    records: &[Bytes],
) -> Result<Opened, Failure> {
    match session.client.open(path.as_str(), false).await {
        Err(Error::NotFound(_)) if options.create.unwrap_or(true) => {}
        found => return Ok(found?),
    }
    let limits = session.client.record_limits().await?;
    if let Some(longest) = check_sizes(records, limits.bytes_max(), options.oversized)? {
        limits.check(attributes.on(longest))?;
    }
    Ok(session.client.open(path.as_str(), true).await?)
}

/// Whether the path has no file and can't get one, as when it is missing, is a directory, or would pass a quota on names.
fn is_about_the_path(refusal: &Failure) -> bool {
    [StatusCode::NOT_FOUND, StatusCode::CONFLICT, StatusCode::BAD_REQUEST].contains(&refusal.status)
}

async fn receive(
    shared: &Shared,
    session: &Session,
    headers: &HeaderMap,
    framing: Framing,
    body: Body,
    deadline: Deadline,
) -> Result<Batch, Failure> {
    let limit = shared.config.body_bytes;
    if body.size_hint().lower() > limit as u64 {
        return Err(batch::body_too_large(limit));
    }
    let mut body = body.into_data_stream();
    deadline.run("receiving the body", Batch::receive(shared, session, headers, framing, &mut body)).await
}

/// Gives the longest record that will be appended.
fn check_sizes(records: &[Bytes], limit: usize, policy: Oversized) -> Result<Option<&Bytes>, Failure> {
    let is_oversized = |record: &Bytes| record.len() > limit;
    match records.iter().position(is_oversized) {
        Some(index) if policy == Oversized::Refuse || records.iter().all(is_oversized) => {
            let reason = format!("record {index}, counting from 0, is over the limit of {limit} bytes");
            Err(Failure::too_large(format!("nothing was appended: {reason}")))
        }
        _ => Ok(records.iter().filter(|it| !is_oversized(it)).max_by_key(|it| it.len())),
    }
}

/// It queues no more after a failure or the deadline, and returns once every record that it did queue has its outcome.
async fn append_all(
    appender: &Appender,
    records: Vec<Bytes>,
    attributes: &Attributes,
    deadline: Deadline,
    request: &RelayedRequest,
) -> Result<Offsets, Failure> {
    let mut window = Window { offsets: vec![None; records.len()], runs: VecDeque::new(), failure: None };
    let limit = appender.max_record_bytes();
    let mut next = 0;
    while let Some(value) = records.get(next).filter(|_| window.failure.is_none()) {
        if value.len() > limit {
            next += 1;
            continue;
        }
        match queue(appender, &records[next..], attributes, deadline, request).await {
            Ok((count, ack)) => {
                window.push(next..next + count, ack, deadline).await;
                next += count;
            }
            Err(failure) => window.failure = Some(failure),
        }
    }
    window.shrink_to(0, deadline).await;
    window.failure.map_or(Ok(window.offsets), Err)
}

/// The outcomes of one batch's records.
struct Window {
    offsets: Offsets,
    /// The records that have no outcome yet: runs of indices that are each in one pack, with the ack of the first.
    runs: VecDeque<(Range<usize>, Ack)>,
    failure: Option<Failure>,
}

impl Window {
    async fn push(&mut self, indices: Range<usize>, ack: Ack, deadline: Deadline) {
        // Requests share an appender, so another's records may come between this one's in a pack.
        let extends = |run: &Range<usize>, first: &Ack| {
            run.end == indices.start
                && first.is_packed_with(&ack)
                && first.sequence() + run.len() as u64 == ack.sequence()
        };
        match self.runs.back_mut() {
            Some((run, first)) if extends(run, first) => run.end = indices.end,
            _ => {
                self.runs.push_back((indices, ack));
                self.shrink_to(WINDOW_RECORDS - 1, deadline).await;
                tokio::task::consume_budget().await;
            }
        }
    }

    async fn shrink_to(&mut self, runs: usize, deadline: Deadline) {
        while self.runs.len() > runs
            && let Some((run, ack)) = self.runs.pop_front()
        {
            match ack.await {
                Ok(first) => {
                    (0..).zip(&mut self.offsets[run]).for_each(|(nth, offset)| *offset = Some(first + nth))
                }
                Err(error) => {
                    _ = self.failure.get_or_insert_with(|| explain(error.cause().clone(), deadline))
                }
            }
        }
    }
}

/// Queues one or more of the first `values` in one pack, and gives their count with the first one's ack.
///
/// Requests share an appender, and a record that times out fails it for them all. So a record isn't queued so near to its
/// deadline that it could time out in a healthy cluster.
async fn queue(
    appender: &Appender,
    values: &[Bytes],
    attributes: &Attributes,
    deadline: Deadline,
    request: &RelayedRequest,
) -> Result<(usize, Ack), Failure> {
    let last_chance = deadline.nearly_due();
    if runtime::now() >= last_chance {
        return Err(overdue(appender, deadline));
    }
    if let Some(packed) = appender.fill_pack(values.iter().map(|it| attributes.on(it)), Some(request)) {
        return Ok(packed);
    }
    let value = &values[0];
    let record = attributes.on(value);
    let reserved = match appender.try_reserve(record) {
        Some(reservation) => Ok(reservation),
        None => Box::pin(runtime::timeout_at(last_chance, appender.reserve(record)))
            .await
            .map_err(|_| overdue(appender, deadline))?,
    };
    let queued =
        reserved.and_then(|reservation| appender.submit(reservation, record, Some(value), Some(request)));
    queued.map(|ack| (1, ack)).map_err(|cause| explain(cause, deadline))
}

/// But for a quota, an appender gives up for a transient cause only when a record times out, or is fenced.
fn explain(cause: Error, deadline: Deadline) -> Failure {
    match cause {
        Error::AppenderFailed(cause) => explain(*cause, deadline),
        Error::OverQuota(_) => cause.into(),
        _ if cause == RelayedRequest::held_up() && runtime::now() < deadline.at => cause.into(),
        _ if cause.is_transient() => {
            deadline.missed(format_args!("appending this batch or one ahead of it: {cause}"))
        }
        _ => cause.into(),
    }
}

fn overdue(appender: &Appender, deadline: Deadline) -> Failure {
    deadline.missed(format_args!("appending: {}", appender.timeout_cause()))
}

/// Whatever the cause, this is a 503, since a 4xx would say that nothing was appended. If the cause lasts, the retry is
/// refused before it appends anything.
fn partly_appended(Failure { message, .. }: Failure) -> Failure {
    Failure::unavailable(format!("some of the batch may not be in the file: {message}"))
}

fn reply(offsets: &Offsets, skipped: Skipped, limit: usize, is_repeat: bool, claims: [Claim; 2]) -> Response {
    #[derive(Serialize)]
    struct Reply<'a> {
        offsets: &'a Offsets,
        #[serde(skip_serializing_if = "Option::is_none")]
        skipped: Option<Skipped>,
        #[serde(skip_serializing_if = "Option::is_none")]
        error: Option<String>,
    }
    let Skipped { oversized, .. } = skipped;
    let error = (oversized > 0).then(|| {
        format!(
            "{oversized} left out for being over {limit} bytes, and shown as null; the rest were appended"
        )
    });
    let status = if oversized > 0 { StatusCode::UNPROCESSABLE_ENTITY } else { StatusCode::OK };
    let skipped = (skipped != Skipped::default()).then_some(skipped);
    let reply = Reply { offsets, skipped, error };
    let mut text = serde_json::to_vec(&reply).expect("numbers and text are valid JSON");
    text.push(b'\n');
    let text = Bytes::from_owner(Claimed { text, _claims: claims });
    let mut response = (status, [(header::CONTENT_TYPE, "application/json")], text).into_response();
    if is_repeat {
        response.headers_mut().insert("tallyfs-repeat", HeaderValue::from_static("true"));
    }
    response
}

/// A reply counts against its token's shares until it has been sent.
struct Claimed {
    text: Vec<u8>,
    _claims: [Claim; 2],
}

impl AsRef<[u8]> for Claimed {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}
