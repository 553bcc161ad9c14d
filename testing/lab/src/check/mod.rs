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

use crate::history::HistoryFile;

pub struct Findings {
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
    }
    check_all_acknowledged(&appends, &mut violations);
    let reads = reads::check(history_files, &appends, &mut violations);
    replicas::check(scan, &appends, &mut violations);
    if reads.is_leaderless {
        violations.blame_missing_leader();
    }
    Findings { appends, reads, violations }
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
