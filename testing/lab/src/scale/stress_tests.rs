//! Stress tests: how long leases and seals take while a leader with a full table is busy with something else.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::GetRepairInfo;
use protocol::messages::namespace::List;
use runtime::Instant;

use super::background_load::BackgroundLoad;
use super::full_table::FullTable;
use super::latency::LatencyRecorder;
use super::{POLL_INTERVAL, TestCluster, new_client, show, until};
use crate::faults::disks;

const MEASUREMENT_DURATION: Duration = Duration::from_secs(15);
const BUSY_FILES: usize = 50;

type Spans = Vec<Range<Instant>>;

impl FullTable<'_> {
    /// Times 100 leases and 100 seals a second beside `work`, which may say when it was really at work.
    async fn time_leases_during(&self, work: impl Future<Output = Result<Option<Spans>>>) -> Result<()> {
        let mut load = BackgroundLoad::default();
        let recorders = load.lease_and_seal(&new_client(&self.bench.rig), &self.manifest);
        let leader = self.leader().await?;
        let usage = || [self.bench.cpu(leader..leader + 1), self.bench.run_queue_wait(leader)];
        let (began, before) = (runtime::now(), usage());
        let spans = work.await;
        let [cores, waiting] =
            [0, 1].map(|nth| usage()[nth].saturating_sub(before[nth]).div_duration_f64(began.elapsed()));
        load.stop().await?;
        let spans = spans?;
        for (what, recorder) in ["lease", "seal and next lease"].into_iter().zip(recorders) {
            show(what, spans.as_ref().map_or_else(|| recorder.all(), |spans| recorder.during(spans)));
        }
        show("leader", format!("{cores:.2} cores, with {waiting:.2} threads waiting for one"));
        Ok(())
    }

    pub async fn idle(&self) -> Result<()> {
        let (members, leader) = (self.bench.rig.coordinators.clone(), self.leader().await?);
        let cpu = || [members.clone(), leader..leader + 1].map(|nodes| self.bench.cpu(nodes));
        let before = cpu();
        runtime::sleep(MEASUREMENT_DURATION).await;
        let [all, leader] =
            [0, 1].map(|nth| (cpu()[nth] - before[nth]).div_duration_f64(MEASUREMENT_DURATION));
        show("members", format!("{all:.2} cores, of which the leader {leader:.2}"));
        Ok(())
    }

    pub async fn baseline(&self) -> Result<()> {
        self.time_leases_during(async {
            runtime::sleep(MEASUREMENT_DURATION).await;
            Ok(None)
        })
        .await
    }

    pub async fn wipe(&self) -> Result<()> {
        let rig = &self.bench.rig;
        let follower = (self.leader().await? + 1) % rig.coordinators.len();
        self.time_leases_during(async {
            let killed = runtime::now();
            rig.kill(&[follower]);
            disks::empty(&rig.nodes[follower].dir)?;
            rig.restart(follower)?;
            show("it votes again", format!("{:.1?}", self.await_members(killed).await?));
            Ok(None)
        })
        .await
    }

    pub async fn load(&self) -> Result<()> {
        let TestCluster { rig, client, scenario, .. } = self.bench;
        let synthetic = self.open("/ballast", self.synthetic.addrs.len()).await?;
        let synthetic: Arc<[_]> = synthetic.iter().map(|opened| opened.file).collect();
        let (busy, clients) = (self.open("/busy", BUSY_FILES).await?, [(); 55].map(|()| new_client(rig)));
        self.time_leases_during(async {
            let (mut load, before) = (BackgroundLoad::default(), client.call(&Status).await?.chunks);
            let hand_overs = load.hand_over(client, &self.manifest, &busy, 55);
            let look_ups =
                load.look_up(&clients, &synthetic, scenario.cluster.ballast_chunks / synthetic.len() as u64);
            let began = runtime::now();
            runtime::sleep(MEASUREMENT_DURATION).await;
            let stopping = load.stop();
            let (elapsed, look_ups) = (began.elapsed().as_secs_f64(), look_ups.all());
            stopping.await?;
            let finished = client.call(&Status).await?.chunks - before;
            let in_time = finished * hand_overs.during(&[began..began + MEASUREMENT_DURATION]).count() as u64
                / hand_overs.all().count() as u64;
            show(
                "finished chunks",
                format!("{:.0}/s, in hand-overs with {}", in_time as f64 / elapsed, hand_overs.all()),
            );
            show("look-ups", format!("{:.0}/s, {look_ups}", look_ups.count() as f64 / elapsed));
            Ok(None)
        })
        .await
    }

    pub async fn consumers(&self) -> Result<()> {
        let files = self.open("/ballast", self.synthetic.addrs.len()).await?;
        let (mut load, clients) =
            (BackgroundLoad::default(), [(); 100].map(|()| new_client(&self.bench.rig)));
        let commits = load.commit(&clients, &files).await?;
        let began = runtime::now();
        self.baseline().await?;
        let per_second =
            commits.during(&[began..runtime::now()]).count() as f64 / began.elapsed().as_secs_f64();
        load.stop().await?;
        show("commits", format!("{per_second:.0}/s, {}", commits.all()));
        Ok(())
    }

    pub async fn snapshot(&self) -> Result<()> {
        let (busy, leader) = (self.open("/busy", BUSY_FILES).await?, self.leader().await?);
        self.time_leases_during(async {
            let mut load = BackgroundLoad::default();
            load.hand_over(&self.bench.client, &self.manifest, &busy, 500);
            let spans = watch_snapshots(&self.bench.rig.nodes[leader].dir, 3).await;
            load.stop().await?;
            let spans = spans?;
            show(
                "snapshots",
                format!("{:.2?}", Vec::from_iter(spans.iter().map(|span| span.end - span.start))),
            );
            Ok(Some(spans))
        })
        .await
    }

    pub async fn lose_rack(&self) -> Result<()> {
        let client = &self.bench.client;
        let before = client.call(&GetRepairInfo).await?.totals.copies;
        self.manifest.set_dead_rack(Some(0));
        let outcome = self.time_leases_during(async {
            let is_copying = async || Ok(client.call(&GetRepairInfo).await?.totals.copies > before);
            let took = until(runtime::now(), "repair begins", is_copying).await?;
            let short = client.call(&GetRepairInfo).await?.replication.under_replicated;
            show("first copy made", format!("after {took:.1?}, with {short} chunks short"));
            runtime::sleep(MEASUREMENT_DURATION).await;
            let copies = client.call(&GetRepairInfo).await?.totals.copies.saturating_sub(before);
            show("copies", format!("{:.0}/s", copies as f64 / MEASUREMENT_DURATION.as_secs_f64()));
            Ok(None)
        });
        let outcome = outcome.await;
        self.manifest.set_dead_rack(None);
        let is_whole = async || Ok(client.call(&Status).await?.under_replicated == 0);
        show(
            "whole again",
            format!("{:.1?} after its return", until(runtime::now(), "the rack is back", is_whole).await?),
        );
        outcome
    }

    pub async fn list_many(&self, files: usize) -> Result<()> {
        let (client, began) = (&self.bench.client, runtime::now());
        self.open("/many", files).await?;
        show("files made", format!("{files} in {:.1?}", began.elapsed()));
        self.time_leases_during(async {
            let (pages, mut passes, began) = (LatencyRecorder::default(), 0, runtime::now());
            while began.elapsed() < MEASUREMENT_DURATION {
                let (mut list, mut listed) = (List { path: "/many".parse()?, after: None }, 0);
                while listed == 0 || list.after.is_some() {
                    let mut page = pages.time(async { Ok(client.call(&list).await?) }).await?;
                    listed += page.entries.len();
                    list.after = page.entries.pop().filter(|_| page.more).map(|entry| entry.name);
                }
                ensure!(listed == files, "{listed} files were listed");
                passes += 1;
            }
            show("listed", format!("in {:.1?}, with pages at {}", began.elapsed() / passes, pages.all()));
            Ok(None)
        })
        .await
    }
}

/// The next few times that a member writes a snapshot: from when a new layer appears, until the manifest changes.
async fn watch_snapshots(dir: &Path, count: usize) -> Result<Spans> {
    let newest_layer = || {
        let names = std::fs::read_dir(dir)?.flatten().map(|entry| entry.file_name());
        anyhow::Ok(names.filter(|name| name.to_string_lossy().starts_with("layer-")).max())
    };
    let manifest = || std::fs::read(dir.join("snapshot")).ok();
    let mut spans = Vec::new();
    while spans.len() < count {
        let (layer, listed) = (newest_layer()?, manifest());
        let since = runtime::now();
        let waited = until(since, "a snapshot is begun", async || Ok(newest_layer()? != layer)).await?;
        let began = since + waited.saturating_sub(POLL_INTERVAL);
        until(began, "the snapshot is taken", async || Ok(manifest() != listed)).await?;
        spans.push(began..runtime::now());
    }
    Ok(spans)
}
