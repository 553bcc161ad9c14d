//! Shippers that send each numbered batch to one gateway after another, while gateways and nodes fail (S23).

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use client::{AppendOptions, Appender, Bucket, Bytes, Client, Offset, ReadOptions, WidthLimits};
use futures::future::{join, join_all, join4};
use protocol::Fingerprint;
use protocol::messages::admin::FailOver;
use protocol::messages::layout::ListLeases;
use sim_runtime::Machine;
use tallyfs_sim::{Cluster, Settings, Stop};

const SECOND: Duration = Duration::from_secs(1);
const PATH: &str = "/logs/numbered";
const SHIPPERS: u8 = 4;
const BATCHES: u8 = 40;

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
        if !self.appenders.borrow().contains_key(&shipper) {
            let options =
                AppendOptions { bucket: Some(Bucket::of(&[shipper / 2])), ..AppendOptions::default() };
            let appender = cluster.client().appender_with(PATH, options).await.ok()?;
            self.appenders.borrow_mut().entry(shipper).or_insert(Rc::new(appender));
        }
        let appender = self.appenders.borrow()[&shipper].clone();
        let (digest, deadline) = (Fingerprint::of(&[shipper, number]), runtime::now() + 3 * SECOND);
        let outcome = appender.append_numbered(&[shipper], digest, &batch(shipper, number), deadline).await;
        outcome.ok().map(|outcome| outcome.offsets)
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
async fn ship(cluster: &Rc<Cluster>, gateways: &[Rc<Gateway>], shipper: u8) -> Vec<(Offset, Bytes)> {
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
        runtime::sleep(random.time(SECOND / 100..=SECOND)).await;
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

async fn expect_each_once_in_order(client: &Client, follow: bool) {
    let all = |shipper| (0..BATCHES).flat_map(move |number| batch(shipper, number)).peekable();
    let mut expected: Vec<_> = (0..SHIPPERS).map(all).collect();
    let mut reader = client.reader(PATH, ReadOptions { follow, ..ReadOptions::default() }).await.unwrap();
    while expected.iter_mut().any(|rest| rest.peek().is_some()) {
        let data = reader.next().await.unwrap().expect("a record is missing").data;
        let next = expected[usize::from(data[0])].next();
        assert_eq!(
            Some(&data[..3]),
            next.as_ref().map(|it| &it[..3]),
            "a record is repeated or out of order"
        );
    }
    assert!(follow || reader.next().await.unwrap().is_none(), "a record is repeated");
}

async fn tell(cluster: Rc<Cluster>) {
    let (operator, is_done) = (cluster.operator_client(), Cell::new(false));
    operator.open(PATH, true).await.unwrap();
    let gateway =
        |name| Rc::new(Gateway { machine: cluster.world.machine(name), appenders: RefCell::default() });
    let gateways = ["gateway1", "gateway2", "gateway3"].map(gateway);
    let shipping = async {
        let answers = join_all((0..SHIPPERS).map(|shipper| ship(&cluster, &gateways, shipper))).await;
        is_done.set(true);
        answers.concat()
    };
    let failing_gateways = join_all(gateways[1..].iter().map(async |gateway| {
        while !is_done.get() {
            gateway.fail(&cluster).await;
            runtime::sleep(SECOND / 2).await;
        }
    }));
    let failing_nodes = async {
        while !is_done.get() {
            disturb_cluster(&cluster, &operator).await;
        }
    };
    let following = expect_each_once_in_order(&operator, true);
    let (answers, ..) = join4(shipping, failing_gateways, failing_nodes, following).await;
    runtime::sleep(30 * SECOND).await;
    let at_offsets = async {
        for (offset, data) in answers {
            assert_eq!(operator.read_at(PATH, offset).await.unwrap().data, data, "at {offset}");
        }
    };
    join(at_offsets, expect_each_once_in_order(&operator, false)).await;
    gateways.iter().for_each(|gateway| std::mem::forget(gateway.appenders.take()));
}

/// Runs a story on a cluster whose leases move often, and gives how many parts were taken over by a second sender.
fn play<F: Future<Output = ()> + 'static>(seed: u64, story: fn(Rc<Cluster>) -> F) -> u64 {
    let mut settings = Settings::plain(16 << 10);
    settings.coordinator.rotation_interval = 5 * SECOND;
    sim_runtime::run(seed, move |world| async move {
        let cluster = Cluster::start(&world, settings).await;
        runtime::sleep(3 * SECOND).await;
        cluster.operator.clone().run(story(cluster)).await;
        world.coverage().get("a numbered batch is taken over").copied().unwrap_or(0)
    })
}

#[test]
fn a_numbered_batch_is_read_once_and_in_order_whichever_gateways_send_it() {
    assert!((8_100_000..8_100_004).map(|seed| play(seed, tell)).sum::<u64>() > 10);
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
            appender.append_numbered(b"", Fingerprint::of(b""), &records[..count], deadline).await.unwrap()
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
