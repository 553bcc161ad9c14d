//! A lease that was unsealed in a backup gets its records back, wherever the lost history has moved them (S19).

use std::rc::Rc;
use std::time::Duration;

use client::{Client, Error, ReadOptions, Start};
use protocol::level::Added;
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::{Forget, ListServers, Mode, SetMode};
use protocol::messages::recovery::{BeginBackup, ForgetUnknown, ReadBackup};
use protocol::{Lease, Nonce};
use runtime::sleep;
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

use crate::rolled_back_coordinators::{accept_loss, roll_back};

const PATH: &str = "/queues/0";
const SECOND: Duration = Duration::from_secs(1);
/// Three chunks and a half.
const LETTERS: &str = "abcdefghijklmn";

/// The lease's three servers are out of touch during the backup, which therefore knows of none of its records. They are
/// then drained, and the coordinators go back to the backup. `story` is given the three, and the other servers.
fn restore_after_a_drain(story: impl AsyncFn(&Cluster, &Client, &[Rc<Node>], &[Rc<Node>]) + Copy + 'static) {
    restore_after_a_drain_to(Others::Known, story);
}

#[derive(Clone, Copy, PartialEq)]
enum Others {
    Known,
    /// They join the cluster after the backup.
    New,
}

fn restore_after_a_drain_to(
    others_are: Others,
    story: impl AsyncFn(&Cluster, &Client, &[Rc<Node>], &[Rc<Node>]) + Copy + 'static,
) {
    for seed in 0..3 {
        on_servers(9).seed(seed).run(async move |cluster| {
            let client = cluster.client();
            let joining = if others_are == Others::New { &cluster.servers[3..] } else { &[] };
            forget_and_wipe(&client, joining).await;
            let appender = client.appender(PATH).await.unwrap();
            for letter in LETTERS.bytes() {
                appender.append(vec![letter; 950]).await.unwrap().await.unwrap();
            }
            let lease = lease_of(&cluster);
            let drained = cluster.replicas(&lease);
            let mut others = cluster.servers.clone();
            others.retain(|server| !drained.iter().any(|it| Rc::ptr_eq(it, server)));
            let machines = |nodes: &[Rc<Node>]| Vec::from_iter(nodes.iter().map(|it| it.machine.clone()));
            cluster.world.network().partition(&machines(&drained), &machines(&cluster.coordinators));
            client.call(&BeginBackup { nonce: Nonce(1), replaces: None }).await.unwrap();
            let backup = coordinators_images(&cluster);
            cluster.world.network().heal();
            for server in joining {
                server.restart();
                sleep(SECOND).await;
            }
            drain(&client, &drained).await;
            sleep(120 * SECOND).await;
            assert!(drained.iter().all(|it| it.stored_replica(lease.id.handle(lease.first)).is_none()));

            cluster.restore_coordinators(&backup);
            sleep(10 * SECOND).await;
            story(&cluster, &client, &drained, &others).await;
            sleep(60 * SECOND).await;
            assert_eq!((read(&client).await, alarms(&client).await), (Ok(LETTERS.to_owned()), Vec::new()));
        });
    }
}

fn on_servers(count: usize) -> Story {
    Story::on(Settings { disks_by_server: vec![1; count], ..Settings::plain(4096) })
}

fn lease_of(cluster: &Cluster) -> Lease {
    cluster.lease(cluster.files()[0].id).unwrap()
}

fn coordinators_images(cluster: &Cluster) -> Vec<Vec<sim_runtime::Image>> {
    cluster.coordinators.iter().map(|node| node.images()).collect()
}

async fn drain(client: &Client, servers: &[Rc<Node>]) {
    for server in servers {
        client.change(&SetMode { addr: server.addr.clone(), mode: Mode::Draining }).await.unwrap();
    }
}

async fn forget(client: &Client, servers: &[Rc<Node>]) {
    for server in servers {
        client.change(&Forget { addr: server.addr.clone(), disk: None }).await.unwrap();
    }
}

async fn forget_and_wipe(client: &Client, servers: &[Rc<Node>]) {
    for server in servers {
        sleep(SECOND).await;
        server.stop(Stop::PowerCut);
        sleep(10 * SECOND).await;
        client.change(&Forget { addr: server.addr.clone(), disk: None }).await.unwrap();
        server.disks[0].1.wipe();
    }
}

async fn alarms(client: &Client) -> Vec<String> {
    client.call(&Status).await.unwrap().alarms
}

async fn read(client: &Client) -> Result<String, client::Error> {
    let (mut reader, mut letters) = (client.reader(PATH, ReadOptions::default()).await?, String::new());
    while let Some(record) = reader.next().await? {
        letters.push(record.data[0].into());
    }
    Ok(letters)
}

#[test]
fn records_that_the_backup_did_not_know_of_are_found_where_a_drain_has_moved_them() {
    restore_after_a_drain(async |_, client, _, _| accept_loss(client).await);
}

#[test]
fn they_are_found_though_the_drained_servers_are_gone_for_good() {
    restore_after_a_drain(async |_, client, drained, _| {
        drained.iter().for_each(|server| server.stop(Stop::PowerCut));
        accept_loss(client).await;
        forget(client, drained).await;
    });
}

#[test]
fn the_seal_waits_with_an_alarm_for_the_servers_that_may_have_them() {
    restore_after_a_drain(async |_, client, _, others| {
        others.iter().for_each(|server| server.stop(Stop::PowerCut));
        accept_loss(client).await;
        sleep(600 * SECOND).await;
        read(client).await.unwrap_err();
        let (alarms, command) =
            (alarms(client).await, format!("`tallyfs server forget {} --disk ", others[0].addr));
        assert!(alarms.iter().any(|alarm| alarm.contains(&command)), "{alarms:?}");
        others.iter().for_each(|server| server.restart());
    });
}

#[test]
fn a_drain_waits_for_chunks_that_only_audits_know_of_even_if_their_server_stops() {
    restore_after_a_drain(async |cluster, client, drained, others| {
        drained.iter().for_each(|server| server.stop(Stop::PowerCut));
        accept_loss(client).await;
        let lease = lease_of(cluster);
        let holder =
            others.iter().find(|it| it.stored_replica(lease.id.handle(lease.first)).is_some()).unwrap();
        client.change(&SetMode { addr: holder.addr.clone(), mode: Mode::Draining }).await.unwrap();
        let is_drained = async || {
            sleep(60 * SECOND).await;
            let servers = client.call(&ListServers).await.unwrap();
            let info = servers.iter().find(|it| it.addr == holder.addr).unwrap();
            info.leases + info.disks[0].replicas == 0 && info.drain_waits_for.is_empty()
        };
        assert!(!is_drained().await, "it has a chunk of the unsealed lease");
        holder.stop(Stop::PowerCut);
        assert!(!is_drained().await, "its silence shows nothing");
        holder.restart();
        forget(client, drained).await;
        assert!(is_drained().await);
    });
}

pub async fn back_up(client: &Client) -> Vec<bytes::Bytes> {
    let (nonce, mut blocks) = (Nonce(1), Vec::new());
    client.call(&BeginBackup { nonce, replaces: None }).await.unwrap();
    while let Some(block) = client.call(&ReadBackup { nonce, block: blocks.len() as u64 }).await.unwrap() {
        blocks.push(block);
    }
    blocks
}

/// Destroys the coordinators, and does what `tallyfs restore` and `tallyfs accept-loss` do.
pub async fn restore_and_accept_loss(cluster: &Cluster, client: &Client, backup: Vec<bytes::Bytes>) {
    for node in &cluster.coordinators {
        node.stop(Stop::PowerCut);
        node.disks[0].1.wipe();
    }
    let (first, members) = (cluster.coordinators[0].clone(), cluster.coordinator_addrs());
    let restoring = async move {
        let path = std::path::Path::new("/backup");
        let file = runtime::disk::open(path, runtime::disk::Mode::Create).await.unwrap();
        file.write_at(0, backup).await.unwrap();
        let mut backup = coordinator::Backup::read(path).await.unwrap();
        backup.machine.mark_restored();
        backup.restore(&first.disks[0].0, &first.addr, &members, rpc::Identity::outsider()).await.unwrap();
    };
    cluster.coordinators[0].machine.run(restoring).await;
    cluster.restore_coordinators(&coordinators_images(cluster));
    cluster.coordinators.iter().for_each(|node| node.restart());
    sleep(10 * SECOND).await;
    accept_loss(client).await;
}

async fn restore_without(
    retired: &[Rc<Node>],
    cluster: &Cluster,
    client: &Client,
    backup: Vec<bytes::Bytes>,
) {
    retired.iter().for_each(|server| server.stop(Stop::PowerCut));
    restore_and_accept_loss(cluster, client, backup).await;
    forget(client, retired).await;
}

#[test]
fn a_lease_stays_lost_with_its_servers_if_no_backup_asked_for_its_commit_mark() {
    Story::on(Settings::plain(4096)).judging_losses().tell(async |cluster, client| {
        client.appender(PATH).await.unwrap().append("first").await.unwrap().await.unwrap();
        let lost = cluster.replicas(&lease_of(cluster));
        lost.iter().for_each(|server| server.stop(Stop::PowerCut));
        let images = coordinators_images(cluster);
        assert!(cluster.leaders_catalog().leases().all(|grant| grant.commit.0 == 0));
        client.make_directory("/later").await.unwrap();
        cluster.restore_coordinators(&images);
        sleep(10 * SECOND).await;
        accept_loss(&client).await;
        forget(&client, &lost).await;
        sleep(60 * SECOND).await;
        read(&client).await.unwrap_err();
    });
}

#[test]
fn a_backup_of_history_that_was_given_up_is_not_replaced() {
    Story::on(Settings::plain(4096)).after(3 * SECOND).tell(async |cluster, client| {
        let kept = cluster.leaders_catalog().log_position();
        let backup = back_up(&client).await;
        client.make_directory("/later").await.unwrap();
        let given_up = cluster.leaders_catalog().log_position();
        restore_and_accept_loss(cluster, &client, backup).await;
        let id = client.call(&Status).await.unwrap().cluster;
        let replacing = |position| BeginBackup { nonce: Nonce(2), replaces: Some((id, position)) };
        client.call(&replacing(kept)).await.unwrap();
        let refusal = client.call(&replacing(given_up)).await.unwrap_err().to_string();
        assert!(refusal.contains("move it away"), "{refusal}");
    });
}

/// Restores a backup with a lease of which it knows no record, and whose three servers have since been destroyed. If
/// `is_cut_off`, they were out of touch during the backup. `check` gets what is read after one more append, and the alarms.
fn restore_an_empty_lease(is_cut_off: bool, check: fn(Result<String, Error>, Vec<String>)) {
    on_servers(9).run(async move |cluster| {
        let client = cluster.client();
        let append =
            async |record| client.appender(PATH).await.unwrap().append(record).await.unwrap().await.unwrap();
        append("first").await;
        // The hand-over makes a successor, which nobody writes to.
        drain(&client, &cluster.replicas(&lease_of(&cluster))[..1]).await;
        sleep(5 * SECOND).await;
        let retired = cluster.replicas(&lease_of(&cluster));
        if is_cut_off {
            let coordinators = Vec::from_iter(cluster.coordinators.iter().map(|it| it.machine.clone()));
            cluster
                .world
                .network()
                .partition(&retired.each_ref().map(|it| it.machine.clone()), &coordinators);
        }
        let backup = back_up(&client).await;
        cluster.world.network().heal();
        drain(&client, &retired).await;
        sleep(120 * SECOND).await;
        restore_without(&retired, &cluster, &client, backup).await;
        append("later").await;
        sleep(60 * SECOND).await;
        check(read(&client).await, alarms(&client).await);
    });
}

#[test]
fn an_open_lease_that_took_no_record_is_sealed_though_its_servers_are_gone() {
    restore_an_empty_lease(false, |read, alarms| {
        assert_eq!((read, alarms), (Ok("fl".to_owned()), Vec::new()), "an empty lease is called lost")
    });
}

#[test]
fn a_backup_asks_the_leases_that_are_granted_while_it_waits() {
    on_servers(9).run(async move |cluster| {
        let client = cluster.client();
        client.appender(PATH).await.unwrap().append("first").await.unwrap().await.unwrap();
        // The backup waits for a failover, whose successor nobody writes to.
        let [primary, ..] = cluster.replicas(&lease_of(&cluster));
        primary.stop(Stop::PowerCut);
        let backup = back_up(&client).await;
        primary.restart();
        let retired = cluster.replicas(&lease_of(&cluster));
        drain(&client, &retired).await;
        sleep(60 * SECOND).await;
        restore_without(&retired, &cluster, &client, backup).await;
        sleep(60 * SECOND).await;
        assert_eq!((read(&client).await, alarms(&client).await), (Ok("f".to_owned()), Vec::new()));
    });
}

#[test]
fn a_lease_that_the_backup_could_not_ask_stays_lost_with_its_servers() {
    restore_an_empty_lease(true, |read, alarms| {
        assert!(read.is_err() && alarms.iter().any(|it| it.contains("is lost")), "{read:?} {alarms:?}");
    });
}

#[test]
fn a_new_leader_finds_them_again_before_any_has_a_holder() {
    restore_after_a_drain(async |cluster, client, _, _| {
        accept_loss(client).await;
        while client.call(&Status).await.unwrap().unsealed_leases > 0 {
            sleep(SECOND / 1000).await;
        }
        cluster.coordinators.iter().for_each(|node| node.stop(Stop::Crash));
        cluster.coordinators.iter().for_each(|node| node.restart());
    });
}

/// The restored catalog has never heard of the servers that have the chunks, but the other servers' disks have counted them.
#[test]
fn the_seal_waits_for_servers_that_joined_after_the_backup() {
    restore_after_a_drain_to(Others::New, async |_, client, _, others| {
        others.iter().for_each(|server| server.stop(Stop::PowerCut));
        accept_loss(client).await;
        sleep(60 * SECOND).await;
        let (letters, alarms) = (read(client).await, alarms(client).await);
        assert!(letters.is_err(), "a reader gets {letters:?}, with the alarms {alarms:?}");
        others.iter().for_each(|server| server.restart());
    });
}

#[test]
fn they_are_found_on_servers_that_joined_after_the_backup_if_those_are_up() {
    restore_after_a_drain_to(Others::New, async |_, client, _, _| accept_loss(client).await);
}

/// The backup knows that the lease has records, and the drained servers show that they no longer have them.
#[test]
fn no_trim_is_advised_while_unknown_servers_may_have_the_chunks() {
    on_servers(6).run(async move |cluster| {
        let (client, (old, new)) = (cluster.client(), cluster.servers.split_at(3));
        forget_and_wipe(&client, new).await;
        client.appender(PATH).await.unwrap().append("a").await.unwrap().await.unwrap();
        client.call(&BeginBackup { nonce: Nonce(1), replaces: None }).await.unwrap();
        let replacing = async {
            new.iter().for_each(|server| server.restart());
            sleep(3 * SECOND).await;
            drain(&client, old).await;
            sleep(120 * SECOND).await;
            new.iter().for_each(|server| server.stop(Stop::PowerCut));
        };
        roll_back(&cluster, false, replacing).await;
        accept_loss(&client).await;
        sleep(60 * SECOND).await;
        let alarms = alarms(&client).await.join("\n");
        assert!(alarms.contains("3 servers joined") && !alarms.contains("tallyfs trim"), "{alarms}");
        new.iter().for_each(|server| server.restart());
        sleep(60 * SECOND).await;
        assert_eq!(read(&client).await.unwrap(), "a");
    });
}

pub(super) async fn move_to_new_addresses(cluster: &Cluster, servers: &[Rc<Node>]) {
    for server in servers {
        server.stop(Stop::Crash);
        cluster.start_at_new_address(&format!("moved-{}", server.name()), server);
        sleep(20 * SECOND).await;
    }
}

#[test]
fn the_seal_does_not_take_servers_that_changed_address_for_unknown_ones() {
    on_servers(6).run(async move |cluster| {
        let client = cluster.client();
        client.appender(PATH).await.unwrap().append("a").await.unwrap().await.unwrap();
        let replicas = cluster.replicas(&lease_of(&cluster));
        let mut others = cluster.servers.clone();
        others.retain(|server| replicas.iter().all(|it| it.addr != server.addr));
        roll_back(&cluster, false, move_to_new_addresses(&cluster, &others)).await;
        accept_loss(&client).await;
        sleep(60 * SECOND).await;
        assert_eq!((read(&client).await, alarms(&client).await), (Ok("a".to_owned()), Vec::new()));
    });
}

/// Four of the six that joined after the backup are gone for good. The other two have every chunk between them.
#[test]
fn the_seal_goes_on_once_the_unknown_servers_are_forgotten() {
    restore_after_a_drain_to(Others::New, async |cluster, client, _, others| {
        others.iter().for_each(|server| server.stop(Stop::PowerCut));
        accept_loss(client).await;
        let lease = lease_of(cluster);
        let has_all = |pair: &[&Rc<Node>; 2]| {
            (0..4).all(|nth| {
                pair.iter().any(|it| it.stored_replica(lease.id.handle(lease.first + nth)).is_some())
            })
        };
        let mut pairs = others.iter().flat_map(|one| others.iter().map(move |other| [one, other]));
        let survivors = pairs.find(|pair| pair[0].addr != pair[1].addr && has_all(pair)).unwrap();
        // The others return blank, which must not count as their return.
        for server in others {
            if survivors.iter().all(|it| it.addr != server.addr) {
                server.disks[0].1.wipe();
            }
            server.restart();
        }
        sleep(60 * SECOND).await;
        read(client).await.unwrap_err();
        let alarms = alarms(client).await;
        let is_advice =
            |it: &String| it.starts_with("4 servers") && it.contains("`tallyfs server forget --unknown`");
        assert!(alarms.iter().any(is_advice), "{alarms:?}");
        client.change(&ForgetUnknown(Added)).await.unwrap();
    });
}

#[test]
fn readers_from_before_an_accepted_loss_are_told_of_it_once() {
    Story::on(Settings::plain(4096)).run(async move |cluster| {
        let client = cluster.client();
        let append =
            async |record| client.appender(PATH).await?.append(record).await?.await.map_err(Error::from);
        // The loss budget of `saved_on_three` doesn't know of accepted losses.
        cluster.release(&cluster.files()[0], protocol::Offset(u64::MAX));
        let following = ReadOptions { follow: true, ..ReadOptions::default() };
        let mut follower = client.reader(PATH, following).await.unwrap();
        append("kept").await.unwrap();
        assert_eq!(follower.next().await.unwrap().unwrap().data, "kept");
        let splits = client.splits(PATH, 1).await.unwrap();
        sleep(1800 * SECOND).await;
        client.call(&BeginBackup { nonce: Nonce(1), replaces: None }).await.unwrap();
        let backup = coordinators_images(&cluster);
        let lost = append("lost").await.unwrap();
        sleep(10 * SECOND).await;
        cluster.restore_coordinators(&backup);
        sleep(10 * SECOND).await;
        accept_loss(&client).await;
        append("new").await.unwrap();

        let resume = async |cursor, allow_gaps| {
            let options = ReadOptions { from: Start::Cursor(cursor), allow_gaps, ..ReadOptions::default() };
            client.reader(PATH, options).await.unwrap()
        };
        let (mut resumed, mut split) =
            (resume(follower.cursor(), false).await, client.read_split(&splits[0]).await.unwrap());
        for reader in [&mut follower, &mut resumed, &mut split] {
            let error = reader.next().await;
            assert!(
                matches!(error, Err(Error::Lost { from, to }) if (from..to).contains(&lost)),
                "{error:?}"
            );
        }
        let mut allowing = resume(follower.cursor(), true).await;
        assert_eq!(allowing.next().await.unwrap().unwrap().data, "new");
        assert_eq!(resume(allowing.cursor(), false).await.next().await, Ok(None));
        assert_eq!(read(&client).await.unwrap(), "kn");
    });
}

#[test]
fn chunks_that_were_trimmed_from_the_middle_of_a_lease_are_not_called_corrupt() {
    for keeps_the_start in [false, true] {
        Story::on(Settings::plain(4096)).as_operator().judging_losses().tell(async move |cluster, client| {
            let appender = client.appender(PATH).await.unwrap();
            let append = async |letters: &str| {
                for letter in letters.bytes() {
                    appender.append(vec![letter; 950]).await.unwrap().await.unwrap();
                }
            };
            append(&LETTERS[..2]).await;
            let backup = back_up(&client).await;
            client.create_snapshot(PATH, "nightly").await.unwrap();
            append(&LETTERS[2..]).await;
            sleep(5 * SECOND).await;
            client.trim(PATH, &client::Stop::Offset(protocol::Offset(3 * 4096))).await.unwrap();
            sleep(60 * SECOND).await;
            restore_and_accept_loss(cluster, &client, backup).await;
            sleep(60 * SECOND).await;

            let said = alarms(&client).await.join("\n");
            assert!(
                !said.contains("corrupt") && said.contains("`tallyfs trim /queues/0 --before 12288 --seek`"),
                "{said}"
            );
            if keeps_the_start {
                crate::hidden_losses::story::give_up_as_the_alarms_say(&client, 2).await;
            } else {
                client.trim(PATH, &client::Stop::Offset(protocol::Offset(3 * 4096))).await.unwrap();
            }
            sleep(60 * SECOND).await;
            let (left, error) = crate::hidden_losses::story::read_past_losses(&client).await;
            assert_eq!((&left[..], error), (if keeps_the_start { "abcdmn" } else { "mn" }, None));
            assert_eq!(alarms(&client).await, Vec::<String>::new());
        });
    }
}

#[test]
fn the_alarms_for_a_purged_files_missing_chunks_name_the_snapshot_that_keeps_them() {
    Story::on(Settings::plain(4096)).as_operator().judging_losses().tell(async move |cluster, client| {
        let appender = client.appender(PATH).await.unwrap();
        let append = async |letters: &str| {
            for letter in letters.bytes() {
                appender.append(vec![letter; 950]).await.unwrap().await.unwrap();
            }
        };
        append(&LETTERS[..2]).await;
        client.create_snapshot(PATH, "nightly").await.unwrap();
        let backup = back_up(&client).await;
        client.remove_snapshot(PATH, "nightly").await.unwrap();
        append(&LETTERS[2..]).await;
        sleep(5 * SECOND).await;
        client.trim(PATH, &client::Stop::Offset(protocol::Offset(3 * 4096))).await.unwrap();
        sleep(60 * SECOND).await;
        restore_and_accept_loss(cluster, &client, backup).await;
        sleep(60 * SECOND).await;

        client.remove(PATH, false).await.unwrap();
        client.empty_trash("/", &client.list_trash("/").await.unwrap()).await.unwrap();
        sleep(60 * SECOND).await;
        let mut said = alarms(&client).await;
        said.retain(|alarm| alarm.contains("the removed file"));
        let is_named = |alarm: &String| alarm.contains("`tallyfs snapshot rm /queues/0 nightly`");
        assert!(said.len() == 2 && said.iter().all(is_named), "{said:?}");

        client.remove_snapshot(PATH, "nightly").await.unwrap();
        sleep(60 * SECOND).await;
        assert_eq!(alarms(&client).await, Vec::<String>::new());
    });
}

#[test]
fn no_trim_is_advised_for_the_missing_chunks_of_a_file_that_was_replaced() {
    Story::on(Settings::plain(4096)).as_operator().judging_losses().tell(async move |cluster, client| {
        crate::space::append(cluster, &client, PATH, 2).await;
        let backup = back_up(&client).await;
        crate::space::append(cluster, &client, PATH, 12).await;
        sleep(5 * SECOND).await;
        client.trim(PATH, &client::Stop::Offset(protocol::Offset(3 * 4096))).await.unwrap();
        sleep(60 * SECOND).await;
        restore_and_accept_loss(cluster, &client, backup).await;
        sleep(60 * SECOND).await;

        client.rename(PATH, "/queues/0 $old", false).await.unwrap();
        let said = alarms(&client).await.join("\n");
        assert!(said.contains("`tallyfs trim '/queues/0 $old' --before 12288 --seek`"), "{said}");
        client.appender("/new").await.unwrap();
        client.rename("/new", "/queues/0 $old", true).await.unwrap();
        let said = alarms(&client).await.join("\n");
        assert!(said.contains("the removed file") && !said.contains("tallyfs trim"), "{said}");

        client.empty_trash("/", &client.list_trash("/").await.unwrap()).await.unwrap();
        sleep(60 * SECOND).await;
        assert_eq!(alarms(&client).await, Vec::<String>::new());
    });
}
