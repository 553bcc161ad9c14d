//! The offsets of Kafka's partitions, across replacements and restores (K5).

use protocol::level::{Added, Level};
use protocol::messages::consumers::{ChangeConsumer, ConsumerChange};
use protocol::messages::topics::{EarlierEnd, EarlierOffsets, OffsetRange};
use protocol::{LogIndex, Nonce, RecordNumber};
use tallyfs_coordinator::Settings;
use tallyfs_coordinator::catalog::Command;

use super::snapshots::Snapshot;
use super::{Log, path};

impl Log {
    fn serve(&mut self, name: &str) -> (OffsetRange, EarlierOffsets) {
        self.apply(Command::AssignOffsets(Added, path(name))).unwrap();
        let (_, range, earlier) =
            self.offsets_of_topic(&path(name), self.resolve(&path(name)).unwrap()).unwrap()[0];
        (range, earlier)
    }

    fn make_again(&mut self, name: &str) -> (OffsetRange, EarlierOffsets) {
        _ = self.remove(name, false);
        self.create(name);
        self.serve(name)
    }
}

#[test]
fn a_name_that_has_had_many_files_reuses_no_offset_after_a_restore() {
    let mut log = Log::new(3, 3);
    (0..1200).for_each(|_| _ = log.make_again("/topic"));
    let mut restored = log.clone();
    let lost = (0..1000).map(|_| log.make_again("/topic").0).last().unwrap();
    restored.apply(Command::AcceptLoss(LogIndex(log.entries))).unwrap();
    let (first, earlier) = restored.make_again("/topic");
    assert!(first.base >= lost.end, "{first:?} isn't above the lost {lost:?}");
    assert_eq!(earlier.end, EarlierEnd::Unknown);
    let (second, earlier) = restored.make_again("/topic");
    assert_eq!((second.base, earlier.end), (first.end, EarlierEnd::At(first.base)));
}

#[test]
fn a_snapshot_has_the_ends_of_names_and_which_directories_are_topics() {
    let mut log = Log::new(3, 3);
    for name in ["/leased", "/wide/0", "/wide/1"] {
        log.create(name);
    }
    log.grant(log.resolve(&path("/leased")).unwrap());
    log.serve("/leased");
    log.apply(Command::NoteKafkaRoot(Added, path("/"))).unwrap();
    log.serve("/wide");
    assert_eq!(log.make_again("/leased").1.end, EarlierEnd::Unsettled);
    let mut snapshot = Snapshot::default();
    snapshot.update(&log);
    assert!(snapshot.restore() == log.catalog);
    log.remove("/wide/1", false).unwrap_err();
}

#[test]
fn a_log_from_level_2_still_moves_a_topic_that_has_a_group() {
    for level in [Level(2), Level::NEWEST] {
        let mut log = Log::with(Settings { level: level.into(), ..Settings::default() }, 3, 3);
        let file = log.create("/topic");
        assert_eq!(*log.serve("/topic").0.log_index == LogIndex(0), level == Level(2));
        let change = ConsumerChange::OpenForGroup { place: Some(RecordNumber(0)), has_members: false };
        let name = "group".parse().unwrap();
        let commit = ChangeConsumer { added: Added, nonce: Nonce(1000), file, name, seen: None, change };
        log.apply(Command::ChangeConsumer(commit)).unwrap();
        assert_eq!(log.rename("/topic", "/moved", false).is_ok(), level == Level(2));
    }
}
