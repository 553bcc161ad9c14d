//! Clients call followers, and only while they have something to ask. So the leader's work doesn't grow with them.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use client::{Client, ConsumeOptions, Error};
use futures::future::join_all;
use runtime::sleep;
use sim_runtime::Machine;
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

const SECOND: Duration = Duration::from_secs(1);
const CLIENTS: usize = 30;

fn settings() -> Settings {
    Settings { coordinators: 5, secured: true, ..Settings::plain(1 << 20) }
}

fn story(tell: impl AsyncFn(Rc<Cluster>) + Copy + 'static) {
    for seed in 0..2 {
        Story::on(settings()).seed(seed).after(3 * SECOND).run(tell);
    }
}

/// The story's own open connections to these coordinators.
fn connections<'a>(cluster: &Cluster, to: impl IntoIterator<Item = &'a Rc<Node>>) -> BTreeSet<u64> {
    let network = cluster.world.network();
    to.into_iter().flat_map(|it| network.connections(&cluster.operator, &it.machine)).collect()
}

fn followers(cluster: &Cluster) -> Vec<Rc<Node>> {
    cluster.coordinators.iter().filter(|it| it.addr != cluster.leader().addr).cloned().collect()
}

/// A client that knows only this member at first.
async fn client_at(cluster: &Cluster, member: &Node) -> Client {
    let credentials = cluster.credentials(protocol::Role::Operator);
    let client = Client::with_credentials([member.addr.clone()], Default::default(), credentials);
    client.stat("/").await.unwrap();
    client
}

/// Has each client call five times a second for a while, and gives the longest call.
async fn keep_calling(clients: &[Client], time: Duration) -> Duration {
    let end = runtime::now() + time;
    let calling = clients.iter().map(async |client| {
        let mut longest = Duration::ZERO;
        while runtime::now() < end {
            let began = runtime::now();
            client.stat("/queues").await.unwrap();
            longest = longest.max(began.elapsed());
            sleep(runtime::jitter(SECOND / 5)).await;
        }
        longest
    });
    join_all(calling).await.into_iter().max().unwrap()
}

async fn busy_crowd(cluster: &Cluster) -> Vec<Client> {
    let clients = Vec::from_iter((0..CLIENTS).map(|_| cluster.client()));
    keep_calling(&clients, SECOND).await;
    clients
}

#[test]
fn the_leader_holds_no_clients_connection_and_its_death_costs_few_handshakes() {
    story(async |cluster| {
        let clients = busy_crowd(&cluster).await;
        assert_eq!(connections(&cluster, [cluster.leader()]).len(), 0);
        let before = connections(&cluster, &cluster.coordinators);
        assert_eq!(before.len(), CLIENTS);
        let holds = |member: &Rc<Node>| (member.addr.clone(), connections(&cluster, [member]).len());
        let held = std::collections::BTreeMap::from_iter(cluster.coordinators.iter().map(holds));

        cluster.leader().stop(Stop::Crash);
        let longest = keep_calling(&clients, 9 * SECOND).await;
        assert!(longest < SECOND * 3 / 2, "{longest:?}");
        // Only the new leader's own clients have moved.
        assert_eq!(connections(&cluster, [cluster.leader()]).len(), 0);
        let opened = connections(&cluster, &cluster.coordinators).difference(&before).count();
        assert_eq!(opened, held[&cluster.leader().addr]);
    });
}

fn expect_clients_to_leave_a_follower(limit: Duration, fault: fn(&Cluster, &Machine)) {
    story(async move |cluster| {
        let (clients, follower) = (busy_crowd(&cluster).await, followers(&cluster).remove(0));
        assert!(!connections(&cluster, [&follower]).is_empty());
        fault(&cluster, &follower.machine);
        let longest = keep_calling(&clients, 5 * SECOND).await;
        assert!(longest < limit, "{longest:?}");
    });
}

#[test]
fn clients_leave_a_follower_that_is_paused() {
    expect_clients_to_leave_a_follower(SECOND * 6 / 10, |_, follower| follower.pause());
}

#[test]
fn clients_leave_a_follower_that_is_cut_off_from_the_other_coordinators() {
    expect_clients_to_leave_a_follower(2 * SECOND, |cluster, follower| {
        let others = cluster.coordinators.iter().filter(|it| it.name() != follower.name());
        let others = Vec::from_iter(others.map(|it| it.machine.clone()));
        cluster.world.network().partition(std::slice::from_ref(follower), &others);
    });
}

#[test]
fn clients_leave_a_follower_that_hears_the_leader_but_cannot_call_it() {
    expect_clients_to_leave_a_follower(3 * SECOND, |cluster, follower| {
        cluster.world.network().raise_firewall(follower, &cluster.leader().machine);
        cluster.world.network().reset_connections(follower, 1);
    });
}

#[test]
fn a_client_that_can_reach_no_follower_is_served_by_the_leader() {
    story(async |cluster| {
        let followers = Vec::from_iter(followers(&cluster).iter().map(|it| it.machine.clone()));
        cluster.world.network().partition(std::slice::from_ref(&cluster.operator), &followers);
        let clients = [cluster.client()];
        assert!(keep_calling(&clients, SECOND).await < 2 * SECOND);
        assert!(keep_calling(&clients, 60 * SECOND).await < SECOND / 10);
    });
}

#[test]
fn an_idle_writer_holds_no_connection_to_a_coordinator() {
    story(async |cluster| {
        let appender = cluster.client().appender("/log").await.unwrap();
        appender.append("record").await.unwrap().await.unwrap();
        sleep(25 * SECOND).await;
        for _ in 0..20 {
            assert_eq!(connections(&cluster, &cluster.coordinators).len(), 0);
            sleep(3 * SECOND).await;
        }
        appender.append("record").await.unwrap().await.unwrap();
    });
}

#[test]
fn one_call_opens_a_writer_which_is_then_silent_until_its_first_record() {
    story(async |cluster| {
        let (client, path) = (cluster.client(), cluster.files().remove(0).path);
        keep_calling(std::slice::from_ref(&client), SECOND).await;
        let relayed = || cluster.world.coverage()["a follower relays a call"];
        let before = relayed();
        let appender = client.appender(&path).await.unwrap();
        assert_eq!(relayed() - before, 1);
        sleep(25 * SECOND).await;
        assert_eq!(connections(&cluster, &cluster.coordinators).len(), 0);
        cluster.append(&appender, "record".into()).await.unwrap().await.unwrap();
    });
}

#[test]
fn a_follower_shares_equal_reads_but_none_that_it_sent_before_the_caller_asked() {
    story(async |cluster| {
        let (followers, network) = (followers(&cluster), cluster.world.network());
        let reader = client_at(&cluster, &followers[0]).await;
        let maker = client_at(&cluster, &followers[1]).await;
        let relayed = || cluster.world.coverage()["a follower relays a call"];
        network.cut(&cluster.leader().machine, &followers[0].machine);
        let later_reads = async {
            sleep(SECOND / 50).await;
            maker.make_directory("/new").await.unwrap();
            let before = relayed();
            let healing = async {
                sleep(SECOND / 50).await;
                network.heal_link_with_back_off(
                    &cluster.leader().machine,
                    &followers[0].machine,
                    Duration::ZERO,
                );
            };
            let (found, ()) = futures::join!(join_all((0..20).map(|_| reader.stat("/new"))), healing);
            assert!(found.iter().all(Result::is_ok), "a read missed a change that was made before it began");
            assert_eq!(relayed() - before, 1);
        };
        let (early, ()) = futures::join!(reader.stat("/new"), later_reads);
        assert!(matches!(early, Err(Error::NotFound(_))), "{early:?}");
    });
}

#[test]
fn idle_workers_keep_no_call_of_their_client_waiting_after_an_election() {
    story(async |cluster| {
        let (client, path) = (cluster.client(), cluster.files().remove(0).path);
        let options = ConsumeOptions { shared: true, follow: true, ..ConsumeOptions::default() };
        let mut workers = Vec::new();
        for _ in 0..100 {
            workers.push(client.consumer("pool", &path, options.clone()).await.unwrap());
        }
        let working = join_all(workers.iter_mut().map(async |worker| drop(worker.next().await)));
        let calling = async {
            sleep(2 * SECOND).await;
            cluster.leader().stop(Stop::Crash);
            keep_calling(std::slice::from_ref(&client), 6 * SECOND).await
        };
        tokio::select! {
            _ = working => panic!("the file is empty"),
            longest = calling => assert!(longest < SECOND * 3 / 2, "{longest:?}"),
        }
    });
}

#[test]
fn a_crowd_of_consumers_shares_log_entries_and_questions_to_the_primary() {
    const CONSUMERS: u32 = 300;
    Story::on(Settings::plain(1 << 20)).after(3 * SECOND).run(async |cluster| {
        let client = cluster.client();
        let appender = client.appender("/log").await.unwrap();
        appender.append("record").await.unwrap().await.unwrap();
        let open = async |nth| {
            let options = ConsumeOptions { follow: true, ..ConsumeOptions::default() };
            client.consumer(&format!("c{nth}"), "/log", options).await.unwrap()
        };
        let mut consumers = join_all((0..CONSUMERS).map(open)).await;
        let longest = Cell::new(Duration::ZERO);
        let mut commit_within_a_second = async || {
            let batches =
                join_all(consumers.iter_mut().map(async |it| it.next().await.unwrap().unwrap())).await;
            let commits = batches.iter().zip(0..).map(async |(batch, nth)| {
                sleep(SECOND * nth / CONSUMERS).await;
                let began = runtime::now();
                batch.commit().await.unwrap();
                longest.set(longest.get().max(began.elapsed()));
            });
            join_all(commits).await;
        };
        commit_within_a_second().await;

        appender.append("record").await.unwrap().await.unwrap();
        let entries = || cluster.leaders_catalog().log_position().index.0;
        let questions = || cluster.world.coverage()["the leader asks a primary for its count of records"];
        let (entries_before, questions_before) = (entries(), questions());
        commit_within_a_second().await;
        assert!(entries() - entries_before <= 50, "{} entries", entries() - entries_before);
        assert_eq!(questions() - questions_before, 1);
        assert!(longest.get() < SECOND / 10, "{longest:?}");
    });
}

#[test]
fn before_the_upgrade_is_finalized_a_writer_opens_its_file_by_separate_calls_at_its_follower() {
    crate::hidden_losses::story::at_level_2(settings()).after(3 * SECOND).run(async |cluster| {
        let (client, path) = (cluster.client(), cluster.files().remove(0).path);
        keep_calling(std::slice::from_ref(&client), SECOND).await;
        let appender = client.appender(&path).await.unwrap();
        cluster.append(&appender, "record".into()).await.unwrap().await.unwrap();
        assert_eq!(connections(&cluster, [cluster.leader()]).len(), 0);
    });
}
