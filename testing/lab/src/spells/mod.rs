//! Measures machines' slow spells, with no help from Tallyfs: a [`probe`] runs on each, and [`Spells`] compares their records.

pub mod probe;
mod records;
mod report;

use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Result, ensure};

use self::records::{Records, SLOTS_PER_S, Series};

#[derive(clap::Args)]
pub struct Spells {
    /// What `probe` wrote on each machine
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// A machine is slow when its syncs or round trips take this much longer than its peers'
    #[arg(long, default_value_t = 20.0)]
    margin_ms: f64,
    /// A spell goes on through a lull of up to this long
    #[arg(long, default_value_t = 1.0)]
    lull_s: f64,
    /// Leave out what came before this
    #[arg(long, default_value_t = 0)]
    from_s: usize,
    /// Leave out what came after this
    #[arg(long)]
    to_s: Option<usize>,
}

/// One machine, judged against its peers in each slot.
struct Machine {
    name: String,
    /// By how many ms its slowest sync or round trip exceeded the median machine's.
    excess_ms: Vec<f64>,
    is_slow: Vec<bool>,
    spells: Vec<Range<usize>>,
}

impl Spells {
    /// The figures, as Markdown.
    pub fn report(&self) -> Result<String> {
        let to = self.to_s.map_or(usize::MAX, |to_s| to_s.saturating_mul(SLOTS_PER_S));
        let records = Records::read(&self.records, self.from_s.saturating_mul(SLOTS_PER_S)..to)?;
        ensure!(records.names.len() >= 3, "it takes three machines to judge one against its peers");
        let [syncs, exchanges] = [Series::Sync, Series::Exchange].map(|series| records.excess_ms(series));
        let judge = |(index, name): (usize, &String)| {
            let excess_ms: Vec<_> =
                syncs[index].iter().zip(&exchanges[index]).map(|(a, b)| a.max(*b)).collect();
            let is_slow: Vec<_> = excess_ms.iter().map(|&excess| excess > self.margin_ms).collect();
            let spells = spells_in(&is_slow, slots(self.lull_s));
            Machine { name: name.clone(), excess_ms, is_slow, spells }
        };
        let machines: Vec<_> = records.names.iter().enumerate().map(judge).collect();
        Ok(report::text(&records, &machines, self.margin_ms))
    }
}

fn slots(seconds: f64) -> usize {
    (seconds * SLOTS_PER_S as f64).round() as usize
}

/// The runs of slow slots, joined across lulls of up to `lull` slots.
fn spells_in(is_slow: &[bool], lull: usize) -> Vec<Range<usize>> {
    let mut spells: Vec<Range<usize>> = Vec::new();
    for slot in (0..is_slow.len()).filter(|&slot| is_slow[slot]) {
        match spells.last_mut().filter(|spell| slot - spell.end <= lull) {
            Some(spell) => spell.end = slot + 1,
            None => spells.push(slot..slot + 1),
        }
    }
    spells
}

/// A detector that leaves a machine once it was slow in `slow_count` of the last `window` slots, and keeps away until
/// that has been untrue for `hold` slots.
#[derive(Clone, Copy)]
struct Detector {
    slow_count: usize,
    window: usize,
    hold: usize,
}

impl Detector {
    /// The spans in which it would have kept away. It decides by earlier slots alone.
    fn replay(self, is_slow: &[bool]) -> Vec<Range<usize>> {
        let mut spans: Vec<Range<usize>> = Vec::new();
        for slot in 0..is_slow.len() {
            let recent = &is_slow[slot.saturating_sub(self.window)..slot];
            if recent.iter().filter(|&&is_slow| is_slow).count() >= self.slow_count {
                let end = is_slow.len().min(slot + self.hold);
                match spans.last_mut().filter(|span| slot <= span.end) {
                    Some(span) => span.end = end,
                    None => spans.push(slot..end),
                }
            }
        }
        spans
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slow_at(marks: &str) -> Vec<bool> {
        marks.chars().map(|mark| mark == 'x').collect()
    }

    #[test]
    fn a_spell_goes_on_through_a_short_lull() {
        assert_eq!(spells_in(&slow_at(".xx..x...x"), 2), [1..6, 9..10]);
    }

    #[test]
    fn a_detector_leaves_only_after_what_it_has_seen() {
        let detector = Detector { slow_count: 2, window: 2, hold: 3 };
        assert_eq!(detector.replay(&slow_at("x.xxx......xx.")), [4..8, 13..14]);
    }
}
