use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::{Bytes, BytesMut};
use client::{Ack, AppendError, AppendOptions, Appender, Bucket, Error, Line, LineSplitter};
use futures::{FutureExt, Stream, StreamExt, stream};
use protocol::FilePath;
use protocol::frame::MAX_RECORD_BYTES;
use serde::Deserialize;
use tokio::sync::mpsc;

use crate::Global;
use crate::output::{self, Unwritable, say};
use crate::records::Format;
use crate::units::{show_bytes, show_count};

/// Room for the largest record in base64, even with every slash escaped, and for the other keys that `cat` prints.
const MAX_JSON_LINE_BYTES: usize = 4 * MAX_RECORD_BYTES;
const TOO_LARGE: &str = "it is too large, since a record holds at most 256 KiB; split it up";
const READ_AHEAD_RECORDS: usize = 256;
const MAX_UNREPORTED_RECORDS: usize = 1 << 16;
/// How long a missing file waits for the first record, so that input which is refused at once leaves no empty file.
const CREATION_DELAY: Duration = Duration::from_secs(1);

/// Append records from stdin
///
/// A line's record is all its bytes but the newline, just as through the gateway. A blank line is no record: it is
/// skipped, and counted on stderr. A line over 256 KiB is left out and named on stderr, and the rest are appended.
/// With --format json or raw, a record that is empty, too large or malformed stops the command.
///
/// Exits 0 only if every record was acknowledged and none left out, and 5 if any may or may not have been stored.
///
/// One run's records stay in order, and follow those of earlier runs on the same host, even if the file is wide.
#[derive(clap::Args)]
pub struct Append {
    path: FilePath,
    /// With "raw", the whole input is one record [default: lines]
    #[arg(long)]
    format: Option<Format>,
    /// Print {"index": N, "offset": O} as each record is acknowledged
    ///
    /// N counts the lines that aren't blank, from 0. A line that is left out has its number, but is never printed.
    #[arg(long)]
    acks: bool,
    /// Fail if the file doesn't exist, instead of creating it and the directories above it
    #[arg(long)]
    no_create: bool,
    /// Stay in order with the runs that give this name [default: this host's name]
    ///
    /// Runs with one name use one of a wide file's leases. Give parallel runs different names to spread them over more.
    #[arg(long, value_name = "NAME")]
    producer: Option<String>,
}

impl Append {
    pub async fn run(self, global: &Global) -> Result<()> {
        let client = global.cluster.connect().await?;
        let format = self.format.unwrap_or(Format::Lines);
        let mut incoming = read_stdin(format);
        let mut records = pin!(stream::poll_fn(|context| incoming.poll_recv(context)).peekable());
        let bucket = Some(Bucket::of(self.producer.unwrap_or_else(host_name).as_bytes()));
        let open = |create| {
            client.appender_with(
                self.path.as_str(),
                AppendOptions { create, bucket, ..global.cluster.append_options() },
            )
        };
        let appender = match open(false).await {
            Err(Error::NotFound(_)) if !self.no_create => {
                let refusal =
                    runtime::timeout(CREATION_DELAY, records.as_mut().next_if(Result::is_err)).await;
                refusal.ok().flatten().transpose().context("stopped at record 0, counting from 0")?;
                open(true).await?
            }
            opened => opened?,
        };
        let (sent, to_report) = mpsc::channel(MAX_UNREPORTED_RECORDS);
        let mut skipped = Skipped::default();
        let feeding = feed(records, format, &appender, sent, &mut skipped);
        let (fed, reported) = tokio::join!(feeding, report(to_report, self.acks));
        if skipped.blank_lines > 0 {
            say!("tallyfs: blank lines skipped: {}", show_count(skipped.blank_lines));
        }
        reported.and(fed)?;
        let (count, limit) =
            (show_count(skipped.oversized_lines), show_bytes(appender.max_record_bytes() as u64));
        ensure!(
            skipped.oversized_lines == 0,
            "lines left out for being over {limit}: {count}; the rest were appended"
        );
        Ok(())
    }
}

/// Where the name can't be read, all runs still agree on the empty one.
fn host_name() -> String {
    std::fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default().trim().to_owned()
}

#[derive(Default)]
struct Skipped {
    blank_lines: u64,
    oversized_lines: u64,
}

/// Ends at the end of the input, at a bad record, or once the report wants no more.
async fn feed(
    mut input: impl Stream<Item = Result<Line>> + Unpin,
    format: Format,
    appender: &Appender,
    sent: mpsc::Sender<(u64, Ack)>,
    skipped: &mut Skipped,
) -> Result<()> {
    for position in 0_u64.. {
        // Room in the report's queue is reserved first, so that no record is sent whose outcome would go unreported.
        let Ok(place) = sent.reserve().await else { break };
        let line = tokio::select! {
            biased;
            () = sent.closed() => None,
            line = input.next() => line,
        };
        let Some(line) = line else { break };
        let index = position - skipped.blank_lines;
        let stopped = || format!("stopped at record {index}, counting from 0");
        match line.with_context(stopped)? {
            Line::Blank => skipped.blank_lines += 1,
            Line::Text(record) if format == Format::Lines && record.len() > appender.max_record_bytes() => {
                skipped.oversized_lines += 1;
                say!("tallyfs: line {} is too long for a record, and is left out", position + 1);
            }
            Line::Text(record) => place.send((index, appender.append(record).await.with_context(stopped)?)),
        }
    }
    Ok(())
}

/// Waits for the outcome of all that was sent. The error is the first that is unknown, or else the first of any.
async fn report(mut sent: mpsc::Receiver<(u64, Ack)>, mut print: bool) -> Result<()> {
    let mut stdout = BufWriter::new(io::stdout());
    let (mut failure, mut unwritable) = (None::<(u64, AppendError)>, None);
    while let Some((index, ack)) = flushing(&mut stdout, sent.recv()).await {
        match flushing(&mut stdout, ack).await {
            Ok(offset) if print => {
                unwritable = writeln!(stdout, r#"{{"index":{index},"offset":{offset}}}"#).err();
                print = unwritable.is_none();
            }
            Ok(_) => {}
            Err(error) => {
                sent.close();
                if matches!(
                    (&failure, &error),
                    (None, _) | (Some((_, AppendError::Refused(_))), AppendError::Unknown(_))
                ) {
                    failure = Some((index, error));
                }
            }
        }
    }
    let unwritable = unwritable.or(stdout.flush().err()).map(|cause| Unwritable(cause).into());
    let failure =
        failure.map(|(index, error)| anyhow!(error).context(format!("record {index}, counting from 0")));
    failure.or(unwritable.filter(|error| !output::is_closed(error))).map_or(Ok(()), Err)
}

/// Holds nothing back while it waits. What can't be written stays buffered, and fails a later write.
async fn flushing<T>(stdout: &mut impl Write, wait: impl Future<Output = T>) -> T {
    let mut wait = std::pin::pin!(wait);
    if let Some(ready) = wait.as_mut().now_or_never() {
        return ready;
    }
    _ = stdout.flush();
    wait.await
}

fn read_stdin(format: Format) -> mpsc::Receiver<Result<Line>> {
    let (records, incoming) = mpsc::channel(READ_AHEAD_RECORDS);
    std::thread::spawn(move || {
        let send = |record| records.blocking_send(record).is_ok();
        match format {
            Format::Raw => _ = send(read_whole().map(Line::Text)),
            Format::Lines => _ = read_lines(MAX_RECORD_BYTES).all(send),
            Format::Json => _ = read_lines(MAX_JSON_LINE_BYTES).map(|line| decode_json(line?)).all(send),
        }
    });
    incoming
}

fn read_whole() -> Result<Bytes> {
    let mut bytes = Vec::new();
    io::stdin().take(MAX_RECORD_BYTES as u64 + 1).read_to_end(&mut bytes).context("can't read stdin")?;
    ensure!(bytes.len() <= MAX_RECORD_BYTES, TOO_LARGE);
    check_record(bytes)
}

fn check_record(bytes: Vec<u8>) -> Result<Bytes> {
    ensure!(!bytes.is_empty(), Error::EmptyRecord);
    ensure!(
        bytes.len() <= MAX_RECORD_BYTES,
        Error::RecordTooLarge { bytes: bytes.len(), limit: MAX_RECORD_BYTES }
    );
    Ok(bytes.into())
}

fn read_lines(line_bytes_max: usize) -> impl Iterator<Item = Result<Line>> {
    let mut stdin = BufReader::with_capacity(MAX_RECORD_BYTES, io::stdin().lock());
    let (mut splitter, mut input, mut has_ended) =
        (LineSplitter::new(line_bytes_max), BytesMut::new(), false);
    std::iter::from_fn(move || {
        loop {
            match splitter.next(&mut input, has_ended) {
                // A copy, or each short record that awaits its acknowledgement could keep a whole buffer alive.
                Some(Line::Text(text)) => return Some(Ok(Line::Text(Bytes::copy_from_slice(&text)))),
                Some(Line::Blank) => return Some(Ok(Line::Blank)),
                None if has_ended => return None,
                None => {}
            }
            match stdin.fill_buf() {
                Ok(more) => {
                    has_ended = more.is_empty();
                    input.extend_from_slice(more);
                    stdin.consume(stdin.buffer().len());
                }
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Some(Err(anyhow!(error).context("can't read stdin"))),
            }
        }
    })
}

fn decode_json(line: Line) -> Result<Line> {
    #[derive(Deserialize)]
    struct Object {
        data: String,
    }
    let Line::Text(text) = line else { return Ok(line) };
    ensure!(text.len() <= MAX_JSON_LINE_BYTES, TOO_LARGE);
    let object: Object = serde_json::from_slice(&text).context(r#"expected {"data": BASE64}"#)?;
    check_record(BASE64_STANDARD.decode(object.data).context(r#"its "data" isn't base64"#)?).map(Line::Text)
}
