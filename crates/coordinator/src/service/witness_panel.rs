//! Keeping the panel of witnesses on running servers, in as many racks as there are (S19).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use protocol::level::Added;

use super::Leader;
use crate::catalog::{Catalog, Command, DiskNumber, PanelMember, Server, ServerNumber, WitnessPanel};
use crate::servers::ServerRegistry;

/// A cluster that is being set up mustn't come to depend on its first server alone. It has no records until it has this many.
const PANEL_SIZE_MIN: usize = 3;

/// How well a server would do as a member, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fitness {
    Fit,
    Failed,
    /// It is about to be stopped.
    Draining,
}

/// The best panel. It keeps each member of `current`, unless that has failed or is being drained, or a server in an emptier rack
/// can take its place.
pub(super) fn choose_panel(
    catalog: &Catalog,
    registry: &ServerRegistry,
    current: &WitnessPanel,
) -> WitnessPanel {
    let sitting = |number| current.members.iter().find(|member| member.server == number);
    let staying = |server: &Server| {
        Vec::from_iter(server.disks.iter().copied().filter(|disk| !catalog.is_draining(*disk)))
    };
    let mut servers = Vec::from_iter(registry.states().map(|(number, state)| {
        let is_new = sitting(number).is_none();
        let disks = staying(&state.server);
        let works = disks.iter().any(|disk| registry.is_up(*disk));
        let may_work = state.last_heard.is_none() && !state.missing;
        let fitness = match disks[..] {
            [] => Fitness::Draining,
            _ if works || (may_work && !is_new) => Fitness::Fit,
            _ => Fitness::Failed,
        };
        (fitness, is_new, number, &state.server)
    }));
    let fit_count = servers.iter().filter(|(fitness, ..)| *fitness == Fitness::Fit).count();
    servers.retain(|&(fitness, is_new, ..)| {
        fitness != Fitness::Draining || (!is_new && fit_count < PANEL_SIZE_MIN)
    });
    // Servers that joined one after another often share a machine or a power supply.
    servers.sort_by_key(|&(fitness, is_new, number, _)| (fitness, is_new, number.0.reverse_bits()));
    let mut taken_by_rack = BTreeMap::new();
    let mut ranked = Vec::from_iter(servers.into_iter().map(|(fitness, is_new, number, server)| {
        let nth_in_rack = *taken_by_rack.entry(&server.rack).and_modify(|nth| *nth += 1).or_insert(0);
        ((fitness, nth_in_rack, is_new), number, server)
    }));
    ranked.sort_by_key(|(rank, ..)| *rank);
    ranked.truncate(WitnessPanel::SIZE_MAX);
    let members = ranked.iter().map(|&((fitness, ..), number, server)| {
        let disks = if fitness == Fitness::Draining { server.disks.clone() } else { staying(server) };
        PanelMember { server: number, disks: choose_disks(registry, &disks, sitting(number)) }
    });
    let mut panel = WitnessPanel { members: members.collect(), spare_witnesses: 0 };
    let racks = ranked.iter().map(|(.., server)| &*server.rack);
    if fit_count > WitnessPanel::SIZE_MAX && left_without_two_racks(racks) > panel.witness_count() {
        panel.spare_witnesses = 1;
    }
    panel
}

/// Those of a server's disks that are known to work, so that no check waits for one that failed long ago.
fn choose_disks(
    registry: &ServerRegistry,
    disks: &[DiskNumber],
    sitting: Option<&PanelMember>,
) -> Vec<DiskNumber> {
    let those_that = |test: &dyn Fn(&DiskNumber) -> bool| {
        Some(BTreeSet::from_iter(disks.iter().copied().filter(test))).filter(|it| !it.is_empty())
    };
    let chosen = those_that(&|disk| registry.is_up(*disk) && registry.disk_report(*disk).is_some())
        .or_else(|| those_that(&|disk| sitting.is_some_and(|member| member.disks.contains(disk))))
        .or_else(|| those_that(&|_| true));
    chosen.into_iter().flatten().collect()
}

/// Given each member's rack, the fewest members that the loss of two racks can leave.
fn left_without_two_racks<'a>(racks: impl Iterator<Item = &'a str>) -> usize {
    let mut sizes = BTreeMap::new();
    racks.for_each(|rack| *sizes.entry(rack).or_insert(0) += 1);
    let mut sizes = Vec::from_iter(sizes.into_values());
    sizes.sort_unstable();
    sizes.iter().rev().skip(2).sum()
}

pub(super) fn is_missing(registry: &ServerRegistry, server: ServerNumber) -> bool {
    registry.state_of(server).is_none_or(|state| state.missing)
}

/// Tells an operator what to do about the members' disks that are being waited for.
pub(super) fn describe_remedy(
    catalog: &Catalog,
    awaited: impl Iterator<Item = DiskNumber>,
    is_running: impl Fn(&protocol::Addr) -> bool,
) -> String {
    let (disks, servers): (Vec<_>, Vec<_>) =
        awaited.filter_map(|disk| catalog.holder(disk)).partition(|holder| is_running(&holder.addr));
    let mut addrs = BTreeSet::from_iter(servers.iter().map(|holder| holder.addr.to_string())).into_iter();
    let mut named = Vec::from_iter(addrs.by_ref().take(WitnessPanel::SIZE_MAX));
    named.extend(Some(addrs.count()).filter(|more| *more > 0).map(|more| format!("and {more} more")));
    let mut remedies = Vec::from_iter((!named.is_empty() || disks.is_empty()).then(|| {
        format!(
            "start the chunkservers {}, or `tallyfs server forget` each one whose disks are destroyed",
            named.join(", ")
        )
    }));
    remedies.extend(disks.iter().take(WitnessPanel::SIZE_MAX).map(|protocol::Holder { addr, disk }| {
        format!("bring back disk {disk}, or only if it is destroyed run `tallyfs server forget {addr} --disk {disk}`")
    }));
    remedies.join("; ")
}

impl Leader {
    /// Only this task names panels, so no other can be named between the witnessing and the proposal.
    pub(super) async fn keep_witness_panel(self: Arc<Self>) {
        loop {
            if self.require_checked_history().is_ok()
                && self.next_panel().is_some()
                && self.await_witnesses().await.is_ok()
                && let Some(panel) = self.next_panel()
                && self.propose(Command::SetWitnessPanel(Added, panel)).await.is_ok()
            {
                continue;
            }
            if self.read(|it| it.named_witness_panels().current.members.len()) == WitnessPanel::SIZE_MAX {
                runtime::sleep(self.config.heartbeat_interval).await;
            } else {
                let _ = runtime::timeout(
                    self.config.heartbeat_interval,
                    self.witnesses.servers_changed.notified(),
                )
                .await;
            }
        }
    }

    fn next_panel(&self) -> Option<WitnessPanel> {
        self.read(|catalog| {
            let named = catalog.named_witness_panels();
            let best = choose_panel(catalog, &self.registry.read(), &named.current);
            let is_too_early = named.current.members.is_empty() && best.members.len() < PANEL_SIZE_MIN;
            (!is_too_early && (best != named.current || best != named.previous)).then_some(best)
        })
    }
}
