//! The start of a scripted run: a cluster on a seed, and a task on the operator's machine that drives it.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use client::Client;
use coordinator::catalog::WitnessPanel;
use protocol::Offset;

use crate::{Cluster, Settings};

#[derive(Clone)]
#[must_use]
pub struct Story {
    settings: Settings,
    seed: u64,
    delay: Option<Duration>,
    judges_losses: bool,
    forgets: bool,
    client: fn(&Cluster) -> Client,
}

impl Story {
    pub fn on(settings: Settings) -> Self {
        Self { settings, seed: 0, delay: None, judges_losses: false, forgets: false, client: Cluster::client }
    }

    pub fn seed(self, seed: u64) -> Self {
        Self { seed, ..self }
    }

    /// Lets the cluster run for this long before the story begins.
    pub fn after(self, delay: Duration) -> Self {
        Self { delay: Some(delay), ..self }
    }

    /// Gives the story [`Cluster::operator_client`], in place of [`Cluster::client`].
    pub fn as_operator(self) -> Self {
        Self { client: Cluster::operator_client, ..self }
    }

    /// The story judges for itself what the first file has lost, so the checkers allow that file any loss.
    pub fn judging_losses(self) -> Self {
        Self { judges_losses: true, ..self }
    }

    /// The story damages disks by hand, so it judges the losses, and no server keeps a copy in its cache.
    pub fn damaging_disks(mut self) -> Self {
        self.settings.chunkserver.store.cache_bytes = 0;
        self.judging_losses()
    }

    /// The coordinators have `--third-disk-timeout 15s`, and so take restarted servers at their word (S10).
    pub fn trusting_restarts(mut self) -> Self {
        self.settings.coordinator.third_disk_timeout = Some(Duration::from_secs(15));
        self
    }

    /// An operator runs each `server forget` that an alarm prints, for a disk that no server has, or after
    /// [`Cluster::take_for_dead`].
    pub fn forgetting_what_is_gone(self) -> Self {
        Self { forgets: true, ..self }
    }

    /// The story with no operator on a cluster that trusts restarts, and its twin on the defaults, where one obeys the alarms.
    pub fn twins(self) -> [Self; 2] {
        [self.clone().trusting_restarts(), self.forgetting_what_is_gone()]
    }

    /// Tells a story as each of its [twins](Self::twins).
    pub fn tell_twins(self, story: impl AsyncFnOnce(&Rc<Cluster>, Client) + Clone + 'static) {
        self.twins().into_iter().for_each(|twin| twin.tell(story.clone()));
    }

    /// Tells each of the [twins](Self::twins) on each seed.
    pub fn tell_twins_each(
        self,
        seeds: Range<u64>,
        story: impl AsyncFn(&Rc<Cluster>, Client) + Copy + 'static,
    ) {
        self.twins().into_iter().for_each(|twin| twin.tell_each(seeds.clone(), story));
    }

    /// Runs a story that makes its own clients.
    pub fn run<T: 'static>(self, story: impl AsyncFnOnce(Rc<Cluster>) -> T + 'static) -> T {
        if self.forgets {
            eprintln!("the story is told on the defaults, with an operator");
        }
        // The stored clusters ran on seed 0, which would give new processes the ids of their old ones.
        let seed = self.seed + u64::from(self.settings.stored.is_some());
        sim_runtime::run(seed, move |world| async move {
            let cluster = Cluster::start(&world, self.settings).await;
            if cluster.settings.stored.is_none() {
                await_every_server(&cluster).await;
            }
            if let Some(delay) = self.delay {
                runtime::sleep(delay).await;
            }
            if self.judges_losses {
                cluster.release(&cluster.files()[0], Offset(u64::MAX));
            }
            if self.forgets {
                let on_call = cluster.clone();
                drop(cluster.operator.spawn(async move { on_call.forget_what_is_gone().await }));
            }
            cluster.operator.clone().run(async move { story(cluster).await }).await
        })
    }

    /// Runs a story, and gives it a client.
    pub fn tell<T: 'static>(self, story: impl AsyncFnOnce(&Rc<Cluster>, Client) -> T + 'static) -> T {
        let client = self.client;
        self.run(async move |cluster| story(&cluster, client(&cluster)).await)
    }

    /// Tells a story on each seed, so that its tasks run in a different order each time.
    pub fn tell_each(self, seeds: Range<u64>, story: impl AsyncFn(&Rc<Cluster>, Client) + Copy + 'static) {
        seeds.for_each(|seed| self.clone().seed(seed).tell(story));
    }
}

/// A cluster takes its first file while its servers are still joining, and before it has named its witnesses. A story that began then
/// would depend on which had come first. Random runs do begin then.
async fn await_every_server(cluster: &Cluster) {
    loop {
        let catalog = cluster.leaders_catalog();
        let panels = catalog.named_witness_panels();
        let size_max = WitnessPanel::SIZE_MAX - usize::from(cluster.settings.racks == 4);
        let is_full = panels.current.members.len() >= cluster.servers.len().min(size_max);
        if is_full && panels.previous == panels.current {
            return;
        }
        runtime::sleep(Duration::from_millis(5)).await;
    }
}
