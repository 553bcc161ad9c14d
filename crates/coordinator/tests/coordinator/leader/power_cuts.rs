//! Servers that lose power close no connection, so the leader's calls to them just go quiet. The times are simulated.

use protocol::Lease;
use protocol::messages::admin::FailOver;
use sim_runtime::Machine;

use crate::leader::SECOND;
use crate::leader::cluster::{Cluster, scripted, scripted_trusting_restarts};

impl Cluster {
    /// A lease on servers that the leader has fenced before, and so has connections to.
    async fn lease_after_a_failover(&self) -> (Lease, [Machine; 3]) {
        let lease = self.lease().await.0.id;
        self.with_client(|client| async move { client.call(&FailOver { lease }).await.unwrap() }).await;
        self.append(1).await;
        runtime::sleep(SECOND).await;
        self.lease().await
    }

    async fn until_it_is_fenced(&self, lease: &Lease) {
        self.until_catalog(|it| it.lease(lease.id).is_some_and(|grant| !grant.stage.is_open())).await;
        runtime::sleep(SECOND / 2).await;
    }

    /// The lease has over 6 s left to run.
    async fn assert_appends_resume_at_once(&self) {
        let stall = self.time_an_append().await;
        assert!(stall < 3 * SECOND, "{stall:?} after the servers were back");
        self.assert_nothing_is_lost().await;
    }
}

/// Their kernels had acknowledged the fences, so TCP sends nothing more, and never learns of the reboot.
#[test]
fn fences_that_were_lost_in_a_power_cut_are_sent_again_when_the_servers_are_back() {
    scripted_trusting_restarts(3, |cluster| async move {
        reboot_while_fenced(&cluster).await;
        cluster.assert_appends_resume_at_once().await;
    });
    scripted(3, |cluster| async move {
        reboot_while_fenced(&cluster).await;
        // On the defaults, the lease must also run out.
        runtime::sleep(5 * SECOND).await;
        cluster.assert_appends_resume_at_once().await;
    });
}

async fn reboot_while_fenced(cluster: &Cluster) {
    let (lease, replicas) = cluster.lease_after_a_failover().await;
    replicas.iter().for_each(Machine::pause);
    cluster.until_it_is_fenced(&lease).await;
    replicas.iter().for_each(Machine::cut_power);
    replicas.iter().for_each(|replica| cluster.restart(replica));
}

#[test]
fn fences_do_not_wait_out_the_back_off_of_tcp_when_the_servers_are_back() {
    scripted(3, |cluster| async move {
        let ((lease, replicas), (leader, _)) =
            (cluster.lease_after_a_failover().await, cluster.leader().await);
        let network = cluster.world.network();
        network.partition(&replicas, std::slice::from_ref(&leader));
        replicas.iter().for_each(Machine::pause);
        cluster.until_it_is_fenced(&lease).await;
        for replica in &replicas {
            network.heal_link(replica, &leader);
            network.heal_link_with_back_off(&leader, replica, 30 * SECOND);
            replica.resume();
        }
        cluster.until_catalog(|it| it.lease(lease.id).is_none()).await;
        let sealed_after = cluster.status().await.failovers[0].sealed_after.unwrap();
        assert!(sealed_after < 5 * SECOND, "{sealed_after:?}");
    });
}
