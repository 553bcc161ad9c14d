//! Judges a history, and the replicas on disk, against the six safety rules. Nothing here asks a server anything.

mod appends;
mod ledger;
mod reads;
mod replicas;
mod violations;

pub use ledger::{Attempt, Ledger, Outcome, Record};
pub use reads::{Readings, Surplus};
pub use replicas::{Evidence, Presence, Replica, StoredFrame};
pub use violations::{Breach, Violations};

use crate::history::Tape;

pub struct Findings {
    pub ledger: Ledger,
    pub readings: Readings,
    pub violations: Violations,
}

/// `skew_s` is the most by which two tapes can disagree about the time. On one machine it is 0.
pub fn check(tapes: &[Tape], evidence: &Evidence, skew_s: f64) -> Findings {
    let mut violations = Violations::default();
    let ledger = Ledger::from_tapes(tapes);
    appends::check(&ledger, skew_s, &mut violations);
    let readings = reads::check(tapes, &ledger, skew_s, &mut violations);
    replicas::check(evidence, &ledger, &mut violations);
    Findings { ledger, readings, violations }
}
