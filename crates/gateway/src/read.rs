//! `GET /v1/files/PATH`, for a file, a directory or a pattern.
//!
//! The reply is chunked, and gets its closing chunk only at the true end of what was asked for. After any
//! failure the connection is cut instead, which every HTTP client reports as an error.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use client::{
    Error, FilesCursor, FilesReader, Moment, Offset, ReadOptions, Record, RecordNumber, SealWatch, Start,
    Stop,
};
use futures::future::OptionFuture;
use futures::{FutureExt, StreamExt, stream};
use protocol::FilePath;
use runtime::{Instant, Task};
use serde::Deserialize;

use crate::Shared;
use crate::failure::Failure;
use crate::passed_gaps::{PassedGaps, json_line};
use crate::quota::Claim;
use crate::reply_encoding::Encoding;
use crate::request::{Parameters, Target};
use crate::session::Admitted;

const PIECE_BYTES: usize = 128 << 10;
const UNCHARGED_RECORD_BYTES: usize = 2 << 20;
/// A longer cursor follows only as many bytes of records as it has itself, or goes out when it is this late.
const SHORT_CURSOR_BYTES_MAX: usize = 2 << 10;
const LONG_CURSOR_DELAY: Duration = Duration::from_secs(1);
const CURSOR_BODY_BYTES_MAX: usize = 16 << 20;
/// How many bytes of memory a cursor may take for each of its own, once it has been decompressed and parsed.
const CURSOR_EXPANSION: usize = 128;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// A tail that has had no record for this long is taken to have caught up.
const CAUGHT_UP_AFTER: Duration = Duration::from_secs(1);
/// How long a tail's headers wait for its first record, in case there is a failure to give a status for instead.
const FIRST_RECORD_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Options {
    at: Option<Offset>,
    from: Option<Offset>,
    to: Option<Offset>,
    last: Option<u64>,
    from_number: Option<RecordNumber>,
    to_number: Option<RecordNumber>,
    since: Option<String>,
    until: Option<String>,
    /// The offsets are only places in the file, and not where another reader had got to (W7).
    #[serde(default)]
    seek: bool,
    cursor: Option<String>,
    to_cursor: Option<String>,
    #[serde(default)]
    cursors: bool,
    #[serde(default)]
    follow: bool,
    #[serde(default)]
    allow_repeats: bool,
    #[serde(default)]
    allow_gaps: bool,
    order: Option<Order>,
    snapshot: Option<String>,
    #[serde(default)]
    format: Format,
}

impl Options {
    fn into_read_options(
        self,
        give_up_after: Duration,
    ) -> Result<(ReadOptions, Option<FilesCursor>), Failure> {
        let Self {
            at: _,
            snapshot: _,
            from,
            to,
            last,
            from_number,
            to_number,
            since,
            until,
            seek,
            cursor,
            to_cursor,
            cursors,
            follow,
            allow_repeats,
            allow_gaps,
            order,
            format,
        } = self;
        if from.zip(to).is_some_and(|(from, to)| from > to) {
            return Err(Failure::bad("'from' is beyond 'to'"));
        }
        if from_number.zip(to_number).is_some_and(|(from, to)| from > to) {
            return Err(Failure::bad("'from_number' is beyond 'to_number'"));
        }
        if seek && from.or(to).is_none() {
            return Err(Failure::bad("'seek' needs 'from' or 'to'"));
        }
        if order.is_some_and(|order| order != Order::Number) && !follow {
            return Err(Failure::bad(
                "this 'order' needs 'follow=true'; any other read is in order of offset or of number",
            ));
        }
        let cursor = cursor.map(|text| text.parse::<FilesCursor>()).transpose()?;
        let from = match (from, last, &cursor) {
            (None, None, _) => Start::Beginning,
            (Some(offset), None, None) if seek => Start::Seek(offset),
            (Some(offset), None, None) => Start::Offset(offset),
            (None, Some(count), None) => Start::Last(count),
            _ => return Err(Failure::bad("give only one of 'from', 'last' and 'cursor'")),
        };
        let to = match (to, to_cursor) {
            (None, None) => None,
            (Some(offset), None) if seek => Some(Stop::Seek(offset)),
            (Some(offset), None) => Some(Stop::Offset(offset)),
            (None, Some(cursor)) => Some(Stop::Cursor(cursor.parse()?)),
            _ => return Err(Failure::bad("give only one of 'to' and 'to_cursor'")),
        };
        let has_start = |from: &Start| *from != Start::Beginning || cursor.is_some();
        if (from_number.is_some() && has_start(&from)) || (to_number.is_some() && to.is_some()) {
            return Err(Failure::bad(
                "give no other start with 'from_number', and no other end with 'to_number'",
            ));
        }
        let from = from_number.map_or(from, Start::Number);
        let to = to_number.map(Stop::Number).or(to);
        if (since.is_some() && has_start(&from)) || (until.is_some() && to.is_some()) {
            return Err(Failure::bad("give no other start with 'since', and no other end with 'until'"));
        }
        let time = |text: Option<String>| text.as_deref().map(client::parse_time).transpose();
        let from = time(since)?.map_or(from, Start::Time);
        let to = time(until)?.map(Stop::Time).or(to);
        if cursors && format != Format::Json {
            return Err(Failure::bad("'cursors' needs 'format=json'"));
        }
        let offset_order = order == Some(Order::Offset);
        let options = ReadOptions {
            from,
            to,
            follow,
            offset_order,
            number_order: order == Some(Order::Number),
            give_up_after,
            allow_repeats,
            allow_gaps,
            ..ReadOptions::default()
        };
        Ok((options, cursor))
    }
}

/// The order in which a wide file is read.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Order {
    Writer,
    Offset,
    Number,
}

/// As `tallyfs cat` prints them.
#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    #[default]
    Lines,
    Raw,
    Json,
}

/// When the request arrived (T14). Extract it before [`Admitted`], since checking a token may wait for the leader.
pub struct Asked(Moment);

impl<S: Sync> FromRequestParts<S> for Asked {
    type Rejection = Infallible;

    async fn from_request_parts(_: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(Self(Moment::now()))
    }
}

pub async fn handle(
    State(shared): State<Arc<Shared>>,
    (Asked(asked), Target(path)): (Asked, Target),
    Admitted { session, deadline, request_claim }: Admitted,
    Parameters(mut options): Parameters<Options>,
    version: Version,
    request_headers: HeaderMap,
    body: Body,
) -> Result<Response, Failure> {
    check_can_show_failure(version)?;
    let mut cursor_claim = shared.memory.claim(session.owner, 0)?;
    if let Some(cursor) = options.cursor.as_mut().filter(|it| *it == "body") {
        *cursor = deadline.run("receiving the cursor", receive_cursor(body, &mut cursor_claim)).await?;
    }
    let client = session.client.at_snapshot(options.snapshot.take().as_deref());
    let Options { at, follow, format, cursors, .. } = options;
    if at.is_some() && options != (Options { at, format, ..Options::default() }) {
        return Err(Failure::bad("'at' gives one record, and takes no other parameter but 'format'"));
    }
    let (on_gap, gaps) = PassedGaps::channel(path.clone());
    let (options, cursor) = options.into_read_options(shared.config.timeout)?;
    let options = ReadOptions { on_gap, asked: Some(asked), ..options };
    let sends_keepalives = follow && format == Format::Json;
    let claims = [shared.reads.claim(session.owner, 1)?, request_claim];
    let (target, path) = (path.clone(), path.as_str());
    let headers = format.headers();
    if let Some(offset) = at {
        let mut body = Vec::new();
        format.write(&deadline.run("fetching the record", client.read_at(path, offset)).await?, &mut body);
        let _claim = shared.memory.claim(session.owner, body.len().saturating_sub(UNCHARGED_RECORD_BYTES))?;
        return Ok((headers, Bytes::from_owner(ChargedBody { body, _claim })).into_response());
    }
    let opening = async {
        let warning = OptionFuture::from(cursor.is_none().then(|| client.order_warning_for(path, &options)));
        let (reader, warning) = tokio::join!(client.read_files(path, options.clone(), cursor), warning);
        reader.map(|reader| (reader, warning.flatten().map(|warning| [("tallyfs-warning", warning)])))
    };
    let (reader, warning) = deadline.run("finding where to start", opening).await?;

    let token_ended = Task::spawn(session.clone().until_token_ends());
    let seal_watch = reader.seal_watch();
    let mut pieces = Pieces {
        shared,
        path: target,
        reader,
        seal_watch,
        gaps,
        token_ended,
        format,
        cursors,
        sends_keepalives,
        follow,
        cursor_bytes: 0,
        uncovered: None,
        unreported: None,
        has_sent_headers: false,
        _claims: claims,
    };
    let first = if follow {
        runtime::timeout(FIRST_RECORD_TIMEOUT, pieces.next()).await.unwrap_or(Ok(None))?
    } else {
        deadline.run("waiting for the first record", pieces.next().map(Ok::<_, Failure>)).await??
    };
    // A reader that has no records yet still needs a place to come back to.
    let first = first.or_else(|| cursors.then(|| pieces.cursor_line().into_bytes()));
    let gaps = pieces.gaps.take_headers();
    pieces.has_sent_headers = true;
    let encoding =
        Encoding::accepted_by(&request_headers).filter(|_| first.as_deref().is_none_or(is_worth_compressing));
    let rest = stream::try_unfold(pieces, async |mut pieces| match pieces.next_or_keepalive().await {
        Ok(piece) => Ok(piece.map(|piece| (piece, pieces))),
        Err(failure) => Err(failure.cut_reply().await),
    });
    let pieces = stream::iter(first.map(Ok)).chain(rest);
    let body = match encoding {
        Some(encoding) => Body::from_stream(encoding.encode(pieces).map_err(Failure::unavailable)?),
        None => Body::from_stream(pieces),
    };
    let encoding = encoding.map(|encoding| [(header::CONTENT_ENCODING, encoding.name())]);
    Ok((headers, warning, gaps, encoding, body).into_response())
}

async fn receive_cursor(body: Body, claim: &mut Claim) -> Result<String, Failure> {
    let (mut pieces, mut bytes) = (body.into_data_stream(), Vec::new());
    while let Some(piece) = pieces.next().await {
        let piece =
            piece.map_err(|error| Failure::bad(format!("the cursor didn't arrive whole: {error}")))?;
        if bytes.len() + piece.len() > CURSOR_BODY_BYTES_MAX {
            return Err(Failure::bad(format!("a cursor has at most {CURSOR_BODY_BYTES_MAX} bytes")));
        }
        claim.grow(piece.len() * CURSOR_EXPANSION)?;
        bytes.extend(piece);
    }
    Ok(String::from_utf8_lossy(&bytes).trim().to_owned())
}

/// A reply that counts against the gateway's memory until it has been sent.
struct ChargedBody {
    body: Vec<u8>,
    _claim: Claim,
}

impl AsRef<[u8]> for ChargedBody {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

/// A whole first piece that looks random stands for the file. A short one says little.
fn is_worth_compressing(first_piece: &[u8]) -> bool {
    first_piece.len() < PIECE_BYTES || protocol::pack::may_compress(first_piece)
}

pub fn check_can_show_failure(version: Version) -> Result<(), Failure> {
    if version < Version::HTTP_11 {
        let reason = "HTTP/1.0 can't tell a whole reply from a broken one; use HTTP/1.1";
        return Err(Failure::new(StatusCode::HTTP_VERSION_NOT_SUPPORTED, reason));
    }
    Ok(())
}

struct Pieces {
    shared: Arc<Shared>,
    path: FilePath,
    reader: FilesReader,
    seal_watch: SealWatch,
    gaps: PassedGaps,
    /// A task, since the token must be watched while the client isn't reading, too.
    token_ended: Task<Failure>,
    format: Format,
    /// Each piece ends with the cursor after it, unless that is long.
    cursors: bool,
    /// The length of the last cursor that was sent.
    cursor_bytes: usize,
    /// How many bytes have been sent since that one, and when the next is due.
    uncovered: Option<(usize, Instant)>,
    sends_keepalives: bool,
    follow: bool,
    /// A pack was skipped at this time, which the reply's format can't show. So the reply fails after its last record,
    /// and a tail fails once it has caught up.
    unreported: Option<(Error, Instant)>,
    /// From then on only JSON can name a gap, so any other reply fails at one.
    has_sent_headers: bool,
    _claims: [Claim; 2],
}

impl Pieces {
    /// Waits for one record, and adds those that have already arrived. Cancelling this loses nothing.
    async fn next(&mut self) -> Result<Option<Vec<u8>>, Failure> {
        if let Some(failure) = (&mut self.token_ended).now_or_never() {
            return Err(failure);
        }
        let timeout = self.shared.config.timeout;
        if let Some((skipped, _)) =
            self.unreported.take_if(|(_, at)| self.follow && *at + timeout <= runtime::now())
        {
            return Err(skipped.into());
        }
        let fails_at_gaps = self.has_sent_headers && self.format != Format::Json;
        let cursor_due = self.uncovered.map(|(_, due)| due);
        let first = match self.reader.next_ready() {
            Some(record) => Some(record),
            None => loop {
                tokio::select! {
                    failure = &mut self.token_ended => return Err(failure),
                    gap = self.gaps.next(), if fails_at_gaps || (self.follow && self.format == Format::Json) => {
                        return if fails_at_gaps { Err(Error::from(gap).into()) } else { Ok(Some(json_line(&gap))) };
                    }
                    record = self.reader.next() => match record {
                        Err(skipped) if matches!(skipped.cause(), Error::Undecodable { .. }) => {
                            if let Some(line) = self.report(skipped) {
                                return Ok(Some(line.into_bytes()));
                            }
                            // One read can hold a thousand such packs, and each takes milliseconds to try.
                            tokio::task::yield_now().await;
                        }
                        record => break record?,
                    },
                    () = runtime::sleep(CAUGHT_UP_AFTER), if self.follow && self.unreported.is_some() => break None,
                    () = runtime::sleep_until(cursor_due.unwrap_or_else(runtime::now)), if cursor_due.is_some() => {
                        return Ok(Some(self.cursor_line().into_bytes()));
                    }
                    () = self.shared.until_leaving() => return Err(Failure::unavailable("the gateway is stopping")),
                    wait = self.seal_watch.next_wait(), if self.follow => {
                        let cursor = self.reader.cursor();
                        tracing::warn!(path = %self.path, reason = %wait, "a tail is waiting for a seal");
                        if self.cursors {
                            let waiting = serde_json::Value::from(wait.to_string());
                            return Ok(Some(format!("{{\"cursor\":\"{cursor}\",\"waiting\":{waiting}}}\n").into_bytes()));
                        }
                    }
                }
            },
        };
        if fails_at_gaps {
            self.gaps.check_none()?;
        }
        let mut piece = if self.format == Format::Json { self.gaps.take_lines() } else { Vec::new() };
        let is_last = first.is_none();
        if is_last && piece.is_empty() && self.uncovered.is_none() {
            return self.unreported.take().map_or(Ok(None), |(skipped, _)| Err(skipped.into()));
        }
        first.inspect(|first| self.format.write_in(self.reader.path(), first, &mut piece));
        while piece.len() < PIECE_BYTES
            && let Some(record) = self.reader.next_ready()
        {
            self.format.write_in(self.reader.path(), &record, &mut piece);
        }
        if self.cursors {
            let (bytes, due) = self.uncovered.get_or_insert((0, runtime::now() + LONG_CURSOR_DELAY));
            *bytes += piece.len();
            if is_last || self.cursor_bytes <= SHORT_CURSOR_BYTES_MAX.max(*bytes) || *due <= runtime::now() {
                piece.extend(self.cursor_line().into_bytes());
            }
        }
        Ok(Some(piece))
    }

    /// Proxies cut a reply that is silent for long, so a quiet tail gets its cursor again, or a space.
    async fn next_or_keepalive(&mut self) -> Result<Option<Vec<u8>>, Failure> {
        if !self.sends_keepalives {
            return self.next().await;
        }
        runtime::timeout(self.shared.config.timeout.min(KEEPALIVE_INTERVAL), self.next())
            .await
            .unwrap_or_else(|_| {
                Ok(Some(if self.cursors { self.cursor_line().into_bytes() } else { b" ".to_vec() }))
            })
    }

    /// Reports a pack that can't be decoded, in a line of the reply if that is JSON.
    fn report(&mut self, skipped: Error) -> Option<String> {
        let cursor = self.reader.cursor();
        tracing::warn!(path = %self.path, reason = %skipped, "a read skipped a pack");
        let reason = serde_json::Value::from(skipped.to_string());
        match self.format {
            Format::Json if self.cursors => {
                Some(format!("{{\"cursor\":\"{cursor}\",\"skipped\":{reason}}}\n"))
            }
            Format::Json => Some(format!("{{\"skipped\":{reason}}}\n")),
            Format::Lines | Format::Raw => {
                self.unreported.get_or_insert((skipped, runtime::now()));
                None
            }
        }
    }

    fn cursor_line(&mut self) -> String {
        let line = format!("{{\"cursor\":\"{}\"}}\n", self.reader.cursor());
        self.cursor_bytes = line.len();
        self.uncovered = None;
        line
    }
}

impl Format {
    pub fn headers(self) -> [(header::HeaderName, &'static str); 3] {
        [
            (header::CONTENT_TYPE, self.content_type()),
            (header::CACHE_CONTROL, "no-store"),
            // Records hold anything, crawled pages included, and a browser must not run them.
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        ]
    }

    fn content_type(self) -> &'static str {
        match self {
            Self::Lines => "text/plain; charset=utf-8",
            Self::Raw => "application/octet-stream",
            Self::Json => "application/x-ndjson",
        }
    }

    pub fn write(self, record: &Record, out: &mut Vec<u8>) {
        self.write_in(None, record, out);
    }

    /// `path` is that of the record's file among several.
    fn write_in(self, path: Option<&str>, record @ Record { data, .. }: &Record, out: &mut Vec<u8>) {
        match self {
            Self::Raw => out.extend_from_slice(data),
            Self::Lines => {
                out.extend_from_slice(data);
                out.push(b'\n');
            }
            Self::Json => record.write_json_in(path, false, out),
        }
    }
}
