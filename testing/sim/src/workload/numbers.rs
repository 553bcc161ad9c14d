//! An actor that waits for files' numbers, so that wide files are numbered side by side (T3), and reads by them (T9).

use std::rc::Rc;

use client::Client;
use protocol::level::Added;
use protocol::messages::numbers::{AwaitRuns, ListRuns};
use protocol::{RecordNumber, Version};

use super::readers::FileReader;
use crate::Cluster;

pub(super) async fn run(cluster: Rc<Cluster>, client: Client) {
    tokio::join!(wait(&cluster, &client), read(&cluster, &client));
}

async fn read(cluster: &Cluster, client: &Client) {
    while !cluster.is_liveness_phase.get() {
        let reader = FileReader::new(cluster, client, cluster.any_file());
        if let Err(error) = reader.read_by_numbers().await {
            reader.check_error(&error);
        }
        cluster.sleep_between_ms(50, 1500).await;
    }
}

async fn wait(cluster: &Cluster, client: &Client) {
    while !cluster.is_liveness_phase.get() {
        cluster.sleep_between_ms(100, 10_000).await;
        let request =
            ListRuns { added: Added, file: cluster.any_file().id, from: RecordNumber(u64::MAX), limit: 1 };
        let _ = client.call(&AwaitRuns(request, Version(u32::MAX))).await;
    }
}
