//! When to split, merge and move leases.
//!
//! Rates decide how wide a file is, in [`width`]. Delay, judged against peers, decides which disks are used, in
//! [`spells`] and [`moves`]. [`ranges`] sizes a concurrent lease. Each decision is a hand-over.
//!
//! No IO: loads and time are arguments, and `service/balancer.rs` carries the decisions out. Rates are in bytes a second.

mod moves;
pub mod ranges;
mod spells;
mod width;

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::messages::heartbeat::Senders;
use protocol::messages::width::WidthLimits;
use protocol::{FileId, Version};
use runtime::Instant;

use self::moves::Mover;
use self::width::FileHistory;
use crate::lease::hand_over::HandOverCause;
use crate::servers::ServerRegistry;

/// Bounds the work of a round. A file that takes appends is reviewed at each report in any case.
const FILES_PER_ROUND: usize = 1024;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// A lease is split once it takes half of the mean disk's rate, but not below this rate while it keeps up.
    pub split_rate_min: u64,
    /// Delays that are shorter than this are all good enough, so no disk counts as slow for one.
    pub delay_floor: Duration,
    /// The least time between two splits of a file, in which its writers catch up and its primaries report.
    pub split_interval: Duration,
    /// A file is as wide as its highest rate in this time calls for, so that it isn't narrowed between bursts.
    pub narrow_delay: Duration,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            split_rate_min: 8_000_000,
            delay_floor: Duration::from_millis(10),
            split_interval: Duration::from_secs(1),
            narrow_delay: Duration::from_secs(60),
        }
    }
}

impl Config {
    /// Disks are compared as if the mean disk had at least this rate, or a trickle would look like a heavy load.
    pub fn disk_rate_min(&self) -> f64 {
        (self.split_rate_min as f64 / 2.0).max(1.0)
    }

    /// The rate above which a lease that keeps up is split.
    pub fn split_rate(&self, mean_disk_rate: f64) -> f64 {
        (mean_disk_rate / 2.0).max(self.split_rate_min.max(1) as f64)
    }
}

/// The disks that can be given leases.
#[derive(Clone, Copy, Debug)]
pub struct ClusterLoad {
    pub mean_disk_rate: f64,
    /// Servers that share a device count once.
    pub device_count: u32,
    /// Merges wait while this is false, so that files which have cooled together don't all disturb their writers at once.
    pub can_afford_moves: bool,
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
    /// It takes appends, and isn't being handed over.
    pub is_active: bool,
    pub is_concurrent: bool,
    pub rate: f64,
    pub senders: Senders,
    /// How long its batches wait for its slowest replica.
    pub delay: Duration,
    /// How many leases its writers could fill evenly. It is 1 until its primary has reported.
    pub divisible_into: u32,
    /// Backpressure holds its writers back, so they offer more than its rate.
    pub is_backlogged: bool,
    /// Its rate has just leapt, and is probably still rising.
    pub is_surging: bool,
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
    /// The files that are wide, or are being widened.
    watched: BTreeMap<FileId, FileHistory>,
    /// The file at which the next round begins.
    round_from: FileId,
    mover: Mover,
    last_round: Instant,
}

impl Balancer {
    pub fn new(config: Config, now: Instant) -> Self {
        Self {
            config,
            watched: BTreeMap::new(),
            round_from: FileId(0),
            mover: Mover::default(),
            last_round: now,
        }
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
        if load.leases.iter().any(|lease| lease.is_concurrent || !lease.is_active) || !hand_overs.is_empty() {
            self.watched.insert(load.file, history);
        }
        hand_overs
    }

    /// Has the registry learn from the latest reports, and returns the leases to move off slow or busy disks. Once a
    /// move has committed or failed, call [`refresh_lease_rates`](ServerRegistry::refresh_lease_rates).
    pub fn poll_moves(&mut self, registry: &mut ServerRegistry, now: Instant) -> Vec<HandOver> {
        let elapsed = now - std::mem::replace(&mut self.last_round, now);
        registry.survey(elapsed, now);
        let moves = self.mover.poll(registry, elapsed, now).into_iter();
        let cause = HandOverCause::Move;
        moves
            .map(|lease| HandOver { file: lease.file, leases: vec![lease.version], successors: 1, cause })
            .collect()
    }
}
