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
fn look_backs_to_mid_frame_padding_and_gaps_report_no_damage_and_are_made_once_for_each_chunk() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, (0..4).map(first));
        cluster.add_chunk(2, (4..8).map(first));
        let in_frames = |chunk| (1..10).rev().map(move |byte| offset_of(chunk, 1) + byte);
        let bounds = [Offset(u64::MAX), offset_of(2, 20)].into_iter().chain(in_frames(2));
        cluster.add_frames(3, |_| resent_from(bounds.chain([offset_of(1, 7)]).chain(in_frames(0))));
        cluster.add_chunk(4, (3..9).map(resent));

        assert_eq!(cluster.read(Start::Offset(offset_of(3, 0))).await, [&[99; 21][..], &[8]].concat());
        assert_eq!(cluster.script().reported, []);
        // Each chunk that has resends is read, listed, and has what lies before it searched.
        assert!(cluster.script().bytes_served as u64 <= (2 * 21 + 8 + 2 * 6 + 29) * FRAME_BYTES);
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
fn look_backs_into_gaps_do_not_make_a_reader_scan_what_lies_before_them() {
    on_fake_cluster(async |cluster| {
        // As on a wide file, each lease leaves most of its range unused, and its last mark is the start of that gap.
        (0..40).for_each(|lease| cluster.add_chunk(10 * lease, (0..10).map(first)));
        cluster.add_frames(400, |_| resent_from((0..9).map(|nth| offset_of(399 - nth, 0))));
        assert_eq!(cluster.read(Start::Offset(offset_of(400, 0))).await, [99; 9]);
        assert!(cluster.script().bytes_served as u64 <= 2 * 9 * FRAME_BYTES);
    });
}

/// A file of 100 records, for a client that looks back over 10 if it allows repeats.
fn limit_look_backs(cluster: &mut FakeCluster) {
    let config = Config { look_back_bytes_max: 10 * FRAME_BYTES, ..cluster.client.config().clone() };
    cluster.client = Client::new(["coordinator:1".into()], config);
    (0..10).for_each(|chunk| cluster.add_chunk(chunk as u32, (10 * chunk..10 * chunk + 10).map(first)));
}

/// Gives the records, how many frames were fetched for them, and the place after them.
async fn read_allowing_repeats(cluster: &FakeCluster, from: Start) -> (Vec<u64>, u64, Start) {
    let served = cluster.script().bytes_served;
    let options = ReadOptions { from, allow_repeats: true, ..Default::default() };
    let mut reader = cluster.client.reader("/file", options).await.unwrap();
    let (records, end) = drain(&mut reader).await;
    end.unwrap();
    (records, (cluster.script().bytes_served - served) as u64 / FRAME_BYTES, super::repeats::saved(&reader))
}

#[test]
fn a_look_back_that_allows_repeats_is_limited_by_what_is_stored_and_not_by_gaps() {
    on_fake_cluster(async |mut cluster| {
        limit_look_backs(&mut cluster);
        // Nobody could read this one, and an honest look-back would wait for it.
        cluster.script().layout.chunks[0].provisional = true;
        cluster.add_frames(1000, |_| {
            let honest = super::repeats::frame(1, (99, Kind::Resent { look_back_to: offset_of(9, 9) }));
            [resent_from((0..10).map(|chunk| offset_of(chunk, 0))), vec![honest]].concat()
        });
        let (records, frames, _) = read_allowing_repeats(&cluster, Start::Offset(offset_of(1000, 0))).await;
        assert_eq!(records, [99; 10]);
        assert!(frames <= 10 + 2 * 11, "{frames}");
    });
}

#[test]
fn a_writer_cannot_make_a_consumer_that_allows_repeats_scan_the_file_for_each_poll() {
    on_fake_cluster(async |mut cluster| {
        limit_look_backs(&mut cluster);
        let mut from = super::repeats::saved(&cluster.reader(Start::End).await);
        for nth in 0..10 {
            let forged = |writer| (WriterId(writer), 99, resent(99).1, vec![99; 100]);
            cluster.add_frames(10 + nth as u32, |_| vec![forged(10 + nth), forged(100 + nth)]);
            let (records, frames, next) = read_allowing_repeats(&cluster, from).await;
            assert_eq!(records, [99, 99]);
            // The search ends with a whole chunk.
            assert!(frames <= 2 + 10 + 8, "{frames}");
            from = next;
        }
    });
}

#[test]
fn a_writer_cannot_make_a_reader_of_the_last_records_scan_the_file_if_that_allows_repeats() {
    on_fake_cluster(async |mut cluster| {
        limit_look_backs(&mut cluster);
        cluster.add_frames(10, |_| resent_from([Offset(0)]));
        let (records, frames, _) = read_allowing_repeats(&cluster, Start::Last(1)).await;
        assert_eq!(records, [99]);
        // It counts them, and then reads them.
        assert!(frames <= 2 * (1 + 10), "{frames}");
    });
}

#[test]
fn the_limit_on_look_backs_repeats_nothing_that_the_reader_has_given() {
    on_fake_cluster(async |mut cluster| {
        limit_look_backs(&mut cluster);
        cluster.add_chunk(10, (0..101).map(resent).filter(|(sequence, _)| sequence % 25 == 0));
        assert_eq!(read_allowing_repeats(&cluster, Start::Beginning).await.0, Vec::from_iter(0..101));
    });
}

#[test]
fn look_backs_that_step_through_trimmed_chunks_cost_requests_for_each_chunk_and_not_each_record() {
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
        assert!(cluster.script().layouts_served < 20 * 10, "{}", cluster.script().layouts_served);
        cluster.checked_seek(offset_of(1001, 0)).await;
    });
}
