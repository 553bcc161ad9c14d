//! What a batch job waits for before it reads: a snapshot of many busy files, and a start in the middle of a large one.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use client::{Client, ReadOptions, Record, Start};
use load::{Content, Label, Payloads};
use protocol::RecordNumber;

use super::background_load::BackgroundLoad;
use super::latency::LatencyRecorder;
use super::servers::until_no_leases;
use super::{TestCluster, append_one, new_client, show};
use crate::faults::disks;

const PATH: &str = "/large";
const RECORD_BYTES: usize = 1000;
const START_COUNT: usize = 50;
const SNAPSHOT_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct Snapshots {
    /// Each takes 50 records a second
    #[arg(long, default_value_t = 300)]
    files: usize,
}

impl Snapshots {
    pub(super) async fn measure(&self, bench: &TestCluster) -> Result<()> {
        let paths = Vec::from_iter((0..self.files).map(|nth| format!("/busy/{nth}")));
        let (mut load, snapshots) = (BackgroundLoad::default(), LatencyRecorder::default());
        let appends = load.append(&new_client(&bench.rig), &paths).await?;
        let (mut between, mut during) = (Vec::new(), Vec::new());
        for name in (0..SNAPSHOT_COUNT).map(|nth| nth.to_string()) {
            let rested = runtime::now();
            runtime::sleep(Duration::from_millis(500 + runtime::random_below(1000))).await;
            let began = runtime::now();
            snapshots.time(async { Ok(bench.client.create_snapshot("/busy", &name).await?) }).await?;
            between.push(rested..began);
            during.push(began..runtime::now());
        }
        load.stop().await?;
        show("snapshots", snapshots.all());
        show("appends during them", appends.during(&during));
        show("appends between them", appends.during(&between));
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Starts {
    /// The size of the file, as it is appended
    #[arg(long, default_value_t = 20_000)]
    megabytes: u32,
    /// random or text
    #[arg(long, default_value = "random")]
    payload: Content,
}

impl Starts {
    pub(super) async fn measure(&self, bench: &TestCluster) -> Result<()> {
        let (payloads, rig) = (Payloads::of(self.payload, 1), &bench.rig);
        let record_count = u32::try_from(u64::from(self.megabytes) * 1_000_000 / RECORD_BYTES as u64)?;
        let appender = bench.client.appender(PATH).await?;
        for sequence in 0..record_count {
            drop(appender.append(payloads.make(Label { producer: 0, sequence }, RECORD_BYTES)).await?);
        }
        appender.flush().await?;
        until_no_leases(bench).await?;
        time_starts(bench, &payloads, record_count, "").await?;

        // Servers keep their summaries of chunks only in memory.
        rig.kill(&Vec::from_iter(rig.servers.clone()));
        rig.servers.clone().try_for_each(|server| rig.restart(server))?;
        append_one(&bench.client, "/after", RECORD_BYTES).await?;
        time_starts(bench, &payloads, record_count, ", restarted").await
    }
}

/// Times new clients' first records from random numbers and times, with nothing in the page cache at first.
async fn time_starts(bench: &TestCluster, payloads: &Payloads, record_count: u32, when: &str) -> Result<()> {
    let stamp_at = async |from| first_record(&bench.client, from).await?.stamp.context("it has no stamp");
    let (oldest, newest) = (stamp_at(Start::Beginning).await?, stamp_at(Start::Last(1)).await?);
    bench.rig.servers.clone().for_each(|server| disks::drop_cache(&bench.rig.nodes[server].dir));
    let [by_number, by_time] = <[LatencyRecorder; 2]>::default();
    for _ in 0..START_COUNT {
        let number = runtime::random_below(record_count.into());
        let from = Start::Number(RecordNumber(number));
        let record = by_number.time(first_record(&new_client(&bench.rig), from)).await?;
        let label = payloads.verify(&record.data).context("a record is wrong")?;
        ensure!(u64::from(label.sequence) == number, "number {number} gave {label}");

        let time = oldest
            + newest
                .duration_since(oldest)?
                .mul_f64(runtime::random_below(1 << 20) as f64 / f64::from(1 << 20));
        let record = by_time.time(first_record(&new_client(&bench.rig), Start::Time(time))).await?;
        let label = payloads.verify(&record.data).context("a record is wrong")?;
        ensure!(record.stamp >= Some(time), "{label} is from before the time that was asked for");
        if let Some(previous) = label.sequence.checked_sub(1) {
            let stamp = stamp_at(Start::Number(RecordNumber(previous.into()))).await?;
            ensure!(stamp < time, "a start at a time passed the record before {label}");
        }
    }
    show(&format!("at a number{when}"), by_number.all());
    show(&format!("at a time{when}"), by_time.all());
    Ok(())
}

async fn first_record(client: &Client, from: Start) -> Result<Record> {
    let mut reader = client.reader(PATH, ReadOptions { from, ..ReadOptions::default() }).await?;
    reader.next().await?.context("no record follows that start")
}
