//! The filler that a segment has where a commit group is about to be written.
//!
//! The write that completes a group goes only over filler that is durable. So a group that is incomplete has filler in it,
//! and whatever else is wrong with a group is damage, even if it reads as zeros.

use bytes::Bytes;
use protocol::level::Level;
use runtime::disk::BLOCK_BYTES;

use crate::layout::SegmentId;

/// This much of a group's beginning is always written over filler. It is two blocks, so that one bad sector can't hide
/// that the log ends there.
pub const LEAD_BYTES: usize = 2 * BLOCK_BYTES;
const WORD_BYTES: usize = 8;

impl SegmentId {
    /// No writer knows the salt, so no record can pass for filler.
    fn filler_word(self) -> [u8; WORD_BYTES] {
        (!self.salt).to_le_bytes()
    }

    pub fn filler(self, bytes: usize) -> Bytes {
        self.filler_word().repeat(bytes / WORD_BYTES).into()
    }

    /// What a group has in place of zeros, so that its sectors are not [all one byte](super::sector_sums). It is also in
    /// the parity, which a writer can shape, so it mustn't depend on the salt.
    pub(super) fn pattern(self, level: Level, bytes: usize) -> Bytes {
        let factor: u64 = if level == Level::OLDEST { 0 } else { 0x9e37_79b9_7f4a_7c15 };
        factor.wrapping_mul(u64::from(self.number) + 1).to_le_bytes().repeat(bytes / WORD_BYTES).into()
    }

    /// Whether there is any filler in these bytes, which begin a sector.
    pub(crate) fn has_filler(self, bytes: &[u8]) -> bool {
        bytes.as_chunks().0.contains(&self.filler_word())
    }

    /// Whether these bytes, which end a sector, are all zeros or all filler.
    pub(crate) fn is_blank(self, bytes: &[u8]) -> bool {
        let period = bytes.len().min(WORD_BYTES);
        let (earlier, last) = bytes.split_at(bytes.len() - period);
        ([0; WORD_BYTES].ends_with(last) || self.filler_word().ends_with(last)) && *earlier == bytes[period..]
    }
}
