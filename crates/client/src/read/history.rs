//! Noticing that a restored backup has put a file's new records below a reader, or taken records that it had read (S19).
//!
//! Accepting a loss skips many chunks, but the lost history may have gone further, since a concurrent lease uses up
//! chunks that it never fills. It also makes the file's version leap, and that is what a reader looks out for.

use protocol::messages::layout::LayoutTail;
use protocol::messages::recovery::LOST_VERSIONS_MIN;
use protocol::{Offset, Version};

use super::source_file::SourceFile;
use crate::Error;

/// What a reader has seen of the file's history: no lease below `head` is newer than `version`.
#[derive(Clone, Copy)]
pub struct History {
    pub version: Version,
    pub head: Offset,
}

impl SourceFile {
    /// Fails if the file's version has leapt, and a newer lease lies below the reader or could be granted there.
    pub async fn check_history(&self, seen: History, current: Version) -> Result<(), Error> {
        let History { version, head } = seen;
        // The look-up is boxed, since it is rare and would enlarge the future of every scan.
        if current.0.saturating_sub(version.0) >= LOST_VERSIONS_MIN
            && Box::pin(self.has_newer_below(seen)).await?
        {
            return Err(Error::Invalid(format!(
                "the cluster was restored from a backup after the reader had got to offset {head}, and the file's \
                 new records go below that; read it again without the cursor"
            )));
        }
        Ok(())
    }

    async fn has_newer_below(&self, History { version, head }: History) -> Result<bool, Error> {
        let tail = self.locate(self.chunk_size.index_of(head), 1).await?.tail;
        let ends_below = matches!(tail, LayoutTail::End { next } if self.chunk_size.start_of(next) < head);
        Ok(ends_below || self.chunk_before(head).await?.is_some_and(|(_, lease)| lease > version))
    }
}
