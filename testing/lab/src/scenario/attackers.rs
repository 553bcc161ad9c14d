//! Hostile clients, as a scenario file describes them.

use std::fmt;
use std::ops::Range;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::{Scenario, not_negative, one};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AttackerGroup {
    pub attack: Attack,
    /// How many connections it keeps up.
    #[serde(default = "one")]
    pub count: usize,
    /// It attacks the hottest file of this set, and that file's servers.
    pub files: String,
    #[serde(default)]
    pub start_s: f64,
    stop_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Attack {
    SilentSockets,
    UnfinishedPayloads,
    UnreadReplies,
    CheckFlood,
    PesterFollowers,
    FalseReports,
    DeepPaths,
    PoisonedLookBacks,
    Garbage,
}

impl fmt::Display for Attack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl AttackerGroup {
    pub fn span_s(&self, scenario: &Scenario) -> Range<f64> {
        self.start_s..self.stop_s.unwrap_or(f64::INFINITY).min(scenario.duration_s)
    }

    pub(super) fn validate(&self, scenario: &Scenario) -> Result<()> {
        scenario.set_named(&self.files)?;
        not_negative("start_s", Some(self.start_s))?;
        ensure!(self.count > 0, "`count` must be at least 1");
        ensure!(!self.span_s(scenario).is_empty(), "it must start before it stops, and before `duration_s`");
        let has_follower = scenario.cluster.coordinators > 1;
        ensure!(self.attack != Attack::PesterFollowers || has_follower, "a lone coordinator has no follower");
        Ok(())
    }
}
