//! Remembering that a replay wrote past the end of a file that had been cut short.
//!
//! The file's length then hides the hole from audits. So a marker file is made before the replay, and every start
//! verifies the replica until it is sound or gone.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use runtime::disk::{self, Mode};

use crate::StoreError;
use crate::layout::{HOLE, JOURNAL, parse_replica_name, replica_name};
use crate::receive::remove_leftover;
use crate::store::Shared;

impl Shared {
    pub(super) async fn note_holes(&self) -> io::Result<()> {
        for (handle, ranges) in self.journaled_ranges().await? {
            let length = match disk::open(&self.path_of(handle, handle.lease.version), Mode::Read).await {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                file => file?.length().await?,
            };
            if leaves_hole(length, ranges) {
                runtime::cover("a replay leaves a hole in a replica");
                let (dir, name) = (self.dir.join(JOURNAL), replica_name(handle, handle.lease.version));
                disk::open(&dir.join(format!("{HOLE}{name}")), Mode::Create).await?;
                disk::sync_dir(&dir).await?;
            }
        }
        Ok(())
    }

    /// Lists as damaged the replicas that still have their holes, and removes the markers of the others.
    pub async fn verify_holes(self: &Arc<Self>) -> io::Result<()> {
        let dir = self.dir.join(JOURNAL);
        for entry in disk::list(&dir).await? {
            if let Some((handle, _)) = entry.name.strip_prefix(HOLE).and_then(parse_replica_name)
                && let Ok(_) | Err(StoreError::NoReplica) = self.clone().verify(handle).await
            {
                remove_leftover(&dir.join(&entry.name)).await;
            }
        }
        Ok(())
    }
}

fn leaves_hole(file_length: u64, mut written: Vec<Range<u64>>) -> bool {
    written.sort_unstable_by_key(|range| range.start);
    let extend = |end: u64, range: Range<u64>| (range.start <= end).then(|| end.max(range.end));
    written.into_iter().try_fold(file_length, extend).is_none()
}
