//! Compacted topics, which keep every record (K9). Each letter is a record.

use client::{Client, Error};
use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::IncrementalAlterConfigsRequest;
use kafka_protocol::messages::incremental_alter_configs_request::{AlterConfigsResource, AlterableConfig};
use protocol::messages::housekeeping::{PreviewDrop, Retention, SetRetention, Undelete};
use runtime::sleep;
use tallyfs_sim::QueueFile;

use crate::hidden_losses::story::{PATH, SECOND};
use crate::kafka_calls::outcome;
use crate::kafka_produce::{Gateway, at, batch, tell};

const POLICY: &str = "cleanup.policy";

/// Gives the topics' directory a second's retention, and returns how many records its preview expected to go.
async fn keep_one_second(client: &Client) -> u64 {
    let path: protocol::FilePath = "/queues".parse().unwrap();
    let retention = Some(Retention::new(Some(SECOND), None));
    let seen = client.revision(Some(&path)).await.unwrap();
    let preview = client.call(&PreviewDrop::SetRetention { path: path.clone(), retention }).await.unwrap();
    client.change_over(seen, SetRetention { path, node: preview.node, retention }).await.unwrap();
    preview.records + preview.later_records
}

async fn fill(client: &Client, path: &str) {
    let appender = client.appender(path).await.unwrap();
    for letter in *b"abcdefghij" {
        appender.append(vec![letter; 900]).await.unwrap().await.unwrap();
    }
}

async fn first_number_later(client: &Client, path: &str) -> u64 {
    sleep(40 * SECOND).await;
    client.numbers(path).await.unwrap().start.0
}

async fn alter(Gateway(gateway): &mut Gateway, name: &'static str, configs: &[[&'static str; 2]]) {
    let config = |[name, value]: &[&'static str; 2]| {
        AlterableConfig::default().with_name((*name).into()).with_value(Some((*value).into()))
    };
    let resource = AlterConfigsResource::default().with_resource_type(2).with_resource_name(name.into());
    let resources = vec![resource.with_configs(configs.iter().map(config).collect())];
    let response = gateway.call(&IncrementalAlterConfigsRequest::default().with_resources(resources)).await;
    assert_eq!(outcome(response.unwrap().responses[0].error_code), Ok(()));
}

#[test]
fn no_rule_takes_a_record_of_a_compacted_topic_until_its_policy_has_delete() {
    tell(async |cluster, client, [mut gateway, _]| {
        assert_eq!(gateway.create("state", 1, [POLICY, "compact"]).await, Ok(()));
        fill(&client, "/queues/state").await;
        sleep(5 * SECOND).await;
        assert_eq!(keep_one_second(&client).await, 0);
        alter(&mut gateway, "state", &[["retention.ms", "1"]]).await;
        assert_eq!(first_number_later(&client, "/queues/state").await, 0);

        assert_eq!(gateway.grow("state", 2).await, Ok(()));
        let path: protocol::FilePath = "/queues/state/0".parse().unwrap();
        let node = client.stat(path.as_str()).await.unwrap().id;
        client.remove("/queues/state", true).await.unwrap();
        let seen = client.revision(None).await.unwrap().position.index;
        client
            .change(&Undelete { nonce: protocol::Nonce(1), seen, to: path.clone(), path, node })
            .await
            .unwrap();
        assert_eq!(first_number_later(&client, "/queues/state/0").await, 0);
        assert!(*client.stat("/queues/state/0").await.unwrap().is_compacted);

        cluster.release(&QueueFile { id: node, path: "/queues/state/0".into() }, protocol::Offset(u64::MAX));
        alter(&mut gateway, "state", &[[POLICY, "delete, compact"]]).await;
        assert!(first_number_later(&client, "/queues/state/0").await > 0);
    });
}

#[test]
fn a_compacted_topic_refuses_trims_and_records_without_keys() {
    tell(async |_, client, [mut gateway, _]| {
        assert_eq!(gateway.produce(batch("a")).await, at(0));
        fill(&client, PATH).await;
        alter(&mut gateway, "0", &[[POLICY, "compact"]]).await;
        sleep(2 * SECOND).await;
        assert_eq!(gateway.produce(batch("b")).await, Err(InvalidRecord));
        assert_eq!(gateway.delete_below(-1).await, Err(PolicyViolation));
        let trimmed = client.trim(PATH, &client::Stop::Seek(protocol::Offset(1 << 20))).await;
        assert!(matches!(&trimmed, Err(Error::Invalid(text)) if text.contains("compacted")), "{trimmed:?}");
        assert_eq!(first_number_later(&client, PATH).await, 0);
    });
}
