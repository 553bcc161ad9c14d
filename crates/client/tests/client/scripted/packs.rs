//! Every promise holds for each record of a pack, as it does for a record in a frame of its own.

use std::ops::Range;

use protocol::frame::{Header, Kind, Pack};
use protocol::pack::{BadPack, Compression, NewRecord, PackBuilder};
use tallyfs_client::*;

use super::fake_cluster::{CHUNK_BYTES, FakeCluster, drain, on_fake_cluster};

const RESENT: Kind = Kind::Resent { look_back_to: Offset(0) };

fn pack(writer: u64, sequences: Range<u64>, kind: Kind) -> (Header, Vec<u8>) {
    let mut builder = PackBuilder::default();
    sequences.clone().for_each(|sequence| builder.push(&NewRecord::of(&[sequence as u8; 100])));
    let (pack, payload) = builder.finish(Compression::Zstd);
    let header = Header::of(WriterId(writer), Sequence(sequences.start), Some(pack), &payload);
    (Header { kind, ..header }, payload.to_vec())
}

/// Twelve records, of which 3 to 6 are in both chunks.
fn add_failover(cluster: &FakeCluster) {
    cluster.add_framed(0, |_| vec![pack(1, 0..3, Kind::Record), pack(1, 3..7, Kind::Record)]);
    cluster.add_framed(1, |_| {
        vec![pack(1, 3..7, RESENT), pack(1, 7..10, RESENT), pack(2, 10..12, Kind::Record)]
    });
}

/// Each record's offset, and the cursor before it, which has been text.
async fn places(reader: &mut Reader) -> Vec<(Offset, Cursor)> {
    let mut places = Vec::new();
    while let Some(offset) = reader.peek().await.unwrap().map(|record| record.offset) {
        places.push((offset, reader.cursor().to_string().parse().unwrap()));
        reader.next_ready().unwrap();
    }
    places
}

async fn read(client: &Client, from: Start, to: Option<Stop>) -> Vec<u64> {
    let mut reader =
        client.reader("/file", ReadOptions { from, to, ..ReadOptions::default() }).await.unwrap();
    let (sequences, end) = drain(&mut reader).await;
    end.map(|()| sequences).unwrap()
}

#[test]
fn every_offset_cursor_and_count_within_a_pack_gives_exactly_its_records() {
    on_fake_cluster(async |cluster| {
        add_failover(&cluster);
        let places = places(&mut cluster.reader(Start::Beginning).await).await;
        assert_eq!(places.len(), 12);
        for (nth, (offset, cursor)) in (0..).zip(places) {
            assert_eq!(cluster.client.read_at("/file", offset).await.unwrap().data[0], nth as u8);
            assert_eq!(cluster.client.read_acknowledged("/file", offset).await.unwrap().sequence.0, nth);
            for from in [Start::Offset(offset), Start::Cursor(cursor.clone()), Start::Last(12 - nth)] {
                assert_eq!(cluster.read(from).await, Vec::from_iter(nth..12));
            }
            for to in [Stop::Offset(offset), Stop::Cursor(cursor)] {
                let options = ReadOptions { to: Some(to), ..ReadOptions::default() };
                let mut bounded = cluster.client.reader("/file", options).await.unwrap();
                assert_eq!(drain(&mut bounded).await, (Vec::from_iter(0..nth), Ok(())));
                assert_eq!(cluster.read(Start::Cursor(bounded.cursor())).await, Vec::from_iter(nth..12));
            }
        }
        let offset = Offset(3);
        assert_eq!(cluster.client.read_at("/file", offset).await, Err(Error::NoRecord { offset }));
        assert_eq!(cluster.script().reported, []);
    });
}

#[test]
fn a_chain_of_cursors_that_takes_a_record_at_a_time_gets_each_once_wherever_it_began() {
    on_fake_cluster(async |cluster| {
        add_failover(&cluster);
        let places = places(&mut cluster.reader(Start::Beginning).await).await;
        let client = &cluster.client;
        for began in [1, 4, 8] {
            let mut from = Start::Offset(places[began].0);
            for sequence in began as u64..12 {
                let mut reader =
                    client.reader("/file", ReadOptions { from, ..ReadOptions::default() }).await.unwrap();
                assert_eq!(reader.next().await.unwrap().unwrap().sequence.0, sequence);
                from = Start::Cursor(reader.cursor().to_string().parse().unwrap());
            }
            assert_eq!(read(client, from, None).await, [0; 0]);
        }
        assert_eq!(cluster.script().reported, []);
    });
}

#[test]
fn a_cursor_within_a_pack_resumes_without_reading_the_start_of_its_chunk() {
    on_fake_cluster(async |cluster| {
        cluster.add_framed(0, |_| (0..20).map(|nth| pack(1, 3 * nth..3 * nth + 3, Kind::Record)).collect());
        let (_, cursor) = places(&mut cluster.reader(Start::Beginning).await).await.pop().unwrap();
        cluster.script().bytes_served = 0;
        assert_eq!(cluster.read(Start::Cursor(cursor)).await, [59]);
        assert_eq!(cluster.script().bytes_served, pack(1, 57..60, Kind::Record).0.frame_bytes());
    });
}

#[test]
fn a_provisional_pack_that_is_cut_comes_whole_from_its_resend() {
    on_fake_cluster(async |cluster| {
        let kept = pack(1, 0..3, Kind::Record);
        let length = kept.0.frame_bytes() as u32;
        cluster.add_framed(0, |_| vec![kept, pack(1, 3..7, Kind::Record)]);
        cluster.script().layout.chunks[0].provisional = true;
        cluster.add_framed(1, |_| vec![pack(1, 3..7, RESENT)]);
        cluster.later(super::SECOND, move |script| {
            script.layout.chunks[0].digest.length = length;
            script.layout.chunks[0].provisional = false;
        });
        let places = places(&mut cluster.reader(Start::Beginning).await).await;
        assert_eq!(places[3].0, Offset(CHUNK_BYTES));
        for (nth, (_, cursor)) in (0..).zip(places) {
            assert_eq!(cluster.read(Start::Cursor(cursor)).await, Vec::from_iter(nth..7));
        }
    });
}

#[test]
fn splits_give_each_packed_record_once() {
    on_fake_cluster(async |cluster| {
        add_failover(&cluster);
        let mut parts = Vec::new();
        for split in cluster.client.splits("/file", 1).await.unwrap() {
            parts.push(drain(&mut cluster.client.read_split(&split).await.unwrap()).await);
        }
        assert_eq!(parts, [(Vec::from_iter(0..7), Ok(())), (Vec::from_iter(7..12), Ok(()))]);
    });
}

#[test]
fn a_pack_that_lies_is_reported_once_and_blocks_nothing() {
    on_fake_cluster(async |cluster| {
        let lying = |kind| {
            let (header, payload) = pack(2, 0..3, kind);
            (Header { pack: header.pack.map(|pack| Pack { records: 5, ..pack }), ..header }, payload)
        };
        cluster.add_framed(0, |_| vec![pack(1, 0..2, Kind::Record)]);
        cluster.add_framed(1, |_| vec![lying(Kind::Record), pack(1, 2..4, Kind::Record)]);
        cluster.add_framed(2, |_| vec![lying(RESENT), pack(1, 4..5, Kind::Record)]);
        let offset = Offset(CHUNK_BYTES);
        let error = Error::Undecodable { offset, writer: WriterId(2), records: 5, cause: BadPack::Count };

        let mut reader = cluster.reader(Start::Beginning).await;
        assert_eq!(drain(&mut reader).await, (vec![0, 1], Err(error.clone())));
        assert_eq!(cluster.read(Start::Cursor(reader.cursor())).await, [2, 3, 4]);
        assert_eq!(drain(&mut reader).await, (vec![2, 3, 4], Ok(())));
        assert!(matches!(cluster.client.read_at("/file", offset).await, Err(Error::Undecodable { .. })));
    });
}

#[test]
fn a_record_has_its_time_key_and_headers() {
    on_fake_cluster(async |cluster| {
        let headers = [("a\"".to_owned(), Bytes::from("1")), ("b".to_owned(), Bytes::new())];
        let mut builder = PackBuilder::default();
        builder.push(&NewRecord { key: Some(b"k"), headers: &headers, value: b"one" });
        builder.push(&NewRecord::of(b"two!"));
        let (pack, payload) = builder.finish(Compression::Zstd);
        let header =
            Header { stamp_us: 1_500_000, ..Header::of(WriterId(1), Sequence(0), Some(pack), &payload) };
        cluster.add_framed(0, |_| vec![(header, payload.to_vec())]);

        let (mut reader, mut json) = (cluster.reader(Start::Beginning).await, Vec::new());
        while let Some(record) = reader.next().await.unwrap() {
            record.write_json(false, &mut json);
        }
        let (writer, time) = (WriterId(1), "1970-01-01T00:00:01.500000Z");
        let expected = format!(
            r#"{{"offset":0,"writer":"{writer}","seq":0,"time":"{time}","key":"aw==","headers":[["a\"","MQ=="],["b",""]],"data":"b25l"}}
{{"offset":1,"writer":"{writer}","seq":1,"time":"{time}","data":"dHdvIQ=="}}
"#
        );
        assert_eq!(String::from_utf8(json).unwrap(), expected);
    });
}
