//! The loop from reports to moves, closed over disks that queue. Each test is a fault, or its absence, and what follows.

use std::collections::{BTreeMap, BTreeSet};

use protocol::messages::heartbeat::{LeaseReport, Senders};
use tallyfs_coordinator::balance::{Balancer, Config};
use tallyfs_coordinator::servers::Heir;

use super::placement::{Harness, MB, with_servers};
use super::*;

const ROUNDS_PER_SECOND: u64 = 5;

#[derive(Clone, Copy)]
struct Disk {
    capacity: u64,
    /// Its delay when it is idle.
    sync: Duration,
}

const HEALTHY: Disk = Disk { capacity: 100 * MB, sync: Duration::from_millis(7) };
const SLOW_SYNCS: Disk = Disk { sync: Duration::from_millis(30), ..HEALTHY };
const THIN: Disk = Disk { capacity: 10 * MB, ..HEALTHY };

type Lie = fn(LeaseReport) -> LeaseReport;

struct Cluster<'a> {
    harness: &'a mut Harness,
    balancer: Balancer,
    disks: Vec<Disk>,
    /// Each file's rate. The files have one lease each.
    rates: Vec<u64>,
    /// A server, and what it makes of each of its reports.
    liar: Option<(u64, Lie)>,
    /// What each server's host multiplies its delay by, at present.
    noise: Vec<f64>,
    /// How many writers have had their leases moved.
    moved_writers: u64,
}

impl<'a> Cluster<'a> {
    /// Starts files of uneven popularity, which load the mean disk to this rate, and lets their placement settle.
    fn settled(harness: &'a mut Harness, disks: Vec<Disk>, disk_rate: u64) -> Self {
        let popularity = |file: usize| 1.0 / (file as f64 + 3.0).sqrt();
        let files = 0..8 * disks.len();
        let unit = (disk_rate * disks.len() as u64 / 3) as f64 / files.clone().map(popularity).sum::<f64>();
        let rates: Vec<_> = files.map(|file| (unit * popularity(file)) as u64).collect();
        Self::with_rates(harness, disks, rates)
    }

    fn with_rates(harness: &'a mut Harness, disks: Vec<Disk>, rates: Vec<u64>) -> Self {
        (0..rates.len() as u64).for_each(|file| _ = harness.place(file));
        let balancer = Balancer::new(Config::default(), harness.now);
        let mut cluster = Self {
            harness,
            balancer,
            noise: vec![1.0; disks.len()],
            disks,
            rates,
            liar: None,
            moved_writers: 0,
        };
        cluster.run(30);
        cluster
    }

    /// Each file's lease, its servers, and its rate.
    fn leases(&self) -> Vec<(LeaseId, [u64; 3], u64)> {
        let describe = |(file, rate): (u64, &u64)| {
            let lease = &self.harness.log.lease(self.harness.leases(file)[0]).unwrap().lease;
            (lease.id, lease.replicas.each_ref().map(|replica| replica.incarnation.0), *rate)
        };
        (0..).zip(&self.rates).map(describe).collect()
    }

    fn loads(&self) -> Vec<u64> {
        let mut loads = vec![0; self.disks.len()];
        for (_, servers, rate) in self.leases() {
            servers.into_iter().for_each(|server| loads[server as usize] += rate);
        }
        loads
    }

    fn delays(&self) -> Vec<Duration> {
        let delay = |(disk, load): (&Disk, u64)| {
            disk.sync.div_f64((1.0 - load as f64 / disk.capacity as f64).max(0.02))
        };
        let quiet = self.disks.iter().zip(self.loads()).map(delay);
        quiet.zip(&self.noise).map(|(delay, noise)| delay.mul_f64(*noise)).collect()
    }

    /// The delay within which 99% of the bytes are acknowledged.
    fn p99(&self) -> Duration {
        let delays = self.delays();
        let delay_of =
            |servers: [u64; 3]| servers.map(|server| delays[server as usize]).into_iter().max().unwrap();
        let mut leases: Vec<_> =
            self.leases().into_iter().map(|(_, servers, rate)| (delay_of(servers), rate)).collect();
        leases.sort();
        let (total, mut so_far) = (self.rates.iter().sum::<u64>(), 0);
        let reaches_99 = |(_, rate): &(Duration, u64)| {
            so_far += rate;
            100 * so_far >= 99 * total
        };
        leases.into_iter().find(reaches_99).unwrap().0
    }

    /// Has each server report once a second, with a tenth of noise either way. Returns how many leases were moved.
    fn run(&mut self, seconds: u64) -> usize {
        let noise = || 0.9 + runtime::random_below(200) as f64 / 1000.0;
        let mut moves = 0;
        for round in 0..seconds * ROUNDS_PER_SECOND {
            self.harness.now = self.harness.now + Duration::from_secs(1) / ROUNDS_PER_SECOND as u32;
            let (leases, delays) = (self.leases(), self.delays());
            let mut reports = BTreeMap::<u64, Vec<_>>::new();
            for &(lease, servers, rate) in &leases {
                let report = LeaseReport {
                    lease,
                    bytes_per_second: (rate as f64 * noise()) as u64,
                    divisible_into: 1,
                    is_backlogged: false,
                    batches: 20,
                    delays: servers.map(|server| delays[server as usize].mul_f64(noise())),
                    senders: senders(rate).into(),
                };
                let lie = self.liar.filter(|(liar, _)| *liar == servers[0]);
                reports.entry(servers[0]).or_default().push(lie.map_or(report, |(_, lie)| lie(report)));
            }
            for server in
                (round % ROUNDS_PER_SECOND..self.disks.len() as u64).step_by(ROUNDS_PER_SECOND as usize)
            {
                self.harness.report(server, reports.remove(&server).unwrap_or_default());
            }
            for hand_over in self.balancer.poll_moves(&mut self.harness.registry, self.harness.now) {
                self.harness.registry.refresh_lease_rates(&self.harness.log, hand_over.file);
                let file = leases.iter().position(|(lease, ..)| lease.file == hand_over.file).unwrap();
                self.harness.place(file as u64);
                self.moved_writers += u64::from(senders(self.rates[file]).writers);
                moves += 1;
            }
        }
        moves
    }

    fn slow_servers(&self) -> BTreeSet<u64> {
        self.harness.registry.slow_servers().map(|state| state.server.incarnation.0).collect()
    }
}

/// Each writer has its own client, and sends 1.3 records of 46 kB a second.
fn senders(rate: u64) -> Senders {
    let writers = (rate / 60_000) as u32;
    Senders { appends_per_second: (rate / 46_000) as u32, writers, clients: writers }
}

#[test]
fn steady_load_on_equal_disks_moves_nothing() {
    for disk_rate in [MB, 30 * MB, 70 * MB] {
        with_servers(12, 4, move |harness| {
            let mut cluster = Cluster::settled(harness, vec![HEALTHY; 12], disk_rate);
            assert_eq!(cluster.run(60), 0, "at {disk_rate}");
            assert_eq!(cluster.slow_servers(), BTreeSet::new());
        });
    }
}

#[test]
fn a_sick_disk_is_left_within_three_seconds_and_is_named() {
    for sick in [SLOW_SYNCS, THIN] {
        with_servers(12, 4, move |harness| {
            let mut cluster = Cluster::settled(harness, vec![HEALTHY; 12], 30 * MB);
            let healthy = cluster.p99();
            cluster.disks[5] = sick;
            cluster.run(3);
            assert!(cluster.p99() < healthy.mul_f64(1.3), "{:?}", cluster.delays());
            assert_eq!(cluster.slow_servers(), BTreeSet::from([5]));
        });
    }
}

#[test]
fn a_disk_that_is_slow_for_one_second_keeps_its_leases() {
    with_servers(12, 4, |harness| {
        let mut cluster = Cluster::settled(harness, vec![HEALTHY; 12], 30 * MB);
        cluster.disks[5] = SLOW_SYNCS;
        let moves = cluster.run(1);
        cluster.disks[5] = HEALTHY;
        assert_eq!(moves + cluster.run(10), 0);
        assert_eq!(cluster.slow_servers(), BTreeSet::new());
    });
}

#[test]
fn leases_leave_a_link_that_is_slow_for_one_primary_alone() {
    with_servers(12, 4, |harness| {
        let mut cluster = Cluster::settled(harness, vec![HEALTHY; 12], 30 * MB);
        let (lease, [primary, ..], _) = cluster.leases()[0];
        let stall = |report: LeaseReport| {
            let [own, _, second] = report.delays;
            LeaseReport { delays: [own, Duration::from_secs(2), second], ..report }
        };
        cluster.liar = Some((primary, stall));
        cluster.run(7);
        assert_ne!(cluster.leases()[0].0, lease);
        assert_eq!(cluster.slow_servers(), BTreeSet::new());
    });
}

#[test]
fn a_disk_that_has_recovered_is_used_again_as_leases_rotate() {
    with_servers(12, 4, |harness| {
        let mut cluster = Cluster::settled(harness, vec![HEALTHY; 12], 30 * MB);
        cluster.disks[5] = SLOW_SYNCS;
        cluster.run(5);
        cluster.disks[5] = HEALTHY;
        for file in 0..60 {
            cluster.harness.place(file);
            cluster.run(1);
        }
        assert!(cluster.loads()[5] > 15 * MB, "{:?}", cluster.loads());
        assert_eq!(cluster.slow_servers(), BTreeSet::new());
    });
}

#[test]
fn a_sick_disk_is_left_even_if_it_is_the_only_one_in_its_rack() {
    with_servers(5, 3, |harness| {
        let mut cluster = Cluster::settled(harness, vec![HEALTHY; 5], 20 * MB);
        cluster.disks[2] = SLOW_SYNCS;
        cluster.run(5);
        assert_eq!(cluster.loads()[2], 0);
    });
}

#[test]
fn a_leader_that_is_behind_moves_leases_only_off_sick_disks() {
    with_servers(12, 4, |harness| {
        let mut cluster = Cluster::settled(harness, vec![HEALTHY; 12], 30 * MB);
        let run_late = |cluster: &mut Cluster| {
            let one_second = |_| {
                cluster.harness.registry.note_lateness(Duration::from_secs(1), cluster.harness.now);
                cluster.run(1)
            };
            (0..10).map(one_second).sum::<usize>()
        };
        cluster.disks[4] = Disk { sync: 2 * HEALTHY.sync, ..HEALTHY };
        assert_eq!(run_late(&mut cluster), 0);
        assert!(cluster.run(10) > 0);
        cluster.disks[5] = THIN;
        assert!(run_late(&mut cluster) > 0);
    });
}

fn unequal_disks() -> Vec<Disk> {
    (0..24).map(|nth| Disk { capacity: [50, 100, 200][nth / 4 % 3] * MB, ..HEALTHY }).collect()
}

/// The fastest go first. They have the most load, which must not hide their sickness.
const FAULTS: [(usize, Disk); 4] = [(8, SLOW_SYNCS), (9, THIN), (22, SLOW_SYNCS), (7, THIN)];

#[test]
fn neither_load_nor_a_spent_budget_keeps_leases_on_a_sick_disk() {
    with_servers(24, 4, |harness| {
        let mut cluster = Cluster::settled(harness, unequal_disks(), 35 * MB);
        for (server, sick) in FAULTS {
            cluster.disks[server] = sick;
            cluster.run(5);
            assert!(cluster.p99() < SLOW_SYNCS.sync, "{server}: {:?}", cluster.delays());
        }
    });
}

#[test]
fn unequal_disks_settle_and_are_left_one_after_another_as_they_fall_sick() {
    with_servers(24, 4, |harness| {
        let mut cluster = Cluster::settled(harness, unequal_disks(), 35 * MB);
        assert_eq!(cluster.run(30), 0);
        let healthy = cluster.p99();
        assert!(healthy < 3 * HEALTHY.sync, "{:?}", cluster.delays());
        for (server, sick) in FAULTS {
            cluster.disks[server] = sick;
            cluster.run(5);
            assert!(cluster.p99() < healthy.mul_f64(1.5), "{server}: {:?}", cluster.delays());
        }
    });
}

#[test]
fn a_cluster_that_is_slow_or_overloaded_everywhere_goes_on_using_every_disk() {
    for disk in [SLOW_SYNCS, Disk { capacity: 32 * MB, ..HEALTHY }] {
        with_servers(12, 4, move |harness| {
            let mut cluster = Cluster::settled(harness, vec![HEALTHY; 12], 30 * MB);
            cluster.disks.fill(disk);
            assert!(cluster.run(60) < cluster.rates.len());
            assert!(cluster.loads().iter().all(|load| *load > 20 * MB), "{:?}", cluster.loads());
        });
    }
}

#[test]
fn a_lying_server_can_neither_condemn_its_peers_nor_hide_its_own_sickness() {
    with_servers(12, 4, |harness| {
        let mut cluster = Cluster::settled(harness, vec![HEALTHY; 12], 30 * MB);
        let accuse = |report| LeaseReport {
            batches: u32::MAX,
            delays: [Duration::ZERO, Duration::MAX, Duration::MAX],
            ..report
        };
        cluster.liar = Some((5, accuse));
        assert_eq!(cluster.run(30), 0);

        cluster.liar =
            Some((5, |report| LeaseReport { batches: u32::MAX, delays: [Duration::ZERO; 3], ..report }));
        cluster.disks[5] = SLOW_SYNCS;
        cluster.run(5);
        assert_eq!(cluster.slow_servers(), BTreeSet::from([5]));
    });
}

#[test]
fn a_server_that_claims_absurd_rates_leaves_the_others_as_evenly_loaded() {
    with_servers(24, 4, |harness| {
        let mut cluster = Cluster::settled(harness, vec![HEALTHY; 24], 30 * MB);
        let healthy = cluster.p99();
        cluster.liar = Some((5, |report| LeaseReport { bytes_per_second: u64::MAX, ..report }));
        cluster.run(30);
        assert!(cluster.p99() < healthy.mul_f64(1.3), "{:?}", cluster.loads());
        assert_eq!(cluster.run(30), 0);
    });
}

impl Cluster<'_> {
    /// Runs on hosts like those of `journal/moving-fewer-leases.md`, whose noise partly lasts for ten seconds, and partly
    /// for one. Returns the share of appends that were a writer's first in a new lease.
    fn run_on_noisy_hosts(&mut self, seconds: u64) -> f64 {
        self.run_on_noisy_hosts_with(seconds, |_, _| {})
    }

    fn run_on_noisy_hosts_with(&mut self, seconds: u64, mut each_second: impl FnMut(&mut Self, u64)) -> f64 {
        let normal = || (0..12).map(|_| runtime::random_below(1000) as f64 / 1000.0).sum::<f64>() - 6.0;
        let mut lasting = Vec::from_iter(self.disks.iter().map(|_| normal()));
        self.moved_writers = 0;
        for second in 0..seconds {
            for (lasting, noise) in lasting.iter_mut().zip(&mut self.noise) {
                *lasting = 0.89 * *lasting + 0.46 * normal();
                let stall = if runtime::random_below(100) == 0 { 4.0 } else { 1.0 };
                *noise = stall * (0.35 * *lasting + 0.35 * normal()).exp();
            }
            self.run(1);
            each_second(self, second);
        }
        let appends = u64::from(senders(self.rates.iter().sum()).appends_per_second) * seconds;
        self.moved_writers as f64 / appends as f64
    }
}

const SHARED_HOST: Disk = Disk { capacity: 2000 * MB, sync: Duration::from_millis(28) };

#[test]
fn on_noisy_hosts_few_appends_meet_a_move_and_a_sick_disk_is_still_left() {
    with_servers(48, 4, |harness| {
        let mut cluster = Cluster::settled(harness, vec![SHARED_HOST; 48], 60 * MB);
        cluster.run_on_noisy_hosts(30);
        let disturbed = cluster.run_on_noisy_hosts(90);
        assert!(disturbed < 0.003, "{disturbed}");
        assert!(cluster.slow_servers().len() <= 1, "{:?}", cluster.slow_servers());

        cluster.disks[5].sync = Duration::from_millis(300);
        cluster.disks[6].sync = Duration::from_secs(3);
        cluster.run_on_noisy_hosts(3);
        assert_eq!(cluster.loads()[6], 0);
        cluster.run_on_noisy_hosts(7);
        assert_eq!(cluster.loads()[5], 0);
    });
}

/// 100 files share 1 GB/s by Zipf's law, in leases of 15 to 30 MB/s at most, and retention ends each lease after 18 s.
#[test]
fn on_noisy_hosts_no_server_receives_or_sends_much_more_than_the_mean() {
    const SERVERS: usize = 48;
    with_servers(SERVERS as u64, 12, |harness| {
        let leases_of = |rank: u64| {
            let rate = 1000 * MB * 100 / 519 / rank;
            let width = if rate > 30 * MB {
                rate / (if rank.is_multiple_of(2) { 15 } else { 25 } * MB) + 1
            } else {
                1
            };
            vec![rate / width; width as usize]
        };
        let rates = Vec::from_iter((1..=100).flat_map(leases_of));
        let mean = 3.0 * rates.iter().sum::<u64>() as f64 / SERVERS as f64;
        let mut cluster = Cluster::with_rates(harness, vec![SHARED_HOST; SERVERS], rates);
        let (mut received, mut sent, mut rotations, mut new_primaries) = (0.0_f64, 0.0_f64, 0, 0);
        let moved = cluster.run_on_noisy_hosts_with(180, |cluster, second| {
            cluster.harness.heir = Some(Heir::Primary);
            for (file, (_, servers, _)) in (0..).zip(cluster.leases()).skip(second as usize % 18).step_by(18)
            {
                rotations += 1;
                new_primaries += usize::from(cluster.harness.place(file)[0] != servers[0]);
            }
            cluster.harness.heir = None;
            let mut as_primary = [0; SERVERS];
            cluster
                .leases()
                .into_iter()
                .for_each(|(_, servers, rate)| as_primary[servers[0] as usize] += rate);
            if second >= 60 {
                received = received.max(cluster.loads().into_iter().max().unwrap() as f64 / mean);
                sent = sent.max(2.0 * as_primary.into_iter().max().unwrap() as f64 / mean);
            }
        });
        assert!(received < 1.6 && sent < 1.6, "{received}, {sent}");
        assert!(new_primaries < rotations / 25 && moved < 0.001, "{new_primaries}, {moved}");
    });
}

#[test]
fn slowness_that_wanders_from_server_to_server_is_soon_not_followed() {
    with_servers(24, 4, |harness| {
        let mut cluster = Cluster::settled(harness, vec![HEALTHY; 24], 10 * MB);
        let mut wander = |seconds| {
            let one_second = |_| {
                cluster.noise.fill(1.0);
                cluster.noise[runtime::random_below(24) as usize] = 10.0;
                cluster.run(1)
            };
            (0..seconds).map(one_second).sum::<usize>()
        };
        wander(10);
        let later = wander(60);
        assert!(later <= 30, "{later}");
    });
}

#[test]
fn slowness_that_moves_on_whenever_it_is_left_is_followed_only_within_the_budget() {
    with_servers(48, 4, |harness| {
        let mut cluster = Cluster::settled(harness, vec![HEALTHY; 48], 30 * MB);
        let mut slow = 0;
        for second in 0..200 {
            if second == 100 {
                cluster.moved_writers = 0;
            }
            cluster.noise.fill(1.0);
            cluster.noise[slow % 48] = 2.5;
            slow += usize::from(cluster.run(1) > 0);
        }
        let appends = 100 * u64::from(senders(cluster.rates.iter().sum()).appends_per_second);
        assert!(
            (appends / 1000..appends * 3 / 1000).contains(&cluster.moved_writers),
            "{} of {appends}",
            cluster.moved_writers
        );
    });
}
