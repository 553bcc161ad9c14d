//! Checks what clients saw against what they are promised. The simulator, the fault lab and the read-back of `bench`
//! all use it.
//!
//! Every promise is about one file, so a [`History`] holds one file's appends and their outcomes. A [`Checker`] indexes
//! it by offset, and then each [`Read`] is replayed through a [`ReadCheck`], one [`Delivery`] at a time. Reads are
//! streamed rather than stored, because they can be far larger than the appends. Each broken rule is an [`Anomaly`].
//!
//! A wide file's history also has its concurrent leases. The rules about the order of offsets then hold within each
//! lease, and from each lease to those that it precedes.
//!
//! Nothing here does IO, or looks inside a server.

mod anomaly;
mod append_rules;
mod history;
mod read_rules;
mod record_rules;
mod segments;
mod sequence_set;

pub use anomaly::{Anomaly, Report};
pub use append_rules::{Ack, Checker, Exemptions};
pub use history::{AppendId, Delivery, Framing, History, Payload, Read, ReadStart, Time, WriterHistory};
pub use read_rules::ReadCheck;
pub use record_rules::RecordsByOffset;
