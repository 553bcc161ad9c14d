use std::path::PathBuf;

use anyhow::{Result, ensure};
use client::{ReadOptions, Start, Stop};
use protocol::{FilePath, Offset, RecordNumber};

use crate::bounds::{Seek, Window, advise, check_numbers, warn_of_order};
use crate::cursor_file::CursorFile;
use crate::cursor_output::{INTERRUPTED, print_and_save};
use crate::output::Unwritable;
use crate::records::{Format, Printer};
use crate::{Global, units};

/// Print a file's records, each once
///
/// For a directory, or a quoted pattern with *, ?, [a-z] or **, it prints each file in order of path.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("offsets").multiple(true))]
#[command(group = clap::ArgGroup::new("start").args(["from", "cursor"]).multiple(true))]
pub struct Cat {
    path: FilePath,
    /// Print only the record that was acknowledged at this offset
    #[arg(long, value_name = "OFFSET", value_parser = units::offset)]
    #[arg(conflicts_with_all = ["from", "to", "seek", "cursor", "to_cursor", "frames", "allow_repeats", "allow_gaps", "since", "until"])]
    at: Option<Offset>,
    /// Start with the first record at or after this offset
    #[arg(long, value_name = "OFFSET", value_parser = units::offset, group = "offsets")]
    from: Option<Offset>,
    /// Stop before the first record at or after this offset
    #[arg(long, value_name = "OFFSET", value_parser = units::offset, group = "offsets")]
    to: Option<Offset>,
    /// Start with the first record that has this number or a higher one. It implies --order number
    #[arg(long, value_name = "N", value_parser = units::record_number, conflicts_with_all = ["at", "offsets", "frames"])]
    from_number: Option<RecordNumber>,
    /// Stop before this number. It implies --order number
    #[arg(long, value_name = "N", value_parser = units::record_number)]
    #[arg(conflicts_with_all = ["at", "offsets", "frames", "to_cursor"])]
    to_number: Option<RecordNumber>,
    /// Read in this order, and not in that of offsets
    #[arg(long, conflicts_with_all = ["at", "offsets", "frames"])]
    order: Option<Order>,
    #[command(flatten)]
    window: Window,
    #[command(flatten)]
    seek: Seek,
    /// Go on from the place saved in this file, if there is one, and save the new place: each run gets only what is new
    ///
    /// As with tail, the place covers the records that have been read from the output, whether or not they were then
    /// dealt with. For a job that may fail, use `consume`.
    #[arg(long, value_name = "FILE", conflicts_with = "frames")]
    cursor: Option<PathBuf>,
    /// Stop where the reader that saved this file had got to
    #[arg(long, value_name = "FILE", conflicts_with_all = ["to", "until"])]
    to_cursor: Option<PathBuf>,
    /// [default: lines, or json with --frames]
    #[arg(long)]
    format: Option<Format>,
    /// Show duplicates and padding too, and the kind of each
    #[arg(long)]
    frames: bool,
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
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Order {
    /// Rising numbers, the one order that all readers share. JSON shows each record's number
    Number,
}

impl Cat {
    pub async fn run(self, global: &Global) -> Result<()> {
        let format = Format::choose(self.format, global.json || self.frames);
        let mut printer = Printer::new(format, self.frames);
        if let Some(offset) = self.at {
            printer
                .print(
                    &global
                        .cluster
                        .connect()
                        .await?
                        .at_snapshot(self.snapshot.as_deref())
                        .read_at(self.path.as_str(), offset)
                        .await?,
                )
                .map_err(Unwritable)?;
            return printer.flush();
        }
        check_numbers(self.from_number, self.to_number)?;
        let cursor_file = self.cursor.as_deref().map(CursorFile::open).transpose()?;
        let saved = cursor_file.as_ref().and_then(CursorFile::saved).cloned();
        let from = self.from.map(|offset| self.seek.start(offset));
        let to_cursor = self.to_cursor.as_deref().map(CursorFile::read).transpose()?;
        let options = ReadOptions {
            number_order: self.order == Some(Order::Number),
            from: from
                .or(self.from_number.map(Start::Number))
                .or(self.window.start())
                .unwrap_or(Start::Beginning),
            to: to_cursor
                .map(Stop::Cursor)
                .or(self.to.map(|offset| self.seek.stop(offset)))
                .or(self.to_number.map(Stop::Number))
                .or(self.window.stop()),
            frames: self.frames,
            allow_repeats: self.allow_repeats,
            allow_gaps: self.allow_gaps,
            on_gap: crate::records::warn_of_gaps(),
            ..global.cluster.read_options()
        };
        let client = global.cluster.connect().await?.at_snapshot(self.snapshot.as_deref());
        let reader = client.read_files(self.path.as_str(), options.clone(), saved.clone()).await;
        let instead = "go back to --from 0 or an offset that was accepted, keep the place with --cursor FILE, and stop \
                       with --to-cursor FILE. For one record, use --at";
        let mut reader = reader.map_err(|error| advise(error, instead))?;
        if saved.is_none() {
            warn_of_order(&client, &self.path, &options).await;
        }
        if let Some(cursor_file) = cursor_file {
            let was_interrupted = print_and_save(&mut reader, format, cursor_file).await?;
            ensure!(!was_interrupted, INTERRUPTED);
            return Ok(());
        }
        printer.print_all(&mut reader).await
    }
}
