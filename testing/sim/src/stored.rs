//! The disks of simulated clusters that ran at levels 0 and 1, for the tests of the migration. `stored/README.md` lists them.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, SystemTime};

use protocol::FileId;
use sim_runtime::Image;

use crate::{Node, QueueFile};

/// Each path, with its bytes unless it is a directory.
type Disk = BTreeMap<String, Option<Vec<u8>>>;

pub struct StoredCluster {
    /// How long its run had lasted.
    pub(crate) age: Duration,
    /// Times of day that its run noted.
    pub times: Vec<SystemTime>,
    pub(crate) files: Vec<QueueFile>,
    disks_by_node: BTreeMap<String, Vec<Disk>>,
}

impl StoredCluster {
    #[allow(clippy::disallowed_methods, reason = "it is an input of the run, and the same each time")]
    pub fn load(name: &str) -> Self {
        let packed = std::fs::read(format!("{}/stored/{name}.zst", env!("CARGO_MANIFEST_DIR")));
        let bytes = zstd::decode_all(&*packed.expect("it has been stored")).expect("it is whole");
        let (age, times, files, disks_by_node): (_, _, Vec<(String, FileId)>, _) =
            postcard::from_bytes(&bytes).expect("it is a stored cluster");
        let files = files.into_iter().map(|(path, id)| QueueFile { path, id }).collect();
        Self { age, times, files, disks_by_node }
    }

    /// What each of these nodes had on its disks.
    pub fn images_of(&self, nodes: &[Rc<Node>]) -> Vec<Vec<Image>> {
        let of_node = |node: &Rc<Node>| self.disks_by_node[node.name()].iter().cloned().map(Image).collect();
        nodes.iter().map(of_node).collect()
    }
}
