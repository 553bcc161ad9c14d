//! A file's objects, which must add up to what a reader gives, whatever has happened to it.

use std::ops::Range;

use protocol::ChunkIndex;
use runtime::Task;
use tallyfs_client::objects::Object;
use tallyfs_client::*;

use super::nodes::{Cluster, FILE, SECOND, append, on_cluster, on_cluster_of_seed};

async fn list(client: &Client, from: ChunkIndex, is_finished_only: bool) -> Result<Vec<Object>, Error> {
    let Opened { file, chunk_size, .. } = client.open(FILE, false).await?;
    let (mut pages, mut objects) =
        (client.chunk_pages(file, chunk_size, from, is_finished_only).await?, Vec::new());
    while let Some(page) = pages.next().await? {
        for chunk in page {
            objects.extend(chunk.measure().await?.filter(|object| object.bytes > 0));
        }
    }
    Ok(objects)
}

/// Finds the object again, as a GET does.
async fn get(client: &Client, index: ChunkIndex, range: Range<u64>) -> Result<Vec<u8>, Error> {
    let Opened { file, chunk_size, .. } = client.open(FILE, false).await?;
    let chunk = client.chunk_pages(file, chunk_size, index, false).await?.only_first().await?.unwrap();
    let object = chunk.measure().await?.unwrap();
    let (mut reader, mut bytes) = (object.read(range, |text| text.starts_with(b"{")).await?, Vec::new());
    while let Some(piece) = reader.next().await? {
        bytes.extend(piece);
    }
    Ok(bytes)
}

async fn lines(client: &Client, frames: bool) -> Vec<Vec<u8>> {
    let mut reader = client.reader(FILE, ReadOptions { frames, ..ReadOptions::default() }).await.unwrap();
    let mut lines = Vec::new();
    while let Some(record) = reader.next().await.unwrap() {
        lines.extend((record.kind != RecordKind::Pad).then(|| [&record.data[..], b"\n"].concat()));
    }
    lines
}

/// Gives how many duplicates the file came to have.
async fn list_while_servers_crash(cluster: Cluster, width: u32) -> usize {
    let client = cluster.client.clone();
    client.open(FILE, true).await.unwrap();
    client.set_width_limits(FILE, Some(WidthLimits::default().with(Some(width), Some(width)))).await.unwrap();
    let write = |writer: u64| {
        let client = client.clone();
        Task::spawn(async move {
            let appender = client.appender(FILE).await.unwrap();
            for nth in 0..400 {
                appender
                    .append(format!("{writer} {nth} {}", "x".repeat(runtime::random() as usize % 300)))
                    .await
                    .unwrap();
                runtime::sleep(SECOND / if nth % 20 == 0 { 2 } else { 2000 }).await;
            }
            appender.flush().await.unwrap();
        })
    };
    let writers = Vec::from_iter((0..4).map(write));
    let mut earlier = Vec::new();
    for round in 0..6 {
        runtime::sleep(SECOND).await;
        let acknowledged = lines(&client, false).await;
        // A crash in the middle of a burst leaves records that are stored but not acknowledged.
        let burst = client.appender(FILE).await.unwrap();
        for nth in 0..30 {
            burst.append(format!("burst {round} {nth} {}", "y".repeat(100))).await.unwrap();
        }
        runtime::sleep(SECOND / 10_000 * (runtime::random() as u32 % 100)).await;
        let server = &cluster.servers[runtime::random() as usize % cluster.servers.len()];
        server.crash();
        let mut text = Vec::new();
        for object in list(&client, ChunkIndex(0), false).await.unwrap() {
            let bytes = get(&client, object.index(), 0..object.bytes).await.unwrap();
            text.extend(&bytes);
            earlier.push((object.index(), bytes));
        }
        let listed = std::collections::BTreeSet::from_iter(text.split_inclusive(|byte| *byte == b'\n'));
        assert!(acknowledged.iter().all(|line| listed.contains(&line[..])), "the listing lacks a record");
        cluster.start_server(server);
        burst.flush().await.unwrap();
    }
    futures::future::join_all(writers).await;

    for (index, bytes) in &earlier {
        let [from, to] = [0; 2].map(|_| runtime::random() % bytes.len() as u64);
        for range in [0..bytes.len() as u64, from.min(to)..from.max(to) + 1] {
            let expected = &bytes[range.start as usize..range.end as usize];
            assert_eq!(get(&client, *index, range).await.unwrap(), expected, "an object has changed");
        }
    }
    let mut whole = Vec::new();
    let objects = list(&client, ChunkIndex(0), false).await.unwrap();
    for (nth, object) in objects.iter().enumerate() {
        whole.extend(get(&client, object.index(), 0..object.bytes).await.unwrap());
        assert_eq!(list(&client, object.index() + 1, false).await.unwrap().len(), objects.len() - nth - 1);
    }
    let records = lines(&client, false).await;
    assert_eq!((records.len(), whole), (4 * 400 + 6 * 30, records.concat()));
    lines(&client, true).await.len() - records.len()
}

#[test]
fn objects_have_every_acknowledged_record_once_and_never_change_while_servers_crash() {
    for width in [1, 3] {
        let run = |seed| {
            on_cluster_of_seed(seed, async move |cluster| list_while_servers_crash(cluster, width).await)
        };
        assert_ne!((0..2).map(run).sum::<usize>(), 0, "no record was stored twice");
    }
}

#[test]
fn only_json_may_have_a_key_or_a_newline_and_an_open_chunk_is_not_finished() {
    on_cluster(async |cluster| {
        let (client, appender) = (&cluster.client, cluster.client.appender(FILE).await.unwrap());
        let headers = [("h".to_owned(), Bytes::from("v"))];
        appender
            .append_record(NewRecord { key: Some(b"key"), headers: &headers, value: b"{\n}" })
            .await
            .unwrap();
        appender.append("plain").await.unwrap();
        appender.append("two\nlines").await.unwrap();
        appender.flush().await.unwrap();
        assert_eq!(list(client, ChunkIndex(0), true).await.unwrap().len(), 0);
        let [object] = &list(client, ChunkIndex(0), false).await.unwrap()[..] else {
            panic!("it has one chunk")
        };
        assert_eq!(object.bytes, 25);
        assert_eq!(get(client, object.index(), 0..15).await.unwrap(), b"{ }     \nplain\n");
        assert!(matches!(get(client, object.index(), 0..16).await, Err(Error::Invalid(_))));
        append(&appender, 40).await;
        runtime::sleep(3 * SECOND).await;
        let finished = list(client, ChunkIndex(0), true).await.unwrap();
        assert_eq!((finished[0].index(), finished[0].time), (object.index(), object.time));
        assert_eq!(finished[0].fingerprint(25), object.fingerprint(25));
    });
}
