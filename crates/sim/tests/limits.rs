//! Limits that are small next to each other, in ways that few seeds draw.

use futures::future::join_all;
use tallyfs_sim::{Cluster, Settings};

#[test]
fn a_burst_that_needs_more_chunks_than_a_lease_covers_is_still_appended() {
    world::run(0, |world| async move {
        let mut settings = Settings::plain(1000);
        settings.coordinator.reach_bytes = 2000;
        let cluster = Cluster::start(&world, settings).await;
        let appender = cluster.client().appender("/queues/0").await.unwrap();
        let append = async |_| cluster.append(&appender, vec![1; 800].into()).await.unwrap().await.unwrap();
        join_all((0..10).map(append)).await;
        cluster.calm_down().await;
    });
}
