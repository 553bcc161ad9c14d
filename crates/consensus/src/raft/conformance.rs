//! openraft's own test of a log and a state machine, on a real disk.

use std::sync::Arc;

use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};
use parking_lot::Mutex;
use runtime::Task;
use tempfile::TempDir;

use super::{Applier, LiveState, LogStore, Types};
use crate::Config;
use crate::peers::Peers;
use crate::raft_types::RaftId;
use crate::storage::tests::Slots;
use crate::storage::{Directory, Storage};

impl From<u64> for RaftId {
    fn from(id: u64) -> Self {
        Self(id)
    }
}

struct Fresh;

type Keep = (TempDir, Mutex<Task>);

impl StoreBuilder<Types, LogStore, Applier<Slots>, Keep> for Fresh {
    async fn build(&self) -> Result<(Keep, LogStore, Applier<Slots>), StorageError<Types>> {
        let (dir, config) = (tempfile::tempdir().unwrap(), Config::default());
        let directory = Directory::lock(dir.path()).await.unwrap();
        let Storage { id, log, log_writer, snapshots, .. } =
            Storage::open(&directory, &config, |_, _| {}).await.unwrap();
        let log = LogStore(Arc::new(Peers::new(
            id,
            log,
            &Default::default(),
            config,
            crate::renewals::Renewals::new(Default::default()),
        )));
        let applier = Applier { state: Arc::new(LiveState::new(Default::default())), snapshots };
        Ok(((dir, Mutex::new(log_writer)), log, applier))
    }
}

#[tokio::test]
async fn the_storage_passes_openrafts_conformance_suite() {
    Suite::test_all(Fresh).await.unwrap();
}
