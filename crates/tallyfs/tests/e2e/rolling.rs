//! Restarting every node in turn, with the same binary or with another release's.

mod upgrade;

use local::process::Signal;
use serde_json::Value;

use crate::harness::{Cluster, TIMEOUT, eventually, is_healthy};
use crate::trial::{MB, Trial, acknowledged};

fn restart_gently(cluster: &mut Cluster, index: usize) {
    cluster.signal(index, Signal::TERM);
    let (ended, status) = eventually("the node has stopped", || cluster.exited().pop());
    assert!(ended == index && status.success(), "node {ended} ended with {status}");
    cluster.restart(index).unwrap();
    let addr = cluster.plan().nodes[index].addr.clone();
    eventually("the node is healthy", || is_healthy(&addr).then_some(()));
    cluster.await_ready(TIMEOUT).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn restarting_every_node_by_sigterm_under_load_fails_no_append_and_leaves_no_duplicate() {
    let mut trial = Trial::new(4, 64, 8).await;
    trial
        .offer(load::Offer::Open { mb_s: 10.0 }, async |cluster, window| {
            for index in 0..cluster.plan().nodes.len() {
                acknowledged(window, MB).await;
                tokio::task::block_in_place(|| restart_gently(cluster, index));
            }
            acknowledged(window, MB).await;
        })
        .await;
    trial.verify().await;

    // Readers skip duplicates, so it takes the frames to show that there are none.
    let client = trial.cluster.client();
    for file in client.list("/trial").await.unwrap() {
        let options = client::ReadOptions { frames: true, ..Default::default() };
        let mut reader = client.reader(&format!("/trial/{}", file.name), options).await.unwrap();
        while let Some(frame) = reader.next().await.unwrap() {
            let status =
                || serde_json::from_slice::<Value>(&trial.cluster.tallyfs("status --json").run().stdout);
            assert!(frame.kind != client::RecordKind::Duplicate, "at {}: {:#?}", frame.offset, status());
        }
    }
}
