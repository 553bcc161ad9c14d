use protocol::Version;
use protocol::messages::heartbeat::Phase;
use protocol::messages::layout::LayoutTail;
use tallyfs_coordinator::lease::seal::{SealDecision, SealedChunk};

use super::*;

fn leased_file() -> (Log, FileId, LeaseId) {
    let mut log = Log::new(4, 3);
    let file = log.create("/file");
    let lease = log.grant(file);
    (log, file, lease)
}

/// As if the primary were silent, and both secondaries had up to `end`.
pub fn seal(lease: LeaseId, from: u32, commit: u64, end: u64, next: Option<LeaseTerms>) -> Command {
    let kept = |(index, digest): (u64, ChunkDigest)| {
        let finished = (index + 1) * CHUNK <= commit;
        SealedChunk { digest, finished, held: [finished, true, true] }
    };
    let chunks = (u64::from(from)..).zip(chunks(from, end)).map(kept).collect();
    Command::Seal {
        lease,
        decision: SealDecision {
            end: Offset(end),
            commit: Offset(commit),
            chunks,
            keeps_range: false,
            lacks_a_disk: false.into(),
            is_commit_final: false.into(),
            has_lone_denial: false.into(),
        },
        next: next.into_iter().collect(),
    }
}

fn indices(layout: &Layout) -> Vec<u32> {
    layout.chunks.iter().map(|chunk| chunk.handle.index.0).collect()
}

#[test]
fn a_file_has_one_lease_at_a_time_even_while_that_is_ending() {
    let (mut log, file, lease) = leased_file();
    let another = Command::Grant { file, past: Version(0), terms: vec![terms([1, 2, 3])] };
    assert!(log.apply(another.clone()).is_err());
    log.end(lease).unwrap();
    assert!(log.apply(another).is_err());
    assert_eq!(log.leases().count(), 1);
}

#[test]
fn progress_records_each_finished_chunk_once_and_keeps_the_limit_ahead() {
    let (mut log, file, lease) = leased_file();
    log.report(progress(lease, 0, 2300));
    log.report(progress(lease, 0, 3100));
    log.report(progress(lease, 0, 1500));

    let layout = log.locate(file, 0);
    assert_eq!(indices(&layout), [0, 1, 2]);
    assert!(layout.chunks.iter().all(|chunk| chunk.version == lease.version && chunk.holders.len() == 3));
    let LayoutTail::Open(open) = layout.tail else { panic!("{layout:?}") };
    assert_eq!((open.unrecorded, open.limit), (ChunkIndex(3), ChunkIndex(3 + CHUNK_ALLOWANCE)));
    let info = log.stat(&path("/file")).unwrap().file.unwrap();
    assert_eq!((info.end, info.chunks, info.records, info.width), (Some(Offset(3100)), 4, 4, 1));
}

#[test]
fn progress_that_makes_no_sense_is_ignored() {
    let (mut log, _, lease) = leased_file();
    let before = log.lease(lease).cloned();
    log.report(progress(lease, 1, 2300));
    log.report(progress(lease, 0, (u64::from(CHUNK_ALLOWANCE) + 1) * CHUNK));
    log.report(Progress { commit: Offset(500), ..progress(lease, 0, 2300) });
    log.report(Progress {
        chunks: vec![ChunkDigest { length: u32::MAX, ..ChunkDigest::default() }],
        ..progress(lease, 0, 1)
    });
    assert_eq!(log.lease(lease).cloned(), before);
}

#[test]
fn a_release_finishes_every_chunk_and_starts_the_next_lease_at_the_next() {
    let (mut log, file, lease) = leased_file();
    log.report(progress(lease, 0, 1200));
    let release =
        |commit| Command::Release { progress: progress(lease, 0, commit), next: vec![terms([3, 2, 1])] };
    assert!(matches!(log.apply(release(2300)), Err(Refusal::Invalid(_))));
    assert!(matches!(log.apply(release(1000)), Err(Refusal::Invalid(_))));
    log.apply(release(3000)).unwrap();
    assert_eq!(log.apply(release(3000)), Err(Refusal::NoLease));

    let layout = log.locate(file, 0);
    assert!(layout.chunks.iter().all(|chunk| chunk.version == lease.version && !chunk.provisional));
    assert!(matches!(layout.tail, LayoutTail::Open(next) if next.first == ChunkIndex(3)));
    assert_eq!(log.assignments(Incarnation(0)), []);
    assert_eq!(log.failover_count(), 0);
}

#[test]
fn a_failover_from_end_to_next_lease() {
    let (mut log, file, lease) = leased_file();
    log.report(progress(lease, 0, 1200));
    assert_eq!(log.apply(seal(lease, 1, 2100, 3400, None)), Err(Refusal::NoLease), "sealed with no fence");

    // Ending changes no version, and from then on fence replies count from a fixed chunk.
    log.end(lease).unwrap();
    log.report(progress(lease, 0, 2100));
    assert_eq!(log.assignments(Incarnation(1))[0].phase, Phase::Ending);
    let layout = log.locate(file, 0);
    assert_eq!((indices(&layout), layout.version), (vec![0], lease.version));
    assert!(matches!(layout.tail, LayoutTail::Unsealed { .. }));

    assert!(log.apply(seal(lease, 1, 1200, 2000, None)).is_err(), "sealed below a reported commit mark");
    log.apply(seal(lease, 1, 2100, 3400, Some(terms([3, 2, 1])))).unwrap();
    let layout = log.locate(file, 0);
    let chunks: Vec<_> =
        layout.chunks.iter().map(|it| (it.version.0, it.holders.len(), it.provisional)).collect();
    assert_eq!(chunks, [(1, 3, false), (1, 3, false), (2, 2, true), (2, 2, true)]);
    assert!(
        matches!(layout.tail, LayoutTail::Open(next) if (next.id.version, next.first) == (Version(3), ChunkIndex(4)))
    );
    assert_eq!(log.table().short_of_holders().len(), 2);
    assert!(log.failovers().next().unwrap().sealed_after.is_some());
}

#[test]
fn a_skipped_lease_holds_readers_back_but_not_writers() {
    let (mut log, file, stuck) = leased_file();
    log.report(progress(stuck, 0, 1200));
    log.end(stuck).unwrap();
    log.apply(Command::Skip(stuck)).unwrap();

    let (next, limit) = (log.grant(file), 1 + CHUNK_ALLOWANCE);
    assert_eq!(log.lease(next).unwrap().lease.first, ChunkIndex(limit));
    log.report(progress(next, limit, u64::from(limit + 1) * CHUNK));
    assert_eq!(indices(&log.locate(file, 0)), [0]);
    assert!(matches!(log.locate(file, 2).tail, LayoutTail::Unsealed { lease, .. } if lease == stuck));
    assert_eq!(indices(&log.locate(file, limit)), [limit]);

    log.apply(seal(stuck, 1, 1200, 1300, Some(terms([1, 2, 3])))).unwrap();
    assert_eq!(indices(&log.locate(file, 0)), [0, 1, limit]);
    assert_eq!(log.leases().map(|grant| grant.lease.id).collect::<Vec<_>>(), [next]);
}

#[test]
fn a_long_file_is_located_a_piece_at_a_time() {
    let (mut log, file, lease) = leased_file();
    log.apply(Command::Release { progress: progress(lease, 0, 300 * CHUNK), next: Vec::new() }).unwrap();
    let piece = |from| {
        log.layout(protocol::ClusterId(1), &Locate { file, from: ChunkIndex(from), limit: 100 }, |_| true)
            .unwrap()
    };
    assert_eq!((indices(&piece(100)), piece(100).tail), ((100..200).collect(), LayoutTail::More));
    assert_eq!(piece(200).tail, LayoutTail::End { next: ChunkIndex(300) });
}
