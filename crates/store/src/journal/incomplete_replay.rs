//! A replay that a bad sector keeps from finishing.
//!
//! The disk opens all the same, but the replicas that may lack acknowledged records are first listed as incomplete, on
//! the disk. Their frames are as good as any. The segment is kept, and tried again whenever a seal asks what follows
//! those frames (S10), or a copy asks for their bytes.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use protocol::Handle;
use runtime::disk::{self, Mode};

use super::format::is_cut_short;
use crate::layout::{
    CHUNKS, JOURNAL, QUARANTINE, UNREPLAYED, incomplete_path, parse_replica_name, replica_name, segment_paths,
};
use crate::receive::remove_leftover;
use crate::store::Shared;

impl Shared {
    /// Sets aside each segment that has a bad sector, and leaves its readable start in its place.
    pub(super) async fn set_aside_unreadable_segments(&self) -> io::Result<()> {
        for path in segment_paths(&self.dir) {
            let file = match disk::open(&path, Mode::Read).await {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                file => file?,
            };
            let length = file.length().await? as usize;
            let Some(readable) = self.find_bad_sector(&*file, 0, length).await? else { continue };
            runtime::cover("the journal has a bad sector");
            tracing::error!(path = %path.display(), position = readable.len(), "the journal has a bad sector");
            if is_cut_short(&readable) {
                // Which replicas the rest had bytes for can't be known.
                self.note_incomplete(self.replayable().await?).await?;
            }
            let salvaged = path.with_added_extension("salvaged");
            disk::replace(&salvaged, readable).await?;
            self.keep_segment(&path).await?;
        }
        // Also for an earlier start, that crashed between the two renames.
        for path in segment_paths(&self.dir) {
            match disk::rename(&path.with_added_extension("salvaged"), &path).await {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                renamed => renamed.and(disk::sync_dir(&self.dir.join(JOURNAL)).await)?,
            }
        }
        Ok(())
    }

    pub(super) async fn keep_segment(&self, path: &Path) -> io::Result<()> {
        let dir = self.dir.join(JOURNAL);
        disk::rename(path, &dir.join(format!("{UNREPLAYED}{:08x}", runtime::random() as u32))).await?;
        disk::sync_dir(&dir).await
    }

    pub(super) async fn kept_segments(&self) -> io::Result<Vec<PathBuf>> {
        let dir = self.dir.join(JOURNAL);
        let entries = disk::list(&dir).await?;
        Ok(entries.iter().filter(|it| it.name.starts_with(UNREPLAYED)).map(|it| dir.join(&it.name)).collect())
    }

    pub(super) async fn note_incomplete(&self, mut handles: BTreeSet<Handle>) -> io::Result<()> {
        handles.extend(self.listed_incomplete().await?);
        self.save_incomplete(&handles).await
    }

    /// Stops waiting for the kept segments on behalf of a replica that an operator has given up on.
    pub async fn unlist_incomplete(&self, handle: Handle) -> io::Result<()> {
        let _only_writer = self.journal.last_retry.lock().await;
        let mut handles = self.listed_incomplete().await?;
        if handles.remove(&handle) { self.save_incomplete(&handles).await } else { Ok(()) }
    }

    async fn save_incomplete(&self, handles: &BTreeSet<Handle>) -> io::Result<()> {
        let lines = handles.iter().map(|handle| replica_name(*handle, handle.lease.version) + "\n");
        disk::replace(&incomplete_path(&self.dir), lines.collect::<String>().into()).await
    }

    /// Marks the listed replicas in the table, and drops the list and the kept segments once all of them are sealed or gone.
    pub async fn mark_incomplete(&self) -> io::Result<()> {
        let listed = self.listed_incomplete().await?;
        let marked = listed.iter().filter(|handle| self.table.lock().mark_incomplete(**handle)).count();
        if marked > 0 {
            return Ok(());
        }
        if !listed.is_empty() {
            remove_leftover(&incomplete_path(&self.dir)).await;
        }
        for path in self.kept_segments().await? {
            // No sweep takes a file of this name. It may hold the last copy of records that an operator gave up on.
            let name = format!("lost_journal_{:08x}", runtime::random() as u32);
            if disk::rename(&path, &self.dir.join(QUARANTINE).join(name)).await.is_ok() {
                self.sync_quarantine().await?;
            }
        }
        Ok(())
    }

    /// A list that is damaged itself might have named any replica.
    async fn listed_incomplete(&self) -> io::Result<BTreeSet<Handle>> {
        let listed = match disk::read(&incomplete_path(&self.dir)).await {
            Ok(list) => {
                let list = String::from_utf8_lossy(&list.unwrap_or_default()).into_owned();
                list.lines().map(|name| Some(parse_replica_name(name)?.0)).collect()
            }
            Err(_) => {
                self.check_identity().await?;
                None
            }
        };
        match listed {
            Some(listed) => Ok(listed),
            None => self.replayable().await,
        }
    }

    /// The replicas that a replay can write to: those still at their lease's version.
    async fn replayable(&self) -> io::Result<BTreeSet<Handle>> {
        let entries = disk::list(&self.dir.join(CHUNKS)).await?;
        let replicas = entries.iter().filter_map(|entry| parse_replica_name(&entry.name));
        Ok(replicas
            .filter(|(handle, version)| *version == handle.lease.version)
            .map(|(handle, _)| handle)
            .collect())
    }
}
