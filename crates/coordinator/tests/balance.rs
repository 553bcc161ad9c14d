//! The balancer's decisions, from tables of loads.

use std::time::Duration;

use protocol::messages::width::WidthLimits;
use protocol::{ChunkSize, FileId, Version};
use runtime::Instant;
use tallyfs_coordinator::balance::{Balancer, ClusterLoad, Config, FileLoad, HandOver, LeaseLoad, ranges};
use tallyfs_coordinator::catalog::DiskNumber;
use tallyfs_coordinator::lease::hand_over::HandOverCause;

const ROOMY: ClusterLoad = ClusterLoad { utilisation: 0.1, device_count: 48 };
const MB: u64 = 1_000_000;

fn at(seconds: u64) -> Instant {
    Instant::BOOT + Duration::from_secs(seconds)
}

/// A file with many writers, whose leases have these shares, and disks to themselves.
fn file(shares: &[f64]) -> FileLoad {
    let lease = |(nth, &share): (u32, &f64)| LeaseLoad {
        version: Version(nth),
        disks: [0, 1, 2].map(|slot| DiskNumber((3 * nth + slot).try_into().unwrap())),
        is_active: true,
        is_concurrent: shares.len() > 1,
        share,
        utilisation: share,
        divisible_into: 30,
        is_backlogged: false,
        is_running_out: false,
    };
    FileLoad {
        file: FileId(1),
        limits: WidthLimits::default(),
        leases: (1..).zip(shares).map(lease).collect(),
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
    Balancer::new(Config::default())
}

/// Plays a file's demand, as a share of one disk, second by second. Its writers spread evenly, and a lease gets no more
/// than `ceiling`. Returns when it had hand-overs, and its width after them.
fn play(seconds: u64, ceiling: f64, demand: impl Fn(u64) -> f64, elections: &[u64]) -> Vec<(u64, usize)> {
    play_with_ceilings(seconds, |_, _| ceiling, demand, elections)
}

/// The same, with a ceiling for each second and lease. Leases are numbered from 1, as they are granted.
fn play_with_ceilings(
    seconds: u64,
    ceiling: impl Fn(u64, u32) -> f64,
    demand: impl Fn(u64) -> f64,
    elections: &[u64],
) -> Vec<(u64, usize)> {
    let (mut balancer, mut versions, mut changes) = (balancer(), vec![Version(1)], Vec::new());
    for second in 0..seconds {
        if elections.contains(&second) {
            balancer = self::balancer();
        }
        let each = demand(second) / versions.len() as f64;
        let mut load = file(&vec![each; versions.len()]);
        for (lease, &version) in load.leases.iter_mut().zip(&versions) {
            let share = each.min(ceiling(second, version.0));
            *lease = LeaseLoad { version, share, utilisation: share, is_backlogged: each > share, ..*lease };
        }
        let hand_overs = balancer.review(&load, ClusterLoad { utilisation: 0.0, ..ROOMY }, at(second));
        for hand_over in &hand_overs {
            let newest = versions[versions.len() - 1].0;
            versions.retain(|version| !hand_over.leases.contains(version));
            versions.extend((1..=hand_over.successors).map(|nth| Version(newest + nth)));
        }
        changes.extend((!hand_overs.is_empty()).then_some((second, versions.len())));
    }
    changes
}

#[test]
fn a_lease_is_split_only_as_far_as_that_helps() {
    let cluster = |utilisation, device_count| ClusterLoad { utilisation, device_count };
    let writers = |count| with(file(&[1.0]), move |lease| lease.divisible_into = count);
    for (what, load, cluster, expected) in [
        ("a light load", file(&[0.25]), ROOMY, vec![]),
        ("a large share", file(&[0.4]), ROOMY, vec![(1, 3)]),
        ("a saturated disk", file(&[1.0]), ROOMY, vec![(1, 7)]),
        ("a surge", file(&[5.0]), ROOMY, vec![(1, 16)]),
        ("one busy lease of three", file(&[0.1, 0.4, 0.2]), ROOMY, vec![(1, 3)]),
        ("a busy lease, and one that nearly is", file(&[0.4, 0.25]), ROOMY, vec![(1, 3), (1, 2)]),
        ("one dominant writer", writers(1), ROOMY, vec![]),
        ("two writers", writers(2), ROOMY, vec![(1, 2)]),
        ("six disks", file(&[1.0]), cluster(0.5, 6), vec![(1, 2)]),
        ("three disks", file(&[1.0]), cluster(0.5, 3), vec![]),
        ("six servers on one disk", file(&[2.0]), cluster(1.0, 1), vec![]),
        ("overload everywhere", file(&[1.0]), cluster(0.95, 48), vec![]),
        ("a small share of a busy disk", with(file(&[0.1]), |it| it.utilisation = 0.9), ROOMY, vec![]),
        ("a hand-over under way", with(file(&[1.0]), |it| it.is_active = false), ROOMY, vec![]),
        ("a maximum of 1", limited(file(&[1.0]), 1, 1), ROOMY, vec![]),
        ("a maximum of 6", limited(file(&[1.0, 0.5]), 1, 6), ROOMY, vec![(1, 4), (1, 2)]),
    ] {
        assert_eq!(shapes(&balancer().review(&load, cluster, at(0))), expected, "{what}");
    }
}

#[test]
fn a_cool_file_is_merged_to_what_it_needs() {
    for (what, load, expected) in [
        ("nearly idle", file(&[0.01; 16]), vec![(16, 1)]),
        ("two that fit one", file(&[0.1, 0.1]), vec![(2, 1)]),
        ("two that would soon be split again", file(&[0.14, 0.14]), vec![]),
        ("a quarter of its load", file(&[0.035; 16]), vec![(16, 4)]),
        ("two thirds of its load", file(&[0.1; 16]), vec![]),
        ("more than one entry can grant", file(&[0.046; 64]), vec![(60, 16)]),
        ("a minimum", limited(file(&[0.01; 6]), 4, 64), vec![(6, 4)]),
        ("at its minimum", limited(file(&[0.01; 4]), 4, 64), vec![]),
        ("a concurrent lease left alone", with(file(&[0.01]), |it| it.is_concurrent = true), vec![(1, 1)]),
        ("an exclusive lease", file(&[0.01]), vec![]),
        ("no lease", file(&[]), vec![]),
    ] {
        let mut balancer = balancer();
        let mut reviews = (0..120).map(|second| (second, balancer.review(&load, ROOMY, at(second))));
        let (second, first) = reviews.find(|(_, it)| !it.is_empty()).unwrap_or((60, Vec::new()));
        assert_eq!(shapes(&first), expected, "{what}");
        assert!(second >= 60, "{what}");
    }
}

#[test]
fn a_saturated_file_widens_in_a_few_steps_and_narrows_within_two_minutes() {
    let changes = play(300, 1.0, |second| if second < 100 { 3.0 } else { 0.1 }, &[]);
    assert_eq!(changes, [(0, 7), (2, 21), (165, 1)]);
}

#[test]
fn noise_bursts_and_elections_cause_no_flapping() {
    let noisy = |second: u64| 0.28 + 0.1 * (second as f64).sin();
    let bursty = |second: u64| if second % 50 < 3 { 0.8 } else { 0.0 };
    for changes in [play(1000, 1.0, noisy, &[]), play(1000, 1.0, bursty, &[110, 300, 301, 560])] {
        assert_eq!(changes.len(), 1, "{changes:?}");
    }
}

#[test]
fn a_lease_that_is_limited_by_something_other_than_its_disks_is_split_and_stays_so() {
    assert_eq!(play(1000, 0.05, |_| 0.06, &[]), [(2, 1), (5, 3)]);
    assert_eq!(play(1000, 0.05, |_| 0.4, &[]), [(2, 1), (5, 3), (8, 9)]);
}

#[test]
fn a_slow_machine_or_a_passing_stall_moves_leases_and_does_not_widen_the_file() {
    let changes = |ceiling: fn(u64, u32) -> f64| play_with_ceilings(100, ceiling, |_| 0.55, &[]);
    let one_is_slow = |second, lease| if second >= 10 && lease == 3 { 0.02 } else { 1.0 };
    assert_eq!(changes(one_is_slow), [(0, 4), (12, 4)]);
    let all_stall = |second, _| if (10..15).contains(&second) { 0.02 } else { 1.0 };
    assert_eq!(changes(all_stall), [(0, 4), (12, 4)]);
    let two_in_turn =
        |second, lease| if matches!((second, lease), (10.., 3) | (30.., 6)) { 0.02 } else { 1.0 };
    assert_eq!(changes(two_in_turn), [(0, 4), (12, 4), (32, 4)]);
    // Only the lease that is slow again after its move is split.
    let slow_again = |second, lease| if second >= 10 && matches!(lease, 3 | 6) { 0.02 } else { 1.0 };
    assert_eq!(changes(slow_again), [(0, 4), (12, 4), (15, 6)]);
}

#[test]
fn a_file_whose_lease_once_stalled_does_not_stay_wide() {
    // A stall holds its writers back to this share, for long enough to look like a limit.
    for (stalled_share, narrow_by) in [(0.001, 120), (0.05, 2 * 3600)] {
        let ceiling = |second, _| if second < 6 { stalled_share } else { 1.0 };
        let changes = play_with_ceilings(narrow_by, ceiling, |_| 0.2, &[]);
        let widths: Vec<_> = changes.iter().map(|(_, width)| *width).collect();
        assert_eq!(widths, [1, 3, 1], "after a stall at {stalled_share}");
    }
}

#[test]
fn a_brief_backlog_does_not_widen_a_light_file() {
    let mut balancer = balancer();
    for second in 0..100 {
        let load = with(file(&[0.05]), |lease| lease.is_backlogged = second % 3 != 0);
        assert_eq!(balancer.review(&load, ROOMY, at(second)), []);
    }
}

#[test]
fn only_busy_and_wide_files_are_watched() {
    for (load, is_watched) in [(file(&[0.1]), false), (file(&[0.4]), true), (file(&[0.0, 0.0]), true)] {
        let mut balancer = balancer();
        balancer.review(&load, ROOMY, at(0));
        assert_eq!(balancer.watched_files().count(), usize::from(is_watched));
        balancer.review(&file(&[]), ROOMY, at(1));
        assert_eq!(balancer.watched_files().count(), 0);
    }
}

#[test]
fn a_round_has_only_so_many_of_the_watched_files_and_the_next_goes_on_from_there() {
    let mut balancer = balancer();
    for id in 0..3000 {
        balancer.review(&FileLoad { file: FileId(id), ..file(&[0.0, 0.0]) }, ROOMY, at(0));
    }
    let rounds = [(); 4].map(|()| Vec::from_iter(balancer.watched_files()));
    assert!(rounds.iter().all(|round| round.len() < 1500));
    assert_eq!(rounds.concat()[..3001], Vec::from_iter((0..3000).chain([0]).map(FileId)));
}

#[test]
fn a_lease_is_moved_only_if_its_disk_stays_busy_and_there_is_a_better_place() {
    let on_disk = |share, utilisation| with(file(&[share]), move |lease| lease.utilisation = utilisation);
    let loaded = ClusterLoad { utilisation: 0.48, ..ROOMY };
    for (what, load, cluster, elsewhere, moves_at) in [
        ("two busy leases share a disk", on_disk(0.25, 0.5), ROOMY, 0.25, Some(2)),
        ("nowhere is better", on_disk(0.25, 0.5), ROOMY, 0.45, None),
        ("all disks are as busy", on_disk(0.25, 0.5), loaded, 0.25, None),
        ("the disk isn't busy enough", on_disk(0.2, 0.4), ROOMY, 0.2, None),
        ("all disks are saturated", on_disk(0.25, 1.5), ClusterLoad { utilisation: 1.0, ..ROOMY }, 1.0, None),
        ("a quiet file beside a warm one", on_disk(0.01, 0.5), ROOMY, 0.1, None),
        ("a quiet file beside a hot one", on_disk(0.01, 0.9), ROOMY, 0.1, Some(0)),
        ("an idle file", on_disk(0.0, 0.9), ROOMY, 0.1, None),
    ] {
        let mut balancer = balancer();
        let first = (0..20).find(|&second| {
            assert_eq!(balancer.review(&load, cluster, at(second)), []);
            !balancer.poll_moves(|_| elsewhere, at(second)).is_empty()
        });
        assert_eq!(first, moves_at, "{what}");
    }
}

#[test]
fn a_disk_loses_its_busiest_lease_first_and_one_at_a_time() {
    let mut balancer = balancer();
    let mut moved = Vec::new();
    for second in 0..5 {
        for (id, share) in [(1, 0.1), (2, 0.25), (3, 0.2)] {
            let is_gone = moved.iter().any(|(_, file)| *file == id);
            let load = with(file(&[share]), |lease| lease.utilisation = if is_gone { share } else { 0.55 });
            balancer.review(&FileLoad { file: FileId(id), ..load }, ROOMY, at(second));
        }
        moved.extend(balancer.poll_moves(|_| 0.25, at(second)).iter().map(|it| (second, it.file.0)));
    }
    assert_eq!(moved, [(2, 2), (3, 3), (4, 1)]);
}

#[test]
fn bursts_move_a_lease_at_most_once_a_minute() {
    let mut balancer = balancer();
    let is_moved = |second: &u64| {
        let utilisation = if second.is_multiple_of(4) { 0.9 } else { 0.2 };
        balancer.review(&with(file(&[0.2]), |lease| lease.utilisation = utilisation), ROOMY, at(*second));
        !balancer.poll_moves(|_| 0.2, at(*second)).is_empty()
    };
    assert_eq!((0..120).filter(is_moved).collect::<Vec<_>>(), [0, 64]);
}

#[test]
fn a_range_lasts_until_rotation_and_is_handed_over_with_an_election_to_spare() {
    let (config, lease_duration) = (tallyfs_coordinator::Config::default(), Duration::from_secs(10));
    let size = ChunkSize::try_from(4 << 20).unwrap();
    let chunks = |rate, capacity| ranges::chunks_for(rate, capacity, lease_duration, size, &config);
    assert_eq!(chunks(10 * MB, 40 * MB), 315);
    assert_eq!(chunks(0, 40 * MB), 29);
    assert_eq!(chunks(1000 * MB, 4000 * MB), 8192);

    let is_running_out =
        |used, left, rate| ranges::is_running_out(used * MB, left * MB, rate * MB, lease_duration);
    assert!(!is_running_out(1000, 101, 10));
    assert!(is_running_out(1000, 100, 10));
    assert!(!is_running_out(10, 100, 1000), "its successor would have no more");

    let load = with(file(&[0.2, 0.2]), |lease| lease.is_running_out = lease.version == Version(2));
    let hand_overs = balancer().review(&load, ROOMY, at(0));
    assert_eq!(shapes(&hand_overs), [(1, 1)]);
    assert_eq!(hand_overs[0].cause, HandOverCause::RangeEnding);
}
