//! The figures behind the status page's charts.

use std::time::{Duration, UNIX_EPOCH};

use protocol::FileId;
use protocol::messages::traffic::{AppendTally, RecentAppends};
use tallyfs_coordinator::traffic::TrafficHistory;

const MS: Duration = Duration::from_millis(1);

/// A record of 1,000 bytes each millisecond, of which one in fifty is slow.
fn steady(millis: u32) -> RecentAppends {
    let mut tally = AppendTally::default();
    tally.count(millis - millis / 50, u64::from(millis) * 1000, 4 * MS);
    tally.count(millis / 50, 0, 200 * MS);
    RecentAppends { over: millis * MS, tally, busiest: vec![(FileId(7), u64::from(millis) * 1000)] }
}

#[test]
fn a_steady_load_looks_steady_however_heartbeats_fall() {
    let (mut traffic_history, mut now) = (TrafficHistory::default(), Duration::ZERO);
    for millis in [750, 1250, 50, 1200, 900].into_iter().cycle().take(1000) {
        now += millis * MS;
        traffic_history.record(&steady(millis), now);
    }
    let samples = traffic_history.samples(UNIX_EPOCH, now);
    assert_eq!(samples.len(), 599);
    for sample in samples {
        assert_eq!((sample.records, sample.bytes), (1000, 1_000_000));
        assert!((3 * MS..5 * MS).contains(&sample.median.unwrap()));
        assert!((100 * MS..250 * MS).contains(&sample.p99.unwrap()));
    }
    assert!(matches!(traffic_history.busiest(now)[..], [(FileId(7), 999_999..=1_000_000)]));
}

#[test]
fn a_quiet_cluster_shows_no_latency_and_no_busy_file() {
    let (mut traffic_history, later) = (TrafficHistory::default(), Duration::from_secs(1_000_000));
    traffic_history.record(&steady(5000), 500 * MS);
    assert!(traffic_history.samples(UNIX_EPOCH, later).iter().all(|it| (it.bytes, it.p99) == (0, None)));
    assert_eq!(traffic_history.busiest(later), []);
}
