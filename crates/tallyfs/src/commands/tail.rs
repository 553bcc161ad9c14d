use std::path::PathBuf;

use anyhow::Result;
use client::{Error, FilesReader, Moment, ReadOptions, Start, Stop};
use protocol::{FilePath, Offset, RecordNumber};

use crate::bounds::{Seek, Window, advise, check_numbers, warn_of_order};
use crate::cursor_file::CursorFile;
use crate::cursor_output::{INTERRUPTED, print_and_save};
use crate::output::say;
use crate::records::{Format, Printer};
use crate::{Global, units};

/// Print a file's last records, and with -f all that follow
///
/// For a directory, or a quoted pattern with *, ?, [a-z] or **, it does so for each file. With -f it also takes up new files.
#[derive(clap::Args)]
pub struct Tail {
    path: FilePath,
    /// Keep printing records as they are acknowledged
    #[arg(short, long)]
    follow: bool,
    /// How many of the last records to start with [default: 10]
    ///
    /// It is refused if the file was wide at its end, and nobody can know which are the newest. Without -n, -f then
    /// starts at the end.
    #[arg(short = 'n', long, value_name = "N", conflicts_with = "since")]
    records: Option<u64>,
    /// Start at this offset instead
    #[arg(long, value_name = "OFFSET", value_parser = units::offset, conflicts_with = "records", group = "offsets")]
    from: Option<Offset>,
    /// Start at this record's number instead. It implies --order number
    #[arg(long, value_name = "N", value_parser = units::record_number, conflicts_with_all = ["records", "from"])]
    from_number: Option<RecordNumber>,
    /// Stop before this number. It implies --order number
    #[arg(long, value_name = "N", value_parser = units::record_number, conflicts_with = "from")]
    to_number: Option<RecordNumber>,
    #[command(flatten)]
    window: Window,
    #[command(flatten)]
    seek: Seek,
    /// The order in which to read a wide file [default: writer]
    #[arg(long, requires_ifs = [("writer", "follow"), ("offset", "follow")])]
    order: Option<Order>,
    /// Resume from the place saved in this file, if there is one, and keep it up to date
    ///
    /// The place covers the records that have been read from the output, and none that still lie in a pipe. It
    /// does NOT know whether they were dealt with: if the program that reads them dies, whatever it had read or
    /// buffered but not finished is skipped on resuming. A program that must miss nothing should keep its own
    /// cursor, with a client library or the gateway.
    ///
    /// Before it exits, tail waits for a pipe to be read to its end. After Ctrl-C or SIGTERM no record is repeated.
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// Print a resent record, and don't wait or fail, where it may be a repeat or is out of its writer's order
    ///
    /// It also goes back for records that were put back behind the cursor. It never goes on without a record.
    #[arg(long)]
    allow_repeats: bool,
    /// Go on past records that have been lost or trimmed, and name each such range. It implies --allow-repeats
    #[arg(long)]
    allow_gaps: bool,
    /// Read the file as it was in this snapshot, of it or of a directory above it
    #[arg(long, value_name = "NAME")]
    snapshot: Option<String>,
    /// [default: lines]
    #[arg(long)]
    format: Option<Format>,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Order {
    /// Each writer's records in order, as soon as they are acknowledged
    Writer,
    /// Rising offsets, so that --from --seek can resume from any of them. It lags by up to a lease's life
    Offset,
    /// Rising numbers, the one order that all readers share. On a wide file it lags by about a second
    Number,
}

impl Tail {
    pub async fn run(self, global: &Global) -> Result<()> {
        let mut at_end = None;
        match self.print(global, &mut at_end).await {
            // That refusal comes on opening the reader, or in place of its first record.
            Err(error)
                if at_end.is_some()
                    && error.downcast_ref().map(Error::cause) == Some(&Error::AmbiguousLast) =>
            {
                say!("starting at the end, since the file was wide, and its newest records aren't known");
                self.print(global, &mut at_end).await
            }
            printed => printed,
        }
    }

    /// Prints from the reader `at_end`, or else from where the arguments say. In that case a plain `tail -f` leaves such a reader
    /// there, since the file's end may have moved far by the time that its last records turn out to be unknown.
    async fn print(&self, global: &Global, at_end: &mut Option<Result<FilesReader, Error>>) -> Result<()> {
        let start = at_end.as_ref().map(|_| Start::End);
        check_numbers(self.from_number, self.to_number)?;
        let has_start = self.window.start().is_some() || self.from.is_some() || self.from_number.is_some();
        anyhow::ensure!(
            has_start || self.cursor.is_some() || self.window.stop().is_none(),
            "tail can't count back from --until, so give --since too, or use `cat --until`"
        );
        let cursor_file = self.cursor.as_deref().map(CursorFile::open).transpose()?;
        let saved = cursor_file.as_ref().and_then(CursorFile::saved).cloned();
        let from = start.or(self.from.map(|offset| self.seek.start(offset)));
        let options = ReadOptions {
            number_order: self.order == Some(Order::Number),
            from: from
                .or(self.from_number.map(Start::Number))
                .or(self.window.start())
                .unwrap_or(Start::Last(self.records.unwrap_or(10))),
            to: self.to_number.map(Stop::Number).or(self.window.stop()),
            follow: self.follow,
            allow_repeats: self.allow_repeats,
            allow_gaps: self.allow_gaps,
            on_gap: crate::records::warn_of_gaps(),
            offset_order: self.order == Some(Order::Offset),
            asked: Some(Moment::now()),
            ..global.cluster.read_options()
        };
        let client = global.cluster.connect().await?.at_snapshot(self.snapshot.as_deref());
        let warn = |wait| say!("waiting for a seal, since {wait}");
        let opening =
            client.read_files_with_warnings(self.path.as_str(), options.clone(), saved.clone(), warn);
        let is_plain = self.follow && self.records.is_none() && saved.is_none() && !options.is_numbered();
        let reader = match at_end.take() {
            Some(reader) => reader,
            None if is_plain && matches!(options.from, Start::Last(_)) => {
                let from_end = ReadOptions { from: Start::End, ..options.clone() };
                let (reader, spare) =
                    tokio::join!(opening, client.read_files(self.path.as_str(), from_end, None));
                *at_end = Some(spare);
                reader
            }
            None => opening.await,
        };
        let instead =
            "go back to --from 0 or an offset that was accepted, and keep the place with --cursor FILE";
        let mut reader = reader.map_err(|error| advise(error, instead))?;
        if saved.is_none() || options.from == Start::End {
            warn_of_order(&client, &self.path, &options).await;
        }
        let mut seal_watch = reader.seal_watch();
        let _reporting = runtime::Task::spawn(async move {
            loop {
                warn(seal_watch.next_wait().await);
            }
        });
        let format = Format::choose(self.format, global.json);
        if let Some(cursor_file) = cursor_file {
            let was_interrupted = print_and_save(&mut reader, format, cursor_file).await?;
            let is_endless = options.follow && options.to.is_none();
            anyhow::ensure!(!was_interrupted || is_endless, INTERRUPTED);
            return Ok(());
        }
        let mut printer = Printer::new(format, false);
        printer.print_all(&mut reader).await
    }
}
