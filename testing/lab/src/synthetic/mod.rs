//! Synthetic chunks (`ballast_chunks` in a scenario): chunks that exist only in the coordinators' table, to give it the
//! size that a large cluster's has.
//!
//! They enter the table as any chunk does. While the real servers take no leases, fake chunkservers take the leases of some
//! files, and each lease is released with as many finished chunks as it covers. Then the fake chunkservers are put in
//! maintenance, so that they get nothing new, and go on answering for what they hold.

pub mod fake_chunkserver;
mod manifest;

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use client::Client;
use futures::{StreamExt, TryStreamExt, stream};
use protocol::frame::HEADER_BYTES;
use protocol::messages::admin::Status;
use protocol::messages::heartbeat::{Progress, Release};
use protocol::messages::housekeeping::{Mode, SetMode};
use protocol::messages::layout::{AwaitLease, LeaseOffer};
use protocol::messages::quotas::{GetQuotas, Resource, SetQuota};
use protocol::{Addr, ChunkDigest, ChunkIndex, ChunkSize, Lease, Version};
use tokio::runtime::Runtime;

use crate::rig::Rig;
use crate::scenario::Cluster;
use fake_chunkserver::FakeOptions;
use manifest::ChunkRange;
pub use manifest::Manifest;

/// The manifest's file name, in the scratch directory.
pub const MANIFEST: &str = "ballast";
/// Bounded because each fake chunkserver takes a few file descriptors.
const FAKE_SERVERS_PER_PROCESS: usize = 500;
/// The replicas that one server holds when 4,000 share 47 million chunks.
const REPLICAS_PER_FAKE_SERVER: u64 = 35_000;
const FILES_AT_ONCE: usize = 256;
const TIMEOUT: Duration = Duration::from_secs(120);

/// The processes that run the fake chunkservers. They are killed when this is dropped.
#[derive(Default)]
pub struct SyntheticChunks {
    processes: Vec<Child>,
    pub addrs: Vec<Addr>,
}

fn fake_servers(cluster: &Cluster) -> usize {
    let needed = (3 * cluster.ballast_chunks).div_ceil(REPLICAS_PER_FAKE_SERVER) as usize;
    cluster.ballast_servers.unwrap_or(if needed == 0 { 0 } else { needed.max(3) })
}

pub fn processes(cluster: &Cluster) -> usize {
    fake_servers(cluster).div_ceil(FAKE_SERVERS_PER_PROCESS)
}

impl SyntheticChunks {
    pub fn load(
        cluster: &Cluster,
        rig: &Rig,
        client: &Client,
        scratch: &Path,
        tokio: &Runtime,
    ) -> Result<Self> {
        let (mut synthetic, count, began) = (Self::default(), fake_servers(cluster), runtime::now());
        if count == 0 {
            return Ok(synthetic);
        }
        let manifest = Manifest::create(&scratch.join(MANIFEST), cluster.ballast_chunks)?;
        for (process, node) in rig.nodes[rig.fake_servers.clone()].iter().enumerate() {
            let options = FakeOptions {
                numbers: process * FAKE_SERVERS_PER_PROCESS
                    ..count.min((process + 1) * FAKE_SERVERS_PER_PROCESS),
                racks: (count / 40).max(3),
                disks_each: cluster.ballast_disks.get(),
                ip: node.ip,
                cluster: rig.addrs(rig.coordinators.clone()),
                manifest: scratch.join(MANIFEST),
            };
            let addrs =
                synthetic.start(&options, node.env(), &rig.logs().join(format!("{}.log", node.name)))?;
            synthetic.addrs.extend(addrs);
        }
        tokio.block_on(until_up(client, count + cluster.servers))?;
        // The real servers stay up, since they are the witnesses of every change.
        let real = rig.addrs(rig.servers.clone());
        tokio.block_on(put_in_maintenance(client, &real))?;
        let chunks_max =
            tokio.block_on(client.call(&GetQuotas))?.chunks.quota.cluster.max(2 * cluster.ballast_chunks);
        tokio.block_on(client.change(&SetQuota {
            resource: Resource::Chunks,
            cluster: Some(chunks_max),
            per_token: None,
        }))?;
        tokio.block_on(fill(client, &manifest, cluster.ballast_chunks, count))?;
        tokio.block_on(set_mode(client, &real, Mode::InService))?;
        tokio.block_on(put_in_maintenance(client, &synthetic.addrs))?;
        let chunks = tokio.block_on(client.call(&Status))?.chunks;
        ensure!(chunks == cluster.ballast_chunks, "the table has {chunks} synthetic chunks");
        eprintln!("{chunks} synthetic chunks on {count} fake chunkservers in {:.1?}", began.elapsed());
        Ok(synthetic)
    }

    fn start(&mut self, options: &FakeOptions, env: Vec<(String, String)>, log: &Path) -> Result<Vec<Addr>> {
        let mut command = Command::new("/proc/self/exe");
        command.arg("fake-chunkservers").arg(serde_json::to_string(options)?).envs(env);
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(std::fs::File::create(log)?);
        let process = self.processes.push_mut(local::process::launch(command)?);
        let lines = BufReader::new(process.stdout.take().expect("it is piped")).lines();
        let addrs: Vec<Addr> =
            lines.take(options.numbers.len()).map_while(Result::ok).map(Addr::from).collect();
        ensure!(
            addrs.len() == options.numbers.len(),
            "the fake chunkservers didn't start: {}",
            crate::rig::exit_reason(log)
        );
        Ok(addrs)
    }

    pub fn exits(&mut self) -> Vec<String> {
        let ended = self.processes.iter_mut().filter_map(|process| process.try_wait().ok()?);
        ended.map(|status| format!("a process of fake chunkservers ended ({status})")).collect()
    }
}

impl Drop for SyntheticChunks {
    fn drop(&mut self) {
        self.processes.iter_mut().for_each(|process| _ = process.kill().and_then(|()| process.wait()));
    }
}

pub async fn until_up(client: &Client, servers: usize) -> Result<()> {
    let deadline = runtime::now() + TIMEOUT;
    loop {
        let up = client.call(&Status).await?.servers_up;
        if up == servers {
            return Ok(());
        }
        ensure!(
            runtime::now() < deadline,
            "{up} servers are up, and loading the synthetic chunks needs {servers}"
        );
        runtime::sleep(Duration::from_millis(100)).await;
    }
}

/// Adds the chunks to the table. There is a file for each fake chunkserver, so that even a few chunks are spread over
/// them.
async fn fill(client: &Client, manifest: &Manifest, chunks: u64, files: usize) -> Result<()> {
    let files = files as u64;
    let fill = |file| fill_file(client, manifest, file, chunks / files + u64::from(file < chunks % files));
    stream::iter(0..files).map(fill).buffer_unordered(FILES_AT_ONCE).try_collect().await
}

async fn fill_file(client: &Client, manifest: &Manifest, number: u64, chunks: u64) -> Result<()> {
    let path = format!("/ballast/{number}");
    let opened = client.open(&path, true).await?;
    let (file, size, mut past) = (opened.file, opened.chunk_size, Version(0));
    // A lease can be sealed empty before its release arrives, so only the table says how far the file has got.
    while let left @ 1.. = chunks - client.stat(&path).await?.file.context("it is a file")?.chunks {
        let Some(LeaseOffer { lease, .. }) = client.call(&AwaitLease { file, past }).await?.pop() else {
            continue;
        };
        let count = left.min((lease.limit.0 - lease.first.0).into()) as u32;
        client.call(&Release { progress: fake_progress(manifest, &lease, count, size)?, idle: true }).await?;
        past = lease.id.version;
    }
    Ok(())
}

/// Has a lease's fake chunkservers hold `count` full chunks of it, and gives what its primary would then report.
pub fn fake_progress(manifest: &Manifest, lease: &Lease, count: u32, size: ChunkSize) -> Result<Progress> {
    let holders = lease.replicas.each_ref().map(|replica| fake_chunkserver::number_of(replica.disk));
    if count > 0 {
        manifest.add(ChunkRange { lease: lease.id, first: lease.first, count, holders })?;
    }
    let (commit, chunks) =
        (size.start_of(ChunkIndex(lease.first.0 + count)), vec![digest(size); count as usize]);
    Ok(Progress { lease: lease.id, commit, first: lease.first, chunks, marks: None.into() })
}

/// The digest of every synthetic chunk, which is nearly full of 64 KiB records.
fn digest(size: ChunkSize) -> ChunkDigest {
    let frame_bytes = (64 << 10) + HEADER_BYTES as u32;
    let records = size.bytes() / frame_bytes;
    ChunkDigest {
        length: records * frame_bytes + HEADER_BYTES as u32,
        checksum: 0,
        records,
        padded: true,
        ..ChunkDigest::default()
    }
}

/// Keeps new leases and copies off these servers.
pub async fn put_in_maintenance(client: &Client, servers: &[Addr]) -> Result<()> {
    let until = SystemTime::now() + Duration::from_secs(100 * 365 * 24 * 3600);
    set_mode(client, servers, Mode::Maintenance { until }).await
}

pub async fn set_mode(client: &Client, servers: &[Addr], mode: Mode) -> Result<()> {
    let set = |addr| async move { client.change(&SetMode { addr, mode }).await };
    Ok(stream::iter(servers.to_vec()).map(set).buffer_unordered(FILES_AT_ONCE).try_collect().await?)
}
