//! "An acknowledged append appears at least once and is never torn. Readers can detect and skip duplicates and
//! padding."
//!
//! The rules are the `checker` crate's, as are all the others about what clients see. This module applies them to the
//! simulator's history, and tells them what only the wiretap and the disks know.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Arguments;

use checker::{Anomaly, Checker, Delivery, Exemptions, Framing, Payload, ReadCheck};
use client::Record;
use protocol::messages::amendments::Amendment;
use protocol::{FileId, Offset};

use super::stops::FileAtRest;
use super::{Contents, same_bytes, true_stops};
use crate::Cluster;
use crate::history::{History, RecordId, RecordedRead};
use crate::wire_state::FileWireState;

/// Ends the run, naming the module here whose promise the anomaly breaks, as `require!` does.
fn fail(anomaly: Anomaly, what: Arguments<'_>) {
    let promise = match anomaly {
        Anomaly::Lost => "saved_on_three",
        Anomaly::Overlap | Anomaly::Disagreement | Anomaly::Stale => "same_bytes",
        Anomaly::TwoPrimaries => "one_primary",
        Anomaly::RefusedButRead => "never_false",
        Anomaly::Torn
        | Anomaly::NeverSent
        | Anomaly::Repeated
        | Anomaly::Reordered
        | Anomaly::Skipped
        | Anomaly::FalseEnd => "read_once",
    };
    panic!("{promise}: {what}");
}

/// Judges a record as soon as a reader gets it, since its file may not last until the end of the run.
pub(crate) fn on_delivery(cluster: &Cluster, file: FileId, record: &Record) -> Delivery {
    let (offset, record_id) = (record.offset, RecordId { writer: record.writer, sequence: record.sequence });
    let mut history = cluster.history.borrow_mut();
    let delivery = history.delivery(file, offset, record_id, Some(&record.data));
    require!(
        delivery.payload == Payload::Unknown || history.has_key_and_headers(record_id, record),
        "{record_id} came with another key or other headers, at offset {offset} of file {file}"
    );
    let history = history.file(file);
    if let Some(id) = history.appends.check_delivery(&delivery, &mut fail) {
        history.delivered.check(&history.appends, offset, id, &mut fail);
    }
    same_bytes::on_delivery(cluster, file, offset, record_id);
    Delivery { at: Some(cluster.world.now().as_secs_f64()), ..delivery }
}

pub(crate) fn on_amendments(cluster: &Cluster, file: FileId, amendments: Vec<Amendment>) {
    let mut wire_state = cluster.wire_state.borrow_mut();
    for amendment in amendments {
        let known = wire_state.file(file).amendments.entry(amendment.version);
        let (known, _) = known.or_insert((amendment.clone(), cluster.world.now()));
        require!(*known == amendment, "file {file} has both {known:?} and {amendment:?}");
    }
}

/// Judges a read at the offset where `expected` was acknowledged.
pub(crate) fn on_read_at(
    cluster: &Cluster,
    file: FileId,
    offset: Offset,
    expected: RecordId,
    found: &Record,
) {
    let delivery = on_delivery(cluster, file, found);
    let mut history = cluster.history.borrow_mut();
    let id = history.id_of(file, expected).expect("an acknowledged record was sent");
    history.file(file).appends.check_read_at(offset, id, Some(&delivery), &mut fail);
}

/// Judges a file's appends, its contents on disk, and every read of it so far.
pub(crate) fn at_the_end(cluster: &Cluster, file: FileId, contents: &Contents) {
    let mut appends = cluster.history.borrow_mut().file(file).appends.clone();
    for lease in cluster.wire_state.borrow_mut().file(file).concurrent.values() {
        appends.add_concurrent_lease(lease, cluster.chunk_size());
    }
    if cluster.settings.client.pack_bytes > 0 {
        // The wiretap and the disks show each frame's true size, and `saved_on_three` holds every record to its place there.
        appends.framing = Framing::Packed { compressible_bytes: u32::MAX };
    }
    let mut checker = Checker::new(appends, 0.0);
    checker.exemptions = exemptions(cluster, file, contents);
    checker.check_appends(&mut fail);

    let history = cluster.history.borrow();
    let copies = contents.iter().map(|(&offset, &record)| history.delivery(file, offset, record, None));
    for _ in 0..checker.check_contents(copies, &mut fail) {
        runtime::cover("a file holds a duplicate");
    }
    for recorded in history.reads.iter().filter(|recorded| recorded.file == file) {
        let mut check = ReadCheck::new(&checker, recorded.read);
        recorded.deliveries.iter().for_each(|delivery| _ = check.deliver(delivery, &mut fail));
        if recorded.reached_end {
            recorded.resumed_at.into_iter().for_each(|began| check.resume(began));
            check.end(&mut fail);
        }
    }
}

/// A bare offset is refused in the range of a concurrent lease, and nowhere else (W7).
pub(crate) fn on_bare_offsets(cluster: &Cluster, file: FileId, offsets: &[Offset], refused: Option<Offset>) {
    let mut wire_state = cluster.wire_state.borrow_mut();
    let wire_state = wire_state.file(file);
    let is_ambiguous = |offset| wire_state.is_in_concurrent_range(cluster.chunk_size().index_of(offset));
    if let Some(offset) = refused {
        require!(
            offsets.contains(&offset) && is_ambiguous(offset),
            "offset {offset} of file {file} was refused, though no concurrent lease has it"
        );
        return;
    }
    // Any lower offset may be the file's start, or have been trimmed. And a lease that took nothing may be forgotten.
    for &offset in offsets.iter().filter(|offset| **offset > wire_state.released_below) {
        let is_used = wire_state.owners.contains_key(&cluster.chunk_size().index_of(offset));
        require!(
            !(is_used && is_ambiguous(offset)),
            "offset {offset} of file {file} was taken as a place to resume from, in a concurrent lease"
        );
    }
}

/// A reader gets nothing below the offset of a cursor that it gave, so a trim to that takes nothing unread (W8).
pub(crate) fn is_above_cursor(recorded: &RecordedRead, offset: Offset) {
    let RecordedRead { read, file, cursor_offset, .. } = recorded;
    require!(
        offset >= *cursor_offset,
        "a {} of file {file} got offset {offset}, after giving a cursor at {cursor_offset}",
        read.name
    );
}

/// A follower that has come to the end with no error has had every record from `from` on. A trim is no excuse,
/// since it would have been told of that (W8).
pub(crate) fn on_follower_done(cluster: &Cluster, read: usize, from: Offset) {
    let (history, mut wire_state) = (cluster.history.borrow(), cluster.wire_state.borrow_mut());
    let recorded @ RecordedRead { file, .. } = &history.reads[read];
    let wire_state = wire_state.file(*file);
    // It stops at the closing record. An append whose writer had given up on it may still land after that.
    let closer = history.closers.get(file);
    let owed = wire_state.acknowledged.range(from..).take_while(|(_, record)| Some(&record.writer) != closer);
    require_delivered(&history, wire_state, recorded, from, owed);
}

/// The same for a consumer that has read to the end, and is `owed` what had been acknowledged when it last began to. It
/// trims what it has read, which the final check would take for an excuse.
pub(crate) fn on_consumer_caught_up(
    cluster: &Cluster,
    read: usize,
    from: Offset,
    owed: &BTreeMap<Offset, RecordId>,
) {
    let (history, mut wire_state) = (cluster.history.borrow(), cluster.wire_state.borrow_mut());
    let recorded = &history.reads[read];
    require_delivered(&history, wire_state.file(recorded.file), recorded, from, owed.range(from..));
}

/// A read of the whole file was stopped, and got the `rest` once it allowed repeats. It has had all that is `owed`, and still there.
pub(crate) fn on_read_past_a_stop(
    cluster: &Cluster,
    read: usize,
    rest: &BTreeSet<RecordId>,
    owed: &BTreeMap<Offset, RecordId>,
) {
    let (history, wire_state) = (cluster.history.borrow(), cluster.wire_state.borrow());
    let recorded = &history.reads[read];
    let file = &wire_state.files[&recorded.file];
    let owed = owed.range(file.released_below..).filter(|(at, record)| {
        !rest.contains(record) && !true_stops::may_have_void(&wire_state, recorded.file, **at + 1, **at + 1)
    });
    require_delivered(&history, file, recorded, Offset(0), owed);
}

/// The only excuse for a record is that its first copy may be before the reader's start.
fn require_delivered<'a>(
    history: &History,
    wire_state: &FileWireState,
    recorded: &RecordedRead,
    from: Offset,
    owed: impl Iterator<Item = (&'a Offset, &'a RecordId)>,
) {
    let RecordedRead { file, deliveries, read, .. } = recorded;
    let id_of = |delivery: &Delivery| if let Payload::Of(id) = delivery.payload { Some(id) } else { None };
    let delivered: BTreeSet<_> = deliveries.iter().filter_map(id_of).collect();
    for (offset, record) in owed {
        require!(
            history.id_of(*file, *record).is_some_and(|id| delivered.contains(&id))
                || wire_state.look_backs.get(record).is_some_and(|first_sent| *first_sent < from),
            "a {} of file {file} from {from} came to the end without {record}, at offset {offset}",
            read.name
        );
    }
}

/// A read up to a cursor gives what the reader that gave the cursor had, unless that has been trimmed or added to since.
pub(crate) fn on_read_to_cursor(cluster: &Cluster, giver: usize, read: usize) {
    let history = cluster.history.borrow();
    let (giver, read) = (&history.reads[giver], &history.reads[read]);
    let offsets = |read: &RecordedRead| BTreeSet::from_iter(read.deliveries.iter().map(|it| it.offset));
    let mut wire_state = cluster.wire_state.borrow_mut();
    let wire_state = wire_state.file(read.file);
    let is_excused =
        wire_state.released_below > Offset(0) || wire_state.reopened().any(|(_, at)| at >= giver.read.began);
    let (given, got) = (offsets(giver), offsets(read));
    require!(
        is_excused || given == got,
        "a read of file {} up to a cursor differs from the reader that gave it, at offsets {:?}",
        read.file,
        given.symmetric_difference(&got).collect::<Vec<_>>()
    );
}

pub(crate) fn file_at_rest<'a>(cluster: &Cluster, file: FileId, contents: &'a Contents) -> FileAtRest<'a> {
    let Exemptions { voids, trimmed_below, reopened, .. } = exemptions(cluster, file, contents);
    let bounds = cluster.wire_state.borrow_mut().file(file).stored_resends.clone();
    let reopened = reopened.into_iter().map(|(offsets, _)| offsets).collect();
    let losses = cluster.wire_state.borrow_mut().file(file).stored_voids.clone();
    FileAtRest {
        contents,
        bounds,
        voids,
        losses,
        released_below: trimmed_below,
        are_trims_orderly: cluster.are_trims_orderly(),
        reopened,
    }
}

fn exemptions(cluster: &Cluster, file: FileId, contents: &Contents) -> Exemptions {
    let (history, mut wire_state) = (cluster.history.borrow(), cluster.wire_state.borrow_mut());
    let wire_state = wire_state.file(file);
    let look_backs =
        wire_state.look_backs.iter().filter_map(|(&record, &to)| Some((history.id_of(file, record)?, to)));
    let start_of = |index| cluster.chunk_size().start_of(index);
    let void = |&start: &Offset| {
        let chunk_end = start_of(cluster.chunk_size().index_of(start) + 1);
        start..contents.range(start..chunk_end).next().map_or(chunk_end, |(next, _)| *next)
    };
    Exemptions {
        voids: wire_state.given_up.iter().map(void).filter(|void| !void.is_empty()).collect(),
        trimmed_below: wire_state.released_below,
        are_trims_orderly: cluster.are_trims_orderly(),
        look_backs: look_backs.collect(),
        reopened: wire_state.reopened().collect(),
    }
}
