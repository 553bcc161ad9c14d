use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use client::{ReadOptions, Reader, Start};
use futures::FutureExt;
use protocol::{FilePath, Offset};

use crate::cursor_file::CursorFile;
use crate::output::say;
use crate::records::{Format, Printer};
use crate::{Global, signals, units};

const SAVE_INTERVAL: Duration = Duration::from_millis(100);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long a stop waits for a stdout that nobody is reading.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);
/// The size of the output buffer. The cursor can't be saved until what is buffered has been written, so a slow consumer needs that to be little.
const UNSAVED_BYTES: usize = 4 << 10;

/// Print a file's last records, and with -f all that follow
#[derive(clap::Args)]
pub struct Tail {
    path: FilePath,
    /// Keep printing records as they are acknowledged
    #[arg(short, long)]
    follow: bool,
    /// How many of the last records to start with
    #[arg(short = 'n', long, value_name = "N", default_value_t = 10)]
    records: u64,
    /// Start at this offset instead
    #[arg(long, value_name = "OFFSET", value_parser = units::offset, conflicts_with = "records")]
    from: Option<Offset>,
    /// Resume from the place saved in this file, if there is one, and keep it up to date
    ///
    /// The place covers the records that have been read from the output, and none that still lie in a pipe. It
    /// does NOT know whether they were dealt with: if the program that reads them dies, whatever it had read or
    /// buffered but not finished is skipped on resuming. A program that must miss nothing should keep its own
    /// cursor, with a client library or the gateway.
    ///
    /// Before it exits, tail waits for a pipe to be read to its end. After Ctrl-C or SIGTERM no record is repeated,
    /// unless a failover stored it twice and its first copy is gone.
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// [default: lines]
    #[arg(long)]
    format: Option<Format>,
}

impl Tail {
    pub async fn run(self, global: &Global) -> Result<()> {
        let cursor_file = self.cursor.as_deref().map(CursorFile::open).transpose()?;
        let saved = cursor_file.as_ref().and_then(CursorFile::saved).cloned();
        let from =
            saved.map(Start::Cursor).or(self.from.map(Start::Offset)).unwrap_or(Start::Last(self.records));
        let options = ReadOptions { from, follow: self.follow, ..global.cluster.read_options() };
        let mut reader = global.cluster.connect().await?.reader(self.path.as_str(), options).await?;
        let format = Format::choose(self.format, global.json);
        if let Some(mut cursor_file) = cursor_file {
            let mut printer = Printer::with_buffer(UNSAVED_BYTES, format, false);
            return print_and_save(&mut reader, &mut printer, &mut cursor_file).await;
        }
        let mut printer = Printer::new(format, false);
        while printer.print_next(&mut reader).await? {}
        printer.flush()
    }
}

async fn print_and_save(reader: &mut Reader, printer: &mut Printer, file: &mut CursorFile) -> Result<()> {
    let stop = signals::stop_requested()?.shared();
    tokio::spawn(stop.clone().then(|()| runtime::sleep(STOP_TIMEOUT)).map(|()| {
        say!("tallyfs: nobody is reading the output, so the last records will be repeated on resuming");
        std::process::exit(1)
    }));
    file.checkpoint(0, reader.cursor());
    let mut more = Ok(true);
    loop {
        // This is asked first, so that the last save counts all that the consumer read.
        let has_lost_consumer = file.has_lost_consumer();
        let flushed = printer.flush();
        file.save(printer.written_bytes())?;
        flushed?;
        let should_print = matches!(more, Ok(true)) && stop.peek().is_none();
        if has_lost_consumer || !(should_print || file.has_unsaved_checkpoints()) {
            return more.map(drop);
        }
        if should_print {
            more = print_for_a_while(reader, printer, file).await;
        } else {
            runtime::sleep(DRAIN_POLL_INTERVAL).await;
        }
    }
}

/// Says whether there may be more.
async fn print_for_a_while(
    reader: &mut Reader,
    printer: &mut Printer,
    file: &mut CursorFile,
) -> Result<bool> {
    let deadline = runtime::now() + SAVE_INTERVAL;
    while runtime::now() < deadline {
        let more = runtime::timeout_at(deadline, printer.print_next(reader)).await.unwrap_or(Ok(true))?;
        file.checkpoint(printer.printed_bytes(), reader.cursor());
        if !more {
            return Ok(false);
        }
    }
    Ok(true)
}
