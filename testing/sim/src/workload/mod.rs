//! What the clients do during the safety phase. All of it goes into the history.

mod consumers;
mod cursors;
mod kafka_admin;
mod kafka_consumers;
mod kafka_endings;
mod kafka_producers;
mod namespace;
mod numbered_readers;
mod numbers;
pub(crate) mod readers;
mod scripted_reader;
mod snapshots;
mod stale_reader;
pub(crate) mod windows;
mod writers;

use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;

pub use self::scripted_reader::ScriptedReader;
use crate::node::Node;
use crate::{Cluster, QueueFile};

pub(crate) fn start(cluster: &Rc<Cluster>) {
    for node in &cluster.clients {
        let weak = Rc::downgrade(cluster);
        node.install(Box::new(move |node| {
            let cluster = weak.upgrade().expect("the cluster outlasts its processes");
            async move {
                start_actors(&cluster, &node);
                std::future::pending().await
            }
            .boxed_local()
        }));
    }
    cluster.operator.spawn(stale_reader::run(cluster.clone()));
    if cluster.random().one_in(3) {
        act(cluster, &cluster.operator, "taker of snapshots", snapshots::run(cluster.clone()));
    }
    if cluster.settings.has_kafka_groups {
        act(cluster, &cluster.operator, "writer", kafka_admin::grow_topic(cluster.clone()));
        act(cluster, &cluster.operator, "writer", kafka_admin::delete_records(cluster.clone()));
        act(cluster, &cluster.operator, "ender of topics", kafka_endings::run(cluster.clone()));
        // These outlive every gateway.
        for _ in 0..2 {
            act(cluster, &cluster.operator, "Kafka consumer", kafka_consumers::run(cluster.clone()));
        }
    }
}

/// Starts the workload again after a liveness phase, on fresh client processes, or else for the first time.
pub(crate) fn resume(cluster: &Rc<Cluster>) {
    cluster.is_liveness_phase.set(false);
    cluster.history.borrow_mut().closers.clear();
    cluster.clients.iter().for_each(|node| node.machine.crash());
    start(cluster);
}

fn start_actors(cluster: &Rc<Cluster>, node: &Node) {
    let shared = cluster.client();
    let client = || if cluster.random().one_in(4) { cluster.client() } else { shared.clone() };
    for _ in 0..cluster.settings.writers_per_client {
        act(cluster, &node.machine, "writer", writers::run(cluster.clone(), client()));
    }
    if cluster.settings.has_kafka_groups {
        act(cluster, &node.machine, "Kafka consumer", kafka_consumers::run(cluster.clone()));
    }
    if cluster.settings.has_kafka {
        cluster.serve_kafka(&node.machine);
        for _ in 0..cluster.settings.writers_per_client {
            act(cluster, &node.machine, "writer", kafka_producers::run(cluster.clone()));
        }
    }
    for _ in 0..cluster.settings.readers_per_client {
        act(cluster, &node.machine, "reader", readers::run(cluster.clone(), client()));
    }
    if cluster.random().one_in(3) {
        act(cluster, &node.machine, "waiter for numbers", numbers::run(cluster.clone(), client()));
    }
    for _ in 0..cluster.settings.consumers_per_client {
        act(cluster, &node.machine, "consumer", consumers::run(cluster.clone(), client()));
    }
    if cluster.random().one_in(2) {
        act(cluster, &node.machine, "namespace user", namespace::run(cluster.clone(), client()));
    }
}

/// Runs an actor, which counts as busy until it ends or its process dies.
fn act(
    cluster: &Rc<Cluster>,
    machine: &sim_runtime::Machine,
    name: &'static str,
    work: impl Future<Output = ()> + 'static,
) {
    cluster.history.borrow_mut().busy.push(name);
    let (job, cluster) = (machine.spawn(work), cluster.clone());
    cluster.world.clone().spawn(async move {
        job.await;
        let busy = &mut cluster.history.borrow_mut().busy;
        busy.swap_remove(busy.iter().position(|busy| *busy == name).expect("it was busy"));
    });
}

impl Cluster {
    pub(crate) fn any_file(&self) -> QueueFile {
        self.random().pick(&self.files.borrow()).clone()
    }

    /// Sleeps for a time in `shortest_ms..=longest_ms`, short ones being likelier.
    pub(crate) async fn sleep_between_ms(&self, shortest_ms: u64, longest_ms: u64) {
        runtime::sleep(
            self.random().time(Duration::from_millis(shortest_ms)..=Duration::from_millis(longest_ms)),
        )
        .await;
    }
}
