//! A reader gives each resent record once, or fails, whatever has become of its first copy.

use protocol::frame::{HEADER_BYTES, Header, Kind};
use protocol::{Sequence, WriterId};
use tallyfs_client::duplicate_filter::{Classification, DuplicateFilter};
use tallyfs_client::{Cursor, Reader};

use super::*;

pub type Frame = (WriterId, u64, Kind, Vec<u8>);

pub fn frame(writer: u64, (sequence, kind): (u64, Kind)) -> Frame {
    (WriterId(writer), sequence, kind, vec![sequence as u8; 100])
}

pub fn saved(reader: &Reader) -> Start {
    Start::Cursor(reader.cursor().to_string().parse().unwrap())
}

/// A reader of this client may look back over this many frames, if it allows repeats.
fn limit_look_backs(cluster: &mut FakeCluster, frames: u64) {
    let config = Config { look_back_bytes_max: frames * FRAME_BYTES, ..cluster.client.config().clone() };
    cluster.client = Client::new(["coordinator:1".into()], config);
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
    let mut reader = cluster.reader(from).await;
    let (before, end) = drain(&mut reader).await;
    assert_eq!(end, Err(Error::OutOfOrder { offset }), "after {before:?}");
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

/// Twenty writers come back from one failover, one after another, and the consumer polls in between. No look-back is
/// longer than a seventh of the limit.
fn poll_while_honest_writers_come_back(limit_frames: u64) {
    on_fake_cluster(async move |mut cluster| {
        limit_look_backs(&mut cluster, limit_frames);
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
fn a_consumer_that_polls_gets_no_repeat_while_honest_writers_come_back() {
    poll_while_honest_writers_come_back(1000);
}

#[test]
fn a_consumer_that_polls_gets_no_repeat_if_its_budget_is_ample() {
    poll_while_honest_writers_come_back(100_000);
}

#[test]
fn a_writer_cannot_make_a_consumer_repeat_another_writers_record() {
    on_fake_cluster(async |mut cluster| {
        limit_look_backs(&mut cluster, 120);
        (0..10).for_each(|chunk| cluster.add_chunk(chunk as u32, (10 * chunk..10 * chunk + 10).map(first)));
        let (_, from) = poll(&cluster, Start::Beginning).await;
        cluster.add_frames(10, |_| vec![frame(666, resent(0))]);
        let (_, from) = poll(&cluster, from).await;

        cluster.add_chunk(11, [(99, Kind::Resent { look_back_to: offset_of(6, 0) }), first(100)]);
        assert_gives_or_fails(&cluster, from, &[100]).await;
    });
}

#[test]
fn a_record_that_is_resent_from_beyond_the_limit_is_not_repeated_by_a_split() {
    on_fake_cluster(async |mut cluster| {
        limit_look_backs(&mut cluster, 50);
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
            cluster.script().layout.chunks[0].provisional = true;
            let (_, from) = read_some(&cluster, Start::Beginning, 4).await;
            let whole = cluster.script().layout.chunks[0].clone();
            cluster.script().layout.chunks[0].holders.truncate(holders);
            (0..2).for_each(|server| cluster.corrupt(server, 0, |_, bytes| bytes[5] ^= 1));

            let mut reader = cluster.reader(from).await;
            let outcome = drain(&mut reader).await;
            assert!(
                matches!(&outcome, (given, Err(Error::Unavailable(_))) if given.is_empty()),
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

/// Repair takes the frame from an excess replica, which no layout lists.
#[test]
#[should_panic(expected = "[2, 3, 4, 5], Ok(())")] // Known bug W841
fn a_new_reader_awaits_a_copy_that_is_damaged_on_all_three_holders() {
    on_fake_cluster(async |cluster| {
        add_failover(&cluster);
        let flip = || (0..3).for_each(|server| cluster.corrupt(server, 0, |_, bytes| bytes[5] ^= 1));
        flip();
        let mut reader = cluster.reader(Start::Seek(offset_of(1, 0))).await;
        let (given, end) = drain(&mut reader).await;
        assert!(given.is_empty() && end.as_ref().is_err_and(Error::is_transient), "{given:?}, {end:?}");
        assert!(end.unwrap_err().to_string().contains("--allow-repeats"));
        flip();
        assert_eq!(drain(&mut reader).await, (vec![4, 5], Ok(())));
    });
}

#[test]
fn a_copy_that_is_damaged_on_all_three_holders_of_a_provisional_seal_is_gone() {
    on_fake_cluster(async |cluster| {
        add_failover(&cluster);
        cluster.script().layout.chunks[0].provisional = true;
        let (_, from) = read_some(&cluster, Start::Beginning, 4).await;
        (0..3).for_each(|server| cluster.corrupt(server, 0, |_, bytes| bytes[5] ^= 1));
        let may_repeat = Err(Error::MayRepeat { offset: offset_of(1, 2) });
        assert_eq!(drain(&mut cluster.reader(from).await).await, (vec![], may_repeat));
    });
}

/// A record of each writer is delivered from a provisional chunk, cut off by a second seal, and resent.
fn reseal_under_a_cursor_with(writers: u64) {
    on_fake_cluster(async move |cluster| {
        let ids = Vec::from_iter(0..writers);
        let add = |from: u32, record: (u64, Kind)| {
            for (index, ids) in (from..).zip(ids.chunks(25)) {
                cluster.add_frames(index, |_| ids.iter().map(|id| frame(*id, record)).collect());
            }
        };
        add(0, first(0));
        cluster.script().layout.chunks.iter_mut().for_each(|chunk| chunk.provisional = true);
        let (_, from) = poll(&cluster, Start::Beginning).await;
        cluster.script().layout.chunks.clear();
        add(100, resent(0));
        let (repeated, end) = drain(&mut cluster.reader(from).await).await;
        assert!(repeated.is_empty(), "{} of {writers} were repeated, and then came {end:?}", repeated.len());
    });
}

#[test]
fn a_cursor_repeats_nothing_after_a_second_seal_with_1025_writers() {
    reseal_under_a_cursor_with(1025);
}

#[test]
fn a_cursor_repeats_nothing_after_a_second_seal_with_1024_writers() {
    reseal_under_a_cursor_with(1024);
}

#[test]
fn a_cursor_does_not_repeat_a_truncated_record_that_it_gave_after_a_later_one() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, (0..4).map(first));
        cluster.script().layout.chunks[0].provisional = true;
        let (sequences, from) = poll(&cluster, Start::Offset(offset_of(0, 3))).await;
        assert_eq!(sequences, [3]);

        cluster.script().layout.chunks[0].digest.length = 2 * FRAME_BYTES as u32;
        cluster.script().layout.chunks[0].provisional = false;
        cluster.add_chunk(1, (2..4).map(resent));
        cluster.script().layout.chunks[1].provisional = true;
        let out_of_order = Err(Error::OutOfOrder { offset: offset_of(1, 0) });
        assert_eq!(drain(&mut cluster.reader(from.clone()).await).await, (vec![], out_of_order));
        let options = ReadOptions { from, allow_repeats: true, ..Default::default() };
        let mut reader = cluster.client.reader("/file", options).await.unwrap();
        assert_eq!(drain(&mut reader).await, (vec![2], Ok(())));
        let from = saved(&reader);

        cluster.script().layout.chunks.pop();
        cluster.add_chunk(2, (2..5).map(resent));
        assert_gives_or_fails(&cluster, from, &[4]).await;
    });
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

/// Here the table is full at two writers, and by default at a million.
#[test]
fn a_reader_whose_table_of_writers_is_full_still_looks_back_for_an_honest_resend() {
    let header = |writer, kind| Header { kind, ..Header::record(WriterId(writer), Sequence(0), b"x") };
    let mut filter = DuplicateFilter::new(Offset(10_000), 2);
    let mut found = filter.begin_look_back(Offset(0)..Offset(10_000), WriterId(666));
    for writer in 1000..2100 {
        found.observe(Offset(writer), &Header { payload_bytes: 256 << 10, ..header(writer, Kind::Record) });
    }
    filter.handle_look_back(found);
    let resend = header(2099, Kind::Resent { look_back_to: Offset(2099) });
    assert_ne!(filter.classify(Offset(10_000), &resend), Classification::First);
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

#[test]
fn a_cursor_with_more_provisional_writers_than_it_can_list_fails_nothing_if_the_seal_stands() {
    on_fake_cluster(async |cluster| {
        let ids = Vec::from_iter(0..1100);
        for (index, ids) in (0..).zip(ids.chunks(25)) {
            cluster.add_frames(index, |_| ids.iter().map(|id| frame(*id, first(0))).collect());
        }
        cluster.script().layout.chunks.iter_mut().for_each(|chunk| chunk.provisional = true);
        let (_, from) = poll(&cluster, Start::Beginning).await;
        cluster.add_frames(100, |_| vec![frame(3, resent(0)), frame(3, resent(1)), frame(5000, resent(2))]);
        assert_eq!(cluster.read(from).await, [1, 2]);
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
        let read = read_past_late_record(&cluster, Start::Beginning, offset_of(2, 1)).await;
        assert_eq!(read, [Vec::from_iter((0..40).step_by(2)), vec![1, 3]]);
        assert_eq!(cluster.read(cluster.checked_seek(offset_of(2, 0)).await).await, [1, 3]);
    });
}

/// The follower forgets the record's writer, and its first copy is then far back, or gone.
#[test]
fn a_follower_from_the_end_does_not_repeat_what_it_has_given_itself() {
    for is_trimmed in [false, true] {
        on_fake_cluster(async move |cluster| {
            let config = Config {
                look_back_bytes_max: 5 * FRAME_BYTES,
                remembered_writers: 2,
                ..cluster.client.config().clone()
            };
            let options = ReadOptions { from: Start::End, follow: true, ..Default::default() };
            let client = Client::new(["coordinator:1".into()], config);
            let mut follower = client.reader("/file", options).await.unwrap();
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

/// Each writer skips every other number, until the filter has no room for their runs.
#[test]
fn writers_that_leave_countless_holes_are_forgotten_and_looked_back_for() {
    let header = |place: u64| Header::record(WriterId(place / 8000), Sequence(place % 8000 * 2), b"x");
    let (mut filter, end) = (DuplicateFilter::new(Offset(0), 1000), 40 * 8000);
    for place in 0..end {
        assert_eq!(filter.classify(Offset(place), &header(place)), Classification::First);
    }
    let resend = |place| Header { kind: Kind::Resent { look_back_to: Offset(0) }, ..header(place) };
    for place in [0, 8000] {
        let Classification::LookBack(range) = filter.classify(Offset(end), &resend(place)) else {
            panic!("the filter has kept every run");
        };
        let mut found = filter.begin_look_back(range.clone(), resend(place).writer);
        (range.start.0..range.end.0).for_each(|place| found.observe(Offset(place), &header(place)));
        filter.handle_look_back(found);
        assert_eq!(filter.classify(Offset(end), &resend(place)), Classification::Duplicate);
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
        cluster.script().layout.version.0 += protocol::messages::recovery::LOST_VERSIONS_MIN;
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

/// A reader begins at record 1, in a provisional chunk. A second seal cuts records 0 and 1, and their producer retries.
#[test]
fn a_kafka_batch_that_was_cut_before_the_readers_start_never_follows_a_later_one() {
    use protocol::frame::{Codec, Pack};
    let pack = Some(Pack { codec: Codec::None, records: 1, appended_bytes: 1, is_kafka: true });
    let batch = |sequence| Header { pack, ..Header::record(WriterId(7), Sequence(sequence), b"x") };
    let mut filter = DuplicateFilter::new(Offset(100), 1000);
    assert_eq!(filter.classify(Offset(100), &batch(1)), Classification::First);
    filter.handle_delivery(Offset(100), &batch(1), true, protocol::ChunkSize::DEFAULT);

    assert_eq!(filter.classify(Offset(1000), &batch(0)), Classification::Late);
    assert_eq!(filter.classify(Offset(1100), &batch(1)), Classification::Duplicate);
    assert_eq!(filter.classify(Offset(1200), &batch(2)), Classification::First);
}

#[test]
fn a_kafka_batch_that_was_cut_never_follows_a_later_one_among_a_crowd_of_writers() {
    use protocol::frame::{Codec, Pack};
    let pack = Some(Pack { codec: Codec::None, records: 1, appended_bytes: 1, is_kafka: true });
    let batch = |writer, sequence| Header::of(WriterId(writer), Sequence(sequence), pack, b"x");
    let mut filter = DuplicateFilter::new(Offset(100), 1000);
    for writer in 1..2000 {
        filter.classify(Offset(100 * writer), &batch(writer, 1));
        filter.handle_delivery(Offset(100 * writer), &batch(writer, 1), true, protocol::ChunkSize::DEFAULT);
    }
    assert_ne!(filter.classify(Offset(1 << 30), &batch(1, 0)), Classification::First, "it came out of order");
}
