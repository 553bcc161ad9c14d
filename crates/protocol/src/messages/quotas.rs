//! Operator to coordinator: how much of the coordinators' memory, and of the disks, clients may use.

use serde::{Deserialize, Serialize};

use super::changes::Once;
use crate::level::Added;
use crate::{FilePath, TokenId};

requests! {
    780: GetQuotas => QuotaReport, |_| Admin, repeatable "it changes nothing";
    781: Once<SetQuota> => (), |_| Admin, once nonce;
    782: GetByteReport => ByteReport, |_| Observer, reads super::REPORT_BYTES;
    783: Once<SetByteQuota> => (), |_| Admin, once nonce;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Resource {
    /// Files and directories, with those in the trash.
    Names,
    /// Leases that aren't sealed: one for each file that is being appended to.
    Leases,
    /// Chunks that are finished or sealed, however short, with those in the trash.
    Chunks,
}

/// Lowering a quota takes nothing away. It only refuses more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub cluster: u64,
    pub per_token: u64,
}

/// `None` leaves a limit as it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetQuota {
    pub resource: Resource,
    pub cluster: Option<u64>,
    pub per_token: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetQuotas;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaReport {
    pub names: QuotaUsage,
    pub leases: QuotaUsage,
    pub chunks: QuotaUsage,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaUsage {
    pub quota: Quota,
    pub used: u64,
    /// The few tokens that use most, largest first.
    pub top_tokens: Vec<(TokenId, u64)>,
}

/// A limit on one copy of stored bytes. Lowering it takes nothing away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ByteLimit {
    Bytes(u64),
    /// Of what the cluster's disks could hold in three copies, as that changes.
    Percent(u8),
}

impl ByteLimit {
    /// `None` for a percentage of a capacity that isn't known yet.
    pub fn bytes(self, capacity_bytes: Option<u64>) -> Option<u64> {
        match self {
            Self::Bytes(bytes) => Some(bytes),
            Self::Percent(percent) => Some((capacity_bytes? / 100).saturating_mul(percent.into())),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetByteQuota {
    pub added: Added<1>,
    /// `None` sets the quota of each token.
    pub path: Option<FilePath>,
    /// `None` clears the quota.
    pub limit: Option<ByteLimit>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetByteReport(pub Added<1>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ByteReport {
    pub per_token: Option<ByteLimit>,
    pub per_token_bytes: Option<u64>,
    /// The few tokens that use most, largest first.
    pub top_tokens: Vec<(TokenId, u64)>,
    /// The paths that are nearest to their quotas, and then the largest directories in the root. There are at most a hundred.
    pub paths: Vec<(FilePath, Usage)>,
}

/// The totals of a file, or of all the files beneath a directory. Open chunks count as of their last heartbeats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    pub files: u64,
    pub records: u64,
    /// The records' size as they were appended. Writers' claims for their packs can make it wrap.
    pub payload_bytes: u64,
    /// What one copy of them takes, with the headers of their frames.
    pub stored_bytes: u64,
    /// One copy of what has been trimmed from the files, and is kept for snapshots.
    pub held_bytes: u64,
}

impl Size {
    pub fn charged_bytes(&self) -> u64 {
        self.stored_bytes.wrapping_add(self.held_bytes)
    }

    /// This total, once one of its parts has gone from `before` to `after`.
    pub fn replacing(self, before: Self, after: Self) -> Self {
        let next =
            |field: fn(&Self) -> u64| field(&self).wrapping_sub(field(&before)).wrapping_add(field(&after));
        Self {
            files: next(|it| it.files),
            records: next(|it| it.records),
            payload_bytes: next(|it| it.payload_bytes),
            stored_bytes: next(|it| it.stored_bytes),
            held_bytes: next(|it| it.held_bytes),
        }
    }
}

/// The space that a file or a directory takes, and may take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub size: Size,
    /// What was removed from its path or from beneath that, and has yet to be purged.
    pub trash_bytes: u64,
    /// The quota that is set on this very path. Those of the directories above it apply too.
    pub quota_bytes: Option<u64>,
    /// A file there has a failed lease that has yet to be sealed, so `size` may lack any number of records.
    pub awaits_seal: crate::level::Hint<2, bool>,
}

impl Usage {
    /// What counts against its quota.
    pub fn charged_bytes(&self) -> u64 {
        self.size.charged_bytes().saturating_add(self.trash_bytes)
    }

    pub fn quota_percent(&self) -> Option<u64> {
        Some(percent_of(self.charged_bytes(), self.quota_bytes?))
    }
}

/// It is 100 or more exactly when the quota has been reached.
pub fn percent_of(used: u64, quota: u64) -> u64 {
    (u128::from(used) * 100).checked_div(quota.into()).map_or(100, |it| it.try_into().unwrap_or(u64::MAX))
}
