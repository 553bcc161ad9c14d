//! Telling a disk that isn't mounted from one that has been replaced (S10).
//!
//! Either way its server finds an empty directory, and shows a new disk. But a replacement is mounted where the old disk was,
//! while a bare mount point is on a file system further up.

use std::collections::BTreeSet;
use std::path::Path;

use consensus::{BadPart, PartId};
use imbl::OrdMap;
use protocol::DiskId;
use protocol::level::Feature;
use protocol::messages::heartbeat::{DiskDetails, Mount};

use super::parts::{Diff, PartBytes, Parts, Table, restore_entry};
use super::snapshot::MOUNT_POINT;
use super::{Catalog, DiskNumber};

/// Where each disk was mounted when it last registered.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct MountPoints(OrdMap<DiskNumber, String>);

impl Table for MountPoints {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(MOUNT_POINT, table.of(|it| &it.0));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        restore_entry(&mut self.0, id, bytes)
    }
}

impl Catalog {
    /// Whether one of a server's directories is where this missing disk was mounted, and on a file system above that.
    pub(super) fn is_unmounted(&self, missing: DiskNumber, shown: &[DiskDetails]) -> bool {
        let Some(former) = self.mount_points.0.get(&missing) else { return false };
        let mut mounts = shown.iter().filter_map(|details| details.mount.as_ref());
        mounts.any(|Mount { dir, point }| {
            Path::new(dir).starts_with(former) && !Path::new(point).starts_with(former)
        })
    }

    /// The new disks that a server has made on the bare mount points of its missing ones, each with that missing one. A mount
    /// would hide whatever they were given, so they begin drained. `had` is the disks of its address, and it may have come from another.
    pub(super) fn new_stand_ins(
        &self,
        had: &[DiskNumber],
        shown: &[DiskDetails],
    ) -> Vec<(DiskId, DiskNumber)> {
        let known =
            shown.iter().filter_map(|it| self.disk_number(it.disk)).filter(|disk| !self.is_destroyed(*disk));
        let mut homes = BTreeSet::from_iter(known.map(|disk| self.disk(disk).server));
        // With a new address and none of its disks, it may be any server that is down.
        if homes.is_empty() && had.is_empty() && self.has(Feature::MovedStandIns) {
            homes.extend(self.down_since().keys());
        }
        let homes = homes.into_iter().filter_map(|home| self.server(home));
        let had = BTreeSet::from_iter(homes.flat_map(|home| &home.disks).chain(had).copied());
        let is_missing = |disk: &&DiskNumber| shown.iter().all(|it| it.disk != self.disk(**disk).id);
        let is_new = |details: &&DiskDetails| {
            self.has(Feature::DrainedStandIns)
                && self.disk_number(details.disk).is_none_or(|disk| self.is_destroyed(disk))
        };
        let with_unmounted = |details: &DiskDetails| {
            let mut missing = had.iter().filter(is_missing);
            Some((
                details.disk,
                *missing.find(|disk| self.is_unmounted(**disk, std::slice::from_ref(details)))?,
            ))
        };
        shown.iter().filter(is_new).filter_map(with_unmounted).collect()
    }

    /// The known disks that aren't recorded as mounted where they now are.
    pub(super) fn new_mount_points(&self, shown: &[DiskDetails]) -> Vec<(DiskNumber, String)> {
        let shown = shown.iter().filter(|_| self.has(Feature::DiskAges));
        let points = shown.filter_map(|it| Some((self.disk_number(it.disk)?, it.mount.clone()?.point)));
        points.filter(|(disk, point)| self.mount_points.0.get(disk) != Some(point)).collect()
    }

    pub(super) fn record_mount_points(&mut self, shown: &[DiskDetails]) {
        let points = self.new_mount_points(shown);
        self.mount_points.0.extend(points);
    }
}
