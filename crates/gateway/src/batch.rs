//! From a request's body to its records. Nothing is appended until all of it has arrived and made sense.

use std::io::Read;

use axum::body::BodyDataStream;
use axum::http::{HeaderMap, StatusCode, header};
use bytes::Bytes;
use client::{Line, LineSplitter};
use flate2::bufread::MultiGzDecoder;
use futures::StreamExt;
use protocol::frame::MAX_RECORD_BYTES;

use crate::Shared;
use crate::failure::Failure;
use crate::json;
use crate::quota::Claim;
use crate::session::Session;

/// A record's place in the list, its offset, and that offset as text.
const RECORD_OVERHEAD_BYTES: usize = 64;
/// A larger or compressed body is taken apart on a thread of its own.
const QUICK_BYTES: usize = 256 << 10;

pub struct Batch {
    pub records: Vec<Bytes>,
    pub blank_lines: u64,
    /// Memory is claimed as bytes arrive, not on the word of the headers, so a slow sender holds only what it has sent.
    pub claim: Claim,
}

#[derive(Clone, Copy)]
enum Framing {
    Lines,
    /// An array is a record an element, and anything else a record a value.
    Json,
    Whole,
}

impl Batch {
    pub async fn receive(
        shared: &Shared,
        session: &Session,
        headers: &HeaderMap,
        body: &mut BodyDataStream,
    ) -> Result<Self, Failure> {
        let (framing, gzipped, limit) = (framing(headers), is_gzipped(headers)?, shared.config.body_bytes);
        let (mut claim, mut sent) = (shared.memory.claim(session.owner, 0)?, Vec::new());
        while let Some(piece) = body.next().await {
            let piece =
                piece.map_err(|error| Failure::unavailable(format!("the body broke off: {error}")))?;
            extend(&mut claim, &mut sent, &piece, limit)?;
        }
        let is_quick = !gzipped && sent.len() <= QUICK_BYTES;
        let unpack = move || {
            let body = if gzipped { decompress(&sent, &mut claim, limit)? } else { sent };
            Self { records: Vec::new(), blank_lines: 0, claim }.split(&body.into(), framing)
        };
        if is_quick {
            return unpack();
        }
        let share = session.unpackers.clone().acquire_owned().await;
        let turn = shared.unpackers.clone().acquire_owned().await;
        runtime::on_disk_thread(async {
            let _turns = (share, turn);
            unpack()
        })
        .await
    }

    fn split(mut self, body: &Bytes, framing: Framing) -> Result<Self, Failure> {
        match framing {
            Framing::Lines => {
                let (mut splitter, mut rest) = (LineSplitter::new(MAX_RECORD_BYTES), body.clone());
                while let Some(line) = splitter.next(&mut rest, true) {
                    match line {
                        Line::Text(record) => self.push(record)?,
                        Line::Blank => self.blank_lines += 1,
                    }
                }
            }
            _ if body.is_empty() => return Err(client::Error::EmptyRecord.into()),
            Framing::Json => json::split(body, |record| self.push(body.slice_ref(record)))?,
            Framing::Whole => self.push(body.clone())?,
        }
        Ok(self)
    }

    fn push(&mut self, record: Bytes) -> Result<(), Failure> {
        if self.records.len() == self.records.capacity() {
            let more = self.records.len().max(16) / 2;
            self.claim.grow(more * RECORD_OVERHEAD_BYTES)?;
            self.records.reserve_exact(more);
        }
        self.records.push(record);
        Ok(())
    }
}

/// Adds to a buffer that may not pass `limit` bytes, paying for its spare capacity too.
fn extend(claim: &mut Claim, buffer: &mut Vec<u8>, more: &[u8], limit: usize) -> Result<(), Failure> {
    let needed = buffer.len() + more.len();
    if needed > limit {
        return Err(body_too_large(limit));
    }
    if needed > buffer.capacity() {
        let capacity = (buffer.capacity() * 2).clamp(needed, limit);
        claim.grow(capacity - buffer.capacity())?;
        buffer.reserve_exact(capacity - buffer.len());
    }
    buffer.extend_from_slice(more);
    Ok(())
}

pub fn body_too_large(limit: usize) -> Failure {
    Failure::too_large(format!(
        "the body is over the limit of {limit} bytes (--max-body); send smaller batches"
    ))
}

fn framing(headers: &HeaderMap) -> Framing {
    let given = headers.get(header::CONTENT_TYPE).and_then(|value| value.to_str().ok()).unwrap_or_default();
    match given.split(';').next().unwrap_or_default().trim().to_ascii_lowercase().as_str() {
        "text/plain"
        | "application/x-ndjson"
        | "application/ndjson"
        | "application/jsonl"
        | "application/x-jsonl"
        | "application/jsonlines"
        | "application/x-jsonlines" => Framing::Lines,
        "application/json" => Framing::Json,
        _ => Framing::Whole,
    }
}

/// The HTTP server takes a request without a length for an empty one, and undoes no transfer coding but `chunked`.
pub fn check_length_is_known(headers: &HeaderMap) -> Result<(), Failure> {
    match codings(headers, header::TRANSFER_ENCODING).as_slice() {
        [] if headers.contains_key(header::CONTENT_LENGTH) => Ok(()),
        [] => Err(Failure::new(StatusCode::LENGTH_REQUIRED, "send Content-Length, or a chunked body")),
        [only] if only == b"chunked" => Ok(()),
        _ => Err(Failure::new(
            StatusCode::NOT_IMPLEMENTED,
            "the only Transfer-Encoding is chunked; send gzip as a Content-Encoding",
        )),
    }
}

fn is_gzipped(headers: &HeaderMap) -> Result<bool, Failure> {
    let mut codings = codings(headers, header::CONTENT_ENCODING);
    codings.retain(|coding| coding != b"identity");
    match codings.as_slice() {
        [] => Ok(false),
        [only] if only == b"gzip" || only == b"x-gzip" => Ok(true),
        _ => Err(Failure::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "the only Content-Encoding is gzip")),
    }
}

/// A header's list of codings, which may be spread over several lines.
fn codings(headers: &HeaderMap, name: header::HeaderName) -> Vec<Vec<u8>> {
    let listed =
        headers.get_all(name).into_iter().flat_map(|value| value.as_bytes().split(|byte| *byte == b','));
    listed
        .map(|coding| coding.trim_ascii().to_ascii_lowercase())
        .filter(|coding| !coding.is_empty())
        .collect()
}

fn decompress(sent: &[u8], claim: &mut Claim, limit: usize) -> Result<Vec<u8>, Failure> {
    let (mut decoder, mut body, mut piece) = (MultiGzDecoder::new(sent), Vec::new(), [0; 32 << 10]);
    loop {
        match decoder.read(&mut piece) {
            Ok(0) => return Ok(body),
            Ok(length) => extend(claim, &mut body, &piece[..length], limit)?,
            Err(error) => return Err(Failure::bad(format!("the body isn't whole gzip: {error}"))),
        }
    }
}
