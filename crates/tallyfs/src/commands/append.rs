use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};

use anyhow::{Context, Result, anyhow, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use client::{Ack, AppendError, AppendOptions, Appender};
use futures::FutureExt;
use protocol::FilePath;
use protocol::frame::MAX_RECORD_BYTES;
use serde::Deserialize;
use tokio::sync::mpsc;

use crate::Global;
use crate::output::{self, Unwritable};
use crate::records::Format;

/// Room for the largest record in base64, even with every slash escaped, and for the other keys that `cat` prints.
const MAX_JSON_LINE_BYTES: usize = 4 * MAX_RECORD_BYTES;
const READ_AHEAD_RECORDS: usize = 256;
const MAX_UNREPORTED_RECORDS: usize = 1 << 16;

/// Append records from stdin
///
/// Stops at the first record that is empty, over 256 KiB or malformed; those before it are still appended.
/// Exits 0 only if every record was acknowledged, and 5 if any may or may not have been stored.
#[derive(clap::Args)]
pub struct Append {
    path: FilePath,
    /// With "raw", the whole input is one record [default: lines]
    #[arg(long)]
    format: Option<Format>,
    /// Print {"index": N, "offset": O} as each record is acknowledged, counting from 0
    #[arg(long)]
    acks: bool,
    /// Fail if the file doesn't exist, instead of creating it and the directories above it
    #[arg(long)]
    no_create: bool,
}

impl Append {
    pub async fn run(self, global: &Global) -> Result<()> {
        let client = global.cluster.connect().await?;
        let options = AppendOptions { create: !self.no_create, ..global.cluster.append_options() };
        let appender = client.appender_with(self.path.as_str(), options).await?;
        let (sent, to_report) = mpsc::channel(MAX_UNREPORTED_RECORDS);
        let records = read_stdin(self.format.unwrap_or(Format::Lines));
        let (fed, reported) = tokio::join!(feed(records, &appender, sent), report(to_report, self.acks));
        reported.and(fed)
    }
}

/// Ends at the end of the input, at a bad record, or once the report wants no more.
async fn feed(
    mut records: mpsc::Receiver<Result<Vec<u8>>>,
    appender: &Appender,
    sent: mpsc::Sender<Ack>,
) -> Result<()> {
    for index in 0_u64.. {
        // The place comes first, so that no record is sent whose outcome would go unreported.
        let Ok(place) = sent.reserve().await else { break };
        let record = tokio::select! {
            biased;
            () = sent.closed() => None,
            record = records.recv() => record,
        };
        let Some(record) = record else { break };
        let ack = async { anyhow::Ok(appender.append(record?).await?) };
        place.send(ack.await.with_context(|| format!("stopped at record {index}, counting from 0"))?);
    }
    Ok(())
}

/// Waits for the outcome of all that was sent. The error is the first that is unknown, or else the first of any.
async fn report(mut sent: mpsc::Receiver<Ack>, mut print: bool) -> Result<()> {
    let mut stdout = BufWriter::new(io::stdout());
    let (mut failure, mut unwritable) = (None::<(u64, AppendError)>, None);
    for index in 0.. {
        let Some(ack) = flushing(&mut stdout, sent.recv()).await else { break };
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

fn read_stdin(format: Format) -> mpsc::Receiver<Result<Vec<u8>>> {
    let (records, incoming) = mpsc::channel(READ_AHEAD_RECORDS);
    std::thread::spawn(move || {
        let mut stdin = BufReader::with_capacity(MAX_RECORD_BYTES, io::stdin().lock());
        while let Some(record) = read_record(&mut stdin, format).transpose() {
            if records.blocking_send(record).is_err() || format == Format::Raw {
                break;
            }
        }
    });
    incoming
}

fn read_record(input: &mut impl BufRead, format: Format) -> Result<Option<Vec<u8>>> {
    #[derive(Deserialize)]
    struct Line {
        data: String,
    }
    let limit = if format == Format::Json { MAX_JSON_LINE_BYTES } else { MAX_RECORD_BYTES };
    let (mut input, mut bytes) = (input.take(limit as u64 + 1), Vec::new());
    if format == Format::Raw {
        input.read_to_end(&mut bytes).context("can't read stdin")?;
    } else if input.read_until(b'\n', &mut bytes).context("can't read stdin")? == 0 {
        return Ok(None);
    } else {
        bytes.pop_if(|last| *last == b'\n');
    }
    ensure!(bytes.len() <= limit, "it is too large, since a record holds at most 256 KiB; split it up");
    if format == Format::Json {
        let line: Line = serde_json::from_slice(&bytes).context(r#"expected {"data": BASE64}"#)?;
        bytes = BASE64_STANDARD.decode(line.data).context(r#"its "data" isn't base64"#)?;
    }
    Ok(Some(bytes))
}
