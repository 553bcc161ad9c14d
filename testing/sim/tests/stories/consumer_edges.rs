//! Making a consumer by a seek, checking its place and its lag, and releasing the batch of a consumer that isn't shared.

use std::time::Duration;

use client::{Error, Start, Stop};
use protocol::RecordNumber;
use protocol::level::{Added, Level};
use protocol::messages::consumers::{CommitRange, GetConsumer};
use tallyfs_sim::Story;

use crate::consumers::{append, count_to_the_end, next, open, plain};
use crate::hidden_losses::story;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_refused_seek_makes_no_consumer() {
    for level in [Level::OLDEST_RUNNING, Level::NEWEST] {
        let mut settings = plain();
        settings.cluster.level = level.into();
        Story::on(settings).seed(1).after(3 * SECOND).run(async |cluster| {
            let (client, file) = (cluster.operator_client(), cluster.files().remove(0));
            let path = file.path.as_str();
            append(&client, path, 40).await;
            runtime::sleep(3 * SECOND).await;
            let until = cluster.chunk_size().start_of(protocol::ChunkIndex(1));
            cluster.release(&file, until);
            client.change(&client.prepare_trim(path, &Stop::Seek(until)).await.unwrap()).await.unwrap();
            let left = client.numbers(path).await.unwrap();

            let refused = client.seek_consumer("c", path, Start::Number(RecordNumber(3)), true).await;
            assert!(matches!(refused, Err(Error::Invalid(_))), "{refused:?}");
            assert!(client.list_consumers(path).await.unwrap().is_empty(), "a consumer was left");

            let middle = RecordNumber(30);
            for (to, place) in
                [(Start::Beginning, left.start), (Start::Number(middle), middle), (Start::End, left.end)]
            {
                assert_eq!(client.seek_consumer("c", path, to, true).await, Ok(place));
                assert_eq!(count_to_the_end(open(&client, path, false).await).await, Ok(40 - place.0));
                client.remove_consumer("c", path).await.unwrap();
            }
        });
    }
}

#[test]
fn a_lone_consumers_released_batch_comes_again_unless_it_is_committed() {
    Story::on(plain()).seed(1).after(3 * SECOND).run(async |cluster| {
        let client = cluster.operator_client();
        append(&client, "/jobs", 12).await;
        let mut consumer = open(&client, "/jobs", false).await;
        let released = next(&mut consumer).await;
        next(&mut consumer).await;
        released.release().await;
        let again = next(&mut consumer).await;
        assert_eq!(again.numbers(), released.numbers());
        assert_eq!(again.records, released.records);

        client.commit(again.receipt()).await.unwrap();
        let second = next(&mut consumer).await;
        assert_eq!(second.numbers().start, RecordNumber(4));
        again.release().await;
        let last = next(&mut consumer).await;
        assert_eq!(last.numbers().start, RecordNumber(8));

        assert!(consumer.next().await.unwrap().is_none());
        last.release().await;
        assert_eq!(count_to_the_end(consumer).await, Ok(4));
    });
}

#[test]
fn a_batch_that_is_committed_after_a_release_does_not_come_again() {
    for is_by_receipt in [false, true] {
        Story::on(plain()).seed(1).after(3 * SECOND).run(async move |cluster| {
            let client = cluster.operator_client();
            append(&client, "/jobs", 16).await;
            let mut consumer = open(&client, "/jobs", false).await;
            let released = next(&mut consumer).await;
            next(&mut consumer).await;
            let third = next(&mut consumer).await;
            released.release().await;
            assert_eq!(next(&mut consumer).await.numbers(), released.numbers());
            match is_by_receipt {
                true => client.commit(third.receipt()).await.unwrap(),
                false => third.commit().await.unwrap(),
            }
            assert_eq!(next(&mut consumer).await.numbers(), RecordNumber(12)..RecordNumber(16));
        });
    }
}

/// Only the primary knew how many records its lease had, so the seal has to say.
#[test]
fn a_commit_beyond_the_end_is_refused_during_a_failover_too() {
    for level in [Level(3), Level::NEWEST] {
        let mut settings = plain();
        settings.cluster.level = level.into();
        Story::on(settings).tell(async |cluster, client| {
            let (_, [primary, ..]) = story::append(cluster, &client, "ab").await;
            client.seek_consumer("c", story::PATH, Start::Beginning, true).await.unwrap();
            let (file, name) = (cluster.files()[0].id, "c".parse().unwrap());
            let state = client.call(&GetConsumer { added: Added, file, name }).await.unwrap().unwrap();
            story::append(cluster, &client, "c").await;
            primary.stop(tallyfs_sim::Stop::Crash);
            let commit = async |end| {
                let request = CommitRange {
                    added: Added,
                    consumer: state.handle,
                    numbers: RecordNumber(0)..RecordNumber(end),
                    claim: None,
                    metadata: String::new(),
                    records: None.into(),
                };
                client.call(&request).await
            };
            let (beyond, reached) = tokio::join!(commit(5), commit(3));
            assert!(matches!(beyond, Err(Error::Invalid(_))), "{beyond:?}");
            assert_eq!(reached, Ok(()));
            story::append(cluster, &client, "defg").await;
            assert_eq!(count_to_the_end(open(&client, story::PATH, false).await).await, Ok(4));
        });
    }
}

/// The listing waits until the catalog has counted the first file's second record. It never hears of the other's.
#[test]
fn no_listing_of_a_directory_shows_a_lag_of_0_that_it_has_not_confirmed() {
    let settings = tallyfs_sim::Settings { disks_by_server: vec![1; 12], ..plain() };
    Story::on(settings).tell(async |cluster, client| {
        let mut primaries = Vec::new();
        for path in ["/d/a", "/d/b"] {
            append(&client, path, 1).await;
            let lease = cluster.lease(client.open(path, false).await.unwrap().file).unwrap();
            primaries.push(cluster.replicas(&lease)[0].clone());
        }
        assert_ne!(primaries[0].machine.name(), primaries[1].machine.name());
        assert_eq!(count_to_the_end(open(&client, "/d/a", false).await).await, Ok(1));
        let batch = next(&mut open(&client, "/d/b", false).await).await;
        runtime::sleep(2 * SECOND).await;
        story::stop_reports(cluster, &primaries[1]);
        for path in ["/d/b", "/d/a"] {
            client.appender(path).await.unwrap().append("late").await.unwrap().await.unwrap();
        }
        let meanwhile = async {
            runtime::sleep(SECOND / 100).await;
            batch.commit().await.unwrap();
        };
        let (listed, ()) = tokio::join!(client.list_consumers("/d"), meanwhile);
        assert_eq!(Vec::from_iter(listed.unwrap().iter().map(|it| it.lag_records)), [1, 1]);
    });
}
