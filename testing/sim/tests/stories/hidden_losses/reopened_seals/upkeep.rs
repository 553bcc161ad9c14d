//! Trims, retention, upgrades and further faults around the reopening.

use super::*;

#[test]
fn a_trim_to_a_cursor_keeps_what_was_put_back_behind_it() {
    eager().tell_twins(async |cluster, client| {
        let late = cut_with_letters_in_flight(cluster, &client, "c", false).await;
        append(cluster, &client, "vwxyz").await;
        sleep(600 * SECOND).await;
        let cursor = expect(&client, ReadOptions::default(), "abvwxyz").await;
        late.mount().await;
        assert_eq!(client.trim(PATH, &client::Stop::Cursor(cursor.clone())).await, Ok(Offset(0)));
        let cursor = go_back(&client, cursor, "c").await;
        assert!(client.trim(PATH, &client::Stop::Cursor(cursor)).await.unwrap() > Offset(0));
    });
}

#[test]
fn retention_gives_readers_time_for_what_was_put_back() {
    eager().tell_twins(async |cluster, client| {
        let late = cut_with_letters_in_flight(cluster, &client, "c", false).await;
        let cursor = expect(&client, ReadOptions::default(), "ab").await;
        let retention = Some(Retention::new(Some(600 * SECOND), None));
        let node = cluster.files()[0].id;
        client.change(&SetRetention { path: PATH.parse().unwrap(), node, retention }).await.unwrap();
        sleep(500 * SECOND).await;
        late.mount().await;
        sleep(200 * SECOND).await;
        go_back(&client, cursor, "c").await;
        sleep(600 * SECOND).await;
        expect(&client, ReadOptions::default(), "").await;
    });
}

#[test]
fn a_disk_that_returns_after_its_seal_was_trimmed_keeps_its_records_and_raises_the_alarm() {
    for lost in ["c", "cd"] {
        eager().tell_twins(async move |cluster, client| {
            let (late, _) = lose_acknowledged(cluster, &client, lost).await;
            client.trim(PATH, &client::Stop::Offset(Offset(CHUNK_BYTES.into()))).await.unwrap();
            late.mount().await;
            crate::hidden_losses::final_seals::expect_late_records(cluster, &client, "", lost, false).await;
        });
    }
}

#[test]
fn a_seal_that_was_reopened_before_the_upgrade_reads_the_same_after_it() {
    for (are_resent, by_offset, by_number) in [(true, "abcdez", "abcdez"), (false, "abcdez", "abzcde")] {
        eager().trusting_restarts().as_operator().tell(async move |cluster, client| {
            let late = cut_with_letters_in_flight(cluster, &client, "cde", are_resent).await;
            append(cluster, &client, "z").await;
            late.mount().await;
            for is_upgraded in [false, true] {
                expect(&client, ReadOptions::default(), by_offset).await;
                expect_by_number(&client, by_number).await;
                if !is_upgraded {
                    cluster.finalize().await.unwrap();
                    sleep(10 * SECOND).await;
                }
            }
            assert!(cluster.level().has(protocol::level::Feature::FinalSeals));
        });
    }
}

/// The late disk is the one holder of the longer chunk, so the lease is sealed again from the others (S13).
#[test]
fn a_late_disk_that_dies_before_it_is_copied_takes_only_its_own_frames_with_it() {
    eager().tell_twins(async |cluster, client| {
        let late = cut_with_letters_in_flight(cluster, &client, "cdefg", false).await;
        let cursor = expect(&client, ReadOptions::default(), "ab").await;
        let (server, images) = &late.0[0];
        while_down(std::slice::from_ref(server), || server.restore(images));
        while client.open(PATH, false).await.unwrap().amended.0.0 == 0 {}
        server.stop(Stop::PowerCut);
        sleep(20 * SECOND).await;
        forget(&client, std::slice::from_ref(server)).await;
        expect_a_healthy_file(&client, "ab").await;
        let cursor = expect(&client, resuming(&cursor), "").await;

        server.restart();
        expect_a_healthy_file(&client, "abcdefg").await;
        go_back(&client, cursor, "cdefg").await;
    });
}

#[test]
fn a_follower_says_when_it_is_waiting_for_a_seal() {
    eager().tell(async |cluster, client| {
        let mut follower = client.reader(PATH, following()).await.unwrap();
        let mut watch = follower.seal_watch();
        assert_eq!((drain(&mut follower).await, watch.waiting()), ((String::new(), None), None));
        let cutting = async {
            let (_, replicas) = append(cluster, &client, "ab").await;
            sleep(SECOND).await;
            replicas.iter().for_each(|server| server.stop(Stop::PowerCut));
            (watch.next_wait().await, replicas)
        };
        let (read, (wait, replicas)) = tokio::join!(drain(&mut follower), cutting);
        assert_eq!((read, &wait), (("ab".to_owned(), None), &Error::Unsealed { offset: Offset(2000) }));
        assert_eq!((watch.new_wait(), watch.waiting()), (None, Some(wait)));
        replicas.iter().for_each(|server| server.restart());
        assert_eq!((drain(&mut follower).await, watch.waiting()), ((String::new(), None), None));
    });
}

#[test]
fn followers_that_start_while_a_seal_waits_outlast_it() {
    Story::on(Settings::plain(CHUNK_BYTES)).tell(async |cluster, client| {
        let began = runtime::wall_time();
        let (_, replicas) = append(cluster, &client, "ab").await;
        replicas.iter().for_each(|server| server.stop(Stop::PowerCut));
        sleep(30 * SECOND).await;
        let starts = [
            (Start::Last(10), false, "abc"),
            (Start::Last(10), true, "abc"),
            (Start::End, true, "c"),
            (Start::Time(began - 3600 * SECOND), false, "abc"),
            (Start::Time(runtime::wall_time()), false, "c"),
            (Start::Time(runtime::wall_time()), true, "c"),
        ];
        let opening = futures::future::join_all(starts.iter().cloned().map(|(from, number_order, _)| {
            client.reader(PATH, ReadOptions { from, number_order, ..following() })
        }));
        let returning = async {
            sleep(100 * SECOND).await;
            replicas.iter().for_each(|server| server.restart());
        };
        let (followers, ()) = tokio::join!(opening, returning);
        append(cluster, &client, "c").await;
        for (follower, (.., expected)) in followers.into_iter().zip(starts) {
            assert_eq!(drain(&mut follower.unwrap()).await, (expected.to_owned(), None));
        }
    });
}
