//! Draining the log: copying a segment's live extents into their replicas' own files, so that the segment can be freed.
//!
//! A segment is read in order, and each replica's share of it is then verified and written as one run. The drain never
//! waits for a replica's lock, since appends may be waiting for the drain.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use protocol::frame::Walker;
use protocol::{ChunkDigest, Handle};
use runtime::disk::{self, Mode};

use super::drain_ahead::drain_replicas_of;
use crate::disk::{Disk, State};
use crate::error::is_out_of_space;
use crate::layout::ReplicaName;
use crate::log::Extent;
use crate::read::{Share, read_shares};
use crate::receive::Draft;
use crate::state::{Access, Class, DrainOrder, Replica, Stage};
use crate::{StoreError, append, lengths, scan};

/// How many replicas' files may be being written at once, so that their syncs overlap.
const CONCURRENT_REPLICAS: usize = 8;
/// How many segments are read at once. Only flash has several drained together. Their live extents are short and scattered, and
/// each read waits behind a commit group, so one read at a time would fall behind the appends.
const CONCURRENT_SEGMENTS: usize = 4;
/// How many health checks pass, at the least, before a segment that couldn't be emptied is tried again.
pub const RETRY_CHECKS: u32 = 10;

/// Drains segments whenever the log calls for it, for as long as the store is open.
pub async fn run(disk: Arc<Disk>) {
    loop {
        let poll = |state: &mut State| {
            state.next_to_drain(&disk.config, runtime::now()).filter(|_| !state.has_failed())
        };
        // Appends stay held from one forced drain to the next, or the log would grow by what they take in between.
        let order = poll(&mut disk.state());
        disk.state().queue.hold_appends_to_drain(order.as_ref().is_some_and(|order| order.is_forced));
        append::submit(&disk);
        if let Some(order) = order {
            if order.is_forced {
                runtime::cover("a drain holds up appends");
            }
            let _ = drain_segments(&disk, order).await;
        } else if runtime::timeout(disk.config.idle_timeout, disk.until_log_work(poll)).await.is_ok() {
            continue;
        }
        rename_drained_replicas(&disk).await;
    }
}

/// Drains all that has been appended so far, except what follows a gap.
pub async fn drain_all(disk: Arc<Disk>) -> Result<(), StoreError> {
    let _alone = disk.changing_shelf.lock().await;
    super::shelve::unshelve_all(&disk).await?;
    let segments: Vec<_> = disk.change(|state| {
        state.log.close_head(runtime::now());
        state.log.all().filter(|segment| segment.live_bytes > 0).map(|segment| segment.id.number).collect()
    });
    for number in segments {
        let is_drainable = |state: &mut State| {
            let Some(segment) = state.log.get(number) else { return Some(false) };
            let mut replicas =
                segment.runs.iter().filter_map(|(handle, at)| Some((state.replicas.get(*handle)?, *at)));
            let has_bytes =
                replicas.any(|(it, at)| it.run_at(at, number).next().is_some() && !it.has_gap_before(number));
            (!segment.is_being_written() && state.locked.is_empty()).then_some(has_bytes)
        };
        while disk.until(is_drainable).await {
            drain_segments(&disk, DrainOrder { segments: vec![number], is_forced: false, credit_factor: 1 })
                .await?;
        }
    }
    rename_drained_replicas(&disk).await;
    Ok(())
}

/// Whatever is locked, or can't be read or written, stays in the log, and the rest is drained all the same.
async fn drain_segments(disk: &Arc<Disk>, order: DrainOrder) -> Result<(), StoreError> {
    let _pinned = {
        let state = disk.state();
        let segments = || order.segments.iter().filter_map(|number| state.log.get(*number));
        if segments().any(|segment| segment.stage == Stage::Incomplete) {
            return Err(scan::hidden_frames(disk));
        }
        Vec::from_iter(segments().map(|segment| segment.path.clone()))
    };
    let busy_before = disk.busy_time();
    let (mut shares, mut outcome) = (BTreeMap::<Handle, Share>::new(), Ok(()));
    let reads = stream::iter(order.segments.clone()).map(|number| read_segment(disk, &order, number));
    let mut reads = reads.buffered(CONCURRENT_SEGMENTS);
    while let Some((read, result)) = reads.next().await {
        outcome = outcome.and(result);
        for (handle, Share { generation, pieces }) in read {
            let share = shares.entry(handle).or_insert(Share { generation, pieces: VecDeque::new() });
            // A later segment may have been read first, and the replica cut since.
            share.generation = share.generation.min(generation);
            share.pieces.extend(pieces);
        }
    }
    let writes = stream::iter(shares).map(|(handle, share)| drain_share(disk, &order, handle, share));
    let gives_way = disk.state().queue.does_drain_give_way(runtime::now()) && !order.is_forced;
    let mut writes = writes.buffer_unordered(if gives_way { 1 } else { CONCURRENT_REPLICAS });
    while let Some(written) = writes.next().await {
        outcome = outcome.and(written);
    }
    let try_time = disk.busy_time() - busy_before;
    disk.change(|state| {
        state.is_active = true;
        if outcome == Err(StoreError::Full) {
            // These segments are finished once there is room. Beginning others would use that room up, and free none.
            state.space.free_bytes = 0;
            return;
        }
        for &number in &order.segments {
            if state.log.get(number).is_some() {
                let rest = disk.config.check_interval * RETRY_CHECKS;
                state.log.get_mut(number).backoff.note_try(try_time, rest, runtime::now());
            }
        }
    });
    outcome
}

/// Reads the shares of a segment that can be drained now.
async fn read_segment(
    disk: &Arc<Disk>,
    order: &DrainOrder,
    number: u32,
) -> (BTreeMap<Handle, Share>, Result<(), StoreError>) {
    if order.is_forced {
        let runs_drained =
            disk.until(|state| (!state.has_due_run_in(number, &disk.config, runtime::now())).then_some(()));
        let _ = runtime::timeout(disk.config.check_interval * RETRY_CHECKS, runs_drained).await;
    }
    let (mut failed, mut outcome) = (Vec::new(), Ok(()));
    if disk.has_separate_log() {
        for (handle, error) in drain_replicas_of(disk, number, order.is_forced).await {
            failed.push(handle);
            outcome = outcome.and(Err(error));
        }
    }
    let chooses = |state: &State, it: &Replica| {
        let handle = &it.name.handle;
        !state.locked.contains(handle) && !it.has_gap_before(number) && !failed.contains(handle)
    };
    let (shares, result) =
        read_shares(disk, number, class_of(disk, order), chooses, |it| note_progress(disk, order, it)).await;
    (shares, outcome.and(result))
}

pub fn class_of(disk: &Disk, order: &DrainOrder) -> Class {
    match order.is_forced {
        true if disk.has_separate_log() => Class::Tail,
        true => Class::Run,
        false => Class::Drain,
    }
}

/// The stretches of consecutive bytes in a share, in order of position.
fn stretches_of(share: &Share) -> Vec<Range<u32>> {
    let mut stretches: Vec<_> = share.pieces.iter().map(|(at, piece)| *at..at + piece.len() as u32).collect();
    stretches.sort_unstable_by_key(|it| it.start);
    stretches.dedup_by(|next, last| (last.end == next.start).then(|| last.end = next.end).is_some());
    stretches
}

pub async fn drain_share(
    disk: &Arc<Disk>,
    order: &DrainOrder,
    handle: Handle,
    share: Share,
) -> Result<(), StoreError> {
    let (class, stretches) = (class_of(disk, order), Arc::new(stretches_of(&share)));
    if !order.is_forced && disk.state().is_short_of_memory() {
        // A run that overflows memory would cost as much as this share does.
        let relieved =
            disk.until(|state| (!state.is_short_of_memory() || !state.drains_long_runs()).then_some(()));
        let _ = runtime::timeout(disk.config.check_interval, relieved).await;
    }
    let verifying = async move { (verify(handle, &share), share) };
    let (verified, Share { generation, mut pieces }) = runtime::on_disk_thread(verifying).await;
    // It may be the read that was bad, so the bytes stay in the log. If the replica is still listed as damaged at the
    // next try, it is rot, which is no worse in the replica's file.
    if let Err(error) = verified
        && scan::note_rot(disk, handle, generation, &error)
    {
        return Err(error);
    }
    let _draining = disk.begin_draining(handle).await;
    loop {
        let wanted_bytes = pieces.iter().map(|(_, piece)| piece.len()).sum();
        let begin = |granted_bytes| {
            let (disk, runs) = (disk.clone(), take_front(&mut pieces, granted_bytes));
            let (is_last, stretches) = (pieces.is_empty(), stretches.clone());
            // The replica is locked only while a turn lasts, so that a seal waits for neither the queue nor the whole share.
            async move {
                let _guard = disk.try_lock(handle)?;
                // A replica that has been cut or replaced since its share was read must not be given those bytes.
                let name = disk.state().replicas.get(handle).filter(|it| it.generation == generation)?.name;
                let written = write_and_sync(name.path(&disk.dir), runs).await;
                if written.is_ok() && is_last {
                    let mut state = disk.state();
                    let (replica, log) = state.locked_replica(handle);
                    let is_in_share = |extent: &Extent| {
                        let stretch = stretches.get(stretches.partition_point(|it| it.end < extent.end()));
                        stretch.is_some_and(|it| it.start <= extent.position)
                    };
                    replica.release_extents(is_in_share, log);
                    state.replicas.drop_run_before(handle, stretches.last().map_or(0, |last| last.end));
                }
                Some(written)
            }
        };
        let began = runtime::now();
        let written = disk.transfer(class, Access::Write, wanted_bytes, begin).await;
        if disk.state().queue.does_drain_give_way(runtime::now()) {
            let pause = disk.state().queue.pause_after(class, began.elapsed(), runtime::now());
            runtime::sleep(pause).await;
        }
        match written {
            Some(Ok(bytes)) => {
                disk.state().drained_bytes_total += bytes as u64;
                note_progress(disk, order, bytes);
            }
            Some(Err(error)) if is_out_of_space(&error) => return Err(disk.write_failed(&error)),
            // A write beside a bad sector fails as a read of it does.
            Some(Err(error)) => {
                runtime::cover("a drain failed");
                if rewrite(disk, handle, class).await == Ok(true) {
                    return Ok(());
                }
                return Err(disk.suspect(handle, &error));
            }
            None => {
                runtime::cover("a drain passes over a replica that is being changed");
                return Ok(());
            }
        }
        if pieces.is_empty() {
            return Ok(());
        }
    }
}

/// Copies a closed replica into a new file, and returns whether it did. Its own may have a bad sector where only the drain
/// goes, which no scan would find and no repair would replace.
async fn rewrite(disk: &Arc<Disk>, handle: Handle, class: Class) -> Result<bool, StoreError> {
    let Some(guard) = disk.try_lock(handle) else { return Ok(false) };
    let (version, length) = {
        let state = disk.state();
        let Some(replica) = state.replicas.get(handle) else { return Ok(false) };
        let is_sound = !replica.may_be_short() && !state.replicas.is_damaged(handle);
        if !is_sound || replica.is_being_removed || state.is_open(handle) {
            return Ok(false);
        }
        (replica.name.version, replica.length)
    };
    let mut draft = Draft::create(disk, handle, class).await?;
    if draft.copy_from(handle, 0..length).await?.is_some() {
        return Ok(false);
    }
    runtime::cover("a replica is drained into a new file");
    draft.install(&guard, version, length).await.map(|()| true)
}

/// Every extent begins and ends between frames.
pub fn verify(handle: Handle, share: &Share) -> Result<(), StoreError> {
    let (mut walker, mut end) = (Walker::new(handle, ChunkDigest::default()), 0);
    for (position, piece) in &share.pieces {
        if *position != end {
            walker = Walker::at(handle, *position);
        }
        end = position + piece.len() as u32;
        let fed = walker.feed(piece, |_, _, _| ());
        fed.map_err(|fault| StoreError::Damaged { handle, position: walker.digest().length, fault })?;
    }
    Ok(())
}

/// Takes up to `bytes` from the front of a share, as runs of consecutive pieces, each with its position.
pub fn take_front(pieces: &mut VecDeque<(u32, Bytes)>, mut bytes: usize) -> Vec<(u32, Vec<Bytes>)> {
    let (mut runs, mut end): (Vec<(u32, Vec<Bytes>)>, _) = (Vec::new(), None);
    while bytes > 0
        && let Some((position, piece)) = pieces.front_mut()
    {
        let taken = piece.split_to(bytes.min(piece.len()));
        if end != Some(*position) {
            runs.push((*position, Vec::new()));
        }
        bytes -= taken.len();
        *position += taken.len() as u32;
        end = Some(*position);
        runs.last_mut().expect("one has begun").1.push(taken);
        pieces.pop_front_if(|(_, piece)| piece.is_empty());
    }
    runs
}

async fn write_and_sync(path: PathBuf, runs: Vec<(u32, Vec<Bytes>)>) -> io::Result<usize> {
    let bytes = runs.iter().flat_map(|(_, pieces)| pieces).map(Bytes::len).sum();
    let file = disk::open(&path, Mode::Update).await?;
    for (position, pieces) in runs {
        file.write_at(position.into(), pieces).await?;
    }
    file.sync().await.map(|()| bytes)
}

/// A byte has been drained once it has been both read and written, so each counts for half.
fn note_progress(disk: &Arc<Disk>, order: &DrainOrder, transferred_bytes: usize) {
    disk.state().queue.note_drained(transferred_bytes.div_ceil(2) * order.credit_factor);
    append::submit(disk);
}

/// Marks the files that have all of their replicas' bytes as whole. The rename needs no sync, since either name is true.
pub async fn rename_drained_replicas(disk: &Arc<Disk>) {
    let handles: Vec<_> = {
        let state = disk.state();
        state.replicas.all().filter(|it| state.is_drained(it)).map(|it| it.name.handle).collect()
    };
    // The log's extents count for nothing once the name has changed.
    if handles.is_empty() || lengths::raise_all(disk).await.is_err() {
        return;
    }
    let drained = |state: &State, handle| {
        state.replicas.get(handle).filter(|it| state.is_drained(it)).map(|it| it.name)
    };
    for guard in handles.into_iter().filter_map(|handle| disk.try_lock(handle)) {
        // A power cut could bring back a shorter copy under the new name, so the length has not been recorded yet.
        if disk.state().replaced_files.iter().any(|name| name.handle == guard.handle)
            && (disk.remove_replaced_files(&guard).await.is_err() || lengths::raise_all(disk).await.is_err())
        {
            return;
        }
        let name = drained(&disk.state(), guard.handle);
        let Some(name) = name else { continue };
        if disk.rename(&guard, ReplicaName { is_whole: true, ..name }).await.is_err() {
            return;
        }
        disk.state().discard_list(guard.handle);
    }
}
