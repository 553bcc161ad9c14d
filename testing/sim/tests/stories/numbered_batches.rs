//! Shippers that send each numbered batch to one gateway after another, while gateways and nodes fail (S23).

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use client::{
    AppendOptions, Appender, Bucket, Bytes, Client, Error, Offset, ReadOptions, Start, WidthLimits,
};
use futures::future::{join, join_all, join4};
use protocol::messages::admin::FailOver;
use protocol::messages::batches::{BatchId, ClaimBatch, FirstRecord, RETRY_WINDOW};
use protocol::messages::housekeeping::Keep;
use protocol::messages::layout::ListLeases;
use protocol::messages::producers::{BadEpoch, ProducerEpoch};
use protocol::{Fingerprint, Sequence, WriterId};
use sim_runtime::Machine;
use tallyfs_sim::{Cluster, QueueFile, Settings, Stop};

const SECOND: Duration = Duration::from_secs(1);
const PATH: &str = "/logs/numbered";
const SHIPPERS: u8 = 4;
const BATCHES: u8 = 40;
const UNPACED_BATCHES: u32 = 1000;

/// A process that keeps an appender for each shipper, as a gateway does for each bucket.
struct Gateway {
    machine: Machine,
    appenders: RefCell<BTreeMap<u8, Rc<Appender>>>,
}

/// Some batches take several requests, and some of those span chunks.
fn batch(shipper: u8, number: u8) -> Vec<Bytes> {
    let record = |index| [shipper, number, index].repeat(1 + 100 * usize::from(index)).into();
    (0..[1, 3, 13][usize::from(number % 3)]).map(record).collect()
}

impl Gateway {
    async fn post(self: Rc<Self>, cluster: Rc<Cluster>, shipper: u8, number: u8) -> Option<Vec<Offset>> {
        self.post_under(None, cluster, shipper, number).await?.ok()
    }

    async fn post_under(
        self: Rc<Self>,
        epoch: Option<ProducerEpoch>,
        cluster: Rc<Cluster>,
        shipper: u8,
        number: u8,
    ) -> Option<Result<Vec<Offset>, Error>> {
        if !self.appenders.borrow().contains_key(&shipper) {
            let options =
                AppendOptions { bucket: Some(Bucket::of(&[shipper / 2])), ..AppendOptions::default() };
            let appender = cluster.client().appender_with(PATH, options).await.ok()?;
            self.appenders.borrow_mut().entry(shipper).or_insert(Rc::new(appender));
        }
        let appender = self.appenders.borrow()[&shipper].clone();
        let (digest, deadline) = (Fingerprint::of(&[shipper, number]), runtime::now() + 3 * SECOND);
        let outcome =
            appender.append_numbered(&[shipper], epoch, digest, &batch(shipper, number), deadline).await;
        Some(outcome.map(|outcome| outcome.offsets))
    }

    /// Stops it at any await.
    async fn fail(&self, cluster: &Cluster) {
        let random = cluster.random();
        _ = runtime::timeout(SECOND, self.machine.steps(random.between(1..=60) as u64)).await;
        if random.one_in(2) {
            self.machine.pause();
            runtime::sleep(random.time(SECOND / 10..=6 * SECOND)).await;
            return self.machine.resume();
        }
        let appenders = self.appenders.take();
        if random.one_in(2) {
            self.machine.crash()
        } else {
            self.machine.cut_power()
        }
        std::mem::forget(appenders);
    }
}

/// Sends each batch until it is answered, and now and then again, or an older one. It gives every offset that it was told.
async fn ship(
    cluster: &Rc<Cluster>,
    gateways: &[Rc<Gateway>],
    shipper: u8,
    pause_max: Duration,
) -> Vec<(Offset, Bytes)> {
    let (random, mut answers) = (cluster.random(), Vec::new());
    let post = async |number| {
        let gateway = random.pick(gateways);
        let posting = gateway.machine.spawn(gateway.clone().post(cluster.clone(), shipper, number));
        let offsets = runtime::timeout(random.time(SECOND / 1000..=SECOND), posting).await.ok()???;
        Some(offsets.into_iter().zip(batch(shipper, number)))
    };
    for number in 0..BATCHES {
        loop {
            if let Some(offsets) = post(number).await {
                answers.extend(offsets);
                break;
            }
            runtime::sleep(random.time(SECOND / 1000..=SECOND / 10)).await;
        }
        if random.one_in(2) {
            answers.extend(post(number.saturating_sub(random.below(3) as u8)).await.into_iter().flatten());
        }
        runtime::sleep(random.time(SECOND / 100..=pause_max)).await;
    }
    answers
}

async fn disturb_cluster(cluster: &Cluster, operator: &Client) {
    let random = cluster.random();
    runtime::sleep(random.time(SECOND / 10..=3 * SECOND)).await;
    let node = match random.below(6) {
        0 => cluster.leader().clone(),
        1 => random.pick(&cluster.servers).clone(),
        2 | 3 => {
            let width = *random.pick(&[1, 1, 2, 4]);
            _ = operator.set_width_limits(PATH, Some(WidthLimits { min: width, max: width })).await;
            return;
        }
        _ => {
            let file = operator.open(PATH, false).await.unwrap().file;
            for unsealed in operator.call(&ListLeases { file }).await.unwrap().leases.iter().take(1) {
                _ = operator.call(&FailOver { lease: unsealed.lease.id }).await;
            }
            return;
        }
    };
    node.stop(Stop::Crash);
    runtime::sleep(random.time(SECOND / 10..=3 * SECOND)).await;
    node.restart();
    runtime::sleep(2 * SECOND).await;
}

/// What has yet to be read of each shipper.
struct Expected(Vec<VecDeque<Bytes>>);

impl Expected {
    fn all() -> Self {
        let all = |shipper| (0..BATCHES).flat_map(move |number| batch(shipper, number)).collect();
        Self((0..SHIPPERS).map(all).collect())
    }

    fn is_empty(&self) -> bool {
        self.0.iter().all(VecDeque::is_empty)
    }

    fn take(&mut self, data: &[u8]) {
        let next = self.0[usize::from(data[0])].pop_front();
        let next = next.as_ref().map(|it| &it[..3]);
        assert_eq!(Some(&data[..3]), next, "a record is repeated or out of order");
    }
}

async fn expect_each_once_in_order(client: &Client, follow: bool) {
    let mut expected = Expected::all();
    let mut reader = client.reader(PATH, ReadOptions { follow, ..ReadOptions::default() }).await.unwrap();
    while !expected.is_empty() {
        expected.take(&reader.next().await.unwrap().expect("a record is missing").data);
    }
    assert!(follow || reader.next().await.unwrap().is_none(), "a record is repeated");
}

/// Reads a few records with each reader, and trims to its cursor.
async fn consume(cluster: &Cluster) {
    let config = client::Config { resend_window: 20 * SECOND, ..Default::default() };
    let client = Client::with_credentials(cluster.coordinator_addrs(), config, None);
    let (mut expected, mut from, mut start) = (Expected::all(), Start::Beginning, Offset(0));
    while !expected.is_empty() {
        let options = ReadOptions { from, follow: true, ..ReadOptions::default() };
        let mut reader = client.reader(PATH, options).await.unwrap();
        for _ in 0..cluster.random().between(1..=8) {
            if !expected.is_empty() {
                expected.take(&reader.next().await.unwrap().unwrap().data);
            }
        }
        let trim = client.prepare_trim(PATH, &client::Stop::Cursor(reader.cursor())).await.unwrap();
        let Keep::From(offset) = trim.keep else { panic!("{trim:?}") };
        cluster.release(&QueueFile { path: PATH.to_owned(), id: trim.file }, offset);
        start = client.change(&trim).await.unwrap();
        from = Start::Cursor(reader.cursor());
    }
    assert!(start > Offset(0), "nothing was trimmed");
}

/// Follows from the end, again and again.
async fn look_at_the_end(client: &Client, is_done: &Cell<bool>) {
    while !is_done.get() {
        let options = ReadOptions { from: Start::End, follow: true, ..ReadOptions::default() };
        let mut reader = client.reader(PATH, options).await.unwrap();
        let (mut newest, until) = (BTreeMap::new(), runtime::now() + SECOND);
        while let Ok(record) = runtime::timeout_at(until, reader.next()).await {
            let data = record.unwrap().unwrap().data;
            let place = (data[1], data[2]);
            assert!(newest.insert(data[0], place) < Some(place), "a record is repeated or out of order");
        }
    }
}

fn start_gateways(cluster: &Cluster) -> [Rc<Gateway>; 3] {
    let gateway =
        |name| Rc::new(Gateway { machine: cluster.world.machine(name), appenders: RefCell::default() });
    ["gateway1", "gateway2", "gateway3"].map(gateway)
}

/// Ships every batch while `read` runs, and gives the offsets that the shippers were told.
async fn ship_through_faults(
    cluster: &Rc<Cluster>,
    pause_max: Duration,
    read: impl AsyncFnOnce(),
) -> Vec<(Offset, Bytes)> {
    let (operator, is_done) = (cluster.operator_client(), Cell::new(false));
    operator.open(PATH, true).await.unwrap();
    let gateways = start_gateways(cluster);
    let shipping = async {
        let answers =
            join_all((0..SHIPPERS).map(|shipper| ship(cluster, &gateways, shipper, pause_max))).await;
        is_done.set(true);
        answers.concat()
    };
    let failing_gateways = join_all(gateways[1..].iter().map(async |gateway| {
        while !is_done.get() {
            gateway.fail(cluster).await;
            runtime::sleep(SECOND / 2).await;
        }
    }));
    let failing_nodes = async {
        while !is_done.get() {
            disturb_cluster(cluster, &operator).await;
        }
    };
    let reading = join(read(), look_at_the_end(&operator, &is_done));
    let (answers, ..) = join4(shipping, failing_gateways, failing_nodes, reading).await;
    gateways.iter().for_each(|gateway| std::mem::forget(gateway.appenders.take()));
    answers
}

async fn tell(cluster: Rc<Cluster>) {
    let operator = cluster.operator_client();
    let answers =
        ship_through_faults(&cluster, SECOND, async || expect_each_once_in_order(&operator, true).await)
            .await;
    runtime::sleep(30 * SECOND).await;
    let at_offsets = async {
        for (offset, data) in answers {
            assert_eq!(operator.read_at(PATH, offset).await.unwrap().data, data, "at {offset}");
        }
    };
    join(at_offsets, expect_each_once_in_order(&operator, false)).await;
}

/// Runs a story on a cluster whose leases move often, and gives how many parts were taken over by a second sender.
fn play<F: Future<Output = ()> + 'static>(seed: u64, story: fn(Rc<Cluster>) -> F) -> u64 {
    play_with(Settings::plain(16 << 10), seed, story)
}

fn play_with<F: Future<Output = ()> + 'static>(
    mut settings: Settings,
    seed: u64,
    story: fn(Rc<Cluster>) -> F,
) -> u64 {
    settings.coordinator.unpaced_batches = UNPACED_BATCHES;
    settings.coordinator.lease_age_max = 5 * SECOND;
    sim_runtime::run(seed, move |world| async move {
        let cluster = Cluster::start(&world, settings).await;
        runtime::sleep(3 * SECOND).await;
        cluster.operator.clone().run(story(cluster)).await;
        world.coverage().get("a numbered batch is taken over").copied().unwrap_or(0)
    })
}

/// Runs a shipper again and again. Each run sends the very same batches under the same numbers, and the run before it then
/// tries a new one.
async fn restart_shipper(cluster: &Rc<Cluster>, gateways: &[Rc<Gateway>], runs: usize) {
    let (random, client) = (cluster.random(), cluster.client());
    let post = async |epoch, number| loop {
        let gateway = random.pick(gateways);
        let posting =
            gateway.machine.spawn(gateway.clone().post_under(Some(epoch), cluster.clone(), 0, number));
        match runtime::timeout(random.time(SECOND / 1000..=SECOND), posting).await {
            Ok(Some(Some(answer @ (Ok(_) | Err(Error::BadEpoch(_)))))) => return answer,
            _ => runtime::sleep(SECOND / 10).await,
        }
    };
    let mut previous = None;
    for _ in 0..runs {
        let epoch = client.register_producer(&[0]).await.unwrap();
        for number in [0, 1, 2, random.below(3) as u8] {
            post(epoch, number).await.unwrap();
            runtime::sleep(random.time(SECOND / 100..=SECOND)).await;
        }
        if let Some(previous) = previous.replace(epoch) {
            post(previous, 2).await.unwrap();
            assert_eq!(post(previous, 5).await, Err(Error::BadEpoch(BadEpoch::Fenced)));
        }
    }
}

#[test]
fn each_run_of_a_producer_is_read_once_and_fences_the_run_before() {
    const RUNS: usize = 20;
    for seed in 0..6 {
        play(seed, |cluster| async move {
            let operator = cluster.operator_client();
            operator.open(PATH, true).await.unwrap();
            let gateways = start_gateways(&cluster);
            let is_done = Cell::new(false);
            let shipping = async {
                restart_shipper(&cluster, &gateways, RUNS).await;
                is_done.set(true);
            };
            let failing = async {
                while !is_done.get() {
                    join(gateways[1].fail(&cluster), disturb_cluster(&cluster, &operator)).await;
                }
            };
            join(shipping, failing).await;
            gateways.iter().for_each(|gateway| std::mem::forget(gateway.appenders.take()));

            let mut reader = operator.reader(PATH, ReadOptions::default()).await.unwrap();
            for expected in (0..RUNS).flat_map(|_| 0..3).flat_map(|number| batch(0, number)) {
                assert_eq!(
                    reader.next().await.unwrap().expect("a record is missing").data[..3],
                    expected[..3]
                );
            }
            assert!(
                reader.next().await.unwrap().is_none(),
                "a record is repeated, or a fenced one was stored"
            );
        });
    }
}

#[test]
fn a_numbered_batch_is_read_once_and_in_order_whichever_gateways_send_it() {
    assert!((8_100_000..8_100_004).map(|seed| play(seed, tell)).sum::<u64>() > 10);
}

#[test]
fn every_gateway_makes_the_same_packs_of_a_numbered_batch() {
    let play_packed = |seed| {
        let mut settings = Settings::plain(16 << 10);
        settings.client = client::Config::default();
        play_with(settings, seed, tell)
    };
    assert!((8_100_000..8_100_002).map(play_packed).sum::<u64>() > 0);
}

#[test]
fn a_consumer_that_trims_to_its_cursor_is_stopped_by_no_numbered_batch() {
    play(8_150_000, |cluster| async move {
        ship_through_faults(&cluster, 8 * SECOND, async || consume(&cluster).await).await;
    });
}

/// The first part of the batch is claimed five minutes before the rest, and so is forgotten first.
#[test]
fn a_batch_whose_first_part_is_forgotten_is_appended_again_whole() {
    play(8_100_000, |cluster| async move {
        let options = AppendOptions { bucket: Some(Bucket::of(b"")), ..AppendOptions::default() };
        let appender = cluster.client().appender_with(PATH, options).await.unwrap();
        let records = vec![Bytes::from(vec![0; 3000]); 8];
        let post = async |count| {
            let deadline = runtime::now() + 10 * SECOND;
            appender
                .append_numbered(b"", None, Fingerprint::of(b""), &records[..count], deadline)
                .await
                .unwrap()
        };
        let first_part = post(5).await;
        runtime::sleep(300 * SECOND).await;
        let whole = post(8).await;
        assert_eq!(whole.offsets[..5], first_part.offsets);
        runtime::sleep(310 * SECOND).await;
        let again = post(8).await;
        assert!(!again.is_repeat && [whole.offsets, again.offsets].concat().is_sorted(), "out of order");
    });
}

#[test]
fn a_flood_of_claims_is_paced_and_has_no_batch_forgotten_or_kept_waiting() {
    play(8_150_000, |cluster| async move {
        let options = AppendOptions { bucket: Some(Bucket::of(b"")), ..AppendOptions::default() };
        let appender = cluster.client().appender_with(PATH, options).await.unwrap();
        let is_repeat = async |number| {
            let (digest, deadline) = (Fingerprint::of(&[number]), runtime::now() + 3 * SECOND);
            appender.append_numbered(b"", None, digest, &batch(0, 0), deadline).await.unwrap().is_repeat
        };
        assert!(!is_repeat(0).await);
        let (file, duration) = (appender.file(), RETRY_WINDOW - 10 * SECOND);
        let flooding = cluster.world.machine("flood").spawn({
            let cluster = cluster.clone();
            async move {
                let (client, claims) = (cluster.client(), Cell::new(0));
                let flood = async |_| {
                    while claims.get() < 3 * UNPACED_BATCHES {
                        let number: u64 = runtime::random();
                        let batch = BatchId { file, digest: Fingerprint::of(&number.to_le_bytes()) };
                        let proposed = FirstRecord {
                            writer: WriterId(number),
                            sequence: Sequence(0),
                            is_packed: false.into(),
                        };
                        let claim = client
                            .call(&ClaimBatch {
                                alias: None.into(),
                                epoch: None.into(),
                                batch,
                                bucket: Bucket::of(b""),
                                proposed,
                                producer: None.into(),
                            })
                            .await;
                        claims.set(claims.get() + u32::from(claim.is_ok()));
                    }
                };
                _ = runtime::timeout(duration, join_all((0..32).map(flood))).await;
                claims.get()
            }
        });
        for number in 1..10 {
            runtime::sleep(60 * SECOND).await;
            assert!(!is_repeat(number).await);
        }
        let claims = flooding.await.unwrap();
        assert!(claims.abs_diff(2 * UNPACED_BATCHES) < 50, "{claims} claims were taken");
        assert!(is_repeat(0).await, "a batch was forgotten within ten minutes");

        // Only expiry bounds the table now. Once it has emptied that, nothing is paced.
        runtime::sleep(RETRY_WINDOW + 30 * SECOND).await;
        let began = runtime::now();
        for number in 10..30 {
            assert!(!is_repeat(number).await);
        }
        assert!(began.elapsed() < 10 * RETRY_WINDOW / UNPACED_BATCHES, "expired claims were kept");
    });
}

#[test]
fn a_request_for_an_epoch_that_was_held_up_fences_no_later_run() {
    tallyfs_sim::Story::on(Settings { clients: 1, ..Settings::plain(1 << 20) }).after(3 * SECOND).tell(
        async |cluster, client| {
            let gateway = &cluster.clients[0];
            crate::hidden_losses::story::stop_reports(cluster, gateway);
            let cut_off = cluster.clone();
            let late =
                gateway.machine.spawn(async move { cut_off.client().register_producer(b"till").await });
            runtime::sleep(SECOND).await;
            client.register_producer(b"till").await.unwrap();
            cluster.world.network().heal();
            let late = late.await.unwrap();
            assert!(
                matches!(&late, Err(Error::Unavailable(why)) if why.contains("later request")),
                "{late:?}"
            );
            let racing = (0..4).map(|_| client.register_producer(b"till"));
            futures::future::try_join_all(racing).await.unwrap();
        },
    );
}
