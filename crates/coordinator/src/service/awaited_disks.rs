//! The servers and disks without which seals can't go on, and the command that gives each up (S10, S13).

use std::collections::BTreeMap;

use protocol::{Addr, DiskId, LeaseId};

use crate::catalog::{Catalog, DiskNumber, DiskState, Grant, Provisional, Stage};
use crate::servers::ServerRegistry;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Awaited {
    Server(Addr),
    /// Its server is running without it, or with it out of order.
    Disk(Addr, DiskId),
    /// It is only presumed to be destroyed.
    ReplacedDisk(Addr, DiskId),
}

/// One alarm for each server or disk that is awaited, however many seals wait for it.
pub fn alarms(catalog: &Catalog, registry: &ServerRegistry, trusts_restarts: bool) -> Vec<String> {
    let skipped = || catalog.unsealed_leases().filter(|grant| grant.stage == Stage::Skipped);
    let first_seals = skipped().map(|grant| catalog.seal_disks(grant).to_vec());
    let second_seals =
        catalog.provisional_seals().map(|(lease, seal)| disks_of_second_seal(catalog, registry, lease, seal));
    let silent = first_seals.chain(second_seals).flat_map(|disks| silent_among(catalog, registry, &disks));
    let replaced = skipped().filter(|_| !trusts_restarts).flat_map(|grant| replaced_disks(catalog, grant));
    let mut counts = BTreeMap::<Awaited, usize>::new();
    silent.chain(replaced).for_each(|awaited| *counts.entry(awaited).or_default() += 1);
    counts.iter().map(|(awaited, count)| describe(awaited, *count)).collect()
}

/// None, unless one of the seal's chunks has no holder that is running.
fn disks_of_second_seal(
    catalog: &Catalog,
    registry: &ServerRegistry,
    lease: LeaseId,
    seal: &Provisional,
) -> Vec<DiskNumber> {
    let rows = catalog.provisional_rows(lease);
    // A holder that has failed has an alarm of its own.
    let is_silent = |disk| !registry.is_running(disk) && !registry.has_failed(disk);
    let Some(row) = rows.iter().find(|row| catalog.surviving_holders(row).all(is_silent)) else {
        return Vec::new();
    };
    row.holders.iter().filter(|holder| !seal.disks.contains(holder)).chain(seal.disks).collect()
}

/// Nobody is told to forget a server while no disk of the seal is within reach, since that would give up all its records.
fn silent_among(catalog: &Catalog, registry: &ServerRegistry, disks: &[DiskNumber]) -> Vec<Awaited> {
    let can_answer = |disk: &DiskNumber| registry.is_running(*disk) || registry.has_failed(*disk);
    let left = || disks.iter().filter_map(|disk| Some((*disk, catalog.holder(*disk)?)));
    let is_any_within_reach = left().any(|(disk, _)| can_answer(&disk));
    // A disk that has failed may have answered, so it is blamed only if no other can be.
    let blames_failed =
        left().all(|(disk, _)| can_answer(&disk)) && left().any(|(disk, _)| registry.is_running(disk));
    let awaited = left().filter(|(disk, _)| !registry.is_running(*disk)).filter_map(|(number, holder)| {
        let disk = catalog.disk(number);
        if registry.state_of(disk.server)?.missing {
            let held_back = registry.held_back_disks(disk.server, runtime::now());
            let awaited = match held_back.is_empty() {
                true => Awaited::Server(holder.addr),
                false => Awaited::Disk(holder.addr, holder.disk),
            };
            return (is_any_within_reach && !held_back.contains(&number)).then_some(awaited);
        }
        let is_blamed = match registry.has_failed(number) {
            true => blames_failed,
            false => is_any_within_reach || disk.state == DiskState::Absent,
        };
        is_blamed.then_some(Awaited::Disk(holder.addr, holder.disk))
    });
    awaited.collect()
}

fn replaced_disks(catalog: &Catalog, grant: &Grant) -> impl Iterator<Item = Awaited> {
    let has_disk_left = catalog.seal_disks(grant).iter().any(|disk| catalog.holder(*disk).is_some());
    let slots = grant.disks.iter().zip(&grant.lease.replicas);
    slots
        .filter(move |(disk, _)| has_disk_left && catalog.is_only_presumed_destroyed(**disk))
        .map(|(_, replica)| Awaited::ReplacedDisk(replica.addr.clone(), replica.disk))
}

fn describe(awaited: &Awaited, count: usize) -> String {
    match awaited {
        Awaited::Server(addr) => format!(
            "seals that wait for server {addr}: {count}; it may have records that the other disks lack, so bring it back, \
             or only if its disks are gone for good run `tallyfs server forget {addr}`"
        ),
        Awaited::Disk(addr, disk) => format!(
            "seals that wait for disk {disk}: {count}; it is missing from {addr} or has failed, so bring it back, or only \
             if it is gone for good run `tallyfs server forget {addr} --disk {disk}`"
        ),
        Awaited::ReplacedDisk(addr, disk) => format!(
            "seals that wait for disk {disk}: {count}; {addr} has booted with a new disk in its place, and the machine that \
             had it may only be cut off, so bring the disk back, or only if it is gone for good run `tallyfs server forget \
             {addr} --disk {disk}`"
        ),
    }
}
