//! Operator to coordinator: how many leases a file may have at once.

use serde::{Deserialize, Serialize};

use super::LONG_POLL;
use super::changes::Once;
use crate::{FilePath, Rights};

requests! {
    740: Once<SetWidth> => (), |it| Path(Rights::ADMIN, &it.change.path), waits LONG_POLL, once nonce;
    741: GetWidth => WidthInfo, |it| Path(Rights::ANY, &it.path), reads 0;
}

/// The most leases that any file has at once.
pub const MAX_WIDTH: u32 = 64;

/// The most leases that one entry of the coordinator's log grants.
pub const MAX_SUCCESSORS: u32 = 16;

/// One of a file's hash buckets. Each is in at most one current lease, and moves only to a lease which that one precedes.
/// So its writers' records are in the order of their acknowledgements, however wide the file is (W2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Bucket(u8);

impl Bucket {
    /// How many buckets a file has, and so how many leases they can spread over.
    pub const COUNT: usize = 16;

    /// The bucket of a key. Every client must get the same answer, so the hash is part of the protocol.
    pub fn of(key: &[u8]) -> Self {
        Self((crate::frame::crc(key) as usize % Self::COUNT) as u8)
    }

    pub fn all() -> impl Iterator<Item = Self> {
        (0..Self::COUNT as u8).map(Self)
    }

    /// A number below [`Self::COUNT`], whatever a peer sent.
    pub fn index(self) -> usize {
        usize::from(self.0) % Self::COUNT
    }
}

/// The bounds within which the coordinator widens and narrows a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WidthLimits {
    /// How many leases the file starts with, for a load that can't wait for it to be widened. One that no writer
    /// uses still lapses.
    pub min: u32,
    /// With 1, records are in the order of their acknowledgements.
    pub max: u32,
}

impl WidthLimits {
    /// These limits with either one changed. A new maximum takes the old minimum down with it.
    pub fn with(self, min: Option<u32>, max: Option<u32>) -> Self {
        let max = max.unwrap_or(self.max);
        Self { min: min.unwrap_or(self.min.min(max)), max }
    }
}

impl Default for WidthLimits {
    fn default() -> Self {
        Self { min: 1, max: MAX_WIDTH }
    }
}

/// Sets the limits of a file, or of each file beneath a directory that has none nearer.
///
/// It succeeds only once every such file is within the new maximum. Until then the answer is `InDoubt`, and the caller
/// asks again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetWidth {
    pub path: FilePath,
    /// `None` goes back to those of the directories above.
    pub limits: Option<WidthLimits>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetWidth {
    pub path: FilePath,
}

/// The limits that apply to a file or directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WidthInfo {
    /// The limits in force.
    pub limits: WidthLimits,
    /// Where they were set, or `None` for the defaults.
    pub set_on: Option<FilePath>,
}
