mod fault;
mod rate;
mod report;
mod servers;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use client::Client;
use indicatif::ProgressBar;
use load::{Ages, Crowd, Followers, Offer, Sizes, Window, Workload};
use protocol::FilePath;
use serde::{Serialize, Serializer};

use self::fault::Fault;
pub use self::fault::lease_after;
use self::rate::Rate;
use self::report::{Report, Step, Sustained};
use self::servers::Servers;
use crate::exit::Exit;
use crate::output::{self, say};
use crate::{Global, units};

/// The warm-up of a ladder's later steps.
const STEP_WARMUP: Duration = Duration::from_secs(1);
const WATCH_INTERVAL: Duration = Duration::from_millis(50);
const SPACE_INTERVAL: Duration = Duration::from_secs(1);
/// A log counts as steady if it has gained no more than this share of what was written to it, and this much on each server.
/// Space is freed in whole chunks and segments, so it is never quite level.
const GROWTH_SHARE_MAX: f64 = 0.1;
const GROWTH_SLACK_BYTES: f64 = 64e6;
/// How often a step is run, at most, while the log is still growing.
const STEP_TRIES_MAX: usize = 4;
const STAGGER_TIMEOUT: Duration = Duration::from_secs(600);
/// Longer than a chunkserver takes to notice that it is idle, and to begin draining its log.
const REST_INTERVAL: Duration = Duration::from_secs(5);

/// Put load on a running cluster, then read back and check every byte
///
/// MB is 10^6 bytes of payload, counted once. Latency counts from the intended send time. The servers' CPU and
/// memory, and --fault, need a cluster that `dev` runs on this machine. Exits 0 only if every acknowledged record
/// came back intact, once, in its writer's order and at its offset.
#[derive(Serialize, clap::Args)]
#[command(args_override_self = true)]
pub struct Bench {
    /// Writers, each of which appends to one file
    #[arg(long, value_name = "N", default_value_t = 3000, value_parser = units::count)]
    writers: usize,
    /// Independent clients that the writers are spread over
    #[arg(long, value_name = "N", default_value_t = 32, value_parser = units::count)]
    clients: usize,
    /// Shared files
    #[arg(long, value_name = "N", default_value_t = 300, value_parser = units::count)]
    files: usize,
    /// Skew of writers over files; 0 is even
    #[arg(long, value_name = "S", default_value_t = 1.0, value_parser = units::amount)]
    zipf: f64,
    /// Record bytes: fixed:N or loguniform:MIN:MAX
    #[arg(long, default_value = "loguniform:1024:262144", value_parser = checked_sizes)]
    sizes: String,
    /// What records are made of: "random" bytes, or "text" from a made-up web server's log, which compresses
    #[arg(long, value_name = "KIND", default_value = "random")]
    payload: load::Content,
    /// In a closed loop, the records that each writer keeps in flight. From 1024 on, it awaits only the oldest
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = units::count)]
    inflight: usize,
    /// MB/s in an open loop with Poisson arrivals; 0 is a closed loop; A,B,C climbs a ladder. A step written
    /// as A:SECONDS runs once for that long, and ends the climb if its p99 misses
    #[arg(long, value_name = "MB/S", default_value = "0", value_delimiter = ',', value_parser = Rate::parse)]
    #[arg(action = clap::ArgAction::Set)]
    #[serde(serialize_with = "with_commas")]
    rate: Vec<Rate>,
    /// The p99 that a step of the ladder must meet; two misses in a row end the climb
    #[arg(long, value_name = "MS", default_value_t = 50.0, value_parser = units::amount)]
    slo_ms: f64,
    /// Measured time, of each step of a ladder
    #[arg(long, value_name = "SECONDS", default_value = "15", value_parser = units::seconds)]
    #[serde(serialize_with = "in_seconds")]
    seconds: Duration,
    /// Unmeasured time of the same load first
    #[arg(long, value_name = "SECONDS", default_value = "5", value_parser = units::seconds)]
    #[serde(serialize_with = "in_seconds")]
    warmup: Duration,
    /// What to do to a node under load
    #[arg(long, default_value = "none")]
    fault: Fault,
    /// How far into the measured time the fault comes
    #[arg(long, value_name = "SECONDS", default_value = "3", value_parser = units::seconds)]
    #[serde(serialize_with = "in_seconds")]
    fault_at: Duration,
    /// How long a pause lasts
    #[arg(long, value_name = "SECONDS", default_value = "2", value_parser = units::seconds)]
    #[serde(serialize_with = "in_seconds")]
    pause: Duration,
    /// Measure the steady state: follow and check every file meanwhile, drop chunks at this age, and repeat each rate
    /// until the log has stopped growing
    #[arg(long, value_name = "SECONDS", default_value = "0", value_parser = units::seconds)]
    #[serde(serialize_with = "in_seconds")]
    retain: Duration,
    /// With --retain, keep every second file for this long instead, so that each disk has two rules
    #[arg(long, value_name = "SECONDS", requires = "retain", value_parser = units::seconds)]
    #[serde(skip)]
    retain_every_second_file: Option<Duration>,
    /// With --retain, begin with empty files, and don't first give each its own fraction of a chunk
    #[arg(long, requires = "retain")]
    no_stagger: bool,
    /// Readers in the read-back, each on one file at a time
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = units::count)]
    readers: usize,
    /// End the measured time early once three copies of what was sent, or with --retain the servers' files, come to this much
    #[arg(long, value_name = "GB", default_value_t = 36.0, value_parser = units::amount)]
    max_disk_gb: f64,
    /// Decides every payload, size and arrival
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Each run's files go in a new directory in this one
    #[arg(long, value_name = "PATH", default_value = "/bench")]
    #[serde(skip)]
    under: FilePath,
    /// Don't remove the files afterwards
    #[arg(long)]
    #[serde(skip)]
    keep: bool,
    /// The cluster.json of the cluster, if it isn't found by itself
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    cluster_json: Option<PathBuf>,
}

/// All that a run works with.
struct Rig {
    client: Client,
    crowd: Crowd,
    servers: Option<Servers>,
    followers: Option<Followers>,
    progress: ProgressBar,
}

impl Bench {
    pub async fn run(self, global: &Global) -> Result<()> {
        let servers = Servers::find(self.cluster_json.as_deref(), &global.cluster)?;
        self.check(servers.as_ref())?;
        let new_client = || global.cluster.client();
        let client = global.cluster.connect().await?;
        let workload = self.workload()?;
        let crowd = Crowd::gather(&workload, new_client).await?;
        let readers = || (0..self.readers).map(|_| new_client()).collect();
        let directory = workload.directory.parse()?;
        let ages = Ages { usual: self.retain, of_every_second_file: self.retain_every_second_file };
        let followers = self.is_sustained().then(|| crowd.followers(readers(), directory, ages));
        let rig = Rig { client, crowd, servers, followers, progress: ProgressBar::new_spinner() };

        let (steps, read_back) = if let Some(followers) = &rig.followers {
            let (steps, read_back) = followers.beside(self.climb(&rig)).await?;
            (steps?, read_back)
        } else {
            let steps = self.climb(&rig).await?;
            rig.progress.set_message("reading back");
            (steps, rig.crowd.read_back(readers()).await?)
        };
        rig.progress.finish_and_clear();
        if self.keep || !read_back.is_verified() {
            say!("The files are in {}", workload.directory);
        } else if let Err(error) = purge(&rig.client, &workload.directory).await {
            say!("Couldn't remove {}: {error}", workload.directory);
        }

        let ladder = self.rate.len() > 1 || self.is_sustained();
        let report = Report { steps, read_back, slo_ms: self.slo_ms, ladder };
        if global.json { output::json(&report.to_json(&self)) } else { report.print() }?;
        ensure!(read_back.acked_records > 0, "no record was acknowledged; see `tallyfs status`");
        ensure!(read_back.is_verified(), "what was read back isn't what was acknowledged");
        Ok(())
    }

    fn is_sustained(&self) -> bool {
        !self.retain.is_zero()
    }

    fn check(&self, servers: Option<&Servers>) -> Result<()> {
        let problem = match self.fault {
            _ if self.seconds.is_zero() => "--seconds must be above 0",
            _ if self.is_sustained() && servers.is_none() => {
                "--retain needs a `dev` cluster on this machine, or its --cluster-json"
            }
            Fault::None => return Ok(()),
            _ if self.rate.len() > 1 || self.fault_at >= self.seconds => {
                "--fault needs a single --rate, and --fault-at below --seconds"
            }
            _ if servers.is_none() => "--fault needs a `dev` cluster on this machine, or its --cluster-json",
            _ => return Ok(()),
        };
        Err(Exit::Usage.because(problem))
    }

    fn workload(&self) -> Result<Workload> {
        let Self { writers, clients, files, zipf, seed, .. } = *self;
        let directory = self.under.join(&format!("{:016x}", runtime::random()))?.to_string();
        Ok(Workload {
            directory,
            writers,
            clients,
            files,
            zipf,
            sizes: self.sizes.parse()?,
            content: self.payload,
            seed,
        })
    }

    async fn climb(&self, rig: &Rig) -> Result<Vec<Step>> {
        let mut steps = Vec::<Step>::new();
        if let Some(servers) = rig.servers.as_ref().filter(|_| self.is_sustained() && !self.no_stagger) {
            self.stagger(rig, servers).await?;
        }
        for &rate in &self.rate {
            let is_timed = rate.length.is_some();
            let settles = self.is_sustained() && !is_timed;
            let warmup = if steps.is_empty() || settles { self.warmup } else { STEP_WARMUP };
            let mut step = self.step(rig, rate, warmup).await?;
            for _ in 1..STEP_TRIES_MAX {
                // A rate that misses while work is being put off would miss afterwards too.
                let is_late = rate.mb_s > 0.0 && !step.is_prompt(self.slo_ms);
                if !settles || step.is_steady() || step.figures.cut_short || is_late {
                    break;
                }
                step = self.step(rig, rate, STEP_WARMUP).await?;
            }
            if let Some(error) = &step.figures.first_error {
                rig.progress.suspend(|| say!("{} appends failed, such as: {error}", step.figures.errors));
            }
            let missed = |step: &Step| !step.meets(self.slo_ms);
            let last = if is_timed {
                !step.is_prompt(self.slo_ms)
            } else {
                step.figures.cut_short || (missed(&step) && steps.last().is_some_and(missed))
            };
            steps.push(step);
            if last {
                break;
            }
        }
        Ok(steps)
    }

    /// Fills each file's first chunk part of the way, and waits for the servers to finish what that has left them to do.
    async fn stagger(&self, rig: &Rig, servers: &Servers) -> Result<()> {
        let chunk_bytes = rig.client.open(rig.crowd.hottest_path(), false).await?.chunk_size.bytes();
        let window = Arc::new(Window::starting_now(STAGGER_TIMEOUT, Duration::ZERO));
        tokio::select! {
            () = rig.crowd.run(Offer::Stagger { chunk_bytes }, &window) => {}
            _ = self.watch(rig, &window) => {
                anyhow::bail!("there was no room or time to put half a chunk in each file; use fewer --files")
            }
        }
        rig.progress.set_message("resting");
        loop {
            let before_bytes = servers.bytes_in(store::LOG);
            runtime::sleep(REST_INTERVAL.min(self.seconds)).await;
            if servers.bytes_in(store::LOG) >= before_bytes {
                return Ok(());
            }
        }
    }

    async fn step(&self, rig: &Rig, rate: Rate, warmup: Duration) -> Result<Step> {
        let Rate { mb_s, length } = rate;
        let offer =
            if mb_s > 0.0 { Offer::Open { mb_s } } else { Offer::Closed { in_flight: self.inflight } };
        let window = Arc::new(Window::starting_now(warmup, length.unwrap_or(self.seconds)));
        rig.followers.as_ref().map(Followers::take_longest_lag);
        let loading = async {
            rig.crowd.run(offer, &window).await;
            Ok(())
        };
        let striking = async {
            let Some(servers) = rig.servers.as_ref().filter(|_| self.fault != Fault::None) else {
                return Ok(());
            };
            runtime::timeout_at(window.from + self.fault_at, window.ended()).await.err().ok_or_else(
                || anyhow::anyhow!("the disk limit was reached before the fault; raise --max-disk-gb"),
            )?;
            self.fault.strike(&rig.client, rig.crowd.hottest_path(), servers, self.pause).await
        };
        let ((), (), cost) = tokio::try_join!(loading, striking, self.watch(rig, &window))?;
        let figures = window.figures();
        let sustained = rig.followers.as_ref().zip(rig.servers.as_ref()).map(|(followers, servers)| {
            let slack_bytes = GROWTH_SLACK_BYTES * servers.chunkservers().count() as f64;
            let growth_bytes_max = GROWTH_SHARE_MAX * 3.0 * figures.acked_bytes as f64 + slack_bytes;
            let is_steady = cost.log_bytes as f64 <= growth_bytes_max;
            Sustained { is_steady, follower_lag: followers.take_longest_lag() }
        });
        Ok(Step { offered_mb_s: (mb_s > 0.0).then_some(mb_s), figures, cost, sustained })
    }

    /// Keeps the disk limit and the progress line until the window ends, and gives what the window cost.
    async fn watch(&self, rig: &Rig, window: &Window) -> Result<servers::Cost> {
        let mut before = None;
        let (mut stored_bytes, mut next_space_check) = (0, runtime::now());
        while !window.has_ended() {
            let (now, sent_bytes) = (runtime::now(), rig.crowd.sent_bytes());
            if now >= window.from {
                before.get_or_insert_with(|| servers::Cost::so_far(rig.servers.as_ref()));
            }
            match rig.servers.as_ref().filter(|_| self.is_sustained()) {
                None => stored_bytes = 3 * sent_bytes,
                Some(servers) if now >= next_space_check => {
                    stored_bytes = servers.bytes_in(store::LOG) + servers.bytes_in(store::CHUNKS);
                    next_space_check = now + SPACE_INTERVAL;
                }
                Some(_) => {}
            }
            if stored_bytes as f64 > self.max_disk_gb * 1e9
                || rig.servers.as_ref().is_some_and(Servers::are_full)
            {
                window.cut_short();
            }
            let phase = if before.is_some() { "measuring" } else { "warming up" };
            rig.progress.set_message(format!("{phase}: {} sent", units::show_bytes(sent_bytes)));
            let next_edge = if before.is_some() { window.until() } else { window.from };
            runtime::sleep_until(next_edge.min(now + WATCH_INTERVAL)).await;
        }
        let after = servers::Cost::so_far(rig.servers.as_ref());
        Ok(after.since(&before.unwrap_or(after)))
    }
}

fn checked_sizes(text: &str) -> Result<String, load::BadSizes> {
    text.parse::<Sizes>().map(|_| text.to_owned())
}

fn in_seconds<S: Serializer>(time: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_f64(time.as_secs_f64())
}

fn with_commas<S: Serializer>(rates: &[Rate], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&rates.iter().map(Rate::to_string).collect::<Vec<_>>().join(","))
}

/// Nobody wants these files back, and the trash would keep their space for a day.
async fn purge(client: &Client, directory: &str) -> Result<()> {
    client.remove(directory, true).await?;
    Ok(client.empty_trash(directory, &client.list_trash(directory).await?).await?)
}
