//! A file as objects of lines, whose sizes are known without reading them, for the S3 port.
//!
//! An object is a prefix of one chunk. A record takes a byte more in it than was appended, so a chunk's size follows from its
//! digest, less the duplicates that its verdict names. Nothing that a reader may see can be cut, so an object never changes.

mod chunks;
mod reader;

use std::time::SystemTime;

use protocol::frame::{HEADER_BYTES, rendered_bytes};
use protocol::level::Added;
use protocol::messages::places::Target;
use protocol::messages::verdicts::AwaitVerdict;
use protocol::verdict::{DeadTotals, VerdictRun};
use protocol::{ChunkIndex, Fingerprint, Offset};

use self::chunks::Contents;
pub use self::chunks::{ChunkPages, ListedChunk, ListingEnd};
pub use self::reader::ObjectReader;
use super::plan::Extent;
use crate::Error;

/// All of a chunk that could be read when it was measured.
pub struct Object {
    chunk: ListedChunk,
    /// It is 0 if the chunk has only duplicates, or [is lost](Self::check).
    pub bytes: u64,
    /// When the cluster took its first record.
    pub time: SystemTime,
    dead: DeadTotals,
}

impl ListedChunk {
    /// The leader judges a chunk when it is first asked, which has a holder scan it. `None` if it has been trimmed meanwhile.
    pub async fn measure(self) -> Result<Option<Object>, Error> {
        let lost =
            |chunk| Object { chunk, bytes: 0, time: runtime::wall_time(), dead: DeadTotals::default() };
        match self.clone().measure_stored().await {
            Ok(object) => Ok(Some(object)),
            Err(error @ (Error::Lost { .. } | Error::Damaged { .. })) => {
                Ok(Some(lost(Self { contents: Contents::Lost(error), ..self })))
            }
            // A holder that has deleted a trimmed chunk can only say that it lacks it.
            Err(_) if self.start() < self.source.locate(self.index, 1).await?.start => Ok(None),
            Err(error) => Err(error),
        }
    }

    async fn measure_stored(mut self) -> Result<Object, Error> {
        let (extent, recorded_bytes) = self.stored()?;
        let client = &self.source.client;
        let first = client.find_frame(&extent.replicas, HEADER_BYTES as u32, Target::Ordinal(0));
        let (dead, first) = tokio::try_join!(self.dead_totals(&extent), first)?;
        // The leader may have judged up to a later commit mark, and a run of duplicates can't be divided.
        let to = extent.to.max(dead.end.map_or(0, |end| (end.0 - self.start().0) as u32));
        let all_bytes = match recorded_bytes {
            Some(bytes) => bytes,
            None => {
                *client
                    .find_frame(&extent.replicas, to, Target::RenderedByte(Added, u64::MAX))
                    .await?
                    .rendered_bytes
            }
        };
        self.contents = Contents::Stored { extent: Extent { to, ..extent }, recorded_bytes };
        let time = first.stamp.map_or(SystemTime::UNIX_EPOCH, Into::into);
        let bytes = all_bytes.checked_sub(dead_bytes(&dead)).ok_or_else(|| wrong_size(&self))?;
        Ok(Object { chunk: self, bytes, time, dead })
    }

    async fn dead_totals(&self, extent: &Extent) -> Result<DeadTotals, Error> {
        let (source, began) = (&self.source, runtime::now());
        let mut unjudged = self.start()..self.start() + extent.to.into();
        let mut runs: Vec<VerdictRun> = Vec::new();
        while !unjudged.is_empty() {
            match source
                .call(&AwaitVerdict { added: Added, file: source.file, offset: unjudged.start })
                .await?
            {
                Some(verdict) => {
                    runs.extend(verdict.runs.into_iter().filter(|run| unjudged.contains(&run.offsets.start)));
                    unjudged.start = verdict.offsets.end;
                }
                None if began.elapsed() < source.give_up_after => {}
                None => return Err(Error::Unfinalized { offset: unjudged.start }),
            }
        }
        Ok(runs.iter().collect())
    }

    fn start(&self) -> Offset {
        self.source.chunk_size.start_of(self.index)
    }
}

impl Object {
    /// Its chunk's place in the file.
    pub fn index(&self) -> ChunkIndex {
        self.chunk.index
    }

    /// Stands for the contents of its first `bytes`. A restored cluster can give a chunk's index to other records, but never its handle.
    pub fn fingerprint(&self, bytes: u64) -> Fingerprint {
        let handle =
            self.chunk.stored().map(|(extent, _)| extent.replicas.handle.to_string()).unwrap_or_default();
        Fingerprint::of(format!("{} {handle} {bytes}", self.chunk.source.cluster).as_bytes())
    }

    /// Fails if its records are lost.
    pub fn check(&self) -> Result<(), Error> {
        self.chunk.stored().map(drop)
    }
}

fn dead_bytes(dead: &DeadTotals) -> u64 {
    rendered_bytes(dead.records, dead.appended_bytes)
}

fn wrong_size(chunk: &ListedChunk) -> Error {
    Error::Invalid(format!(
        "the records of chunk {} don't add up to the object's size; list it again, or read the file with `tallyfs cat`",
        chunk.index
    ))
}
