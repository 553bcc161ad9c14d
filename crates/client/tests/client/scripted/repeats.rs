//! A reader gives each resent record once, or fails, whatever has become of its first copy.

use protocol::frame::{HEADER_BYTES, Header, Kind};
use protocol::messages::amendments::{Amendment, AmendmentKind};
use protocol::{Sequence, WriterId};
use tallyfs_client::{Cursor, Reader};

use super::*;

pub type Frame = (WriterId, u64, Kind, Vec<u8>);

pub fn frame(writer: u64, (sequence, kind): (u64, Kind)) -> Frame {
    (WriterId(writer), sequence, kind, vec![sequence as u8; 100])
}

pub fn saved(reader: &Reader) -> Start {
    Start::Cursor(reader.cursor().to_string().parse().unwrap())
}

/// Reads to the end, and gives the records with the place after them.
pub async fn poll(cluster: &FakeCluster, from: Start) -> (Vec<u64>, Start) {
    let mut reader = cluster.reader(from).await;
    let (sequences, end) = drain(&mut reader).await;
    end.unwrap();
    (sequences, saved(&reader))
}

/// Reads until the late record at `offset` stops the reader, and then on from its cursor with repeats allowed.
pub async fn read_past_late_record(cluster: &FakeCluster, from: Start, offset: Offset) -> [Vec<u64>; 2] {
    read_past(cluster, from, Error::OutOfOrder { offset }).await
}

/// The same for any stop that allowing repeats passes.
pub async fn read_past(cluster: &FakeCluster, from: Start, stop: Error) -> [Vec<u64>; 2] {
    let mut reader = cluster.reader(from).await;
    let (before, end) = drain(&mut reader).await;
    assert_eq!(end, Err(stop), "after {before:?}");
    assert_eq!(drain(&mut reader).await, (vec![], end));
    let (none, end) = drain(&mut cluster.reader(saved(&reader)).await).await;
    assert!(none.is_empty() && end.unwrap_err().to_string().contains("--allow-repeats"), "{none:?}");

    let options = ReadOptions { from: saved(&reader), allow_repeats: true, ..Default::default() };
    let (after, end) = drain(&mut cluster.client.reader("/file", options).await.unwrap()).await;
    end.unwrap();
    [before, after]
}

/// A reader may refuse to go on, but it mustn't give a record again as if it were new.
async fn assert_gives_or_fails(cluster: &FakeCluster, from: Start, expected: &[u64]) {
    let (sequences, end) = drain(&mut cluster.reader(from).await).await;
    assert!(sequences == expected || (end.is_err() && expected.starts_with(&sequences)), "{sequences:?}");
}

pub fn trim_first_chunk(cluster: &FakeCluster) {
    let layout = &mut cluster.script().layout;
    let start = offset_of(u64::from(layout.chunks.remove(0).handle.index.0) + 1, 0);
    (layout.start, layout.trimmed_to) = (start, start);
}

/// Leaves a void in place of a chunk's `nth` frame, as `repair give-up` does.
pub fn give_up_on(cluster: &FakeCluster, chunk: u32, nth: u32) {
    let handle = cluster.script().layout.chunks[chunk as usize].handle;
    let lost = nth * FRAME_BYTES as u32..(nth + 1) * FRAME_BYTES as u32;
    let void = protocol::frame::voids(handle, lost.clone());
    for server in 0..3 {
        cluster.corrupt(server, chunk, |_, bytes| {
            bytes[lost.start as usize..][..void.len()].copy_from_slice(&void)
        });
    }
}

/// Twenty writers come back from one failover, one after another, and the consumer polls in between.
#[test]
fn a_consumer_that_polls_gets_no_repeat_while_honest_writers_come_back() {
    on_fake_cluster(async |cluster| {
        (0..5).for_each(|n| cluster.add_frames(n, |_| (0..20).map(|w| frame(w, first(n.into()))).collect()));
        let (_, mut from) = poll(&cluster, Start::Beginning).await;
        for writer in 0..20 {
            cluster
                .add_frames(5 + writer as u32, |_| vec![frame(writer, resent(4)), frame(writer, first(5))]);
            let (sequences, next) = poll(&cluster, from).await;
            assert_eq!(sequences, [5], "when writer {writer} came back");
            from = next;
        }
    });
}

#[test]
fn a_writer_cannot_make_a_consumer_repeat_another_writers_record() {
    on_fake_cluster(async |cluster| {
        (0..10).for_each(|chunk| cluster.add_chunk(chunk as u32, (10 * chunk..10 * chunk + 10).map(first)));
        let (_, from) = poll(&cluster, Start::Beginning).await;
        cluster.add_frames(10, |_| vec![frame(666, resent(0))]);
        let (_, from) = poll(&cluster, from).await;

        cluster.add_chunk(11, [(99, Kind::Resent { look_back_to: offset_of(6, 0) }), first(100)]);
        assert_gives_or_fails(&cluster, from, &[100]).await;
    });
}

#[test]
fn a_record_that_is_resent_from_far_back_is_not_repeated_by_a_split() {
    on_fake_cluster(async |cluster| {
        cluster.add_frames(0, |_| vec![frame(2, first(200))]);
        (1..10).for_each(|chunk| cluster.add_chunk(chunk as u32, (10 * chunk..10 * chunk + 10).map(first)));
        cluster.add_frames(10, |_| vec![frame(2, resent(200))]);
        let mut copies = 0;
        for split in cluster.client.splits("/file", 1).await.unwrap() {
            copies += read_split(&cluster, &split).await.0.iter().filter(|it| **it == 200).count();
        }
        assert_eq!(copies, 1);
    });
}

#[test]
fn a_cursor_repeats_nothing_in_silence_after_a_trim_to_that_cursor() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, (0..4).map(first));
        let (_, from) = poll(&cluster, Start::Beginning).await;
        cluster.add_chunk(1, (2..5).map(resent));
        assert_gives_or_fails(&cluster, from.clone(), &[4]).await;
        trim_first_chunk(&cluster);
        assert_gives_or_fails(&cluster, from, &[4]).await;
    });
}

#[test]
fn a_cursor_repeats_nothing_in_silence_after_its_copies_are_damaged_everywhere() {
    on_fake_cluster(async |cluster| {
        add_failover(&cluster);
        let (_, from) = read_some(&cluster, Start::Beginning, 4).await;
        (0..3).for_each(|server| cluster.corrupt(server, 0, |_, bytes| bytes.fill(0)));
        assert_gives_or_fails(&cluster, from, &[4, 5]).await;
    });
}

/// A provisional seal names only the replicas that have matched it so far. Here the third is down, and is intact.
#[test]
fn a_copy_that_is_damaged_on_the_holders_of_a_provisional_seal_is_awaited_from_the_other_replica() {
    for holders in [1, 2] {
        on_fake_cluster(async move |cluster| {
            add_failover(&cluster);
            let (_, from) = read_some(&cluster, Start::Beginning, 4).await;
            let whole = cluster.script().layout.chunks[0].clone();
            cluster.script().layout.chunks[0].provisional = true;
            cluster.script().layout.chunks[0].holders.truncate(holders);
            (0..2).for_each(|server| cluster.corrupt(server, 0, |_, bytes| bytes[5] ^= 1));

            let mut reader = cluster.reader(from).await;
            let outcome = drain(&mut reader).await;
            assert!(
                matches!(&outcome, (given, Err(Error::Unfinalized { .. })) if given.is_empty()),
                "{outcome:?}"
            );
            cluster.later(Duration::from_secs(5), |script| script.layout.chunks[0] = whole);
            assert_eq!(drain(&mut reader).await, (vec![4, 5], Ok(())));
        });
    }
}

/// The third disk came back short and is a holder no longer, but repair will take the frame from it.
#[test]
fn a_copy_that_is_damaged_on_the_holders_of_a_finalized_chunk_is_awaited_from_a_former_holder() {
    on_fake_cluster(async |cluster| {
        add_failover(&cluster);
        let (_, cursor) = read_some(&cluster, Start::Beginning, 4).await;
        cluster.script().layout.chunks[0].holders.truncate(2);
        let flip = || (0..2).for_each(|server| cluster.corrupt(server, 0, |_, bytes| bytes[5] ^= 1));
        for from in [cursor, Start::Offset(offset_of(1, 0))] {
            flip();
            let mut reader = cluster.reader(from.clone()).await;
            let (given, end) = drain(&mut reader).await;
            assert!(given.is_empty() && end.as_ref().is_err_and(Error::is_transient), "{given:?}, {end:?}");
            assert!(end.unwrap_err().to_string().contains("--allow-repeats"));
            let options = ReadOptions { from, allow_repeats: true, ..Default::default() };
            let mut lenient = cluster.client.reader("/file", options).await.unwrap();
            assert_eq!(drain(&mut lenient).await, (vec![2, 3, 4, 5], Ok(())));

            flip();
            assert_eq!(drain(&mut reader).await, (vec![4, 5], Ok(())));
        }
    });
}

#[test]
fn a_copy_that_is_damaged_on_all_three_holders_is_gone() {
    on_fake_cluster(async |cluster| {
        add_failover(&cluster);
        let (_, from) = read_some(&cluster, Start::Beginning, 4).await;
        (0..3).for_each(|server| cluster.corrupt(server, 0, |_, bytes| bytes[5] ^= 1));
        let may_repeat = Err(Error::MayRepeat { offset: offset_of(1, 0) });
        assert_eq!(drain(&mut cluster.reader(from).await).await, (vec![], may_repeat));
    });
}

/// A record of each writer is in a provisional chunk, and is resent. A second seal cuts all the first copies, or none.
#[test]
fn a_cursor_gets_each_record_once_after_a_second_seal_that_concerns_many_writers() {
    for is_cut in [false, true] {
        on_fake_cluster(async move |cluster| {
            let ids = Vec::from_iter(0..100);
            let add = |from: u32, record: (u64, Kind)| {
                for (index, ids) in (from..).zip(ids.chunks(25)) {
                    cluster.add_frames(index, |_| ids.iter().map(|id| frame(*id, record)).collect());
                }
            };
            add(0, first(0));
            cluster.script().layout.chunks.iter_mut().for_each(|chunk| chunk.provisional = true);
            let mut reader = cluster.reader(Start::Beginning).await;
            assert_eq!(drain(&mut reader).await, (vec![], Err(Error::Unfinalized { offset: Offset(0) })));
            cluster
                .script()
                .layout
                .chunks
                .retain_mut(|chunk| std::mem::take(&mut chunk.provisional) && !is_cut);
            add(100, (0, Kind::Resent { look_back_to: Offset(0) }));
            assert_eq!(cluster.read(saved(&reader)).await, [0; 100]);
        });
    }
}

/// Record 1 was acknowledged in chunk 2, and that copy is the only one that is left.
#[test]
fn a_copy_that_is_gone_does_not_hide_its_record_though_a_later_copy_of_its_writer_is_left() {
    let lose = |cluster: &FakeCluster| cluster.script().layout.chunks[0].holders.clear();
    let damage = |cluster: &FakeCluster| (0..3).for_each(|s| cluster.corrupt(s, 0, |_, bytes| bytes.fill(0)));
    let ways_to_go: [fn(&FakeCluster); 3] = [trim_first_chunk, lose, damage];
    for take_first_chunk in ways_to_go {
        on_fake_cluster(async move |cluster| {
            cluster.add_chunk(0, (0..2).map(first));
            cluster.add_chunk(1, (2..4).map(first));
            cluster.add_chunk(2, (1..4).map(resent).chain([first(4)]));
            take_first_chunk(&cluster);
            let read =
                read_past_late_record(&cluster, cluster.checked_seek(offset_of(1, 0)).await, offset_of(2, 0));
            assert_eq!(read.await, [[2, 3], [1, 4]]);
            assert_eq!(cluster.read(cluster.checked_seek(offset_of(2, 0)).await).await, [1, 4]);
        });
    }
}

#[test]
fn a_frame_that_is_hidden_in_a_payload_is_not_fetched_by_its_offset() {
    on_fake_cluster(async |cluster| {
        cluster.add_frames(0, |handle| {
            let forged =
                Header::record(WriterId(1), Sequence(1000), b"x").placed(handle, HEADER_BYTES as u32);
            vec![(WriterId(2), 0, Kind::Record, [&forged.encode()[..], b"x"].concat())]
        });
        assert_eq!(cluster.client.read_at("/file", Offset(0)).await.unwrap().writer, WriterId(2));
        let offset = Offset(HEADER_BYTES as u64);
        assert_eq!(cluster.client.read_at("/file", offset).await, Err(Error::NoRecord { offset }));
    });
}

#[test]
fn a_cursor_whose_copies_are_gone_says_so_and_goes_on_once_repeats_are_allowed() {
    let lose = |cluster: &FakeCluster| cluster.script().layout.chunks[0].holders.clear();
    let damage = |cluster: &FakeCluster| (0..3).for_each(|s| cluster.corrupt(s, 0, |_, bytes| bytes.fill(0)));
    let ways_to_go: [fn(&FakeCluster); 3] = [trim_first_chunk, lose, damage];
    for take_first_chunk in ways_to_go {
        on_fake_cluster(async move |cluster| {
            cluster.add_chunk(0, (0..4).map(first));
            let (_, from) = poll(&cluster, Start::Beginning).await;
            cluster.add_frames(1, |_| vec![frame(2, first(9)), frame(1, resent(3)), frame(1, first(4))]);
            take_first_chunk(&cluster);

            let mut reader = cluster.reader(from).await;
            let may_repeat = Err(Error::MayRepeat { offset: offset_of(1, 1) });
            assert_eq!(drain(&mut reader).await, (vec![9], may_repeat.clone()));
            assert_eq!(drain(&mut reader).await, (vec![], may_repeat));
            let options = ReadOptions { from: saved(&reader), allow_repeats: true, ..Default::default() };
            let mut reader = cluster.client.reader("/file", options).await.unwrap();
            assert_eq!(drain(&mut reader).await, (vec![3, 4], Ok(())));
        });
    }
}

#[test]
fn a_trim_of_what_a_cursors_readers_never_read_or_of_what_came_before_the_first_send_fails_nothing() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, (0..2).map(first));
        cluster.add_chunk(1, (2..4).map(first));
        let (_, from_middle) = poll(&cluster, cluster.checked_seek(offset_of(1, 0)).await).await;
        let (_, from_start) = poll(&cluster, Start::Beginning).await;
        trim_first_chunk(&cluster);
        cluster.script().layout.trimmed_to = offset_of(0, 2);
        cluster.add_frames(2, |_| vec![frame(2, (7, Kind::Resent { look_back_to: offset_of(0, 2) }))]);
        assert_eq!(cluster.read(from_start).await, [7]);
        cluster.add_chunk(3, (1..5).map(resent));
        assert_eq!(read_past_late_record(&cluster, from_middle, offset_of(3, 0)).await, [&[7][..], &[1, 4]]);
    });
}

#[test]
fn a_copy_that_is_gone_does_not_hide_its_record_though_copies_on_both_sides_are_left() {
    on_fake_cluster(async |cluster| {
        (0..3).for_each(|chunk| cluster.add_chunk(chunk as u32, (2 * chunk..2 * chunk + 2).map(first)));
        cluster.add_chunk(3, (1..6).map(resent).chain([first(6)]));
        cluster.script().layout.chunks[1].holders.clear();
        assert_eq!(cluster.read(cluster.checked_seek(offset_of(3, 0)).await).await, [2, 3, 6]);
    });
}

/// Reads from `since` to the file's end as Python's `scan(cursor=…)` does, and gives the cursor for the next scan.
async fn scan_to_the_end(cluster: &FakeCluster, since: Cursor) -> (Vec<u64>, Result<Cursor, Error>) {
    let end = match cluster.client.cursor_at_end("/file", &since).await {
        Ok(end) => end,
        error => return (Vec::new(), error),
    };
    let options =
        ReadOptions { from: Start::Cursor(since), to: Some(Stop::Cursor(end.clone())), ..Default::default() };
    let (sequences, outcome) = drain(&mut cluster.client.reader("/file", options).await.unwrap()).await;
    (sequences, outcome.map(|()| end))
}

/// Two scans, during or after the first of which records 2 and 3 are resent, and perhaps cut by a second seal.
fn scan_twice(kept_frames: u32) {
    on_fake_cluster(async move |cluster| {
        cluster.add_chunk(0, (0..4).map(first));
        cluster.script().layout.chunks[0].provisional = true;
        let start = cluster.reader(Start::Beginning).await.cursor();
        let unfinalized = Err(Error::Unfinalized { offset: Offset(0) });
        assert_eq!(scan_to_the_end(&cluster, start.clone()).await, (vec![], unfinalized));

        cluster.later(SECOND, move |script| {
            script.layout.chunks[0].digest.length = kept_frames * FRAME_BYTES as u32;
            script.layout.chunks[0].provisional = false;
        });
        let (earlier, end) = scan_to_the_end(&cluster, start).await;
        cluster.add_chunk(1, (2..5).map(resent));
        let (later, end) = scan_to_the_end(&cluster, end.unwrap()).await;
        assert_eq!(([earlier, later].concat(), end.is_ok()), (vec![0, 1, 2, 3, 4], true));
    });
}

#[test]
fn incremental_scans_repeat_nothing_across_a_failover() {
    scan_twice(4);
}

#[test]
fn incremental_scans_repeat_nothing_across_a_second_seal() {
    scan_twice(2);
}

#[test]
fn incremental_scans_repeat_nothing_in_silence_across_a_trim() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, (0..4).map(first));
        let (_, end) = scan_to_the_end(&cluster, cluster.reader(Start::Beginning).await.cursor()).await;
        cluster.add_chunk(1, (2..5).map(resent));
        trim_first_chunk(&cluster);
        let may_repeat = Err(Error::MayRepeat { offset: offset_of(1, 0) });
        assert_eq!(scan_to_the_end(&cluster, end.unwrap()).await, (vec![], may_repeat));
    });
}

#[test]
fn a_split_or_a_running_reader_of_another_cluster_is_refused() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, (0..4).map(first));
        let splits = cluster.client.splits("/file", 1).await.unwrap();
        let mut reader = cluster.reader(Start::Beginning).await;
        cluster.script().layout.cluster.0 += 1;
        for (sequences, end) in [read_split(&cluster, &splits[0]).await, drain(&mut reader).await] {
            assert!(sequences.is_empty() && end.unwrap_err().to_string().contains("this is cluster"));
        }
    });
}

#[test]
fn a_cursor_repeats_nothing_in_silence_after_an_operator_has_given_up_on_a_copy() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, (0..4).map(first));
        let (_, from) = poll(&cluster, Start::Beginning).await;
        give_up_on(&cluster, 0, 2);
        cluster.add_chunk(1, (1..5).map(resent));
        let may_repeat = Err(Error::MayRepeat { offset: offset_of(1, 1) });
        assert_eq!(drain(&mut cluster.reader(from).await).await, (vec![], may_repeat));
        assert_eq!(cluster.read(cluster.checked_seek(offset_of(1, 0)).await).await, [2, 4]);
    });
}

#[test]
fn a_writer_with_many_holes_among_its_outstanding_records_has_none_of_them_repeated() {
    on_fake_cluster(async |cluster| {
        for chunk in 0..2 {
            cluster.add_chunk(chunk, (0..20).map(|nth| first(u64::from(20 * chunk + nth))));
            (0..10).for_each(|nth| give_up_on(&cluster, chunk, 2 * nth + 1));
        }
        cluster.add_chunk(2, (0..4).map(resent));
        let read = read_past(&cluster, Start::Beginning, Error::MayRepeat { offset: offset_of(2, 1) }).await;
        assert_eq!(read, [Vec::from_iter((0..40).step_by(2)), vec![1, 3]]);
        assert_eq!(cluster.read(cluster.checked_seek(offset_of(2, 0)).await).await, [1, 3]);
    });
}

#[test]
fn a_follower_from_the_end_does_not_repeat_what_it_has_given_itself() {
    for is_trimmed in [false, true] {
        on_fake_cluster(async move |cluster| {
            let options = ReadOptions { from: Start::End, follow: true, ..Default::default() };
            let mut follower = cluster.client.reader("/file", options).await.unwrap();
            let mut next = async || follower.next().await.map(|record| record.unwrap().writer.0);
            cluster.add_frames(0, |_| (0..20).map(|writer| frame(writer, first(0))).collect());
            for writer in 0..20 {
                assert_eq!(next().await, Ok(writer));
            }

            cluster.add_frames(1, |_| vec![frame(0, resent(0)), frame(20, first(0))]);
            if is_trimmed {
                trim_first_chunk(&cluster);
                cluster.script().layout.trimmed_to = offset_of(0, 20);
            }
            let expected =
                if is_trimmed { Err(Error::MayRepeat { offset: offset_of(1, 0) }) } else { Ok(20) };
            assert_eq!(next().await, expected);
        });
    }
}

/// A backup from before the second chunk is restored, and the loss is accepted. The writer had no acknowledgement of
/// record 3, and retries for all that time. A later failover has nothing to do with the loss.
#[test]
fn a_cursor_repeats_nothing_in_silence_after_a_loss_of_history_is_accepted() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, (0..2).map(first));
        cluster.add_chunk(1, (2..4).map(first));
        let (_, from) = poll(&cluster, Start::Beginning).await;
        cluster.script().layout.chunks.pop();
        {
            let mut script = cluster.script();
            script.layout.version.0 += protocol::messages::recovery::LOST_VERSIONS_MIN;
            *script.layout.amended = script.layout.version;
            script.amendments = vec![Amendment {
                version: script.layout.version,
                offsets: offset_of(1, 0)..offset_of(900, 0),
                kind: AmendmentKind::LostHistory,
                retried: Vec::new(),
                kafka_writers: Default::default(),
            }];
            script.layout.tail = LayoutTail::End { next: ChunkIndex(900) };
        }
        let options = ReadOptions { from, allow_gaps: true, ..Default::default() };
        let mut past_the_loss = cluster.client.reader("/file", options).await.unwrap();
        assert_eq!(drain(&mut past_the_loss).await, (vec![], Ok(())));
        let from = saved(&past_the_loss);
        cluster.add_chunk(900, (3..5).map(resent));
        let may_repeat = Err(Error::MayRepeat { offset: offset_of(900, 0) });
        assert_eq!(drain(&mut cluster.reader(from).await).await, (vec![], may_repeat));

        let splits = cluster.client.splits("/file", 1).await.unwrap();
        assert_eq!(read_split(&cluster, &splits[1]).await, (vec![3, 4], Ok(())));
        let (all, from) = poll(&cluster, Start::Beginning).await;
        assert_eq!(all, [0, 1, 3, 4]);
        cluster.add_chunk(905, [(5, Kind::Resent { look_back_to: offset_of(900, 2) })]);
        assert_eq!(cluster.read(from).await, [5]);
    });
}
