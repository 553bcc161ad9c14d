//! A file that holds a reader's cursor, which never passes what the consumer of stdout has read.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use client::{Cursor, FilesCursor};

use crate::records::Printer;
use crate::stdout::Stdout;

pub struct CursorFile {
    path: PathBuf,
    pub stdout: Stdout,
    /// Cursors yet to be saved, oldest first, each with the length of the output that comes before it.
    checkpoints: VecDeque<(u64, FilesCursor)>,
    saved: Option<FilesCursor>,
}

impl CursorFile {
    pub fn open(path: &Path) -> Result<Self> {
        let saved = Self::load(path)?;
        let stdout = Stdout::new()?;
        anyhow::ensure!(
            stdout.can_count_unread(),
            "--cursor can't tell what has been read from a terminal or a datagram socket, so it could skip records; \
             send the output to a pipe or a file. To watch it, add `| cat`"
        );
        Ok(Self { path: std::path::absolute(path)?, stdout, checkpoints: VecDeque::new(), saved })
    }

    /// A file that holds anything but a cursor is an error, so it is never overwritten.
    fn load(path: &Path) -> Result<Option<FilesCursor>> {
        let load = || match std::fs::read_to_string(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Ok(text) if text.trim().is_empty() => anyhow::bail!("it is empty; remove it to start afresh"),
            text => anyhow::Ok(Some(text?.trim().parse()?)),
        };
        load().with_context(|| format!("can't resume from {}", path.display()))
    }

    /// The cursor of a single file, in a file that must exist.
    pub fn read(path: &Path) -> Result<Cursor> {
        let name = path.display();
        let cursor = Self::load(path)?.with_context(|| format!("there is no cursor file {name}"))?;
        cursor
            .of_one_file()
            .cloned()
            .with_context(|| format!("{name} is the cursor of a directory or a pattern, not of one file"))
    }

    pub fn saved(&self) -> Option<&FilesCursor> {
        self.saved.as_ref()
    }

    /// Notes that `cursor` may be saved once the first `printed_bytes` of the output have been read.
    pub fn checkpoint(&mut self, printed_bytes: u64, cursor: FilesCursor) {
        self.checkpoints.pop_back_if(|(bytes, _)| *bytes == printed_bytes);
        self.checkpoints.push_back((printed_bytes, cursor));
    }

    pub fn has_unsaved_checkpoints(&self) -> bool {
        !self.checkpoints.is_empty()
    }

    /// Saves the newest checkpoint that the consumer has read up to.
    pub fn save(&mut self, printer: &Printer) -> Result<()> {
        let unread_bytes = self.stdout.unread_bytes_max(printer.has_failed())?;
        let read_bytes = printer.written_bytes().saturating_sub(unread_bytes);
        let count = self.checkpoints.partition_point(|(bytes, _)| *bytes <= read_bytes);
        let newest = self.checkpoints.drain(..count).next_back().map(|(_, cursor)| cursor);
        if let Some(cursor) = newest.filter(|cursor| self.saved() != Some(cursor)) {
            self.write(&cursor)
                .with_context(|| format!("can't save the cursor in {}", self.path.display()))?;
            self.saved = Some(cursor);
        }
        Ok(())
    }

    fn write(&self, cursor: &FilesCursor) -> io::Result<()> {
        // Otherwise a power cut could keep the cursor, and lose the records before it.
        self.stdout.sync()?;
        let mut draft = tempfile::NamedTempFile::new_in(self.path.parent().unwrap_or(&self.path))?;
        writeln!(draft, "{cursor}")?;
        draft.as_file().sync_data()?;
        draft.persist(&self.path)?;
        Ok(())
    }
}
