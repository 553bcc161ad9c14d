//! Coordinators that all go back to old images either raise the alarm or carry on, while the chunkservers keep running (S19).

use std::path::PathBuf;
use std::time::Duration;

use client::{AppendOptions, Client, Error, ErrorKind, ReadOptions};
use protocol::Rights;
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::{Forget, GetRetention, Mode, PreviewDrop, Rebalance, SetMode};
use protocol::messages::members::{ListMembers, RemoveMember};
use protocol::messages::recovery::{AcceptLoss, GetLoss};
use protocol::messages::tokens::{GetFileToken, RevokeToken};
use runtime::sleep;
use tallyfs_sim::{Cluster, Settings, Stop, Story};

pub(super) const PATH: &str = "/queues/0";
pub(super) const SECOND: Duration = Duration::from_secs(1);

pub(super) fn usual() -> Story {
    let mut settings = Settings::plain(1 << 20);
    settings.coordinator.lease_age_max = 75 * SECOND;
    Story::on(settings)
}

pub(super) async fn roll_back(
    cluster: &Cluster,
    restarts_servers: bool,
    meanwhile: impl Future<Output = ()>,
) {
    let images = Vec::from_iter(cluster.coordinators.iter().map(|node| node.images()));
    meanwhile.await;
    sleep(3 * SECOND).await;
    if restarts_servers {
        cluster.servers.iter().for_each(|server| server.stop(Stop::Crash));
    }
    cluster.restore_coordinators(&images);
    if restarts_servers {
        cluster.servers.iter().for_each(|server| server.restart());
    }
    sleep(20 * SECOND).await;
}

pub(super) async fn has_lost_history(client: &Client) -> bool {
    client.call(&Status).await.unwrap().alarms.iter().any(|alarm| alarm.contains("lost history"))
}

pub(super) async fn accept_loss(client: &Client) {
    let alarm = client.call(&GetLoss).await.unwrap().expect("history has been lost").alarm;
    client.change(&AcceptLoss { alarm, without_silent: true }).await.unwrap();
}

pub(super) async fn count_records(client: &Client) -> Result<usize, Error> {
    let (mut reader, mut count) = (client.reader(PATH, ReadOptions::default()).await?, 0);
    while reader.next().await?.is_some() {
        count += 1;
    }
    Ok(count)
}

/// No server acts on the lost entries. Those of an idle cluster, one every 30 s, do as well as these.
fn append_after_losing_only_directories(restarts_servers: bool) {
    usual().tell(async move |cluster, client| {
        sleep(3 * SECOND).await;
        let making_directories = async {
            for number in 0..200 {
                client.make_directory(&format!("/lost/{number}")).await.unwrap();
            }
        };
        roll_back(cluster, restarts_servers, making_directories).await;
        if has_lost_history(&client).await {
            return;
        }
        let options = AppendOptions { give_up_after: 120 * SECOND, ..AppendOptions::default() };
        let appender = client.appender_with(PATH, options).await.unwrap();
        let outcome = appender.append("a").await.unwrap().await;
        outcome.expect("every node is up, and the leader has raised no alarm for lost history");
    });
}

#[test]
fn servers_take_leases_from_coordinators_that_lost_nothing_that_was_acted_on() {
    append_after_losing_only_directories(false);
}

#[test]
fn restarted_servers_take_leases_from_coordinators_that_lost_nothing_that_was_acted_on() {
    append_after_losing_only_directories(true);
}

/// The lost entries recorded two finished chunks, which the lease's three servers have therefore forgotten.
fn read_after_losing_only_progress(restarts_servers: bool) {
    usual().tell(async move |cluster, client| {
        let appender = client.appender(PATH).await.unwrap();
        appender.append("a").await.unwrap().await.unwrap();
        sleep(3 * SECOND).await;
        let finishing_chunks = async {
            for _ in 0..12 {
                appender.append(vec![b'b'; 200_000]).await.unwrap().await.unwrap();
            }
        };
        roll_back(cluster, restarts_servers, finishing_chunks).await;
        // This is past the lease's last rotation, and the end of its hand-over.
        sleep(900 * SECOND).await;
        if !has_lost_history(&client).await {
            assert_eq!(count_records(&client).await.map_err(|error| error.to_string()), Ok(13));
        }
    });
}

#[test]
fn a_lease_whose_recorded_progress_was_lost_is_sealed_or_raises_the_alarm() {
    read_after_losing_only_progress(false);
}

#[test]
fn a_lease_whose_recorded_progress_was_lost_is_sealed_from_restarted_servers() {
    read_after_losing_only_progress(true);
}

/// The operator gives up on `accept-loss`, and finds the newer directories. Its request arrives during a second rollback.
#[test]
fn a_late_acceptance_of_one_loss_does_not_accept_another() {
    usual().tell(async |cluster, client| {
        let images = || Vec::from_iter(cluster.coordinators.iter().map(|node| node.images()));
        let append = async |path| {
            let appender = client.appender(path).await.unwrap();
            appender.append("a").await.unwrap().await.unwrap();
        };
        let prepare = async || {
            let alarm = client.call(&GetLoss).await.unwrap().expect("history is lost").alarm;
            AcceptLoss { alarm, without_silent: false }
        };
        let mut newer = Vec::new();
        let first_loss = async {
            append(PATH).await;
            sleep(3 * SECOND).await;
            newer = images();
        };
        roll_back(cluster, false, first_loss).await;
        let late = prepare().await;
        cluster.restore_coordinators(&newer);
        sleep(20 * SECOND).await;

        roll_back(cluster, false, append("/second")).await;
        assert!(matches!(client.call(&late).await, Err(Error::Invalid(_))), "the second loss was accepted");
        assert!(has_lost_history(&client).await);
        client.change(&prepare().await).await.unwrap();
        assert!(!has_lost_history(&client).await);
    });
}

pub(super) async fn append_one(client: &Client) {
    client.appender(PATH).await.unwrap().append("a").await.unwrap().await.unwrap();
}

/// The operator stops the servers to protect them, and takes a while to find the newer directories.
#[test]
fn the_alarm_outlasts_the_servers_that_raised_it() {
    usual().tell(async |cluster, client| {
        drop(client.appender(PATH).await.unwrap());
        sleep(3 * SECOND).await;
        roll_back(cluster, false, append_one(&client)).await;
        assert!(has_lost_history(&client).await);
        cluster.servers.iter().for_each(|server| server.stop(Stop::Crash));
        sleep(600 * SECOND).await;
        assert!(has_lost_history(&client).await, "the alarm has lapsed");
        assert_ne!(count_records(&client).await, Ok(0));
    });
}

#[test]
fn the_alarm_of_one_witness_outlasts_it_and_the_leader_until_the_loss_is_accepted() {
    usual().tell(async |cluster, client| {
        let others = &cluster.servers[1..];
        sleep(3 * SECOND).await;
        let old = Vec::from_iter(others.iter().map(|server| server.images()));
        roll_back(cluster, false, append_one(&client)).await;
        cluster.servers[0].stop(Stop::PowerCut);
        for (server, images) in others.iter().zip(&old) {
            server.stop(Stop::PowerCut);
            server.restore(images);
            server.restart();
        }
        sleep(120 * SECOND).await;
        assert!(has_lost_history(&client).await, "the alarm has lapsed");

        let has_alarm_after_restart = async || {
            cluster.coordinators.iter().for_each(|node| node.stop(Stop::PowerCut));
            cluster.coordinators.iter().for_each(|node| node.restart());
            sleep(30 * SECOND).await;
            has_lost_history(&client).await
        };
        assert!(has_alarm_after_restart().await, "the alarm has ended with its leader");
        accept_loss(&client).await;
        assert!(!has_alarm_after_restart().await);
        client.make_directory("/new").await.unwrap();
    });
}

/// A whole site is started again, the coordinators first.
#[test]
fn readers_are_told_nothing_until_some_server_has_reported() {
    for are_images_old in [true, false] {
        usual().tell(async move |cluster, client| {
            let images = || Vec::from_iter(cluster.coordinators.iter().map(|node| node.images()));
            drop(client.appender(PATH).await.unwrap());
            sleep(3 * SECOND).await;
            let old = images();
            append_one(&client).await;
            sleep(60 * SECOND).await;
            cluster.servers.iter().for_each(|server| server.stop(Stop::PowerCut));
            cluster.restore_coordinators(&if are_images_old { old } else { images() });
            sleep(60 * SECOND).await;
            assert_ne!(count_records(&client).await, Ok(0));
            let preview = PreviewDrop::SetRetention { path: PATH.parse().unwrap(), retention: None };
            client.call(&preview).await.expect_err("a preview counts what may be an old catalog's records");

            cluster.servers.iter().for_each(|server| server.restart());
            sleep(20 * SECOND).await;
            assert_eq!(count_records(&client).await.ok(), (!are_images_old).then_some(1));
        });
    }
}

/// The coordinators go back to images from before `meanwhile`, and no chunkserver is up to say so.
pub(super) async fn roll_back_unseen(cluster: &Cluster, meanwhile: impl Future<Output = ()>) {
    sleep(3 * SECOND).await;
    let old = Vec::from_iter(cluster.coordinators.iter().map(|node| node.images()));
    meanwhile.await;
    sleep(60 * SECOND).await;
    cluster.servers.iter().for_each(|server| server.stop(Stop::PowerCut));
    cluster.restore_coordinators(&old);
    sleep(60 * SECOND).await;
}

#[track_caller]
pub(super) fn expect_it_waited<T>(outcome: Result<T, Error>) {
    let error = outcome.err().expect("a leader that has lost history answered");
    assert!(error.to_string().contains("start the chunkservers"), "{error}");
}

#[test]
fn no_change_is_taken_on_old_images_until_some_server_has_reported() {
    usual().tell(async |cluster, client| {
        roll_back_unseen(cluster, append_one(&client)).await;
        expect_it_waited(client.make_directory("/new").await);
        expect_it_waited(client.appender("/new").await);
        expect_it_waited(client.change(&Rebalance).await);
        let addr = cluster.servers[0].addr.clone();
        expect_it_waited(client.change(&SetMode { addr, mode: Mode::InService }).await);
        expect_it_waited(client.list_trash("/").await);
        expect_it_waited(client.call(&GetRetention { path: PATH.parse().unwrap() }).await);
    });
}

#[test]
fn no_token_is_taken_on_old_images_until_some_server_has_reported() {
    Story::on(Settings { secured: true, ..Settings::plain(1 << 20) }).tell(async |cluster, client| {
        let (operator, token) = (cluster.operator_client(), cluster.create_token(Rights::ADMIN, "/").await);
        let revoke = RevokeToken { id: token.id };
        roll_back_unseen(cluster, async {
            operator.change(&revoke).await.unwrap();
            append_one(&client).await;
        })
        .await;
        let (revoked, file) = (cluster.client_of(token), cluster.files()[0].id);
        let forget = Forget { addr: cluster.servers[0].addr.clone(), disk: None };
        expect_it_waited(revoked.call(&Status).await);
        expect_it_waited(revoked.call(&GetFileToken { token, file }).await);
        expect_it_waited(revoked.change(&forget).await);
        let remove = RemoveMember { addr: cluster.coordinators[0].addr.clone() };
        expect_it_waited(revoked.change(&remove).await);
        expect_it_waited(operator.change(&revoke).await);
        operator.call(&Status).await.unwrap();
        expect_it_waited(revoked.call(&ListMembers).await);
        operator.call(&ListMembers).await.unwrap();
        expect_it_waited(operator.change(&remove).await);
        assert_eq!(operator.call(&ListMembers).await.unwrap().len(), 3);
        assert!(matches!(operator.change(&forget).await, Err(Error::Unknown(_))));
        assert_eq!(operator.call(&Status).await.unwrap().servers, 5);
    });
}

#[test]
fn a_leader_with_the_alarm_for_lost_history_takes_no_revoked_token() {
    Story::on(Settings { secured: true, ..Settings::plain(1 << 20) }).tell(async |cluster, client| {
        let token = cluster.create_token(Rights::READ, "/").await;
        roll_back_unseen(cluster, async {
            cluster.operator_client().change(&RevokeToken { id: token.id }).await.unwrap();
            append_one(&client).await;
        })
        .await;
        cluster.servers.iter().for_each(|server| server.restart());
        sleep(20 * SECOND).await;
        let answer = cluster.client_of(token).call(&Status).await;
        assert!(answer.is_err(), "a leader that has lost history took a revoked token");
        assert!(answer.unwrap_err().to_string().contains("have lost history"), "a monitor isn't told why");
        cluster.client_of(token).call(&ListMembers).await.expect_err("a revoked token listed the members");
        let remove = RemoveMember { addr: cluster.coordinators[0].addr.clone() };
        cluster
            .operator_client()
            .change(&remove)
            .await
            .expect_err("a leader that has lost history changed its members");
    });
}

/// A whole site is started again, and its chunkservers take longer than its coordinators and clients.
#[test]
fn clients_wait_for_chunkservers_that_start_late() {
    usual().tell(async |cluster, client| {
        append_one(&client).await;
        let options = ReadOptions { follow: true, ..ReadOptions::default() };
        let mut follower = client.reader(PATH, options).await.unwrap();
        follower.next().await.unwrap();
        cluster.servers.iter().chain(&cluster.coordinators).for_each(|node| node.stop(Stop::PowerCut));
        cluster.coordinators.iter().for_each(|node| node.restart());
        sleep(10 * SECOND).await;
        let starting = async {
            sleep(10 * SECOND).await;
            cluster.servers.iter().for_each(|server| server.restart());
        };
        let ((), (), next) = futures::join!(starting, append_one(&client), follower.next());
        assert!(next.unwrap().is_some());
    });
}

#[test]
fn names_can_be_listed_once_every_lost_chunkserver_is_forgotten() {
    usual().tell(async |cluster, client| {
        sleep(3 * SECOND).await;
        append_one(&client).await;
        cluster.servers.iter().chain(&cluster.coordinators).for_each(|node| node.stop(Stop::PowerCut));
        cluster.coordinators.iter().for_each(|node| node.restart());
        sleep(60 * SECOND).await;
        let error = client.list("/queues").await.unwrap_err();
        assert!(error.to_string().contains("start the chunkservers"), "{error}");
        for server in &cluster.servers {
            let outcome = client.change(&Forget { addr: server.addr.clone(), disk: None }).await;
            let is_last = server.addr == cluster.servers[5].addr;
            assert_eq!(
                outcome.map_err(|it| it.kind()),
                if is_last { Ok(()) } else { Err(ErrorKind::Unknown) }
            );
        }
        assert_eq!(client.list("/queues").await.unwrap().len(), 1);
    });
}

/// The request reaches a new leader before any server has.
#[test]
fn an_acceptance_of_loss_that_meets_an_election_does_not_succeed_without_effect() {
    usual().tell(async |cluster, client| {
        sleep(3 * SECOND).await;
        roll_back(cluster, false, append_one(&client)).await;
        let alarm = client.call(&GetLoss).await.unwrap().expect("history is lost").alarm;
        let leader = client.call(&Status).await.unwrap().leader;
        let leader = cluster.coordinators.iter().find(|node| node.addr == leader).unwrap();
        cluster.servers.iter().for_each(|server| server.machine.pause());
        leader.stop(Stop::Crash);
        leader.restart();
        let resuming = async {
            sleep(3 * SECOND).await;
            cluster.servers.iter().for_each(|server| server.machine.resume());
        };
        let accept = AcceptLoss { alarm, without_silent: false };
        let (outcome, ()) = futures::future::join(client.change(&accept), resuming).await;
        sleep(10 * SECOND).await;
        assert_eq!(outcome.is_err(), has_lost_history(&client).await, "{outcome:?}");
    });
}

/// The follower's disk doesn't say that the change was committed, so it follows the stale leader (S17).
#[test]
fn a_copy_of_a_change_that_was_replaced_is_an_alarm_until_it_is_removed() {
    usual().tell(async |cluster, client| {
        // Members save their commit index once a second.
        sleep(3 * SECOND + SECOND / 2).await;
        let images = Vec::from_iter(cluster.coordinators.iter().map(|node| node.images()));
        let follower = cluster.coordinators.iter().find(|node| node.addr != cluster.leader().addr).unwrap();
        client.make_directory("/confirmed").await.unwrap();
        let newer = follower.images();
        cluster.restore_coordinators(&images);
        sleep(10 * SECOND).await;
        follower.stop(Stop::Crash);
        follower.restore(&newer);
        follower.restart();

        let alarms_after_restart = async || {
            follower.stop(Stop::Crash);
            follower.restart();
            sleep(10 * SECOND).await;
            let alarms = client.call(&Status).await.unwrap().alarms;
            Vec::from_iter(alarms.into_iter().filter(|alarm| !alarm.contains("have lost history")))
        };
        let alarms = alarms_after_restart().await;
        assert!(
            matches!(&alarms[..], [it] if it.contains(&*follower.addr) && it.contains("/replaced-")),
            "{alarms:?}"
        );
        assert_eq!(alarms_after_restart().await, alarms);
        assert!(has_lost_history(&client).await);

        let copy = PathBuf::from(alarms[0].split(' ').find(|word| word.contains("/replaced-")).unwrap());
        let emptying = async move {
            for file in runtime::disk::list(&copy).await.unwrap() {
                runtime::disk::remove(&copy.join(file.name)).await.unwrap();
            }
        };
        follower.machine.run(emptying).await;
        accept_loss(&client).await;
        sleep(5 * SECOND).await;
        assert!(client.call(&Status).await.unwrap().healthy);
    });
}
