//! Random faults under load, while an operator adds and removes members. Removed members may go on running.
//! `SEEDS` is as in [`seeds`](crate::seeds).

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use protocol::messages::members::{AddMember, ListMembers, RemoveMember, Role};
use sim_runtime::World;
use tallyfs_consensus::Config;

use crate::cluster::{Cluster, Node, millis, seconds};
use crate::seeds::{heal_all, inject_fault, load, lose_state, restart_failed};

const MACHINES: usize = 7;
const ROUNDS: usize = 3;
const ADDED: &str = "an operator adds a member";
const REMOVED: &str = "an operator removes a member";

#[test]
fn nothing_committed_is_lost_while_members_come_and_go() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..15".to_owned());
    let (first, end) = seeds.split_once("..").expect("SEEDS is FIRST..END");
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let reached: BTreeSet<_> =
        seeds.flat_map(|seed| sim_runtime::run(seed, run).coverage().into_keys()).collect();
    assert!(reached.contains(ADDED) && reached.contains(REMOVED));
}

/// Each round has faults of every kind, in which a minority of the members lose state, and then none until they converge.
async fn run(world: World) -> World {
    let random = world.random();
    let config = Config {
        demotion_timeout: random.time(seconds(1)..=seconds(30)),
        snapshot_after_bytes: random.spread(1000..=100_000) as u64,
        ..Config::default()
    };
    let mut members = Cluster::blank(&world, "m", *random.pick(&[1, 3, 3, 5, 5]), config);
    members.init().await;
    let mut all = members.clone();
    all.nodes.extend((members.nodes.len()..MACHINES).map(|index| Node::new(&world, &format!("m{index}"))));
    let mut has_lost_state = false;
    for _ in 0..ROUNDS {
        // Each is started with the members that there were when the round began, as its configuration file would have it.
        let start_stopped =
            || all.nodes.iter().filter(|it| !it.machine.is_running()).for_each(|it| members.start(it));
        start_stopped();
        let forgetful_count = random.below(members.nodes.len().div_ceil(2).min(3));
        let voters_min = 2 * forgetful_count + 1;
        let first = random.below(members.nodes.len());
        let forgetful = members.nodes.iter().cycle().skip(first).take(forgetful_count);
        let mut forgetful = Vec::from_iter(forgetful.map(|node| (node, vec![node.machine.disk().image()])));
        has_lost_state |= forgetful_count > 0;

        let running = Rc::new(Cell::new(true));
        world.spawn(load(all.clone(), running.clone()));
        let operator = world.spawn(change_members(all.clone(), voters_min, running.clone()));
        for _ in 0..random.between(3..=30) {
            runtime::sleep(random.time(millis(5)..=seconds(4))).await;
            if forgetful_count > 0 && random.one_in(4) {
                let (node, images) = &mut forgetful[random.below(forgetful_count)];
                lose_state(&members, node, images).await;
            } else if random.one_in(10) {
                tracing::info!("power cut");
                all.nodes.iter().for_each(|node| node.machine.cut_power());
                start_stopped();
            } else if random.one_in(4) {
                start_stopped();
            } else {
                inject_fault(if random.one_in(2) { &all } else { &members }).await;
            }
        }
        heal_all(&all);
        running.set(false);
        operator.await.unwrap();
        restart_failed(&all).await;
        all.commit(1).await;
        runtime::sleep(seconds(10)).await;
        let listed = all.call(&ListMembers).await.unwrap();
        let is_listed = |node: &&Node| listed.iter().any(|member| member.addr == node.addr);
        members.nodes = all.nodes.iter().filter(is_listed).cloned().collect();
        members.converge().await;
        assert!(has_lost_state || listed.iter().all(|member| member.kept_copy.is_none()), "a needless copy");
        for removed in all.nodes.iter().filter(|node| !is_listed(node) && random.one_in(2)) {
            removed.machine.cut_power();
            removed.machine.disk().wipe();
        }
        runtime::sleep(seconds(1)).await;
    }
    world
}

async fn change_members(all: Cluster, voters_min: usize, running: Rc<Cell<bool>>) {
    let random = all.world.random();
    while running.get() {
        runtime::sleep(random.time(millis(10)..=seconds(5))).await;
        let Ok(listed) = all.call(&ListMembers).await else { continue };
        let addr = random.pick(&all.nodes).addr.clone();
        let others = listed.iter().filter(|member| member.addr != addr && member.role != Role::Learner);
        if !listed.iter().any(|member| member.addr == addr) {
            let outcome = all.change_members(&AddMember { addr: addr.clone() }).await;
            tracing::info!(%addr, ?outcome, "add");
            outcome.inspect(|()| runtime::cover(ADDED)).ok();
        } else if others.count() >= voters_min {
            let outcome = all.change_members(&RemoveMember { addr: addr.clone() }).await;
            tracing::info!(%addr, ?outcome, "remove");
            outcome.inspect(|()| runtime::cover(REMOVED)).ok();
        }
    }
}
