//! Tokens and file tokens over time: renewal, renames, revocation, and clocks.

use std::rc::Rc;
use std::time::Duration;

use client::{AppendError, Appender, Client, Error, Offset, ReadOptions, Start};
use protocol::messages::namespace::Stat;
use protocol::messages::relay::{Hop, Relayed};
use protocol::messages::tokens::RevokeToken;
use protocol::{FilePath, Principal, Rights, Role};
use tallyfs_sim::{Cluster, Settings, Stop, Story};

const SECOND: Duration = Duration::from_secs(1);
const FILE: &str = "/logs/web";

fn story(tell: impl AsyncFn(Rc<Cluster>) + Copy + 'static) {
    for seed in 0..3 {
        Story::on(Settings { secured: true, ..Settings::plain(1 << 20) })
            .seed(seed)
            .after(3 * SECOND)
            .run(tell);
    }
}

async fn append(appender: &Appender) -> Result<Offset, AppendError> {
    appender.append("record").await.map_err(AppendError::Refused)?.await
}

/// Keeps appending. Gives the first refusal, if one comes in time.
async fn append_for(appender: &Appender, time: Duration) -> Option<AppendError> {
    let began = runtime::now();
    while began.elapsed() < time {
        if let Err(refusal) = append(appender).await {
            return Some(refusal);
        }
        runtime::sleep(SECOND / 10).await;
    }
    None
}

#[test]
fn a_writer_follows_a_file_within_its_scope_and_loses_one_that_leaves_it() {
    story(async |cluster| {
        let (operator, file_token_lifetime) =
            (cluster.operator_client(), cluster.settings.coordinator.file_token_lifetime);
        let client = cluster.client_of(cluster.create_token(Rights::APPEND, "/logs").await);
        let appender = client.appender(FILE).await.unwrap();
        operator.rename(FILE, "/logs/web.1", false).await.unwrap();
        assert_eq!(append_for(&appender, 3 * file_token_lifetime).await, None);
        assert!(!cluster.world.coverage().contains_key("a chunkserver refuses a file token"));

        operator.rename("/logs", "/archive", false).await.unwrap();
        let refusal = append_for(&appender, file_token_lifetime + SECOND).await;
        assert!(matches!(refusal, Some(AppendError::Refused(Error::Forbidden(_)))), "{refusal:?}");
    });
}

#[test]
fn a_revocation_stops_a_busy_writer_within_two_heartbeats() {
    story(async |cluster| {
        let token = cluster.create_token(Rights::APPEND, "/").await;
        let appender = cluster.client_of(token).appender(FILE).await.unwrap();
        assert_eq!(append_for(&appender, SECOND).await, None);
        cluster.operator_client().change(&RevokeToken { id: token.id }).await.unwrap();
        let refusal = append_for(&appender, 2 * cluster.settings.coordinator.heartbeat_interval).await;
        assert!(matches!(refusal, Some(AppendError::Refused(Error::Unauthenticated(_)))), "{refusal:?}");
    });
}

async fn refusal_of(cluster: &Cluster, token: protocol::TokenKey) -> Option<String> {
    cluster.client_of(token).stat("/").await.err().map(|error| error.to_string())
}

#[test]
fn a_retirement_stops_a_busy_writer_within_two_heartbeats_and_leaves_the_new_secrets_alone() {
    story(async |cluster| {
        let old = cluster.create_token(Rights::APPEND, "/").await;
        let first = cluster.client_of(old).appender(FILE).await.unwrap();
        assert_eq!(append_for(&first, SECOND).await, None);
        let new = cluster.renew_token(old.id, 1, None).await.unwrap();
        let second = cluster.client_of(new).appender(FILE).await.unwrap();
        assert_eq!([append_for(&first, 90 * SECOND).await, append_for(&second, SECOND).await], [None, None]);

        cluster.retire_secrets(old.id, 1).await.unwrap();
        assert!(refusal_of(&cluster, old).await.unwrap().contains("has been retired"));
        let refusal = append_for(&first, 2 * cluster.settings.coordinator.heartbeat_interval).await;
        assert!(matches!(refusal, Some(AppendError::Refused(Error::Unauthenticated(_)))), "{refusal:?}");
        assert_eq!(append_for(&second, 90 * SECOND).await, None);
    });
}

#[test]
fn the_leader_takes_no_relayed_call_from_a_follower_that_has_missed_a_retirement() {
    story(async |cluster| {
        let token = cluster.create_token(Rights::READ, "/").await.id;
        cluster.renew_token(token, 1, None).await.unwrap();
        cluster.retire_secrets(token, 1).await.unwrap();
        let credentials = cluster.credentials(Role::Coordinator);
        let follower =
            Client::with_credentials([cluster.leader().addr.clone()], Default::default(), credentials);
        for known in [0, 1] {
            let hop = Hop::ToLeader { principal: Principal::Token(token), retired: Some(known).into() };
            let outcome = follower.call(&Relayed::new(hop, Stat { path: FilePath::root() })).await;
            assert_eq!(outcome.is_ok(), known == 1, "{outcome:?}");
        }
    });
}

#[test]
fn each_secret_keeps_its_own_expiry_and_a_renewal_brings_none_back() {
    story(async |cluster| {
        let first = cluster.create_token(Rights::APPEND, "/").await;
        let second = cluster.renew_token(first.id, 1, Some(100 * SECOND)).await.unwrap();
        let appender = cluster.client_of(second).appender(FILE).await.unwrap();
        assert_eq!(append_for(&appender, 50 * SECOND).await, None);
        let third = cluster.renew_token(first.id, 2, None).await.unwrap();
        assert_eq!(append_for(&appender, 45 * SECOND).await, None);
        assert!(append_for(&appender, 7 * SECOND).await.is_some());
        runtime::sleep(5 * SECOND).await;
        for ended in [first, second] {
            assert!(refusal_of(&cluster, ended).await.unwrap().contains("has expired"));
        }
        assert_eq!(refusal_of(&cluster, third).await, None);
        runtime::sleep(50 * SECOND).await;
        let fourth = cluster.renew_token(first.id, 3, None).await.unwrap();
        assert!(refusal_of(&cluster, third).await.unwrap().contains("has expired"));
        assert_eq!(refusal_of(&cluster, fourth).await, None);
    });
}

#[test]
fn a_renewal_is_refused_if_it_is_late_or_one_too_many_or_its_token_is_revoked() {
    story(async |cluster| {
        let first = cluster.create_token(Rights::APPEND, "/").await;
        let refused_for = async |number, words| {
            let error = cluster.renew_token(first.id, number, None).await.unwrap_err().to_string();
            assert!(error.contains(words), "{error}");
        };
        for number in 1..4 {
            cluster.renew_token(first.id, number, None).await.unwrap();
        }
        refused_for(3, "renewed meanwhile").await;
        refused_for(4, "four secrets").await;
        assert_eq!(refusal_of(&cluster, first).await, None);
        cluster.retire_secrets(first.id, 4).await.unwrap_err();
        cluster.retire_secrets(first.id, 3).await.unwrap();
        cluster.retire_secrets(first.id, 1).await.unwrap();
        assert_eq!(cluster.leaders_catalog().retired_secrets_of(first.id), 3);
        let newest = cluster.renew_token(first.id, 4, None).await.unwrap();
        cluster.operator_client().change(&RevokeToken { id: first.id }).await.unwrap();
        assert!(refusal_of(&cluster, newest).await.unwrap().contains("has been revoked"));
        refused_for(5, "has been revoked").await;
    });
}

#[test]
fn appends_need_no_coordinator_while_their_lease_and_their_file_token_last() {
    story(async |cluster| {
        let client = cluster.client_of(cluster.create_token(Rights::APPEND, "/").await);
        let appender = client.appender(FILE).await.unwrap();
        for _ in 0..12 {
            assert_eq!(append_for(&appender, 5 * SECOND).await, None);
            cluster.coordinators.iter().for_each(|node| node.stop(Stop::PowerCut));
            let appending = runtime::timeout(4 * SECOND, append_for(&appender, 3 * SECOND));
            assert_eq!(appending.await, Ok(None));
            cluster.coordinators.iter().for_each(|node| node.restart());
        }
    });
}

#[test]
fn a_writer_and_a_reader_that_are_idle_for_longer_than_a_file_token_lasts_carry_on() {
    story(async |cluster| {
        let client = cluster.client_of(cluster.create_token(Rights::READ | Rights::APPEND, "/").await);
        let appender = client.appender(FILE).await.unwrap();
        let first = append(&appender).await.unwrap();
        let options = ReadOptions { from: Start::Beginning, follow: true, ..ReadOptions::default() };
        let mut reader = client.reader(FILE, options).await.unwrap();
        assert_eq!(reader.next().await.unwrap().unwrap().offset, first);
        runtime::sleep(3 * cluster.settings.coordinator.file_token_lifetime).await;
        let second = append(&appender).await.unwrap();
        assert_eq!(reader.next().await.unwrap().unwrap().offset, second);
    });
}

#[test]
fn a_revocation_holds_when_clocks_that_were_slow_are_put_right() {
    story(async |cluster| {
        let (operator, token) = (cluster.operator_client(), cluster.create_token(Rights::APPEND, "/").await);
        let appender = cluster.client_of(token).appender(FILE).await.unwrap();
        append(&appender).await.unwrap();
        let step = |seconds| {
            cluster
                .coordinators
                .iter()
                .chain(&cluster.servers)
                .for_each(|it| it.machine.step_wall_time(seconds))
        };
        step(-1800);
        runtime::sleep(5 * SECOND).await;
        operator.change(&RevokeToken { id: token.id }).await.unwrap();
        step(1800);
        runtime::sleep(2 * SECOND).await;
        let refusal = append_for(&appender, SECOND).await;
        assert!(matches!(refusal, Some(AppendError::Refused(Error::Unauthenticated(_)))), "{refusal:?}");
    });
}

fn renewals_by_guides(cluster: &Cluster) -> u64 {
    cluster.world.coverage().get("a guide renews a file token").copied().unwrap_or(0)
}

#[test]
fn a_writer_that_can_reach_no_coordinator_has_its_file_token_renewed_and_follows_its_leases() {
    story(async |cluster| {
        let client = cluster.client_of(cluster.create_token(Rights::APPEND, "/").await);
        let appender = client.appender(FILE).await.unwrap();
        append(&appender).await.unwrap();
        let first = cluster.lease(appender.file()).unwrap().id;
        let coordinators = Vec::from_iter(cluster.coordinators.iter().map(|node| node.machine.clone()));
        cluster.world.network().partition(std::slice::from_ref(&cluster.operator), &coordinators);
        let lifetime = cluster.settings.coordinator.file_token_lifetime;
        assert_eq!(append_for(&appender, 2 * lifetime).await, None);
        runtime::sleep(2 * lifetime).await;
        assert_eq!(append_for(&appender, SECOND).await, None);
        assert!(renewals_by_guides(&cluster) > 4);
        assert_ne!(cluster.lease(appender.file()).unwrap().id, first);
    });
}

#[test]
fn a_writer_that_pauses_keeps_a_valid_file_token_for_a_while_and_then_falls_silent() {
    story(async |cluster| {
        let client = cluster.client_of(cluster.create_token(Rights::APPEND, "/").await);
        let appender = client.appender(FILE).await.unwrap();
        let lifetime = cluster.settings.coordinator.file_token_lifetime;
        for pause in [lifetime / 6, lifetime + SECOND, lifetime + SECOND, 3 * lifetime] {
            append(&appender).await.unwrap();
            runtime::sleep(pause).await;
        }
        assert!(!cluster.world.coverage().contains_key("a chunkserver refuses a file token"));
        let renewals = renewals_by_guides(&cluster);
        runtime::sleep(2 * lifetime).await;
        assert_eq!(renewals_by_guides(&cluster), renewals);
    });
}

/// A server is told of a revocation for only fifteen minutes, which a ticket outlasts.
#[test]
fn a_ticket_renews_a_file_token_only_for_an_hour_and_only_while_its_token_is_good() {
    use protocol::RenewalTicket;
    use protocol::level::Added;
    use protocol::messages::tokens::{GetFileToken, RenewFileToken};

    let settings = Settings { secured: true, ..Settings::plain(1 << 20) };
    Story::on(settings).after(3 * SECOND).run(async |cluster| {
        let operator = cluster.operator_client();
        let appender = operator.appender(FILE).await.unwrap();
        let (file, mut tokens, mut grants) = (appender.file(), Vec::new(), Vec::new());
        for _ in 0..3 {
            let token = cluster.create_token(Rights::APPEND, "/").await;
            grants.push(cluster.client_of(token).call(&GetFileToken { token, file }).await.unwrap());
            tokens.push(token);
        }
        let renews = async |ticket| {
            append(&appender).await.unwrap();
            let guide = cluster.lease(file).unwrap().primary().addr.clone();
            let granted =
                operator.call_server(&guide, &RenewFileToken { added: Added, ticket }, SECOND).await;
            granted.inspect(|it| assert_eq!(*it.ticket, None, "a ticket bought another")).is_ok()
        };
        let all_renew = async || {
            let mut outcomes = Vec::new();
            for granted in &grants {
                outcomes.push(renews(granted.ticket.unwrap()).await);
            }
            outcomes
        };
        let skip = async |minutes: i64| {
            cluster.nodes().for_each(|node| node.machine.step_wall_time(60 * minutes));
            runtime::sleep(30 * SECOND).await;
        };
        assert_eq!(all_renew().await, [true; 3]);
        assert!(!renews(RenewalTicket(grants[0].file_token)).await, "a file token passed for a ticket");

        operator.change(&RevokeToken { id: tokens[1].id }).await.unwrap();
        cluster.renew_token(tokens[2].id, 1, None).await.unwrap();
        cluster.retire_secrets(tokens[2].id, 1).await.unwrap();
        runtime::sleep(2 * cluster.settings.coordinator.heartbeat_interval).await;
        assert_eq!(all_renew().await, [true, false, false]);
        skip(50).await;
        assert_eq!(all_renew().await, [true, false, false]);
        skip(10).await;
        assert_eq!(all_renew().await, [false; 3]);
    });
}
