//! The answering end of a connection: what its caller may ask, and how much it can make this node hold.

use std::io;
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use protocol::messages::data::MAX_APPEND_BYTES;
use protocol::wire::{BadWire, Envelope, MAX_CLIENT_MESSAGE_BYTES, decode_request};
use protocol::{Access, Refusal, Request, TokenId};
use runtime::net::ReadHalf;
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SetOnce};

use crate::Visitor;
use crate::door::Place;
use crate::inbox::Inbox;
use crate::outbox::Outbox;

/// A connection isn't read while replies this large are being made, or are waiting for the caller to read them.
const REPLY_ROOM_BYTES: usize = 9 << 20;
/// No reply counts for more. One that needed all the room would wait for every long poll on its connection.
const LARGEST_REPLY_BYTES: usize = 4 << 20;
/// What a reply counts for beyond its payload, so that the number of calls is bounded too.
const REPLY_OVERHEAD_BYTES: usize = 128;
/// What a reply to a stranger counts for, so that one can have few under way.
const STRANGERS_REPLY_BYTES: usize = REPLY_ROOM_BYTES / 16;
/// Some replies are long without saying so beforehand. A caller that leaves this much unread is cut off.
const BACKLOG_BYTES: usize = 64 << 20;
/// A caller that stalls in the middle of a payload is cut off, so that it can't sit on what it was admitted to.
const PAYLOAD_TIME: Duration = Duration::from_secs(10);

pub(crate) struct Caller {
    visitor: Visitor,
    place: Place,
    inbox: Inbox,
    replies: Arc<Replies>,
    reply_room: Arc<Semaphore>,
}

#[derive(Default)]
pub(crate) struct Replies {
    pub outbox: Outbox,
    pub overflowed: SetOnce<()>,
    /// How many have room set aside, and are yet to be pushed.
    owed: AtomicUsize,
}

impl Replies {
    /// Returns whether it was the last that was owed.
    fn push(
        &self,
        to: Envelope,
        reply: &impl Serialize,
        payload: &[Bytes],
        room: OwnedSemaphorePermit,
    ) -> bool {
        if self.outbox.backlog_bytes() > BACKLOG_BYTES {
            let _ = self.overflowed.set(());
        } else {
            self.outbox.push(to.call, to.method, reply, payload, Some(room));
        }
        self.owed.fetch_sub(1, Relaxed) == 1
    }
}

impl Caller {
    pub fn new(visitor: Visitor, place: Place, reader: ReadHalf, replies: Arc<Replies>) -> Self {
        let mut inbox = Inbox::new(reader);
        if visitor.is_limited() {
            inbox.max_message_bytes = MAX_CLIENT_MESSAGE_BYTES;
        }
        Self { visitor, place, inbox, replies, reply_room: Arc::new(Semaphore::new(REPLY_ROOM_BYTES)) }
    }

    pub async fn next(&mut self) -> io::Result<(Envelope, BytesMut)> {
        let (envelope, message) = self.inbox.next().await?;
        if self.visitor.is_limited() && envelope.payload_bytes > MAX_APPEND_BYTES {
            return Err(io::Error::other(BadWire::TooLong));
        }
        Ok((envelope, message))
    }

    /// `None` if the caller may not ask that, and has been told so.
    pub async fn begin<R: Request>(
        &mut self,
        envelope: Envelope,
        message: &[u8],
    ) -> io::Result<Option<(R, Responder<R>)>> {
        let (request, warrant) = decode_request::<R>(message).map_err(io::Error::other)?;
        let access = request.access();
        let verdict = self.visitor.judge(warrant.as_ref(), access).and_then(|()| match access {
            Access::Anyone if envelope.payload_bytes > 0 => {
                Err(Refusal::Invalid("that request takes no payload".to_owned()))
            }
            Access::Anyone => Ok(()),
            _ => self.place.stay_as_client(),
        });
        if let Err(refusal) = verdict {
            return self.refuse(envelope, refusal).await.map(|()| None);
        }
        let room = Some(self.room_for(request.reply_bytes()).await);
        let token = self.visitor.token(warrant.as_ref(), request.access());
        Ok(Some((
            request,
            Responder { replies: self.replies.clone(), envelope, token, room, request: PhantomData },
        )))
    }

    pub async fn refuse(&mut self, envelope: Envelope, refusal: Refusal) -> io::Result<()> {
        tracing::debug!(method = envelope.method, %refusal, "a request was turned away");
        let skipped = runtime::timeout(PAYLOAD_TIME, self.inbox.skip(envelope.payload_bytes));
        skipped.await.map_err(|_| io::ErrorKind::TimedOut)??;
        let room = self.room_for(0).await;
        self.replies.push(envelope, &Err::<(), _>(refusal), &[], room);
        self.replies.outbox.send(false);
        Ok(())
    }

    async fn room_for(&mut self, reply_bytes: usize) -> OwnedSemaphorePermit {
        let least = if self.place.is_stranger() { STRANGERS_REPLY_BYTES } else { 0 };
        let bytes = reply_bytes.clamp(least, LARGEST_REPLY_BYTES) + REPLY_OVERHEAD_BYTES;
        let room = self.reply_room.clone().acquire_many_owned(bytes as u32).await;
        self.replies.owed.fetch_add(1, Relaxed);
        room.expect("it is never closed")
    }

    pub async fn payload(&mut self, envelope: Envelope) -> io::Result<BytesMut> {
        let payload = runtime::timeout(PAYLOAD_TIME, self.inbox.take(envelope.payload_bytes));
        payload.await.map_err(|_| io::ErrorKind::TimedOut)?
    }
}

/// The duty to answer one request. If it is dropped, the answer is `InDoubt`: silence never means success.
pub struct Responder<R: Request> {
    replies: Arc<Replies>,
    envelope: Envelope,
    token: Option<TokenId>,
    /// `None` once answered.
    room: Option<OwnedSemaphorePermit>,
    request: PhantomData<fn(R)>,
}

impl<R: Request> Responder<R> {
    /// The token that the request was allowed by. `None` for a certificate, and in an open cluster.
    pub fn token(&self) -> Option<TokenId> {
        self.token
    }

    pub fn reply(self, reply: Result<R::Reply, Refusal>) {
        self.send(reply, &[]);
    }

    pub(crate) fn send(mut self, reply: Result<R::Reply, Refusal>, payload: &[Bytes]) {
        let leaves_off = R::PAYLOAD_IS_OPTIONAL && self.replies.outbox.backlog_bytes() > REPLY_ROOM_BYTES;
        let room = self.room.take().expect("answering uses the responder up");
        let is_alone = self.replies.push(self.envelope, &reply, if leaves_off { &[] } else { payload }, room);
        self.replies.outbox.send(is_alone);
    }
}

impl<R: Request> Drop for Responder<R> {
    fn drop(&mut self) {
        if let Some(room) = self.room.take() {
            self.replies.push(self.envelope, &Err::<(), _>(Refusal::InDoubt), &[], room);
            self.replies.outbox.send(false);
        }
    }
}
