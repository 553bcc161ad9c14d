//! Taking servers out of service, for a while or for good.

use std::time::SystemTime;

use protocol::level::Feature;
use protocol::messages::admin::Reason;
use protocol::messages::housekeeping::{DrainDisk, Mode};
use protocol::{Addr, DiskId, Handle, Refusal};

use crate::{Catalog, Change, DiskNumber, DiskState, ServerNumber};

impl Catalog {
    pub fn find_server(&self, addr: &Addr) -> Result<ServerNumber, Refusal> {
        let unknown = || Refusal::Invalid(format!("no server has the address {addr}; see `server list`"));
        self.server_at(addr).ok_or_else(unknown)
    }

    pub(super) fn set_mode(&mut self, addr: &Addr, mode: Mode) -> Result<(), Refusal> {
        let number = self.find_server(addr)?;
        let others =
            self.servers().filter(|(other, server)| *other != number && server.mode == Mode::InService);
        let others = others.count();
        if mode != Mode::InService && others < 3 {
            return Err(Refusal::Invalid(format!(
                "without {addr}, fewer than three servers would be in service; add one first"
            )));
        }
        let mut server = self.take_server(number).expect("it was just found");
        server.mode = mode;
        self.put_server(number, server);
        Ok(())
    }

    pub fn find_disk(&self, addr: &Addr, id: DiskId) -> Result<DiskNumber, Refusal> {
        let server = self.server(self.find_server(addr)?).expect("it was just found");
        let unknown = || Refusal::Invalid(format!("{addr} has no such disk; see `server list --json`"));
        server.disks.iter().copied().find(|disk| self.disk(*disk).id == id).ok_or_else(unknown)
    }

    pub(super) fn drain_disk(&mut self, request: &DrainDisk) -> Result<(), Refusal> {
        self.require(Feature::DiskDrains)?;
        let (addr, disk) = (&request.addr, self.find_disk(&request.addr, request.disk)?);
        let number = self.disk(disk).server;
        let others = self.server(number).into_iter().flat_map(|it| &it.disks).filter(|other| **other != disk);
        let has_other =
            others.map(|it| self.disk(*it)).any(|it| it.state == DiskState::Present && !*it.is_draining);
        if request.is_draining && !has_other {
            return Err(Refusal::Invalid(format!(
                "{addr} has no other disk in service; drain the whole server, with `server drain {addr}`"
            )));
        }
        self.servers.set_draining(disk, request.is_draining);
        self.changes.push(Change::Server(number));
        Ok(())
    }

    /// Whether a disk is being drained, by itself or with its server.
    pub fn is_draining(&self, disk: DiskNumber) -> bool {
        *self.disk(disk).is_draining
            || self.server(self.disk(disk).server).is_some_and(|server| server.mode == Mode::Draining)
    }

    /// Refuses a copy that ends on a disk which is being drained, since the operator may have been told that the disk is empty.
    ///
    /// A chunk that lacks a holder takes any, as that may be its last copy. A drain already waits for a provisional seal's disks.
    pub(super) fn check_may_gain(&self, disk: DiskNumber, handle: Handle) -> Result<(), Refusal> {
        let is_complete = self.row_of(handle).is_some_and(|row| self.is_complete(handle, row));
        let is_awaited = || self.is_provisional(handle) && self.own_disks(handle.lease).contains(&disk);
        if self.has(Feature::ClosedDrains) && self.is_draining(disk) && is_complete && !is_awaited() {
            return Err(super::stale_command("the disk is being drained"));
        }
        Ok(())
    }

    pub(super) fn end_maintenance(&mut self, addr: &Addr, until: SystemTime) -> Result<(), Refusal> {
        if self.server(self.find_server(addr)?).map(|it| it.mode) != Some(Mode::Maintenance { until }) {
            return Err(super::stale_command("the server's mode has been set since"));
        }
        self.set_mode(addr, Mode::InService)
    }

    /// Marks a disk as destroyed. Rows go on naming it, but it doesn't count as a holder unless it turns up again.
    pub(super) fn forget(&mut self, id: DiskId) {
        let known = self.disk_number(id).filter(|disk| self.disk(*disk).state != DiskState::Destroyed);
        let Some(disk) = known else { return };
        self.servers.mark_destroyed(disk);
        let number = self.disk(disk).server;
        let Some(mut server) = self.take_server(number) else { return };
        let on_disk = self.leases_on(server.incarnation).filter(|grant| grant.disks.contains(&disk));
        for lease in on_disk.map(|grant| grant.lease.id).collect::<Vec<_>>() {
            // This is refused only for a lease that is ending already.
            let _ = self.end(lease, Reason::Forgotten, Some(server.incarnation));
        }
        server.disks.retain(|other| *other != disk);
        if !server.disks.is_empty() {
            self.put_server(number, server);
        }
    }
}
