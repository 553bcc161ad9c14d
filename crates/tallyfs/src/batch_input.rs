//! A batch of records as the stdin of `consume`'s command.
//!
//! It is a file in memory, and not a pipe. So the command gets the whole batch even if `consume` is killed meanwhile, where a
//! pipe would end in the middle of a record. And the file's position shows how much the command has read.

use std::fs::File;
use std::io::{self, BufWriter, Seek, Write};

use client::Record;
use rustix::fs::{MemfdFlags, memfd_create};

use crate::records::Format;

pub struct BatchInput(File);

impl BatchInput {
    pub fn new(records: &[Record], format: Format) -> io::Result<Self> {
        let mut file =
            BufWriter::with_capacity(256 << 10, File::from(memfd_create("batch", MemfdFlags::CLOEXEC)?));
        let mut json_line = Vec::new();
        records.iter().try_for_each(|record| format.write(record, false, &mut json_line, &mut file))?;
        file.flush()?;
        file.rewind()?;
        Ok(Self(file.into_inner()?))
    }

    pub fn stdin(&self) -> io::Result<File> {
        self.0.try_clone()
    }

    /// A command that stops part of the way has left records undone. One whose position hasn't moved may have opened
    /// `/dev/stdin` afresh, or have no use for the records, as `true` has none.
    pub fn is_partly_read(&self) -> io::Result<bool> {
        Ok((1..self.0.metadata()?.len()).contains(&(&self.0).stream_position()?))
    }
}
