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
    cluster.later(SECOND, |script| script.layout.chunks[0].provisional = false);
}

/// A writer's record 2 has been trimmed. Its record 3 is left, before two other writers' records 8 and 9.
fn add_trimmed_first_copy(cluster: &FakeCluster) {
    cluster.add_chunk(0, [first(2)]);
    cluster.add_frames(1, |_| vec![frame(1, first(3)), frame(2, first(8)), frame(3, first(9))]);
    trim_first_chunk(cluster);
}

async fn expect_next(reader: &mut Reader, sequences: &[u64]) {
    for &expected in sequences {
        assert_eq!(reader.next().await.unwrap().unwrap().sequence.0, expected);
    }
}

/// Follows from the last record, which is 3. The first copy of record 2 is just before it.
async fn follow_from_record_3(cluster: &FakeCluster) -> Reader {
    cluster.add_chunk(0, (0..3).map(first));
    cluster.add_chunk(1, [first(3)]);
    let options = ReadOptions { from: Start::Last(1), follow: true, ..Default::default() };
    let mut follower = cluster.client.reader("/file", options).await.unwrap();
    assert_eq!(follower.next().await.unwrap().unwrap().sequence.0, 3);
    follower
}

#[test]
fn a_reader_of_the_last_records_does_not_reorder_a_record_from_before_its_start() {
    on_fake_cluster(async |cluster| {
        let mut follower = follow_from_record_3(&cluster).await;
        trim_first_chunk(&cluster);
        cluster.add_chunk(2, (2..5).map(resent));
        assert_eq!(follower.next().await, Err(Error::OutOfOrder { offset: offset_of(2, 0) }));
    });
}

/// Only the seal can say which record is the last, and whether record 2 is a duplicate.
#[test]
fn a_follower_from_the_last_records_waits_for_a_slow_seal() {
    for (is_cut, expected) in [(false, &[3, 4][..]), (true, &[1, 2, 3, 4])] {
        on_fake_cluster(async move |cluster| {
            cluster.add_chunk(0, (0..3).map(first));
            cluster.add_chunk(1, [first(3)]);
            cluster.script().layout.chunks.iter_mut().for_each(|chunk| chunk.provisional = true);
            cluster.later(100 * SECOND, move |script| {
                script.layout.chunks.iter_mut().for_each(|chunk| chunk.provisional = false);
                if is_cut {
                    script.layout.chunks[0].digest.length = 2 * FRAME_BYTES as u32;
                    script.layout.chunks.remove(1);
                }
            });
            let options = ReadOptions { from: Start::Last(1), ..following() };
            let mut follower = cluster.client.reader("/file", options).await.unwrap();
            cluster.add_chunk(2, (2..5).map(resent));
            expect_next(&mut follower, expected).await;
        });
    }
}

#[test]
fn the_last_records_are_not_short_in_silence_if_a_resend_proves_to_be_a_duplicate() {
    on_fake_cluster(async |cluster| {
        add_slow_seal(&cluster, 2..4);
        let mut reader = cluster.reader(Start::Last(3)).await;
        assert_eq!(drain(&mut reader).await, (vec![2, 9, 3], Ok(())));
        assert_eq!(cluster.read(Start::Last(3)).await, [2, 9, 3]);
    });
}

/// Record 2 is late, and its first copy was trimmed.
#[test]
fn the_last_records_of_a_file_at_rest_stop_at_a_late_resend() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, [first(2)]);
        cluster.add_frames(1, |_| vec![frame(2, first(8)), frame(2, first(9)), frame(1, first(3))]);
        trim_first_chunk(&cluster);
        cluster.add_chunk(2, [resent(2)]);
        let out_of_order = Err(Error::OutOfOrder { offset: offset_of(2, 0) });
        assert_eq!(drain(&mut cluster.reader(Start::Last(2)).await).await, (vec![3], out_of_order));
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
            expect_next(&mut reader, &[9, 3]).await;
            assert!(follow || reader.next().await == Ok(None));
        });
    }
}

#[test]
fn the_last_records_are_not_guessed_while_a_seal_is_not_final() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, (2..4).map(first));
        cluster.script().layout.chunks[0].provisional = true;
        cluster.add_chunk(1, [resent(2)]);
        let opened =
            cluster.client.reader("/file", ReadOptions { from: Start::Last(2), ..Default::default() });
        assert_eq!(opened.await.err(), Some(Error::Unfinalized { offset: Offset(0) }));
    });
}

#[test]
fn the_last_records_are_not_reordered_in_silence_past_a_void() {
    on_fake_cluster(async |cluster| {
        add_void_and_resend(&cluster);
        let out_of_order = Err(Error::OutOfOrder { offset: offset_of(1, 1) });
        assert_eq!(drain(&mut cluster.reader(Start::Last(3)).await).await, (vec![3], out_of_order));
        let options = ReadOptions { from: Start::Last(4), allow_repeats: true, ..Default::default() };
        let mut reader = cluster.client.reader("/file", options).await.unwrap();
        assert_eq!(drain(&mut reader).await, (vec![1, 3, 2, 4], Ok(())));
    });
}

/// Record 2 is counted by its second copy, since its first was trimmed.
#[test]
fn the_last_records_are_not_reordered_in_silence_after_a_trim_of_a_first_copy() {
    on_fake_cluster(async |cluster| {
        add_trimmed_first_copy(&cluster);
        cluster.add_chunk(2, [resent(2)]);
        let mut reader = cluster.reader(Start::Last(4)).await;
        let out_of_order = Err(Error::OutOfOrder { offset: offset_of(2, 0) });
        assert_eq!(drain(&mut reader).await, (vec![3, 8, 9], out_of_order));
    });
}

/// As above, but record 3 is trimmed once it has been given, so the look-back can't find it either.
#[test]
fn the_last_records_are_not_reordered_in_silence_after_a_trim_of_a_record_that_was_given() {
    on_fake_cluster(async |cluster| {
        add_trimmed_first_copy(&cluster);
        cluster.add_frames(2, |_| vec![frame(3, first(10)), frame(1, resent(2))]);
        let mut reader = cluster.reader(Start::Last(5)).await;
        expect_next(&mut reader, &[3, 8, 9, 10]).await;
        trim_first_chunk(&cluster);
        assert_eq!(drain(&mut reader).await, (vec![], Err(Error::MayRepeat { offset: offset_of(2, 1) })));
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
    cluster.later(SECOND / 100, |script| script.layout.chunks[0].provisional = false);
    let mut reader = cluster.reader(Start::Last(count)).await;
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

fn cut_records_3_and_4(script: &mut Script) {
    script.layout.chunks[0].digest.length = 3 * FRAME_BYTES as u32;
    script.layout.chunks[0].provisional = false;
}

fn following() -> ReadOptions {
    ReadOptions { follow: true, ..Default::default() }
}

#[test]
fn a_reader_of_the_last_records_does_not_begin_short_after_a_second_seal() {
    for (follow, count) in [(true, 3), (true, 10), (false, 3), (false, 10)] {
        on_fake_cluster(async move |cluster| {
            cluster.add_chunk(0, (0..5).map(first));
            cluster.script().layout.chunks[0].provisional = true;
            cluster.later(10 * SECOND, cut_records_3_and_4);
            let options = ReadOptions { from: Start::Last(count), follow, ..Default::default() };
            let mut reader = cluster.client.reader("/file", options).await.unwrap();
            expect_next(&mut reader, &[0, 1, 2]).await;
            cluster.add_chunk(1, (3..6).map(resent));
            assert_eq!(cluster.read(Start::Cursor(reader.cursor())).await, [3, 4, 5]);
            match follow {
                true => expect_next(&mut reader, &[3, 4, 5]).await,
                false => assert_eq!(reader.next().await, Ok(None)),
            }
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
