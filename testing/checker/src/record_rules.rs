//! The rules for one delivered record. They need no index, so they can also be applied while appends go on.

use std::collections::BTreeMap;

use protocol::Offset;

use crate::{Anomaly, AppendId, Delivery, History, Payload, Report};

impl History {
    /// A delivered record is one that was sent to this file, byte for byte, and wasn't refused. Returns its append, if
    /// it has one.
    pub fn check_delivery(&self, delivery: &Delivery, report: &mut impl Report) -> Option<AppendId> {
        let Delivery { offset, bytes, payload, .. } = *delivery;
        let file = self.file;
        match payload {
            Payload::Of(id) if self.find(id).is_some_and(|append| append.bytes == bytes) => {
                self.check_not_refused(id, offset, report);
                return Some(id);
            }
            Payload::Of(_) | Payload::Unknown => report(
                Anomaly::NeverSent,
                format_args!("the record at offset {offset} of file {file} was never sent there"),
            ),
            Payload::Corrupt => report(
                Anomaly::Torn,
                format_args!("the {bytes} bytes at offset {offset} of file {file} aren't what a writer sent"),
            ),
        }
        None
    }

    /// A read at the offset where an append was acknowledged finds that record.
    pub fn check_read_at(
        &self,
        offset: Offset,
        acked: AppendId,
        found: Option<&Delivery>,
        report: &mut impl Report,
    ) {
        let what = match found {
            None => "nothing",
            Some(found) => {
                let id = self.check_delivery(found, report);
                if found.offset == offset && id.is_none_or(|id| id == acked) {
                    return;
                }
                "another record"
            }
        };
        let (file, record) = (self.file, self.describe(acked));
        report(
            Anomaly::Stale,
            format_args!(
                "a read at offset {offset} of file {file} found {what}, where {record} was acknowledged"
            ),
        );
    }

    pub(crate) fn check_not_refused(&self, id: AppendId, offset: Offset, report: &mut impl Report) {
        if self.append(id).is_refused {
            let (file, record) = (self.file, self.describe(id));
            report(
                Anomaly::RefusedButRead,
                format_args!("{record} was refused, and yet appeared at offset {offset} of file {file}"),
            );
        }
    }
}

/// The record that readers have found at each offset of a file.
#[derive(Default)]
pub struct RecordsByOffset(BTreeMap<Offset, AppendId>);

impl RecordsByOffset {
    /// An offset means one record, to every reader and for ever, even if it was never acknowledged.
    pub fn check(&mut self, history: &History, offset: Offset, id: AppendId, report: &mut impl Report) {
        let other = *self.0.entry(offset).or_insert(id);
        if other != id {
            let (file, record, other) = (history.file, history.describe(id), history.describe(other));
            report(
                Anomaly::Disagreement,
                format_args!("offset {offset} of file {file} holds both {record} and {other}"),
            );
        }
    }
}
