//! A cursor that was saved on one cluster, and is used on another.

use tallyfs_client::*;

use crate::cluster::FOREVER;
use crate::cluster::nodes::{FILE, SECOND, append, on_cluster_of_seed};

/// The cursor of a consumer that has read 100 records.
fn cursor_of_another_cluster() -> Cursor {
    on_cluster_of_seed(1, async |cluster| {
        append(&cluster.appender(FOREVER).await, 100).await;
        runtime::sleep(100 * SECOND).await;
        let mut reader = cluster.reader(Start::Beginning, false).await;
        while reader.next().await.unwrap().is_some() {}
        reader.cursor().to_string().parse().unwrap()
    })
}

#[test]
fn a_cursor_from_another_cluster_is_refused_by_a_reader() {
    let from = Start::Cursor(cursor_of_another_cluster());
    on_cluster_of_seed(2, async |cluster| {
        append(&cluster.appender(FOREVER).await, 150).await;
        let Ok(mut reader) = cluster.client.reader(FILE, ReadOptions { from, ..Default::default() }).await
        else {
            return;
        };
        let first = reader.next().await.map(|record| record.map(|record| record.sequence.0));
        assert!(first.is_err(), "it began with {first:?}, of 150 records that nobody has read");
    });
}

#[test]
fn a_cursor_from_another_cluster_is_refused_by_a_trim() {
    let before = Stop::Cursor(cursor_of_another_cluster());
    on_cluster_of_seed(2, async move |cluster| {
        append(&cluster.appender(FOREVER).await, 150).await;
        let trimmed = cluster.client.trim(FILE, &before).await;
        assert_eq!(cluster.read(Start::Beginning).await.len(), 150, "the trim gave {trimmed:?}");
    });
}
