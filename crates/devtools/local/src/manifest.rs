//! `cluster.json`: what is running, and where.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::{Error, process};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Coordinator,
    Chunkserver,
    Gateway,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub addr: String,
    pub rack: Option<String>,
    pub pid: u32,
    pub dir: PathBuf,
    /// Running this brings the node back after it has died.
    pub argv: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The coordinators, as `--cluster` takes them.
    pub cluster: String,
    /// The status page's URL.
    #[serde(default)]
    pub http: String,
    /// The HTTP gateway's URL.
    pub gateway: Option<String>,
    /// The address that Kafka's clients take as `bootstrap.servers`.
    pub kafka: Option<String>,
    /// The URL that S3's clients take as their endpoint.
    pub s3: Option<String>,
    pub nodes: Vec<Node>,
}

impl Manifest {
    pub fn path_in(dir: &Path) -> PathBuf {
        dir.join("cluster.json")
    }

    pub fn read(path: &Path) -> Result<Self, Error> {
        crate::read_json(path)
    }

    /// Each node's process as of now, even if someone has since restarted it from its `argv`.
    pub fn live_pids(&self) -> Vec<Option<u32>> {
        let running = process::by_command_line();
        self.nodes.iter().map(|node| running.get(&node.argv).copied()).collect()
    }
}
