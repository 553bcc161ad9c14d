//! Making the short calls that cost a spinning disk a seek or a sync each, one between two commit groups.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use runtime::disk::{self, BLOCK_BYTES, File, Mode};
use tokio::sync::oneshot;

use crate::disk::{Disk, Turn};
use crate::layout::LOG;
use crate::state::Chore;

/// A chore then goes without a turn, so that no call which is stuck can hold it up.
const WAIT_MAX: Duration = Duration::from_millis(500);

impl Disk {
    /// Holds appends up until it is dropped. It is `None` at once if this disk's appends gain nothing by turns.
    pub async fn chore_turn(&self, chore: Chore) -> Option<Turn> {
        let (waiter, turn) = oneshot::channel();
        if !self.state().queue.push_chore(chore, waiter, runtime::now()) {
            return None;
        }
        self.give_turns();
        runtime::timeout(WAIT_MAX, turn).await.ok()?.ok()
    }

    /// `call` mustn't begin until it is awaited, or wait for anything but the drive.
    pub async fn in_turn<T>(&self, chore: Chore, call: impl Future<Output = T>) -> T {
        let _turn = self.chore_turn(chore).await;
        call.await
    }

    pub async fn sync_in_turn(&self, file: &dyn File) -> io::Result<()> {
        let _turn = self.chore_turn(Chore::Sync).await;
        file.sync().await
    }

    pub async fn sync_log_directory(&self) -> io::Result<()> {
        let _turn = self.chore_turn(Chore::Sync).await;
        disk::sync_dir(&self.log_home.join(LOG)).await
    }

    /// Makes these bytes all of a small file, which has yet to be synced. Until then, zeros may follow them.
    pub async fn write_in_turn(&self, path: &Path, mut bytes: Vec<u8>) -> io::Result<Arc<dyn File>> {
        let (turn, length) = (self.chore_turn(Chore::Seek(bytes.len())).await, bytes.len());
        // The page cache would leave the seek to the sync's turn.
        let mode = if turn.is_some() { Mode::WriteThrough } else { Mode::Create };
        if mode == Mode::WriteThrough {
            bytes.resize(length.next_multiple_of(BLOCK_BYTES), 0);
        }
        let file = disk::open(path, mode).await?;
        file.write_at(0, vec![Bytes::from(bytes)]).await?;
        file.set_length(length as u64).await.map(|()| file)
    }

    /// Like [`disk::replace`], for a file at the top of the disk's directory.
    pub async fn replace_in_turns(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        let path = self.dir.join(name);
        let draft = path.with_added_extension("draft");
        let file = self.write_in_turn(&draft, bytes).await?;
        self.sync_in_turn(&*file).await?;
        disk::rename(&draft, &path).await?;
        let _turn = self.chore_turn(Chore::Sync).await;
        disk::sync_dir(&self.dir).await
    }
}
