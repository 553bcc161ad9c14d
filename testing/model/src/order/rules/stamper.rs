//! What a primary decides: each frame's position (O2, O8), and its lease's promise (O3).

use std::time::Duration;

use super::position::{Lanes, Position, TICK};

/// How far ahead of the lease's clock an append may begin. It covers the wait for a lane's turn and the usual skew
/// between primaries, and is all that a client's number can add to a position.
pub const SLACK: Duration = TICK.saturating_mul(4);

/// Why an append can't be stamped yet. Nothing of it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TooEarly {
    /// It can be stamped once the lease's clock has gone on by this much.
    ForTheClock(Duration),
    /// Only a renewal can make room.
    ForTheCeiling,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Stamper {
    lanes: Lanes,
    highest: Position,
    ceiling: Position,
}

impl Stamper {
    pub fn new(lanes: Lanes, floor: Position, ceiling: Position) -> Self {
        Self { lanes, highest: floor, ceiling }
    }

    /// The highest position that has been stamped or put into a round. Every later stamp is above it.
    pub fn highest(&self) -> Position {
        self.highest
    }

    pub fn raise_ceiling(&mut self, ceiling: Position) {
        self.ceiling = self.ceiling.max(ceiling);
    }

    /// Gives each frame of an append the position of its first record, or stamps none of them. `counts` has each frame's
    /// number of records, and `above` is the position that the writer named.
    pub fn stamp(
        &mut self,
        time: Position,
        above: Position,
        counts: impl IntoIterator<Item = u64>,
    ) -> Result<Vec<Position>, TooEarly> {
        let mut last = self.highest.max(above).max(time.previous());
        let mut positions = Vec::new();
        for count in counts {
            let position = self.lanes.fit(last + 1, count);
            last = position + (count - 1);
            positions.push(position);
        }
        match positions.first().map(|first| first.since(time + SLACK)) {
            None => {}
            Some(wait) if !wait.is_zero() => return Err(TooEarly::ForTheClock(wait)),
            Some(_) if last > self.ceiling => return Err(TooEarly::ForTheCeiling),
            Some(_) => self.highest = last,
        }
        Ok(positions)
    }

    /// Gives up the positions up to `time`, and returns the position for a round to carry to the secondaries.
    pub fn begin_round(&mut self, time: Position) -> Position {
        self.highest = self.highest.max(time.min(self.ceiling));
        self.highest
    }
}

/// The lease's promise: no record beyond its commit mark will be at or below this.
///
/// `heard` has the highest position that each replica has taken while unfenced, in a batch or a round. A seal may rest on
/// any one of them, so only what all three have heard counts.
pub fn promise(heard: [Position; 3], first_uncommitted: Option<Position>) -> Position {
    heard.into_iter().fold(first_uncommitted.map_or(Position::MAX, Position::previous), Position::min)
}
