//! An operator who keeps splitting and merging the files' leases, by changing their limits on width.

use std::rc::Rc;
use std::time::Duration;

use protocol::messages::width::{SetWidth, WidthLimits};

use super::{Nemesis, operator};
use crate::Cluster;

const DIRECTORY: &str = "/queues";

impl Cluster {
    /// Sets the limits that the files start with, before any of them has a lease.
    pub(crate) async fn set_first_widths(&self) {
        let Some(limits) = self.settings.width_limits else { return };
        let request = SetWidth { path: DIRECTORY.parse().expect("it is a path"), limits: Some(limits) };
        self.operator_client().change(&request).await.expect("limits on width can be set");
    }
}

impl Nemesis {
    pub(super) async fn change_widths(&self) {
        let Some(limits) = self.cluster.settings.width_limits else { return };
        let interval_ms = *self.random().pick(&[1000, 3000, 10_000]);
        let changing = keep_changing(self.cluster.clone(), limits.max, interval_ms);
        let time = self.ends - self.cluster.world.now();
        self.cluster.operator.run(async move { _ = runtime::timeout(time, changing).await }).await;
    }
}

async fn keep_changing(cluster: Rc<Cluster>, width_max: u32, interval_ms: u64) {
    let (client, random, files) = (cluster.client(), cluster.random(), cluster.files());
    loop {
        cluster.sleep_between_ms(200, interval_ms).await;
        if let Some(file) = files[1..].last().filter(|_| random.one_in(10)) {
            operator::trim(&cluster, &client, file).await;
        }
        let max = *random.pick(&[1, random.between(1..=width_max as usize) as u32, width_max, width_max]);
        let min = *random.pick(&[random.between(1..=max as usize) as u32, max]);
        let limits = Some(WidthLimits { min, max });
        let (path, limits) = match random.below(6) {
            0 | 1 => (DIRECTORY.to_owned(), limits),
            2 => (cluster.any_file().path, None),
            _ => (cluster.any_file().path, limits),
        };
        if random.one_in(2) {
            cluster.append_now.notify_waiters();
            runtime::sleep(random.time(Duration::from_micros(1)..=Duration::from_millis(10))).await;
        }
        tracing::info!("setting the width of {path} to {limits:?}");
        let _ = client.change(&SetWidth { path: path.parse().expect("it is a path"), limits }).await;
    }
}
