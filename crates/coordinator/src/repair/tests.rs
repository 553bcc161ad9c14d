use std::time::Duration;

use protocol::messages::housekeeping::Limits;
use protocol::{ChunkIndex, FileId, Handle, LeaseId, Version};
use runtime::Instant;

use super::budget::{Budget, Transfer};
use super::disk_status::Liveness::{self, Destroyed, Draining, InGrace, Lost, Unknown, Up};
use super::disk_status::{DiskStatus, DiskStatusTable, NetworkLocation};
use super::priority::{ChunkHealth, Priority};
use crate::catalog::{DiskNumber, ServerNumber};

const HANDLE: Handle =
    Handle { lease: LeaseId { file: FileId(1), version: Version(1) }, index: ChunkIndex(0) };
const MB: u64 = 1_000_000;

fn disk(number: u32) -> DiskNumber {
    DiskNumber(number.try_into().unwrap())
}

fn location(server: u32) -> NetworkLocation {
    NetworkLocation { server: ServerNumber(server), rack: (server % 3).into() }
}

/// Disks 1 to 3 have the given liveness, and 4 to 6 are up. Disks `n` and `n + 3` share a rack.
fn status_table(holder_liveness: [Liveness; 3]) -> DiskStatusTable {
    let holder_liveness = [Destroyed].into_iter().chain(holder_liveness).chain([Up; 3]);
    let status = |(number, liveness)| DiskStatus {
        liveness,
        location: location(number),
        total_bytes: 1000,
        ..DiskStatus::default()
    };
    DiskStatusTable {
        statuses: (0..).zip(holder_liveness).map(status).collect(),
        racks: 3,
        ..DiskStatusTable::default()
    }
}

fn held_by(status_table: &DiskStatusTable, disks: [u32; 3]) -> ChunkHealth<'_> {
    ChunkHealth { status_table, handle: HANDLE, holders: disks.into_iter().map(disk).collect() }
}

#[test]
fn a_chunk_waits_out_the_grace_period_unless_it_is_down_to_one_copy() {
    for (holder_liveness, priority) in [
        ([Up, Up, Up], None),
        ([Up, InGrace, Up], None),
        ([Up, Lost, Up], Some(Priority::UnderReplicated)),
        ([Destroyed, Up, Up], Some(Priority::UnderReplicated)),
        ([InGrace, Up, InGrace], Some(Priority::LastCopy)),
        ([Draining, Lost, InGrace], Some(Priority::LastCopy)),
        ([Up, Unknown, Unknown], None),
        ([Up, Draining, InGrace], Some(Priority::Drain)),
        ([InGrace, Lost, Lost], None),
    ] {
        assert_eq!(
            held_by(&status_table(holder_liveness), [1, 2, 3]).priority(),
            priority,
            "{holder_liveness:?}"
        );
    }
}

#[test]
fn a_chunk_that_is_damaged_everywhere_is_still_worth_a_try() {
    let mut status_table = status_table([Up; 3]);
    for number in 1..=3 {
        status_table.statuses[number as usize].has_damage = true;
        status_table.damaged.insert((HANDLE, disk(number)));
    }
    assert_eq!(held_by(&status_table, [1, 2, 3]).priority(), Some(Priority::LastCopy));
}

#[test]
fn a_copy_first_asks_a_holder_that_this_leader_has_heard_from() {
    sim_runtime::run(0, |_| async {
        let mut status_table = status_table([Up, Up, Lost]);
        status_table.statuses[1].total_bytes = 0;
        for _ in 0..20 {
            assert_eq!(super::plan::sources(&held_by(&status_table, [1, 2, 3])), [2, 1, 3].map(disk));
        }
    });
}

#[test]
fn the_worst_holder_is_replaced() {
    for (holder_liveness, replaced) in [
        ([InGrace, Lost, Up], Some(2)),
        ([Draining, InGrace, Up], Some(1)),
        ([Draining, InGrace, InGrace], Some(3)),
        ([Lost, Destroyed, Up], None),
    ] {
        assert_eq!(
            held_by(&status_table(holder_liveness), [1, 2, 3]).holder_to_replace(),
            replaced.map(disk),
            "{holder_liveness:?}"
        );
    }
}

#[test]
fn a_returning_rack_takes_its_replica_back_from_the_rack_that_has_two() {
    let status_table = status_table([Up; 3]);
    let doubled = held_by(&status_table, [1, 4, 2]);
    assert_eq!(
        (doubled.priority(), doubled.holder_to_replace()),
        (Some(Priority::RackSpread), Some(disk(4)))
    );
    assert!(doubled.is_improved_by(disk(3), doubled.holder_to_replace()));
    assert!(!doubled.is_improved_by(disk(5), doubled.holder_to_replace()));
}

#[test]
fn rebalancing_costs_no_rack_and_is_never_undone() {
    let status_table = status_table([Up; 3]);
    let sources =
        |held: [u64; 5]| {
            let health = held_by(&status_table, [1, 2, 3]);
            Vec::from_iter((1..=3).filter(|it| {
                health.rebalance_gain(disk(*it), disk(4), 10, |disk| held[disk.index()]).is_some()
            }))
        };
    assert_eq!(sources([0, 100, 900, 900, 0]), [1]);
    assert!(sources([0, 100, 900, 900, 85]).is_empty());
}

/// Copies 1 MB chunks as fast as the budget lets it, on a clock of its own.
struct BudgetHarness {
    budget: Budget,
    now: Instant,
}

impl BudgetHarness {
    fn new(limits: Limits) -> Self {
        Self { budget: Budget::new(limits), now: Instant::BOOT }
    }

    /// Gives the MB copied in a second.
    fn second(&mut self, transfers: &[Transfer]) -> u64 {
        let mut copied = 0;
        for _ in 0..50 {
            self.now = self.now + Duration::from_millis(20);
            for transfer in transfers {
                while self.budget.allows(transfer, self.now) {
                    self.budget.spend(transfer, MB, self.now);
                    copied += 1;
                }
            }
        }
        copied
    }

    fn run_for(&mut self, transfers: &[Transfer], seconds: usize) -> u64 {
        (0..seconds).map(|_| self.second(transfers)).last().unwrap()
    }
}

fn transfer(from: u32, to: u32) -> Transfer {
    Transfer { from: location(from), to: Some(location(to)), urgent: false }
}

#[test]
fn each_budget_binds_and_is_used_in_full() {
    let transfers = [transfer(1, 2), transfer(4, 5), transfer(3, 7)];
    for (limits, expected_mb) in [
        (Limits { server: Some(50 * MB), ..Limits::NONE }, 150),
        (Limits { rack: Some(50 * MB), ..Limits::NONE }, 100),
        (Limits { cluster: Some(50 * MB), ..Limits::NONE }, 50),
    ] {
        assert!(BudgetHarness::new(limits).run_for(&transfers, 3).abs_diff(expected_mb) <= 3, "{limits:?}");
    }
}

#[test]
fn a_limit_of_zero_stops_all_but_a_last_copy() {
    let mut harness = BudgetHarness::new(Limits { cluster: Some(0), ..Limits::default() });
    assert_eq!(harness.run_for(&[transfer(1, 2)], 3), 0);
    assert!(harness.run_for(&[Transfer { urgent: true, ..transfer(1, 2) }], 3) > 0);
}

#[test]
fn work_that_was_allowed_just_before_the_limit_fell_holds_nothing_up_once_it_has_risen() {
    let limit = |bytes| Limits { cluster: Some(bytes), ..Limits::NONE };
    let mut harness = BudgetHarness::new(limit(100 * MB));
    harness.budget.spend(&Transfer { to: None, ..transfer(1, 2) }, 32 * MB, harness.now);
    harness.budget.limits = limit(1);
    harness.run_for(&[], 5);
    harness.budget.limits = limit(MB);
    assert!((1..=2).contains(&harness.second(&[transfer(1, 2)])));
}
