//! Handing out a copy of the catalog, a block at a time, while it goes on changing.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use consensus::Backup;
use protocol::messages::recovery::{BeginBackup, CatalogInfo, ReadBackup};
use protocol::{Nonce, Refusal};
use tokio::sync::mpsc;

use super::Leader;
use crate::catalog::Catalog;

/// An old catalog takes more memory the more that the live one changes, so it isn't kept for a caller that has gone.
const READER_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct Outgoing {
    nonce: Nonce,
    /// `None` follows the last.
    blocks: mpsc::Receiver<Option<Bytes>>,
    given: u64,
    /// Kept in case its reply was lost.
    last: Option<Bytes>,
}

impl Leader {
    pub async fn begin_backup(self: Arc<Self>, begin: BeginBackup) -> Result<CatalogInfo, Refusal> {
        self.confirm().await?;
        let backup = Backup { cluster: self.cluster(), machine: self.read(Catalog::clone) };
        let (info, (sender, blocks)) = (backup.machine.info(), mpsc::channel(1));
        *self.backup.lock().await = Some(Outgoing { nonce: begin.nonce, blocks, given: 0, last: None });
        self.spawn(async move {
            for block in backup.blocks().map(Some).chain([None]) {
                if runtime::timeout(READER_TIMEOUT, sender.send(block)).await != Ok(Ok(())) {
                    return;
                }
            }
        });
        Ok(info)
    }

    pub async fn read_backup(self: Arc<Self>, read: ReadBackup) -> Result<Option<Bytes>, Refusal> {
        let dropped = || {
            let cause =
                "the backup was cut short by an election, a long pause or another backup; take it again";
            Refusal::Invalid(cause.to_owned())
        };
        let mut outgoing = self.backup.lock().await;
        let outgoing = outgoing.as_mut().filter(|it| it.nonce == read.nonce).ok_or_else(dropped)?;
        if read.block == outgoing.given {
            outgoing.last = outgoing.blocks.recv().await.ok_or_else(dropped)?;
            outgoing.given += 1;
        }
        let is_last_given = outgoing.given.checked_sub(1) == Some(read.block);
        is_last_given.then(|| outgoing.last.clone()).ok_or_else(dropped)
    }
}
