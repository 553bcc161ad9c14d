//! Which code answers which request.

use std::io;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::future::BoxFuture;
use protocol::wire::{Envelope, decode_message};
use protocol::{Refusal, Request};
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::inbox::Inbox;
use crate::outbox::Outbox;

/// A connection isn't read while replies this large are being made, or are waiting for the caller to read them.
const REPLY_ROOM_BYTES: usize = 9 << 20;
/// No reply counts for more. One that needed all the room would wait for every long poll on its connection.
const LARGEST_REPLY_BYTES: usize = 4 << 20;
/// What a reply counts for beyond its payload, so that the number of calls is bounded too.
const REPLY_OVERHEAD_BYTES: usize = 128;
/// A caller that stalls in the middle of a payload is cut off, so that it can't sit on what it was admitted to.
const PAYLOAD_TIME: Duration = Duration::from_secs(10);

/// The answering end of one connection.
pub(crate) struct Caller {
    inbox: Inbox,
    outbox: Arc<Outbox>,
    reply_room: Arc<Semaphore>,
}

type Route =
    Box<dyn for<'a> Fn(&'a mut Caller, Envelope, BytesMut) -> BoxFuture<'a, io::Result<()>> + Send + Sync>;

#[derive(Default)]
pub struct Router {
    routes: FxHashMap<u16, Route>,
}

/// Takes requests one at a time, in the order in which each connection sent them.
pub trait InOrder<R: Request>: Send + Sync + 'static {
    type Admission: Send;

    /// Waits until there is room for the payload, which is still in the socket. That pushes back on the sender.
    fn admit(&self, request: &R, payload_bytes: usize) -> impl Future<Output = Self::Admission> + Send;

    fn take(&self, request: R, payload: BytesMut, admission: Self::Admission, responder: Responder<R>);
}

impl Router {
    /// Answers each `R` in a task of its own, which runs to its end even if the caller goes away.
    pub fn call<S, R, F>(
        &mut self,
        service: &Arc<S>,
        answer: impl Fn(Arc<S>, R) -> F + Copy + Send + Sync + 'static,
    ) -> &mut Self
    where
        S: Send + Sync + 'static,
        R: Request,
        F: Future<Output = Result<R::Reply, Refusal>> + Send + 'static,
    {
        self.transfer(service, move |service, request, _| async move {
            Ok((answer(service, request).await?, Bytes::new()))
        })
    }

    /// Like [`call`](Self::call), with payloads both ways.
    pub fn transfer<S, R, F>(
        &mut self,
        service: &Arc<S>,
        answer: impl Fn(Arc<S>, R, Bytes) -> F + Copy + Send + Sync + 'static,
    ) -> &mut Self
    where
        S: Send + Sync + 'static,
        R: Request,
        F: Future<Output = Result<(R::Reply, Bytes), Refusal>> + Send + 'static,
    {
        let service = service.clone();
        self.add(
            R::METHOD,
            Box::new(move |caller, envelope, message| {
                let service = service.clone();
                Box::pin(async move {
                    let (request, responder) = caller.begin::<R>(envelope, &message).await?;
                    let answering = answer(service, request, caller.payload(envelope).await?.freeze());
                    runtime::spawn(async move {
                        match answering.await {
                            Ok((reply, payload)) => responder.send(Ok(reply), &[payload]),
                            Err(refusal) => responder.reply(Err(refusal)),
                        }
                    });
                    Ok(())
                })
            }),
        )
    }

    pub fn in_order<R: Request>(&mut self, service: &Arc<impl InOrder<R>>) -> &mut Self {
        let service = service.clone();
        self.add(
            R::METHOD,
            Box::new(move |caller, envelope, message| {
                let service = service.clone();
                Box::pin(async move {
                    let (request, responder) = caller.begin::<R>(envelope, &message).await?;
                    let admission = service.admit(&request, envelope.payload_bytes).await;
                    service.take(request, caller.payload(envelope).await?, admission, responder);
                    Ok(())
                })
            }),
        )
    }

    fn add(&mut self, method: u16, route: Route) -> &mut Self {
        assert!(self.routes.insert(method, route).is_none(), "method {method} has two routes");
        self
    }

    pub(crate) async fn dispatch_next(&self, caller: &mut Caller) -> io::Result<()> {
        let (envelope, message) = caller.inbox.next().await?;
        if let Some(route) = self.routes.get(&envelope.method) {
            return route(caller, envelope, message).await;
        }
        caller.payload(envelope).await?;
        let reason =
            format!("this node doesn't answer method {}; is it the right kind of node?", envelope.method);
        let room = caller.room_for(0).await;
        caller.outbox.push(
            envelope.call,
            envelope.method,
            &Err::<(), _>(Refusal::Invalid(reason)),
            &[],
            Some(room),
        );
        Ok(())
    }
}

impl Caller {
    pub fn new(inbox: Inbox, outbox: Arc<Outbox>) -> Self {
        Self { inbox, outbox, reply_room: Arc::new(Semaphore::new(REPLY_ROOM_BYTES)) }
    }

    async fn begin<R: Request>(
        &mut self,
        envelope: Envelope,
        message: &[u8],
    ) -> io::Result<(R, Responder<R>)> {
        let request: R = decode_message(message).map_err(io::Error::other)?;
        let room = Some(self.room_for(request.reply_bytes()).await);
        Ok((
            request,
            Responder { outbox: self.outbox.clone(), call: envelope.call, room, request: PhantomData },
        ))
    }

    async fn room_for(&mut self, reply_bytes: usize) -> OwnedSemaphorePermit {
        let bytes = reply_bytes.min(LARGEST_REPLY_BYTES) + REPLY_OVERHEAD_BYTES;
        self.reply_room.clone().acquire_many_owned(bytes as u32).await.expect("it is never closed")
    }

    async fn payload(&mut self, envelope: Envelope) -> io::Result<BytesMut> {
        let payload = runtime::timeout(PAYLOAD_TIME, self.inbox.take(envelope.payload_bytes));
        payload.await.map_err(|_| io::ErrorKind::TimedOut)?
    }
}

/// The duty to answer one request. If it is dropped, the answer is `InDoubt`: silence never means success.
pub struct Responder<R: Request> {
    outbox: Arc<Outbox>,
    call: u64,
    /// `None` once answered.
    room: Option<OwnedSemaphorePermit>,
    request: PhantomData<fn(R)>,
}

impl<R: Request> Responder<R> {
    pub fn reply(self, reply: Result<R::Reply, Refusal>) {
        self.send(reply, &[]);
    }

    fn send(mut self, reply: Result<R::Reply, Refusal>, payload: &[Bytes]) {
        self.outbox.push(self.call, R::METHOD, &reply, payload, self.room.take());
    }
}

impl<R: Request> Drop for Responder<R> {
    fn drop(&mut self) {
        if let Some(room) = self.room.take() {
            self.outbox.push(self.call, R::METHOD, &Err::<(), _>(Refusal::InDoubt), &[], Some(room));
        }
    }
}
