//! Making the files of the pool, which `state/pool.rs` describes, and turning them into segments.

use std::io;
use std::sync::Arc;

use runtime::disk::{self, BLOCK_BYTES, Mode};

use super::GroupWriter;
use crate::disk::{Disk, remove_leftover};
use crate::layout::{FILLING, LOG, SegmentId, pool_path};
use crate::state::{Access, Chore, Class};

/// How many health checks pass after a file couldn't be filled.
const RETRY_CHECKS: u32 = 30;

/// Adds files to the pool for as long as it should have more.
pub async fn fill_pool(disk: Arc<Disk>) {
    loop {
        let salt = runtime::random();
        match fill_file(&disk, salt).await {
            Ok(true) => disk.state().log.pool.salts.push(salt),
            unfinished => {
                remove_leftover(&disk.log_home.join(LOG).join(FILLING)).await;
                if let Err(error) = unfinished {
                    tracing::debug!(dir = %disk.dir.display(), %error, "can't add a file to the log's pool");
                    runtime::sleep(disk.config.check_interval * RETRY_CHECKS).await;
                }
                break;
            }
        }
    }
    disk.state().log.pool.is_being_filled = false;
}

/// Returns whether the file was wanted to the end. It gets its name only once all of it is durable.
async fn fill_file(disk: &Arc<Disk>, salt: u64) -> io::Result<bool> {
    let is_wanted = || disk.state().should_fill_pool(&disk.config, runtime::now());
    if !is_wanted() {
        return Ok(false);
    }
    let draft = disk.log_home.join(LOG).join(FILLING);
    let file = disk::open(&draft, Mode::WriteThrough).await?;
    let length = (disk.state().log.segment_bytes as usize).next_multiple_of(BLOCK_BYTES);
    file.set_length(0).await?;
    // Not every file system can. If there is really no room, a write says so.
    let _ = file.allocate(length as u64).await;
    let mut position = 0;
    while position < length {
        if !is_wanted() {
            return Ok(false);
        }
        // A reader asks for its next turn only once the last has ended, so whatever the shares, it would get every other one.
        if disk.state().queue.has_awaited_work(runtime::now()) {
            runtime::sleep(disk.config.check_interval).await;
            continue;
        }
        let begin = |granted_bytes: usize| {
            let (file, bytes) =
                (file.clone(), granted_bytes.next_multiple_of(BLOCK_BYTES).min(length - position));
            let filler = SegmentId { number: 0, salt }.filler(bytes);
            async move { file.write_at(position as u64, vec![filler]).await.map(|()| bytes) }
        };
        // Beside appends, one long write after a quick group gets more done than a short one after each.
        let (long_bytes, is_chore) =
            (3 * disk.config.transfer_bytes, disk.state().queue.has_chores_take_turns(runtime::now()));
        position += if is_chore {
            disk.in_turn(Chore::Seek(long_bytes), disk.watch(Access::Write, begin(long_bytes))).await?
        } else {
            disk.transfer(Class::Scrub, Access::Write, length - position, begin).await?
        };
    }
    disk.in_turn(Chore::Sync, disk.watch(Access::Write, file.sync())).await?;
    disk::rename(&draft, &pool_path(&disk.log_home, salt)).await?;
    // If this fails, a power cut only makes the pool smaller.
    let _ = disk.watch(Access::Write, disk.sync_log_directory()).await;
    runtime::cover("a file is added to the log's pool");
    Ok(true)
}

/// Makes the pool's file of this salt into the segment `id`. If that fails, the file is gone, and `id` mustn't be used.
pub async fn take(disk: &Disk, id: SegmentId) -> Option<GroupWriter> {
    let (from, to) = (pool_path(&disk.log_home, id.salt), id.path(&disk.log_home));
    let taking = async {
        disk::rename(&from, &to).await?;
        // A power cut must never put a file that has been written to back in the pool.
        disk.sync_log_directory().await?;
        let file = disk::open(&to, Mode::WriteDirect).await?;
        let length = file.length().await? / BLOCK_BYTES as u64 * BLOCK_BYTES as u64;
        runtime::cover("a segment is taken from the pool");
        io::Result::Ok(GroupWriter::over_filler(id, file, length))
    };
    let taken = disk.watch_log_syncs(1, taking).await;
    if let Err(error) = &taken {
        tracing::debug!(dir = %disk.dir.display(), %error, "can't use a file of the log's pool");
        remove_leftover(&to).await;
        remove_leftover(&from).await;
    }
    taken.ok()
}
