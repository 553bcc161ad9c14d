//! Snapshots of files and directories (T13).

use std::time::Duration;

use client::{Client, Error, ReadOptions};
use futures::future::join_all;
use protocol::Rights;
use protocol::level::Level;
use protocol::messages::admin::Status;
use protocol::messages::width::WidthLimits;
use runtime::sleep;
use tallyfs_sim::{Settings, Stop, Story};

use crate::hidden_losses::story::*;
use crate::witnesses::set_retention;

pub async fn read_snapshot(client: &Client, path: &str) -> Result<String, Error> {
    let client = client.at_snapshot("nightly");
    let letters = read_letters(&client, path, ReadOptions::default()).await?;
    assert_eq!(
        read_letters(&client, path, ReadOptions { number_order: true, ..ReadOptions::default() }).await?,
        letters
    );
    Ok(letters)
}

async fn read_letters(client: &Client, path: &str, options: ReadOptions) -> Result<String, Error> {
    let (mut reader, mut letters) = (client.reader(path, options).await?, String::new());
    while let Some(record) = reader.next().await? {
        letters.push(record.data[0].into());
    }
    Ok(letters)
}

#[test]
fn a_snapshot_reads_the_same_after_a_power_cut_retention_removal_and_repair() {
    Story::on(Settings { secured: true, ..Settings::plain(CHUNK_BYTES) }).damaging_disks().tell(
        async |cluster, client| {
            let operator = cluster.operator_client();
            let expect_letters = async || {
                // A new client has no file token yet.
                let reader = cluster.client_of(cluster.create_token(Rights::READ, "/queues").await);
                assert_eq!(read_snapshot(&reader, PATH).await.unwrap(), "abcdef");
            };
            let (_, replicas) = append(cluster, &client, "abcdef").await;
            assert_eq!(client.create_snapshot("/queues", "nightly").await.unwrap().records, 6);
            append(cluster, &client, "g").await;
            expect_letters().await;
            while_down(&replicas, || {});
            expect_letters().await;

            append(cluster, &client, "hijkl").await;
            set_retention(&client, PATH, Some(1)).await;
            sleep(120 * SECOND).await;
            assert_eq!(read(&client).await, (String::new(), None));
            client.remove("/queues", true).await.unwrap();
            client.empty_trash("/", &client.list_trash("/").await.unwrap()).await.unwrap();
            for replica in replicas.chunks(1) {
                replica[0].stop(Stop::PowerCut);
                sleep(10 * SECOND).await;
                forget(&operator, replica).await;
                sleep(30 * SECOND).await;
            }
            expect_letters().await;
            for (rights, scope) in [(Rights::APPEND, "/queues"), (Rights::ADMIN, "/other")] {
                let outsider = cluster.client_of(cluster.create_token(rights, scope).await);
                assert!(matches!(read_snapshot(&outsider, PATH).await, Err(Error::Forbidden(_))));
            }

            let [snapshot] = client.list_snapshots("/").await.unwrap().try_into().unwrap();
            assert!(
                snapshot.held_bytes >= 6000 && snapshot.held_bytes == snapshot.stored_bytes,
                "{snapshot:?}"
            );
            client.remove_snapshot("/queues", "nightly").await.unwrap();
            sleep(30 * SECOND).await;
            assert_eq!(operator.call(&Status).await.unwrap().chunks, 0);
        },
    );
}

#[test]
fn no_snapshot_is_taken_while_acknowledged_records_are_in_a_skipped_lease() {
    usual().tell(async |cluster, client| {
        let (_, replicas) = append_unreported(cluster, &client).await;
        replicas.iter().for_each(|replica| replica.stop(Stop::PowerCut));
        heal_and_lose_heartbeats(cluster);
        let error = client.create_snapshot(PATH, "nightly").await.unwrap_err();
        assert!(
            matches!(&error, Error::Unavailable(why) if why.contains("a lease of /queues/0")),
            "{error:?}"
        );
        replicas.iter().for_each(|replica| replica.restart());
        sleep(20 * SECOND).await;
        client.create_snapshot(PATH, "nightly").await.unwrap();
        assert_eq!(read_snapshot(&client, PATH).await.unwrap(), ALPHABET);
    });
}

#[test]
fn a_file_that_is_moved_in_while_a_snapshot_waits_has_its_acknowledged_records() {
    usual().tell_twins(async |cluster, client| {
        let (_, replicas) = append_unreported(cluster, &client).await;
        replicas.iter().for_each(|replica| replica.stop(Stop::PowerCut));
        heal_and_lose_heartbeats(cluster);
        let appender = client.appender("/both/busy").await.unwrap();
        appender.append("a").await.unwrap().await.unwrap();
        // The next record just misses a heartbeat, so the snapshot is still waiting for it at the move.
        let busy = cluster.lease(client.stat("/both/busy").await.unwrap().id).unwrap().id;
        while cluster.leaders_catalog().lease(busy).unwrap().open_chunk.records == 0 {
            sleep(SECOND / 100).await;
        }
        appender.append("b").await.unwrap().await.unwrap();
        let moving = async {
            sleep(SECOND / 50).await;
            client.rename(PATH, "/both/moved", false).await.unwrap();
            sleep(2 * SECOND).await;
            replicas.iter().for_each(|replica| replica.restart());
        };
        let (mut taken, ()) = futures::join!(client.create_snapshot("/both", "nightly"), moving);
        if !cluster.trusts_restarts() {
            // The lease must run out, which takes longer than a snapshot waits.
            assert!(taken.unwrap_err().to_string().contains("no snapshot was taken"));
            taken = client.create_snapshot("/both", "nightly").await;
        }
        taken.unwrap();
        assert_eq!(read_snapshot(&client, "/both/moved").await.unwrap(), ALPHABET);
        client.rename("/both/moved", PATH, false).await.unwrap();
    });
}

#[test]
fn a_snapshot_of_many_open_files_takes_about_a_heartbeat_and_ends_no_lease() {
    usual().tell(async |cluster, client| {
        client.make_directory("/many/0").await.unwrap();
        client.set_width_limits("/many/0", Some(WidthLimits { min: 2, max: 2 })).await.unwrap();
        let paths = Vec::from_iter((0..60).map(|nth| format!("/many/{}/{nth}", nth % 4)));
        let appenders = join_all(paths.iter().map(async |path| client.appender(path).await.unwrap())).await;
        let append_to_all = async |letter: &'static str| {
            join_all(appenders.iter().map(async |it| it.append(letter).await.unwrap().await.unwrap())).await;
        };
        let leases = || Vec::from_iter(cluster.leaders_catalog().leases().map(|it| (it.lease.id, it.stage)));
        append_to_all("a").await;
        let (began, before) = (runtime::now(), leases());
        client.create_snapshot("/many", "nightly").await.unwrap();
        assert!(began.elapsed() < Duration::from_millis(1600), "it took {:?}", began.elapsed());
        append_to_all("b").await;
        assert_eq!(leases(), before);
        for path in paths {
            assert_eq!(read_snapshot(&client, &path).await.unwrap(), "a");
        }
    });
}

/// A snapshot that had to be removed again would stay if the leader stopped first.
#[test]
fn a_move_just_before_a_snapshots_entry_makes_no_snapshot_that_has_to_be_removed() {
    usual().tell(async |_, client| {
        for nth in 0..12 {
            let (directory, moved) = (format!("/to{nth}"), format!("/to{nth}/moved"));
            client.make_directory(&directory).await.unwrap();
            client.appender("/outside").await.unwrap().append("a").await.unwrap().await.unwrap();
            let taking = async {
                sleep(nth * SECOND / 1000).await;
                client.create_snapshot(&directory, "nightly").await.unwrap()
            };
            futures::join!(client.rename("/outside", &moved, false), taking).0.unwrap();
            assert!(read_snapshot(&client, &moved).await.ok().is_none_or(|letters| letters == "a"));
        }
    });
}

#[test]
fn a_snapshot_takes_no_name_that_one_above_or_beneath_it_has() {
    for level in [Level(3), Level::NEWEST] {
        let mut settings = Settings::plain(1 << 20);
        settings.cluster.level = level.into();
        Story::on(settings).tell(async |_, client| {
            for path in ["/q/team/a", "/q/other"] {
                client.appender(path).await.unwrap();
            }
            client.create_snapshot("/q/team", "nightly").await.unwrap();
            for path in ["/", "/q", "/q/team/a"] {
                let refused = client.create_snapshot(path, "nightly").await.unwrap_err();
                assert!(refused.to_string().contains("/q/team already has"), "{refused}");
            }
            client.create_snapshot("/q/other", "nightly").await.unwrap();
        });
    }
}
