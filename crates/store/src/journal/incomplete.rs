//! A replay that a bad sector keeps from being whole.
//!
//! The disk opens all the same, but the replicas that may lack acknowledged records are first listed as incomplete, on
//! the disk. Their frames are as good as any. Where they end proves nothing, and a seal is told so (S10).

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;

use protocol::Handle;
use runtime::disk::{self, Mode};

use super::format::is_cut_short;
use crate::layout::{
    CHUNKS, INCOMPLETE, JOURNAL, QUARANTINE, parse_replica_name, replica_name, segment_paths,
};
use crate::receive::discard;
use crate::store::Shared;

impl Shared {
    /// Moves each segment that has a bad sector to quarantine, and leaves its readable start in its place.
    pub(super) async fn set_aside_unreadable_segments(&self) -> io::Result<()> {
        for path in segment_paths(&self.dir) {
            let file = match disk::open(&path, Mode::Read).await {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                file => file?,
            };
            let length = file.length().await? as usize;
            let Some(readable) = self.find_bad_sector(&*file, 0, length).await? else { continue };
            runtime::probe("the journal has a bad sector");
            tracing::error!(path = %path.display(), position = readable.len(), "the journal has a bad sector");
            if is_cut_short(&readable) {
                // Which replicas the rest had bytes for can't be known.
                self.note_incomplete(self.replayable().await?).await?;
            }
            let salvaged = path.with_added_extension("salvaged");
            disk::replace(&salvaged, readable).await?;
            // No sweep takes a file of this name. It may hold the last copy of acknowledged records.
            let kept =
                self.dir.join(QUARANTINE).join(format!("lost_journal_{:08x}", runtime::random() as u32));
            disk::rename(&path, &kept).await?;
            self.sync_quarantine().await?;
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

    pub(super) async fn note_incomplete(&self, mut handles: BTreeSet<Handle>) -> io::Result<()> {
        handles.extend(self.listed_incomplete().await?);
        let lines = handles.iter().map(|handle| replica_name(*handle, handle.lease.version) + "\n");
        disk::replace(&self.incomplete_path(), lines.collect::<String>().into()).await
    }

    /// Marks the listed replicas in the table, and drops the list once all of them are sealed or gone.
    pub async fn mark_incomplete(&self) -> io::Result<()> {
        let listed = self.listed_incomplete().await?;
        let marked = listed.iter().filter(|handle| self.table.lock().mark_incomplete(**handle)).count();
        if marked == 0 && !listed.is_empty() {
            discard(&self.incomplete_path()).await;
        }
        Ok(())
    }

    /// A list that is damaged itself might have named any replica.
    async fn listed_incomplete(&self) -> io::Result<BTreeSet<Handle>> {
        let listed = match disk::read(&self.incomplete_path()).await {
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

    fn incomplete_path(&self) -> PathBuf {
        self.dir.join(JOURNAL).join(INCOMPLETE)
    }
}
