use std::collections::BTreeMap;
use std::time::Duration;

use protocol::messages::housekeeping::Limits;
use protocol::{ChunkIndex, FileId, Handle, LeaseId, Version};
use runtime::Instant;

use super::Config;
use super::budget::{Budget, Flow};
use super::fleet::Standing::{self, Away, Destroyed, Draining, Lost, Unheard, Up};
use super::fleet::{Fleet, Place, Site};
use super::need::{Condition, Need};
use crate::catalog::{DiskNumber, ServerNumber};

const HANDLE: Handle =
    Handle { lease: LeaseId { file: FileId(1), version: Version(1) }, index: ChunkIndex(0) };
const MB: u64 = 1_000_000;

fn disk(number: u32) -> DiskNumber {
    DiskNumber(number.try_into().unwrap())
}

fn place(server: u32) -> Place {
    Place { server: ServerNumber(server), rack: (server % 3).into() }
}

/// Disks 1 to 3 stand as given, and 4 to 6 are up. Disks `n` and `n + 3` share a rack.
fn fleet(standings: [Standing; 3]) -> Fleet {
    let standings = [Destroyed].into_iter().chain(standings).chain([Up; 3]);
    let site =
        |(number, standing)| Site { standing, place: place(number), total_bytes: 1000, ..Site::default() };
    Fleet { sites: (0..).zip(standings).map(site).collect(), racks: 3, ..Fleet::default() }
}

fn held_by(fleet: &Fleet, disks: [u32; 3]) -> Condition<'_> {
    Condition { fleet, handle: HANDLE, holders: disks.into_iter().map(disk).collect() }
}

#[test]
fn a_chunk_waits_out_the_grace_period_unless_it_is_down_to_one_copy() {
    for (standings, need) in [
        ([Up, Up, Up], None),
        ([Up, Away, Up], None),
        ([Up, Lost, Up], Some(Need::Restore)),
        ([Destroyed, Up, Up], Some(Need::Restore)),
        ([Away, Up, Away], Some(Need::Rescue)),
        ([Draining, Lost, Away], Some(Need::Rescue)),
        ([Up, Unheard, Unheard], None),
        ([Up, Draining, Away], Some(Need::Drain)),
        ([Away, Lost, Lost], None),
    ] {
        assert_eq!(held_by(&fleet(standings), [1, 2, 3]).need(), need, "{standings:?}");
    }
}

#[test]
fn a_chunk_that_is_damaged_everywhere_is_still_worth_a_try() {
    let mut fleet = fleet([Up; 3]);
    for number in 1..=3 {
        fleet.sites[number as usize].has_damage = true;
        fleet.damaged.insert((HANDLE, disk(number)));
    }
    assert_eq!(held_by(&fleet, [1, 2, 3]).need(), Some(Need::Rescue));
}

#[test]
fn the_worst_holder_makes_way() {
    for (standings, outgoing) in [
        ([Away, Lost, Up], Some(2)),
        ([Draining, Away, Up], Some(1)),
        ([Draining, Away, Away], Some(3)),
        ([Lost, Destroyed, Up], None),
    ] {
        assert_eq!(held_by(&fleet(standings), [1, 2, 3]).outgoing(), outgoing.map(disk), "{standings:?}");
    }
}

#[test]
fn a_returning_rack_takes_its_replica_back_from_the_rack_that_has_two() {
    let fleet = fleet([Up; 3]);
    let doubled = held_by(&fleet, [1, 4, 2]);
    assert_eq!((doubled.need(), doubled.outgoing()), (Some(Need::Spread), Some(disk(4))));
    assert!(doubled.has_use_for(disk(3), doubled.outgoing()));
    assert!(!doubled.has_use_for(disk(5), doubled.outgoing()));
}

#[test]
fn balancing_costs_no_rack_and_is_never_undone() {
    let fleet = fleet([Up; 3]);
    let giver = |held: [u64; 5]| held_by(&fleet, [1, 2, 3]).giver_to(disk(4), 10, |disk| held[disk.slot()]);
    assert_eq!(giver([0, 100, 900, 900, 0]), Some(disk(1)));
    assert_eq!(giver([0, 100, 900, 900, 85]), None);
}

/// Copies 1 MB chunks as fast as the budget lets it, on a clock of its own.
struct Rig {
    budget: Budget,
    now: Instant,
}

impl Rig {
    fn new(limits: Limits) -> Self {
        Self { budget: Budget::new(limits, &Config::default(), Instant::BOOT), now: Instant::BOOT }
    }

    /// Gives the MB copied in a second, during which servers 1 and 2 report `latency_ms`, if any.
    fn second(&mut self, flows: &[Flow], latency_ms: Option<u64>) -> u64 {
        let mut copied = 0;
        for _ in 0..50 {
            self.now = self.now + Duration::from_millis(20);
            for flow in flows {
                while self.budget.allows(flow, self.now) {
                    self.budget.spend(flow, MB, self.now);
                    copied += 1;
                }
            }
        }
        let report = |server| Some((ServerNumber(server), Duration::from_millis(latency_ms?)));
        self.budget.adjust(&[1, 2].into_iter().filter_map(report).collect::<BTreeMap<_, _>>(), self.now);
        copied
    }

    fn settle(&mut self, flows: &[Flow], latency_ms: Option<u64>, seconds: usize) -> u64 {
        (0..seconds).map(|_| self.second(flows, latency_ms)).last().unwrap()
    }
}

fn flow(from: u32, to: u32) -> Flow {
    Flow { from: place(from), to: Some(place(to)), vital: false }
}

#[test]
fn each_budget_binds_and_is_used_in_full() {
    let flows = [flow(1, 2), flow(4, 5), flow(3, 7)];
    for (limits, expected_mb) in [
        (Limits { server: Some(50 * MB), ..Limits::NONE }, 150),
        (Limits { rack: Some(50 * MB), ..Limits::NONE }, 100),
        (Limits { cluster: Some(50 * MB), ..Limits::NONE }, 50),
    ] {
        assert!(Rig::new(limits).settle(&flows, None, 3).abs_diff(expected_mb) <= 3, "{limits:?}");
    }
}

#[test]
fn a_limit_of_zero_stops_all_but_a_last_copy() {
    let mut rig = Rig::new(Limits { cluster: Some(0), ..Limits::default() });
    assert_eq!(rig.settle(&[flow(1, 2)], None, 3), 0);
    assert!(rig.settle(&[Flow { vital: true, ..flow(1, 2) }], None, 3) > 0);
}

#[test]
fn repair_takes_the_slack_and_gives_it_back_when_appends_slow_down() {
    let (mut rig, flows) = (Rig::new(Limits::default()), [flow(1, 2)]);
    rig.settle(&[], Some(12), 5);
    assert!(rig.second(&flows, Some(12)) < 50);
    assert!(rig.settle(&flows, Some(12), 10) >= 99);
    assert!((1..=10).contains(&rig.settle(&flows, Some(60), 6)));
    assert!(rig.settle(&flows, None, 2) >= 99);
}

#[test]
fn slowness_that_repair_did_not_cause_becomes_the_new_usual() {
    let (mut rig, flows) = (Rig::new(Limits::default()), [flow(1, 2)]);
    rig.settle(&[], Some(5), 5);
    assert!(rig.settle(&flows, Some(100), 40) >= 99);
}
