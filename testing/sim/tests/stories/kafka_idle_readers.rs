//! The long polls that Kafka's idle consumers keep with the leader.

use kafka_protocol::messages::FetchRequest;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use protocol::level::Added;
use protocol::messages::numbers::{AwaitRuns, ListRuns};
use protocol::{RecordNumber, Version};
use runtime::sleep;
use tallyfs_sim::KafkaClaim;

use crate::hidden_losses::story::SECOND;
use crate::kafka_calls::topic;
use crate::kafka_produce::{Gateway, at, batch, tell};

#[test]
fn the_readers_of_many_idle_partitions_hold_up_no_other_call_to_the_leader() {
    tell(async |_, _, [mut gateway, _]| {
        let hour = ["retention.ms", "3600000"];
        assert_eq!(gateway.create("idle", 256, hour).await, Ok(()));
        let partitions = (0..256).map(|index| FetchPartition::default().with_partition(index));
        let topics =
            vec![FetchTopic::default().with_topic(topic("idle")).with_partitions(partitions.collect())];
        gateway.0.call(&FetchRequest::default().with_topics(topics)).await.unwrap();
        sleep(2 * SECOND).await;
        let began = runtime::now();
        assert_eq!(gateway.produce(batch("a")).await, at(0));
        assert!(began.elapsed() < SECOND / 2, "the first batch took {:?}", began.elapsed());
    });
}

#[test]
fn a_long_poll_for_runs_gives_a_short_page_that_says_where_to_go_on() {
    tell(async |cluster, client, [mut gateway, _]| {
        for _ in 0..80 {
            gateway.produce(KafkaClaim::NONE.batch([vec![0; 900].into()])).await.unwrap();
        }
        sleep(2 * SECOND).await;
        let request =
            ListRuns { added: Added, file: cluster.files()[0].id, from: RecordNumber(0), limit: 100 };
        let all = client.call(&request).await.unwrap().runs;
        let page = client.call(&AwaitRuns(request, Version(0))).await.unwrap();
        let (start, rest) = all.split_at(AwaitRuns::RUNS_MAX);
        assert_eq!((&page.runs[..], page.until), (start, rest[0].first));
    });
}

#[test]
fn the_readers_of_thousands_of_idle_partitions_hold_up_no_look_up() {
    tell(async |cluster, _, [mut gateway, _]| {
        assert_eq!(gateway.create("idle", 256, ["retention.ms", "3600000"]).await, Ok(()));
        let partitions = (0..256).map(|index| FetchPartition::default().with_partition(index));
        let wanted = FetchTopic::default().with_topic(topic("idle")).with_partitions(partitions.collect());
        let request = FetchRequest::default().with_topics(vec![wanted]);
        let mut consumers = Vec::new();
        for _ in 0..24 {
            let mut consumer = Gateway::open(cluster, 0).await;
            consumer.0.send(&request).await.unwrap();
            consumers.push(consumer);
        }
        sleep(SECOND).await;
        for _ in 0..4 {
            sleep(SECOND / 2).await;
            let began = runtime::now();
            gateway.metadata().await;
            assert!(began.elapsed() < SECOND / 2, "a look-up took {:?}", began.elapsed());
        }
    });
}
