//! Retention and the trash, under wall clocks that can't be trusted.

use std::time::Duration;

use protocol::messages::housekeeping::{Retention, SetRetention};
use protocol::{FilePath, Offset};

use tallyfs_coordinator::catalog::ROOT;

use crate::leader::SECOND;
use crate::leader::cluster::{Cluster, FILE, scripted};

const YEAR_SECONDS: i64 = 365 * 24 * 60 * 60;

impl Cluster {
    pub async fn retain_for(&self, age: Duration) {
        let (path, retention) = (FilePath::root(), Some(Retention::new(Some(age), None)));
        self.with_client(|client| async move {
            client.change(&SetRetention { path, node: ROOT, retention }).await.unwrap()
        })
        .await;
    }

    async fn start_of_file(&self) -> Offset {
        let (_, catalog) = self.leader().await;
        catalog.live_file(catalog.resolve(&FILE.parse().unwrap()).unwrap()).unwrap().start
    }

    fn step_clocks(&self, seconds: i64) {
        self.members.iter().for_each(|member| member.step_wall_time(seconds));
    }
}

#[test]
fn nothing_expires_early_when_wall_clocks_jump() {
    scripted(3, |cluster| async move {
        cluster.retain_for(100 * SECOND).await;
        cluster.step_clocks(-YEAR_SECONDS);
        cluster.append(20).await;
        let removing = cluster.with_client(|client| async move {
            client.make_directory("/old").await.unwrap();
            client.remove("/old", true).await.unwrap();
        });
        removing.await;

        // Neither the leader that sees the jump believes it, nor one that is elected after it.
        cluster.step_clocks(2 * YEAR_SECONDS);
        runtime::sleep(40 * SECOND).await;
        cluster.restart(&cluster.leader().await.0);
        runtime::sleep(40 * SECOND).await;
        cluster.assert_nothing_is_lost().await;
        assert_eq!(
            cluster.with_client(|client| async move { client.list_trash("/").await.unwrap() }).await.len(),
            1
        );

        cluster.step_clocks(-2 * YEAR_SECONDS);
        runtime::sleep(90 * SECOND).await;
        assert!(cluster.start_of_file().await > Offset(0));
    });
}

#[test]
fn an_idle_cluster_ages_through_one_election_after_another() {
    scripted(3, |cluster| async move {
        cluster.retain_for(300 * SECOND).await;
        while cluster.start_of_file().await == Offset(0) {
            cluster.restart(&cluster.leader().await.0);
            runtime::sleep(70 * SECOND).await;
        }
    });
}
