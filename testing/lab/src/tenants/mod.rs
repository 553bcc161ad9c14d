//! `tallyfs-lab tenants`: one tenant floods a secured cluster with each kind of request in turn, while another appends.

mod attacker;
mod bystander;
mod floods;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use client::Client;
use futures::{StreamExt, TryStreamExt, stream};
use local::{LocalCluster, Plan, Shape};
use protocol::messages::admin::Status;
use protocol::messages::tokens::CreateToken;
use protocol::{Addr, Rights, Secret, Token, TokenId, TokenKey};
use tokio::runtime::{Builder, Runtime};

use self::attacker::{Attacker, Route};
use self::bystander::{Bystander, Times};
use self::floods::Flood;
use crate::rig::workspace::Workspace;

const P99_MAX: Duration = Duration::from_millis(100);
const GROWTH_MIB_MAX: u64 = 512;
/// Each of the open files gets a record this often, which is well before its lease would go idle.
const KEEP_OPEN_INTERVAL: Duration = Duration::from_secs(40);

#[derive(clap::Args)]
pub struct Options {
    /// How many files the cluster has
    #[arg(long, default_value_t = 1_000_000)]
    files: usize,
    /// How many of those are being appended to
    #[arg(long, default_value_t = 20_000)]
    leases: usize,
    /// How long each flood lasts, at least. It goes on until each kind of request in it has been granted once
    #[arg(long, default_value_t = 30.0)]
    seconds: f64,
    /// How many requests the attacker keeps in flight
    #[arg(long, default_value_t = 4096)]
    in_flight: usize,
    /// Report latencies and elections, but don't judge them
    #[arg(long)]
    untimed: bool,
    /// Only the floods with these names [default: all]
    floods: Vec<String>,
}

/// Fields are dropped in order, so the clients go first, and the disks last.
struct Trial<'a> {
    options: &'a Options,
    /// Each tenant has threads of its own, so that the timed clients wait for the cluster, and not for other clients.
    attacking: Runtime,
    crowding: Runtime,
    honest: Runtime,
    operator: Operator,
    cluster: LocalCluster,
    _space: Workspace,
}

#[derive(Clone)]
struct Operator {
    coordinators: Vec<Addr>,
    certificate: Arc<tls::Certificate>,
    client: Client,
}

impl Options {
    /// Gives whether the other tenant was left unharmed.
    pub fn run(&self, binary: &Path, under: &Path) -> Result<bool> {
        let all = floods::all()?;
        let mut phases: Vec<_> =
            all.iter().map(|it| (it.name.clone(), vec![it.clone()], Route::Direct)).collect();
        phases.push(("all".to_owned(), all.clone(), Route::Direct));
        phases.push(("all-relayed".to_owned(), all, Route::ThroughFollowers));
        for name in &self.floods {
            ensure!(phases.iter().any(|(it, ..)| it == name), "there is no flood called {name}");
        }
        phases.retain(|(name, ..)| self.floods.is_empty() || self.floods.contains(name));
        Trial::start(self, binary, under)?.run(&phases)
    }
}

impl<'a> Trial<'a> {
    fn start(options: &'a Options, binary: &Path, under: &Path) -> Result<Self> {
        let space = Workspace::create(under, false)?;
        let shape = Shape { coordinators: 3, secure: true, ..Shape::default() };
        let cluster = LocalCluster::start(Plan::new(binary, &space.dirs.data.join("cluster"), shape)?)?;
        let pem = std::fs::read_to_string(cluster.plan().credentials_dir().join("operator.pem"))?;
        let certificate = Arc::new(tls::Certificate::from_pem(&pem)?);
        let coordinators: Vec<Addr> = cluster.addrs().split(',').map(Addr::from).collect();
        let credentials = Some(certificate.credentials.clone());
        let client = Client::with_credentials(coordinators.clone(), patient(), credentials);
        let threads = || Builder::new_multi_thread().worker_threads(4).enable_all().build();
        let operator = Operator { coordinators, certificate, client };
        let (attacking, crowding, honest) = (threads()?, threads()?, threads()?);
        Ok(Self { options, attacking, crowding, honest, operator, cluster, _space: space })
    }

    fn run(&self, phases: &[(String, Vec<Flood>, Route)]) -> Result<bool> {
        let Self { options, attacking, honest, operator, .. } = self;
        let began = runtime::now();
        honest.block_on(self.fill())?;
        let token = honest.block_on(operator.create_token(Rights::APPEND, "/crowd"))?;
        self.crowding.block_on(self.keep_open(&token))?;
        let bystander = honest.block_on(Bystander::new(operator))?;
        let token = honest.block_on(operator.create_token(Rights::ADMIN, attacker::DIRECTORY))?;
        attacking.block_on(attacker::prepare(&operator.client_with(&token)))?;
        println!("{} files were made in {:.0?}", options.files, began.elapsed());
        let (memory_before, elections_before) = (self.memory_mib("VmRSS")?, self.elections());
        let duration = Duration::from_secs_f64(options.seconds);
        let quiet = honest.block_on(bystander.time_during(async { runtime::sleep(duration).await }))?.0;
        println!("{:<22} {quiet}", "no flood");

        let (mut p99, mut cleaning) = (Duration::ZERO, Times::default());
        for (name, floods, route) in phases {
            let status = honest.block_on(operator.client.call(&Status))?;
            ensure!(
                status.open_leases >= options.leases as u64,
                "only {} leases are open",
                status.open_leases
            );
            let attacker =
                attacking.block_on(Attacker::new(operator, &token, status.leader, *route, name))?;
            let flooding =
                attacking.spawn(attacker.clone().flood(floods.clone(), options.in_flight, duration));
            let (times, flooded) = honest.block_on(bystander.time_during(flooding))?;
            let growth = self.growth_mib(&memory_before)?;
            println!("{name:<22} {times}  +{growth} MiB  {}", flooded?.with_context(|| name.clone())?);
            p99 = p99.max(times.p99());
            let (times, cleaned) =
                honest.block_on(bystander.time_during(attacking.spawn(attacker.clean_up())))?;
            cleaned??;
            cleaning.add(times);
        }
        println!("{:<22} {cleaning}", "cleaning up");
        p99 = p99.max(cleaning.p99());
        let (growth, elections) = (self.growth_mib(&memory_before)?, self.elections() - elections_before);
        println!(
            "The worst p99 was {p99:.0?}. A coordinator grew by {growth} MiB, and there were {elections} elections."
        );
        Ok(growth < GROWTH_MIB_MAX && (options.untimed || p99 <= P99_MAX && elections == 0))
    }

    async fn fill(&self) -> Result<()> {
        let create = |nth| {
            let client = self.operator.client.clone();
            async move {
                anyhow::Ok(tokio::spawn(async move { client.open(&crowd_path(nth), true).await }).await??)
            }
        };
        stream::iter(0..self.options.files)
            .map(create)
            .buffer_unordered(512)
            .try_for_each(async |_| Ok(()))
            .await
    }

    /// Has a third tenant keep some of the files open from now on.
    async fn keep_open(&self, token: &Token) -> Result<()> {
        let crowd = self.operator.client_with(token);
        let (leases, append) =
            (self.options.leases, move |nth| bystander::append_one(crowd.clone(), crowd_path(nth)));
        let mut opening = stream::iter(0..leases).map(|nth| tokio::spawn(append(nth))).buffer_unordered(64);
        while let Some(appended) = opening.next().await {
            appended??;
        }
        drop(opening);
        tokio::spawn(async move {
            let mut ticks = tokio::time::interval(KEEP_OPEN_INTERVAL / leases.max(1) as u32);
            for nth in (0..leases).cycle() {
                ticks.tick().await;
                tokio::spawn(append(nth));
            }
        });
        Ok(())
    }

    /// One line of each coordinator's `/proc/PID/status`.
    fn memory_mib(&self, key: &str) -> Result<Vec<u64>> {
        let of = |member| {
            let status =
                std::fs::read_to_string(format!("/proc/{}/status", self.cluster.pid(member)?)).ok()?;
            let line = status.lines().find_map(|line| line.strip_prefix(key))?;
            Some(line.trim_matches(|it: char| !it.is_ascii_digit()).parse::<u64>().ok()? >> 10)
        };
        (0..self.operator.coordinators.len()).map(of).collect::<Option<_>>().context("a coordinator has died")
    }

    /// The most that any coordinator has ever had beyond what it had `before`.
    fn growth_mib(&self, before: &[u64]) -> Result<u64> {
        let peaks = self.memory_mib("VmHWM")?;
        Ok(peaks.iter().zip(before).map(|(peak, before)| peak.saturating_sub(*before)).max().unwrap_or(0))
    }

    /// How many times a member has begun to lead, by their logs.
    fn elections(&self) -> usize {
        let plan = self.cluster.plan();
        let logs = plan.nodes[..self.operator.coordinators.len()].iter().map(|node| plan.log(node));
        logs.flat_map(std::fs::read_to_string).map(|log| log.matches("leading the cluster").count()).sum()
    }
}

impl Operator {
    async fn create_token(&self, rights: Rights, scope: &str) -> Result<Token> {
        let key = TokenKey { id: TokenId(runtime::random()), secret: Secret::draw(runtime::random) };
        let (secret, name) = (key.secret.fingerprint(), scope.to_owned());
        let request = CreateToken { id: key.id, secret, name, rights, scope: scope.parse()?, lifetime: None };
        self.client.change(&request).await?;
        Ok(Token { key, authority: self.certificate.authority })
    }

    fn client_with(&self, token: &Token) -> Client {
        Client::with_token(self.coordinators.clone(), patient(), token)
    }
}

fn crowd_path(nth: usize) -> String {
    format!("/crowd/{}/{nth}", nth % 1000)
}

/// A stall should show as a latency, and not end the run.
fn patient() -> client::Config {
    client::Config { timeout: Duration::from_secs(300), ..Default::default() }
}
