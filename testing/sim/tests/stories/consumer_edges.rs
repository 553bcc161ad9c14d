//! Making a consumer by a seek, and releasing the batch of a consumer that isn't shared.

use std::time::Duration;

use client::{Error, Start, Stop};
use protocol::RecordNumber;
use protocol::level::Level;
use tallyfs_sim::Story;

use crate::consumers::{append, count_to_the_end, next, open, plain};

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
