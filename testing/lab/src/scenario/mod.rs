//! Scenario files. `testing/lab/README.md` describes the format. Whatever can't be honoured is refused here.

mod attackers;
mod expect;
mod fault;
mod groups;
mod target;

use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use protocol::ChunkSize;
use serde::Deserialize;

pub use attackers::{Attack, AttackerGroup};
pub use expect::{Expect, Metric};
pub use fault::{Direction, Fault, FaultKind, Firing};
pub use groups::{FileSet, Mode, Pick, ProducerGroup, ReaderGroup, ReaderKind};
pub use target::Target;

pub const MB: f64 = 1e6;
pub const MIB: f64 = (1 << 20) as f64;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    #[serde(default)]
    pub about: String,
    #[serde(default)]
    pub seed: u64,
    #[serde(default)]
    pub payload: load::Content,
    pub duration_s: f64,
    #[serde(default = "default_settle_s")]
    pub settle_s: f64,
    pub raw_gb: Option<f64>,
    #[serde(default, rename = "where")]
    pub place: Place,
    pub one_machine_scale: Option<f64>,
    #[serde(default)]
    pub cluster: Cluster,
    #[serde(default)]
    pub files: Vec<FileSet>,
    #[serde(default)]
    pub producers: Vec<ProducerGroup>,
    #[serde(default)]
    pub readers: Vec<ReaderGroup>,
    #[serde(default)]
    pub attackers: Vec<AttackerGroup>,
    #[serde(default)]
    pub faults: Vec<Fault>,
    #[serde(default, rename = "expect")]
    pub expects: Vec<Expect>,
    #[serde(skip)]
    pub source: Source,
}

/// All that another process needs to arrive at the same scenario.
#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, Deserialize)]
pub struct Source {
    pub text: String,
    /// What every rate has been multiplied by.
    pub scale: Option<f64>,
}

fn default_settle_s() -> f64 {
    10.0
}

fn one() -> usize {
    1
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Place {
    #[default]
    Machine,
    Vms,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Cluster {
    pub servers: usize,
    pub racks: usize,
    pub coordinators: usize,
    pub chunk_mib: f64,
    pub repair_delay_s: Option<f64>,
    pub third_disk_timeout_s: Option<u32>,
    pub old_images_tolerated: Option<u32>,
    /// An operator runs the `server forget` that an alarm prints for a server that is gone for good.
    pub operator: bool,
    pub repair_throttle: bool,
    pub secure: bool,
    pub ballast_chunks: u64,
    pub ballast_servers: Option<usize>,
    pub ballast_disks: NonZeroU64,
    pub disk_mib_s: Option<f64>,
    pub sync_ms: Option<f64>,
    pub seek_ms: Option<f64>,
    pub log_on_flash: bool,
    pub log_mib: Option<u64>,
    pub cache_mib: Option<u64>,
    /// Multipliers of `disk_mib_s`, dealt round the servers of each rack.
    disk_speeds: Vec<f64>,
    pub servers_per_vm: Option<u32>,
    pub cores_per_vm: Option<u32>,
    pub client_vms: Option<u32>,
}

impl Default for Cluster {
    fn default() -> Self {
        Self {
            servers: 6,
            racks: 3,
            coordinators: 5,
            chunk_mib: 64.0,
            repair_delay_s: None,
            third_disk_timeout_s: None,
            old_images_tolerated: None,
            operator: false,
            repair_throttle: true,
            secure: false,
            ballast_chunks: 0,
            ballast_servers: None,
            ballast_disks: NonZeroU64::MIN,
            disk_mib_s: None,
            sync_ms: None,
            seek_ms: None,
            log_on_flash: false,
            log_mib: None,
            cache_mib: None,
            disk_speeds: Vec::new(),
            servers_per_vm: None,
            cores_per_vm: None,
            client_vms: None,
        }
    }
}

impl Cluster {
    pub fn chunk_size(&self) -> ChunkSize {
        self.checked_chunk_size().expect("it was checked")
    }

    fn checked_chunk_size(&self) -> Result<ChunkSize> {
        ChunkSize::try_from((self.chunk_mib * MIB) as u32).map_err(anyhow::Error::msg)
    }

    /// The speed of one server's disk, by its index among the servers.
    pub fn disk_mib_s_of(&self, server: usize) -> Option<f64> {
        let speed = self.disk_speeds.iter().cycle().nth(server / self.racks);
        self.disk_mib_s.map(|mib_s| mib_s * speed.unwrap_or(&1.0))
    }

    fn validate(&self) -> Result<()> {
        ensure!(self.servers >= 3, "three replicas need at least three `servers`");
        ensure!(self.coordinators >= 1, "`coordinators` must be at least 1");
        ensure!(self.servers.is_multiple_of(self.racks), "`servers` don't divide equally into `racks`");
        ensure!((0.5..=1024.0).contains(&self.chunk_mib), "`chunk_mib` must be from 0.5 to 1024");
        self.checked_chunk_size()?;
        ensure!(
            self.ballast_servers.is_none_or(|count| count >= 3 || count as u64 + self.ballast_chunks == 0),
            "`ballast_servers` must be at least 3"
        );
        ensure!(
            !self.secure || self.ballast_chunks + self.ballast_servers.unwrap_or(0) as u64 == 0,
            "fake chunkservers have no credentials, so a `secure` cluster can have no ballast"
        );
        positive("disk_mib_s", self.disk_mib_s)?;
        only_with(
            "`disk_mib_s`",
            self.disk_mib_s.is_some(),
            &[("disk_speeds", !self.disk_speeds.is_empty())],
        )?;
        ensure!(
            self.disk_speeds.len() <= self.servers / self.racks,
            "`disk_speeds` has more speeds than a rack has servers"
        );
        self.disk_speeds.iter().try_for_each(|speed| positive("disk_speeds", Some(*speed)))?;
        not_negative("sync_ms", self.sync_ms)?;
        not_negative("seek_ms", self.seek_ms)?;
        not_negative("repair_delay_s", self.repair_delay_s)
    }
}

impl Scenario {
    pub fn read(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("can't read {}", path.display()))?;
        Self::parse(&text).with_context(|| format!("can't honour {}", path.display()))
    }

    pub fn parse(text: &str) -> Result<Self> {
        let mut scenario: Self = toml::from_str(text)?;
        scenario.source.text = text.to_owned();
        scenario.validate()?;
        Ok(scenario)
    }

    pub fn from_source(source: &Source) -> Result<Self> {
        let scenario = Self::parse(&source.text)?;
        Ok(match source.scale {
            Some(scale) => scenario.scaled(scale),
            None => scenario,
        })
    }

    /// Multiplies every rate. Only safety is judged in what results.
    #[must_use]
    pub fn scaled(mut self, scale: f64) -> Self {
        let producers = self.producers.iter_mut().map(|group| &mut group.mb_s);
        let readers = self.readers.iter_mut().flat_map(|group| [&mut group.mb_s, &mut group.per_s]);
        producers.chain(readers).flatten().for_each(|rate| *rate *= scale);
        self.source.scale = Some(self.source.scale.unwrap_or(1.0) * scale);
        self
    }

    pub fn set_named(&self, name: &str) -> Result<usize> {
        self.files
            .iter()
            .position(|set| set.name == name)
            .with_context(|| format!("no files are named {name:?}"))
    }

    /// The index of a set that validation has shown to exist.
    pub fn set(&self, name: &str) -> usize {
        self.set_named(name).expect("names were checked")
    }

    pub fn end_s(&self) -> f64 {
        self.duration_s + self.settle_s
    }

    fn validate(&self) -> Result<()> {
        positive("duration_s", Some(self.duration_s))?;
        not_negative("settle_s", Some(self.settle_s))?;
        positive("one_machine_scale", self.one_machine_scale)?;
        self.cluster.validate().context("in [cluster]")?;
        distinct("sets of files", self.files.iter().map(|set| &set.name))?;
        distinct("groups of producers", self.producers.iter().map(|group| &group.name))?;
        distinct("groups of readers", self.readers.iter().map(|group| &group.name))?;
        distinct("faults", self.faults.iter().filter_map(|fault| fault.label.as_ref()))?;
        for set in &self.files {
            set.validate(self).with_context(|| format!("in files {:?}", set.name))?;
        }
        for group in &self.producers {
            group.validate(self).with_context(|| format!("in producers {:?}", group.name))?;
        }
        for group in &self.readers {
            group.validate(self).with_context(|| format!("in readers {:?}", group.name))?;
        }
        ensure!(
            !self.cluster.secure || self.attackers.is_empty(),
            "attackers speak no TLS, so a `secure` cluster can have none; `tenants` floods a secured cluster"
        );
        for group in &self.attackers {
            group.validate(self).with_context(|| format!("in the attackers with {}", group.attack))?;
        }
        // Labels first, so that following them can't go round in a circle.
        for check in [Fault::validate_targets, Fault::validate] {
            for (index, fault) in self.faults.iter().enumerate() {
                check(fault, index, self).with_context(|| format!("in the fault at {} s", fault.at_s))?;
            }
        }
        for expect in &self.expects {
            expect.validate(self).with_context(|| format!("in the expectation of {}", expect.metric))?;
        }
        Ok(())
    }
}

fn distinct<'a>(what: &str, names: impl Iterator<Item = &'a String>) -> Result<()> {
    let mut seen = BTreeSet::new();
    for name in names {
        ensure!(seen.insert(name), "two {what} are named {name:?}");
    }
    Ok(())
}

fn positive(key: &str, value: Option<f64>) -> Result<()> {
    ensure!(value.is_none_or(|value| value > 0.0 && value.is_finite()), "`{key}` must be above 0");
    Ok(())
}

fn not_negative(key: &str, value: Option<f64>) -> Result<()> {
    ensure!(value.is_none_or(|value| value >= 0.0 && value.is_finite()), "`{key}` must be 0 or more");
    Ok(())
}

/// Refuses keys that are given where they would have no effect.
fn only_with(what: &str, applies: bool, keys: &[(&str, bool)]) -> Result<()> {
    for (key, given) in keys {
        ensure!(applies || !given, "`{key}` only goes with {what}");
    }
    Ok(())
}

/// Takes `"a"` as well as `["a", "b"]`.
fn one_or_many<'de, D, T>(input: D) -> Result<Vec<T>, D::Error>
where
    D: serde::Deserializer<'de>,
    T: std::str::FromStr<Err: std::fmt::Display>,
{
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected a string or a list of strings")]
    enum Given {
        One(String),
        Many(Vec<String>),
    }
    let texts = match Given::deserialize(input)? {
        Given::One(text) => vec![text],
        Given::Many(texts) => texts,
    };
    texts.iter().map(|text| text.parse().map_err(serde::de::Error::custom)).collect()
}
