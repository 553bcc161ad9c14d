//! What the spells were like, a table for each question. Shares of time are shares of slots.

use std::ops::Range;

use super::records::{Records, SLOTS_PER_S, Series};
use super::{Detector, Machine, slots};
use crate::metrics::quantile;
use crate::report::{figure, table};

pub fn text(records: &Records, machines: &[Machine], margin_ms: f64) -> String {
    let hours = (machines.len() * records.slots.len()) as f64 / slots(3600.0) as f64;
    [
        summary(records, machines, hours),
        lengths(machines, hours),
        persistence(machines),
        recurrence(machines, records.slots.len()),
        coincidence(machines, records.slots.len()),
        signals(records, machines, margin_ms),
        detectors(machines, hours),
    ]
    .join("\n")
}

fn count(is_slow: &[bool]) -> usize {
    is_slow.iter().filter(|&&is_slow| is_slow).count()
}

fn slow_slots(machines: &[Machine]) -> usize {
    machines.iter().map(|machine| count(&machine.is_slow)).sum()
}

fn percent(part: usize, whole: usize) -> String {
    figure(100.0 * part as f64 / whole as f64)
}

fn spells(machines: &[Machine]) -> impl Iterator<Item = (&Machine, Range<usize>)> {
    machines.iter().flat_map(|machine| machine.spells.iter().map(move |spell| (machine, spell.clone())))
}

fn summary(records: &Records, machines: &[Machine], hours: f64) -> String {
    let typical = |series| figure(quantile(&mut records.typical_ms(series), 0.5));
    let longest = spells(machines).map(|(_, spell)| spell.len()).max().unwrap_or(0);
    format!(
        "{} machines for {} s. A typical tenth of a second's worst sync took {} ms, and its worst round trip {}.\n\
         Machines were slow for {}% of the time, in {} spells a machine-hour. The longest lasted {} s.\n",
        machines.len(),
        records.slots.len() / SLOTS_PER_S,
        typical(Series::Sync),
        typical(Series::Exchange),
        percent(slow_slots(machines), machines.len() * records.slots.len()),
        figure(spells(machines).count() as f64 / hours),
        figure(longest as f64 / SLOTS_PER_S as f64),
    )
}

fn lengths(machines: &[Machine], hours: f64) -> String {
    let row = |&[from_s, to_s]: &[f64; 2]| {
        let of_length =
            || spells(machines).filter(|(_, spell)| (slots(from_s)..slots(to_s)).contains(&spell.len()));
        let slow = |(machine, spell): (&Machine, Range<usize>)| {
            Vec::from_iter(spell.filter(|&slot| machine.is_slow[slot]).map(|slot| machine.excess_ms[slot]))
        };
        let mut excess_ms: Vec<_> = of_length().flat_map(slow).collect();
        let mut row = vec![
            format!("{from_s} to {to_s}"),
            of_length().count().to_string(),
            figure(of_length().count() as f64 / hours),
            percent(excess_ms.len(), slow_slots(machines)),
            percent(excess_ms.len(), of_length().map(|(_, spell)| spell.len()).sum()),
        ];
        row.extend([0.5, 0.9, 1.0].map(|fraction| figure(quantile(&mut excess_ms, fraction))));
        row
    };
    let head = [
        "length, s",
        "spells",
        "a machine-hour",
        "% of slow time",
        "% of it slow",
        "excess ms, p50",
        "p90",
        "worst",
    ];
    table(&head, [0.0, 0.5, 1.0, 3.0, 10.0, 60.0, f64::INFINITY].array_windows().map(row))
}

/// A spell counts only if the records go on long enough to tell.
fn persistence(machines: &[Machine]) -> String {
    let row = |lasted_s: f64| {
        let goes_on = |more_s: f64| {
            let can_tell = |(machine, spell): &(&Machine, Range<usize>)| {
                spell.len() >= slots(lasted_s)
                    && spell.start + slots(lasted_s + more_s) <= machine.is_slow.len()
            };
            let lengths: Vec<_> = spells(machines).filter(can_tell).map(|(_, spell)| spell.len()).collect();
            let longer = lengths.iter().filter(|&&length| length >= slots(lasted_s + more_s)).count();
            format!("{longer} of {} ({}%)", lengths.len(), percent(longer, lengths.len()))
        };
        [lasted_s.to_string()].into_iter().chain([3.0, 10.0, 60.0].map(goes_on)).collect()
    };
    table(
        &["has lasted, s", "goes on for 3 s", "10 s", "60 s"],
        [0.1, 0.5, 1.0, 3.0, 10.0].into_iter().map(row),
    )
}

fn recurrence(machines: &[Machine], slot_count: usize) -> String {
    let row = |&[from_s, to_s]: &[f64; 2]| {
        let (mut own, mut everyone, mut whole) = (0, 0, 0);
        for (machine, spell) in spells(machines).filter(|(_, spell)| spell.len() >= slots(1.0)) {
            let after = slot_count.min(spell.end + slots(from_s))..slot_count.min(spell.end + slots(to_s));
            own += count(&machine.is_slow[after.clone()]);
            everyone += machines.iter().map(|machine| count(&machine.is_slow[after.clone()])).sum::<usize>();
            whole += after.len();
        }
        vec![
            format!("{from_s} to {to_s}"),
            percent(own, whole),
            percent(everyone - own, whole * (machines.len() - 1)),
        ]
    };
    let head = ["s after a spell of 1 s or more", "% slow, the same machine", "the others"];
    let later = table(&head, [1.0, 3.0, 10.0, 30.0, 60.0, 180.0, 600.0].array_windows().map(row));
    let mut worst_first = Vec::from_iter(machines);
    worst_first.sort_by_key(|machine| std::cmp::Reverse(count(&machine.is_slow)));
    let row = |rank: usize| {
        let machine = worst_first[rank];
        let slow = count(&machine.is_slow);
        vec![
            (rank + 1).to_string(),
            machine.name.clone(),
            percent(slow, slot_count),
            percent(slow, slow_slots(machines)),
        ]
    };
    let ranks = (0..machines.len()).filter(|&rank| rank < 4 || rank == machines.len() / 2);
    later + "\n" + &table(&["rank", "machine", "% slow", "% of slow time"], ranks.map(row))
}

/// Chance is what comes of shifting each machine's record by a different time.
fn coincidence(machines: &[Machine], slot_count: usize) -> String {
    let at_once = |shift: usize| {
        let is_slow = |slot, index: usize| machines[index].is_slow[(slot + index * shift) % slot_count];
        Vec::from_iter(
            (0..slot_count).map(|slot| (0..machines.len()).filter(|&index| is_slow(slot, index)).count()),
        )
    };
    let (seen, by_chance) = (at_once(0), at_once(slot_count / machines.len()));
    let row = |least: usize| {
        let share =
            |counts: &[usize]| percent(counts.iter().filter(|&&count| count >= least).count(), slot_count);
        vec![least.to_string(), share(&seen), share(&by_chance)]
    };
    table(&["slow at once, at least", "% of the time", "by chance"], [1, 2, 4, 8].into_iter().map(row))
}

/// What each series shows by itself. It sees a span of time if it exceeds the margin anywhere in it.
fn signals(records: &Records, machines: &[Machine], margin_ms: f64) -> String {
    let row = |series: Series| {
        let excess_ms = records.excess_ms(series);
        let share = |spans_of: &dyn Fn(&Machine) -> Vec<Range<usize>>| {
            let sees = |index: usize, span: Range<usize>| {
                excess_ms[index][span].iter().any(|&excess| excess > margin_ms)
            };
            let of_machine =
                |index| spans_of(&machines[index]).into_iter().map(move |span| sees(index, span));
            let seen: Vec<_> = (0..machines.len()).flat_map(of_machine).collect();
            format!("{}% of {}", percent(count(&seen), seen.len()), seen.len())
        };
        let seconds =
            || (0..records.slots.len() / SLOTS_PER_S).map(|s| s * SLOTS_PER_S..(s + 1) * SLOTS_PER_S);
        let is_in_spell = |machine: &Machine, rest: &Range<usize>| {
            machine.spells.iter().any(|spell| spell.start < rest.start && rest.end < spell.end)
        };
        vec![
            series.name().to_owned(),
            share(&|machine| {
                seconds().filter(|second| count(&machine.is_slow[second.clone()]) >= 3).collect()
            }),
            share(&|machine| {
                seconds().filter(|second| count(&machine.is_slow[second.clone()]) == 0).collect()
            }),
            share(&|machine| records.rests().filter(|rest| is_in_spell(machine, rest)).collect()),
        ]
    };
    table(
        &["series", "sees seconds 30% slow", "healthy seconds", "rests within a spell"],
        Series::ALL.into_iter().map(row),
    )
}

fn detectors(machines: &[Machine], hours: f64) -> String {
    let row = |((slow_s, window_s), hold_s): ((f64, f64), f64)| {
        let detector = Detector { slow_count: slots(slow_s), window: slots(window_s), hold: slots(hold_s) };
        let (mut departures, mut avoided, mut away, mut whole) = (0, 0, 0, 0);
        for machine in machines {
            whole += machine.is_slow.len();
            for span in detector.replay(&machine.is_slow) {
                departures += 1;
                away += span.len();
                avoided += count(&machine.is_slow[span]);
            }
        }
        vec![
            format!("{slow_s} of {window_s}"),
            hold_s.to_string(),
            percent(avoided, slow_slots(machines)),
            figure(departures as f64 / hours),
            percent(away, whole),
        ]
    };
    let triggers = [(0.1, 0.1), (0.5, 1.0), (1.0, 3.0), (1.0, 10.0), (3.0, 10.0), (3.0, 60.0)];
    let settings = triggers.into_iter().flat_map(|trigger| [3.0, 10.0, 60.0].map(|hold_s| (trigger, hold_s)));
    let head = [
        "leaves if slow for, s",
        "stays away, s",
        "% of slow time avoided",
        "departures a machine-hour",
        "% of machines avoided",
    ];
    table(&head, settings.map(row))
}
