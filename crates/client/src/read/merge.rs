//! Which of a file's leases a reader goes into next, so that each writer's order is kept (W3, W5, W7). It does no IO.
//!
//! The *head* goes through the file in offset order, and reads exclusive leases itself. It steps over the range of a
//! concurrent lease, and leaves a position there. A follower reads those leases side by side, and its head moves on while
//! every unfinished lease overlaps the next one. Any other reader takes one at a time.

use std::collections::VecDeque;

use protocol::{ChunkSize, ConcurrentLease, Offset, Version};

use super::cursor::not_a_cursor;
use super::position::{LeasePosition, Place, Position};
use crate::{Error, ReadOptions};

/// How a reader goes through concurrent leases.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// One at a time, each to its seal or its commit mark, and none that is granted after the read began (W5).
    Bounded,
    /// One at a time, each to its seal (W7).
    Offsets,
    /// All at once, except that each waits for those that precede it (W3).
    SideBySide,
}

impl Order {
    pub fn of(options: &ReadOptions) -> Self {
        match (options.follow, options.offset_order) {
            (false, _) => Self::Bounded,
            (true, true) => Self::Offsets,
            (true, false) => Self::SideBySide,
        }
    }
}

pub struct Merge {
    order: Order,
    chunk_size: ChunkSize,
    /// Every frame that this has passed has been returned, or was before the start.
    position: Position,
    /// Only what this has passed is wanted.
    to: Position,
    /// The file's version when the read began, which stands for W5's list. It is known before any commit mark is.
    first_version: Option<Version>,
    /// The next concurrent leases at or above the head, with none left out.
    upcoming: VecDeque<ConcurrentLease>,
}

impl Merge {
    pub fn new(order: Order, chunk_size: ChunkSize, from: Position, to: Option<Position>) -> Self {
        let to = to.unwrap_or(Position::before(Offset(u64::MAX)));
        Self { order, chunk_size, position: from, to, first_version: None, upcoming: VecDeque::new() }
    }

    pub fn order(&self) -> Order {
        self.order
    }

    pub fn position(&self) -> &Position {
        &self.position
    }

    pub fn to(&self) -> &Position {
        &self.to
    }

    pub fn first_version(&self) -> Option<Version> {
        self.first_version
    }

    /// Whether the reader may want a lease above the head, and knows of none.
    pub fn lacks_upcoming(&self) -> bool {
        self.upcoming.is_empty() && self.position.head.offset < self.to.head.offset
    }

    /// Whether the head, whose stream has stopped at `at`, is to enter `next`. If not, the read is over.
    pub fn may_leave_head(&self, at: Offset, next: &ConcurrentLease) -> bool {
        let is_too_new = self.order == Order::Bounded && Some(next.version) > self.first_version;
        let is_reached = self.chunk_size.start_of(next.chunks.start) <= at;
        !is_too_new && is_reached && self.position.head.offset < self.to.head.offset
    }

    /// Whether the next lease may be begun beside those that are being read (W3).
    ///
    /// If so, no exclusive lease lies in between, since all of them would precede whatever follows it.
    pub fn may_enter_next(&self) -> bool {
        let Some(next) = self.upcoming.front() else { return false };
        self.order == Order::SideBySide
            && self.chunk_size.start_of(next.chunks.start) < self.to.head.offset
            && !self.position.leases.iter().any(|unfinished| next.is_preceded_by(unfinished.version))
    }

    /// Moves the head past the next lease, and returns what there is to read of it.
    pub fn enter_next(&mut self) -> Result<Option<LeasePosition>, Error> {
        let ConcurrentLease { version, chunks, .. } = self.upcoming.pop_front().expect("there is a next");
        let start = Place::boundary(self.chunk_size.start_of(chunks.start));
        let next = if start.offset < self.position.head.offset { self.position.head } else { start };
        let lease = LeasePosition { version, next, end: self.chunk_size.start_of(chunks.end) };
        // Only a forged cursor has a position in a lease that is yet to come.
        if self.position.leases.iter().any(|entered| entered.version >= version) {
            self.upcoming.clear();
            return Err(not_a_cursor());
        }
        if lease.is_finished() {
            return Ok(None);
        }
        self.position.enter(lease);
        Ok(Some(lease))
    }

    pub fn handle_upcoming(&mut self, leases: Vec<ConcurrentLease>) {
        self.upcoming = leases.into();
    }

    pub fn handle_first_version(&mut self, version: Option<Version>) {
        self.first_version = self.first_version.or(version);
    }

    /// Notes the newest version of the file that the head's stream has seen.
    pub fn handle_head_version(&mut self, version: Option<Version>) {
        self.position.version = version;
    }

    /// Notes where the stream of a concurrent lease, or of the head, has got to. Returns where the reader was before.
    pub fn advance(&mut self, lease: Option<Version>, to: Place) -> Offset {
        let place = self.position.place_mut(lease);
        let before = place.offset;
        if to.offset >= before {
            *place = to;
        }
        before
    }

    /// A lease that was read only to a commit mark, or to the reader's bound, keeps its position (W4).
    pub fn handle_stream_end(&mut self, version: Version) {
        self.position.leases.retain(|lease| lease.version != version || !lease.is_finished());
    }
}
