//! What the verdicts say, how they are shared, and how long they last.

use coordinator::catalog::{Command, Judgment, Proposal};
use futures::future::join_all;
use protocol::messages::snapshots::OpenInSnapshot;
use protocol::verdict::{DeadTotals, SEARCH_FRAMES_MAX};
use protocol::{ChunkIndex, Refusal};

use super::*;

#[test]
fn an_old_resend_is_dead_only_if_an_earlier_lease_has_the_same_record() {
    old_cluster().tell(async |cluster, client| {
        let (file, copies) = (file_of(cluster), store_two_copies(cluster, &client).await);
        let (lease, third) = store(cluster, &client, RESENT, 2..4).await;
        let other_writer = store_frames(cluster, &lease, WriterId(2), [(1, RESENT, record(1))]).await;
        finalize(&client).await;

        assert_eq!(outcomes(&client, file, &copies.resends).await, copies.true_outcomes());
        let nearest = [1, 2].map(|nth| Outcome::Dead { copy: copies.resends[nth] });
        assert_eq!(outcomes(&client, file, &third).await, nearest);
        assert_eq!(outcomes(&client, file, &other_writer).await, [Outcome::Live]);

        let (catalog, chunk) = (cluster.leaders_catalog(), cluster.chunk_size().index_of(copies.resends[0]));
        let appended_bytes = 2 * record(0).len() as u64;
        assert_eq!(
            catalog.dead_totals(file, chunk),
            DeadTotals { records: 2, appended_bytes, end: Some(copies.resends[2]) }
        );
        let runs = Vec::from_iter(
            catalog.verdict_runs_of(file, chunk).map(|it| (it.ordinal, it.records, it.copy_ordinal)),
        );
        assert_eq!(runs, [(0, 2, 1)]);
    });
}

#[test]
fn a_resend_whose_evidence_an_older_release_trimmed_is_doubtful() {
    old_cluster().tell(async |cluster, client| {
        let (first_lease, firsts) = store(cluster, &client, Kind::Record, 0..6).await;
        end_lease(cluster, &client, &first_lease).await;
        let (lease, resends) = store(cluster, &client, RESENT, 3..6).await;
        let since_trim = Kind::Resent { look_back_to: firsts[4] };
        let recent = store_frames(cluster, &lease, WRITER, [(6, since_trim, record(6))]).await;
        trim(cluster, &client, firsts[4]).await;
        finalize(&client).await;

        let doubtful =
            Outcome::Doubtful { follows_later_record: true, gone_to: firsts[3] + FRAME_BYTES as u64 };
        let expected = [doubtful, Outcome::Dead { copy: firsts[4] }, Outcome::Dead { copy: firsts[5] }];
        assert_eq!(outcomes(&client, file_of(cluster), &resends).await, expected);
        assert_eq!(outcomes(&client, file_of(cluster), &recent).await, [Outcome::Live]);
        let trimmed =
            client.call(&AwaitVerdict { added: Added, file: file_of(cluster), offset: firsts[0] }).await;
        assert_eq!(trimmed, Err(Refusal::Trimmed { start: firsts[4] }.into()));
    });
}

#[test]
fn many_readers_share_one_entry_and_a_judged_frame_needs_none() {
    old_cluster().tell(async |cluster, client| {
        let (file, copies) = (file_of(cluster), store_two_copies(cluster, &client).await);
        finalize(&client).await;
        sleep(20 * SECOND).await;
        let clients = Vec::from_iter((0..50).map(|_| cluster.client()));
        for entries_max in [2, 1] {
            let before = cluster.leaders_catalog().log_position().index;
            let asked = clients
                .iter()
                .zip(copies.resends.iter().cycle())
                .map(|(it, offset)| verdict_at(it, file, *offset));
            let verdicts = join_all(asked).await;
            assert!(verdicts.iter().all(|verdict| *verdict == verdicts[0]));
            // One more entry may be the leader's own.
            assert!(cluster.leaders_catalog().log_position().index.0 - before.0 <= entries_max);
        }
    });
}

/// The file's own evidence is trimmed before anybody asks, but the snapshot still has it.
#[test]
fn a_snapshot_supplies_evidence_and_keeps_verdicts_until_it_is_removed() {
    old_cluster().tell(async |cluster, client| {
        let (file, copies) = (file_of(cluster), store_two_copies(cluster, &client).await);
        client.create_snapshot(PATH, "old").await.unwrap();
        trim(cluster, &client, copies.resends[0]).await;
        finalize(&client).await;
        let doubtful =
            Outcome::Doubtful { follows_later_record: false, gone_to: Offset(3 * FRAME_BYTES as u64) };
        assert_eq!(outcomes(&client, file, &copies.resends).await, [doubtful, doubtful, Outcome::Live]);

        trim(cluster, &client, copies.resends[0] + CHUNK_BYTES.into()).await;
        let open = OpenInSnapshot { added: Added, path: PATH.parse().unwrap(), name: "old".to_owned() };
        let pin = client.call(&open).await.unwrap().file;
        assert_eq!(cluster.leaders_catalog().verdict_runs(file, ChunkIndex(0)).count(), 1);
        assert_eq!(outcomes(&client, pin, &copies.resends).await, copies.true_outcomes());

        client.remove_snapshot(PATH, "old").await.unwrap();
        sleep(60 * SECOND).await;
        assert_eq!(cluster.leaders_catalog().verdict_runs(file, ChunkIndex(0)).count(), 0);
    });
}

/// Every other frame differs from the first copy, so no two join in a run.
#[test]
fn a_writer_that_alternates_dead_and_live_frames_gets_bounded_entries_and_replies() {
    at_level_2(Settings::plain(4 << 20)).tell(async |cluster, client| {
        let (file, count) = (file_of(cluster), 2 * SEARCH_FRAMES_MAX as u64 + 100);
        let mut copies = Vec::new();
        for kind in [Kind::Record, RESENT] {
            let (lease, mut offsets) = (open_lease(cluster, &client).await, Vec::new());
            for first in (0..count).step_by(4096) {
                let frames = (first..count.min(first + 4096)).map(|sequence| {
                    let is_copy = kind == Kind::Record || sequence % 2 == 0;
                    (sequence, kind, vec![u8::from(is_copy)])
                });
                offsets.extend(store_frames(cluster, &lease, WRITER, frames).await);
            }
            end_lease(cluster, &client, &lease).await;
            copies.push(offsets);
        }
        finalize(&client).await;

        let mut verdict = verdict_at(&client, file, copies[1][0]).await;
        let judged =
            cluster.leaders_catalog().judged_prefix(file, cluster.chunk_size().index_of(copies[1][0]));
        assert_eq!(judged.ordinal as usize, SEARCH_FRAMES_MAX);
        for (nth, (&copy, &offset)) in copies[0].iter().zip(&copies[1]).enumerate() {
            if !verdict.offsets.contains(&offset) {
                verdict = verdict_at(&client, file, offset).await;
            }
            assert!(verdict.runs.len() <= AwaitVerdict::RUNS_MAX);
            let expected = if nth % 2 == 0 { Outcome::Dead { copy } } else { Outcome::Live };
            assert_eq!(verdict.outcome_at(offset, Order::Offsets), Some(expected), "frame {nth}");
        }
    });
}

/// A deposed leader's entry may commit after its successor has begun the same search.
#[test]
fn a_second_entry_for_the_same_frames_changes_nothing() {
    old_cluster().tell(async |cluster, client| {
        let (file, copies) = (file_of(cluster), store_two_copies(cluster, &client).await);
        finalize(&client).await;
        let verdict = verdict_at(&client, file, copies.resends[0]).await;
        let mut catalog = cluster.leaders_catalog();
        let chunk = catalog.stored_chunk(file, cluster.chunk_size().index_of(copies.resends[0])).unwrap();
        let all_live = Verdict { runs: Vec::new(), offsets: copies.resends[0]..copies.resends[2] };
        let command = Command::RecordVerdict(
            Added,
            Judgment { lease: chunk.handle.lease, verdict: all_live, records: 2 },
        );
        catalog
            .apply(catalog.log_position().index + 1, Proposal::new(catalog.now(), catalog.uptime(), command));
        assert_eq!(catalog.verdict_at(file, copies.resends[0]), Some(verdict));
    });
}

#[test]
fn a_snapshot_is_taken_only_once_its_resends_have_verdicts() {
    Story::on(Settings::plain(CHUNK_BYTES)).tell(async |cluster, client| {
        let (first_lease, firsts) = store(cluster, &client, Kind::Record, 0..3).await;
        end_lease(cluster, &client, &first_lease).await;
        let (_, resends) = store(cluster, &client, RESENT, 2..3).await;
        client.create_snapshot(PATH, "new").await.unwrap();
        let verdict = cluster.leaders_catalog().verdict_at(file_of(cluster), resends[0]);
        assert_eq!(
            verdict.and_then(|it| it.outcome_at(resends[0], Order::Offsets)),
            Some(Outcome::Dead { copy: firsts[2] })
        );
    });
}
