//! Nodes fail while 500 writers are appending to one file flat out.
//!
//! Every append must be acknowledged all the same, and the file is checked both while the nodes are away and once
//! they are back with whatever they had.

use std::time::Duration;

use protocol::Version;
use protocol::messages::admin::Status;
use protocol::messages::layout::{AwaitLease, LeaseOffer};

use crate::harness::{Cluster, TIMEOUT};
use crate::trial::{MB, Trial, acknowledged};

/// Which nodes a fault hits, as things stand when it comes.
#[derive(Clone, Copy)]
enum Victims {
    /// Of the file's lease. The primary's is 0.
    Replicas(&'static [usize]),
    Leader,
    Everyone,
}

impl Victims {
    async fn find(self, cluster: &Cluster) -> Vec<usize> {
        let client = cluster.client();
        let addrs = match self {
            Self::Replicas(replicas) => {
                let file = client.open("/trial/0", false).await.unwrap().file;
                let lease = loop {
                    if let Some(LeaseOffer { lease, .. }) =
                        client.call(&AwaitLease { file, past: Version(0) }).await.unwrap().pop()
                    {
                        break lease;
                    }
                };
                replicas.iter().map(|&replica| lease.replicas[replica].addr.clone()).collect()
            }
            Self::Leader => vec![client.call(&Status).await.unwrap().leader],
            Self::Everyone => return (0..cluster.plan().nodes.len()).collect(),
        };
        addrs.iter().map(|addr| cluster.index_of(addr).unwrap()).collect()
    }
}

impl Trial {
    /// Strikes in the middle of a rush, which goes on until more has been acknowledged than was in flight.
    async fn strike(&mut self, victims: Victims, blow: impl FnOnce(&mut Cluster, &[usize])) -> Vec<usize> {
        let mut struck = Vec::new();
        self.rush(1, async |cluster, window| {
            acknowledged(window, 10 * MB).await;
            struck = victims.find(cluster).await;
            blow(cluster, &struck);
            acknowledged(window, 40 * MB).await;
        })
        .await;
        struck
    }

    async fn bring_back(&mut self, nodes: &[usize]) {
        restart(&mut self.cluster, nodes);
        self.cluster.await_ready(TIMEOUT).unwrap();
        self.rush(1, async |_, window| acknowledged(window, MB).await).await;
        self.verify().await;
    }
}

fn restart(cluster: &mut Cluster, nodes: &[usize]) {
    nodes.iter().for_each(|&node| cluster.restart(node).unwrap());
}

async fn killed(mut trial: Trial, victims: Victims) {
    let dead = trial.strike(victims, |cluster, nodes| cluster.kill_together(nodes)).await;
    trial.verify().await;
    trial.bring_back(&dead).await;
}

async fn wiped(mut trial: Trial, victims: Victims) {
    let dead = trial.strike(victims, |cluster, nodes| cluster.kill_together(nodes)).await;
    dead.iter().for_each(|&node| std::fs::remove_dir_all(&trial.cluster.plan().nodes[node].dir).unwrap());
    trial.verify().await;
    trial.bring_back(&dead).await;
}

/// The node wakes on time whatever the writers are doing, to connections full of records.
async fn paused(mut trial: Trial, victims: Victims, time: Duration) {
    let mut wakes = runtime::now();
    let pause = |cluster: &mut Cluster, nodes: &[usize]| {
        let pid = cluster.pid(nodes[0]).unwrap();
        cluster.pause(nodes[0]);
        wakes = runtime::now() + time;
        runtime::spawn(async move {
            runtime::sleep(time).await;
            local::process::signal(pid, local::process::Signal::CONT).unwrap();
        });
    };
    trial.strike(victims, pause).await;
    trial.trickle_until(wakes + Duration::from_millis(500)).await;
    trial.rush(1, async |_, window| acknowledged(window, MB).await).await;
    trial.verify().await;
}

async fn all_killed_and_restarted(mut trial: Trial) {
    let blow = |cluster: &mut Cluster, nodes: &[usize]| {
        cluster.kill_together(nodes);
        restart(cluster, nodes);
    };
    trial.strike(Victims::Everyone, blow).await;
    trial.verify().await;
}

fn longer_than_a_lease() -> Duration {
    coordinator::Settings::default().lease_duration + Duration::from_secs(3)
}

/// Large chunks matter too: a small one closes before a paused primary can wake with room to write.
macro_rules! at_both_chunk_sizes {
    ($($name:ident: $scenario:ident($($argument:expr),*);)*) => {$(
        mod $name {
            use super::*;

            #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
            async fn with_4_mib_chunks() {
                $scenario(Trial::new(4, 500, 1).await, $($argument),*).await;
            }

            #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
            async fn with_64_mib_chunks() {
                $scenario(Trial::new(64, 500, 1).await, $($argument),*).await;
            }
        }
    )*};
}

at_both_chunk_sizes! {
    nothing_is_lost_when_the_primary_is_killed: killed(Victims::Replicas(&[0]));
    nothing_is_lost_when_a_secondary_is_killed: killed(Victims::Replicas(&[1]));
    nothing_is_lost_when_the_primary_pauses_for_two_seconds: paused(Victims::Replicas(&[0]), Duration::from_secs(2));
    nothing_is_lost_when_the_primary_pauses_past_its_lease: paused(Victims::Replicas(&[0]), longer_than_a_lease());
    nothing_is_lost_when_the_primary_and_first_secondary_are_wiped: wiped(Victims::Replicas(&[0, 1]));
    nothing_is_lost_when_the_primary_and_second_secondary_are_wiped: wiped(Victims::Replicas(&[0, 2]));
    nothing_is_lost_when_both_secondaries_are_wiped: wiped(Victims::Replicas(&[1, 2]));
    nothing_is_lost_when_the_leader_is_killed: killed(Victims::Leader);
    nothing_is_lost_when_the_leader_pauses: paused(Victims::Leader, Duration::from_secs(4));
    nothing_is_lost_when_everything_is_killed_at_once: all_killed_and_restarted();
}
