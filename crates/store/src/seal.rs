//! Adopting a seal: verifying a replica, cutting it to the sealed length, and renaming it to the seal's version (S11).

use std::sync::Arc;

use protocol::{ChunkDigest, Handle, Version};
use runtime::disk::{self, Mode};

use crate::disk::{Disk, ReplicaGuard};
use crate::layout::ReplicaName;
use crate::read::Source;
use crate::receive::Draft;
use crate::scan::{reread_log_for, scan, scan_for_seal};
use crate::state::{Class, Damage, VERIFIED_LIFETIME, Verified};
use crate::{StoreError, lengths, quarantine};

/// The name changes last, so a crash leaves either the old version, with all that the seal keeps, or the new one exactly
/// as sealed.
pub async fn adopt(
    disk: Arc<Disk>,
    handle: Handle,
    version: Version,
    sealed: ChunkDigest,
    class: Class,
) -> Result<bool, StoreError> {
    let Some(guard) = disk.lock_closed(handle).await else { return Ok(false) };
    let name = disk.state().locked_replica(handle).0.name;
    if version < name.version {
        return Ok(false);
    }
    let hidden = reread_log_for(&disk, handle, 0).await.err();
    let damage_count = disk.state().locked_replica(handle).0.damage_count;
    if !begins_with(&disk, &guard, sealed, class).await? {
        runtime::cover("a replica didn't match its seal");
        let mut state = disk.state();
        // Either it claims the very version that it doesn't match, or it can't tell whether it has the chunk. In the
        // second case it stays a holder until repair replaces it.
        if version == state.locked_replica(handle).0.version || hidden.is_some() {
            state.replicas.note_damage(handle, Damage::Mismatched);
        }
        // No wait brings back an erased log. A second seal asks this replica again, and doesn't take its word alone (S10).
        return hidden.filter(|_| !state.log.is_only_erased()).map_or(Ok(false), Err);
    }
    quarantine::keep_tail(&disk, &guard, sealed.length).await?;
    if version == handle.lease.version && !sealed.padded && !name.is_whole {
        // Under its first name, a later start would add whatever the log has beyond the seal.
        let mut draft = Draft::create(&disk, handle, class).await?;
        if let Some(error) = draft.copy_from(handle, 0..sealed.length).await? {
            return Err(error);
        }
        draft.install(&guard, version, sealed.length).await?;
    } else if !is_settled(&disk, name, version, sealed) {
        cut_and_rename(&disk, &guard, ReplicaName { version, ..name }, sealed.length).await?;
    }
    disk.change(|state| {
        let (replica, _) = state.locked_replica(handle);
        replica.version = version;
        if replica.damage_count != damage_count {
            // A scan takes no lock. What it found meanwhile may have been cut off, so the replica is verified again.
            state.replicas.note_damage(handle, Damage::Unreadable);
            return;
        }
        // This is kept for retries of the request only. Asking again and again doesn't keep an old scan alive.
        let (now, renewed) = (runtime::now(), runtime::now() + VERIFIED_LIFETIME);
        let expires = replica
            .verified
            .map(|it| it.expires)
            .filter(|it| now < *it)
            .map_or(renewed, |it| it.min(renewed));
        replica.verified = Some(Verified { digest: sealed, scanned_bytes: None, expires });
        state.replicas.clear_damage(handle, Damage::Mismatched, &mut state.log);
    });
    Ok(true)
}

/// Whether a whole replica is durable as sealed already, as one that repair takes back usually is. A padded chunk is never cut,
/// and any other has a later version only once its cut has been synced.
fn is_settled(disk: &Disk, name: ReplicaName, version: Version, sealed: ChunkDigest) -> bool {
    let (state, handle) = (disk.state(), name.handle);
    let is_unchanged = state.replicas.get(handle).is_some_and(|replica| {
        replica.version == version && replica.length == sealed.length && !replica.is_being_removed
    });
    let is_final = sealed.padded || version > handle.lease.version;
    name.is_whole && is_unchanged && is_final && !state.replicas.is_damaged(handle)
}

/// Whether the replica's frames begin with exactly `sealed`. It reads only what hasn't lately been verified.
async fn begins_with(
    disk: &Arc<Disk>,
    guard: &ReplicaGuard<'_>,
    sealed: ChunkDigest,
    class: Class,
) -> Result<bool, StoreError> {
    let handle = guard.handle;
    let (length, verified) = {
        let mut state = disk.state();
        let (replica, _) = state.locked_replica(handle);
        (replica.length, replica.verified.filter(|it| runtime::now() < it.expires).map(|it| it.digest))
    };
    if length < sealed.length {
        return Ok(false);
    }
    // Each step of a digest can be undone. So if the frames past the seal lead from it to what was verified, the frames
    // before it add up to the seal.
    if let Some(verified) = verified.filter(|verified| verified.length >= sealed.length)
        && scan(disk, handle, sealed, verified.length, class, Source::Cache).await.digest() == verified
    {
        return Ok(true);
    }
    let scan = match class {
        // It doesn't wait for the pass over the log that the seals share.
        Class::Rescue => {
            scan(disk, handle, ChunkDigest::default(), sealed.length, class, Source::Drive).await
        }
        _ => scan_for_seal(disk, guard, sealed.length).await,
    };
    if scan.digest() == sealed { Ok(true) } else { scan.unless_unreadable().map(|_| false) }
}

/// A sealed replica's length is its file's, whatever the log has. So the file is cut, or lengthened with a hole that the
/// drain will fill.
async fn cut_and_rename(
    disk: &Arc<Disk>,
    guard: &ReplicaGuard<'_>,
    new_name: ReplicaName,
    length: u32,
) -> Result<(), StoreError> {
    lengths::lower(disk, guard, length).await?;
    let name = disk.change(|state| {
        let (replica, _) = state.locked_replica(guard.handle);
        replica.cut(length);
        // A part of the log that reads again must not lengthen it from here on.
        replica.hidden_end = 0;
        replica.name
    });
    let path = name.path(&disk.dir);
    let cutting = runtime::on_disk_thread(async move {
        let file = disk::open(&path, Mode::Update).await?;
        file.set_length(length.into()).await?;
        file.sync().await
    });
    let (cut, recorded) = futures::join!(disk.write(cutting), lengths::raise(disk, guard, length));
    disk.change(|state| {
        let (replica, log) = state.locked_replica(guard.handle);
        replica.release_extents_past_end(log);
    });
    cut.and(recorded)?;
    if new_name != name {
        disk.rename(guard, new_name).await?;
    }
    disk.sync_chunks_directory().await
}
