//! What a local cluster will consist of, open to change before it starts.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ports::{DEFAULT_FIRST_PORT, Ports};
use crate::{Error, Manifest, Role, about, process, registry};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub servers: usize,
    pub racks: usize,
    pub coordinators: usize,
    pub chunk_bytes: u32,
    /// `None` leaves the grace period at its default.
    pub repair_delay: Option<Duration>,
    #[serde(default)]
    pub gateway: bool,
    /// With TLS and tokens.
    #[serde(default)]
    pub secure: bool,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            servers: 6,
            racks: 3,
            coordinators: 5,
            chunk_bytes: 64 << 20,
            repair_delay: None,
            gateway: false,
            secure: false,
        }
    }
}

impl Shape {
    /// The shape of the cluster that lives in `dir`, if one does.
    pub fn saved_in(dir: &Path) -> Result<Option<Self>, Error> {
        Ok(Saved::read(dir)?.map(|saved| saved.shape))
    }

    /// One for each node, and then the gateway's for Kafka's clients and for S3's.
    fn ports(&self) -> usize {
        self.coordinators + self.servers + 3 * usize::from(self.gateway)
    }

    fn check(&self, earlier: Option<&Self>) -> Result<(), String> {
        if !(1..=10_000).contains(&self.servers) || !(1..=9).contains(&self.coordinators) || self.racks == 0 {
            return Err(
                "a local cluster has 1 to 10,000 servers, 1 to 9 coordinators and at least one rack".into()
            );
        }
        match earlier {
            Some(earlier) if (Self { gateway: self.gateway, ..*earlier }) != *self => Err(format!(
                "that directory holds {} cluster of {} servers in {} racks and {} coordinators, with chunks of \
                 {} bytes and {} repair delay; leave those settings out, or choose another directory",
                if earlier.secure { "a secured" } else { "an open" },
                earlier.servers,
                earlier.racks,
                earlier.coordinators,
                earlier.chunk_bytes,
                earlier.repair_delay.map_or("the default".into(), |delay| format!("a {delay:?}")),
            )),
            _ => Ok(()),
        }
    }
}

/// What it takes to bring a cluster back at the same addresses.
#[derive(Serialize, Deserialize)]
pub(crate) struct Saved {
    shape: Shape,
    pub first_port: u16,
    /// `init` has succeeded, and must never run again: on wiped members it would start a new cluster (S17).
    initialised: bool,
}

impl Saved {
    fn path_in(dir: &Path) -> PathBuf {
        dir.join("plan.json")
    }

    pub fn read(dir: &Path) -> Result<Option<Self>, Error> {
        let path = Self::path_in(dir);
        path.exists().then(|| crate::read_json(&path)).transpose()
    }
}

#[derive(Clone, Debug)]
pub struct PlannedNode {
    pub name: String,
    pub role: Role,
    pub addr: String,
    pub rack: Option<String>,
    pub dir: PathBuf,
    /// Goes before the command line, as `ip netns exec NAME` would. It must `exec` the rest.
    pub wrapper: Vec<String>,
    /// Goes after the command line.
    pub flags: Vec<String>,
    pub env: Vec<(String, String)>,
}

pub struct Plan {
    /// The coordinators, then the chunkservers, then the gateway.
    pub nodes: Vec<PlannedNode>,
    /// Goes before the command lines of `init` and `status`.
    pub tool_wrapper: Vec<String>,
    /// Whether the gateway opens its ports for Kafka's clients and for S3's.
    pub has_all_ports: bool,
    pub binary: PathBuf,
    pub dir: PathBuf,
    saved: Saved,
    _ports: Ports,
    _lock: File,
}

impl Plan {
    /// Locks `dir`, and holds the ports that its cluster had before, or else any that are free.
    pub fn new(binary: &Path, dir: &Path, shape: Shape) -> Result<Self, Error> {
        Self::with_ports(binary, dir, shape, |_| None)
    }

    /// Like [`new`](Self::new), but takes the default ports unless another cluster may come back for them.
    pub fn preferring_default_ports(binary: &Path, dir: &Path, shape: Shape) -> Result<Self, Error> {
        Self::with_ports(binary, dir, shape, |dir| {
            let ports = Ports::if_untouched(DEFAULT_FIRST_PORT, shape.ports()).ok()?;
            registry::claim_default_ports(dir).then_some(ports)
        })
    }

    fn with_ports(
        binary: &Path,
        dir: &Path,
        shape: Shape,
        preferred: impl FnOnce(&Path) -> Option<Ports>,
    ) -> Result<Self, Error> {
        shape.check(None).map_err(Error::BadShape)?;
        process::raise_file_limit();
        fs::create_dir_all(dir.join("logs")).map_err(about(dir))?;
        let dir = dir.canonicalize().map_err(about(dir))?;
        let lock = lock(&dir)?;
        let earlier = Saved::read(&dir)?;
        let manifest = Manifest::path_in(&dir);
        if earlier.is_none() && manifest.exists() {
            return Err(Error::ForeignFile(manifest));
        }
        _ = fs::remove_file(manifest);

        shape.check(earlier.as_ref().map(|earlier| &earlier.shape)).map_err(Error::BadShape)?;
        let ports = match &earlier {
            Some(earlier) => Ports::again(earlier.first_port, shape.ports())?,
            None => preferred(&dir).map_or_else(|| Ports::anywhere(shape.ports()), Ok)?,
        };
        let initialised = earlier.is_some_and(|earlier| earlier.initialised);
        let saved = Saved { shape, first_port: ports.first, initialised };
        crate::write_json(&Saved::path_in(&dir), &saved)?;
        let nodes = lay_out(&dir, &shape, ports.first);
        let binary = binary.to_owned();
        Ok(Self {
            nodes,
            tool_wrapper: Vec::new(),
            has_all_ports: false,
            binary,
            dir,
            saved,
            _ports: ports,
            _lock: lock,
        })
    }

    pub fn shape(&self) -> &Shape {
        &self.saved.shape
    }

    /// The coordinators, as `--cluster` takes them.
    pub fn addrs(&self) -> String {
        let coordinators = self.nodes.iter().filter(|node| node.role == Role::Coordinator);
        coordinators.map(|node| node.addr.as_str()).collect::<Vec<_>>().join(",")
    }

    /// The first coordinator's. Any other serves the same page.
    pub fn status_page(&self) -> String {
        self.url(&self.nodes[0].addr)
    }

    /// The gateway's URL, if there is one.
    pub fn gateway(&self) -> Option<String> {
        self.nodes.iter().find(|node| node.role == Role::Gateway).map(|node| self.url(&node.addr))
    }

    /// The gateway's address for Kafka's clients, if it has one.
    pub fn kafka(&self) -> Option<String> {
        self.further_port(2)
    }

    /// The gateway's URL for S3's clients, if it has one.
    pub fn s3(&self) -> Option<String> {
        self.further_port(1).map(|addr| self.url(&addr))
    }

    fn further_port(&self, from_end: usize) -> Option<String> {
        let end = usize::from(self.saved.first_port) + self.shape().ports();
        (self.shape().gateway && self.has_all_ports).then(|| format!("127.0.0.1:{}", end - from_end))
    }

    fn url(&self, addr: &str) -> String {
        format!("{}://{addr}", if self.shape().secure { "https" } else { "http" })
    }

    /// Where a secured cluster keeps what `init --new-credentials` wrote, and [`token_file`](Self::token_file).
    pub fn credentials_dir(&self) -> PathBuf {
        self.dir.join("credentials")
    }

    /// Holds a token with every right.
    pub fn token_file(&self) -> PathBuf {
        self.credentials_dir().join("admin.token")
    }

    fn credentials_flag(&self, role: &str) -> Option<String> {
        let file = self.credentials_dir().join(format!("{role}.pem"));
        self.shape().secure.then(|| format!("--credentials={}", file.display()))
    }

    /// A command that is run with the operator's rights.
    pub fn tool_argv(&self, words: &[&str]) -> Vec<String> {
        let mut argv = self.command_line(&self.tool_wrapper, words);
        argv.extend(self.credentials_flag("operator"));
        argv
    }

    pub fn log(&self, node: &PlannedNode) -> PathBuf {
        self.dir.join("logs").join(format!("{}.log", node.name))
    }

    pub fn argv(&self, node: &PlannedNode) -> Vec<String> {
        let role = match node.role {
            Role::Coordinator => "coordinator",
            Role::Chunkserver => "chunkserver",
            Role::Gateway => "gateway",
        };
        let (dir, threads) = (node.dir.to_string_lossy(), self.threads_per_node().to_string());
        let mut words = vec![role, "--listen", &node.addr];
        if node.role != Role::Chunkserver {
            words.extend(["--threads", &threads]);
        }
        if node.role != Role::Gateway {
            words.extend(["--dir", &dir]);
        }
        words.extend(node.rack.iter().flat_map(|rack| ["--rack", rack]));
        let kafka = self.kafka().filter(|_| node.role == Role::Gateway);
        words.extend(kafka.iter().flat_map(|addr| ["--kafka", addr]));
        let s3 = self.further_port(1).filter(|_| node.role == Role::Gateway);
        words.extend(s3.iter().flat_map(|addr| ["--s3", addr]));
        let credentials = self.credentials_flag(role);
        let is_exposed = !node.addr.starts_with("127.");
        words.extend(credentials.as_deref().or(is_exposed.then_some("--insecure")));
        words.extend(node.flags.iter().map(String::as_str));
        self.command_line(&node.wrapper, &words)
    }

    /// `None` once the cluster has been formed.
    pub(crate) fn init_argv(&self) -> Option<Vec<String>> {
        let Shape { chunk_bytes, repair_delay, .. } = self.saved.shape;
        let mut argv = self.tool_argv(&["init", "--chunk-size", &chunk_bytes.to_string()]);
        argv.extend(repair_delay.map(|delay| format!("--repair-delay={}ms", delay.as_millis())));
        argv.push("--if-needed".to_owned());
        (!self.saved.initialised).then_some(argv)
    }

    pub(crate) fn note_initialised(&mut self) -> Result<(), Error> {
        self.saved.initialised = true;
        crate::write_json(&Saved::path_in(&self.dir), &self.saved)
    }

    pub(crate) fn command_line(&self, wrapper: &[String], words: &[&str]) -> Vec<String> {
        let mut argv = wrapper.to_vec();
        argv.push(self.binary.to_string_lossy().into_owned());
        argv.extend(words.iter().map(|&word| word.to_owned()));
        argv.extend(["--cluster".to_owned(), self.addrs()]);
        argv
    }

    /// The nodes share this machine's cores. A chunkserver with one disk takes only two threads by itself.
    fn threads_per_node(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        cores.div_ceil(self.saved.shape.servers).clamp(2, 4)
    }
}

fn lay_out(dir: &Path, shape: &Shape, first_port: u16) -> Vec<PlannedNode> {
    let coordinators = (0..shape.coordinators).map(|i| (format!("coordinator{i}"), Role::Coordinator, None));
    let servers = (0..shape.servers)
        .map(|i| (format!("server{i}"), Role::Chunkserver, Some(format!("rack{}", i % shape.racks))));
    let gateway = shape.gateway.then(|| ("gateway".to_owned(), Role::Gateway, None));
    let plan = |((name, role, rack), port)| PlannedNode {
        dir: dir.join(&name),
        name,
        role,
        addr: format!("127.0.0.1:{port}"),
        rack,
        wrapper: Vec::new(),
        flags: Vec::new(),
        env: Vec::new(),
    };
    coordinators.chain(servers).chain(gateway).zip(first_port..).map(plan).collect()
}

/// Waits a little, since a child that another thread is starting shares a lock just given up, until its `exec`.
fn lock(dir: &Path) -> Result<File, Error> {
    let file = File::open(dir).map_err(about(dir))?;
    for _ in 0..40 {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(50)),
            Err(TryLockError::Error(cause)) => return Err(about(dir)(cause)),
        }
    }
    Err(Error::Locked(dir.to_owned()))
}
