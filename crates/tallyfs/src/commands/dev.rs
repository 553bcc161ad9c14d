use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use local::{LocalCluster, Manifest, Plan, Role, Shape, registry};
use protocol::ChunkSize;
use tokio::task::spawn_blocking;

use crate::output::say;
use crate::{signals, units};

const WATCH_INTERVAL: Duration = Duration::from_millis(100);

/// Run a whole cluster on this machine, each node a process of its own, until Ctrl-C
///
/// Other commands find it by themselves. Once it is ready, DIR/cluster.json lists its nodes. A node that dies
/// stays dead until you run its "argv". The same DIR brings back the same cluster, settings and data.
#[derive(clap::Args)]
pub struct Dev {
    /// Where the data and the logs go
    #[arg(long)]
    dir: PathBuf,
    /// Keep each disk's log of appends in this directory, as `chunkserver --log-dir` does
    #[arg(long, value_name = "DIR")]
    log_dir: Option<PathBuf>,
    /// Chunkservers [default: 6]
    #[arg(long, value_name = "N", value_parser = units::count)]
    servers: Option<usize>,
    /// Racks that the chunkservers are dealt over [default: 3]
    #[arg(long, value_name = "N", value_parser = units::count)]
    racks: Option<usize>,
    /// Members of the coordinator [default: 5]
    #[arg(long, value_name = "N", value_parser = units::count)]
    coordinators: Option<usize>,
    /// [default: 64MiB]
    #[arg(long, value_name = "SIZE", value_parser = units::chunk_size)]
    chunk_size: Option<ChunkSize>,
    /// How long a server may be missing before its chunks are copied elsewhere
    #[arg(long, value_name = "TIME", value_parser = units::duration)]
    repair_delay: Option<Duration>,
    /// Use TLS and tokens, as a real cluster would. The keys go in DIR/credentials
    #[arg(long)]
    secure: bool,
}

impl Dev {
    pub async fn run(self) -> Result<()> {
        let mut stop = signals::stop_requested()?;
        let mut plan = Plan::preferring_default_ports(&std::env::current_exe()?, &self.dir, self.shape()?)?;
        plan.has_all_ports = true;
        if let Some(log_dir) = &self.log_dir {
            let flag = format!("--log-dir={}", std::path::absolute(log_dir)?.display());
            for server in plan.nodes.iter_mut().filter(|node| node.role == Role::Chunkserver) {
                server.flags.push(flag.clone());
            }
        }
        let Shape { servers, coordinators, .. } = *plan.shape();
        say!("Starting {coordinators} coordinators and {servers} chunkservers in {}", plan.dir.display());
        let _listing = registry::list(&plan.dir);
        let mut cluster = tokio::select! {
            started = spawn_blocking(|| LocalCluster::start(plan)) => started??,
            // The nodes started so far die with this process.
            () = &mut stop => return Ok(()),
        };
        say_ready(cluster.plan());

        while runtime::timeout(WATCH_INTERVAL, &mut stop).await.is_err() {
            for (index, status) in cluster.exited() {
                let node = &cluster.plan().nodes[index];
                say!(
                    "{} at {} ended ({status}); see {}",
                    node.name,
                    node.addr,
                    cluster.plan().log(node).display()
                );
            }
        }
        say!("Stopping");
        cluster.stop();
        Ok(())
    }

    fn shape(&self) -> Result<Shape> {
        let usual = Shape::saved_in(&self.dir)?.unwrap_or_default();
        Ok(Shape {
            servers: self.servers.unwrap_or(usual.servers),
            racks: self.racks.unwrap_or(usual.racks),
            coordinators: self.coordinators.unwrap_or(usual.coordinators),
            chunk_bytes: self.chunk_size.map_or(usual.chunk_bytes, ChunkSize::bytes),
            repair_delay: self.repair_delay.or(usual.repair_delay),
            gateway: true,
            secure: self.secure || usual.secure,
        })
    }
}

fn say_ready(plan: &Plan) {
    say!("Ready at {}", plan.addrs());
    say!("The status page is at {}", plan.status_page());
    if let Some(gateway) = plan.gateway() {
        say!("The HTTP gateway is at {gateway}");
    }
    if let Some(kafka) = plan.kafka() {
        say!("Kafka's clients connect to {kafka}");
    }
    if let Some(s3) = plan.s3() {
        say!("S3's clients read from {s3}");
    }
    if plan.shape().secure {
        say!("It is secured, so first:  export TALLYFS_TOKEN_FILE={}", plan.token_file().display());
    }
    say!("Try:  echo hello | tallyfs append /greetings && tallyfs cat /greetings");
    say!("The nodes are listed in {}. Ctrl-C stops them.", Manifest::path_in(&plan.dir).display());
}
