//! Dividing a file among the workers of a batch job.

use protocol::messages::namespace::Opened;
use protocol::{Addr, ChunkSize, FileId, Offset};
use serde::{Deserialize, Serialize};

use super::scope::Purpose;
use super::survey::Survey;
use super::{Cursor, ReadOptions, Reader, Start};
use crate::{Client, Error};

/// A range of a file. Between them, a file's splits give each of its records once (S16).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    pub file: FileId,
    pub chunk_size: ChunkSize,
    /// Always the start of a chunk.
    pub from: Offset,
    pub to: Offset,
    /// About how much is stored in it.
    pub bytes: u64,
    /// Those that held its first chunk, for a scheduler that cares about locality.
    pub servers: Vec<Addr>,
}

impl Client {
    /// Divides all that has been acknowledged into runs of whole chunks, of about `target_bytes` each.
    pub async fn splits(&self, path: &str, target_bytes: u64) -> Result<Vec<Split>, Error> {
        let opened @ Opened { file, chunk_size } = self.open(path, false).await?;
        let mut survey = Survey::new(self.source(opened, self.tuning().patience), Purpose::Snapshot);
        let (mut splits, mut at) = (Vec::<Split>::new(), Offset(0));
        loop {
            let stretch = match survey.next(at, Offset(u64::MAX)).await {
                Ok(stretch) => stretch,
                Err(Error::Trimmed { start }) => {
                    (splits, at) = (Vec::new(), start);
                    continue;
                }
                Err(error) => {
                    survey.handle_failure(error).await?;
                    continue;
                }
            };
            survey.handle_progress();
            for extent in &stretch.extents {
                let (from, bytes) = (extent.start(), u64::from(extent.to - extent.from));
                match splits.last_mut() {
                    Some(last) if extent.from > 0 || last.bytes + bytes / 2 <= target_bytes => {
                        (last.to, last.bytes) = (from + bytes, last.bytes + bytes);
                    }
                    _ => {
                        let servers =
                            extent.replicas.holders.iter().map(|holder| holder.addr.clone()).collect();
                        splits.push(Split { file, chunk_size, from, to: from + bytes, bytes, servers });
                    }
                }
            }
            if stretch.is_last {
                return Ok(splits);
            }
            at = stretch.end;
        }
    }

    pub async fn read_split(&self, split: &Split) -> Result<Reader, Error> {
        let options =
            ReadOptions { from: Start::Offset(split.from), to: Some(split.to), ..ReadOptions::default() };
        let source =
            self.source(Opened { file: split.file, chunk_size: split.chunk_size }, options.give_up_after);
        let is_boundary = source.chunk_start(split.from) == split.from;
        Ok(Reader::new(&source, Cursor::new(split.file, split.from, is_boundary), &options))
    }
}
