//! The handshake, the envelope, and every request, reply and notice.

use bytes::BytesMut;
use protocol::messages::Visitor;
use protocol::messages::guides::{LeaseMoved, Notice};
use protocol::messages::relay::Relayed;
use protocol::wire::{self, Envelope, Hello, MAX_MESSAGE_BYTES, MAX_PAYLOAD_BYTES};
use protocol::{Authorization, ChunkSize, ClusterId, Refusal, Request};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::damage::{self, Edit};
use crate::draw::{Input, KnownValues};
use crate::{encode, within_memory};

/// The most that a byte on the wire may become in memory: an empty element of the widest type, in a list that has
/// just doubled.
const EXPANSION_MAX: u64 = 512;

#[derive(Deserialize)]
enum Subject {
    Request(u8),
    Reply(u8),
    Hello(Option<ClusterId>, Vec<Edit>),
    Envelope { call: u64, method: u16, message: String, edits: Vec<Edit> },
}

/// Something to do with one type of request.
pub trait Choice {
    type Output;

    fn with<R: Request>(&mut self) -> Self::Output;
}

/// Runs `choice` with the type of request that `nth` picks.
pub fn choose<C: Choice>(nth: u8, choice: C) -> C::Output {
    struct Chooser<C: Choice>(u16, C, Option<C::Output>);

    impl<C: Choice> Visitor for Chooser<C> {
        fn visit<R: Request>(&mut self) {
            if R::METHOD == self.0 {
                self.2 = Some(self.1.with::<R>());
            }
        }
    }

    let methods = methods();
    let mut chooser = Chooser(methods[usize::from(nth) % methods.len()], choice, None);
    visit_requests(&mut chooser);
    chooser.2.expect("it is one of the methods")
}

/// The methods that are fuzzed.
pub fn methods() -> Vec<u16> {
    struct Methods(Vec<u16>);

    impl Visitor for Methods {
        fn visit<R: Request>(&mut self) {
            self.0.push(R::METHOD);
        }
    }

    let mut methods = Methods(Vec::new());
    visit_requests(&mut methods);
    methods.0
}

fn visit_requests(visitor: &mut impl Visitor) {
    protocol::messages::visit_requests(visitor);
    consensus::visit_requests(visitor);
}

/// The methods of the notices that are fuzzed.
pub const NOTICE_METHODS: [u16; 1] = [LeaseMoved::METHOD];

pub fn run(input: &[u8]) {
    decode::<LeaseMoved>(&Message { input: Input::new(input), is_reply: true }.bytes_like::<LeaseMoved>());
    let mut input = Input::new(input);
    match input.any() {
        Subject::Request(nth) => choose(nth, Message { input, is_reply: false }),
        Subject::Reply(nth) => choose(nth, Message { input, is_reply: true }),
        Subject::Hello(cluster, edits) => check_hello(Hello { cluster }, &edits),
        Subject::Envelope { call, method, message, edits } => check_envelope(call, method, &message, &edits),
    }
}

fn check_hello(hello: Hello, edits: &[Edit]) {
    let mut bytes = hello.encode().to_vec();
    damage::edit(&mut bytes, edits);
    let Some(bytes) = bytes.first_chunk() else { return };
    match Hello::decode(bytes) {
        Ok(decoded) => assert_eq!(decoded.encode(), *bytes),
        Err(error) => assert_ne!(hello.encode(), *bytes, "{error}"),
    }
}

fn check_envelope(call: u64, method: u16, message: &str, edits: &[Edit]) {
    let mut written = BytesMut::new();
    Envelope::write(&mut written, call, method, &message, 0);
    let mut bytes = written.to_vec();
    damage::edit(&mut bytes, edits);
    let Some(Ok(envelope)) = bytes.first_chunk().map(Envelope::decode) else {
        return assert_ne!(bytes, written);
    };
    assert!(envelope.message_bytes <= MAX_MESSAGE_BYTES && envelope.payload_bytes <= MAX_PAYLOAD_BYTES);
    if let Some(whole) = bytes.get(..Envelope::BYTES + envelope.message_bytes) {
        assert_eq!(Envelope::verify(whole).is_ok(), whole == written);
        assert!(whole != written || (envelope.call, envelope.method) == (call, method));
    }
}

struct Message<'a> {
    input: Input<'a>,
    is_reply: bool,
}

impl Choice for Message<'_> {
    type Output = ();

    fn with<R: Request>(&mut self) {
        if self.is_reply {
            let bytes = self.bytes_like::<Result<R::Reply, Refusal>>();
            if let Some(Err(refusal)) = decode::<Result<R::Reply, Refusal>>(&bytes) {
                drop(refusal.to_string());
            }
            return;
        }
        let choice: u8 = self.input.any();
        let (has_authorization, is_relayed) = (choice.is_multiple_of(2), choice >= 224);
        if is_relayed {
            self.check_request::<Relayed<R>>(has_authorization)
        } else {
            self.check_request::<R>(has_authorization)
        }
    }
}

impl Message<'_> {
    fn check_request<R: Request>(&mut self, has_authorization: bool) {
        let bytes =
            if has_authorization { self.bytes_like::<(R, Authorization)>() } else { self.bytes_like::<R>() };
        let expected = decode::<R>(&bytes).map(|request| (request, None::<Authorization>));
        let expected = expected
            .or_else(|| decode(&bytes).map(|(request, authorization)| (request, Some(authorization))));
        let decoded = wire::decode_request::<R>(&bytes).ok();
        assert_eq!(encode(&decoded), encode(&expected));
        decoded.inspect(|(request, _)| _ = (request.access(), request.reply_bytes()));
    }

    /// A `T` with some damage, or the rest of the input as it is.
    fn bytes_like<T: Serialize + DeserializeOwned>(&mut self) -> Vec<u8> {
        let mut known = KnownValues::default();
        known.add([ChunkSize::DEFAULT]);
        let Some(Some((edits, value))) = self.input.draw::<Option<(Vec<Edit>, T)>>(&known) else {
            return self.input.rest().to_vec();
        };
        let mut bytes = encode(&value);
        assert_eq!(decode::<T>(&bytes).map(|same| encode(&same)).as_ref(), Some(&bytes));
        damage::edit(&mut bytes, &edits);
        bytes
    }
}

/// Decodes a `T`, and checks that this takes bounded memory, and that the value round-trips.
fn decode<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let bytes_max = EXPANSION_MAX * (bytes.len() as u64 + 8);
    let value: T = within_memory(bytes_max, || wire::decode_message(bytes)).ok()?;
    let again = encode(&value);
    assert_eq!(wire::decode_message::<T>(&again).map(|same| encode(&same)), Ok(again));
    Some(value)
}
