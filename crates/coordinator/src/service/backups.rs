//! Streaming a backup of the catalog, a block at a time, while it goes on changing.

use std::collections::BTreeSet;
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

pub(super) struct BackupStream {
    nonce: Nonce,
    /// `None` follows the last block.
    blocks: mpsc::Receiver<Option<Bytes>>,
    sent_count: u64,
    /// The last block sent, kept in case its reply was lost.
    last: Option<Bytes>,
}

impl Leader {
    pub async fn begin_backup(self: Arc<Self>, begin: BeginBackup) -> Result<CatalogInfo, Refusal> {
        if let Some((cluster, earlier)) = begin.replaces
            && cluster == self.cluster()
            && !self.read(|catalog| catalog.has_applied(earlier))
        {
            if self.read(|catalog| catalog.is_in_history(earlier)) {
                return Err(Refusal::Invalid(
                    "the backup that is there has history that `accept-loss` gave up, and may be its only copy; move it away"
                        .to_owned(),
                ));
            }
            return Err(Refusal::Invalid(format!(
                "the backup that is there is newer than the coordinators' data, which lacks its log entry {}, so they may \
                 have lost history; restore it, or move it away",
                earlier.index
            )));
        }
        // The commit marks are all that can tell a restored catalog that a lease's disks no longer hold what was
        // acknowledged before the backup. A lease that can't be sealed mustn't prevent backups, so the wait is bounded.
        let mut asked = BTreeSet::new();
        let mut reported = Vec::new();
        for timeout in [BeginBackup::REPORT_TIMEOUT, BeginBackup::NEW_LEASE_TIMEOUT] {
            let mut leases: Vec<_> =
                self.read(|catalog| catalog.leases().map(|grant| grant.lease.id).collect());
            leases.retain(|lease| asked.insert(*lease));
            let unreported = self.await_reports(leases.clone(), timeout).await;
            reported.extend(leases.into_iter().filter(|lease| !unreported.contains(&lease.file)));
        }
        self.confirm().await?;
        let mut backup = Backup { cluster: self.cluster(), machine: self.read(Catalog::clone) };
        backup.machine.mark_reported_to_backup(reported);
        // With the key, whoever can take or read a backup could forge file tokens. A restored leader draws a new one.
        backup.machine.discard_signing_key();
        let (info, (sender, blocks)) = (backup.machine.info(), mpsc::channel(1));
        *self.backup.lock().await =
            Some(BackupStream { nonce: begin.nonce, blocks, sent_count: 0, last: None });
        self.spawn(async move {
            for block in backup.blocks(backup.machine.log_position()).map(Some).chain([None]) {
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
        let mut stream = self.backup.lock().await;
        let stream = stream.as_mut().filter(|it| it.nonce == read.nonce).ok_or_else(dropped)?;
        if read.block == stream.sent_count {
            stream.last = stream.blocks.recv().await.ok_or_else(dropped)?;
            stream.sent_count += 1;
        }
        let is_last_sent = stream.sent_count.checked_sub(1) == Some(read.block);
        is_last_sent.then(|| stream.last.clone()).ok_or_else(dropped)
    }
}
