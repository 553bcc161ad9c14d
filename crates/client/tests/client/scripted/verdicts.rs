//! At level 3, a reader goes by a provisional seal's commit mark and by the leader's verdicts (S16).

use protocol::level::Level;
use protocol::messages::amendments::{Amendment, AmendmentKind};
use protocol::verdict::{Outcome, Verdict, VerdictRun};
use tallyfs_client::Reader;

use super::fake_cluster::on_fake_cluster_at;
use super::repeats::{poll, saved, trim_first_chunk};
use super::*;

fn at_level_3(test: impl AsyncFn(FakeCluster) + Copy + 'static) {
    on_fake_cluster_at(Level(3), test);
}

/// The verdict on the second chunk of [`add_failover`], whose first two frames have this outcome.
fn verdict(outcome: Outcome) -> Verdict {
    let run = VerdictRun::unlisted(offset_of(1, 0)..offset_of(1, 2), 0);
    let runs = vec![VerdictRun { records: 2, by_offset: outcome, by_number: outcome, ..run }];
    Verdict { offsets: offset_of(1, 0)..offset_of(2, 0), runs }
}

fn dead() -> Verdict {
    verdict(Outcome::Dead { copy: offset_of(0, 2) })
}

async fn open(cluster: &FakeCluster, from: Start, allow_repeats: bool) -> Reader {
    cluster.client.reader("/file", ReadOptions { from, allow_repeats, ..Default::default() }).await.unwrap()
}

fn mark_first_chunk(cluster: &FakeCluster, mark: Offset) {
    let layout = &mut cluster.script().layout;
    layout.chunks[0].provisional = true;
    *layout.marks = vec![(layout.chunks[0].handle.lease.version, mark)];
}

#[test]
fn a_provisional_chunk_is_read_up_to_its_commit_mark_and_passed_if_it_ends_there() {
    at_level_3(async |cluster| {
        cluster.add_chunk(0, (0..4).map(first));
        cluster.add_chunk(1, [first(4)]);
        mark_first_chunk(&cluster, offset_of(0, 2));
        let mut reader = cluster.reader(Start::Beginning).await;
        let unfinalized = Err(Error::Unfinalized { offset: offset_of(0, 2) });
        assert_eq!(drain(&mut reader).await, (vec![0, 1], unfinalized));
        assert_eq!(cluster.client.read_at("/file", offset_of(0, 3)).await.unwrap().sequence.0, 3);
        assert_eq!(drain(&mut open(&cluster, saved(&reader), true).await).await, (vec![2, 3, 4], Ok(())));

        mark_first_chunk(&cluster, offset_of(0, 4));
        assert_eq!(drain(&mut reader).await, (vec![2, 3, 4], Ok(())));
    });
}

#[test]
fn a_reader_waits_at_a_marked_frame_for_its_verdict_and_reads_no_earlier_copy() {
    at_level_3(async |cluster| {
        add_failover(&cluster);
        let mut reader = cluster.reader(Start::Offset(offset_of(1, 0))).await;
        assert_eq!(drain(&mut reader).await, (vec![], Err(Error::Unfinalized { offset: offset_of(1, 0) })));
        assert_eq!(cluster.client.read_at("/file", offset_of(1, 0)).await.unwrap().sequence.0, 2);

        let options = ReadOptions { from: saved(&reader), follow: true, ..Default::default() };
        let mut follower = cluster.client.reader("/file", options).await.unwrap();
        assert!(runtime::timeout(100 * SECOND, follower.next()).await.is_err());
        assert_eq!(follower.seal_watch().waiting(), Some(Error::Unfinalized { offset: offset_of(1, 0) }));
        cluster.script().verdicts.push(dead());
        (0..3).for_each(|server| cluster.corrupt(server, 0, |_, bytes| bytes.fill(0)));
        assert_eq!(follower.next().await.unwrap().unwrap().sequence.0, 4);
        assert_eq!(drain(&mut reader).await, (vec![4, 5], Ok(())));
        assert_eq!(cluster.script().reported, []);
    });
}

#[test]
fn a_reader_that_allows_repeats_drops_duplicates_with_or_without_a_verdict() {
    for verdicts in [0, 1] {
        at_level_3(async move |cluster| {
            add_failover(&cluster);
            cluster.script().verdicts = vec![dead(); verdicts];
            for (from, expected) in [(offset_of(0, 0), &[0, 1, 2, 3, 4, 5][..]), (offset_of(1, 0), &[4, 5])] {
                let mut reader = open(&cluster, Start::Offset(from), true).await;
                assert_eq!(drain(&mut reader).await, (expected.to_vec(), Ok(())));
            }
        });
    }
}

/// Repair may yet take the first copy from an excess replica, which no layout lists.
#[test]
fn only_a_seek_or_a_reader_that_allows_repeats_gets_a_duplicate_whose_copy_is_damaged_on_three_holders() {
    at_level_3(async |cluster| {
        add_failover(&cluster);
        cluster.script().verdicts.push(dead());
        let (_, cursor) = read_some(&cluster, Start::Beginning, 4).await;
        let start = offset_of(1, 0);
        assert_eq!(cluster.read(Start::Seek(start)).await, [4, 5]);

        (0..3).for_each(|server| {
            cluster.corrupt(server, 0, |_, bytes| bytes[2 * FRAME_BYTES as usize + 99] ^= 1)
        });
        for from in [cursor, Start::Offset(start), Start::Last(2)] {
            assert_eq!(cluster.read(from).await, [4, 5]);
        }
        assert_eq!(cluster.read(Start::Seek(start)).await, [2, 4, 5]);
        assert_eq!(
            drain(&mut open(&cluster, Start::Offset(start), true).await).await,
            (vec![2, 4, 5], Ok(()))
        );
    });
}

#[test]
fn a_doubtful_frame_stops_every_reader_that_may_have_had_its_copy_or_a_later_record() {
    for follows_later_record in [false, true] {
        at_level_3(async move |cluster| {
            cluster.add_chunk(0, (0..4).map(first));
            let (_, cursor) = poll(&cluster, Start::Beginning).await;
            cluster.add_chunk(1, (2..5).map(resent).chain([first(5)]));
            trim_first_chunk(&cluster);
            let offset = offset_of(1, 0);
            cluster
                .script()
                .verdicts
                .push(verdict(Outcome::Doubtful { follows_later_record, gone_to: offset }));

            for from in [cursor, Start::Offset(offset)] {
                let stop = drain(&mut cluster.reader(from.clone()).await).await;
                assert_eq!(stop, (vec![], Err(Error::MayRepeat { offset })));
                assert_eq!(drain(&mut open(&cluster, from, true).await).await, (vec![2, 3, 4, 5], Ok(())));
            }
            for from in [Start::Beginning, Start::Seek(offset), Start::Last(4)] {
                assert_eq!(cluster.read(from).await, [2, 3, 4, 5]);
            }

            cluster.add_chunk(2, [resent(1)]);
            let offsets = offset_of(2, 0)..offset_of(2, 1);
            let outcome = Outcome::Doubtful { follows_later_record, gone_to: offset };
            let run = VerdictRun { by_offset: outcome, ..VerdictRun::unlisted(offsets.clone(), 0) };
            let expected = match follows_later_record {
                true => (vec![5], Err(Error::OutOfOrder { offset: offsets.start })),
                false => (vec![5, 1], Ok(())),
            };
            cluster.script().verdicts.push(Verdict { offsets, runs: vec![run] });
            assert_eq!(drain(&mut cluster.reader(Start::Last(2)).await).await, expected);
        });
    }
}

/// A Kafka consumer is told where to go on by the position of its reader.
#[test]
fn a_reader_that_stops_at_a_doubtful_frame_has_passed_the_duplicates_before_it() {
    at_level_3(async |cluster| {
        add_failover(&cluster);
        let offset = offset_of(1, 2);
        let outcome = Outcome::Doubtful { follows_later_record: false, gone_to: offset_of(1, 0) };
        let mut verdict = dead();
        verdict
            .runs
            .push(VerdictRun { by_offset: outcome, ..VerdictRun::unlisted(offset..offset_of(1, 3), 2) });
        cluster.script().verdicts.push(verdict);
        let mut reader = cluster.reader(Start::Offset(offset_of(1, 0))).await;
        assert_eq!(drain(&mut reader).await, (vec![], Err(Error::MayRepeat { offset })));
        assert_eq!(reader.cursor().offset(), offset);
    });
}

#[test]
fn a_frame_that_is_trimmed_before_its_verdict_comes_is_trimmed_like_any_other() {
    at_level_3(async |cluster| {
        add_failover(&cluster);
        cluster.add_chunk(2, [first(6)]);
        trim_first_chunk(&cluster);
        let (mut new, mut resumed) =
            (cluster.reader(Start::Beginning).await, cluster.reader(Start::Offset(offset_of(1, 0))).await);
        for reader in [&mut new, &mut resumed] {
            assert!(runtime::timeout(SECOND, reader.next()).await.is_err());
        }
        trim_first_chunk(&cluster);
        for reader in [&mut new, &mut resumed] {
            assert_eq!(drain(reader).await, (vec![], Err(Error::Trimmed { start: offset_of(2, 0) })));
        }
    });
}

#[test]
fn a_reader_that_allows_repeats_goes_on_if_a_frame_is_cut_before_its_verdict_comes() {
    at_level_3(async |cluster| {
        cluster.add_chunk(0, (0..2).map(first));
        cluster.add_chunk(1, [first(2), resent(3)]);
        cluster.add_chunk(2, [first(4)]);
        cluster.script().layout.chunks[1].provisional = true;
        cluster.later(SECOND / 2, |script| {
            script.layout.chunks[1].digest.length = FRAME_BYTES as u32;
            script.layout.chunks[1].provisional = false;
        });
        assert_eq!(
            drain(&mut open(&cluster, Start::Beginning, true).await).await,
            (vec![0, 1, 2, 4], Ok(()))
        );
    });
}

#[test]
fn a_reader_that_waits_for_a_verdict_is_told_of_a_restore_that_took_its_frame() {
    at_level_3(async |cluster| {
        add_failover(&cluster);
        let (from, to) = (offset_of(1, 0), offset_of(5, 0));
        cluster.later(SECOND / 2, move |script| {
            let version = script.layout.version + 1;
            script.layout.chunks.pop();
            script.layout.tail = LayoutTail::End { next: ChunkIndex(5) };
            script.layout.version = version;
            *script.layout.amended = version;
            let kind = AmendmentKind::LostHistory;
            script.amendments.push(Amendment {
                version,
                offsets: from..to,
                kind,
                kafka_writers: Default::default(),
                retried: Default::default(),
            });
        });
        let mut reader = cluster.reader(Start::Beginning).await;
        assert_eq!(drain(&mut reader).await, (vec![0, 1, 2, 3], Err(Error::Lost { from, to })));
    });
}
