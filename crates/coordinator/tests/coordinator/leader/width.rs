//! Wide files under faults: each lease's troubles stay its own, and a lower maximum takes effect whoever leads.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use protocol::messages::admin::FailOver;
use protocol::messages::layout::AwaitLease;
use protocol::messages::quotas::{Resource, SetQuota};
use protocol::messages::width::{SetWidth, WidthLimits};
use protocol::{Lease, LeaseId, Version};
use sim_runtime::Machine;
use tallyfs_coordinator::catalog::Stage;

use crate::leader::cluster::{Cluster, FILE, scripted};

impl Cluster {
    async fn set_width(&self, min: u32, max: u32) {
        let request = SetWidth { path: FILE.parse().unwrap(), limits: Some(WidthLimits { min, max }) };
        self.with_client(async move |client| while client.change(&request).await.is_err() {}).await;
    }

    /// Splits the file, and returns its leases.
    async fn widen(&self, width: u32) -> Vec<Lease> {
        let (past, _) = self.lease().await;
        self.set_width(width, 64).await;
        let leases = self.offers(past.id).await;
        assert_eq!(leases.len(), width as usize);
        leases
    }

    async fn offers(&self, LeaseId { file, version: past }: LeaseId) -> Vec<Lease> {
        let offers =
            self.with_client(async move |client| client.call(&AwaitLease { file, past }).await.unwrap());
        offers.await.into_iter().map(|offer| offer.lease).collect()
    }

    /// Keeps writers appending, each to its own pick of the leases.
    fn start_writers(&self, count: usize) {
        let client = self.client.clone();
        let write = async move || {
            let appender = client.appender(FILE).await.unwrap();
            loop {
                appender.append(vec![0; 100]).await.unwrap().await.unwrap();
                runtime::sleep(Duration::from_millis(50)).await;
            }
        };
        self.client_machine.spawn(async move { drop(join_all((0..count).map(|_| write())).await) });
    }

    fn machines_of(&self, lease: &Lease) -> [Machine; 3] {
        lease.replicas.each_ref().map(|replica| self.world.machine(replica.addr.trim_end_matches(":1")))
    }
}

#[test]
fn a_lease_fails_over_and_its_writers_move_on_while_another_s_seal_is_stuck() {
    scripted(12, |cluster: Rc<Cluster>| async move {
        let [stuck, other] = &cluster.widen(2).await[..] else { panic!() };
        cluster.machines_of(stuck).iter().for_each(Machine::crash);
        for lease in [stuck.id, other.id] {
            cluster.with_client(async move |client| client.call(&FailOver { lease }).await.unwrap()).await;
        }
        let successors = cluster.offers(other.id).await;
        assert_eq!(successors.len(), 1);
        assert_eq!(cluster.offers(LeaseId { version: Version(0), ..other.id }).await, successors);
        let stage = cluster.leader().await.1.lease(stuck.id).unwrap().stage;
        assert!(matches!(stage, Stage::Ending { .. }), "the writers waited until it was {stage:?}");
    });
}

#[test]
fn a_lower_maximum_takes_effect_under_the_next_leader_and_only_then_is_it_confirmed() {
    scripted(9, |cluster| async move {
        let leases = cluster.widen(3).await;
        let file = leases[0].id.file;
        cluster.start_writers(12);
        runtime::sleep(Duration::from_secs(2)).await;
        let [slow_primary, ..] = cluster.machines_of(&leases[0]);
        slow_primary.pause();
        let lowering = async {
            cluster.set_width(1, 1).await;
            let catalog = cluster.leader().await.1;
            assert!(catalog.current_leases(file).all(|grant| catalog.concurrent_lease(grant).is_none()));
        };
        let crashing = async {
            cluster.until_catalog(|catalog| catalog.width_limits(file).max == 1).await;
            cluster.leader().await.0.crash();
        };
        tokio::join!(biased; lowering, crashing);
    });
}

#[test]
fn a_merge_partner_that_is_cut_off_from_the_coordinators_causes_no_churn() {
    scripted(9, |cluster| async move {
        let leases = cluster.widen(2).await;
        let file = leases[0].id.file;
        cluster.start_writers(12);
        runtime::sleep(Duration::from_secs(2)).await;
        let [primary, ..] = cluster.machines_of(&leases[0]);
        cluster.world.network().partition(&[primary], &cluster.members);
        let before = cluster.status().await.lease_move_count;
        cluster.set_width(1, 1).await;
        assert!(!cluster.leader().await.1.is_too_wide(file));
        // The two partners, and the lease that each one's writers were granted meanwhile.
        assert!(cluster.status().await.lease_move_count - before <= 4);
    });
}

#[test]
fn a_file_that_its_quota_keeps_narrow_is_not_handed_over_again_and_again() {
    scripted(9, |cluster| async move {
        let quota = |most| SetQuota { resource: Resource::Leases, cluster: Some(most), per_token: None };
        cluster.with_client(async move |client| client.change(&quota(2)).await.unwrap()).await;
        cluster.set_width(4, 64).await;
        cluster.start_writers(12);
        runtime::sleep(Duration::from_secs(5)).await;
        let before = cluster.status().await.lease_move_count;
        runtime::sleep(Duration::from_secs(20)).await;
        assert_eq!(cluster.status().await.lease_move_count, before);

        cluster.with_client(async move |client| client.change(&quota(4)).await.unwrap()).await;
        cluster.until_catalog(|catalog| catalog.leases().count() == 4).await;
    });
}
