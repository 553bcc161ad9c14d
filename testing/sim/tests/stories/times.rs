//! Reads by time (T10).

use std::collections::BTreeMap;
use std::time::SystemTime;

use client::{AppendOptions, Bucket, Client, Error, ReadOptions, Reader, Split, Start, Stop, WidthLimits};
use protocol::level::Level;
use protocol::{Sequence, TimeOfDay, WriterId};
use runtime::{sleep, wall_time};
use tallyfs_sim::{Cluster, Settings, StoredCluster, Story};

use crate::hidden_losses::reopened_seals::drain;
use crate::hidden_losses::story::*;
use crate::migration::stored;

pub fn window(since: SystemTime, until: SystemTime) -> ReadOptions {
    ReadOptions { from: Start::Time(since), to: Some(Stop::Time(until)), ..Default::default() }
}

pub async fn read_window(client: &Client, since: SystemTime, until: SystemTime) -> String {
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
    usual().tell(async |cluster, client| {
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
    usual().tell(async |cluster, client| {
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

pub fn step_the_coordinators_clocks(cluster: &Cluster, seconds: i64) {
    cluster.coordinators.iter().for_each(|node| node.machine.step_wall_time(seconds));
}

/// For some seconds the leader holds that the time has passed, while the primary still stamps frames before it.
#[test]
fn a_window_misses_nothing_of_a_primary_that_has_yet_to_hear_of_a_step_forward() {
    usual().tell(async |cluster, client| {
        let began = wall_time();
        let (_, [primary, ..]) = append(cluster, &client, "a").await;
        stop_reports(cluster, &primary);
        crate::wrong_clocks::step_every_clock(cluster, 3600);
        // The leader follows once it has heard from most of the others.
        sleep(SECOND * 3 / 2).await;
        let writing = async {
            sleep(SECOND / 5).await;
            append(cluster, &client, "b").await;
            heal_and_lose_heartbeats(cluster);
            sleep(5 * SECOND).await;
            append(cluster, &client, "c").await;
        };
        let middle = began + 1800 * SECOND;
        assert_eq!(tokio::join!(read_window(&client, began, middle), writing).0, "ab");
        assert_eq!(read_window(&client, middle, began + 3610 * SECOND).await, "c");
    });
}

#[test]
fn after_a_step_back_a_leases_stamps_still_rise_and_windows_still_meet() {
    usual().tell(async |cluster, client| {
        let began = wall_time();
        for (nth, letter) in ALPHABET.chars().enumerate() {
            crate::wrong_clocks::step_every_clock(cluster, if nth == 10 { -8 } else { 0 });
            append(cluster, &client, &letter.to_string()).await;
            sleep(SECOND).await;
        }
        let mut reader = client.reader(PATH, ReadOptions::default()).await.unwrap();
        assert!(read_into(&mut reader, &mut Sequences::new()).await.is_sorted());
        let mut letters = String::new();
        for second in 0..20 {
            letters += &read_window(&client, began + second * SECOND, began + (second + 1) * SECOND).await;
        }
        assert_eq!(letters, ALPHABET);
    });
}

/// The stored file has "abcde" and then "fghi", each followed by a noted time.
#[test]
fn records_from_before_the_upgrade_go_by_their_chunks_time_or_the_next_stamp() {
    stored("level-0-times").after(30 * SECOND).tell(async |cluster, client| {
        let mut times = StoredCluster::load("level-0-times").times;
        // Such a chunk's time includes the election after the upgrade, which the noted times don't allow for.
        times[1..].iter_mut().for_each(|time| *time += SECOND);
        append(cluster, &client, "j").await;
        sleep(8 * SECOND).await;
        times.push(quiet_moment().await);
        for (pair, letters) in times.windows(2).zip(["abcd", "efgh", "ij"]) {
            assert_eq!(read_window(&client, pair[0], pair[1]).await, letters);
        }
    });
}

/// The stored file has "ab", with no stamp, in a lease that is sealed only after the migration.
fn trim_an_unstamped_lease_that_was_sealed_late(is_finalized: bool) {
    stored("level-0-unstamped").tell(async move |cluster, client| {
        let began = StoredCluster::load("level-0-unstamped").times[0];
        append(cluster, &client, "cd").await;
        let middle = quiet_moment().await;
        append(cluster, &client, "e").await;
        sleep(8 * SECOND).await;
        let end = quiet_moment().await;
        let first = read_window(&client, began, middle).await;
        assert_eq!(first.clone() + &read_window(&client, middle, end).await, "abcde");
        if is_finalized {
            cluster.finalize().await.unwrap();
        }
        trim_the_first_chunk(&client).await;
        assert_eq!(first, "");
        assert_eq!(read_every_way(&client, middle, end, false).await, Err(Error::WindowTrimmed));
        assert_eq!(read_every_way(&client, middle, end, true).await.unwrap(), "cde");
        let halves =
            if is_finalized { Ok([String::new(), "cde".to_owned()]) } else { Err(Error::WindowTrimmed) };
        assert_eq!(divide_at(&client, middle).await, halves);
        assert_eq!(read_every_way(&client, end, wall_time(), false).await.unwrap(), "");
    });
}

#[test]
fn a_trim_of_an_unstamped_lease_that_was_sealed_late_moves_no_record_into_a_window_that_has_been_read() {
    trim_an_unstamped_lease_that_was_sealed_late(true);
}

#[test]
fn a_trim_of_an_unstamped_lease_moves_no_record_into_such_a_window_before_the_upgrade_is_finalized() {
    trim_an_unstamped_lease_that_was_sealed_late(false);
}

/// Reads up to a time and then from it, by offset and by number, and gives the outcome that they all have.
async fn divide_at(client: &Client, time: SystemTime) -> Result<[String; 2], Error> {
    let mut outcomes = Vec::new();
    for number_order in [false, true] {
        let both = ReadOptions { number_order, ..window(time, time) };
        let until =
            letters_of(client.reader(PATH, ReadOptions { from: Start::Beginning, ..both.clone() }).await)
                .await;
        let since = letters_of(client.reader(PATH, ReadOptions { to: None, ..both }).await).await;
        assert_eq!(until.as_ref().err(), since.as_ref().err());
        outcomes.push(until.and_then(|until| Ok([until, since?])));
    }
    assert_eq!(outcomes[0], outcomes[1]);
    outcomes.remove(0)
}

/// "b" is stamped a minute ahead, and so holds "e" back after a time that is later than its stamp.
#[test]
fn below_level_3_a_trim_of_stamps_that_were_ahead_moves_no_record_in_silence() {
    at_level_2(Settings::plain(CHUNK_BYTES)).tell(async |cluster, client| {
        let began = wall_time();
        append(cluster, &client, "a").await;
        crate::wrong_clocks::step_every_clock(cluster, 60);
        sleep(10 * SECOND).await;
        let lease = append(cluster, &client, "b").await.0.id;
        crate::wrong_clocks::step_every_clock(cluster, -60);
        while cluster.leaders_catalog().lease(lease).is_some() {
            sleep(SECOND / 100).await;
        }
        append(cluster, &client, "e").await;
        let middle = quiet_moment().await;
        sleep(20 * SECOND).await;
        assert_eq!(read_window(&client, began, middle).await, "a");
        trim_the_first_chunk(&client).await;
        assert_eq!(read_every_way(&client, middle, wall_time(), false).await, Err(Error::WindowTrimmed));
        assert_eq!(read_every_way(&client, middle, wall_time(), true).await.unwrap(), "e");
        assert_eq!(divide_at(&client, middle).await, Err(Error::WindowTrimmed));
        assert_eq!(divide_at(&client, middle + 10 * SECOND).await, Ok(["e".to_owned(), String::new()]));
    });
}

type Sequences = BTreeMap<WriterId, Vec<Sequence>>;

/// Adds all that a reader gives to `read`, and returns those records' times.
async fn read_into(reader: &mut Reader, read: &mut Sequences) -> Vec<SystemTime> {
    let mut times = Vec::new();
    while let Some(record) = reader.next().await.unwrap() {
        read.entry(record.writer).or_default().push(record.sequence);
        times.extend(record.time);
    }
    times
}

/// The resent records' stamps are rounded down, to before those that their writers' earlier records have.
#[test]
fn windows_of_a_wide_file_keep_each_writers_order_across_failovers_however_they_are_read() {
    usual().tell(async |cluster, client| {
        client.set_width_limits(PATH, Some(WidthLimits { min: 3, max: 3 })).await.unwrap();
        let began = wall_time();
        let write = async |bucket| {
            let options = AppendOptions { bucket: Some(bucket), ..Default::default() };
            let appender = client.appender_with(PATH, options).await.unwrap();
            while wall_time() < began + 4 * SECOND {
                appender.append(vec![b'w'; 200]).await.unwrap().await.unwrap();
                sleep(SECOND / 8).await;
            }
        };
        let failing = async {
            for _ in 0..2 {
                sleep(SECOND * 7 / 10).await;
                let [primary, ..] = cluster.replicas(&cluster.lease(cluster.files()[0].id).unwrap());
                primary.machine.pause();
                sleep(SECOND * 8 / 10).await;
                primary.machine.resume();
            }
        };
        tokio::join!(futures::future::join_all(Bucket::all().take(6).map(write)), failing);
        sleep(10 * SECOND).await;

        let mut all = Sequences::new();
        read_into(&mut client.reader(PATH, ReadOptions::default()).await.unwrap(), &mut all).await;
        let [mut by_offset, mut by_number, mut by_splits] = [(); 3].map(|()| Sequences::new());
        for nth in 0..60 {
            let since = began - SECOND + nth * SECOND / 10;
            let until = since + SECOND / 10;
            let times =
                read_into(&mut client.reader(PATH, window(since, until)).await.unwrap(), &mut by_offset)
                    .await;
            assert!(times.iter().all(|time| (since - 2 * SECOND..until).contains(time)));
            let numbered = ReadOptions { number_order: true, ..window(since, until) };
            read_into(&mut client.reader(PATH, numbered).await.unwrap(), &mut by_number).await;
            for split in client.splits_between(PATH, Some(since), Some(until), 1).await.unwrap() {
                read_into(&mut client.read_split(&split).await.unwrap(), &mut by_splits).await;
            }
        }
        assert_eq!(by_offset, all);
        assert_eq!(by_number, all);
        assert_eq!(by_splits, all);
    });
}

#[test]
fn a_window_by_number_has_the_records_that_their_primary_has_yet_to_report() {
    usual().tell(async |cluster, client| {
        let began = wall_time();
        let (_, [primary, ..]) = append(cluster, &client, "a").await;
        sleep(2 * SECOND).await;
        stop_reports(cluster, &primary);
        append(cluster, &client, "bcdefg").await;
        let options = ReadOptions { number_order: true, ..window(began, quiet_moment().await) };
        let healing = async {
            sleep(2 * SECOND).await;
            heal_and_lose_heartbeats(cluster);
        };
        assert_eq!(tokio::join!(read_with(&client, options), healing).0, ("abcdefg".to_owned(), None));
    });
}

/// Appends each of `parts` in a window of its own, after stepping the coordinators' clocks by so many seconds.
pub async fn append_across_steps(
    cluster: &Cluster,
    client: &Client,
    parts: &[(i64, &str)],
) -> Vec<SystemTime> {
    let mut times = vec![wall_time()];
    for (step, letters) in parts {
        step_the_coordinators_clocks(cluster, *step);
        sleep(6 * SECOND).await;
        append(cluster, client, letters).await;
        sleep(3 * SECOND).await;
        times.push(wall_time());
    }
    times
}

#[test]
fn a_leader_whose_clock_is_slow_moves_no_record_out_of_its_window() {
    for is_new_leader in [false, true] {
        usual().tell(async move |cluster, client| {
            let mut times = append_across_steps(cluster, &client, &[(0, "abcde")]).await;
            step_the_coordinators_clocks(cluster, -3600);
            if is_new_leader {
                while_down(&[cluster.leader().clone()], || {});
                sleep(10 * SECOND).await;
            }
            times.extend(&append_across_steps(cluster, &client, &[(0, "fghij"), (3600, "klmno")]).await[1..]);
            for (pair, letters) in times.windows(2).zip(["abcde", "fghij", "klmno"]) {
                assert_eq!(read_window(&client, pair[0], pair[1]).await, letters);
            }
        });
    }
}

#[test]
fn a_window_that_has_been_read_gains_nothing_under_a_new_leader_that_is_a_little_behind() {
    usual().tell(async |cluster, client| {
        let began = wall_time();
        append(cluster, &client, "a").await;
        sleep(200 * SECOND).await;
        let until = wall_time();
        assert_eq!(read_window(&client, began, until).await, "a");
        while_down(&[cluster.leader().clone()], || step_the_coordinators_clocks(cluster, -12));
        sleep(6 * SECOND).await;
        append(cluster, &client, "b").await;
        assert_eq!(read_window(&client, began, until).await, "a");
    });
}

#[test]
fn stamps_are_right_again_once_a_clock_that_was_ahead_has_been_put_right() {
    usual().tell(async |cluster, client| {
        let times =
            append_across_steps(cluster, &client, &[(0, "a"), (3600, "b"), (-3600, "c"), (0, "d")]).await;
        assert_eq!(read_window(&client, times[0], times[3]).await, "abc");
        assert_eq!(read_window(&client, times[3], times[4]).await, "d");
    });
}

/// Stores "b" twice, and gives a time between its copies.
async fn resend_across_a_time(cluster: &Cluster, client: &Client) -> SystemTime {
    let began = wall_time();
    let (_, [primary, ..]) = append(cluster, client, "a").await;
    let others = || cluster.servers.iter().filter(|node| node.addr != primary.addr);
    others().for_each(|node| node.machine.pause());
    let pausing = async {
        sleep(6 * SECOND).await;
        others().for_each(|node| node.machine.resume());
        wall_time() - 3 * SECOND
    };
    let (middle, _) = tokio::join!(pausing, append(cluster, client, "b"));
    sleep(20 * SECOND).await;
    assert_eq!(read_window(client, began, middle).await, "ab");
    assert_eq!(read_window(client, middle, wall_time()).await, "");
    middle
}

#[test]
fn a_window_gets_no_resend_whose_first_copy_was_trimmed_with_the_window_before() {
    usual().tell(async |cluster, client| {
        let middle = resend_across_a_time(cluster, &client).await;
        let start = protocol::Offset(CHUNK_BYTES.into());
        assert_eq!(cluster.force_trim(&cluster.files()[0], start).await, start);
        assert_eq!(read_every_way(&client, middle, wall_time(), false).await.unwrap(), "");
        let file = client.stat(PATH).await.unwrap().file.unwrap();
        for from in [Start::Offset(file.start), Start::Number(file.numbers.unwrap().first)] {
            let read = read_with(&client, ReadOptions { from, ..ReadOptions::default() }).await;
            assert_eq!(read, (String::new(), None));
        }
    });
}

#[test]
fn below_level_3_a_window_is_told_of_a_resend_whose_first_copy_was_trimmed_with_the_window_before() {
    at_level_2(Settings::plain(CHUNK_BYTES)).tell(async |cluster, client| {
        let middle = resend_across_a_time(cluster, &client).await;
        trim_the_first_chunk(&client).await;
        let read = read_every_way(&client, middle, wall_time(), false).await;
        assert!(matches!(read, Err(Error::MayRepeat { .. })), "{read:?}");
        for number_order in [false, true] {
            let options = ReadOptions { number_order, ..window(middle, wall_time()) };
            let read = read_with(&client, options.clone()).await;
            assert!(matches!(read, (_, Some(Error::MayRepeat { .. }))), "{read:?}");
            assert_eq!(read_with(&client, ReadOptions { to: None, ..options }).await, ("b".to_owned(), None));
        }

        // So is a read that goes on from a bare offset or number.
        let file = client.stat(PATH).await.unwrap().file.unwrap();
        let read_from = async |from| read_with(&client, ReadOptions { from, ..ReadOptions::default() }).await;
        for from in [Start::Offset(file.start), Start::Number(file.numbers.unwrap().first)] {
            let read = read_from(from).await;
            assert!(matches!(read, (_, Some(Error::MayRepeat { .. }))), "{read:?}");
        }
        assert_eq!(read_from(Start::Seek(file.start)).await, ("b".to_owned(), None));
    });
}

/// The resend of "c" keeps only its stamp's second, which begins before `middle`. The trimmed "b" was all that held it after.
fn trim_before_a_resend_with_a_rounded_stamp(story: Story, halves: Result<[&'static str; 2], Error>) {
    story.tell(async move |cluster, client| {
        let began = wall_time();
        let (_, [primary, ..]) = append(cluster, &client, "a").await;
        let appender = client.appender(PATH).await.unwrap();
        let next_second = SystemTime::from(TimeOfDay::from(wall_time() + 2 * SECOND).whole_second());
        sleep(next_second.duration_since(wall_time()).unwrap()).await;
        let middle = quiet_moment().await;
        appender.append("b").await.unwrap().await.unwrap();
        primary.machine.pause();
        let resent = appender.append("c").await.unwrap();
        sleep(SECOND / 50).await;
        primary.stop(tallyfs_sim::Stop::Crash);
        resent.await.unwrap();
        primary.restart();
        sleep(20 * SECOND).await;
        let end = quiet_moment().await;
        let mut reader = client.reader(PATH, window(middle, end)).await.unwrap();
        assert!(read_into(&mut reader, &mut Sequences::new()).await.contains(&next_second));
        assert_eq!(read_window(&client, began, middle).await, "a");
        assert_eq!(read_window(&client, middle, end).await, "bc");
        trim_the_first_chunk(&client).await;
        assert_eq!(read_every_way(&client, middle, end, false).await, Err(Error::WindowTrimmed));
        assert_eq!(read_every_way(&client, middle, end, true).await.unwrap(), "c");
        assert_eq!(read_every_way(&client, next_second + SECOND, end, true).await.unwrap(), "");
        assert_eq!(divide_at(&client, middle).await, halves.clone().map(|it| it.map(str::to_owned)));
    });
}

#[test]
fn a_resend_with_a_rounded_stamp_hides_no_trim_from_its_window() {
    trim_before_a_resend_with_a_rounded_stamp(usual(), Ok(["", "c"]));
}

#[test]
fn below_level_3_a_resend_with_a_rounded_stamp_hides_no_trim_from_a_read_with_one_bound() {
    trim_before_a_resend_with_a_rounded_stamp(
        at_level_2(Settings::plain(CHUNK_BYTES)),
        Err(Error::WindowTrimmed),
    );
}

/// Nothing says any longer whether "ef" followed a frame with a later stamp.
#[test]
fn a_time_that_depends_on_a_stamp_which_a_trim_could_not_read_is_refused() {
    usual().tell(async |cluster, client| {
        let (_, holders) = append(cluster, &client, "abcdef").await;
        let middle = quiet_moment().await;
        sleep(SECOND).await;
        let late = append_across_steps(cluster, &client, &[(0, ""), (0, "g")]).await[1];
        holders.iter().for_each(|holder| holder.machine.pause());
        trim_the_first_chunk(&client).await;
        holders.iter().for_each(|holder| holder.machine.resume());
        sleep(20 * SECOND).await;
        let since = |time| ReadOptions { from: Start::Time(time), ..ReadOptions::default() };
        let read = async |options| letters_of(client.reader(PATH, options).await).await;
        assert_eq!(read(since(middle)).await, Err(Error::WindowTrimmed));
        assert_eq!(read(ReadOptions { allow_repeats: true, ..since(middle) }).await.unwrap(), "efg");
        assert_eq!(read(since(middle - 60 * SECOND)).await.unwrap(), "efg");
        assert_eq!(read(since(late)).await.unwrap(), "g");
    });
}

async fn trim_the_first_chunk(client: &Client) {
    let until = Stop::Seek(protocol::Offset(CHUNK_BYTES.into()));
    client.change(&client.prepare_trim(PATH, &until).await.unwrap()).await.unwrap();
}

async fn read_splits(client: &Client, splits: Vec<Split>, allow_gaps: bool) -> Result<String, Error> {
    let mut letters = String::new();
    for mut split in splits {
        split.allow_gaps = allow_gaps;
        letters += &letters_of(client.read_split(&split).await).await?;
    }
    Ok(letters)
}

async fn letters_of(reader: Result<Reader, Error>) -> Result<String, Error> {
    let (letters, error) = drain(&mut reader?).await;
    error.map_or(Ok(letters), Err)
}

/// Reads a window by offset and by number, whole and in splits, and gives the outcome that they all have.
async fn read_every_way(
    client: &Client,
    since: SystemTime,
    until: SystemTime,
    allow_gaps: bool,
) -> Result<String, Error> {
    let options = ReadOptions { allow_gaps, ..window(since, until) };
    let by_offset = letters_of(client.reader(PATH, options.clone()).await).await;
    let by_number = client.reader(PATH, ReadOptions { number_order: true, ..options.clone() }).await;
    assert_eq!(letters_of(by_number).await, by_offset, "by number");
    let splits = client.splits_between(PATH, Some(since), Some(until), 1).await.unwrap();
    assert_eq!(read_splits(client, splits, allow_gaps).await, by_offset, "by splits");
    let splits = client.splits_by_number(PATH, options.from, options.to, 1).await.unwrap();
    assert_eq!(read_splits(client, splits, allow_gaps).await, by_offset, "by splits of numbers");
    by_offset
}

#[test]
fn a_window_is_told_of_its_trimmed_records() {
    usual().tell(async |cluster, client| {
        let times = append_across_steps(cluster, &client, &[(0, "ab"), (0, "cdef"), (0, "gh")]).await;
        trim_the_first_chunk(&client).await;
        for (pair, left) in times.windows(2).zip(["", "ef"]) {
            assert_eq!(read_every_way(&client, pair[0], pair[1], false).await, Err(Error::WindowTrimmed));
            assert_eq!(read_every_way(&client, pair[0], pair[1], true).await.unwrap(), left);
        }
        assert_eq!(read_every_way(&client, times[2], times[3], false).await.unwrap(), "gh");
        let long_ago = times[0] - 3600 * SECOND;
        assert_eq!(read_every_way(&client, long_ago - SECOND, long_ago, false).await.unwrap(), "");
        let recent = ReadOptions { to: None, ..window(times[0], times[3]) };
        assert_eq!(read_with(&client, recent).await, ("efgh".to_owned(), None));
    });
}

#[test]
fn a_window_is_told_of_records_that_level_1_trimmed() {
    stored("level-1-trimmed-by-time").after(30 * SECOND).tell(async |cluster, client| {
        let times = StoredCluster::load("level-1-trimmed-by-time").times;
        for _ in 0..2 {
            assert_eq!(read_every_way(&client, times[1], times[2], false).await, Err(Error::WindowTrimmed));
            assert_eq!(read_every_way(&client, times[4], times[5], false).await.unwrap(), "no");
            cluster.finalize().await.unwrap();
        }
        client.trim(PATH, &Stop::Seek(protocol::Offset(u64::MAX))).await.unwrap();
        sleep(10 * SECOND).await;
        let times = append_across_steps(cluster, &client, &[(0, "p")]).await;
        assert_eq!(read_every_way(&client, times[0], times[1], false).await.unwrap(), "p");
    });
}

#[test]
fn a_trim_after_the_migration_also_dates_the_earlier_trims_of_a_narrow_file() {
    stored("level-1-trimmed").after(30 * SECOND).tell(async |_, client| {
        let times = StoredCluster::load("level-1-trimmed").times;
        client.trim(PATH, &Stop::Seek(protocol::Offset(2 * u64::from(CHUNK_BYTES)))).await.unwrap();
        assert_eq!(read(&client).await, ("gh".to_owned(), None));
        assert_eq!(read_every_way(&client, times[0], times[1], false).await.unwrap(), "gh");
    });
}

#[test]
fn a_job_that_trims_each_window_after_reading_it_is_never_stopped() {
    for trims_to_a_time in [false, true] {
        usual().tell(async move |cluster, client| {
            let mut since = wall_time();
            for letter in "abcdefghijkl".split_inclusive(|_| true) {
                append(cluster, &client, letter).await;
                let until = quiet_moment().await;
                append(cluster, &client, if trims_to_a_time { "-" } else { "" }).await;
                assert!(read_every_way(&client, since, until, false).await.unwrap().ends_with(letter));
                let all = Stop::Seek(protocol::Offset(u64::MAX));
                client.trim(PATH, &if trims_to_a_time { Stop::Time(until) } else { all }).await.unwrap();
                append(cluster, &client, if trims_to_a_time { "-" } else { "" }).await;
                since = until;
            }
            assert!(client.stat(PATH).await.unwrap().file.unwrap().chunks <= 3);
        });
    }
}

#[test]
fn a_window_of_a_wide_file_is_told_of_a_trim_though_older_records_are_left() {
    usual().tell(async |_, client| {
        client.set_width_limits(PATH, Some(WidthLimits { min: 2, max: 2 })).await.unwrap();
        let (mut times, mut highest) = (Vec::new(), protocol::Offset(0));
        for letter in ["a", "b"] {
            for bucket in Bucket::all().take(6) {
                let options = AppendOptions { bucket: Some(bucket), ..Default::default() };
                let appender = client.appender_with(PATH, options).await.unwrap();
                highest = highest.max(appender.append(letter).await.unwrap().await.unwrap());
            }
            times.push(quiet_moment().await);
        }
        sleep(700 * SECOND).await;
        client.trim(PATH, &Stop::Seek(highest)).await.unwrap();
        assert_eq!(read(&client).await, ("aaabbb".to_owned(), None));
        assert_eq!(read_every_way(&client, times[0], times[1], false).await, Err(Error::WindowTrimmed));
    });
}

#[test]
fn a_window_has_its_own_records_again_once_every_machines_clock_has_been_put_right() {
    for level in [Level::OLDEST_RUNNING, Level::NEWEST] {
        let mut settings = Settings::plain(CHUNK_BYTES);
        settings.cluster.level = level.into();
        Story::on(settings).damaging_disks().tell(async |cluster, client| {
            let times = append_across_steps(cluster, &client, &[(0, "abcde"), (0, "f")]).await;
            for (step, letters) in [(-3600, "ghijk"), (3600, "l")] {
                cluster.servers.iter().for_each(|node| node.machine.step_wall_time(step));
                append_across_steps(cluster, &client, &[(step, letters)]).await;
            }
            assert_eq!(read_every_way(&client, times[0], times[1], false).await.unwrap(), "abcde");
            assert_eq!(read_every_way(&client, times[1], wall_time(), false).await.unwrap(), "fghijkl");
        });
    }
}
