use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use client::{Client, Config};
use indicatif::{ProgressBar, ProgressStyle};
use load::{Crowd, Figures, Offer, ReadBack, Window, Workload};
use local::{LocalCluster, Plan, Shape};
use protocol::{Addr, Version};
use serde_json::json;

use super::bench::lease_after;
use crate::output::{self, say, show};
use crate::units::{show_bytes, show_count};
use crate::{Global, cluster, signals};

const WRITERS: usize = 500;
/// Light enough for a laptop, which has to take three copies of it.
const RATE_MB_S: f64 = 20.0;
const WARMUP: Duration = Duration::from_secs(1);
const LENGTH: Duration = Duration::from_secs(6);
const KILL_AT: Duration = Duration::from_secs(3);
const DRAW_INTERVAL: Duration = Duration::from_millis(100);

/// See it work: 500 writers append to one file on a throwaway cluster, and its primary is killed meanwhile
#[derive(clap::Args)]
pub struct Demo;

struct Story {
    killed: Addr,
    successor: Addr,
    figures: Figures,
    read_back: ReadBack,
}

impl Demo {
    pub async fn run(self, global: &Global) -> Result<()> {
        let stop = signals::stop_requested()?;
        let dir =
            tempfile::Builder::new().prefix("tallyfs-demo-").tempdir().context("can't make a directory")?;
        let shape = Shape::default();
        say!(
            "Starting {} coordinators and {} chunkservers, each its own process",
            shape.coordinators,
            shape.servers
        );
        let mut cluster = LocalCluster::start(Plan::new(&std::env::current_exe()?, dir.path(), shape)?)?;
        let story = tokio::select! {
            story = play(&mut cluster) => story?,
            () = stop => anyhow::bail!("interrupted"),
        };
        if global.json { output::json(&story.to_json()) } else { story.print() }?;
        ensure!(story.read_back.is_verified(), "what was read back isn't what was acknowledged");
        ensure!(story.figures.errors + story.figures.pending == 0, "some appends were never acknowledged");
        Ok(())
    }
}

async fn play(cluster: &mut LocalCluster) -> Result<Story> {
    let addrs = cluster::split(&cluster.addrs());
    let new_client = || Client::new(addrs.clone(), Config::default());
    let sizes = "loguniform:1024:262144".parse()?;
    let workload = Workload {
        directory: "/demo".into(),
        writers: WRITERS,
        clients: WRITERS,
        files: 1,
        zipf: 0.0,
        sizes,
        content: load::Content::Random,
        seed: 1,
    };
    let crowd = Crowd::gather(&workload, new_client).await?;
    let (client, path) = (new_client(), crowd.hottest_path());

    say!(
        "{WRITERS} independent writers are appending records of 1 to 256 KiB to one file, at {RATE_MB_S} MB/s"
    );
    let window = Arc::new(Window::starting_now(WARMUP, LENGTH));
    let style = ProgressStyle::with_template("{bar:30.green} {msg}")?;
    let bar = ProgressBar::new((WARMUP + LENGTH).as_millis() as u64).with_style(style);
    let killing = async {
        runtime::sleep_until(window.from + KILL_AT).await;
        let lease = lease_after(&client, path, Version(0)).await?;
        let primary = &lease.primary().addr;
        cluster.kill(cluster.index_of(primary).context("the primary isn't one of ours")?);
        bar.suspend(|| say!("Killed the file's primary, {primary}, with SIGKILL"));
        anyhow::Ok(lease)
    };
    let ((), killed, ()) =
        tokio::join!(crowd.run(Offer::Open { mb_s: RATE_MB_S }, &window), killing, draw(&bar, &window));
    bar.finish_and_clear();
    let killed = killed?;
    let successor = lease_after(&client, path, killed.id.version).await?;
    let [killed, successor] = [killed, successor].map(|lease| lease.primary().addr.clone());

    say!("Reading everything back, and comparing every byte");
    let read_back = crowd.read_back(vec![new_client()]).await?;
    Ok(Story { killed, successor, figures: window.figures(), read_back })
}

async fn draw(bar: &ProgressBar, window: &Window) {
    let mut seconds_told = 0;
    while !window.has_ended() {
        let figures = window.figures();
        let (records, bytes) = (show_count(figures.acked_records), show_bytes(figures.acked_bytes));
        let news = format!("{records} records, {bytes}; slowest append {:.0} ms", figures.latency_ms(100.0));
        // Without a terminal there is no bar, so a line a second stands in for it.
        if bar.is_hidden() && figures.measured.as_secs() > seconds_told {
            seconds_told = figures.measured.as_secs();
            say!("  {seconds_told} s: {news}");
        }
        bar.set_position(window.start.elapsed().as_millis() as u64);
        bar.set_message(news);
        runtime::sleep(DRAW_INTERVAL).await;
    }
}

impl Story {
    fn print(&self) -> Result<()> {
        let Self { killed, successor, figures, read_back } = self;
        let (median, longest) = (figures.latency_ms(50.0), figures.latency_ms(100.0));
        show!("")?;
        output::info([
            (
                "Appended",
                format!("{}, each record synced on three servers first", show_bytes(read_back.read_bytes)),
            ),
            ("Failover", format!("from {killed} to {successor}, with no operator")),
            ("Stall", format!("the longest append took {longest:.0} ms, and the median {median:.1} ms")),
            ("Errors", format!("{} seen by the writers", figures.errors + figures.pending)),
            ("Read back", read_back.to_string()),
        ])
    }

    fn to_json(&self) -> serde_json::Value {
        json!({
            "killed": self.killed, "successor": self.successor, "p50_ms": self.figures.latency_ms(50.0),
            "max_ms": self.figures.latency_ms(100.0), "errors": self.figures.errors + self.figures.pending,
            "acked_records": self.read_back.acked_records, "verified": self.read_back.is_verified(),
        })
    }
}
