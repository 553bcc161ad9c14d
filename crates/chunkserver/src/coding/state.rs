//! What all readers of coded chunks on one server share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::coding::LocatedPieces;
use protocol::stats::CodingStats;
use protocol::{DiskId, Handle};
use rpc::{Identity, Pool};
use runtime::Instant;
use tokio::sync::Semaphore;

/// A disk that was slow or out of reach is asked last for this long.
const AVOID_DURATION: Duration = Duration::from_secs(5);
/// Each decoding for a reader takes up to 9 MiB of cells, and six other disks' time.
const DECODINGS_AT_ONCE: usize = 8;

pub(crate) struct CodingState {
    /// Readers' fetches have connections of their own, so that none waits behind a copy, and no batch behind them.
    pub(super) holders: Pool,
    pub(super) locations: Locations,
    pub(super) latencies: Mutex<Latencies>,
    pub(super) decoding_permits: Semaphore,
    pub stats: Mutex<CodingStats>,
}

impl CodingState {
    pub fn new(identity: Identity) -> Self {
        Self {
            holders: Pool::new(identity),
            locations: Locations::default(),
            latencies: Mutex::default(),
            decoding_permits: Semaphore::new(DECODINGS_AT_ONCE),
            stats: Mutex::default(),
        }
    }
}

/// Where the leader last said that the pieces of each chunk are.
#[derive(Default)]
pub(super) struct Locations(pub Mutex<BTreeMap<Handle, (Instant, Arc<LocatedPieces>)>>);

#[derive(Default)]
pub(super) struct Latencies {
    /// Of the fetches for readers.
    pub(super) average: Duration,
    pub(super) avoided_until: BTreeMap<DiskId, Instant>,
}

impl Latencies {
    pub(super) fn avoid(&mut self, disk: DiskId) {
        let now = runtime::now();
        self.avoided_until.retain(|_, until| *until > now);
        self.avoided_until.insert(disk, now + AVOID_DURATION);
    }

    pub(super) fn is_avoided(&self, disk: DiskId) -> bool {
        self.avoided_until.get(&disk).is_some_and(|until| *until > runtime::now())
    }
}
