//! What real chunkservers cost when there are many, and how soon one with many replicas is back.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use local::process::Signal;
use protocol::messages::admin::Status;
use protocol::messages::data::Read;

use super::{TestCluster, append_one, new_client, show, until};
use crate::faults::disks;

const MEASUREMENT_DURATION: Duration = Duration::from_secs(10);
const FILES_AT_ONCE: usize = 64;

#[derive(clap::Args)]
pub struct Idle {
    #[arg(long, default_value_t = 1000)]
    servers: usize,
    #[arg(long, default_value_t = 25)]
    racks: usize,
    /// How many files get a record, and so a lease
    #[arg(long, default_value_t = 300)]
    files: usize,
}

impl Idle {
    pub(super) fn cluster(&self) -> String {
        format!("servers = {}, racks = {}, chunk_mib = 4", self.servers, self.racks)
    }

    pub(super) fn measure(&self, bench: &TestCluster) -> Result<()> {
        show_usage(bench, "empty");
        bench.tokio.block_on(append_to_each(bench, self.files, 256 << 10))?;
        show_usage(bench, "with unused leases");
        bench.tokio.block_on(until_no_leases(bench))?;
        show_usage(bench, "with data");
        Ok(())
    }
}

fn show_usage(bench: &TestCluster, what: &str) {
    let rig = &bench.rig;
    let cpu = || [&rig.servers, &rig.coordinators].map(|nodes| bench.cpu(nodes.clone()));
    let (before, began) = (cpu(), runtime::now());
    std::thread::sleep(MEASUREMENT_DURATION);
    let (elapsed, after) = (began.elapsed(), cpu());
    let [servers, members] = [0, 1].map(|nth| (after[nth] - before[nth]).div_duration_f64(elapsed));
    let [resident, own] =
        ["VmRSS", "RssAnon"].map(|key| bench.memory(rig.servers.clone(), key) as f64 / f64::from(1 << 20));
    let memory = format!("the largest server has {resident:.1} MiB, {own:.1} without the program");
    show(what, format!("servers {servers:.2} cores, coordinators {members:.2}; {memory}"));
}

#[derive(clap::Args)]
pub struct Restart {
    #[arg(long, default_value_t = 35_000)]
    replicas: u64,
}

impl Restart {
    pub(super) fn cluster(&self) -> String {
        "servers = 3, coordinators = 3".to_owned()
    }

    pub(super) fn measure(&self, bench: &TestCluster) -> Result<()> {
        bench.tokio.block_on(async {
            self.fill(bench).await?;
            restart(bench).await
        })
    }

    /// Makes the chunks, with a replica of each on every server. A chunk is one record, cut short by a server that stops.
    async fn fill(&self, bench: &TestCluster) -> Result<()> {
        let (client, first) = (&bench.client, bench.rig.servers.start);
        while let left @ 1.. = self.replicas.saturating_sub(client.call(&Status).await?.chunks) {
            append_to_each(bench, left.min(2500) as usize, 1024).await?;
            bench.rig.signal(&[first], Signal::TERM);
            runtime::sleep(Duration::from_secs(3)).await;
            bench.rig.restart(first)?;
        }
        until_no_leases(bench).await?;
        show("replicas on each server", client.call(&Status).await?.chunks);
        Ok(())
    }
}

async fn restart(bench: &TestCluster) -> Result<()> {
    let (rig, server) = (&bench.rig, bench.rig.servers.start);
    let chunk = bench.client.locate("/0").await?.swap_remove(0);
    let holder = chunk.holders.iter().find(|it| Some(&it.addr) == rig.nodes[server].addr.as_ref());
    let holder = holder.context("the server doesn't hold the first chunk")?;
    let (handle, version, length) = (chunk.handle, chunk.version, chunk.length);
    let read = Read { disk: holder.disk, handle, version, position: 0, length };

    rig.kill(&[server]);
    disks::drop_cache(&rig.nodes[server].dir);
    let (began, client) = (runtime::now(), new_client(rig));
    rig.restart(server)?;
    let answers = async || Ok(client.call_server(&holder.addr, &read, MEASUREMENT_DURATION).await.is_ok());
    show("serves a read", format!("{:.2?}", until(began, "it serves", answers).await?));
    append_one(&client, "/after", 1024).await?;
    show("takes an append", format!("{:.2?}", began.elapsed()));
    show("resident", format!("{} MiB", bench.memory(server..server + 1, "VmRSS") >> 20));
    Ok(())
}

async fn append_to_each(bench: &TestCluster, files: usize, bytes: usize) -> Result<()> {
    let client = &new_client(&bench.rig);
    let append = |nth| async move { append_one(client, &format!("/{nth}"), bytes).await.map(drop) };
    stream::iter(0..files).map(append).buffer_unordered(FILES_AT_ONCE).try_collect().await
}

pub(super) async fn until_no_leases(bench: &TestCluster) -> Result<()> {
    let are_gone =
        async || Ok(bench.client.call(&Status).await.map(|it| it.open_leases + it.unsealed_leases == 0)?);
    until(runtime::now(), "the leases are given back", are_gone).await.map(drop)
}
