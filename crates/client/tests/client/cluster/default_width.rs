//! The answers of a busy file whose owner has never asked for it to be widened.

use futures::future::join_all;
use protocol::messages::width::WidthLimits;
use tallyfs_client::*;

use crate::cluster::FOREVER;
use crate::cluster::nodes::{Cluster, FILE, SECOND, with_chunks_of};

/// Sixteen writers that have just appended 13 MB/s between them for two seconds.
async fn writers_after_a_burst(cluster: &Cluster, limits: Option<WidthLimits>) -> Vec<Appender> {
    let writers = join_all((0..16).map(|_| cluster.appender(FOREVER))).await;
    cluster.client.set_width_limits(FILE, limits).await.unwrap();
    for _ in 0..100 {
        join_all(writers.iter().map(async |writer| writer.append(vec![7; 16 << 10]).await.unwrap())).await;
        runtime::sleep(SECOND / 50).await;
    }
    join_all(writers.iter().map(async |writer| writer.flush().await.unwrap())).await;
    writers
}

async fn offsets(mut reader: Reader, count: usize) -> Vec<Offset> {
    let mut offsets = Vec::new();
    while offsets.len() < count
        && let Some(record) = reader.next().await.unwrap()
    {
        offsets.push(record.offset);
    }
    offsets
}

async fn append_one(writer: &Appender) -> Offset {
    writer.append("newest").await.unwrap().await.unwrap()
}

fn the_last_record_is_the_newest(limits: Option<WidthLimits>) {
    with_chunks_of(1 << 20, async move |cluster| {
        let mut stale = 0;
        for writer in &writers_after_a_burst(&cluster, limits).await {
            let newest = append_one(writer).await;
            let options = ReadOptions { from: Start::Last(1), ..Default::default() };
            // A refusal would be no wrong answer.
            if let Ok(reader) = cluster.client.reader(FILE, options).await {
                stale += usize::from(offsets(reader, 1).await != [newest]);
            }
        }
        assert_eq!(stale, 0, "of 16 times, the last record wasn't the one that had just been acknowledged");
    });
}

#[test]
fn by_default_the_last_record_is_the_newest() {
    the_last_record_is_the_newest(None);
}

#[test]
fn with_a_maximum_width_of_one_the_last_record_is_the_newest() {
    the_last_record_is_the_newest(Some(WidthLimits { min: 1, max: 1 }));
}
