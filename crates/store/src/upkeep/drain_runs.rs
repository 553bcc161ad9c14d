//! Draining runs from memory into their replicas' files, so that the log needn't be read.
//!
//! The runs of a round are written a few at a time, in long turns between which appends go ahead. Their files are then synced
//! together, which costs the drive about as much as one sync.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use protocol::Handle;
use runtime::disk::{self, BLOCK_BYTES, File, Mode};

use super::drain::{rename_drained_replicas, take_front, verify};
use crate::append;
use crate::disk::{Disk, DrainGuard, ReplicaGuard};
use crate::error::is_out_of_space;
use crate::read::Share;
use crate::state::{Access, Class, RunReason};

/// After a run that could have waited, appends have the disk for this many times as long as it took.
const PAUSE_FACTOR: u32 = 3;
/// So many short runs can share a turn.
const CONCURRENT_RUNS: usize = 8;
const BLOCK: u32 = BLOCK_BYTES as u32;

/// One run on its way to its file.
struct RunWrite {
    handle: Handle,
    /// The replica's generation and its count of unlocks. If anybody else has had it locked, its file may have been cut or
    /// drained, or a failed sync may have dropped our writes.
    expected: (u64, u32),
    /// From the run's start to where the writing ends.
    positions: Range<u32>,
    unsynced: Option<Arc<dyn File>>,
    /// Held so that the memory isn't freed under the state's lock.
    _share: Share,
    _guard: DrainGuard,
}

pub async fn run(disk: Arc<Disk>) {
    let config = &disk.config;
    loop {
        let began = runtime::now();
        let due = disk.state().poll_runs(config, began);
        let Some((reason, handles)) = due else {
            disk.state().end_draining_runs();
            append::submit(&disk);
            let was_short = disk.state().is_short_of_memory();
            disk.rest_while_log_is_empty().await;
            let filling = disk.until_work(|state| (!was_short && state.is_short_of_memory()).then_some(()));
            let _ = runtime::timeout(config.idle_timeout.min(config.check_interval), filling).await;
            continue;
        };
        disk.state().begin_draining_runs(config);
        drain_round(&disk, reason, handles).await;
        append::submit(&disk);
        if reason < RunReason::Memory {
            disk.state().end_draining_runs();
            append::submit(&disk);
            runtime::sleep((began.elapsed() * PAUSE_FACTOR).min(config.check_interval)).await;
        }
    }
}

async fn drain_round(disk: &Arc<Disk>, reason: RunReason, handles: Vec<Handle>) {
    match reason {
        RunReason::Short => runtime::cover("short extents are drained from memory"),
        _ => runtime::cover("a run is drained from memory"),
    }
    let mut writes = Vec::new();
    let write = async |handle| (handle, write_run(disk, handle, reason).await);
    let mut writing = stream::iter(handles.clone()).map(write).buffer_unordered(CONCURRENT_RUNS);
    while let Some((handle, written)) = writing.next().await {
        match written {
            Ok(Some(write)) => writes.push(write),
            failed => give_up(disk, handle, failed.err()),
        }
    }
    let finishing = writes.into_iter().map(async |mut write| match write.finish(disk).await {
        Ok(true) => {}
        failed => give_up(disk, write.handle, failed.err()),
    });
    join_all(finishing).await;
    let is_whole = |handle| {
        let state = disk.state();
        state.replicas.get(handle).is_some_and(|it| state.is_drained(it))
    };
    // On a busy disk, the renames wait to share their syncs.
    if reason == RunReason::Idle && handles.into_iter().any(is_whole) {
        rename_drained_replicas(disk).await;
    }
}

/// The run's extents are left to be drained with their segments.
fn give_up(disk: &Disk, handle: Handle, error: Option<io::Error>) {
    disk.state().replicas.drop_run_before(handle, u32::MAX);
    if let Some(error) = error {
        runtime::cover("a drain failed");
        if is_out_of_space(&error) {
            disk.write_failed(&error)
        } else {
            disk.suspect(handle, &error)
        };
    }
}

async fn write_run(disk: &Arc<Disk>, handle: Handle, reason: RunReason) -> io::Result<Option<RunWrite>> {
    let Some((mut write, mut pieces)) = plan(disk, handle, reason).await else { return Ok(None) };
    while let Some(&(position, _)) = pieces.front().filter(|(position, _)| *position < write.positions.end) {
        let (end, expected) = (write.positions.end, write.expected);
        let begin = |granted_bytes: usize| {
            let turn_end = end.min((position + granted_bytes as u32).next_multiple_of(BLOCK));
            let (_, taken) = take_front(&mut pieces, (turn_end - position) as usize).remove(0);
            let disk = disk.clone();
            async move {
                let Some(guard) = lock_if_untouched(&disk, handle, expected) else { return Ok(None) };
                let path = guard.name_and_length().0.path(&disk.dir);
                let unsynced = write_turn(&path, position..turn_end, taken, reason).await?;
                disk.state().drained_bytes_total += u64::from(turn_end - position);
                io::Result::Ok(Some(unsynced))
            }
        };
        let access = if reason == RunReason::Idle { Access::UnsyncedWrite } else { Access::Write };
        let written = disk.transfer(Class::Run, access, (end - position) as usize, begin).await?;
        let Some(unsynced) = written else { return Ok(None) };
        write.unsynced = unsynced;
        // Appends that a forced drain holds would otherwise wait for these writes too.
        disk.state().queue.note_drained((pieces.front().map_or(end, |(next, _)| *next) - position) as usize);
        append::submit(disk);
        write.expected.1 = write.expected.1.wrapping_add(1);
    }
    Ok(Some(write))
}

/// Also returns the pieces that are yet to be written. It is `None` if there are none, or if they have rotted in memory.
async fn plan(
    disk: &Arc<Disk>,
    handle: Handle,
    reason: RunReason,
) -> Option<(RunWrite, VecDeque<(u32, Bytes)>)> {
    let guard = disk.begin_draining(handle).await;
    let (share, expected, drained_end, may_leave_tail) = {
        let state = disk.state();
        let replica = state.replicas.get(handle).filter(|it| !it.name.is_whole && it.gap.is_none())?;
        let share = Share { generation: replica.generation, pieces: replica.run_pieces() };
        let may_leave_tail = reason == RunReason::Memory && state.is_open(handle);
        (share, (replica.generation, replica.unlock_count), replica.run.as_ref()?.drained_end, may_leave_tail)
    };
    let (start, mut end) =
        (share.pieces.front()?.0, share.pieces.back().map(|(at, it)| at + it.len() as u32)?);
    // Whole blocks can bypass the page cache, and the next write then begins with one too.
    if may_leave_tail && end / BLOCK * BLOCK > start.max(drained_end) {
        end = end / BLOCK * BLOCK;
    }
    let share = runtime::on_disk_thread(async move { verify(handle, &share).ok().map(|()| share) }).await?;
    let mut pieces = share.pieces.clone();
    take_front(&mut pieces, drained_end.saturating_sub(start) as usize);
    Some((
        RunWrite { handle, expected, positions: start..end, unsynced: None, _share: share, _guard: guard },
        pieces,
    ))
}

/// Returns the file, if it has yet to be synced. Bytes are left in the page cache only if the log is idle, since
/// an append would wait for all of them at once.
async fn write_turn(
    path: &Path,
    positions: Range<u32>,
    pieces: Vec<Bytes>,
    reason: RunReason,
) -> io::Result<Option<Arc<dyn File>>> {
    let file = disk::open(path, Mode::Update).await?;
    if positions.start.is_multiple_of(BLOCK) && positions.end.is_multiple_of(BLOCK) {
        disk::open(path, Mode::WriteThrough).await?.write_at(positions.start.into(), pieces).await?;
        return Ok(Some(file));
    }
    file.write_at(positions.start.into(), pieces).await?;
    if reason == RunReason::Idle {
        return Ok(Some(file));
    }
    file.sync().await.map(|()| None)
}

fn lock_if_untouched(disk: &Disk, handle: Handle, expected: (u64, u32)) -> Option<ReplicaGuard<'_>> {
    let guard = disk.try_lock(handle)?;
    let found = disk
        .state()
        .replicas
        .get(handle)
        .filter(|it| !it.is_being_removed)
        .map(|it| (it.generation, it.unlock_count));
    (found == Some(expected)).then_some(guard)
}

impl RunWrite {
    /// Syncs the file, and lets go of the extents that it now has whole. Returns whether it could.
    async fn finish(&mut self, disk: &Disk) -> io::Result<bool> {
        if let Some(file) = self.unsynced.take() {
            disk.watch(Access::Write, file.sync()).await?;
        }
        let Some(_guard) = lock_if_untouched(disk, self.handle, self.expected) else { return Ok(false) };
        disk.state().handle_run_drained(self.handle, self.positions.clone(), runtime::now());
        Ok(true)
    }
}
