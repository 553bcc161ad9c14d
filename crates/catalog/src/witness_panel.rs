//! The servers that witness changes, and how many of them a change and the check of the history each need (S19).
//!
//! The two sets always share a server, whichever earlier catalog the check is made on. That is because a new panel takes
//! over only once the one before it has witnessed the entry that names it.

use std::collections::BTreeSet;

use protocol::level::Feature;
use protocol::messages::housekeeping::Mode;
use serde::{Deserialize, Serialize};

use super::{Catalog, DiskNumber, ServerNumber};

/// As many as a chunk has replicas, so that the evidence of a change survives what a record does.
const WITNESSES: usize = 3;

/// A member is known by its disks, since they hold the evidence, and can move to another address.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PanelMember {
    /// The server that had the disks when the panel was named.
    pub server: ServerNumber,
    /// Any one of these may save a position, so the check must hear them all. If it is empty, the server's present disks count.
    pub disks: Vec<DiskNumber>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessPanel {
    pub members: BTreeSet<PanelMember>,
    /// How many more witnesses a change needs than the check relies on. That many may be on old images that nobody can tell.
    pub spare_witnesses: usize,
}

/// What has come of asking a member of a panel to save a position, or of waiting for it to show its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WitnessState {
    Answered,
    Silent,
    /// It has lost what it may have saved, so there is nothing to wait for.
    Gone,
}

impl WitnessPanel {
    pub const SIZE_MAX: usize = 9;

    /// How many members must save a position.
    pub fn witness_count(&self) -> usize {
        witnesses_among(self.members.len()) + self.spare_witnesses
    }

    fn count(&self, wanted: WitnessState, state: impl Fn(&PanelMember) -> WitnessState) -> usize {
        self.members.iter().filter(|member| state(member) == wanted).count()
    }

    /// Whether enough members have saved a position for it to be confirmed.
    pub fn has_witnessed(&self, state: impl Fn(&PanelMember) -> WitnessState) -> bool {
        self.count(WitnessState::Answered, &state) >= self.witness_count()
            || self.count(WitnessState::Silent, &state) == 0
    }

    /// Whether the members that have shown their positions include a witness of every confirmed change that still has one.
    pub fn has_checked(&self, state: impl Fn(&PanelMember) -> WitnessState) -> bool {
        self.count(WitnessState::Answered, &state) + witnesses_among(self.members.len()) > self.members.len()
            || self.count(WitnessState::Silent, &state) == 0
    }
}

/// A panel of three or four needs only two, so that changes and the check can both do without a server.
fn witnesses_among(members: usize) -> usize {
    WITNESSES.min(members.div_ceil(2))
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

    /// Every server that isn't being drained is on the panel until one has been named, and again if all its members are gone.
    pub fn witness_panel(&self) -> WitnessPanel {
        let named = &self.head.witness_panels.current;
        if named.members.iter().any(|member| self.member_servers(member).next().is_some()) {
            return named.clone();
        }
        let (staying, draining): (Vec<_>, Vec<_>) =
            self.servers().partition(|(_, it)| it.mode != Mode::Draining);
        // No previous panel has witnessed these drains, so a change needs as many witnesses as it did before them.
        let witness_count = witnesses_among(staying.len() + draining.len());
        let size = staying.len().max(WITNESSES);
        let servers = staying.into_iter().chain(draining).take(size);
        let members =
            BTreeSet::from_iter(servers.map(|(server, _)| PanelMember { server, disks: Vec::new() }));
        WitnessPanel { spare_witnesses: witness_count - witnesses_among(members.len()), members }
    }

    /// Whether a change or the check of the history may wait for this server.
    pub fn is_witness(&self, server: ServerNumber) -> bool {
        let sits = |panel: &WitnessPanel| {
            panel.members.iter().flat_map(|member| self.member_servers(member)).any(|it| it == server)
        };
        self.has(Feature::Witnesses)
            && (sits(&self.head.witness_panels.previous) || sits(&self.witness_panel()))
    }

    /// The disks on which a member may have saved a position. Some may have been destroyed since.
    pub fn member_disks<'a>(&'a self, member: &'a PanelMember) -> &'a [DiskNumber] {
        match self.server(member.server) {
            Some(server) if member.disks.is_empty() => &server.disks,
            _ => &member.disks,
        }
    }

    /// The servers that can save a position for a member, perhaps with repeats.
    ///
    /// Once all its disks are destroyed, their replacements will do, since no later check counts that member as heard.
    pub fn member_servers(&self, member: &PanelMember) -> impl Iterator<Item = ServerNumber> {
        let left = || member.disks.iter().filter(|disk| !self.is_destroyed(**disk));
        let replacement = left().next().is_none().then_some(member.server);
        left().map(|disk| self.disk(*disk).server).chain(replacement).filter(|it| self.server(*it).is_some())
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
        let members = (0..size).map(|nth| PanelMember { server: ServerNumber(nth), disks: Vec::new() });
        WitnessPanel { members: members.collect(), spare_witnesses: 0 }
    }

    /// Each set has a bit for each member.
    fn states(answered: u32, gone: u32) -> impl Fn(&PanelMember) -> WitnessState {
        move |&PanelMember { server: ServerNumber(nth), .. }| match (answered >> nth & 1, gone >> nth & 1) {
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
