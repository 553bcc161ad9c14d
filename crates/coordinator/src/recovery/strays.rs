//! Finding the chunks of a lease that was unsealed when history was lost (S19).
//!
//! The lost history may have sealed such a lease, and moved its chunks to any disk. Audits find them there, and the lease's
//! seal waits for that search. What they found is only in memory: a new leader audits every disk again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use protocol::Handle;
use protocol::inventory::Item;
use runtime::Instant;

use crate::catalog::{Catalog, DiskNumber, DiskState};
use crate::servers::ServerRegistry;

/// With no more servers unsearched than this, one of every chunk's three holders has been.
pub const UNSEARCHED_SERVERS_MAX: usize = 2;
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Strays {
    searched: BTreeSet<DiskNumber>,
    found: BTreeMap<Handle, BTreeSet<DiskNumber>>,
    /// Whether the search was over, and until when that answer stands. Every lease asks often, and each server is looked at.
    is_over: Option<(bool, Instant)>,
}

impl Strays {
    /// `orphans` must be all the replicas that the disk has and the table doesn't expect there.
    pub fn note_listing(&mut self, catalog: &Catalog, disk: DiskNumber, orphans: &[Item]) {
        self.searched.insert(disk);
        for Item { handle, .. } in orphans {
            let is_undecided = catalog.lease(handle.lease).is_some() || catalog.is_provisional(*handle);
            if is_undecided && catalog.is_abandoned(handle.lease) {
                self.found.entry(*handle).or_default().insert(disk);
            }
        }
    }

    /// The disks on which the chunk has been found, but for those that are destroyed.
    pub fn disks_with(&self, catalog: &Catalog, handle: Handle) -> Vec<DiskNumber> {
        let disks = self.found.get(&handle).into_iter().flatten().copied();
        disks.filter(|disk| catalog.disk(*disk).state != DiskState::Destroyed).collect()
    }

    pub fn is_over(&mut self, catalog: &Catalog, registry: &ServerRegistry, now: Instant) -> bool {
        let recent = self.is_over.filter(|(_, until)| now < *until);
        let answer = recent
            .unwrap_or_else(|| (self.awaited_disks(catalog, registry).is_empty(), now + CHECK_INTERVAL));
        self.is_over.insert(answer).0 && catalog.unknown_servers() <= UNSEARCHED_SERVERS_MAX
    }

    /// The disks that the search is waiting for: each that is up, and those that are down if they could have a whole chunk
    /// between them.
    pub fn awaited_disks(&self, catalog: &Catalog, registry: &ServerRegistry) -> Vec<DiskNumber> {
        let disks = catalog.servers().flat_map(|(_, server)| server.disks.iter().copied());
        let mut disks: Vec<_> = disks.filter(|disk| !self.searched.contains(disk)).collect();
        let servers: BTreeSet<_> = disks.iter().map(|disk| catalog.disk(*disk).server).collect();
        let unsearched = servers.len() + catalog.unknown_servers();
        disks.retain(|disk| unsearched > UNSEARCHED_SERVERS_MAX || registry.is_up(*disk));
        disks
    }
}
