use std::collections::VecDeque;
use std::iter;
use std::time::Duration;

use bytes::Bytes;
use protocol::{ChunkIndex, FileId, Handle, LeaseId, Version};
use runtime::Instant;

use super::backlog::{Append, Backlog, Group};
use crate::{Config, StoreError};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

/// A backlog whose replicas are numbered, and whose waiters are their appends' positions.
struct Disk {
    backlog: Backlog<u32>,
    ends: [u32; 64],
    now: Instant,
}

fn handle(replica: usize) -> Handle {
    LeaseId { file: FileId(replica as u64), version: Version(1) }.handle(ChunkIndex(0))
}

impl Disk {
    fn new() -> Self {
        let config = Config { least_window_bytes: 4 * MIB, ..Config::default() };
        Self { backlog: Backlog::new(&config), ends: [0; 64], now: Instant::BOOT }
    }

    fn append(&mut self, replica: usize, bytes: usize) {
        // Slowly enough that the window stays at its least.
        self.now = self.now + Duration::from_secs(1);
        let position = self.ends[replica];
        if position == 0 {
            self.backlog.open(handle(replica), self.now);
        }
        let append = Append { frames: vec![Bytes::from(vec![0; bytes])], queued: self.now, waiter: position };
        self.backlog.push(handle(replica), position, append).unwrap();
        self.ends[replica] += bytes as u32;
    }

    fn alone(&mut self) -> Vec<Group<u32>> {
        self.now = self.now + Duration::from_secs(1);
        iter::from_fn(|| self.backlog.next_alone(self.now)).collect()
    }

    fn sync(&mut self, groups: Vec<Group<u32>>) {
        groups.into_iter().for_each(|group| drop(self.backlog.complete(group, &Ok(()), self.now)));
    }

    /// The replica of each group in turn, until none is left.
    fn drain(&mut self) -> Vec<usize> {
        let mut order = Vec::new();
        while let groups = self.alone()
            && !groups.is_empty()
        {
            order.extend(groups.iter().map(|group| group.handle.lease.file.0 as usize));
            self.sync(groups);
        }
        order
    }
}

#[test]
fn only_a_small_group_of_a_replica_that_has_a_file_goes_to_the_journal() {
    let mut disk = Disk::new();
    (0..2).for_each(|replica| disk.append(replica, KIB));
    assert!(!disk.backlog.has_work_for_journal());
    disk.drain();

    (0..2).for_each(|replica| disk.append(replica, KIB));
    disk.append(1, 100 * KIB);
    let bundle: Vec<_> = disk.backlog.next_bundle().iter().map(|group| group.handle).collect();
    assert_eq!(bundle, [handle(0)]);
    assert_eq!(disk.alone()[0].bytes, 101 * KIB);
}

#[test]
fn the_journal_takes_only_so_much_of_a_replica_between_its_own_syncs() {
    let mut disk = Disk::new();
    let syncs_alone = (0..70).filter(|_| {
        disk.append(0, 32 * KIB);
        let bundle = disk.backlog.next_bundle();
        disk.sync(bundle);
        !disk.drain().is_empty()
    });
    assert_eq!(syncs_alone.collect::<Vec<_>>(), [0, 33, 66]);
}

#[test]
fn a_flood_waits_outside_the_window_where_its_groups_grow() {
    let mut disk = Disk::new();
    (0..8).for_each(|replica| disk.append(replica, MIB));
    let first = disk.alone();
    assert_eq!(first.len(), 4);

    (0..8).for_each(|replica| disk.append(replica, MIB));
    assert!(disk.alone().is_empty());
    disk.sync(first);
    assert!(disk.alone().iter().any(|group| group.bytes == 2 * MIB));
}

#[test]
fn a_disk_gets_few_syncs_at_once_unless_even_its_quickest_is_slow() {
    let syncs_after = |quickest_micros| {
        let mut disk = Disk::new();
        (0..64).for_each(|replica| disk.append(replica, KIB));
        let mut groups = disk.alone();
        for (micros, count) in [(quickest_micros, 1), (50_000, 63)] {
            disk.now = disk.now + Duration::from_micros(micros);
            disk.sync(groups.drain(..count).collect());
        }
        let now = disk.now;
        (0..64).for_each(|replica| disk.append(replica, 50 * KIB));
        iter::from_fn(|| disk.backlog.next_alone(now)).count()
    };
    assert_eq!((syncs_after(100), syncs_after(5000)), (3, 23));
}

#[test]
fn a_replica_that_has_a_quick_disk_to_itself_leaves_some_for_its_next_group() {
    let mut disk = Disk::new();
    disk.append(0, KIB);
    let first = disk.alone();
    disk.sync(first);
    (0..8).for_each(|_| disk.append(0, MIB));
    assert_eq!(disk.alone()[0].bytes, 3 * MIB);
}

#[test]
fn a_quiet_replica_passes_a_flood() {
    let mut disk = Disk::new();
    (0..40).for_each(|replica| disk.append(replica, 4 * MIB));
    disk.append(40, 64 * KIB);
    assert_eq!(disk.drain()[0], 40);
}

#[test]
fn quiet_replicas_dont_starve_a_busy_one() {
    let mut disk = Disk::new();
    disk.append(0, 60 * MIB);
    (1..64).for_each(|replica| disk.append(replica, 256 * KIB));
    assert_eq!(disk.drain().iter().position(|replica| *replica == 0), Some(4));
}

#[test]
fn a_failure_takes_the_later_appends_with_it() {
    let mut disk = Disk::new();
    disk.append(0, 10);
    let group = disk.alone().remove(0);
    disk.append(0, 10);
    assert_eq!(disk.backlog.complete(group, &Err(StoreError::Full), disk.now).waiters, [0, 10]);
    assert!(disk.alone().is_empty() && !disk.backlog.has_work_for_journal());
}

#[test]
fn every_append_completes_once_and_in_order_whatever_becomes_of_its_group() {
    for seed in 0..200 {
        sim_runtime::run(seed, async |world| {
            let (random, mut disk, mut at_disk) = (world.random(), Disk::new(), Vec::<Group<u32>>::new());
            let mut pending = vec![VecDeque::new(); 8];
            let mut has_failed = [false; 8];
            for step in 0..2000 {
                match random.below(4) {
                    0 if step < 300 => {
                        let replica = random.below(8);
                        if !has_failed[replica] {
                            pending[replica].push_back(disk.ends[replica]);
                            disk.append(replica, random.spread(1..=2 * MIB));
                        }
                    }
                    1 => at_disk.extend(disk.alone()),
                    2 if random.one_in(3) => {
                        disk.backlog.next_bundle().into_iter().for_each(|group| disk.backlog.turn_away(group))
                    }
                    2 => at_disk.extend(disk.backlog.next_bundle()),
                    _ if !at_disk.is_empty() => {
                        let group = at_disk.swap_remove(random.below(at_disk.len()));
                        let replica = group.handle.lease.file.0 as usize;
                        assert!(!has_failed[replica], "nothing is written after a failure (S6)");
                        assert_eq!(Some(&group.position), pending[replica].front());
                        has_failed[replica] = random.one_in(30);
                        let outcome = if has_failed[replica] { Err(StoreError::Full) } else { Ok(()) };
                        for position in disk.backlog.complete(group, &outcome, disk.now).waiters {
                            assert_eq!(Some(position), pending[replica].pop_front());
                        }
                    }
                    _ => {}
                }
            }
            assert!(pending.iter().all(VecDeque::is_empty), "a replica is in no line");
        });
    }
}

#[test]
fn a_stream_of_new_replicas_does_not_starve_an_old_one() {
    let mut disk = Disk::new();
    let mut syncing = VecDeque::new();
    for replica in 0..64 {
        disk.append(replica, KIB);
        syncing.extend(disk.alone());
        if replica == 0 {
            disk.sync(syncing.drain(..).collect());
        } else if replica == 6 {
            disk.append(0, 100 * KIB);
        } else if replica > 6 {
            disk.sync(syncing.pop_front().into_iter().collect());
        }
        if syncing.iter().any(|group| group.handle == handle(0)) {
            return;
        }
    }
    panic!("57 later appends passed it");
}
