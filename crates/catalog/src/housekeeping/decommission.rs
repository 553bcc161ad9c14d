//! Taking servers out of service, for a while or for good.

use std::time::SystemTime;

use protocol::coding::DATA_PIECES;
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
        *server.maintenance_ends = match mode {
            Mode::Maintenance { until } if self.has(Feature::MaintenanceByUptime) => {
                let length = until.duration_since(self.now()).unwrap_or_default();
                Some(crate::Uptime(self.uptime().0.saturating_add(length)))
            }
            _ => None,
        };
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

    /// The mode of a server that registers with these disks, and those of its disks that go on draining by themselves.
    ///
    /// A drain follows its disks to another address, and passes to no other server's disks.
    pub(crate) fn drains_after_registering(
        &self,
        number: ServerNumber,
        ids: &[DiskId],
    ) -> (Mode, Vec<DiskNumber>) {
        let before = self.server(number);
        let mut mode = before.map(|server| server.mode).unwrap_or_default();
        if !self.has(Feature::ClosedDrains) {
            return (mode, Vec::new());
        }
        let known =
            || ids.iter().filter_map(|id| self.disk_number(*id)).filter(|disk| !self.is_destroyed(*disk));
        let homes = Vec::from_iter(known().map(|disk| self.disk(disk).server));
        if !homes.is_empty() && !homes.contains(&number) {
            let was_draining =
                homes.iter().all(|home| self.server(*home).is_some_and(|it| it.mode == Mode::Draining));
            if was_draining && before.is_none() {
                mode = Mode::Draining;
            } else if !was_draining && mode == Mode::Draining {
                mode = Mode::InService;
            }
        }
        let disks = known().chain(before.into_iter().flat_map(|server| server.disks.iter().copied()));
        (
            mode,
            disks
                .filter(|disk| {
                    *self.disk(*disk).is_draining || mode != Mode::Draining && self.is_draining(*disk)
                })
                .collect(),
        )
    }

    /// Whether a disk may be listed for a new replica or piece of a chunk.
    ///
    /// The operator may have been told that a draining disk is empty, and other parts are discarded on the strength of those that
    /// are listed. So it takes only what makes a chunk readable, or what a provisional seal needs, for which a drain already waits.
    fn may_gain(&self, disk: DiskNumber, handle: Handle) -> bool {
        let Some(row) = self.row_of(handle).filter(|_| self.is_draining(disk)) else { return true };
        if self.is_provisional(handle) {
            return !self.is_complete(handle, &row) || self.own_disks(handle.lease).contains(&disk);
        }
        let pieces = self.pieces_of(handle).unwrap_or_default();
        let is_heard = |disk: &DiskNumber| !self.down_since().contains_key(&self.disk(*disk).server);
        self.count_present(row.holders.iter().filter(is_heard)) == 0
            && self.count_present(pieces.disks().filter(is_heard)) < DATA_PIECES
    }

    pub(super) fn check_may_gain(&self, disk: DiskNumber, handle: Handle) -> Result<(), Refusal> {
        if self.has(Feature::ClosedDrains) && !self.may_gain(disk, handle) {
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
        let Some(disk) = self.disk_number(id) else { return };
        let was_destroyed = self.is_destroyed(disk);
        self.servers.mark_destroyed(disk);
        if was_destroyed {
            return;
        }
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
