//! Permanent faults. They are injected into a fully repaired cluster under load, which must then get through the
//! liveness phase in spite of them.
//!
//! They don't overlap the safety phase, because the design doesn't survive that without an operator: a server that is
//! silent for good blocks the seal of a lease whose other two servers have restarted, if either has lost data (S10).

use std::rc::Rc;

use futures::future::join_all;

use super::{Fault, Nemesis};
use crate::settings::NEVER;
use crate::{Cluster, Node, workload};

impl Fault {
    /// The faults that the cluster must work around with no operator, on one server and one coordinator at once.
    pub const PERMANENT: [Self; 6] = {
        use Fault::*;
        [Crash, PowerCut, Pause, Isolate, HangDisk, Starve]
    };
}

impl Cluster {
    /// Runs the workload, starts these faults, and runs the liveness phase with them still active.
    pub async fn run_with_permanent_faults(self: &Rc<Self>, faults: Vec<(Fault, Victim)>) {
        workload::resume(self);
        self.sleep_between_ms(500, 2000).await;
        let nemesis = Nemesis::new(self, Vec::new());
        let inject = async |(fault, victim): (Fault, Victim)| {
            let Some(node) = self.find(victim) else { return };
            self.sleep_between_ms(1, 500).await;
            nemesis.start_appends().await;
            runtime::cover("a permanent fault is injected");
            self.permanent_faults.borrow_mut().push((fault, node.clone()));
            nemesis.inject(fault, &node, NEVER).await;
        };
        let liveness_phase = async {
            self.sleep_between_ms(1000, 5000).await;
            self.run_liveness_phase().await;
        };
        futures::future::select(
            Box::pin(liveness_phase),
            Box::pin(async {
                join_all(faults.into_iter().map(inject)).await;
                std::future::pending::<()>().await;
            }),
        )
        .await;
    }

    /// Picks the node for `victim`. `None` for a server, if the others would be too few to hold three replicas.
    pub(super) fn find(&self, victim: Victim) -> Option<Rc<Node>> {
        let destroyed = &self.loss_budget.borrow().destroyed;
        let mut nodes = match (victim, self.recent_lease(self.files()[0].id)) {
            (Victim::Leader, _) => vec![self.leader().clone()],
            (Victim::Follower, _) => {
                self.coordinators.iter().filter(|it| it.addr != self.leader().addr).cloned().collect()
            }
            _ if self.servers.len() - destroyed.len() <= 3 => Vec::new(),
            (Victim::Primary, Some(lease)) => self.replicas(&lease)[..1].to_vec(),
            (Victim::Secondary, Some(lease)) => self.replicas(&lease)[1..].to_vec(),
            (Victim::Primary | Victim::Secondary | Victim::AnyServer, _) => self.servers.clone(),
        };
        nodes.retain(|node| !destroyed.contains(&node.addr));
        nodes.get(self.random().below(nodes.len())).cloned()
    }

    /// Such a server may have no time to drain its log.
    pub(crate) fn is_starved_for_good(&self, node: &Node) -> bool {
        self.permanent_faults
            .borrow()
            .iter()
            .any(|(fault, it)| *fault == Fault::Starve && it.addr == node.addr)
    }

    /// Whether a permanent fault keeps this disk from holding a replica that counts.
    pub(crate) fn is_out_for_good(&self, node: &Node, disk: &sim_runtime::Volume) -> bool {
        self.permanent_faults.borrow().iter().filter(|(_, victim)| victim.addr == node.addr).any(
            |(fault, _)| match fault {
                Fault::HangDisk => node.log_device.iter().chain([disk]).any(|it| it.is_hung()),
                fault => *fault != Fault::Starve,
            },
        )
    }
}

/// The node that a permanent fault is for. A primary or a secondary is one of the first file's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victim {
    Leader,
    Follower,
    Primary,
    Secondary,
    AnyServer,
}

/// A fault for a server, for a coordinator, or one for each.
pub(crate) fn draw(cluster: &Cluster) -> Vec<(Fault, Victim)> {
    let random = cluster.random();
    let server = *random.pick(&[Victim::Primary, Victim::Secondary, Victim::AnyServer]);
    let coordinator = *random.pick(&[Victim::Leader, Victim::Leader, Victim::Follower]);
    let victims =
        random.pick(&[vec![server], vec![server], vec![coordinator], vec![server, coordinator]]).clone();
    victims.iter().map(|victim| (*random.pick(&Fault::PERMANENT), *victim)).collect()
}
