//! A reader gives each writer's records in order, or fails, whatever has become of a resent record's first copy.

use protocol::frame::Kind;
use tallyfs_client::Reader;

use super::fake_wide_file::{Stage, WideFile, given, name, on_wide_cluster};
use super::repeats::{frame, give_up_on, poll, read_past_late_record, trim_first_chunk};
use super::*;

/// Records 0 to 3 are stored, and an operator gives up on record 2. The writer has sent 1 to 4 into the next chunk.
fn add_void_and_resend(cluster: &FakeCluster) {
    cluster.add_chunk(0, (0..4).map(first));
    give_up_on(cluster, 0, 2);
    cluster.add_chunk(1, (1..5).map(resent));
}

#[test]
fn a_writers_records_are_not_reordered_in_silence_after_an_operator_has_given_up_on_a_copy() {
    on_fake_cluster(async |cluster| {
        add_void_and_resend(&cluster);
        let read = read_past_late_record(&cluster, Start::Beginning, offset_of(1, 1)).await;
        assert_eq!(read, [&[0, 1, 3][..], &[2, 4]]);
    });
}

#[test]
fn a_reader_that_starts_after_a_void_does_not_reorder_in_silence() {
    on_fake_cluster(async |cluster| {
        add_void_and_resend(&cluster);
        let read = read_past_late_record(&cluster, Start::Offset(offset_of(0, 3)), offset_of(1, 1)).await;
        assert_eq!(read, [&[3][..], &[2, 4]]);
    });
}

#[test]
fn a_follower_from_the_end_does_not_reorder_in_silence_after_a_void_that_it_has_passed() {
    on_fake_cluster(async |cluster| {
        let options = ReadOptions { from: Start::End, follow: true, ..Default::default() };
        let mut follower = cluster.client.reader("/file", options).await.unwrap();
        add_void_and_resend(&cluster);
        let mut next = async || follower.next().await.map(|record| record.unwrap().sequence.0);
        for expected in [Ok(0), Ok(1), Ok(3), Err(Error::OutOfOrder { offset: offset_of(1, 1) })] {
            assert_eq!(next().await, expected);
        }
    });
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
        cluster.add_frames(0, |_| vec![frame(1, first(2)), frame(2, first(9)), frame(1, first(3))]);
        cluster.script().layout.chunks[0].provisional = true;
        cluster.add_chunk(1, (2..4).map(resent));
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
            cluster.add_frames(0, |_| vec![frame(1, first(2)), frame(2, first(9)), frame(1, first(3))]);
            cluster.script().layout.chunks[0].provisional = true;
            cluster.add_chunk(1, [resent(2)]);
            let options = ReadOptions { from: Start::Last(2), follow, ..Default::default() };
            let mut reader = cluster.client.reader("/file", options).await.unwrap();
            cluster.script().layout.chunks[0].provisional = false;
            for sequence in [9, 3] {
                assert_eq!(reader.next().await.unwrap().unwrap().sequence.0, sequence);
            }
            assert!(follow || reader.next().await == Ok(None));
        });
    }
}

/// The second copy of record 2 comes after the first of record 3. A reader that begins between the first copies needs the seal.
#[test]
fn the_last_records_are_not_reordered_in_silence_though_a_resend_was_counted() {
    on_fake_cluster(async |cluster| {
        cluster.add_frames(0, |_| vec![frame(1, first(2)), frame(2, first(9)), frame(1, first(3))]);
        cluster.script().layout.chunks[0].provisional = true;
        cluster.add_chunk(1, (2..4).map(resent));
        assert_eq!(cluster.read(Start::Last(3)).await, [2, 9, 3]);

        cluster.script().layout.chunks.pop();
        cluster.add_chunk(1, [resent(2)]);
        let unfinalized = Err(Error::Unfinalized { offset: Offset(0) });
        assert_eq!(drain(&mut cluster.reader(Start::Last(2)).await).await, (vec![9, 3], unfinalized));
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
        cluster.add_chunk(0, [first(2)]);
        cluster.add_frames(1, |_| vec![frame(1, first(3)), frame(2, first(8)), frame(3, first(9))]);
        trim_first_chunk(&cluster);
        cluster.add_chunk(2, [resent(2)]);
        let config = Config { remembered_writers: 1, ..Config::default() };
        let options = ReadOptions { from: Start::Last(4), ..Default::default() };
        let mut reader =
            Client::new(["coordinator:1".into()], config).reader("/file", options).await.unwrap();
        let out_of_order = Err(Error::OutOfOrder { offset: offset_of(2, 0) });
        assert_eq!(drain(&mut reader).await, (vec![3, 8, 9], out_of_order));
    });
}

/// As above, but record 3 is trimmed once it has been given, so the look-back can't find it either.
#[test]
fn the_last_records_are_not_reordered_in_silence_after_a_trim_of_a_forgotten_writers_record() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, [first(2)]);
        cluster.add_frames(1, |_| vec![frame(1, first(3)), frame(2, first(8)), frame(3, first(9))]);
        trim_first_chunk(&cluster);
        cluster.add_frames(2, |_| vec![frame(3, first(10)), frame(1, resent(2))]);
        let config = Config { remembered_writers: 1, ..Config::default() };
        let options = ReadOptions { from: Start::Last(5), ..Default::default() };
        let mut reader =
            Client::new(["coordinator:1".into()], config).reader("/file", options).await.unwrap();
        for expected in [3, 8, 9, 10] {
            assert_eq!(reader.next().await.unwrap().unwrap().sequence.0, expected);
        }
        trim_first_chunk(&cluster);
        assert_eq!(drain(&mut reader).await, (vec![], Err(Error::MayRepeat { offset: offset_of(2, 1) })));
    });
}

/// Record 2 is counted by its second copy, before record 3 can be seen. The reader gives record 3 and forgets it, and a
/// later seal then cuts it.
#[test]
fn the_last_records_are_not_reordered_in_silence_after_a_cut_of_a_forgotten_writers_record() {
    on_fake_cluster(async |cluster| {
        let frames = [(1, 2), (4, 7), (1, 3), (2, 8), (3, 9)];
        cluster.add_frames(0, |_| frames.map(|(writer, sequence)| frame(writer, first(sequence))).into());
        cluster.add_chunk(1, [resent(2)]);
        let seal = |frames: u32, is_provisional| {
            let chunk = &mut cluster.script().layout.chunks[0];
            (chunk.digest.length, chunk.provisional) = (frames * FRAME_BYTES as u32, is_provisional);
        };
        seal(2, true);
        let config = Config { remembered_writers: 1, ..Config::default() };
        let options = ReadOptions { from: Start::Last(2), ..Default::default() };
        let mut reader =
            Client::new(["coordinator:1".into()], config).reader("/file", options).await.unwrap();
        seal(5, true);
        for expected in [7, 3, 8, 9] {
            assert_eq!(reader.next().await.unwrap().unwrap().sequence.0, expected);
        }
        seal(2, false);
        assert_eq!(drain(&mut reader).await, (vec![], Ok(())));
    });
}

#[test]
fn a_resend_that_fills_a_void_in_its_writers_order_stops_nobody() {
    on_fake_cluster(async |cluster| {
        cluster.add_frames(0, |_| vec![frame(1, first(0)), frame(1, first(1)), frame(2, first(9))]);
        give_up_on(&cluster, 0, 1);
        cluster.add_chunk(1, (0..3).map(resent));
        assert_eq!(cluster.read(Start::Beginning).await, [0, 9, 1, 2]);
    });
}

#[test]
fn a_job_of_splits_does_not_reorder_in_silence_and_goes_on_once_repeats_are_allowed() {
    on_fake_cluster(async |cluster| {
        add_void_and_resend(&cluster);
        let mut splits = cluster.client.splits("/file", 1).await.unwrap();
        assert_eq!(read_split(&cluster, &splits[0]).await, (vec![0, 1, 3], Ok(())));
        let out_of_order = Err(Error::OutOfOrder { offset: offset_of(1, 1) });
        assert_eq!(read_split(&cluster, &splits[1]).await, (vec![], out_of_order));
        splits[1].allow_repeats = true;
        assert_eq!(read_split(&cluster, &splits[1]).await, (vec![2, 4], Ok(())));
    });
}

#[test]
fn a_trim_between_a_writers_outstanding_records_does_not_reorder_them_in_silence() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, (0..2).map(first));
        cluster.add_chunk(1, (2..4).map(first));
        trim_first_chunk(&cluster);
        let (_, from) = poll(&cluster, Start::Beginning).await;
        cluster.add_chunk(2, (1..5).map(resent));
        assert_eq!(
            read_past_late_record(&cluster, Start::Beginning, offset_of(2, 0)).await,
            [[2, 3], [1, 4]]
        );
        assert_eq!(read_past_late_record(&cluster, from, offset_of(2, 0)).await, [&[][..], &[1, 4]]);
    });
}

#[test]
fn a_writer_that_numbers_its_records_backwards_stops_no_reader_of_a_whole_file() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, [first(5)]);
        cluster.add_chunk(1, [(2, Kind::Resent { look_back_to: Offset(0) })]);
        assert_eq!(cluster.read(Start::Beginning).await, [5, 2]);
    });
}

/// Writer 6 sends its record 5, has the lease handed over, and claims to be sending its record 2 again.
fn add_backward_numbers(cluster: &FakeCluster, chunk: u32) {
    cluster.add_frames(chunk, |_| vec![frame(6, first(5))]);
    cluster.add_frames(chunk + 1, |_| vec![frame(6, resent(2)), frame(1, first(9))]);
}

#[test]
fn a_writer_that_numbers_its_records_backwards_stops_no_reader_of_a_file_that_has_lost_nothing() {
    on_fake_cluster(async |cluster| {
        cluster.add_frames(3, |_| vec![frame(1, first(0)), frame(6, first(4))]);
        let (_, from_start) = poll(&cluster, Start::Beginning).await;
        add_backward_numbers(&cluster, 7);
        assert_eq!(cluster.read(from_start).await, [5, 2, 9]);
        assert_eq!(cluster.read(Start::Offset(offset_of(3, 1))).await, [4, 5, 2, 9]);
        assert_eq!(cluster.read(Start::Offset(offset_of(7, 0))).await, [5, 2, 9]);
        for split in cluster.client.splits("/file", 1).await.unwrap() {
            read_split(&cluster, &split).await.1.unwrap();
        }
    });
}

#[test]
fn a_writer_that_numbers_its_records_backwards_stops_nobody_by_a_trim_or_a_void_in_an_earlier_lease() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, [first(0)]);
        cluster.add_chunk(1, (1..4).map(first));
        cluster.add_chunk(2, (4..7).map(first));
        give_up_on(&cluster, 2, 1);
        trim_first_chunk(&cluster);
        let options = ReadOptions { follow: true, ..Default::default() };
        let mut follower = cluster.client.reader("/file", options).await.unwrap();
        add_backward_numbers(&cluster, 3);
        assert_eq!(cluster.read(Start::Beginning).await, [1, 2, 3, 4, 6, 5, 2, 9]);
        for expected in [1, 2, 3, 4, 6, 5, 2, 9] {
            assert_eq!(follower.next().await.unwrap().unwrap().sequence.0, expected);
        }
    });
}

#[test]
fn a_writer_that_numbers_its_records_backwards_stops_no_follower_from_the_end_by_a_later_failover() {
    on_wide_cluster(async |cluster| {
        let [lease] = cluster.grant();
        cluster.file().append(lease, "y0");
        let mut follower = cluster.follower(Start::End).await;
        cluster.file().seal(lease);
        let [second] = cluster.grant();
        cluster.file().store(second, "x5", None);
        cluster.file().end(second, Stage::Provisional);
        let [third] = cluster.grant();
        cluster.file().resend(third, "x2", Offset(0));
        cluster.file().append(third, "y1");
        assert_eq!(given(&mut follower).await, "x5 x2 y1");
    });
}

/// The reader starts between x0 and x1. The lease then loses both, to a second seal or on all three of its disks.
#[test]
fn a_seal_that_cuts_a_lease_before_a_readers_start_does_not_reorder_in_silence() {
    for grant in [WideFile::grant_exclusive as fn(&mut _) -> _, WideFile::grant] {
        for (is_open, kept) in [(true, 0), (true, 3), (false, 0), (false, 1)] {
            on_wide_cluster(async move |cluster| {
                let lease = grant(&mut cluster.file());
                (0..kept).for_each(|nth| _ = cluster.file().append(lease, &format!("y{nth}")));
                let [first_sent, start] = ["x0", "x1"].map(|it| cluster.file().append(lease, it));
                if !is_open {
                    cluster.file().end(lease, Stage::Provisional);
                    cluster.file().leases[lease].committed = kept;
                }
                let mut follower = cluster.follower(Start::Seek(start)).await;
                assert_eq!(name(&follower.next().await.unwrap().unwrap()), "x1");
                let offset = {
                    let mut file = cluster.file();
                    file.leases[lease].committed = kept;
                    file.seal_without_tail(lease);
                    let next = grant(&mut file);
                    file.resend(next, "x0", first_sent);
                    file.leases[next].offset_of(0)
                };
                assert_eq!(follower.next().await, Err(Error::OutOfOrder { offset }));
            });
        }
    }
}

/// To a reader, this is an honest writer whose record 2 was outstanding, and had its first copy trimmed.
#[test]
#[should_panic(expected = "OutOfOrder")] // Known bug X11
fn a_writer_that_numbers_its_records_backwards_stops_no_reader_of_a_trimmed_file() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, [first(0)]);
        trim_first_chunk(&cluster);
        add_backward_numbers(&cluster, 1);
        assert_eq!(cluster.read(Start::Beginning).await, [5, 2, 9]);
    });
}

/// The reader forgets writer x, but not the writer of the lease's last record. All three disks then lose both records.
#[test]
fn a_reader_that_has_forgotten_a_writer_notices_that_its_open_lease_was_cut() {
    on_wide_cluster(async |cluster| {
        let cluster = cluster.with_config(Config { remembered_writers: 1, ..Config::default() });
        let [lease] = cluster.grant();
        let [first_sent, _] = ["x0", "y0"].map(|it| cluster.file().append(lease, it));
        let mut follower = cluster.follower(Start::Beginning).await;
        assert_eq!(given(&mut follower).await, "x0 y0");
        let offset = {
            let mut file = cluster.file();
            file.leases[lease].committed = 0;
            file.end(lease, Stage::Provisional);
            file.seal_without_tail(lease);
            let next = file.grant();
            file.resend(next, "x0", first_sent);
            file.leases[next].offset_of(0)
        };
        assert_eq!(follower.next().await, Err(Error::MayRepeat { offset }));
    });
}
