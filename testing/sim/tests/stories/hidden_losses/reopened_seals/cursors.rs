//! Readers that go on from a cursor.

use super::*;

#[test]
fn numbered_readers_get_what_was_put_back_once_and_at_the_end() {
    for (are_resent, before, after) in [(true, "abcdez", ""), (false, "abz", "cde")] {
        eager().tell_twins(async move |cluster, client| {
            let late = cut_with_letters_in_flight(cluster, &client, "cde", are_resent).await;
            append(cluster, &client, "z").await;
            let mut follower = client.reader(PATH, ReadOptions { follow: true, ..numbered() }).await.unwrap();
            assert_eq!(drain(&mut follower).await, (before.to_owned(), None));
            late.mount().await;
            assert_eq!(drain(&mut follower).await, (after.to_owned(), None));
            append(cluster, &client, "y").await;
            expect_by_number(&client, &format!("{before}{after}y")).await;
        });
    }
}

#[test]
fn a_reader_that_passed_a_short_seal_is_told_the_range_and_can_go_back_for_it() {
    eager().tell_twins(async |cluster, client| {
        let (late, _) = lose_acknowledged(cluster, &client, "cdefghi").await;
        append(cluster, &client, "z").await;
        let cursor = expect(&client, ReadOptions::default(), "abz").await;
        assert!(!cursor.to_string().contains("-r"));
        let mut follower = client.reader(PATH, following()).await.unwrap();
        assert_eq!(drain(&mut follower).await, ("abz".to_owned(), None));
        let splits = client.splits(PATH, 1).await.unwrap();
        let from_the_end = expect(&client, ReadOptions { from: Start::End, ..Default::default() }, "").await;
        late.mount().await;

        let missed = Error::Missed { from: Offset(2000), to: Offset(2 * u64::from(CHUNK_BYTES) + 1000) };
        let mut resumed = client.reader(PATH, resuming(&cursor)).await.unwrap();
        for reader in [&mut follower, &mut resumed, &mut client.read_split(&splits[0]).await.unwrap()] {
            for _ in 0..2 {
                assert_eq!(drain(reader).await, (String::new(), Some(missed.clone())));
            }
        }
        let (letters, cursor) = one_at_a_time(&client, saved(&follower), true).await;
        assert_eq!(letters, "cdefghi");
        append(cluster, &client, "y").await;
        expect(&client, resuming(&cursor), "y").await;
        expect(&client, resuming(&from_the_end), "y").await;
        expect_a_healthy_file(&client, "abcdefghizy").await;
    });
}

#[test]
fn a_follower_that_had_the_records_before_they_were_cut_is_told_unless_they_are_back_by_then() {
    eager().tell_twins(async |cluster, client| {
        let mut follower = client.reader(PATH, following()).await.unwrap();
        let ((letters, error), (late, _)) =
            tokio::join!(drain(&mut follower), lose_acknowledged(cluster, &client, "cdefg"));
        assert_eq!(letters, "abcdefg");
        let error = error.or(drain(&mut follower).await.1);
        assert!(matches!(error, Some(Error::MayRepeat { .. })), "{error:?}");
        append(cluster, &client, "y").await;
        late.mount().await;
        append(cluster, &client, "z").await;
        assert_eq!(drain(&mut follower).await, ("yz".to_owned(), None));
    });
}

/// No tag shows that "c" was committed. Its writer may go on with "d".
#[test]
fn an_acknowledged_last_batch_is_reported() {
    for goes_on in [false, true] {
        eager().tell_twins(async move |cluster, client| {
            let (late, appender) = lose_acknowledged(cluster, &client, "c").await;
            let later = if goes_on { "d" } else { "" };
            for letter in later.bytes() {
                appender.append(record(letter)).await.unwrap().await.unwrap();
            }
            let dashes = crowd(cluster, &client).await;
            let cursor = expect(&client, ReadOptions::default(), &format!("ab{later}{dashes}")).await;
            late.mount().await;
            go_back(&client, cursor, "c").await;
            expect_a_healthy_file(&client, &format!("abc{later}{dashes}")).await;
        });
    }
}

#[test]
fn what_two_old_images_sealed_away_comes_back_with_a_third_server_that_was_down_for_long() {
    for lost in ["c", "cdefg"] {
        eager().tell_twins(async move |cluster, client| {
            let (_, replicas) = append(cluster, &client, "ab").await;
            let old = replicas.each_ref().map(|replica| replica.images());
            replicas.iter().for_each(|replica| stop_reports(cluster, replica));
            append(cluster, &client, lost).await;
            replicas[2].stop(Stop::PowerCut);
            cluster.take_for_dead(&replicas[2]);
            while_down(&replicas[..2], || (0..2).for_each(|slot| replicas[slot].restore(&old[slot])));
            heal_and_lose_heartbeats(cluster);
            sleep(600 * SECOND).await;
            append(cluster, &client, "z").await;
            let cursor = expect(&client, ReadOptions::default(), "abz").await;

            replicas[2].restart();
            expect_a_healthy_file(&client, &format!("ab{lost}z")).await;
            go_back(&client, cursor, lost).await;
        });
    }
}

/// A cursor is saved after every record, so some lie between the seal and the resent copies.
#[test]
fn after_an_ordinary_power_cut_every_cursor_gets_each_record_once_or_is_told_and_misses_none() {
    for (are_resent, is_crowded) in [(true, false), (true, true), (false, false), (false, true)] {
        eager().tell_twins(async move |cluster, client| {
            let late = cut_with_letters_in_flight(cluster, &client, "cdefg", are_resent).await;
            let dashes = if is_crowded { crowd(cluster, &client).await } else { String::new() };
            let mut follower = client.reader(PATH, following()).await.unwrap();
            let (mut had, mut cursors) = (String::new(), Vec::new());
            while let Ok(record) = runtime::timeout(60 * SECOND, follower.next()).await {
                had.push(record.unwrap().unwrap().data[0].into());
                cursors.push((had.clone(), saved(&follower)));
            }
            assert_eq!(had, format!("ab{}{dashes}", if are_resent { "cdefg" } else { "" }));
            late.mount().await;

            let (letters, error) = drain(&mut follower).await;
            assert!(letters.is_empty() && matches!(error, Some(Error::Missed { .. })), "{letters} {error:?}");
            for (had, cursor) in cursors {
                let (rest, error) = read_with(&client, resuming(&cursor)).await;
                if error.is_none() {
                    assert_eq!(had + &rest, format!("abcdefg{dashes}"));
                    continue;
                }
                assert!(
                    had.len() >= 2 && rest.is_empty() && matches!(error, Some(Error::Missed { .. })),
                    "{error:?}"
                );
                let options = ReadOptions { allow_repeats: true, ..resuming(&cursor) };
                let mut lenient = client.reader(PATH, options).await.unwrap();
                let (rest, error) = drain(&mut lenient).await;
                let unread_dashes = &dashes[had.matches('-').count()..];
                assert_eq!((rest, error), (format!("cdefg{unread_dashes}"), None));
                expect(&client, resuming(&saved(&lenient)), "").await;
            }
            expect_a_healthy_file(&client, &format!("abcdefg{dashes}")).await;
            let last = if is_crowded { "--" } else { "fg" };
            expect(&client, ReadOptions { from: Start::Last(2), ..Default::default() }, last).await;
            let status = client.call(&Status).await.unwrap();
            assert!(status.healthy && status.late_replicas == 0, "{status:?}");
        });
    }
}
