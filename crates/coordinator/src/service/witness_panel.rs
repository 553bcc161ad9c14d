//! Keeping the panel of witnesses on running servers, in as many racks as there are (S19).

use std::collections::BTreeMap;
use std::sync::Arc;

use protocol::level::{Added, Feature};

use super::Leader;
use crate::catalog::{Catalog, Command, Mode, ServerNumber, WitnessPanel, WitnessState};
use crate::servers::ServerRegistry;

/// A cluster that is being set up mustn't come to depend on its first server alone. It has no records until it has this many.
const FIRST_PANEL_SIZE_MIN: usize = 3;

/// The best panel. It keeps each member of `current`, unless that has failed or a server in an emptier rack can take its place.
pub(super) fn choose_panel(registry: &ServerRegistry, current: &WitnessPanel) -> WitnessPanel {
    let mut servers = Vec::from_iter(registry.states().map(|(number, state)| {
        let is_new = !current.0.contains(&number);
        let works = state.server.disks.iter().any(|disk| registry.is_up(*disk));
        let may_work = state.last_heard.is_none() && !state.missing;
        // A server that is being drained is about to be stopped.
        let is_fit = (works || (may_work && !is_new)) && state.server.mode != Mode::Draining;
        (!is_fit, is_new, number, &state.server.rack)
    }));
    // Servers that joined one after another often share a machine or a power supply.
    servers.sort_by_key(|&(is_unfit, is_new, number, _)| (is_unfit, is_new, number.0.reverse_bits()));
    let mut taken_by_rack = BTreeMap::new();
    let mut ranked = Vec::from_iter(servers.into_iter().map(|(is_unfit, is_new, number, rack)| {
        let nth_in_rack = *taken_by_rack.entry(rack).and_modify(|nth| *nth += 1).or_insert(0);
        ((is_unfit, nth_in_rack, is_new), number)
    }));
    ranked.sort_by_key(|(rank, _)| *rank);
    WitnessPanel(ranked.into_iter().take(WitnessPanel::SIZE_MAX).map(|(_, number)| number).collect())
}

/// Tells an operator what to do about the members that are being waited for.
pub(super) fn describe_remedy(
    catalog: &Catalog,
    panel: &WitnessPanel,
    state: impl Fn(ServerNumber) -> WitnessState,
) -> String {
    let silent = panel.0.iter().filter(|member| state(**member) == WitnessState::Silent);
    let mut addrs = silent.filter_map(|member| Some(catalog.server(*member)?.addr.to_string()));
    let mut named = Vec::from_iter(addrs.by_ref().take(WitnessPanel::SIZE_MAX));
    named.extend(Some(addrs.count()).filter(|more| *more > 0).map(|more| format!("and {more} more")));
    format!(
        "start the chunkservers {}, or `tallyfs server forget` each one whose disks are destroyed",
        named.join(", ")
    )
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
            if self.read(|it| it.named_witness_panels().current.0.len()) == WitnessPanel::SIZE_MAX {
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
            let named = catalog.has(Feature::WitnessPanels).then(|| catalog.named_witness_panels())?;
            let best = choose_panel(&self.registry.read(), &named.current);
            let is_too_early = named.current.0.is_empty() && best.0.len() < FIRST_PANEL_SIZE_MIN;
            (!is_too_early && (best != named.current || best != named.previous)).then_some(best)
        })
    }
}
