//! GetObject and HeadObject. A failure in mid-reply cuts the connection short of the length that was promised.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use client::objects::{Object, ObjectReader};
use client::{Client, Error};
use futures::{StreamExt, stream};
use httpdate::HttpDate;
use runtime::Task;
use serde::de::IgnoredAny;

use super::Target;
use super::key::Key;
use crate::Shared;
use crate::failure::Failure;
use crate::quota::Claim;
use crate::read::Format;
use crate::session::Admitted;

pub async fn handle(
    State(shared): State<Arc<Shared>>,
    target: Target,
    Admitted { session, deadline, request_claim }: Admitted,
    method: Method,
    asked: HeaderMap,
) -> Result<Response, Failure> {
    target.allow_only(&["partNumber"])?;
    let part = target.parameters.get("partNumber");
    if part.is_some_and(|part| part != "1") {
        return Err(Failure::new(StatusCode::RANGE_NOT_SATISFIABLE, "the object has one part"));
    }
    if part.is_some() && asked.contains_key(header::RANGE) {
        return Err(Failure::bad("a request can't name both a part and a range"));
    }
    let key = Key::parse(&target.key).ok_or_else(no_such_key)?;
    let claims = [shared.reads.claim(session.owner, 1)?, request_claim];
    let object =
        deadline.run("finding the object", find(&session.client, &key, target.is_finished_only())).await?;
    if method != Method::HEAD {
        object.check()?;
    }
    let etag = key.etag(&object);
    let text = |name| asked.get(name).map(|value| value.to_str().unwrap_or_default());
    // Dates have whole seconds. Each condition on the ETag overrides its twin on the time.
    let is_newer_than = |name| Some(HttpDate::from(object.time) > text(name)?.parse().ok()?);
    let has_etag = |name| text(name).map(|tags| has_tag(tags, &etag));
    if has_etag(header::IF_MATCH).map(|has| !has).or(is_newer_than(header::IF_UNMODIFIED_SINCE)) == Some(true)
    {
        return Err(Failure::new(
            StatusCode::PRECONDITION_FAILED,
            "the object has another ETag or a later time; list it again",
        ));
    }
    let is_unmodified =
        has_etag(header::IF_NONE_MATCH).unwrap_or(is_newer_than(header::IF_MODIFIED_SINCE) == Some(false));
    let is_same = text(header::IF_RANGE).is_none_or(|tag| tag == etag);
    let range = text(header::RANGE).filter(|_| is_same).and_then(|range| parse_range(range, key.size()));
    let range = range.or(part.map(|_| 0..key.size()));
    let wanted = range.clone().unwrap_or(0..key.size());
    if wanted.is_empty() {
        return Err(Failure::new(
            StatusCode::RANGE_NOT_SATISFIABLE,
            format!("the object has {} bytes", key.size()),
        ));
    }
    let headers = [
        (header::ETAG, etag),
        (header::LAST_MODIFIED, httpdate::fmt_http_date(object.time)),
        (header::ACCEPT_RANGES, "bytes".to_owned()),
    ];
    if is_unmodified {
        return Ok((StatusCode::NOT_MODIFIED, headers).into_response());
    }
    let body = if method == Method::HEAD {
        Body::empty()
    } else {
        let is_json = |text: &[u8]| serde_json::from_slice::<IgnoredAny>(text).is_ok();
        let reader = deadline.run("finding where to start", object.read(wanted.clone(), is_json)).await?;
        let token_ended = Task::spawn(session.until_token_ends());
        let mut pieces = Pieces { shared, reader, token_ended, _claims: claims };
        let first = deadline.run("waiting for the first record", pieces.next()).await?;
        Body::from_stream(stream::iter(first.map(Ok)).chain(stream::try_unfold(pieces, Pieces::step)))
    };
    let status = if range.is_some() { StatusCode::PARTIAL_CONTENT } else { StatusCode::OK };
    let range = range
        .map(|it| [(header::CONTENT_RANGE, format!("bytes {}-{}/{}", it.start, it.end - 1, key.size()))]);
    let parts = part.map(|_| [("x-amz-mp-parts-count", "1")]);
    let length = [(header::CONTENT_LENGTH, wanted.end - wanted.start)];
    Ok((status, Format::Lines.headers(), headers, length, range, parts, body).into_response())
}

fn no_such_key() -> Failure {
    Failure::new(
        StatusCode::NOT_FOUND,
        "there is no such object, or its file has been trimmed, moved or removed; list it again",
    )
}

/// The object of which the key names a prefix.
async fn find(client: &Client, key: &Key, is_finished_only: bool) -> Result<Object, Failure> {
    let finding = async {
        let opened = client.open(key.path.as_str(), false).await?;
        if opened.file != key.file {
            return Ok(None);
        }
        let pages = client.chunk_pages(opened.file, opened.chunk_size, key.index, is_finished_only).await?;
        match pages.only_first().await? {
            Some(chunk) => chunk.measure().await,
            None => Ok(None),
        }
    };
    let object = match finding.await {
        Err(Error::NotFound(_) | Error::IsADirectory(_) | Error::NotADirectory(_) | Error::Removed) => None,
        found => found?,
    };
    let object = object.ok_or_else(no_such_key)?;
    // A read of a lost object fails with the reason.
    let is_found = object.check().is_err() || (1..=object.bytes).contains(&key.bytes);
    is_found.then_some(object).ok_or_else(no_such_key)
}

fn has_tag(tags: &str, etag: &str) -> bool {
    tags.split(',').map(str::trim).any(|tag| tag == "*" || tag.trim_matches('"') == etag.trim_matches('"'))
}

/// An empty range can't be satisfied. As on S3, a header that isn't one valid range is ignored.
fn parse_range(text: &str, bytes: u64) -> Option<Range<u64>> {
    match text.strip_prefix("bytes=")?.split_once('-')? {
        ("", count) => Some(bytes.saturating_sub(count.parse().ok()?)..bytes),
        (first, "") => Some(first.parse().ok()?..bytes),
        (first, last) => {
            let (first, last): (u64, u64) = (first.parse().ok()?, last.parse().ok()?);
            (first <= last).then(|| first..bytes.min(last.saturating_add(1)))
        }
    }
}

struct Pieces {
    shared: Arc<Shared>,
    reader: ObjectReader,
    token_ended: Task<Failure>,
    _claims: [Claim; 2],
}

impl Pieces {
    async fn next(&mut self) -> Result<Option<Vec<u8>>, Failure> {
        tokio::select! {
            biased;
            failure = &mut self.token_ended => Err(failure),
            () = self.shared.until_leaving() => Err(Failure::unavailable("the gateway is stopping")),
            piece = self.reader.next() => Ok(piece?),
        }
    }

    async fn step(mut self) -> io::Result<Option<(Vec<u8>, Self)>> {
        match self.next().await {
            Ok(piece) => Ok(piece.map(|piece| (piece, self))),
            Err(failure) => Err(failure.cut_reply().await),
        }
    }
}
