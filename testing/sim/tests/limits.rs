//! Limits that are small next to each other, in ways that few seeds draw.

use std::time::Duration;

use futures::future::join_all;
use protocol::messages::admin::Status;
use tallyfs_sim::{Cluster, Settings};

#[test]
fn a_burst_that_needs_more_chunks_than_a_lease_covers_is_still_appended() {
    sim_runtime::run(0, |world| async move {
        let mut settings = Settings::plain(1000);
        settings.coordinator.chunk_allowance_bytes = 2000;
        let cluster = Cluster::start(&world, settings).await;
        let appender = cluster.client().appender("/queues/0").await.unwrap();
        let append = async |_| cluster.append(&appender, vec![1; 800].into()).await.unwrap().await.unwrap();
        join_all((0..10).map(append)).await;
        cluster.run_liveness_phase().await;
    });
}

#[test]
fn a_hand_over_does_not_start_the_idle_time_afresh() {
    for seed in 0..8 {
        sim_runtime::run(seed, move |world| async move {
            // As shipped, a rotation interval is as likely to end just before the idle time as just after it.
            let settings = Settings::plain(1000);
            let idle_timeout = settings.chunkserver.idle_timeout;
            let cluster = Cluster::start(&world, settings).await;
            let operator = cluster.operator.clone();
            let telling = async move {
                let appender = cluster.client().appender("/queues/0").await.unwrap();
                for _ in 0..3 {
                    cluster.append(&appender, vec![1; 800].into()).await.unwrap().await.unwrap();
                }
                runtime::sleep(idle_timeout + Duration::from_secs(5)).await;
                assert_eq!(cluster.client().call(&Status).await.unwrap().open_leases, 0, "seed {seed}");
            };
            operator.run(telling).await;
        });
    }
}

#[test]
fn an_idle_file_is_not_handed_from_lease_to_lease_for_ever() {
    sim_runtime::run(0, |world| async move {
        // Each lease is handed over long before it could go idle.
        let mut settings = Settings::plain(1000);
        settings.coordinator.rotation_interval = Duration::from_millis(300);
        let cluster = Cluster::start(&world, settings).await;
        let appender = cluster.client().appender("/queues/0").await.unwrap();
        cluster.append(&appender, "r".into()).await.unwrap().await.unwrap();
        cluster.run_liveness_phase().await;
    });
}
