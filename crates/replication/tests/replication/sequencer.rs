use std::sync::Arc;

use bytes::BytesMut;
use protocol::frame::{self, FrameKey, HEADER_BYTES, Header, Kind};
use protocol::messages::data::Append;
use protocol::{ChunkDigest, ChunkIndex, Offset, Refusal, Sequence, WriterId};
use tallyfs_replication::frames::{Batch, Records};
use tallyfs_replication::inflights::Inflights;
use tallyfs_replication::read_barrier::ReadBarrier;
use tallyfs_replication::sequencer::{Rejection, Sequencer};
use tallyfs_replication::{Config, Instant};

use crate::cluster::{LEASE, chunk_size, lease, records};

const CHUNK_BYTES: u64 = 1000;
const OUT_OF_ORDER: Result<Vec<u64>, Rejection> = Err(Rejection::Refused(Refusal::OutOfOrder));

fn sequencer(limit: u32, config: &Config) -> Sequencer {
    Sequencer::new(&lease(limit), chunk_size(), FrameKey::derive(&protocol::Secret::draw(|| 0)), *config)
}

/// Sends records from `first` on, whose frames have the given sizes, and gives their offsets.
fn append(
    sequencer: &mut Sequencer,
    writer: u64,
    oldest: u64,
    first: u64,
    sizes: &[usize],
) -> Result<Vec<u64>, Rejection> {
    let placed = sequencer.place(records(writer, oldest, first, sizes), |_| None)?;
    Ok(placed.offsets.iter().map(|offset| offset.0).collect())
}

fn next_batch(sequencer: &mut Sequencer) -> Batch {
    sequencer.poll_batch(0).unwrap()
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
fn a_fresh_record_does_not_keep_the_repeats_that_came_with_it_in_memory() {
    let mut sequencer = sequencer(9, &Config::default());
    append(&mut sequencer, 1, 0, 0, &[800]).unwrap();
    next_batch(&mut sequencer);
    append(&mut sequencer, 1, 0, 0, &[800, 100]).unwrap();
    let mut buffer = next_batch(&mut sequencer).frames.remove(0).try_into_mut().unwrap();
    buffer.clear();
    assert!(!buffer.try_reclaim(800));
}

#[test]
fn a_resend_whose_bound_is_within_the_lease_is_stored_as_a_first_copy() {
    let mut sequencer = sequencer(9, &Config::default());
    let request =
        Append { lease: LEASE, writer: WriterId(1), oldest_outstanding: Sequence(0), fence: None.into() };
    let kind = Kind::Resent { look_back_to: Offset(0) };
    let header = Header { kind, ..Header::record(request.writer, Sequence(0), b"x") };
    let frame = BytesMut::from_iter(header.encode().into_iter().chain(*b"x"));
    sequencer
        .place(Records::verify(&request, request.writer, frame, chunk_size()).unwrap(), |_| None)
        .unwrap();
    assert_eq!(Header::decode(&next_batch(&mut sequencer).frames[0]).unwrap().kind, Kind::Record);
}

#[test]
fn a_tag_counts_as_committed_only_records_of_its_own_chunk_that_are() {
    let (mut sequencer, key) =
        (sequencer(9, &Config::default()), FrameKey::derive(&protocol::Secret::draw(|| 0)));
    let mut send = |first, sizes: &[usize], commit: Option<&Batch>| {
        commit.inspect(|batch| sequencer.handle_commit((batch.index, batch.digest)));
        append(&mut sequencer, 1, 0, first, sizes).unwrap();
        Vec::from_iter(std::iter::from_fn(|| sequencer.poll_batch(0)))
    };
    let uncommitted = |batch: &Batch| {
        let header = Header::decode(&batch.frames[0]).unwrap();
        key.uncommitted_before(&header, LEASE.handle(batch.index), batch.position).unwrap()
    };
    let mut batches = send(0, &[100, 100], None);
    batches.extend(send(2, &[100], None));
    batches.extend(send(3, &[100], Some(&batches[0])));
    batches.extend(send(4, &[600], Some(&batches[1])));
    batches.extend(send(5, &[100], Some(&batches[2])));
    // The fourth batch is the first chunk's pad.
    assert_eq!(Vec::from_iter(batches.iter().map(uncommitted)), [0, 2, 1, 1, 0, 1]);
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
    assert_eq!(append(&mut sequencer, 1, 0, 0, &[600, 600]), Err(Rejection::LimitReached));
    assert_eq!(sequencer.end(), Offset(0));
    sequencer.raise_limit(ChunkIndex(2));
    assert_eq!(append(&mut sequencer, 1, 0, 0, &[600, 600]), Ok(vec![0, CHUNK_BYTES]));
}

#[test]
fn a_full_table_of_writers_ends_the_lease_rather_than_forget_one() {
    let mut sequencer = sequencer(9, &Config { writer_table_entries: 2, ..Config::default() });
    append(&mut sequencer, 1, 0, 0, &[100]).unwrap();
    assert_eq!(append(&mut sequencer, 2, 0, 0, &[100]), Err(Rejection::WriterTableFull));
}

#[test]
fn a_servers_tables_of_writers_share_a_limit_and_each_keeps_its_own_part() {
    let config = Config { own_writer_table_entries: 4, ..Config::default() };
    // The pool has two loans to give. A writer and its record are two entries.
    let loans = Arc::new(());
    let pool = |_| (Arc::strong_count(&loans) <= 2).then(|| Box::new(loans.clone()) as Box<dyn Send>);
    let fill = |sequencer: &mut Sequencer| {
        (0..).take_while(|writer| sequencer.place(records(*writer, 0, 0, &[50]), pool).is_ok()).count()
    };
    let [mut first, mut second, mut third] = [(); 3].map(|()| sequencer(9, &config));
    assert_eq!([fill(&mut first), fill(&mut second)], [6, 2]);
    drop(first);
    assert_eq!(fill(&mut third), 6);
}

#[test]
fn the_commit_mark_waits_for_all_three_syncs_of_every_earlier_batch() {
    let mut sequencer = sequencer(9, &Config::default());
    let mut inflights = Inflights::new(chunk_size(), ChunkIndex(0));
    let mut barrier = ReadBarrier::default();
    append(&mut sequencer, 1, 0, 0, &[600, 600]).unwrap();
    let [first, second] = [(); 2].map(|()| barrier.begin_round());
    for round in [first, second] {
        inflights.push(round, &next_batch(&mut sequencer), Instant::default());
    }

    for (round, slot) in [(second, 0), (second, 1), (second, 2), (first, 0), (first, 2)] {
        assert_eq!((inflights.handle_synced(round, slot), inflights.commit()), (None, Offset(0)));
    }
    assert_eq!((inflights.handle_synced(first, 1), inflights.commit()), (Some(second), Offset(1600)));
}

#[test]
fn a_batch_exceeds_its_limit_only_if_it_is_one_frame() {
    let mut sequencer = sequencer(9, &Config { batch_bytes: 250, ..Config::default() });
    append(&mut sequencer, 1, 0, 0, &[100, 100, 100, 300, 100]).unwrap();
    assert_eq!([(); 4].map(|()| next_batch(&mut sequencer).bytes()), [200, 100, 300, 100]);
}

#[test]
fn a_small_batch_waits_for_company_only_while_another_is_in_flight() {
    let mut sequencer = sequencer(9, &Config { eager_bytes: 200, ..Config::default() });
    append(&mut sequencer, 1, 0, 0, &[100]).unwrap();
    assert!(sequencer.should_send(0) && !sequencer.should_send(1));
    append(&mut sequencer, 1, 0, 1, &[100]).unwrap();
    assert!(sequencer.should_send(1) && !sequencer.should_send(usize::MAX));
}

#[test]
fn an_eager_primary_sends_a_small_batch_though_another_is_in_flight() {
    let mut sequencer = sequencer(9, &Config::default());
    sequencer.is_eager = true;
    append(&mut sequencer, 1, 0, 0, &[100]).unwrap();
    assert!(sequencer.should_send(1) && !sequencer.should_send(usize::MAX));
}

#[test]
fn ordinals_count_on_across_chunks_and_a_repeat_gets_the_one_that_it_had() {
    let mut sequencer = sequencer(9, &Config::default());
    let mut ordinals = |writer, first, sizes: &[usize]| {
        sequencer.place(records(writer, 0, first, sizes), |_| None).unwrap().ordinals
    };
    assert_eq!(ordinals(1, 0, &[400, 400]), [0, 1]);
    assert_eq!(ordinals(2, 0, &[400]), [2]);
    assert_eq!(ordinals(1, 1, &[400, 400]), [1, 3]);
}

#[test]
fn a_chunk_takes_no_more_kafka_producers_than_a_holder_can_list() {
    let (size, most) =
        (protocol::ChunkSize::DEFAULT, protocol::messages::kafka_batches::CHUNK_WRITERS_MAX as u64);
    let config = Config { own_writer_table_entries: 1 << 18, ..Config::default() };
    let mut sequencer =
        Sequencer::new(&lease(1), size, FrameKey::derive(&protocol::Secret::draw(|| 0)), config);
    let send = |sequencer: &mut Sequencer, writer, sequence| {
        let request = Append {
            lease: LEASE,
            writer: WriterId(writer),
            oldest_outstanding: Sequence(sequence),
            fence: None.into(),
        };
        let pack = frame::Pack { codec: frame::Codec::None, records: 1, appended_bytes: 1, is_kafka: true };
        let frame =
            [&Header::of(request.writer, Sequence(sequence), Some(pack), b"x").encode()[..], b"x"].concat();
        let records = Records::verify(&request, request.writer, frame[..].into(), size).unwrap();
        sequencer.place(records, |_| None).map(|placed| size.index_of(placed.offsets[0]).0)
    };
    assert!((0..most).all(|writer| send(&mut sequencer, writer, 0) == Ok(0)));
    assert_eq!(send(&mut sequencer, 0, 1), Ok(0));
    assert_eq!(send(&mut sequencer, most, 0), Err(Rejection::LimitReached));
    sequencer.raise_limit(ChunkIndex(2));
    assert_eq!([most, most + 1].map(|writer| send(&mut sequencer, writer, 0)), [Ok(1), Ok(1)]);
}
