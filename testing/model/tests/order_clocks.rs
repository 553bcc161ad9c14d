//! Cluster time and the leases' clocks, a millisecond at a time. The model of order trusts no clock, so it can't show
//! that writers don't stall, or that records' times are right.

use std::time::Duration;

use tallyfs_model::order::rules::clock::{COMMIT_INTERVAL, ClusterTime, LeaseClock, ceiling};
use tallyfs_model::order::rules::position::{Lanes, Position, TICK};
use tallyfs_model::order::rules::stamper::{SLACK, Stamper, TooEarly};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
const LEASE_DURATION: Duration = Duration::from_secs(10);
const START: Position = Position(1_800_000_000_000_000_000);

/// A leader, and the primaries of one file's three leases. Each primary stamps a record every millisecond.
struct Cluster {
    now_ms: u64,
    /// What the coordinators' wall clocks show, but for a little noise.
    wall_clock: Position,
    leader: Option<ClusterTime>,
    committed: Position,
    /// The file's floor, and when it was fixed.
    floor: (Position, Position),
    primaries: [Primary; 3],
    /// How long a heartbeat's reply takes to arrive.
    reply_delay: Duration,
    /// A renewal says only whether the time is running at half speed, and not for how long.
    gives_only_a_rate: bool,
}

struct Primary {
    /// How much time its monotonic clock counts in a millisecond.
    millisecond: Duration,
    heartbeat_phase_ms: u64,
    clock: LeaseClock,
    stamper: Stamper,
    live_until_ms: u64,
}

/// The worst of a stretch of time.
#[derive(Debug, Default)]
struct Worst {
    /// The longest that any live lease couldn't stamp.
    stall: Duration,
    /// Between two leases' clocks. Followers lag by this much, or twice it at half speed.
    skew: Duration,
    /// Between a lease's clock and the wall clocks.
    error: Duration,
}

impl Cluster {
    fn new() -> Self {
        let time = ClusterTime { time: START, ahead: Duration::ZERO };
        let primary = |lane, nanos, heartbeat_phase_ms| Primary {
            millisecond: Duration::from_nanos(nanos),
            heartbeat_phase_ms,
            clock: LeaseClock::new(time),
            stamper: Stamper::new(Lanes::One(lane), START, ceiling(START, LEASE_DURATION)),
            live_until_ms: LEASE_DURATION.as_millis() as u64,
        };
        Self {
            now_ms: 0,
            wall_clock: START,
            leader: Some(time),
            committed: START,
            floor: (START, START),
            // Their clocks are 100 parts in a million off, and their heartbeats come soon and long after a commit.
            primaries: [primary(0, 999_900, 1), primary(1, 1_000_000, 500), primary(63, 1_000_100, 999)],
            reply_delay: Duration::ZERO,
            gives_only_a_rate: false,
        }
    }

    fn run(&mut self, time: Duration) -> Worst {
        let (mut worst, mut stalls) = (Worst::default(), [Duration::ZERO; 3]);
        for _ in 0..time.as_millis() {
            self.step();
            for (primary, stall) in self.primaries.iter_mut().zip(&mut stalls) {
                let time = primary.clock.time();
                let is_live = self.now_ms < primary.live_until_ms;
                let is_stalled = is_live && primary.stamper.stamp(time, Position(0), [1]).is_err();
                *stall = if is_stalled { *stall + MS } else { Duration::ZERO };
                worst.stall = worst.stall.max(*stall);
                worst.error = worst.error.max(time.since(self.wall_clock)).max(self.wall_clock.since(time));
            }
            let mut times = self.primaries.each_ref().map(|it| it.clock.time());
            times.sort();
            worst.skew = worst.skew.max(times[2].since(times[0]));
        }
        println!("{time:?}: {worst:?}");
        worst
    }

    fn step(&mut self) {
        self.now_ms += 1;
        self.wall_clock = self.wall_clock + MS;
        self.leader = self.leader.map(|time| time.after(MS));
        if self.leader.is_some() && self.now_ms.is_multiple_of(COMMIT_INTERVAL.as_millis() as u64) {
            self.commit();
        }
        for primary in &mut self.primaries {
            let before = primary.clock.time();
            primary.clock.advance(primary.millisecond);
            if let Some(mut told) = self.leader.filter(|_| self.now_ms % 1000 == primary.heartbeat_phase_ms) {
                told.time.0 -= self.reply_delay.as_nanos() as u64;
                if self.gives_only_a_rate && !told.ahead.is_zero() {
                    told.ahead = HOUR;
                }
                primary.clock.handle_renewal(told, self.reply_delay + MS / 5);
                primary.clock.raise_to(self.floor.0, self.floor.1);
                primary.stamper.raise_ceiling(ceiling(self.committed, LEASE_DURATION));
                primary.live_until_ms = self.now_ms + LEASE_DURATION.as_millis() as u64;
            }
            assert!(primary.clock.time() > before, "a lease's clock never stops or goes back");
        }
    }

    fn commit(&mut self) {
        let noise = if self.now_ms.is_multiple_of(2000) { MS } else { Duration::ZERO };
        let mut wall_clocks = [Position(0), self.wall_clock + noise, self.wall_clock + HOUR];
        let time = self.leader.expect("it has a leader").following(&mut wall_clocks);
        assert!(time.time >= self.committed);
        (self.leader, self.committed) = (Some(time), time.time);
    }

    /// The leader dies just before a commit, and the next resumes from the last one.
    fn elect(&mut self, duration: Duration) -> Worst {
        self.run(SECOND - MS * (self.now_ms % 1000 + 1) as u32);
        self.leader = None;
        let worst = self.run(duration);
        self.leader = Some(ClusterTime { time: self.committed, ahead: Duration::ZERO });
        self.commit();
        worst
    }

    fn set_wall_clocks_back(&mut self, by: Duration) {
        self.wall_clock.0 -= by.as_nanos() as u64;
    }
}

#[test]
fn a_healthy_clusters_leases_agree_and_never_stall() {
    let worst = Cluster::new().run(60 * SECOND);
    assert!(worst.stall.is_zero() && worst.skew < 2 * MS && worst.error < 2 * MS, "{worst:?}");
}

#[test]
fn a_renewal_that_gave_only_a_rate_would_turn_noise_into_half_a_second() {
    let worst = Cluster { gives_only_a_rate: true, ..Cluster::new() }.run(60 * SECOND);
    assert!(worst.error > 400 * MS, "{worst:?}");
}

#[test]
fn a_late_reply_does_not_slow_a_clock() {
    let mut cluster = Cluster::new();
    for reply_delay in [Duration::ZERO, 3 * SECOND, Duration::ZERO] {
        cluster.reply_delay = reply_delay;
        let worst = cluster.run(2 * SECOND);
        assert!(worst.stall.is_zero() && worst.error < 2 * MS, "{worst:?}");
    }
}

#[test]
fn the_ceiling_outlasts_the_lease_in_an_election_of_any_length() {
    for seconds in [1, 5, 9, 30] {
        let mut cluster = Cluster::new();
        cluster.run(2 * SECOND);
        for worst in [cluster.elect(seconds * SECOND), cluster.run(5 * SECOND)] {
            assert!(worst.stall.is_zero() && worst.error < 5 * MS, "{seconds} s: {worst:?}");
        }
    }
}

#[test]
fn wall_clocks_that_step_by_an_hour_stall_nobody() {
    let mut cluster = Cluster::new();
    cluster.wall_clock = cluster.wall_clock + HOUR;
    assert!(cluster.run(2 * SECOND).stall.is_zero());
    assert!(cluster.run(5 * SECOND).error < 2 * MS);

    cluster.set_wall_clocks_back(HOUR);
    let worst = cluster.run(5 * SECOND);
    assert!(worst.stall.is_zero() && worst.skew < 600 * MS, "{worst:?}");
    assert!(cluster.run(2 * HOUR).skew < 2 * MS);
    assert!(cluster.run(5 * SECOND).error < 2 * MS);
}

#[test]
fn elections_that_lose_time_stall_nobody() {
    let mut cluster = Cluster::new();
    cluster.set_wall_clocks_back(HOUR);
    for _ in 0..10 {
        for worst in [cluster.run(5 * SECOND), cluster.elect(SECOND)] {
            assert!(worst.stall.is_zero() && worst.skew < 600 * MS, "{worst:?}");
        }
    }
}

#[test]
fn a_floor_at_a_lost_primarys_ceiling_stalls_nobody_if_every_lease_is_raised_to_it() {
    let mut cluster = Cluster::new();
    cluster.run(2 * SECOND);
    let floor = ceiling(cluster.committed, LEASE_DURATION);
    cluster.run(2 * SECOND);
    let sibling = &mut cluster.primaries[1];
    let refusal = sibling.stamper.stamp(sibling.clock.time(), floor, [1]);
    assert!(matches!(refusal, Err(TooEarly::ForTheClock(wait)) if wait > 9 * SECOND), "{refusal:?}");

    // Each hears of the floor with its next renewal.
    cluster.floor = (floor, cluster.committed);
    assert!(cluster.run(SECOND).stall.is_zero());
    let worst = cluster.run(20 * SECOND);
    assert!(worst.stall.is_zero() && worst.skew < 2 * MS && worst.error <= 10 * SECOND, "{worst:?}");
    assert!(cluster.run(5 * SECOND).error < 2 * MS);
}

#[test]
fn no_writer_pushes_stamps_far_ahead_of_the_clock() {
    let mut stamper = Stamper::new(Lanes::One(5), START, Position::MAX);
    for above in [START + SLACK, START + HOUR, Position::MAX] {
        assert!(matches!(stamper.stamp(START, above, [1]), Err(TooEarly::ForTheClock(_))));
    }
    while stamper.stamp(START, Position(0), [4096]).is_ok() {}
    assert!(stamper.highest() > START + (SLACK - TICK) && stamper.highest() < START + SLACK + TICK);
}

#[test]
fn an_append_that_would_pass_the_ceiling_is_not_stamped_in_part() {
    let mut stamper = Stamper::new(Lanes::All, START, START + 10);
    assert_eq!(stamper.stamp(START, Position(0), [6, 5]), Err(TooEarly::ForTheCeiling));
    assert_eq!(stamper.stamp(START, Position(0), [6, 4]), Ok(vec![START + 1, START + 7]));
    assert_eq!(stamper.begin_round(START + HOUR), START + 10);
}

#[test]
fn a_pack_never_runs_into_the_next_lane() {
    let fit = |lowest, count| Lanes::One(1).fit(Position(lowest), count).0;
    assert_eq!([fit(0, 4096), fit(4097, 4095), fit(8191, 1)], [4096, 4097, 8191]);
    assert_eq!([fit(4097, 4096), fit(8192, 1)], [(1 << 18) + 4096; 2]);
}
