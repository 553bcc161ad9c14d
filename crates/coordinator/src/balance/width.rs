//! When a file's leases are split, and when they are merged.
//!
//! A split follows a lease's present load, and a merge the file's highest over a minute. Between the two lies a
//! margin, so neither noise nor bursts make a file flap.

use std::collections::VecDeque;

use protocol::messages::width::MAX_SUCCESSORS;
use runtime::Instant;

use super::backlogs::Backlogs;
use super::{ClusterLoad, Config, FileLoad, HandOver, LeaseLoad};
use crate::lease::hand_over::HandOverCause;

/// Noise alone could take a lease that is above this part of the busy share over it. No change leaves one there.
const MARGIN: f64 = 0.75;
/// The highest load is kept for each of this many parts of `narrow_delay`.
const PERIODS: u32 = 4;
/// A saturation is believed for this many times `narrow_delay`. Finding a true one again costs a backlog of seconds.
const SATURATION_NARROW_DELAYS: u32 = 60;
/// A lease that is at a limit other than its disks' is split in this many, since its share says nothing of its demand.
const SUCCESSORS_AT_LIMIT: u32 = 3;

pub(super) struct FileHistory {
    /// When each period began, oldest first, and the highest sum of the leases' shares in it.
    peaks: VecDeque<(Instant, f64)>,
    last_split: Option<Instant>,
    backlogs: Backlogs,
    /// The utilisation at which one of the file's leases last met a limit other than its disks'. A merge takes shares of
    /// this, so as not to meet it again. A split doesn't, so a wrong figure can't widen the leases that keep up.
    saturated_at: f64,
    last_saturated: Instant,
}

impl FileHistory {
    pub fn new(now: Instant) -> Self {
        // For all that is known, the file was busy until now.
        let peaks = VecDeque::from([(now, f64::INFINITY)]);
        Self {
            peaks,
            last_split: None,
            backlogs: Backlogs::default(),
            saturated_at: 1.0,
            last_saturated: now,
        }
    }

    pub fn review(
        &mut self,
        load: &FileLoad,
        cluster: ClusterLoad,
        config: &Config,
        now: Instant,
    ) -> Vec<HandOver> {
        self.forget_doubtful_saturation(load, config, now);
        let lasting = self.backlogs.review(load, config, now);
        if let Some(utilisation) = lasting.at_limit.iter().map(|lease| lease.utilisation).reduce(f64::max) {
            self.saturated_at = utilisation.min(1.0);
            self.last_saturated = now;
        }
        let share: f64 = load.leases.iter().map(|lease| lease.share).sum();
        let peak_share = self.record_peak(share / self.saturated_at, config, now);

        if load.leases.iter().all(|lease| lease.is_active)
            && let Some(hand_over) = merge(load, peak_share, config)
        {
            return vec![hand_over];
        }
        let is_settled = self.last_split.is_none_or(|split| now - split >= config.settle_delay);
        let splits = if is_settled { splits(load, &lasting.at_limit, cluster, config) } else { Vec::new() };
        if !splits.is_empty() {
            self.last_split = Some(now);
            return splits;
        }
        let cause_to_move = |lease: &LeaseLoad| {
            let is_held_up = lasting.to_move.iter().any(|it| it.version == lease.version);
            if is_held_up && cluster.has_more_room_than(lease.utilisation) {
                Some(HandOverCause::Backlog)
            } else {
                lease.is_running_out.then_some(HandOverCause::RangeEnding)
            }
        };
        let active = load.leases.iter().filter(|lease| lease.is_active);
        active.filter_map(|lease| Some(hand_over(load, [lease], 1, cause_to_move(lease)?))).collect()
    }

    /// Whether there is something to remember even if the file is narrow, and seems well.
    pub fn is_on_trial(&self) -> bool {
        self.backlogs.is_on_trial()
    }

    /// A long stall looks like a limit too, at a utilisation that says nothing of the file's later leases.
    fn forget_doubtful_saturation(&mut self, load: &FileLoad, config: &Config, now: Instant) {
        let disproves = |lease: &LeaseLoad| !lease.is_backlogged && lease.share > 2.0 * self.saturated_at;
        let is_old = now - self.last_saturated >= SATURATION_NARROW_DELAYS * config.narrow_delay;
        if is_old || load.leases.iter().any(disproves) {
            self.saturated_at = 1.0;
        }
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
fn merge(load: &FileLoad, peak_share: f64, config: &Config) -> Option<HandOver> {
    let width = load.leases.len() as u32;
    let fits_one = peak_share <= MARGIN * config.busy_share;
    let needed = if fits_one { 1 } else { leases_for(peak_share, config) }.max(load.limits.min);
    let is_due = match &load.leases[..] {
        // A concurrent lease stays so when its siblings have gone, and readers can't resume from an offset in it.
        [last] => last.is_concurrent && needed == 1,
        _ => needed <= width / 2 || (needed == load.limits.min && needed < width),
    };
    is_due.then(|| {
        let successors = needed.min(MAX_SUCCESSORS);
        let mut leases: Vec<_> = load.leases.iter().collect();
        leases.sort_by(|a, b| a.share.total_cmp(&b.share));
        leases.truncate((width - needed + successors) as usize);
        hand_over(load, leases, successors, HandOverCause::Merge)
    })
}

/// Splits each lease that is busy or `at_limit`, if other disks have more room, and with them those that are nearly busy.
/// Where the file's maximum doesn't allow them all, each further lease goes to the one whose successors would be the
/// busiest.
fn splits(load: &FileLoad, at_limit: &[LeaseLoad], cluster: ClusterLoad, config: &Config) -> Vec<HandOver> {
    let can_gain = |lease: &&LeaseLoad| lease.is_active && cluster.has_more_room_than(lease.utilisation);
    let is_at_limit = |lease: &LeaseLoad| at_limit.iter().any(|it| it.version == lease.version);
    let exceeds = |lease: &LeaseLoad, share| lease.share > share || is_at_limit(lease);
    let useful_successors = |lease: &LeaseLoad| {
        let least = if is_at_limit(lease) { SUCCESSORS_AT_LIMIT } else { 1 };
        let disjoint = cluster.device_count.div_ceil(3);
        leases_for(lease.share, config).max(least).min(lease.divisible_into).min(disjoint).min(MAX_SUCCESSORS)
    };
    let candidates = load.leases.iter().filter(can_gain).filter(|it| exceeds(it, MARGIN * config.busy_share));
    let mut splits: Vec<_> = candidates.map(|lease| (lease, 1)).collect();
    if !splits.iter().any(|(lease, _)| exceeds(lease, config.busy_share) && useful_successors(lease) > 1) {
        return Vec::new();
    }
    for _ in load.leases.len() as u32..load.limits.max {
        let share_each = |(lease, successors): &(&LeaseLoad, u32)| lease.share / f64::from(*successors);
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

/// How many leases carry this much with room to double before they are split.
fn leases_for(share: f64, config: &Config) -> u32 {
    (2.0 * share / config.busy_share).ceil() as u32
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
