//! Which disk each of this process's leases is on. The leases themselves are in the disks' shards.

use std::sync::Arc;

use parking_lot::RwLock;
use protocol::level::Feature;
use protocol::{Lease, LeaseId, Refusal};
use replication::Renewal;
use runtime::Task;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use crate::driver::{Driver, now};
use crate::peers::{self, KeepaliveMode};
use crate::replica::Replica;
use crate::server::Server;

#[derive(Default)]
pub(crate) struct Leases(RwLock<Table>);

#[derive(Default)]
struct Table {
    entries: FxHashMap<LeaseId, Entry>,
    /// The server has been dropped, and must start no more tasks.
    is_closed: bool,
}

struct Entry {
    replica: Arc<Replica>,
    /// A primary watches both secondaries, and each of them watches the primary.
    _watches: Vec<Task>,
}

impl Leases {
    pub fn get(&self, lease: LeaseId) -> Result<Arc<Replica>, Refusal> {
        self.0.read().entries.get(&lease).map(|entry| entry.replica.clone()).ok_or(Refusal::NoLease)
    }

    pub fn is_empty(&self) -> bool {
        self.0.read().entries.is_empty()
    }

    /// In how many leases this server is the primary, and in how many a secondary.
    pub fn count_replicas(&self) -> (usize, usize) {
        let entries = &self.0.read().entries;
        let primary = entries.values().filter(|entry| entry.replica.primary.is_none()).count();
        (primary, entries.len() - primary)
    }

    /// Gives a heartbeat reply to each disk's shard, and follows the changes that it makes.
    pub fn renew(&self, server: &Arc<Server>, renewal: &Renewal) {
        if !renewal.reply.assignments.is_empty() {
            server.note_log_position_in_memory(renewal.reply.log_position);
        }
        for driver in server.disks.drivers() {
            // Locked first, so that whoever finds a lease in a shard finds it here too.
            let table = &mut *self.0.write();
            if table.is_closed {
                return;
            }
            // The previous release would take a stamp for damage, so it must no longer be able to open the disk.
            if let Some(time) = renewal.reply.time_of_day.filter(|_| driver.store.level().has(Feature::Times))
            {
                driver.with(|shard| shard.handle_time_of_day(time, renewal.asked, now()));
            }
            let changes = driver.with(|shard| shard.handle_renewal(renewal, now()));
            if changes != Default::default() {
                server.note_log_position(renewal.reply.log_position);
            }
            for lease in &changes.activated {
                table.entries.insert(lease.id, Entry::new(server, driver, lease, renewal));
            }
            for entry in changes.forgotten.iter().filter_map(|lease| table.entries.remove(lease)) {
                entry.replica.readable.notify_waiters();
                entry.replica.synced.notify_waiters();
            }
        }
    }

    /// Stops every lease's tasks for good, as the server is dropped.
    pub fn close(&self) {
        *self.0.write() = Table { entries: FxHashMap::default(), is_closed: true };
    }
}

impl Entry {
    fn new(server: &Arc<Server>, driver: &Arc<Driver>, lease: &Lease, renewal: &Renewal) -> Self {
        let is_ours = |slot: usize| lease.replicas[slot].incarnation == server.incarnation;
        let replica = Arc::new(Replica {
            lease: lease.id,
            chunk_size: renewal.chunk_size,
            driver: driver.clone(),
            primary: (!is_ours(0)).then(|| server.peers.get(lease.primary())),
            readable: Notify::new(),
            synced: Notify::new(),
        });
        let mode = if is_ours(1) { KeepaliveMode::Always } else { KeepaliveMode::WhileInUse };
        let watch =
            |slot| Task::spawn(peers::watch(server.clone(), replica.clone(), server.peers.get(slot), mode));
        let watched = if is_ours(0) { &lease.replicas[1..] } else { &lease.replicas[..1] };
        Self { _watches: watched.iter().map(watch).collect(), replica }
    }
}
