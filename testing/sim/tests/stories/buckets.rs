//! The order of one bucket's records, when each goes through another client, as a shipper's do through several gateways.

use std::rc::Rc;
use std::time::Duration;

use client::{AppendOptions, Bucket, Client, ReadOptions, WidthLimits};
use futures::future::{join, join_all};
use protocol::messages::admin::FailOver;
use protocol::messages::layout::ListLeases;
use tallyfs_sim::{Cluster, Settings};

const SECOND: Duration = Duration::from_secs(1);
const PATH: &str = "/logs/wide";
const SHIPPERS: u8 = 8;
const RECORDS: u8 = 60;

/// Sends each record through one of the clients once the last is acknowledged. Now and then it rests until leases lapse.
async fn ship(cluster: &Cluster, clients: &[Client], shipper: u8) {
    let options = AppendOptions { bucket: Some(Bucket::of(&[shipper])), ..AppendOptions::default() };
    let open = async |client: &Client| client.appender_with(PATH, options.clone()).await.unwrap();
    let mut appenders = join_all(clients.iter().map(open)).await;
    for number in 0..RECORDS {
        let nth = cluster.random().spread(1..=clients.len()) - 1;
        if number % 7 == 0 {
            appenders[nth] = open(&clients[nth]).await;
        }
        appenders[nth].append([shipper, number].repeat(1000)).await.unwrap().await.unwrap();
        runtime::sleep(if number == 3 * shipper { 30 * SECOND } else { SECOND / 2 }).await;
    }
}

/// Splits and merges the file's leases, and fails them over.
async fn reshape(operator: &Client) {
    let file = operator.open(PATH, true).await.unwrap().file;
    for (min, max) in [(4, 8), (2, 2), (1, 1), (3, 3), (8, 8), (1, 3)].repeat(2) {
        operator.set_width_limits(PATH, Some(WidthLimits { min, max })).await.unwrap();
        runtime::sleep(2 * SECOND).await;
        if let Some(unsealed) = operator.call(&ListLeases { file }).await.unwrap().leases.first() {
            let _ = operator.call(&FailOver { lease: unsealed.lease.id }).await;
        }
        runtime::sleep(2 * SECOND).await;
    }
}

async fn expect_order(client: &Client, follow: bool) {
    let mut reader = client.reader(PATH, ReadOptions { follow, ..ReadOptions::default() }).await.unwrap();
    let mut next = [0; SHIPPERS as usize];
    while next != [RECORDS; SHIPPERS as usize] {
        let data = reader.next().await.unwrap().unwrap().data;
        let expected = &mut next[usize::from(data[0])];
        assert_eq!(data[1], *expected, "shipper {} is out of order", data[0]);
        *expected += 1;
    }
}

async fn tell(cluster: Rc<Cluster>) {
    let (operator, clients) = (cluster.operator_client(), [(); 3].map(|()| cluster.client()));
    operator.open(PATH, true).await.unwrap();
    let shipping = join_all((0..SHIPPERS).map(|shipper| ship(&cluster, &clients, shipper)));
    join(join(shipping, reshape(&operator)), expect_order(&operator, true)).await;
    expect_order(&operator, false).await;
}

#[test]
fn a_buckets_records_stay_in_order_through_splits_merges_lapses_and_failovers() {
    for seed in 0..5 {
        sim_runtime::run(seed, move |world| async move {
            let mut settings = Settings::plain(16 << 10);
            settings.coordinator.lease_age_max = 10 * SECOND;
            let cluster = Cluster::start(&world, settings).await;
            runtime::sleep(3 * SECOND).await;
            cluster.operator.clone().run(tell(cluster)).await;
        });
    }
}
