//! The disk's stamp, which keeps rising, so that the catalog can tell an old image of the disk from the disk itself (S10).
//!
//! It has a file of its own, which is overwritten in place. No append waits for that.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use parking_lot::Mutex;
use protocol::frame::crc;
use protocol::messages::heartbeat::Stamp;
use protocol::{DiskId, LogIndex};
use runtime::Instant;
use runtime::disk::{self, BLOCK_BYTES, Mode};
use tokio::sync::Notify;

use crate::disk::Disk;
use crate::layout::STAMP;
use crate::state::Chore;

const RECORD_BYTES: usize = 28;
/// Each copy has a block to itself, so that no one bad sector has both.
const COPIES: usize = 2;
/// After a write the disk rests this many times as long as that took, so that stamps take little of a slow disk's time.
const REST_FACTOR: u32 = 15;
const REST_MAX: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_millis(250);

pub struct Stamper {
    progress: Mutex<Progress>,
    wanted: Notify,
}

struct Progress {
    saved: Stamp,
    wanted: Stamp,
    raised_at: Option<Instant>,
}

impl Stamper {
    /// A disk with no sound stamp shows the lowest, and so counts as an old image. But a read error may pass, so this fails
    /// if that is why.
    pub async fn load(dir: &Path, id: DiskId) -> io::Result<Self> {
        let saved = read(dir, id).await?;
        let progress = Mutex::new(Progress { saved, wanted: saved, raised_at: None });
        Ok(Self { progress, wanted: Notify::new() })
    }

    pub fn saved(&self) -> Stamp {
        self.progress.lock().saved
    }

    pub fn raise(&self, index: LogIndex, interval: Duration) {
        let mut progress = self.progress.lock();
        if progress.raised_at.is_none_or(|at| at.elapsed() >= interval) {
            progress.wanted = progress.wanted.next(index);
            progress.raised_at = Some(runtime::now());
            self.wanted.notify_one();
        }
    }

    /// The watchdog isn't told of these writes, since one that returned would hide a commit group that hadn't. A disk whose
    /// stamp can't be saved takes no writes until it can, or an image of any age would pass for new.
    pub async fn save_changes(self: Arc<Self>, disk: Arc<Disk>) {
        let mut is_name_durable = false;
        loop {
            self.wanted.notified().await;
            let stamp = self.progress.lock().wanted;
            let began = runtime::now();
            match runtime::on_disk_thread(save(disk.clone(), stamp, is_name_durable)).await {
                Ok(()) => {
                    self.progress.lock().saved = stamp;
                    is_name_durable = true;
                    disk.state().is_stamp_stuck = false;
                    disk.state().births.stamp_count += 1;
                }
                Err(error) => {
                    tracing::debug!(dir = %disk.dir.display(), %error, "can't save the disk's stamp");
                    disk.state().is_stamp_stuck = true;
                    disk.write_failed(&error);
                    self.wanted.notify_one();
                    runtime::sleep(RETRY_DELAY).await;
                }
            }
            // Turns leave the disk time enough, and a rest for the waits for them would make the stamps rarer.
            if !disk.state().queue.has_chores_take_turns(runtime::now()) {
                runtime::sleep(REST_MAX.min(began.elapsed() * REST_FACTOR)).await;
            }
        }
    }
}

pub async fn read(dir: &Path, id: DiskId) -> io::Result<Stamp> {
    let path = dir.join(STAMP);
    let file = match disk::open(&path, Mode::ReadDirect).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Stamp::default()),
        file => file?,
    };
    let mut newest = None;
    let mut otherwise = Ok(Stamp::default());
    for copy in 0..COPIES {
        match file.read_at((copy * BLOCK_BYTES) as u64, RECORD_BYTES).await {
            Ok(record) => newest = newest.max(decode(&record, id)),
            Err(error) => {
                let advice = format!("can't read {}: {error}; if it never reads, remove it", path.display());
                otherwise = Err(io::Error::new(error.kind(), advice));
            }
        }
    }
    newest.map_or(otherwise, Ok)
}

/// A separate log is stamped first, so its stamp is lower than the disk's only if it has gone back in time.
async fn save(disk: Arc<Disk>, stamp: Stamp, is_name_durable: bool) -> io::Result<()> {
    let id = disk.state().identity.disk;
    if disk.has_separate_log() {
        write(&disk.log_home, id, stamp, is_name_durable).await?;
    }
    let Some(turn) = (if is_name_durable { disk.chore_turn(Chore::Seek(0)).await } else { None }) else {
        return write(&disk.dir, id, stamp, is_name_durable).await;
    };
    // The seek and the sync each get a turn.
    let file = disk::open(&disk.dir.join(STAMP), Mode::WriteThrough).await?;
    file.write_at(0, vec![encode_file(id, stamp)]).await?;
    drop(turn);
    disk.sync_in_turn(&*file).await
}

pub async fn write(dir: &Path, id: DiskId, stamp: Stamp, is_name_durable: bool) -> io::Result<()> {
    let file = disk::open(&dir.join(STAMP), Mode::WriteDirect).await?;
    file.write_at(0, vec![encode_file(id, stamp)]).await?;
    if !is_name_durable {
        disk::sync_dir(dir).await?;
    }
    Ok(())
}

fn encode_file(id: DiskId, stamp: Stamp) -> Bytes {
    let mut block = encode(id, stamp);
    block.resize(BLOCK_BYTES, 0);
    block.repeat(COPIES).into()
}

fn encode(id: DiskId, stamp: Stamp) -> Vec<u8> {
    let mut out = Vec::new();
    out.put_u64_le(id.0);
    out.put_u64_le(stamp.index.0);
    out.put_u64_le(stamp.count);
    out.put_u32_le(crc(&out));
    out
}

/// `None` if the record is damaged, or is from before the directory was given this id.
fn decode(record: &[u8], id: DiskId) -> Option<Stamp> {
    let mut fields = record.get(size_of::<DiskId>()..RECORD_BYTES)?;
    let stamp = Stamp { index: LogIndex(fields.get_u64_le()), count: fields.get_u64_le() };
    (record == encode(id, stamp)).then_some(stamp)
}
