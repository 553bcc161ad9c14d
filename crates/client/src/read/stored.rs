//! Reading by number without unpacking, for the Kafka port.

use std::ops::Range;

use bytes::Bytes;
use protocol::frame::Pack;
use protocol::{RecordNumber, Version};

use super::Reader;
use crate::{Client, Error, FileNumbers, Opened};

/// A frame as it is stored, with its checksum verified.
#[derive(Clone, Debug)]
pub struct StoredFrame {
    /// The number of the first wanted record.
    pub number: RecordNumber,
    /// Which of the stored records are wanted.
    pub wanted: Range<u32>,
    /// `None` if the payload is one record.
    pub pack: Option<Pack>,
    /// When the cluster took it, in microseconds since 1970, or zero if that isn't known.
    pub stamp_us: u64,
    /// The whole payload.
    pub payload: Bytes,
}

impl Reader {
    /// Waits for the next frames of a read in the order of numbers. There are none if it has only passed duplicates or a
    /// leap, which [`next_number`](Self::next_number) then shows. `None` is the end. Cancelling this loses nothing.
    #[doc(hidden)]
    pub async fn next_frames(&mut self) -> Result<Option<Vec<StoredFrame>>, Error> {
        if self.ready.front().is_none() && !self.take_batch().await? {
            return Ok(None);
        }
        Ok(Some(std::iter::from_fn(|| self.next_ready_frame()).collect()))
    }

    /// None of the last frames is from a lease after this one.
    #[doc(hidden)]
    pub fn newest_lease(&self) -> Option<Version> {
        self.newest_lease
    }

    fn next_ready_frame(&mut self) -> Option<StoredFrame> {
        let frame = self.take_frame()?;
        let skipped = frame.place().index_in_pack;
        Some(StoredFrame {
            number: frame.number.expect("the read is numbered"),
            wanted: skipped..skipped + frame.len(),
            pack: frame.stored_pack(),
            stamp_us: frame.header.stamp_us,
            payload: frame.payload,
        })
    }
}

impl Client {
    /// The bounds of a file's numbers as the catalog has them, which may be a heartbeat behind.
    #[doc(hidden)]
    pub async fn catalog_numbers_of(&self, opened: Opened) -> Result<FileNumbers, Error> {
        self.source(opened, self.config().timeout).file_numbers().await
    }

    /// A number above those of all the records that have been acknowledged, and not above that of any later one.
    #[doc(hidden)]
    pub async fn end_number_of(&self, opened: Opened) -> Result<RecordNumber, Error> {
        self.source(opened, self.config().timeout).end_number().await
    }
}
