//! The faults that can be injected into one node. Each lasts for a time, and then undoes what can be undone.

use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use sim_runtime::{CpuQuota, DiskLatency, Hang, Volume};
use store::SegmentId;

use super::Nemesis;
use crate::damage::{self, Damage, Loss, Place, StoredReplica};
use crate::node::{Node, Role, Stop};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Crash,
    PowerCut,
    Terminate,
    Pause,
    /// It runs for only a little of each 100 ms.
    Starve,

    Isolate,
    /// Cut off from some nodes, both ways.
    PartialPartition,
    /// Some nodes don't hear it.
    CutOutgoing,
    /// It doesn't hear some nodes.
    CutIncoming,
    /// Some nodes can't call it, though it can call them. Or the other way about.
    Firewall,
    Delay,
    ResetConnections,
    /// It restarts, and for a while its name leads to another node of its kind.
    StaleName,
    /// It receives only small packets.
    WrongMtu,

    DriftClock,
    StepWallTime,

    SlowDisk,
    /// No sync returns, or no call at all.
    HangDisk,
    FailSyncs,
    FailWrites,
    FailReads,
    FillDisk,
    /// It starts again on full disks, with its last appends still in the log. Its reserve may not make room either.
    FillDiskWhileDown,

    Rot,
    /// Rot that is found only on restarting.
    RotWhileDown,
    /// Sectors that can't be read until they are written again. Some recover by themselves.
    BadSector,
    BadSectorWhileDown,
    Wipe,
    OldImage,
    /// Gone for good, until the operator says so in the liveness phase.
    Destroy,
}

impl Fault {
    pub const ALL: [Self; 30] = {
        use Fault::*;
        [
            Crash,
            PowerCut,
            Terminate,
            Pause,
            Starve,
            Isolate,
            PartialPartition,
            CutOutgoing,
            CutIncoming,
            Firewall,
            Delay,
            ResetConnections,
            StaleName,
            WrongMtu,
            DriftClock,
            StepWallTime,
            SlowDisk,
            HangDisk,
            FailSyncs,
            FailWrites,
            FailReads,
            FillDisk,
            FillDiskWhileDown,
            Rot,
            RotWhileDown,
            BadSector,
            BadSectorWhileDown,
            Wipe,
            OldImage,
            Destroy,
        ]
    };
}

/// The lease's margin is for clocks whose rates are each within this of true (S3).
const MOST_DRIFT_PPM: i64 = 50_000;

impl Nemesis {
    pub(super) async fn inject(&self, fault: Fault, node: &Rc<Node>, time: Duration) {
        tracing::info!("{fault:?} {} for {time:?}", node.name());
        let (random, network) = (self.random(), self.cluster.world.network());
        match fault {
            Fault::Crash => self.keep_down(node, Stop::Crash, time, || ()).await,
            Fault::PowerCut => self.keep_down(node, Stop::PowerCut, time, || ()).await,
            Fault::Terminate => node.terminate.notify_waiters(),
            Fault::Pause => {
                node.machine.pause();
                runtime::sleep(time).await;
                node.machine.resume();
            }
            Fault::Starve => {
                runtime::cover("a process is starved");
                let quota =
                    CpuQuota { steps: random.spread(5..=200) as u64, period: Duration::from_millis(100) };
                tracing::info!("{} gets {quota:?}", node.name());
                node.machine.set_cpu_quota(Some(quota));
                runtime::sleep(time).await;
                node.machine.set_cpu_quota(None);
            }
            Fault::Isolate => self.partition(std::slice::from_ref(node), &self.all_but(node), time).await,
            Fault::PartialPartition => {
                self.partition(std::slice::from_ref(node), &self.some_but(node), time).await
            }
            Fault::CutOutgoing => self.cut(std::slice::from_ref(node), &self.some_but(node), time).await,
            Fault::CutIncoming => self.cut(&self.some_but(node), std::slice::from_ref(node), time).await,
            Fault::Firewall => self.firewall(node, time).await,
            Fault::Delay => {
                network
                    .set_delay(&node.machine, random.time(Duration::from_millis(5)..=Duration::from_secs(1)));
                runtime::sleep(time).await;
                network.set_delay(&node.machine, Duration::ZERO);
            }
            Fault::ResetConnections => network.reset_connections(&node.machine, random.spread(1..=8)),
            Fault::WrongMtu => {
                network.limit_packets(&node.machine, Some(1500));
                runtime::sleep(time).await;
                network.limit_packets(&node.machine, None);
            }
            Fault::DriftClock => {
                node.machine.set_clock_drift(*random.pick(&[-MOST_DRIFT_PPM, MOST_DRIFT_PPM]))
            }
            Fault::StepWallTime => {
                if node.role == Role::Coordinator {
                    self.cluster.has_stepped_coordinators_clock.set(true);
                }
                let seconds = random.spread(1..=1_000_000) as i64 * random.pick(&[-1, 1]);
                tracing::info!("the clock of {} steps by {seconds} s", node.name());
                node.machine.step_wall_time(seconds);
            }
            _ if node.role == Role::Client => {}
            Fault::StaleName => self.restart_with_stale_name(node, time).await,
            Fault::SlowDisk | Fault::FailSyncs | Fault::FailWrites | Fault::FailReads | Fault::FillDisk => {
                self.degrade_disk(fault, node, time).await;
            }
            Fault::FillDiskWhileDown => self.restart_on_full_disks(node, time).await,
            Fault::HangDisk => self.hang_disk(node, time).await,
            Fault::Rot => self.rot(node),
            Fault::RotWhileDown => self.keep_down(node, self.any_stop(), time, || self.rot(node)).await,
            Fault::BadSector | Fault::BadSectorWhileDown => self.make_bad_sectors(fault, node, time).await,
            Fault::Wipe | Fault::OldImage => {
                self.keep_down(node, self.any_stop(), time, || self.lose_disks(fault, node)).await;
            }
            Fault::Destroy => self.destroy(node),
        }
    }

    async fn keep_down(&self, node: &Rc<Node>, how: Stop, time: Duration, meanwhile: impl FnOnce()) {
        node.stop(how);
        meanwhile();
        runtime::sleep(time).await;
        node.restart();
    }

    fn any_stop(&self) -> Stop {
        *self.random().pick(&[Stop::Crash, Stop::PowerCut])
    }

    pub(super) async fn partition(&self, one_side: &[Rc<Node>], other_side: &[Rc<Node>], time: Duration) {
        futures::join!(self.cut(one_side, other_side, time), self.cut(other_side, one_side, time));
    }

    pub(super) async fn cut(&self, from: &[Rc<Node>], to: &[Rc<Node>], time: Duration) {
        tracing::debug!("cutting {:?} to {:?} for {time:?}", names(from), names(to));
        let network = self.cluster.world.network();
        let pairs = || from.iter().flat_map(|from| to.iter().map(move |to| (&from.machine, &to.machine)));
        pairs().for_each(|(from, to)| network.cut(from, to));
        runtime::sleep(time).await;
        pairs().for_each(|(from, to)| network.heal_link(from, to));
    }

    async fn firewall(&self, node: &Rc<Node>, time: Duration) {
        let (network, others, inward) =
            (self.cluster.world.network(), self.some_but(node), self.random().one_in(2));
        tracing::debug!(inward, "firewalling {:?}", names(&others));
        let pairs = || others.iter().map(|other| if inward { (other, node) } else { (node, other) });
        pairs().for_each(|(caller, callee)| network.raise_firewall(&caller.machine, &callee.machine));
        runtime::sleep(time).await;
        pairs().for_each(|(caller, callee)| network.lower_firewall(&caller.machine, &callee.machine));
    }

    async fn restart_with_stale_name(&self, node: &Rc<Node>, time: Duration) {
        let (network, mut others) = (self.cluster.world.network(), self.all_but(node));
        others.retain(|other| other.role == node.role);
        network.set_stale_name(
            &node.machine,
            others.get(self.random().below(others.len())).map(|it| &it.machine),
        );
        self.keep_down(node, Stop::Crash, time / 8, || ()).await;
        runtime::sleep(time).await;
        network.set_stale_name(&node.machine, None);
    }

    async fn degrade_disk(&self, fault: Fault, node: &Node, time: Duration) {
        let random = self.random();
        let disk = node.any_volume();
        let count = *random.pick(&[1, 1, 3, u64::MAX]);
        match fault {
            Fault::SlowDisk => {
                let slowest = random.time(Duration::from_millis(20)..=Duration::from_secs(4));
                disk.set_latency(DiskLatency {
                    call: slowest / 1000..=slowest / 10,
                    sync: slowest / 4..=slowest,
                });
            }
            Fault::FailSyncs => disk.fail_syncs(count),
            Fault::FailWrites => disk.fail_writes(count),
            Fault::FailReads => disk.fail_reads(count),
            _ => disk.set_capacity(Some(disk.used_bytes() + random.spread(0..=4096) as u64)),
        }
        runtime::sleep(time).await;
        disk.set_latency(self.cluster.settings.disk.clone());
        disk.fail_syncs(0);
        disk.fail_writes(0);
        disk.fail_reads(0);
        disk.set_capacity(None);
        if random.one_in(2) {
            disk.evict();
        }
    }

    async fn restart_on_full_disks(&self, node: &Rc<Node>, time: Duration) {
        runtime::cover("a node starts on a full disk");
        let fill = |disk: &Volume| {
            let (used_bytes, bytes) = (disk.used_bytes(), self.random().spread(0..=16_384) as u64);
            disk.set_capacity(Some(
                *self.random().pick(&[used_bytes + bytes, used_bytes.saturating_sub(bytes)]),
            ));
        };
        self.keep_down(node, self.any_stop(), time / 8, || node.volumes().for_each(fill)).await;
        runtime::sleep(time).await;
        node.volumes().for_each(|disk| disk.set_capacity(None));
    }

    async fn hang_disk(&self, node: &Node, time: Duration) {
        runtime::cover("a disk hangs");
        let (disk, hang) = (node.any_volume(), *self.random().pick(&[Hang::Syncs, Hang::AllCalls]));
        tracing::info!("{hang:?} hang in a disk of {}", node.name());
        disk.hang(hang);
        runtime::sleep(time).await;
        disk.end_hang();
    }

    fn try_lose(&self, fault: Fault, node: &Node) -> bool {
        let mut loss_budget = self.cluster.loss_budget.borrow_mut();
        match node.role {
            Role::Coordinator => {
                loss_budget.try_lose_coordinator(&node.addr, fault != Fault::Wipe, &self.cluster.settings)
            }
            Role::Chunkserver => !self.is_cloned(node) && loss_budget.try_lose_server(&node.addr),
            Role::Client => false,
        }
    }

    fn lose_disks(&self, fault: Fault, node: &Node) {
        let is_allowed = fault != Fault::OldImage
            || node.role != Role::Chunkserver
            || self.cluster.loss_budget.borrow_mut().allows_image(&node.addr, &self.cluster.settings);
        if !is_allowed || !self.try_lose(fault, node) {
            return;
        }
        let (random, disk_images) = (self.random(), self.disk_images.borrow());
        let history = &disk_images[&node.addr];
        let images = &history[history.len() - random.spread(1..=history.len())];
        let spared = random.below(2 * node.volumes().count());
        for (number, (disk, image)) in node.volumes().zip(images).enumerate() {
            if number != spared || node.volumes().count() == 1 {
                tracing::info!("{} loses disk {number}", node.name());
                if fault == Fault::Wipe || self.cluster.loss_budget.borrow().destroyed.contains(&node.addr) {
                    disk.wipe()
                } else {
                    disk.restore(image)
                }
            }
        }
    }

    /// Flips a bit in each of a few places.
    fn rot(&self, node: &Node) {
        let random = self.random();
        let mounted @ (dir, disk) = random.pick(&node.disks);
        self.damage_a_few_places(Damage::Rot, node, mounted);
        // A disk's identity is written twice over, so that it survives this.
        if node.role == Role::Chunkserver && random.one_in(4) {
            disk.rot(store::identity_path(dir), random.below(store::IDENTITY_RECORD_BYTES));
        }
        if !random.one_in(3) {
            disk.evict();
        }
    }

    /// Makes a bad sector in each of a few places, and sometimes in the identity file. Half the time they stay so.
    async fn make_bad_sectors(&self, fault: Fault, node: &Rc<Node>, time: Duration) {
        let random = self.random();
        let mounted @ (dir, disk) = random.pick(&node.disks);
        let damage = || {
            self.damage_a_few_places(Damage::BadSector, node, mounted);
            if node.role == Role::Chunkserver && random.one_in(8) {
                inflict(Damage::BadSector, node, disk, &(store::identity_path(dir), 0));
            }
        };
        if fault == Fault::BadSectorWhileDown {
            self.keep_down(node, self.any_stop(), time, damage).await;
        } else {
            damage();
        }
        if random.one_in(2) {
            runtime::sleep(time).await;
            disk.clear_bad_sectors();
            node.log_device.iter().for_each(Volume::clear_bad_sectors);
        }
    }

    /// What is there is counted as lost, and spared if that would be more than is tolerated.
    fn damage_a_few_places(&self, damage: Damage, node: &Node, mounted @ (_, disk): &(PathBuf, Volume)) {
        let random = self.random();
        for _ in 0..random.spread(1..=4) {
            let place = match node.role {
                Role::Coordinator => self.place_in_a_file(disk, |_| true),
                _ if random.one_in(4) => self.place_in_the_log(node, mounted),
                _ => self.place_in_a_replica(node, mounted),
            };
            let is_in_log = place.as_ref().is_some_and(|(path, _)| !path.starts_with(&mounted.0));
            let disk = if is_in_log { node.log_home(mounted).1 } else { disk };
            let is_tolerated = |place: &Place| match node.role {
                Role::Coordinator => self.try_lose(Fault::Rot, node),
                _ => {
                    self.cluster.loss_budget.borrow_mut().try_lose(&node.addr, Loss::of(damage, disk, place))
                }
            };
            if let Some(place) = place.filter(is_tolerated) {
                inflict(damage, node, disk, &place);
            }
        }
    }

    /// The last files by name are the likeliest.
    fn place_in_a_file(&self, disk: &Volume, is_prone: impl Fn(&Path) -> bool) -> Option<Place> {
        let mut files = disk.files();
        files.retain(|(path, length)| *length > 0 && is_prone(path));
        let (path, length) = self.one_of_the_last(&files)?;
        Some((path.clone(), self.random().below(*length)))
    }

    /// The newest chunks are the likeliest.
    fn place_in_a_replica(&self, node: &Node, mounted: &(PathBuf, Volume)) -> Option<Place> {
        let mut replicas = StoredReplica::all_on(node, mounted);
        replicas.retain(|replica| replica.length > 0);
        replicas.sort_by_key(|replica| replica.name.handle.index);
        let replica = self.one_of_the_last(&replicas)?;
        self.one_of_the_last(&replica.places(self.random().below(replica.length))).cloned()
    }

    /// In an index, or else in a segment: most often in one of its last groups, or where the next one would begin.
    pub(super) fn place_in_the_log(&self, node: &Node, mounted: &(PathBuf, Volume)) -> Option<Place> {
        let (dir, disk) = node.log_home(mounted);
        let (path, anywhere) = self.place_in_a_file(disk, |path| path.starts_with(dir.join(store::LOG)))?;
        let tables =
            SegmentId::at(&path).and_then(|id| disk.with_durable(&path, |it| damage::tables(id, it)));
        let position = match (self.one_of_the_last(&tables.unwrap_or_default()), self.random().below(5)) {
            (None, _) | (_, 0) => anywhere,
            (Some((_, table)), 1) => table.end as usize,
            (Some((_, table)), 2) => {
                table.frame_offsets().start + self.random().below(table.frame_offsets().len())
            }
            (Some((offset, table)), _) => offset + self.random().below(table.places()[0].len()),
        };
        Some((path, position))
    }

    fn one_of_the_last<'a, T>(&self, items: &'a [T]) -> Option<&'a T> {
        (!items.is_empty()).then(|| &items[items.len() - self.random().spread(1..=items.len())])
    }

    fn destroy(&self, node: &Node) {
        let survivors = self.cluster.servers.len() - self.cluster.loss_budget.borrow().destroyed.len() - 1;
        if node.role == Role::Chunkserver && survivors >= 3 && self.try_lose(Fault::Destroy, node) {
            tracing::info!("{} is destroyed", node.name());
            node.stop(Stop::PowerCut);
            node.volumes().for_each(|disk| disk.wipe());
            self.cluster.loss_budget.borrow_mut().destroyed.insert(node.addr.clone());
        }
    }
}

/// Returns whether the file has such a byte.
pub(super) fn inflict(damage: Damage, node: &Node, disk: &Volume, (path, position): &Place) -> bool {
    let is_done = match damage {
        Damage::Rot => disk.rot(path, *position),
        Damage::BadSector => disk.make_bad_sector(path, *position),
    };
    if is_done {
        tracing::info!("{} has {damage:?} at {position} of {}", node.name(), path.display());
        runtime::cover(match (damage, SegmentId::at(path)) {
            (Damage::Rot, None) => "a byte rots",
            (Damage::Rot, Some(_)) => "a byte of the log rots",
            (Damage::BadSector, None) => "a sector goes bad",
            (Damage::BadSector, Some(_)) => "a sector of the log goes bad",
        });
    }
    is_done
}

fn names(nodes: &[Rc<Node>]) -> Vec<&str> {
    nodes.iter().map(|node| node.name()).collect()
}
