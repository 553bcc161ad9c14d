//! What the coordinator has decided stays decided, through elections, lost disks and old images (S1, S17, S18).

use std::fmt::Debug;

use protocol::messages::heartbeat::{Assignment, View};
use protocol::{Decision, Refusal};

use crate::Cluster;
use crate::wiretap::Exchange;

/// Reigns follow one another in the log without overlapping, and a lease's name never means two things.
pub(crate) fn on_view(cluster: &Cluster, exchange: &Exchange, view: &View) {
    let mut ledger = cluster.ledger.borrow_mut();
    let Decision { index, reign } = view.decision;
    let before = ledger.reigns.range(..=index).next_back().map(|(_, reign)| *reign);
    let after = ledger.reigns.range(index..).next().map(|(_, reign)| *reign);
    let fits = [before, after].contains(&Some(reign))
        || (before != after || before.is_none()) && !ledger.reigns.values().any(|known| *known == reign);
    require!(
        fits && *ledger.reigns.entry(index).or_insert(reign) == reign,
        "two reigns have decided index {index}"
    );
    if after.is_none() || ledger.reigns.last_key_value() == Some((&index, &reign)) {
        ledger.leader = exchange.callee.clone();
    }
    for Assignment { lease, .. } in &view.assignments {
        let known = ledger.leases.entry(lease.id).or_insert_with(|| lease.clone());
        require!(
            (&known.seats, known.first) == (&lease.seats, lease.first),
            "{known:?} is granted again as {lease:?}"
        );
    }
}

pub(crate) fn on_refusal(cluster: &Cluster, refusal: &Refusal) {
    if refusal.to_string().contains("lost history") {
        cluster.ledger.borrow_mut().alarm.get_or_insert(cluster.world.now());
    }
}

/// The nemesis spares a majority of the coordinators' disks, so they have no cause for alarm (S19).
pub(crate) fn no_alarm(cluster: &Cluster) {
    let alarm = cluster.ledger.borrow().alarm;
    require!(alarm.is_none(), "the coordinators said at {alarm:?} that they had lost history");
}

/// The namespace answers as one that never failed would.
pub(crate) fn on_answer<T: Debug + PartialEq>(question: &str, answer: T, expected: T) {
    require!(answer == expected, "{question} gave {answer:?}, and should have given {expected:?}");
}
