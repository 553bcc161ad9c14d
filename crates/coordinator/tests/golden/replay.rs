//! Logs that a release wrote must replay to the catalogs that it had, entry by entry.
//!
//! A member that applied an old entry in another way would differ from those that run the old release, and from its own
//! snapshots. Each file in `logs/` has logs from simulated runs, and the hash of the catalog after each entry. The README
//! there says how they were made. They are never made again.

use std::collections::BTreeMap;

use consensus::{PartId, StateMachine};
use protocol::LogIndex;
use protocol::level::{self, Level};
use protocol::wire::decode_at;
use serde::{Deserialize, Serialize};
use tallyfs_coordinator::catalog::{Catalog, Proposal};

#[derive(Serialize, Deserialize)]
struct Log {
    /// The seed or the test that it came from.
    source: String,
    entries: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    index: LogIndex,
    level: Level,
    command: bytes::Bytes,
    hash_after: [u8; 4],
}

/// A catalog, and the hash of each part of its snapshot, as encoded at its own level.
#[derive(Default)]
struct Replay {
    catalog: Catalog,
    parts: BTreeMap<PartId, u32>,
    sum: u32,
}

impl Replay {
    /// Applies an entry, and returns the parts that it changed.
    fn apply(&mut self, entry: &Entry) -> Vec<PartId> {
        let before = self.catalog.clone();
        self.catalog.apply(entry.index, decode(entry));
        let level = self.catalog.level();
        if level != before.level() {
            self.parts.clear();
            self.sum = 0;
        }
        let earlier = (!self.parts.is_empty()).then_some(&before);
        let parts: Vec<_> = level::at(level, || self.catalog.parts(earlier).collect());
        for (id, bytes) in &parts {
            self.sum ^= self.parts.remove(id).unwrap_or(0);
            if let Some(bytes) = bytes {
                let hash = hash_part(*id, bytes);
                self.parts.insert(*id, hash);
                self.sum ^= hash;
            }
        }
        parts.into_iter().map(|(id, _)| id).collect()
    }
}

fn decode(entry: &Entry) -> Proposal {
    decode_at(entry.level, &entry.command).expect("a released command still decodes")
}

fn hash_part(PartId(kind, major, minor): PartId, bytes: &[u8]) -> u32 {
    let hash = blake3::hash(&[&[kind][..], &major.to_le_bytes(), &minor.to_le_bytes(), bytes].concat());
    u32::from_le_bytes(*hash.as_bytes().first_chunk().unwrap())
}

fn read(path: &str) -> Vec<Log> {
    postcard::from_bytes(&zstd::decode_all(&*std::fs::read(path).unwrap()).unwrap()).unwrap()
}

fn check(name: &str) {
    let logs = read(&format!("{}/tests/golden/logs/{name}.zst", env!("CARGO_MANIFEST_DIR")));
    assert!(!logs.is_empty());
    for Log { source, entries } in logs {
        let mut replay = Replay::default();
        for entry in entries {
            let changed = replay.apply(&entry);
            assert!(
                replay.sum.to_le_bytes() == entry.hash_after,
                "Entry {} of the log of `{source}` no longer does what it did at level {}. Apply a new rule only if the \
                 catalog has its feature, and keep a new table empty until then.\nThe entry is {:?}\nIt changed {changed:?}",
                entry.index,
                entry.level,
                decode(&entry),
            );
        }
    }
}

#[test]
fn logs_of_level_0_replay_as_they_did() {
    check("0.3.0-level-0");
}

#[test]
fn logs_of_level_1_replay_as_they_did() {
    check("0.3.0-level-1");
}

#[test]
fn logs_of_level_2_replay_as_they_did() {
    check("0.3.0-level-2");
    check("0.4.0-level-2");
}

#[test]
fn logs_of_level_3_replay_as_they_did() {
    check("0.4.0-level-3");
}

#[test]
fn logs_that_finalize_an_upgrade_replay_as_they_did() {
    check("0.3.0-finalizing");
    check("0.4.0-finalizing");
}

#[test]
#[ignore = "writes the hashes into the file that NEW_LOGS names, once for each release"]
fn hash_new_logs() {
    let path = std::env::var("NEW_LOGS").unwrap();
    let mut logs = read(&path);
    for log in &mut logs {
        let mut replay = Replay::default();
        for entry in &mut log.entries {
            replay.apply(entry);
            entry.hash_after = replay.sum.to_le_bytes();
        }
    }
    std::fs::write(path, zstd::encode_all(&*postcard::to_stdvec(&logs).unwrap(), 19).unwrap()).unwrap();
}
