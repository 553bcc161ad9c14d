use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use client::{Cursor, ReadOptions, Reader, Start};
use futures::FutureExt;
use protocol::{FilePath, Offset};

use crate::records::{Format, Printer};
use crate::{Global, signals, units};

const SAVE_INTERVAL: Duration = Duration::from_millis(100);
/// How long a stop waits for a stdout that nobody is reading.
const STOP_TIME: Duration = Duration::from_secs(2);
/// The place can't be saved until what is buffered has been written, so a slow consumer needs that to be little.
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
    /// The place is saved after the records are printed, so none is ever missed. After Ctrl-C or SIGTERM none is
    /// repeated either, unless a failover stored it twice and its first copy is gone.
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// [default: lines]
    #[arg(long)]
    format: Option<Format>,
}

impl Tail {
    pub async fn run(self, global: &Global) -> Result<()> {
        let saved = self.cursor.as_deref().map(load).transpose()?.flatten();
        let from =
            saved.map(Start::Cursor).or(self.from.map(Start::Offset)).unwrap_or(Start::Last(self.records));
        let options = ReadOptions { from, follow: self.follow, ..global.cluster.read_options() };
        let mut reader = global.cluster.connect().await?.reader(self.path.as_str(), options).await?;
        let format = Format::choose(self.format, global.json);
        if let Some(path) = &self.cursor {
            let mut printer = Printer::with_buffer(UNSAVED_BYTES, format, false);
            return print_and_save(&mut reader, &mut printer, path).await;
        }
        let mut printer = Printer::new(format, false);
        while printer.print_next(&mut reader).await? {}
        printer.flush()
    }
}

async fn print_and_save(reader: &mut Reader, printer: &mut Printer, path: &Path) -> Result<()> {
    let stop = signals::stop_requested()?.shared();
    tokio::spawn(stop.clone().then(|()| runtime::sleep(STOP_TIME)).map(|()| {
        eprintln!("tallyfs: nobody is reading the output, so the last records will be repeated on resuming");
        std::process::exit(1)
    }));
    let (mut saved, mut more) = (String::new(), Ok(true));
    loop {
        printer.flush()?;
        let cursor = reader.cursor().to_string();
        if cursor != saved {
            save(path, &cursor).with_context(|| format!("can't save the cursor in {}", path.display()))?;
            saved = cursor;
        }
        if !more? || stop.peek().is_some() {
            return Ok(());
        }
        more = print_for_a_while(reader, printer).await;
    }
}

/// Says whether there may be more.
async fn print_for_a_while(reader: &mut Reader, printer: &mut Printer) -> Result<bool> {
    let deadline = runtime::now() + SAVE_INTERVAL;
    while runtime::now() < deadline {
        if !runtime::timeout_at(deadline, printer.print_next(reader)).await.unwrap_or(Ok(true))? {
            return Ok(false);
        }
    }
    Ok(true)
}

fn load(path: &Path) -> Result<Option<Cursor>> {
    let load = || match std::fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Ok(text) if text.trim().is_empty() => anyhow::bail!("it is empty; remove it to start afresh"),
        text => anyhow::Ok(Some(text?.trim().parse()?)),
    };
    load().with_context(|| format!("can't resume from {}", path.display()))
}

fn save(path: &Path, cursor: &str) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let mut draft = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(&path))?;
    writeln!(draft, "{cursor}")?;
    draft.as_file().sync_data()?;
    draft.persist(path)?;
    Ok(())
}
