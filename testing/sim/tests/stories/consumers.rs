//! Consumers (T11) and pools (T12). The checker `commit_once` judges the first story.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use client::{Batch, Client, ConsumeOptions, Consumer, Error, ReadOptions, Start, Stop, WidthLimits};
use futures::future::{join, join_all};
use protocol::level::Added;
use protocol::messages::admin::{FailOver, Status};
use protocol::messages::consumers::{CLAIM_TIMEOUT, ChangeConsumer, CommitRange, ConsumerChange};
use protocol::{ChunkIndex, Nonce, RecordNumber};
use tallyfs_sim::{Cluster, QueueFile, Settings, Story};

use crate::hidden_losses::story;

const SECOND: Duration = Duration::from_secs(1);

pub fn plain() -> Settings {
    Settings::plain(16 << 10)
}

pub async fn append(client: &Client, path: &str, count: usize) {
    let appender = client.appender(path).await.unwrap();
    for _ in 0..count {
        let noise = Vec::from_iter((0..125).flat_map(|_| runtime::random().to_le_bytes()));
        appender.append(noise).await.unwrap().await.unwrap();
    }
}

pub async fn open(client: &Client, path: &str, shared: bool) -> Consumer {
    client
        .consumer("c", path, ConsumeOptions { shared, batch_records: 4, ..ConsumeOptions::default() })
        .await
        .unwrap()
}

pub async fn next(consumer: &mut Consumer) -> Batch {
    consumer.next().await.unwrap().unwrap()
}

async fn commit_to_the_end(mut consumer: Consumer, count: &mut u64) -> Result<(), Error> {
    while let Some(batch) = consumer.next().await? {
        batch.commit().await?;
        *count += batch.records.len() as u64;
    }
    Ok(())
}

pub async fn count_to_the_end(consumer: Consumer) -> Result<u64, Error> {
    let mut count = 0;
    commit_to_the_end(consumer, &mut count).await.map(|()| count)
}

#[test]
fn consumers_and_workers_that_are_killed_200_times_miss_nothing_while_a_wide_files_servers_and_the_leader_fail()
 {
    Story::on(Settings { clients: 6, ..plain() }).seed(1).after(3 * SECOND).run(async |cluster| {
        let (client, file, random) = (cluster.operator_client(), cluster.files().remove(0), cluster.random());
        client.set_width_limits(&file.path, Some(WidthLimits { min: 3, max: 4 })).await.unwrap();
        let start = |nth: usize| {
            let (cluster, file) = (cluster.clone(), file.clone());
            drop(cluster.clone().clients[nth].machine.spawn(async move {
                loop {
                    cluster.consume_for_a_while(&cluster.client(), &file, nth >= 2).await;
                    runtime::sleep(SECOND).await;
                }
            }));
        };
        let is_over = Cell::new(false);
        let write = async |_| {
            let appender = cluster.client().appender(&file.path).await.unwrap();
            while !is_over.get() {
                cluster.append(&appender, vec![7; 200].into()).await.unwrap().await.unwrap();
                runtime::sleep(SECOND / 5).await;
            }
        };
        let kill = async {
            (0..6).for_each(start);
            for round in 0..10 {
                let server = cluster.lease(file.id).map(|lease| cluster.replicas(&lease)[round % 3].clone());
                let victim = server.filter(|_| round % 2 == 1).unwrap_or_else(|| cluster.leader().clone());
                victim.stop(tallyfs_sim::Stop::PowerCut);
                for nth_kill in 0..20 {
                    runtime::sleep(SECOND * 2 / 5).await;
                    let nth = random.below(6);
                    cluster.clients[nth].machine.crash();
                    start(nth);
                    if nth_kill == 10 {
                        victim.restart();
                    }
                }
            }
            is_over.set(true);
        };
        join(join_all((0..4).map(write)), kill).await;
        cluster.clients.iter().for_each(|node| node.machine.crash());
        let records = client.stat(&file.path).await.unwrap().file.unwrap().records;
        for consumer in client.list_consumers("/").await.unwrap() {
            assert!(
                consumer.lag_records < records / 2,
                "{consumer:?} did little of {records} under the faults"
            );
        }
        cluster.run_liveness_phase().await;
        for mark in [
            "a consumer is fenced",
            "a lapsed claim goes to another worker",
            "a lapsed claim's commit is refused",
        ] {
            assert!(cluster.world.coverage().contains_key(mark), "{mark}");
        }
    });
}

#[test]
fn a_slow_worker_keeps_its_batch_through_an_election_and_a_dropped_batch_comes_again_with_the_same_bounds() {
    Story::on(plain()).seed(1).after(3 * SECOND).run(async |cluster| {
        let client = cluster.client();
        append(&client, "/q", 10).await;
        let (mut slow, mut other) = (open(&client, "/q", true).await, open(&client, "/q", true).await);
        let kept = next(&mut slow).await;
        let dropped = next(&mut slow).await.numbers();
        next(&mut other).await.commit().await.unwrap();
        assert!(slow.next().await.unwrap().is_none(), "a worker doesn't wait for its own batch");

        cluster.leader().stop(tallyfs_sim::Stop::Crash);
        let began = runtime::now();
        let again = next(&mut other).await;
        assert_eq!(again.numbers(), dropped);
        assert!((CLAIM_TIMEOUT..CLAIM_TIMEOUT + 5 * SECOND).contains(&began.elapsed()));
        again.commit().await.unwrap();
        assert!(runtime::timeout(2 * CLAIM_TIMEOUT, other.next()).await.is_err());
        kept.commit().await.unwrap();
        assert!(other.next().await.unwrap().is_none());
    });
}

#[test]
fn a_new_consumer_gets_all_that_a_trim_has_left_of_a_wide_file_and_an_older_one_is_told_of_the_trim() {
    Story::on(plain()).seed(1).after(3 * SECOND).run(async |cluster| {
        let client = cluster.operator_client();
        for (path, shared) in [("/single", false), ("/pool", true)] {
            let file = QueueFile { path: path.to_owned(), id: client.open(path, true).await.unwrap().file };
            client.set_width_limits(path, Some(WidthLimits { min: 3, max: 3 })).await.unwrap();
            let mut follower = client
                .consumer("f", path, ConsumeOptions { follow: true, ..Default::default() })
                .await
                .unwrap();
            let following = async { while follower.next().await.is_ok() {} };
            let appending = async {
                for _ in 0..3 {
                    join_all((0..12).map(async |_| append(&cluster.client(), path, 3).await)).await;
                    runtime::sleep(2 * SECOND).await;
                }
            };
            futures::future::select(Box::pin(following), Box::pin(appending)).await;
            for lease in Vec::from_iter(cluster.leaders_catalog().leases_of(file.id).map(|it| it.lease.id)) {
                client.change(&FailOver { lease }).await.unwrap();
            }
            runtime::sleep(3 * SECOND).await;
            let trim = async || {
                let first =
                    cluster.leaders_catalog().table().rows(file.id, ChunkIndex(0)).next().unwrap().index;
                let until = cluster.chunk_size().start_of(first + 1);
                assert_eq!(cluster.force_trim(&file, until).await, until);
                client.stat(path).await.unwrap().file.unwrap()
            };

            let older = open(&client, path, shared).await;
            trim().await;
            assert!(matches!(count_to_the_end(older).await, Err(Error::Overtaken { .. })));
            client.seek_consumer("c", path, Start::Beginning, false).await.unwrap();
            let options = ReadOptions { number_order: true, ..ReadOptions::default() };
            let numbers = async || {
                let (mut reader, mut numbers) =
                    (client.reader(path, options.clone()).await.unwrap(), Vec::new());
                while let Some(record) = reader.next().await.unwrap() {
                    numbers.push(record.number);
                }
                numbers
            };
            let before_trim = numbers().await;
            let moved = open(&client, path, shared).await;
            let left = trim().await;
            assert!(left.numbers.is_some_and(|it| it.first < it.trimmed_below), "{left:?}");
            // The leases' records are interleaved, so some may come before the first that was trimmed.
            let mut committed = 0;
            let stopped = commit_to_the_end(moved, &mut committed).await;
            assert_eq!(stopped, Err(Error::Overtaken { name: "c".into() }), "{left:?}");
            let before_gap = before_trim.into_iter().zip(numbers().await).take_while(|(was, is)| was == is);
            assert!(committed <= before_gap.count() as u64, "it passed a trimmed record in silence");
            assert!(client.consumer_info("c", path).await.unwrap().is_overtaken);

            let options = ConsumeOptions { shared, allow_gaps: true, ..ConsumeOptions::default() };
            assert_eq!(
                count_to_the_end(client.consumer("c", path, options).await.unwrap()).await,
                Ok(left.records - committed)
            );
            client.remove_consumer("c", path).await.unwrap();
            assert_eq!(count_to_the_end(open(&client, path, shared).await).await, Ok(left.records));
        }
    });
}

#[test]
fn a_consumer_is_told_of_a_second_trim_among_the_numbers_that_the_first_had_thinned() {
    trim_a_wide_file_twice(false, false);
}

#[test]
fn a_consumer_that_allows_gaps_names_a_second_trim_among_the_numbers_that_the_first_had_thinned() {
    trim_a_wide_file_twice(false, true);
}

#[test]
fn a_consumer_goes_on_after_a_second_trim_that_takes_only_what_it_has_committed() {
    trim_a_wide_file_twice(true, false);
}

fn trim_a_wide_file_twice(commits_first: bool, allow_gaps: bool) {
    Story::on(Settings::plain(1 << 20)).after(3 * SECOND).as_operator().tell(async move |cluster, client| {
        let path = "/wide";
        let file = QueueFile { path: path.to_owned(), id: client.open(path, true).await.unwrap().file };
        client.set_width_limits(path, Some(WidthLimits { min: 3, max: 3 })).await.unwrap();
        let mut writers_by_chunk = BTreeMap::new();
        let mut records_by_chunk = BTreeMap::new();
        while writers_by_chunk.len() < 3 {
            assert!(cluster.world.now() < 60 * SECOND, "the file never became three leases wide");
            let appender = cluster.client().appender(path).await.unwrap();
            let offset = appender.append("early").await.unwrap().await.unwrap();
            writers_by_chunk.insert(offset.0 >> 20, appender);
            *records_by_chunk.entry(offset.0 >> 20).or_insert(0) += 1;
        }
        // Reading numbers all of those, so the next record, in the lowest chunk, gets the last number.
        count_to_the_end(open(&client, path, false).await).await.unwrap();
        client.remove_consumer("c", path).await.unwrap();
        writers_by_chunk.values().next().unwrap().append("late").await.unwrap().await.unwrap();
        for lease in Vec::from_iter(cluster.leaders_catalog().leases_of(file.id).map(|it| it.lease.id)) {
            client.change(&FailOver { lease }).await.unwrap();
        }
        runtime::sleep(3 * SECOND).await;
        let trim_through = async |nth| {
            let until = protocol::Offset((writers_by_chunk.keys().nth(nth).unwrap() + 1) << 20);
            cluster.force_trim(&file, until).await;
            client.stat(path).await.unwrap().file.unwrap()
        };

        let first = trim_through(0).await;
        let (named, gaps) = std::sync::mpsc::channel();
        let on_gap = client::OnGap::new(move |gap| named.send(gap.clone()).unwrap());
        let options = ConsumeOptions { batch_records: 1, allow_gaps, on_gap, ..ConsumeOptions::default() };
        let mut consumer = client.consumer("c", path, options).await.unwrap();
        let mut left = first.records;
        while commits_first && records_by_chunk.values().nth(1) > Some(&0) {
            let batch = next(&mut consumer).await;
            batch.commit().await.unwrap();
            *records_by_chunk.get_mut(&(batch.records[0].offset.0 >> 20)).unwrap() -= 1;
            left -= 1;
        }
        let second = trim_through(1).await;
        assert!(0 < second.records && second.records < first.records, "{first:?}, {second:?}");
        assert_eq!(second.numbers.unwrap().trimmed_below, first.numbers.unwrap().trimmed_below);
        let expected = match (commits_first, allow_gaps) {
            (true, _) => Ok(left),
            (_, true) => Ok(second.records),
            _ => Err(Error::Overtaken { name: "c".into() }),
        };
        assert_eq!(count_to_the_end(consumer).await, expected);
        assert_eq!(gaps.try_iter().count(), usize::from(allow_gaps));
    });
}

#[test]
fn lag_in_time_is_the_age_of_the_first_uncommitted_record_even_in_an_open_chunk() {
    Story::on(plain()).seed(1).after(3 * SECOND).run(async |cluster| {
        let client = cluster.client();
        for _ in 0..3 {
            append(&client, "/q", 4).await;
            runtime::sleep(3 * SECOND).await;
        }
        let mut consumer = open(&client, "/q", false).await;
        for expected in [(12, 9), (8, 6), (4, 3), (0, 0)] {
            let info = client.consumer_info("c", "/q").await.unwrap();
            assert_eq!((info.lag_records, info.lag.as_secs_f64().round() as u64), expected);
            if let Some(batch) = consumer.next().await.unwrap() {
                batch.commit().await.unwrap();
            }
        }
    });
}

/// How long each of twenty seals takes beside `count` consumers that each commit every 2 s, and the entries and commits meanwhile.
async fn seals_beside_commits(cluster: &Cluster, count: u64) -> (Vec<Duration>, u64, u64) {
    let (operator, file) = (cluster.operator_client(), cluster.files().remove(0));
    let clients = Vec::from_iter((0..count.div_ceil(100)).map(|_| cluster.client()));
    append(&operator, &file.path, 10).await;
    let open = async |nth: u64| {
        runtime::sleep(2 * SECOND * nth as u32 / count as u32).await;
        let (name, change) =
            (format!("{count}-{nth}").parse().unwrap(), ConsumerChange::Open { is_shared: false });
        let request = ChangeConsumer {
            added: Added,
            nonce: Nonce(runtime::random()),
            file: file.id,
            name,
            seen: None,
            change,
        };
        clients[nth as usize % clients.len()].call(&request).await.unwrap().unwrap().handle
    };
    let consumers = join_all((0..count).map(open)).await;
    let (is_over, commits) = (Rc::new(Cell::new(false)), Rc::new(Cell::new(0)));
    for (nth, consumer) in consumers.into_iter().enumerate() {
        let (client, is_over, commits) =
            (clients[nth % clients.len()].clone(), is_over.clone(), commits.clone());
        let mut due = runtime::now() + 2 * SECOND * nth as u32 / count as u32;
        drop(cluster.operator.spawn(async move {
            for number in (0..).map(RecordNumber).take_while(|_| !is_over.get()) {
                runtime::sleep_until(due).await;
                client
                    .call(&CommitRange {
                        added: Added,
                        consumer,
                        numbers: number..number + 1,
                        claim: None,
                        metadata: String::new(),
                        records: None.into(),
                    })
                    .await
                    .unwrap();
                commits.update(|count| count + 1);
                due = due + 2 * SECOND;
            }
        }));
    }
    let first_entry = cluster.leaders_catalog().info().index.0;
    let mut seals = Vec::new();
    for _ in 0..20 {
        runtime::sleep(SECOND / 10).await;
        append(&operator, &file.path, 1).await;
        operator.change(&FailOver { lease: cluster.lease(file.id).unwrap().id }).await.unwrap();
        append(&operator, &file.path, 1).await;
        seals.push(operator.call(&Status).await.unwrap().failovers[0].sealed_after.unwrap());
    }
    is_over.set(true);
    seals.sort();
    (seals, cluster.leaders_catalog().info().index.0 - first_entry, commits.get())
}

#[test]
#[ignore = "a measurement, in simulated time"]
fn measure_seals_beside_10000_consumers() {
    Story::on(plain()).seed(1).after(3 * SECOND).run(async |cluster| {
        for count in [0, 10_000] {
            let began = runtime::now();
            let (seals, entries, commits) = seals_beside_commits(&cluster, count).await;
            println!(
                "{count} consumers, {:?}: {commits} commits, {entries} entries, seals {seals:?}",
                began.elapsed()
            );
        }
    });
}

/// A gateway knows nothing of a commit's earlier tries, so it commits by the receipt.
#[test]
fn a_resent_commit_is_never_told_that_its_batch_went_to_another_worker() {
    Story::on(plain()).tell(async |cluster, client| {
        let path = &cluster.files()[0].path;
        append(&client, path, 4 * 300).await;
        let mut worker = open(&client, path, true).await;
        let uncontested = next(&mut worker).await;
        uncontested.commit().await.unwrap();
        let mut take_over = async || {
            let loser = next(&mut worker).await;
            loser.release().await;
            let winner = next(&mut worker).await;
            winner.commit().await.unwrap();
            (loser, winner)
        };
        let (loser, winner) = take_over().await;
        assert_eq!(client.commit(uncontested.receipt()).await, Ok(()));
        assert_eq!(client.commit(winner.receipt()).await, Ok(()));
        assert_eq!(client.commit(loser.receipt()).await, Err(Error::ClaimLapsed));
        for _ in 0..298 {
            take_over().await;
        }
        let forgotten = client.commit(winner.receipt()).await.unwrap_err();
        assert!(forgotten.to_string().contains("no longer knows by which"), "{forgotten}");
        assert!(matches!(winner.commit().await, Err(Error::Unknown(_))));
    });
}

#[test]
fn a_dead_workers_batch_reaches_one_that_asks_as_a_gateway_does() {
    Story::on(plain()).tell_each(0..4, async |cluster, client| {
        let path = &cluster.files()[0].path;
        append(&client, path, 4).await;
        drop(next(&mut open(&client, path, true).await).await);
        let died = runtime::now();
        let mut batch = None;
        while batch.is_none() {
            assert!(died.elapsed() < CLAIM_TIMEOUT + 3 * SECOND, "a request that had ended took the batch");
            let mut worker = open(&client, path, true).await;
            batch = worker.poll(SECOND).await.unwrap();
            worker.close().await;
            runtime::sleep(SECOND / 50).await;
        }
    });
}

#[test]
fn wherever_a_workers_call_is_cancelled_its_batch_goes_to_another_and_not_to_both() {
    Story::on(plain()).tell(async |cluster, client| {
        let path = &cluster.files()[0].path;
        for (closes, step) in [(false, SECOND / 400), (true, SECOND / 2000)] {
            for patience in (1..).map(|nth| nth * step) {
                append(&client, path, 4).await;
                let mut worker = Some(open(&client, path, true).await);
                if let Ok(batch) = runtime::timeout(patience, next(worker.as_mut().unwrap())).await {
                    batch.commit().await.unwrap();
                    break;
                }
                if let Some(worker) = worker.take_if(|_| closes) {
                    worker.close().await;
                }
                let limit = if closes { 3 * SECOND } else { CLAIM_TIMEOUT + 3 * SECOND };
                let other = count_to_the_end(open(&client, path, true).await);
                assert_eq!(runtime::timeout(limit, other).await.ok(), Some(Ok(4)), "{closes}, {patience:?}");
                if let Some(worker) = worker {
                    assert_eq!(count_to_the_end(worker).await, Ok(0));
                }
            }
        }
    });
}

#[test]
fn a_lone_consumers_resent_commit_is_confirmed_after_another_has_taken_its_name() {
    Story::on(plain()).tell(async |cluster, client| {
        let path = &cluster.files()[0].path;
        append(&client, path, 60).await;
        let take_over = async || next(&mut open(&client, path, false).await).await;
        let committed = take_over().await;
        committed.commit().await.unwrap();
        let fenced = take_over().await;
        take_over().await.commit().await.unwrap();
        assert_eq!(client.commit(committed.receipt()).await, Ok(()));
        assert_eq!(client.commit(fenced.receipt()).await, Err(Error::Fenced));
        for _ in 0..10 {
            take_over().await.commit().await.unwrap();
        }
        assert_eq!(client.commit(committed.receipt()).await, Err(Error::CommitterForgotten));
    });
}

/// Only the primary ever stored the first copy of "b", so no secondary's answer shows that copy to the checker.
#[test]
fn below_level_3_a_pool_that_dropped_a_resend_is_told_when_a_trim_takes_the_first_copy_from_an_unfinished_batch()
 {
    let mut settings = plain();
    settings.cluster.level = protocol::level::Level(2).into();
    Story::on(settings).tell(async |cluster, client| {
        cluster.keep_checking_numbers();
        let file = cluster.files().remove(0);
        let (lease, [_, secondaries @ ..]) = story::append(cluster, &client, "a").await;
        secondaries.iter().for_each(|node| node.machine.pause());
        story::append(cluster, &client, "bc").await;
        story::while_down(&secondaries, || {});
        runtime::sleep(30 * SECOND).await;
        let options = ConsumeOptions { shared: true, batch_records: 2, ..ConsumeOptions::default() };
        let mut worker = client.consumer("pool", &file.path, options).await.unwrap();
        let unfinished = next(&mut worker).await;
        assert_eq!((unfinished.records.len(), client.numbers(&file.path).await.unwrap().end.0), (2, 4));
        while client.consumer_info("pool", &file.path).await.unwrap().lag_records > 2 {
            cluster.consume_for_a_while(&client, &file, true).await;
        }
        let until = cluster.chunk_size().start_of(lease.first + 1);
        cluster.release(&file, until);
        client.change(&client.prepare_trim(&file.path, &Stop::Seek(until)).await.unwrap()).await.unwrap();
        unfinished.release().await;
        assert!(matches!(worker.next().await, Err(Error::Overtaken { .. })));
        cluster.run_liveness_phase().await;
    });
}

#[test]
fn a_commit_waits_out_the_death_of_the_files_primary() {
    Story::on(plain()).tell_each(0..4, async |cluster, client| {
        let (_, [primary, ..]) = story::append(cluster, &client, "a").await;
        let mut consumer = open(&client, story::PATH, false).await;
        // The leader hasn't heard of this record, and so has to ask the primary.
        append(&client, story::PATH, 1).await;
        let batch = next(&mut consumer).await;
        assert_eq!(batch.records.len(), 2);
        primary.stop(tallyfs_sim::Stop::Crash);
        assert_eq!(batch.commit().await, Ok(()));
    });
}

#[test]
fn commits_that_wait_for_a_files_three_dead_servers_hold_up_no_other_call() {
    Story::on(plain()).tell_each(0..2, async |cluster, client| {
        let (_, replicas) = story::append(cluster, &client, "a").await;
        let mut consumers = Vec::new();
        for nth in 0..20 {
            consumers.push(
                client.consumer(&format!("c{nth}"), story::PATH, ConsumeOptions::default()).await.unwrap(),
            );
        }
        append(&client, story::PATH, 1).await;
        let batches = join_all(consumers.iter_mut().map(next)).await;
        replicas.iter().for_each(|it| it.stop(tallyfs_sim::Stop::Crash));
        let other_calls = async {
            for _ in 0..20 {
                runtime::sleep(SECOND / 4).await;
                let began = runtime::now();
                client.open(story::PATH, false).await.unwrap();
                assert!(began.elapsed() < SECOND / 4, "a call took {:?}", began.elapsed());
            }
            replicas.iter().for_each(|it| it.restart());
        };
        let (commits, ()) = join(join_all(batches.iter().map(Batch::commit)), other_calls).await;
        assert_eq!(commits, vec![Ok(()); 20]);
    });
}
