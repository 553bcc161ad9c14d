//! From a request's body to its records. Nothing is appended until all of it has arrived and made sense.

use std::io::Read;

use axum::body::BodyDataStream;
use axum::http::{HeaderMap, StatusCode, header};
use bytes::Bytes;
use client::{Line, LineSplitter};
use flate2::bufread::{DeflateDecoder, MultiGzDecoder, ZlibDecoder};
use futures::StreamExt;
use protocol::frame::MAX_RECORD_BYTES;

use crate::failure::Failure;
use crate::quota::Claim;
use crate::session::Session;
use crate::{Shared, json, otlp};

/// A record's place in the list, its offset, and that offset as text.
const RECORD_OVERHEAD_BYTES: usize = 64;
/// HTTP allows zstd a window of 8 MiB (RFC 9659).
const ZSTD_WINDOW_LOG_MAX: u32 = 23;

pub struct Batch {
    pub records: Vec<Bytes>,
    pub blank_lines: u64,
    pub undecodable: otlp::Undecodable,
    /// Memory is claimed as bytes arrive, not on the word of the headers, so a slow sender holds only what it has sent.
    pub claim: Claim,
}

#[derive(Clone, Copy)]
pub enum Framing {
    Lines,
    /// An array is a record an element, and anything else a record a value.
    Json,
    Whole,
    Otlp(otlp::Encoding),
}

#[derive(Clone, Copy)]
enum Coding {
    Gzip,
    Deflate,
    Zstd,
}

impl Batch {
    pub async fn receive(
        shared: &Shared,
        session: &Session,
        headers: &HeaderMap,
        framing: Framing,
        body: &mut BodyDataStream,
    ) -> Result<Self, Failure> {
        let (coding, limit) = (content_coding(headers)?, shared.config.body_bytes);
        let (mut claim, mut sent) = (shared.memory.claim(session.owner, 0)?, Vec::new());
        while let Some(piece) = body.next().await {
            let piece =
                piece.map_err(|error| Failure::unavailable(format!("the body broke off: {error}")))?;
            extend(&mut claim, &mut sent, &piece, limit)?;
        }
        let unpacked_bytes_max = if coding.is_some() { limit } else { sent.len() };
        let unpack = move || {
            let body =
                if let Some(coding) = coding { decompress(coding, &sent, &mut claim, limit)? } else { sent };
            Self { records: Vec::new(), blank_lines: 0, undecodable: Default::default(), claim }
                .split(&body.into(), framing)
        };
        session.unpackers.run(unpacked_bytes_max, unpack).await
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
            Framing::Otlp(encoding) => {
                self.claim.grow(encoding.scratch_bytes(body))?;
                self.undecodable = encoding.split(body, |record| {
                    self.claim.grow(record.len())?;
                    self.push(Bytes::copy_from_slice(record))
                })?;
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

pub fn media_type(headers: &HeaderMap) -> String {
    let given = headers.get(header::CONTENT_TYPE).and_then(|value| value.to_str().ok()).unwrap_or_default();
    given.split(';').next().unwrap_or_default().trim().to_ascii_lowercase()
}

pub fn framing(headers: &HeaderMap) -> Framing {
    match media_type(headers).as_str() {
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

fn content_coding(headers: &HeaderMap) -> Result<Option<Coding>, Failure> {
    let mut codings = codings(headers, header::CONTENT_ENCODING);
    codings.retain(|coding| coding != b"identity");
    match codings.as_slice() {
        [] => Ok(None),
        [only] if only == b"gzip" || only == b"x-gzip" => Ok(Some(Coding::Gzip)),
        [only] if only == b"deflate" => Ok(Some(Coding::Deflate)),
        [only] if only == b"zstd" => Ok(Some(Coding::Zstd)),
        _ => Err(Failure::new(
            StatusCode::UNSUPPORTED_MEDIA_TYPE,
            "the Content-Encoding must be one of gzip, deflate and zstd",
        )),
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

fn decompress(coding: Coding, sent: &[u8], claim: &mut Claim, limit: usize) -> Result<Vec<u8>, Failure> {
    let mut rest = sent;
    let (name, mut decoder) = decoder(coding, &mut rest).map_err(Failure::unavailable)?;
    let (mut body, mut piece) = (Vec::new(), [0; 32 << 10]);
    loop {
        match decoder.read(&mut piece) {
            Ok(0) => break,
            Ok(length) => extend(claim, &mut body, &piece[..length], limit)?,
            Err(error) => return Err(Failure::bad(format!("the body isn't whole {name}: {error}"))),
        }
    }
    drop(decoder);
    if !rest.is_empty() {
        return Err(Failure::bad(format!("the body goes on after the end of its {name}")));
    }
    Ok(body)
}

/// The coding's name, and a decoder that takes its bytes off the front of `sent`.
fn decoder<'a>(coding: Coding, sent: &'a mut &[u8]) -> std::io::Result<(&'static str, Box<dyn Read + 'a>)> {
    // HTTP's deflate has zlib's header, but some clients leave that out.
    let has_zlib_header =
        matches!(**sent, [a, b, ..] if a & 0x0f == 8 && u16::from_be_bytes([a, b]).is_multiple_of(31));
    Ok(match coding {
        Coding::Gzip => ("gzip", Box::new(MultiGzDecoder::new(sent))),
        Coding::Deflate if has_zlib_header => ("deflate", Box::new(ZlibDecoder::new(sent))),
        Coding::Deflate => ("deflate", Box::new(DeflateDecoder::new(sent))),
        Coding::Zstd => {
            let mut decoder = zstd::Decoder::with_buffer(sent)?;
            decoder.window_log_max(ZSTD_WINDOW_LOG_MAX)?;
            ("zstd", Box::new(decoder))
        }
    })
}
