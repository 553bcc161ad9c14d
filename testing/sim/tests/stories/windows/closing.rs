//! A window is closed and judged with no reader's help, whatever fails meanwhile.

use protocol::messages::width::WidthLimits;

use super::*;

/// Stores "a" and "b" in a lease whose primary is killed, and "b" again and "c" in its successor.
async fn store_b_twice(cluster: &Cluster, client: &Client) {
    let (appender, primary) = warm_appender(cluster, client).await;
    cluster.world.network().cut(&primary.machine, &cluster.operator);
    let killing = async {
        sleep(SECOND / 20).await;
        primary.stop(Stop::Crash);
    };
    let (outcomes, ()) = tokio::join!(send(cluster, &appender, "b"), killing);
    assert_eq!(outcomes, [Ok(Offset(4096))]);
    assert_eq!(send(cluster, &appender, "c").await, [Ok(Offset(5096))]);
    assert_eq!(floor(cluster), Some(Offset(0)));
}

fn floor(cluster: &Cluster) -> Option<Offset> {
    cluster.leaders_catalog().lowest_floor(cluster.files()[0].id).map(|(floor, _)| floor)
}

fn dead_runs(cluster: &Cluster) -> usize {
    cluster.leaders_catalog().verdict_runs(cluster.files()[0].id, protocol::ChunkIndex(0)).count()
}

#[test]
fn a_window_is_judged_through_an_election_and_through_its_own_failover() {
    let faults: [fn(&Cluster); 3] =
        [|_| (), |it| it.leader().stop(Stop::Crash), |it| lease_of(it).1[0].stop(Stop::Crash)];
    for fault in faults {
        usual().tell(async move |cluster, client| {
            store_b_twice(cluster, &client).await;
            sleep(5 * SECOND).await;
            assert_eq!((floor(cluster), dead_runs(cluster)), (Some(Offset(0)), 0));
            fault(cluster);
            sleep(20 * SECOND).await;
            assert_eq!((floor(cluster), dead_runs(cluster)), (None, 1));
            assert_eq!(read(&client).await, ("abc".to_owned(), None));
        });
    }
}

#[test]
fn no_trim_passes_a_floor_until_its_window_is_judged() {
    usual().tell(async |cluster, client| {
        let (_, [primary, ..]) = append(cluster, &client, "a").await;
        primary.stop(Stop::Crash);
        append(cluster, &client, "bcdef").await;
        let (began, end) = (runtime::now(), Offset(2 * u64::from(CHUNK_BYTES)));
        while client.trim(PATH, &client::Stop::Offset(end)).await != Ok(end) {
            sleep(SECOND).await;
        }
        assert!((10 * SECOND..20 * SECOND).contains(&began.elapsed()), "{:?}", began.elapsed());
    });
}

#[test]
fn a_window_that_took_no_resend_needs_no_search() {
    usual().tell(async |cluster, client| {
        let (_, [primary, ..]) = append(cluster, &client, "a").await;
        sleep(3 * SECOND).await;
        primary.stop(Stop::Crash);
        append(cluster, &client, "b").await;
        assert_eq!(floor(cluster), Some(Offset(0)));
        sleep(15 * SECOND).await;
        assert_eq!((floor(cluster), count(cluster, "a closed window is judged")), (None, 0));
    });
}

#[test]
fn a_writer_beyond_a_windows_limit_stores_nothing_twice() {
    let mut settings = Settings::plain(CHUNK_BYTES);
    settings.chunkserver.replication.marked_frames = 1;
    settings.client.batch_bytes = 1;
    Story::on(settings).damaging_disks().tell(async |cluster, client| {
        let (appender, primary) = warm_appender(cluster, &client).await;
        cluster.world.network().cut(&primary.machine, &cluster.operator);
        let killing = async {
            sleep(SECOND / 20).await;
            primary.stop(Stop::Crash);
        };
        let (outcomes, ()) = tokio::join!(send(cluster, &appender, "bcd"), killing);
        assert_eq!(outcomes, [4096, 2000, 3000].map(|offset| Ok(Offset(offset))));
        send(cluster, &appender, "e").await[0].as_ref().unwrap();
        assert_eq!(frames(&client).await, "abcdbe");
        assert_eq!(read(&client).await, ("abcde".to_owned(), None));
    });
}

/// The closed lease's three servers never come back, so it is never sealed.
#[test]
fn the_writers_of_a_closed_lease_that_is_skipped_go_on_in_a_window() {
    let settings = Settings { disks_by_server: vec![1; 12], ..Settings::plain(CHUNK_BYTES) };
    Story::on(settings).damaging_disks().as_operator().tell(async |cluster, client| {
        let (appender, _) = warm_appender(cluster, &client).await;
        let (lease, replicas) = lease_of(cluster);
        replicas[1].disks[0].1.hang(sim_runtime::Hang::AllCalls);
        let failing = async {
            client.set_width_limits(PATH, Some(WidthLimits { min: 2, max: 2 })).await.unwrap();
            while !cluster.leaders_catalog().lease(lease.id).unwrap().is_closed {
                sleep(SECOND / 1000).await;
            }
            replicas.iter().for_each(|replica| replica.stop(Stop::PowerCut));
        };
        let (outcomes, ()) = tokio::join!(send(cluster, &appender, "b"), failing);
        assert!(outcomes[0].is_ok(), "{outcomes:?}");
        assert!(cluster.leaders_catalog().lease(lease.id).is_some() && floor(cluster) == Some(Offset(0)));
    });
}

#[test]
fn the_next_leader_hands_over_the_old_leases_that_a_finalizing_has_left() {
    let settings = Settings { files: 20, ..Settings::plain(CHUNK_BYTES) };
    crate::hidden_losses::story::at_level_2(settings).tell(async |cluster, client| {
        for file in cluster.files() {
            let appender = client.appender(&file.path).await.unwrap();
            send(cluster, &appender, "a").await[0].as_ref().unwrap();
        }
        cluster.finalize().await.unwrap();
        assert!(cluster.leaders_catalog().has_leases_from_before_windows());
        cluster.leader().stop(Stop::Crash);
        sleep(10 * SECOND).await;
        let catalog = cluster.leaders_catalog();
        assert!(catalog.leases().all(|grant| !catalog.predates_windows(grant.lease.id)));
    });
}
