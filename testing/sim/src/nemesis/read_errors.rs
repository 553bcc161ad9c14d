//! Read errors that last for hours, and then pass.
//!
//! They destroy nothing, so the loss budget doesn't count them, and all three replicas of a frame may have one. No
//! acknowledged record may be cut however long they last (S10).

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use protocol::Handle;
use sim_runtime::Volume;

use super::faults::inflict;
use super::{Fault, Nemesis};
use crate::damage::{Damage, Loss};
use crate::node::{Node, Stop};

const MINUTE: Duration = Duration::from_secs(60);

impl Nemesis {
    /// In one run of eight, makes frames unreadable among the safety phase's other faults. Returns the disks.
    pub(super) async fn begin_read_errors(&self) -> Vec<Volume> {
        let mut disks = Vec::new();
        for _ in 0..if self.random().one_in(8) { self.random().between(1..=3) } else { 0 } {
            self.cluster.sleep_between_ms(500, 5000).await;
            disks.extend(self.make_a_recent_frame_unreadable().await);
        }
        disks
    }

    /// Each replica of a busy lease can't read one of its last acknowledged frames, or else loses it if the budget
    /// allows. Most restart too, so that the seal rests on their disks.
    async fn make_a_recent_frame_unreadable(&self) -> Vec<Volume> {
        self.start_appends().await;
        let (random, mut disks) = (self.random(), Vec::new());
        let Some((replicas, handle, position)) = self.recently_acknowledged_byte() else { return disks };
        let stopped: Vec<_> = replicas.iter().filter(|_| !random.one_in(6)).collect();
        stopped.iter().for_each(|node| node.stop(*random.pick(&[Stop::Crash, Stop::PowerCut])));
        for node in &replicas {
            let Some(replica) = node.stored_replica(handle) else { continue };
            let mut places = replica.places(position);
            let loss = Loss::Replicas([handle].into());
            if random.one_in(3) && self.cluster.loss_budget.borrow_mut().try_lose(&node.addr, loss) {
                for place in &places {
                    inflict(Damage::Rot, node, replica.device_of(&place.0), place);
                }
                node.log_device.iter().chain([replica.disk]).for_each(Volume::evict);
                continue;
            }
            // With its table or its segment's index, a start doesn't even know that the frame is there.
            for mounted in node.disks.iter().filter(|_| random.one_in(2)) {
                let in_log: Vec<_> =
                    (0..random.between(1..=4)).filter_map(|_| self.place_in_the_log(node, mounted)).collect();
                let (_, device) = node.log_home(mounted);
                if in_log.iter().filter(|it| inflict(Damage::BadSector, node, device, it)).count() > 0 {
                    disks.push(device.clone());
                }
            }
            places.retain(|place| inflict(Damage::BadSector, node, replica.device_of(&place.0), place));
            disks.extend(places.iter().map(|(path, _)| replica.device_of(path).clone()));
        }
        let restarts = stopped.into_iter().map(|node| async {
            self.inject(Fault::Crash, node, self.any_duration().min(self.any_duration())).await;
            node.restart();
        });
        join_all(restarts).await;
        disks
    }

    fn recently_acknowledged_byte(&self) -> Option<([Rc<Node>; 3], Handle, usize)> {
        let lease = self.cluster.recent_lease(self.cluster.any_file().id)?;
        let wire_state = self.cluster.wire_state.borrow();
        let mut chunks = wire_state.chunks.iter().rev();
        let (handle, chunk) =
            chunks.find(|(handle, it)| handle.lease == lease.id && it.acknowledged_bytes > 0)?;
        let position = chunk.acknowledged_bytes - self.random().spread(1..=chunk.acknowledged_bytes);
        Some((self.cluster.replicas(&lease), *handle, position))
    }

    /// Lets one or two hours go by with the clients frozen, and then has the sectors read again.
    pub(super) async fn end_read_errors(&self, disks: &[Volume]) {
        if disks.is_empty() {
            return;
        }
        runtime::cover("read errors last for hours");
        let (cluster, random) = (&self.cluster, self.random());
        let ends = cluster.world.now() + random.time(60 * MINUTE..=120 * MINUTE);
        let nodes = || cluster.coordinators.iter().chain(&cluster.servers);
        cluster.clients.iter().for_each(|client| client.machine.pause());
        // An idle hour costs as much to simulate as dozens of seeds. So the other nodes are frozen too, for a few minutes
        // at a time, and run in between for long enough to elect a leader and ask the disks again. An election would
        // reset a timer at the leader, so a few runs begin with a quarter of an hour in which nothing is frozen.
        if random.one_in(16) {
            runtime::sleep(15 * MINUTE).await;
        }
        while cluster.world.now() < ends {
            nodes().for_each(|node| node.machine.pause());
            runtime::sleep(random.time(3 * MINUTE..=4 * MINUTE)).await;
            nodes().for_each(|node| node.machine.resume());
            cluster.sleep_between_ms(1500, 3000).await;
        }
        tracing::info!("the read errors pass");
        disks.iter().for_each(Volume::clear_bad_sectors);
        cluster.clients.iter().for_each(|client| client.machine.resume());
    }
}
