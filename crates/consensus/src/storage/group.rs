//! One group commit of the log, as a block or as two that are copies of each other.

use bytes::Bytes;
use protocol::level::Level;
use serde::{Deserialize, Serialize};

use super::block::{self, BlockAddress, HEADER_BYTES};
use crate::raft_types::{Entry, EntryId, Vote};
use crate::restart_recovery::has_leapt;

/// A disk may lose this much at once, so a group's two copies are never in the same such sector.
const SECTOR_BYTES: u64 = 4096;

/// One change to the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    Vote(Vote),
    Append(Entry),
    /// Drops the entries from this index on.
    Truncate(u64),
    /// Drops the entries up to and including this one, which a snapshot covers.
    Purge(EntryId),
    /// This entry is known to be committed.
    Committed(EntryId),
}

pub struct Group {
    pub changes: Vec<Change>,
    /// It is written twice. Rot in the log's last block looks like a torn write, and a cluster's only voter may have
    /// nobody to bring back what it cuts off.
    pub is_mirrored: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum BlockKind {
    Single,
    /// Its body is padded with zeros to the end of a sector.
    Original,
    /// It follows its original, and is of the same size but for the padding.
    Mirror,
}

impl Group {
    /// The lowest level that can read it.
    pub fn level(&self) -> Level {
        let level_of = |change: &Change| {
            if let Change::Append(entry) = change { entry.content.level() } else { Level(0) }
        };
        self.changes.iter().map(level_of).max().unwrap_or_default()
    }

    pub fn encode(&self, address: BlockAddress) -> Vec<Bytes> {
        if !self.is_mirrored {
            return vec![block::encode(address, &(BlockKind::Single, &self.changes))];
        }
        let original = block::encode_padded(address, &(BlockKind::Original, &self.changes), SECTOR_BYTES);
        let mirror = block::encode(address.after(original.len()), &(BlockKind::Mirror, &self.changes));
        vec![original, mirror]
    }

    /// The group that `bytes` starts with, if one of its blocks is sound, and the size that it has when whole.
    pub fn decode(address: BlockAddress, bytes: &[u8]) -> Option<(Self, usize)> {
        let at = first_sound_block(address, bytes)?;
        let body = block::body(address.after(at), &bytes[at..])?;
        let ((kind, changes), padding) = postcard::take_from_bytes(body).ok()?;
        let size = HEADER_BYTES + body.len() - padding.len();
        let padded = address.padded(size, SECTOR_BYTES);
        match kind {
            _ if padding.iter().any(|byte| *byte != 0 || kind != BlockKind::Original) => None,
            BlockKind::Single if at == 0 => Some((Self { changes, is_mirrored: false }, size)),
            BlockKind::Original if at == 0 => Some((Self { changes, is_mirrored: true }, padded + size)),
            BlockKind::Mirror if at == padded => Some((Self { changes, is_mirrored: true }, padded + size)),
            _ => None,
        }
    }
}

pub fn first_sound_block(address: BlockAddress, bytes: &[u8]) -> Option<usize> {
    (0..bytes.len()).find(|at| block::body(address.after(*at), &bytes[*at..]).is_some())
}

/// The first and the last committed entry of each recent ballot, in order, and before those the two sides of each leap in
/// the term, which is where histories part. They outlive the entries, and so can show that a snapshot belongs to another
/// history than a member's log (S17).
#[derive(Clone, Default)]
pub struct CommitHistory(pub Vec<EntryId>);

impl CommitHistory {
    const IDS_MAX: usize = 64;

    pub fn last(&self) -> Option<EntryId> {
        self.0.last().copied()
    }

    pub fn note(&mut self, id: EntryId) {
        match &mut self.0[..] {
            [.., last] if id <= *last => {}
            [.., first, last] if first.ballot == id.ballot => *last = id,
            _ => self.0.push(id),
        }
        if self.0.len() > Self::IDS_MAX {
            let mut older = 0..Self::IDS_MAX / 2;
            let dropped = older.find(|at| !self.is_beside_leap(*at)).unwrap_or(0);
            self.0.remove(dropped);
        }
    }

    fn is_beside_leap(&self, at: usize) -> bool {
        let neighbours = &self.0[at.saturating_sub(1)..=at + 1];
        neighbours.windows(2).any(|pair| has_leapt(pair[0].ballot, pair[1].ballot))
    }
}
