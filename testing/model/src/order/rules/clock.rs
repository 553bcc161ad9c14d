//! Cluster time, as the leader keeps it and as a primary follows it (O1). No promise but a record's time rests on this.

use std::time::Duration;

use super::position::Position;

/// While any lease is open, the leader commits the time at least this often.
pub const COMMIT_INTERVAL: Duration = Duration::from_secs(1);
/// How long a commit of the time may take before a ceiling can be reached ahead of its lease's expiry.
const COMMIT_MARGIN: Duration = Duration::from_secs(1);

/// The ceiling that a renewal gives. It outlasts the lease, so it stops no append that an election wouldn't have.
pub fn ceiling(committed_time: Position, lease_duration: Duration) -> Position {
    committed_time + lease_duration + COMMIT_INTERVAL + COMMIT_MARGIN
}

/// A reading of the leader's clock, with all that is needed to tell its later readings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClusterTime {
    pub time: Position,
    /// How far it is ahead of the coordinators' wall clocks. It runs at half speed until they have caught up.
    pub ahead: Duration,
}

impl ClusterTime {
    #[must_use]
    pub fn after(self, elapsed: Duration) -> Self {
        let given_back = self.ahead.min(elapsed / 2);
        Self { time: self.time + (elapsed - given_back), ahead: self.ahead - given_back }
    }

    /// Steps forward to the median of the wall clocks, or slows down for it. They must be those of a majority of the
    /// coordinators. The leader commits a step before it tells anyone, or the time could be above their ceilings.
    #[must_use]
    pub fn following(self, wall_clocks: &mut [Position]) -> Self {
        wall_clocks.sort();
        let median = wall_clocks[(wall_clocks.len() - 1) / 2];
        Self { time: self.time.max(median), ahead: self.time.since(median) }
    }
}

/// The clock that a primary stamps one lease's records by. It never goes back and never stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeaseClock {
    cluster: ClusterTime,
    /// How far it is ahead of cluster time. It runs at half of that time's speed until that has caught up.
    ahead: Duration,
}

impl LeaseClock {
    pub fn new(told: ClusterTime) -> Self {
        Self { cluster: told, ahead: Duration::ZERO }
    }

    pub fn time(&self) -> Position {
        self.cluster.time + self.ahead
    }

    /// Takes the time that has passed on the server's monotonic clock.
    pub fn advance(&mut self, elapsed: Duration) {
        let before = self.cluster.time;
        self.cluster = self.cluster.after(elapsed);
        self.ahead = self.ahead.saturating_sub(self.cluster.time.since(before) / 2);
    }

    /// Takes the time from a renewal, which is old by anything up to the heartbeat's `round_trip`. An estimate that is
    /// within that range is left alone, so a late reply doesn't slow the clock.
    pub fn handle_renewal(&mut self, told: ClusterTime, round_trip: Duration) {
        let before = self.time();
        let time = self.cluster.time.clamp(told.time, told.time + round_trip);
        self.cluster = ClusterTime { time, ..told };
        self.ahead = before.since(time);
    }

    /// Jumps to the file's floor, which was fixed at the cluster time `fixed_at`, if that is ahead (O5). It counts on from
    /// then, so the file's leases agree however late each one hears.
    pub fn raise_to(&mut self, floor: Position, fixed_at: Position) {
        let time = floor + self.cluster.time.since(fixed_at) / 2;
        self.ahead = self.ahead.max(time.since(self.cluster.time));
    }
}
