//! Hellos, envelopes and messages.

use bytes::BytesMut;
use proptest::collection::vec;
use proptest::prelude::*;
use tallyfs_protocol::level::Level;
use tallyfs_protocol::messages::changes::{self, Once};
use tallyfs_protocol::messages::{
    admin, amendments, batches, chunkserver_control, consumers, data, heartbeat, housekeeping, layout,
    namespace, places, replication, set_consumers, tokens, width,
};
use tallyfs_protocol::wire::{
    BadWire, Envelope, Hello, MAX_MESSAGE_BYTES, MAX_PAYLOAD_BYTES, decode_at, decode_message,
};
use tallyfs_protocol::{
    ChunkSize, ClusterId, FileId, FilePath, LeaseId, Offset, Refusal, Request, Sequence, Version, WriterId,
};

use crate::{flips, hex};

const GOLDEN: &str = "99f88575 05000000 29000000 0100000000000000 2c01 0702ac0205";

fn hello(text: &str) -> Result<Hello, BadWire> {
    Hello::decode(&hex(text).try_into().unwrap())
}

#[test]
fn a_hello_is_laid_out_as_documented() {
    for (cluster, text) in [
        (None, "544c4653 0800 00 0000000000000000"),
        (Some(ClusterId(0x0102)), "544c4653 0800 01 0201000000000000"),
    ] {
        assert_eq!(Hello { cluster }.encode()[..], hex(text));
        assert_eq!(hello(text), Ok(Hello { cluster }));
    }
}

#[test]
fn a_bad_hello_says_what_is_wrong_with_it() {
    assert_eq!(Hello::decode(b"GET / HTTP/1.1\r"), Err(BadWire::NotTallyfs));
    assert_eq!(hello("544c4653 0100 07 0000000000000000"), Err(BadWire::Version(1)));
    assert_eq!(hello("544c4653 0800 02 0000000000000000"), Err(BadWire::Secured));
    assert_eq!(hello("544c4653 0800 03 0000000000000000"), Err(BadWire::Malformed));
    assert_eq!(hello("544c4653 0800 00 0100000000000000"), Err(BadWire::Malformed));
}

#[test]
fn a_request_is_laid_out_as_documented() {
    let lease = LeaseId { file: FileId(7), version: Version(2) };
    let append =
        data::Append { lease, writer: WriterId(300), oldest_outstanding: Sequence(5), fence: None.into() };
    let mut out = BytesMut::from("earlier");
    Envelope::write_at(Level(0), &mut out, 1, data::Append::METHOD, &append, 41).unwrap();
    let bytes = out.strip_prefix(b"earlier").unwrap();
    assert_eq!(bytes, hex(GOLDEN));

    let envelope = Envelope { message_bytes: 5, payload_bytes: 41, call: 1, method: 300, level: Level(0) };
    assert_eq!(
        (Envelope::decode(bytes.first_chunk().unwrap()), Envelope::verify(bytes)),
        (Ok(envelope), Ok(()))
    );
    assert_eq!(decode_at(Level(0), &bytes[Envelope::BYTES..]), Ok(append));
}

#[test]
fn a_reply_is_laid_out_as_documented() {
    let reply = |text| decode_message::<Result<data::Appended, Refusal>>(&hex(text));
    let appended = data::Appended {
        offsets: vec![Offset(0), Offset(128)],
        commit: Offset(255),
        commit_tag: 7,
        ordinals: vec![0, 3].into(),
        clock: None.into(),
    };
    assert_eq!(reply("00 02 00 8001 ff01 07 02 00 03 00"), Ok(Ok(appended)));
    assert_eq!(reply("01 00"), Ok(Err(Refusal::InDoubt)));
    assert_eq!(reply("01 01 02 6e6f"), Ok(Err(Refusal::Invalid("no".to_owned()))));
    assert_eq!(reply("01 0d"), Ok(Err(Refusal::NoLease)));
    assert_eq!(reply("01 11"), Ok(Err(Refusal::NoReplica)));
}

#[test]
fn every_flipped_bit_of_an_envelope_or_message_is_caught() {
    for (_, flipped) in flips(&hex(GOLDEN)) {
        assert_eq!(Envelope::verify(&flipped), Err(BadWire::Checksum));
    }
}

#[test]
fn lengths_are_bounded() {
    for (at, limit) in [(4, MAX_MESSAGE_BYTES as u32), (8, MAX_PAYLOAD_BYTES as u32)] {
        for (length, error) in
            [(limit, None), (limit + 1, Some(BadWire::TooLong)), (u32::MAX, Some(BadWire::TooLong))]
        {
            let mut bytes = [0; Envelope::BYTES];
            bytes[at..at + 4].copy_from_slice(&length.to_le_bytes());
            assert_eq!(Envelope::decode(&bytes).err(), error);
        }
    }
}

#[test]
fn a_message_is_taken_whole_or_not_at_all() {
    for text in ["", "07 02 ac02", "07 02 ac02 05 00 00"] {
        assert_eq!(decode_message::<data::Append>(&hex(text)), Err(BadWire::Malformed));
    }
    assert_eq!(decode_message::<Result<(), Refusal>>(&[]), Err(BadWire::Malformed), "silence isn't success");
    assert_eq!(decode_message::<Vec<Offset>>(&hex("ffffffffffffffff7f 00")), Err(BadWire::Malformed));
}

#[test]
fn the_wire_is_no_way_round_a_types_rules() {
    assert!(decode_message::<FilePath>(b"\x02/a").is_ok() && decode_message::<FilePath>(b"\x03/..").is_err());
    assert!(decode_message::<ChunkSize>(&hex("8002")).is_ok() && decode_message::<ChunkSize>(&[0]).is_err());
}

fn decode_both_ways<R: Request>(bytes: &[u8]) {
    if let Ok((request, _)) = tallyfs_protocol::wire::decode_request::<R>(bytes) {
        request.access();
        request.reply_bytes();
    }
    let _ = decode_message::<Result<R::Reply, Refusal>>(bytes);
}

macro_rules! decoders {
    ($($module:ident: $($request:ident)*;)*) => { [$($(decode_both_ways::<$module::$request> as fn(&[u8])),*),*] };
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    /// Small bytes are valid tags and lengths, and so get deep into a message. Runs of 0xff are huge numbers.
    #[test]
    fn no_bytes_make_a_decoder_panic(
        runs in vec(prop_oneof![8 => vec(0..3_u8, 1..4), 2 => vec(any::<u8>(), 1..3), 1 => vec(Just(0xff), 4..10)], 0..40),
    ) {
        let bytes = runs.concat();
        let _ = (bytes.first_chunk().map(Hello::decode), bytes.first_chunk().map(Envelope::decode), Envelope::verify(&bytes));
        for decode in decoders! {
            namespace: Open Stat List ListFiles GetChunkSize ListDepartures GetRemoval MakeDirectory Rename Remove;
            amendments: ListAmendments ListCuts;
            layout: AwaitLease Locate Watch CannotReach TailViaLeader ListLeases AwaitFence FindResendHorizon AwaitBucketLease DeclareRetryTime;
            batches: ClaimBatch FindBatchFile FinishBatch IsSoleSender;
            consumers: CommitRange GetCommittedRecords FindConsumersHorizon AdvanceDirectoryPlace;
            set_consumers: GetSetConsumer ListSetConsumers ChangeSetConsumer;
            places: FindTime FindFrame FindLastStamp SetTimeBack;
            width: GetWidth;
            changes: GetRevision;
            data: Append Read Tail Ping ReportDamage Check;
            replication: Replicate ReplicateBundle Confirm Fetch Probe;
            heartbeat: Register Heartbeat ReportFailure Release RegisterPartial Close IsDiskUnneeded;
            chunkserver_control: NotifyLease Fence Adopt MakeCopy Examine ExamineLate ExamineRest SetAside FillHole Discard Audit Scrub;
            tokens: CreateToken RevokeToken ListTokens GetFileToken;
            admin: Status FailOver;
            housekeeping: ListServers GiveUp GetRepairInfo TrimTo GetRetention ListTrash Undelete
                PreviewDrop;
        } {
            decode(&bytes);
        }
        decode_both_ways::<Once<width::SetWidth>>(&bytes);
        decode_both_ways::<Once<housekeeping::SetMode>>(&bytes);
        decode_both_ways::<Once<housekeeping::Forget>>(&bytes);
        decode_both_ways::<Once<housekeeping::SetLimits>>(&bytes);
        decode_both_ways::<Once<housekeeping::SetRetention>>(&bytes);
    }
}
