//! Moving extents between memory and the shelf, which `state/shelf.rs` describes.

use std::io;
use std::mem;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use protocol::Handle;
use runtime::disk::{self, Mode};

use crate::disk::{Disk, remove_leftover};
use crate::error::is_resource_exhaustion;
use crate::layout::{SegmentId, list_path};
use crate::log::{Extent, ExtentList, Tenants};
use crate::read::open_replica;
use crate::state::{Access, Chore, Listing, Replica};
use crate::{StoreError, lengths, recovery, scan};

/// Bounds the memory that it takes to free a segment whose index and tables are both damaged.
const TENANTS_PAGED_IN_MAX: usize = 2048;

pub async fn run(disk: Arc<Disk>) {
    loop {
        disk.rest_while_log_is_empty().await;
        runtime::sleep(disk.config.check_interval).await;
        let _alone = disk.changing_shelf.lock().await;
        remove_obsolete_lists(&disk).await;
        count_tenants(&disk).await;
        if disk.state().has_failed() {
            continue;
        }
        // Each of these is tried again at the next check, and meanwhile costs only memory or space.
        if let Err(error) = page_out(&disk).await.and(mark_segments(&disk).await) {
            tracing::debug!(dir = %disk.dir.display(), %error, "can't put extents on the shelf");
        }
        let due = disk.state().next_to_unshelve(&disk.config, runtime::now());
        for id in due {
            if let Err(error) = unshelve(&disk, id).await {
                tracing::debug!(dir = %disk.dir.display(), segment = %id, %error, "can't take a segment off the shelf");
            }
        }
        page_in_reviewed(&disk).await;
    }
}

/// Takes every segment off the shelf, which the caller has locked.
pub async fn unshelve_all(disk: &Arc<Disk>) -> Result<(), StoreError> {
    let ids = disk.state().log.shelf.ids();
    for id in ids {
        while !unshelve(disk, id).await? {
            disk.until(|state| state.locked.is_empty().then_some(())).await;
        }
    }
    disk.state().log.shelf.uncounted.clear();
    page_in_reviewed(disk).await;
    Ok(())
}

async fn page_in_reviewed(disk: &Arc<Disk>) {
    let handles = disk.state().poll_reviewed();
    for handle in handles {
        // A failure lists the replica as damaged.
        let _ = page_in(disk, handle).await;
    }
}

/// Brings a replica's extents into memory, if they aren't there. They may leave again at the caller's next `await`.
pub async fn page_in(disk: &Disk, handle: Handle) -> Result<(), StoreError> {
    let is_paged_out = || disk.state().replicas.get(handle).is_some_and(Replica::is_paged_out);
    // The replica isn't paged out again while this is held, or an older list could pass for all of the replica's extents.
    let _reading = disk.reading_lists.read().await;
    if !is_paged_out() {
        return Ok(());
    }
    runtime::cover("a replica's extents are paged in");
    let list = match read_file(disk, list_path(&disk.log_home, handle)).await {
        Err(error) if is_resource_exhaustion(&error) => return Err(disk.describe(&error)),
        read => read.ok().and_then(|bytes| ExtentList::decode(&bytes)),
    };
    let list = match list {
        Some(list) => list,
        None if !is_paged_out() => return Ok(()),
        None => rebuild_list(disk, handle).await?,
    };
    let length = open_replica(disk, handle, Mode::Read).await?.length().await;
    let file_bytes = length.map_err(|error| disk.read_failed(handle, &error))?.try_into().unwrap_or(u32::MAX);
    disk.change(|state| state.handle_list_read(handle, list, file_bytes, &disk.log_home, runtime::now()));
    Ok(())
}

async fn rebuild_list(disk: &Disk, handle: Handle) -> Result<ExtentList, StoreError> {
    runtime::cover("a replica's list is rebuilt from the indexes");
    tracing::warn!(dir = %disk.dir.display(), %handle, "a replica's list of extents is damaged, so the log's indexes are searched");
    let mut list = ExtentList::default();
    let ids = disk.state().shelved_for(handle);
    for id in ids {
        let extents = read_extents(disk, id).await.map_err(|error| disk.read_failed(handle, &error))?;
        list.0
            .extend(extents.into_iter().filter(|(it, _)| *it == handle).map(|(_, extent)| (id.salt, extent)));
    }
    Ok(list)
}

async fn page_out(disk: &Arc<Disk>) -> io::Result<()> {
    loop {
        let handles = disk.state().next_to_page_out(&disk.config);
        if handles.is_empty() {
            return Ok(());
        }
        // A start that doesn't read their extents knows these replicas' lengths only from the records.
        lengths::raise_all(disk).await.map_err(io::Error::other)?;
        let mut lists = Vec::new();
        for handle in handles {
            lists.extend(write_list(disk, handle).await.ok().flatten().map(|list| (handle, list)));
        }
        disk.watch(Access::Write, disk.sync_log_directory()).await?;
        drop(disk.reading_lists.write().await);
        lists.retain(|(handle, list)| disk.state().handle_listed(*handle, list, &disk.config));
        if lists.is_empty() {
            return Ok(());
        }
        runtime::cover("a replica's extents are paged out");
    }
}

/// Gives a replica a list of all its extents, whose name isn't durable yet.
async fn write_list(disk: &Disk, handle: Handle) -> io::Result<Option<ExtentList>> {
    page_in(disk, handle).await.map_err(io::Error::other)?;
    let list = {
        let (lengths, mut state) = (disk.lengths.lock().await, disk.state());
        let is_recorded = state.replicas.get(handle).is_some_and(|it| lengths.covers(it));
        is_recorded.then(|| state.begin_listing(handle, &disk.config, runtime::now()))
    };
    let Some(list) = list.flatten() else { return Ok(None) };
    let (path, bytes) = (list_path(&disk.log_home, handle), list.encode());
    if read_file(disk, path.clone()).await.is_ok_and(|old| old == bytes) {
        return Ok(Some(list));
    }
    let writing = async {
        let draft = path.with_added_extension("draft");
        write_file(disk, &draft, bytes).await?;
        disk::rename(&draft, &path).await
    };
    disk.watch(Access::Write, writing).await.map(|()| Some(list))
}

/// Gives each segment that has no extent in memory its file of tenants. Its name needs no sync, since a start can do without it.
async fn mark_segments(disk: &Arc<Disk>) -> io::Result<()> {
    let unmarked = disk.state().poll_unmarked(runtime::now());
    if !unmarked.is_empty() {
        // Their indexes are about to stop showing how long their drained replicas are.
        lengths::raise_for_drained(disk).await.map_err(io::Error::other)?;
    }
    for (id, mut tenants) in unmarked {
        let Ok(extents) = read_extents(disk, id).await else { continue };
        for (handle, extent) in extents {
            let bytes = tenants.bytes.entry(handle).or_default();
            *bytes = bytes.saturating_add(extent.length);
        }
        disk.watch(Access::Write, write_file(disk, &id.tenants_path(&disk.log_home), tenants.encode()))
            .await?;
        disk.state().set_marked(id, true);
    }
    Ok(())
}

async fn unshelve(disk: &Disk, id: SegmentId) -> Result<bool, StoreError> {
    let extents = match read_extents(disk, id).await {
        Ok(extents) => extents,
        Err(_) => page_in_tenants(disk, id).await.map(|()| Vec::new())?,
    };
    match disk::remove(&id.tenants_path(&disk.log_home)).await {
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(disk.describe(&error)),
        _ => disk.state().set_marked(id, false),
    }
    runtime::cover("a segment is taken off the shelf");
    Ok(disk.change(|state| state.handle_unshelved(id, &extents, &disk.log_home, runtime::now())))
}

/// Brings all of a segment's live extents into memory from its tenants' lists.
async fn page_in_tenants(disk: &Disk, id: SegmentId) -> Result<(), StoreError> {
    let handles = disk.state().paged_out_of(id);
    if handles.len() > TENANTS_PAGED_IN_MAX {
        return Err(scan::hidden_frames(disk));
    }
    for handle in handles {
        page_in(disk, handle).await?;
    }
    Ok(())
}

async fn remove_obsolete_lists(disk: &Disk) {
    let obsolete = mem::take(&mut disk.state().log.shelf.obsolete_lists);
    for (handle, was_paged_out) in obsolete {
        let path = list_path(&disk.log_home, handle);
        if was_paged_out && let Ok(bytes) = read_file(disk, path.clone()).await {
            let (list, mut state) = (ExtentList::decode(&bytes).unwrap_or_default(), disk.state());
            list.0.into_iter().for_each(|(_, extent)| state.log.shelf.release(extent));
        }
        if disk.state().replicas.get(handle).is_none_or(|it| it.listing == Listing::Unlisted) {
            remove_leftover(&path).await;
        }
    }
}

/// Finds out how much is live in the segments that the start passed over, for about one health check's time.
async fn count_tenants(disk: &Disk) {
    let began = runtime::now();
    while began.elapsed() < disk.config.check_interval {
        let Some(id) = disk.state().log.shelf.uncounted.last().copied() else { return };
        let read = read_file(disk, id.tenants_path(&disk.log_home)).await;
        let mut state = disk.state();
        state.handle_counted(id, read.ok().and_then(|bytes| Tenants::decode(&bytes)), runtime::now());
        state.log.shelf.uncounted.pop();
    }
}

/// A segment's extents, from its index or else from its own tables.
async fn read_extents(disk: &Disk, id: SegmentId) -> io::Result<Vec<(Handle, Extent)>> {
    let reading = disk.watch(Access::Read, recovery::read_index(&disk.log_home, id));
    if let Some(extents) = disk.in_turn(Chore::Seek(0), reading).await {
        return Ok(extents);
    }
    let (began, busy_before) = (runtime::now(), disk.busy_time());
    let recovered = disk.watch(Access::Read, recovery::read_segment(&disk.log_home, id)).await?;
    if recovered.is_incomplete() {
        let rest = disk.config.check_interval * super::drain::RETRY_CHECKS;
        let try_time = disk.busy_time() - busy_before;
        disk.state().log.shelf.note_unreadable(id, began).note_try(try_time, rest, runtime::now());
        return Err(io::Error::other(format!(
            "neither segment {id} of the log nor its index can be read whole"
        )));
    }
    Ok(recovered.extents)
}

async fn read_file(disk: &Disk, path: PathBuf) -> io::Result<Bytes> {
    let _turn = disk.chore_turn(Chore::Seek(0)).await;
    let reading = runtime::on_disk_thread(async move { disk::read(&path).await });
    disk.watch(Access::Read, reading).await?.ok_or_else(|| io::ErrorKind::NotFound.into())
}

async fn write_file(disk: &Disk, path: &Path, bytes: Bytes) -> io::Result<()> {
    let file = disk.write_in_turn(path, bytes.into()).await?;
    disk.sync_in_turn(&*file).await
}
