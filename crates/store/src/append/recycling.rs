//! Using a dead segment's file for a new segment, whose commit groups then take one write each, and allocate nothing.

use std::io;
use std::sync::Arc;

use runtime::disk::{self, Mode};

use super::GroupWriter;
use crate::disk::{Disk, remove_leftover};
use crate::layout::SegmentId;
use crate::log::SectorSums;
use crate::state::Chore;

/// Makes a free file into the segment `id`. If that fails, the file is gone, and `id` mustn't be used.
pub async fn reuse(disk: &Arc<Disk>, free: SegmentId, id: SegmentId) -> Option<GroupWriter> {
    let renaming = runtime::on_disk_thread(rename_free_file(disk.clone(), free, id));
    let renamed = disk.watch_log_syncs(5, renaming).await;
    if let Err(error) = &renamed {
        tracing::debug!(dir = %disk.log_home.display(), segment = %free, %error, "can't recycle a segment");
        // A power cut could bring the segment back, so its checksums are left for the next start to remove.
        remove_leftover(&id.path(&disk.log_home)).await;
        remove_free_file(disk, free).await;
    }
    renamed.ok()
}

async fn rename_free_file(disk: Arc<Disk>, free: SegmentId, id: SegmentId) -> io::Result<GroupWriter> {
    let home = &disk.log_home;
    let sums_file = disk::open(&free.sums_path(home), Mode::ReadDirect).await?;
    disk.sync_in_turn(&*sums_file).await?;
    let sums_bytes = sums_file.length().await? as usize;
    let encoded = disk.in_turn(Chore::Seek(sums_bytes), sums_file.read_at(0, sums_bytes)).await?;
    let sums = SectorSums::decode_sound(&encoded).ok_or(io::ErrorKind::InvalidData)?;

    let file = disk::open(&free.free_path(home), Mode::WriteDirect).await?;
    let length = file.length().await?;
    if length < sums.covered_bytes() {
        return Err(io::ErrorKind::UnexpectedEof.into());
    } else if length > sums.covered_bytes() {
        file.set_length(sums.covered_bytes()).await?;
        disk.sync_in_turn(&*file).await?;
    }
    // Otherwise each write would wait for the kernel to drop the pages that readers had left in its way.
    file.evict().await?;
    let mut writer = GroupWriter::over(id, file, sums);
    writer.prepare_lead().await?;

    // Without their checksums, a start would take the old sectors for damage.
    disk::rename(&free.sums_path(home), &id.old_sums_path(home)).await?;
    disk.sync_log_directory().await?;
    disk::rename(&free.free_path(home), &id.path(home)).await?;
    disk.sync_log_directory().await?;
    runtime::cover("a segment is recycled");
    Ok(writer)
}

pub async fn remove_free_file(disk: &Disk, free: SegmentId) {
    remove_leftover(&free.free_path(&disk.log_home)).await;
    remove_leftover(&free.sums_path(&disk.log_home)).await;
}

/// Rids a closed and pinned segment of its file's old bytes, and saves what it would take to recycle the file.
pub async fn finish(disk: &Disk, id: SegmentId) {
    let (writer, has_old_bytes, full_bytes) = {
        let log = &mut disk.state().log;
        let (full_bytes, segment) = (log.segment_bytes, log.get_mut(id.number));
        (segment.writer.take(), segment.old_bytes_due.is_some(), full_bytes)
    };
    let Some(mut writer) = writer else { return };
    if writer.has_old_end()
        && disk.in_turn(Chore::Seek(0), disk.watch_log_syncs(2, writer.cut_off_old_end())).await.is_err()
    {
        return disk.state().log.get_mut(id.number).keep_old_bytes(runtime::now());
    }
    if has_old_bytes {
        remove_leftover(&id.old_sums_path(&disk.log_home)).await;
    }
    let (path, file_bytes) = (id.sums_path(&disk.log_home), writer.file_bytes());
    if let Some(encoded) = writer.encode_sums(full_bytes) {
        // They are synced only if they come to be used.
        match disk.write_in_turn(&path, encoded).await {
            Ok(_) => disk.state().log.free_files.note_sums(id.number),
            Err(_) => remove_leftover(&path).await,
        }
    }
    let log = &mut disk.state().log;
    let segment = log.get_mut(id.number);
    segment.bytes = file_bytes;
    segment.old_bytes_due = None;
}
