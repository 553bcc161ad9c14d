//! "An acknowledged append appears at least once and is never torn. Readers can detect and skip duplicates and
//! padding."
//!
//! The rules are the `checker` crate's, as are all the others about what clients see. This module applies them to the
//! simulator's history, and tells them what only the wiretap and the disks know.

use std::fmt::Arguments;

use checker::{Anomaly, Checker, Delivery, Exemptions, ReadCheck};
use client::Record;
use protocol::{FileId, Offset};

use super::{Contents, same_bytes};
use crate::Cluster;
use crate::history::RecordId;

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
    let history = history.file(file);
    if let Some(id) = history.appends.check_delivery(&delivery, &mut fail) {
        history.delivered.check(&history.appends, offset, id, &mut fail);
    }
    same_bytes::on_delivery(cluster, file, offset, record_id);
    Delivery { at: Some(cluster.world.now().as_secs_f64()), ..delivery }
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
    let mut checker = Checker::new(cluster.history.borrow_mut().file(file).appends.clone(), 0.0);
    checker.exemptions = exemptions(cluster, file);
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
            check.end(&mut fail);
        } else {
            check.stop(&mut fail);
        }
    }
}

fn exemptions(cluster: &Cluster, file: FileId) -> Exemptions {
    let (history, mut wire_state) = (cluster.history.borrow(), cluster.wire_state.borrow_mut());
    let wire_state = wire_state.file(file);
    let look_backs =
        wire_state.look_backs.iter().filter_map(|(&record, &to)| Some((history.id_of(file, record)?, to)));
    Exemptions {
        trimmed_below: wire_state.released_below,
        last_provisional_at: wire_state.last_provisional_at.map(|at| at.as_secs_f64()),
        look_backs: look_backs.collect(),
    }
}
