//! Real coordinators with a full table, and the trials that they can be put through.

use std::sync::Arc;

use anyhow::{Context, Result};
use clap::ValueEnum;
use futures::{StreamExt, TryStreamExt, stream};
use protocol::Version;
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::Mode;
use protocol::messages::namespace::Opened;

use super::background_load::next_lease;
use super::{TestCluster, show};
use crate::rig::NodeId;
use crate::synthetic::{self, Manifest, SyntheticChunks};

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 47_000_000)]
    chunks: u64,
    /// A lease covers more chunks if they are smaller, so the table is filled sooner
    #[arg(long, default_value_t = 64)]
    chunk_mib: u32,
    #[arg(long, default_value_t = 4000)]
    fake_servers: usize,
    /// How many disks each fake server has
    #[arg(long, default_value_t = 1)]
    disks: u64,
    /// How many idle leases the fake servers hold throughout
    #[arg(long, default_value_t = 0)]
    leases: usize,
    #[arg(long, default_value_t = 5)]
    coordinators: usize,
    /// How many files the `namespace` trial makes
    #[arg(long, default_value_t = 1_000_000)]
    files: usize,
    /// After the trials, read more from standard input, one to a line. Filling the table is what takes long
    #[arg(long)]
    more: bool,
    /// In order [default: all]
    trials: Vec<Trial>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Trial {
    /// Memory and CPU, with nothing to do but answer heartbeats
    Idle,
    /// The leader is killed, beside real appends
    Leader,
    /// Every member is killed and restarted, beside real appends
    Restart,
    /// The same, with the members' files put out of the page cache
    ColdRestart,
    /// Leases and seals alone, to compare the next ones with
    Baseline,
    /// A follower loses its disk, and is sent the whole table
    Wipe,
    /// 5,000 finished chunks and 50,000 look-ups a second
    Load,
    /// 10,000 consumers, and 5,000 commits a second
    Consumers,
    /// So many finished chunks that snapshots are taken
    Snapshot,
    /// A rack of fake chunkservers falls silent, and its replicas are copied
    Rack,
    /// One directory gets very many files, and is listed
    Namespace,
}

pub(super) struct FullTable<'a> {
    pub bench: &'a TestCluster,
    pub synthetic: SyntheticChunks,
    pub manifest: Arc<Manifest>,
}

impl Options {
    pub(super) fn cluster(&self) -> String {
        let Self { chunks, chunk_mib, fake_servers, disks, coordinators, .. } = self;
        format!(
            "coordinators = {coordinators}, chunk_mib = {chunk_mib}, ballast_chunks = {chunks}, ballast_servers = {fake_servers}, ballast_disks = {disks}, repair_delay_s = 10"
        )
    }

    pub(super) fn measure(&self, bench: &TestCluster) -> Result<()> {
        let TestCluster { scenario, rig, client, tokio, space } = bench;
        let synthetic = SyntheticChunks::load(&scenario.cluster, rig, client, &space.dirs.scratch, tokio)?;
        let manifest = Arc::new(Manifest::open(&space.dirs.scratch.join(synthetic::MANIFEST))?);
        let table = FullTable { bench, synthetic, manifest };
        tokio.block_on(table.hold_leases(self.leases))?;
        let given = if self.trials.is_empty() && !self.more { Trial::value_variants() } else { &self.trials };
        given.iter().try_for_each(|trial| tokio.block_on(self.run_trial(&table, *trial)))?;
        for line in self.more.then(|| std::io::stdin().lines()).into_iter().flatten() {
            let trial = Trial::from_str(line?.trim(), true).map_err(anyhow::Error::msg);
            if let Err(error) = trial.and_then(|trial| tokio.block_on(self.run_trial(&table, trial))) {
                eprintln!("{error:#}");
            }
        }
        Ok(())
    }

    async fn run_trial(&self, table: &FullTable<'_>, trial: Trial) -> Result<()> {
        println!("\n{}", trial.to_possible_value().and_then(|it| it.get_help().cloned()).unwrap_or_default());
        let epochs = table.epochs();
        let needs_real_servers = matches!(trial, Trial::Leader | Trial::Restart | Trial::ColdRestart);
        table.send_leases_to_real_servers(needs_real_servers).await?;
        match trial {
            Trial::Idle => table.idle().await?,
            Trial::Leader => table.kill_leader().await?,
            Trial::Restart => table.kill_all(false).await?,
            Trial::ColdRestart => table.kill_all(true).await?,
            Trial::Baseline => table.baseline().await?,
            Trial::Wipe => table.wipe().await?,
            Trial::Load => table.load().await?,
            Trial::Consumers => table.consumers().await?,
            Trial::Snapshot => table.snapshot().await?,
            Trial::Rack => table.lose_rack().await?,
            Trial::Namespace => table.list_many(self.files).await?,
        }
        show("elections", table.epochs() - epochs);
        table.show_memory().await
    }
}

impl FullTable<'_> {
    /// Has new leases go only to real servers, or only to fake ones. A lease can't mix the two, since fake chunkservers
    /// take no appends and real ones hold no synthetic chunks. Maintenance would end the leases that the fake ones have, so
    /// they report a lack of space instead.
    async fn send_leases_to_real_servers(&self, to_real: bool) -> Result<()> {
        let TestCluster { rig, client, .. } = self.bench;
        let (real, fake_servers) = (&rig.addrs(rig.servers.clone()), &self.synthetic.addrs);
        self.manifest.set_short_of_space(to_real);
        runtime::sleep(2 * coordinator::Config::default().heartbeat_interval).await;
        synthetic::set_mode(client, fake_servers, Mode::InService).await?;
        if to_real {
            synthetic::set_mode(client, real, Mode::InService).await
        } else {
            synthetic::put_in_maintenance(client, real).await
        }
    }

    async fn hold_leases(&self, count: usize) -> Result<()> {
        self.send_leases_to_real_servers(false).await?;
        let lease = |opened: Opened| next_lease(&self.bench.client, opened.file, Version(0));
        let leases = stream::iter(self.open("/held", count).await?).map(lease).buffer_unordered(256);
        leases.map_ok(drop).try_collect().await
    }

    async fn show_memory(&self) -> Result<()> {
        let chunks = self.bench.client.call(&Status).await?.chunks;
        let [now, peak] =
            ["VmRSS", "VmHWM"].map(|key| self.bench.memory(self.bench.rig.coordinators.clone(), key));
        let [now, peak] = [now, peak].map(|bytes| bytes as f64 / chunks as f64);
        let pid = self.bench.rig.pid(self.leader().await?).context("the leader has stopped")?;
        show("leader's descriptors", std::fs::read_dir(format!("/proc/{pid}/fd"))?.count());
        show("largest member", format!("{now:.1} B for each of {chunks} chunks, {peak:.1} at its peak"));
        Ok(())
    }

    pub async fn leader(&self) -> Result<NodeId> {
        let (rig, leader) = (&self.bench.rig, self.bench.client.call(&Status).await?.leader);
        rig.coordinators
            .clone()
            .find(|&id| rig.nodes[id].addr.as_ref() == Some(&leader))
            .context("no such leader")
    }

    /// How many times a member has begun to lead, by their logs.
    fn epochs(&self) -> usize {
        let rig = &self.bench.rig;
        let log =
            |id: NodeId| std::fs::read_to_string(rig.logs().join(format!("{}.log", rig.nodes[id].name)));
        rig.coordinators.clone().flat_map(log).map(|log| log.matches("leading the cluster").count()).sum()
    }

    /// The files `0` to `count - 1` in a directory, made if need be.
    pub async fn open(&self, directory: &str, count: usize) -> Result<Vec<Opened>> {
        let open = |nth| {
            let (client, path) = (self.bench.client.clone(), format!("{directory}/{nth}"));
            async move { anyhow::Ok(tokio::spawn(async move { client.open(&path, true).await }).await??) }
        };
        stream::iter(0..count).map(open).buffer_unordered(256).try_collect().await
    }
}
