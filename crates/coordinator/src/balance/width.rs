//! When a file's leases are split, and when they are merged.
//!
//! A split follows a lease's present load, and a merge the file's highest over a minute. Between the two lies a
//! margin, so neither noise nor bursts make a file flap.

use std::collections::VecDeque;
use std::time::Duration;

use protocol::messages::width::MAX_SUCCESSORS;
use runtime::Instant;

use super::{ClusterLoad, Config, FileLoad, HandOver, LeaseLoad};
use crate::lease::hand_over::HandOverCause;

/// Noise alone could take a lease that is above this part of the split rate over it. No change leaves one there.
const MARGIN: f64 = 0.75;
/// The highest rate is kept for each of this many parts of `narrow_delay`.
const PERIODS: u32 = 4;
/// A lease whose batches take longer than this doesn't keep up, and the least rate for a split falls in proportion.
const DELAY_MAX: Duration = Duration::from_millis(30);
/// The writers of a lease with a backlog are taken to offer this many times what gets in.
const BACKLOG_FACTOR: f64 = 2.0;
/// A surge passes the split rate while most of its writers are still connecting, however high it will go. So its
/// successors are sized for disks that take this many times less, as they are in a cluster that has just started.
const SURGE_FACTOR: f64 = 4.0;
/// A lease is split above this many appends a second, however small. With TLS they take about half a core of its primary.
const APPENDS_MAX: f64 = 4000.0;
/// It is also split above this many clients, each of which needs a handshake with the next primary.
const CLIENTS_MAX: f64 = 1000.0;

pub(super) struct FileHistory {
    /// When each period began, oldest first, and the file's highest load in it, as a multiple of what splits a lease.
    peaks: VecDeque<(Instant, f64)>,
    last_split: Option<Instant>,
}

impl FileHistory {
    pub fn new(now: Instant) -> Self {
        // For all that is known, the file was busy until now.
        Self { peaks: VecDeque::from([(now, f64::INFINITY)]), last_split: None }
    }

    pub fn review(
        &mut self,
        load: &FileLoad,
        cluster: ClusterLoad,
        config: &Config,
        now: Instant,
    ) -> Vec<HandOver> {
        // Each rate is compared with the cluster's at the time, so that a leap in that merges nothing.
        let rate: f64 = load.leases.iter().map(|lease| lease.rate).sum();
        let share =
            (rate / config.split_rate(cluster.mean_disk_rate)).max(load.leases.iter().map(crowding).sum());
        let peak_share = self.record_peak(share, config, now);
        if cluster.can_afford_moves
            && load.leases.iter().all(|lease| lease.is_active)
            && let Some(hand_over) = merge(load, peak_share)
        {
            return vec![hand_over];
        }
        if self.last_split.is_none_or(|split| now - split >= config.split_interval)
            && let splits = splits(load, cluster, config)
            && !splits.is_empty()
        {
            // A lease that falls behind is split at a rate that would otherwise have it merged again at once.
            *self = Self { last_split: Some(now), ..Self::new(now) };
            return splits;
        }
        let running_out = load.leases.iter().filter(|lease| lease.is_active && lease.is_running_out);
        running_out.map(|lease| hand_over(load, [lease], 1, HandOverCause::RangeEnding)).collect()
    }

    /// Returns the highest share over the last `narrow_delay`, or a little longer.
    fn record_peak(&mut self, share: f64, config: &Config, now: Instant) -> f64 {
        match self.peaks.back_mut().filter(|(began, _)| now - *began < config.narrow_delay / PERIODS) {
            Some((_, peak)) => *peak = peak.max(share),
            None => self.peaks.push_back((now, share)),
        }
        while self.peaks.get(1).is_some_and(|(began, _)| now - *began >= config.narrow_delay) {
            self.peaks.pop_front();
        }
        self.peaks.iter().map(|(_, peak)| *peak).fold(0.0, f64::max)
    }
}

/// Merges the quietest leases, if the file has twice as many as its highest load calls for, or needs only its minimum.
/// `peak_share` is that load as a multiple of the rate at which a lease is split.
fn merge(load: &FileLoad, peak_share: f64) -> Option<HandOver> {
    let width = load.leases.len() as u32;
    let fits_one = peak_share <= MARGIN;
    let needed = if fits_one { 1 } else { leases_for(peak_share) }.max(load.limits.min);
    let is_due = match &load.leases[..] {
        // A concurrent lease stays so when its siblings have gone, and readers can't resume from an offset in it.
        [last] => last.is_concurrent && needed == 1,
        _ => needed <= width / 2 || (needed == load.limits.min && needed < width),
    };
    is_due.then(|| {
        let successors = needed.min(MAX_SUCCESSORS);
        let mut leases: Vec<_> = load.leases.iter().collect();
        leases.sort_by(|a, b| a.rate.total_cmp(&b.rate));
        leases.truncate((width - needed + successors) as usize);
        hand_over(load, leases, successors, HandOverCause::Merge)
    })
}

/// Splits each lease that is above its split rate, and with them those that nearly are. Where the file's maximum doesn't
/// allow them all, each further lease goes to the one whose successors would be the busiest.
fn splits(load: &FileLoad, cluster: ClusterLoad, config: &Config) -> Vec<HandOver> {
    let share = |lease: &LeaseLoad| share_of_split_rate(lease, cluster, config).max(crowding(lease));
    let useful_successors = |lease: &LeaseLoad| {
        let offered = lease.rate * if lease.is_backlogged { BACKLOG_FACTOR } else { 1.0 };
        let disk_rate = cluster.mean_disk_rate / if lease.is_surging { SURGE_FACTOR } else { 1.0 };
        let needed = leases_for((offered / config.split_rate(disk_rate)).max(crowding(lease))).max(2);
        let disjoint = cluster.device_count.div_ceil(3);
        needed.min(lease.divisible_into).min(disjoint).min(MAX_SUCCESSORS)
    };
    let candidates = load.leases.iter().filter(|lease| lease.is_active && share(lease) > MARGIN);
    let mut splits: Vec<_> = candidates.map(|lease| (lease, 1)).collect();
    if !splits.iter().any(|(lease, _)| share(lease) > 1.0 && useful_successors(lease) > 1) {
        return Vec::new();
    }
    for _ in load.leases.len() as u32..load.limits.max.min(cluster.device_count) {
        let share_each = |(lease, successors): &(&LeaseLoad, u32)| share(lease) / f64::from(*successors);
        let wanting = splits.iter_mut().filter(|(lease, successors)| *successors < useful_successors(lease));
        let Some((_, successors)) = wanting.max_by(|a, b| share_each(a).total_cmp(&share_each(b))) else {
            break;
        };
        *successors += 1;
    }
    splits.retain(|(_, successors)| *successors > 1);
    splits
        .into_iter()
        .map(|(lease, successors)| hand_over(load, [lease], successors, HandOverCause::Split))
        .collect()
}

/// The lease's rate, as a multiple of the rate at which it is split. The least such rate keeps files narrow in a quiet
/// cluster, but one lease may not be able to reach it. So it is lower for a lease that doesn't keep up.
fn share_of_split_rate(lease: &LeaseLoad, cluster: ClusterLoad, config: &Config) -> f64 {
    let lateness = lease.delay.div_duration_f64(DELAY_MAX).max(1.0);
    let split_rate_min = (config.split_rate_min as f64 / lateness).ceil() as u64;
    lease.rate / Config { split_rate_min, ..*config }.split_rate(cluster.mean_disk_rate)
}

/// The lease's appends or its clients, as a multiple of the number at which it is split.
fn crowding(LeaseLoad { senders, .. }: &LeaseLoad) -> f64 {
    // A client with many writers would have one on every successor.
    let clients = if senders.writers / 2 <= senders.clients { senders.clients } else { 0 };
    (f64::from(senders.appends_per_second) / APPENDS_MAX).max(f64::from(clients) / CLIENTS_MAX)
}

/// How many leases carry this multiple of the split rate, with room to double before they are split.
fn leases_for(share: f64) -> u32 {
    (2.0 * share).ceil() as u32
}

fn hand_over<'a>(
    load: &FileLoad,
    leases: impl IntoIterator<Item = &'a LeaseLoad>,
    successors: u32,
    cause: HandOverCause,
) -> HandOver {
    let leases = leases.into_iter().map(|lease| lease.version).collect();
    HandOver { file: load.file, leases, successors, cause }
}
