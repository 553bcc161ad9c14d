//! Judges a run against the six safety rules. Nothing here asks a server anything.
//!
//! The rules about what clients see are the `checker` crate's. This module feeds it the history files, collects what the
//! metrics need on the way, and adds the rules that are about the run itself and the replicas on disk.

mod append_table;
mod reads;
mod replicas;
mod violations;

pub use append_table::{AppendTable, Attempt, Record};
pub use reads::{Overhead, ReadStats};
pub use replicas::{Replica, ReplicaScan, ServerState, StoredFrame};
pub use violations::{Breach, Violations};

use append_table::FileAppends;
use protocol::{ChunkSize, Offset};

use crate::history::{HistoryFile, Time};

pub struct Findings {
    pub chunk_size: ChunkSize,
    pub appends: AppendTable,
    pub reads: ReadStats,
    pub violations: Violations,
}

/// `skew_s` is the most by which two history files can disagree about the time. On one machine it is 0.
pub fn check(
    history_files: &[HistoryFile],
    scan: &ReplicaScan,
    content: load::Content,
    skew_s: f64,
) -> Findings {
    let mut violations = Violations::default();
    let appends = AppendTable::from_history_files(history_files, scan.chunk_size, content, skew_s);
    for file in appends.files() {
        file.checker.check_appends(&mut violations.reporter());
        check_trims(file, &appends, &mut violations);
    }
    check_all_acknowledged(&appends, &mut violations);
    let reads = reads::check(history_files, &appends, scan.chunk_size, &mut violations);
    replicas::check(scan, &appends, &mut violations);
    if reads.is_leaderless {
        violations.blame_missing_leader();
    }
    Findings { chunk_size: scan.chunk_size, appends, reads, violations }
}

/// A record that retention dropped before its time is lost, even if a follower had read it by then.
fn check_trims(file: &FileAppends, appends: &AppendTable, violations: &mut Violations) {
    let id = file.id();
    let mut trims = appends.trims.range((id, Offset(0))..=(id, Offset(u64::MAX))).rev().peekable();
    let mut expired_by = Time::INFINITY;
    for &ack in file.checker.acks().iter().rev() {
        while let Some((_, &time)) = trims.next_if(|((_, start), _)| ack.offset < *start) {
            expired_by = expired_by.min(time);
        }
        let early_s = file.checker.history().sent_at(ack.id) - expired_by;
        if early_s > 0.0 {
            let ack = file.checker.describe(ack);
            violations
                .add(Breach::Lost, format_args!("in file {id}, {ack}, was trimmed {early_s:.3} s too early"));
        }
    }
}

/// A producer retries until the run ends, so each of its records is acknowledged unless the lab killed it.
fn check_all_acknowledged(appends: &AppendTable, violations: &mut Violations) {
    for record in appends.records.iter().filter(|record| record.survived && record.acked_at().is_none()) {
        let last = match appends.last_attempt(record) {
            Some(Attempt { file, id, .. }) => {
                format!(
                    "last sent to file {file} at {:.3} s",
                    appends.file(*file).checker.history().sent_at(*id)
                )
            }
            None => "and its file never opened".to_owned(),
        };
        violations.add(
            Breach::Unacknowledged,
            format_args!("{}, due at {:.3} s, {last}", record.label, record.due),
        );
    }
}
