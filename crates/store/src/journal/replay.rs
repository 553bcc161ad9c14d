//! Writing what the journal holds to the replicas' files again.
//!
//! A chunk only ever has one run of bytes, so entries can be replayed in any order, and any number of times.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use protocol::Handle;
use runtime::disk::{self, File, Mode};

use super::format::PAGE_BYTES;
use super::journal_entries;
use crate::health::is_out_of_space;
use crate::layout::{JOURNAL, segment_paths};
use crate::sectors::SECTOR_BYTES;
use crate::store::Shared;

/// The path and contents of each segment's file, read one at a time.
pub(crate) fn read_segments(dir: &Path) -> impl Stream<Item = io::Result<(PathBuf, Bytes)>> + Unpin + use<> {
    let read =
        |path: PathBuf| async move { disk::read(&path).await.transpose().map(|read| Ok((path, read?))) };
    Box::pin(stream::iter(segment_paths(dir)).filter_map(read))
}

impl Shared {
    /// Which parts of which replicas the segments on the disk hold.
    pub(super) async fn journaled_ranges(&self) -> io::Result<BTreeMap<Handle, Vec<Range<u64>>>> {
        let mut journaled = BTreeMap::<Handle, Vec<Range<u64>>>::new();
        let mut segments = read_segments(&self.dir);
        while let Some((_, segment)) = segments.try_next().await? {
            for entry in journal_entries(&segment) {
                let start = u64::from(entry.position);
                journaled.entry(entry.handle).or_default().push(start..start + entry.bytes.len() as u64);
            }
        }
        Ok(journaled)
    }

    /// Leaves the journal empty. It comes before anything looks at a replica that the journal has bytes for.
    pub(super) async fn replay_journal(self: &Arc<Self>) -> io::Result<()> {
        self.set_aside_unreadable_segments().await?;
        self.note_holes().await?;
        let mut segments = read_segments(&self.dir);
        while let Some((path, segment)) = segments.try_next().await? {
            let mut replicas = BTreeMap::<Handle, Vec<(u32, Bytes)>>::new();
            for entry in journal_entries(&segment) {
                replicas
                    .entry(entry.handle)
                    .or_default()
                    .push((entry.position, segment.slice_ref(entry.bytes)));
            }
            let replays = stream::iter(replicas)
                .map(|(handle, entries)| runtime::on_disk_thread(self.clone().replay(handle, entries)));
            let incomplete: Vec<_> =
                replays.buffer_unordered(self.config.concurrent_scans).try_collect().await?;
            let is_whole = incomplete.iter().all(Option::is_none);
            if !is_whole {
                self.note_incomplete(incomplete.into_iter().flatten().collect()).await?;
            }
            if self.is_replay_postponed() {
                // A replica that was just deleted mustn't come back without its end.
                self.sync_directory().await.map_err(io::Error::other)?;
            }
            if is_whole { disk::remove(&path).await? } else { self.keep_segment(&path).await? }
        }
        disk::sync_dir(&self.dir.join(JOURNAL)).await
    }

    pub(super) async fn replay_into(&self, handle: Handle, file: &dyn File) -> io::Result<()> {
        let mut segments = read_segments(&self.dir);
        while let Some((_, segment)) = segments.try_next().await? {
            let entries: Vec<_> = journal_entries(&segment).filter(|entry| entry.handle == handle).collect();
            for entry in entries {
                file.write_at(entry.position.into(), vec![segment.slice_ref(entry.bytes)]).await?;
            }
        }
        Ok(())
    }

    /// Gives back the handle if a bad sector in the replica's file kept some of the bytes out.
    async fn replay(
        self: Arc<Self>,
        handle: Handle,
        entries: Vec<(u32, Bytes)>,
    ) -> io::Result<Option<Handle>> {
        let file = match disk::open(&self.path_of(handle, handle.lease.version), Mode::Update).await {
            // Its name was durable before its first entry was written, so it has since been removed or sealed.
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            other => other?,
        };
        runtime::cover("a start replays the journal");
        let run = last_run(&entries);
        let (start, pieces) =
            (run[0].0 as usize, run.iter().map(|(_, bytes)| bytes.clone()).collect::<Vec<_>>());
        let Err(error) = file.write_at(start as u64, pieces.clone()).await else {
            return file.sync().await.map(|()| None);
        };
        // To write part of a page, the kernel has to read the rest.
        let mut rest = Bytes::from(pieces.concat());
        let end = start + rest.len();
        let pages = start - start % PAGE_BYTES..end.next_multiple_of(PAGE_BYTES);
        if is_out_of_space(&error)
            || self.find_bad_sector(&*file, pages.start as u64, pages.len()).await?.is_none()
        {
            return Err(error);
        }
        runtime::cover("a replay meets a bad sector in a replica");
        while !rest.is_empty() {
            let position = end - rest.len();
            let sector = rest.split_to(rest.len().min(SECTOR_BYTES - position % SECTOR_BYTES));
            let _ = file.write_at(position as u64, vec![sector]).await;
        }
        file.sync().await.map(|()| Some(handle))
    }
}

/// Of one replica's entries in one segment, those that its file may lack. What is missing between two of them was
/// synced in the file itself before the second was written, and that made the earlier ones durable too.
fn last_run(entries: &[(u32, Bytes)]) -> &[(u32, Bytes)] {
    let mut runs = entries.chunk_by(|(position, bytes), (next, _)| position + bytes.len() as u32 == *next);
    runs.next_back().expect("a replica is replayed because it has an entry")
}
