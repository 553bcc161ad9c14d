//! What a user of the client sees of a whole cluster, one situation at a time.

mod abusive_clients;
mod consumers;
mod default_width;
mod directories;
mod foreign_cursors;
mod full_start;
mod housekeeping;
mod late_copies;
mod nodes;
mod objects;
mod outcomes;
mod removed_files;
mod small_records;
mod wide_readers;

use std::time::Duration;

use nodes::{FILE, SECOND, append, on_cluster, queue};
use runtime::Task;
use sim_runtime::Machine;
use tallyfs_client::*;

const FOREVER: Duration = Duration::MAX;

#[test]
fn bad_input_is_refused_up_front() {
    on_cluster(async |cluster| {
        let (client, appender) = (&cluster.client, cluster.appender(FOREVER).await);
        let limit = appender.max_record_bytes();
        assert_eq!(appender.append("").await.unwrap_err(), Error::EmptyRecord);
        let too_large = appender.append(vec![0; limit + 1]).await.unwrap_err();
        assert_eq!(too_large, Error::RecordTooLarge { bytes: limit + 1, limit });
        let offset = appender.append(vec![0; limit]).await.unwrap().await.unwrap();
        assert_eq!(client.read_at(FILE, offset).await.unwrap().data.len(), limit);

        assert!(matches!(client.appender("clicks").await, Err(Error::BadPath(_))));
        assert!(matches!(client.appender("/queues").await, Err(Error::IsADirectory(_))));
        assert!(matches!(client.reader("/none", Default::default()).await, Err(Error::NotFound(_))));
        assert_eq!(Client::connect(["c0:2".into()]).await.unwrap_err().kind(), ErrorKind::Unreachable);
    });
}

#[test]
fn every_way_of_starting_agrees_on_an_open_file_and_on_an_idle_one() {
    on_cluster(async |cluster| {
        let (client, appender) = (&cluster.client, cluster.appender(FOREVER).await);
        assert_eq!(cluster.read(Start::Last(3)).await, []);
        assert_eq!(client.splits(FILE, 1).await.unwrap(), []);
        append(&appender, 60).await;
        let offset = queue(&appender).await.await.unwrap();
        append(&appender, 39).await;
        for _ in ["open", "idle"] {
            let stored: u32 = client.locate(FILE).await.unwrap().iter().map(|chunk| chunk.length).sum();
            assert!((100 * 1048..101 * 1048).contains(&stored));
            assert_eq!(cluster.read(Start::Last(20)).await, Vec::from_iter(80..100));
            assert_eq!(cluster.read(Start::Offset(offset + 1)).await, Vec::from_iter(61..100));
            assert_eq!(client.read_at(FILE, offset).await.unwrap().sequence, Sequence(60));
            let mut sequences = Vec::new();
            for split in client.splits(FILE, 30_000).await.unwrap() {
                let mut reader = client.read_split(&split).await.unwrap();
                while let Some(record) = reader.next().await.unwrap() {
                    sequences.push(record.sequence.0);
                }
            }
            assert_eq!(sequences, Vec::from_iter(0..100));
            runtime::sleep(100 * SECOND).await;
        }
        let mut follower = cluster.reader(Start::End, true).await;
        append(&appender, 1).await;
        assert_eq!(follower.next().await.unwrap().unwrap().sequence, Sequence(100));
    });
}

#[test]
fn a_follower_gets_each_record_once_through_a_crash_and_a_pause() {
    on_cluster(async |cluster| {
        let appender = cluster.appender(FOREVER).await;
        let mut follower = cluster.reader(Start::End, true).await;
        let following = Task::spawn(async move {
            for sequence in 0..400 {
                assert_eq!(follower.next().await.unwrap().unwrap().sequence, Sequence(sequence));
            }
        });
        for fail in [Machine::crash, Machine::pause] {
            append(&appender, 100).await;
            let primary = cluster.replicas().await.remove(0);
            for record in 0..100 {
                queue(&appender).await;
                runtime::sleep(Duration::from_micros(200)).await;
                if record == 50 {
                    fail(&primary);
                }
            }
            appender.flush().await.unwrap();
        }
        following.await;
        assert_eq!(cluster.read(Start::Last(70)).await, Vec::from_iter(330..400));
    });
}

#[test]
fn a_live_lease_needs_no_coordinator_even_for_a_new_connection() {
    on_cluster(async |cluster| {
        let appender = cluster.appender(2 * SECOND).await;
        append(&appender, 1).await;
        let mut follower = cluster.reader(Start::Beginning, true).await;
        follower.next().await.unwrap();
        cluster.coordinators.iter().for_each(Machine::pause);
        queue(&appender).await;
        cluster.world.network().reset_connections(&cluster.here, 1);
        append(&appender, 98).await;
        for sequence in 1..100 {
            assert_eq!(follower.next().await.unwrap().unwrap().sequence, Sequence(sequence));
        }
    });
}

#[test]
fn a_leader_that_is_found_at_the_last_moment_is_still_asked() {
    on_cluster(async |cluster| {
        cluster.coordinators[0].pause();
        runtime::sleep(5 * SECOND).await;
        let members = ["c0:1", "c1:1", "c2:1"].map(Addr::from);
        let client = Client::new(members, Config { connect_timeout: SECOND / 10, ..Config::default() });
        assert_eq!(client.reach().await, Ok(()));
    });
}

#[test]
fn a_client_that_cannot_reach_a_healthy_primary_gets_another() {
    on_cluster(async |cluster| {
        let appender = cluster.appender(30 * SECOND).await;
        append(&appender, 5).await;
        cluster.world.network().cut(&cluster.here, &cluster.replicas().await[0]);
        append(&appender, 5).await;
        cluster.world.network().heal();
        cluster.world.network().cut(&cluster.replicas().await[0], &cluster.here);
        assert_eq!(cluster.read(Start::Beginning).await, Vec::from_iter(0..10));
    });
}

#[test]
fn giving_up_tells_a_record_that_left_from_one_that_did_not() {
    on_cluster(async |cluster| {
        let (appender, other) = (cluster.appender(3 * SECOND).await, cluster.appender(3 * SECOND).await);
        append(&appender, 1).await;
        let everyone = [cluster.servers.clone(), cluster.coordinators.clone()].concat();
        cluster.world.network().partition(std::slice::from_ref(&cluster.here), &everyone);
        assert!(matches!(queue(&appender).await.await, Err(AppendError::Unknown(_))));
        assert!(matches!(queue(&other).await.await, Err(AppendError::Refused(_))));
        assert!(matches!(appender.flush().await, Err(AppendError::Unknown(_))));

        cluster.world.network().heal();
        runtime::sleep(10 * SECOND).await;
        append(&cluster.appender(3 * SECOND).await, 1).await;
        assert!(matches!(appender.flush().await, Err(AppendError::Unknown(_))));
        let sequences = cluster.read(Start::Beginning).await;
        assert!(sequences == [0, 0] || sequences == [0, 1, 0], "{sequences:?}");
    });
}

#[test]
fn no_record_follows_one_that_has_failed() {
    on_cluster(async |cluster| {
        let appender = cluster.appender(20 * SECOND).await;
        append(&appender, 1).await;
        let everyone = [cluster.servers.clone(), cluster.coordinators.clone()].concat();
        cluster.world.network().partition(std::slice::from_ref(&cluster.here), &everyone);
        let first = queue(&appender).await;
        runtime::sleep(19 * SECOND).await;
        let second = queue(&appender).await;
        first.await.unwrap_err();
        cluster.world.network().heal();

        assert!(matches!(second.await, Err(AppendError::Refused(_))));
        assert!(appender.is_closed());
        assert!(matches!(appender.append("third").await, Err(Error::AppenderFailed(_))));
        runtime::sleep(20 * SECOND).await;
        let sequences = cluster.read(Start::Beginning).await;
        assert!(sequences == [0] || sequences == [0, 1], "{sequences:?}");
    });
}

#[test]
fn too_few_servers_is_given_as_the_reason_and_a_full_queue_pushes_back() {
    fill_the_queue_with_too_few_servers(0);
    fill_the_queue_with_too_few_servers(Config::default().pack_bytes);
}

fn fill_the_queue_with_too_few_servers(pack_bytes: usize) {
    on_cluster(async move |mut cluster| {
        cluster.client = Client::new(
            cluster.coordinators.iter().map(nodes::addr),
            Config { pack_bytes, ..Config::default() },
        );
        // Two servers are too few to witness a new file (S19).
        cluster.client.open(FILE, true).await.unwrap();
        cluster.servers[..4].iter().for_each(Machine::crash);
        runtime::sleep(10 * SECOND).await;
        let options = AppendOptions {
            give_up_after: 5 * SECOND,
            max_outstanding_bytes: 2000,
            ..AppendOptions::default()
        };
        let appender = cluster.client.appender_with(FILE, options).await.unwrap();
        let ack = queue(&appender).await;
        assert!(runtime::timeout(SECOND, queue(&appender)).await.is_err());
        assert!(matches!(appender.append(vec![0; 2000]).await, Err(Error::AppenderFailed(_))));
        let Err(AppendError::Refused(Error::Unavailable(reason))) = ack.await else { panic!("not refused") };
        assert!(reason.contains("server"), "{reason}");

        let appender = cluster.appender(5 * SECOND).await;
        let ack = queue(&appender).await;
        drop(appender);
        cluster.start_server(&cluster.servers[0]);
        ack.await.unwrap();
        assert_eq!(cluster.read(Start::Beginning).await, [0]);
    });
}

#[test]
fn appenders_and_readers_are_bound_to_the_file_and_not_its_name() {
    on_cluster(async |cluster| {
        let (client, appender) = (&cluster.client, cluster.appender(FOREVER).await);
        let mut follower = cluster.reader(Start::Beginning, true).await;
        client.rename(FILE, "/queues/old", false).await.unwrap();
        append(&appender, 1).await;
        assert_eq!(follower.next().await.unwrap().unwrap().sequence, Sequence(0));

        append(&cluster.appender(FOREVER).await, 1).await;
        let from = Start::Cursor(follower.cursor());
        assert!(matches!(
            client.reader(FILE, ReadOptions { from, ..Default::default() }).await,
            Err(Error::Invalid(_))
        ));
        assert_eq!(client.list("/queues").await.unwrap().len(), 2);

        client.remove("/queues/old", false).await.unwrap();
        assert_eq!(queue(&appender).await.await, Err(AppendError::Refused(Error::Removed)));
        assert_eq!(appender.append("late").await.unwrap_err(), Error::Removed);
        assert_eq!(follower.next().await, Err(Error::Removed));
    });
}

#[test]
fn a_lease_with_no_reachable_replica_is_never_taken_for_the_end_of_the_file() {
    on_cluster(async |cluster| {
        let appender = cluster.appender(FOREVER).await;
        append(&appender, 5).await;
        let replicas = cluster.replicas().await;
        replicas.iter().for_each(Machine::crash);
        append(&appender, 5).await;
        // The last records were resent, and the unsealed lease may have their first copies.
        let last = async |allow_repeats| {
            let options = ReadOptions { from: Start::Last(3), allow_repeats, ..ReadOptions::default() };
            let (mut reader, mut sequences) = (cluster.client.reader(FILE, options).await?, Vec::new());
            while let Some(record) = reader.next().await? {
                sequences.push(record.sequence.0);
            }
            Ok(sequences)
        };
        assert!(matches!(last(false).await, Err(Error::Unfinalized { .. })));
        assert_eq!(last(true).await, Ok(vec![7, 8, 9]));

        let mut reader = cluster.reader(Start::Beginning, false).await;
        assert!(matches!(reader.next().await, Err(Error::Unsealed { .. })));
        cluster.start_server(&replicas[1]);
        for sequence in 0..5 {
            assert_eq!(reader.next().await.unwrap().unwrap().sequence, Sequence(sequence));
        }
        assert!(matches!(reader.next().await, Err(Error::Unsealed { .. })));
        [0, 2].into_iter().for_each(|replica| cluster.start_server(&replicas[replica]));
        assert_eq!(reader.next().await.unwrap().unwrap().sequence, Sequence(5));
    });
}
