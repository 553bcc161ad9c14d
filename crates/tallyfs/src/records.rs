//! Records on their way to stdout.

use std::io::{self, BufWriter, Write};

use anyhow::Result;
use client::{Error, FilesReader, Record};
use futures::FutureExt;
use rustix::io::Errno;

use crate::output::{Unwritable, say};
use crate::stdout::Stdout;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    /// A record a line
    Lines,
    /// Bytes, with nothing between them
    Raw,
    /// An object a line, with the record as base64 in "data"
    Json,
}

impl Format {
    pub fn choose(asked: Option<Self>, json: bool) -> Self {
        asked.unwrap_or(if json { Self::Json } else { Self::Lines })
    }

    /// `path` is that of the record's file among several, and `json_line` is scratch space.
    pub fn write(
        self,
        record: &Record,
        path: Option<&str>,
        kinds: bool,
        json_line: &mut Vec<u8>,
        out: &mut impl Write,
    ) -> io::Result<()> {
        let Record { offset, data, kind, .. } = record;
        let kind = kinds.then_some(kind.name());
        match self {
            Self::Raw => out.write_all(data),
            Self::Lines => {
                kind.map_or(Ok(()), |kind| write!(out, "{offset}\t{kind}\t"))?;
                out.write_all(data)?;
                out.write_all(b"\n")
            }
            Self::Json => {
                json_line.clear();
                record.write_json_in(path, kinds, json_line);
                out.write_all(json_line)
            }
        }
    }
}

/// Stdout without the standard library's line buffer, which would make the count run ahead of the kernel.
struct CountingStdout {
    written_bytes: u64,
    has_failed: bool,
}

impl Write for CountingStdout {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let count = rustix::io::write(io::stdout(), bytes)
            .inspect_err(|error| self.has_failed |= *error != Errno::INTR)?;
        self.written_bytes += count as u64;
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub struct Printer {
    stdout: BufWriter<CountingStdout>,
    format: Format,
    /// Say of each frame what kind it is.
    kinds: bool,
    json_line: Vec<u8>,
}

impl Printer {
    pub fn new(format: Format, kinds: bool) -> Self {
        Self::with_buffer(256 << 10, format, kinds)
    }

    pub fn with_buffer(bytes: usize, format: Format, kinds: bool) -> Self {
        let stdout = CountingStdout { written_bytes: 0, has_failed: false };
        Self { stdout: BufWriter::with_capacity(bytes, stdout), format, kinds, json_line: Vec::new() }
    }

    /// Prints until the reader ends, or the consumer leaves.
    pub async fn print_all(&mut self, reader: &mut FilesReader) -> Result<()> {
        let stdout = Stdout::new()?;
        let printing = async {
            while self.print_next(reader).await? {}
            self.flush()?;
            Ok(reader.check_nothing_skipped()?)
        };
        tokio::select! {
            biased;
            printed = printing => printed,
            () = stdout.until_consumer_is_lost() => Ok(stdout.check_consumer_chose_to_leave().map_err(Unwritable)?),
        }
    }

    /// Prints the reader's next record, or says that there is none. Nothing is held back while it waits.
    ///
    /// If this is cancelled, the reader hasn't moved.
    pub async fn print_next(&mut self, reader: &mut FilesReader) -> Result<bool> {
        if let Some(record) = &reader.next_ready() {
            self.print_in(reader.path(), record).map_err(Unwritable)?;
            return Ok(true);
        }
        let next = match reader.next().now_or_never() {
            Some(next) => next,
            None => {
                self.flush()?;
                reader.next().await
            }
        };
        if let Err(skipped) = &next
            && matches!(skipped.cause(), Error::Undecodable { .. })
        {
            self.flush()?;
            say!("warning: {skipped}");
            return Ok(true);
        }
        let Some(record) = next? else { return Ok(false) };
        self.print_in(reader.path(), &record).map_err(Unwritable)?;
        Ok(true)
    }

    pub fn flush(&mut self) -> Result<()> {
        Ok(self.stdout.flush().map_err(Unwritable)?)
    }

    /// How much has been printed, including what is still buffered.
    pub fn printed_bytes(&self) -> u64 {
        self.written_bytes() + self.stdout.buffer().len() as u64
    }

    /// How much the kernel has taken.
    pub fn written_bytes(&self) -> u64 {
        self.stdout.get_ref().written_bytes
    }

    pub fn has_failed(&self) -> bool {
        self.stdout.get_ref().has_failed
    }

    pub fn print(&mut self, record: &Record) -> io::Result<()> {
        self.print_in(None, record)
    }

    fn print_in(&mut self, path: Option<&str>, record: &Record) -> io::Result<()> {
        self.format.write(record, path, self.kinds, &mut self.json_line, &mut self.stdout)
    }
}

/// Names on standard error each range that `--allow-gaps` passes.
pub fn warn_of_gaps() -> client::OnGap {
    client::OnGap::new(|gap| say!("warning: {gap}"))
}
