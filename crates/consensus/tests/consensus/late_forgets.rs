//! A `member forget` that first arrives long after its caller has given up on it (S22).

use protocol::messages::members::Role;

use crate::cluster::{Cluster, seconds};

#[test]
fn a_late_forget_does_not_give_up_what_the_member_has_committed_since() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        let [leader, absent, behind] = cluster.roles().await;
        let image = leader.machine.disk().image();
        absent.machine.cut_power();
        let late = cluster.prepare_to_forget(&absent, false).await.unwrap();

        cluster.start(&absent);
        cluster.converge().await;
        behind.machine.cut_power();
        cluster.commit(1).await;
        // Only the absent member has that command, once the leader is on an old image.
        [&leader, &absent].into_iter().for_each(|node| node.machine.cut_power());
        leader.machine.disk().restore(&image);
        [&leader, &behind].into_iter().for_each(|node| cluster.start(node));
        runtime::sleep(seconds(1)).await;

        let outcome = cluster.call(&late).await;
        cluster.stays_leaderless().await;
        assert!(outcome.is_err());
        cluster.start(&absent);
        cluster.converge().await;
    });
}

#[test]
fn a_late_acceptance_of_loss_spares_members_that_have_been_back() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        let [survivor, wiped, absent] = cluster.roles().await;
        [&wiped, &absent].into_iter().for_each(|node| node.machine.cut_power());
        runtime::sleep(seconds(5)).await;
        let late = cluster.prepare_to_forget(&absent, true).await.unwrap();

        cluster.start_all();
        cluster.converge().await;
        cluster.isolate(&survivor);
        world.network().reset_connections(&survivor.machine, 1);
        runtime::sleep(seconds(5)).await;
        cluster.commit(1).await;
        [&wiped, &absent].into_iter().for_each(|node| node.machine.cut_power());
        wiped.machine.disk().wipe();
        world.network().reset_connections(&survivor.machine, 1);
        world.network().heal();
        cluster.start(&wiped);
        runtime::sleep(seconds(5)).await;

        let outcome = cluster.call(&late).await;
        cluster.stays_leaderless().await;
        assert!(outcome.is_err());
    });
}

#[test]
fn a_busy_leader_forgets_a_member_only_if_it_has_not_been_back() {
    for is_back in [false, true] {
        sim_runtime::run(1, move |world| async move {
            let cluster = Cluster::new(&world, 3).await;
            let [_, _, absent] = cluster.roles().await;
            absent.machine.cut_power();
            let late = cluster.prepare_to_forget(&absent, false).await.unwrap();
            if is_back {
                cluster.start(&absent);
                cluster.converge().await;
                runtime::sleep(seconds(1)).await;
                absent.machine.cut_power();
            }
            cluster.commit(5).await;
            assert_eq!(cluster.call(&late).await.is_err(), is_back);
            runtime::sleep(seconds(5)).await;
            assert_eq!(cluster.member(&absent).await.unwrap().role == Role::Voter, is_back);
        });
    }
}

#[test]
fn a_resent_forget_succeeds_and_spares_the_members_successor() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        let [destroyed, second, third] = cluster.roles().await;
        cluster.nodes.iter().for_each(|node| node.machine.cut_power());
        [&second, &third].into_iter().for_each(|node| cluster.start(node));
        runtime::sleep(seconds(1)).await;
        let resent = cluster.prepare_to_forget(&destroyed, false).await.unwrap();
        cluster.call(&resent).await.unwrap();
        cluster.commit(1).await;
        cluster.call(&resent).await.unwrap();

        destroyed.machine.disk().wipe();
        cluster.start(&destroyed);
        cluster.converge().await;
        destroyed.machine.cut_power();
        cluster.call(&resent).await.unwrap();
        runtime::sleep(seconds(5)).await;
        assert_eq!(cluster.member(&destroyed).await.unwrap().role, Role::Voter);
    });
}
