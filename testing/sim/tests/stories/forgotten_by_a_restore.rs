//! What a lost history did must not be done again under the same offsets, or be passed in silence (S19).

use client::{Client, Error, ReadOptions, Start};
use protocol::messages::housekeeping::{GetRepairInfo, GiveUp};
use protocol::{Offset, RecordNumber};
use runtime::sleep;
use tallyfs_sim::{QueueFile, Stop};

use crate::rolled_back_coordinators::{PATH, SECOND, accept_loss, roll_back, usual};

async fn append(client: &Client, path: &str, letters: &str, bytes: usize) -> Offset {
    let (appender, mut last) = (client.appender(path).await.unwrap(), Offset(0));
    for letter in letters.bytes() {
        last = appender.append(vec![letter; bytes]).await.unwrap().await.unwrap();
    }
    last
}

async fn read(client: &Client, path: &str, options: ReadOptions) -> Result<Vec<(Offset, char)>, Error> {
    let (mut reader, mut found) = (client.reader(path, options).await?, Vec::new());
    while let Some(record) = reader.next().await? {
        found.push((record.offset, record.data[0].into()));
    }
    Ok(found)
}

#[test]
#[should_panic(expected = "a reader skipped records")] // Known bug W1285
fn a_reader_of_a_file_that_was_younger_than_the_backup_skips_nothing_of_its_successor() {
    usual().tell(async |cluster, client| {
        let making = async {
            append(&client, "/young", "ab", 100).await;
            let id = client.stat("/young").await.unwrap().id;
            cluster.release(&QueueFile { id, ..cluster.files()[0].clone() }, Offset(u64::MAX));
        };
        roll_back(cluster, false, making).await;
        accept_loss(&client).await;
        append(&client, "/young", "xyz", 100).await;
        let options =
            ReadOptions { from: Start::Number(RecordNumber(2)), number_order: true, ..Default::default() };
        let found = read(&client, "/young", options).await;
        assert!(!found.is_ok_and(|found| found.len() < 3), "a reader skipped records");
    });
}

#[test]
#[should_panic(expected = "a reader passed the loss")] // Known bug W1286
fn a_record_that_a_lost_history_gave_up_on_stops_readers() {
    usual().damaging_disks().tell(async |cluster, client| {
        append(&client, PATH, "abcde", 10_000).await;
        sleep(3 * SECOND).await;
        let lease = cluster.lease(cluster.files()[0].id).unwrap();
        let giving_up = async {
            for server in cluster.replicas(&lease) {
                server.stop(Stop::PowerCut);
                server.stored_replica(lease.id.handle(lease.first)).unwrap().rot(25_000);
                server.restart();
            }
            sleep(20 * SECOND).await;
            while let Some(frame) = client.call(&GetRepairInfo).await.unwrap().unreadable_frames.first() {
                client.change(&GiveUp { even_if_acknowledged: true, ..frame.give_up() }).await.unwrap();
                sleep(20 * SECOND).await;
            }
            assert!(matches!(read(&client, PATH, Default::default()).await, Err(Error::Lost { .. })));
        };
        roll_back(cluster, false, giving_up).await;
        accept_loss(&client).await;
        sleep(60 * SECOND).await;
        assert!(read(&client, PATH, Default::default()).await.is_err(), "a reader passed the loss");
    });
}

#[test]
#[should_panic(expected = "an acknowledged offset has another record")] // Known bug W1287
fn a_dead_primarys_unacknowledged_tail_takes_no_offset_that_a_lost_history_acknowledged() {
    usual().judging_losses().tell(async |cluster, client| {
        append(&client, PATH, "abcde", 200_000).await;
        sleep(3 * SECOND).await;
        let [primary, secondaries @ ..] = cluster.replicas(&cluster.lease(cluster.files()[0].id).unwrap());
        let mut acknowledged = Offset(0);
        let failing_over = async {
            let appender = client.appender(PATH).await.unwrap();
            secondaries.iter().for_each(|it| cluster.world.network().cut(&primary.machine, &it.machine));
            let ack = appender.append(vec![b'u'; 200_000]).await.unwrap();
            sleep(SECOND / 20).await;
            primary.stop(Stop::PowerCut);
            cluster.world.network().heal();
            append(&client, PATH, "x", 100).await;
            ack.await.unwrap();
            acknowledged = append(&client, PATH, "y", 100).await;
        };
        roll_back(cluster, false, failing_over).await;
        primary.restart();
        sleep(5 * SECOND).await;
        accept_loss(&client).await;
        sleep(60 * SECOND).await;
        let found =
            read(&client, PATH, ReadOptions { allow_gaps: true, ..Default::default() }).await.unwrap();
        let chunk = |offset| cluster.chunk_size().index_of(offset);
        let is_taken = found.iter().any(|(offset, _)| chunk(*offset) == chunk(acknowledged));
        assert!(!is_taken, "an acknowledged offset has another record");
    });
}
