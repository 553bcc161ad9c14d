//! Steady work for a cluster to do while something else happens to it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use client::Client;
use futures::future::try_join_all;
use protocol::level::Added;
use protocol::messages::admin::FailOver;
use protocol::messages::consumers::{ChangeConsumer, CommitRange, ConsumerChange};
use protocol::messages::heartbeat::Release;
use protocol::messages::layout::{AwaitLease, LeaseOffer, Locate};
use protocol::messages::namespace::Opened;
use protocol::{ChunkIndex, FileId, Lease, Nonce, RecordNumber, Version};
use tokio::task::JoinHandle;

use super::latency::LatencyRecorder;
use crate::synthetic::{self, Manifest};

const CHUNKS_PER_LOOK_UP: u32 = 16;

/// Tasks that each repeat an operation on a schedule, and catch up if they fall behind.
#[derive(Default)]
pub struct BackgroundLoad {
    workers: Vec<JoinHandle<Result<()>>>,
    over: Arc<AtomicBool>,
}

impl BackgroundLoad {
    fn add<F>(&mut self, per_second: f64, operation: impl Fn() -> F + Send + 'static)
    where
        F: Future<Output = Result<()>> + Send,
    {
        let (over, interval) = (self.over.clone(), Duration::from_secs_f64(1.0 / per_second));
        self.workers.push(tokio::spawn(async move {
            let mut due = runtime::now() + interval.mul_f64(runtime::random_below(1000) as f64 / 1e3);
            while !over.load(Ordering::Relaxed) {
                runtime::sleep_until(due).await;
                operation().await?;
                due = due + interval;
            }
            Ok(())
        }));
    }

    /// Stops the tasks, and waits for the operations that are under way, so that the slowest are counted too.
    pub async fn stop(self) -> Result<()> {
        self.over.store(true, Ordering::Relaxed);
        try_join_all(self.workers).await?.into_iter().collect()
    }

    /// Appends small records to real servers, 50 a second to each file.
    pub async fn append(&mut self, client: &Client, paths: &[String]) -> Result<LatencyRecorder> {
        let recorder = LatencyRecorder::default();
        for path in paths {
            let (appender, recorder) = (Arc::new(client.appender(path).await?), recorder.clone());
            appender.append(load::incompressible(1024)).await?.await?;
            self.add(50.0, move || {
                let (appender, recorder) = (appender.clone(), recorder.clone());
                async move {
                    recorder
                        .time(async { Ok(appender.append(load::incompressible(1024)).await?.await?) })
                        .await
                        .map(drop)
                }
            });
        }
        Ok(recorder)
    }

    /// Has a new file given a lease on fake chunkservers, and then has it failed over, 100 times a second.
    /// Unlike a failure report, that gets no server excluded.
    ///
    /// Gives how long a client waits for the first lease, and for the one that follows the fence and the seal.
    pub fn lease_and_seal(&mut self, client: &Client, manifest: &Arc<Manifest>) -> [LatencyRecorder; 2] {
        let recorders = <[LatencyRecorder; 2]>::default();
        for _ in 0..20 {
            let shared = (client.clone(), manifest.clone(), recorders.clone());
            self.add(5.0, move || {
                let (client, manifest, [leases, seals]) = shared.clone();
                async move {
                    let Opened { file, chunk_size, .. } =
                        client.open(&format!("/probes/{:x}", runtime::random()), true).await?;
                    let lease = leases.time(next_lease(&client, file, Version(0))).await?.id;
                    let failing_over = async {
                        client.call(&FailOver { lease }).await?;
                        next_lease(&client, file, lease.version).await
                    };
                    let progress =
                        synthetic::fake_progress(&manifest, &seals.time(failing_over).await?, 0, chunk_size)?;
                    Ok(client.call(&Release { progress, idle: true }).await?)
                }
            });
        }
        recorders
    }

    /// Has each file hand over twice a second, with so many finished chunks each time.
    pub fn hand_over(
        &mut self,
        client: &Client,
        manifest: &Arc<Manifest>,
        files: &[Opened],
        chunks: u32,
    ) -> LatencyRecorder {
        let recorder = LatencyRecorder::default();
        for &Opened { file, chunk_size, .. } in files {
            let shared = (client.clone(), manifest.clone(), recorder.clone());
            self.add(2.0, move || {
                let (client, manifest, recorder) = shared.clone();
                async move {
                    let lease = next_lease(&client, file, Version(0)).await?;
                    let progress = synthetic::fake_progress(&manifest, &lease, chunks, chunk_size)?;
                    recorder.time(async { Ok(client.call(&Release { progress, idle: false }).await?) }).await
                }
            });
        }
        recorder
    }

    /// Gives each client 100 consumers, which each commit every 2 s.
    pub async fn commit(&mut self, clients: &[Client], files: &[Opened]) -> Result<LatencyRecorder> {
        let recorder = LatencyRecorder::default();
        for (client, &Opened { file, .. }) in clients.iter().zip(files.iter().cycle()) {
            let open = async |_| {
                let (nonce, change) = (Nonce(runtime::random()), ConsumerChange::Open { is_shared: false });
                let name = format!("{:x}", nonce.0).parse()?;
                let opened = client
                    .call(&ChangeConsumer { added: Added, nonce, file, name, seen: None, change })
                    .await?;
                anyhow::Ok(opened.context("no consumer was opened")?.handle)
            };
            for consumer in try_join_all((0..100).map(open)).await? {
                let (shared, next) = ((client.clone(), recorder.clone()), AtomicU64::new(0));
                self.add(0.5, move || {
                    let (client, recorder) = shared.clone();
                    let number = RecordNumber(next.fetch_add(1, Ordering::Relaxed));
                    let numbers = number..number + 1;
                    let commit = CommitRange {
                        added: Added,
                        consumer,
                        numbers,
                        claim: None,
                        metadata: String::new(),
                        records: None.into(),
                    };
                    async move { recorder.time(async { Ok(client.call(&commit).await?) }).await.map(drop) }
                });
            }
        }
        Ok(recorder)
    }

    /// Asks where chunks are, anywhere in files of at least `chunks` each: 1,000 times a second for each client.
    pub fn look_up(&mut self, clients: &[Client], files: &Arc<[FileId]>, chunks: u64) -> LatencyRecorder {
        let recorder = LatencyRecorder::default();
        for client in clients.iter().flat_map(|client| [client; 50]) {
            let shared = (client.clone(), files.clone(), recorder.clone());
            self.add(20.0, move || {
                let (client, files, recorder) = shared.clone();
                let file = files[runtime::random_below(files.len() as u64) as usize];
                let from = ChunkIndex(runtime::random_below(chunks) as u32);
                let locate = Locate { file, from, limit: CHUNKS_PER_LOOK_UP };
                async move { recorder.time(async { Ok(client.call(&locate).await?) }).await.map(drop) }
            });
        }
        recorder
    }
}

pub async fn next_lease(client: &Client, file: FileId, past: Version) -> Result<Lease> {
    loop {
        if let Some(LeaseOffer { lease, .. }) = client.call(&AwaitLease { file, past }).await?.pop() {
            return Ok(lease);
        }
    }
}
