//! What the final check may still demand while permanent faults (`forever` in a scenario) are active.

use std::collections::BTreeSet;

use protocol::messages::admin::Status;
use protocol::messages::housekeeping::Forget;

use super::injector::{FaultInjector, stops_serving};
use crate::check::ServerState;
use crate::rig::NodeId;
use crate::scenario::{Fault, FaultKind};

impl FaultInjector<'_> {
    /// The servers that could take a new copy.
    fn copy_targets(&self) -> impl Iterator<Item = NodeId> {
        self.rig.servers.clone().filter(|&server| self.faults_of(server).iter().all(|it| it.kind.is_mild()))
    }

    /// Over how many racks each chunk must be spread.
    pub fn racks_required(&self) -> usize {
        let racks: BTreeSet<_> = self.copy_targets().map(|server| &self.rig.nodes[server].rack).collect();
        racks.len().clamp(1, 2)
    }

    /// Whether a server's replicas count in the final check. One that is still out of reach has none that count, unless
    /// the cluster couldn't yet have replaced them: its grace period is still running, or there aren't three servers
    /// that could take a copy. A hung disk has no grace period.
    pub fn final_state(&self, server: NodeId) -> ServerState {
        let faults = self.faults_of(server);
        let default_delay_s = coordinator::Settings::default().repair_delay.as_secs_f64();
        let delay_s = self.scenario.cluster.repair_delay_s.unwrap_or(default_delay_s);
        let gone_since = faults.iter().filter(|it| stops_serving(it)).map(|it| it.at_s).reduce(f64::min);
        let has = |kind| faults.iter().any(|fault: &Fault| fault.kind == kind);
        let is_overdue = match gone_since {
            Some(since_s) => since_s + delay_s < self.scenario.end_s(),
            None => has(FaultKind::HangDisk),
        };
        if is_overdue && self.copy_targets().nth(2).is_some() { ServerState::Gone } else { ServerState::Here }
    }

    /// Forgets each server that is gone for good, if an alarm prints the command for that.
    pub async fn forget_as_the_alarms_say(&self, client: &client::Client) {
        let Ok(status) = client.call(&Status).await else { return };
        for server in self.rig.servers.clone() {
            let addr = self.rig.nodes[server].addr.clone().expect("a server has an address");
            let command = format!("`tallyfs server forget {addr}`");
            if status.alarms.iter().any(|alarm| alarm.contains(&command))
                && self.faults_of(server).iter().any(|fault| fault.forever && stops_serving(fault))
            {
                // The alarm outlasts a failure, so the next look tries again.
                _ = client.change(&Forget { addr, disk: None }).await;
            }
        }
    }

    /// Ends the client processes that are paused or cut off for good. Nothing can be acknowledged to them, so they
    /// don't count as surviving.
    pub fn kill_stranded_clients(&self) {
        self.rig.kill(&Vec::from_iter(self.rig.workers.clone().filter(|&worker| self.is_stranded(worker))));
    }
}
