//! An operator who carries on with routine work during the safety phase.

use std::rc::Rc;
use std::time::Duration;

use client::Client;
use protocol::level::Feature;
use protocol::messages::housekeeping::{
    DrainDisk, Keep, ListServers, Mode, Rebalance, Retention, SetMode, SetRetention, Trim, Undelete,
};
use protocol::{FilePath, LogIndex, Nonce, Offset};

use super::Nemesis;
use crate::wire_state::FileWireState;
use crate::{Cluster, QueueFile};

impl Cluster {
    /// Tells the checkers that what is below this offset may be trimmed from now on.
    pub fn release(&self, file: &QueueFile, below: Offset) {
        let mut wire_state = self.wire_state.borrow_mut();
        let released_below = &mut wire_state.file(file.id).released_below;
        *released_below = below.max(*released_below);
    }

    /// Trims a file to an offset, and keeps nothing more for the sake of resends or of Kafka's log. Returns its new start.
    pub async fn force_trim(&self, file: &QueueFile, start: Offset) -> Offset {
        self.release(file, start);
        self.has_forced_a_trim.set(true);
        let (nonce, path) = (protocol::Nonce(runtime::random()), file.path.parse().expect("it is a path"));
        let is_forced = self.level().has(Feature::OrderlyTrims).into();
        let trim = protocol::messages::housekeeping::TrimTo {
            nonce,
            path,
            file: file.id,
            start,
            is_forced,
            kept_from: Default::default(),
        };
        self.operator_client().change(&trim).await.expect("the file can be trimmed")
    }

    /// Whether every trim has waited for verdicts and kept each duplicate's first copy, so that it excuses no reader.
    pub(crate) fn are_trims_orderly(&self) -> bool {
        self.settings.cluster.level.has(Feature::OrderlyTrims)
            && !self.has_forced_a_trim.get()
            && !self.may_have_lost_history.get()
    }
}

impl Nemesis {
    pub(super) async fn operate(&self) {
        let (cluster, time) = (self.cluster.clone(), self.any_duration());
        self.cluster.operator.run(routine_operation(cluster, time)).await;
    }
}

/// Removes or trims a file, rebalances, or takes a server out of service. Any of these may fail, or have an unknown
/// outcome.
async fn routine_operation(cluster: Rc<Cluster>, time: Duration) {
    let (client, random, files) = (cluster.client(), cluster.random(), cluster.files());
    // The first file is always left whole.
    match (random.below(5), files[1..].last()) {
        (0, Some(file)) => remove(&cluster, &client, file, time).await,
        (1 | 2, Some(file)) => trim(&cluster, &client, file).await,
        (3, _) => drop(client.change(&Rebalance).await),
        _ => {
            let server = random.pick(&cluster.servers);
            let addr = &server.addr;
            if server.disks.len() > 1 && random.one_in(2) {
                return drain_a_disk(&cluster, &client, addr, time).await;
            }
            let away =
                *random.pick(&[Mode::Draining, Mode::Maintenance { until: runtime::wall_time() + time }]);
            tracing::info!("{addr} is set to {away:?}");
            let _ = client.change(&SetMode { addr: addr.clone(), mode: away }).await;
            runtime::sleep(time).await;
            let _ = client.change(&SetMode { addr: addr.clone(), mode: Mode::InService }).await;
        }
    }
}

async fn remove(cluster: &Cluster, client: &Client, file: &QueueFile, time: Duration) {
    tracing::info!("removing file {}", file.id);
    cluster.release(file, FileWireState::ALL);
    wind_down(cluster, client, file, time).await;
    let undeletes_done = cluster.wire_state.borrow_mut().file(file.id).undeletes_done;
    if client.remove(&file.path, false).await.is_ok() {
        runtime::cover("a file is removed under its writers");
        if cluster.wire_state.borrow_mut().file(file.id).undeletes_begun == undeletes_done {
            cluster.wire_state.borrow_mut().file(file.id).removed_at.get_or_insert(cluster.world.now());
        }
        let _ = client.empty_trash("/", &client.list_trash("/").await.unwrap_or_default()).await;
    }
}

/// Some files live on for a while before they go: under a tight retention, or brought back from the trash.
async fn wind_down(cluster: &Cluster, client: &Client, file: &QueueFile, time: Duration) {
    let (random, path): (_, FilePath) = (cluster.random(), file.path.parse().expect("it is a path"));
    match random.below(3) {
        0 => {
            let retention = Retention::new(Some(time / 2), Some(random.spread(0..=1 << 16) as u64));
            let _ = client.change(&SetRetention { path, node: file.id, retention: Some(retention) }).await;
        }
        1 => {
            let _ = client.remove(&file.path, false).await;
            let undelete = Undelete {
                nonce: Nonce(runtime::random()),
                seen: LogIndex(u64::MAX),
                node: file.id,
                to: path.clone(),
                path,
            };
            // An earlier removal no longer stands in the way of appends, from the moment that this may take effect.
            cluster.wire_state.borrow_mut().file(file.id).removed_at = None;
            cluster.wire_state.borrow_mut().file(file.id).undeletes_begun += 1;
            if client.change(&undelete).await.is_ok() {
                cluster.wire_state.borrow_mut().file(file.id).undeletes_done += 1;
            }
        }
        _ => return,
    }
    runtime::sleep(time).await;
}

pub(crate) async fn trim(cluster: &Cluster, client: &Client, file: &QueueFile) {
    let end = cluster.wire_state.borrow_mut().file(file.id).end_before(cluster.world.now());
    let from = Offset(cluster.random().below(end.0 as usize) as u64);
    cluster.release(file, from);
    tracing::info!("trimming file {} to {from}", file.id);
    let path = file.path.parse().expect("it is a path");
    let _ = client.change(&Trim { path, file: file.id, keep: Keep::From(from) }).await;
}

async fn drain_a_disk(cluster: &Cluster, client: &Client, addr: &protocol::Addr, time: Duration) {
    let servers = client.call(&ListServers).await.unwrap_or_default();
    let Some(server) = servers.iter().find(|server| server.addr == *addr) else { return };
    let disk = cluster.random().pick(&server.disks).disk;
    tracing::info!("disk {disk} of {addr} is drained");
    let request =
        |is_draining| DrainDisk { added: protocol::level::Added, addr: addr.clone(), disk, is_draining };
    let _ = client.change(&request(true)).await;
    runtime::sleep(time).await;
    let _ = client.change(&request(false)).await;
}
