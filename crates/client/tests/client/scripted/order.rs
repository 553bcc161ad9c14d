//! A reader gives each writer's records in order, or fails, whatever has become of a resent record's first copy.

use protocol::frame::Kind;

use super::fake_wide_file::{Stage, WideFile, given, on_wide_cluster};
use super::repeats::{frame, give_up_on, poll, read_past, read_past_late_record, trim_first_chunk};
use super::*;

/// Records 0 to 3 are stored, and an operator gives up on record 2. The writer has sent 1 to 4 into the next chunk.
pub fn add_void_and_resend(cluster: &FakeCluster) {
    cluster.add_chunk(0, (0..4).map(first));
    give_up_on(cluster, 0, 2);
    cluster.add_chunk(1, (1..5).map(resent));
}

#[test]
fn a_writers_records_are_not_reordered_in_silence_after_an_operator_has_given_up_on_a_copy() {
    on_fake_cluster(async |cluster| {
        add_void_and_resend(&cluster);
        let read = read_past(&cluster, Start::Beginning, Error::MayRepeat { offset: offset_of(1, 1) }).await;
        assert_eq!(read, [&[0, 1, 3][..], &[2, 4]]);
    });
}

#[test]
fn a_reader_that_starts_after_a_void_does_not_reorder_in_silence() {
    on_fake_cluster(async |cluster| {
        add_void_and_resend(&cluster);
        let read =
            read_past_late_record(&cluster, cluster.checked_seek(offset_of(0, 3)).await, offset_of(1, 1))
                .await;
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
        for expected in [Ok(0), Ok(1), Ok(3), Err(Error::MayRepeat { offset: offset_of(1, 1) })] {
            assert_eq!(next().await, expected);
        }
    });
}

#[test]
fn a_resend_that_fills_a_void_in_its_writers_order_stops_no_reader_that_began_after_the_void() {
    on_fake_cluster(async |cluster| {
        cluster.add_frames(0, |_| vec![frame(1, first(0)), frame(1, first(1)), frame(2, first(9))]);
        give_up_on(&cluster, 0, 1);
        cluster.add_chunk(1, (0..3).map(resent));
        assert_eq!(cluster.read(Start::Seek(offset_of(0, 2))).await, [9, 1, 2]);
        let read = read_past(&cluster, Start::Beginning, Error::MayRepeat { offset: offset_of(1, 1) }).await;
        assert_eq!(read, [[0, 9], [1, 2]]);
    });
}

#[test]
fn a_job_of_splits_does_not_reorder_in_silence_and_goes_on_once_repeats_are_allowed() {
    on_fake_cluster(async |cluster| {
        add_void_and_resend(&cluster);
        let mut splits = cluster.client.splits("/file", 1).await.unwrap();
        assert_eq!(read_split(&cluster, &splits[0]).await, (vec![0, 1, 3], Ok(())));
        let may_repeat = Err(Error::MayRepeat { offset: offset_of(1, 1) });
        assert_eq!(read_split(&cluster, &splits[1]).await, (vec![], may_repeat));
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
        assert_eq!(given(&mut follower).await, "");
        cluster.file().seal(second);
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
                assert_eq!(given(&mut follower).await, if is_open { "x1" } else { "" });
                {
                    let mut file = cluster.file();
                    file.leases[lease].committed = kept;
                    file.seal_without_tail(lease);
                    let next = grant(&mut file);
                    ["x0", "x1"].into_iter().for_each(|it| file.resend(next, it, first_sent));
                }
                match is_open {
                    true => assert_eq!(
                        follower.next().await,
                        Err(Error::MayRepeat { offset: start + FRAME_BYTES })
                    ),
                    false => assert_eq!(given(&mut follower).await, "x0 x1"),
                }
            });
        }
    }
}

#[test]
fn a_follower_goes_on_when_only_provisional_frames_were_cut() {
    on_wide_cluster(async |cluster| {
        let [first] = cluster.grant();
        let (first_sent, second) = {
            let mut file = cluster.file();
            let first_sent = file.append(first, "x0");
            file.seal(first);
            let second = file.grant();
            file.store(second, "x0", Some(first_sent));
            file.store(second, "y0", None);
            file.end(second, Stage::Provisional);
            (first_sent, second)
        };
        let mut follower = cluster.follower(Start::Beginning).await;
        assert_eq!(given(&mut follower).await, "x0");
        {
            let mut file = cluster.file();
            file.seal_without_tail(second);
            let third = file.grant();
            ["x0", "x1", "y0", "y1"].into_iter().for_each(|it| file.resend(third, it, first_sent));
        }
        assert_eq!(given(&mut follower).await, "x1 y0 y1");
    });
}

/// The later record's lease begins with the void, so the hole may have had an honest first copy.
#[test]
fn a_hole_in_the_lease_of_a_writers_later_record_still_stops_a_reader_after_an_earlier_lease() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, [first(0)]);
        cluster.add_chunk(1, (1..3).map(first));
        give_up_on(&cluster, 1, 0);
        cluster.add_chunk(2, (1..4).map(resent));
        let read = read_past(&cluster, Start::Beginning, Error::MayRepeat { offset: offset_of(2, 0) }).await;
        assert_eq!(read, [[0, 2], [1, 3]]);
    });
}

/// The sequence numbers that a read gives, and the error that it then stops with.
async fn read_until_stop(client: &Client, from: Start, allow_repeats: bool) -> (Vec<u64>, Option<Error>) {
    let options = ReadOptions { from, allow_repeats, ..Default::default() };
    let (mut reader, mut sequences) = (client.reader("/file", options).await.unwrap(), Vec::new());
    loop {
        match reader.next().await {
            Ok(Some(record)) => sequences.push(record.sequence.0),
            ended => return (sequences, ended.err()),
        }
    }
}

/// Below level 3, this may be an honest writer whose record 2 was outstanding, and had its first copy trimmed.
#[test]
fn below_level_3_backward_numbers_in_a_trimmed_file_stop_only_a_reader_that_allows_no_repeats() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, [first(0)]);
        trim_first_chunk(&cluster);
        add_backward_numbers(&cluster, 1);
        let read =
            async |allow_repeats| read_until_stop(&cluster.client, Start::Beginning, allow_repeats).await;
        assert_eq!(read(false).await, (vec![5], Some(Error::OutOfOrder { offset: offset_of(2, 0) })));
        assert_eq!(read(true).await, (vec![5, 2, 9], None));
    });
}

/// Below level 3, this may be an honest writer that was paused, and whose first copy an earlier read has given.
#[test]
fn below_level_3_a_resend_that_points_into_a_trim_stops_only_a_later_read_that_allows_no_repeats() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, [first(0)]);
        trim_first_chunk(&cluster);
        cluster.add_chunk(1, [first(1)]);
        cluster.add_frames(2, |_| vec![frame(1, first(2)), frame(6, resent(0)), frame(1, first(3))]);
        let read = async |from, allow_repeats| read_until_stop(&cluster.client, from, allow_repeats).await;
        let (later, stop) = (Start::Offset(offset_of(2, 0)), Error::MayRepeat { offset: offset_of(2, 1) });
        assert_eq!(read(later.clone(), false).await, (vec![2], Some(stop)));
        assert_eq!(read(later, true).await, (vec![2, 0, 3], None));
        assert_eq!(read(Start::Beginning, false).await, (vec![1, 2, 0, 3], None));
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
