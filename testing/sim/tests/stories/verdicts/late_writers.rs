//! `FindRecords`, with which a writer that may no longer resend learns what is stored (V5).

use futures::future::join_all;
use protocol::frame::crc;
use protocol::messages::numbers::NumberOf;
use protocol::messages::tokens::GetFileToken;
use protocol::messages::verdicts::{FindRecords, Finding, SoughtFrame};
use protocol::{Authorization, RecordNumber, Rights};
use tokio::io::AsyncWriteExt;

use super::faults::skip_a_lease;
use super::*;
use crate::ended_tokens::{begin, connect};

fn request(lease: &Lease, writer: WriterId, sequences: std::ops::Range<u64>) -> FindRecords {
    let sought = |it| SoughtFrame {
        sequence: Sequence(it),
        records: 1,
        payload_checksum: crc(&record(it)),
        bound: Offset(0),
    };
    FindRecords {
        added: Added,
        lease: lease.id,
        writer,
        last_in_doubt: None.into(),
        frames: sequences.map(sought).collect(),
    }
}

fn found_offsets(findings: &[Finding]) -> Vec<Offset> {
    findings
        .iter()
        .filter_map(|it| if let Finding::Found { offset, .. } = it { Some(*offset) } else { None })
        .collect()
}

#[test]
fn a_late_writer_is_told_where_its_records_are_or_that_they_are_absent() {
    Story::on(Settings::plain(CHUNK_BYTES)).tell(async |cluster, client| {
        let (first_lease, firsts) = store(cluster, &client, Kind::Record, 0..6).await;
        end_lease(cluster, &client, &first_lease).await;
        let lease = open_lease(cluster, &client).await;
        let findings = client.call(&request(&lease, WRITER, 3..7)).await.unwrap();
        assert_eq!(found_offsets(&findings), firsts[3..]);
        assert_eq!(findings[3..], [Finding::Absent { bound: cluster.chunk_size().start_of(lease.first) }]);

        let Finding::Found { number: Some(question), .. } = &findings[2] else { panic!("{findings:?}") };
        let Some(NumberOf::Run { ordinals, first }) = client.call(question).await.unwrap() else { panic!() };
        assert_eq!(first + (question.ordinal - ordinals.start), RecordNumber(5));

        let sealed = client.call(&request(&first_lease, WRITER, 3..7)).await;
        assert_eq!(sealed, Err(protocol::Refusal::NoLease.into()));
    });
}

#[test]
fn a_record_that_a_trim_may_have_taken_is_unknown() {
    Story::on(Settings::plain(CHUNK_BYTES)).tell(async |cluster, client| {
        let (first_lease, firsts) = store(cluster, &client, Kind::Record, 0..6).await;
        end_lease(cluster, &client, &first_lease).await;
        sleep(60 * SECOND).await;
        trim(cluster, &client, firsts[4]).await;
        let findings =
            client.call(&request(&open_lease(cluster, &client).await, WRITER, 3..7)).await.unwrap();
        assert_eq!(found_offsets(&findings), firsts[4..]);
        assert_eq!([&findings[0], &findings[3]], [&Finding::Unknown; 2]);
    });
}

#[test]
fn a_final_copy_is_found_at_once_and_absence_waits_for_every_seal() {
    Story::on(Settings::plain(CHUNK_BYTES)).tell(async |cluster, client| {
        let first_lease = open_lease(cluster, &client).await;
        let early = store_frames(cluster, &first_lease, WriterId(2), [(0, Kind::Record, record(0))]).await;
        let mut lease = first_lease.clone();
        while lease.replicas.iter().all(|slot| first_lease.replicas.contains(slot)) {
            end_lease(cluster, &client, &lease).await;
            lease = open_lease(cluster, &client).await;
        }
        let (skipped, firsts) = skip_a_lease(cluster, &client).await;
        let lease = open_lease(cluster, &client).await;
        let findings = client.call(&request(&lease, WriterId(2), 0..2)).await.unwrap();
        assert_eq!((found_offsets(&findings), findings.len()), (early, 1));
        assert_eq!(client.call(&request(&lease, WRITER, 2..4)).await.unwrap(), []);

        cluster.replicas(&skipped).iter().for_each(|server| server.machine.resume());
        let mut findings = Vec::new();
        while findings.is_empty() {
            findings =
                client.call(&request(&open_lease(cluster, &client).await, WRITER, 2..4)).await.unwrap();
        }
        assert_eq!(found_offsets(&findings), firsts[2..]);
        assert!(matches!(findings[1], Finding::Absent { .. }), "{findings:?}");
    });
}

#[test]
fn a_token_finds_only_its_own_writers_records() {
    let settings = Settings { secured: true, ..Settings::plain(CHUNK_BYTES) };
    Story::on(settings).after(3 * SECOND).as_operator().tell(async |cluster, client| {
        let (file, token) = (file_of(cluster), cluster.create_token(Rights::APPEND, "/").await);
        let (owner, other) =
            (cluster.client_of(token), cluster.client_of(cluster.create_token(Rights::APPEND, "/").await));
        let file_token = owner.call(&GetFileToken { token, file }).await.unwrap().file_token;
        let lease = open_lease(cluster, &owner).await;
        let frame = [&Header::record(WRITER, Sequence(0), &record(0)).encode()[..], &record(0)].concat();
        let append =
            Append { lease: lease.id, writer: WRITER, oldest_outstanding: Sequence(0), fence: None.into() };
        let mut stream = connect(&lease.primary().addr).await;
        begin(&mut stream, &append, Authorization::FileToken(file_token), frame.len()).await;
        stream.writer.write_all(&frame).await.unwrap();
        sleep(SECOND).await;
        end_lease(cluster, &client, &lease).await;

        let request = request(&open_lease(cluster, &owner).await, WRITER, 0..1);
        assert_eq!(found_offsets(&owner.call(&request).await.unwrap()), [Offset(0)]);
        assert!(matches!(other.call(&request).await.unwrap()[..], [Finding::Absent { .. }]));
    });
}

/// They are more than one token may have under way.
#[test]
fn a_crowd_of_late_writers_are_all_answered() {
    Story::on(Settings::plain(CHUNK_BYTES)).tell(async |cluster, client| {
        let (first_lease, firsts) = store(cluster, &client, Kind::Record, 0..3).await;
        end_lease(cluster, &client, &first_lease).await;
        let (lease, client) = (&open_lease(cluster, &client).await, &client);
        let finds = (1..=1500).map(async |writer| {
            loop {
                let findings = client.call(&request(lease, WriterId(writer), 0..3)).await.unwrap();
                if !findings.is_empty() {
                    return (found_offsets(&findings), findings.len());
                }
            }
        });
        let all = join_all(finds).await;
        assert_eq!(all[0], (firsts, 3));
        assert!(all[1..].iter().all(|it| *it == (Vec::new(), 3)));
    });
}
