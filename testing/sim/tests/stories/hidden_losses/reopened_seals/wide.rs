//! Followers of a wide file.

use super::*;

/// Appends until a record fails or `until` has passed.
async fn keep_writing(client: &Client, bucket: Bucket, give_up_after: Duration, until: runtime::Instant) {
    let options = AppendOptions { give_up_after, bucket: Some(bucket), ..Default::default() };
    let appender = client.appender_with(PATH, options).await.unwrap();
    while runtime::now() < until && appender.append(vec![b'w'; 200]).await.is_ok() {
        sleep(SECOND / 20).await;
    }
    let _ = appender.flush().await;
}

type Sequences = BTreeMap<protocol::WriterId, Vec<protocol::Sequence>>;

async fn read_sequences(
    client: &Client,
    options: ReadOptions,
    mut read: Sequences,
) -> Result<Sequences, Error> {
    let mut reader = client.reader(PATH, options).await.unwrap();
    while let Some(record) = reader.next().await? {
        read.entry(record.writer).or_default().push(record.sequence);
    }
    Ok(read)
}

/// Half of the writers give up during the power cut, and the others resend.
#[test]
fn on_a_wide_file_every_cursor_of_a_follower_ends_up_with_what_a_new_reader_gets_or_is_told() {
    let settings = Settings::plain(CHUNK_BYTES);
    at_level_2(settings).twins().iter().for_each(follow_through_four_reopenings);
}

fn follow_through_four_reopenings(story: &Story) {
    let (mut seed, mut reopened) = (0, 0);
    while reopened < 4 {
        assert!(seed < 12, "too few of the power cuts left a primary ahead");
        let was_ahead = story.clone().seed(seed).tell(async |cluster, client| {
            client.set_width_limits(PATH, Some(WidthLimits { min: 3, max: 3 })).await.unwrap();
            let since = Start::Time(runtime::wall_time() - SECOND);
            let until = runtime::now() + 2 * SECOND;
            let patience = [SECOND / 2, 60 * SECOND].into_iter().cycle();
            let writers =
                Bucket::all().zip(patience).map(|(bucket, time)| keep_writing(&client, bucket, time, until));
            let cutting = async {
                sleep(SECOND).await;
                let leases = client.call(&ListLeases { file: cluster.files()[0].id }).await.unwrap().leases;
                let lease = &cluster.random().pick(&leases).lease;
                let [primary, secondaries @ ..] = cluster.replicas(lease);
                let others = secondaries.each_ref().map(|it| it.machine.clone());
                cluster.world.network().partition(std::slice::from_ref(&primary.machine), &others);
                sleep(SECOND / 10).await;
                cluster.servers.iter().for_each(|server| server.stop(Stop::PowerCut));
                let stored_bytes = |node: &Node| -> usize {
                    let replicas =
                        (0..).map_while(|nth| node.stored_replica(lease.id.handle(lease.first + nth)));
                    replicas.map(|replica| replica.length).sum()
                };
                // If the partition caught a batch's acknowledgements, the primary held the later records back in memory.
                let is_ahead = secondaries.iter().all(|it| stored_bytes(it) < stored_bytes(&primary));
                let late = LateDisks(vec![(primary.clone(), primary.images())]);
                primary.disks[0].1.wipe();
                sleep(SECOND).await;
                cluster.world.network().heal();
                cluster.servers.iter().for_each(|server| server.restart());
                (late, is_ahead)
            };
            let mut follower = client.reader(PATH, following()).await.unwrap();
            let (mut had, mut cursors) = (Sequences::new(), Vec::new());
            let mut follow = async || {
                while let Ok(record) = runtime::timeout(60 * SECOND, follower.next()).await {
                    let record = match record {
                        Err(Error::Missed { .. }) => return true,
                        record => record.unwrap().unwrap(),
                    };
                    had.entry(record.writer).or_default().push(record.sequence);
                    if cluster.random().one_in(25) {
                        cursors.push((had.clone(), saved(&follower)));
                    }
                }
                false
            };
            let (_, (late, is_ahead), was_stopped) =
                tokio::join!(futures::future::join_all(writers), cutting, follow());
            late.mount().await;
            let is_reopened = follow().await;

            assert!(!was_stopped && (is_reopened || !is_ahead), "no seal was reopened");
            let all = read_sequences(&client, ReadOptions::default(), Sequences::new()).await.unwrap();
            // Such a reader's head begins beyond the first leases, though it has yet to read them.
            let from_a_time = ReadOptions { from: since, ..ReadOptions::default() };
            assert_eq!(read_sequences(&client, from_a_time, Sequences::new()).await.as_ref(), Ok(&all));
            cursors.push((had, saved(&follower)));
            for (had, cursor) in cursors {
                let mut read = read_sequences(&client, resuming(&cursor), had.clone()).await;
                if is_reopened && matches!(read, Err(Error::Missed { .. })) {
                    let lenient = ReadOptions { allow_repeats: true, ..resuming(&cursor) };
                    read = read_sequences(&client, lenient, had).await;
                    for sequences in read.iter_mut().flat_map(Sequences::values_mut) {
                        sequences.sort();
                        sequences.dedup();
                    }
                }
                assert_eq!(read.as_ref(), Ok(&all), "from {cursor}");
            }
            is_ahead
        });
        reopened += u32::from(was_ahead);
        seed += 1;
    }
}
