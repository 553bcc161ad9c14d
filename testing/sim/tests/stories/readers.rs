//! Readers and retention under ordinary workloads, at the shipped settings.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use client::{Appender, Client, Error, ReadOptions, Reader, Start};
use futures::future::join_all;
use protocol::messages::housekeeping::{Retention, SetRetention};
use protocol::messages::layout::ListLeases;
use protocol::messages::width::WidthLimits;
use protocol::{Lease, Offset};
use runtime::{now, sleep};
use sim_runtime::Conditions;
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

const PATH: &str = "/queues/0";
const SECOND: Duration = Duration::from_secs(1);

fn tell(settings: Settings, story: impl AsyncFn(&Rc<Cluster>, Client) + Copy + Send + 'static) {
    Story::on(settings).run(async move |cluster| {
        sleep(2 * SECOND).await;
        story(&cluster, cluster.client()).await
    });
}

async fn set_width(client: &Client, min: u32) {
    client.set_width_limits(PATH, Some(WidthLimits { min, ..WidthLimits::default() })).await.unwrap();
}

async fn leases(cluster: &Cluster, client: &Client) -> Vec<Lease> {
    let list = client.call(&ListLeases { file: cluster.files()[0].id }).await.unwrap();
    list.leases.into_iter().map(|unsealed| unsealed.lease).collect()
}

async fn write(cluster: &Cluster, writer: &Appender, bytes: usize) -> Offset {
    cluster.append(writer, vec![b'r'; bytes].into()).await.unwrap().await.unwrap()
}

/// A writer on each of the file's leases, lowest first.
async fn one_writer_each(cluster: &Cluster, client: &Client) -> Vec<Appender> {
    write(cluster, &client.appender(PATH).await.unwrap(), 1).await;
    let mut writers = Vec::new();
    for lease in leases(cluster, client).await {
        loop {
            let writer = client.appender(PATH).await.unwrap();
            let index = cluster.chunk_size().index_of(write(cluster, &writer, 1).await);
            if (lease.first..lease.limit).contains(&index) {
                break writers.push(writer);
            }
        }
    }
    writers
}

async fn count(mut reader: Reader) -> usize {
    let mut records = 0;
    while reader.next().await.unwrap().is_some() {
        records += 1;
    }
    records
}

/// Appends twenty records, four to a chunk of 1 MiB, and returns their offsets.
async fn fill_chunks(cluster: &Cluster, writer: &Appender) -> Vec<Offset> {
    let mut offsets = Vec::new();
    for _ in 0..20 {
        offsets.push(write(cluster, writer, 250_000).await);
    }
    offsets
}

async fn trim(cluster: &Cluster, client: &Client, before: Offset) -> Offset {
    cluster.release(&cluster.files()[0], before);
    client.trim(PATH, &client::Stop::Seek(before)).await.unwrap()
}

#[test]
fn a_follower_that_has_had_no_record_is_told_of_a_trim_of_records_that_came_after_it() {
    for (old_records, last) in [(0, None), (0, Some(10)), (1, Some(0)), (1, Some(1))] {
        tell(Settings::plain(1 << 20), async move |cluster, client| {
            let writer = client.appender(PATH).await.unwrap();
            join_all((0..old_records).map(|_| write(cluster, &writer, 1))).await;
            let from = last.map_or(Start::Beginning, Start::Last);
            let options = ReadOptions { from, follow: true, ..ReadOptions::default() };
            let mut follower = client.reader(PATH, options).await.unwrap();
            let start = trim(cluster, &client, fill_chunks(cluster, &writer).await[8]).await;
            let first = follower.next().await.map(|record| record.unwrap().offset);
            assert_eq!(first, Err(Error::Trimmed { start }), "from the last {last:?} of {old_records}");
        });
    }
}

#[test]
fn neither_a_read_of_the_last_records_nor_its_cursor_passes_a_trim() {
    tell(Settings::plain(1 << 20), async |cluster, client| {
        let writer = client.appender(PATH).await.unwrap();
        let old = fill_chunks(cluster, &writer).await;
        let open = |from| client.reader(PATH, ReadOptions { from, ..ReadOptions::default() });
        let (mut early, mut late) =
            (open(Start::Last(20)).await.unwrap(), open(Start::Last(20)).await.unwrap());
        let start = trim(cluster, &client, old[8]).await;
        assert_eq!(early.next().await, Err(Error::Trimmed { start }));
        assert_eq!(count(open(Start::Last(20)).await.unwrap()).await, 12);

        let start = trim(cluster, &client, fill_chunks(cluster, &writer).await[8]).await;
        assert_eq!(late.next().await, Err(Error::Trimmed { start }));
        let next = open(Start::Cursor(late.cursor())).await.unwrap().next().await;
        assert_eq!(next.map(|record| record.unwrap().offset), Err(Error::Trimmed { start }));
    });
}

/// The writer has no acknowledgements, so it resends all twenty records, and a trim takes the first copies of eight.
#[test]
fn below_level_3_a_trim_between_first_copies_stops_a_scan_and_the_checkers_accept_that() {
    let mut settings = Settings::plain(1 << 14);
    settings.cluster.level = protocol::level::Level(2).into();
    tell(settings, async |cluster, client| {
        let writer = client.appender(PATH).await.unwrap();
        write(cluster, &writer, 1).await;
        let [primary, ..] = cluster.replicas(&leases(cluster, &client).await[0]);
        cluster.world.network().cut(&primary.machine, &cluster.operator);
        let failing_over = async {
            sleep(SECOND / 5).await;
            cluster.world.network().reset_connections(&primary.machine, 1);
            primary.stop(Stop::PowerCut);
            cluster.world.network().heal();
            primary.restart();
        };
        futures::join!(join_all((0..20).map(|_| write(cluster, &writer, 4000))), failing_over);
        trim(cluster, &client, Offset(2 << 14)).await;

        let scanned = cluster.scan(&cluster.files()[0], Start::Beginning).await;
        assert!(matches!(scanned, Err(Error::OutOfOrder { .. })), "{scanned:?}");
        cluster.run_liveness_phase().await;
    });
}

#[test]
fn a_split_above_a_provisional_seal_does_not_grow_with_the_open_leases() {
    let mut settings = Settings { disks_by_server: vec![1; 9], ..Settings::plain(1 << 20) };
    // A slow disk wouldn't hold up a copy that is served from memory.
    settings.chunkserver.store.cache_bytes = 0;
    tell(settings, async |cluster, client| {
        set_width(&client, 3).await;
        let writers = one_writer_each(cluster, &client).await;
        let [lowest, ..] = &leases(cluster, &client).await[..] else { unreachable!() };

        // One server dies, and its chunk takes more than 3 s to get a third copy. One frame alone would take only 2.5 s.
        write(cluster, &writers[0], 1).await;
        let [primary, near, far] = cluster.replicas(lowest);
        [&near, &far].iter().for_each(|server| server.disks[0].1.set_read_rate(Some(20)));
        primary.stop(Stop::Crash);
        write(cluster, &writers[0], 1).await;
        let splits = client.splits(PATH, 1).await.unwrap();
        assert_eq!(cluster.leaders_catalog().provisional_seals().count(), 1);
        [&near, &far].iter().for_each(|server| server.disks[0].1.set_read_rate(None));
        sleep(20 * SECOND).await;

        let read = async || {
            let counting =
                splits.iter().map(async |split| count(client.read_split(split).await.unwrap()).await);
            join_all(counting).await.into_iter().sum::<usize>()
        };
        let records = count(client.reader(PATH, ReadOptions::default()).await.unwrap()).await;
        assert_eq!(read().await, records);
        for _ in 0..10 {
            join_all(writers.iter().map(|writer| write(cluster, writer, 1))).await;
        }
        assert_eq!(read().await, records);
    });
}

#[test]
fn the_last_records_are_read_by_a_reader_that_cannot_reach_the_primary_of_many_leases() {
    for width in [1, 4, 8, 12, 16] {
        let settings = Settings { disks_by_server: vec![1; 3], ..Settings::plain(1 << 20) };
        tell(settings, async move |cluster, client| {
            set_width(&client, width).await;
            write(cluster, &client.appender(PATH).await.unwrap(), 1).await;
            let leases = leases(cluster, &client).await;
            let led_by = |server: &Node| leases.iter().filter(|it| it.primary().addr == server.addr).count();
            let server = cluster.servers.iter().max_by_key(|server| led_by(server)).unwrap();
            cluster.world.network().cut(&server.machine, &cluster.operator);

            let options = ReadOptions { from: Start::Last(1), ..ReadOptions::default() };
            assert_eq!(count(cluster.client().reader(PATH, options).await.unwrap()).await, 1);
        });
    }
}

#[test]
fn a_slow_lease_holds_back_retention_and_offset_order_for_a_minute_or_two() {
    const LIMIT: u64 = 1 << 20;
    const BYTES_PER_SECOND: u64 = 20_000;
    tell(Settings::plain(256 << 10), async |cluster, client| {
        set_width(&client, 2).await;
        let (node, retention) = (cluster.files()[0].id, Some(Retention::new(None, Some(LIMIT))));
        client.change(&SetRetention { path: PATH.parse().unwrap(), node, retention }).await.unwrap();
        cluster.release(&cluster.files()[0], Offset(u64::MAX));
        let [slow, busy] = one_writer_each(cluster, &client).await.try_into().ok().unwrap();
        let options = ReadOptions { follow: true, offset_order: true, ..ReadOptions::default() };
        let mut follower = client.reader(PATH, options).await.unwrap();

        let (began, lag, most_bytes) = (now(), Cell::new(Duration::MAX), Cell::new(0));
        let following = async {
            while follower.next().await.unwrap().unwrap().writer != busy.writer() {}
            lag.set(began.elapsed());
        };
        let writing = async {
            for second in 0..15 * 60 {
                write(cluster, &busy, BYTES_PER_SECOND as usize).await;
                if second % 10 == 0 {
                    write(cluster, &slow, 100).await;
                    let bytes = client.stat(PATH).await.unwrap().file.unwrap().payload_bytes;
                    most_bytes.set(most_bytes.get().max(bytes));
                }
                sleep(SECOND).await;
            }
        };
        futures::join!(following, writing);
        let (lag, excess) = (lag.get(), Duration::from_secs((most_bytes.get() - LIMIT) / BYTES_PER_SECOND));
        println!("offset order lagged by {lag:?}, and retention kept {excess:?} of traffic too much");
        assert!(lag < 150 * SECOND && excess < 150 * SECOND);
    });
}

/// Leases that are granted after this one has ended wait for it (W3), so the follower of a whole file can go no faster.
#[test]
fn a_follower_that_is_behind_in_one_lease_reads_it_faster_than_one_connection_could() {
    const RECORDS: usize = 20;
    const RECORD_BYTES: usize = 100_000;
    const WINDOW_BYTES: usize = 4000;
    const LATENCY: Duration = Duration::from_millis(1);
    for width in [1, 16] {
        let mut settings = Settings::plain(4 << 20);
        settings.client.read_bytes = 32 << 10;
        tell(settings, async move |cluster, client| {
            set_width(&client, width).await;
            let writer = client.appender(PATH).await.unwrap();
            for _ in 0..RECORDS {
                write(cluster, &writer, RECORD_BYTES).await;
            }
            cluster.world.network().set_conditions(Conditions {
                latency: LATENCY..=LATENCY,
                window_bytes: WINDOW_BYTES,
                ..Conditions::default()
            });

            let options = ReadOptions { follow: true, ..ReadOptions::default() };
            let mut follower = client.reader(PATH, options).await.unwrap();
            let began = now();
            for _ in 0..RECORDS {
                follower.next().await.unwrap().unwrap();
            }
            let (took, by_one) = (began.elapsed(), LATENCY * (RECORDS * RECORD_BYTES / WINDOW_BYTES) as u32);
            println!("at width {width} it took {took:?}, and one connection would take {by_one:?}");
            assert!(took < by_one * 3 / 4);
        });
    }
}

/// The same trim drops its own leap from a narrow file, so the checkers can't go by that.
#[test]
fn a_trim_of_a_skipped_lease_stops_a_resumed_reader_at_a_resend_and_the_checkers_accept_that() {
    crate::hidden_losses::story::usual().tell(async |cluster, client| {
        let writer = client.appender(PATH).await.unwrap();
        write(cluster, &writer, 1).await;
        let lease = leases(cluster, &client).await.remove(0);
        let servers = cluster.replicas(&lease);
        servers.iter().for_each(|it| it.stop(Stop::PowerCut));
        let resend = write(cluster, &writer, 1).await;
        crate::hidden_losses::story::forget(&client, &servers).await;
        trim(cluster, &client, cluster.chunk_size().start_of(lease.limit)).await;

        let from = Start::Number(client.numbers(PATH).await.unwrap().start);
        let mut reader = client.reader(PATH, ReadOptions { from, ..ReadOptions::default() }).await.unwrap();
        let stop = reader.next().await.unwrap_err();
        assert_eq!(stop, Error::MayRepeat { offset: resend });
        cluster.check_reader_error(&cluster.files()[0], &stop);
    });
}

/// A stopped coordinator's catalog still has the lease as skipped, though it was sealed before the trim.
#[test]
#[should_panic(expected = "was wrongly told")]
fn the_checkers_accept_no_stop_at_a_resend_after_a_trim_of_a_lease_that_was_sealed_first() {
    crate::hidden_losses::story::usual().tell(async |cluster, client| {
        let writer = client.appender(PATH).await.unwrap();
        write(cluster, &writer, 1).await;
        let lease = leases(cluster, &client).await.remove(0);
        let servers = cluster.replicas(&lease);
        servers.iter().for_each(|it| it.stop(Stop::PowerCut));
        let resend = write(cluster, &writer, 1).await;
        let follower = cluster.coordinators.iter().find(|it| !Rc::ptr_eq(it, cluster.leader())).unwrap();
        follower.stop(Stop::PowerCut);
        servers.iter().for_each(|it| it.restart());
        let start = cluster.chunk_size().start_of(lease.limit + 1);
        while write(cluster, &writer, cluster.chunk_size().bytes() as usize / 8).await < start {}
        sleep(30 * SECOND).await;
        trim(cluster, &client, start).await;

        assert_eq!(count(client.reader(PATH, ReadOptions::default()).await.unwrap()).await, 1);
        cluster.check_reader_error(&cluster.files()[0], &Error::MayRepeat { offset: resend });
    });
}
