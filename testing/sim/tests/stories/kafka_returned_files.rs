//! Kafka's consumers of a file that leaves its name and returns (K5). Each letter is a record.

use kafka_protocol::messages::FetchRequest;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::records::RecordBatchDecoder;

use crate::hidden_losses::story::PATH;
use crate::kafka_calls::{STRIDE, topic, write_each};
use crate::kafka_produce::{at, batch, tell};

#[test]
#[should_panic(expected = "the file is read again")] // Known bug W815
fn a_consumer_keeps_its_place_in_a_file_that_returns_after_another_has_had_its_name() {
    tell(async |_, client, [mut gateway, _]| {
        gateway.produce_each("abc").await;
        assert_eq!(gateway.consume(0, 3).await.unwrap(), "abc");
        client.rename(PATH, "/away", false).await.unwrap();
        write_each(&client, PATH, "x").await;
        gateway.metadata().await;
        assert_eq!(gateway.consume(3, STRIDE + 1).await.unwrap(), "x");
        client.remove(PATH, false).await.unwrap();
        client.rename("/away", PATH, false).await.unwrap();
        write_each(&client, PATH, "d").await;
        gateway.metadata().await;
        assert_eq!(gateway.consume(STRIDE + 1, 2 * STRIDE + 4).await.unwrap(), "d", "the file is read again");
    });
}

#[test]
fn a_consumer_keeps_its_place_in_a_file_that_returns_to_its_name() {
    tell(async |_, client, [mut gateway, _]| {
        write_each(&client, PATH, "abc").await;
        gateway.metadata().await;
        client.rename(PATH, "/queues/away", false).await.unwrap();
        write_each(&client, PATH, "x").await;
        gateway.metadata().await;
        client.remove(PATH, false).await.unwrap();
        client.rename("/queues/away", PATH, false).await.unwrap();
        gateway.metadata().await;
        assert_eq!(gateway.consume(1, 2 * STRIDE + 3).await.unwrap(), "bc");
        assert_eq!(gateway.consume(STRIDE + 1, 2 * STRIDE + 3).await.unwrap(), "abc");
    });
}

#[test]
fn a_consumer_inside_a_batch_of_a_file_that_returns_to_its_name_gets_only_the_rest() {
    tell(async |_, client, [mut gateway, _]| {
        assert_eq!(gateway.produce(batch("abc")).await, at(0));
        for (from, to) in [(PATH, "/queues/away"), ("/queues/away", PATH)] {
            client.rename(from, to, false).await.unwrap();
            gateway.metadata().await;
        }
        let partitions = vec![FetchPartition::default().with_fetch_offset(2)];
        let topics = vec![FetchTopic::default().with_topic(topic("0")).with_partitions(partitions)];
        let mut response = gateway.0.call(&FetchRequest::default().with_topics(topics)).await.unwrap();
        let mut bytes = response.responses[0].partitions[0].records.take().unwrap();
        let records = RecordBatchDecoder::decode(&mut bytes).unwrap().records;
        assert_eq!(Vec::from_iter(records.iter().map(|it| it.offset as u64)), [STRIDE + 2]);
    });
}
