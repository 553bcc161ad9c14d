//! Trimming, retention and the trash. The log's clock gains a second with each entry.

use protocol::messages::housekeeping::{Keep, Retention, SetRetention};
use tallyfs_coordinator::catalog::{Housekeeping, ReplicaState};

use super::leases::seal;
use super::*;

impl Log {
    /// A file with `count` finished chunks, and no lease.
    fn fill(&mut self, name: &str, count: u64) -> FileId {
        let file = self.create(name);
        let lease = self.grant(file);
        self.apply(Command::Release { progress: progress(lease, 0, count * CHUNK), next: Vec::new() })
            .unwrap();
        file
    }

    pub fn indices(&self, file: FileId) -> Vec<u32> {
        self.table().rows(file, ChunkIndex(0)).map(|row| row.index.0).collect()
    }

    /// How many replicas the command has discarded.
    pub fn discards(&mut self, command: Housekeeping) -> usize {
        let Ok(Answer::Discard(discards)) = self.apply_housekeeping(command) else {
            panic!("it was refused")
        };
        discards.iter().map(|(_, discard)| discard.replicas.len()).sum()
    }

    pub fn retain(&mut self, name: &str, retention: Retention) {
        let node = self.resolve(&path(name)).unwrap();
        self.apply_housekeeping(Housekeeping::SetRetention(SetRetention {
            path: path(name),
            node,
            retention: Some(retention),
        }))
        .unwrap();
    }

    pub fn expire(&mut self) {
        let files = self.files_past_retention(Uptime(Duration::from_secs(self.entries + 1)));
        self.discards(Housekeeping::Expire { files, chunks_max: 100 });
    }

    pub fn undelete(&mut self, name: &str) -> Result<Answer, Refusal> {
        let node = self.find_in_trash(&path(name)).ok_or(Refusal::Removed)?;
        self.apply_housekeeping(Housekeeping::Undelete {
            nonce: Nonce(self.entries),
            seen: UP_TO_DATE,
            node,
            to: path(name),
        })
    }

    pub fn purge(&mut self, chunks_max: u32) -> usize {
        self.discards(Housekeeping::Purge { trash: self.trash().collect(), chunks_max })
    }
}

#[test]
fn a_trim_drops_whole_chunks_and_discards_their_replicas() {
    let mut log = Log::new(3, 3);
    let file = log.fill("/file", 5);
    let first = log.table().row(file, ChunkIndex(0)).unwrap().handle(file);
    assert_eq!(log.discards(Housekeeping::Trim { file, keep: Keep::From(Offset(2999)), chunks_max: 100 }), 6);
    assert_eq!((log.locate(file, 0).start, log.indices(file)), (Offset(2000), vec![2, 3, 4]));
    assert_eq!(log.classify_replica(log.number(0), first), ReplicaState::Deleted);
}

#[test]
fn a_trim_keeps_a_short_chunk_whose_range_holds_the_offset_to_keep() {
    let mut log = Log::new(3, 3);
    let file = log.create("/file");
    let lease = log.grant(file);
    let mut short = progress(lease, 0, CHUNK);
    short.chunks[0].length = 100;
    log.report(short);
    assert_eq!(log.indices(file), [0]);
    log.discards(Housekeeping::Trim { file, keep: Keep::From(Offset(500)), chunks_max: 100 });
    assert_eq!((log.locate(file, 0).start, log.indices(file)), (Offset(0), vec![0]));
}

#[test]
fn a_trim_stops_at_a_lease_whose_end_is_unknown_unless_it_takes_all_of_it() {
    let mut log = Log::new(3, 3);
    let file = log.fill("/file", 1);
    let skipped = log.grant(file);
    log.end(skipped).unwrap();
    log.apply(Command::Skip(skipped)).unwrap();
    let later = log.grant(file);
    log.report(progress(later, 501, 503 * CHUNK));
    log.discards(Housekeeping::Trim { file, keep: Keep::From(Offset(500_999)), chunks_max: 100 });
    assert_eq!((log.locate(file, 0).start, log.indices(file)), (Offset(1000), vec![501, 502]));
    log.retain("/file", Retention::new(None, Some(5000)));
    log.expire();
    assert!(log.lease(skipped).is_some());

    log.discards(Housekeeping::Trim { file, keep: Keep::From(Offset(501_000)), chunks_max: 100 });
    assert_eq!((log.locate(file, 0).start, log.indices(file)), (Offset(501_000), vec![501, 502]));
    assert_eq!(log.classify_replica(log.number(0), skipped.handle(ChunkIndex(1))), ReplicaState::Deleted);
}

#[test]
fn the_nearest_retention_rules_and_keeps_at_least_its_size() {
    let mut log = Log::new(3, 3);
    let files = ["/logs/a", "/logs/kept/b", "/other"].map(|name| log.fill(name, 5));
    log.retain("/logs", Retention::new(None, Some(1000)));
    log.retain("/logs/kept", Retention::default());
    log.expire();
    assert_eq!(files.map(|file| log.indices(file).len()), [2, 5, 5]);
}

#[test]
fn a_chunk_goes_no_sooner_than_its_age() {
    let mut log = Log::new(3, 3);
    let file = log.fill("/file", 2);
    let finished = log.entries;
    log.retain("/", Retention::new(Some(Duration::from_secs(10)), None));
    while !log.indices(file).is_empty() {
        log.expire();
    }
    assert_eq!(log.entries - finished, 11);
}

#[test]
fn a_file_comes_back_from_a_removed_directory_with_its_chunks() {
    let mut log = Log::new(3, 3);
    let file = log.fill("/a/b/file", 2);
    log.remove("/a", true).unwrap();
    log.undelete("/a/b/file").unwrap();
    assert_eq!(log.purge(100), 0);
    assert_eq!((log.resolve(&path("/a/b/file")), log.indices(file)), (Ok(file), vec![0, 1]));
}

#[test]
fn an_undelete_replaces_nothing() {
    let mut log = Log::new(3, 3);
    log.fill("/file", 1);
    log.remove("/file", false).unwrap();
    log.create("/file");
    assert_eq!(log.undelete("/file"), Err(Refusal::Exists(path("/file"))));
}

#[test]
fn a_purge_works_in_small_steps_and_nothing_half_freed_comes_back() {
    let mut log = Log::new(3, 3);
    (0..4).for_each(|nth| _ = log.fill(&format!("/a/{nth}/file"), 7));
    log.remove("/a", true).unwrap();
    let mut discarded = log.purge(3);
    assert!(log.undelete("/a").is_err() && log.undelete("/a/3/file").is_err());
    while log.can_purge() {
        let step = log.purge(3);
        assert!(step <= 9);
        discarded += step;
    }
    assert_eq!((discarded, log.table().total().chunks, log.file_count(), log.trash().count()), (84, 0, 0, 0));
}

#[test]
fn a_purged_file_waits_for_its_lease_to_be_sealed() {
    let mut log = Log::new(3, 3);
    let file = log.fill("/file", 1);
    let lease = log.grant(file);
    log.remove("/file", false).unwrap();
    assert_eq!((log.purge(100), log.can_purge()), (3, false));
    log.apply(seal(lease, 1, 1000, 1500, None)).unwrap();
    assert_eq!((log.purge(100), log.file_count()), (3, 0));
}
