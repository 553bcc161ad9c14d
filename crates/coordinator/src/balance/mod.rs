//! When to split, merge and move leases, by what their writers send and what their disks can take.
//!
//! [`width`] decides for one file at a time, [`backlogs`] tells a slow machine from a limit that any lease would meet,
//! [`moves`] evens out the disks, and [`ranges`] sizes a concurrent lease.
//! Each decision is a hand-over. No IO: loads and time are arguments, and `service/balancer.rs` carries it out.
//!
//! A lease's *share* is its rate over the capacity of its slowest disk. A disk's *utilisation* is the rate of all its
//! leases over its capacity.

mod backlogs;
mod moves;
pub mod ranges;
mod width;

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::messages::width::WidthLimits;
use protocol::{FileId, LeaseId, Version};
use runtime::Instant;

use self::moves::Moves;
use self::width::FileHistory;
use crate::catalog::DiskNumber;
use crate::lease::hand_over::HandOverCause;

/// A split or a move has to promise a utilisation of at most this part of the present one. Anything closer is noise.
const GAIN: f64 = 0.85;
/// Bounds the work of a round. A file that takes appends is reviewed at each report in any case.
const FILES_PER_ROUND: usize = 1024;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// A lease with a larger share is split into leases of half this, and a disk with a higher utilisation is busy.
    /// Appends queue behind each other well before a disk is saturated, so it is far below 1.
    pub busy_share: f64,
    /// How long rates take to be trusted after a change, while writers catch up and primaries report.
    pub settle_delay: Duration,
    /// A file is as wide as its highest load in this time calls for, so that it isn't narrowed between bursts.
    pub narrow_delay: Duration,
}

impl Default for Config {
    fn default() -> Self {
        Self { busy_share: 0.3, settle_delay: Duration::from_secs(2), narrow_delay: Duration::from_secs(60) }
    }
}

/// The disks that can be given leases.
#[derive(Clone, Copy, Debug)]
pub struct ClusterLoad {
    pub utilisation: f64,
    /// Servers that share a device count once.
    pub device_count: u32,
}

impl ClusterLoad {
    /// Whether a disk at this utilisation has markedly less room than the others, and there are others to go to.
    fn has_more_room_than(self, utilisation: f64) -> bool {
        self.device_count > 3 && self.utilisation < GAIN * utilisation
    }
}

#[derive(Clone, Debug)]
pub struct FileLoad {
    pub file: FileId,
    pub limits: WidthLimits,
    /// Its leases that are neither sealed nor skipped.
    pub leases: Vec<LeaseLoad>,
}

#[derive(Clone, Copy, Debug)]
pub struct LeaseLoad {
    pub version: Version,
    pub disks: [DiskNumber; 3],
    /// It takes appends, and isn't being handed over.
    pub is_active: bool,
    pub is_concurrent: bool,
    pub share: f64,
    /// That of the busiest of its disks.
    pub utilisation: f64,
    /// How many leases its writers could fill evenly. It is 1 until its primary has reported.
    pub divisible_into: u32,
    pub is_backlogged: bool,
    /// Its range is fixed, and [nearly used up](ranges::is_running_out).
    pub is_running_out: bool,
}

/// Some of a file's leases are to end, and `successors` new ones to take their writers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HandOver {
    pub file: FileId,
    pub leases: Vec<Version>,
    pub successors: u32,
    pub cause: HandOverCause,
}

/// What a leader remembers in order to balance. A new one starts with nothing, which only puts narrowing off.
pub struct Balancer {
    config: Config,
    /// The files that are wide, on a busy disk, or lately backlogged.
    watched: BTreeMap<FileId, FileHistory>,
    /// The file at which the next round begins.
    round_from: FileId,
    moves: Moves,
}

impl Balancer {
    pub fn new(config: Config) -> Self {
        Self { config, watched: BTreeMap::new(), round_from: FileId(0), moves: Moves::default() }
    }

    /// The files to [`review`](Self::review) before each [`poll_moves`](Self::poll_moves), even if their primaries have
    /// nothing new to report. If there are many, each call gives the next few.
    pub fn watched_files(&mut self) -> impl Iterator<Item = FileId> {
        let files = self.watched.range(self.round_from..).map(|(file, _)| *file);
        self.round_from = files.clone().nth(FILES_PER_ROUND).unwrap_or(FileId(0));
        files.take(FILES_PER_ROUND)
    }

    /// The hand-overs that one file needs now.
    pub fn review(&mut self, load: &FileLoad, cluster: ClusterLoad, now: Instant) -> Vec<HandOver> {
        let mut history = self.watched.remove(&load.file).unwrap_or_else(|| FileHistory::new(now));
        let hand_overs = history.review(load, cluster, &self.config, now);
        self.moves.review(load, &hand_overs, cluster, &self.config, now);
        let is_notable = |lease: &LeaseLoad| {
            lease.is_concurrent || lease.is_backlogged || lease.utilisation > self.config.busy_share
        };
        if load.leases.iter().any(is_notable) || history.is_on_trial() {
            self.watched.insert(load.file, history);
        }
        hand_overs
    }

    /// The leases to move off disks that are busier than the rest. `utilisation_elsewhere` says how busy a lease's
    /// busiest disk would be if it were placed afresh.
    pub fn poll_moves(
        &mut self,
        utilisation_elsewhere: impl FnMut(LeaseId) -> f64,
        now: Instant,
    ) -> Vec<HandOver> {
        self.moves.poll(utilisation_elsewhere, &self.config, now)
    }
}
