//! The balancer's decisions on width, from tables of rates. Its moves are in `catalog/moves.rs`.

use std::time::Duration;

use protocol::messages::heartbeat::Senders;
use protocol::messages::width::WidthLimits;
use protocol::{ChunkSize, FileId, Version};
use runtime::Instant;
use tallyfs_coordinator::balance::{Balancer, ClusterLoad, Config, FileLoad, HandOver, LeaseLoad, ranges};
use tallyfs_coordinator::lease::hand_over::HandOverCause;

/// A lease is split here above 30 MB/s.
const BUSY: ClusterLoad = ClusterLoad { mean_disk_rate: 60e6, device_count: 48, can_afford_moves: true };
/// And here above the floor of 8 MB/s.
const QUIET: ClusterLoad = ClusterLoad { mean_disk_rate: 0.0, ..BUSY };
const MB: u64 = 1_000_000;

fn at(seconds: u64) -> Instant {
    Instant::BOOT + Duration::from_secs(seconds)
}

/// A file with many writers, whose leases keep up with these rates, in MB/s.
fn file(rates: &[f64]) -> FileLoad {
    let lease = |(nth, rate): (u32, &f64)| LeaseLoad {
        version: Version(nth),
        is_active: true,
        is_concurrent: rates.len() > 1,
        rate: rate * 1e6,
        senders: Senders::default(),
        delay: Duration::from_millis(5),
        divisible_into: 30,
        is_backlogged: false,
        is_surging: false,
        is_running_out: false,
    };
    FileLoad {
        file: FileId(1),
        limits: WidthLimits::default(),
        leases: (1..).zip(rates).map(lease).collect(),
    }
}

fn with(mut load: FileLoad, change: impl Fn(&mut LeaseLoad)) -> FileLoad {
    load.leases.iter_mut().for_each(change);
    load
}

fn limited(load: FileLoad, min: u32, max: u32) -> FileLoad {
    FileLoad { limits: WidthLimits { min, max }, ..load }
}

/// How many leases each hand-over ends, and how many it grants.
fn shapes(hand_overs: &[HandOver]) -> Vec<(usize, u32)> {
    hand_overs.iter().map(|it| (it.leases.len(), it.successors)).collect()
}

fn balancer() -> Balancer {
    Balancer::new(Config::default(), at(0))
}

/// Plays a file's offered rate, second by second. Its writers spread evenly, and a lease that is offered more than its
/// `ceiling` falls behind. Returns when the file had hand-overs, and its width after them.
fn play(
    seconds: u64,
    cluster: ClusterLoad,
    ceiling: impl Fn(u64) -> f64,
    offered: impl Fn(u64) -> f64,
    elections: &[u64],
) -> Vec<(u64, usize)> {
    let (mut balancer, mut width, mut changes) = (balancer(), 1, Vec::new());
    for second in 0..seconds {
        if elections.contains(&second) {
            balancer = self::balancer();
        }
        let each = offered(second) / width as f64;
        let mut load = file(&vec![each.min(ceiling(second)); width]);
        if each > ceiling(second) {
            load =
                with(load, |lease| (lease.is_backlogged, lease.delay) = (true, Duration::from_millis(200)));
        }
        let hand_overs = balancer.review(&load, cluster, at(second));
        for (ended, successors) in shapes(&hand_overs) {
            width = width - ended + successors as usize;
        }
        changes.extend((!hand_overs.is_empty()).then_some((second, width)));
    }
    changes
}

#[test]
fn a_lease_is_split_only_as_far_as_that_helps() {
    let devices = |device_count| ClusterLoad { device_count, ..BUSY };
    let writers = |count| with(file(&[100.0]), move |lease| lease.divisible_into = count);
    let surging = |rate| with(file(&[rate]), |lease| lease.is_surging = true);
    let late = |rate| with(file(&[rate]), |lease| lease.delay = Duration::from_millis(120));
    let small = |appends_per_second, writers, clients| {
        with(file(&[1.0]), move |lease| lease.senders = Senders { appends_per_second, writers, clients })
    };
    for (what, load, cluster, expected) in [
        ("lone small records", small(9000, 100, 100), BUSY, vec![(1, 5)]),
        ("fewer of them", small(3000, 100, 100), BUSY, vec![]),
        ("a crowd of clients", small(500, 3000, 3000), BUSY, vec![(1, 6)]),
        ("a crowd of writers in a few clients", small(500, 3000, 30), BUSY, vec![]),
        ("clients that would each use every successor", small(500, 9000, 1500), BUSY, vec![]),
        ("under half the mean disk", file(&[25.0]), BUSY, vec![]),
        ("over half the mean disk", file(&[40.0]), BUSY, vec![(1, 3)]),
        ("far over it", file(&[100.0]), BUSY, vec![(1, 7)]),
        ("held back by a backlog", with(file(&[100.0]), |it| it.is_backlogged = true), BUSY, vec![(1, 14)]),
        ("a surge", file(&[500.0]), BUSY, vec![(1, 16)]),
        ("a surge that has only begun", surging(40.0), BUSY, vec![(1, 10)]),
        ("a surge in a quiet cluster", surging(9.0), QUIET, vec![(1, 3)]),
        ("a surge that stays small", surging(25.0), BUSY, vec![]),
        ("under the floor", file(&[7.0]), QUIET, vec![]),
        ("over the floor", file(&[9.0]), QUIET, vec![(1, 3)]),
        ("under the floor, and not keeping up", late(3.0), QUIET, vec![(1, 2)]),
        ("a trickle to slow disks", late(0.1), QUIET, vec![]),
        ("a small lease on a slow disk", late(20.0), BUSY, vec![]),
        ("one busy lease of three", file(&[10.0, 40.0, 20.0]), BUSY, vec![(1, 3)]),
        ("a busy lease, and one that nearly is", file(&[40.0, 25.0]), BUSY, vec![(1, 3), (1, 2)]),
        ("one dominant writer", writers(1), BUSY, vec![]),
        ("two writers", writers(2), BUSY, vec![(1, 2)]),
        ("six disks", file(&[100.0]), devices(6), vec![(1, 2)]),
        ("a lease for each disk already", file(&[100.0; 6]), devices(6), vec![]),
        ("three disks", file(&[100.0]), devices(3), vec![]),
        ("six servers on one disk", file(&[200.0]), devices(1), vec![]),
        ("a hand-over under way", with(file(&[100.0]), |it| it.is_active = false), BUSY, vec![]),
        ("a maximum of 1", limited(file(&[100.0]), 1, 1), BUSY, vec![]),
        ("a maximum of 6", limited(file(&[100.0, 50.0]), 1, 6), BUSY, vec![(1, 4), (1, 2)]),
    ] {
        assert_eq!(shapes(&balancer().review(&load, cluster, at(0))), expected, "{what}");
    }
}

#[test]
fn a_cool_file_is_merged_to_what_it_needs() {
    for (what, load, expected) in [
        ("nearly idle", file(&[1.0; 16]), vec![(16, 1)]),
        ("two that fit one", file(&[10.0, 10.0]), vec![(2, 1)]),
        ("two that would soon be split again", file(&[14.0, 14.0]), vec![]),
        ("a quarter of its load", file(&[3.5; 16]), vec![(16, 4)]),
        ("two thirds of its load", file(&[10.0; 16]), vec![]),
        ("more than one entry can grant", file(&[4.6; 64]), vec![(60, 16)]),
        ("a minimum", limited(file(&[1.0; 6]), 4, 64), vec![(6, 4)]),
        ("at its minimum", limited(file(&[1.0; 4]), 4, 64), vec![]),
        ("a concurrent lease left alone", with(file(&[1.0]), |it| it.is_concurrent = true), vec![(1, 1)]),
        ("a crowd of clients", with(file(&[0.1; 6]), |it| it.senders.clients = 500), vec![]),
        ("lone small records", with(file(&[0.1; 6]), |it| it.senders.appends_per_second = 2000), vec![]),
        ("an exclusive lease", file(&[1.0]), vec![]),
        ("no lease", file(&[]), vec![]),
    ] {
        let mut balancer = balancer();
        let mut reviews = (0..120).map(|second| (second, balancer.review(&load, BUSY, at(second))));
        let (second, first) = reviews.find(|(_, it)| !it.is_empty()).unwrap_or((60, Vec::new()));
        assert_eq!(shapes(&first), expected, "{what}");
        assert!(second >= 60, "{what}");
    }
}

#[test]
fn a_leap_in_the_mean_disks_rate_merges_nothing() {
    let mut balancer = balancer();
    for second in 0..200 {
        let mean_disk_rate = BUSY.mean_disk_rate * if second == 115 { 5.0 } else { 1.0 };
        assert_eq!(
            balancer.review(&file(&[10.0; 16]), ClusterLoad { mean_disk_rate, ..BUSY }, at(second)),
            []
        );
    }
}

#[test]
fn a_merge_waits_for_the_budget_and_a_split_does_not() {
    let (mut balancer, spent) = (balancer(), ClusterLoad { can_afford_moves: false, ..BUSY });
    (0..200).for_each(|second| assert_eq!(balancer.review(&file(&[1.0; 16]), spent, at(second)), []));
    assert_eq!(shapes(&balancer.review(&file(&[1.0; 16]), BUSY, at(200))), [(16, 1)]);
    assert_eq!(shapes(&balancer.review(&file(&[40.0]), spent, at(201))), [(1, 3)]);
}

#[test]
fn a_saturated_file_widens_in_one_step_and_narrows_within_two_minutes() {
    let changes = play(300, BUSY, |_| 100.0, |second| if second < 100 { 300.0 } else { 10.0 }, &[]);
    assert_eq!(changes, [(0, 14), (165, 1)]);
}

#[test]
fn noise_bursts_and_elections_cause_no_flapping() {
    let noisy = |second: u64| 28.0 + 10.0 * (second as f64).sin();
    let bursty = |second: u64| if second % 50 < 3 { 80.0 } else { 0.0 };
    let elections = [110, 300, 301, 560];
    for changes in [play(1000, BUSY, |_| 100.0, noisy, &[]), play(1000, BUSY, |_| 100.0, bursty, &elections)]
    {
        assert_eq!(changes.len(), 1, "{changes:?}");
    }
}

#[test]
fn a_lease_whose_own_limit_is_below_the_floor_is_split_and_stays_so() {
    assert_eq!(play(1000, QUIET, |_| 5.0, |_| 20.0, &[]), [(0, 3), (1, 9)]);
}

#[test]
fn a_slow_machine_or_a_passing_stall_does_not_widen_a_file() {
    let stall = |second| if (10..15).contains(&second) { 2.0 } else { 100.0 };
    assert_eq!(play(100, BUSY, stall, |_| 55.0, &[]), [(0, 4)]);
    assert_eq!(play(100, BUSY, stall, |_| 20.0, &[]), []);
}

#[test]
fn a_file_that_a_stall_widened_in_a_quiet_cluster_does_not_stay_wide() {
    let changes = play(1000, QUIET, |second| if second < 6 { 2.0 } else { 100.0 }, |_| 5.0, &[]);
    assert!(matches!(changes[..], [.., (..120, 1)]), "{changes:?}");
}

#[test]
fn a_file_that_was_split_because_it_fell_behind_is_not_merged_within_a_minute() {
    let changes = play(1000, QUIET, |_| 4.0, |_| 5.0, &[]);
    let mut merges = changes.windows(2).filter(|pair| pair[1].1 < pair[0].1);
    assert!(merges.all(|pair| pair[1].0 - pair[0].0 >= 60), "{changes:?}");
}

#[test]
fn only_files_that_are_wide_or_being_widened_are_watched() {
    for (load, is_watched) in [(file(&[10.0]), false), (file(&[40.0]), true), (file(&[0.0, 0.0]), true)] {
        let mut balancer = balancer();
        balancer.review(&load, BUSY, at(0));
        assert_eq!(balancer.watched_files().count(), usize::from(is_watched));
        balancer.review(&file(&[]), BUSY, at(1));
        assert_eq!(balancer.watched_files().count(), 0);
    }
}

#[test]
fn a_round_has_only_so_many_of_the_watched_files_and_the_next_goes_on_from_there() {
    let mut balancer = balancer();
    for id in 0..3000 {
        balancer.review(&FileLoad { file: FileId(id), ..file(&[0.0, 0.0]) }, BUSY, at(0));
    }
    let rounds = [(); 4].map(|()| Vec::from_iter(balancer.watched_files()));
    assert!(rounds.iter().all(|round| round.len() < 1500));
    assert_eq!(rounds.concat()[..3001], Vec::from_iter((0..3000).chain([0]).map(FileId)));
}

#[test]
fn a_range_lasts_until_rotation_and_is_handed_over_with_an_election_to_spare() {
    let (config, lease_duration) = (tallyfs_coordinator::Config::default(), Duration::from_secs(10));
    let size = ChunkSize::try_from(4 << 20).unwrap();
    let range = |rate, mean_disk_rate, age_s| {
        ranges::chunks_for(rate, mean_disk_rate, Duration::from_secs(age_s), lease_duration, size, &config)
    };
    assert_eq!(range(10 * MB, 0.0, 3600), range(10 * MB, 0.0, 300));
    let chunks = |rate, mean_disk_rate| range(rate, mean_disk_rate, 60);
    assert_eq!(chunks(10 * MB, 0.0), 363);
    assert_eq!(chunks(0, 0.0), 77);
    assert_eq!(chunks(1000 * MB, 4e9), 8192);

    let is_running_out =
        |used, left, rate| ranges::is_running_out(used * MB, left * MB, rate * MB, lease_duration);
    assert!(!is_running_out(1000, 101, 10));
    assert!(is_running_out(1000, 100, 10));
    assert!(!is_running_out(10, 100, 1000), "its successor would have no more");

    let load = with(file(&[20.0, 20.0]), |lease| lease.is_running_out = lease.version == Version(2));
    let hand_overs = balancer().review(&load, BUSY, at(0));
    assert_eq!(shapes(&hand_overs), [(1, 1)]);
    assert_eq!(hand_overs[0].cause, HandOverCause::RangeEnding);
}
