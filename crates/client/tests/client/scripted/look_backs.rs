//! Frames whose `look_back_to` a hostile writer chose.

use protocol::frame::{HEADER_BYTES, Header, Kind};
use protocol::{Sequence, WriterId};

use super::*;

/// Each is the only record of a writer of its own, so that none is classified by what another's look-back found.
fn resent_from(bounds: impl IntoIterator<Item = Offset>) -> Vec<(WriterId, u64, Kind, Vec<u8>)> {
    let frame = |(writer, look_back_to)| (WriterId(writer), 99, Kind::Resent { look_back_to }, vec![99; 100]);
    (100..).zip(bounds).map(frame).collect()
}

#[test]
fn look_backs_to_mid_frame_padding_and_gaps_report_no_damage_and_read_each_chunk_once() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, (0..4).map(first));
        cluster.add_chunk(2, (4..8).map(first));
        let in_frames = |chunk| (1..10).rev().map(move |byte| offset_of(chunk, 1) + byte);
        let bounds = [Offset(u64::MAX), offset_of(2, 20)].into_iter().chain(in_frames(2));
        cluster.add_frames(3, |_| resent_from(bounds.chain([offset_of(1, 7)]).chain(in_frames(0))));
        cluster.add_chunk(4, (3..9).map(resent));

        assert_eq!(cluster.read(Start::Offset(offset_of(3, 0))).await, [&[99; 21][..], &[8]].concat());
        assert_eq!(cluster.script().reported, []);
        assert_eq!(cluster.script().bytes_served as u64, (4 + 4 + 21 + 6) * FRAME_BYTES);
    });
}

#[test]
fn a_frame_that_is_hidden_in_a_payload_is_not_taken_for_another_writers() {
    on_fake_cluster(async |cluster| {
        cluster.add_frames(0, |handle| {
            let forged =
                Header::record(WriterId(1), Sequence(1000), b"x").placed(handle, HEADER_BYTES as u32);
            vec![(WriterId(2), 0, Kind::Record, [&forged.encode()[..], b"x"].concat())]
        });
        cluster.add_frames(1, |_| resent_from([Offset(HEADER_BYTES as u64)]));
        cluster.add_chunk(2, [(0, Kind::Resent { look_back_to: offset_of(1, 0) })]);
        assert_eq!(cluster.read(Start::Offset(offset_of(1, 0))).await, [99, 0]);
    });
}

#[test]
fn a_look_back_that_allows_repeats_is_limited_by_what_is_stored_and_not_by_gaps() {
    on_fake_cluster(async |mut cluster| {
        let config = Config { look_back_bytes_max: 40 * FRAME_BYTES, ..cluster.client.config().clone() };
        cluster.client = Client::new(["coordinator:1".into()], config);
        (0..10).for_each(|chunk| cluster.add_chunk(chunk as u32, (10 * chunk..10 * chunk + 10).map(first)));
        // Nobody could read this one, and an honest look-back would wait for it.
        cluster.script().layout.chunks[0].provisional = true;
        cluster.add_frames(1000, |_| resent_from((0..10).map(|chunk| offset_of(chunk, 0))));
        cluster.add_chunk(
            1001,
            (99..101).map(|sequence| (sequence, Kind::Resent { look_back_to: offset_of(9, 9) })),
        );

        let from = Start::Offset(offset_of(1000, 0));
        let options = ReadOptions { from, allow_repeats: true, ..Default::default() };
        let mut reader = cluster.client.reader("/file", options).await.unwrap();
        assert_eq!(drain(&mut reader).await, ([&[99; 10][..], &[100]].concat(), Ok(())));
        assert!(cluster.script().bytes_served as u64 <= (40 + 12) * FRAME_BYTES);
    });
}

#[test]
fn look_backs_into_gaps_do_not_make_a_reader_scan_what_lies_before_them() {
    on_fake_cluster(async |cluster| {
        // As on a wide file, each lease leaves most of its range unused, and its last mark is the start of that gap.
        (0..40).for_each(|lease| cluster.add_chunk(10 * lease, (0..10).map(first)));
        cluster.add_frames(400, |_| resent_from((0..9).map(|nth| offset_of(399 - nth, 0))));
        assert_eq!(cluster.read(Start::Offset(offset_of(400, 0))).await, [99; 9]);
        assert_eq!(cluster.script().bytes_served as u64, 9 * FRAME_BYTES);
    });
}

/// A file of 100 records, for a client that looks back over 10 if it allows repeats.
fn limit_look_backs(cluster: &mut FakeCluster) {
    let config = Config { look_back_bytes_max: 10 * FRAME_BYTES, ..cluster.client.config().clone() };
    cluster.client = Client::new(["coordinator:1".into()], config);
    (0..10).for_each(|chunk| cluster.add_chunk(chunk as u32, (10 * chunk..10 * chunk + 10).map(first)));
}

#[test]
fn a_writer_can_make_a_consumer_scan_the_file_once_for_each_poll_unless_that_allows_repeats() {
    for allow_repeats in [false, true] {
        on_fake_cluster(async move |mut cluster| {
            limit_look_backs(&mut cluster);
            let mut cursor = cluster.reader(Start::End).await.cursor();
            let mut poll = async || {
                let served = cluster.script().bytes_served;
                let from = Start::Cursor(cursor.to_string().parse().unwrap());
                let options = ReadOptions { from, allow_repeats, ..Default::default() };
                let mut reader = cluster.client.reader("/file", options).await.unwrap();
                let (records, _) = drain(&mut reader).await;
                cursor = reader.cursor();
                (records, (cluster.script().bytes_served - served) as u64 / FRAME_BYTES)
            };
            let forged = |writer| (WriterId(writer), 99, resent(99).1, vec![99; 100]);
            for nth in 0..10 {
                cluster.add_frames(10 + nth as u32, |_| vec![forged(10 + nth), forged(100 + nth)]);
                assert_eq!(poll().await, (vec![99, 99], if allow_repeats { 2 } else { 102 + 2 * nth }));
            }

            // An honest resend is recognised either way.
            cluster.add_chunk(20, (100..105).map(first));
            assert_eq!(poll().await.0, [100, 101, 102, 103, 104]);
            cluster.add_chunk(21, [(104, Kind::Resent { look_back_to: offset_of(20, 0) })]);
            assert_eq!(poll().await.0, []);
        });
    }
}

#[test]
fn a_writer_cannot_make_a_reader_of_the_last_records_scan_the_file() {
    on_fake_cluster(async |mut cluster| {
        limit_look_backs(&mut cluster);
        cluster.add_frames(10, |_| resent_from([Offset(0)]));
        assert_eq!(cluster.read(Start::Last(1)).await, [99]);
        assert_eq!(cluster.script().bytes_served as u64, 2 * FRAME_BYTES);
    });
}

#[test]
fn look_backs_that_step_through_trimmed_chunks_do_not_cost_a_request_each() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(1000, (0..4).map(first));
        cluster.script().layout.start = offset_of(1000, 0);
        cluster.script().layout.trimmed_to = offset_of(1000, 0);
        for chunk in 0..20 {
            cluster.add_frames(1001 + chunk as u32, |_| {
                let frames = resent_from((0..25).map(|nth| offset_of(999 - 25 * chunk - nth, 1))).into_iter();
                frames.map(|(id, n, kind, payload)| (WriterId(id.0 + 25 * chunk), n, kind, payload)).collect()
            });
        }
        assert_eq!(cluster.read(Start::Seek(offset_of(1001, 0))).await, [99; 500]);
        assert!(cluster.script().layouts_served < 50);
        cluster.checked_seek(offset_of(1001, 0)).await;
    });
}
