//! Positions, and the lanes that keep them unique in a file (O2).

use std::ops::Add;
use std::time::Duration;

pub const LANE_COUNT: u8 = 64;
/// How many consecutive positions a lane has in each tick. A pack holds no more records than this.
pub const LANE_POSITIONS: u64 = 4096;
/// Every lane has one turn in a tick.
pub const TICK: Duration = Duration::from_nanos(TICK_POSITIONS);
const TICK_POSITIONS: u64 = LANE_COUNT as u64 * LANE_POSITIONS;

/// A record's place in its file's order, which is also its time: nanoseconds of cluster time since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position(pub u64);

impl Position {
    /// Above every record's position.
    pub const MAX: Self = Self(u64::MAX);

    /// How far this is above `earlier`, or zero if it isn't.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }

    #[must_use]
    pub fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }
}

/// Sums saturate, since a position may come from a client.
impl Add<u64> for Position {
    type Output = Self;

    fn add(self, count: u64) -> Self {
        Self(self.0.saturating_add(count))
    }
}

impl Add<Duration> for Position {
    type Output = Self;

    fn add(self, time: Duration) -> Self {
        self + u64::try_from(time.as_nanos()).unwrap_or(u64::MAX)
    }
}

/// The positions that a lease may give to records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lanes {
    /// An exclusive lease may use every position.
    All,
    /// A concurrent lease has one lane.
    One(u8),
}

impl Lanes {
    /// The first position, from `lowest` on, that begins a run of `count` within these lanes.
    pub fn fit(self, lowest: Position, count: u64) -> Position {
        assert!((1..=LANE_POSITIONS).contains(&count), "a frame's count is checked before it is stamped");
        let Self::One(lane) = self else { return lowest };
        assert!(lane < LANE_COUNT);
        let start = Position(lowest.0 - lowest.0 % TICK_POSITIONS) + u64::from(lane) * LANE_POSITIONS;
        if lowest + count <= start + LANE_POSITIONS { lowest.max(start) } else { start + TICK }
    }
}
