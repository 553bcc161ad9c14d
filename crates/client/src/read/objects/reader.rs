//! Reading a range of an object's bytes.

use std::ops::Range;

use protocol::level::Added;
use protocol::messages::places::Target;

use super::chunks::opened;
use super::{Object, dead_bytes, wrong_size};
use crate::{Error, Reader, Record, Split};

const PIECE_BYTES: usize = 256 << 10;

/// Gives a range of an object's bytes, in pieces.
pub struct ObjectReader {
    object: Object,
    reader: Reader,
    /// Where in the object the next record begins.
    at: u64,
    wanted: Range<u64>,
    is_json: fn(&[u8]) -> bool,
}

impl Object {
    /// A record's value is followed by a space for each byte of its key and headers, and any newline in it becomes a space.
    /// Neither changes JSON, but they would change other text, so such a record fails the read unless it `is_json`.
    pub async fn read(self, wanted: Range<u64>, is_json: fn(&[u8]) -> bool) -> Result<ObjectReader, Error> {
        let ((extent, _), source, start) = (self.chunk.stored()?, &self.chunk.source, self.chunk.start());
        let (mut position, mut at) = (0, 0);
        if wanted.start > 0 {
            // A holder counts duplicates too. They mostly open a chunk, and a read from among them begins at its start.
            let target = Target::RenderedByte(Added, wanted.start + dead_bytes(&self.dead));
            let found = source.client.find_frame(&extent.replicas, extent.to, target).await?;
            if self.dead.end.is_none_or(|end| end <= start + found.position.into()) {
                position = found.position;
                at = found
                    .rendered_bytes
                    .checked_sub(dead_bytes(&self.dead))
                    .ok_or_else(|| wrong_size(&self.chunk))?;
            }
        }
        let opened = opened(source.cluster, source.file, source.chunk_size, self.chunk.amended);
        let split =
            Split::of_frames(opened, start + position.into()..start + extent.to.into(), self.chunk.origin);
        let reader = source.client.read_split(&split).await?;
        Ok(ObjectReader { object: self, reader, at, wanted, is_json })
    }
}

impl ObjectReader {
    /// `None` follows the last piece.
    pub async fn next(&mut self) -> Result<Option<Vec<u8>>, Error> {
        if self.wanted.is_empty() {
            return Ok(None);
        }
        let mut piece = Vec::with_capacity(PIECE_BYTES + PIECE_BYTES / 8);
        while piece.len() < PIECE_BYTES && self.at < self.wanted.end {
            let record = match self.reader.next_ready() {
                Some(record) => record,
                None if !piece.is_empty() => break,
                None => self.reader.next().await?.ok_or_else(|| wrong_size(&self.object.chunk))?,
            };
            let end = self.at + record.appended_bytes() as u64 + 1;
            if end > self.wanted.start {
                self.render(&record, &mut piece)?;
                piece.drain(..self.wanted.start.saturating_sub(self.at) as usize);
            }
            self.at = end;
        }
        piece.truncate(piece.len() - self.at.saturating_sub(self.wanted.end) as usize);
        self.wanted.start += piece.len() as u64;
        // A client takes a reply with all its bytes for whole, so the last of them wait for this check.
        if self.at > self.object.bytes
            || (self.at == self.object.bytes && self.reader.next().await?.is_some())
        {
            return Err(wrong_size(&self.object.chunk));
        }
        Ok(Some(piece))
    }

    fn render(&self, record: &Record, out: &mut Vec<u8>) -> Result<(), Error> {
        let (start, padding) = (out.len(), record.appended_bytes() - record.data.len());
        out.extend_from_slice(&record.data);
        if padding > 0 || memchr::memchr(b'\n', &record.data).is_some() {
            if !record.data.is_empty() && !(self.is_json)(&record.data) {
                return Err(Error::Invalid(format!(
                    "the record at offset {} has a key, a header or a newline, and isn't JSON, so it can't be a line of an \
                     object; read the file with `tallyfs cat --format json`",
                    record.offset
                )));
            }
            out[start..].iter_mut().filter(|byte| **byte == b'\n').for_each(|byte| *byte = b' ');
            out.resize(out.len() + padding, b' ');
        }
        out.push(b'\n');
        Ok(())
    }
}
