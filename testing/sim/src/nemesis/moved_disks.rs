//! Disks that change places, or that open only after their server has started. Neither loses any data, and the runs that have them
//! lose none in any other way, so every acknowledged record must stay on three disks.

use std::rc::Rc;

use futures::future::join_all;
use sim_runtime::Hang;

use super::Nemesis;
use crate::durable_state::identity_of;
use crate::{Node, Stop};

impl Nemesis {
    pub(super) async fn move_disks(&self) {
        let (cluster, random) = (&self.cluster, self.random());
        while cluster.settings.moves_disks && !self.is_over() {
            cluster.sleep_between_ms(500, 6000).await;
            let mut servers = cluster.servers.clone();
            random.shuffle(&mut servers);
            if let Some(lease) = cluster.recent_lease(cluster.any_file().id) {
                servers.sort_by_key(|server| lease.replicas.iter().all(|it| it.addr != server.addr));
            }
            servers.truncate(random.between(2..=4));
            random.shuffle(&mut servers);
            self.start_appends().await;
            servers.iter().for_each(|server| server.stop(Stop::PowerCut));
            self.swap_disks(&servers[0], &servers[1]);
            join_all(servers.iter().map(|server| self.start_before_disks_open(server))).await;
        }
    }

    fn swap_disks(&self, one: &Node, other: &Node) {
        let random = self.random();
        match (random.below(4), &one.disks[..]) {
            (0, [(_, first), (_, second)]) => {
                tracing::info!("the disks of {} swap mount points", one.name());
                runtime::cover("a server's disks swap mount points");
                first.swap_with(second);
            }
            (0 | 1, disks) if disks.len() == other.disks.len() => {
                tracing::info!("{} and {} swap all their disks", one.name(), other.name());
                runtime::cover("two servers swap all their disks");
                one.volumes().zip(other.volumes()).for_each(|(ours, theirs)| ours.swap_with(theirs));
            }
            // A disk that leaves its log behind has lost data.
            (2, disks) if one.log_device.is_none() => {
                let pair @ [(our_dir, ours), (their_dir, theirs)] =
                    [random.pick(disks), random.pick(&other.disks)];
                self.cluster
                    .loss_budget
                    .borrow_mut()
                    .moved_alone
                    .extend(pair.into_iter().filter_map(identity_of));
                tracing::info!("{} and {} swap {our_dir:?} and {their_dir:?}", one.name(), other.name());
                runtime::cover("two servers swap a disk");
                ours.swap_with(theirs);
            }
            _ => {}
        }
    }

    async fn start_before_disks_open(&self, server: &Rc<Node>) {
        let (random, disk) = (self.random(), server.any_volume());
        self.cluster.sleep_between_ms(10, 3000).await;
        match random.below(6) {
            0 => disk.hang(Hang::AllCalls),
            1 => disk.fail_reads(u64::MAX),
            2 => disk.set_out_of_descriptors(true),
            _ => return server.restart(),
        }
        tracing::info!("a disk of {} opens late", server.name());
        runtime::cover("a server starts before a disk opens");
        server.restart();
        runtime::sleep(self.any_duration()).await;
        if disk.is_hung() {
            disk.end_hang();
        }
        disk.fail_reads(0);
        disk.set_out_of_descriptors(false);
    }
}
