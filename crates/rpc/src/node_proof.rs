//! How a caller shows in its first bytes that it has the cluster's [`NodeKey`], so that it never waits behind strangers.
//!
//! A proof travels in the clear, so a node takes each only once. One that is refused costs its caller only its priority.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use protocol::NodeKey;

/// How far a proof's time may be from the node's clock. It bounds what can be replayed to a node that has restarted.
const CLOCK_SKEW_MAX: Duration = Duration::from_secs(3600);
/// How many proofs a node remembers. Once it has forgotten one, it refuses all that are no newer.
const REMEMBERED_MAX: usize = 16_384;

pub(crate) struct NodeProof {
    /// The caller's wall time in microseconds, above 64 random bits.
    stamp: u128,
    signature: [u8; 32],
}

#[derive(Default)]
pub(crate) struct SeenProofs(Mutex<Stamps>);

#[derive(Default)]
struct Stamps {
    remembered: BTreeSet<u128>,
    newest_forgotten: Option<u128>,
}

impl NodeProof {
    const BYTES: usize = 48;

    pub fn new(key: NodeKey, now: SystemTime, random: u64) -> Self {
        let stamp = micros(now) << 64 | u128::from(random);
        Self { stamp, signature: key.sign(&stamp.to_le_bytes()) }
    }

    pub fn encode(&self) -> Vec<u8> {
        [&self.stamp.to_le_bytes()[..], &self.signature].concat()
    }

    pub fn decode(bytes: [u8; Self::BYTES]) -> Self {
        let (stamp, signature) = bytes.first_chunk().zip(bytes.last_chunk()).expect("both fit");
        Self { stamp: u128::from_le_bytes(*stamp), signature: *signature }
    }
}

impl SeenProofs {
    /// Whether the proof was made lately with `key`, and hasn't been shown here before.
    pub fn accept(&self, &NodeProof { stamp, signature }: &NodeProof, key: NodeKey, now: SystemTime) -> bool {
        if (stamp >> 64).abs_diff(micros(now)) > CLOCK_SKEW_MAX.as_micros()
            || !key.has_signed(&stamp.to_le_bytes(), signature)
        {
            return false;
        }
        let mut stamps = self.0.lock();
        let is_new = Some(stamp) > stamps.newest_forgotten && stamps.remembered.insert(stamp);
        if stamps.remembered.len() > REMEMBERED_MAX {
            stamps.newest_forgotten = stamps.remembered.pop_first();
        }
        is_new
    }
}

fn micros(time: SystemTime) -> u128 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros()
}

#[test]
fn a_proof_is_accepted_only_once_and_only_if_it_is_recent_and_of_the_right_key() {
    let (key, seen, now) =
        (NodeKey::derive(b"ours"), SeenProofs::default(), SystemTime::UNIX_EPOCH + 9 * CLOCK_SKEW_MAX);
    let accepts =
        |proof: NodeProof| seen.accept(&NodeProof::decode(proof.encode().try_into().unwrap()), key, now);
    assert!(!accepts(NodeProof::new(NodeKey::derive(b"theirs"), now, 0)));
    assert!(!accepts(NodeProof::new(key, now - 2 * CLOCK_SKEW_MAX, 0)));
    assert!(!accepts(NodeProof::new(key, now + 2 * CLOCK_SKEW_MAX, 0)));
    let proofs =
        || (0..2 * REMEMBERED_MAX as u64).map(|nth| NodeProof::new(key, now + Duration::from_micros(nth), 0));
    assert!(proofs().all(accepts));
    assert!(!proofs().any(accepts));
    assert_eq!(seen.0.lock().remembered.len(), REMEMBERED_MAX);
}

#[test]
#[should_panic(expected = "a right clock lost its priority")] // Known bug X10
fn a_busy_caller_whose_clock_is_ahead_costs_the_others_no_priority() {
    let (key, seen, now) = (NodeKey::derive(b"ours"), SeenProofs::default(), SystemTime::UNIX_EPOCH);
    for nth in 0..=REMEMBERED_MAX as u64 {
        seen.accept(&NodeProof::new(key, now + CLOCK_SKEW_MAX / 2, nth), key, now);
    }
    assert!(seen.accept(&NodeProof::new(key, now, 0), key, now), "a right clock lost its priority");
}
