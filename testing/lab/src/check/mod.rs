//! Judges a history, and the replicas on disk, against the six safety rules. Nothing here asks a server anything.

mod append_table;
mod appends;
mod reads;
mod replicas;
mod violations;

pub use append_table::{AppendTable, Attempt, Outcome, Record};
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
pub fn check(history_files: &[HistoryFile], scan: &ReplicaScan, skew_s: f64) -> Findings {
    let mut violations = Violations::default();
    let appends = AppendTable::from_history_files(history_files);
    appends::check(&appends, skew_s, &mut violations);
    let reads = reads::check(history_files, &appends, skew_s, &mut violations);
    replicas::check(scan, &appends, &mut violations);
    Findings { appends, reads, violations }
}
