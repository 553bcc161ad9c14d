//! What an append waits for when its primary is killed.

use std::time::Duration;

use runtime::sleep;
use tallyfs_sim::{Settings, Stop, Story};

use crate::hidden_losses::story::{PATH, SECOND, append};

/// Much longer than all the round trips together.
const SYNC: Duration = Duration::from_millis(20);

/// One ends the lease, one seals it, two witness its successor, one names the new replicas' files, and a disk's first commit group takes three.
#[test]
fn an_append_across_the_kill_of_its_primary_waits_for_eight_syncs() {
    let mut settings = Settings::plain(1 << 20);
    settings.disk.sync = SYNC..=SYNC;
    Story::on(settings).tell_each(0..3, async |cluster, client| {
        let (_, [primary, ..]) = append(cluster, &client, "a").await;
        let appender = client.appender(PATH).await.unwrap();
        for _ in 0..10 {
            sleep(SECOND / 3).await;
            cluster.append(&appender, "b".into()).await.unwrap().await.unwrap();
        }
        primary.stop(Stop::Crash);
        let killed = runtime::now();
        cluster.append(&appender, "c".into()).await.unwrap().await.unwrap();
        assert!(killed.elapsed() < 9 * SYNC, "the append took {:?}", killed.elapsed());
    });
}
