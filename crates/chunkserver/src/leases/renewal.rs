//! Following the leases that a heartbeat reply grants and ends.

use std::sync::Arc;

use protocol::Lease;
use protocol::level::Feature;
use replication::Renewal;
use runtime::Task;
use tokio::sync::Notify;

use super::{Entry, Leases};
use crate::driver::{Driver, now};
use crate::peers::KeepaliveMode;
use crate::peers::watching::watch;
use crate::replica::Replica;
use crate::server::Server;

impl Leases {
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
            let level = driver.store.level();
            driver.with(|shard| shard.set_level(level));
            let changes = driver.with(|shard| shard.handle_renewal(renewal, now()));
            if changes != Default::default() {
                server.note_log_position(renewal.reply.log_position);
            }
            for lease in &changes.activated {
                table.entries.insert(lease.id, Entry::new(server, &driver, lease, renewal));
            }
            for entry in changes.forgotten.iter().filter_map(|lease| table.entries.remove(lease)) {
                server.guide.note_served(entry.replica.lease.file);
                entry.replica.synced.notify_waiters();
            }
        }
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
            synced: Notify::new(),
            audience: Default::default(),
        });
        let mode = if is_ours(1) { KeepaliveMode::Always } else { KeepaliveMode::WhileInUse };
        let watched = if is_ours(0) { &lease.replicas[1..] } else { &lease.replicas[..1] };
        let watched = Vec::from_iter(watched.iter().map(|slot| server.peers.get(slot)));
        let spawn_watch = |peer| Task::spawn(watch(server.clone(), replica.clone(), peer, mode));
        Self { _watches: watched.iter().cloned().map(spawn_watch).collect(), watched, replica }
    }
}
