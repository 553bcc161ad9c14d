//! "An acknowledged append appears at least once and is never torn. Readers can detect and skip duplicates and
//! padding."
//!
//! So every kind of reader gets each writer's records once, and in order (S16).

use std::collections::{BTreeMap, BTreeSet};

use protocol::{FileId, Offset};

use super::Contents;
use crate::Cluster;
use crate::history::{Reading, RecordId};

/// What is delivered is what some writer appended to that file, byte for byte.
pub(crate) fn on_delivery(cluster: &Cluster, file: FileId, offset: Offset, record: RecordId, data: &[u8]) {
    let history = cluster.history.borrow();
    let is_whole =
        history.appends.get(&record).is_some_and(|append| append.file == file && append.data == data);
    require!(is_whole, "{record}, at {offset} of file {file}, isn't what its writer appended");
}

pub(crate) fn at_the_end(cluster: &Cluster, file: FileId, contents: &Contents) {
    let mut first_copies = BTreeMap::new();
    let mut latest = BTreeMap::new();
    for (&offset, &record) in contents {
        if *first_copies.entry(record).or_insert(offset) == offset {
            let before = latest.insert(record.writer, record.sequence);
            let is_trimmed = cluster.ledger.borrow_mut().file(file).released_below > Offset(0);
            require!(
                before < Some(record.sequence) || is_trimmed,
                "{record} is out of order at {offset} of file {file}"
            );
        } else {
            runtime::cover("a file holds a duplicate");
        }
    }
    for reading in cluster.history.borrow().readings.iter().filter(|reading| reading.file == file) {
        none_is_repeated(cluster, reading, &first_copies);
        none_is_missed(cluster, reading, &first_copies);
    }
}

fn none_is_repeated(cluster: &Cluster, reading: &Reading, first_copies: &BTreeMap<RecordId, Offset>) {
    let Reading { file, kind, from, to, .. } = *reading;
    let mut ledger = cluster.ledger.borrow_mut();
    let ledger = ledger.file(file);
    // A look-back can't find a copy that was trimmed.
    let is_trimmed = ledger.released_below > Offset(0);
    let met_doubt = ledger.last_doubt >= Some(reading.began);
    // A reader of the last records doesn't wait long for a seal to settle.
    let may_repeat = is_trimmed || met_doubt && from.is_none();
    // One that starts among records that then drop out gets those before its start when they are resent.
    let may_go_back = is_trimmed || met_doubt && from != Some(Offset(0));
    let (mut latest, mut next) = (BTreeMap::new(), from.unwrap_or_default());
    for &(offset, record) in &reading.delivered {
        let in_range = offset >= next && to.is_none_or(|to| offset < to);
        require!(
            in_range,
            "a {kind} of file {file} from {from:?} to {to:?} gave offset {offset} out of place"
        );
        next = offset + 1;
        let is_next = latest.insert(record.writer, record.sequence) < Some(record.sequence);
        let is_first = first_copies.get(&record).is_none_or(|first| *first >= offset);
        require!(
            (is_next || may_go_back) && (is_first || may_repeat),
            "a {kind} of file {file} from {from:?} gave {record} at {offset}, which is first at {:?}",
            first_copies.get(&record),
        );
    }
}

/// A reader gets every acknowledged record that it passes, and doesn't meet the end before one that was
/// acknowledged when it began.
fn none_is_missed(cluster: &Cluster, reading: &Reading, first_copies: &BTreeMap<RecordId, Offset>) {
    let Reading { file, kind, to, .. } = *reading;
    let Some(from) = reading.from.or(reading.delivered.first().map(|(offset, _)| *offset)) else { return };
    let mut ledger = cluster.ledger.borrow_mut();
    let ledger = ledger.file(file);
    let passed = reading.delivered.last().map_or(from, |(offset, _)| *offset);
    let end = if reading.reached_end { ledger.frontier_before(reading.began).end } else { passed };
    let until = to.map_or(end, |to| end.min(to)).max(passed);
    let from = from.max(ledger.released_below);
    let delivered: BTreeSet<_> = reading.delivered.iter().map(|(_, record)| record).collect();
    for (&offset, record) in ledger.acknowledged.range(from.min(until)..until) {
        let may_be_trimmed = ledger.look_backs.get(record).is_some_and(|to| *to < ledger.released_below);
        let is_another_readers = first_copies[record] < from || may_be_trimmed;
        require!(
            delivered.contains(record) || is_another_readers,
            "a {kind} of file {file} from {from} to {to:?}, begun at {:?}, missed {record} at {offset}",
            reading.began,
        );
    }
}
