//! How far a reader has got in a file whose leases may be read side by side (W4). It does no IO.

use protocol::messages::width::MAX_WIDTH;
use protocol::{Offset, Version};
use serde::{Deserialize, Serialize};

use super::history::History;
use super::offset_set::OffsetSet;

/// The offset at which reading goes on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub offset: Offset,
    /// Whether a frame or a packed record is known to start at `offset`. If not, `offset` is a number that a user gave.
    /// A chunk's start needs no such word, so there false means that it [follows a pad](Self::after_pad).
    pub is_boundary: bool,
    /// If that is within a pack, how many of the pack's records come before it.
    #[serde(default)]
    pub index_in_pack: u32,
}

impl Place {
    pub fn boundary(offset: Offset) -> Self {
        Self { offset, is_boundary: true, index_in_pack: 0 }
    }

    /// A chunk's start, reached by a pad that the leader hadn't recorded. Should a seal lack that pad, it has cut what was read.
    /// The offset alone wouldn't show that, since a reader also gets there from a lease's short last chunk.
    pub fn after_pad(offset: Offset) -> Self {
        Self { is_boundary: false, ..Self::boundary(offset) }
    }

    /// Where the frame of a boundary starts.
    pub fn frame_start(self) -> Offset {
        Offset(self.offset.0.saturating_sub(self.index_in_pack.into()))
    }
}

/// What is left to read of one concurrent lease's range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeasePosition {
    pub version: Version,
    pub next: Place,
    /// The end of the lease's range, which is fixed (W1).
    pub end: Offset,
}

impl LeasePosition {
    pub fn is_finished(&self) -> bool {
        self.next.offset >= self.end
    }
}

/// A reader has passed every offset below `head`, except what is left of `leases`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Position {
    pub head: Place,
    /// The unfinished concurrent leases below the head, lowest first. None of them precedes another (W3).
    pub leases: Vec<LeasePosition>,
    /// No lease below the head is newer than this. It is `None` for an offset that a user gave, until that is located.
    pub version: Option<Version>,
}

impl Position {
    pub fn new(head: Place) -> Self {
        Self { head, leases: Vec::new(), version: None }
    }

    /// The position at a frame boundary that the file had reached by `version`.
    pub fn at_version(head: Offset, version: Version) -> Self {
        Self { version: Some(version), ..Self::new(Place::boundary(head)) }
    }

    /// The position that has passed exactly the offsets below `offset`, as a bound to read up to.
    pub fn before(offset: Offset) -> Self {
        Self::new(Place { offset, is_boundary: false, index_in_pack: 0 })
    }

    /// Every offset that hasn't been passed is this one or higher.
    pub fn lowest(&self) -> Offset {
        self.leases.iter().find(|lease| !lease.is_finished()).map_or(self.head, |lease| lease.next).offset
    }

    pub fn places(&self) -> impl Iterator<Item = Place> {
        self.leases.iter().map(|lease| lease.next).chain([self.head])
    }

    pub fn history(&self) -> Option<History> {
        self.version.map(|version| History { version, head: self.head.offset })
    }

    pub fn passed(&self) -> OffsetSet {
        let mut passed = OffsetSet::from(Offset(0)..self.head.offset);
        self.leases.iter().for_each(|lease| passed.remove(lease.next.offset..lease.end));
        passed
    }

    /// Where reading goes on in a concurrent lease, or at the head for `None`.
    pub fn place_mut(&mut self, lease: Option<Version>) -> &mut Place {
        let Some(version) = lease else { return &mut self.head };
        let lease = self.leases.iter_mut().find(|lease| lease.version == version);
        &mut lease.expect("a lease keeps its position while it is read").next
    }

    /// Moves the head past a concurrent lease's range, and keeps a position in it.
    pub fn enter(&mut self, lease: LeasePosition) {
        assert!(self.head.offset <= lease.next.offset, "the head only rises");
        self.head = Place::boundary(lease.end);
        self.version = self.version.max(Some(lease.version));
        self.leases.push(lease);
    }

    /// How much of this lease's range a reader that stops at this position is to read.
    pub fn end_in(&self, lease: &LeasePosition) -> Offset {
        let own = self.leases.iter().find(|own| own.version == lease.version);
        own.map_or(self.head, |own| own.next).offset.min(lease.end)
    }

    /// The position that has passed only what both have.
    pub fn intersection(mut self, other: Self) -> Self {
        if other.head.offset < self.head.offset {
            self.head = other.head;
        }
        self.leases.extend(other.leases);
        self.leases.retain(|lease| lease.next.offset < self.head.offset);
        self.leases.sort_by_key(|lease| lease.next.offset);
        self.leases.dedup_by_key(|lease| lease.version);
        self
    }

    /// Whether a reader could have got here. A cursor comes from outside, and may be forged.
    pub fn is_valid(&self) -> bool {
        let follows = |lower: &LeasePosition, higher: &LeasePosition| {
            lower.version < higher.version && lower.end <= higher.next.offset
        };
        let is_below_head = |lease: &LeasePosition| {
            !lease.is_finished() && lease.end <= self.head.offset && Some(lease.version) <= self.version
        };
        self.leases.len() <= MAX_WIDTH as usize
            && self.leases.is_sorted_by(follows)
            && self.leases.iter().all(is_below_head)
    }
}
