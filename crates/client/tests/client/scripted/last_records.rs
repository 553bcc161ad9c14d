//! A reader of a file's last records gives as many as were asked for, in order, whatever has been resent.

use std::ops::Range;

use tallyfs_client::Reader;

use super::order::add_void_and_resend;
use super::repeats::{frame, trim_first_chunk};
use super::*;
use crate::scripted::fake_cluster::Script;

/// A provisional chunk has a writer's records 2 and 3, with another's record 9 between them. The next has these resends.
fn add_slow_seal(cluster: &FakeCluster, resends: Range<u64>) {
    cluster.add_frames(0, |_| vec![frame(1, first(2)), frame(2, first(9)), frame(1, first(3))]);
    cluster.script().layout.chunks[0].provisional = true;
    cluster.add_chunk(1, resends.map(resent));
}

/// A writer's record 2 has been trimmed. Its record 3 is left, before two other writers' records 8 and 9.
fn add_trimmed_first_copy(cluster: &FakeCluster) {
    cluster.add_chunk(0, [first(2)]);
    cluster.add_frames(1, |_| vec![frame(1, first(3)), frame(2, first(8)), frame(3, first(9))]);
    trim_first_chunk(cluster);
}

/// A reader of the last records that remembers only one writer.
async fn forgetful_reader(count: u64) -> Reader {
    let config = Config { remembered_writers: 1, ..Config::default() };
    let options = ReadOptions { from: Start::Last(count), ..Default::default() };
    Client::new(["coordinator:1".into()], config).reader("/file", options).await.unwrap()
}

async fn expect_next(reader: &mut Reader, sequences: &[u64]) {
    for &expected in sequences {
        assert_eq!(reader.next().await.unwrap().unwrap().sequence.0, expected);
    }
}

/// Follows from the last record, which is 3. The first copy of record 2 is just before it.
async fn follow_from_record_3(cluster: &FakeCluster, is_provisional: bool) -> Reader {
    cluster.add_chunk(0, (0..3).map(first));
    cluster.add_chunk(1, [first(3)]);
    cluster.script().layout.chunks.iter_mut().for_each(|chunk| chunk.provisional = is_provisional);
    let options = ReadOptions { from: Start::Last(1), follow: true, ..Default::default() };
    let mut follower = cluster.client.reader("/file", options).await.unwrap();
    assert_eq!(follower.next().await.unwrap().unwrap().sequence.0, 3);
    follower
}

#[test]
fn a_reader_of_the_last_records_does_not_reorder_a_record_from_before_its_start() {
    on_fake_cluster(async |cluster| {
        let mut follower = follow_from_record_3(&cluster, false).await;
        trim_first_chunk(&cluster);
        cluster.add_chunk(2, (2..5).map(resent));
        assert_eq!(follower.next().await.unwrap().unwrap().sequence.0, 4);
    });
}

/// Only the seal can say whether record 2 is a duplicate, or is late.
#[test]
fn a_follower_from_the_last_records_waits_for_a_slow_seal_and_stops_only_if_that_cuts_a_record() {
    for is_cut in [false, true] {
        on_fake_cluster(async move |cluster| {
            let mut follower = follow_from_record_3(&cluster, true).await;
            cluster.add_chunk(2, (2..5).map(resent));
            cluster.later(100 * SECOND, move |script| {
                script.layout.chunks.iter_mut().for_each(|chunk| chunk.provisional = false);
                if is_cut {
                    script.layout.chunks[0].digest.length = 2 * FRAME_BYTES as u32;
                    script.layout.chunks.remove(1);
                }
            });
            let expected = if is_cut { Err(Error::OutOfOrder { offset: offset_of(2, 0) }) } else { Ok(4) };
            assert_eq!(follower.next().await.map(|record| record.unwrap().sequence.0), expected);
        });
    }
}

/// The first copies are provisional when the records are counted, and finalized by the time that they are read.
#[test]
fn the_last_records_are_not_short_in_silence_if_a_counted_resend_proves_to_be_a_duplicate() {
    on_fake_cluster(async |cluster| {
        add_slow_seal(&cluster, 2..4);
        let mut reader = cluster.reader(Start::Last(3)).await;
        cluster.script().layout.chunks[0].provisional = false;
        assert_eq!(drain(&mut reader).await, (vec![2, 9, 3], Ok(())));
        assert_eq!(cluster.read(Start::Last(3)).await, [2, 9, 3]);
    });
}

/// Record 2 is late, and its first copy was before the reader's start, so the reader leaves it out.
#[test]
fn the_last_records_of_a_file_at_rest_make_up_for_a_resend_that_is_left_out() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, [first(2)]);
        cluster.add_frames(1, |_| vec![frame(2, first(8)), frame(2, first(9)), frame(1, first(3))]);
        trim_first_chunk(&cluster);
        cluster.add_chunk(2, [resent(2)]);
        assert_eq!(cluster.read(Start::Last(2)).await, [9, 3]);
    });
}

/// An ordinary failover: the writer resends a record, and the seal of its first copy is finalized late.
#[test]
fn a_slow_seal_neither_fails_nor_shortens_the_last_records() {
    for follow in [true, false] {
        on_fake_cluster(async move |cluster| {
            add_slow_seal(&cluster, 2..3);
            let options = ReadOptions { from: Start::Last(2), follow, ..Default::default() };
            let mut reader = cluster.client.reader("/file", options).await.unwrap();
            cluster.script().layout.chunks[0].provisional = false;
            expect_next(&mut reader, &[9, 3]).await;
            assert!(follow || reader.next().await == Ok(None));
        });
    }
}

/// The second copy of record 2 comes after the first of record 3. A reader that begins between the first copies needs the seal.
#[test]
fn the_last_records_are_not_reordered_in_silence_though_a_resend_was_counted() {
    on_fake_cluster(async |cluster| {
        add_slow_seal(&cluster, 2..4);
        assert_eq!(cluster.read(Start::Last(3)).await, [2, 9, 3]);

        cluster.script().layout.chunks.pop();
        cluster.add_chunk(1, [resent(2)]);
        let unfinalized = Err(Error::Unfinalized { offset: Offset(0) });
        assert_eq!(drain(&mut cluster.reader(Start::Last(2)).await).await, (vec![], unfinalized));
    });
}

#[test]
fn the_last_records_are_not_reordered_in_silence_past_a_void() {
    on_fake_cluster(async |cluster| {
        add_void_and_resend(&cluster);
        let out_of_order = Err(Error::OutOfOrder { offset: offset_of(1, 1) });
        assert_eq!(drain(&mut cluster.reader(Start::Last(3)).await).await, (vec![1, 3], out_of_order));
        let options = ReadOptions { from: Start::Last(4), allow_repeats: true, ..Default::default() };
        let mut reader = cluster.client.reader("/file", options).await.unwrap();
        assert_eq!(drain(&mut reader).await, (vec![1, 3, 2, 4], Ok(())));
    });
}

/// Record 2 is counted by its second copy, since its first was trimmed. By then the reader has no memory of record 3.
#[test]
fn the_last_records_are_not_reordered_in_silence_by_a_reader_that_has_forgotten_their_writer() {
    on_fake_cluster(async |cluster| {
        add_trimmed_first_copy(&cluster);
        cluster.add_chunk(2, [resent(2)]);
        let mut reader = forgetful_reader(4).await;
        let out_of_order = Err(Error::OutOfOrder { offset: offset_of(2, 0) });
        assert_eq!(drain(&mut reader).await, (vec![3, 8, 9], out_of_order));
    });
}

/// As above, but record 3 is trimmed once it has been given, so the look-back can't find it either.
#[test]
fn the_last_records_are_not_reordered_in_silence_after_a_trim_of_a_forgotten_writers_record() {
    on_fake_cluster(async |cluster| {
        add_trimmed_first_copy(&cluster);
        cluster.add_frames(2, |_| vec![frame(3, first(10)), frame(1, resent(2))]);
        let mut reader = forgetful_reader(5).await;
        expect_next(&mut reader, &[3, 8, 9, 10]).await;
        trim_first_chunk(&cluster);
        assert_eq!(drain(&mut reader).await, (vec![], Err(Error::MayRepeat { offset: offset_of(2, 1) })));
    });
}

/// A provisional chunk has five records, of which the first is a writer's record 2, and the third its record 3. Only two can be seen yet.
fn add_short_seal(cluster: &FakeCluster) {
    let frames = [(1, 2), (4, 7), (1, 3), (2, 8), (3, 9)];
    cluster.add_frames(0, |_| frames.map(|(writer, sequence)| frame(writer, first(sequence))).into());
    seal_first_chunk(&mut cluster.script(), 2, true);
}

fn seal_first_chunk(script: &mut Script, frames: u32, is_provisional: bool) {
    let chunk = &mut script.layout.chunks[0];
    (chunk.digest.length, chunk.provisional) = (frames * FRAME_BYTES as u32, is_provisional);
}

/// Record 2 is counted by its second copy, before record 3 can be seen. The reader passes record 3 and forgets it, and a
/// later seal then cuts it. Record 2 must not follow record 3. Three other records go as record 3 appears, so that it
/// would make up the count if it did.
#[test]
fn the_last_records_are_not_reordered_in_silence_after_a_cut_of_a_forgotten_writers_record() {
    on_fake_cluster(async |cluster| {
        add_short_seal(&cluster);
        cluster.add_frames(1, |_| (20..23).map(|sequence| frame(5, first(sequence))).collect());
        cluster.script().layout.chunks[1].provisional = true;
        cluster.add_chunk(2, [resent(2)]);
        let mut reader = forgetful_reader(5).await;
        seal_first_chunk(&mut cluster.script(), 5, true);
        cluster.script().layout.chunks.remove(1);
        cluster.later(10 * SECOND, |script| seal_first_chunk(script, 2, false));
        assert_eq!(drain(&mut reader).await, (vec![2, 7], Ok(())));
    });
}

/// Record 2 is counted by its second copy, and so is left out by a reader that begins after its first and meets record 3.
#[test]
fn a_reader_of_more_records_than_the_file_has_begins_at_its_start() {
    on_fake_cluster(async |cluster| {
        add_short_seal(&cluster);
        cluster.add_chunk(1, [resent(2)]);
        let mut reader = cluster.reader(Start::Last(10)).await;
        seal_first_chunk(&mut cluster.script(), 5, false);
        assert_eq!(drain(&mut reader).await, (vec![2, 7, 3, 8, 9], Ok(())));
    });
}

/// Two writers number from 0 and from 10. Their first copies are in any order, and each resends from any record on. The
/// next chunk has all of those resends and one new record, or stops short of that.
#[test]
fn the_last_records_are_as_many_as_were_asked_for_after_any_failover_with_a_slow_seal() {
    for (stored, turns) in (1..=3).flat_map(|stored| (0..1 << stored).map(move |turns| (stored, turns))) {
        let [ours, theirs] = first_copies(stored, turns).1;
        for from in (0..=ours).flat_map(|ours| (10..=theirs).map(move |theirs| [ours, theirs])) {
            for (short, count) in (0..3).flat_map(|short| (1..6).map(move |count| (short, count))) {
                on_fake_cluster(async move |cluster| {
                    let resends = (from[0]..(ours + 1).saturating_sub(short)).chain(from[1]..=theirs);
                    check_count(&cluster, &first_copies(stored, turns).0, &Vec::from_iter(resends), count)
                        .await;
                });
            }
        }
    }
}

/// Each bit of `turns` says whose record is next. It also gives each writer's next number.
fn first_copies(stored: usize, turns: usize) -> (Vec<u64>, [u64; 2]) {
    let (mut copies, mut next) = (Vec::new(), [0, 10]);
    for writer in (0..stored).map(|nth| turns >> nth & 1) {
        copies.push(next[writer]);
        next[writer] += 1;
    }
    (copies, next)
}

async fn check_count(cluster: &FakeCluster, first_copies: &[u64], resends: &[u64], count: u64) {
    cluster.add_frames(0, |_| first_copies.iter().map(|&it| frame(1 + it / 10, first(it))).collect());
    cluster.script().layout.chunks[0].provisional = true;
    cluster.add_frames(1, |_| resends.iter().map(|&it| frame(1 + it / 10, resent(it))).collect());
    let mut reader = cluster.reader(Start::Last(count)).await;
    cluster.script().layout.chunks[0].provisional = false;
    let (given, end) = drain(&mut reader).await;
    let all = cluster.read(Start::Beginning).await;
    let last = &all[all.len().saturating_sub(count as usize)..];
    let case = format!("the last {count} of {first_copies:?} {resends:?} were {given:?}");
    assert_eq!((given.len(), end), (last.len(), Ok(())), "{case}");
    for writer in 0..2 {
        assert!(given.iter().filter(|it| *it / 10 == writer).is_sorted_by(|a, b| a < b), "{case}");
    }
    assert_eq!(cluster.read(Start::Last(count)).await, last, "{case}");
}

/// A provisional chunk has records 0 to 4. The reader has counted the last three, and has room for them or hasn't.
async fn open_before_a_cut(cluster: &FakeCluster, options: ReadOptions, has_room: bool) -> Reader {
    cluster.add_chunk(0, (0..5).map(first));
    cluster.script().layout.chunks[0].provisional = true;
    let little = Config { reads_ahead: 1, read_bytes: FRAME_BYTES as u32, ..Config::default() };
    let client = Client::new(["coordinator:1".into()], if has_room { Config::default() } else { little });
    client.reader("/file", ReadOptions { from: Start::Last(3), ..options }).await.unwrap()
}

fn cut_records_3_and_4(script: &mut Script) {
    script.layout.chunks[0].digest.length = 3 * FRAME_BYTES as u32;
    script.layout.chunks[0].provisional = false;
}

fn following() -> ReadOptions {
    ReadOptions { follow: true, ..Default::default() }
}

#[test]
fn a_reader_of_the_last_records_does_not_begin_short_after_a_second_seal() {
    for (follow, has_room) in [(true, true), (true, false), (false, true), (false, false)] {
        on_fake_cluster(async move |cluster| {
            let mut reader =
                open_before_a_cut(&cluster, ReadOptions { follow, ..following() }, has_room).await;
            cut_records_3_and_4(&mut cluster.script());
            expect_next(&mut reader, &[0, 1, 2]).await;
            assert!(follow || reader.next().await == Ok(None));
        });
    }
}

/// Their writer then resends the records that were cut, which neither the follower nor its cursor gives again.
#[test]
fn a_follower_gives_the_last_records_that_it_counted_though_a_seal_cuts_them_after_the_first() {
    on_fake_cluster(async |cluster| {
        let mut follower = open_before_a_cut(&cluster, following(), true).await;
        expect_next(&mut follower, &[2]).await;
        cut_records_3_and_4(&mut cluster.script());
        cluster.add_chunk(1, (3..6).map(resent));
        expect_next(&mut follower, &[3]).await;
        assert_eq!(cluster.read(Start::Cursor(follower.cursor())).await, [4, 5]);
        expect_next(&mut follower, &[4, 5]).await;
    });
}

#[test]
fn a_follower_waits_for_the_seal_of_last_records_that_it_holds_back_or_has_no_room_for() {
    for (hold_back_for, has_room) in [(Duration::MAX, true), (Duration::ZERO, false)] {
        on_fake_cluster(async move |cluster| {
            let options = ReadOptions { hold_back_for, ..following() };
            let mut follower = open_before_a_cut(&cluster, options, has_room).await;
            cluster.later(100 * SECOND, cut_records_3_and_4);
            expect_next(&mut follower, &[0, 1, 2]).await;
        });
    }
}

/// Record 3 is in the next chunk, and the reader has no room to read ahead. A follower waits for a seal, so only the
/// loss of committed data can do this to it.
#[test]
fn a_reader_of_the_last_records_says_so_if_some_are_truncated_while_it_reads_them_again() {
    for follow in [true, false] {
        on_fake_cluster(async move |cluster| {
            cluster.add_chunk(0, (0..3).map(first));
            cluster.add_chunk(1, [first(3)]);
            cluster.script().layout.chunks[1].provisional = !follow;
            let config = Config { reads_ahead: 1, read_bytes: 200, locate_chunks: 1, ..Config::default() };
            let options = ReadOptions { from: Start::Last(2), follow, ..Default::default() };
            let client = Client::new(["coordinator:1".into()], config);
            let mut reader = client.reader("/file", options).await.unwrap();
            expect_next(&mut reader, &[2]).await;
            cluster.script().layout.chunks.pop();
            // Python polls like this, with a new call each time.
            let polls = std::future::poll_fn(|context| std::pin::pin!(reader.next()).poll(context));
            let end = runtime::timeout(SECOND, polls).await;
            assert!(matches!(end, Ok(Err(Error::Unavailable(_)))), "{end:?}");
        });
    }
}

/// Its record 5 is the first, second or fourth of its lease.
#[test]
fn a_writer_that_numbers_its_records_backwards_neither_adds_to_the_last_records_nor_takes_from_them() {
    for before in [0, 1, 3] {
        on_fake_cluster(async move |cluster| {
            cluster.add_chunk(0, [first(0)]);
            let others = (0..before).map(|sequence| frame(2, first(sequence)));
            cluster.add_frames(1, |_| others.clone().chain([frame(6, first(5))]).collect());
            cluster.add_frames(2, |_| vec![frame(6, resent(2)), frame(1, first(9))]);
            let all = cluster.read(Start::Beginning).await;
            for count in 1..=all.len() {
                assert_eq!(cluster.read(Start::Last(count as u64)).await, all[all.len() - count..]);
            }
        });
    }
}
