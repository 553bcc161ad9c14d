//! After `accept-loss`, the old retention rules, trash and tokens do nothing until an operator resumes them (S19).

use client::{Client, ReadOptions, Start, Stop};
use kafka_protocol::messages::IncrementalAlterConfigsRequest;
use kafka_protocol::messages::incremental_alter_configs_request::{AlterConfigsResource, AlterableConfig};
use protocol::level::{Added, Level};
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::PreviewDrop;
use protocol::messages::recovery::{Resume, Suspended};
use protocol::messages::tokens::RevokeToken;
use protocol::{RecordNumber, Rights};
use runtime::sleep;
use tallyfs_sim::{Settings, Story};

use crate::kafka_produce::{Gateway, tell_at};
use crate::rolled_back_coordinators::{
    PATH, SECOND, accept_loss, append_one, count_records, roll_back, usual,
};
use crate::witnesses::{cut_power, restart, set_retention};

/// Does as the only alarm says.
async fn resume(operator: &Client, what: Suspended) {
    let alarms = operator.call(&Status).await.unwrap().alarms;
    let command = format!("`tallyfs accept-loss --resume {what}`");
    assert!(matches!(&alarms[..], [alarm] if alarm.contains(&command)), "{alarms:?}");
    operator.change(&Resume(Added, what)).await.unwrap();
    sleep(10 * SECOND).await;
    assert!(operator.call(&Status).await.unwrap().healthy);
}

#[test]
fn an_old_retention_rule_drops_nothing_until_it_is_resumed_or_set_again() {
    for is_set_again in [false, true] {
        usual().tell(async move |cluster, client| {
            append_one(&client).await;
            set_retention(&client, PATH, Some(300)).await;
            roll_back(cluster, false, set_retention(&client, PATH, None)).await;
            accept_loss(&client).await;
            cut_power(&cluster.coordinators);
            restart(&cluster.coordinators);
            sleep(900 * SECOND).await;
            assert_eq!(count_records(&client).await, Ok(1));

            cluster.release(&cluster.files()[0], protocol::Offset(u64::MAX));
            if is_set_again {
                set_retention(&client, PATH, Some(300)).await;
                sleep(10 * SECOND).await;
            } else {
                resume(&client, Suspended::Retention).await;
            }
            let status = client.call(&Status).await.unwrap();
            assert_eq!((status.chunks, status.alarms), (0, Vec::new()));
        });
    }
}

/// Sets or deletes some of the topic's configs, and says whether that was done.
async fn alter(gateway: &mut Gateway, configs: &[(&'static str, Option<&'static str>)]) -> bool {
    let configs = configs.iter().map(|&(name, value)| {
        let config = AlterableConfig::default().with_name(name.into()).with_value(value.map(Into::into));
        config.with_config_operation(value.is_none().into())
    });
    let topic = AlterConfigsResource::default().with_resource_type(2).with_resource_name("0".into());
    let request =
        IncrementalAlterConfigsRequest::default().with_resources(vec![topic.with_configs(configs.collect())]);
    gateway.0.call(&request).await.unwrap().responses[0].error_code == 0
}

#[test]
fn a_change_to_one_of_a_topics_limits_does_not_put_the_other_in_force() {
    for level in [Level::OLDEST_RUNNING, Level::NEWEST] {
        tell_at(level, async |cluster, client, [mut gateway, _]| {
            let [age, size] = ["retention.ms", "retention.bytes"];
            assert!(alter(&mut gateway, &[(age, Some("86400000")), (size, Some("300000"))]).await);
            roll_back(cluster, false, async { assert!(alter(&mut gateway, &[(size, Some("-1"))]).await) })
                .await;
            accept_loss(&client).await;
            sleep(60 * SECOND).await;
            for config in [(age, Some("-1")), (age, Some("86400000")), (age, None), (size, Some("900000"))] {
                assert!(!alter(&mut gateway, &[config]).await, "{config:?}");
            }
            assert!(client.call(&Status).await.unwrap().alarms.concat().contains("--resume retention"));
            assert!(alter(&mut gateway, &[(age, Some("99900000")), (size, Some("-1"))]).await);
            assert!(alter(&mut gateway, &[(size, Some("300000"))]).await);
        });
    }
}

#[test]
fn a_topics_configs_do_not_put_a_directorys_suspended_limit_in_force() {
    for level in [Level::OLDEST_RUNNING, Level::NEWEST] {
        tell_at(level, async move |cluster, client, [mut gateway, _]| {
            let [copied, size] = [("retention.ms", Some("86400000")), ("retention.bytes", Some("900000"))];
            set_retention(&client, "/", Some(86400)).await;
            roll_back(cluster, false, set_retention(&client, "/", None)).await;
            accept_loss(&client).await;
            sleep(60 * SECOND).await;
            assert!(!alter(&mut gateway, &[copied, size]).await);
            assert!(alter(&mut gateway, &[size]).await);
            // The topic's own rule is new, but it inherits the suspended limit.
            assert!(!alter(&mut gateway, &[copied, size]).await);
            client.change(&Resume(Added, Suspended::Retention)).await.unwrap();
            assert!(alter(&mut gateway, &[copied, size]).await);
        });
    }
}

#[test]
fn the_old_trash_is_kept_until_it_is_resumed_and_later_entries_expire() {
    let mut settings = Settings::plain(1 << 20);
    settings.cluster.trash_retention = 60 * SECOND;
    Story::on(settings).tell(async |cluster, client| {
        let make_and_remove = async |path| {
            client.make_directory(path).await.unwrap();
            client.remove(path, true).await.unwrap();
        };
        let trash = async || {
            Vec::from_iter(
                client.list_trash("/").await.unwrap().into_iter().map(|entry| entry.path.to_string()),
            )
        };
        make_and_remove("/old").await;
        roll_back(cluster, false, make_and_remove("/lost")).await;
        accept_loss(&client).await;
        make_and_remove("/new").await;
        sleep(120 * SECOND).await;
        assert_eq!(trash().await, ["/old"]);
        resume(&client, Suspended::Trash).await;
        assert!(trash().await.is_empty());
    });
}

#[test]
fn old_tokens_are_refused_until_they_are_resumed_and_new_ones_work() {
    Story::on(Settings { secured: true, ..Settings::plain(1 << 20) }).tell(async |cluster, client| {
        let (operator, token) = (cluster.operator_client(), cluster.create_token(Rights::ADMIN, "/").await);
        let (revoked, revoke) = (cluster.client_of(token), RevokeToken { id: token.id });
        sleep(3 * SECOND).await;
        roll_back(cluster, false, async { operator.change(&revoke).await.unwrap() }).await;
        accept_loss(&operator).await;
        sleep(10 * SECOND).await;

        let error = revoked.make_directory("/new").await.expect_err("a revoked token works again");
        assert!(error.to_string().contains("is suspended"), "{error}");
        revoked.change(&Resume(Added, Suspended::Tokens)).await.unwrap_err();
        append_one(&cluster.client_of(cluster.create_token(Rights::APPEND, "/").await)).await;

        operator.change(&revoke).await.unwrap();
        resume(&operator, Suspended::Tokens).await;
        assert_eq!(count_records(&client).await, Ok(1));
        revoked.make_directory("/new").await.unwrap_err();
    });
}

#[test]
fn a_late_request_to_resume_does_not_end_the_next_suspension() {
    usual().tell(async |cluster, client| {
        set_retention(&client, PATH, Some(300)).await;
        let seen = client.revision(None).await.unwrap();
        sleep(3 * SECOND).await;
        roll_back(cluster, false, set_retention(&client, PATH, None)).await;
        accept_loss(&client).await;
        client.change_over(seen, Resume(Added, Suspended::Retention)).await.unwrap_err();
        sleep(10 * SECOND).await;
        resume(&client, Suspended::Retention).await;
    });
}

#[test]
fn leaving_a_suspended_rule_for_an_equal_one_in_force_is_previewed_as_a_drop() {
    usual().tell(async |cluster, client| {
        append_one(&client).await;
        client.make_directory("/queues/removed").await.unwrap();
        client.make_directory("/new").await.unwrap();
        set_retention(&client, "/queues", Some(300)).await;
        roll_back(cluster, false, set_retention(&client, "/queues", None)).await;
        accept_loss(&client).await;
        set_retention(&client, "/new", Some(300)).await;
        sleep(900 * SECOND).await;
        client.remove("/queues/removed", true).await.unwrap();
        for (to, is_in_force) in [("/queues/1", false), ("/new/0", true)] {
            let path = |text: &str| text.parse().unwrap();
            let rename = PreviewDrop::Rename { from: path(PATH), to: path(to) };
            assert_eq!(client.call(&rename).await.unwrap().may_drop(), is_in_force, "{rename:?}");
            let undelete = PreviewDrop::Undelete { from: path("/queues/removed"), to: path(to) };
            assert_eq!(*client.call(&undelete).await.unwrap().keeps_as_much, !is_in_force, "{undelete:?}");
        }
    });
}

#[test]
fn a_read_up_to_a_number_that_a_lost_history_has_withdrawn_fails() {
    usual().tell(async |cluster, client| {
        append_one(&client).await;
        let read = async |from| {
            let to = Some(Stop::Number(RecordNumber(1)));
            let options = ReadOptions { from, to, number_order: true, ..ReadOptions::default() };
            Ok::<_, client::Error>(client.reader(PATH, options).await?.next().await?.is_some())
        };
        assert_eq!(read(Start::Beginning).await, Ok(true));
        roll_back(cluster, false, set_retention(&client, PATH, Some(300))).await;
        accept_loss(&client).await;
        for from in [Start::Beginning, Start::Last(1)] {
            let outcome = read(from).await;
            assert!(matches!(outcome, Err(client::Error::Leapt { .. })), "{outcome:?}");
        }
    });
}
