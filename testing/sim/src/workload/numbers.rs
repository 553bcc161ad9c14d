//! An actor that waits for files' numbers, so that wide files are numbered side by side (T3).

use std::rc::Rc;

use client::Client;
use protocol::level::{Added, Feature};
use protocol::messages::numbers::{AwaitRuns, ListRuns};
use protocol::{RecordNumber, Version};

use crate::Cluster;

pub(super) async fn run(cluster: Rc<Cluster>, client: Client) {
    while !cluster.is_liveness_phase.get() {
        cluster.sleep_between_ms(100, 10_000).await;
        if cluster.level().has(Feature::Numbers) {
            let request = ListRuns {
                added: Added,
                file: cluster.any_file().id,
                from: RecordNumber(u64::MAX),
                limit: 1,
            };
            let _ = client.call(&AwaitRuns(request, Version(u32::MAX))).await;
        }
    }
}
