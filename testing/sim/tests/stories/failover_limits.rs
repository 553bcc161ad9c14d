//! How many leases a client can end by saying that it can't reach their primaries, and what is relayed instead.

use std::time::Duration;

use client::{Client, Error, ReadOptions};
use protocol::messages::admin::{FailOver, Status};
use protocol::messages::layout::{AwaitLease, CannotReach, LeaseOffer};
use protocol::messages::relay::{Hop, Relayed};
use protocol::{FileId, Lease, Principal, Rights, Role, Version};
use tallyfs_sim::{Settings, Story};

const SECOND: Duration = Duration::from_secs(1);

fn usual() -> Story {
    Story::on(Settings { secured: true, ..Settings::plain(1 << 20) }).after(3 * SECOND)
}

/// For 30 s, keeps giving the files leases as `owner`, and reporting each primary as unreachable as `reporter`. Gives
/// the number of leases that have moved. The primaries are healthy, so all must have been handed over.
async fn report_unreachable(owner: &Client, reporter: &Client, file_count: usize) -> u64 {
    let mut files = Vec::<FileId>::new();
    for nth in 0..file_count {
        files.push(owner.open(&format!("/logs/{nth}"), true).await.unwrap().file);
    }
    let began = runtime::now();
    while began.elapsed() < 30 * SECOND {
        for &file in &files {
            if let Some(LeaseOffer { lease, .. }) =
                owner.call(&AwaitLease { file, past: Version(0) }).await.unwrap().pop()
            {
                let _ = reporter.call(&CannotReach { lease: lease.id, commit: None }).await;
            }
        }
        runtime::sleep(SECOND / 2).await;
    }
    let status = owner.call(&Status).await.unwrap();
    assert_eq!(status.failover_count, 0);
    status.lease_move_count
}

#[test]
fn a_read_token_ends_no_lease() {
    usual().run(async |cluster| {
        let reader = cluster.client_of(cluster.create_token(Rights::READ, "/logs").await);
        assert_eq!(report_unreachable(&cluster.operator_client(), &reader, 3).await, 0);
    });
}

#[test]
fn an_append_token_ends_only_so_many_leases_however_many_files_it_has() {
    usual().run(async |cluster| {
        let writer = cluster.client_of(cluster.create_token(Rights::APPEND, "/logs").await);
        let moves = report_unreachable(&cluster.operator_client(), &writer, 60).await;
        assert!((100..=165).contains(&moves), "{moves}");

        // It has used up nobody else's allowance.
        let other = cluster.client_of(cluster.create_token(Rights::APPEND, "/logs").await);
        assert!(report_unreachable(&cluster.operator_client(), &other, 30).await >= moves + 90);
    });
}

#[test]
fn a_reader_that_can_reach_neither_the_primary_nor_the_leader_follows_the_file_and_disturbs_nothing() {
    usual().run(async |cluster| {
        let token = cluster.create_token(Rights::READ, "/logs").await;
        let owner = cluster.operator_client();
        let appender = owner.appender("/logs/web").await.unwrap();
        appender.append("first").await.unwrap().await.unwrap();
        let lease = cluster.lease(owner.open("/logs/web", false).await.unwrap().file).unwrap();
        let (here, leader) = (cluster.world.machine("reader"), cluster.leader().clone());
        let out_of_reach = [cluster.replicas(&lease)[0].machine.clone(), leader.machine.clone()];
        cluster.world.network().partition(std::slice::from_ref(&here), &out_of_reach);

        let there = cluster.clone();
        let following = here.run(async move {
            let options = ReadOptions { follow: true, ..ReadOptions::default() };
            let mut reader = there.client_of(token).reader("/logs/web", options).await.unwrap();
            while reader.next().await.unwrap().unwrap().data != "last" {}
        });
        let appending = async {
            runtime::sleep(15 * SECOND).await;
            appender.append("last").await.unwrap().await.unwrap();
        };
        runtime::timeout(20 * SECOND, futures::future::join(following, appending)).await.unwrap();
        assert_eq!(owner.call(&Status).await.unwrap().lease_move_count, 0);
        assert_eq!(cluster.leader().addr, leader.addr);
    });
}

#[test]
fn a_token_gains_no_rights_by_being_relayed_or_by_posing_as_a_follower() {
    usual().run(async |cluster| {
        let client = cluster.client_of(cluster.create_token(Rights::READ, "/logs").await);
        let as_follower = Hop::ToLeader { principal: Principal::Role(Role::Operator), retired: None.into() };
        for hop in [Hop::ToFollower { leader: cluster.leader().addr.clone() }, as_follower] {
            let outcome = client.call(&Relayed::new(hop, Status)).await;
            assert!(matches!(outcome, Err(Error::Forbidden(_))), "{outcome:?}");
        }
    });
}

#[test]
fn an_address_in_an_open_cluster_ends_only_so_many_leases_and_an_operator_any_number() {
    Story::on(Settings::plain(1 << 20)).after(3 * SECOND).run(async |cluster| {
        let report_from = async |machine, file_count| {
            let there = cluster.clone();
            let reporting = async move {
                report_unreachable(&there.operator_client(), &there.client(), file_count).await
            };
            cluster.world.machine(machine).run(reporting).await
        };
        let moves = report_from("complainer", 60).await;
        assert!((100..=165).contains(&moves), "{moves}");
        assert!(report_from("other", 30).await >= moves + 90);

        let operator = cluster.operator_client();
        let file = operator.open("/moved", true).await.unwrap().file;
        for _ in 0..200 {
            fail_over(&operator, file).await;
        }
        assert_eq!(operator.call(&Status).await.unwrap().failover_count, 200);
    });
}

/// Ends the file's lease, and gives the next.
async fn fail_over(operator: &Client, file: FileId) -> Lease {
    let lease_after = async |past| loop {
        let mut offers = operator.call(&AwaitLease { file, past }).await.unwrap();
        if let Some(LeaseOffer { lease, .. }) = offers.pop() {
            break lease;
        }
    };
    let lease = lease_after(Version(0)).await.id;
    operator.call(&FailOver { lease }).await.unwrap();
    lease_after(lease.version).await
}

#[test]
fn a_lease_that_returns_to_a_server_after_a_partition_does_not_wait_for_tcps_back_off() {
    Story::on(Settings::plain(1 << 20)).after(3 * SECOND).run(async |cluster| {
        let (operator, network) = (cluster.operator_client(), cluster.world.network());
        let appender = operator.appender("/queue").await.unwrap();
        let append = async || appender.append("record").await.unwrap().await.unwrap();
        append().await;
        let file = operator.open("/queue", false).await.unwrap().file;
        let lease = cluster.lease(file).unwrap();
        let server = cluster.replicas(&lease)[0].machine.clone();

        // The successor is ready before the appender misses its answer.
        network.cut(&cluster.operator, &server);
        while fail_over(&operator, file).await.primary().addr == lease.primary().addr {}
        append().await;
        runtime::sleep(SECOND).await;
        network.heal_link_with_back_off(&cluster.operator, &server, 60 * SECOND);

        while fail_over(&operator, file).await.primary().addr != lease.primary().addr {}
        assert!(runtime::timeout(SECOND / 2, append()).await.is_ok());
    });
}
