//! A crowd of writers, whose servers work in turns and bundle their batches.

use futures::future::join_all;

use super::*;

const WRITERS: u32 = 600;
const GAP: Duration = Duration::from_millis(200);

/// Three servers, each of which takes every record.
fn settings() -> Settings {
    Settings { disks_by_server: vec![1; 3], files: 30, ..Settings::plain(1 << 20) }
}

/// Appends 3,000 records a second for a second, unless that stalls. Gives how long each of the last ones took.
async fn append_as_crowd(cluster: &Cluster, meanwhile: impl Future<Output = ()>) -> Vec<Duration> {
    let (client, files) = (cluster.client(), cluster.files());
    let open = async |nth| client.appender(&files[nth as usize % files.len()].path).await.unwrap();
    let appenders = join_all((0..WRITERS).map(open)).await;
    let began = runtime::now();
    let write = async |(nth, appender)| {
        let mut wait = Duration::ZERO;
        for round in 0..5 {
            runtime::sleep_until(began + GAP * nth / WRITERS + GAP * round).await;
            let sent = runtime::now();
            cluster.append(appender, "one of many".into()).await.unwrap().await.unwrap();
            wait = sent.elapsed();
        }
        wait
    };
    futures::join!(join_all((0..).zip(&appenders).map(write)), meanwhile).0
}

fn turn_count(cluster: &Cluster) -> u64 {
    cluster.world.coverage().get("a server works in turns").copied().unwrap_or(0)
}

#[test]
fn a_crowd_is_served_in_turns_and_a_lone_append_after_it_is_not() {
    Story::on(settings()).after(2 * SECOND).run(async |cluster| {
        let longest = append_as_crowd(&cluster, async {}).await.into_iter().max().unwrap();
        assert!(longest < Duration::from_millis(50), "an append took {longest:?}");
        assert!(cluster.world.coverage().contains_key("several leases' batches share a message"));
        let turns = turn_count(&cluster);
        assert!(turns > 1000, "the three servers had {turns} turns");

        sleep(SECOND).await;
        let turns = turn_count(&cluster);
        append(&cluster).await;
        assert_eq!(turn_count(&cluster), turns);
    });
}

#[test]
fn a_bundle_is_acknowledged_only_as_far_as_its_secondary_has_synced_it() {
    let settings = Settings { disks_by_server: vec![1; 4], racks: 4, ..settings() };
    for seed in 0..2 {
        let mut settings = settings.clone();
        settings.chunkserver.turns.frames_per_second_min = 500;
        Story::on(settings).seed(seed).after(2 * SECOND).run(async |cluster| {
            let failing = async {
                sleep(3 * GAP).await;
                cluster.servers[0].volumes().for_each(|disk| disk.fail_writes(1));
            };
            append_as_crowd(&cluster, failing).await;
            assert!(cluster.world.coverage().contains_key("a bundled batch is refused"));
        });
    }
}
