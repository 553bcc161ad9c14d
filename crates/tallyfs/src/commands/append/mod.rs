mod input;
mod stdin;
mod stop;

use std::cell::Cell;
use std::io::{self, BufWriter, Write};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use client::{
    Ack, AppendError, AppendOptions, Appender, Bucket, Client, Compression, Error, NewRecord, RecordLimits,
};
use futures::{FutureExt, Stream, StreamExt, stream};
use protocol::FilePath;
use tokio::sync::{Notify, mpsc};

use self::input::{Attributes, Item, Taken, read_stdin};
use self::stdin::Stdin;
pub use self::stop::StopSignal;
use crate::exit::Exit;
use crate::output::{self, Unwritable, say};
use crate::records::Format;
use crate::units::{self, show_bytes, show_count};
use crate::{Global, signals};

const MAX_UNREPORTED_RUNS: usize = 1 << 16;
/// How long a missing file waits for the first record, so that input which is refused at once leaves no empty file.
const CREATION_DELAY: Duration = Duration::from_secs(1);

/// Append records from stdin
///
/// A line's record is all its bytes but the newline, just as through the gateway. A blank line is no record: it is
/// skipped, and counted on stderr. A line over 1 MiB is left out and named on stderr, and the rest are appended.
/// With --format json or raw, a record that is empty, too large or malformed stops the command.
///
/// With --format json, each line is {"data": BASE64}, and may also have "key": BASE64 and "headers": {NAME: BASE64}.
/// Its "timestamp_ms", or else its "time", is stored as the producer's time, which `cat` and Kafka's consumers show.
/// --since and --until go by the time of the append. Any record that `cat` prints is taken, with its nulls.
///
/// At Ctrl-C or SIGTERM it stops reading at the end of a line, stores what it has read, says how far it got, and ends by
/// that signal. A second signal stops it at once.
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
    /// Give this key to every record that has none of its own
    #[arg(long)]
    key: Option<String>,
    /// How long a record waits for others to be compressed with [default: 20ms, or no wait with --acks]
    #[arg(long, value_name = "TIME", value_parser = units::duration)]
    linger: Option<Duration>,
    /// "zstd", or "none". Records that zstd can't shrink by a tenth are stored as they are
    #[arg(long, value_name = "CODEC", default_value = "zstd", env = "TALLYFS_COMPRESSION")]
    compression: Compression,
}

impl Append {
    pub async fn run(self, global: &Global, signal: StopSignal) -> Result<()> {
        let client = global.cluster.connect().await?;
        let format = self.format.unwrap_or(Format::Lines);
        let stdin = Stdin::open(signal.clone()).context("can't read stdin")?;
        let stop = signals::stop_requested()?;
        let (incoming, reader) = read_stdin(stdin, format);
        let acknowledged = Cell::new(0);
        let left_out = tokio::select! {
            stored = self.store(&client, global, format, incoming, &acknowledged) => stored?,
            _ = stop.then(|()| signals::stopped_again()) => {
                let count = show_count(acknowledged.get());
                return Err(Exit::Unknown.because(format!(
                    "stopped twice; records acknowledged: {count}, and any that were read after those may or may not be stored"
                )));
            }
        };
        match (signal.get(), left_out) {
            (Some(signal), left_out) => end_by(
                signal,
                acknowledged.get(),
                reader.join().expect("a panic stops the process"),
                left_out,
            ),
            (None, Some(left_out)) => Err(anyhow!("{left_out}; the rest were appended")),
            (None, None) => Ok(()),
        }
    }

    /// Describes the lines that it has left out, if there are any.
    async fn store(
        self,
        client: &Client,
        global: &Global,
        format: Format,
        mut incoming: mpsc::Receiver<Vec<Item>>,
        acknowledged: &Cell<u64>,
    ) -> Result<Option<String>> {
        let mut records = pin!(stream::poll_fn(|context| incoming.poll_recv(context)).peekable());
        let bucket = Some(Bucket::of(self.producer.unwrap_or_else(host_name).as_bytes()));
        // The report awaits every outcome, which would send each record at once even though nobody is waiting for it.
        let linger = self.linger.or((!self.acks).then_some(AppendOptions::DEFAULT_LINGER));
        let compression = self.compression;
        let open = |create| {
            client.appender_with(
                self.path.as_str(),
                AppendOptions { create, bucket, linger, compression, ..global.cluster.append_options() },
            )
        };
        let key = self.key.as_deref().map(str::as_bytes);
        let appender = match open(false).await {
            Err(Error::NotFound(_)) if !self.no_create => {
                if let Ok(Some(items)) = runtime::timeout(CREATION_DELAY, records.as_mut().peek_mut()).await {
                    check_first_record(items, format, key, client.record_limits().await?)
                        .context("stopped at record 0, counting from 0")?;
                }
                open(true).await?
            }
            opened => opened?,
        };
        let (sent, to_report) = mpsc::channel(MAX_UNREPORTED_RUNS);
        let mut skipped = Skipped::default();
        let failed = Notify::new();
        let feeding = async {
            let mut feeder = Feeder {
                appender: &appender,
                format,
                key,
                sent,
                run: None,
                position: 0,
                skipped: &mut skipped,
            };
            let fed = feeder.feed(records, &failed).await;
            feeder.end_run().await;
            // This sends the last pack at once. The report gives any failure.
            let _ = appender.flush().await;
            fed
        };
        let (fed, reported) = tokio::join!(feeding, report(to_report, self.acks, &failed, acknowledged));
        if skipped.blank_lines > 0 {
            say!("tallyfs: blank lines skipped: {}", show_count(skipped.blank_lines));
        }
        reported.and(fed)?;
        let (count, limit) =
            (show_count(skipped.oversized_lines), show_bytes(appender.max_record_bytes() as u64));
        Ok((skipped.oversized_lines > 0).then(|| format!("lines left out for being over {limit}: {count}")))
    }
}

/// The status tells a script that some of the input may be unread, and tells a service manager that the stop was clean.
fn end_by(signal: i32, acknowledged: u64, taken: Taken, left_out: Option<String>) -> Result<()> {
    let Taken { bytes, unfinished_bytes } = taken;
    let progress = format!(
        "stopped; records stored: {}, from the first {bytes} bytes of the input{}",
        show_count(acknowledged),
        left_out.as_ref().map_or_else(String::new, |left_out| format!("; {left_out}"))
    );
    ensure!(
        unfinished_bytes == 0,
        "{progress}; the next {unfinished_bytes} bytes were read and aren't stored, since their record hadn't ended"
    );
    ensure!(left_out.is_none(), "{progress}; nothing more was read");
    say!("tallyfs: {progress}; nothing more was read");
    Ok(signal_hook::low_level::emulate_default_handler(signal)?)
}

/// Fails if the first record would stop the command.
fn check_first_record(
    items: &mut [Item],
    format: Format,
    key: Option<&[u8]>,
    limits: RecordLimits,
) -> Result<()> {
    match items.iter_mut().find(|item| !matches!(item, Item::Blank)) {
        Some(Item::Bad(refusal)) => Err(std::mem::replace(refusal, anyhow!("it has been reported"))),
        Some(Item::Record(value, attributes))
            if format != Format::Lines || value.len() <= limits.bytes_max() =>
        {
            let attributes = attributes.as_deref();
            Ok(to_check(new_record(value, attributes, key), attributes)
                .map_or(Ok(()), |it| limits.check(it))?)
        }
        _ => Ok(()),
    }
}

/// What has to be within the limits of a record. A copy of a Kafka producer's need only fit in a frame.
fn to_check<'a>(record: NewRecord<'a>, attributes: Option<&Attributes>) -> Option<NewRecord<'a>> {
    match attributes {
        Some(attributes) if attributes.is_printed => None,
        Some(attributes) if attributes.kafka_fields().is_some() => Some(record.stand_in_for_copy()),
        _ => Some(record),
    }
}

fn new_record<'a>(
    value: &'a [u8],
    attributes: Option<&'a Attributes>,
    usual_key: Option<&'a [u8]>,
) -> NewRecord<'a> {
    let key = attributes.and_then(|it| it.key.as_deref()).or(usual_key);
    NewRecord { key, headers: attributes.map_or(&[], |it| &it.headers), value }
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

/// Records that have consecutive indices and are in one pack, so that the first one's outcome gives them all.
struct Run {
    index: u64,
    records: u64,
    ack: Ack,
}

/// Appends the input's records, and passes their acks on to the report.
struct Feeder<'a> {
    appender: &'a Appender,
    format: Format,
    key: Option<&'a [u8]>,
    sent: mpsc::Sender<Run>,
    run: Option<Run>,
    /// How many items it has taken.
    position: u64,
    skipped: &'a mut Skipped,
}

impl Feeder<'_> {
    /// Ends at the end of the input, at a bad record, or once a record has failed.
    async fn feed(
        &mut self,
        mut input: impl Stream<Item = Vec<Item>> + Unpin,
        failed: &Notify,
    ) -> Result<()> {
        loop {
            let items = tokio::select! {
                biased;
                () = failed.notified() => None,
                items = input.next() => items,
            };
            let Some(items) = items else { return Ok(()) };
            let mut items = items.into_iter();
            while let Some(item) = items.next() {
                let index = self.next_index();
                self.position += 1;
                self.take(item, index)
                    .await
                    .with_context(|| format!("stopped at record {index}, counting from 0"))?;
                let count = self.take_many(items.as_slice()).await;
                items.by_ref().take(count).for_each(drop);
            }
            self.end_run().await;
        }
    }

    async fn take(&mut self, item: Item, index: u64) -> Result<()> {
        match item {
            Item::Bad(error) => return Err(error),
            Item::Blank => self.skipped.blank_lines += 1,
            Item::Record(value, _)
                if self.format == Format::Lines && value.len() > self.appender.max_record_bytes() =>
            {
                self.skipped.oversized_lines += 1;
                say!("tallyfs: line {} is too long for a record, and is left out", self.position);
            }
            Item::Record(value, attributes) => {
                let record = new_record(&value, attributes.as_deref(), self.key);
                let ack = match attributes.as_deref().and_then(Attributes::kafka_fields) {
                    Some(fields) => {
                        if let Some(record) = to_check(record, attributes.as_deref()) {
                            self.appender.check(record)?;
                        }
                        self.appender.append_copy(record, fields).await?
                    }
                    None => self.appender.append_record(record).await?,
                };
                self.add_run(Run { index, records: 1, ack }).await;
            }
        }
        Ok(())
    }

    /// Takes as many of the items at once as the open pack will, and gives their count.
    async fn take_many(&mut self, items: &[Item]) -> usize {
        let records = items.iter().map_while(|item| match item {
            Item::Record(value, None) => Some(NewRecord { key: self.key, headers: &[], value }),
            _ => None,
        });
        let Some((count, ack)) = self.appender.fill_pack(records, None) else { return 0 };
        self.add_run(Run { index: self.next_index(), records: count as u64, ack }).await;
        self.position += count as u64;
        count
    }

    fn next_index(&self) -> u64 {
        self.position - self.skipped.blank_lines
    }

    async fn add_run(&mut self, next: Run) {
        match &mut self.run {
            Some(run) if run.index + run.records == next.index && run.ack.is_packed_with(&next.ack) => {
                run.records += next.records
            }
            _ => {
                self.end_run().await;
                self.run = Some(next);
            }
        }
    }

    async fn end_run(&mut self) {
        if let Some(run) = self.run.take() {
            assert!(self.sent.send(run).await.is_ok(), "the report outlasts the feeder");
        }
    }
}

/// Waits for the outcome of all that was sent. The error is the first that is unknown, or else the first of any.
async fn report(
    mut sent: mpsc::Receiver<Run>,
    mut print: bool,
    failed: &Notify,
    acknowledged: &Cell<u64>,
) -> Result<()> {
    let mut stdout = BufWriter::new(io::stdout());
    let (mut failure, mut unwritable) = (None::<(u64, AppendError)>, None);
    while let Some(Run { index, records, ack }) = flushing(&mut stdout, sent.recv()).await {
        match flushing(&mut stdout, ack).await.inspect(|_| acknowledged.update(|count| count + records)) {
            Ok(offset) if print => {
                let print_ack =
                    |nth| writeln!(stdout, r#"{{"index":{},"offset":{}}}"#, index + nth, offset + nth);
                unwritable = (0..records).try_for_each(print_ack).err();
                print = unwritable.is_none();
            }
            Ok(_) => {}
            Err(error) => {
                failed.notify_one();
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
