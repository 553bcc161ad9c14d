//! Faults, as a scenario file describes them.

use std::fmt;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::{Scenario, Target, not_negative, one, one_or_many, only_with, positive};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    #[serde(rename = "do")]
    pub kind: FaultKind,
    #[serde(default, deserialize_with = "one_or_many")]
    target: Vec<Target>,
    pub for_s: Option<f64>,
    #[serde(default)]
    pub forever: bool,
    pub label: Option<String>,
    #[serde(default = "one")]
    pub times: usize,
    every_s: Option<f64>,
    #[serde(default)]
    pub needs_repair: bool,
    #[serde(default, deserialize_with = "one_or_many")]
    peer: Vec<Target>,
    pub direction: Option<Direction>,
    pub chunks: Option<usize>,
    pub sync_ms: Option<f64>,
    pub disk_mib_s: Option<f64>,
    pub loss_pct: Option<f64>,
    pub delay_ms: Option<f64>,
    pub by_s: Option<f64>,
    pub cpu_pct: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    Stop,
    Pause,
    Partition,
    Wipe,
    Snapshot,
    Restore,
    Corrupt,
    DropCache,
    PowerLoss,
    SlowDisk,
    Lossy,
    DiskFull,
    ClockStep,
    HangDisk,
    BadSector,
    Starve,
}

impl FaultKind {
    pub fn is_on_network(self) -> bool {
        matches!(self, Self::Partition | Self::Lossy)
    }

    /// Whether the fault is over as soon as it is injected, unless `for_s` holds it.
    pub fn is_instant(self) -> bool {
        matches!(self, Self::Snapshot | Self::Corrupt | Self::DropCache)
    }

    /// Whether the shim makes the fault, which then works only if the shim sees the node's calls to its disk.
    pub fn is_in_disk_calls(self) -> bool {
        matches!(self, Self::SlowDisk | Self::HangDisk | Self::BadSector)
    }

    /// Whether the node goes on serving under the fault, if badly.
    pub fn is_mild(self) -> bool {
        use FaultKind::{BadSector, ClockStep, Corrupt, DropCache, Lossy, SlowDisk, Starve};
        matches!(self, Lossy | SlowDisk | ClockStep | BadSector | Starve | Corrupt | DropCache)
    }

    fn needs_disk(self) -> bool {
        self.is_instant()
            || self.is_in_disk_calls()
            || matches!(self, Self::Wipe | Self::Restore | Self::DiskFull)
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Kill => "kill",
            Self::Stop => "stop",
            Self::Pause => "pause",
            Self::Partition => "partition",
            Self::Wipe => "wipe",
            Self::Snapshot => "snapshot",
            Self::Restore => "restore",
            Self::Corrupt => "corrupt",
            Self::DropCache => "drop_cache",
            Self::PowerLoss => "power_loss",
            Self::SlowDisk => "slow_disk",
            Self::Lossy => "lossy",
            Self::DiskFull => "disk_full",
            Self::ClockStep => "clock_step",
            Self::HangDisk => "hang_disk",
            Self::BadSector => "bad_sector",
            Self::Starve => "starve",
        })
    }
}

/// Which traffic is hit, seen from the target.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Direction {
    #[default]
    Both,
    Out,
    In,
}

/// One of the `times` at which a fault fires.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Firing {
    pub fault: usize,
    pub at_s: f64,
}

impl Fault {
    pub fn target(&self) -> &[Target] {
        if self.target.is_empty() && self.kind == FaultKind::DropCache {
            &[Target::AllServers]
        } else {
            &self.target
        }
    }

    pub fn peer(&self) -> &[Target] {
        if self.peer.is_empty() && self.kind.is_on_network() { &[Target::Rest] } else { &self.peer }
    }

    fn times_s(&self) -> impl Iterator<Item = f64> {
        (0..self.times).map(|time| self.at_s + time as f64 * self.every_s.unwrap_or(0.0))
    }

    /// Whether the target can take in nodes of some kind, by whatever way.
    pub fn may_hit(&self, kind: fn(&Target) -> bool, scenario: &Scenario) -> bool {
        self.target().iter().any(|target| match target {
            Target::Rest => true,
            Target::Label(label) => {
                scenario.labelled(label).is_some_and(|index| scenario.faults[index].may_hit(kind, scenario))
            }
            target => kind(target),
        })
    }

    pub(super) fn validate_targets(&self, index: usize, scenario: &Scenario) -> Result<()> {
        ensure!(!self.target().is_empty(), "it needs a `target`");
        for target in self.target.iter().chain(&self.peer) {
            target.validate(scenario)?;
            if let Target::Label(label) = target {
                let earlier =
                    scenario.labelled(label).with_context(|| format!("no fault is labelled {label:?}"))?;
                ensure!(
                    (scenario.faults[earlier].at_s, earlier) < (self.at_s, index),
                    "{label:?} comes later"
                );
            }
        }
        let rests = self.target().iter().chain(self.peer()).filter(|target| **target == Target::Rest);
        ensure!(rests.count() <= 1, "only one side can be `rest`, which is what `peer` is unless given");
        Ok(())
    }

    pub(super) fn validate(&self, _index: usize, scenario: &Scenario) -> Result<()> {
        ensure!(self.times > 0, "`times` must be at least 1");
        ensure!(self.times == 1 || self.every_s.is_some(), "`times` needs `every_s`");
        positive("every_s", self.every_s)?;
        not_negative("for_s", self.for_s)?;
        only_with("a fault that isn't `forever`", !self.forever, &[("for_s", self.for_s.is_some())])?;
        let in_time = |at_s| (0.0..=scenario.duration_s).contains(&at_s);
        ensure!(self.times_s().all(in_time), "it must fire between 0 and `duration_s`");
        let kind = self.kind;
        ensure!(!kind.needs_disk() || !self.may_hit(Target::is_clients, scenario), "clients have no disk");
        let on_coordinators = self.may_hit(Target::is_coordinators, scenario);
        ensure!(kind != FaultKind::Corrupt || !on_coordinators, "coordinators have no chunks");
        let snapshot = |fault: &Self| fault.kind == FaultKind::Snapshot && fault.at_s <= self.at_s;
        ensure!(
            kind != FaultKind::Restore || scenario.faults.iter().any(snapshot),
            "no `snapshot` comes before it"
        );
        self.validate_settings()
    }

    fn validate_settings(&self) -> Result<()> {
        let kind = self.kind;
        let sides = [("peer", !self.peer.is_empty()), ("direction", self.direction.is_some())];
        only_with("`partition` and `lossy`", kind.is_on_network(), &sides)?;
        let hits_chunks = matches!(kind, FaultKind::Corrupt | FaultKind::BadSector);
        only_with("`corrupt` and `bad_sector`", hits_chunks, &[("chunks", self.chunks.is_some())])?;
        let settings: [(FaultKind, &[(&str, bool)]); 4] = [
            (FaultKind::Starve, &[("cpu_pct", self.cpu_pct.is_some())]),
            (
                FaultKind::SlowDisk,
                &[("sync_ms", self.sync_ms.is_some()), ("disk_mib_s", self.disk_mib_s.is_some())],
            ),
            (
                FaultKind::Lossy,
                &[("loss_pct", self.loss_pct.is_some()), ("delay_ms", self.delay_ms.is_some())],
            ),
            (FaultKind::ClockStep, &[("by_s", self.by_s.is_some())]),
        ];
        for (owner, keys) in settings {
            only_with(&format!("`{owner}`"), kind == owner, keys)?;
            ensure!(kind != owner || keys.iter().any(|key| key.1), "`{owner}` needs `{}`", keys[0].0);
        }
        ensure!(self.chunks != Some(0), "`chunks` must be at least 1");
        for (key, pct) in [("loss_pct", self.loss_pct), ("cpu_pct", self.cpu_pct)] {
            ensure!(pct.is_none_or(|pct| (0.0..=100.0).contains(&pct)), "`{key}` is from 0 to 100");
        }
        ensure!(self.by_s.is_none_or(|by_s| by_s.abs() < 1.5e9), "`by_s` must be under 47 years");
        not_negative("delay_ms", self.delay_ms)?;
        not_negative("sync_ms", self.sync_ms)?;
        positive("disk_mib_s", self.disk_mib_s)
    }
}

impl Scenario {
    /// Every firing of every fault, in order of time, and then of the file.
    pub fn firings(&self) -> Vec<Firing> {
        let of_fault = |(fault, given): (usize, &Fault)| {
            given.times_s().map(|at_s| Firing { fault, at_s }).collect::<Vec<_>>()
        };
        let mut firings: Vec<_> = self.faults.iter().enumerate().flat_map(of_fault).collect();
        firings.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        firings
    }

    pub fn labelled(&self, label: &str) -> Option<usize> {
        self.faults.iter().position(|fault| fault.label.as_deref() == Some(label))
    }

    pub fn has(&self, kind: FaultKind) -> bool {
        self.faults.iter().any(|fault| fault.kind == kind)
    }
}
