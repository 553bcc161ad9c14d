//! Using a dead segment's file for a new segment, whose commit groups then take one write each, and allocate nothing.

use std::io;
use std::path::PathBuf;

use runtime::disk::{self, Mode};

use super::GroupWriter;
use crate::disk::{Disk, remove_leftover};
use crate::layout::{LOG, SegmentId};
use crate::log::{LEAD_BYTES, SectorSums};

/// Makes a free file into the segment `id`. If that fails, the file is gone, and `id` mustn't be used.
pub async fn reuse(disk: &Disk, free: SegmentId, id: SegmentId) -> Option<GroupWriter> {
    let renaming = runtime::on_disk_thread(rename_free_file(disk.log_home.clone(), free, id));
    let renamed = disk.watch_log_syncs(5, renaming).await;
    if let Err(error) = &renamed {
        tracing::debug!(dir = %disk.log_home.display(), segment = %free, %error, "can't recycle a segment");
        // A power cut could bring the segment back, so its checksums are left for the next start to remove.
        remove_leftover(&id.path(&disk.log_home)).await;
        remove_free_file(disk, free).await;
    }
    renamed.ok()
}

async fn rename_free_file(home: PathBuf, free: SegmentId, id: SegmentId) -> io::Result<GroupWriter> {
    let sums_file = disk::open(&free.sums_path(&home), Mode::ReadDirect).await?;
    sums_file.sync().await?;
    let encoded = sums_file.read_at(0, sums_file.length().await? as usize).await?;
    let sums = SectorSums::decode_sound(&encoded).ok_or(io::ErrorKind::InvalidData)?;

    let file = disk::open(&free.free_path(&home), Mode::WriteDirect).await?;
    if file.length().await? < sums.covered_bytes() {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    file.set_length(sums.covered_bytes()).await?;
    file.sync().await?;
    // Otherwise each write would wait for the kernel to drop the pages that readers had left in its way.
    file.evict().await?;
    file.write_at(0, vec![id.filler(LEAD_BYTES)]).await?;

    // Without their checksums, a start would take the old sectors for damage.
    disk::rename(&free.sums_path(&home), &id.old_sums_path(&home)).await?;
    disk::sync_dir(&home.join(LOG)).await?;
    disk::rename(&free.free_path(&home), &id.path(&home)).await?;
    disk::sync_dir(&home.join(LOG)).await?;
    runtime::cover("a segment is recycled");
    Ok(GroupWriter::over(id, file, sums))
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
    if has_old_bytes {
        if disk.watch_log_syncs(2, writer.cut_off_old_end()).await.is_err() {
            return disk.state().log.get_mut(id.number).keep_old_bytes(runtime::now());
        }
        remove_leftover(&id.old_sums_path(&disk.log_home)).await;
    }
    let (path, file_bytes) = (id.sums_path(&disk.log_home), writer.file_bytes());
    if let Some(encoded) = writer.encode_sums(full_bytes) {
        // They are synced only if they come to be used.
        let saving = async { disk::open(&path, Mode::Create).await?.write_at(0, vec![encoded.into()]).await };
        match saving.await {
            Ok(()) => disk.state().log.free_files.note_sums(id.number),
            Err(_) => remove_leftover(&path).await,
        }
    }
    let log = &mut disk.state().log;
    let segment = log.get_mut(id.number);
    segment.bytes = file_bytes;
    segment.old_bytes_due = None;
}
