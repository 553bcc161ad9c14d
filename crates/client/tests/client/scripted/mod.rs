//! What a reader makes of bad replicas, provisional seals and trims.

mod changes;
mod fake_cluster;
mod fake_wide_file;
mod last_records;
mod look_backs;
mod lost_ends;
mod lost_history;
mod model;
mod old_cursors;
mod order;
mod packs;
mod repeats;
mod verdicts;
mod wide;
mod wide_limits;
mod wide_random;

use std::time::Duration;

use fake_cluster::{CHUNK_BYTES, FakeCluster, drain, first, on_fake_cluster, resent};
use protocol::ChunkIndex;
use protocol::messages::layout::LayoutTail;
use tallyfs_client::{Client, Config, Error, Offset, ReadOptions, RecordKind, Split, Start, Stop};

const FRAME_BYTES: u64 = 148;
const SECOND: Duration = Duration::from_secs(1);

fn offset_of(chunk: u64, frame: u64) -> Offset {
    Offset(chunk * CHUNK_BYTES + frame * FRAME_BYTES)
}

/// A failover: records 2 and 3 are in both chunks.
fn add_failover(cluster: &FakeCluster) {
    cluster.add_chunk(0, (0..4).map(first));
    cluster.add_chunk(1, (2..5).map(resent).chain([first(5)]));
}

#[test]
fn a_chunk_is_whole_though_each_replica_is_damaged_somewhere() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, (0..20).map(first));
        cluster.corrupt(0, 0, |_, bytes| bytes[335] ^= 1);
        cluster.corrupt(1, 0, |_, bytes| bytes[5 * FRAME_BYTES as usize] ^= 1);
        cluster.corrupt(2, 0, |_, bytes| bytes.truncate(2000));
        assert_eq!(cluster.read(Start::Beginning).await, Vec::from_iter(0..20));
    });
}

#[test]
fn damage_to_every_replica_is_an_error_and_is_reported() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, (0..5).map(first));
        (0..3).for_each(|server| cluster.corrupt(server, 0, |_, bytes| bytes[500] ^= 1));
        let (mut reader, damaged) =
            (cluster.reader(Start::Beginning).await, Error::Damaged { offset: offset_of(0, 3) });
        assert_eq!(drain(&mut reader).await, (vec![0, 1, 2], Err(damaged.clone())));
        assert_eq!(cluster.client.read_at("/file", offset_of(0, 3)).await, Err(damaged));
        assert!(!cluster.script().reported.is_empty());

        cluster.corrupt(1, 0, |_, bytes| bytes[500] ^= 1);
        assert_eq!(drain(&mut reader).await, (vec![3, 4], Ok(())));
    });
}

#[test]
fn a_wrong_offset_is_not_taken_for_damage() {
    on_fake_cluster(async |cluster| {
        add_failover(&cluster);
        for offset in [offset_of(0, 1) + 1, offset_of(0, 9), offset_of(7, 0), Offset(u64::MAX)] {
            assert_eq!(cluster.client.read_at("/file", offset).await, Err(Error::NoRecord { offset }));
        }
        assert_eq!(cluster.client.read_at("/file", offset_of(1, 0)).await.unwrap().sequence.0, 2);
        assert_eq!(cluster.read(Start::Offset(offset_of(0, 1) + 1)).await, [2, 3, 4, 5]);
        assert_eq!(cluster.read(Start::Offset(Offset(u64::MAX))).await, []);
        assert_eq!(cluster.script().reported, []);
    });
}

#[test]
fn paused_servers_cost_far_less_than_a_timeout() {
    on_fake_cluster(async |cluster| {
        (0..10).for_each(|chunk| cluster.add_chunk(chunk, (0..20).map(|n| first(u64::from(chunk) * 20 + n))));
        cluster.servers[..2].iter().for_each(|server| server.pause());
        let began = runtime::now();
        assert_eq!(cluster.read(Start::Beginning).await, Vec::from_iter(0..200));
        assert!(began.elapsed() < cluster.client.config().read_timeout / 4);
    });
}

#[test]
fn a_reader_waits_for_holders_to_adopt_a_seal() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, (0..5).map(first));
        cluster.script().layout.chunks[0].version.0 += 1;
        cluster.later(SECOND, |script| script.replicas.get_mut(&(1, 0)).unwrap().0.0 += 1);
        assert_eq!(cluster.read(Start::Beginning).await, [0, 1, 2, 3, 4]);
    });
}

#[test]
fn an_unsealed_lease_gives_an_error_or_a_wait_and_what_is_verified_only_if_repeats_are_allowed() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, (0..4).map(first));
        cluster.add_chunk(1, (9..12).map(first));
        let mut sealed = cluster.script().layout.clone();
        let mut verified = std::mem::take(&mut cluster.script().layout.chunks);
        verified[0].digest.length = 2 * FRAME_BYTES as u32;
        cluster.script().layout.tail = LayoutTail::Unsealed {
            lease: verified[0].handle.lease,
            indices: ChunkIndex(0)..ChunkIndex(9),
            verified,
        };

        let mut reader = cluster.reader(Start::Beginning).await;
        assert_eq!(drain(&mut reader).await, (vec![], Err(Error::Unsealed { offset: Offset(0) })));
        let options = ReadOptions { allow_repeats: true, ..Default::default() };
        let mut reader = cluster.client.reader("/file", options).await.unwrap();
        assert_eq!(drain(&mut reader).await, (vec![0, 1], Err(Error::Unsealed { offset: offset_of(0, 2) })));
        assert!(matches!(cluster.client.splits("/file", 1).await, Err(Error::Unsealed { .. })));

        let options =
            ReadOptions { from: Start::Cursor(reader.cursor()), follow: true, ..Default::default() };
        let mut follower = cluster.client.reader("/file", options).await.unwrap();
        sealed.chunks.truncate(1);
        cluster.later(100 * SECOND, |script| script.layout = sealed);
        assert_eq!(follower.next().await.unwrap().unwrap().sequence.0, 2);
        assert_eq!(drain(&mut reader).await, (vec![2, 3], Ok(())));
    });
}

#[test]
fn every_cursor_and_every_bound_gives_exactly_the_rest() {
    on_fake_cluster(async |cluster| {
        add_failover(&cluster);
        let mut reader = cluster.reader(Start::Beginning).await;
        for next in 0..6 {
            let cursor = reader.cursor().to_string().parse().unwrap();
            assert_eq!(cluster.read(Start::Cursor(cursor)).await, Vec::from_iter(next..6));
            let to = Some(Stop::Offset(reader.next().await.unwrap().unwrap().offset + next % 2));
            let mut head =
                cluster.client.reader("/file", ReadOptions { to, ..Default::default() }).await.unwrap();
            assert_eq!(drain(&mut head).await.0, Vec::from_iter(0..next + next % 2));
            assert_eq!(cluster.read(Start::Cursor(head.cursor())).await, Vec::from_iter(next + next % 2..6));
        }
    });
}

#[test]
fn splits_share_no_record_and_frames_show_every_copy() {
    on_fake_cluster(async |cluster| {
        add_failover(&cluster);
        let mut parts = Vec::new();
        for split in cluster.client.splits("/file", 1).await.unwrap() {
            parts.push(drain(&mut cluster.client.read_split(&split).await.unwrap()).await.0);
        }
        assert_eq!(parts, [vec![0, 1, 2, 3], vec![4, 5]]);

        let options =
            ReadOptions { from: Start::Offset(offset_of(1, 1)), frames: true, ..Default::default() };
        let mut reader = cluster.client.reader("/file", options).await.unwrap();
        for kind in [RecordKind::Duplicate, RecordKind::Record] {
            assert_eq!(reader.next().await.unwrap().unwrap().kind, kind);
        }
    });
}

#[test]
fn a_provisional_copy_is_trusted_only_once_it_is_confirmed() {
    on_fake_cluster(async |cluster| {
        add_failover(&cluster);
        cluster.script().layout.chunks[0].provisional = true;
        let mut whole = cluster.reader(Start::Beginning).await;
        let mut reader = cluster.reader(Start::Offset(offset_of(1, 0))).await;
        for reader in [&mut whole, &mut reader] {
            assert_eq!(drain(reader).await, (vec![], Err(Error::Unfinalized { offset: offset_of(0, 0) })));
        }
        cluster.later(10 * SECOND, |script| script.layout.chunks[0].provisional = false);
        assert_eq!(drain(&mut reader).await, (vec![4, 5], Ok(())));
        assert_eq!(drain(&mut whole).await, (vec![0, 1, 2, 3, 4, 5], Ok(())));
    });
}

#[test]
fn a_reader_at_an_offset_waits_for_a_chunk_that_has_no_holder_to_be_sealed_again() {
    for (kept, expected) in [(4, &[4, 5][..]), (3, &[3, 4, 5]), (2, &[2, 3, 4, 5])] {
        on_fake_cluster(async move |cluster| {
            add_failover(&cluster);
            let mut resealed = cluster.script().layout.chunks[0].clone();
            resealed.digest.length = kept * FRAME_BYTES as u32;
            cluster.script().layout.chunks[0].provisional = true;
            cluster.script().layout.chunks[0].holders.clear();
            cluster.later(10 * SECOND, |script| script.layout.chunks[0] = resealed);
            assert_eq!(cluster.read(Start::Offset(offset_of(1, 0))).await, expected);
        });
    }
}

#[test]
fn a_reader_that_allows_repeats_goes_round_a_seal_that_is_not_finalized() {
    on_fake_cluster(async |cluster| {
        add_failover(&cluster);
        cluster.script().layout.chunks[0].provisional = true;
        let options =
            ReadOptions { from: Start::Offset(offset_of(1, 0)), allow_repeats: true, ..Default::default() };
        let mut reader = cluster.client.reader("/file", options).await.unwrap();
        assert_eq!(drain(&mut reader).await, (vec![2, 3, 4, 5], Ok(())));
        let options = ReadOptions { from: Start::Last(3), allow_repeats: true, ..Default::default() };
        let mut reader = cluster.client.reader("/file", options).await.unwrap();
        assert_eq!(drain(&mut reader).await, (vec![3, 4, 5], Ok(())));
    });
}

#[test]
fn the_last_records_are_as_many_as_asked_for_though_a_seal_is_finalized_late() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, (0..4).map(first));
        cluster.add_chunk(1, [resent(2), resent(3)]);
        for (count, expected) in [(1, &[3][..]), (2, &[2, 3]), (3, &[1, 2, 3])] {
            cluster.script().layout.chunks[0].provisional = true;
            cluster.later(SECOND, |script| script.layout.chunks[0].provisional = false);
            let mut reader = cluster.reader(Start::Last(count)).await;
            assert_eq!(drain(&mut reader).await, (expected.to_vec(), Ok(())));
        }
    });
}

async fn read_split(cluster: &FakeCluster, split: &Split) -> (Vec<u64>, Result<(), Error>) {
    drain(&mut cluster.client.read_split(split).await.unwrap()).await
}

#[test]
fn splits_give_each_record_once_whenever_a_chunk_is_sealed_again() {
    for (kept, is_reversed) in [(2, false), (2, true), (4, false), (4, true)] {
        on_fake_cluster(async move |cluster| {
            add_failover(&cluster);
            cluster.script().layout.chunks[0].provisional = true;
            let mut splits = cluster.client.splits("/file", 1).await.unwrap();
            cluster.later(10 * SECOND, move |script| {
                script.layout.chunks[0].digest.length = kept * FRAME_BYTES as u32;
                script.layout.chunks[0].provisional = false;
            });
            splits.rotate_left(is_reversed.into());
            let mut parts = Vec::new();
            for split in &splits {
                let (part, end) = read_split(&cluster, split).await;
                parts.push(end.map(|()| part).unwrap());
            }
            parts.rotate_left(is_reversed.into());
            assert_eq!(parts.concat(), [0, 1, 2, 3, 4, 5]);
        });
    }
}

#[test]
fn a_seal_that_is_finalized_soon_costs_a_job_none_of_its_splits() {
    on_fake_cluster(async |cluster| {
        add_failover(&cluster);
        cluster.script().layout.chunks[0].provisional = true;
        cluster.later(SECOND, |script| script.layout.chunks[0].provisional = false);
        assert_eq!(cluster.client.splits("/file", 1).await.unwrap().len(), 2);
    });
}

#[test]
fn a_split_fails_if_a_copy_that_an_earlier_one_may_have_delivered_is_gone() {
    on_fake_cluster(async |cluster| {
        add_failover(&cluster);
        let splits = cluster.client.splits("/file", 1).await.unwrap();
        assert_eq!(read_split(&cluster, &splits[0]).await, (vec![0, 1, 2, 3], Ok(())));

        (0..3).for_each(|server| cluster.corrupt(server, 0, |_, bytes| bytes.fill(0)));
        let may_repeat = Error::MayRepeat { offset: offset_of(1, 0) };
        assert_eq!(read_split(&cluster, &splits[1]).await, (vec![], Err(may_repeat.clone())));
        cluster.script().layout.chunks[0].holders.clear();
        assert!(matches!(read_split(&cluster, &splits[1]).await, (part, Err(_)) if part.is_empty()));
        cluster.script().layout.chunks.remove(0);
        cluster.script().layout.start = offset_of(1, 0);
        cluster.script().layout.trimmed_to = offset_of(1, 0);
        assert_eq!(read_split(&cluster, &splits[1]).await, (vec![], Err(may_repeat)));

        let afresh = cluster.client.splits("/file", 1).await.unwrap();
        assert_eq!(read_split(&cluster, &afresh[0]).await, (vec![2, 3, 4, 5], Ok(())));
    });
}

/// Reads `count` records, and gives them with the place after them, by way of text.
async fn read_some(cluster: &FakeCluster, from: Start, count: usize) -> (Vec<u64>, Start) {
    let (mut reader, mut sequences) = (cluster.reader(from).await, Vec::new());
    while sequences.len() < count {
        sequences.push(reader.next().await.unwrap().unwrap().sequence.0);
    }
    (sequences, Start::Cursor(reader.cursor().to_string().parse().unwrap()))
}

#[test]
fn a_chain_of_cursors_repeats_reorders_and_loses_nothing_though_a_second_seal_cuts_copies() {
    for (start, expected) in [(0, &[0, 1, 2, 3, 4, 5][..]), (1, &[1, 2, 3, 4, 5]), (3, &[2, 3, 4, 5])] {
        on_fake_cluster(async move |cluster| {
            add_failover(&cluster);
            cluster.script().layout.chunks[0].provisional = true;
            cluster.later(10 * SECOND, |script| {
                script.layout.chunks[0].digest.length = 2 * FRAME_BYTES as u32;
                script.layout.chunks[0].provisional = false;
            });
            let (mut sequences, mut from) = (Vec::new(), Start::Offset(offset_of(0, start)));
            while sequences.len() < expected.len() {
                let (more, next) = read_some(&cluster, from, 1).await;
                sequences.extend(more);
                from = next;
            }
            assert_eq!((&sequences[..], cluster.read(from).await), (expected, vec![]));
        });
    }
}

#[test]
fn a_reader_passes_a_provisional_seal_that_ends_where_it_had_got_to() {
    on_fake_cluster(async |cluster| {
        cluster.add_chunk(0, (0..4).map(first));
        cluster.add_chunk(1, [first(4)]);
        let options = ReadOptions { to: Some(Stop::Seek(offset_of(0, 3) + 1)), ..Default::default() };
        let mut reader = cluster.client.reader("/file", options).await.unwrap();
        assert_eq!(drain(&mut reader).await.0, [0, 1, 2, 3]);
        cluster.script().layout.chunks[0].provisional = true;
        assert_eq!(cluster.read(Start::Cursor(reader.cursor())).await, [4]);
    });
}

#[test]
fn a_copy_that_is_only_out_of_reach_is_waited_for() {
    on_fake_cluster(async |cluster| {
        add_failover(&cluster);
        cluster.script().layout.chunks[0].version.0 += 1;
        let from = Start::Offset(offset_of(1, 0));
        let mut reader = cluster.reader(from.clone()).await;
        assert!(matches!(reader.next().await, Err(Error::Unavailable(_))));

        let options = ReadOptions { from, follow: true, ..Default::default() };
        let mut follower = cluster.client.reader("/file", options).await.unwrap();
        cluster.later(100 * SECOND, |script| script.layout.chunks[0].version.0 -= 1);
        assert_eq!(follower.next().await.unwrap().unwrap().sequence.0, 4);
        assert_eq!(drain(&mut reader).await, (vec![4, 5], Ok(())));
    });
}

#[test]
fn a_copy_that_is_damaged_or_lost_or_trimmed_does_not_hide_its_record() {
    on_fake_cluster(async |cluster| {
        add_failover(&cluster);
        let cursor = cluster.reader(Start::Beginning).await.cursor();
        (0..3).for_each(|server| cluster.corrupt(server, 0, |_, bytes| bytes.fill(0)));
        assert_eq!(cluster.read(cluster.checked_seek(offset_of(1, 0)).await).await, [2, 3, 4, 5]);
        cluster.script().layout.chunks[0].holders.clear();
        assert_eq!(cluster.read(cluster.checked_seek(offset_of(1, 0)).await).await, [2, 3, 4, 5]);

        let mut opened_before = cluster.reader(Start::Beginning).await;
        cluster.script().layout.chunks.remove(0);
        cluster.script().layout.start = offset_of(1, 0);
        cluster.script().layout.trimmed_to = offset_of(1, 0);
        assert_eq!(drain(&mut opened_before).await, (vec![], Err(Error::Trimmed { start: offset_of(1, 0) })));
        assert_eq!(cluster.read(Start::Beginning).await, [2, 3, 4, 5]);
        assert_eq!(cluster.read(Start::Last(100)).await, [2, 3, 4, 5]);
        let outcome = drain(&mut cluster.reader(Start::Cursor(cursor)).await).await;
        assert_eq!(outcome, (vec![], Err(Error::Trimmed { start: offset_of(1, 0) })));
    });
}

#[test]
fn the_last_records_are_found_across_gaps_without_reading_the_rest() {
    on_fake_cluster(async |cluster| {
        (0..50).for_each(|chunk| cluster.add_chunk(chunk, (0..4).map(|n| first(u64::from(chunk) * 4 + n))));
        cluster.add_chunk(9000, (200..202).map(first));
        cluster.script().layout.tail = LayoutTail::End { next: ChunkIndex(20_000) };
        assert_eq!(cluster.read(Start::Last(7)).await, Vec::from_iter(195..202));
        assert!(cluster.script().bytes_served as u64 <= 20 * FRAME_BYTES);
        assert_eq!(cluster.read(Start::Last(u64::MAX)).await, Vec::from_iter(0..202));
        assert_eq!(cluster.read(Start::End).await, []);
    });
}

#[test]
fn cancelling_a_read_loses_nothing() {
    on_fake_cluster(async |cluster| {
        add_failover(&cluster);
        let (mut reader, mut sequences) = (cluster.reader(Start::Offset(offset_of(0, 3))).await, Vec::new());
        loop {
            match runtime::timeout(Duration::from_micros(20), reader.next()).await {
                Ok(Ok(Some(record))) => sequences.push(record.sequence.0),
                Ok(end) => break assert_eq!((end, sequences), (Ok(None), vec![3, 4, 5])),
                Err(_) => {}
            }
        }
    });
}
