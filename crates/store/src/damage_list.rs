//! Keeping the list of damaged replicas across a restart, as one empty file for each. Those need no checksum, and no
//! blocks on a full disk.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::{io, mem};

use protocol::Handle;
use runtime::disk::{self, Mode};

use crate::disk::{Disk, State};
use crate::layout::DAMAGED;
use crate::state::{Access, Damage};

async fn saved(disk: &Disk) -> io::Result<BTreeSet<Handle>> {
    match disk::list(&disk.dir.join(DAMAGED)).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
        entries => Ok(entries?.iter().filter_map(|entry| entry.name.parse().ok()).collect()),
    }
}

/// Lists each saved replica as damaged until it has been verified again, since it may have been replaced just before a crash.
pub async fn load(disk: &Disk) {
    let handles = saved(disk).await;
    let mut state = disk.state();
    match handles {
        Ok(handles) => {
            state.replicas.has_unsaved_damage |= !handles.is_empty();
            handles.into_iter().for_each(|handle| _ = state.replicas.note_damage(handle, Damage::Unreadable));
        }
        Err(error) => {
            tracing::warn!(dir = %disk.dir.display(), %error, "can't list the damaged replicas, so all are verified");
            state.wants_scrub = true;
        }
    }
}

pub async fn save_changes(disk: Arc<Disk>) {
    loop {
        let poll = |state: &mut State| {
            let is_due = !state.has_failed() && mem::take(&mut state.replicas.has_unsaved_damage);
            // A start finds a gap by itself.
            let has_no_gap = |handle: &Handle| state.replicas.get(*handle).is_some_and(|it| it.gap.is_none());
            is_due.then(|| state.replicas.damaged().filter(has_no_gap).collect())
        };
        let damaged = tokio::select! {
            biased;
            () = disk.damage_found.notified() => continue,
            damaged = disk.until_work(poll) => damaged,
        };
        if let Err(error) = save(&disk, damaged).await {
            tracing::debug!(dir = %disk.dir.display(), %error, "can't save the list of damaged replicas");
            disk.state().replicas.has_unsaved_damage = true;
            runtime::sleep(disk.config.check_interval).await;
        } else {
            // Mended replicas can wait, since a start verifies whatever is listed.
            let _ = runtime::timeout(disk.config.check_interval, disk.damage_found.notified()).await;
        }
    }
}

async fn save(disk: &Disk, damaged: BTreeSet<Handle>) -> io::Result<()> {
    let (dir, saved) = (disk.dir.join(DAMAGED), saved(disk).await?);
    if damaged.is_empty() && saved.is_empty() {
        return Ok(());
    }
    // Another disk may have been mounted here.
    disk.watch(Access::Read, disk.check_identity()).await?;
    disk::create_dir_all(&dir).await?;
    for handle in damaged.difference(&saved) {
        disk::open(&dir.join(handle.to_string()), Mode::Create).await?;
    }
    for handle in saved.difference(&damaged) {
        disk::remove(&dir.join(handle.to_string())).await?;
    }
    disk.watch(Access::Write, disk::sync_dir(&dir)).await?;
    disk.watch(Access::Write, disk::sync_dir(&disk.dir)).await
}
