//! A consumer misses no record, none that it has committed comes again, and only one client commits each (T11, T12).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use client::{Batch, Error, Record};
use protocol::messages::consumers::{ClaimRange, CommitRange};
use protocol::{FileId, Nonce, Offset, RecordNumber};

use super::{Contents, read_once};
use crate::Cluster;
use crate::history::RecordId;
use crate::wiretap::Exchange;

/// The name that the workload's workers share.
pub(crate) const POOL: &str = "pool";

/// One name on one file.
pub(crate) type ConsumerKey = (FileId, &'static str);

#[derive(Default)]
pub(crate) struct ConsumerHistory {
    /// When a client was told that each number was committed.
    confirmed: BTreeMap<RecordNumber, Duration>,
    confirmed_records: BTreeSet<RecordId>,
    /// The records that a client which allowed gaps was given after a disorderly trim. It doesn't stop at one that may be a repeat.
    given_past_trims: BTreeSet<RecordId>,
    /// For each record, how many commits have been sent and not refused.
    sent_commits: BTreeMap<RecordId, u32>,
    /// When the latest lone consumer to have been opened began its opening.
    last_opening: Duration,
    batches: Vec<SeenBatch>,
    /// A pool's claims, from the wiretap. A client commits a range with no record to deliver by itself, so no batch shows it.
    claims: Vec<SeenClaim>,
    /// How many clients that asked to go on past trimmed records may still be running. The others are told of them, and stop.
    allowing_gaps: u32,
    /// How much of the file an operator had asked to trim when the last such client finished.
    gaps_allowed_below: Offset,
}

struct SeenBatch {
    numbers: Range<RecordNumber>,
    asked: Duration,
    offsets: Vec<Offset>,
    /// It may lack trimmed records below this, since its client allowed gaps.
    gaps_allowed_below: Offset,
}

struct SeenClaim {
    nonce: Nonce,
    numbers: Range<RecordNumber>,
    asked: Duration,
    /// Some client that allowed gaps was running when it was granted.
    may_allow_gaps: bool,
    is_committed: bool,
}

fn id_of(record: &Record) -> RecordId {
    RecordId { writer: record.writer, sequence: record.sequence }
}

fn number_of(record: &Record) -> RecordNumber {
    record.number.expect("a consumer's records have numbers")
}

fn with_history<T>(cluster: &Cluster, key: ConsumerKey, work: impl FnOnce(&mut ConsumerHistory) -> T) -> T {
    work(cluster.history.borrow_mut().consumers.entry(key).or_default())
}

pub(crate) fn on_gaps_allowed(cluster: &Cluster, key: ConsumerKey) {
    with_history(cluster, key, |history| history.allowing_gaps += 1);
}

/// A client that allowed gaps has closed its consumer, with no request abandoned.
pub(crate) fn on_gaps_ended(cluster: &Cluster, key: ConsumerKey) {
    let released_below = cluster.wire_state.borrow_mut().file(key.0).released_below;
    with_history(cluster, key, |history| {
        history.allowing_gaps -= 1;
        history.gaps_allowed_below = released_below;
    });
}

pub(crate) fn on_opening(cluster: &Cluster, key: ConsumerKey, began: Duration, is_shared: bool) {
    with_history(cluster, key, |history| {
        if !is_shared {
            history.last_opening = history.last_opening.max(began);
        }
    });
}

pub(super) fn on_claim(
    cluster: &Cluster,
    exchange: &Exchange,
    request: &ClaimRange,
    numbers: Range<RecordNumber>,
) {
    if let Some(history) = cluster.history.borrow_mut().consumers.get_mut(&(request.consumer.file, POOL)) {
        history.claims.push(SeenClaim {
            nonce: request.claim,
            numbers,
            asked: exchange.asked_at,
            may_allow_gaps: history.allowing_gaps > 0,
            is_committed: false,
        });
    }
}

pub(super) fn on_range_committed(cluster: &Cluster, request: &CommitRange) {
    if let Some(history) = cluster.history.borrow_mut().consumers.get_mut(&(request.consumer.file, POOL))
        && let Some(claim) = history
            .claims
            .iter_mut()
            .rfind(|it| Some(it.nonce) == request.claim && it.numbers == request.numbers)
    {
        claim.is_committed = true;
    }
}

/// Judges a batch whose consumer was opened, or whose worker asked for it, no earlier than `asked`.
pub(crate) fn on_batch(
    cluster: &Cluster,
    key @ (file, name): ConsumerKey,
    batch: &Batch,
    asked: Duration,
    allows_gaps: bool,
) {
    let released_below = cluster.wire_state.borrow_mut().file(file).released_below;
    let seen = SeenBatch {
        numbers: batch.numbers(),
        asked,
        offsets: batch.records.iter().map(|record| record.offset).collect(),
        gaps_allowed_below: if allows_gaps { released_below } else { Offset(0) },
    };
    let is_past_trim = |offset| {
        seen.gaps_allowed_below > Offset(0)
            && (!cluster.are_trims_orderly()
                || super::true_stops::may_follow_trimmed_lease(cluster, file, offset))
    };
    let past_trims = Vec::from_iter(batch.records.iter().filter(|it| is_past_trim(it.offset)).map(id_of));
    with_history(cluster, key, |history| {
        history.given_past_trims.extend(past_trims);
        history.batches.push(seen);
    });
    for record in &batch.records {
        read_once::on_delivery(cluster, file, record);
        let number = number_of(record);
        require!(batch.numbers().contains(&number), "number {number} is outside its {batch:?}");
        let confirmed = with_history(cluster, key, |history| history.confirmed.get(&number).copied());
        require!(
            confirmed.is_none_or(|confirmed| asked <= confirmed) || cluster.may_have_lost_history.get(),
            "number {number} of file {file} came again after consumer {name} had committed it"
        );
    }
}

/// Commits a batch, and judges the outcome. `opened` is when a lone consumer's opening returned.
pub(crate) async fn commit(
    cluster: &Cluster,
    key @ (file, name): ConsumerKey,
    batch: &Batch,
    opened: Option<Duration>,
) -> Result<(), Error> {
    let is_fenced = with_history(cluster, key, |history| {
        batch.records.iter().for_each(|record| *history.sent_commits.entry(id_of(record)).or_default() += 1);
        opened.is_some_and(|opened| opened < history.last_opening)
    });
    let outcome = batch.commit().await;
    tracing::trace!(%file, name, numbers = ?batch.numbers(), records = batch.records.len(), ?outcome, "a commit");
    let may_repeat = may_have_leapt(cluster, file);
    with_history(cluster, key, |history| match &outcome {
        Err(Error::Unknown(_)) => {}
        Err(_) => batch
            .records
            .iter()
            .for_each(|record| *history.sent_commits.entry(id_of(record)).or_default() -= 1),
        Ok(()) if cluster.may_have_lost_history.get() => {}
        Ok(()) => {
            require!(!is_fenced, "consumer {name} of file {file} committed after another had taken its name");
            for record in &batch.records {
                let is_new_number =
                    history.confirmed.insert(number_of(record), cluster.world.now()).is_none();
                let is_new_record = history.confirmed_records.insert(id_of(record));
                require!(
                    is_new_number
                        && (is_new_record || may_repeat || history.given_past_trims.contains(&id_of(record))),
                    "consumer {name} of file {file} committed {} twice, the second time as number {}",
                    id_of(record),
                    number_of(record)
                );
            }
        }
    });
    outcome
}

/// A leap can give a record a second number (T5).
fn may_have_leapt(cluster: &Cluster, file: FileId) -> bool {
    let mut wire_state = cluster.wire_state.borrow_mut();
    let file = wire_state.file(file);
    !file.given_up.is_empty() || !file.amendments.is_empty()
}

/// Whether a pool's worker rightly dropped the copy at `offset`, since the first copy was still stored when it asked for its
/// batch. A trim may then overtake the worker that has the first copy, and only a worker that allows gaps may pass it.
fn was_left_to_a_trimmed_range(
    cluster: &Cluster,
    file: FileId,
    history: &ConsumerHistory,
    offset: Offset,
    record: RecordId,
) -> bool {
    let wire_state = cluster.wire_state.borrow();
    let chunks = wire_state.chunks.iter().filter(|(handle, _)| handle.lease.file == file);
    let mut copies = chunks.flat_map(|(handle, chunk)| {
        let mut end = cluster.chunk_size().start_of(handle.index);
        let records = super::frames(chunk.stored()).flat_map(move |(header, _)| {
            let start = end;
            end = end + header.frame_bytes() as u64;
            Vec::from_iter(RecordId::all_in(&header, start))
        });
        records.filter(|(_, id)| *id == record).map(|(at, _)| (at, handle.index))
    });
    let Some((first, first_chunk)) = copies.next() else { return false };
    let first_end = cluster.chunk_size().start_of(first_chunk + 1);
    let file = &wire_state.files[&file];
    let trimmed_at = file.starts.range(first_end..).map(|(_, shown_at)| *shown_at).min();
    let Some((trimmed_at, number)) = trimmed_at.zip(file.numbers.number_of(offset)) else { return false };
    let first_number = file.numbers.number_of(first);
    let commits_of =
        |number| history.claims.iter().filter(move |it| it.is_committed && it.numbers.contains(&number));
    if first_number.is_some_and(|number| commits_of(number).any(|it| !it.may_allow_gaps)) {
        return false;
    }
    let was_dropped_without_a_batch =
        first_number.is_some() && commits_of(number).any(|it| it.asked <= trimmed_at);
    let was_dropped_in_time = was_dropped_without_a_batch
        || history.batches.iter().any(|it| it.numbers.contains(&number) && it.asked <= trimmed_at);
    let was_gap_allowed = history.allowing_gaps > 0 || first < history.gaps_allowed_below;
    let hid_first_copy = |batch: &SeenBatch| {
        first_number.is_some_and(|number| batch.numbers.contains(&number))
            && !batch.offsets.contains(&first)
            && batch.gaps_allowed_below <= first
    };
    first < offset && was_dropped_in_time && was_gap_allowed && !history.batches.iter().any(hid_first_copy)
}

/// Judges a consumer that has reached the end of its file.
pub(crate) fn at_the_end(
    cluster: &Cluster,
    key @ (file, name): ConsumerKey,
    is_shared: bool,
    contents: &Contents,
    lag_records: u64,
) {
    let acknowledged = cluster.wire_state.borrow_mut().file(file).acknowledged.clone();
    with_history(cluster, key, |history| {
        for (offset, record) in contents.iter().filter(|(offset, _)| acknowledged.contains_key(offset)) {
            require!(
                history.sent_commits.get(record).is_some_and(|count| *count > 0)
                    || (is_shared && was_left_to_a_trimmed_range(cluster, file, history, *offset, *record)),
                "consumer {name} of file {file} missed {record}, at offset {offset}"
            );
        }
    });
    require!(lag_records == 0, "consumer {name} of file {file} is at the end, with a lag of {lag_records}");
}
