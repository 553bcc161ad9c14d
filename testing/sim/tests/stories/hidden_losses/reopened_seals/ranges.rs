//! Readers of a part of a file, and those that choose their order.

use protocol::frame::{Header, Kind};
use protocol::messages::data::Append;

use super::*;

#[test]
fn every_split_that_is_read_after_a_seal_is_reopened_fails_and_misses_nothing_if_repeats_are_allowed() {
    eager().tell_twins(async |cluster, client| {
        let late = cut_with_letters_in_flight(cluster, &client, "cdefg", true).await;
        let mut splits = Vec::new();
        for target_bytes in [1, 6000, u64::MAX] {
            splits.extend(client.splits(PATH, target_bytes).await.unwrap());
        }
        let read = async |allow_repeats| {
            let mut read = Vec::new();
            for mut split in splits.clone() {
                split.allow_repeats = allow_repeats;
                read.push(drain(&mut client.read_split(&split).await.unwrap()).await);
            }
            read
        };
        assert_eq!(
            read(false).await,
            ["ab", "cdef", "g", "abcdef", "g", "abcdefg"].map(|it| (it.to_owned(), None))
        );
        late.mount().await;
        for (letters, error) in read(false).await {
            assert!(letters.is_empty() && matches!(error, Some(Error::Missed { .. })), "{letters} {error:?}");
        }
        assert_eq!(
            read(true).await,
            ["ab", "cdef", "g", "abcdefg", "g", "abcdefg"].map(|it| (it.to_owned(), None))
        );
    });
}

/// Whoever read up to that offset may never have seen the first copies.
#[test]
fn a_reader_from_a_bare_offset_drops_no_record_for_a_copy_that_was_put_back_before_it() {
    eager().tell_twins(async |cluster, client| {
        let late = cut_with_letters_in_flight(cluster, &client, "cd", true).await;
        let offset = client.splits(PATH, 1).await.unwrap()[1].from;
        late.mount().await;
        expect(&client, ReadOptions { from: Start::Seek(offset), ..Default::default() }, "cd").await;
        let from = Start::Offset(offset);
        let mut reader = client.reader(PATH, ReadOptions { from, ..Default::default() }).await.unwrap();
        assert!(matches!(reader.next().await, Err(Error::MayRepeat { .. })));
    });
}

#[test]
fn a_catch_up_can_stop_and_resume_within_a_pack() {
    for (are_resent, before, after) in [(true, "abcdz", ""), (false, "abz", "cd")] {
        let mut settings = Settings::plain(CHUNK_BYTES);
        settings.client.pack_bytes = 256 << 10;
        at_level_2(settings).tell_twins(async move |cluster, client| {
            let late = cut_with_letters_in_flight(cluster, &client, "cd", are_resent).await;
            append(cluster, &client, "z").await;
            let cursor = expect(&client, ReadOptions::default(), before).await;
            late.mount().await;
            go_back(&client, cursor, "cd").await;
            expect_by_number(&client, &format!("{before}{after}")).await;

            let mut reader = client.reader(PATH, ReadOptions::default()).await.unwrap();
            let mut offsets = Vec::new();
            while let Some(record) = reader.next().await.unwrap() {
                offsets.push(record.offset);
            }
            assert_eq!(offsets[2] + 1, offsets[3], "the letters weren't in one pack");
        });
    }
}

#[test]
fn a_follower_that_allows_repeats_gets_a_dead_writers_last_records_and_no_error() {
    eager().tell_twins(async |cluster, client| {
        let late = cut_with_letters_in_flight(cluster, &client, "cd", false).await;
        append(cluster, &client, "z").await;
        let options = ReadOptions { allow_repeats: true, ..following() };
        let mut follower = client.reader(PATH, options).await.unwrap();
        assert_eq!(drain(&mut follower).await, ("abz".to_owned(), None));
        late.mount().await;
        assert_eq!(drain(&mut follower).await, ("cd".to_owned(), None));
    });
}

#[test]
fn a_follower_in_offset_order_never_goes_back_unasked() {
    eager().tell_twins(async |cluster, client| {
        let late = cut_with_letters_in_flight(cluster, &client, "c", false).await;
        append(cluster, &client, "z").await;
        let mut follower =
            client.reader(PATH, ReadOptions { offset_order: true, ..following() }).await.unwrap();
        assert_eq!(drain(&mut follower).await, ("abz".to_owned(), None));
        late.mount().await;
        assert!(matches!(follower.next().await, Err(Error::Missed { .. })));
    });
}

/// The two ranges meet in the gap that follows the seal, and the first is read before the seal is reopened.
#[test]
fn adjacent_ranges_of_offsets_lose_no_record_to_a_reopening() {
    eager().tell_twins(async |cluster, client| {
        let late = cut_with_letters_in_flight(cluster, &client, "c", true).await;
        let middle = Offset(CHUNK_BYTES.into());
        expect(&client, ReadOptions { to: Some(client::Stop::Offset(middle)), ..Default::default() }, "ab")
            .await;
        late.mount().await;
        let from = checked_seek(&client, PATH, middle).await;
        expect(&client, ReadOptions { from, ..Default::default() }, "c").await;
    });
}

/// The two ranges meet where "c", "d" and "e" will be put back, and the first is read before that.
#[test]
fn a_range_that_begins_among_the_records_that_come_back_gets_their_resent_copies_or_an_error() {
    eager().tell_twins(async |cluster, client| {
        let late = cut_with_letters_in_flight(cluster, &client, "cde", true).await;
        let (at_e, after_e) = (Offset(CHUNK_BYTES.into()), Offset(CHUNK_BYTES.into()) + FRAME_BYTES as u64);
        let to = Some(client::Stop::Offset(after_e));
        expect(&client, ReadOptions { to, ..Default::default() }, "ab").await;
        late.mount().await;

        let from = |offset| ReadOptions { from: Start::Seek(offset), ..Default::default() };
        expect(&client, from(after_e), "cde").await;
        for (offset, in_place) in [(Offset(2500), "de"), (Offset(3000), "de"), (at_e, "e"), (after_e, "")] {
            checked_seek(&client, PATH, offset).await;
            let plain = ReadOptions { from: Start::Offset(offset), ..Default::default() };
            let (letters, error) = drain(&mut client.reader(PATH, plain).await.unwrap()).await;
            assert!(letters.starts_with(in_place), "it stops before the resends: {letters} {error:?}");
        }
        for (offset, in_place) in [(Offset(2500), "de"), (Offset(3000), "de"), (at_e, "e")] {
            let mut reader = client.reader(PATH, from(offset)).await.unwrap();
            let (letters, error) = drain(&mut reader).await;
            assert!(
                letters == in_place && matches!(error, Some(Error::OutOfOrder { .. })),
                "{letters} {error:?}"
            );
            expect(
                &client,
                ReadOptions { allow_repeats: true, ..from(offset) },
                &"cdecde"[3 - in_place.len()..][..3],
            )
            .await;
        }
        let mut job = String::new();
        for split in client.splits(PATH, 1).await.unwrap() {
            let (letters, error) = drain(&mut client.read_split(&split).await.unwrap()).await;
            assert_eq!(error, None);
            job += &letters;
        }
        assert_eq!(job, "abcde");
    });
}

/// A writer that was paused resends "r", with a bound below what was put back.
#[test]
fn a_reader_by_number_doubts_no_resend_for_a_record_that_was_put_back() {
    eager().tell_twins_each(0..2, async |cluster, client| {
        cut_with_letters_in_flight(cluster, &client, "c", false).await.mount().await;
        // A lease that is still open would be numbered before "c" (T4), unless somebody waits for the numbers.
        expect(&client, ReadOptions { number_order: true, ..Default::default() }, "abc").await;
        let (lease, _) = append(cluster, &client, "z").await;
        let (writer, data) = (WriterId(1), record(b'r'));
        let kind = Kind::Resent { look_back_to: Offset(0) };
        let header = Header { kind, ..Header::record(writer, Sequence(0), &data) };
        let resend = Append { lease: lease.id, writer, oldest_outstanding: Sequence(0), fence: None.into() };
        let primary = rpc::Connection::open(lease.primary().addr.clone(), rpc::Identity::client());
        primary.send(&resend, &[[&header.encode()[..], &data].concat().into()]).await.unwrap();

        expect(&client, ReadOptions { number_order: true, ..Default::default() }, "abczr").await;
    });
}
