//! The servers that witness changes, and how many of them a change and the check of the history each need (S19).
//!
//! The two sets always share a server, whichever earlier catalog the check is made on. That is because a new panel takes
//! over only once the one before it has witnessed the entry that names it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Catalog, ServerNumber};

/// As many as a chunk has replicas, so that the evidence of a change survives what a record does.
const WITNESSES: usize = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessPanel(pub BTreeSet<ServerNumber>);

/// What has come of asking a member of a panel to save a position, or of waiting for it to show its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WitnessState {
    Answered,
    Silent,
    /// Its disks have been forgotten or replaced, so it never will answer.
    Gone,
}

impl WitnessPanel {
    pub const SIZE_MAX: usize = 9;

    /// A panel of three or four needs only two, so that changes and the check can both do without a server.
    fn witness_count(&self) -> usize {
        WITNESSES.min(self.0.len().div_ceil(2))
    }

    fn count(&self, wanted: WitnessState, state: impl Fn(ServerNumber) -> WitnessState) -> usize {
        self.0.iter().filter(|member| state(**member) == wanted).count()
    }

    /// Whether enough members have saved a position for it to be confirmed.
    pub fn has_witnessed(&self, state: impl Fn(ServerNumber) -> WitnessState) -> bool {
        self.count(WitnessState::Answered, &state) >= self.witness_count()
            || self.count(WitnessState::Silent, &state) == 0
    }

    /// Whether the members that have shown their positions include a witness of every confirmed change that still has one.
    pub fn has_checked(&self, state: impl Fn(ServerNumber) -> WitnessState) -> bool {
        self.count(WitnessState::Answered, &state) + self.witness_count() > self.0.len()
            || self.count(WitnessState::Silent, &state) == 0
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessPanels {
    pub current: WitnessPanel,
    /// It must witness every change too. Naming the current panel a second time relieves it.
    pub previous: WitnessPanel,
}

impl Catalog {
    pub fn named_witness_panels(&self) -> &WitnessPanels {
        &self.head.witness_panels
    }

    /// Every server is on the panel until one has been named, and again if all its members are gone.
    pub fn witness_panel(&self) -> WitnessPanel {
        let named = &self.head.witness_panels.current;
        if named.0.iter().all(|member| self.server(*member).is_none()) {
            return WitnessPanel(self.servers().map(|(number, _)| number).collect());
        }
        named.clone()
    }

    pub(super) fn set_witness_panel(&mut self, panel: WitnessPanel) {
        let panels = &mut *self.head.witness_panels;
        panels.previous = std::mem::replace(&mut panels.current, panel);
    }
}

#[cfg(test)]
mod tests {
    use super::WitnessState::{Answered, Gone, Silent};
    use super::*;

    fn panel(size: u32) -> WitnessPanel {
        WitnessPanel((0..size).map(ServerNumber).collect())
    }

    /// Each set has a bit for each member.
    fn states(answered: u32, gone: u32) -> impl Fn(ServerNumber) -> WitnessState {
        move |ServerNumber(nth)| match (answered >> nth & 1, gone >> nth & 1) {
            (_, 1) => Gone,
            (1, _) => Answered,
            _ => Silent,
        }
    }

    #[test]
    fn every_check_hears_a_witness_of_every_change_that_has_one_left() {
        for size in 1..=WitnessPanel::SIZE_MAX as u32 {
            let panel = panel(size);
            let quorums = Vec::from_iter((0..1 << size).filter(|it| panel.has_witnessed(states(*it, 0))));
            for gone in (0..=size).map(|count| (1 << count) - 1) {
                for heard in (0..1 << size).filter(|it| panel.has_checked(states(*it, gone))) {
                    let mut survivors = quorums.iter().map(|saved| saved & !gone);
                    assert!(survivors.all(|it| it == 0 || it & heard != 0), "{size}, {gone:b}, {heard:b}");
                }
            }
        }
    }

    #[test]
    fn a_panel_of_three_does_without_one_server_and_a_panel_of_five_without_two() {
        for size in 3..=WitnessPanel::SIZE_MAX as u32 {
            let running = states(if size < 5 { !0b1 } else { !0b11 }, 0);
            assert!(panel(size).has_witnessed(&running) && panel(size).has_checked(&running), "{size}");
        }
    }
}
