use std::collections::{BTreeMap, BTreeSet};

use protocol::messages::heartbeat::{DiskHealth, DiskReport, Heartbeat};
use runtime::Instant;
use tallyfs_coordinator::Config;
use tallyfs_coordinator::catalog::ServerNumber;
use tallyfs_coordinator::servers::ServerRegistry;

use super::*;

const TERABYTE: u64 = 1 << 40;

/// A leader's registry, with a clock of its own.
struct Fleet {
    log: Log,
    registry: ServerRegistry,
    now: Instant,
}

/// Placement draws at random, so each test runs on a few fixed seeds.
fn with_fleet(servers: u64, racks: u64, test: impl Fn(&mut Fleet) + Copy + 'static) {
    for seed in 0..5 {
        sim_runtime::run(seed, move |_| async move {
            let log = Log::new(servers, racks);
            let registry = ServerRegistry::new(&log, Config::default(), Instant::BOOT);
            test(&mut Fleet { log, registry, now: Instant::BOOT });
        });
    }
}

impl Fleet {
    fn number(&self, server: u64) -> ServerNumber {
        self.log.server_run_by(Incarnation(server)).unwrap()
    }

    fn beat(&mut self, server: u64, free_bytes: u64, progress: Vec<Progress>) {
        let report = DiskReport {
            disk: DiskId(server),
            health: DiskHealth::Healthy,
            total_bytes: TERABYTE,
            free_bytes,
            append_bytes_per_second: 0,
            append_latency: Duration::ZERO,
            damaged: Vec::new(),
            stalled: false,
        };
        let (incarnation, disks) = (Incarnation(server), vec![report]);
        let heartbeat = Heartbeat {
            incarnation,
            log_position: None,
            disks,
            progress,
            leaving: false,
            appends: None,
            failed_disks: Vec::new(),
        };
        assert!(self.registry.handle_heartbeat(self.number(server), &heartbeat, self.now));
    }

    /// Lets time pass while only `beating` send heartbeats. Gives those that went missing.
    fn pass(&mut self, seconds: u64, beating: &[u64]) -> Vec<ServerNumber> {
        let (until, mut missing) = (self.now + Duration::from_secs(seconds), Vec::new());
        while self.now < until {
            self.now = self.now + self.registry.tick_interval();
            beating.iter().for_each(|server| self.beat(*server, TERABYTE, Vec::new()));
            missing.extend(self.registry.tick(self.now));
        }
        missing
    }

    fn place(&mut self, file: u64) -> [u64; 3] {
        self.registry.place(FileId(file), &[], self.now).unwrap().map(|replica| replica.incarnation.0)
    }

    fn fail(&mut self, trio: [u64; 3], suspect: u64) {
        self.registry.penalize(
            &trio.map(|server| (self.number(server), server == suspect)),
            self.now,
            self.now,
        );
    }
}

fn tally(servers: impl IntoIterator<Item = u64>) -> BTreeMap<u64, usize> {
    let mut counts = BTreeMap::new();
    servers.into_iter().for_each(|server| *counts.entry(server).or_default() += 1);
    counts
}

#[test]
fn a_lease_is_on_three_servers_in_as_many_racks_as_there_are() {
    for racks in [1, 2, 3, 7] {
        with_fleet(20, racks, move |fleet| {
            for trio in (0..100).map(|file| fleet.place(file)) {
                assert_eq!(BTreeSet::from(trio).len(), 3);
                assert_eq!(BTreeSet::from(trio.map(|server| server % racks)).len() as u64, racks.min(3));
            }
        });
    }
}

#[test]
fn a_burst_of_grants_spreads_replicas_and_primaries_evenly() {
    for servers in [6, 12, 30] {
        with_fleet(servers, 3, move |fleet| {
            let trios: Vec<_> = (0..300).map(|file| fleet.place(file)).collect();
            let busiest =
                |replicas: BTreeMap<u64, usize>| *replicas.values().max().unwrap() as f64 * servers as f64;
            assert!(busiest(tally(trios.iter().flatten().copied())) <= 900.0 * 1.2);
            assert!(busiest(tally(trios.iter().map(|trio| trio[0]))) <= 300.0 * 1.3);
        });
    }
}

#[test]
fn other_files_keep_away_from_a_hot_one() {
    with_fleet(9, 3, |fleet| {
        let lease = |file| LeaseId { file: FileId(file), version: Default::default() };
        let trios: Vec<_> = (0..10).map(|file| fleet.place(file)).collect();
        for second in 0..5 {
            let commit = |file| Offset(if file == 0 { second << 28 } else { second << 20 });
            let report = |file| Progress { commit: commit(file), ..progress(lease(file), 0, 0) };
            fleet.beat(0, TERABYTE, (0..10).map(report).collect());
            fleet.now = fleet.now + Duration::from_secs(1);
        }
        assert!((1..10).flat_map(|file| fleet.place(file)).all(|server| !trios[0].contains(&server)));
    });
}

#[test]
fn the_copysets_are_a_few_for_each_server() {
    with_fleet(200, 5, |fleet| {
        let copysets: BTreeSet<_> = (0..3000).map(|file| BTreeSet::from(fleet.place(file))).collect();
        assert!(copysets.len() <= 4 * 200);
        assert_eq!(copysets.iter().flatten().collect::<BTreeSet<_>>().len(), 200);
    });
}

#[test]
fn an_empty_server_gets_more_than_a_full_one_but_not_everything() {
    with_fleet(12, 3, |fleet| {
        (0..12).for_each(|server| {
            fleet.beat(server, if server == 0 { TERABYTE } else { TERABYTE / 4 }, Vec::new())
        });
        let replicas = tally((0..300).flat_map(|file| fleet.place(file)));
        assert!((replicas[&3] * 3 / 2..replicas[&3] * 4).contains(&replicas[&0]), "{replicas:?}");
    });
}

#[test]
fn a_refusal_says_whether_servers_or_room_are_lacking() {
    with_fleet(3, 3, |fleet| {
        fleet.beat(2, 1 << 20, Vec::new());
        assert_eq!(fleet.registry.can_place(), Err(Refusal::Full));
        fleet.pass(5, &[0, 1, 2]);
        assert_eq!(fleet.registry.can_place(), Ok(()));
        fleet.pass(5, &[0, 1]);
        assert!(fleet.registry.can_place().unwrap_err().to_string().contains("has 2 (of 3 in all)"));
    });
}

#[test]
fn a_server_is_not_missing_for_being_unheard_since_the_election() {
    with_fleet(4, 3, |fleet| {
        assert_eq!(fleet.pass(5, &[0, 1, 2]), []);
        assert_eq!(fleet.pass(2, &[0, 1, 2]), [fleet.number(3)]);
    });
}

#[test]
fn a_leader_that_was_paused_blames_nobody_for_the_silence() {
    with_fleet(4, 3, |fleet| {
        fleet.pass(10, &[0, 1, 2, 3]);
        fleet.now = fleet.now + Duration::from_secs(60);
        assert_eq!(fleet.pass(2, &[]), []);
        assert_eq!(fleet.pass(2, &[0, 1, 2]), [fleet.number(3)]);
    });
}

#[test]
fn a_server_that_keeps_accusing_others_is_benched_itself() {
    with_fleet(9, 3, |fleet| {
        let everyone: Vec<_> = (0..9).collect();
        for trio in [[0, 1, 2], [0, 4, 5], [0, 7, 8], [0, 2, 4]] {
            fleet.pass(1, &everyone);
            fleet.fail(trio, trio[1]);
        }
        assert!((0..100).all(|file| !fleet.place(file).contains(&0)));
        fleet.pass(3, &everyone);
        assert!((0..100).any(|file| fleet.place(file).contains(&0)));
    });
}

#[test]
fn many_leases_failing_with_one_server_do_not_bench_the_rest() {
    with_fleet(4, 4, |fleet| {
        let granted = fleet.now;
        fleet.pass(1, &[0, 1, 2, 3]);
        let replicas = [0, 1, 2].map(|server| (fleet.number(server), server == 0));
        (0..100).for_each(|_| fleet.registry.penalize(&replicas, granted, fleet.now));
        fleet.pass(2, &[0, 1, 2, 3]);
        assert_eq!(tally((0..100).flat_map(|file| fleet.place(file))).len(), 4);
    });
}

#[test]
fn a_server_is_not_benched_for_having_been_near_one_failure_after_another() {
    with_fleet(6, 3, |fleet| {
        let everyone: Vec<_> = (0..6).collect();
        for round in 1..20 {
            let trios: Vec<_> = (0..30).map(|file| fleet.place(file)).collect();
            for commit in [100, 200] {
                fleet.pass(1, &everyone);
                let lease = |file| LeaseId { file: FileId(file), version: protocol::Version(round) };
                fleet.beat(1, TERABYTE, (0..30).map(|file| progress(lease(file), 0, commit)).collect());
            }
            let granted = fleet.now;
            fleet.pass(1, &everyone);
            for trio in trios.iter().filter(|trio| trio.contains(&0)) {
                fleet.registry.penalize(&trio.map(|it| (fleet.number(it), it == 0)), granted, fleet.now);
            }
            assert_eq!(tally((0..30).flat_map(|file| fleet.place(file))).len(), 5);
            fleet.pass(61, &everyone);
        }
    });
}

#[test]
fn the_one_trio_that_works_is_found_even_if_it_shares_a_rack() {
    with_fleet(7, 3, |fleet| {
        let everyone: Vec<_> = (0..7).collect();
        let found = (0..300).any(|_| {
            fleet.pass(1, &everyone);
            let trio = fleet.place(1);
            fleet.fail(trio, trio[1]);
            BTreeSet::from(trio) == BTreeSet::from([0, 3, 6])
        });
        assert!(found);
    });
}

#[test]
fn a_file_avoids_the_primaries_that_its_clients_cannot_reach() {
    with_fleet(6, 3, |fleet| {
        let mut primary = |shunned: &[u64]| {
            let shunned: Vec<_> = shunned.iter().map(|server| fleet.number(*server)).collect();
            fleet.registry.place(FileId(1), &shunned, fleet.now).unwrap()[0].incarnation.0
        };
        assert_eq!(primary(&[0, 1, 2, 3, 5]), 4);
        assert_eq!(primary(&[2, 0, 1, 3, 5, 4]), 2, "the oldest complaint is the likeliest to be stale");
    });
}

#[test]
fn a_further_copy_goes_to_another_rack_or_failing_that_another_server() {
    with_fleet(12, 3, |fleet| {
        let holders = [0, 1].map(|id| fleet.log.disk_number(DiskId(id)).unwrap());
        let target = |will_do: &dyn Fn(u64) -> bool| {
            let id = |disk| fleet.log.disk(disk).id.0;
            fleet.registry.place_copy(&fleet.log, &holders, |disk| will_do(id(disk))).map(id)
        };
        assert!((0..50).all(|_| target(&|_| true).unwrap() % 3 == 2));
        assert_eq!(target(&|server| server <= 1 || server == 3), Some(3));
        assert_eq!(target(&|server| server <= 1), None);
    });
}

#[test]
fn a_rack_with_two_accused_gets_no_leases_until_its_servers_are_heard_from() {
    with_fleet(50, 5, |fleet| {
        let everyone: Vec<_> = (0..50).collect();
        fleet.pass(1, &everyone);
        fleet.fail([0, 1, 2], 0);
        fleet.fail([5, 6, 7], 5);
        assert!((0..100).flat_map(|file| fleet.place(file)).all(|server| server % 5 != 0));
        fleet.beat(10, TERABYTE, Vec::new());
        assert!((100..200).any(|file| fleet.place(file).contains(&10)));
    });
}

#[test]
fn a_server_that_has_just_registered_has_the_usual_time_to_be_heard() {
    with_fleet(3, 3, |fleet| {
        assert_eq!(fleet.pass(10, &[0, 1, 2]), []);
        fleet.log.apply(Command::Register(registration(3, 3, &[3]))).unwrap();
        fleet.registry.refresh_server(&fleet.log, fleet.number(3), fleet.now);
        assert_eq!(fleet.pass(2, &[0, 1, 2]), []);
        assert_eq!(fleet.pass(2, &[0, 1, 2]), [fleet.number(3)]);
    });
}
