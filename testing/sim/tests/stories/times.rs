//! Reads by time (T10).

use std::time::SystemTime;

use client::{Client, Error, ReadOptions, Start, Stop};
use runtime::{sleep, wall_time};

use crate::hidden_losses::reopened_seals::drain;
use crate::hidden_losses::story::*;

fn window(since: SystemTime, until: SystemTime) -> ReadOptions {
    ReadOptions { from: Start::Time(since), to: Some(Stop::Time(until)), ..Default::default() }
}

async fn read_window(client: &Client, since: SystemTime, until: SystemTime) -> String {
    let (letters, error) = drain(&mut client.reader(PATH, window(since, until)).await.unwrap()).await;
    assert_eq!(error, None);
    letters
}

/// A time that no append is close to.
async fn quiet_moment() -> SystemTime {
    sleep(SECOND / 5).await;
    wall_time() - SECOND / 10
}

#[test]
fn a_window_has_just_its_records_while_the_lease_is_open_and_after_every_server_has_restarted() {
    tell(async |cluster, client| {
        let mut times = vec![quiet_moment().await];
        for letter in ALPHABET.chars() {
            append(cluster, &client, &letter.to_string()).await;
            times.push(quiet_moment().await);
        }
        for _ in 0..2 {
            for (since, until) in (0..=26).map(|since| (since, 26.min(since + since % 6))).chain([(0, 26)]) {
                assert_eq!(read_window(&client, times[since], times[until]).await, ALPHABET[since..until]);
            }
            assert_eq!(read_window(&client, SystemTime::UNIX_EPOCH, times[3]).await, "abc");
            while_down(&cluster.servers, || {});
            sleep(60 * SECOND).await;
        }
    });
}

#[test]
fn a_read_waits_for_a_time_that_is_near_and_refuses_one_that_is_far() {
    tell(async |cluster, client| {
        let (since, until) = (wall_time(), wall_time() + 5 * SECOND);
        let writing = async {
            for letter in ["a", "b", "c", "d"] {
                append(cluster, &client, letter).await;
                sleep(2 * SECOND).await;
            }
        };
        assert_eq!(tokio::join!(read_window(&client, since, until), writing).0, "abc");
        let error = client.reader(PATH, window(since, until + 3600 * SECOND)).await.unwrap_err();
        assert!(matches!(&error, Error::Invalid(text) if text.contains("in the future")), "{error}");
    });
}
