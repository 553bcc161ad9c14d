//! The probes' samples, reduced to the worst of each tenth of a second.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use super::probe::{REST_INTERVAL_MS, REST_MS};
use crate::metrics::quantile;

pub const SLOTS_PER_S: usize = 10;
const SLOT_MS: u64 = 1000 / SLOTS_PER_S as u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Series {
    Sync,
    Exchange,
    Light,
    Wake,
    Steal,
}

impl Series {
    pub const ALL: [Self; 5] = [Self::Sync, Self::Exchange, Self::Light, Self::Wake, Self::Steal];

    pub fn name(self) -> &'static str {
        ["sync", "exchange", "light", "wake", "steal"][self as usize]
    }
}

/// One observer's worst sample in each slot, in ms, by series and by the machine observed.
type Observations = BTreeMap<(Series, String), Vec<f64>>;

pub struct Records {
    pub names: Vec<String>,
    /// Counted from the probes' start. Everything else counts from the first of these.
    pub slots: Range<usize>,
    /// By machine and slot. Round trips go by the middle observer, so that a slow observer blames nobody.
    worst_ms: BTreeMap<Series, Vec<Vec<f64>>>,
}

impl Records {
    pub fn read(paths: &[PathBuf], slots: Range<usize>) -> Result<Self> {
        let observers = paths.iter().map(|path| observe(path)).collect::<Result<Vec<_>>>()?;
        let syncs = || observers.iter().flatten().filter(|((series, _), _)| *series == Series::Sync);
        let names: Vec<_> = syncs().map(|((_, name), _)| name.clone()).collect();
        let slots = slots.start..syncs().map(|(_, worst)| worst.len()).min().unwrap_or(0).min(slots.end);
        ensure!(!slots.is_empty(), "the records have nothing in that time");
        let of_machine = |series, name: &String| {
            let views: Vec<_> =
                observers.iter().filter_map(|seen| seen.get(&(series, name.clone()))).collect();
            let middle = |slot| median(views.iter().map(|view| view.get(slot).copied().unwrap_or(0.0)));
            slots.clone().map(middle).collect()
        };
        let of_series = |series| (series, names.iter().map(|name| of_machine(series, name)).collect());
        let worst_ms = Series::ALL.map(of_series).into();
        Ok(Self { names, slots, worst_ms })
    }

    /// The median machine's figure in each slot.
    pub fn typical_ms(&self, series: Series) -> Vec<f64> {
        let machines = &self.worst_ms[&series];
        (0..self.slots.len()).map(|slot| median(machines.iter().map(|worst| worst[slot]))).collect()
    }

    /// By how much each machine exceeded the median one in each slot.
    pub fn excess_ms(&self, series: Series) -> Vec<Vec<f64>> {
        let typical = self.typical_ms(series);
        let excess =
            |worst: &Vec<f64>| worst.iter().zip(&typical).map(|(own, typical)| own - typical).collect();
        self.worst_ms[&series].iter().map(excess).collect()
    }

    /// The slots in which the probe's load rested.
    pub fn rests(&self) -> impl Iterator<Item = Range<usize>> {
        let starts = (0..self.slots.end).step_by((REST_INTERVAL_MS / SLOT_MS) as usize);
        let starts = starts.filter_map(|start| start.checked_sub(self.slots.start));
        starts.map(|start| start..start + (REST_MS / SLOT_MS) as usize)
    }
}

fn median(values: impl Iterator<Item = f64>) -> f64 {
    quantile(&mut Vec::from_iter(values), 0.5)
}

fn observe(path: &Path) -> Result<Observations> {
    let text = std::fs::read_to_string(path).with_context(|| format!("can't read {}", path.display()))?;
    let mut observations = Observations::new();
    for line in text.lines() {
        let (series, machine, at_ms, took_us) = parse(line)
            .with_context(|| format!("{} has a line that `probe` didn't write", path.display()))?;
        // A sample counts in every slot that it overlaps. Lateness and stolen time are noted once they are over.
        let span_ms = match series {
            Series::Wake => at_ms.saturating_sub(took_us / 1000)..=at_ms,
            Series::Steal => at_ms.saturating_sub(SLOT_MS / 2)..=at_ms.saturating_sub(SLOT_MS / 2),
            _ => at_ms..=at_ms + took_us / 1000,
        };
        let slots = (span_ms.start() / SLOT_MS) as usize..(span_ms.end() / SLOT_MS) as usize + 1;
        let worst = observations.entry((series, machine.to_owned())).or_default();
        worst.resize(worst.len().max(slots.end), 0.0);
        worst[slots].iter_mut().for_each(|worst| *worst = worst.max(took_us as f64 / 1e3));
    }
    Ok(observations)
}

fn parse(line: &str) -> Option<(Series, &str, u64, u64)> {
    let mut fields = line.split(',');
    let name = fields.next()?;
    let series = Series::ALL.into_iter().find(|series| series.name() == name)?;
    let machine = fields.next()?;
    let mut number = || fields.next()?.parse::<u32>().ok().map(u64::from);
    Some((series, machine, number()?, number()?))
}
