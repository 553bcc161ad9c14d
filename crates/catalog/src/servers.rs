//! Servers and their disks, as they last registered. Whether they are up is for the leader to say.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use consensus::{BadPart, PartId};
use imbl::OrdMap;
use protocol::level::{Feature, Since};
use protocol::messages::admin::Reason;
use protocol::messages::heartbeat::{DiskHealth, Heartbeat, Register};
use protocol::messages::housekeeping::Mode;
use protocol::{Addr, DiskId, Holder, Incarnation, Refusal};
use serde::{Deserialize, Serialize};

use super::parts::{Diff, PartBytes, PartKey, Parts, Table, restore_entry};
use super::revisions::Setting;
use super::snapshot::{DISK, DOWN_SINCE, SERVER};
use super::{Catalog, Change, Uptime};

const MAX_DISKS_PER_SERVER: usize = 256;
const MAX_NAME_BYTES: usize = 255;

/// A compact id for a server's address. Never reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServerNumber(pub u32);

/// A compact id for a [`DiskId`], half its size. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskNumber(pub NonZeroU32);

impl Default for DiskNumber {
    fn default() -> Self {
        Self(NonZeroU32::MIN)
    }
}

impl DiskNumber {
    /// The numbers are dense, so they can index an array.
    pub fn index(self) -> usize {
        self.0.get() as usize
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Server {
    pub addr: Addr,
    pub rack: Arc<str>,
    pub incarnation: Incarnation,
    /// The disks that are present or absent, and not destroyed.
    pub disks: Vec<DiskNumber>,
    /// How many disks the server had when none was last absent, plus any that have moved here since. Its missing
    /// disks count as replaced once it has as many again, and all its directories have opened.
    pub expected_disk_count: usize,
    pub mode: Mode,
    /// See [`Register::listener`].
    pub listener: Since<2, Option<u64>>,
    /// Those of its earlier processes that have certainly stopped, and may still have unsealed leases.
    pub stopped: Since<2, Vec<Incarnation>>,
    /// When its maintenance ends, by a clock that no step of the time of day can move.
    pub maintenance_ends: Since<2, Option<crate::Uptime>>,
}

impl Server {
    /// `None` unless it is under maintenance. One that began below level 2 goes by the time of day.
    pub fn maintenance_left(&self, now: crate::Uptime, time_of_day: SystemTime) -> Option<Duration> {
        let Mode::Maintenance { until } = self.mode else { return None };
        let left = self.maintenance_ends.map_or(until.duration_since(time_of_day).ok(), |end| end.since(now));
        left.filter(|left| !left.is_zero())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disk {
    pub id: DiskId,
    /// The server on which the disk was last seen.
    pub server: ServerNumber,
    pub state: DiskState,
    /// It is to be emptied, whatever the mode of its server.
    pub is_draining: Since<1, bool>,
    /// It went missing when another machine, or another boot, took its server's address. So it may still be running
    /// behind a partition (S10).
    pub may_run_elsewhere: Since<2, bool>,
    /// The disk on whose bare mount point this one was made.
    pub stands_in_for: Since<2, Option<DiskNumber>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskState {
    Present,
    /// Its server came back without it, and with nothing in its place. Silence isn't loss (S10).
    Absent,
    /// A new disk took its place, or an operator said so. If it turns up all the same, it is present again.
    Destroyed,
}

/// The last three maps are derived, and so not in a snapshot.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Servers {
    by_number: OrdMap<ServerNumber, Arc<Server>>,
    /// The servers that a leader has found silent, so that the next leader carries on their grace periods.
    down_since: OrdMap<ServerNumber, Uptime>,
    disks: OrdMap<DiskNumber, Disk>,
    addrs: OrdMap<Addr, ServerNumber>,
    incarnations: OrdMap<Incarnation, ServerNumber>,
    disk_ids: OrdMap<DiskId, DiskNumber>,
}

impl Servers {
    pub fn has_disk(&self, disk: DiskNumber) -> bool {
        self.disks.contains_key(&disk)
    }

    pub fn last_disk(&self) -> DiskNumber {
        self.disks.get_max().map(|(number, _)| *number).unwrap_or_default()
    }

    pub fn mark_destroyed(&mut self, disk: DiskNumber) {
        self.disks[&disk].state = DiskState::Destroyed;
        *self.disks[&disk].may_run_elsewhere = false;
    }

    pub fn set_draining(&mut self, disk: DiskNumber, is_draining: bool) {
        self.disks[&disk].is_draining = is_draining.into();
    }

    pub fn set_down_since(&mut self, changes: Vec<(ServerNumber, Option<Uptime>)>) {
        for (number, since) in changes {
            match since.filter(|_| self.by_number.contains_key(&number)) {
                Some(since) => self.down_since.insert(number, since),
                None => self.down_since.remove(&number),
            };
        }
    }

    fn take(&mut self, number: ServerNumber) -> Option<Server> {
        let server = Arc::unwrap_or_clone(self.by_number.remove(&number)?);
        self.addrs.remove(&server.addr);
        self.incarnations.remove(&server.incarnation);
        Some(server)
    }

    fn put(&mut self, number: ServerNumber, server: Arc<Server>) {
        self.addrs.insert(server.addr.clone(), number);
        self.incarnations.insert(server.incarnation, number);
        self.by_number.insert(number, server);
    }
}

impl Table for Servers {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(SERVER, table.of(|it| &it.by_number));
        parts.add_map(DISK, table.of(|it| &it.disks));
        parts.add_map(DOWN_SINCE, table.of(|it| &it.down_since));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        match id.0 {
            SERVER => self.put(PartKey::of_part(id)?, bytes.decode()?),
            DISK => {
                let (number, disk) = (DiskNumber::of_part(id)?, bytes.decode::<Disk>()?);
                // The chunk table sizes an array by these numbers.
                if number.index() != self.last_disk().index() + 1 {
                    return Err(BadPart(format!("disk number {} is out of sequence", number.0)));
                }
                self.disks.insert(number, disk);
                self.disk_ids.insert(disk.id, number);
            }
            _ => restore_entry(&mut self.down_since, id, bytes)?,
        }
        Ok(())
    }
}

impl PartKey for ServerNumber {
    fn to_numbers(&self) -> (u64, u64) {
        (self.0.into(), 0)
    }

    fn from_numbers(major: u64, _: u64) -> Option<Self> {
        major.try_into().ok().map(Self)
    }
}

impl PartKey for DiskNumber {
    fn to_numbers(&self) -> (u64, u64) {
        (self.0.get().into(), 0)
    }

    fn from_numbers(major: u64, _: u64) -> Option<Self> {
        NonZeroU32::new(major.try_into().ok()?).map(Self)
    }
}

impl Catalog {
    pub fn server(&self, number: ServerNumber) -> Option<&Arc<Server>> {
        self.servers.by_number.get(&number)
    }

    pub fn servers(&self) -> impl Iterator<Item = (ServerNumber, &Server)> {
        self.servers.by_number.iter().map(|(number, server)| (*number, &**server))
    }

    pub fn server_at(&self, addr: &Addr) -> Option<ServerNumber> {
        self.servers.addrs.get(addr).copied()
    }

    /// `None` unless this is the latest process to have registered at its address.
    pub fn server_of_incarnation(&self, incarnation: Incarnation) -> Option<ServerNumber> {
        self.servers.incarnations.get(&incarnation).copied()
    }

    /// The servers that are recorded as silent, and since when. Some may have been forgotten since.
    pub fn down_since(&self) -> &OrdMap<ServerNumber, Uptime> {
        &self.servers.down_since
    }

    /// A disk is never forgotten, since rows may name it. The number must come from this catalog, or from an older copy.
    pub fn disk(&self, number: DiskNumber) -> &Disk {
        &self.servers.disks[&number]
    }

    pub fn disks(&self) -> impl Iterator<Item = (DiskNumber, &Disk)> {
        self.servers.disks.iter().map(|(number, disk)| (*number, disk))
    }

    pub fn disk_number(&self, id: DiskId) -> Option<DiskNumber> {
        self.servers.disk_ids.get(&id).copied()
    }

    /// The address at which a disk can be reached, unless it is destroyed, or registered after this copy was made.
    pub fn holder(&self, number: DiskNumber) -> Option<Holder> {
        let disk = self.servers.disks.get(&number)?;
        let server = self.server(disk.server).filter(|_| disk.state != DiskState::Destroyed)?;
        Some(Holder { addr: server.addr.clone(), disk: disk.id })
    }

    /// Whether a server has a working disk that it must register. A restored catalog may be older than that disk, and still know
    /// the process (S19).
    pub fn lacks_a_disk_of(&self, heartbeat: &Heartbeat) -> bool {
        let mut working = heartbeat.disks.iter().filter(|report| report.health != DiskHealth::Failed);
        working
            .any(|it| self.disk_number(it.disk).is_none_or(|disk| self.disk(disk).state == DiskState::Absent))
    }

    /// Whether `register` has nothing new to say.
    pub fn is_registered(&self, register: &Register) -> bool {
        let Some(number) = self.server_of_incarnation(register.incarnation) else { return false };
        let is_here = |id: &DiskId| {
            let disk = self.disk_number(*id).map(|disk| self.disk(disk));
            disk.is_some_and(|disk| disk.server == number && disk.state == DiskState::Present)
        };
        self.servers.by_number[&number].addr == register.addr
            && register.disks.iter().all(is_here)
            && self.new_mount_points(&register.details).is_empty()
    }

    /// Whether `register`, from a server whose directories have all opened, would leave every disk that it had destroyed.
    pub fn would_replace_every_disk(&self, register: &Register) -> bool {
        let Some(server) = self.server_at(&register.addr).and_then(|it| self.server(it)) else {
            return false;
        };
        let mut after = self.clone();
        after.register(register.clone(), false).is_ok()
            && server.disks.iter().all(|disk| after.disk(*disk).state == DiskState::Destroyed)
    }

    /// Whether `register` would make a disk absent that is present.
    pub fn would_miss_a_disk(&self, register: &Register, has_unopened_disk: bool) -> bool {
        let server = self.server_at(&register.addr).and_then(|it| self.server(it));
        let is_left_out =
            |disk: &Disk| disk.state == DiskState::Present && !register.disks.contains(&disk.id);
        server.into_iter().flat_map(|it| &it.disks).filter(|it| is_left_out(self.disk(**it))).any(|disk| {
            let mut after = self.clone();
            after.register(register.clone(), has_unopened_disk).is_ok()
                && after.disk(*disk).state == DiskState::Absent
        })
    }

    pub(super) fn register(&mut self, register: Register, has_unopened_disk: bool) -> Result<(), Refusal> {
        self.validate_registration(&register)?;
        self.recognise_unknown_server(&register);
        self.recognise_moved_server(&register);
        self.check_stamps(&register);
        let Register { addr, rack, incarnation, disks, details, listener, .. } = register;
        let listener = listener.filter(|_| self.has(Feature::ProvedStops));
        let number = self.server_at(&addr).unwrap_or_else(|| {
            self.head.last_server.0 += 1;
            self.head.last_server
        });
        self.servers.down_since.remove(&number);
        self.head.refused_clones.remove(&addr);
        let (mode, mut draining) = self.drains_after_registering(number, &disks);
        let before = self.take_server(number);
        self.revise(Setting::Registration(number));
        if before.as_ref().is_none_or(|before| before.mode != mode) {
            // A late change may have been meant for an earlier server at this address.
            self.revise(Setting::Mode(number));
        }
        let had = before.as_ref().map_or(&[][..], |server| &server.disks);
        let is_moved = |id: &&DiskId| self.disk_number(**id).is_some_and(|it| self.disk(it).server != number);
        let moved = disks.iter().filter(is_moved).count();
        let stand_ins = self.new_stand_ins(had, &details);
        let mut disks: Vec<_> = disks.into_iter().map(|id| self.attach_disk(id, number)).collect();
        for (id, unmounted) in stand_ins {
            let Some(disk) = self.disk_number(id) else { continue };
            *self.servers.disks[&disk].stands_in_for = Some(unmounted);
            draining.push(disk);
        }
        self.record_mount_points(&details);

        // With fewer new disks than missing ones, there is no telling which of those were replaced. And one that
        // has moved here replaces nothing: two machines may only have swapped addresses.
        let missing: Vec<_> = had.iter().copied().filter(|disk| !disks.contains(disk)).collect();
        let expected_disk_count = before
            .as_ref()
            .map_or(0, |server| server.expected_disk_count.min(had.len()) + moved)
            .max(disks.len());
        let replaced = disks.len() == expected_disk_count;
        // Silence isn't loss: a directory that hasn't opened may hold any of them (S10).
        let replaced = replaced && !has_unopened_disk;
        let is_same_machine = before.as_ref().is_some_and(|before| {
            before.incarnation == incarnation || (listener.is_some() && *before.listener == listener)
        });
        for disk in missing {
            if self.disk(disk).state == DiskState::Present && self.has(Feature::ProvedStops) {
                *self.servers.disks[&disk].may_run_elsewhere = !is_same_machine;
            }
            let replaced = replaced && !self.is_unmounted(disk, &details);
            self.servers.disks[&disk].state = if replaced { DiskState::Destroyed } else { DiskState::Absent };
            disks.extend((!replaced).then_some(disk));
        }

        if let Some(before) = before.as_ref().filter(|before| before.incarnation != incarnation) {
            self.end_leases_on(before.incarnation, Reason::Restarted);
        }
        disks.iter().for_each(|disk| self.note_given_to(self.disk(*disk).id, incarnation));
        draining.into_iter().for_each(|disk| self.servers.set_draining(disk, true));
        let mut stopped = before.as_ref().map(|before| before.stopped.clone()).unwrap_or_default();
        stopped.extend(before.as_ref().filter(|_| is_same_machine).map(|before| before.incarnation));
        stopped.retain(|process| *process != incarnation && self.lease_count_on(*process) > 0);
        let maintenance_ends = before.map(|before| before.maintenance_ends).unwrap_or_default();
        self.put_server(
            number,
            Server {
                addr,
                rack: rack.into(),
                incarnation,
                disks,
                expected_disk_count,
                mode,
                listener: listener.into(),
                stopped,
                maintenance_ends,
            },
        );
        Ok(())
    }

    fn validate_registration(
        &self,
        Register { addr, rack, incarnation, disks, .. }: &Register,
    ) -> Result<(), Refusal> {
        let problem = if addr.len().max(rack.len()) > MAX_NAME_BYTES {
            "its address or its rack is longer than 255 bytes"
        } else if !(1..=MAX_DISKS_PER_SERVER).contains(&disks.len()) {
            "it needs 1 to 256 disks"
        } else if (1..disks.len()).any(|nth| disks[..nth].contains(&disks[nth])) {
            "two of its directories are copies of one disk; empty one of them"
        } else if self
            .server_of_incarnation(*incarnation)
            .is_some_and(|known| self.servers.by_number[&known].addr != *addr)
        {
            "the same process is registered at another address"
        } else {
            return Ok(());
        };
        Err(Refusal::Invalid(format!("the server can't register: {problem}")))
    }

    fn attach_disk(&mut self, id: DiskId, server: ServerNumber) -> DiskNumber {
        let number = self.disk_number(id).unwrap_or_else(|| {
            self.head.last_disk = DiskNumber(self.head.last_disk.0.saturating_add(1));
            self.servers.disk_ids.insert(id, self.head.last_disk);
            if self.table.total().chunks == 0 {
                self.head.rebalanced_through = Some(self.head.last_disk);
            }
            self.head.last_disk
        });
        let stays = self.servers.disks.get(&number).filter(|disk| disk.server == server);
        let is_draining = stays.map(|disk| disk.is_draining).unwrap_or_default();
        let stands_in_for =
            self.servers.disks.get(&number).map(|disk| disk.stands_in_for).unwrap_or_default();
        let disk = Disk {
            id,
            server,
            state: DiskState::Present,
            is_draining,
            may_run_elsewhere: false.into(),
            stands_in_for,
        };
        let before = self.servers.disks.insert(number, disk);
        if let Some(before) = before.filter(|before| before.state != DiskState::Destroyed) {
            self.detach_disk(number, before);
        }
        number
    }

    /// Takes a disk that has moved away from its old server, and removes that server if it has no others.
    fn detach_disk(&mut self, disk: DiskNumber, Disk { id, server: from, state, .. }: Disk) {
        let Some(mut server) = self.take_server(from) else { return };
        server.disks.retain(|other| *other != disk);
        if state == DiskState::Present {
            self.note_taken_from(id, server.incarnation);
            self.end_leases_on(server.incarnation, Reason::Restarted);
        }
        if !server.disks.is_empty() {
            self.put_server(from, server);
        }
    }

    pub(super) fn take_server(&mut self, number: ServerNumber) -> Option<Server> {
        self.servers.take(number).inspect(|_| self.changes.push(Change::Server(number)))
    }

    pub(super) fn put_server(&mut self, number: ServerNumber, server: Server) {
        self.servers.put(number, Arc::new(server));
        self.changes.push(Change::Server(number));
    }
}
