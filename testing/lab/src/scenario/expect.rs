//! What a scenario asks of a run, beyond safety.

use std::fmt;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{Fault, Scenario, one_or_many, only_with};

/// Where a window starts by default. Connections and leases are still being made before this.
const WARM_UP_S: f64 = 3.0;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Expect {
    pub metric: Metric,
    #[serde(default, deserialize_with = "one_or_many")]
    pub of: Vec<String>,
    pub window: Option<(f64, f64)>,
    /// Another window. The value is then the metric as a multiple of what it was there.
    pub baseline: Option<(f64, f64)>,
    pub min: Option<f64>,
    pub max: Option<f64>,
    #[serde(default)]
    pub score: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    P50Ms,
    P99Ms,
    MaxStallMs,
    WorstFileP99Ms,
    AckedMbS,
    BestStepMbS,
    TailLagP99Ms,
    ReadMbS,
    ScanMbS,
    DupPct,
    PadPct,
    RepairMb,
    RepairS,
    Failovers,
    LeaseMoves,
    PeakMemoryMib,
    StoredPct,
    MaxWidth,
    WidthChanges,
    WidenedFiles,
    BystanderStallMs,
    RetentionPct,
}

impl Metric {
    pub fn counts_lease_ends(self) -> bool {
        matches!(self, Self::Failovers | Self::LeaseMoves)
    }

    pub fn is_of_widths(self) -> bool {
        matches!(self, Self::MaxWidth | Self::WidthChanges | Self::WidenedFiles)
    }

    /// Whether the metric comes from watching the nodes during a run, and not from the clients' history.
    pub fn is_of_cluster(self) -> bool {
        self.counts_lease_ends()
            || self.is_of_widths()
            || matches!(
                self,
                Self::RepairMb
                    | Self::RepairS
                    | Self::PeakMemoryMib
                    | Self::StoredPct
                    | Self::BystanderStallMs
            )
    }
}

impl fmt::Display for Metric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl Expect {
    /// The metric over all groups and the default window, with no bounds.
    pub fn plain(metric: Metric) -> Self {
        Self { metric, of: Vec::new(), window: None, baseline: None, min: None, max: None, score: true }
    }

    pub fn window_s(&self, scenario: &Scenario) -> Range<f64> {
        let warm_s = if scenario.duration_s > WARM_UP_S { WARM_UP_S } else { 0.0 };
        let (from_s, to_s) = self.window.unwrap_or((warm_s, scenario.duration_s));
        from_s..to_s
    }

    /// The same metric in the `baseline` window, if there is one.
    pub fn of_baseline(&self) -> Option<Self> {
        self.baseline.map(|window| Self { window: Some(window), baseline: None, ..self.clone() })
    }

    pub fn covers(&self, group: &str) -> bool {
        self.of.is_empty() || self.of.iter().any(|name| name == group)
    }

    /// Whether `value` is within the bounds. A metric with nothing to measure is not a number, and meets no bound.
    pub fn is_met_by(&self, value: f64) -> bool {
        self.min.is_none_or(|min| value >= min) && self.max.is_none_or(|max| value <= max)
    }

    pub(super) fn validate(&self, scenario: &Scenario) -> Result<()> {
        let window_s = self.window_s(scenario);
        ensure!(window_s.start >= 0.0 && !window_s.is_empty(), "`window` must be [from_s, to_s], from 0 on");
        let baseline = [("baseline", self.baseline.is_some())];
        only_with("a metric of producers or readers", !self.metric.is_of_cluster(), &baseline)?;
        self.of_baseline().map_or(Ok(()), |it| it.validate(scenario)).context("in `baseline`")?;
        let window = [("window", self.window.is_some())];
        only_with("a metric that is taken over time", self.metric != Metric::StoredPct, &window)?;
        let has_groups = (!self.metric.is_of_cluster() && self.metric != Metric::RetentionPct)
            || self.metric.is_of_widths()
            || self.metric == Metric::BystanderStallMs;
        only_with("a metric of files, producers or readers", has_groups, &[("of", !self.of.is_empty())])?;
        let names_file = |fault: &Fault| fault.target().iter().any(|target| target.file().is_some());
        ensure!(
            self.metric != Metric::BystanderStallMs || scenario.faults.iter().any(names_file),
            "it needs a fault whose target names a file"
        );
        let producers = scenario.producers.iter().map(|group| &group.name);
        let readers = scenario.readers.iter();
        let groups: Vec<_> = match self.metric {
            Metric::ReadMbS | Metric::ScanMbS => readers.map(|group| &group.name).collect(),
            Metric::TailLagP99Ms => {
                readers.filter(|group| group.kind.follows()).map(|group| &group.name).collect()
            }
            Metric::MaxWidth | Metric::WidthChanges | Metric::WidenedFiles => {
                scenario.files.iter().map(|set| &set.name).chain(producers).collect()
            }
            _ => producers.collect(),
        };
        ensure!(!has_groups || !groups.is_empty(), "there is no group that it measures");
        for name in &self.of {
            ensure!(groups.contains(&name), "{name:?} isn't a group that it measures");
        }
        Ok(())
    }
}
