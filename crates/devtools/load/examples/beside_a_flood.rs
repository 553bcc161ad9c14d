//! The latency of a quiet file whose client is also flooding twelve others.
//!
//! Give it the coordinators of a cluster that can't keep up. With `--one-connection` after them, no file counts as busy.

use std::error::Error;
use std::time::Duration;

use bytes::Bytes;
use client::{Client, Config};
use runtime::Task;

const WARMUP: Duration = Duration::from_secs(3);
const INTERVAL: Duration = Duration::from_millis(10);

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let addrs: Vec<_> = arguments.next().ok_or("name the coordinators")?.split(',').map(Into::into).collect();
    let mut config = Config::default();
    if arguments.next().is_some_and(|flag| flag == "--one-connection") {
        config.flood_bytes = usize::MAX;
    }
    let client = Client::new(addrs, config);
    let (mut floods, mut quiet) = (Vec::new(), Vec::new());
    for file in 0..12 {
        let appender = client.appender(&format!("/flood/{file}")).await?;
        let record = Bytes::from(vec![1; 64 << 10]);
        floods.push(Task::spawn(async move { while appender.append(record.clone()).await.is_ok() {} }));
        // Several, so that some share a primary with a flood.
        quiet.push(client.appender(&format!("/quiet/{file}")).await?);
    }
    runtime::sleep(WARMUP).await;

    let mut waits = Vec::new();
    for appender in quiet.iter().cycle().take(400) {
        let (sent, ack) = (runtime::now(), appender.append(vec![2; 2 << 10]).await?);
        waits.push(Task::spawn(async move { ack.await.map(|_| sent.elapsed()) }));
        runtime::sleep(INTERVAL).await;
    }
    let mut latencies = futures::future::try_join_all(waits).await?;
    latencies.sort();
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    println!("quiet files: p50 {p50:.0?}, p99 {p99:.0?}");
    Ok(())
}
