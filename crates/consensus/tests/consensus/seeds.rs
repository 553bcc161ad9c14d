//! Random faults under load. `SEEDS=17..18` replays one seed, and `SEEDS=0..10000` runs more.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use parking_lot::Mutex;
use protocol::messages::members::{Absence, ForgetMember, OverMembers};
use sim_runtime::{DiskLatency, Image, World};
use tallyfs_consensus::Config;

use crate::cluster::{Cluster, Node, millis, seconds};

const ROUNDS: usize = 3;
const MAX_THREADS: usize = 8;

const COVERAGE_MARKS: [&str; 11] = [
    "a coordinator receives a snapshot",
    "a coordinator rewrites a rotten file from memory",
    "a coordinator whose disk is gone loses its vote",
    "a coordinator's damaged data is set aside",
    "a coordinator's log has a torn tail",
    "a late forget of a member arrives",
    "a leader is cut off from its quorum",
    "a restarted coordinator won't vote for an older log than it heard of",
    "a snapshot's upper layers are merged",
    "an absent coordinator is demoted",
    "the surviving coordinators act as proxies for one whose disk is gone",
];

#[test]
fn nothing_committed_is_lost_and_no_confirmed_read_is_stale() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..200".to_owned());
    let (first, end) = seeds.split_once("..").expect("SEEDS is FIRST..END");
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let (remaining, reached) = (Mutex::new(seeds.clone()), Mutex::new(BTreeSet::new()));
    let run_some = || {
        for seed in std::iter::from_fn(|| remaining.lock().next()) {
            let coverage = sim_runtime::run(seed, run).coverage();
            reached.lock().extend(coverage.into_keys());
        }
    };
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(run_some))));
    let reached = reached.into_inner();
    let missed: Vec<_> = COVERAGE_MARKS.iter().filter(|mark| !reached.contains(*mark)).collect();
    assert!(missed.is_empty() || seeds.count() < 200, "never reached: {missed:#?}");
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..5 {
        assert_eq!(sim_runtime::run(seed, run).trace(), sim_runtime::run(seed, run).trace());
    }
}

/// Each round has a safety phase with faults of every kind, in which only one member's disk loses state. A liveness
/// phase follows, with no faults, until the members converge.
async fn run(world: World) -> World {
    let random = world.random();
    let config = Config {
        demotion_timeout: random.time(seconds(1)..=seconds(30)),
        snapshot_after_bytes: random.spread(1000..=100_000) as u64,
        snapshot_layers: random.between(2..=4),
        segment_bytes: random.spread(200..=100_000) as u64,
        piece_bytes: random.spread(1000..=100_000),
        ..Config::default()
    };
    let cluster = Cluster::blank(&world, "m", *random.pick(&[1, 2, 3, 3, 3, 4, 5, 5, 5]), config);
    cluster.nodes.iter().for_each(|node| node.machine.set_clock_drift(random.below(100_000) as i64 - 50_000));
    cluster.init().await;
    let mut images: Vec<_> = cluster.nodes.iter().map(|node| vec![node.machine.disk().image()]).collect();
    let (mut late_forgets, mut ever_forgetful) = (Vec::new(), BTreeSet::new());
    for _ in 0..ROUNDS {
        let loading = Rc::new(Cell::new(true));
        world.spawn(load(cluster.clone(), loading.clone()));
        let forgetful = random.below(cluster.nodes.len());
        ever_forgetful.insert(forgetful);
        // A member that loses its disk is rightly taken for gone.
        late_forgets.retain(|(absent, _)| *absent != forgetful);
        let held = world.spawn(hold_forgets(cluster.clone(), late_forgets.clone(), loading.clone()));
        for _ in 0..random.between(3..=30) {
            runtime::sleep(random.time(millis(5)..=seconds(4))).await;
            if cluster.nodes.len() > 1 && random.one_in(4) {
                lose_state(&cluster, &cluster.nodes[forgetful], &mut images[forgetful]).await;
            } else {
                inject_fault(&cluster).await;
            }
        }
        heal_all(&cluster);
        restart_failed(&cluster).await;
        loading.set(false);
        late_forgets.extend(held.await.unwrap().into_iter().filter(|it| !ever_forgetful.contains(&it.0)));
        cluster.converge().await;
        runtime::sleep(seconds(1)).await;
    }
    world
}

/// A `member forget` that hasn't been sent, and the index of its node.
type HeldForget = (usize, OverMembers<ForgetMember, Absence>);

/// Prepares to forget the members that are away. Meanwhile it sends the requests of earlier rounds, whose members have
/// all been back since, and so must be spared (S22).
async fn hold_forgets(cluster: Cluster, late: Vec<HeldForget>, loading: Rc<Cell<bool>>) -> Vec<HeldForget> {
    let (random, mut held) = (cluster.world.random(), Vec::new());
    while loading.get() {
        runtime::sleep(random.time(millis(100)..=seconds(4))).await;
        let index = random.below(cluster.nodes.len());
        let prepared = cluster.prepare_to_forget(&cluster.nodes[index], random.one_in(2)).await;
        held.extend(prepared.ok().map(|request| (index, request)));
        if !late.is_empty() {
            let (_, request) = random.pick(&late);
            assert!(cluster.call(request).await.is_err(), "a late forget took effect: {request:?}");
            runtime::cover("a late forget of a member arrives");
        }
    }
    held
}

/// Calls whoever thinks it leads, without waiting for the answers.
pub async fn load(cluster: Cluster, loading: Rc<Cell<bool>>) {
    let random = cluster.world.random();
    while loading.get() {
        runtime::sleep(random.time(millis(1)..=millis(300))).await;
        for node in &cluster.nodes {
            let Some(leadership) = node.leadership() else { continue };
            let (cluster, this, reads) = (cluster.clone(), node.clone(), random.one_in(3));
            node.machine.spawn(async move {
                if reads {
                    cluster.read(&this, leadership).await
                } else {
                    cluster.propose(&this, leadership).await
                }
            });
        }
    }
}

pub async fn inject_fault(cluster: &Cluster) {
    let (random, network) = (cluster.world.random(), cluster.world.network());
    let node =
        cluster.leaders().next().filter(|_| random.one_in(2)).unwrap_or(random.pick(&cluster.nodes)).clone();
    let (machine, other) = (&node.machine, &random.pick(&cluster.nodes).machine);
    let fault = random.below(16);
    tracing::info!(fault, node = machine.name());
    match fault {
        0 => stop(cluster, &node).await,
        1 | 2 => {
            stop(cluster, &node).await;
            cluster.start(&node);
        }
        3 if random.one_in(3) => cluster.nodes.iter().for_each(|node| node.machine.cut_power()),
        3..=5 => cluster.start_all(),
        6 => machine.pause(),
        7 => cluster.nodes.iter().for_each(|node| node.machine.resume()),
        8 => cluster.isolate(&node),
        9 if other.name() != machine.name() => network.cut(machine, other),
        9..=11 => network.heal(),
        12 => network.reset_connections(machine, 2),
        13 => machine.disk().set_latency(DiskLatency {
            sync: millis(1)..=random.time(millis(2)..=seconds(2)),
            ..DiskLatency::default()
        }),
        14 if random.one_in(2) => machine.disk().fail_syncs(1),
        14 => machine.disk().fail_writes(1),
        _ => {
            if let Some(consensus) = node.consensus() {
                machine.spawn(async move { consensus.step_down().await });
            }
        }
    }
}

/// Kills the process at some await, or cuts its power there.
async fn stop(cluster: &Cluster, node: &Node) {
    let random = cluster.world.random();
    let _ = runtime::timeout(millis(200), node.machine.steps(random.spread(1..=200) as u64)).await;
    if random.one_in(2) { node.machine.crash() } else { node.machine.cut_power() }
}

pub async fn lose_state(cluster: &Cluster, node: &Node, images: &mut Vec<Image>) {
    let (random, disk) = (cluster.world.random(), node.machine.disk());
    images.push(disk.image());
    runtime::sleep(random.time(millis(1)..=seconds(1))).await;
    node.machine.cut_power();
    let files: Vec<_> = disk.files().into_iter().filter(|(_, length)| *length > 0).collect();
    let way = random.below(5);
    tracing::info!(way, node = node.machine.name(), "a disk forgets");
    match way {
        0 => disk.wipe(),
        1 if !files.is_empty() => {
            let (path, length) = random.pick(&files);
            disk.rot(path, random.below(*length));
        }
        2 => disk.restore(random.pick(images)),
        _ => disk.restore(images.last().expect("just taken")),
    }
    cluster.start(node);
}

pub fn heal_all(cluster: &Cluster) {
    tracing::info!("liveness phase");
    cluster.world.network().heal();
    for node in &cluster.nodes {
        let disk = node.machine.disk();
        disk.set_latency(DiskLatency::default());
        disk.fail_syncs(0);
        disk.fail_writes(0);
        node.machine.resume();
    }
}

/// Restarts the members that an injected disk failure has stopped, or is about to. Nothing else may stop one.
pub async fn restart_failed(cluster: &Cluster) {
    runtime::sleep(seconds(5)).await;
    for node in &cluster.nodes {
        if let Some(failure) = node.failure.take() {
            assert!(failure.to_string().contains("os error"), "{failure}");
            node.machine.crash();
        }
    }
    cluster.start_all();
}
