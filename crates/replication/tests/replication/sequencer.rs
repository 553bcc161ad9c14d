use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use protocol::frame::{self, HEADER_BYTES, Header, Kind};
use protocol::messages::data::Append;
use protocol::{
    ChunkDigest, ChunkIndex, ChunkSize, DiskId, FileId, Incarnation, Lease, LeaseId, Offset, Principal,
    Refusal, ReplicaSlot, Sequence, Version, WriterId,
};
use rpc::MemoryBudget;
use runtime::Instant;

use super::flights::Flights;
use super::sequencer::{Records, Rejection, Sequencer};
use super::writers::DedupTable;
use crate::Config;
use crate::replica::Batch;

const LEASE: LeaseId = LeaseId { file: FileId(1), version: Version(1) };
const CHUNK_BYTES: u64 = 1000;
const OUT_OF_ORDER: Result<Vec<u64>, Rejection> = Err(Rejection::Refused(Refusal::OutOfOrder));

fn chunk_size() -> ChunkSize {
    ChunkSize::try_from(CHUNK_BYTES as u32).unwrap()
}

fn sequencer(limit: u32, config: &Config) -> Sequencer {
    sequencer_sharing(limit, config, &MemoryBudget::new(config.server_writer_table_entries))
}

fn sequencer_sharing(limit: u32, config: &Config, pool: &Arc<MemoryBudget>) -> Sequencer {
    let replicas = [1, 2, 3].map(|n| ReplicaSlot {
        addr: "server".into(),
        disk: DiskId(n),
        incarnation: Incarnation(n),
    });
    let lease = Lease {
        id: LEASE,
        replicas,
        first: ChunkIndex(0),
        unrecorded: ChunkIndex(0),
        limit: ChunkIndex(limit),
    };
    Sequencer::new(&lease, chunk_size(), config, DedupTable::new(config, pool.clone()))
}

/// Sends records from `first` on, whose frames have the given sizes, and gives their offsets.
fn append(
    sequencer: &mut Sequencer,
    writer: u64,
    oldest: u64,
    first: u64,
    sizes: &[usize],
) -> Result<Vec<u64>, Rejection> {
    let request = Append { lease: LEASE, writer: WriterId(writer), oldest_outstanding: Sequence(oldest) };
    let mut frames = BytesMut::new();
    for (sequence, size) in (first..).zip(sizes) {
        let payload = vec![sequence as u8; size - HEADER_BYTES];
        frames.extend(Header::record(request.writer, Sequence(sequence), &payload).encode());
        frames.extend(payload);
    }
    let records = Records::verify(&request, frames, chunk_size()).map_err(Rejection::Refused)?;
    Ok(sequencer
        .place(&request, Principal::at([127, 0, 0, 1].into()), records)?
        .iter()
        .map(|offset| offset.0)
        .collect())
}

fn next_batch(sequencer: &mut Sequencer) -> Batch {
    sequencer.next_batch(false).unwrap()
}

fn at(millis: u64) -> Instant {
    Instant::BOOT + Duration::from_millis(millis)
}

#[test]
fn a_record_that_does_not_fit_pads_the_chunk_and_starts_the_next() {
    let mut sequencer = sequencer(9, &Config::default());
    assert_eq!(append(&mut sequencer, 1, 0, 0, &[600, 400, 100]), Ok(vec![0, 1000, 1400]));

    let closed = next_batch(&mut sequencer);
    let mut verified = ChunkDigest::default();
    frame::verify_all(&closed.frames.concat(), LEASE.handle(ChunkIndex(0)), &mut verified).unwrap();
    assert_eq!(verified, closed.digest);
    assert_eq!((verified.length, verified.records, verified.padded), (600 + HEADER_BYTES as u32, 1, true));
    assert_eq!(next_batch(&mut sequencer).index, ChunkIndex(1));
}

#[test]
fn a_small_record_cannot_overtake_its_writers_large_one() {
    let mut sequencer = sequencer(9, &Config::default());
    assert_eq!(append(&mut sequencer, 1, 7, 8, &[50]), OUT_OF_ORDER);
    assert_eq!(append(&mut sequencer, 1, 7, 7, &[900]), Ok(vec![0]));
    assert_eq!(append(&mut sequencer, 1, 7, 8, &[50]), Ok(vec![900]));
}

#[test]
fn a_repeat_gets_its_first_offset_and_is_not_stored_again() {
    let mut sequencer = sequencer(9, &Config::default());
    assert_eq!(append(&mut sequencer, 1, 0, 0, &[100, 100]), Ok(vec![0, 100]));
    assert_eq!(append(&mut sequencer, 2, 0, 0, &[100]), Ok(vec![200]));
    assert_eq!(append(&mut sequencer, 1, 1, 1, &[100, 100]), Ok(vec![100, 300]));
    assert_eq!(next_batch(&mut sequencer).digest.records, 4);
}

#[test]
fn a_resend_whose_bound_is_within_the_lease_is_stored_as_a_first_copy() {
    let mut sequencer = sequencer(9, &Config::default());
    let request = Append { lease: LEASE, writer: WriterId(1), oldest_outstanding: Sequence(0) };
    let kind = Kind::Resent { look_back_to: Offset(0) };
    let header = Header { kind, ..Header::record(request.writer, Sequence(0), b"x") };
    let frame = BytesMut::from_iter(header.encode().into_iter().chain(*b"x"));
    sequencer
        .place(
            &request,
            Principal::at([127, 0, 0, 1].into()),
            Records::verify(&request, frame, chunk_size()).unwrap(),
        )
        .unwrap();
    assert_eq!(Header::decode(&next_batch(&mut sequencer).frames[0]).unwrap().kind, Kind::Record);
}

#[test]
fn a_sequence_number_cannot_be_used_for_another_record() {
    let mut sequencer = sequencer(9, &Config::default());
    append(&mut sequencer, 1, 0, 0, &[100]).unwrap();
    assert!(matches!(append(&mut sequencer, 1, 0, 0, &[101]), Err(Rejection::Refused(Refusal::Invalid(_)))));
}

#[test]
fn a_record_that_was_given_up_on_cannot_arrive_after_its_successor() {
    let mut sequencer = sequencer(9, &Config::default());
    assert_eq!(append(&mut sequencer, 1, 6, 6, &[100]), Ok(vec![0]));
    assert_eq!(append(&mut sequencer, 1, 5, 5, &[100]), OUT_OF_ORDER);
}

#[test]
fn a_request_that_would_pass_the_limit_is_not_taken_in_part() {
    let mut sequencer = sequencer(1, &Config::default());
    assert_eq!(append(&mut sequencer, 1, 0, 0, &[600, 600]), Err(Rejection::Exhausted));
    assert_eq!(sequencer.end(), Offset(0));
    sequencer.raise_limit(ChunkIndex(2));
    assert_eq!(append(&mut sequencer, 1, 0, 0, &[600, 600]), Ok(vec![0, CHUNK_BYTES]));
}

#[test]
fn a_full_table_of_writers_ends_the_lease_rather_than_forget_one() {
    let mut sequencer = sequencer(9, &Config { writer_table_entries: 2, ..Config::default() });
    append(&mut sequencer, 1, 0, 0, &[100]).unwrap();
    assert_eq!(append(&mut sequencer, 2, 0, 0, &[100]), Err(Rejection::Exhausted));
}

#[test]
fn a_servers_tables_of_writers_share_a_limit_and_each_keeps_its_own_part() {
    let (config, pool) = (Config { own_writer_table_entries: 4, ..Config::default() }, MemoryBudget::new(24));
    // A writer and its record are two entries. One sender may borrow a third of the pool for one file.
    let fill = |sequencer: &mut Sequencer| {
        (0..).take_while(|writer| append(sequencer, *writer, 0, 0, &[50]).is_ok()).count()
    };
    let [mut first, mut second, mut third] = [(); 3].map(|()| sequencer_sharing(9, &config, &pool));
    assert_eq!([fill(&mut first), fill(&mut second)], [6, 2]);
    drop(first);
    assert_eq!(fill(&mut third), 6);
}

#[test]
fn the_commit_mark_waits_for_all_three_syncs_of_every_earlier_batch() {
    let (mut sequencer, mut flights) =
        (sequencer(9, &Config::default()), Flights::new(chunk_size(), ChunkIndex(0)));
    append(&mut sequencer, 1, 0, 0, &[600, 600]).unwrap();
    let [first, second] = [(); 2].map(|()| flights.launch(&next_batch(&mut sequencer), at(0)));

    for (round, slot) in [(second, 0), (second, 1), (second, 2), (first, 0), (first, 2)] {
        flights.synced(round, slot);
        assert_eq!(flights.commit(), Offset(0));
    }
    flights.synced(first, 1);
    assert_eq!((flights.commit(), flights.last_confirmed), (Offset(1600), second));
}

#[test]
fn a_small_batch_waits_for_company_only_while_another_is_in_flight() {
    let mut sequencer = sequencer(9, &Config { eager_bytes: 200, ..Config::default() });
    append(&mut sequencer, 1, 0, 0, &[100]).unwrap();
    assert!(sequencer.is_worth_sending(0) && !sequencer.is_worth_sending(1));
    append(&mut sequencer, 1, 0, 1, &[100]).unwrap();
    assert!(sequencer.is_worth_sending(1) && !sequencer.is_worth_sending(usize::MAX));
}
