//! The edges of the disk format, on a simulated disk.

use std::collections::BTreeMap;
use std::path::Path;

use bytes::Bytes;
use futures::future::join_all;
use protocol::level::Level;
use protocol::{ClusterId, LogIndex};
use runtime::disk::{self, Mode};
use sim_runtime::Volume;

use super::*;
use crate::raft_types::{Ballot, Content, Entry, EntryId, SnapshotMeta, Vote};
use crate::{BadPart, PartId};

/// A state machine that has snapshot parts, and no commands.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Slots(BTreeMap<u64, Vec<u8>>);

impl StateMachine for Slots {
    type Command = ();
    type Outcome = ();

    fn apply(&mut self, _: LogIndex, (): ()) {}

    fn parts<'a>(
        &'a self,
        earlier: Option<&'a Self>,
    ) -> impl Iterator<Item = (PartId, Option<Vec<u8>>)> + Send + 'a {
        let changed = move |slot: &u64| self.0.get(slot) != earlier.and_then(|earlier| earlier.0.get(slot));
        (0..100).filter(changed).map(|slot| (PartId(0, slot, 0), self.0.get(&slot).cloned()))
    }

    fn restore_part(&mut self, id: PartId, bytes: &[u8]) -> Result<(), BadPart> {
        self.0.insert(id.1, bytes.to_vec());
        if bytes.is_empty() { Err(BadPart("it is empty".to_owned())) } else { Ok(()) }
    }

    fn restored(&mut self) {}
}

const FIRST_SEGMENT: &str = "/data/log-000000000001";
const VOTE: Vote = Vote { ballot: Ballot { term: 7, candidate: RaftId(1) }, won: false };

fn id(index: u64) -> EntryId {
    EntryId { ballot: VOTE.ballot, index }
}

fn entry(index: u64) -> Entry {
    Entry { id: id(index), content: Content::Command(Bytes::from(vec![index as u8; 100])) }
}

fn snapshot(index: u64, machine: &Slots) -> Snapshot<Slots> {
    Snapshot { meta: SnapshotMeta { last: Some(id(index)), membership: None }, machine: machine.clone() }
}

fn on_a_disk<F: Future<Output = ()> + 'static>(test: impl FnOnce(Volume) -> F + 'static) {
    sim_runtime::run(1, |world| async move {
        let machine = world.machine("a");
        machine.run(test(machine.disk())).await;
    });
}

async fn open() -> Result<Storage<Slots>, StartError> {
    let config = Config { segment_bytes: 1000, piece_bytes: 3000, ..Config::default() };
    let directory = Directory::lock(Path::new("/data")).await?;
    let storage = Storage::open(&directory, &config, |_, _| {}).await?;
    let identity = MemberIdentity {
        cluster: ClusterId(1),
        generation: Default::default(),
        id: storage.id,
        addr: "a:1".into(),
        peers: Vec::new(),
    };
    directory.write_identity(&identity).await.unwrap();
    Ok(storage)
}

/// Each entry is a block of its own.
async fn with_entries(count: u64) -> Storage<Slots> {
    let storage = open().await.unwrap();
    storage.log.save_vote(VOTE).await.unwrap();
    for index in 0..count {
        storage.log.append(vec![entry(index)], drop).await;
        storage.log.sync().await.unwrap();
    }
    storage
}

fn bytes_in(disk: &Volume, kind: &str) -> Vec<usize> {
    let prefix = format!("/data/{kind}");
    let of_kind = disk.files().into_iter().filter(|(path, _)| path.to_string_lossy().starts_with(&prefix));
    of_kind.map(|(_, length)| length).collect()
}

/// Otherwise it could lead in a term that it has led in before, and give an entry's id to another entry.
#[test]
fn a_member_that_has_lost_its_log_knows_the_term_from_its_snapshot() {
    on_a_disk(async |_| {
        let storage = with_entries(2).await;
        storage.snapshots.save(snapshot(1, &Slots::default())).await.unwrap();
        drop(storage);
        disk::remove(FIRST_SEGMENT.as_ref()).await.unwrap();
        assert_eq!(open().await.unwrap().log.vote(), Some(VOTE));
    });
}

/// The newest committed id has a higher ballot and index than any of the leader's, so it alone shows nothing.
#[test]
fn a_member_with_no_entries_checks_a_leader_against_the_commits_of_its_earlier_terms() {
    on_a_disk(async |_| {
        let at = |term, index| EntryId { ballot: Ballot { term, ..VOTE.ballot }, index };
        let Storage { log, .. } = &with_entries(0).await;
        log.adopt_commit_history(&[at(3, 1), at(3, 10), at(5, 11), at(5, 15), at(7, 16), at(7, 20)]).await;
        let is_lacked = |theirs| log.is_lacked_by(Vote { won: true, ..VOTE }, [theirs]);
        assert!(is_lacked(at(4, 5)) && is_lacked(at(3, 12)));
        assert!(!is_lacked(at(3, 5)) && !is_lacked(at(5, 12)));
    });
}

#[test]
fn appends_that_pile_up_share_a_sync() {
    on_a_disk(async |disk| {
        let storage = with_entries(1).await;
        let before = disk.syncs();
        join_all((1..100).map(|index| storage.log.append(vec![entry(index)], drop))).await;
        storage.log.sync().await.unwrap();
        assert!(disk.syncs() - before <= 2);
    });
}

#[test]
fn a_tail_torn_at_any_byte_loses_only_its_own_block() {
    on_a_disk(async |disk| {
        drop(with_entries(2).await);
        let two = bytes_in(&disk, "log-")[0];
        disk.wipe();
        drop(with_entries(3).await);
        let (whole, three) = (disk.image(), bytes_in(&disk, "log-")[0]);
        for length in two..three {
            disk.restore(&whole);
            let segment = disk::open(Path::new(FIRST_SEGMENT), Mode::Update).await.unwrap();
            segment.set_length(length as u64).await.unwrap();
            let storage = open().await.unwrap();
            assert_eq!(storage.log.entries(.., u64::MAX), [entry(0), entry(1)]);
            storage.log.append(vec![entry(2)], drop).await;
            storage.log.sync().await.unwrap();
            drop(storage);
            assert_eq!(open().await.unwrap().log.last(), Some(id(2)));
        }
    });
}

#[test]
fn rot_in_any_byte_before_the_last_block_sets_the_data_aside() {
    on_a_disk(async |disk| {
        let storage = with_entries(12).await;
        storage.snapshots.save(snapshot(1, &Slots(BTreeMap::from([(1, vec![1; 50])])))).await.unwrap();
        let (old_id, whole, files) = (storage.id, disk.image(), disk.files());
        drop(storage);
        for (path, length) in files {
            let last_block = if path.ends_with("log-000000000002") { 130 } else { 0 };
            for position in 0..length - last_block {
                disk.restore(&whole);
                disk.rot(&path, position);
                disk.evict();
                let storage = open().await.unwrap();
                assert!(storage.identity.is_none() && storage.id != old_id, "{path:?} at {position}");
                assert_eq!((storage.log.vote(), storage.log.last()), (None, None));
                assert_eq!(bytes_in(&disk, "damaged-").len(), 5);
            }
        }
    });
}

#[test]
fn a_missing_file_sets_the_data_aside() {
    on_a_disk(async |disk| {
        let storage = with_entries(40).await;
        storage.snapshots.save(snapshot(10, &Slots::default())).await.unwrap();
        storage.log.purge(id(2)).await;
        storage.log.sync().await.unwrap();
        let whole = disk.image();
        drop(storage);
        for name in ["member", "snapshot", "layer-000000000001", "log-000000000001", "log-000000000003"] {
            disk.restore(&whole);
            disk::remove(&Path::new("/data").join(name)).await.unwrap();
            assert!(open().await.unwrap().identity.is_none(), "{name}");
        }
    });
}

#[test]
fn purging_removes_old_segments_and_keeps_the_vote() {
    on_a_disk(async |disk| {
        let storage = with_entries(100).await;
        storage.snapshots.save(snapshot(95, &Slots::default())).await.unwrap();
        storage.log.purge(id(95)).await;
        storage.log.truncate(98).await;
        storage.log.sync().await.unwrap();
        storage.log.sync().await.unwrap();
        assert!(bytes_in(&disk, "log-").len() <= 3);
        drop(storage);
        let log = open().await.unwrap().log;
        assert_eq!((log.vote(), log.purged()), (Some(VOTE), Some(id(95))));
        assert_eq!(log.entries(.., u64::MAX), [entry(96), entry(97)]);
    });
}

#[test]
fn a_snapshot_writes_what_changed_and_stays_compact() {
    on_a_disk(async |disk| {
        let mut machine = Slots((0..100).map(|slot| (slot, vec![0; 1000])).collect());
        let mut full_rewrites = 0;
        for round in 0..300 {
            let storage = open().await.unwrap();
            assert!(round == 0 || storage.snapshots.current().unwrap().machine == machine);
            machine.0.insert(round % 100, vec![round as u8; 1000]);
            machine.0.remove(&(round * 7 % 100));
            storage.snapshots.save(snapshot(round, &machine)).await.unwrap();
            let layers = bytes_in(&disk, "layer-");
            assert!(layers.len() <= 8 && layers.iter().sum::<usize>() < 160_000, "{layers:?}");
            full_rewrites += usize::from(layers.len() == 1);
        }
        assert!((2..15).contains(&full_rewrites), "{full_rewrites}");
    });
}

#[test]
fn data_that_this_program_does_not_understand_is_left_alone() {
    on_a_disk(async |disk| {
        open()
            .await
            .unwrap()
            .snapshots
            .save(snapshot(1, &Slots(BTreeMap::from([(1, Vec::new())]))))
            .await
            .unwrap();
        assert!(matches!(open().await, Err(StartError::Disk { .. })));
        let from_the_future =
            block::encode(Default::default(), &(*b"TLFSRAFT", Level::NEWEST.format(FIRST_FORMAT) + 1));
        disk::replace(Path::new("/data/member"), from_the_future).await.unwrap();
        assert!(matches!(open().await, Err(StartError::Version { .. })));
        assert!(bytes_in(&disk, "damaged-").is_empty());
    });
}

#[test]
fn a_directory_or_a_backup_in_an_older_format_is_refused_and_says_what_to_do() {
    on_a_disk(async |disk| {
        drop(open().await.unwrap());
        let older =
            |magic: &[u8; 8]| block::encode(Default::default(), &(*magic, FIRST_FORMAT - 1, ClusterId(1)));
        disk::replace(Path::new("/data/member"), older(b"TLFSRAFT")).await.unwrap();
        disk::replace(Path::new("/data/backup"), older(b"TLFSBKUP")).await.unwrap();
        let mut errors = vec![open().await.err().unwrap().to_string()];
        for path in ["/data", "/data/backup"] {
            errors.push(Backup::<Slots>::read(Path::new(path)).await.err().unwrap().to_string());
        }
        for error in errors {
            assert!(error.contains(&format!("format version {}, and", FIRST_FORMAT - 1)), "{error}");
            assert!(error.contains("use the older Tallyfs"), "{error}");
        }
        assert!(bytes_in(&disk, "damaged-").is_empty());
    });
}

#[test]
fn a_failed_write_is_reported_though_nobody_waits_for_it() {
    on_a_disk(async |disk| {
        let storage = with_entries(2).await;
        disk.fail_syncs(1);
        storage.log.truncate(1).await;
        assert!(storage.log.failed().await.contains("os error"));
    });
}

#[test]
fn what_is_recovered_after_a_failed_sync_outlasts_a_power_cut() {
    for seed in 0..300 {
        sim_runtime::run(seed, |world| async move {
            let machine = world.machine("a");
            let disk = machine.disk();
            // The block ends in zeros, which read back just the same if the disk never got them.
            let zeros = Entry { id: id(1), content: Content::Command(vec![0; 100].into()) };
            machine
                .run(async move {
                    let storage = with_entries(1).await;
                    disk.fail_syncs(1);
                    storage.log.append(vec![zeros], drop).await;
                    storage.log.sync().await.unwrap_err();
                })
                .await;
            machine.crash();
            let reopen = async || {
                let storage = open().await.unwrap();
                storage.log.save_vote(VOTE).await.unwrap();
                storage.log.sync().await.unwrap();
                storage.log.last()
            };
            let recovered = machine.run(reopen()).await;
            machine.cut_power();
            assert_eq!(machine.run(reopen()).await, recovered);
        });
    }
}
