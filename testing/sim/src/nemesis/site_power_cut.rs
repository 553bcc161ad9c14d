//! A power cut of the whole site, after which one server is late or never returns, and others may be on old images (S10).
//!
//! Like a permanent fault, it strikes a cluster that has been fully repaired.

use std::rc::Rc;
use std::time::Duration;

use sim_runtime::Image;

use super::{Fault, Nemesis, Victim};
use crate::{Cluster, Node, Stop, workload};

/// By this age an image is known for one, even if its disk was idle.
const KNOWN_AGE: Duration = Duration::from_secs(40);
/// Where no timeout is set, a server that is late stays away for at least this long.
const LATE: Duration = Duration::from_secs(15);

type Imaged = (Rc<Node>, Vec<Image>);

impl Cluster {
    /// Runs the workload, cuts the power, and runs the liveness phase, in which a server that stays down is forgotten only if an
    /// alarm says to, and never under `third_disk_timeout`.
    pub async fn run_through_a_site_power_cut(self: &Rc<Self>) {
        self.until_all_coordinators_vote().await;
        let random = self.random();
        let mut images = Vec::new();
        let has_known_image = random.one_in(3);
        if has_known_image {
            images.extend(self.image_a_server(&[]));
            runtime::sleep(KNOWN_AGE).await;
        }
        let has_operator = !self.trusts_restarts();
        // Beside a known old image, no timeout ends the wait for the third disk.
        let mut stays_down = images.is_empty() && random.one_in(2);
        workload::resume(self);
        self.sleep_between_ms(500, 3000).await;
        // Two images this new are beyond what `third_disk_timeout` promises, and a dead server would be a third loss.
        let takes_two = has_operator && !has_known_image && !stays_down;
        images.extend((takes_two || random.one_in(2)).then(|| self.image_a_server(&[])).flatten());
        let mut third = None;
        if takes_two {
            images.extend(self.image_a_server(&images));
            third = self.third_beside(&images);
        }
        let nemesis = Nemesis::new(self, Vec::new());
        for _ in 0..random.between(1..=4) {
            nemesis.start_appends().await;
        }

        let absent =
            third.or_else(|| self.find(*random.pick(&[Victim::Primary, Victim::Primary, Victim::Secondary])));
        let site = || self.coordinators.iter().chain(&self.servers);
        tracing::info!(absent = absent.as_ref().map(|it| it.name()), stays_down, "the site loses power");
        site().chain(&absent).for_each(|node| node.stop(Stop::PowerCut));
        // Rot that a coordinator finds only as it starts would be a second loss beside the dead one.
        if !self.loss_budget.borrow().has_rolled_back_coordinator() && random.one_in(3) {
            let dead = random.pick(&self.coordinators).clone();
            dead.stop(Stop::PowerCut);
            self.permanent_faults.borrow_mut().push((Fault::PowerCut, dead));
        }
        for (server, images) in &images {
            runtime::cover("a server returns from a site's power cut on an old image");
            tracing::info!("{} goes back to an old image", server.name());
            let newest = stamps_of(server);
            server.restore(images);
            // Even an image from the last moment may be known, if a stamp has been saved since.
            stays_down &= has_operator || stamps_of(server) == newest;
        }
        let clients = Vec::from_iter(self.clients.iter().filter(|_| random.one_in(2)));
        clients.iter().for_each(|node| node.stop(Stop::PowerCut));
        let boots = site().chain(clients).map(|node| async {
            self.sleep_between_ms(100, 3000).await;
            node.restart();
        });
        futures::future::join_all(boots).await;

        match absent {
            Some(server) if stays_down => {
                runtime::cover("a server never returns from a site's power cut");
                self.take_for_dead(&server);
                self.permanent_faults.borrow_mut().push((Fault::PowerCut, server));
            }
            Some(server) => {
                runtime::cover("a server returns late from a site's power cut");
                runtime::sleep(self.settings.coordinator.third_disk_timeout.unwrap_or(LATE)).await;
                self.sleep_between_ms(1000, 20_000).await;
                server.restart();
                self.sleep_between_ms(100, 5000).await;
            }
            None => {}
        }
        self.run_liveness_phase().await;
    }

    /// The third server of a lease, if the other two have been imaged.
    fn third_beside(&self, imaged: &[Imaged]) -> Option<Rc<Node>> {
        let mut others = self.replicas(&self.recent_lease(self.files()[0].id)?).to_vec();
        others.retain(|server| imaged.iter().all(|(it, _)| it.addr != server.addr));
        let [third] = others.try_into().ok()?;
        runtime::cover("two fresh images return beside an absent disk");
        Some(third)
    }

    /// Takes images of another server that may still lose its data. It is one of a lease's, if there is such a server.
    fn image_a_server(&self, imaged: &[Imaged]) -> Option<Imaged> {
        let mut servers = self.servers.clone();
        servers.retain(|server| imaged.iter().all(|(it, _)| it.addr != server.addr));
        self.random().shuffle(&mut servers);
        if let Some(lease) = self.recent_lease(self.files()[0].id) {
            servers.sort_by_key(|server| lease.replicas.iter().all(|replica| replica.addr != server.addr));
        }
        let mut budget = self.loss_budget.borrow_mut();
        servers.retain(|server| !budget.destroyed.contains(&server.addr));
        let server = servers.into_iter().find(|server| budget.try_lose_server(&server.addr))?;
        let images = server.images();
        Some((server, images))
    }
}

fn stamps_of(server: &Node) -> Vec<Option<Vec<u8>>> {
    server.disks.iter().map(|(dir, disk)| disk.read(dir.join(store::STAMP))).collect()
}
