use std::collections::{BTreeMap, BTreeSet};

use protocol::messages::heartbeat::{DiskHealth, DiskReport, Heartbeat, LeaseReport, Senders};
use runtime::Instant;
use tallyfs_coordinator::Config;
use tallyfs_coordinator::catalog::{MAX_LEASES_PER_SERVER, ServerNumber};
use tallyfs_coordinator::servers::{Heir, PlacementRequest, ServerRegistry};

use super::*;

pub const MB: u64 = 1_000_000;
const TERABYTE: u64 = 1 << 40;

/// A leader's registry, with a clock of its own.
pub struct Harness {
    pub log: Log,
    pub registry: ServerRegistry,
    pub now: Instant,
    /// The servers whose heartbeats say that their disks have stalled.
    stalled: Vec<u64>,
    /// Stands in for the free space in these servers' heartbeats.
    free_bytes: BTreeMap<u64, u64>,
    /// Whom placements are asked to prefer as the next primary.
    pub heir: Option<Heir>,
}

/// Placement draws at random, so each test runs on a few fixed seeds.
pub fn with_servers(servers: u64, racks: u64, test: impl Fn(&mut Harness) + Copy + 'static) {
    for seed in 0..5 {
        sim_runtime::run(seed, move |_| async move {
            let log = Log::new(servers, racks);
            let registry = ServerRegistry::new(&log, Config::default(), Instant::BOOT);
            test(&mut Harness {
                log,
                registry,
                now: Instant::BOOT,
                stalled: Vec::new(),
                free_bytes: BTreeMap::new(),
                heir: None,
            });
        });
    }
}

impl Harness {
    fn number(&self, server: u64) -> ServerNumber {
        self.log.server_of_incarnation(Incarnation(server)).unwrap()
    }

    fn heartbeat(&mut self, server: u64, free_bytes: u64, progress: Vec<Progress>) {
        self.send(server, free_bytes, progress, Vec::new());
    }

    fn send(&mut self, server: u64, free_bytes: u64, progress: Vec<Progress>, leases: Vec<LeaseReport>) {
        let report = DiskReport {
            disk: DiskId(server),
            health: DiskHealth::Healthy,
            total_bytes: TERABYTE,
            free_bytes: self.free_bytes.get(&server).copied().unwrap_or(free_bytes),
            append_bytes_per_second: 0,
            append_latency: Duration::ZERO,
            damaged: Vec::new(),
            stalled: self.stalled.contains(&server),
            late_replicas: Vec::new(),
            stamp: Default::default(),
            device: 0,
            damaged_pieces: Vec::new().into(),
        };
        let (incarnation, disks) = (Incarnation(server), vec![report]);
        let heartbeat = Heartbeat {
            leases_as_of: None,
            incarnation,
            log_position: None,
            disks,
            progress,
            leaving: false,
            appends: None,
            leases,
            wall_time: None.into(),
            failed_disks: Vec::new(),
        };
        assert!(self.registry.handle_heartbeat(self.number(server), &heartbeat, self.now));
    }

    /// Lets time pass while only `live_servers` send heartbeats. Gives those that went missing.
    fn advance(&mut self, seconds: u64, live_servers: &[u64]) -> Vec<ServerNumber> {
        let (until, mut missing) = (self.now + Duration::from_secs(seconds), Vec::new());
        while self.now < until {
            self.now = self.now + self.registry.tick_interval();
            live_servers.iter().for_each(|server| self.heartbeat(*server, TERABYTE, Vec::new()));
            missing.extend(self.registry.tick(self.now));
        }
        missing
    }

    /// Moves the file named by this number to a new lease.
    pub fn place(&mut self, file: u64) -> [u64; 3] {
        self.hand_over(file, 1)[0]
    }

    /// Hands all the file's leases over to `count` new ones, or grants its first.
    fn hand_over(&mut self, file: u64, count: u32) -> Vec<[u64; 3]> {
        let name = format!("/{file}");
        let file = self.log.resolve(&path(&name)).unwrap_or_else(|_| self.log.create(&name));
        let leases: Vec<_> = self.log.current_leases(file).map(|grant| grant.lease.clone()).collect();
        let predecessors: Vec<_> = leases.iter().map(|lease| lease.id.version).collect();
        let grantor = Some((&*self.log, None));
        let request = PlacementRequest {
            predecessors: &predecessors,
            grantor,
            heir: self.heir,
            ..PlacementRequest::new(file, count)
        };
        let placed = self.registry.place(request, self.now).unwrap().replicas;
        let terms: Vec<_> =
            placed.iter().cloned().map(|replicas| LeaseTerms { replicas, chunk_allowance: 10 }).collect();
        if leases.is_empty() {
            assert_eq!(count, 1, "a file's first lease is exclusive");
            self.log.apply(Command::Grant { file, past: Version(0), terms: terms.clone() }).unwrap();
        } else {
            self.log.apply(Command::HandOver { file, leases: predecessors, successors: count }).unwrap();
        }
        for lease in leases {
            let progress = progress(lease.id, lease.first.0, u64::from(lease.first.0) * CHUNK);
            self.log.apply(Command::Release { progress, next: terms.clone() }).unwrap();
            self.registry.refresh_lease_rates(&self.log, file);
        }
        self.registry.refresh_lease_rates(&self.log, file);
        placed.into_iter().map(|replicas| replicas.map(|replica| replica.incarnation.0)).collect()
    }

    pub fn leases(&self, file: u64) -> Vec<LeaseId> {
        let file = self.log.resolve(&path(&format!("/{file}"))).unwrap();
        self.log.current_leases(file).map(|grant| grant.lease.id).collect()
    }

    /// Has each lease's primary report that its writers send so many bytes a second.
    pub fn run_at(&mut self, rates: &[(LeaseId, u64)]) {
        for &(lease, rate) in rates {
            self.report_rate(self.log.lease(lease).unwrap().lease.primary().incarnation.0, lease, rate);
        }
    }

    fn report_rate(&mut self, server: u64, lease: LeaseId, bytes_per_second: u64) {
        let delays = [Duration::ZERO; 3];
        let report = LeaseReport {
            lease,
            bytes_per_second,
            divisible_into: 1,
            is_backlogged: false,
            batches: 0,
            delays,
            senders: Default::default(),
        };
        self.report(server, vec![report]);
    }

    pub fn report(&mut self, server: u64, leases: Vec<LeaseReport>) {
        self.send(server, TERABYTE, Vec::new(), leases);
    }

    fn rate(&self, lease: LeaseId) -> u64 {
        self.registry.lease_rate(lease).unwrap().rate
    }

    /// Gives each of some files a lease with this rate, and returns how many replicas each server has.
    fn load(&mut self, files: u64, rate: u64) -> BTreeMap<u64, usize> {
        tally((0..files).flat_map(|file| {
            let copyset = self.place(file);
            self.run_at(&[(self.leases(file)[0], rate)]);
            copyset
        }))
    }

    fn fail(&mut self, copyset: [u64; 3], suspect: u64) {
        self.registry.penalize(
            &copyset.map(|server| (self.number(server), server == suspect)),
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
        with_servers(20, racks, move |harness| {
            for copyset in (0..100).map(|file| harness.place(file)) {
                assert_eq!(BTreeSet::from(copyset).len(), 3);
                assert_eq!(BTreeSet::from(copyset.map(|server| server % racks)).len() as u64, racks.min(3));
            }
        });
    }
}

#[test]
fn a_burst_of_grants_spreads_replicas_and_primaries_evenly() {
    for servers in [6, 12, 30] {
        with_servers(servers, 3, move |harness| {
            let copysets: Vec<_> = (0..300).map(|file| harness.place(file)).collect();
            let busiest =
                |replicas: BTreeMap<u64, usize>| *replicas.values().max().unwrap() as f64 * servers as f64;
            assert!(busiest(tally(copysets.iter().flatten().copied())) <= 900.0 * 1.2);
            assert!(busiest(tally(copysets.iter().map(|copyset| copyset[0]))) <= 300.0 * 1.3);
        });
    }
}

#[test]
fn other_files_keep_away_from_a_hot_one() {
    with_servers(9, 3, |harness| {
        let copysets: Vec<_> = (0..10).map(|file| harness.place(file)).collect();
        let rate = |file| (harness.leases(file)[0], if file == 0 { 1 << 28 } else { 1 << 20 });
        harness.run_at(&(0..10).map(rate).collect::<Vec<_>>());
        assert!((1..10).flat_map(|file| harness.place(file)).all(|server| !copysets[0].contains(&server)));
    });
}

#[test]
fn busy_leases_are_spread_by_their_rates_however_unevenly_the_idle_ones_lie() {
    with_servers(12, 3, |harness| {
        for nth in 0..300 {
            let (file, terms) = (
                harness.log.create(&format!("/idle/{nth}")),
                vec![terms([0, 1, 2].map(|it| it + nth % 2 * 3))],
            );
            harness.log.apply(Command::Grant { file, past: Version(0), terms }).unwrap();
            harness.registry.refresh_lease_rates(&harness.log, file);
        }
        harness.load(48, MB / 3);
        harness.registry.survey(Duration::ZERO, harness.now);
        let replicas = tally((0..48).flat_map(|file| harness.place(file)));
        assert!(replicas.values().all(|count| *count <= 17), "the mean is 12: {replicas:?}");
    });
}

#[test]
fn evenly_spread_crowds_of_small_records_keep_their_primaries() {
    with_servers(12, 3, |harness| {
        let report_all = |harness: &mut Harness| {
            for lease in Vec::from_iter((0..96).map(|file| harness.leases(file)[0])) {
                let senders = Senders { appends_per_second: 330, writers: 250, clients: 250 }.into();
                let report = LeaseReport {
                    lease,
                    bytes_per_second: MB / 3,
                    divisible_into: 250,
                    is_backlogged: false,
                    batches: 0,
                    delays: [Duration::ZERO; 3],
                    senders,
                };
                harness.report(harness.log.lease(lease).unwrap().lease.primary().incarnation.0, vec![report]);
            }
        };
        harness.load(96, MB / 3);
        harness.registry.survey(Duration::ZERO, harness.now);
        harness.heir = Some(Heir::Primary);
        let changes = (0..96).filter(|&file| {
            report_all(harness);
            let before = harness.log.lease(harness.leases(file)[0]).unwrap().lease.primary().incarnation.0;
            harness.place(file)[0] != before
        });
        let changes = changes.count();
        assert!(changes <= 5, "{changes}");
    });
}

#[test]
fn a_lease_is_surging_only_while_its_reports_more_than_double_its_rate() {
    with_servers(30, 5, |harness| {
        harness.place(0);
        let lease = harness.leases(0)[0];
        for (rate, is_surging) in [(20, true), (30, false), (70, true), (70, false), (10, false)] {
            harness.run_at(&[(lease, rate * MB)]);
            assert_eq!(harness.registry.lease_rate(lease).unwrap().is_surging, is_surging, "{rate}");
        }
    });
}

#[test]
fn successors_share_their_predecessors_rate_and_go_on_different_servers() {
    with_servers(30, 5, |harness| {
        harness.place(0);
        harness.run_at(&[(harness.leases(0)[0], 120_000_000)]);
        let rate = harness.rate(harness.leases(0)[0]);
        assert_eq!(tally(harness.hand_over(0, 4).into_iter().flatten()).len(), 12);
        assert!(harness.leases(0).iter().all(|lease| harness.rate(*lease) == rate / 4));
        harness.hand_over(0, 1);
        assert!(harness.rate(harness.leases(0)[0]).abs_diff(rate) < 100);
    });
}

#[test]
fn a_file_that_needs_three_quarters_of_the_servers_has_one_replica_on_each() {
    with_servers(48, 3, |harness| {
        harness.place(0);
        assert_eq!(tally(harness.hand_over(0, 12).into_iter().flatten()).len(), 36);
    });
}

#[test]
fn busy_leases_keep_off_each_other_s_links() {
    with_servers(6, 3, |harness| {
        let links = (0..12).flat_map(|file| {
            let [primary, first, second] = harness.place(file);
            harness.run_at(&[(harness.leases(file)[0], 20 * MB)]);
            [10 * primary + first, 10 * primary + second]
        });
        assert!(tally(links).into_values().all(|leases| leases <= 2));
    });
}

#[test]
fn an_empty_server_is_not_made_the_bottleneck_of_a_busy_cluster() {
    with_servers(12, 3, |harness| {
        harness.free_bytes = (1..12).map(|server| (server, TERABYTE / 16)).collect();
        harness.advance(1, &Vec::from_iter(0..12));
        assert!(harness.load(100, MB)[&0] <= 28, "the mean is 25");
    });
}

#[test]
fn a_server_that_says_its_leases_are_idle_cannot_claim_every_lease() {
    with_servers(30, 5, |harness| {
        let servers = (0..300).flat_map(|file| {
            let servers = harness.place(file);
            harness.run_at(&[(harness.leases(file)[0], if servers[0] == 0 { 0 } else { MB })]);
            servers
        });
        let claimed = tally(servers)[&0];
        assert!(claimed <= 8 * 30, "{claimed}");
    });
}

#[test]
fn a_server_can_misreport_neither_another_s_lease_nor_the_mean_rate() {
    with_servers(30, 5, |harness| {
        harness.load(300, MB);
        let [primary, secondary, _] = harness.place(0);
        let lease = harness.leases(0)[0];
        harness.report_rate(secondary, lease, 100 * MB);
        assert_eq!(harness.rate(lease), MB);
        harness.report_rate(primary, lease, u64::MAX);
        assert!((27e6..=30e6).contains(&harness.registry.mean_disk_rate()));
    });
}

#[test]
fn a_placement_that_is_never_granted_leaves_the_load_as_it_was() {
    with_servers(12, 3, |harness| {
        harness.place(0);
        harness.hand_over(0, 2);
        let leases = harness.leases(0);
        harness.run_at(&[(leases[0], 30 * MB), (leases[1], MB)]);
        let rates = |it: &Harness| -> Vec<_> {
            it.log.disks().map(|(disk, _)| it.registry.disk_rate(disk)).collect()
        };
        let before = rates(harness);
        for (lease, rate) in leases.iter().zip([10 * MB, MB / 3]) {
            let request =
                PlacementRequest { predecessors: &[lease.version], ..PlacementRequest::new(lease.file, 3) };
            assert_eq!(harness.registry.place(request, harness.now).unwrap().rate, rate);
        }
        assert_ne!(rates(harness), before);
        harness.registry.refresh_lease_rates(&harness.log, leases[0].file);
        assert_eq!(rates(harness), before);
    });
}

#[test]
fn the_copysets_are_a_few_for_each_server() {
    with_servers(200, 5, |harness| {
        let copysets: BTreeSet<_> = (0..3000).map(|file| BTreeSet::from(harness.place(file))).collect();
        assert!(copysets.len() <= 4 * 200);
        assert_eq!(copysets.iter().flatten().collect::<BTreeSet<_>>().len(), 200);
    });
}

#[test]
fn an_empty_server_gets_more_than_a_full_one_but_not_everything() {
    with_servers(12, 3, |harness| {
        (0..12).for_each(|server| {
            harness.heartbeat(server, if server == 0 { TERABYTE } else { TERABYTE / 4 }, Vec::new())
        });
        let replicas = tally((0..300).flat_map(|file| harness.place(file)));
        assert!((replicas[&3] * 3 / 2..replicas[&3] * 4).contains(&replicas[&0]), "{replicas:?}");
    });
}

#[test]
fn leases_keep_off_servers_that_are_at_their_limit_of_leases() {
    with_servers(8, 3, |harness| {
        // Servers 2 and 5 are all of one rack, so every copyset has one of them.
        for nth in 0..MAX_LEASES_PER_SERVER {
            let file = harness.log.create(&format!("/idle/{nth}"));
            harness
                .log
                .apply(Command::Grant { file, past: Version(0), terms: vec![terms([0, 2, 5])] })
                .unwrap();
        }
        assert!(tally((0..20).flat_map(|file| harness.place(file))).keys().eq(&[1, 3, 4, 6, 7]));
    });
}

#[test]
fn a_refusal_says_whether_servers_or_room_are_lacking() {
    with_servers(3, 3, |harness| {
        harness.heartbeat(2, 1 << 20, Vec::new());
        assert_eq!(harness.registry.can_place(), Err(Refusal::Full));
        harness.advance(5, &[0, 1, 2]);
        assert_eq!(harness.registry.can_place(), Ok(()));
        harness.advance(5, &[0, 1]);
        assert!(harness.registry.can_place().unwrap_err().to_string().contains("has 2 (of 3 in all)"));
    });
}

#[test]
fn a_server_is_not_missing_for_being_silent_since_the_election() {
    with_servers(4, 3, |harness| {
        assert_eq!(harness.advance(5, &[0, 1, 2]), []);
        assert_eq!(harness.advance(2, &[0, 1, 2]), [harness.number(3)]);
    });
}

#[test]
fn a_leader_that_was_paused_penalizes_nobody_for_the_silence() {
    with_servers(4, 3, |harness| {
        harness.advance(10, &[0, 1, 2, 3]);
        harness.now = harness.now + Duration::from_secs(60);
        assert_eq!(harness.advance(2, &[]), []);
        assert_eq!(harness.advance(2, &[0, 1, 2]), [harness.number(3)]);
    });
}

#[test]
fn a_server_that_keeps_reporting_others_is_excluded_itself() {
    with_servers(9, 3, |harness| {
        let everyone: Vec<_> = (0..9).collect();
        for copyset in [[0, 1, 2], [0, 4, 5], [0, 7, 8], [0, 2, 4]] {
            harness.advance(1, &everyone);
            harness.fail(copyset, copyset[1]);
        }
        assert!((0..100).all(|file| !harness.place(file).contains(&0)));
        harness.advance(3, &everyone);
        assert!((0..100).any(|file| harness.place(file).contains(&0)));
    });
}

#[test]
fn a_silent_suspect_gets_no_lease_while_excluded_servers_can_take_it() {
    with_servers(6, 3, |harness| {
        // Two false alarms, and then a real one. Server 0 happens to be in all three leases.
        for copyset in [[0, 1, 2], [0, 2, 4]] {
            harness.fail(copyset, copyset[1]);
            harness.heartbeat(copyset[1], TERABYTE, Vec::new());
        }
        harness.fail([0, 5, 3], 5);
        assert!((0..100).all(|file| !harness.place(file).contains(&5)));
    });
}

#[test]
fn many_leases_failing_with_one_server_do_not_exclude_the_rest() {
    with_servers(4, 4, |harness| {
        let granted = harness.now;
        harness.advance(1, &[0, 1, 2, 3]);
        let replicas = [0, 1, 2].map(|server| (harness.number(server), server == 0));
        (0..100).for_each(|_| harness.registry.penalize(&replicas, granted, harness.now));
        harness.advance(2, &[0, 1, 2, 3]);
        assert_eq!(tally((0..100).flat_map(|file| harness.place(file))).len(), 4);
    });
}

#[test]
fn a_server_is_not_excluded_for_having_been_near_one_failure_after_another() {
    with_servers(6, 3, |harness| {
        let everyone: Vec<_> = (0..6).collect();
        for _ in 1..20 {
            let copysets: Vec<_> = (0..30).map(|file| harness.place(file)).collect();
            for commit in [100, 200] {
                harness.advance(1, &everyone);
                let lease = |file| harness.leases(file)[0];
                harness.heartbeat(
                    1,
                    TERABYTE,
                    (0..30).map(|file| progress(lease(file), 0, commit)).collect(),
                );
            }
            let granted = harness.now;
            harness.advance(1, &everyone);
            for copyset in copysets.iter().filter(|copyset| copyset.contains(&0)) {
                harness.registry.penalize(
                    &copyset.map(|it| (harness.number(it), it == 0)),
                    granted,
                    harness.now,
                );
            }
            assert_eq!(tally((0..30).flat_map(|file| harness.place(file))).len(), 5);
            harness.advance(61, &everyone);
        }
    });
}

#[test]
fn the_one_copyset_that_works_is_found_even_if_it_shares_a_rack() {
    with_servers(7, 3, |harness| {
        let everyone: Vec<_> = (0..7).collect();
        let found = (0..300).any(|_| {
            harness.advance(1, &everyone);
            let copyset = harness.place(1);
            harness.fail(copyset, copyset[1]);
            BTreeSet::from(copyset) == BTreeSet::from([0, 3, 6])
        });
        assert!(found);
    });
}

#[test]
fn a_file_avoids_the_primaries_that_its_clients_cannot_reach() {
    with_servers(6, 3, |harness| {
        let primary = |excluded: &[u64]| {
            let excluded: Vec<_> = excluded.iter().map(|server| harness.number(*server)).collect();
            let request =
                PlacementRequest { unreachable_primaries: &excluded, ..PlacementRequest::new(FileId(1), 1) };
            harness.registry.plan(request, harness.now).unwrap().replicas[0][0].incarnation.0
        };
        assert_eq!(primary(&[0, 1, 2, 3, 5]), 4);
        assert_eq!(primary(&[2, 0, 1, 3, 5, 4]), 2, "the oldest complaint is the likeliest to be stale");
    });
}

#[test]
fn a_further_copy_goes_to_another_rack_or_failing_that_another_server() {
    with_servers(12, 3, |harness| {
        let holders = [0, 1].map(|id| harness.log.disk_number(DiskId(id)).unwrap());
        let target = |will_do: &dyn Fn(u64) -> bool| {
            let id = |disk| harness.log.disk(disk).id.0;
            harness.registry.place_copy(&harness.log, &holders, |disk| will_do(id(disk))).map(id)
        };
        assert!((0..50).all(|_| target(&|_| true).unwrap() % 3 == 2));
        assert_eq!(target(&|server| server <= 1 || server == 3), Some(3));
        assert_eq!(target(&|server| server <= 1), None);
    });
}

#[test]
fn a_copy_passes_over_a_busy_disk_but_keeps_to_its_rack() {
    with_servers(12, 3, |harness| {
        let holders = [0, 1].map(|id| harness.log.disk_number(DiskId(id)).unwrap());
        let id = |disk| harness.log.disk(disk).id.0;
        let targets = |idle: u64| {
            let is_busy = |disk| id(disk) != idle;
            let place = |_| harness.registry.place_copy_avoiding(&harness.log, &holders, |_| true, is_busy);
            (0..50).map(place).map(|disk| id(disk.unwrap())).collect::<BTreeSet<_>>()
        };
        for idle in [2, 5, 8, 11] {
            assert_eq!(targets(idle), BTreeSet::from([idle]));
        }
        assert!(targets(3).iter().all(|server| server % 3 == 2));
    });
}

#[test]
fn a_lease_avoids_a_stalled_disk_that_is_the_last_of_its_rack() {
    // Server 2 is alone in its rack.
    with_servers(5, 3, |harness| {
        harness.stalled = vec![2];
        harness.advance(1, &[0, 1, 2, 3, 4]);
        for file in 0..20 {
            let servers = harness.place(file);
            assert!(!servers.contains(&2), "a lease is on the stalled disk: {servers:?}");
        }
        // It is still used for the sake of a second rack.
        harness.stalled = vec![1, 2, 4];
        harness.advance(1, &[0, 1, 2, 3, 4]);
        assert!(harness.place(20).iter().any(|server| server % 3 != 0));
    });
}

#[test]
fn whichever_disks_are_stalled_a_lease_is_granted_in_two_racks_and_afterwards_in_three() {
    for count in 3..=6 {
        with_servers(count, 3, move |harness| {
            let all: Vec<_> = (0..count).collect();
            // The last round has no stalled disk.
            for mask in (0..1 << count).rev() {
                harness.stalled = (0..count).filter(|server| mask >> server & 1 == 1).collect();
                harness.advance(1, &all);
                let servers = harness.place(mask);
                let spans = |rack: &u64| servers.iter().any(|server| server % 3 == *rack);
                assert!(
                    (0..3).filter(spans).count() >= if mask == 0 { 3 } else { 2 },
                    "{mask:b}: {servers:?}"
                );
            }
        });
    }
}

#[test]
fn a_copy_goes_to_a_stalled_disk_only_for_a_second_rack_or_as_a_last_resort() {
    with_servers(12, 3, |harness| {
        let everyone: Vec<_> = (0..12).collect();
        let mut targets = |holders: [u64; 2], stalled: &[u64]| {
            harness.stalled = stalled.to_vec();
            harness.advance(1, &everyone);
            let holders = holders.map(|id| harness.log.disk_number(DiskId(id)).unwrap());
            let place = |_| harness.registry.place_copy(&harness.log, &holders, |_| true).unwrap();
            (0..50).map(place).map(|disk| harness.log.disk(disk).id.0).collect::<BTreeSet<_>>()
        };
        assert_eq!(targets([0, 1], &[2, 5, 8]), BTreeSet::from([11]));
        assert!(targets([0, 1], &[2, 5, 8, 11]).iter().all(|server| server % 3 != 2));
        assert!(targets([0, 3], &[1, 2, 4, 5, 7, 8, 10, 11]).iter().all(|server| server % 3 != 0));
        assert!(targets([0, 1], &everyone).iter().all(|server| server % 3 == 2));
    });
}

#[test]
fn a_rack_with_two_suspects_gets_no_leases_until_its_servers_are_heard_from() {
    with_servers(50, 5, |harness| {
        let everyone: Vec<_> = (0..50).collect();
        harness.advance(1, &everyone);
        harness.fail([0, 1, 2], 0);
        harness.fail([5, 6, 7], 5);
        assert!((0..100).flat_map(|file| harness.place(file)).all(|server| server % 5 != 0));
        harness.heartbeat(10, TERABYTE, Vec::new());
        assert!((100..200).any(|file| harness.place(file).contains(&10)));
    });
}

#[test]
fn a_server_that_has_just_registered_has_the_usual_time_to_be_heard() {
    with_servers(3, 3, |harness| {
        assert_eq!(harness.advance(10, &[0, 1, 2]), []);
        harness.log.apply(Command::Register(registration(3, 3, &[3]))).unwrap();
        harness.registry.refresh_server(&harness.log, harness.number(3), harness.now);
        assert_eq!(harness.advance(2, &[0, 1, 2]), []);
        assert_eq!(harness.advance(2, &[0, 1, 2]), [harness.number(3)]);
    });
}

/// Any reader's `ListFiles` does this, and heartbeats wait meanwhile. The best of many tries is proof against a busy machine.
#[test]
#[allow(clippy::disallowed_methods, reason = "it measures real work")]
fn finding_the_late_replicas_takes_no_longer_in_a_large_cluster() {
    let [small, large] = [3, 3000].map(|servers| {
        let registry = ServerRegistry::new(&Log::new(servers, 3), Config::default(), Instant::BOOT);
        let time = |_| {
            let began = std::time::Instant::now();
            (0..100).for_each(|_| assert_eq!(std::hint::black_box(&registry).late_replicas().count(), 0));
            began.elapsed()
        };
        (0..50).map(time).min().unwrap()
    });
    assert!(large < 30 * small, "{large:?} with 3,000 servers, and {small:?} with three");
}

#[test]
fn a_disk_that_its_server_does_not_report_is_down() {
    with_servers(3, 3, |it| {
        it.log.apply(Command::Register(registration(0, 0, &[0, 9]))).unwrap();
        let server = it.number(0);
        it.registry.refresh_server(&it.log, server, it.now);
        it.heartbeat(0, TERABYTE, Vec::new());
        it.registry.refresh_server(&it.log, server, it.now);
        assert_eq!([0, 9].map(|disk| it.registry.is_up(it.log.number(disk))), [true, false]);
    });
}

#[test]
fn the_successors_of_a_merge_count_once_though_each_of_its_leases_has_them_placed() {
    with_servers(12, 4, |harness| {
        harness.load(24, 10 * MB);
        harness.hand_over(0, 8);
        let leases = harness.leases(0);
        harness.run_at(&Vec::from_iter(leases.iter().map(|lease| (*lease, 10 * MB))));
        let total = |harness: &Harness| -> u64 {
            harness.registry.disks().map(|disk| harness.registry.disk_rate(disk)).sum()
        };
        let before = total(harness);
        let predecessors = &Vec::from_iter(leases.iter().map(|lease| lease.version));
        for lease in &leases {
            let request = PlacementRequest { predecessors, ..PlacementRequest::new(lease.file, 2) };
            harness.registry.place(request, harness.now).unwrap();
        }
        assert_eq!(total(harness), before);
    });
}

/// So many files with hardly any bytes have 500 clients each. Three hot files then leave three servers idle, and the others are moved
/// at this interval. Gives the most of them that any server becomes the primary of.
fn most_crowds_at_a_new_primary(harness: &mut Harness, count: u64, interval: Duration) -> usize {
    let add_crowd = |file| {
        let primary = harness.place(file)[0];
        let report = LeaseReport {
            lease: harness.leases(file)[0],
            bytes_per_second: 1000,
            divisible_into: 1,
            is_backlogged: false,
            batches: 0,
            delays: [Duration::ZERO; 3],
            senders: Senders { appends_per_second: 10, writers: 500, clients: 500 }.into(),
        };
        harness.report(primary, vec![report]);
        (file, primary)
    };
    let crowds = Vec::from_iter((3..3 + count).map(add_crowd));
    harness.load(3, 300 * MB);
    let moved = crowds.into_iter().filter_map(|(file, before)| {
        harness.now = harness.now + interval;
        Some(harness.place(file)[0]).filter(|after| *after != before || !interval.is_zero())
    });
    tally(moved).into_values().max().unwrap_or(0)
}

#[test]
fn idle_servers_do_not_become_the_primaries_of_every_crowd() {
    with_servers(12, 3, |harness| {
        assert!(most_crowds_at_a_new_primary(harness, 20, Duration::from_secs(1)) <= 5)
    });
}

#[test]
fn crowds_that_move_together_go_to_different_primaries() {
    with_servers(12, 3, |harness| assert_eq!(most_crowds_at_a_new_primary(harness, 9, Duration::ZERO), 1));
}
