//! A frame that is lost on every disk that had it, so that its lease waits for the operator of the liveness phase (S10).

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use protocol::frame::HEADER_BYTES;
use protocol::{Handle, Lease};

use super::Nemesis;
use super::faults::inflict;
use crate::damage::{Damage, Loss};
use crate::node::{Node, Stop};
use crate::promises::frames;

impl Nemesis {
    /// A primary's batches don't reach one or both secondaries, all three servers stop, and one of those frames is damaged
    /// wherever it is. That is two losses at most. It may be in the log's last group, or have good frames after it.
    pub(super) async fn lose_a_frame_in_flight(&self) {
        let Some((lease, replicas)) = self.stop_with_frames_in_flight().await else { return };
        let random = self.random();
        let in_flight = self.unacknowledged_bytes(&replicas[0], |handle| handle.lease == lease.id);
        if !in_flight.is_empty() {
            let (handle, position) = *random.pick(&in_flight);
            let damage = *random.pick(&[Damage::Rot, Damage::Rot, Damage::BadSector]);
            replicas.iter().for_each(|node| self.damage_a_byte(damage, node, handle, position));
        }
        let restarts = replicas.iter().map(|node| async {
            runtime::sleep(self.any_duration().min(self.any_duration())).await;
            node.restart();
        });
        join_all(restarts).await;
    }

    /// Stops all three servers of a lease, after its primary's batches have failed to reach one or both secondaries.
    pub(super) async fn stop_with_frames_in_flight(&self) -> Option<(Lease, [Rc<Node>; 3])> {
        let (cluster, random) = (&self.cluster, self.random());
        let lease = cluster.recent_lease(cluster.any_file().id)?;
        let replicas = cluster.replicas(&lease);
        let sent = random.time(Duration::from_millis(5)..=Duration::from_millis(100));
        let appending = async {
            for _ in 0..random.between(1..=4) {
                self.start_appends().await;
            }
        };
        let cut_off = &replicas[random.between(1..=2)..];
        let _ = futures::join!(self.cut(&replicas[..1], cut_off, sent), runtime::timeout(sent, appending));
        replicas.iter().for_each(|node| node.stop(*random.pick(&[Stop::Crash, Stop::PowerCut])));
        Some((lease, replicas))
    }

    /// A byte in the header and another anywhere, for each durable frame that is past its chunk's acknowledged records.
    fn unacknowledged_bytes(&self, node: &Node, is_wanted: impl Fn(Handle) -> bool) -> Vec<(Handle, usize)> {
        let (wire_state, mut found) = (self.cluster.wire_state.borrow(), Vec::new());
        node.durable_replicas(is_wanted, |handle, _, bytes: &[u8]| {
            let mut position = wire_state.chunks.get(&handle).map_or(0, |chunk| chunk.acknowledged_bytes);
            for (header, _) in frames(bytes.get(position..).unwrap_or_default()) {
                let within = [HEADER_BYTES, header.frame_bytes()].map(|bytes| self.random().below(bytes));
                found.extend(within.map(|within| (handle, position + within)));
                position += header.frame_bytes();
            }
        });
        found
    }

    fn damage_a_byte(&self, damage: Damage, node: &Node, handle: Handle, position: usize) {
        let Some(replica) = node.stored_replica(handle) else { return };
        for place in replica.places(position) {
            let loss = Loss::of(damage, replica.disk, &place);
            if self.cluster.loss_budget.borrow_mut().try_lose(&node.addr, loss) {
                inflict(damage, node, replica.disk, &place);
            }
        }
        replica.disk.evict();
    }
}
