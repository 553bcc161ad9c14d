//! The coordinators' own membership.

use local::Shape;

use crate::harness::{Cluster, eventually};

/// Nodes 0 to 2 are the coordinators.
fn three_coordinators() -> (Cluster, [String; 3]) {
    let cluster =
        Cluster::new(Shape { servers: 3, coordinators: 3, chunk_bytes: 1 << 20, ..Shape::default() });
    cluster.tallyfs("append /log").feed("before\n").ok();
    let addrs = [0, 1, 2].map(|index| cluster.plan().nodes[index].addr.clone());
    (cluster, addrs)
}

/// Waits until `addr` is listed in this condition, and with or without a vote.
fn await_member(cluster: &Cluster, addr: &str, condition: &str, votes: bool) {
    eventually(&format!("{addr} is {condition}"), || {
        let listed: Vec<serde_json::Value> =
            serde_json::from_slice(&cluster.tallyfs("member list --json").run().stdout).ok()?;
        let member = listed.into_iter().find(|member| member["addr"] == addr)?;
        (member["condition"] == condition && (member["role"] != "learner") == votes).then_some(())
    });
}

fn assert_serves(cluster: &Cluster) {
    cluster.tallyfs("append /log").feed("after\n").ok();
    assert_eq!(cluster.tallyfs("cat /log").run().ok(), "before\nafter\n");
}

#[test]
fn each_coordinator_in_turn_is_wiped_and_rejoins_by_itself() {
    let (mut cluster, addrs) = three_coordinators();
    for (index, addr) in addrs.iter().enumerate() {
        cluster.kill(index);
        std::fs::remove_dir_all(&cluster.plan().nodes[index].dir).unwrap();
        cluster.restart(index).unwrap();
        await_member(&cluster, addr, "up", true);
    }
    assert_serves(&cluster);
}

#[test]
fn a_coordinator_is_removed_and_added_again() {
    let (cluster, addrs) = three_coordinators();
    let leader = cluster.tallyfs("status --json").run().json()["leader"].as_str().unwrap().to_owned();
    cluster.tallyfs(&format!("member remove {leader}")).run().ok();
    let listing = cluster.tallyfs("member list").run().ok();
    assert!(addrs.iter().all(|addr| listing.contains(&format!("{addr} ")) != (*addr == leader)), "{listing}");
    cluster.tallyfs(&format!("member remove {leader}")).run().fails(1, "is not a coordinator");
    cluster.tallyfs(&format!("member add {leader}")).run().ok();
    await_member(&cluster, &leader, "up", true);
    assert_serves(&cluster);
}

#[test]
fn restarted_coordinators_wait_for_a_missing_one_until_it_is_forgotten() {
    let (mut cluster, [first, second, missing]) = three_coordinators();
    cluster.kill_together(&[0, 1, 2]);
    (0..2).for_each(|index| cluster.restart(index).unwrap());
    await_member(&cluster, &first, "waiting", true);
    await_member(&cluster, &second, "waiting", true);
    let listed = cluster.tallyfs("member list").run().stderr;
    assert!(listed.contains(&format!("`tallyfs member forget {missing}`")), "{listed}");

    cluster.tallyfs(&format!("member forget {missing}")).run().fails(2, "--yes");
    cluster.tallyfs(&format!("member forget {first} --yes")).run().fails(1, "is running");
    cluster.tallyfs(&format!("member forget {missing} --yes")).run().ok();
    await_member(&cluster, &missing, "unreachable", false);
    assert_serves(&cluster);
}

#[test]
fn a_removed_coordinator_is_not_believed_about_who_the_members_are() {
    let (mut cluster, addrs) = three_coordinators();
    let change = |cluster: &Cluster, verb, nth: usize| {
        cluster.tallyfs(&format!("member {verb} {}", addrs[nth])).run().ok()
    };
    // The first leaves while the third is out, and doesn't hear of its return.
    for (verb, nth) in [("remove", 2), ("remove", 0), ("add", 2), ("remove", 1)] {
        change(&cluster, verb, nth);
    }
    cluster.kill(1);
    let listing = cluster.tallyfs("member list").run().ok();
    assert!(listing.contains(&addrs[2]) && !listing.contains(&addrs[1]), "{listing}");
    cluster.tallyfs(&format!("member remove {}", addrs[2])).run().fails(1, "too few coordinators");
}
