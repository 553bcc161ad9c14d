//! The scrubber's place: the last replica that it verified, saved so that a restart neither repeats nor skips the rest of
//! a pass.

use std::sync::Arc;

use protocol::Handle;
use runtime::disk::{self, Mode};

use crate::disk::Disk;
use crate::layout::SCRUBBED;
use crate::state::Access;

/// More than any handle takes as text.
const FILE_BYTES_MAX: usize = 128;

/// `None` if no place was saved, or if it can't be read.
pub async fn load(disk: &Disk) -> Option<Handle> {
    let reading =
        async { disk::open(&disk.dir.join(SCRUBBED), Mode::Read).await?.read_at(0, FILE_BYTES_MAX).await };
    let bytes = disk.watch(Access::Read, reading).await.ok()?;
    str::from_utf8(&bytes).ok()?.strip_suffix('\n')?.parse().ok()
}

/// A failure is only logged, since it costs no more than some scrubbing.
pub async fn save(disk: Arc<Disk>, handle: Handle) {
    if disk.state().check_writable().is_err() {
        return;
    }
    let saving = async {
        disk.check_identity().await?;
        disk.replace_in_turns(SCRUBBED, format!("{handle}\n").into()).await
    };
    if let Err(error) = disk.watch_syncs(2, saving).await {
        tracing::debug!(dir = %disk.dir.display(), %error, "can't save the scrubber's place");
    }
}
