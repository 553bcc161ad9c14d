//! Every short history of a topic's name, against a plain model of what its group has yet to read (K7).

use std::collections::{BTreeMap, BTreeSet};

use protocol::RecordNumber;
use protocol::level::{Added, Level};
use protocol::messages::consumers::{ChangeConsumer, ConsumerChange};
use protocol::messages::topics::{AddPartitions, GroupOffset, Unread};
use tallyfs_coordinator::catalog::Housekeeping;

use super::*;

const TOPIC: &str = "/queues/topic";
const OTHER: &str = "/queues/other";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Make(u32),
    Grow,
    /// Appends records to the first partition, or to the last.
    Append {
        is_last: bool,
    },
    Move,
    MoveBack,
    MoveLastPartition,
    /// Puts another topic in its place, of which the group has read all.
    Swap,
    Delete,
    Undelete,
    /// The members read and commit everything, unless they are stopped.
    Run,
    /// An operator moves the group to the start of each partition.
    Seek,
    Finalize,
}

const STEPS: [Step; 14] = {
    use Step::*;
    [
        Make(1),
        Make(2),
        Grow,
        Append { is_last: false },
        Append { is_last: true },
        Move,
        MoveBack,
        MoveLastPartition,
        Swap,
        Delete,
        Undelete,
        Run,
        Seek,
        Finalize,
    ]
};

#[derive(Clone)]
struct World {
    log: Log,
    steps: Vec<Step>,
    records: BTreeMap<FileId, u64>,
    read: BTreeMap<FileId, u64>,
    /// The files that a move has taken with records that the group hadn't read.
    owed: BTreeSet<FileId>,
    moved: Option<String>,
    deleted: Option<FileId>,
    /// The catalog can't tell that the group has read everything, so it may stop it.
    is_in_doubt: bool,
    /// At level 3 a removal or a second move may have hidden an earlier move.
    may_have_forgotten: bool,
    has_moved: bool,
}

impl World {
    /// The group has committed in the first partition only.
    fn new(level: Level, partitions: u32) -> Self {
        let mut world = Self {
            log: Log::with(Settings { level: level.into(), ..Settings::default() }, 3, 3),
            steps: Vec::new(),
            records: BTreeMap::new(),
            read: BTreeMap::new(),
            owed: BTreeSet::new(),
            moved: None,
            deleted: None,
            is_in_doubt: false,
            may_have_forgotten: false,
            has_moved: false,
        };
        world.make(TOPIC, partitions);
        world.read_all(world.partitions(TOPIC)[0]);
        world
    }

    fn partitions(&self, topic: &str) -> Vec<FileId> {
        self.log.resolve(&path(topic)).map(|node| self.log.partitions_of(node)).unwrap_or_default()
    }

    fn make(&mut self, topic: &str, partitions: u32) {
        match partitions {
            1 => _ = self.log.create(topic),
            _ => (0..partitions).for_each(|index| _ = self.log.create(&format!("{topic}/{index}"))),
        }
        self.log.apply(Command::AssignOffsets(Added, path(topic))).unwrap();
    }

    fn append(&mut self, file: FileId) {
        let lease = self.log.grant(file);
        let start = u64::from(self.log.lease(lease).unwrap().lease.unrecorded.0) * CHUNK;
        self.log.release_at(lease, start + CHUNK);
        *self.records.entry(file).or_default() += 10;
    }

    fn change(&mut self, file: FileId, change: ConsumerChange) {
        let name = "group".parse().unwrap();
        let seen = self.log.consumer(file, &name).unwrap().map(|it| it.handle.epoch);
        let request =
            ChangeConsumer { added: Added, nonce: Nonce(self.log.entries), file, name, seen, change };
        self.log.apply(Command::ChangeConsumer(request)).unwrap();
    }

    fn read_all(&mut self, file: FileId) {
        let end = self.records.get(&file).copied().unwrap_or(0);
        self.change(file, ConsumerChange::OpenForGroup { place: Some(RecordNumber(end)), has_members: true });
        self.read.insert(file, end);
    }

    fn rename(&mut self, from: &str, to: &str) {
        let rename = Rename {
            nonce: Nonce(self.log.entries),
            seen: UP_TO_DATE,
            from: path(from),
            node: self.log.resolve(&path(from)).unwrap(),
            to: path(to),
            replace: self.log.resolve(&path(to)).ok(),
            ends_topics: true.into(),
        };
        self.log.apply(Command::Rename(rename)).unwrap();
    }

    fn has_unread(&self, file: &FileId) -> bool {
        self.read.get(file).unwrap_or(&0) < self.records.get(file).unwrap_or(&0)
    }

    fn take(&mut self, files: &[FileId]) {
        let unread = Vec::from_iter(files.iter().copied().filter(|it| self.has_unread(it)));
        self.may_have_forgotten |=
            self.log.level() < Level::NEWEST && !files.is_empty() && !self.owed.is_empty();
        self.owed.extend(unread);
        self.has_moved = true;
    }

    fn handle_return(&mut self) {
        let files = self.partitions(TOPIC);
        self.offsets();
        let node = self.log.resolve(&path(TOPIC)).unwrap();
        let ranges = self.log.offsets_of_topic(&path(TOPIC), node).unwrap();
        // A file that comes back after another has had its name is a new topic, which consumers may have read already.
        self.is_in_doubt |= ranges.iter().any(|(_, range, _)| range.earlier.is_some());
        files.iter().for_each(|file| _ = self.owed.remove(file));
    }

    fn after(&self, step: Step) -> Option<Self> {
        let files = self.partitions(TOPIC);
        let node = self.log.resolve(&path(TOPIC)).ok();
        let is_file = node.is_some() && node == files.first().copied();
        let is_old = self.log.level() < Level::NEWEST;
        let away = format!("/moved{}", self.steps.len());
        let mut next = self.clone();
        next.steps.push(step);
        match (step, node) {
            (Step::Make(count), None) => next.make(TOPIC, count),
            (Step::Grow, Some(node)) if files.len() == 1 => {
                let nonce = Nonce(next.log.entries);
                let request = AddPartitions { added: Added, nonce, path: path(TOPIC), node, partitions: 2 };
                next.log.apply(Command::AddPartitions(request)).unwrap();
                if is_old {
                    next.log.apply(Command::AssignOffsets(Added, path(TOPIC))).unwrap();
                }
            }
            (Step::Append { is_last }, Some(_)) if !is_last || files.len() > 1 => {
                next.append(files[usize::from(is_last)])
            }
            (Step::Move, Some(_)) => {
                next.take(&files);
                next.rename(TOPIC, &away);
                next.moved = Some(away);
            }
            (Step::MoveBack, None) => {
                let from = next.moved.take()?;
                next.rename(&from, TOPIC);
                next.handle_return();
            }
            (Step::MoveLastPartition, Some(_)) if files.len() > 1 => {
                next.log.apply(Command::AssignOffsets(Added, path(TOPIC))).unwrap();
                next.take(&files[1..]);
                next.rename(&format!("{TOPIC}/1"), &away);
            }
            (Step::Swap, _) if is_file || node.is_none() => {
                next.make(OTHER, 1);
                let other = next.partitions(OTHER)[0];
                next.append(other);
                next.read_all(other);
                next.is_in_doubt |= is_old && self.has_moved;
                next.take(&files);
                next.rename(OTHER, TOPIC);
            }
            (Step::Delete, Some(node)) => {
                next.log.remove(TOPIC, true).unwrap();
                next.deleted = Some(node);
                next.may_have_forgotten |= is_old && !self.owed.is_empty();
                next.is_in_doubt |= self.has_moved && files.iter().any(|it| self.records.contains_key(it));
            }
            (Step::Undelete, None) => {
                let node = next.deleted.take()?;
                let nonce = Nonce(next.log.entries);
                next.log
                    .apply_housekeeping(Housekeeping::Undelete {
                        nonce,
                        seen: UP_TO_DATE,
                        node,
                        to: path(TOPIC),
                    })
                    .unwrap();
                next.handle_return();
            }
            (Step::Run, Some(_)) if next.offsets().iter().all(|it| it.unread.is_none()) => {
                files.iter().for_each(|file| next.read_all(*file));
                next.settle();
            }
            (Step::Seek, Some(_)) => {
                next.offsets();
                for file in files {
                    next.change(file, ConsumerChange::Open { is_shared: false });
                    next.change(file, ConsumerChange::Seek(None));
                    next.change(file, ConsumerChange::OpenForGroup { place: None, has_members: false });
                    next.read.insert(file, 0);
                }
                next.settle();
            }
            (Step::Finalize, _) if is_old => _ = next.log.apply(Command::Finalize(Level::NEWEST)).unwrap(),
            _ => return None,
        }
        Some(next)
    }

    fn settle(&mut self) {
        // Level 3 keeps a missing partition's offset after a seek, so it may stop the group once more.
        self.is_in_doubt = self.log.level() < Level::NEWEST && (self.is_in_doubt || !self.owed.is_empty());
        self.owed.clear();
        self.may_have_forgotten = false;
    }

    fn offsets(&mut self) -> Vec<GroupOffset> {
        let count = self.partitions(TOPIC).len() as u32;
        if count > 0 {
            self.log.apply(Command::AssignOffsets(Added, path(TOPIC))).unwrap();
        }
        (0..count)
            .map(|index| self.log.group_offset(&"group".parse().unwrap(), &path(TOPIC), index).unwrap())
            .collect()
    }

    fn fault(&self) -> Option<&'static str> {
        let offsets = self.clone().offsets();
        let is_stopped = offsets.iter().any(|it| it.unread.is_some());
        let skips = |it: &GroupOffset| match &it.consumer {
            Some(state) => self.read.get(&it.file) != Some(&state.place.0),
            None => !it.is_new,
        };
        if offsets.iter().any(|it| it.unread == Some(Unread::Unsettled)) {
            return Some("it waits, though every lease has settled");
        }
        match (is_stopped, self.owed.is_empty()) {
            _ if offsets.is_empty() => None,
            (false, _) if offsets.iter().any(skips) => Some("it may skip records of the present topic"),
            (false, false) if !self.may_have_forgotten => Some("it passes unread records"),
            (true, true) if !self.is_in_doubt => Some("it is stopped, though it has read everything"),
            _ => None,
        }
    }

    fn explore(&self, depth: usize, faults: &mut Vec<(usize, String)>) -> usize {
        if let Some(fault) = self.fault() {
            faults.push((self.steps.len(), format!("after {:?} {fault}", self.steps)));
            return 1;
        }
        let next = STEPS.iter().filter(|_| depth > 0).filter_map(|step| self.after(*step));
        1 + next.map(|it| it.explore(depth - 1, faults)).sum::<usize>()
    }
}

fn check_every_history(level: Level, partitions: u32) {
    let depth = std::env::var("HISTORY_STEPS").map_or(5, |it| it.parse().unwrap());
    let mut faults = Vec::new();
    let count = World::new(level, partitions).explore(depth, &mut faults);
    faults.sort();
    assert!(
        faults.is_empty(),
        "{} of {count} histories fail: {:#?}",
        faults.len(),
        &faults[..faults.len().min(10)]
    );
    println!("{count} histories");
}

#[test]
fn a_group_is_stopped_just_if_a_move_has_taken_unread_records_from_one_file() {
    check_every_history(Level::NEWEST, 1);
}

#[test]
fn a_group_is_stopped_just_if_a_move_has_taken_unread_records_from_a_directory() {
    check_every_history(Level::NEWEST, 2);
}

#[test]
fn so_is_a_group_of_one_file_at_level_3_and_through_finalizing() {
    check_every_history(Level(3), 1);
}

#[test]
fn so_is_a_group_of_a_directory_at_level_3_and_through_finalizing() {
    check_every_history(Level(3), 2);
}

#[test]
#[should_panic(expected = "it passes unread records")] // Known bug W1401
fn a_second_move_at_level_3_does_not_hide_the_first() {
    let steps = [Step::Append { is_last: false }, Step::Swap, Step::Swap];
    let world = steps.into_iter().fold(World::new(Level(3), 1), |world, step| world.after(step).unwrap());
    assert_eq!(World { may_have_forgotten: false, ..world }.fault(), None);
}
