//! Whether a reader's stop, such as `MayRepeat` or `OutOfOrder`, has a cause, by what the wiretap has seen so far (S16, T10).

use std::collections::BTreeSet;
use std::time::SystemTime;

use protocol::frame::{Header, Kind};
use protocol::level::Level;
use protocol::messages::amendments::SealCut;
use protocol::messages::kafka_batches::NextSequences;
use protocol::messages::places::SETTLING_DELAY;
use protocol::{FileId, Offset, TimeOfDay};

use super::frames;
use super::one_number::header_at;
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
        _ if is_kafka(&header) => earliest_kafka_copy(cluster, file, offset, &header),
        _ => None,
    }
}

fn is_kafka(header: &Header) -> bool {
    header.pack.is_some_and(|pack| pack.is_kafka)
}

/// The lowest place where the batch's producer had already got as far as this batch, or where a cut's producers are unknown.
fn earliest_kafka_copy(cluster: &Cluster, id: FileId, offset: Offset, batch: &Header) -> Option<Offset> {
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
    let cuts = cuts_in_catalogs(cluster, id);
    places.extend(
        cuts.iter().filter(|it| it.kafka_writers.as_ref().is_none_or(has_batch)).map(|it| it.offsets.start),
    );
    let shown = file.cuts.iter().map(|(start, _)| *start);
    places.extend(shown.filter(|start| cuts.iter().all(|it| it.offsets.start != *start)));
    // A reader that goes back for this batch may have had its retry, from anywhere.
    places.extend(file.reopened().any(|(put_back, _)| put_back.contains(&offset)).then_some(Offset(0)));
    places.into_iter().filter(|at| *at < offset).min()
}

/// Whether a trim or a give-up may have taken a frame from `bound` on, and before `offset`.
fn has_hole(state: &WireState, id: FileId, bound: Offset, offset: Offset) -> bool {
    bound < state.files[&id].shown_start() || may_have_void(state, id, bound, offset)
}

pub(crate) fn may_have_void(state: &WireState, id: FileId, bound: Offset, offset: Offset) -> bool {
    let starts = state.leases_of(id).map(|lease| state.chunk_size.start_of(lease.first));
    // A give-up may take the whole rest of its lease.
    let lease_start = starts.filter(|start| *start < bound).max().unwrap_or_default();
    state.files[&id].given_up.iter().any(|it| (lease_start..offset).contains(it))
}

/// Judges a reader that has given `delivered`, and takes it that another has given all before `resumed_at`.
pub(crate) fn may_repeat(
    cluster: &Cluster,
    id: FileId,
    offset: Offset,
    delivered: &BTreeSet<Offset>,
    resumed_at: Offset,
) -> bool {
    let Some(bound) = earliest_copy(cluster, id, offset) else { return false };
    let state = cluster.wire_state.borrow();
    let file = &state.files[&id];
    let is_inherited = |start, end| start < resumed_at.min(offset) && bound < end;
    let mut cut = file.cuts.iter().flat_map(|(start, end)| delivered.range(start..end));
    has_hole(&state, id, bound, offset)
        || cut.any(|it| (bound..offset).contains(it))
        || file.cuts.iter().any(|(start, end)| is_inherited(*start, *end))
        || cuts_in_catalogs(cluster, id).iter().any(|cut| is_inherited(cut.offsets.start, cut.offsets.end))
        || file
            .reopened()
            .any(|(put_back, _)| resumed_at > Offset(0) && put_back.start < offset && bound < put_back.end)
        || (cluster.may_have_lost_history.get() && bound < resumed_at)
}

/// A reader that waited through a second seal finds the cut for itself, and no layout may have shown it.
fn cuts_in_catalogs(cluster: &Cluster, id: FileId) -> Vec<SealCut> {
    let catalogs = cluster.catalogs.all();
    let files = catalogs.iter().filter_map(|(_, catalog)| catalog.file(id));
    files.flat_map(|file| file.cuts.iter().cloned()).collect()
}

/// Level 2 lists each cut. Below that, only a chunk that was provisional is cut, and never where a record was acknowledged,
/// unless an amendment says so.
pub(crate) fn was_cut(cluster: &Cluster, id: FileId, offset: Offset) -> bool {
    let state = cluster.wire_state.borrow();
    let (file, index) = (&state.files[&id], state.chunk_size.index_of(offset));
    let may_be_unlisted = *cluster.settings.cluster.level < Level(2)
        && file.provisional.keys().any(|&(first, end)| (first..end).contains(&index))
        && !(file.acknowledged.contains_key(&offset) && file.amendments.is_empty());
    may_be_unlisted
        || file.cuts.iter().any(|(start, end)| (*start..*end).contains(&offset))
        || cuts_in_catalogs(cluster, id).iter().any(|cut| cut.offsets.contains(&offset))
}

/// A second seal can also cut a copy from before the start of a reader that had the next record.
pub(crate) fn may_be_late(cluster: &Cluster, id: FileId, offset: Offset) -> bool {
    let bound = earliest_copy(cluster, id, offset);
    // Below level 2 nothing lists the Kafka producers of a cut, and the wiretap may not have seen their frames.
    let cut_bound =
        if header_at(cluster, id, offset).is_some_and(|it| is_kafka(&it)) { Some(Offset(0)) } else { bound };
    let state = cluster.wire_state.borrow();
    let file = &state.files[&id];
    let start_of = |index| state.chunk_size.start_of(index);
    let reopened = || file.reopened().map(|(offsets, _)| offsets);
    let provisional = file.provisional.keys().map(|&(first, end)| start_of(first)..start_of(end));
    reopened().any(|it| it.contains(&offset))
        || bound.is_some_and(|bound| has_hole(&state, id, bound, offset))
        || cut_bound
            .is_some_and(|bound| provisional.chain(reopened()).any(|it| it.start < offset && bound < it.end))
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
