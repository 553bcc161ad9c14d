use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use protocol::{Addr, Role};
use tokio::runtime::Handle;

use crate::exit::Exit;
use crate::spare_memory::{self, collect_own_heap};
use crate::{Global, node, signals, units};

/// Enough for a gigabyte a second. More would mostly be busy waking each other.
const THREADS_MAX: NonZero<usize> = NonZero::new(4).unwrap();

/// Run a storage server, which joins the cluster by itself
#[derive(clap::Args)]
pub struct Chunkserver {
    /// A directory to keep chunks in. Give one for each disk
    #[arg(long)]
    dir: Vec<PathBuf>,
    /// Keep the disks' logs in this directory, on an SSD that they share, so that no append waits for a spinning disk.
    /// Each start moves the logs to where it is told to keep them
    #[arg(long, value_name = "DIR")]
    log_dir: Option<PathBuf>,
    /// What this server is likely to fail together with. A new server needs one, unless it listens on loopback
    #[arg(long)]
    rack: Option<String>,
    #[arg(long, value_name = "HOST:PORT", value_parser = units::addr, default_value = "127.0.0.1:7410")]
    listen: Addr,
    /// How much each disk's log may hold before appends wait for it to be drained [default: 1TiB]
    #[arg(long, value_name = "SIZE", value_parser = units::bytes_with_unit)]
    log_size: Option<u64>,
    /// How much memory may hold recent appends, for readers that follow a file [default: 64MiB]
    #[arg(long, value_name = "SIZE", value_parser = units::bytes_with_unit)]
    cache_size: Option<u64>,
    /// How long a peer may take to answer before it is late, at the least. Raise it on machines that often freeze
    /// [default: 150ms]
    #[arg(long, value_name = "TIME", value_parser = units::timeout)]
    silence_timeout: Option<Duration>,
    /// How long a connection that carries batches may go without any reply, at the least [default: 2s]
    #[arg(long, value_name = "TIME", value_parser = units::timeout)]
    connection_timeout: Option<Duration>,
    /// How long a disk may finish nothing before its leases fail over, at the least [default: 650ms]
    #[arg(long, value_name = "TIME", value_parser = units::timeout)]
    disk_silence_timeout: Option<Duration>,
    /// How long a disk may finish nothing before it counts as failed, and its chunks are copied [default: 8s]
    #[arg(long, value_name = "TIME", value_parser = units::timeout)]
    disk_hang_timeout: Option<Duration>,
    #[command(flatten)]
    callers: node::Callers,
    #[command(flatten)]
    node: node::Options,
}

impl Chunkserver {
    pub fn run(self, global: &Global) -> Result<()> {
        let mut config = chunkserver::Config { connections: self.callers.limits(), ..Default::default() };
        config.silence_timeout = self.silence_timeout.unwrap_or(config.silence_timeout);
        config.connection_timeout = self.connection_timeout.unwrap_or(config.connection_timeout);
        config.store.log_dir = self.log_dir.map(std::path::absolute).transpose()?;
        config.store.log_bytes = self.log_size.unwrap_or(config.store.log_bytes);
        config.store.cache_bytes = self.cache_size.map_or(config.store.cache_bytes, |bytes| bytes as usize);
        config.store.silence_timeout = self.disk_silence_timeout.unwrap_or(config.store.silence_timeout);
        config.store.hang_timeout = self.disk_hang_timeout.unwrap_or(config.store.hang_timeout);
        let options = chunkserver::StartOptions {
            advertise: self.callers.advertise(&self.listen)?,
            credentials: self
                .node
                .certificate(Role::Chunkserver, &self.listen, global)?
                .map(|it| it.credentials),
            listen: self.listen,
            rack: self.rack,
            disks: self.dir,
            coordinators: global.cluster.addrs(),
            config,
        };
        if options.disks.is_empty() {
            return Err(Exit::Usage.because("say where to keep chunks, with --dir"));
        }
        // One thread alone holds a hot file back, and each further one costs CPU in waking the others.
        let wanted = NonZero::<usize>::MIN.saturating_add(options.disks.len()).min(THREADS_MAX);
        let usual = std::thread::available_parallelism().map(|cores| cores.min(wanted));
        let threads = self.node.threads.or(usual.ok()).unwrap_or(wanted);
        let builder = |threads| {
            let mut builder = node::runtime_builder(Some(threads));
            builder.on_thread_park(|| {
                collect_own_heap();
                runtime::sleep_between_turns();
            });
            builder
        };
        runtime::disk::on_thread_done(collect_own_heap);
        node::block_on_with(builder(NonZero::<usize>::MIN), async {
            let overflow = (threads.get() > 1).then(|| builder(threads));
            runtime::overflow_from(Handle::current(), overflow).context("can't start threads")?;
            serve(options).await
        })
    }
}

async fn serve(options: chunkserver::StartOptions) -> Result<()> {
    let disk_count = options.disks.len();
    let budget_bytes =
        options.config.store.clone().shared_by(disk_count).held_bytes_max() * disk_count as u64;
    let server = chunkserver::Chunkserver::start_monitored(options, monitor::watch_chunkserver).await?;
    let stop = signals::node_stop_requested()?;
    tracing::info!(addr = %server.addr(), "the chunkserver is listening");
    if !runtime::disk::has_huge_pages() {
        tracing::warn!(
            "transparent huge pages are off, so each disk's log makes one write at a time, through the page cache; write \
             \"madvise\" to /sys/kernel/mm/transparent_hugepage/enabled, and restart this server"
        );
    }
    tokio::select! {
        error = server.failed() => return Err(error.into()),
        () = stop => {}
        never = spare_memory::keep_returning(budget_bytes) => match never {},
    }
    node::leave_before(until_stuck(|| server.lease_count()), server.leave()).await;
    Ok(())
}

/// Thousands of leases are handed over in turns, and a slow disk's drain one by one. A failover of the rest would stall their
/// writers and copy their chunks, so the server stays for as long as they keep going, within the time that systemd allows.
async fn until_stuck(lease_count: impl Fn() -> usize) {
    let latest = runtime::now() + 4 * node::LEAVE_TIMEOUT;
    let (mut fewest, mut deadline) = (lease_count(), runtime::now() + node::LEAVE_TIMEOUT);
    while runtime::now() < deadline {
        runtime::sleep(node::LEAVE_TIMEOUT / 100).await;
        if lease_count() < fewest {
            fewest = lease_count();
            deadline = latest.min(runtime::now() + node::LEAVE_TIMEOUT);
        }
    }
}
