//! A hypervisor that loses touch with some machines may start copies of them at the same addresses, while the originals
//! still run. No later lease may take appends until the originals' lease has run out (S12).

use std::rc::Rc;
use std::time::Duration;

use client::Client;
use protocol::messages::admin::Status;
use runtime::sleep;
use sim_runtime::Machine;
use tallyfs_sim::{Cluster, Node, Settings, Stop, printed_forgets};

use crate::hidden_losses::final_seals::expect_late_records;
use crate::hidden_losses::story::{CHUNK_BYTES, PATH, SECOND, append, at_level_2, read, usual};

/// Appends until a record goes unanswered for three seconds, and returns when the last one that was acknowledged was sent.
async fn append_until_stalled(cluster: Rc<Cluster>) -> Duration {
    let appender = cluster.client().appender(PATH).await.unwrap();
    let mut last_sent = cluster.world.now();
    loop {
        let sent = cluster.world.now();
        let ack = cluster.append(&appender, "a".into()).await.unwrap();
        if !matches!(runtime::timeout(3 * SECOND, ack).await, Ok(Ok(_))) {
            return last_sent;
        }
        last_sent = sent;
        sleep(SECOND / 4).await;
    }
}

/// Cuts a lease's three servers and its writer off from the rest, and has new machines take the addresses of the first
/// few. Each has a copy of the disk, or a blank one.
fn cut_off_and_replace(
    cluster: &Cluster,
    originals: &[Rc<Node>],
    writer: &Machine,
    are_copies: &[bool],
) -> Vec<Rc<Node>> {
    let network = cluster.world.network();
    let twins = Vec::from_iter(
        (0..are_copies.len())
            .map(|slot| cluster.start_twin(&format!("twin{slot}"), &originals[slot], are_copies[slot])),
    );
    for (original, twin) in originals.iter().zip(&twins) {
        network.set_stale_name(&original.machine, Some(&twin.machine));
    }
    let is_outside = |node: &&Rc<Node>| originals.iter().all(|it| it.addr != node.addr);
    let outside = cluster.nodes().chain(&twins).filter(is_outside).map(|it| it.machine.clone());
    let inside = originals.iter().map(|it| it.machine.clone()).chain([writer.clone()]);
    network.partition(&Vec::from_iter(inside), &Vec::from_iter(outside.chain([cluster.operator.clone()])));
    twins
}

fn replace_two_running_replicas(meanwhile: fn(&Cluster)) {
    usual().tell(async move |cluster, client| {
        let (lease, originals) = append(cluster, &client, "a").await;
        let writer = cluster.world.machine("writer");
        let on_old_lease = writer.run(append_until_stalled(cluster.clone()));
        let on_new_lease = async {
            sleep(2 * SECOND).await;
            let twins = cut_off_and_replace(cluster, &originals, &writer, &[true; 2]);
            meanwhile(cluster);
            let appending = async {
                let appender = cluster.client().appender(PATH).await.unwrap();
                cluster.append(&appender, "b".into()).await.unwrap().await.unwrap();
                cluster.world.now()
            };
            // The checkers know a server by its address, so the copies mustn't stay to be given a lease.
            let stopping_twins = async {
                sleep(7 * SECOND).await;
                let catalog = cluster.leaders_catalog();
                let are_replaced =
                    lease.replicas.map(|it| catalog.server_of_incarnation(it.incarnation).is_none());
                assert_eq!(are_replaced, [true, true, false]);
                twins.iter().for_each(|twin| twin.stop(Stop::Crash));
            };
            futures::join!(appending, stopping_twins).0
        };
        let (last_sent, first_acknowledged) = futures::join!(on_old_lease, on_new_lease);
        assert!(last_sent < first_acknowledged);
        assert!(
            first_acknowledged < last_sent + 8 * SECOND,
            "the old lease didn't last, so this shows nothing"
        );
    });
}

#[test]
fn copies_of_two_running_replicas_do_not_cut_their_lease_short() {
    replace_two_running_replicas(|_| {});
}

#[test]
fn a_new_leader_that_has_heard_only_the_copies_waits_for_the_lease_too() {
    replace_two_running_replicas(|cluster| {
        let leader = cluster.leader();
        leader.stop(Stop::Crash);
        leader.restart();
    });
}

/// This is the limit: to the leader, the three copies look just like a power cut.
#[test]
fn copies_of_all_three_seal_a_running_lease_whose_later_records_return_with_the_originals() {
    at_level_2(Settings::plain(CHUNK_BYTES)).tell_twins(async |cluster, client| {
        seal_from_three_copies_and_bring_back_the_originals(cluster, &client).await;
        sleep(30 * SECOND).await;
        assert_eq!(read(&client).await, ("abc".to_owned(), None));
    });
}

#[test]
fn the_records_that_copies_of_all_three_lack_raise_the_alarm_when_the_originals_return() {
    usual().tell_twins(async |cluster, client| {
        seal_from_three_copies_and_bring_back_the_originals(cluster, &client).await;
        sleep(30 * SECOND).await;
        let status = client.call(&Status).await.unwrap();
        assert!(!status.healthy && status.late_replicas > 0, "{status:?}");
        expect_late_records(cluster, &client, "ab", "c", false).await;
    });
}

async fn seal_from_three_copies_and_bring_back_the_originals(cluster: &Rc<Cluster>, client: &Client) {
    let (lease, originals) = append(cluster, client, "a").await;
    let (writer, on_writer) = (cluster.world.machine("writer"), cluster.clone());
    let appending = writer.run(append_b_and_later_c(on_writer));
    let replacing = async {
        sleep(SECOND).await;
        let twins = cut_off_and_replace(cluster, &originals, &writer, &[true; 3]);
        sleep(3 * SECOND).await;
        let is_sealed = || cluster.leaders_catalog().lease(lease.id).is_none();
        assert_eq!(is_sealed(), cluster.trusts_restarts(), "whether it is sealed before c is sent");
        sleep(cluster.wait_after_reboot()).await;
        assert!(is_sealed());
        twins
    };
    let ((), twins) = futures::join!(appending, replacing);

    twins.iter().for_each(|twin| twin.stop(Stop::Crash));
    cluster.world.network().heal();
}

/// The originals acknowledge "c" after the new machines have started, and return a minute later.
fn expect_an_error_until_the_originals_return(are_copies: &'static [bool]) {
    usual().tell_each(0..4, async move |cluster, client| {
        let (_, originals) = append(cluster, &client, "a").await;
        let (writer, on_writer) = (cluster.world.machine("writer"), cluster.clone());
        let replacing = async {
            // By then a heartbeat has told the leader that "b" is committed.
            sleep(SECOND * 5 / 2).await;
            cut_off_and_replace(cluster, &originals, &writer, are_copies)
        };
        let ((), twins) = futures::join!(writer.run(append_b_and_later_c(on_writer)), replacing);
        sleep(60 * SECOND).await;
        let (letters, error) = read(&client).await;
        assert!(letters == "ab" && error.is_some(), "a reader gets {letters}, and {error:?}");
        assert_eq!(printed_forgets(&client).await.len(), 3 - are_copies.iter().filter(|it| **it).count());

        twins.iter().for_each(|twin| twin.stop(Stop::Crash));
        cluster.world.network().heal();
        sleep(30 * SECOND).await;
        assert_eq!(read(&client).await, ("abc".to_owned(), None));
    });
}

async fn append_b_and_later_c(cluster: Rc<Cluster>) {
    let appender = cluster.client().appender(PATH).await.unwrap();
    for letter in ["b", "c"] {
        cluster.append(&appender, letter.into()).await.unwrap().await.unwrap();
        sleep(5 * SECOND).await;
    }
}

#[test]
fn two_clones_do_not_seal_a_running_lease_short() {
    expect_an_error_until_the_originals_return(&[true, true]);
}

#[test]
fn one_clone_and_two_blank_machines_do_not_seal_a_running_lease_short() {
    expect_an_error_until_the_originals_return(&[false, true, false]);
}

#[test]
fn two_clones_and_a_blank_machine_do_not_seal_a_running_lease_short() {
    expect_an_error_until_the_originals_return(&[true, true, false]);
}

/// This is the edge of the fault model. The test of the originals' return shows the alarm that follows.
#[test]
fn copies_of_all_three_seal_a_running_lease_as_a_power_cut_would_at_the_time_of_copying() {
    usual().tell(async |cluster, client| {
        let (lease, originals) = append(cluster, &client, "a").await;
        let writer = cluster.world.machine("writer");
        let replacing = async {
            sleep(SECOND).await;
            cut_off_and_replace(cluster, &originals, &writer, &[true; 3]);
            sleep(3 * SECOND + cluster.wait_after_reboot()).await;
        };
        futures::join!(writer.run(append_b_and_later_c(cluster.clone())), replacing);
        assert!(cluster.leaders_catalog().lease(lease.id).is_none());
        sleep(30 * SECOND).await;
        assert_eq!(read(&client).await, ("ab".to_owned(), None));
    });
}
