//! The cluster's time of day while machines' clocks are wrong (T10).

use std::time::{Duration, SystemTime};

use client::{Client, Error, ReadOptions, Start, WidthLimits};
use protocol::frame::HEADER_BYTES;
use protocol::level::Added;
use protocol::messages::places::SetTimeBack;
use protocol::messages::tokens::CreateToken;
use protocol::{FilePath, Rights, Secret, TokenId, TokenKey};
use runtime::{sleep, wall_time};
use tallyfs_sim::{Cluster, Settings, Stop, Story};

use crate::hidden_losses::story::*;
use crate::times::{append_across_steps, read_window, step_the_coordinators_clocks, window};
use crate::witnesses::{cut_power, restart};

pub fn step_every_clock(cluster: &Cluster, seconds: i64) {
    step_the_coordinators_clocks(cluster, seconds);
    cluster.servers.iter().for_each(|node| node.machine.step_wall_time(seconds));
}

/// Appends the letters, and gives a window that has just them.
async fn append_alone(cluster: &Cluster, client: &Client, letters: &str) -> [SystemTime; 2] {
    append_across_steps(cluster, client, &[(0, letters)]).await.try_into().unwrap()
}

async fn expect_a_refusal(client: &Client, [since, until]: [SystemTime; 2]) {
    let error = client.reader(PATH, window(since, until)).await.unwrap_err();
    assert!(matches!(&error, Error::Invalid(text) if text.contains("repair set-time-back")), "{error}");
}

#[test]
fn a_window_keeps_its_records_when_every_machines_clock_steps_back() {
    for is_new_leader in [false, true] {
        usual().tell(async move |cluster, client| {
            let first = append_alone(cluster, &client, "abcde").await;
            step_every_clock(cluster, -3600);
            if is_new_leader {
                while_down(&cluster.coordinators, || {});
                sleep(10 * SECOND).await;
            }
            let second = append_alone(cluster, &client, "fghij").await;
            expect_a_refusal(&client, first).await;
            step_every_clock(cluster, 3600);
            let third = append_alone(cluster, &client, "k").await;
            for ([since, until], letters) in [(first, "abcde"), (second, "fghij"), (third, "k")] {
                assert_eq!(read_window(&client, since, until).await, letters);
            }
        });
    }
}

#[test]
fn a_few_machines_that_start_first_with_a_wrong_time_change_no_window() {
    for step in [-86_400, 86_400] {
        usual().tell(async move |cluster, client| {
            let [since, until] = append_alone(cluster, &client, "abcde").await;
            let (early, late) = cluster.servers.split_at(2);
            late.iter().for_each(|node| node.stop(Stop::PowerCut));
            let wrong = [&cluster.coordinators[..], early].concat();
            while_down(&wrong, || wrong.iter().for_each(|node| node.machine.step_wall_time(step)));
            sleep(20 * SECOND).await;
            late.iter().for_each(|node| node.restart());
            sleep(20 * SECOND).await;
            let later = append_alone(cluster, &client, "fghij").await;
            assert_eq!(read_window(&client, since, until).await, "abcde");
            assert_eq!(read_window(&client, later[0], later[1]).await, "fghij");
        });
    }
}

#[test]
fn a_fast_leader_and_then_a_slow_one_change_no_window() {
    usual().tell(async |cluster, client| {
        let [since, until] = append_alone(cluster, &client, "abcde").await;
        for step in [3600, -4200] {
            while_down(&cluster.coordinators, || step_the_coordinators_clocks(cluster, step));
            sleep(10 * SECOND).await;
        }
        let later = append_alone(cluster, &client, "fghij").await;
        step_the_coordinators_clocks(cluster, 600);
        assert_eq!(read_window(&client, since, until).await, "abcde");
        assert_eq!(read_window(&client, later[0], later[1]).await, "fghij");
    });
}

#[test]
fn a_slow_leader_stamps_no_record_early_after_an_outage() {
    for step in [-35, -86_400] {
        usual().tell(async move |cluster, client| {
            append_alone(cluster, &client, "a").await;
            let nodes = || cluster.coordinators.iter().chain(&cluster.servers);
            nodes().for_each(|node| node.stop(Stop::PowerCut));
            sleep(40 * SECOND).await;
            step_the_coordinators_clocks(cluster, step);
            let booted = wall_time();
            nodes().for_each(|node| node.restart());
            append(cluster, &client, "bcdefg").await;
            step_the_coordinators_clocks(cluster, -step);
            let [_, until] = append_alone(cluster, &client, "h").await;
            assert_eq!(read_window(&client, booted, until).await, "bcdefgh");
        });
    }
}

#[test]
fn a_step_forward_of_every_clock_can_be_undone_though_it_has_lasted_longer_than_its_size() {
    usual().tell(async |cluster, client| {
        let [began, _] = append_alone(cluster, &client, "a").await;
        step_every_clock(cluster, 160);
        sleep(60 * SECOND).await;
        append_alone(cluster, &client, "bcdef").await;
        // The idle lease ends meanwhile, so its last row is ahead too.
        sleep(110 * SECOND).await;
        step_every_clock(cluster, -160);
        sleep(12 * SECOND).await;
        let [since, until] = append_alone(cluster, &client, "g").await;
        assert_eq!(read_window(&client, began, since).await, "abcdef");
        assert_eq!(read_window(&client, since, until).await, "g");
    });
}

#[test]
fn only_an_operator_takes_the_time_back_over_a_window_that_has_been_read() {
    usual().tell(async |cluster, client| {
        let first @ [began, _] = append_alone(cluster, &client, "a").await;
        step_every_clock(cluster, 3600);
        let [_, until] = append_alone(cluster, &client, "bcdef").await;
        let ahead = until + 3600 * SECOND;
        assert_eq!(read_window(&client, began, ahead).await, "abcdef");
        step_every_clock(cluster, -3600);
        while_down(&cluster.coordinators, || {});
        expect_a_refusal(&client, first).await;

        let set_back = |to: SystemTime| SetTimeBack { added: Added, to: to.into() };
        client.change(&set_back(ahead)).await.unwrap_err();
        expect_a_refusal(&client, first).await;
        client.change(&set_back(wall_time())).await.unwrap();
        sleep(10 * SECOND).await;
        let [since, until] = append_alone(cluster, &client, "g").await;
        assert_eq!(read_window(&client, began, first[1]).await, "a");
        assert_eq!(read_window(&client, first[1], since).await, "bcdef");
        assert_eq!(read_window(&client, since, until).await, "g");
    });
}

async fn create_token(cluster: &Cluster, lifetime: Duration) -> TokenKey {
    let key = TokenKey { id: TokenId(7), secret: Secret::draw(runtime::random) };
    let request = CreateToken {
        id: key.id,
        secret: key.secret.fingerprint(),
        name: String::new(),
        rights: Rights::READ,
        scope: FilePath::root(),
        lifetime: Some(lifetime),
    };
    cluster.operator_client().change(&request).await.unwrap();
    key
}

#[test]
fn slow_clocks_neither_revive_a_token_nor_lengthen_its_life() {
    for (step, after) in [(step_every_clock as fn(&Cluster, i64), 250), (step_the_coordinators_clocks, 150)] {
        let settings = Settings { secured: true, ..Settings::plain(CHUNK_BYTES) };
        Story::on(settings).after(3 * SECOND).run(async move |cluster| {
            let key = create_token(&cluster, 200 * SECOND).await;
            cluster.client_of(key).stat("/").await.unwrap();
            sleep(after * SECOND).await;
            step(&cluster, -3600);
            sleep(51 * SECOND).await;
            let refusal = cluster.client_of(key).stat("/").await.unwrap_err();
            assert!(matches!(refusal, Error::Unauthenticated(_)), "{refusal}");
        });
    }
}

/// Stops the leader, once the other coordinators' clocks are a day fast. They have either stepped, or been fast since they started.
async fn elect_a_fast_leader(cluster: &Cluster, has_started_fast: bool) {
    let leader = cluster.leader().clone();
    for node in cluster.coordinators.iter().filter(|node| node.name() != leader.name()) {
        node.machine.step_wall_time(86_400);
        if has_started_fast {
            while_down(std::slice::from_ref(node), || {});
            sleep(100 * SECOND).await;
        }
    }
    leader.stop(Stop::PowerCut);
}

/// Starts a call every 50 ms for 10 s, so that some arrive before the votes do.
async fn throughout_an_election<T>(call: impl AsyncFn() -> T) -> Vec<T> {
    futures::future::join_all((0..200).map(async |nth| {
        sleep(nth * SECOND / 20).await;
        call().await
    }))
    .await
}

async fn expect_tomorrow_to_stay_unsettled(cluster: &Cluster, client: &Client) {
    let (since, until) = (wall_time(), wall_time() + 80_000 * SECOND);
    throughout_an_election(async || drop(client.reader(PATH, window(since, until)).await)).await;
    assert!(cluster.leaders_catalog().settled_time() < until.into(), "tomorrow has been settled");
}

#[test]
fn a_new_leader_settles_no_time_that_only_its_own_clock_has_reached() {
    for has_started_fast in [false, true] {
        usual().tell(async move |cluster, client| {
            let [since, until] = append_alone(cluster, &client, "abc").await;
            elect_a_fast_leader(cluster, has_started_fast).await;
            expect_tomorrow_to_stay_unsettled(cluster, &client).await;
            assert_eq!(read_window(&client, since, until).await, "abc");
        });
    }
}

fn secured() -> Story {
    Story::on(Settings { secured: true, ..Settings::plain(CHUNK_BYTES) }).after(3 * SECOND)
}

fn a_token_outlasts(fault: impl AsyncFnOnce(&Cluster) + 'static) {
    secured().run(async move |cluster| {
        let key = create_token(&cluster, 3600 * SECOND).await;
        fault(&cluster).await;
        throughout_an_election(async || cluster.client_of(key).stat("/").await.unwrap()).await;
    });
}

#[test]
fn a_new_leader_with_a_fast_clock_ends_no_token() {
    a_token_outlasts(async |cluster| elect_a_fast_leader(cluster, true).await);
}

#[test]
fn coordinators_that_all_restart_with_fast_clocks_end_no_token() {
    a_token_outlasts(async |cluster| {
        while_down(&cluster.coordinators, || step_the_coordinators_clocks(cluster, 86_400));
    });
}

#[test]
fn a_fast_leader_that_hears_no_majority_settles_no_time_however_long_that_lasts() {
    usual().tell(async |cluster, client| {
        let [since, until] = append_alone(cluster, &client, "abc").await;
        cut_power(&cluster.servers[2..]);
        elect_a_fast_leader(cluster, false).await;
        sleep(60 * SECOND).await;
        expect_tomorrow_to_stay_unsettled(cluster, &client).await;
        restart(&cluster.servers[2..]);
        sleep(20 * SECOND).await;
        assert_eq!(read_window(&client, since, until).await, "abc");
    });
}

#[test]
fn a_fast_leader_that_hears_no_majority_calls_no_token_expired() {
    secured().run(async |cluster| {
        let key = create_token(&cluster, 3600 * SECOND).await;
        cut_power(&cluster.servers[2..]);
        sleep(10 * SECOND).await;
        step_the_coordinators_clocks(&cluster, 86_400);
        sleep(60 * SECOND).await;
        let outcome = cluster.client_of(key).stat("/").await;
        assert!(!matches!(outcome, Err(Error::Unauthenticated(_))), "{outcome:?}");
        restart(&cluster.servers[2..]);
        cluster.client_of(key).stat("/").await.unwrap();
    });
}

#[test]
fn a_token_that_a_fast_new_leader_makes_ends_on_time() {
    secured().run(async |cluster| {
        elect_a_fast_leader(&cluster, false).await;
        let key = create_token(&cluster, 60 * SECOND).await;
        sleep(80 * SECOND).await;
        let outcome = cluster.client_of(key).stat("/").await;
        assert!(matches!(outcome, Err(Error::Unauthenticated(_))), "{outcome:?}");
    });
}

/// Only the panel of witnesses starts, which is enough for the check of the history, and no majority of the machines.
#[test]
fn a_slow_leader_that_hears_no_majority_stamps_no_record_early() {
    let settings = Settings { disks_by_server: vec![1; 20], ..Settings::plain(CHUNK_BYTES) };
    Story::on(settings).after(5 * SECOND).tell(async |cluster, client| {
        let servers = crate::witness_panel::members_first(cluster);
        cut_power(&cluster.coordinators);
        cut_power(&servers);
        sleep(200 * SECOND).await;
        step_the_coordinators_clocks(cluster, -150);
        restart(&cluster.coordinators);
        restart(&servers[..9]);
        sleep(30 * SECOND).await;
        let [since, until] = append_alone(cluster, &client, "abcde").await;
        restart(&servers[9..]);
        sleep(10 * SECOND).await;
        assert_eq!(read_window(&client, since, until).await, "abcde");
    });
}

/// Servers that start under a fast leader get no time from it, so "abcd" has no stamps, and goes by its row's later time. That
/// holds back the stamped records of its lease, and of the leases that follow it.
#[test]
fn a_trim_of_an_unstamped_chunk_moves_no_record_into_a_window_that_has_been_read() {
    for width in [1, 2] {
        let settings = Settings { disks_by_server: vec![1; 20], ..Settings::plain(CHUNK_BYTES) };
        Story::on(settings).after(5 * SECOND).tell(async move |cluster, client| {
            client.set_width_limits(PATH, Some(WidthLimits { min: width, max: width })).await.unwrap();
            let (began, servers) = (wall_time(), crate::witness_panel::members_first(cluster));
            cut_power(&servers);
            while_down(&cluster.coordinators, || step_the_coordinators_clocks(cluster, 86_400));
            restart(&servers[..9]);
            sleep(30 * SECOND).await;
            let appender = client.appender(PATH).await.unwrap();
            let send = async |letters: &str| {
                let mut offsets = Vec::new();
                for letter in letters.bytes() {
                    let record = vec![letter; FRAME_BYTES - HEADER_BYTES];
                    offsets.push(cluster.append(&appender, record.into()).await.unwrap().await.unwrap());
                }
                offsets
            };
            let second_chunk = send("abcde").await[4];
            sleep(2 * SECOND).await;
            restart(&servers[9..]);
            sleep(3 * SECOND).await;
            send("fghij").await;
            let middle = wall_time() + SECOND / 10;
            // No trim passes the other lease until that has ended for being idle.
            sleep(120 * SECOND).await;
            let since = ReadOptions { from: Start::Time(middle), ..ReadOptions::default() };
            assert_eq!(read_window(&client, began, middle).await, "");
            assert_eq!(read_with(&client, since.clone()).await, ("abcdefghij".to_owned(), None));

            assert_eq!(cluster.force_trim(&cluster.files()[0], second_chunk).await, second_chunk);
            assert_eq!(read_with(&client, since).await, ("efghij".to_owned(), None));
            let until = ReadOptions { from: Start::Beginning, ..window(began, middle) };
            assert_eq!(read_with(&client, until).await, (String::new(), None));
            let error = client.reader(PATH, window(middle, wall_time())).await.unwrap_err();
            assert_eq!(error, Error::WindowTrimmed);
        });
    }
}

#[test]
fn the_successor_of_a_fast_leader_ends_no_token() {
    a_token_outlasts(async |cluster| {
        let first = cluster.leader().clone();
        elect_a_fast_leader(cluster, false).await;
        sleep(3 * SECOND).await;
        assert!(cluster.leaders_catalog().now() > wall_time() + 80_000 * SECOND, "tomorrow isn't in the log");
        let fast = cluster.coordinators.iter().filter(|node| node.machine.is_running());
        fast.for_each(|node| node.machine.step_wall_time(-86_400));
        first.restart();
        while_down(&cluster.coordinators, || {});
    });
}

/// Every clock and disk reads as it would after a shorter outage, so the records are dated by the slow clocks.
#[test]
fn machines_that_all_return_with_slow_clocks_date_records_by_them_in_windows_that_never_change() {
    usual().tell(async |cluster, client| {
        let [began, _] = append_alone(cluster, &client, "a").await;
        let nodes = [&cluster.coordinators[..], &cluster.servers].concat();
        cut_power(&nodes);
        sleep(200 * SECOND).await;
        step_every_clock(cluster, -150);
        restart(&nodes);
        sleep(30 * SECOND).await;
        let [since, until] = append_alone(cluster, &client, "bcdef").await;
        let (since, until) = (since - 150 * SECOND, until - 150 * SECOND);
        sleep(5 * SECOND).await;
        for step in [150, 0] {
            assert_eq!(read_window(&client, began, since).await, "a");
            assert_eq!(read_window(&client, since, until).await, "bcdef");
            step_every_clock(cluster, step);
            sleep(30 * SECOND).await;
        }
        let [since, _] = append_alone(cluster, &client, "g").await;
        assert_eq!(read_window(&client, until, since).await, "");
        assert_eq!(read_window(&client, since, wall_time()).await, "g");
    });
}

#[test]
fn a_new_leader_with_a_fast_clock_stamps_no_record_late() {
    usual().tell(async |cluster, client| {
        append_alone(cluster, &client, "a").await;
        let since = wall_time();
        elect_a_fast_leader(cluster, false).await;
        sleep(3 * SECOND).await;
        append(cluster, &client, "bcdef").await;
        let until = wall_time() + SECOND;
        sleep(60 * SECOND).await;
        assert_eq!(read_window(&client, since, until).await, "bcdef", "its records count as newer");
    });
}
