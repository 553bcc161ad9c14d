//! Reading as far as a bad sector.

use std::io;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use runtime::disk::{self, File, Mode};

use crate::layout::identity_path;
use crate::store::Shared;

pub(crate) const SECTOR_BYTES: usize = 512;
const TRIES: u32 = 3;
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// The start of a range, and the error that stopped it short, if one did.
pub(crate) struct PartialRead {
    pub bytes: Bytes,
    pub error: Option<io::Error>,
}

/// One bad sector fails a whole read. So a read that fails is made again sector by sector, up to the first that fails.
pub(crate) async fn read_until_error(file: &dyn File, position: u64, length: usize) -> PartialRead {
    let error = match file.read_at(position, length).await {
        Ok(bytes) => return PartialRead { bytes, error: None },
        Err(error) => Some(error),
    };
    let mut bytes = BytesMut::new();
    while bytes.len() < length {
        let from = position + bytes.len() as u64;
        let wanted = (SECTOR_BYTES - from as usize % SECTOR_BYTES).min(length - bytes.len());
        match file.read_at(from, wanted).await {
            Ok(sector) if !sector.is_empty() => bytes.extend_from_slice(&sector),
            _ => break,
        }
    }
    PartialRead { bytes: bytes.freeze(), error }
}

impl Shared {
    /// What precedes a bad sector in the range, if it has one: a read that fails again and again, on a disk that
    /// otherwise reads. Fails if the disk doesn't.
    pub async fn find_bad_sector(
        &self,
        file: &dyn File,
        position: u64,
        length: usize,
    ) -> io::Result<Option<Bytes>> {
        let mut readable = Bytes::new();
        for _ in 0..TRIES {
            let PartialRead { bytes, error: Some(_) } = read_until_error(file, position, length).await else {
                return Ok(None);
            };
            readable = bytes;
            runtime::sleep(RETRY_DELAY).await;
            self.check_drive_reads().await?;
        }
        Ok(Some(readable))
    }

    pub async fn check_drive_reads(&self) -> io::Result<()> {
        // Only an answer from the drive shows that it reads, and the identity was cached a moment ago.
        disk::open(&identity_path(&self.dir), Mode::Read).await?.evict().await?;
        self.check_identity().await.map(drop)
    }
}
