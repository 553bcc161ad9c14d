//! Reading the directory back, and rewriting from memory whatever has rotted.
//!
//! A running member never reads its files. Without this, rot could gather unseen on one member after another, and show
//! only when a power cut restarted them all.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use runtime::disk::{self, Mode};

use super::block::{self, BlockAddress, HEADER_BYTES};
use super::directory::{IDENTITY, LAYER, MANIFEST, SEGMENT};
use super::{Directory, Log, MemberIdentity, Snapshots};
use crate::StateMachine;

/// With `PAUSE_DELAY`, this limits a scrub to about 100 MB/s.
const BYTES_PER_PAUSE: usize = 1 << 20;
const PAUSE_DELAY: Duration = Duration::from_millis(10);

/// Verifies every file, and rewrites those that are damaged. Fails only if a rewrite does.
pub async fn scrub<M: StateMachine>(
    directory: &Directory,
    identity: &MemberIdentity,
    log: &Log,
    snapshots: &Arc<Snapshots<M>>,
) -> io::Result<()> {
    let start_of = |file| BlockAddress::start_of(identity.id, file);
    if !is_sound(&directory.path().join(IDENTITY), BlockAddress::default(), None).await {
        warn_of_damage(IDENTITY);
        directory.write_identity(identity).await?;
    }
    for (number, length) in log.extents() {
        let sound = is_sound(&directory.numbered(SEGMENT, number), start_of(number), Some(length)).await;
        // One that has been purged meanwhile is merely missing.
        if !sound && log.extents().contains_key(&number) {
            warn_of_damage("log");
            log.rewrite().await?;
            break;
        }
    }
    let layers = snapshots.layers().await;
    let mut sound = layers.is_empty() || is_sound(&directory.path().join(MANIFEST), start_of(0), None).await;
    for layer in layers {
        let number = *layer.number;
        sound =
            sound && is_sound(&directory.numbered(LAYER, number), start_of(number), Some(layer.length)).await;
    }
    if sound {
        return Ok(());
    }
    warn_of_damage(MANIFEST);
    let snapshots = snapshots.clone();
    runtime::on_disk_thread(async move { snapshots.rewrite().await }).await
}

fn warn_of_damage(what: &str) {
    runtime::cover("a coordinator rewrites a rotten file from memory");
    tracing::warn!(
        what,
        "the coordinator's disk has damaged a file, which is being rewritten; check the disk"
    );
}

/// Whether the disk itself holds sound blocks up to `length`, or just one if that is `None`.
async fn is_sound(path: &Path, mut address: BlockAddress, length: Option<u64>) -> bool {
    let checking = async {
        let file = disk::open(path, Mode::Read).await.ok()?;
        file.evict().await.ok()?;
        let mut since_pause = 0;
        while address.position < length.unwrap_or(1) {
            let size = block::size(address, &file.read_at(address.position, HEADER_BYTES).await.ok()?)?;
            block::body(address, &file.read_at(address.position, size).await.ok()?)?;
            address = address.after(size);
            since_pause += size;
            if since_pause >= BYTES_PER_PAUSE {
                since_pause = 0;
                runtime::sleep(PAUSE_DELAY).await;
            }
        }
        Some(())
    };
    checking.await.is_some()
}
