//! A primary decodes each pack before it takes it, since Kafka's consumers can't pass one that can't be decoded.

use std::sync::OnceLock;

use protocol::frame::{Codec, HEADER_BYTES, Header};
use protocol::{Principal, Refusal, pack};
use rpc::{Unpackers, WeakMap};

/// Each may hold 16 MiB.
const THREADS: usize = 4;
const THREADS_PER_SENDER: usize = 2;
/// An append is decoded in place while its headers claim at most this many times its size, which ordinary text stays within.
const QUICK_EXPANSION: usize = 32;
/// This bounds that work in any one append.
const QUICK_BYTES_MAX: usize = 4 << 20;
/// Its decoder may clear a buffer of this size, however few the records.
const LZ4_BLOCK_BYTES_MAX: usize = 4 << 20;

pub struct PackChecker {
    all: Unpackers,
    shares: WeakMap<Principal, OnceLock<Unpackers>>,
}

impl Default for PackChecker {
    fn default() -> Self {
        Self { all: Unpackers::new(THREADS), shares: WeakMap::default() }
    }
}

impl PackChecker {
    /// Frames that were damaged on their way pass, since they are refused later with an error that has them sent again.
    pub async fn check(&self, mut frames: &[u8], sender: Principal) -> Result<(), Refusal> {
        let quick_bytes = (QUICK_EXPANSION * frames.len()).min(QUICK_BYTES_MAX);
        let mut unpacked_bytes = 0;
        while let Ok(header) = Header::decode(frames)
            && let Some(frame) = frames.split_off(..header.frame_bytes())
        {
            let Some(claim) = header.pack else { continue };
            unpacked_bytes += match claim.codec {
                Codec::None => 0,
                Codec::Lz4 => claim.unpacked_bytes_max() + LZ4_BLOCK_BYTES_MAX,
                _ => claim.unpacked_bytes_max(),
            };
            let payload = &frame[HEADER_BYTES..];
            let decoded = match unpacked_bytes.checked_sub(quick_bytes) {
                None => pack::check(claim, payload),
                Some(excess) => {
                    let (share, payload) = (self.shares.get(sender), payload.to_vec());
                    let decode = move || pack::check(claim, &payload);
                    share.get_or_init(|| self.all.share(THREADS_PER_SENDER)).run(excess, decode).await
                }
            };
            match decoded {
                Ok(()) => {}
                Err(_) if header.verify_payload(frame).is_err() => break,
                Err(cause) => return Err(Refusal::Invalid(format!("{cause}, so its writer is faulty"))),
            }
        }
        Ok(())
    }
}

#[test]
fn a_faulty_pack_is_refused_wherever_it_is_in_its_append_but_a_damaged_one_is_not_blamed_on_its_writer() {
    use futures::FutureExt;

    let frame = |payload: &[u8]| {
        let claim =
            protocol::frame::Pack { codec: Codec::None, records: 1, appended_bytes: 1, is_kafka: true };
        let header = Header::of(protocol::WriterId(1), protocol::Sequence(0), Some(claim), payload);
        [&header.encode()[..], payload].concat()
    };
    let check = |frames: &[&[u8]]| {
        PackChecker::default()
            .check(&frames.concat(), Principal::Token(protocol::TokenId(1)))
            .now_or_never()
            .unwrap()
    };
    let sound = frame(&pack::payload_of(1, None, b"\x0e\0\0\0\x01\x02x\0"));
    let faulty = frame(&pack::payload_of(1, None, b"no record"));
    let damaged = [&sound[..sound.len() - 1], b"!"].concat();
    assert_eq!(check(&[&sound, &sound]), Ok(()));
    assert!(matches!(check(&[&sound, &faulty, &sound]), Err(Refusal::Invalid(_))));
    assert_eq!(check(&[&sound, &damaged]), Ok(()));
}
