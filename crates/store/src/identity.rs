//! Which disk this is, whose it is, and the newest decision that it has acted on.

use std::io;
use std::path::Path;

use bytes::{Buf, BufMut};
use protocol::frame::crc;
use protocol::{ClusterId, Decision, DiskId, LogIndex, Reign};
use runtime::disk;

use crate::OpenError;
use crate::layout::IDENTITY;

const MAGIC: [u8; 8] = *b"TLFSDISK";
/// The version of everything in the directory, replicas included.
const FORMAT: u32 = 1;
const RECORD_BYTES: usize = 52;
const HAS_CLUSTER: u32 = 1;
const HAS_DECISION: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Identity {
    pub disk: DiskId,
    pub cluster: Option<ClusterId>,
    pub decision: Option<Decision>,
}

enum BadRecord {
    Damaged,
    Format(u32),
}

/// The disk that an identity file is for, if either of its copies is sound.
pub fn disk_named_in(file: &[u8]) -> Option<DiskId> {
    file.chunks(RECORD_BYTES).find_map(|record| Some(Identity::decode(record).ok()?.disk))
}

impl Identity {
    /// The identity in `dir`, and whether both of its copies were sound.
    pub async fn load(dir: &Path) -> Result<Option<(Self, bool)>, OpenError> {
        let path = dir.join(IDENTITY);
        let read = disk::read(&path).await.map_err(|error| OpenError::Io { dir: dir.to_owned(), error })?;
        let Some(bytes) = read else { return Ok(None) };
        let (first, second) = bytes.split_at(bytes.len().min(RECORD_BYTES));
        match (Self::decode(first), Self::decode(second)) {
            (Ok(identity), _) | (_, Ok(identity)) => Ok(Some((identity, first == second))),
            (Err(BadRecord::Format(format)), _) => Err(OpenError::UnknownFormat { path, format }),
            (Err(BadRecord::Damaged), _) => Err(OpenError::DamagedIdentity(path)),
        }
    }

    /// The record is written twice, so that one rotten byte doesn't cost a whole disk.
    pub async fn save(self, dir: &Path) -> io::Result<()> {
        disk::replace(&dir.join(IDENTITY), self.encode().repeat(2).into()).await
    }

    fn encode(self) -> Vec<u8> {
        let mut out = MAGIC.to_vec();
        out.put_u32_le(FORMAT);
        out.put_u32_le(self.cluster.map_or(0, |_| HAS_CLUSTER) | self.decision.map_or(0, |_| HAS_DECISION));
        out.put_u64_le(self.disk.0);
        out.put_u64_le(self.cluster.map_or(0, |cluster| cluster.0));
        out.put_u64_le(self.decision.map_or(0, |decision| decision.index.0));
        out.put_u64_le(self.decision.map_or(0, |decision| decision.reign.0));
        out.put_u32_le(crc(&out));
        out
    }

    fn decode(record: &[u8]) -> Result<Self, BadRecord> {
        let mut fields = record.strip_prefix(&MAGIC).ok_or(BadRecord::Damaged)?;
        let format = fields.try_get_u32_le().map_err(|_| BadRecord::Damaged)?;
        if format != FORMAT {
            return Err(BadRecord::Format(format));
        }
        if record.len() != RECORD_BYTES || !record.ends_with(&crc(&record[..RECORD_BYTES - 4]).to_le_bytes())
        {
            return Err(BadRecord::Damaged);
        }
        let flags = fields.get_u32_le();
        let (disk, cluster) = (DiskId(fields.get_u64_le()), ClusterId(fields.get_u64_le()));
        let decision = Decision { index: LogIndex(fields.get_u64_le()), reign: Reign(fields.get_u64_le()) };
        Ok(Self {
            disk,
            cluster: (flags & HAS_CLUSTER != 0).then_some(cluster),
            decision: (flags & HAS_DECISION != 0).then_some(decision),
        })
    }
}
