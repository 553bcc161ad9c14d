//! Draining the log: copying a segment's live extents into their replicas' own files, so that the segment can be freed.
//!
//! A segment is read in order, and each replica's share of it is then written as one run. Going replica by replica would
//! cost a spinning disk a seek for every extent.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use protocol::Handle;
use runtime::disk::{self, Mode};

use crate::disk::{Disk, ReplicaGuard, State};
use crate::error::is_out_of_space;
use crate::layout::ReplicaName;
use crate::read::{Source, read_one_turn};
use crate::receive::Draft;
use crate::span::{Place, Span};
use crate::state::{Access, Class, DrainOrder};
use crate::{StoreError, write};

/// How many replicas' files may be being written at once, so that their syncs overlap.
const CONCURRENT_REPLICAS: usize = 8;
/// How many health checks pass before a segment that couldn't be emptied is tried again.
const RETRY_CHECKS: u32 = 10;

/// One replica's share of a segment.
struct Share {
    generation: u64,
    /// Each with its position, in order.
    pieces: VecDeque<(u32, Bytes)>,
}

/// Drains segments whenever the log calls for it, for as long as the store is open.
pub async fn run(disk: Arc<Disk>) {
    loop {
        let poll = |state: &mut State| {
            let now = runtime::now();
            let age_min = match state.log.is_idle(&disk.config, now) {
                true => Some(Duration::ZERO),
                false => (!state.queue.has_backlog(now)).then_some(disk.config.drain_delay),
            };
            // Readers wait for a seal, which has its replica locked. After a restart, that may take all of the disk's time.
            let age_min = age_min.filter(|_| state.locked.is_empty());
            let order = state.log.next_to_drain(&disk.config, state.space.free_bytes, age_min, now);
            order.filter(|_| !state.has_failed())
        };
        // Appends stay held from one forced drain to the next, or the log would grow by what they take in between.
        let order = poll(&mut disk.state());
        disk.state().queue.hold_appends_to_drain(order.is_some_and(|order| order.is_forced));
        write::submit(&disk);
        if let Some(DrainOrder { segment, is_forced }) = order {
            if is_forced {
                runtime::cover("a drain holds up appends");
            }
            let _ = drain_segment(&disk, segment).await;
        } else if runtime::timeout(disk.config.idle_timeout, disk.until_work(poll)).await.is_ok() {
            continue;
        }
        rename_drained_replicas(&disk).await;
    }
}

/// Drains all that has been appended so far.
pub async fn drain_all(disk: Arc<Disk>) -> Result<(), StoreError> {
    let segments: Vec<_> = disk.change(|state| {
        state.log.close_head(runtime::now());
        state.log.all().filter(|segment| segment.live_bytes > 0).map(|segment| segment.id.number).collect()
    });
    for segment in segments {
        disk.until(|state| state.log.get(segment).is_none_or(|it| !it.is_being_written()).then_some(()))
            .await;
        drain_segment(&disk, segment).await?;
    }
    rename_drained_replicas(&disk).await;
    Ok(())
}

/// Whatever can't be read or written stays in the log, and the rest is drained all the same.
async fn drain_segment(disk: &Arc<Disk>, number: u32) -> Result<(), StoreError> {
    let (mut spans, mut shares) = (VecDeque::new(), BTreeMap::new());
    let _pinned = {
        let state = disk.state();
        let Some(segment) = state.log.get(number) else { return Ok(()) };
        let path = segment.path.clone();
        for (handle, extent) in state.extents_in(segment) {
            let replica = state.replicas.get(handle).expect("it has an extent");
            if replica.has_gap_before(number) {
                continue;
            }
            let place = Place::Log { segment: path.clone(), offset: extent.offset };
            spans.push_back(Span { handle, position: extent.position, length: extent.length, place });
            shares.entry(handle).or_insert(Share { generation: replica.generation, pieces: VecDeque::new() });
        }
        path
    };
    let mut outcome = read_shares(disk, spans, &mut shares).await;
    let writes = stream::iter(shares).map(|(handle, share)| write_share(disk, number, handle, share));
    let mut writes = writes.buffer_unordered(CONCURRENT_REPLICAS);
    while let Some(written) = writes.next().await {
        outcome = outcome.and(written);
    }
    let retry_at = runtime::now() + disk.config.check_interval * RETRY_CHECKS;
    disk.change(|state| {
        if outcome == Err(StoreError::Full) {
            // This segment is finished once there is room. Beginning others would use that room up, and free none.
            state.space.free_bytes = 0;
        } else {
            state.log.get_mut(number).retry_at = retry_at;
        }
        state.is_active = true;
    });
    outcome
}

/// A replica that has an unreadable extent is taken out of `shares`.
async fn read_shares(
    disk: &Arc<Disk>,
    mut spans: VecDeque<Span>,
    shares: &mut BTreeMap<Handle, Share>,
) -> Result<(), StoreError> {
    let mut outcome = Ok(());
    while !spans.is_empty() {
        let (mut taken, read) = read_one_turn(disk, &mut spans, Class::Drain, Source::Drive).await;
        taken.split_off(read.pieces.len()).into_iter().rev().for_each(|unread| spans.push_front(unread));
        if let Some(error) = read.error {
            let unreadable = taken.last().expect("the read of some span failed").handle;
            shares.remove(&unreadable);
            spans.retain(|span| span.handle != unreadable);
            outcome = Err(error);
        }
        note_progress(disk, read.pieces.iter().map(Bytes::len).sum());
        for (span, piece) in taken.into_iter().zip(read.pieces) {
            shares.entry(span.handle).and_modify(|share| share.pieces.push_back((span.position, piece)));
        }
    }
    outcome
}

/// The replica is locked only for one turn at a time, so that a seal doesn't wait for the whole share.
async fn write_share(
    disk: &Arc<Disk>,
    segment: u32,
    handle: Handle,
    mut share: Share,
) -> Result<(), StoreError> {
    loop {
        // Whoever locks an open replica waits for its appends, which a forced drain holds up.
        let Some(guard) = disk.lock_unless_closing(handle).await else {
            runtime::cover("a drain passes over a replica that is being closed");
            return Ok(());
        };
        let name = disk
            .state()
            .replicas
            .get(handle)
            .filter(|it| it.generation == share.generation)
            .map(|it| it.name);
        // A replica that has been cut or replaced since its share was read must not be given those bytes.
        let Some(name) = name else { return Ok(()) };
        let wanted_bytes = share.pieces.iter().map(|(_, piece)| piece.len()).sum();
        let begin = |granted_bytes| {
            write_and_sync(name.path(&disk.dir), take_front(&mut share.pieces, granted_bytes))
        };
        match disk.transfer(Class::Drain, Access::Write, wanted_bytes, begin).await {
            Ok(bytes) => {
                disk.state().drained_bytes_total += bytes as u64;
                note_progress(disk, bytes);
            }
            Err(error) if is_out_of_space(&error) => return Err(disk.write_failed(&error)),
            // A write beside a bad sector fails as a read of it does.
            Err(error) => {
                runtime::cover("a drain failed");
                if rewrite(disk, &guard).await == Ok(true) {
                    return Ok(());
                }
                return Err(disk.suspect(handle, &error));
            }
        }
        if share.pieces.is_empty() {
            let mut state = disk.state();
            let (replica, log) = state.locked_replica(handle);
            replica.release_extents_in(segment, log);
            return Ok(());
        }
    }
}

/// Copies a closed replica into a new file, and returns whether it did. Its own may have a bad sector where only the drain
/// goes, which no scan would find and no repair would replace.
async fn rewrite(disk: &Arc<Disk>, guard: &ReplicaGuard<'_>) -> Result<bool, StoreError> {
    let handle = guard.handle;
    let (version, length) = {
        let state = disk.state();
        let replica = state.replicas.get(handle).expect("a replica stays while it is locked");
        let is_sound = !replica.may_be_short && !state.replicas.is_damaged(handle);
        if !is_sound || replica.is_being_removed || state.is_open(handle) {
            return Ok(false);
        }
        (replica.name.version, replica.length)
    };
    let mut draft = Draft::create(disk, handle, Class::Drain).await?;
    if draft.copy_from(handle, 0..length).await?.is_some() {
        return Ok(false);
    }
    runtime::cover("a replica is drained into a new file");
    draft.install(guard, version, length).await.map(|()| true)
}

/// Takes up to `bytes` from the front of a share, as runs of consecutive pieces, each with its position.
fn take_front(pieces: &mut VecDeque<(u32, Bytes)>, mut bytes: usize) -> Vec<(u32, Vec<Bytes>)> {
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
fn note_progress(disk: &Arc<Disk>, transferred_bytes: usize) {
    disk.state().queue.note_drained(transferred_bytes.div_ceil(2));
    write::submit(disk);
}

/// Marks the files that have all of their replicas' bytes as whole. The rename needs no sync, since either name is true.
async fn rename_drained_replicas(disk: &Disk) {
    let drained = |state: &State, handle| {
        state.replicas.get(handle).filter(|it| state.is_drained(it)).map(|it| it.name)
    };
    let handles: Vec<_> = {
        let state = disk.state();
        state.replicas.all().filter(|it| state.is_drained(it)).map(|it| it.name.handle).collect()
    };
    for handle in handles {
        let guard = disk.lock(handle).await;
        let name = drained(&disk.state(), handle);
        if let Some(name) = name
            && disk.rename(&guard, ReplicaName { is_whole: true, ..name }).await.is_err()
        {
            return;
        }
    }
}
