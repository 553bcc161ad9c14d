//! Knowing an old image of a disk (S10).
//!
//! A disk that has gone back to an earlier state can't tell that by itself. So it keeps raising a stamp, the catalog records
//! the stamps that it reports, and a disk that registers with a lower one is an old image. It may then lack frames of every
//! lease that it was in, unless that lease's end was already final.

use imbl::OrdMap;
use protocol::level::Feature;
use protocol::messages::heartbeat::{DiskDetails, Register, Stamp};
use protocol::{DiskId, Incarnation, LeaseId, LogIndex};
use serde::{Deserialize, Serialize};

use super::{Catalog, DiskNumber};
use crate::denials::Source;

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct OldImages {
    /// The lowest stamp that each disk can show, and not have gone back.
    pub stamps: OrdMap<DiskNumber, Stamp>,
    /// How each disk was left by those of its earlier processes that still have unsealed leases.
    pub restarts: OrdMap<DiskNumber, Vec<(Incarnation, LastState)>>,
    /// The old images among each lease's disks, until its end is final. Each comes with the state that it should have had.
    pub by_lease: OrdMap<LeaseId, Vec<(DiskNumber, LastState)>>,
}

/// The stamps that a disk may have had when one process left it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct LastState {
    recorded: Stamp,
    /// The entry that gave the disk to the next process.
    ended_at: LogIndex,
}

impl LastState {
    /// An old image has a lower stamp than was recorded, and once in use it saves only stamps from after the process ended.
    /// So only the disk that it replaced can show one in between.
    fn matches(&self, shown: Stamp) -> bool {
        self.recorded <= shown && shown.index < self.ended_at
    }
}

impl Catalog {
    pub fn stamp_of(&self, disk: DiskNumber) -> Stamp {
        self.old_images.stamps.get(&disk).copied().unwrap_or_default()
    }

    pub fn old_images_of(&self, lease: LeaseId) -> impl Iterator<Item = DiskNumber> {
        self.old_images.by_lease.get(&lease).into_iter().flatten().map(|(disk, _)| *disk)
    }

    /// What a disk is to a lease whose end isn't final. A copy may have been made from an old image, if the lease has one.
    pub fn source(&self, lease: LeaseId, disk: DiskNumber) -> Source {
        let is_own = self.own_disks(lease).contains(&disk);
        let is_copy = !is_own || self.lease_copies(lease).contains(&disk);
        match self.old_images_of(lease).any(|image| image == disk || is_copy) {
            true => Source::OldImage,
            false if is_own => Source::Own,
            false => Source::Copy,
        }
    }

    /// A stamp that comes late does no harm, since the disk did save it.
    pub(super) fn record_stamps(&mut self, stamps: &[(DiskNumber, Stamp)]) {
        for &(disk, stamp) in stamps {
            if self.servers.has_disk(disk) && stamp > self.stamp_of(disk) {
                self.old_images.stamps.insert(disk, stamp);
            }
        }
        let is_final = |lease: &&LeaseId| self.own_disks(**lease).is_empty();
        for lease in Vec::from_iter(self.old_images.by_lease.keys().filter(is_final).copied()) {
            self.forget_old_images(lease);
        }
    }

    pub(super) fn forget_old_images(&mut self, lease: LeaseId) {
        self.old_images.by_lease.remove(&lease);
    }

    /// The stamps of the disks that are new to a process. Any other may have been stamped again since the registration was sent.
    fn new_stamps(&self, register: &Register) -> Vec<(DiskNumber, Stamp)> {
        let new_stamp = |&DiskDetails { disk, stamp, .. }| {
            let number = self.disk_number(disk)?;
            let is_new =
                register.disks.contains(&disk) && self.incarnation_of(number) != Some(register.incarnation);
            (is_new && self.has(Feature::DiskAges)).then_some((number, stamp))
        };
        register.details.iter().filter_map(new_stamp).collect()
    }

    /// The disks that a process shows to be old images, until it is registered.
    pub fn old_images_in(&self, register: &Register) -> Vec<DiskId> {
        let old = self.new_stamps(register).into_iter().filter(|(disk, shown)| *shown < self.stamp_of(*disk));
        old.map(|(disk, _)| self.disk(disk).id).collect()
    }

    /// Checks a process's disks, before it is registered.
    pub(super) fn check_stamps(&mut self, register: &Register) {
        self.new_stamps(register).into_iter().for_each(|(disk, shown)| self.check_stamp(disk, shown));
    }

    fn check_stamp(&mut self, disk: DiskNumber, shown: Stamp) {
        let last = LastState { recorded: self.stamp_of(disk), ended_at: self.head.applied };
        let mut restarts = self.old_images.restarts.remove(&disk).unwrap_or_default();
        restarts.extend(self.incarnation_of(disk).map(|process| (process, last)));
        restarts.retain(|(process, _)| self.lease_count_on(*process) > 0);
        if !restarts.is_empty() {
            self.old_images.restarts.insert(disk, restarts);
        }
        if shown >= last.recorded {
            return;
        }
        self.old_images.stamps.insert(disk, Stamp { index: last.ended_at, count: 0 });
        for lease in self.undecided_leases_on(disk) {
            let mut images = self.old_images.by_lease.remove(&lease).unwrap_or_default();
            let earlier = images.extract_if(.., |(image, _)| *image == disk).next().map(|(_, wanted)| wanted);
            // The real disk seems to have gone back too, when it takes the place of an image that has been in use.
            let wanted = earlier.or_else(|| self.state_after(lease, disk)).unwrap_or(last);
            images.extend((!wanted.matches(shown)).then_some((disk, wanted)));
            if !images.is_empty() {
                self.old_images.by_lease.insert(lease, images);
            }
        }
    }

    /// How a disk was left by the process that an unsealed lease names.
    fn state_after(&self, lease: LeaseId, disk: DiskNumber) -> Option<LastState> {
        let grant = self.lease(lease)?;
        let named = grant.lease.replicas[grant.disks.iter().position(|own| *own == disk)?].incarnation;
        self.old_images.restarts.get(&disk)?.iter().rfind(|(process, _)| *process == named).map(|it| it.1)
    }

    /// The disk's leases that are unsealed or provisional.
    fn undecided_leases_on(&self, disk: DiskNumber) -> Vec<LeaseId> {
        let held = self.incarnation_of(disk).into_iter().flat_map(|process| self.leases_on(process));
        let grants = held.filter(|grant| grant.stage.is_open()).chain(self.unsealed_leases());
        let provisional = self.provisional_seals().map(|(lease, seal)| (lease, seal.disks));
        let leases = grants.map(|grant| (grant.lease.id, grant.disks)).chain(provisional);
        leases.filter(|(_, disks)| disks.contains(&disk)).map(|(lease, _)| lease).collect()
    }
}
