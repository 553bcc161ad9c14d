//! The load: sets of files, and the groups that write and read them.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use load::{Arrival, Rate, Sizes};
use protocol::messages::width::{MAX_SUCCESSORS, MAX_WIDTH, WidthLimits};
use serde::Deserialize;

use super::{Scenario, not_negative, one, only_with, positive};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FileSet {
    pub name: String,
    #[serde(default = "one")]
    pub count: usize,
    #[serde(default)]
    pub zipf_s: f64,
    #[serde(default)]
    pub preload_mb: f64,
    #[serde(default)]
    pub reshuffle_at_s: Vec<f64>,
    pub rotate_every_s: Option<f64>,
    pub keep_generations: Option<u32>,
    /// Whether a generation is read back before it is removed, as it is by default.
    pub verify_removed: Option<bool>,
    /// Whether removed generations stay in the trash, and so on the disks.
    #[serde(default)]
    pub keep_trash: bool,
    /// A retention that is too long to drop anything, and so only limits the leases' age.
    pub retain_s: Option<f64>,
    /// `follow` gives the set no retention, and reads it only once the load is over.
    #[serde(default)]
    pub keep_all: bool,
    pub code_after_s: Option<f64>,
    /// Times at which coding is turned off, or on again.
    #[serde(default)]
    pub coding_steps: Vec<(f64, bool)>,
    min_width: Option<u32>,
    max_width: Option<u32>,
    /// Times at which the limits change, each with the new minimum and maximum.
    #[serde(default)]
    pub width_steps: Vec<(f64, u32, u32)>,
}

impl FileSet {
    /// `None` if the set is left to the product's defaults.
    pub fn width_limits(&self) -> Option<WidthLimits> {
        let WidthLimits { min, max } = WidthLimits::default();
        let limits = WidthLimits { min: self.min_width.unwrap_or(min), max: self.max_width.unwrap_or(max) };
        self.min_width.or(self.max_width).map(|_| limits)
    }

    pub(super) fn validate(&self, scenario: &Scenario) -> Result<()> {
        ensure!(!self.name.is_empty() && !self.name.contains([':', '/']), "a name can't hold ':' or '/'");
        ensure!(self.count > 0, "`count` must be at least 1");
        ensure!(self.reshuffle_at_s.is_sorted(), "`reshuffle_at_s` must be in order");
        ensure!(self.keep_generations != Some(0), "`keep_generations` counts the one being written");
        let outlasts_run = |age_s: f64| age_s.is_finite() && age_s > 2.0 * scenario.duration_s;
        ensure!(self.retain_s.is_none_or(outlasts_run), "`retain_s` must be over twice `duration_s`");
        let removal_keys =
            [("verify_removed", self.verify_removed.is_some()), ("keep_trash", self.keep_trash)];
        only_with("`keep_generations`", self.keep_generations.is_some(), &removal_keys)?;
        validate_width(self.width_limits().unwrap_or_default())?;
        ensure!(self.width_steps.is_sorted_by(|a, b| a.0 < b.0), "`width_steps` must be in order of time");
        for &(at_s, min, max) in &self.width_steps {
            ensure!((0.0..scenario.duration_s).contains(&at_s), "`width_steps` must be within `duration_s`");
            validate_width(WidthLimits { min, max }).context("in `width_steps`")?;
        }
        not_negative("code_after_s", self.code_after_s)?;
        only_with(
            "`code_after_s`",
            self.code_after_s.is_some(),
            &[("coding_steps", !self.coding_steps.is_empty())],
        )?;
        let coding_times = [0.0].into_iter().chain(self.coding_steps.iter().map(|step| step.0));
        ensure!(
            coding_times.chain([scenario.duration_s]).is_sorted(),
            "`coding_steps` must be in order of time, and within `duration_s`"
        );
        not_negative("zipf_s", Some(self.zipf_s))?;
        not_negative("preload_mb", Some(self.preload_mb))?;
        positive("rotate_every_s", self.rotate_every_s)
    }
}

fn validate_width(WidthLimits { min, max }: WidthLimits) -> Result<()> {
    ensure!((1..=MAX_WIDTH).contains(&max), "`max_width` must be from 1 to {MAX_WIDTH}");
    ensure!(
        (1..=max.min(MAX_SUCCESSORS)).contains(&min),
        "`min_width` must be from 1 to {MAX_SUCCESSORS}, and no more than `max_width`"
    );
    Ok(())
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProducerGroup {
    pub name: String,
    #[serde(default = "one")]
    pub count: usize,
    pub files: String,
    #[serde(default)]
    pub start_s: f64,
    stop_s: Option<f64>,
    in_flight: Option<usize>,
    clients: Option<usize>,
    #[serde(default)]
    pub pick: Pick,
    pub mode: Mode,
    pub mb_s: Option<f64>,
    #[serde(default)]
    pub steps: Vec<(f64, f64)>,
    #[serde(default)]
    pub rate_sigma: f64,
    arrival: Option<ArrivalKind>,
    on_ms: Option<f64>,
    off_ms: Option<f64>,
    tick_ms: Option<f64>,
    jitter_ms: Option<f64>,
    pub linger_ms: Option<f64>,
    pub max_mb: Option<f64>,
    pub sizes: Sizes,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pick {
    #[default]
    Fixed,
    PerRecord,
    InTurn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    Open,
    Closed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum ArrivalKind {
    Poisson,
    OnOff,
    Tick,
}

impl ProducerGroup {
    /// Producer `i` uses client `i % clients`.
    pub fn clients(&self) -> usize {
        self.clients.unwrap_or(self.count).min(self.count)
    }

    /// The most unanswered records for each producer. An open loop's default is too high to hold it back.
    pub fn in_flight(&self) -> usize {
        self.in_flight.unwrap_or(if self.mode == Mode::Open { 4096 } else { 1 })
    }

    pub fn span_s(&self, scenario: &Scenario) -> Range<f64> {
        self.start_s..self.stop_s.unwrap_or(f64::INFINITY).min(scenario.duration_s)
    }

    pub fn arrival(&self) -> Arrival {
        let [on_ms, off_ms, tick_ms, jitter_ms] =
            [self.on_ms, self.off_ms, self.tick_ms, self.jitter_ms].map(Option::unwrap_or_default);
        match self.arrival {
            None | Some(ArrivalKind::Poisson) => Arrival::Poisson,
            Some(ArrivalKind::OnOff) => Arrival::OnOff { on_ms, off_ms },
            Some(ArrivalKind::Tick) => Arrival::Tick { tick_ms, jitter_ms },
        }
    }

    pub fn rate(&self, records_s: f64) -> Rate {
        Rate { records_s, steps: self.steps.clone() }
    }

    /// What the group means to send at a moment. A closed loop offers no rate of its own.
    pub fn offered_mb_s(&self, at_s: f64, scenario: &Scenario) -> f64 {
        let multiplier = self.steps.iter().rfind(|step| step.0 <= at_s).map_or(1.0, |step| step.1);
        self.mb_s.filter(|_| self.span_s(scenario).contains(&at_s)).unwrap_or(0.0) * multiplier
    }

    pub(super) fn validate(&self, scenario: &Scenario) -> Result<()> {
        scenario.set_named(&self.files)?;
        ensure!(self.count > 0 && self.in_flight() > 0, "`count` and `in_flight` must be at least 1");
        ensure!(self.clients != Some(0), "`clients` must be at least 1");
        not_negative("start_s", Some(self.start_s))?;
        ensure!(!self.span_s(scenario).is_empty(), "`start_s` must come before `stop_s` and `duration_s`");
        positive("max_mb", self.max_mb)?;
        positive("linger_ms", self.linger_ms)?;
        let open_keys = [
            ("mb_s", self.mb_s.is_some()),
            ("steps", !self.steps.is_empty()),
            ("rate_sigma", self.rate_sigma != 0.0),
            ("arrival", self.arrival() != Arrival::Poisson),
        ];
        only_with("mode = \"open\"", self.mode == Mode::Open, &open_keys)?;
        ensure!(self.mode == Mode::Closed || self.mb_s.is_some(), "mode = \"open\" needs `mb_s`");
        positive("mb_s", self.mb_s)?;
        not_negative("rate_sigma", Some(self.rate_sigma))?;
        ensure!(self.steps.is_sorted_by(|a, b| a.0 < b.0), "`steps` must be in order of time");
        self.steps.iter().try_for_each(|step| not_negative("steps", Some(step.1)))?;
        self.validate_arrival()
    }

    fn validate_arrival(&self) -> Result<()> {
        let (bursts, ticks) =
            (self.arrival == Some(ArrivalKind::OnOff), self.arrival == Some(ArrivalKind::Tick));
        let burst_keys = [("on_ms", self.on_ms.is_some()), ("off_ms", self.off_ms.is_some())];
        only_with("arrival = \"onoff\"", bursts, &burst_keys)?;
        ensure!(!bursts || burst_keys.iter().all(|key| key.1), "\"onoff\" needs `on_ms` and `off_ms`");
        let tick_keys = [("tick_ms", self.tick_ms.is_some()), ("jitter_ms", self.jitter_ms.is_some())];
        only_with("arrival = \"tick\"", ticks, &tick_keys)?;
        ensure!(!ticks || self.tick_ms.is_some(), "\"tick\" needs `tick_ms`");
        positive("on_ms", self.on_ms)?;
        not_negative("off_ms", self.off_ms)?;
        positive("tick_ms", self.tick_ms)?;
        not_negative("jitter_ms", self.jitter_ms)
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReaderGroup {
    pub name: String,
    #[serde(default = "one")]
    pub count: usize,
    pub files: String,
    ranks: Option<(usize, usize)>,
    #[serde(default)]
    pub start_s: f64,
    pub mb_s: Option<f64>,
    pub kind: ReaderKind,
    #[serde(default, rename = "loop")]
    pub loops: bool,
    pub per_s: Option<f64>,
    pub every_s: Option<f64>,
    #[serde(default)]
    pub by_number: bool,
    #[serde(default)]
    pub snapshots: bool,
    #[serde(default)]
    pub by_time: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ReaderKind {
    Tail,
    Batch,
    Spot,
    Resume,
    Consume,
}

impl ReaderKind {
    pub fn follows(self) -> bool {
        matches!(self, Self::Tail | Self::Resume | Self::Consume)
    }
}

impl ReaderGroup {
    /// The ranks, from 0, that fall to one reader. Dealing goes on until every rank has a reader, and every
    /// reader a rank.
    pub fn ranks_of(&self, reader: usize, scenario: &Scenario) -> Vec<usize> {
        let (first, last) = self.ranks.unwrap_or((1, scenario.files[scenario.set(&self.files)].count));
        let ranks = last - first + 1;
        (reader..ranks.max(self.count)).step_by(self.count).map(|card| first - 1 + card % ranks).collect()
    }

    pub(super) fn validate(&self, scenario: &Scenario) -> Result<()> {
        let set = &scenario.files[scenario.set_named(&self.files)?];
        let files = set.count;
        let has_fixed_ranks = set.rotate_every_s.is_none() && set.reshuffle_at_s.is_empty();
        ensure!(
            self.kind != ReaderKind::Consume || has_fixed_ranks,
            "a consumer keeps to its files, so they can't be rotated or reshuffled"
        );
        ensure!(self.count > 0, "`count` must be at least 1");
        let within = |(first, last)| 1 <= first && first <= last && last <= files;
        ensure!(self.ranks.is_none_or(within), "`ranks` must be [first, last], from 1 to {files}");
        ensure!((0.0..scenario.duration_s).contains(&self.start_s), "`start_s` must be within `duration_s`");
        positive("mb_s", self.mb_s)?;
        positive("per_s", self.per_s)?;
        positive("every_s", self.every_s)?;
        let resumes = self.kind == ReaderKind::Resume;
        ensure!(!resumes || self.every_s.is_some(), "kind = \"resume\" needs `every_s`");
        only_with(
            "kind = \"resume\"",
            resumes,
            &[("every_s", self.every_s.is_some()), ("by_number", self.by_number), ("by_time", self.by_time)],
        )?;
        only_with(
            "kind = \"batch\"",
            self.kind == ReaderKind::Batch,
            &[("loop", self.loops), ("snapshots", self.snapshots)],
        )?;
        ensure!(self.kind != ReaderKind::Spot || self.per_s.is_some(), "kind = \"spot\" needs `per_s`");
        only_with("kind = \"spot\"", self.kind == ReaderKind::Spot, &[("per_s", self.per_s.is_some())])
    }
}
