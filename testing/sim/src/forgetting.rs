//! An operator who runs the `server forget` that an alarm prints, for what is really gone and for nothing else (S10).

use std::time::Duration;

use client::Client;
use protocol::DiskId;
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::Forget;

use crate::{Cluster, Node};

/// How often the operator reads the alarms.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

const WAITING_SEALS: &str = "seals that wait for";
const WAITING_CHECK: &str = "have been heard from since";

/// The `server forget` commands that the alarms of waiting seals print.
pub async fn printed_forgets(client: &Client) -> Vec<Forget> {
    forgets_of(client, &[WAITING_SEALS]).await
}

/// Those, and the ones that the alarm of the check of the history prints.
pub async fn all_printed_forgets(client: &Client) -> Vec<Forget> {
    forgets_of(client, &[WAITING_SEALS, WAITING_CHECK]).await
}

async fn forgets_of(client: &Client, kinds: &[&str]) -> Vec<Forget> {
    let alarms = client.call(&Status).await.map(|status| status.alarms).unwrap_or_default();
    let is_wanted = |alarm: &&String| kinds.iter().any(|kind| alarm.contains(kind));
    alarms.iter().filter(is_wanted).flat_map(|alarm| forgets_in(alarm)).collect()
}

pub(crate) fn forgets_in(alarm: &str) -> impl Iterator<Item = Forget> {
    let parse = |command: &str| {
        let mut words = command.split_once('`')?.0.split(" --disk ");
        let addr = words.next()?.into();
        let disk = words.next().map(|id| DiskId(u64::from_str_radix(id, 16).expect("it is a disk's id")));
        Some(Forget { addr, disk })
    };
    let listed = alarm.split_once("start the chunkservers ").and_then(|(_, rest)| rest.split_once(", or `"));
    let servers = listed.into_iter().flat_map(|(addrs, _)| addrs.split(", "));
    let commands = alarm.split("`tallyfs server forget ").skip(1).filter_map(parse);
    commands.chain(servers.map(|addr| Forget { addr: addr.into(), disk: None }))
}

impl Cluster {
    /// Lets the operator forget this server, if an alarm says to.
    pub fn take_for_dead(&self, server: &Node) {
        self.taken_for_dead.borrow_mut().insert(server.addr.clone());
    }

    /// Whether the coordinators have `third_disk_timeout`.
    pub fn trusts_restarts(&self) -> bool {
        self.settings.coordinator.third_disk_timeout.is_some()
    }

    /// How long a seal waits for its lease to run out, once its three servers are back from a power cut.
    pub fn wait_after_reboot(&self) -> Duration {
        if self.trusts_restarts() { Duration::ZERO } else { self.settings.cluster.lease_duration_max() }
    }

    /// It never returns. A cluster that trusts restarts gets no help.
    pub(crate) async fn forget_what_is_gone(&self) {
        if self.trusts_restarts() {
            return std::future::pending().await;
        }
        let client = self.operator_client();
        loop {
            runtime::sleep(LOOK_INTERVAL).await;
            for forget in all_printed_forgets(&client).await {
                if self.is_gone(&forget) && client.change(&forget).await.is_ok() {
                    runtime::cover("an operator forgets what a seal waits for");
                }
            }
        }
    }

    fn is_gone(&self, Forget { addr, disk }: &Forget) -> bool {
        self.taken_for_dead.borrow().contains(addr)
            || disk.is_some_and(|id| self.servers.iter().all(|server| server.disk_named(id).is_none()))
    }
}
