//! An operator whose trims, modes and forgets first arrive when the workload's files and servers have moved on (S22).

use std::rc::Rc;
use std::time::{Duration, SystemTime};

use client::{Change, Client};
use coordinator::catalog::{Catalog, DiskState};
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use protocol::Request;
use protocol::messages::heartbeat::{DiskHealth, Heartbeat};
use protocol::messages::housekeeping::{Forget, Keep, ListServers, Mode, Retention, SetMode, Trim};

use crate::promises::one_history::on_answer;
use crate::{Cluster, Node};

/// Sends a request that has been held back, and judges what it did.
type Delivery = LocalBoxFuture<'static, ()>;

pub(super) async fn run(cluster: Rc<Cluster>) {
    let (client, random, mut held) = (cluster.operator_client(), cluster.random(), Vec::new());
    loop {
        cluster.sleep_between_ms(100, 1000).await;
        let (client, server) = (client.clone(), random.pick(&cluster.servers).clone());
        held.extend(match random.below(3) {
            0 => hold_trim(&cluster, client).await,
            1 => hold_mode(client, &server).await,
            _ => hold_forget(&cluster, client, &server).await,
        });
        while !held.is_empty() && random.one_in(3) {
            held.swap_remove(random.below(held.len())).await;
        }
    }
}

/// The checkers are told only of what the preview would drop, so they fail if the trim takes a later record too.
async fn hold_trim(cluster: &Cluster, client: Client) -> Option<Delivery> {
    // The first file is always left whole.
    let file = cluster.files()[1..].last()?.clone();
    let keep = Keep::Within(Retention::new(None, Some(cluster.random().spread(0..=1 << 20) as u64)));
    let late = Trim { path: file.path.parse().ok()?, file: file.id, keep }.prepare(&client).await.ok()?;
    cluster.release(&file, late.start);
    let delivery = async move {
        if client.call(&late).await.is_ok() {
            runtime::cover("a late trim arrives");
        }
    };
    Some(delivery.boxed_local())
}

/// No other operator asks for so long a maintenance, so no server may ever be found in it.
async fn hold_mode(client: Client, server: &Node) -> Option<Delivery> {
    let overtaken = Mode::Maintenance { until: SystemTime::UNIX_EPOCH + Duration::from_secs(1 << 34) };
    let set = |mode| SetMode { addr: server.addr.clone(), mode };
    let late = set(overtaken).prepare(&client).await.ok()?;
    client.change(&set(Mode::InService)).await.ok()?;
    let delivery = async move {
        _ = client.call(&late).await;
        let Ok(servers) = client.call(&ListServers).await else { return };
        runtime::cover("a late mode arrives");
        on_answer("a search for a late mode", servers.into_iter().find(|it| it.mode == overtaken), None);
    };
    Some(delivery.boxed_local())
}

/// The request is kept only if the server is heard from, with a working disk, after its caller has looked.
async fn hold_forget(cluster: &Rc<Cluster>, client: Client, server: &Node) -> Option<Delivery> {
    let late = Forget { addr: server.addr.clone(), disk: None }.prepare(&client).await.ok()?;
    let config = &cluster.settings.coordinator;
    runtime::sleep(2 * config.repair.tick_interval).await;
    let since = cluster.world.now();
    let until_heard = async {
        loop {
            let exchange = cluster.next_exchange(Heartbeat::METHOD).await;
            let Some((heartbeat, _)) = exchange.granted::<Heartbeat>() else { continue };
            let working = heartbeat.disks.iter().filter(|it| it.health != DiskHealth::Failed);
            let working = Vec::from_iter(working.map(|it| it.disk));
            if !working.is_empty() && *exchange.caller == *server.machine.name() && exchange.asked_at > since
            {
                return working;
            }
        }
    };
    let working = runtime::timeout(config.heartbeat_timeout, until_heard).await.ok()?;
    let (cluster, addr) = (cluster.clone(), server.addr.clone());
    let delivery = async move {
        let answer = client.call(&late).await.ok();
        // A server that ran on copies of another's disks may since have lost them, and its own have been absent all along.
        let have_all_left = |catalog: &Catalog| {
            working.iter().all(|id| {
                let disk = catalog.disk_number(*id).map(|number| catalog.disk(number));
                disk.is_some_and(|it| {
                    it.state != DiskState::Destroyed && catalog.find_server(&addr) != Ok(it.server)
                })
            })
        };
        let newest = cluster.catalogs.all().into_iter().map(|(_, it)| it).max_by_key(|it| it.info().index);
        on_answer("a late forget", answer.filter(|()| !newest.as_ref().is_some_and(have_all_left)), None);
        runtime::cover("a late forget arrives");
    };
    Some(delivery.boxed_local())
}
