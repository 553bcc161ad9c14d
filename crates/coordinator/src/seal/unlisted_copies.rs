//! The replicas of provisional chunks that audits have found on disks which the catalog doesn't list for them. An earlier
//! leader may have had one made, and never got the reply.

use std::collections::{BTreeMap, BTreeSet};

use protocol::inventory::Item;
use protocol::{Handle, Version};

use crate::catalog::{Catalog, DiskNumber};

#[derive(Default)]
pub struct UnlistedCopies(BTreeMap<(Handle, Version), BTreeSet<DiskNumber>>);

impl UnlistedCopies {
    pub fn note_listing(&mut self, catalog: &Catalog, disk: DiskNumber, orphans: &[Item]) {
        let is_provisional = |&(handle, version): &(Handle, Version)| {
            catalog.is_provisional(handle) && catalog.row_of(handle).is_some_and(|row| row.version == version)
        };
        self.0.retain(|chunk, _| is_provisional(chunk));
        let replicas = orphans.iter().filter(|it| it.piece.is_none()).map(|it| (it.handle, it.version));
        for chunk in replicas.filter(is_provisional) {
            self.0.entry(chunk).or_default().insert(disk);
        }
    }

    pub fn of(&self, handle: Handle, version: Version) -> BTreeSet<DiskNumber> {
        self.0.get(&(handle, version)).cloned().unwrap_or_default()
    }
}
