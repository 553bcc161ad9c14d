//! What a reader makes of bad replicas, unsettled seals and trims.

mod look_backs;
mod stage;

use std::time::Duration;

use protocol::ChunkIndex;
use protocol::messages::layout::LayoutTail;
use stage::{CHUNK_BYTES, Stage, again, drain, first, on_stage};
use tallyfs_client::{Client, Config, Error, Offset, ReadOptions, RecordKind, Split, Start};

const FRAME_BYTES: u64 = 136;
const SECOND: Duration = Duration::from_secs(1);

fn place(chunk: u64, frame: u64) -> Offset {
    Offset(chunk * CHUNK_BYTES + frame * FRAME_BYTES)
}

/// A failover: records 2 and 3 are in both chunks.
fn add_failover(stage: &Stage) {
    stage.add_chunk(0, (0..4).map(first));
    stage.add_chunk(1, (2..5).map(again).chain([first(5)]));
}

#[test]
fn a_chunk_is_whole_though_each_replica_is_damaged_somewhere() {
    on_stage(async |stage| {
        stage.add_chunk(0, (0..20).map(first));
        stage.spoil(0, 0, |_, bytes| bytes[299] ^= 1);
        stage.spoil(1, 0, |_, bytes| bytes[5 * FRAME_BYTES as usize] ^= 1);
        stage.spoil(2, 0, |_, bytes| bytes.truncate(2000));
        assert_eq!(stage.read(Start::Beginning).await, Vec::from_iter(0..20));
    });
}

#[test]
fn damage_to_every_replica_is_an_error_and_is_reported() {
    on_stage(async |stage| {
        stage.add_chunk(0, (0..5).map(first));
        (0..3).for_each(|server| stage.spoil(server, 0, |_, bytes| bytes[500] ^= 1));
        let (mut reader, damaged) =
            (stage.reader(Start::Beginning).await, Error::Damaged { offset: place(0, 3) });
        assert_eq!(drain(&mut reader).await, (vec![0, 1, 2], Err(damaged.clone())));
        assert_eq!(stage.client.read_at("/file", place(0, 3)).await, Err(damaged));
        assert!(!stage.script().reported.is_empty());

        stage.spoil(1, 0, |_, bytes| bytes[500] ^= 1);
        assert_eq!(drain(&mut reader).await, (vec![3, 4], Ok(())));
    });
}

#[test]
fn a_wrong_offset_is_not_taken_for_damage() {
    on_stage(async |stage| {
        add_failover(&stage);
        for offset in [place(0, 1) + 1, place(0, 9), place(7, 0), Offset(u64::MAX)] {
            assert_eq!(stage.client.read_at("/file", offset).await, Err(Error::NoRecord { offset }));
        }
        assert_eq!(stage.client.read_at("/file", place(1, 0)).await.unwrap().sequence.0, 2);
        assert_eq!(stage.read(Start::Offset(place(0, 1) + 1)).await, [2, 3, 4, 5]);
        assert_eq!(stage.read(Start::Offset(Offset(u64::MAX))).await, []);
        assert_eq!(stage.script().reported, []);
    });
}

#[test]
fn paused_servers_cost_far_less_than_a_timeout() {
    on_stage(async |stage| {
        (0..10).for_each(|chunk| stage.add_chunk(chunk, (0..20).map(|n| first(u64::from(chunk) * 20 + n))));
        stage.servers[..2].iter().for_each(|server| server.pause());
        let began = runtime::now();
        assert_eq!(stage.read(Start::Beginning).await, Vec::from_iter(0..200));
        assert!(began.elapsed() < stage.client.config().read_timeout / 4);
    });
}

#[test]
fn a_reader_waits_for_holders_to_adopt_a_seal() {
    on_stage(async |stage| {
        stage.add_chunk(0, (0..5).map(first));
        stage.script().layout.chunks[0].version.0 += 1;
        stage.later(SECOND, |script| script.replicas.get_mut(&(1, 0)).unwrap().0.0 += 1);
        assert_eq!(stage.read(Start::Beginning).await, [0, 1, 2, 3, 4]);
    });
}

#[test]
fn an_unsealed_lease_gives_what_is_verified_and_then_an_error_or_a_wait() {
    on_stage(async |stage| {
        stage.add_chunk(0, (0..4).map(first));
        stage.add_chunk(1, (9..12).map(first));
        let mut sealed = stage.script().layout.clone();
        let mut verified = std::mem::take(&mut stage.script().layout.chunks);
        verified[0].digest.length = 2 * FRAME_BYTES as u32;
        stage.script().layout.tail = LayoutTail::Unsealed {
            lease: verified[0].handle.lease,
            indices: ChunkIndex(0)..ChunkIndex(9),
            verified,
        };

        let mut reader = stage.reader(Start::Beginning).await;
        assert_eq!(drain(&mut reader).await, (vec![0, 1], Err(Error::Unsealed { offset: place(0, 2) })));
        assert!(matches!(stage.client.splits("/file", 1).await, Err(Error::Unsealed { .. })));

        let options =
            ReadOptions { from: Start::Cursor(reader.cursor()), follow: true, ..Default::default() };
        let mut follower = stage.client.reader("/file", options).await.unwrap();
        sealed.chunks.truncate(1);
        stage.later(100 * SECOND, |script| script.layout = sealed);
        assert_eq!(follower.next().await.unwrap().unwrap().sequence.0, 2);
        assert_eq!(drain(&mut reader).await, (vec![2, 3], Ok(())));
    });
}

#[test]
fn every_cursor_and_every_bound_gives_exactly_the_rest() {
    on_stage(async |stage| {
        add_failover(&stage);
        let mut reader = stage.reader(Start::Beginning).await;
        for next in 0..6 {
            let cursor = reader.cursor().to_string().parse().unwrap();
            assert_eq!(stage.read(Start::Cursor(cursor)).await, Vec::from_iter(next..6));
            let to = Some(reader.next().await.unwrap().unwrap().offset + next % 2);
            let mut head =
                stage.client.reader("/file", ReadOptions { to, ..Default::default() }).await.unwrap();
            assert_eq!(drain(&mut head).await.0, Vec::from_iter(0..next + next % 2));
            assert_eq!(stage.read(Start::Cursor(head.cursor())).await, Vec::from_iter(next + next % 2..6));
        }
    });
}

#[test]
fn splits_share_no_record_and_frames_show_every_copy() {
    on_stage(async |stage| {
        add_failover(&stage);
        let mut parts = Vec::new();
        for split in stage.client.splits("/file", 1).await.unwrap() {
            parts.push(drain(&mut stage.client.read_split(&split).await.unwrap()).await.0);
        }
        assert_eq!(parts, [vec![0, 1, 2, 3], vec![4, 5]]);

        let options = ReadOptions { from: Start::Offset(place(1, 1)), frames: true, ..Default::default() };
        let mut reader = stage.client.reader("/file", options).await.unwrap();
        for kind in [RecordKind::Duplicate, RecordKind::Record] {
            assert_eq!(reader.next().await.unwrap().unwrap().kind, kind);
        }
    });
}

#[test]
fn a_provisional_copy_is_trusted_only_once_it_is_confirmed() {
    on_stage(async |stage| {
        add_failover(&stage);
        stage.script().layout.chunks[0].provisional = true;
        assert_eq!(stage.read(Start::Beginning).await, [0, 1, 2, 3, 4, 5]);
        let mut reader = stage.reader(Start::Offset(place(1, 0))).await;
        assert_eq!(drain(&mut reader).await, (vec![], Err(Error::Unsettled { offset: place(0, 0) })));
        stage.later(10 * SECOND, |script| script.layout.chunks[0].provisional = false);
        assert_eq!(drain(&mut reader).await, (vec![4, 5], Ok(())));
    });
}

#[test]
fn a_reader_at_an_offset_waits_for_a_chunk_that_has_no_holder_to_be_sealed_again() {
    for (kept, expected) in [(4, &[4, 5][..]), (3, &[3, 4, 5]), (2, &[2, 3, 4, 5])] {
        on_stage(async move |stage| {
            add_failover(&stage);
            let mut resealed = stage.script().layout.chunks[0].clone();
            resealed.digest.length = kept * FRAME_BYTES as u32;
            stage.script().layout.chunks[0].provisional = true;
            stage.script().layout.chunks[0].holders.clear();
            stage.later(10 * SECOND, |script| script.layout.chunks[0] = resealed);
            assert_eq!(stage.read(Start::Offset(place(1, 0))).await, expected);
        });
    }
}

#[test]
fn a_reader_that_allows_repeats_goes_round_a_seal_that_does_not_settle() {
    on_stage(async |stage| {
        add_failover(&stage);
        stage.script().layout.chunks[0].provisional = true;
        let options =
            ReadOptions { from: Start::Offset(place(1, 0)), allow_repeats: true, ..Default::default() };
        let mut reader = stage.client.reader("/file", options).await.unwrap();
        assert_eq!(drain(&mut reader).await, (vec![2, 3, 4, 5], Ok(())));
        assert_eq!(stage.read(Start::Last(3)).await, [3, 4, 5]);
    });
}

#[test]
fn the_last_records_are_as_many_as_asked_for_though_a_seal_settles_after_they_were_counted() {
    on_stage(async |stage| {
        stage.add_chunk(0, (0..4).map(first));
        stage.add_chunk(1, [again(2), again(3)]);
        for (count, expected) in [(1, &[3][..]), (2, &[2, 3]), (3, &[1, 2, 3])] {
            stage.script().layout.chunks[0].provisional = true;
            let mut reader = stage.reader(Start::Last(count)).await;
            stage.script().layout.chunks[0].provisional = false;
            assert_eq!(drain(&mut reader).await, (expected.to_vec(), Ok(())));
        }
    });
}

#[test]
fn a_reader_of_the_last_records_says_so_if_some_drop_out_after_they_were_counted() {
    on_stage(async |stage| {
        stage.add_chunk(0, (0..4).map(first));
        stage.script().layout.chunks[0].provisional = true;
        let mut reader = stage.reader(Start::Last(2)).await;
        stage.script().layout.chunks.clear();
        stage.add_chunk(0, (0..3).map(first));
        assert_eq!(reader.next().await.unwrap().unwrap().sequence.0, 2);
        // Python polls like this, with a new call each time.
        let polls = std::future::poll_fn(|context| std::pin::pin!(reader.next()).poll(context));
        let end = runtime::timeout(Duration::from_secs(1), polls).await;
        assert!(matches!(end, Ok(Err(Error::Unavailable(_)))), "{end:?}");
    });
}

async fn read_split(stage: &Stage, split: &Split) -> (Vec<u64>, Result<(), Error>) {
    drain(&mut stage.client.read_split(split).await.unwrap()).await
}

#[test]
fn splits_give_each_record_once_whenever_a_chunk_is_sealed_again() {
    for (kept, splits_before) in [2, 4].into_iter().flat_map(|kept| [0, 1, 9].map(|before| (kept, before))) {
        on_stage(async move |stage| {
            add_failover(&stage);
            stage.script().layout.chunks[0].provisional = true;
            let mut sequences = Vec::new();
            for (nth, split) in stage.client.splits("/file", 1).await.unwrap().iter().enumerate() {
                if nth == splits_before {
                    stage.script().layout.chunks[0].digest.length = kept * FRAME_BYTES as u32;
                    stage.script().layout.chunks[0].provisional = false;
                }
                let (part, end) = read_split(&stage, split).await;
                sequences.extend(end.map(|()| part).unwrap());
            }
            assert_eq!(sequences, [0, 1, 2, 3, 4, 5]);
        });
    }
}

#[test]
fn a_seal_that_settles_soon_costs_a_job_none_of_its_splits() {
    on_stage(async |stage| {
        add_failover(&stage);
        stage.script().layout.chunks[0].provisional = true;
        stage.later(SECOND, |script| script.layout.chunks[0].provisional = false);
        assert_eq!(stage.client.splits("/file", 1).await.unwrap().len(), 2);
    });
}

#[test]
fn a_split_fails_if_a_copy_that_an_earlier_one_may_have_delivered_is_gone() {
    on_stage(async |stage| {
        add_failover(&stage);
        let splits = stage.client.splits("/file", 1).await.unwrap();
        assert_eq!(read_split(&stage, &splits[0]).await, (vec![0, 1, 2, 3], Ok(())));

        (0..3).for_each(|server| stage.spoil(server, 0, |_, bytes| bytes.fill(0)));
        let damaged = Error::Damaged { offset: place(0, 0) };
        assert_eq!(read_split(&stage, &splits[1]).await, (vec![], Err(damaged)));
        stage.script().layout.chunks[0].holders.clear();
        assert!(matches!(read_split(&stage, &splits[1]).await, (part, Err(_)) if part.is_empty()));
        stage.script().layout.chunks.remove(0);
        stage.script().layout.start = place(1, 0);
        stage.script().layout.trimmed_to = place(1, 0);
        let trimmed = Error::Trimmed { start: place(1, 0) };
        assert_eq!(read_split(&stage, &splits[1]).await, (vec![], Err(trimmed)));

        let afresh = stage.client.splits("/file", 1).await.unwrap();
        assert_eq!(read_split(&stage, &afresh[0]).await, (vec![2, 3, 4, 5], Ok(())));
    });
}

/// Reads `count` records, and gives them with the place after them, by way of text.
async fn read_some(stage: &Stage, from: Start, count: usize) -> (Vec<u64>, Start) {
    let (mut reader, mut sequences) = (stage.reader(from).await, Vec::new());
    while sequences.len() < count {
        sequences.push(reader.next().await.unwrap().unwrap().sequence.0);
    }
    (sequences, Start::Cursor(reader.cursor().to_string().parse().unwrap()))
}

#[test]
fn a_cursor_repeats_and_loses_nothing_though_its_copies_drop_out() {
    for (start, taken) in [(0, 2), (0, 3), (0, 4), (3, 1)] {
        on_stage(async move |stage| {
            add_failover(&stage);
            stage.script().layout.chunks[0].provisional = true;
            let (mut sequences, mut from) = read_some(&stage, Start::Offset(place(0, start)), taken).await;
            stage.script().layout.chunks[0].digest.length = 2 * FRAME_BYTES as u32;
            stage.script().layout.chunks[0].provisional = false;
            let expected: &[u64] = if start == 0 { &[0, 1, 2, 3, 4, 5] } else { &[3, 2, 4, 5] };
            while sequences.len() < expected.len() {
                let (more, next) = read_some(&stage, from, 1).await;
                sequences.extend(more);
                from = next;
            }
            assert_eq!((&sequences[..], stage.read(from).await), (expected, vec![]));
        });
    }
}

/// A reader that follows the file from its start, and remembers no writer.
async fn forgetful_follower() -> tallyfs_client::Reader {
    let client = Client::new(["coordinator:1".into()], Config { remembered_writers: 0, ..Config::default() });
    client.reader("/file", ReadOptions { follow: true, ..ReadOptions::default() }).await.unwrap()
}

#[test]
fn a_reader_that_forgets_writers_repeats_nothing_though_its_copies_drop_out() {
    on_stage(async |stage| {
        stage.add_chunk(0, (0..4).map(first));
        stage.script().layout.chunks[0].provisional = true;
        let mut reader = forgetful_follower().await;
        let mut next = async || reader.next().await.unwrap().unwrap().sequence.0;
        assert_eq!([next().await, next().await, next().await, next().await], [0, 1, 2, 3]);

        stage.script().layout.chunks[0].digest.length = 2 * FRAME_BYTES as u32;
        stage.script().layout.chunks[0].provisional = false;
        stage.add_chunk(1, (2..5).map(again));
        assert_eq!(next().await, 4);
    });
}

#[test]
fn a_reader_that_forgets_writers_trusts_what_it_passed_in_a_chunk_that_has_since_become_provisional() {
    on_stage(async |stage| {
        stage.add_chunk(0, (0..4).map(first));
        let mut reader = forgetful_follower().await;
        let mut next = async || reader.next().await.unwrap().unwrap().sequence.0;
        assert_eq!([next().await, next().await, next().await, next().await], [0, 1, 2, 3]);

        stage.script().layout.chunks[0].provisional = true;
        stage.add_chunk(1, (2..5).map(again));
        assert_eq!(runtime::timeout(60 * SECOND, next()).await, Ok(4));
    });
}

#[test]
fn a_cursor_trusts_what_it_passed_in_a_chunk_that_has_since_become_provisional() {
    on_stage(async |stage| {
        add_failover(&stage);
        let (_, from) = read_some(&stage, Start::Beginning, 4).await;
        stage.script().layout.chunks[0].provisional = true;
        assert_eq!(stage.read(from.clone()).await, [4, 5]);

        let holders = std::mem::take(&mut stage.script().layout.chunks[0].holders);
        let outcome = drain(&mut stage.reader(from.clone()).await).await;
        assert_eq!(outcome, (vec![], Err(Error::Unsettled { offset: place(0, 0) })));
        stage.later(10 * SECOND, |script| script.layout.chunks[0].holders = holders);
        assert_eq!(stage.read(from).await, [4, 5]);
    });
}

#[test]
fn a_cursor_is_short_again_once_the_seal_has_settled() {
    on_stage(async |stage| {
        stage.add_chunk(0, (0..4).map(first));
        let (_, short) = read_some(&stage, Start::Beginning, 4).await;
        stage.script().layout.chunks[0].provisional = true;
        let (_, long) = read_some(&stage, Start::Beginning, 4).await;
        assert_ne!(long, short);

        stage.script().layout.chunks[0].provisional = false;
        let mut reader = stage.reader(long).await;
        runtime::sleep(SECOND).await;
        assert_eq!(drain(&mut reader).await, (vec![], Ok(())));
        assert_eq!(Start::Cursor(reader.cursor()), short);
    });
}

#[test]
fn a_follower_that_holds_back_waits_for_a_seal_but_not_for_ever() {
    on_stage(async |stage| {
        add_failover(&stage);
        stage.script().layout.chunks[0].provisional = true;
        let options = ReadOptions { follow: true, hold_back_for: 10 * SECOND, ..Default::default() };
        let mut follower = stage.client.reader("/file", options).await.unwrap();
        assert!(runtime::timeout(9 * SECOND, follower.next()).await.is_err());
        assert_eq!(follower.next().await.unwrap().unwrap().sequence.0, 0);
    });
}

#[test]
fn a_copy_that_is_only_out_of_reach_is_waited_for() {
    on_stage(async |stage| {
        add_failover(&stage);
        stage.script().layout.chunks[0].version.0 += 1;
        let from = Start::Offset(place(1, 0));
        let mut reader = stage.reader(from.clone()).await;
        assert!(matches!(reader.next().await, Err(Error::Unavailable(_))));

        let options = ReadOptions { from, follow: true, ..Default::default() };
        let mut follower = stage.client.reader("/file", options).await.unwrap();
        stage.later(100 * SECOND, |script| script.layout.chunks[0].version.0 -= 1);
        assert_eq!(follower.next().await.unwrap().unwrap().sequence.0, 4);
        assert_eq!(drain(&mut reader).await, (vec![4, 5], Ok(())));
    });
}

#[test]
fn a_copy_that_is_damaged_or_lost_or_trimmed_does_not_hide_its_record() {
    on_stage(async |stage| {
        add_failover(&stage);
        let cursor = stage.reader(Start::Beginning).await.cursor();
        (0..3).for_each(|server| stage.spoil(server, 0, |_, bytes| bytes.fill(0)));
        assert_eq!(stage.read(Start::Offset(place(1, 0))).await, [2, 3, 4, 5]);
        stage.script().layout.chunks[0].holders.clear();
        assert_eq!(stage.read(Start::Offset(place(1, 0))).await, [2, 3, 4, 5]);

        let mut opened_before = stage.reader(Start::Beginning).await;
        stage.script().layout.chunks.remove(0);
        stage.script().layout.start = place(1, 0);
        stage.script().layout.trimmed_to = place(1, 0);
        assert_eq!(drain(&mut opened_before).await, (vec![2, 3, 4, 5], Ok(())));
        assert_eq!(stage.read(Start::Last(100)).await, [2, 3, 4, 5]);
        let outcome = drain(&mut stage.reader(Start::Cursor(cursor)).await).await;
        assert_eq!(outcome, (vec![], Err(Error::Trimmed { start: place(1, 0) })));
    });
}

#[test]
fn the_last_records_are_found_across_gaps_without_reading_the_rest() {
    on_stage(async |stage| {
        (0..50).for_each(|chunk| stage.add_chunk(chunk, (0..4).map(|n| first(u64::from(chunk) * 4 + n))));
        stage.add_chunk(9000, (200..202).map(first));
        stage.script().layout.tail = LayoutTail::End { next: ChunkIndex(20_000) };
        assert_eq!(stage.read(Start::Last(7)).await, Vec::from_iter(195..202));
        assert!(stage.script().bytes_served as u64 <= 20 * FRAME_BYTES);
        assert_eq!(stage.read(Start::Last(u64::MAX)).await, Vec::from_iter(0..202));
        assert_eq!(stage.read(Start::End).await, []);
    });
}

#[test]
fn cancelling_a_read_loses_nothing() {
    on_stage(async |stage| {
        add_failover(&stage);
        let (mut reader, mut sequences) = (stage.reader(Start::Offset(place(0, 3))).await, Vec::new());
        loop {
            match runtime::timeout(Duration::from_micros(20), reader.next()).await {
                Ok(Ok(Some(record))) => sequences.push(record.sequence.0),
                Ok(end) => break assert_eq!((end, sequences), (Ok(None), vec![3, 4, 5])),
                Err(_) => {}
            }
        }
    });
}
