use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use monitor::AllowedHosts;
use protocol::{Addr, Role};

use crate::exit::Exit;
use crate::{Global, node, signals, units};

/// Run one member of the coordinator
///
/// Name all members in --cluster. A new member waits for `tallyfs init`, or joins the cluster that the others
/// already form.
#[derive(clap::Args)]
pub struct Coordinator {
    /// A directory for the log and the snapshots
    #[arg(long)]
    dir: Option<PathBuf>,
    /// How many members may be put back to old images of their disks at once. With 2, five members that all restart wait
    /// 25 s for the fifth; with 1, four go on after 4.5 s [default: 2]
    #[arg(long, value_name = "N")]
    old_images_tolerated: Option<NonZero<usize>>,
    #[arg(long, value_name = "HOST:PORT", value_parser = units::addr)]
    #[arg(default_value = local::DEFAULT_COORDINATOR)]
    listen: Addr,
    /// How long a server may be silent when it is told of a new lease, at the least [default: 300ms]
    #[arg(long, value_name = "TIME", value_parser = units::timeout)]
    notify_timeout: Option<Duration>,
    /// How long a primary has to acknowledge a hand-over before it is fenced. It then has three times as long to drain,
    /// or six in overload [default: 5s]
    #[arg(long, value_name = "TIME", value_parser = units::timeout)]
    hand_over_timeout: Option<Duration>,
    /// Let two restarted servers seal a chunk once the third has been down for this long, such as 15s, and don't wait for
    /// their lease to run out. Set it only if disks are never imaged or cloned, since those can then hide acknowledged
    /// records [default: wait until the third is back or forgotten]
    #[arg(long, value_name = "TIME", value_parser = units::timeout)]
    third_disk_timeout: Option<Duration>,
    /// A lease that keeps up is never split below this many bytes a second [default: 8MB]
    #[arg(long, value_name = "SIZE", value_parser = units::bytes_with_unit)]
    split_rate_min: Option<u64>,
    /// A disk whose batches take less than this never counts as slow [default: 10ms]
    #[arg(long, value_name = "TIME", value_parser = units::duration)]
    delay_floor: Option<Duration>,
    /// How long a file's load must stay low before the file is narrowed [default: 1m]
    #[arg(long, value_name = "TIME", value_parser = units::timeout)]
    narrow_delay: Option<Duration>,
    #[command(flatten)]
    callers: node::Callers,
    #[command(flatten)]
    hosts: node::Hosts,
    #[command(flatten)]
    node: node::Options,
}

impl Coordinator {
    pub fn run(self, global: &Global) -> Result<()> {
        let mut config = coordinator::Config { connections: self.callers.limits(), ..Default::default() };
        if let Some(count) = self.old_images_tolerated {
            config.consensus.old_images_tolerated = count.get();
        }
        let balance = &mut config.balance;
        balance.split_rate_min = self.split_rate_min.unwrap_or(balance.split_rate_min);
        balance.delay_floor = self.delay_floor.unwrap_or(balance.delay_floor);
        balance.narrow_delay = self.narrow_delay.unwrap_or(balance.narrow_delay);
        config.notify_timeout = self.notify_timeout.unwrap_or(config.notify_timeout);
        config.hand_over_timeout = self.hand_over_timeout.unwrap_or(config.hand_over_timeout);
        config.third_disk_timeout = self.third_disk_timeout;
        let options = coordinator::StartOptions {
            advertise: self.callers.advertise(&self.listen)?,
            credentials: self
                .node
                .certificate(Role::Coordinator, &self.listen, global)?
                .map(|it| it.credentials),
            listen: self.listen,
            dir: self.dir.ok_or_else(|| Exit::Usage.because("say where to keep the log, with --dir"))?,
            peers: global.cluster.given().to_vec(),
            config,
        };
        let hosts = self.hosts.allowed(options.advertise.iter().chain([&options.listen]));
        let hosts = options.credentials.is_none().then_some(hosts);
        node::block_on(self.node.threads, serve(options, hosts))
    }
}

async fn serve(options: coordinator::StartOptions, hosts: Option<AllowedHosts>) -> Result<()> {
    let hook: coordinator::MonitorHook = Box::new(|router, addr, identity, stats| {
        monitor::watch_coordinator(router, addr, identity, stats, hosts)
    });
    let member = coordinator::Coordinator::start_monitored(options, hook).await?;
    let stop = signals::node_stop_requested()?;
    tracing::info!(addr = %member.addr(), "the coordinator is listening");
    tokio::select! {
        error = member.failed() => return Err(error.into()),
        () = stop => {}
    }
    node::leave_in_time(node::LEAVE_TIMEOUT, member.leave()).await;
    Ok(())
}
