//! A leader mustn't go on past a lease that an earlier leader, or a quorum of stays, has kept live (S3).

use std::rc::Rc;

use super::*;

/// A lease whose replicas no fence can reach is skipped, and its primary is then asked for the end of the file.
async fn read_after_the_skip(cluster: &Cluster, old: &Lease) {
    lease_after(cluster, old.id.version).await;
    append(cluster).await;
    ask(&cluster.replicas(old)[0], &end_of_file(old)).await;
}

/// Leaves each coordinator cut off from the others, and the lease live on the stays of the two followers, which it returns.
/// The lease's servers have just been cut off from those too.
async fn live_on_stays(cluster: &Cluster) -> (Lease, Vec<Rc<Node>>) {
    let old = lease_after(cluster, Version(0)).await;
    let (network, leader) = (cluster.world.network(), cluster.leader().clone());
    let [primary, near, far] = cluster.replicas(&old);
    let writer = cluster.client().appender(&cluster.files()[0].path).await.unwrap();
    cluster.append(&writer, "first".into()).await.unwrap().await.unwrap();
    for (one, other) in [(0, 1), (0, 2), (1, 2)] {
        let [one, other] = [one, other].map(|nth| [cluster.coordinators[nth].machine.clone()]);
        network.partition(&one, &other);
    }
    let replicas = [&primary, &near, &far].map(|it| it.machine.clone());
    network.partition(std::slice::from_ref(&leader.machine), &replicas);
    sleep(15 * SECOND).await;
    cluster.append(&writer, "on stays".into()).await.unwrap().await.unwrap();
    cut_off_from_coordinators(cluster, &[&primary, &near, &far]);
    let followers = cluster.coordinators.iter().filter(|it| it.addr != leader.addr).cloned().collect();
    (old, followers)
}

fn rejoin(cluster: &Cluster, member: &Node) {
    for other in &cluster.coordinators {
        cluster.world.network().heal_link(&member.machine, &other.machine);
        cluster.world.network().heal_link(&other.machine, &member.machine);
    }
}

fn with_long_leases() -> Settings {
    let mut settings = Settings::plain(1 << 20);
    settings.cluster.lease_duration = 12 * SECOND;
    settings
}

#[test]
fn a_leader_waits_for_the_stays_that_its_followers_have_given() {
    set_trap_on(with_long_leases(), async |cluster| {
        let (old, followers) = live_on_stays(cluster).await;
        followers.iter().for_each(|member| rejoin(cluster, member));
        read_after_the_skip(cluster, &old).await;
    });
}

#[test]
fn a_leader_waits_for_the_stays_that_a_restarted_follower_has_forgotten() {
    set_trap_on(with_long_leases(), async |cluster| {
        let (old, followers) = live_on_stays(cluster).await;
        followers[0].stop(Stop::Crash);
        followers[0].restart();
        rejoin(cluster, &followers[0]);
        read_after_the_skip(cluster, &old).await;
    });
}

#[test]
fn a_new_leader_waits_from_the_last_round_that_its_voters_confirmed() {
    set_trap_on(with_long_leases(), async |cluster| {
        sleep(15 * SECOND).await;
        let old = lease_after(cluster, Version(0)).await;
        let [primary, near, far] = cluster.replicas(&old);
        cut_off_from_coordinators(cluster, &[&primary, &near, &far]);
        let leader = cluster.leader().clone();
        leader.stop(Stop::Crash);
        read_after_the_skip(cluster, &old).await;
        leader.restart();
    });
}
