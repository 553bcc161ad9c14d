//! Logs that fail to sync, or that rot on a member which has no other voter.

use protocol::messages::members::Role;
use tallyfs_consensus::StartError;

use super::wipe;
use crate::cluster::Cluster;

#[test]
fn a_failed_sync_stops_the_member() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        let failing = cluster.leader().await;
        failing.machine.disk().fail_syncs(1);
        cluster.commit(5).await;
        cluster.until("it to stop", async || failing.failure.borrow().is_some()).await;
        assert!(matches!(*failing.failure.borrow(), Some(StartError::Stopped { .. })));
        failing.machine.crash();
        cluster.start(&failing);
        cluster.converge().await;
    });
}

#[test]
fn a_lone_member_keeps_its_last_command_through_rot_in_any_byte_of_its_log() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 1).await;
        cluster.commit(2).await;
        let (machine, segment) = (&cluster.nodes[0].machine, "/data/log-000000000001");
        let confirmed = cluster.nodes[0].state();
        machine.cut_power();
        let (image, files) = (machine.disk().image(), machine.disk().files());
        let (_, length) = files.iter().find(|(path, _)| path.ends_with(segment)).unwrap();
        for position in 0..*length {
            machine.disk().restore(&image);
            assert!(machine.disk().rot(segment, position));
            cluster.start_all();
            assert!(cluster.leader().await.state() == confirmed, "rot at byte {position} of {length}");
            machine.cut_power();
        }
    });
}

#[test]
fn a_lone_member_keeps_its_last_command_though_any_4_kib_of_its_log_turn_to_zeros() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 1).await;
        cluster.commit(10).await;
        let (machine, segment) = (&cluster.nodes[0].machine, "/data/log-000000000001");
        let confirmed = cluster.nodes[0].state();
        machine.cut_power();
        let (image, length) = (machine.disk().image(), machine.disk().read(segment).unwrap().len());
        for start in (0..length).step_by(4096).rev() {
            machine.disk().restore(&image);
            (start..start + 4096).step_by(512).for_each(|at| _ = machine.disk().zero_sector(segment, at));
            cluster.start_all();
            assert!(cluster.leader().await.state() == confirmed, "zeros at byte {start} of {length}");
            machine.cut_power();
        }
    });
}

#[test]
fn a_lone_voter_keeps_its_last_command_through_rot_though_it_has_a_learner() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 2).await;
        let [voter, destroyed] = cluster.roles().await;
        wipe(&destroyed);
        cluster.forget(&destroyed, false).await.unwrap();
        cluster
            .until("a demotion", async || cluster.member(&destroyed).await.unwrap().role == Role::Learner)
            .await;
        cluster.commit(2).await;
        voter.machine.cut_power();
        let (segment, files) = ("/data/log-000000000001", voter.machine.disk().files());
        let (_, length) = files.iter().find(|(path, _)| path.ends_with(segment)).unwrap();
        assert!(voter.machine.disk().rot(segment, length - 1));
        cluster.start_all();
        cluster.converge().await;
    });
}
