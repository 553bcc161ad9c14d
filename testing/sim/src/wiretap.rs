//! Turns the bytes on the simulated network back into requests and their replies.
//!
//! So a check can run at the very moment that a node sends a reply, with no hook in the node.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use protocol::level::{self, Level};
use protocol::messages::data::Append;
use protocol::messages::relay::{Hop, Relayed};
use protocol::wire::{Envelope, Hello, decode_at, decode_request};
use protocol::{FileId, Refusal, Request, TokenId};
use rustc_hash::FxHashMap;
use sim_runtime::{TappedBytes, World};
use tokio::sync::mpsc;

use crate::security::{PREAMBLE_BYTES, PREAMBLE_FIRST_BYTE};

/// A request whose reply has just been sent.
#[derive(Clone)]
pub(crate) struct Exchange {
    pub caller: Arc<str>,
    pub callee: Arc<str>,
    pub method: u16,
    /// When the request had been sent in full. The callee can't have had it sooner.
    pub asked_at: Duration,
    pub request: Message,
    pub reply: Message,
}

#[derive(Clone)]
pub(crate) struct Message {
    pub level: Level,
    body: Bytes,
    pub payload: Bytes,
}

impl Exchange {
    /// The request and its reply, if it is an `R` and wasn't refused.
    pub fn granted<R: Request>(&self) -> Option<(R, R::Reply)> {
        let (request, reply) = self.decode::<R>()?;
        Some((request, reply.ok()?))
    }

    /// The same for an `R` that the leader has answered, whether or not a follower relayed it.
    pub fn granted_by_leader<R: Request>(&self) -> Option<(R, R::Reply)> {
        self.granted::<R>().or_else(|| {
            let (Relayed { hop, request, .. }, reply) = self.granted::<Relayed<R>>()?;
            matches!(hop, Hop::ToLeader { .. } | Hop::Direct(_)).then_some((request, reply))
        })
    }

    /// The token that an `R` was sent under, if any.
    pub fn token<R: Request>(&self) -> Option<TokenId> {
        level::at(self.request.level, || decode_request::<R>(&self.request.body))
            .ok()?
            .1
            .map(|authorization| authorization.token())
    }

    pub fn refusal<R: Request>(&self) -> Option<Refusal> {
        self.decode::<R>()?.1.err()
    }

    /// The refusal, whatever the request was.
    pub fn any_refusal(&self) -> Option<Refusal> {
        decode_at::<Result<(), Refusal>>(self.reply.level, &self.reply.body).ok()?.err()
    }

    fn decode<R: Request>(&self) -> Option<(R, Result<R::Reply, Refusal>)> {
        (self.method == R::METHOD).then(|| {
            let (request, _) = level::at(self.request.level, || decode_request(&self.request.body))
                .expect("nodes send sound requests");
            (request, decode_at(self.reply.level, &self.reply.body).expect("nodes send sound replies"))
        })
    }
}

pub(crate) struct Wiretap {
    world: World,
    tapped: mpsc::UnboundedReceiver<TappedBytes>,
    /// By connection, and whether it is the caller's side.
    streams: FxHashMap<(u64, bool), Stream>,
    /// By connection and call.
    unanswered: FxHashMap<(u64, u64), (Duration, Message)>,
    answered: VecDeque<Exchange>,
}

#[derive(Default)]
struct Stream {
    greeted: bool,
    buffer: BytesMut,
}

impl Stream {
    fn preamble_bytes(&self) -> usize {
        if self.buffer.first() == Some(&PREAMBLE_FIRST_BYTE) { PREAMBLE_BYTES } else { 0 }
    }

    fn next(&mut self) -> Option<(Envelope, Message)> {
        if !self.greeted {
            let preamble_bytes = self.preamble_bytes();
            let hello = self.buffer.get(preamble_bytes..)?.first_chunk()?;
            // That is how a secured node answers a knock, and it then hangs up.
            if *hello != Hello::tls_required() {
                Hello::decode(hello).expect("a connection starts with a hello");
            }
            self.buffer.advance(preamble_bytes + Hello::BYTES);
            self.greeted = true;
        }
        let envelope = Envelope::decode(self.buffer.first_chunk()?).expect("nodes send sound envelopes");
        if self.buffer.len() < Envelope::BYTES + envelope.message_bytes + envelope.payload_bytes {
            return None;
        }
        self.buffer.advance(Envelope::BYTES);
        let body = self.buffer.split_to(envelope.message_bytes).freeze();
        Some((
            envelope,
            Message {
                level: envelope.level,
                body,
                payload: self.buffer.split_to(envelope.payload_bytes).freeze(),
            },
        ))
    }
}

/// Lists what callers send, for a story that starts its own nodes. It must be made before any of them.
pub struct RequestTap {
    tapped: mpsc::UnboundedReceiver<TappedBytes>,
    streams: FxHashMap<u64, Stream>,
}

pub struct Sent {
    pub caller: Arc<str>,
    pub callee: Arc<str>,
    /// `None` for the first bytes of a connection.
    pub method: Option<u16>,
}

impl RequestTap {
    pub fn new(world: &World) -> Self {
        Self { tapped: world.network().tap(), streams: FxHashMap::default() }
    }

    /// What has been sent since the last call.
    pub fn take(&mut self) -> Vec<Sent> {
        let mut sent = Vec::new();
        for tapped in std::iter::from_fn(|| self.tapped.try_recv().ok()).filter(|it| it.from_caller) {
            let mut note = |method| {
                sent.push(Sent { caller: tapped.caller.clone(), callee: tapped.callee.clone(), method })
            };
            let stream = self.streams.entry(tapped.connection).or_insert_with(|| {
                note(None);
                Stream::default()
            });
            stream.buffer.extend_from_slice(&tapped.bytes);
            while let Some((envelope, _)) = stream.next() {
                note(Some(envelope.method));
            }
        }
        sent
    }
}

impl Wiretap {
    pub fn new(world: &World) -> Self {
        Self {
            world: world.clone(),
            tapped: world.network().tap(),
            streams: FxHashMap::default(),
            unanswered: FxHashMap::default(),
            answered: VecDeque::new(),
        }
    }

    /// Meanwhile `on_append` is shown the frames of each append as it is sent.
    pub async fn next(&mut self, on_append: impl Fn(FileId, Option<TokenId>, &Bytes)) -> Exchange {
        loop {
            if let Some(exchange) = self.answered.pop_front() {
                return exchange;
            }
            let tapped = self.tapped.recv().await.expect("the network outlasts its tap");
            self.handle_bytes(tapped, &on_append);
        }
    }

    fn handle_bytes(
        &mut self,
        TappedBytes { connection, caller, callee, from_caller, bytes }: TappedBytes,
        on_append: impl Fn(FileId, Option<TokenId>, &Bytes),
    ) {
        let stream = self.streams.entry((connection, from_caller)).or_default();
        stream.buffer.extend_from_slice(&bytes);
        // Kafka's messages begin with a length, whose first byte is zero.
        if !stream.greeted && stream.buffer.get(stream.preamble_bytes()) == Some(&0) {
            return stream.buffer.truncate(stream.preamble_bytes() + 1);
        }
        while let Some((Envelope { call, method, .. }, message)) = stream.next() {
            if from_caller {
                if method == Append::METHOD
                    && let Ok((append, authorization)) =
                        level::at(message.level, || decode_request::<Append>(&message.body))
                {
                    on_append(append.lease.file, authorization.map(|it| it.token()), &message.payload);
                }
                self.unanswered.insert((connection, call), (self.world.now(), message));
            } else if call != Envelope::NO_CALL {
                let (asked_at, request) =
                    self.unanswered.remove(&(connection, call)).expect("a reply has a request");
                let (caller, callee) = (caller.clone(), callee.clone());
                self.answered.push_back(Exchange {
                    caller,
                    callee,
                    method,
                    asked_at,
                    request,
                    reply: message,
                });
            }
        }
    }
}
