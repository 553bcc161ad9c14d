//! A reader gives each writer's records in order, or fails, whatever has become of a resent record's first copy.

use protocol::frame::Kind;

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

/// The reader starts between records 2 and 3, and can't look back to the first copy of record 2.
#[test]
fn a_reader_of_the_last_records_does_not_reorder_a_record_from_before_its_start() {
    for is_provisional in [false, true] {
        on_fake_cluster(async move |cluster| {
            cluster.add_chunk(0, (0..3).map(first));
            cluster.add_chunk(1, [first(3)]);
            cluster.script().layout.chunks.iter_mut().for_each(|chunk| chunk.provisional = is_provisional);
            let options = ReadOptions { from: Start::Last(1), follow: true, ..Default::default() };
            let mut follower = cluster.client.reader("/file", options).await.unwrap();
            let mut next = async || follower.next().await.map(|record| record.unwrap().sequence.0);
            assert_eq!(next().await, Ok(3));
            if !is_provisional {
                trim_first_chunk(&cluster);
            }
            cluster.add_chunk(2, (2..5).map(resent));
            let out_of_order = Err(Error::OutOfOrder { offset: offset_of(2, 0) });
            assert_eq!(next().await, if is_provisional { out_of_order } else { Ok(4) });
        });
    }
}

/// Record 2 is counted among the last three by its second copy, which comes after the first copy of record 3.
#[test]
fn the_last_records_are_not_reordered_in_silence_though_a_resend_was_counted() {
    on_fake_cluster(async |cluster| {
        cluster.add_frames(0, |_| vec![frame(1, first(2)), frame(2, first(9)), frame(1, first(3))]);
        cluster.script().layout.chunks[0].provisional = true;
        cluster.add_chunk(1, (2..4).map(resent));
        let out_of_order = Err(Error::OutOfOrder { offset: offset_of(1, 0) });
        assert_eq!(drain(&mut cluster.reader(Start::Last(3)).await).await, (vec![9, 3], out_of_order));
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
