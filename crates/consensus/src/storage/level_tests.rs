//! A directory and a backup at each level, and the step from one level to the next.

use std::path::Path;

use protocol::level::{Level, Since};
use protocol::wire::decode_message;
use protocol::{ClusterId, LogIndex};
use runtime::disk;

use super::*;
use crate::raft_types::{Ballot, Content, Entry, EntryId, SnapshotMeta};
use crate::{BadPart, PartId};

/// A machine whose second part never changes, but is longer at level 1. A command sets its level.
#[derive(Clone, Debug, Default, PartialEq)]
struct Machine {
    level: Level,
    constant: (u8, Since<1, u8>),
}

impl StateMachine for Machine {
    type Command = Level;
    type Outcome = ();

    fn apply(&mut self, _: LogIndex, level: Level) {
        self.level = level;
    }

    fn level(&self) -> Level {
        self.level
    }

    fn parts<'a>(
        &'a self,
        earlier: Option<&'a Self>,
    ) -> impl Iterator<Item = (PartId, Option<Vec<u8>>)> + Send + 'a {
        let encode = |kind| {
            if kind == 0 { postcard::to_stdvec(&self.level) } else { postcard::to_stdvec(&self.constant) }
        };
        (0..if earlier.is_some() { 1 } else { 2 }).map(move |kind| (PartId(kind, 0, 0), encode(kind).ok()))
    }

    fn restore_part(&mut self, id: PartId, bytes: &[u8]) -> Result<(), BadPart> {
        let restored = match id.0 {
            0 => decode_message(bytes).map(|level| self.level = level),
            _ => decode_message(bytes).map(|constant| self.constant = constant),
        };
        restored.map_err(|error| BadPart(error.to_string()))
    }

    fn restored(&mut self) {}
}

fn on_a_disk(test: impl Future<Output = ()> + Send + 'static) {
    sim_runtime::run(1, |world| async move { world.machine("a").run(test).await });
}

fn id(index: u64) -> EntryId {
    EntryId { ballot: Ballot::default(), index }
}

async fn open() -> Storage<Machine> {
    let directory = Directory::lock(Path::new("/data")).await.unwrap();
    let storage = Storage::open(&directory, &Config::default(), |_, _| {}).await.unwrap();
    let (cluster, generation) = (ClusterId(1), Default::default());
    let identity =
        MemberIdentity { cluster, generation, id: storage.id, addr: "a:1".into(), peers: Vec::new() };
    directory.write_identity(&identity).await.unwrap();
    storage
}

async fn format() -> u8 {
    disk::read(Path::new("/data/member")).await.unwrap().unwrap()[block::HEADER_BYTES + 8]
}

async fn append(log: &Log, index: u64, level: Level, command: &'static [u8]) {
    log.append(vec![Entry { id: id(index), content: Content::command(level, command.into()) }], drop).await;
    log.sync().await.unwrap();
}

#[test]
fn the_first_snapshot_at_a_new_level_raises_the_format_and_encodes_every_part_again() {
    on_a_disk(async {
        for level in [0, 1] {
            let machine = Machine { level: Level(level), constant: (9, Since(0)) };
            let meta = SnapshotMeta { last: Some(id(level.into())), membership: None };
            open().await.snapshots.save(Snapshot { meta, machine: machine.clone() }).await.unwrap();
            assert_eq!(format().await, 7 + level);
            assert_eq!(open().await.snapshots.current().unwrap().machine, machine);
        }
    });
}

#[test]
fn the_format_rises_with_the_first_entry_at_the_new_level_and_never_falls() {
    on_a_disk(async {
        let storage = open().await;
        append(&storage.log, 0, Level(0), &[1]).await;
        assert_eq!(format().await, 7);
        append(&storage.log, 1, Level(1), &[1]).await;
        assert_eq!(format().await, 8);
        drop(storage);
        assert_eq!(open().await.log.last(), Some(id(1)));
        assert_eq!(format().await, 8);
    });
}

#[test]
fn a_command_with_trailing_bytes_is_not_applied() {
    on_a_disk(async {
        append(&open().await.log, 0, Level(0), &[0, 5]).await;
        let error = Backup::<Machine>::read(Path::new("/data")).await.err().unwrap().to_string();
        assert!(error.contains("can't understand its log entry 0"), "{error}");
    });
}
