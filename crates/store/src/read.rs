//! Serving a replica's bytes.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use protocol::{Handle, Version};
use runtime::disk::{self, File, Mode};

use crate::StoreError;
use crate::replica_table::Replica;
use crate::sectors::{PartialRead, read_until_error};
use crate::store::Shared;

impl Shared {
    /// Gives what could be read, and the error that stopped it short, if one did.
    pub async fn read(
        self: &Arc<Self>,
        handle: Handle,
        version: Version,
        position: u32,
        length: u32,
    ) -> Result<(Bytes, Option<StoreError>), StoreError> {
        let mut guard = None;
        loop {
            let replica = self.table.lock().get(handle).filter(|replica| replica.version == version);
            let replica = replica.ok_or(StoreError::NoReplica)?;
            let length = length.min(replica.length.saturating_sub(position));
            if replica.unreplayed_from.is_some_and(|from| position + length > from) {
                return Err(StoreError::Unreplayed(handle));
            }
            match self.read_file(handle, replica, position, length).await {
                Ok(PartialRead { bytes, error }) => {
                    return Ok((bytes, error.map(|it| self.read_failed(handle, &it))));
                }
                // Its name may be changing. Under the replica's lock, the table and the directory agree.
                Err(error) if error.kind() == io::ErrorKind::NotFound && guard.is_none() => {
                    runtime::cover("a read raced with a rename");
                    guard = Some(self.chunk_locks.lock(handle).await);
                }
                Err(error) => return Err(self.read_failed(handle, &error)),
            }
        }
    }

    async fn read_file(
        self: &Arc<Self>,
        handle: Handle,
        replica: Replica,
        position: u32,
        length: u32,
    ) -> io::Result<PartialRead> {
        if length == 0 {
            return Ok(PartialRead { bytes: Bytes::new(), error: None });
        }
        let permit = self.read_permits.clone().acquire_owned().await.expect("it is never closed");
        let shared = self.clone();
        // The permit goes with the thread, which a hung disk keeps long after the reader has given up.
        runtime::on_disk_thread(async move {
            let _permit = permit;
            let reading = async {
                let file = shared.file(handle, replica, Mode::Read).await?;
                Ok(read_until_error(&*file, position.into(), length as usize).await)
            };
            shared.watchdog.read(reading).await
        })
        .await
    }

    /// A replica's file, which is kept open for the next append or read.
    pub async fn file(&self, handle: Handle, replica: Replica, mode: Mode) -> io::Result<Arc<dyn File>> {
        if let Some(borrower) = self.journal.borrower(handle) {
            return Ok(borrower.file.clone());
        }
        if let Some(file) = self.table.lock().file(handle, mode) {
            return Ok(file);
        }
        let file = disk::open(&self.path_of(handle, replica.name_version), mode).await?;
        let limit = self.config.open_files.saturating_sub(self.journal.open_files());
        self.table.lock().keep_open(handle, replica.serial, file.clone(), mode, limit);
        Ok(file)
    }
}
