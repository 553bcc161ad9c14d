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
        let cursor = expect(&client, resuming(&cursor), "c").await;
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
        expect(&client, resuming(&cursor), "c").await;
        sleep(600 * SECOND).await;
        expect(&client, ReadOptions::default(), "").await;
    });
}

/// Moves a server's `late_` files out of quarantine, as `status` says to, and gives the letters in them.
async fn take_late_replicas(server: &Node) -> BTreeSet<char> {
    let (mut letters, volume) = (BTreeSet::new(), &server.disks[0].1);
    for (path, _) in volume.files().into_iter().filter(|(path, _)| path.to_str().unwrap().contains("/late_"))
    {
        let bytes = volume.read(&path).unwrap();
        letters.extend(bytes.chunks_exact(FRAME_BYTES).map(|frame| char::from(frame[HEADER_BYTES])));
        server.machine.run(async move { runtime::disk::remove(&path).await.unwrap() }).await;
    }
    letters
}

/// Whether `fsck` is told that the file's seal has lost records.
async fn has_short_seal(client: &Client) -> bool {
    let node = client.stat(PATH).await.unwrap().id;
    let list = ListFiles { path: PATH.parse().unwrap(), node, from: node };
    client.call(&list).await.unwrap().short_seals.contains_key(&node)
}

#[test]
fn a_disk_that_returns_after_its_seal_was_trimmed_keeps_its_records_and_proof_raises_the_alarm() {
    for (lost, is_proved) in [("c", false), ("cd", true)] {
        eager().tell_twins(async move |cluster, client| {
            let (late, _) = lose_acknowledged(cluster, &client, lost).await;
            client.trim(PATH, &client::Stop::Offset(Offset(CHUNK_BYTES.into()))).await.unwrap();
            late.mount().await;
            let status = client.call(&Status).await.unwrap();
            assert_eq!((status.late_replicas, status.healthy), (2, !is_proved), "{status:?}");
            let said = if is_proved { &status.alarms } else { &status.notices };
            assert!(
                said.iter()
                    .any(|it| it.contains(PATH) && it.contains("`tallyfs inspect /disk0/quarantine/late_"))
            );
            assert_eq!(has_short_seal(&client).await, is_proved);
            for (server, _) in &late.0 {
                assert_eq!(String::from_iter(take_late_replicas(server).await), format!("ab{lost}"));
            }
            sleep(60 * SECOND).await;
            let status = client.call(&Status).await.unwrap();
            assert!(
                status.healthy && status.late_replicas == 0 && !has_short_seal(&client).await,
                "{status:?}"
            );
        });
    }
}

#[test]
#[should_panic(expected = "a lost batch is only a notice")] // Known bug L29
fn an_acknowledged_last_batch_that_returns_after_a_trim_raises_the_alarm() {
    eager().tell(async |cluster, client| {
        let (late, _) = lose_acknowledged(cluster, &client, "c").await;
        client.trim(PATH, &client::Stop::Offset(Offset(CHUNK_BYTES.into()))).await.unwrap();
        late.mount().await;
        assert!(!client.call(&Status).await.unwrap().healthy, "a lost batch is only a notice");
    });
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
        expect(&client, resuming(&cursor), "cdefg").await;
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
