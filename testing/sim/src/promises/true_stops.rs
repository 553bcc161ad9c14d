//! Whether a reader's stop, such as `MayRepeat` or `OutOfOrder`, has a cause, by what the wiretap has seen so far (S16, T10).

use std::ops::Range;
use std::time::SystemTime;

use protocol::frame::{Header, Kind};
use protocol::level::{Added, Feature};
use protocol::messages::kafka_batches::NextSequences;
use protocol::messages::places::{FindTime, SETTLING_DELAY};
use protocol::{FileId, Offset, RecordNumber, TimeOfDay};

use super::frames;
use super::one_number::{header_at, offsets_from};
use crate::Cluster;
use crate::wire_state::WireState;

/// How far back an earlier copy of the record at `offset` may be. `None` if its frame shows that it has none.
pub(crate) fn earliest_copy(cluster: &Cluster, file: FileId, offset: Offset) -> Option<Offset> {
    if let Some(&look_back_to) = cluster.wire_state.borrow_mut().file(file).stored_resends.get(&offset) {
        return Some(look_back_to);
    }
    let Some(header) = header_at(cluster, file, offset) else { return Some(Offset(0)) };
    match header.kind {
        Kind::Resent { look_back_to } => Some(look_back_to),
        // Kafka's batches are never marked as resent (K3).
        _ if is_kafka(&header) => earliest_stored_copy(cluster, file, offset, &header),
        _ => None,
    }
}

fn is_kafka(header: &Header) -> bool {
    header.pack.is_some_and(|pack| pack.is_kafka)
}

/// The lowest place where the batch's producer had already got as far as this batch.
fn earliest_stored_copy(cluster: &Cluster, id: FileId, offset: Offset, batch: &Header) -> Option<Offset> {
    if cluster.may_have_lost_history.get() {
        return Some(Offset(0));
    }
    let state = cluster.wire_state.borrow();
    let file = &state.files[&id];
    let has_batch =
        |writers: &NextSequences| writers.get(&batch.writer).is_some_and(|next| batch.sequence < *next);
    let mut places = Vec::new();
    for (handle, chunk) in state.chunks.iter().filter(|(handle, _)| handle.lease.file == id) {
        let mut at = state.chunk_size.start_of(handle.index);
        for (header, _) in frames(chunk.stored()) {
            let end = at + header.frame_bytes() as u64;
            if end <= offset && header.writer == batch.writer && batch.sequence < header.next_sequence() {
                places.push(at);
            }
            at = end;
        }
    }
    let amendments = file.amendments.values().map(|(amendment, _)| amendment);
    places.extend(amendments.filter(|it| has_batch(&it.kafka_writers)).map(|it| it.offsets.start));
    // A reader by number may have had its retry, from anywhere.
    places.extend(file.reopened().any(|(put_back, _)| put_back.contains(&offset)).then_some(Offset(0)));
    places.into_iter().filter(|at| *at < offset).min()
}

/// Whether a trim or a give-up may have taken a frame from `bound` on, and before `offset`.
fn has_hole(cluster: &Cluster, id: FileId, bound: Offset, offset: Offset) -> bool {
    let state = cluster.wire_state.borrow();
    (!cluster.are_trims_orderly() && bound < state.files[&id].shown_start())
        || may_have_void(&state, id, bound, offset)
}

pub(crate) fn may_have_void(state: &WireState, id: FileId, bound: Offset, offset: Offset) -> bool {
    let starts = state.leases_of(id).map(|lease| state.chunk_size.start_of(lease.first));
    // A give-up may take the whole rest of its lease.
    let lease_start = starts.filter(|start| *start < bound).max().unwrap_or_default();
    state.files[&id].given_up.iter().any(|it| (lease_start..offset).contains(it))
}

/// Judges a reader which takes it that another has given all before `resumed_at`. No second seal is a cause.
pub(crate) fn may_repeat(cluster: &Cluster, id: FileId, offset: Offset, resumed_at: Offset) -> bool {
    let Some(bound) = earliest_copy(cluster, id, offset) else { return false };
    let state = cluster.wire_state.borrow();
    let is_put_back = |(put_back, _): (Range<Offset>, _)| put_back.start < offset && bound < put_back.end;
    has_hole(cluster, id, bound, offset)
        || (resumed_at > Offset(0) && state.files[&id].reopened().any(is_put_back))
        || (cluster.may_have_lost_history.get() && bound < resumed_at)
}

/// Whether a first copy of the record at `offset` may have gone with a trim that took a skipped lease. Such a trim waits for no
/// verdict (W8). Its leap is no evidence, since it goes at once unless a lower number is still stored.
pub(crate) fn may_follow_trimmed_lease(cluster: &Cluster, id: FileId, offset: Offset) -> bool {
    let start = cluster.wire_state.borrow_mut().file(id).shown_start();
    let end = super::trimmed_leases::end_of_last(cluster, id);
    earliest_copy(cluster, id, offset).is_some_and(|bound| bound < start.min(end))
}

pub(crate) fn may_be_late(cluster: &Cluster, id: FileId, offset: Offset) -> bool {
    let bound = earliest_copy(cluster, id, offset);
    let state = cluster.wire_state.borrow();
    let reopened = || state.files[&id].reopened().map(|(offsets, _)| offsets);
    reopened().any(|it| it.contains(&offset))
        || bound.is_some_and(|bound| {
            has_hole(cluster, id, bound, offset) || reopened().any(|it| it.start < offset && bound < it.end)
        })
}

/// Whether the first frame from this number on, other than duplicates, is a resend whose first copy a loss or a disorderly trim
/// may have taken before it had a verdict. Where no catalog can place the number, as after a later trim, any such frame counts.
pub(crate) fn may_be_doubtful_at(cluster: &Cluster, id: FileId, number: RecordNumber) -> bool {
    let released_below = cluster.wire_state.borrow_mut().file(id).released_below;
    let resends = cluster.wire_state.borrow().files[&id].stored_resends.clone();
    let may_be_doubtful = |offset: &Offset| {
        resends.get(offset).is_some_and(|&bound| {
            (!cluster.are_trims_orderly() && bound < released_below)
                || may_have_void(&cluster.wire_state.borrow(), id, bound, *offset)
        })
    };
    let is_duplicate = |offset: Offset| {
        header_at(cluster, id, offset)
            .is_some_and(|it| earliest_stored_copy(cluster, id, offset, &it).is_some())
    };
    let mut offsets = offsets_from(cluster, id, number).into_iter();
    match offsets.find(|it| may_be_doubtful(it) || !resends.contains_key(it) || !is_duplicate(*it)) {
        Some(offset) => may_be_doubtful(&offset),
        None => resends.keys().any(may_be_doubtful),
    }
}

/// Whether a trim took a chunk whose stamps it couldn't read or keep, and this time may depend on those (T10).
/// The file had been trimmed to `start` before the reader asked.
pub(crate) fn may_depend_on_unread_stamp(
    cluster: &Cluster,
    file: FileId,
    time: SystemTime,
    start: Offset,
) -> bool {
    let request = FindTime { added: Added, file, time: time.into() };
    let mut candidates =
        cluster.catalogs.all().into_iter().filter_map(|(_, it)| it.find_time(&request, request.time).ok());
    let is_trimmed = cluster.wire_state.borrow().files[&file].released_below > Offset(0);
    // From level 3 even a forced trim keeps the stamps that it can read.
    let may_be_unkept = !cluster.settings.cluster.level.has(Feature::OrderlyTrims);
    is_trimmed
        && (candidates.any(|it| {
            (may_be_unkept && it.if_held_back().is_some())
                || it.trimmed.0.is_some_and(|it| !it.unknown.is_empty())
        }) || (may_be_unkept
            && may_have_trimmed_since(cluster, file, time)
            && has_resend_rounded_past(cluster, file, request.time, start)))
}

/// Whether a resend from `start` on has a stamp that was rounded down to the second of `time`, and so to before it.
fn has_resend_rounded_past(cluster: &Cluster, id: FileId, time: TimeOfDay, start: Offset) -> bool {
    let state = cluster.wire_state.borrow();
    // A restore can undo a trim.
    let start = if cluster.may_have_lost_history.get() { Offset(0) } else { start };
    let first = state.chunk_size.index_of(start);
    let chunks = state.chunks.iter().filter(|(handle, _)| handle.lease.file == id && first <= handle.index);
    time.whole_second() < time
        && chunks.flat_map(|(_, chunk)| frames(chunk.stored())).any(|(header, _)| {
            matches!(header.kind, Kind::Resent { .. }) && TimeOfDay::of(&header) == Some(time.whole_second())
        })
}

/// Whether the loss of these offsets was accepted at or after `since`. An earlier one can't concern a read from that time.
pub(crate) fn may_have_lost_since(
    cluster: &Cluster,
    file: FileId,
    offsets: Range<Offset>,
    since: SystemTime,
) -> bool {
    let state = cluster.wire_state.borrow();
    let mut amendments = state.files[&file].amendments.values();
    let Some((loss, _)) = amendments.rfind(|(it, _)| it.offsets == offsets) else { return false };
    let request = FindTime { added: Added, file, time: since.into() };
    cluster.catalogs.all().iter().any(|(_, catalog)| {
        let candidates = catalog.find_time(&request, request.time);
        catalog.file(file).is_some_and(|it| loss.version <= it.version)
            && candidates.is_ok_and(|it| it.gone.is_none_or(|gone| gone.lost_earlier < loss.version))
    })
}

/// No trim has reached a window of a narrow file, if a record from well before the window has never been released.
pub(crate) fn may_have_trimmed_since(cluster: &Cluster, id: FileId, since: SystemTime) -> bool {
    let state = cluster.wire_state.borrow();
    let file = &state.files[&id];
    let is_earlier = |from: Offset| {
        let header = file.acknowledged.range(from..).next().and_then(|(at, _)| header_at(cluster, id, *at));
        header.and_then(|it| TimeOfDay::of(&it)).is_some_and(|stamp| stamp + SETTLING_DELAY < since.into())
    };
    let is_in_order = file.concurrent.is_empty()
        && file.given_up.is_empty()
        && !cluster.has_stepped_coordinators_clock.get()
        && is_earlier(Offset(0));
    file.released_below > Offset(0) && !(is_in_order && is_earlier(file.released_below))
}
