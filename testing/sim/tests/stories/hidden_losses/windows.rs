//! A record that was given up on has no stamp, so each window of time that may have had it fails (T10, S16).

use std::time::SystemTime;

use client::{Client, Error, ReadOptions, Reader, Split, Start, Stop};
use protocol::messages::housekeeping::{GetRepairInfo, GiveUp};
use runtime::sleep;

use super::old_images::{KNOWN_AGE, append_after_images, wipe};
use super::story::*;

async fn quiet_time() -> SystemTime {
    sleep(3 * SECOND).await;
    let time = runtime::wall_time();
    sleep(3 * SECOND).await;
    time
}

async fn letters_of(mut reader: Reader) -> Result<String, Error> {
    let mut letters = String::new();
    while let Some(record) = reader.next().await? {
        letters.push(record.data[0].into());
    }
    Ok(letters)
}

async fn letters_of_splits(
    client: &Client,
    splits: Vec<Split>,
    allow_repeats: bool,
) -> Result<String, Error> {
    let mut letters = String::new();
    for mut split in splits {
        split.allow_repeats = allow_repeats;
        letters += &letters_of(client.read_split(&split).await?).await?;
    }
    Ok(letters)
}

/// Reads a window by offset and by number, with a reader and with splits. Each gives `left` if it allows repeats.
async fn expect_window(client: &Client, since: SystemTime, until: SystemTime, left: &str, is_whole: bool) {
    for (number_order, allow_repeats) in [(false, false), (true, false), (false, true), (true, true)] {
        let (from, to) = (Start::Time(since), Some(Stop::Time(until)));
        let splits = match number_order {
            true => client.splits_by_number(PATH, from.clone(), to.clone(), 1).await,
            false => client.splits_between(PATH, Some(since), Some(until), 1).await,
        };
        let options = ReadOptions { from, to, number_order, allow_repeats, ..ReadOptions::default() };
        let read = async { letters_of(client.reader(PATH, options).await?).await }.await;
        for outcome in [read, letters_of_splits(client, splits.unwrap(), allow_repeats).await] {
            if is_whole || allow_repeats {
                assert_eq!(outcome.unwrap(), left);
            } else {
                assert!(
                    matches!(outcome, Err(Error::Lost { .. } | Error::Leapt { .. })),
                    "{left}: {outcome:?}"
                );
            }
        }
    }
}

#[test]
fn each_window_that_borders_on_a_void_fails() {
    usual().tell(async |cluster, client| {
        let mut times = vec![quiet_time().await];
        let (lease, replicas) = append(cluster, &client, "a").await;
        for letter in ["b", "c", "d", "e", "f", "g", "h"] {
            times.push(quiet_time().await);
            append(cluster, &client, letter).await;
        }
        times.push(quiet_time().await);
        while_down(&replicas, || replicas.iter().for_each(|it| rot(it, lease.id.handle(lease.first + 1), 1)));
        sleep(60 * SECOND).await;
        let [frame] = client.call(&GetRepairInfo).await.unwrap().unreadable_frames.try_into().unwrap();
        cluster.give_up(&client, &frame).await.unwrap_err();
        client.change(&GiveUp { even_if_acknowledged: true, ..frame.give_up() }).await.unwrap();
        sleep(30 * SECOND).await;
        for (nth, left) in ["a", "b", "c", "d", "e", "", "g", "h"].into_iter().enumerate() {
            expect_window(&client, times[nth], times[nth + 1], left, !(4..=6).contains(&nth)).await;
        }

        let from =
            Start::Number(client.seek_consumer("late", PATH, Start::Time(times[5]), true).await.unwrap());
        let read = read_with(&client, ReadOptions { from, ..ReadOptions::default() }).await;
        assert!(matches!(read, (_, Some(Error::Leapt { .. }))), "{read:?}");
    });
}

#[test]
fn a_window_that_starts_after_the_last_record_of_old_images_fails() {
    usual().tell_twins(async |cluster, client| {
        let imaged = append_after_images(cluster, &client, KNOWN_AGE).await;
        let (since, until) = (runtime::wall_time() - 2 * SECOND, runtime::wall_time() + 3 * SECOND);
        imaged.go_back(cluster, 1, wipe).await;
        give_up_as_the_alarm_says(&client).await;
        sleep(60 * SECOND).await;
        expect_window(&client, since, until, "", false).await;

        let since = quiet_time().await;
        append(cluster, &client, "A").await;
        expect_window(&client, since, quiet_time().await, "A", true).await;
    });
}
