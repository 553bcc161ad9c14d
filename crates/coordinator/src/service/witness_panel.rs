//! Keeping the panel of witnesses on running servers, in as many racks as there are (S19).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use protocol::Addr;
use protocol::level::Added;

use super::Leader;
use crate::catalog::{Catalog, Command, DiskNumber, PanelMember, Server, ServerNumber, WitnessPanel};
use crate::servers::ServerRegistry;

/// A cluster that is being set up mustn't come to depend on its first server alone. It has no records until it has this many.
const PANEL_SIZE_MIN: usize = 3;
/// The smallest panel that can do without two members both for a change and for the check. Servers on the coordinators' machines
/// are left off only if there are so many others.
const APART_MIN: usize = 7;
/// With so many servers, a change needs three witnesses however many have failed, so that it outlasts two harmed machines.
const LARGE_CLUSTER_MIN: usize = 5;
const LARGE_CLUSTER_WITNESSES_MIN: usize = 3;

/// How well a server would do as a member, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fitness {
    Fit,
    Failed,
    /// It is about to be stopped.
    Draining,
}

struct Candidate<'a> {
    fitness: Fitness,
    /// One image of its machine would take back both a coordinator and a witness.
    is_beside_coordinator: bool,
    is_new: bool,
    number: ServerNumber,
    server: &'a Server,
}

fn staying_disks(catalog: &Catalog, server: &Server) -> Vec<DiskNumber> {
    server.disks.iter().copied().filter(|disk| !catalog.is_draining(*disk)).collect()
}

/// The best panel. It keeps each member of `current`, unless that has failed, is being drained or shares a coordinator's
/// machine, or a server in an emptier rack can take its place.
pub(super) fn choose_panel(
    catalog: &Catalog,
    registry: &ServerRegistry,
    coordinators: &[Addr],
    current: &WitnessPanel,
) -> WitnessPanel {
    let sitting = |number| current.members.iter().find(|member| member.server == number);
    let candidates = Vec::from_iter(registry.states().map(|(number, state)| {
        let (server, is_new) = (&state.server, sitting(number).is_none());
        let disks = staying_disks(catalog, server);
        let works = disks.iter().any(|disk| registry.is_up(*disk));
        let may_work = state.last_heard.is_none() && !state.missing;
        let fitness = match disks[..] {
            [] => Fitness::Draining,
            _ if works || (may_work && !is_new) => Fitness::Fit,
            _ => Fitness::Failed,
        };
        let is_beside_coordinator = coordinators.iter().any(|it| it.host() == server.addr.host());
        Candidate { fitness, is_beside_coordinator, is_new, number, server }
    }));
    // Where one server has failed or has yet to be heard, a higher count could be one that the rest can't reach.
    let is_unheard =
        |it: &Candidate| registry.state_of(it.number).is_none_or(|state| state.last_heard.is_none());
    let has_failures = candidates
        .iter()
        .any(|it| it.fitness == Fitness::Failed || (it.fitness == Fitness::Fit && is_unheard(it)));
    let count_max = if has_failures { current.witness_count() } else { usize::MAX };
    let staying = candidates.iter().filter(|it| it.fitness != Fitness::Draining).count();
    let count_min = if staying >= LARGE_CLUSTER_MIN { LARGE_CLUSTER_WITNESSES_MIN } else { 0 };
    let chosen = spread_over_racks(eligible(candidates, current, PANEL_SIZE_MIN.max(count_min + 1)));
    let members = chosen.iter().map(|&Candidate { fitness, number, server, .. }| {
        let disks =
            if fitness == Fitness::Draining { server.disks.clone() } else { staying_disks(catalog, server) };
        PanelMember { server: number, disks: choose_disks(registry, &disks, sitting(number)) }
    });
    let panel = WitnessPanel { members: members.collect(), spare_witnesses: 0 };
    panel.needing(balanced_count(&rack_sizes(&chosen)).min(count_max).max(count_min))
}

/// A member that has failed leaves even if nobody can take its place, so that the next failure is judged by a smaller panel.
/// But it stays while the others are too few to witness that, since it may be the first to return.
/// It also stays if fewer than `size_min` would be left.
fn eligible<'a>(
    mut candidates: Vec<Candidate<'a>>,
    current: &WitnessPanel,
    size_min: usize,
) -> Vec<Candidate<'a>> {
    let count = |test: fn(&Candidate) -> bool| candidates.iter().filter(|it| test(it)).count();
    let fit_count = count(|it| it.fitness == Fitness::Fit);
    let is_stuck = count(|it| !it.is_new && it.fitness != Fitness::Failed) < current.witness_count();
    let lacks_members = count(|it| it.fitness == Fitness::Fit || !it.is_new) < size_min;
    let can_be_apart = count(|it| it.fitness == Fitness::Fit && !it.is_beside_coordinator) >= APART_MIN;
    candidates.retain(|it| match it.fitness {
        Fitness::Fit => !(it.is_beside_coordinator && can_be_apart),
        Fitness::Failed if it.is_new => lacks_members,
        Fitness::Failed => fit_count < size_min || is_stuck,
        Fitness::Draining => fit_count < PANEL_SIZE_MIN && !it.is_new,
    });
    candidates
}

fn spread_over_racks(mut candidates: Vec<Candidate>) -> Vec<Candidate> {
    // Servers that joined one after another often share a machine or a power supply.
    candidates
        .sort_by_key(|it| (it.fitness, it.is_beside_coordinator, it.is_new, it.number.0.reverse_bits()));
    let mut taken_by_rack = BTreeMap::new();
    let mut ranked = Vec::from_iter(candidates.into_iter().map(|it| {
        let server = it.server;
        let nth_in_rack = *taken_by_rack.entry(&server.rack).and_modify(|nth| *nth += 1).or_insert(0);
        ((it.fitness, nth_in_rack, it.is_new), it)
    }));
    ranked.sort_by_key(|(rank, _)| *rank);
    let mut chosen = Vec::from_iter(ranked.into_iter().take(WitnessPanel::SIZE_MAX).map(|(_, it)| it));
    // With a third member in one of four racks, no count lets the check do without any one rack, and changes without any two.
    if rack_sizes(&chosen) == [3, 2, 2, 2] {
        chosen.pop();
    }
    chosen
}

/// How many members each rack has, with the fullest first.
fn rack_sizes(members: &[Candidate]) -> Vec<usize> {
    let mut sizes = BTreeMap::new();
    members.iter().for_each(|it| *sizes.entry(&it.server.rack).or_insert(0) += 1);
    let mut sizes = Vec::from_iter(sizes.into_values());
    sizes.sort_unstable_by(|one, other| other.cmp(one));
    sizes
}

/// How many witnesses a change should need. Each is one that a change can't do without, and one more that the check can, so
/// it is a majority. It is fewer where that lets appends go on without a rack, or without two.
fn balanced_count(rack_sizes: &[usize]) -> usize {
    let left_without = |racks| rack_sizes.iter().skip(racks).sum::<usize>();
    if left_without(0) < PANEL_SIZE_MIN {
        return 1;
    }
    let without_one = Some(left_without(1)).filter(|left| *left >= PANEL_SIZE_MIN);
    let without_two = Some(left_without(2)).filter(|left| *left >= PANEL_SIZE_MIN);
    // This binds only a panel of six. A fourth witness would let its check do without two members, but would stop appends
    // when a lease's three servers die together (journal/a-balanced-panel.md).
    let without_a_lease = Some(left_without(0) - 3).filter(|left| *left >= PANEL_SIZE_MIN);
    [without_one, without_two, without_a_lease]
        .into_iter()
        .flatten()
        .fold(left_without(0) / 2 + 1, usize::min)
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

pub(super) fn is_missing(registry: &ServerRegistry, server: ServerNumber) -> bool {
    registry.state_of(server).is_none_or(|state| state.missing)
}

/// Tells an operator what to do about the members' disks that are being waited for.
pub(super) fn describe_remedy(
    catalog: &Catalog,
    awaited: impl Iterator<Item = DiskNumber>,
    is_running: impl Fn(&Addr) -> bool,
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
                && let Some(wanted) = self.next_panel()
                && self.give_witnesses_news_before(&wanted).await
                && self.await_witnesses().await.is_ok()
                && let Some(panel) = self.next_panel()
                && self.propose(Command::SetWitnessPanel(Added, panel)).await.is_ok()
            {
                continue;
            }
            if self.read(|it| it.named_witness_panels().current.members.len()) >= WitnessPanel::SIZE_MAX - 1 {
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

    /// Servers that die together are missed one by one. So before a panel shrinks, it must witness a new entry, which shows
    /// that the rest are running.
    async fn give_witnesses_news_before(self: &Arc<Self>, wanted: &WitnessPanel) -> bool {
        let size = self.read(|catalog| catalog.named_witness_panels().current.members.len());
        wanted.members.len() >= size
            || (self.await_witnesses().await.is_ok() && self.propose(Command::AdvanceUptime).await.is_ok())
    }

    fn next_panel(&self) -> Option<WitnessPanel> {
        let coordinators = self.consensus.members();
        self.read(|catalog| {
            let named = catalog.named_witness_panels();
            let best = choose_panel(catalog, &self.registry.read(), &coordinators, &named.current);
            let is_too_early = named.current.members.is_empty() && best.members.len() < PANEL_SIZE_MIN;
            (!is_too_early && (best != named.current || best != named.previous)).then_some(best)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::balanced_count;

    #[test]
    fn a_change_needs_a_majority_of_the_panel_unless_fewer_let_it_do_without_racks() {
        let counts: [(&[usize], usize); 10] = [
            (&[1, 1, 1], 2),
            (&[4], 3),
            (&[2, 1, 1], 3),
            (&[2, 2, 1], 3),
            (&[6], 3),
            (&[2, 2, 2], 3),
            (&[3, 2, 2], 4),
            (&[2, 2, 2, 2], 4),
            (&[3, 3, 3], 3),
            (&[2, 2, 2, 2, 1], 5),
        ];
        for (racks, count) in counts {
            assert_eq!(balanced_count(racks), count, "{racks:?}");
        }
    }
}
