//! The data that the nemesis has destroyed, and how much more the promises allow it to.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use protocol::coding::PARITY_PIECES;
use protocol::{Addr, DiskId, Handle};
use sim_runtime::Image;

use crate::damage::Loss;
use crate::settings::Settings;
use crate::{Cluster, Node, Stop};

/// An acknowledged record survives the loss of any two of its three replicas.
const REPLICA_LOSSES_MAX: usize = 2;

#[derive(Default)]
pub(crate) struct LossBudget {
    /// Losses are counted by server, so none is allowed where disks move between servers.
    spares_servers: bool,
    /// The servers that were wiped, put back to an old image, or destroyed. Any replica on them may have been lost.
    servers: BTreeSet<Addr>,
    /// The first server that the safety phase put back to an old image.
    first_image: Option<Addr>,
    rotten: BTreeMap<Handle, BTreeSet<Addr>>,
    rotten_pieces: BTreeMap<Handle, BTreeSet<Addr>>,
    /// Some server was counted as lost for damage to its log, which may be to any of its replicas.
    has_damaged_log: bool,
    /// The coordinators that have lost data, each with whether it may be unable to tell that it has.
    coordinators: BTreeMap<Addr, bool>,
    /// Servers that are never coming back.
    pub destroyed: BTreeSet<Addr>,
    /// Disks that have been put beside another server's, which may have replicas of the same chunks.
    pub moved_alone: BTreeSet<DiskId>,
}

impl LossBudget {
    pub fn new(settings: &Settings) -> Self {
        Self { spares_servers: settings.moves_disks, ..Self::default() }
    }

    /// The most servers that can have lost their replica of `handle`.
    pub fn of(&self, handle: Handle) -> usize {
        self.rotten.get(&handle).map_or(self.servers.len(), |rotten| rotten.union(&self.servers).count())
    }

    /// The most servers that can have lost their piece of `handle`.
    pub fn of_pieces(&self, handle: Handle) -> usize {
        self.rotten_pieces
            .get(&handle)
            .map_or(self.servers.len(), |rotten| rotten.union(&self.servers).count())
    }

    /// Counts a server's piece of a chunk as lost, unless it would be the fourth.
    pub fn try_lose_piece(&mut self, addr: &Addr, handle: Handle) -> bool {
        let tolerated = self.of_pieces(handle) < PARITY_PIECES;
        if tolerated {
            self.rotten_pieces.entry(handle).or_default().insert(addr.clone());
        }
        tolerated
    }

    /// Whether this server's replica of `handle` was counted as lost.
    pub fn has_lost(&self, addr: &Addr, handle: Handle) -> bool {
        self.servers.contains(addr) || self.rotten.get(&handle).is_some_and(|rotten| rotten.contains(addr))
    }

    /// Whether rot or a bad sector may have reached some replica of `handle`. A wipe or an old image leaves no bad frame.
    pub fn may_have_damaged(&self, handle: Handle) -> bool {
        self.has_damaged_log || self.rotten.contains_key(&handle)
    }

    pub fn has_lost_any(&self) -> bool {
        !self.servers.is_empty() || !self.rotten.is_empty()
    }

    /// Counts two servers as lost, if nothing else has been.
    pub fn try_lose_only(&mut self, addrs: [&Addr; REPLICA_LOSSES_MAX]) -> bool {
        self.servers.is_empty()
            && self.rotten.is_empty()
            && addrs.iter().all(|addr| self.try_lose_server(addr))
    }

    /// Counts all of a server's replicas as lost, unless that would be more than is tolerated.
    pub fn try_lose_server(&mut self, addr: &Addr) -> bool {
        let mut servers = self.servers.clone();
        servers.insert(addr.clone());
        let tolerated = !self.spares_servers
            && servers.len() <= REPLICA_LOSSES_MAX
            && self.rotten.values().all(|rotten| rotten.union(&servers).count() <= REPLICA_LOSSES_MAX)
            && self.rotten_pieces.values().all(|rotten| rotten.union(&servers).count() <= PARITY_PIECES);
        if tolerated {
            self.servers = servers;
        }
        tolerated
    }

    /// Whether a server may go back to an image of any age. Two fresh images are beyond what `third_disk_timeout` promises,
    /// so a run whose seals soon do without a third disk gets only one.
    pub fn allows_image(&mut self, addr: &Addr, settings: &Settings) -> bool {
        settings.coordinator.third_disk_timeout.is_none()
            || self.first_image.get_or_insert_with(|| addr.clone()) == addr
    }

    /// Counts what damage to one place of a server's disk may cost, unless that would be more than is tolerated.
    pub fn try_lose(&mut self, addr: &Addr, loss: Loss) -> bool {
        let Loss::Replicas(handles) = loss else {
            let tolerated = self.try_lose_server(addr);
            self.has_damaged_log |= tolerated;
            return tolerated;
        };
        let tolerated = !self.spares_servers
            && handles
                .iter()
                .all(|&handle| self.has_lost(addr, handle) || self.of(handle) < REPLICA_LOSSES_MAX);
        for handle in handles.into_iter().filter(|_| tolerated) {
            self.rotten.entry(handle).or_default().insert(addr.clone());
        }
        tolerated
    }

    /// Whether a coordinator has lost data without being able to tell, by an old image or by rot.
    pub fn has_rolled_back_coordinator(&self) -> bool {
        self.coordinators.values().any(|is_undetectable| *is_undetectable)
    }

    /// The same for one coordinator.
    pub fn may_be_rotten(&self, coordinator: &Addr) -> bool {
        self.coordinators.get(coordinator) == Some(&true)
    }

    /// A minority of the voters may lose their disks, and some of those without being able to tell (S18).
    pub fn try_lose_coordinator(&mut self, addr: &Addr, is_undetectable: bool, settings: &Settings) -> bool {
        let others = || self.coordinators.iter().filter(|(lost, _)| *lost != addr);
        let config = &settings.coordinator.consensus;
        let tolerated = others().count() < settings.coordinators / 2
            && (!is_undetectable
                || others().filter(|(_, is_undetectable)| **is_undetectable).count()
                    < config.old_images_tolerated);
        if tolerated {
            *self.coordinators.entry(addr.clone()).or_default() |= is_undetectable;
        }
        tolerated
    }
}

/// Destruction for scripted stories, which is held to the same bounds as the nemesis's.
impl Cluster {
    /// Restarts a server with empty disks.
    pub fn wipe(&self, server: &Rc<Node>) {
        self.lose_disks(server, || server.volumes().for_each(|disk| disk.wipe()));
    }

    /// Restarts a server on old images of its disks.
    pub fn roll_back(&self, server: &Rc<Node>, images: &[Image]) {
        self.lose_disks(server, || server.restore(images));
    }

    fn lose_disks(&self, server: &Rc<Node>, replace_them: impl FnOnce()) {
        assert!(self.loss_budget.borrow_mut().try_lose_server(&server.addr), "no promise survives this loss");
        server.stop(Stop::PowerCut);
        replace_them();
        server.restart();
    }

    /// Corrupts one byte of a replica, which `position` picks from the replica's length.
    pub fn rot(&self, server: &Node, handle: Handle, position: impl Fn(usize) -> usize) {
        let loss = Loss::Replicas([handle].into());
        assert!(self.loss_budget.borrow_mut().try_lose(&server.addr, loss), "no promise survives this loss");
        let replica = server.stored_replica(handle).expect("there is such a replica");
        replica.rot(position(replica.length));
        server.volumes().for_each(|disk| disk.evict());
    }
}
