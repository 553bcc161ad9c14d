//! The servers that witness changes, and how many of them a change and the check of the history each need (S19).
//!
//! The two sets always share a server, whichever earlier catalog the check is made on. That is because a new panel takes
//! over only once the one before it has witnessed the entry that names it.

use std::collections::BTreeSet;

use protocol::level::Feature;
use protocol::messages::housekeeping::Mode;
use serde::{Deserialize, Serialize};

use super::{Catalog, DiskNumber, DiskState, ServerNumber};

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

impl PanelMember {
    fn unnamed(server: ServerNumber) -> Self {
        Self { server, disks: Vec::new() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessPanel {
    pub members: BTreeSet<PanelMember>,
    /// How many witnesses a change needs beyond the fewest for a panel of this size. Each lets the check do without one more member.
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

    /// Has a change need `count` witnesses, or the fewest for a panel of this size if that is more.
    pub fn needing(self, count: usize) -> Self {
        Self { spare_witnesses: count.saturating_sub(witnesses_among(self.members.len())), ..self }
    }

    fn count(&self, wanted: WitnessState, state: impl Fn(&PanelMember) -> WitnessState) -> usize {
        self.members.iter().filter(|member| state(member) == wanted).count()
    }

    /// Whether enough members have saved a position for it to be confirmed.
    pub fn has_witnessed(&self, state: impl Fn(&PanelMember) -> WitnessState) -> bool {
        self.count(WitnessState::Answered, &state) >= self.witness_count()
            || self.count(WitnessState::Silent, &state) == 0
    }

    /// Of the panels that have these members and any of `former`, the one that is furthest from having witnessed a position.
    /// A member that has saved it adds a witness, and raises the number that is needed by at most one.
    pub fn at_its_worst(
        mut self,
        former: Vec<PanelMember>,
        has_saved: impl Fn(&PanelMember) -> bool,
    ) -> Self {
        self.members.extend(former.into_iter().filter(|member| !has_saved(member)));
        self
    }

    /// Whether the members that have shown their positions include a witness of every confirmed change that still has one.
    ///
    /// A witness that went back together with the coordinators shows nothing. So unless the operator vouches that no disk is
    /// imaged, they must include two witnesses. A panel with none to spare then needs one more member.
    pub fn has_checked(&self, trusts_disks: bool, state: impl Fn(&PanelMember) -> WitnessState) -> bool {
        let is_one_enough = trusts_disks && self.spare_witnesses == 0;
        let witnesses_heard_min = if is_one_enough { 1 } else { 2 };
        let unheard = self.members.len() - self.count(WitnessState::Answered, &state);
        unheard + witnesses_heard_min <= self.witness_count() || self.count(WitnessState::Silent, &state) == 0
    }
}

/// A panel of three or four needs only two, so that changes can do without a server.
fn witnesses_among(members: usize) -> usize {
    WITNESSES.min(members.div_ceil(2))
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessPanels {
    pub current: WitnessPanel,
    /// It must witness every change too. Naming the current panel a second time relieves it.
    pub previous: WitnessPanel,
}

impl WitnessPanels {
    /// An old image may hold an entry that names a panel and was never committed. The lost history then went on with the panel
    /// before it, and with that one's counts. A panel is named a second time only once its first entry has been committed.
    fn to_check(&self, unnamed: impl FnOnce() -> WitnessPanel) -> [WitnessPanel; 2] {
        let before = if self.previous.members.is_empty() { unnamed() } else { self.previous.clone() };
        [before, self.current.clone()]
    }
}

impl Catalog {
    pub fn named_witness_panels(&self) -> &WitnessPanels {
        &self.head.witness_panels
    }

    /// Whether the catalog names a panel of which some member is left.
    pub fn has_named_witnesses(&self) -> bool {
        let named = &self.head.witness_panels.current;
        named.members.iter().any(|member| self.member_servers(member).next().is_some())
    }

    /// Every server that isn't being drained is on the panel until one has been named, and again if all its members are gone.
    pub fn witness_panel(&self) -> WitnessPanel {
        if self.has_named_witnesses() {
            return self.head.witness_panels.current.clone();
        }
        self.unnamed_panel()
    }

    /// The panels that the check of the history must hear.
    pub fn panels_to_check(&self) -> [WitnessPanel; 2] {
        let previous = self.head.witness_panels.previous.clone();
        WitnessPanels { current: self.witness_panel(), previous }.to_check(|| self.unnamed_panel())
    }

    fn unnamed_panel(&self) -> WitnessPanel {
        let (staying, draining): (Vec<_>, Vec<_>) =
            self.servers().partition(|(_, it)| it.mode != Mode::Draining);
        let size = staying.len().max(WITNESSES);
        let servers = staying.into_iter().chain(draining).take(size);
        let members = servers.map(|(server, _)| PanelMember::unnamed(server)).collect();
        WitnessPanel { members, spare_witnesses: 0 }
    }

    /// The draining servers that have left a panel which isn't named. No previous panel has witnessed that.
    pub fn former_witnesses(&self) -> Vec<PanelMember> {
        if self.has_named_witnesses() {
            return Vec::new();
        }
        let draining = self.servers().filter(|(_, it)| it.mode == Mode::Draining);
        draining.map(|(server, _)| PanelMember::unnamed(server)).collect()
    }

    /// Whether a change or the check of the history may wait for this server.
    pub fn is_witness(&self, server: ServerNumber) -> bool {
        let sits = |panel: &WitnessPanel| {
            panel.members.iter().flat_map(|member| self.member_servers(member)).any(|it| it == server)
        };
        self.has(Feature::Witnesses)
            && (sits(&self.head.witness_panels.previous) || sits(&self.witness_panel()))
    }

    /// Whether either of the named panels lists this disk.
    pub fn is_named_as_witness(&self, disk: DiskNumber) -> bool {
        let WitnessPanels { current, previous } = self.named_witness_panels();
        current.members.union(&previous.members).any(|member| member.disks.contains(&disk))
    }

    /// The disks on which a member may have saved a position that this catalog lacks. Some may have been destroyed since.
    pub fn member_disks(&self, member: &PanelMember) -> Vec<DiskNumber> {
        let Some(server) = self.server(member.server).filter(|_| member.disks.is_empty()) else {
            return member.disks.clone();
        };
        let (absent, present): (Vec<_>, Vec<_>) =
            server.disks.iter().partition(|disk| self.disk(**disk).state == DiskState::Absent);
        if present.is_empty() { absent } else { present }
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
        let members = (0..size).map(|nth| PanelMember::unnamed(ServerNumber(nth)));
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
                for heard in (0..1 << size).filter(|it| panel.has_checked(true, states(*it, gone))) {
                    let mut survivors = quorums.iter().map(|saved| saved & !gone);
                    assert!(survivors.all(|it| it == 0 || it & heard != 0), "{size}, {gone:b}, {heard:b}");
                }
            }
        }
    }

    #[test]
    fn a_check_that_trusts_no_disk_hears_two_witnesses_of_every_change() {
        let sizes = 3..=WitnessPanel::SIZE_MAX as u32;
        for (size, count) in sizes.flat_map(|size| (2..=size / 2 + 1).map(move |count| (size, count))) {
            let panel = panel(size).needing(count as usize);
            let quorums = Vec::from_iter((0..1 << size).filter(|it| panel.has_witnessed(states(*it, 0))));
            let checks = Vec::from_iter((0..1 << size).filter(|it| panel.has_checked(false, states(*it, 0))));
            let shared = checks.iter().flat_map(|heard| quorums.iter().map(move |saved| saved & heard));
            assert_eq!(shared.map(u32::count_ones).min(), Some(2), "{size}");
        }
    }

    /// The change was confirmed with the fewest witnesses, and the image has an uncommitted entry that asks for more.
    #[test]
    fn a_check_holds_to_the_old_counts_until_the_new_ones_are_known_to_be_committed() {
        for size in 4..=WitnessPanel::SIZE_MAX as u32 {
            let (old, new) = (panel(size), panel(size).needing(size as usize / 2 + 1));
            let panels = WitnessPanels { previous: old.clone(), current: new };
            let quorums = Vec::from_iter((0..1 << size).filter(|it| old.has_witnessed(states(*it, 0))));
            let passes = |heard: &u32| {
                panels.to_check(|| unreachable!()).iter().all(|it| it.has_checked(false, states(*heard, 0)))
            };
            let checks = (0..1 << size).filter(passes);
            let shared = checks.flat_map(|heard| quorums.iter().map(move |saved| saved & heard));
            assert_eq!(shared.map(u32::count_ones).min(), Some(2), "{size}");
        }
    }

    #[test]
    fn a_change_after_drains_is_witnessed_by_every_earlier_panel() {
        for staying in 3..=6 {
            let former = Vec::from_iter(&panel(9).members - &panel(staying).members);
            for saved in 0..1 << 9 {
                let state = states(saved, 0);
                let worst = panel(staying).at_its_worst(former.clone(), |it| state(it) == Answered);
                let all_have = (staying..=9).all(|size| panel(size).has_witnessed(&state));
                assert!(all_have || !worst.has_witnessed(&state), "{staying}, {saved:b}");
            }
        }
    }

    #[test]
    fn a_panel_of_three_does_without_one_server_and_a_panel_of_five_without_two() {
        for size in 3..=WitnessPanel::SIZE_MAX as u32 {
            let running = states(if size < 5 { !0b1 } else { !0b11 }, 0);
            assert!(panel(size).has_witnessed(&running) && panel(size).has_checked(true, &running), "{size}");
        }
    }
}
