//! Users' snapshots (T13). As in the tests of numbers, each record takes 100 bytes.

use proptest::prelude::*;
use protocol::level::Added;
use protocol::messages::quotas::{Resource, SetQuota};
use protocol::messages::snapshots::{CreateSnapshot, ListSnapshotFiles, RemoveSnapshot};
use tallyfs_coordinator::catalog::Numbering;

use super::numbers::{SealedBy, narrow_file, wide_file_in};
use super::snapshots::Snapshot;
use super::*;

impl Log {
    pub fn snapshot(&mut self, of: &str, name: &str) -> Result<FileId, Refusal> {
        let (nonce, node) = (Nonce(self.entries), self.resolve(&path(of))?);
        let request = CreateSnapshot { added: Added, nonce, path: path(of), node, name: name.to_owned() };
        let Answer::File(id) = self.apply(Command::CreateSnapshot(request))? else { panic!("it has no id") };
        Ok(id)
    }

    pub fn remove_snapshot(&mut self, of: &str, id: FileId) {
        self.apply(Command::RemoveSnapshot(RemoveSnapshot { added: Added, path: path(of), id })).unwrap();
    }

    /// Purges all that can be, and returns how many replicas that discards.
    pub fn purge_all(&mut self) -> usize {
        let discarded = (0..200).map(|_| self.purge(3)).sum();
        assert!(!self.can_purge());
        discarded
    }

    /// Each chunk that a snapshot has of `/file`, by index and length.
    fn pinned(&self, name: &str) -> Vec<(u32, u32)> {
        let pages = self.pages(self.resolve_in_snapshot(&path("/file"), name).unwrap(), 2);
        pages.iter().flat_map(|page| &page.chunks).map(|it| (it.handle.index.0, it.digest.length)).collect()
    }

    /// All that a reader can learn of a snapshot of `/file`, but for where its chunks are.
    fn contents(&self, name: &str) -> String {
        let request =
            ListSnapshotFiles { added: Added, path: path("/file"), name: name.into(), after: FileId(0) };
        let [(_, entry)] = self.list_snapshot_files(&request).unwrap().try_into().unwrap();
        let chunks = self.pinned(name);
        let records: u32 = chunks.iter().map(|(_, length)| length / 100).sum();
        let numbered: u32 = self.page(entry.id, 0, u32::MAX).runs.iter().map(|run| run.count).sum();
        assert_eq!((entry.file.as_ref().unwrap().records, numbered), (records.into(), records));
        format!("{entry:?} {chunks:?} {} {:?}", self.tally(entry.id), self.concurrent_leases(entry.id))
    }
}

#[test]
fn a_snapshot_outlasts_a_trim_and_a_purge_and_its_chunks_go_with_it() {
    let (mut log, file, lease) = narrow_file();
    log.report_to(lease, 1300);
    let early = log.snapshot("/", "early").unwrap();
    log.release_at(lease, 3000);
    log.trim_to(file, 1000);
    let late = log.snapshot("/file", "late").unwrap();
    let unpinned = log.grant(file);
    log.release_at(unpinned, 4000);

    assert_eq!(log.trim_to(file, 2000), 0);
    assert_eq!((log.locate(file, 0).chunks.len(), log.file(file).unwrap().totals.records), (2, 20));
    assert_eq!(log.snapshot_info(late).map(|it| (it.records, it.held_bytes)), Some((20, 1000)));
    log.remove("/file", false).unwrap();
    assert_eq!((log.purge_all(), log.indices(file)), (3, vec![0, 1, 2]));
    log.create("/file");
    assert_eq!(
        (log.pinned("early"), log.pinned("late")),
        (vec![(0, 1000), (1, 300)], vec![(1, 1000), (2, 1000)])
    );

    log.remove_snapshot("/file", early);
    assert!(log.snapshot_info(early).is_some(), "a caller with rights to another path has removed it");
    log.remove_snapshot("/", early);
    assert_eq!((log.purge_all(), log.indices(file)), (3, vec![1, 2]));
    log.remove_snapshot("/file", late);
    assert_eq!((log.purge_all(), log.node(file)), (6, None));
    assert_eq!((log.quota_report().names.used, log.quota_report().chunks.used), (1, 0));
}

#[test]
fn a_skipped_lease_is_not_trimmed_while_a_snapshot_has_part_of_its_open_chunk() {
    let (mut log, file, lease) = narrow_file();
    log.report_to(lease, 300);
    let id = log.snapshot("/file", "a").unwrap();
    log.skip(lease);
    log.trim_all(file);
    assert!(log.lease(lease).is_some());
    log.remove_snapshot("/file", id);
    log.trim_all(file);
    assert!(log.lease(lease).is_none());
}

#[test]
fn a_snapshot_holds_back_all_of_a_file_whose_purge_is_waiting() {
    let (mut log, _, lease) = narrow_file();
    log.report_to(lease, 300);
    let id = log.snapshot("/file", "a").unwrap();
    log.skip(lease);
    log.remove("/file", false).unwrap();
    log.purge_all();
    let info = log.snapshot_info(id).unwrap();
    assert!(info.held_bytes > 0 && info.held_bytes == info.stored_bytes, "{info:?}");
}

#[test]
fn only_the_snapshots_that_have_a_frame_hear_that_it_was_given_up_on() {
    let (mut log, _, lease) = narrow_file();
    for (name, end) in [("before", 200), ("with", 300)] {
        log.report_to(lease, end);
        log.snapshot("/file", name).unwrap();
    }
    log.skip(lease);
    let prefix = ChunkDigest { length: 200, records: 2, ..Default::default() };
    log.apply(Command::NoteAcknowledgedLoss(Added, lease.handle(ChunkIndex(0)), prefix)).unwrap();
    let pins = ["before", "with"].map(|name| log.resolve_in_snapshot(&path("/file"), name).unwrap());
    assert_eq!(pins.map(|pin| log.readable_file(pin).unwrap().amendments.len()), [0, 1]);
}

#[test]
fn a_snapshot_with_a_bad_name_or_over_a_limit_is_refused_whole() {
    let (mut log, _, lease) = narrow_file();
    let refusal = |log: &mut Log, name: &str| log.snapshot("/", name).unwrap_err().to_string();
    log.snapshot("/", "taken").unwrap();
    assert!(refusal(&mut log, "taken").contains("already has a snapshot named taken"));
    for name in ["", "a/b", "a\n", &"x".repeat(101)] {
        assert!(refusal(&mut log, name).contains("1 to 100 bytes"));
    }
    log.report_to(lease, 300);
    log.seal_at(lease, 400, SealedBy::LiveReplicas);
    assert!(matches!(log.snapshot("/", "a"), Err(Refusal::NotYet(_))));
    log.finalize_seal(lease);

    (0..4998).for_each(|nth| _ = log.create(&format!("/{nth}")));
    log.snapshot("/", "largest").unwrap();
    log.apply(Command::SetQuota(SetQuota {
        resource: Resource::Names,
        cluster: Some(12_000),
        per_token: None,
    }))
    .unwrap();
    assert!(refusal(&mut log, "a").contains("quota of 12000 names"));
    log.create("/one more");
    assert!(refusal(&mut log, "a").contains("at most 5000 files"));
    assert_eq!(log.quota_report().names.used, 5000 + 2 + 5000);
}

/// Some of these do nothing at any one time.
fn take_random_step(log: &mut Log, file: FileId, (action, a, b): (u8, usize, u64)) {
    let version = log.file(file).map(|it| it.version).unwrap_or_default();
    let grant = log.leases_of(file).nth(a % 3).cloned();
    let sealed = log.provisional_seals().map(|(lease, _)| lease).next();
    let recent = LeaseId { file, version: Version(version.0.saturating_sub(a as u32 % 8)) };
    match (action, grant) {
        (0..3, _) => drop(log.grant_after(LeaseId { file, version })),
        (3..13, Some(grant)) => {
            let end = (grant.commit.0 + b * 100).min(u64::from(grant.lease.limit.0) * CHUNK);
            match action {
                3..9 => log.report_to(grant.lease.id, end),
                9..11 => log.release_at(grant.lease.id, end.next_multiple_of(CHUNK)),
                _ => log.seal_at(grant.lease.id, end, [SealedBy::LiveReplicas, SealedBy::TwoDisks][a % 2]),
            }
        }
        (13..16, _) => sealed.into_iter().for_each(|lease| log.finalize_seal(lease)),
        (16..18, _) => {
            if let Some(end) = log.reopenable_end(recent) {
                log.try_reopen_to(recent, log.chunk_size().end_of(end.index, &end.digest).0 + 100 + b * 100);
            }
        }
        (18, _) => drop(log.set_width("/file", 1 + a as u32 % 2, 3)),
        (19, _) if log.live_file(file).is_ok() => log.numbering(Numbering::Follow(file)),
        (20, _) => log.numbering(Numbering::Unfollow(vec![file])),
        (21, _) if log.live_file(file).is_ok() => {
            log.trim_to(file, log.file(file).unwrap().start.0 + b * CHUNK);
        }
        (22, _) if b == 0 => drop(log.remove("/file", false)),
        _ => drop(log.purge(3)),
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn nothing_changes_a_snapshot_and_nothing_is_left_of_it_after_its_removal(
        steps in prop::collection::vec((0..27_u8, 0..24_usize, 0..24_u64), 0..250),
    ) {
        let (mut log, file, _) = wide_file_in(if steps.len() % 2 == 0 { Log::new(6, 3) } else { Log::at_level_2(6, 3) });
        let (mut taken, mut saved) = (Vec::new(), Snapshot::default());
        for (nth, step) in steps.into_iter().enumerate() {
            let name = nth.to_string();
            match step.0 {
                24..26 => taken.extend(log.snapshot("/file", &name).map(|id| (id, log.contents(&name), name))),
                26 if !taken.is_empty() => log.remove_snapshot("/file", taken.remove(step.1 % taken.len()).0),
                _ => take_random_step(&mut log, file, step),
            }
            for (_, contents, name) in &taken {
                prop_assert_eq!(&log.contents(name), contents);
            }
            if nth % 16 == 0 {
                saved.update(&log);
                prop_assert!(saved.restore() == log.catalog);
            }
        }
        taken.into_iter().for_each(|(id, ..)| log.remove_snapshot("/file", id));
        log.purge_all();
        let own_chunks = log.file(file).map_or(0, |it| it.totals.chunks);
        prop_assert_eq!((log.table().total().chunks, log.quota_report().chunks.used), (own_chunks, own_chunks));
    }
}

#[test]
fn overlapping_snapshots_that_an_earlier_release_gave_one_name_are_read_by_their_full_names() {
    let level = protocol::level::Level(3).into();
    let mut log = Log::with(tallyfs_coordinator::catalog::Settings { level, ..Default::default() }, 3, 3);
    log.create("/file");
    log.snapshot("/", "nightly").unwrap();
    log.snapshot("/file", "nightly").unwrap();
    let resolve = |name| log.resolve_in_snapshot(&path("/file"), name);
    assert!(resolve("nightly").unwrap_err().to_string().contains("ask for /nightly or for /file/nightly"));
    assert!(resolve("/nightly").unwrap() < resolve("/file/nightly").unwrap());
}
