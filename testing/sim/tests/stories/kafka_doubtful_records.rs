//! Kafka's consumers meet a resend whose first copy a trim took before level 3 (S16). Each letter is a record.

use std::sync::Mutex;

use client::{Client, Stop};
use protocol::Sequence;
use protocol::frame::{Header, Kind};
use protocol::level::Level;
use protocol::messages::data::Append;
use protocol::pack::{Compression, NewRecord, PackBuilder};
use runtime::sleep;
use tallyfs_sim::Cluster;

use crate::hidden_losses::story::{PATH, SECOND, append};
use crate::kafka_produce::tell_at;
use crate::verdicts::{RESENT, WRITER, end_lease, open_lease, store};

/// Stores "a" as number 0, and then `between`, "a" again and "y". The first "a" is then trimmed.
async fn trim_first_copy(cluster: &Cluster, client: &Client, between: &str) {
    let (lease, _) = store(cluster, client, Kind::Record, 0..1).await;
    end_lease(cluster, client, &lease).await;
    if !between.is_empty() {
        append(cluster, client, between).await;
    }
    let (lease, _) = store(cluster, client, RESENT, 0..1).await;
    append(cluster, client, "y").await;
    sleep(5 * SECOND).await;
    let start = cluster.chunk_size().start_of(lease.first);
    cluster.release(&cluster.files()[0], start);
    assert_eq!(client.trim(PATH, &Stop::Offset(start)).await, Ok(start));
}

#[test]
fn a_consumer_is_stopped_at_such_a_resend_even_if_it_fetches_from_the_logs_start() {
    for between in ["", "x"] {
        tell_at(Level(2), async move |cluster, client, [mut gateway, _]| {
            gateway.metadata().await;
            trim_first_copy(cluster, &client, between).await;
            let resend = 1 + between.len() as u64;
            for _ in 0..2 {
                assert_eq!(gateway.watermarks().await[0], 1);
                assert_eq!(gateway.consume(1, resend).await.unwrap(), between);
                gateway.expect_stop(resend).await;
                assert_eq!(gateway.consume(resend + 1, resend + 2).await.unwrap(), "y");
                cluster.finalize().await.unwrap();
                sleep(5 * SECOND).await;
            }
        });
    }
}

#[test]
fn a_topic_that_was_first_served_after_the_trim_gives_the_resend_from_any_offset() {
    tell_at(Level(2), async |cluster, client, [mut gateway, mut other]| {
        trim_first_copy(cluster, &client, "x").await;
        cluster.finalize().await.unwrap();
        sleep(5 * SECOND).await;
        assert_eq!(gateway.consume(1, 4).await.unwrap(), "xay");
        assert_eq!(other.consume(2, 4).await.unwrap(), "ay");
    });
}

#[test]
fn one_seek_passes_all_the_packs_that_a_writer_resent() {
    tell_at(Level(2), async |cluster, client, [mut gateway, _]| {
        gateway.metadata().await;
        let store_packs = async |kind| {
            let lease = open_lease(cluster, &client).await;
            for first in [0, 3] {
                let mut builder = PackBuilder::default();
                for sequence in first..first + 3 {
                    builder.push(&NewRecord::of(b"p"));
                    cluster.note_append(lease.id.file, WRITER, Sequence(sequence), "p".into());
                }
                let (pack, payload) = builder.finish(Compression::default());
                let header = Header { kind, ..Header::of(WRITER, Sequence(first), Some(pack), &payload) };
                let request = Append {
                    lease: lease.id,
                    writer: WRITER,
                    oldest_outstanding: Sequence(first),
                    fence: None.into(),
                };
                let primary = rpc::Connection::open(lease.primary().addr.clone(), rpc::Identity::client());
                primary.send(&request, &[header.encode().to_vec().into(), payload]).await.unwrap();
            }
            lease
        };
        end_lease(cluster, &client, &store_packs(Kind::Record).await).await;
        let start = cluster.chunk_size().start_of(store_packs(RESENT).await.first);
        append(cluster, &client, "y").await;
        sleep(5 * SECOND).await;
        cluster.release(&cluster.files()[0], start);
        assert_eq!(client.trim(PATH, &Stop::Offset(start)).await, Ok(start));

        let (mut reader, writer) = std::io::pipe().unwrap();
        let logs = tracing_subscriber::fmt()
            .with_env_filter("warn")
            .with_ansi(false)
            .with_writer(Mutex::new(writer));
        let logging = tracing::subscriber::set_default(logs.finish());
        for offset in [6, 7] {
            gateway.expect_stop(offset).await;
        }
        drop(logging);
        let log = std::io::read_to_string(&mut reader).unwrap();
        assert!(log.contains("offset=6 resume_at=12") && log.contains("offset=7 resume_at=12"), "{log}");
        assert_eq!(gateway.consume(12, 13).await.unwrap(), "y");
    });
}
