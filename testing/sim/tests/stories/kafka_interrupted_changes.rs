//! A gateway stops, or its client goes away, at every moment of a request that changes several settings (S22).

use std::time::Duration;

use client::Client;
use kafka_protocol::ResponseError::TopicAlreadyExists;
use kafka_protocol::messages::create_topics_request::{CreatableTopic, CreatableTopicConfig};
use kafka_protocol::messages::incremental_alter_configs_request::{AlterConfigsResource, AlterableConfig};
use kafka_protocol::messages::{CreateTopicsRequest, IncrementalAlterConfigsRequest, TopicName};
use kafka_protocol::protocol::Request;
use protocol::level::Level;
use runtime::sleep;
use tallyfs_sim::{Cluster, Stop};

use crate::hidden_losses::story::SECOND;
use crate::kafka_calls::outcome;
use crate::kafka_produce::{Gateway, tell_at};
use crate::witnesses::set_retention;

/// It is shorter than any round trip.
const STEP: Duration = Duration::from_micros(250);

fn creation(name: &str, partitions: i32, configs: &[[&'static str; 2]]) -> CreateTopicsRequest {
    let config = |[name, value]: &[&'static str; 2]| {
        CreatableTopicConfig::default().with_name((*name).into()).with_value(Some((*value).into()))
    };
    let topic = CreatableTopic::default().with_name(TopicName(name.to_owned().into()));
    let topic = topic.with_num_partitions(partitions).with_replication_factor(-1);
    CreateTopicsRequest::default().with_topics(vec![topic.with_configs(configs.iter().map(config).collect())])
}

fn alteration(name: &str, configs: &[[&'static str; 2]]) -> IncrementalAlterConfigsRequest {
    let config = |[name, value]: &[&'static str; 2]| {
        AlterableConfig::default().with_name((*name).into()).with_value(Some((*value).into()))
    };
    let resource =
        AlterConfigsResource::default().with_resource_type(2).with_resource_name(name.to_owned().into());
    IncrementalAlterConfigsRequest::default()
        .with_resources(vec![resource.with_configs(configs.iter().map(config).collect())])
}

/// Sends a request to the first gateway, and after `steps` kills that or hangs up. Returns whether the answer came first.
async fn interrupt(cluster: &std::rc::Rc<Cluster>, request: &impl Request, steps: u32, kills: bool) -> bool {
    let mut gateway = Gateway::open(cluster, 0).await;
    gateway.metadata().await;
    let is_answered = runtime::timeout(steps * STEP, gateway.0.call(request)).await.is_ok();
    drop(gateway);
    if kills {
        cluster.clients[0].stop(Stop::Crash);
        cluster.clients[0].restart();
        cluster.serve_kafka(&cluster.clients[0].machine);
    }
    sleep(SECOND / 2).await;
    is_answered
}

/// `None` if there is no such topic, and otherwise the age at which its records go.
fn age_kept(cluster: &Cluster, name: &str) -> Option<Option<Duration>> {
    let catalog = cluster.leaders_catalog();
    let topic = catalog.resolve(&format!("/queues/{name}").parse().unwrap()).ok()?;
    Some(catalog.retention_of(topic).and_then(|(_, rule)| rule.age))
}

async fn names(client: &Client) -> Vec<String> {
    client.list("/queues").await.unwrap().into_iter().map(|entry| entry.name).collect()
}

#[test]
fn an_interrupted_creation_leaves_no_topic_without_its_retention() {
    for (level, kills) in [(Level::NEWEST, true), (Level::NEWEST, false), (Level(3), true), (Level(2), false)]
    {
        tell_at(level, async move |cluster, client, [_, mut other]| {
            set_retention(&client, "/queues", Some(10)).await;
            let mut tries = 0;
            loop {
                tries += 1;
                let name = format!("ledger{tries}");
                let request = creation(&name, 1 + tries as i32 % 2, &[["retention.ms", "-1"]]);
                let is_answered = interrupt(cluster, &request, tries, kills).await;
                let left = age_kept(cluster, &name);
                assert_eq!(left.flatten(), None, "{name} is under its directory's rule");
                let retried = outcome(other.0.call(&request).await.unwrap().topics[0].error_code);
                assert_eq!(retried.err(), left.map(|_| TopicAlreadyExists));
                assert_eq!(age_kept(cluster, &name), Some(None));
                if is_answered {
                    break;
                }
            }
            assert!(tries > 4, "the request was hardly interrupted");
            assert_eq!(names(&client).await.len(), 1 + tries as usize, "a retry has left something behind");
        });
    }
}

#[test]
fn clients_that_make_the_same_topic_at_once_get_it_once_with_its_retention() {
    for level in [Level(3), Level::NEWEST] {
        tell_at(level, async move |cluster, client, [mut first, mut second]| {
            set_retention(&client, "/queues", Some(10)).await;
            for steps in 0..60 {
                let name = format!("ledger{steps}");
                let request = creation(&name, 2, &[["retention.ms", "-1"]]);
                let later = async {
                    sleep(steps * 2 * STEP).await;
                    second.0.call(&request).await
                };
                let answers = tokio::join!(first.0.call(&request), later);
                let mut outcomes = [answers.0, answers.1].map(|it| outcome(it.unwrap().topics[0].error_code));
                outcomes.sort_by_key(Result::is_err);
                assert_eq!(
                    (outcomes, age_kept(cluster, &name)),
                    ([Ok(()), Err(TopicAlreadyExists)], Some(None))
                );
            }
            assert_eq!(names(&client).await.len(), 61);
        });
    }
}

/// Neither change makes the topic drop anything, though half of it would.
#[test]
fn an_interrupted_change_of_configs_drops_no_record() {
    let kept_by_policy = [["cleanup.policy", "compact"], ["retention.ms", "1"]];
    let kept_by_rule = [["cleanup.policy", "delete"], ["retention.ms", "-1"]];
    for (from, to) in [(kept_by_policy, kept_by_rule), (kept_by_rule, kept_by_policy)] {
        tell_at(Level(3), async move |cluster, _, [_, mut other]| {
            for steps in 1.. {
                let name = format!("state{steps}");
                assert_eq!(other.0.call(&creation(&name, 1, &from)).await.unwrap().topics[0].error_code, 0);
                let is_answered = interrupt(cluster, &alteration(&name, &to), steps, true).await;
                assert_eq!(age_kept(cluster, &name), Some(None));
                assert_eq!(other.0.call(&alteration(&name, &to)).await.unwrap().responses[0].error_code, 0);
                assert_eq!(age_kept(cluster, &name), Some(None));
                if is_answered {
                    break;
                }
            }
        });
    }
}
