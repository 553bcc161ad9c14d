//! Making, moving and removing the birth mark, which `state/births.rs` describes.

use std::io;
use std::path::Path;

use protocol::Handle;
use runtime::disk::{self, Mode};

use crate::StoreError;
use crate::disk::Disk;
use crate::layout::{CHUNKS, LOG, ReplicaName, STAMP, birth_mark_path};

/// Must succeed before the log stops showing where its replicas begin, or lets go of what was drained into their files.
pub async fn sync_files(disk: &Disk) -> Result<(), StoreError> {
    let has_unsynced_files = disk.state().births.has_unsynced_files();
    if has_unsynced_files { disk.sync_chunks_directory().await } else { Ok(()) }
}

/// Moves the mark past the closed segments, or makes or removes it.
pub async fn review_mark(disk: &Disk) -> Result<(), StoreError> {
    let _alone = disk.changing_birth_mark.lock().await;
    let (old, wanted) = {
        let state = disk.state();
        (state.births.mark, state.wanted_birth_mark())
    };
    let Some(new) = wanted.filter(|_| old.is_none() || disk.state().births.is_marked) else {
        return if old.is_some() { remove_mark(disk).await } else { Ok(()) };
    };
    let path = birth_mark_path(&disk.log_home, new);
    match old {
        Some(old) if old == new => return Ok(()),
        Some(old) => {
            sync_files(disk).await?;
            runtime::cover("the birth mark moves on");
            disk.write_unsynced(disk::rename(&birth_mark_path(&disk.log_home, old), &path)).await?;
        }
        None => {
            // The head may have moved on since the mark was chosen.
            if !disk.state().begin_marking_births(new) {
                return Ok(());
            }
            disk.write_unsynced(disk::open(&path, Mode::Create)).await?;
        }
    }
    disk.state().births.mark = Some(new);
    disk.write_log(disk.sync_log_directory()).await?;
    let births = &mut disk.state().births;
    births.handle_mark_synced(Some(new));
    births.is_marked = true;
    Ok(())
}

/// Must succeed before a closed replica's file is removed or replaced, or a start could bring the replica back.
pub async fn rule_out_rebirth(disk: &Disk, handle: Handle) -> Result<(), StoreError> {
    let could_come_back = || disk.state().births.could_bring_back(handle);
    if !could_come_back() {
        return Ok(());
    }
    let _alone = disk.changing_birth_mark.lock().await;
    if could_come_back() { remove_mark(disk).await } else { Ok(()) }
}

async fn remove_mark(disk: &Disk) -> Result<(), StoreError> {
    runtime::cover("the birth mark is removed");
    disk.state().births.is_marked = false;
    sync_files(disk).await?;
    let mark = disk.state().births.mark;
    if let Some(mark) = mark {
        disk.write_unsynced(remove_if_present(&birth_mark_path(&disk.log_home, mark))).await?;
        disk.state().births.mark = None;
    }
    disk.write_log(disk.sync_log_directory()).await?;
    disk.state().births.handle_mark_synced(None);
    Ok(())
}

/// What a start has found of births.
#[derive(Default)]
pub struct Found {
    /// A crash may leave two.
    pub marks: Vec<u32>,
    /// The replicas whose files a power cut has taken.
    pub unnamed: Vec<Handle>,
    /// A table is lost that may have listed others.
    pub may_have_more: bool,
}

impl Found {
    pub fn covers(&self, segment: u32) -> bool {
        self.marks.iter().any(|mark| *mark <= segment)
    }

    /// Makes the missing files, and then removes the marks.
    pub async fn settle(&self, dir: &Path, log_home: &Path) -> io::Result<()> {
        if self.marks.is_empty() {
            return Ok(());
        }
        if self.may_have_more {
            // The disk would deny those replicas' frames, so its denials mustn't count (S10).
            runtime::cover("a lost table may hide a birth");
            tracing::warn!(dir = %dir.display(), "a damaged part of the log may hide new replicas, so the disk counts as an old image");
            remove_if_present(&dir.join(STAMP)).await?;
            disk::sync_dir(dir).await?;
        }
        for handle in &self.unnamed {
            runtime::cover("a start makes the file of a replica that was born in the log");
            disk::open(&ReplicaName::first(*handle).path(dir), Mode::Create).await?;
        }
        disk::sync_dir(&dir.join(CHUNKS)).await?;
        for mark in &self.marks {
            disk::remove(&birth_mark_path(log_home, *mark)).await?;
        }
        disk::sync_dir(&log_home.join(LOG)).await
    }
}

async fn remove_if_present(path: &Path) -> io::Result<()> {
    match disk::remove(path).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}
