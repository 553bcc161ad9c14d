//! An operator who finalizes the upgrade of a cluster that began at the previous release's level, or never does.

use std::rc::Rc;
use std::time::Duration;

use client::Error;
use protocol::level::Level;
use protocol::messages::upgrade::Finalize;

use super::Nemesis;
use crate::Cluster;
use crate::promises::old_formats;
use crate::promises::one_history::SeenCatalogs;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);

impl Cluster {
    /// The highest level that any coordinator has reached. A workload uses a feature only if this has it.
    pub fn level(&self) -> Level {
        self.catalogs.highest_level()
    }

    /// Does what `tallyfs upgrade finalize` does.
    pub async fn finalize(&self) -> Result<(), Error> {
        self.operator_client().change(&Finalize { level: Level::NEWEST }).await
    }

    /// From now on, keeps checking the formats of the nodes' directories, and that the members' catalogs agree.
    pub fn keep_checking_levels(self: &Rc<Self>) {
        let (cluster, mut catalogs) = (self.clone(), SeenCatalogs::default());
        self.world.spawn(async move {
            while !cluster.may_have_lost_history.get() {
                old_formats::check_nodes(&cluster);
                catalogs.compare(&cluster);
                runtime::sleep(CHECK_INTERVAL).await;
            }
        });
    }
}

impl Nemesis {
    pub(super) async fn finalize_upgrade(&self) {
        if self.cluster.level() == Level::NEWEST || self.random().one_in(3) {
            return;
        }
        let (cluster, time) = (self.cluster.clone(), self.ends - self.cluster.world.now());
        let finalizing = async move {
            runtime::sleep(cluster.random().time(time / 20..=time)).await;
            tracing::info!("finalizing the upgrade");
            while cluster.finalize().await.is_err() {
                cluster.sleep_between_ms(20, 300).await;
            }
            runtime::cover("an upgrade is finalized among faults");
        };
        self.cluster.operator.run(async move { _ = runtime::timeout(time, finalizing).await }).await;
    }
}
