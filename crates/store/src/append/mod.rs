//! Writing commit groups, and making the files that they need: segments of the log, their indexes, and replicas' names.

mod group_writer;
mod pool;
mod recycling;
mod segment_files;

use std::sync::Arc;

use runtime::disk::{self, Mode};

pub use self::group_writer::{GroupWrite, GroupWriter, Room};
pub use self::pool::fill_pool;
pub use self::segment_files::{index_and_remove_segments, prepare_segments, remove_unwanted_files};
use crate::disk::{Disk, State, remove_leftover};
use crate::layout::ReplicaName;
use crate::state::{Access, Chore, GroupId};

/// Starts as many commit groups as should be in flight now, each on a disk thread.
pub fn submit(disk: &Arc<Disk>) {
    loop {
        let (first, timer) = disk.step(|state| {
            let now = runtime::now();
            (state.poll_write(now), state.poll_write_timer(now))
        });
        timer.inspect(|at| submit_at(disk, *at));
        let Some(first) = first else { return };
        disk.call_begun.notify_one();
        runtime::spawn_on_disk_thread(write_groups(disk.clone(), first));
        submit_later(disk);
    }
}

/// Writes one commit group, and goes on to the next for as long as one is waiting, which spares a change of thread.
async fn write_groups(disk: Arc<Disk>, first: (GroupId, u64, GroupWrite)) {
    let mut next = Some(first);
    while let Some((id, call, write)) = next {
        let result = write.run(&disk).await;
        let now = runtime::now();
        let evicted;
        (next, evicted) = disk.step(|state| {
            state.watchdog.end(Access::log_write(state.log.is_separate), call, true);
            state.handle_written(id, result, now);
            (state.poll_write(now), state.replicas.trim_cache(disk.config.cache_bytes, now))
        });
        disk.give_turns();
        drop(evicted);
        submit(&disk);
        submit_later(&disk);
    }
}

/// In a flood, has a second commit group start when the one in flight has nearly ended.
fn submit_later(disk: &Arc<Disk>) {
    let overlap_at = {
        let (queue, now) = (&disk.state().queue, runtime::now());
        queue.overlap_at().filter(|at| now < *at && queue.has_backlog(now))
    };
    overlap_at.inspect(|at| submit_at(disk, *at));
}

fn submit_at(disk: &Arc<Disk>, at: runtime::Instant) {
    let disk = Arc::downgrade(disk);
    runtime::spawn(async move {
        runtime::sleep_until(at).await;
        disk.upgrade().inspect(submit);
    });
}

/// Creates the empty files of new replicas, and removes those that were created ahead and never used.
pub async fn create_replica_files(disk: Arc<Disk>) {
    let path = |handle| ReplicaName::first(handle).path(&disk.dir);
    loop {
        let poll = |state: &mut State| {
            let (wanted, unwanted) = (state.files_to_create(), state.take_unwanted_file());
            (!wanted.is_empty() || unwanted.is_some()).then_some((wanted, unwanted))
        };
        let (wanted, unwanted) = disk.until_work(poll).await;
        if let Some(handle) = unwanted {
            remove_leftover(&path(handle)).await;
        }
        if wanted.is_empty() {
            continue;
        }
        // The turn lasts until the files can be used, so that the very next commit group has their appends.
        let needs_sync = !disk.state().takes_births();
        let turn = if needs_sync { disk.chore_turn(Chore::Creation).await } else { None };
        let wanted = disk.state().files_to_create();
        let paths: Vec<_> = wanted.iter().copied().map(path).collect();
        let creating = runtime::on_disk_thread(async move {
            for path in paths {
                disk::open(&path, Mode::Create).await?;
            }
            Ok(())
        });
        let result = match disk.write_unsynced(creating).await {
            Ok(()) if disk.state().excuse_sync_of_new_files() => Ok(()),
            Ok(()) => disk.sync_chunks_directory_at_once().await,
            failed => failed,
        };
        let unwanted: Vec<_> =
            disk.step(|state| wanted.into_iter().filter(|it| !state.handle_created(*it, &result)).collect());
        drop(turn);
        submit(&disk);
        for handle in unwanted {
            remove_leftover(&path(handle)).await;
        }
    }
}
