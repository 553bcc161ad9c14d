//! Starting a clone of a server while the other faults go on, and stopping it again as an operator would.

use std::rc::Rc;
use std::time::Duration;

use super::{Fault, Nemesis};
use crate::{Node, Stop};

impl Nemesis {
    pub(super) async fn clone_a_server(&self) {
        let random = self.random();
        if !random.one_in(6) {
            return;
        }
        let mut servers = self.cluster.servers.clone();
        random.shuffle(&mut servers);
        let (original, host) = (&servers[0], &servers[1]);
        let has_copied_disks = !random.one_in(4)
            && self.cluster.loss_budget.borrow_mut().try_lose_only([&original.addr, &host.addr]);
        if has_copied_disks {
            self.cloned.borrow_mut().extend([original.addr.clone(), host.addr.clone()]);
        }
        let phase = self.cluster.settings.safety_phase_duration;
        runtime::sleep(random.time(phase / 20..=phase / 2)).await;
        // A clone is let in only once the original has been missed, and is found out only if it outlasts the silence.
        let heartbeat_timeout = self.cluster.settings.coordinator.heartbeat_timeout;
        let silence_time = random.time(heartbeat_timeout / 2..=heartbeat_timeout * 4);
        let clone_time = silence_time + self.any_duration();
        let clone = async {
            if has_copied_disks && random.one_in(2) {
                return self.run_copy_on(host, original, clone_time).await;
            }
            tracing::info!(has_copied_disks, "a twin of {} starts", original.name());
            let twin = self.cluster.start_twin("twin", original, has_copied_disks);
            runtime::sleep(clone_time).await;
            twin.stop(Stop::PowerCut);
        };
        let silence = self.inject(*random.pick(&[Fault::Pause, Fault::Isolate]), original, silence_time);
        futures::join!(clone, silence);
    }

    /// Runs `host` on copies of the original's disks for a while, and then on its own again.
    async fn run_copy_on(&self, host: &Rc<Node>, original: &Node, time: Duration) {
        tracing::info!("{} starts on copies of the disks of {}", host.name(), original.name());
        host.stop(Stop::PowerCut);
        let own = host.images();
        host.restore(&original.images());
        host.restart();
        runtime::sleep(time).await;
        self.cluster.roll_back(host, &own);
    }

    /// Such a server's disks aren't replaced or imaged. A new disk doesn't stand in for one that has moved, and an image
    /// of a clone would be a clone for good, so either would need an operator.
    pub(super) fn is_cloned(&self, node: &Node) -> bool {
        self.cloned.borrow().contains(&node.addr)
    }
}
