//! Who leads, and for how long. Times here are simulated, so they hold on any machine.

use futures::future::join_all;
use protocol::Refusal;
use sim_runtime::DiskLatency;
use tallyfs_consensus::{Config, InitError};

use crate::cluster::{Cluster, millis, seconds};
use crate::test_machine::{Put, TestMachine};

#[test]
fn blank_members_wait_for_init_which_happens_once() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::blank(&world, "m", 3, Config::default());
        cluster.stays_leaderless().await;
        let addrs = cluster.addrs();
        let outcomes =
            join_all([0, 1].map(|_| tallyfs_consensus::init::<TestMachine>(&addrs, Put::default(), None)))
                .await;
        let id = cluster.leader().await.consensus().unwrap().cluster().unwrap();
        assert!(outcomes.contains(&Ok(id)) && outcomes.contains(&Err(InitError::AlreadyInitialised(id))));
        assert_eq!(cluster.leader().await.state().unwrap().count, 1);
        cluster.converge().await;
    });
}

#[test]
fn a_killed_leader_is_replaced_within_a_second() {
    for seed in 0..30 {
        sim_runtime::run(seed, |world| async move {
            let cluster = Cluster::new(&world, 5).await;
            cluster.commit(3).await;
            cluster.leader().await.machine.cut_power();
            let killed = runtime::now();
            cluster.commit(1).await;
            assert!(killed.elapsed() < seconds(1), "it took {:?}", killed.elapsed());
        });
    }
}

/// The followers are paused until all of their timeouts have run out, so they campaign at the same moment.
#[test]
fn candidates_that_stand_together_need_only_one_election() {
    for seed in 0..100 {
        sim_runtime::run(seed, move |world| async move {
            let cluster = Cluster::new(&world, 5).await;
            cluster.commit(3).await;
            cluster.converge().await;
            let [leader, followers @ ..] = cluster.roles::<5>().await;
            leader.machine.cut_power();
            runtime::sleep(millis(400)).await;
            followers.iter().for_each(|it| it.machine.pause());
            runtime::sleep(millis(600)).await;
            followers.iter().for_each(|it| it.machine.resume());
            let resumed = runtime::now();
            cluster.commit(1).await;
            let took = resumed.elapsed();
            assert!(took < Config::default().election_timeout_min, "seed {seed} took {took:?}");
        });
    }
}

#[test]
fn a_commit_takes_one_sync_and_a_confirmation_none() {
    sim_runtime::run(1, |world| async move {
        // The check for a hung disk syncs too, and a commit that came just after it would wait for both.
        let config = Config { log_stall_timeout: seconds(3600), ..Config::default() };
        let cluster = Cluster::blank(&world, "m", 5, config);
        cluster.init().await;
        cluster.converge().await;
        for node in &cluster.nodes {
            node.machine
                .disk()
                .set_latency(DiskLatency { sync: millis(20)..=millis(20), ..DiskLatency::default() });
        }
        let leader = cluster.leader().await;
        for _ in 0..20 {
            runtime::sleep(millis(37)).await;
            let (leadership, began) = (leader.leadership().unwrap(), runtime::now());
            let put = Put { nonce: world.random().number(), slot: 0, bytes: Some(1000) };
            leader.machine.run(async move { leadership.propose_with_cost(put).await }).await.unwrap();
            assert!(began.elapsed() < millis(25), "it took {:?}", began.elapsed());
        }
        // Saving the commit index takes one more.
        for _ in 0..20 {
            runtime::sleep(millis(37)).await;
            let began = runtime::now();
            cluster.commit(1).await;
            assert!(began.elapsed() < millis(45), "it took {:?}", began.elapsed());
        }
        let (leadership, began) = (leader.leadership().unwrap(), runtime::now());
        let confirmed =
            leader.machine.run(async move { join_all((0..1000).map(|_| leadership.confirm())).await }).await;
        assert!(confirmed.iter().all(Result::is_ok) && began.elapsed() < millis(5));
    });
}

#[test]
fn slow_disks_cause_no_election_and_prevent_none() {
    for seed in 0..10 {
        sim_runtime::run(seed, |world| async move {
            let cluster =
                Cluster::blank(&world, "m", 5, Config { snapshot_after_bytes: 2000, ..Config::default() });
            cluster.init().await;
            for node in &cluster.nodes {
                node.machine
                    .disk()
                    .set_latency(DiskLatency { sync: millis(300)..=millis(900), ..DiskLatency::default() });
            }
            cluster.commit(60).await;
            assert_eq!(cluster.checker.borrow().terms, 1);

            cluster.leader().await.machine.crash();
            cluster.commit(10).await;
            assert_eq!(cluster.checker.borrow().terms, 2);
        });
    }
}

#[test]
fn a_cut_off_leader_fails_its_calls_and_does_not_disturb_its_successor() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        let old = cluster.leader().await;
        let leadership = old.leadership().unwrap();
        cluster.isolate(&old);
        let cut = runtime::now();
        let calls = async move {
            let (proposed, confirmed) =
                tokio::join!(leadership.propose(Put::default()), leadership.confirm());
            (proposed, confirmed, leadership.propose(Put::default()).await)
        };
        let answers = old.machine.run(calls).await;
        assert!(matches!(
            answers,
            (Err(Refusal::InDoubt), Err(Refusal::NotLeader { .. }), Err(Refusal::NotLeader { .. }))
        ));
        assert!(cut.elapsed() < millis(1200));

        runtime::sleep(seconds(10)).await;
        world.network().heal();
        cluster.converge().await;
        assert_eq!(cluster.checker.borrow().terms, 2);
    });
}

#[test]
fn a_leader_that_steps_down_is_succeeded_at_once() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 5).await;
        cluster.converge().await;
        let old = cluster.leader().await;
        let (consensus, began) = (old.consensus().unwrap(), runtime::now());
        old.machine.run(async move { consensus.step_down().await }).await;
        old.machine.crash();
        cluster.commit(1).await;
        assert!(began.elapsed() < millis(50), "it took {:?}", began.elapsed());
    });
}

#[test]
fn a_cluster_of_any_size_comes_back_from_a_power_cut_by_itself() {
    for size in 1..=5 {
        sim_runtime::run(1, move |world| async move {
            let cluster = Cluster::new(&world, size).await;
            cluster.commit(10).await;
            cluster.nodes.iter().for_each(|node| node.machine.cut_power());
            cluster.start_all();
            let started = runtime::now();
            cluster.commit(1).await;
            assert!(started.elapsed() < millis(1500), "it took {:?}", started.elapsed());
            cluster.converge().await;
        });
    }
}
