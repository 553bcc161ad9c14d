//! The leases that this process has a replica in.
//!
//! A lease is activated when a heartbeat reply first lists it, and forgotten only when a later reply shows it sealed.
//! It is never forgotten merely because it has expired: a live replica that had forgotten it would report too little (S10).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::RwLock;
use protocol::messages::heartbeat::{Assignment, HeartbeatReply, LeaseReport, Phase, Progress};
use protocol::{ChunkSize, LeaseId, LogIndex, LogPosition, Refusal};
use runtime::{Instant, Task};

use crate::peers::{self, KeepaliveMode};
use crate::primary::Primary;
use crate::replica::Replica;
use crate::server::Server;

#[derive(Default)]
pub(crate) struct Leases {
    table: RwLock<Table>,
}

#[derive(Default)]
struct Table {
    /// The log index of the newest heartbeat reply.
    as_of: LogIndex,
    /// That reply's log position, unless one of its leases couldn't be activated and has to be listed again.
    complete_as_of: Option<LogPosition>,
    active: BTreeMap<LeaseId, Arc<ActiveLease>>,
    /// Leases that were fenced at a log index beyond `as_of`. An older heartbeat reply, still on its way, mustn't
    /// activate them unfenced.
    fenced_early: BTreeMap<LeaseId, LogIndex>,
}

/// This server's part in one lease: its replica, its primary if it is that, and their tasks.
pub(crate) struct ActiveLease {
    pub replica: Arc<Replica>,
    pub primary: Option<Arc<Primary>>,
    _tasks: Vec<Task>,
}

impl ActiveLease {
    fn activate(server: &Arc<Server>, assignment: &Assignment, chunk_size: ChunkSize) -> Option<Self> {
        let lease = &assignment.lease;
        let slot = lease.replicas.iter().find(|slot| slot.incarnation == server.incarnation)?;
        let replica = Arc::new(Replica::new(lease, chunk_size, server.disk(slot.disk).ok()?.clone()));
        let mode = if *slot == lease.replicas[1] { KeepaliveMode::Always } else { KeepaliveMode::WhileInUse };
        let watch =
            |slot| Task::spawn(peers::watch(server.clone(), replica.clone(), server.peers.get(slot), mode));
        if slot != lease.primary() {
            return Some(Self { _tasks: vec![watch(lease.primary())], replica, primary: None });
        }
        let (primary, pipeline) = Primary::start(server, assignment, replica.clone());
        let tasks = lease.secondaries().map(watch).into_iter().chain([pipeline]).collect();
        Some(Self { replica, primary: Some(primary), _tasks: tasks })
    }

    fn update(&self, assignment: &Assignment, live_until: Instant) {
        self.replica.forget_before(assignment.lease.unrecorded);
        match (assignment.phase, &self.primary) {
            (Phase::Ending, _) => self.fence(),
            (phase, Some(primary)) => primary.renew(&assignment.lease, live_until, phase == Phase::HandOver),
            (_, None) => {}
        }
    }

    pub fn fence(&self) {
        self.replica.fence();
        if let Some(primary) = &self.primary {
            primary.stop();
        }
    }
}

impl Table {
    fn sealed_by(&self, reply: &HeartbeatReply) -> Vec<LeaseId> {
        if reply.since.is_some() {
            return reply.sealed.clone();
        }
        let listed: BTreeSet<_> = reply.assignments.iter().map(|assignment| assignment.lease.id).collect();
        self.active.keys().copied().filter(|id| !listed.contains(id)).collect()
    }
}

impl Leases {
    pub fn get(&self, lease: LeaseId) -> Option<Arc<ActiveLease>> {
        self.table.read().active.get(&lease).cloned()
    }

    pub fn primary(&self, lease: LeaseId) -> Result<Arc<Primary>, Refusal> {
        self.table.read().active.get(&lease).and_then(|active| active.primary.clone()).ok_or(Refusal::NoLease)
    }

    pub fn secondary(&self, lease: LeaseId) -> Result<Arc<Replica>, Refusal> {
        let active = self.get(lease).filter(|active| active.primary.is_none());
        active.map(|active| active.replica.clone()).ok_or(Refusal::NoLease)
    }

    pub fn is_empty(&self) -> bool {
        self.table.read().active.is_empty()
    }

    /// In how many leases this server is the primary, and in how many a secondary.
    pub fn count_replicas(&self) -> (usize, usize) {
        let table = self.table.read();
        let primary = table.active.values().filter(|active| active.primary.is_some()).count();
        (primary, table.active.len() - primary)
    }

    pub fn progress(&self) -> Vec<Progress> {
        self.table
            .read()
            .active
            .values()
            .filter_map(|active| Some(active.primary.as_ref()?.progress()))
            .collect()
    }

    pub fn reports(&self) -> Vec<LeaseReport> {
        self.table.read().active.values().filter_map(|active| active.primary.as_ref()?.report()).collect()
    }

    pub fn complete_as_of(&self) -> Option<LogPosition> {
        self.table.read().complete_as_of
    }

    /// Activates, renews and forgets leases as `reply` says. Their time counts from `asked`, when the heartbeat was
    /// sent (S3). Those that haven't changed are renewed only with `renews_all`.
    pub fn apply_heartbeat_reply(
        &self,
        server: &Arc<Server>,
        reply: &HeartbeatReply,
        asked: Instant,
        renews_all: bool,
        chunk_size: ChunkSize,
    ) {
        let table = &mut *self.table.write();
        let follows_on = reply.since.is_none() || reply.since == table.complete_as_of;
        if reply.log_position.index < table.as_of || !follows_on {
            return;
        }
        table.as_of = reply.log_position.index;
        table.complete_as_of = Some(reply.log_position);
        let live_until = asked + reply.lease_duration;
        for assignment in &reply.assignments {
            let id = assignment.lease.id;
            let active = table.active.get(&id).cloned().or_else(|| {
                server.note_log_position(reply.log_position);
                ActiveLease::activate(server, assignment, chunk_size).map(Arc::new)
            });
            let Some(active) = active else {
                table.complete_as_of = None;
                continue;
            };
            if table.fenced_early.contains_key(&id) {
                active.fence();
            }
            active.update(assignment, live_until);
            table.active.insert(id, active);
        }
        table.fenced_early.retain(|_, ended_at| *ended_at > reply.log_position.index);
        for sealed in table.sealed_by(reply).iter().filter_map(|id| table.active.remove(id)) {
            server.note_log_position(reply.log_position);
            sealed.fence();
        }
        if renews_all {
            // The primary of a lease that is ending has been stopped for good, by this reply or an earlier one.
            let primaries = table.active.values().filter_map(|active| active.primary.as_ref());
            primaries.for_each(|primary| primary.extend_life(live_until));
        }
    }

    /// Fences a lease whose end the coordinator logged at `ended_at`. `None` means that nothing was ever taken under
    /// it.
    pub fn fence(&self, lease: LeaseId, ended_at: LogIndex) -> Result<Option<Arc<ActiveLease>>, Refusal> {
        let mut table = self.table.write();
        if let Some(active) = table.active.get(&lease) {
            active.fence();
            return Ok(Some(active.clone()));
        }
        if table.as_of >= ended_at {
            // It has been sealed and forgotten since, so "nothing" might be untrue.
            return Err(Refusal::NoLease);
        }
        table.fenced_early.insert(lease, ended_at);
        Ok(None)
    }

    /// Stops every lease's tasks for good, as the server is dropped.
    pub fn clear(&self) {
        *self.table.write() = Table { as_of: LogIndex(u64::MAX), ..Table::default() };
    }
}
