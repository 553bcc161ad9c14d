//! The ways in which a run can be unsafe.

use std::collections::BTreeMap;
use std::fmt::Arguments;

use checker::{Anomaly, Report};

/// How many violations of each kind a report spells out.
const EXAMPLES: usize = 3;

/// A kind of violation: one of the checker's [`Anomaly`]s, or one of the last six, which only the lab can see.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Breach {
    Lost,
    Overlap,
    Torn,
    NeverSent,
    RefusedButRead,
    Repeated,
    Reordered,
    Disagreement,
    Stale,
    FalseEnd,
    Passed,
    TwoPrimaries,
    Unacknowledged,
    TooFewReplicas,
    NoLeader,
    Exit,
    /// The scenario couldn't be carried out as written.
    FaultSkipped,
    /// Retention dropped records before the lab had read them back, so nothing shows that they were ever readable.
    Overtaken,
}

impl From<Anomaly> for Breach {
    fn from(anomaly: Anomaly) -> Self {
        match anomaly {
            Anomaly::Lost => Self::Lost,
            Anomaly::Overlap => Self::Overlap,
            Anomaly::Torn => Self::Torn,
            Anomaly::NeverSent => Self::NeverSent,
            Anomaly::RefusedButRead => Self::RefusedButRead,
            Anomaly::Repeated => Self::Repeated,
            Anomaly::Reordered => Self::Reordered,
            Anomaly::Disagreement => Self::Disagreement,
            Anomaly::Stale => Self::Stale,
            Anomaly::FalseEnd => Self::FalseEnd,
            Anomaly::Skipped => Self::Passed,
            Anomaly::TwoPrimaries => Self::TwoPrimaries,
        }
    }
}

impl Breach {
    /// Whether this can be judged only with what a leader says: which leases overlapped, and where the replicas are.
    fn needs_leader(self) -> bool {
        use Breach::*;
        matches!(self, Lost | Reordered | Stale | FalseEnd | Passed | TwoPrimaries | TooFewReplicas)
    }

    fn title(self) -> &'static str {
        match self {
            Self::Lost => "rule 1, lost record",
            Self::Overlap => "rule 1, overlapping records",
            Self::Torn => "rule 2, torn or corrupt record",
            Self::NeverSent => "rule 2, record never sent",
            Self::RefusedButRead => "rule 2, refused record was read",
            Self::Repeated => "rule 2, record read twice",
            Self::Reordered => "rule 2, records out of order",
            Self::Disagreement => "rule 3, disagreement on acknowledged bytes",
            Self::Stale => "rule 3, stale read",
            Self::FalseEnd => "rule 3, false end of file",
            Self::Passed => "rule 3, reader passed a record",
            Self::TwoPrimaries => "rule 4, two primaries",
            Self::Unacknowledged => "rule 5, never acknowledged",
            Self::TooFewReplicas => "rule 5, too few replicas",
            Self::NoLeader => "rule 6, no leader",
            Self::Exit => "rule 6, process failed",
            Self::FaultSkipped => "fault skipped",
            Self::Overtaken => "not judged, retention overtook a follower",
        }
    }
}

/// Counts every breach, and keeps the first few of each kind.
#[derive(Debug, Default)]
pub struct Violations(BTreeMap<Breach, (usize, Vec<String>)>);

impl Violations {
    pub fn add(&mut self, breach: Breach, what: impl std::fmt::Display) {
        let (count, examples) = self.0.entry(breach).or_default();
        *count += 1;
        if examples.len() < EXAMPLES {
            examples.push(what.to_string());
        }
    }

    pub fn reporter(&mut self) -> impl Report {
        |anomaly: Anomaly, what: Arguments<'_>| self.add(anomaly.into(), what)
    }

    pub fn merge(&mut self, other: Self) {
        for (breach, (more, theirs)) in other.0 {
            let (count, examples) = self.0.entry(breach).or_default();
            *count += more;
            examples.extend(theirs);
            examples.truncate(EXAMPLES);
        }
    }

    /// Fails the run for having no leader, in place of the findings that mean nothing without one.
    pub fn blame_missing_leader(&mut self) {
        self.0.retain(|breach, _| !breach.needs_leader());
        let what = "no coordinator served the final check, so loss, order and replicas couldn't be judged";
        self.add(Breach::NoLeader, what);
    }

    pub fn kinds(&self) -> Vec<Breach> {
        self.0.keys().copied().collect()
    }

    pub fn lines(&self) -> Vec<String> {
        let mut lines = Vec::new();
        for (breach, (count, examples)) in &self.0 {
            lines.extend(examples.iter().map(|example| format!("{}: {example}", breach.title())));
            if *count > examples.len() {
                lines.push(format!("{}: and {} more", breach.title(), count - examples.len()));
            }
        }
        lines
    }
}
