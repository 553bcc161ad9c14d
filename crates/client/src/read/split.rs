//! Dividing a file among the workers of a batch job.

use protocol::messages::namespace::Opened;
use protocol::{Addr, ChunkSize, FileId, Offset};
use serde::{Deserialize, Serialize};

use super::locate::Locator;
use super::plan::ReadPlan;
use super::visibility::ReadMode;
use super::{Cursor, ReadOptions, Reader, Start};
use crate::{Client, Error};

/// A range of a file, for one worker of a batch job. Between them, a file's splits give each of its records once, or
/// one of them fails (S16).
///
/// [`Client::splits`] makes them, and [`Client::read_split`] reads one. They can be serialized and sent to other
/// processes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    /// The file that it is part of.
    pub file: FileId,
    /// The cluster's chunk size.
    pub chunk_size: ChunkSize,
    /// Where the range starts, which is always the start of a chunk.
    pub from: Offset,
    /// Where the range ends. A record at this offset is not in it.
    pub to: Offset,
    /// Where the first of the file's splits starts.
    pub origin: Offset,
    /// About how many bytes are stored in it.
    pub bytes: u64,
    /// The servers that held its first chunk, for a scheduler that cares about locality.
    pub servers: Vec<Addr>,
}

impl Client {
    /// Divides all that has been acknowledged into runs of whole chunks, of about `target_bytes` each.
    ///
    /// A record in a provisional chunk (S13) might be delivered by one split, truncated, and then not found by the
    /// next split's look-back. So this waits [`Config::finalize_timeout`](crate::Config::finalize_timeout) for such a
    /// chunk to be finalized, and otherwise makes one split of it and all that follows.
    pub async fn splits(&self, path: &str, target_bytes: u64) -> Result<Vec<Split>, Error> {
        let opened @ Opened { file, chunk_size } = self.open(path, false).await?;
        let mut locator = Locator::new(self.source(opened, self.config().timeout), ReadMode::Snapshot);
        let (mut splits, mut at) = (Vec::<Split>::new(), Offset(0));
        let (finalize_deadline, mut is_unfinalized) =
            (runtime::now() + self.config().finalize_timeout, false);
        loop {
            let plan = match locator.next(at, Offset(u64::MAX)).await {
                Ok(plan) if runtime::now() < finalize_deadline && goes_past_provisional_chunk(&plan) => {
                    runtime::sleep(self.config().stall_timeout).await;
                    locator = Locator::new(locator.source, ReadMode::Snapshot);
                    continue;
                }
                Ok(plan) => plan,
                Err(Error::Trimmed { start }) => {
                    (splits, at) = (Vec::new(), start);
                    continue;
                }
                Err(error) => {
                    locator.handle_failure(error).await?;
                    continue;
                }
            };
            locator.handle_progress();
            for extent in &plan.extents {
                let (from, bytes) = (extent.start(), u64::from(extent.to - extent.from));
                let origin = splits.first().map_or(from, |first| first.from);
                match splits.last_mut() {
                    Some(last)
                        if is_unfinalized || extent.from > 0 || last.bytes + bytes / 2 <= target_bytes =>
                    {
                        (last.to, last.bytes) = (from + bytes, last.bytes + bytes);
                    }
                    _ => {
                        let servers =
                            extent.replicas.holders.iter().map(|holder| holder.addr.clone()).collect();
                        splits.push(Split {
                            file,
                            chunk_size,
                            from,
                            to: from + bytes,
                            origin,
                            bytes,
                            servers,
                        });
                    }
                }
                is_unfinalized |= extent.is_provisional;
            }
            if plan.is_last {
                return Ok(splits);
            }
            at = plan.end;
        }
    }

    /// Opens a reader for the records of one split. It leaves out duplicates of records that earlier splits deliver.
    pub async fn read_split(&self, split: &Split) -> Result<Reader, Error> {
        let options = ReadOptions { from: Start::Seek(split.from), ..ReadOptions::default() };
        let source =
            self.source(Opened { file: split.file, chunk_size: split.chunk_size }, options.give_up_after);
        let is_boundary = source.chunk_start(split.from) == split.from;
        let cursor =
            Cursor { origin: Some(split.origin), ..Cursor::new(split.file, split.from, is_boundary) };
        Ok(Reader::new(&source, cursor, Some(split.to), &options, ReadMode::OtherSplits, Default::default()))
    }
}

fn goes_past_provisional_chunk(plan: &ReadPlan) -> bool {
    plan.extents.iter().rev().skip(usize::from(plan.is_last)).any(|extent| extent.is_provisional)
}
