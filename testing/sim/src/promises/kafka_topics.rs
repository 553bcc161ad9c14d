//! What Kafka's consumers and administrators are told of a partition while faults go on: a fetch passes over no record, the
//! end is past all that was acknowledged, and DeleteRecords takes nothing that it wasn't asked to.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use kafka_protocol::ResponseError;
use protocol::messages::numbers::LeapCause;
use protocol::{FileId, RecordNumber};

use super::kafka_once::Name;
use super::one_number::runs_from;
use crate::Cluster;

#[derive(Default)]
pub(crate) struct PartitionHistory {
    /// The Kafka records that have been acknowledged or fetched.
    names: BTreeMap<RecordNumber, Name>,
    /// The offsets that fetches have passed over, or that anybody was told have no record left.
    passed_over: Vec<(Range<RecordNumber>, &'static str)>,
    /// The offset after the highest that a producer has been told of.
    pub acknowledged_to: RecordNumber,
    /// The highest offset that DeleteRecords has been sent.
    pub released_below: RecordNumber,
    /// The highest start that anybody has been told of.
    pub start: RecordNumber,
    /// A consumer has been stopped at a loss.
    pub has_loss: bool,
}

pub(crate) fn with<T>(cluster: &Cluster, file: FileId, act: impl FnOnce(&mut PartitionHistory) -> T) -> T {
    act(cluster.history.borrow_mut().partitions.entry(file).or_default())
}

pub(crate) fn on_acknowledgement(cluster: &Cluster, file: FileId, name: Name, number: RecordNumber) {
    on_record(cluster, file, name, number);
    with(cluster, file, |it| it.acknowledged_to = it.acknowledged_to.max(number + 1));
}

fn on_record(cluster: &Cluster, file: FileId, name: Name, number: RecordNumber) {
    let known = with(cluster, file, |it| *it.names.entry(number).or_insert(name));
    require!(known == name, "offset {number} of file {file} has both {known:?} and {name:?}");
}

/// A fetch has moved its consumer through `range`.
pub(crate) fn on_fetch(
    cluster: &Cluster,
    file: FileId,
    range: Range<RecordNumber>,
    records: &[(RecordNumber, Bytes)],
) {
    let mut next = range.start;
    for (number, value) in records {
        require!(next <= *number, "a fetch of file {file} goes back to {number}");
        on_passing_over(cluster, file, next..*number, "a fetch");
        match Name::of(value) {
            Some(name) => on_record(cluster, file, name, *number),
            None => on_passing_over(cluster, file, *number..*number + 1, "a fetch of a native record"),
        }
        next = *number + 1;
    }
    on_passing_over(cluster, file, next..range.end, "a fetch");
}

/// The consumer's place came from the cluster, so it is never beyond the end.
pub(crate) fn on_fetch_error(cluster: &Cluster, file: FileId, from: RecordNumber, error: ResponseError) {
    match error {
        ResponseError::OffsetOutOfRange => {
            let released_below = with(cluster, file, |it| it.released_below);
            require!(released_below > RecordNumber(0), "offset {from} of file {file} is out of range");
            on_passing_over(cluster, file, released_below..from + 1, "OFFSET_OUT_OF_RANGE");
        }
        ResponseError::InvalidRecord => {
            let catalogs = cluster.catalogs.all();
            let mut leaps = catalogs.iter().flat_map(|(_, catalog)| runs_from(catalog, file, from).1);
            require!(
                leaps.any(|leap| !leap.cause.is_harmless() && leap.cause != LeapCause::Reopened)
                    || super::true_stops::may_be_doubtful_at(cluster, file, from),
                "a consumer of file {file} is stopped at {from}, where nothing is lost"
            );
            with(cluster, file, |it| it.has_loss = true);
        }
        error => on_error("a fetch", error),
    }
}

/// The records that have been appended under a name, through all its files. Each is a count.
#[derive(Default)]
pub(crate) struct NameHistory {
    /// In the order in which they were sent. Those of a file that has returned to the name come again.
    pub sent: Vec<(FileId, u64)>,
    pub acknowledged: BTreeSet<u64>,
    offsets: BTreeMap<RecordNumber, u64>,
}

/// What a consumer of a name has had since it was last stopped.
pub(crate) struct Passage {
    had: BTreeSet<u64>,
    /// How many records had been sent when it was given its place. `None` at offset 0, from where it may pass a removed file.
    began: Option<usize>,
}

impl NameHistory {
    pub fn begin(&self, offset: RecordNumber) -> Passage {
        Passage { had: BTreeSet::new(), began: (offset > RecordNumber(0)).then_some(self.sent.len()) }
    }

    /// A wide file's records may come in any order, but none comes before the consumer has had all of the earlier files.
    pub fn on_record(&mut self, passage: &mut Passage, offset: RecordNumber, count: u64) {
        let known = *self.offsets.entry(offset).or_insert(count);
        require!(known == count, "offset {offset} of a name has both {known} and {count}");
        require!(passage.had.insert(count), "a consumer gets record {count} of a name again");
        let last_sent = || self.sent.iter().rposition(|(_, it)| *it == count).expect("it was sent");
        let due = &self.sent[*passage.began.get_or_insert_with(last_sent)..];
        let Some(place) = due.iter().position(|(_, it)| *it == count) else { return };
        let mut earlier = due[..place].iter().filter(|(file, _)| *file != due[place].0);
        let missed = earlier.find(|(_, it)| self.acknowledged.contains(it) && !passage.had.contains(it));
        require!(missed.is_none(), "a consumer of a name passes over {missed:?} to {count}, among {due:?}");
    }
}

/// A sound request about a partition that exists fails only in ways that say to try again.
pub(crate) fn on_error(what: &str, error: ResponseError) {
    require!(error.is_retriable() && error != ResponseError::UnknownTopicOrPartition, "{what} gives {error}");
}

/// `earlier` is the start that was known before the question was asked.
pub(crate) fn on_start(cluster: &Cluster, file: FileId, earlier: RecordNumber, start: RecordNumber) {
    require!(earlier <= start, "the start of file {file} goes back from {earlier} to {start}");
    on_passing_over(
        cluster,
        file,
        with(cluster, file, |it| it.released_below)..start,
        "the partition's start",
    );
    with(cluster, file, |it| it.start = it.start.max(start));
}

pub(crate) fn on_end(file: FileId, acknowledged_to: RecordNumber, end: RecordNumber) {
    require!(
        acknowledged_to <= end,
        "file {file} is said to end at {end}, but it had reached {acknowledged_to}"
    );
}

pub(crate) fn on_passing_over(cluster: &Cluster, file: FileId, range: Range<RecordNumber>, by: &'static str) {
    if !range.is_empty() {
        with(cluster, file, |it| it.passed_over.push((range, by)));
    }
}

pub(crate) fn at_the_end(cluster: &Cluster, file: FileId) {
    // The records after a void get new numbers (T5).
    let has_void = !cluster.wire_state.borrow_mut().file(file).given_up.is_empty();
    with(cluster, file, |history| {
        let last_numbers = BTreeMap::from_iter(history.names.iter().map(|(number, name)| (*name, *number)));
        for (range, by) in &history.passed_over {
            let mut missed = history.names.range(range.clone());
            let missed = missed.find(|(number, name)| !has_void || last_numbers[name] == **number);
            require!(missed.is_none(), "{by} passed over {range:?} of file {file}, and so over {missed:?}");
        }
        let mut seen = BTreeSet::new();
        for (number, name) in history.names.iter().filter(|_| !has_void) {
            require!(seen.insert(name), "{name:?} comes a second time, at {number} of file {file}");
        }
    });
}
