//! The plainest use of the Rust client, as the yardstick for `cargo xtask bench edges`. Prints the seconds it took.
//!
//! `plain COORDINATOR append|lone|read PATH RECORDS BYTES`

use anyhow::{Result, bail, ensure};
use client::{Bytes, Client, ReadOptions};

#[tokio::main(worker_threads = 1)]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [coordinator, job, path, records, bytes] = &arguments[..] else { bail!("give five arguments") };
    let (records, record) = (records.parse::<usize>()?, Bytes::from(load::incompressible(bytes.parse()?)));
    let client = Client::connect([coordinator.as_str().into()]).await?;
    let start = runtime::now();
    if job == "read" {
        let (mut reader, mut seen) = (client.reader(path, ReadOptions::default()).await?, 0);
        while reader.next().await?.is_some() {
            seen += 1;
        }
        ensure!(seen == records, "read {seen} records of {records}");
    } else {
        let appender = client.appender(path).await?;
        for _ in 0..records {
            let ack = appender.append(record.clone()).await?;
            if job == "lone" {
                ack.await?;
            }
        }
        appender.flush().await?;
    }
    println!("{}", (runtime::now() - start).as_secs_f64());
    Ok(())
}
