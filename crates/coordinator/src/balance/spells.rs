//! Which disks have been slow for long enough to be left.
//!
//! A *spell* is a time in which a disk is slower than its peers. Most pass before a move could help, and how bad those get
//! depends on the hosts. So a disk is left only once its spell is far worse than those that have lately passed by themselves.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use runtime::Instant;

use crate::catalog::DiskNumber;
use crate::servers::ServerRegistry;

/// A disk is slow while it has over this many times the median disk's delay. A high rate alone moves nothing.
const DELAY_RATIO_MAX: f64 = 1.3;
/// A spell must last this many seconds. One bad second can show in two seconds of reports.
const DURATION_MIN: f64 = 2.1;
/// Its excess must reach this times the price of a move, and that many times what has lately passed by itself.
const EXCESS_MIN: f64 = 0.3;
const PASSED_FACTOR: f64 = 2.0;
const PASSED_MEMORY: Duration = Duration::from_secs(120);
/// A disk with this many times the median delay is sick. Its appends are slow whether they move or stay, so the price is capped.
const DELAY_RATIO_SICK: f64 = 4.0;
const SICK_PRICE_MAX: f64 = 8.0;
/// The most that a second adds to the excess, so that a few pauses don't set a standard which a sick disk is slow to meet.
const EXCESS_RATE_MAX: f64 = 1.5;

/// A disk is left at once if it has this many times the median delay, and that delay times the price of a move. All that
/// it is sent has to drain through it.
const DELAY_RATIO_URGENT: f64 = 7.0;
const DELAY_URGENT: Duration = Duration::from_millis(200);
/// A slow disk with this delay is left at once, at any price.
pub(super) const STALL_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Spells {
    current: BTreeMap<DiskNumber, Spell>,
    /// When spells passed by themselves, and their peaks. Only those that can yet be the worst or the second worst are kept.
    passed: VecDeque<(Instant, f64)>,
}

#[derive(Default)]
struct Spell {
    /// The seconds for which the disk was slow, less those for which it wasn't.
    duration: f64,
    /// The sum over time of its [lag](crate::servers::Delays::lag) beyond what is tolerated, and the most that this has been.
    excess: f64,
    peak: f64,
    has_lost_leases: bool,
}

impl Spells {
    pub fn update(&mut self, registry: &ServerRegistry, elapsed: Duration, now: Instant) {
        while self.passed.pop_front_if(|(at, _)| now - *at >= PASSED_MEMORY).is_some() {}
        let elapsed = elapsed.as_secs_f64();
        let mut earlier = std::mem::take(&mut self.current);
        for disk in registry.disks() {
            let rate = (registry.delays().lag(disk) - DELAY_RATIO_MAX.ln()).min(EXCESS_RATE_MAX);
            let Some(mut spell) = earlier.remove(&disk).or_else(|| (rate > 0.0).then(Spell::default)) else {
                continue;
            };
            spell.duration = (spell.duration + elapsed.copysign(rate)).min(2.0 * DURATION_MIN);
            spell.excess = (spell.excess + rate * elapsed).max(0.0);
            spell.peak = spell.peak.max(spell.excess);
            if spell.duration > 0.0 {
                self.current.insert(disk, spell);
            } else if !spell.has_lost_leases && registry.delays().delay(disk).is_some() {
                self.note_passed(spell.peak, now);
            }
        }
    }

    /// The disks that have a spell, the worst first.
    pub fn worst_first(&self) -> Vec<DiskNumber> {
        let mut disks = Vec::from_iter(self.current.keys().copied());
        disks.sort_by(|a, b| self.current[b].excess.total_cmp(&self.current[a].excess));
        disks
    }

    /// Whether the disk should lose leases now.
    pub fn is_due(&self, disk: DiskNumber, registry: &ServerRegistry) -> bool {
        let (spell, price) = (&self.current[&disk], registry.move_price());
        let lag = registry.delays().lag(disk);
        let delay = registry.delays().delay(disk).unwrap_or_default();
        let is_urgent =
            delay >= STALL_DELAY || (lag > DELAY_RATIO_URGENT.ln() && delay >= DELAY_URGENT.mul_f64(price));
        let price = if lag > DELAY_RATIO_SICK.ln() { price.min(SICK_PRICE_MAX) } else { price };
        // A spell that has cost the disk leases has already shown that it is no noise.
        let noise = if spell.has_lost_leases { 0.0 } else { PASSED_FACTOR * self.second_worst_passed() };
        let is_lasting = spell.duration >= DURATION_MIN && spell.excess >= (EXCESS_MIN * price).max(noise);
        lag > DELAY_RATIO_MAX.ln() && (is_urgent || is_lasting)
    }

    /// The disk's next turn waits for reports that show the effect of this one.
    pub fn finish_turn(&mut self, disk: DiskNumber, has_lost_leases: bool) {
        let spell = self.current.get_mut(&disk).expect("only a disk with a spell has a turn");
        spell.duration = spell.duration.min(DURATION_MIN / 2.0);
        spell.excess = 0.0;
        spell.has_lost_leases |= has_lost_leases;
    }

    fn note_passed(&mut self, peak: f64, now: Instant) {
        self.passed.push_back((now, peak));
        let mut worst_since = [0.0; 2];
        for nth in (0..self.passed.len()).rev() {
            if !keep_two_worst(&mut worst_since, self.passed[nth].1) {
                self.passed.remove(nth);
            }
        }
    }

    /// One spell alone says little of the hosts.
    fn second_worst_passed(&self) -> f64 {
        let mut worst = [0.0; 2];
        self.passed.iter().for_each(|(_, peak)| _ = keep_two_worst(&mut worst, *peak));
        worst[1]
    }
}

/// Returns whether `peak` is now one of them.
fn keep_two_worst([first, second]: &mut [f64; 2], peak: f64) -> bool {
    let is_kept = peak > *second;
    *second = second.max(peak.min(*first));
    *first = first.max(peak);
    is_kept
}
