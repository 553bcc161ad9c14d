//! Random runs. `docs/internals/testing.md` says what to do when one fails.

use std::num::NonZero;

use tallyfs_sim::sweep::{Totals, sweep};
use tallyfs_sim::{
    FIRST_CODED_SEED, FIRST_KAFKA_SEED, FIRST_MOVED_DISK_SEED, FIRST_RESTORE_SEED, FIRST_SECURED_SEED,
};

/// The system's allocator takes a tenth of a simulated run's time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Seeds are counted by the core, so that the test takes the same time on any machine.
const SEEDS_PER_CORE: u64 = 100;

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

/// `cargo xtask test` keeps these tests to some of the cores, and says how many the whole machine has.
fn machine_cores() -> usize {
    std::env::var("MACHINE_CORES").map_or_else(|_| cores(), |count| count.parse().unwrap()).max(2)
}

fn all_pass(seeds: impl Iterator<Item = u64> + Send) -> Totals {
    // The cores that other tests have reserved are given back when those end.
    let totals = sweep(seeds, cores().max(machine_cores()), 5, |_| {});
    let failures: Vec<_> = totals.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    totals
}

#[test]
fn a_seed_run_twice_gives_the_same_trace() {
    std::thread::scope(|scope| {
        for seed in (0..10).chain([FIRST_SECURED_SEED]) {
            scope.spawn(move || {
                assert_eq!(tallyfs_sim::run(seed, None), tallyfs_sim::run(seed, None), "seed {seed}")
            });
        }
    });
    assert_ne!(tallyfs_sim::run(0, None).trace, tallyfs_sim::run(1, None).trace);
}

/// If a change to the schedule makes this seed pass, write a story for its bug, and sweep the seed with the others.
const SEED_OF_H1535: u64 = 1083;

#[test]
#[should_panic(expected = "reads by time have stopped")] // Known bug H1535
fn a_clock_that_steps_for_a_moment_stops_no_reader_for_good() {
    all_pass(std::iter::once(SEED_OF_H1535));
}

#[test]
fn every_promise_is_kept_through_faults_that_reach_the_rare_branches() {
    let totals = all_pass((0..SEEDS_PER_CORE * machine_cores() as u64).filter(|seed| *seed != SEED_OF_H1535));
    for mark in [
        "a restarted replica reports from its disk",
        "a lease that can't be sealed is skipped",
        "a server never returns from a site's power cut",
        "a server returns late from a site's power cut",
        "a server returns from a site's power cut on an old image",
        "a lease is sealed without its third disk",
        "a seal from disks waits for its lease to run out",
        "a seal from disks waits for a replaced disk to be forgotten",
        "an operator forgets what a seal waits for",
        "two fresh images return beside an absent disk",
        "a seal cut a replica short",
        "read errors last for hours",
        "a late copy of a change arrives",
        "a late trim arrives",
        "a late mode arrives",
        "a late forget arrives",
        "a seal waits for a frame that can't be read",
        "a seal goes past a frame that was given up on",
        "a byte of the log rots",
        "a sector of the log goes bad",
        "a commit group was torn",
        "a commit group failed",
        "a table of the log is taken from the next",
        "a replica waits for an unreadable part of the log",
        "an unreadable part of the log reads again",
        "a table of the log is taken from its copy",
        "a start found rot in the last commit groups",
        "a drain holds up appends",
        "a replica's file is created ahead",
        "a node starts on a full disk",
        "a file holds a duplicate",
        "a reader looks back",
        "a consumer's trim to its cursor drops chunks",
        "an upgrade is finalized among faults",
        "a lease is handed over after an upgrade",
        "a lease is split",
        "leases are merged into one",
        "a lease is granted while a closed one drains",
        "a lease acknowledges an append after its successor has",
        "a closed lease is fenced",
        "a lease drains before its successors are granted",
        "the balancer widens a file",
        "the balancer narrows a file",
        "a lease is handed over before its range runs out",
        "a file goes on past a skipped concurrent lease",
        "a reader is told that a concurrent lease was sealed again",
        "two leases of a file acknowledge side by side",
        "a reader goes back to a lower lease",
        "a look-back leaves out an overlapping lease",
        "a cursor has several positions",
        "a bare offset is refused",
        "a closed window is judged",
        "a late writer's record is found",
        "a late writer's record is absent",
        "a Kafka producer is acknowledged",
        "a Kafka batch is found to be stored already",
        "a rival gateway overtakes a pinned writer",
        "a replica is scanned for Kafka's batches",
        "Kafka's batches are folded into the catalog",
    ] {
        assert!(totals.coverage.contains_key(mark), "no run got as far as: {mark}");
    }
    let wide = totals.coverage["a file is wide"];
    assert!(wide > totals.passed / 2, "a file was wide in only {wide} runs of {}", totals.passed);
    assert!(wide < totals.passed, "no run kept every file to one lease");
}

#[test]
fn every_promise_is_kept_in_a_secured_cluster() {
    let seeds = (FIRST_SECURED_SEED..).take(SEEDS_PER_CORE as usize / 4 * machine_cores());
    let totals = all_pass(seeds);
    for mark in ["a client renews a file token", "a chunkserver refuses a file token"] {
        assert!(totals.coverage.contains_key(mark), "no run got as far as: {mark}");
    }
}

/// If a change to the schedule makes this seed pass, write a story for its bug, and sweep the seed with the others.
const SEED_OF_W1534: u64 = FIRST_CODED_SEED + 137;

#[test]
#[should_panic(expected = "was delivered as both number")] // Known bug W1534
fn a_record_keeps_its_number_after_a_trim_beside_an_unsealed_lease() {
    all_pass(std::iter::once(SEED_OF_W1534));
}

#[test]
fn every_promise_is_kept_while_chunks_are_coded() {
    let seeds = (FIRST_CODED_SEED..).take(SEEDS_PER_CORE as usize / 20 * machine_cores());
    let totals = all_pass(seeds.filter(|seed| *seed != SEED_OF_W1534));
    for mark in ["a coded chunk is judged from its disks", "a piece is decoded", "a piece has rotted"] {
        assert!(totals.coverage.contains_key(mark), "no run got as far as: {mark}");
    }
}

fn a_few_pass(first_seed: u64) -> Totals {
    all_pass((first_seed..).take(8))
}

#[test]
fn every_promise_is_kept_to_kafkas_groups_and_administrators() {
    assert!(a_few_pass(FIRST_KAFKA_SEED).coverage.contains_key("a Kafka group commits among faults"));
}

#[test]
fn every_promise_is_kept_while_disks_are_swapped_or_open_late() {
    assert!(a_few_pass(FIRST_MOVED_DISK_SEED).coverage.contains_key("a server starts before a disk opens"));
}

#[test]
fn a_restore_keeps_what_its_backup_had() {
    assert!(a_few_pass(FIRST_RESTORE_SEED).acknowledged > 0);
}
