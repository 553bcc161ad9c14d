//! The table from method numbers to the handlers that answer them.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::future::BoxFuture;
use protocol::messages::reach::{Identify, NodeName};
use protocol::messages::upgrade::ListOldClients;
use protocol::wire::Envelope;
use protocol::{Principal, Refusal, Request};
use rustc_hash::FxHashMap;

use crate::inbox::Inbox;
use crate::incoming::{Dispatch, IncomingConnection};
use crate::old_clients::OldClients;
use crate::{Accepted, Authorizer, Call, HttpConnection, Limits, Responder};

/// How long a caller that has the wrong node is given to read that. Hanging up on its unread requests resets the connection.
const WRONG_NODE_DELAY: Duration = Duration::from_secs(1);

type Route = Box<
    dyn for<'a> Fn(&'a mut IncomingConnection, Envelope, BytesMut) -> BoxFuture<'a, io::Result<()>>
        + Send
        + Sync,
>;

type HttpHandler = Box<dyn Fn(HttpConnection) -> BoxFuture<'static, ()> + Send + Sync>;

/// No request reaches its route unless the caller has the [`Access`](protocol::Access) that it declares.
#[derive(Default)]
pub struct Router {
    routes: FxHashMap<u16, Route>,
    pub(crate) authorizer: Option<Arc<dyn Authorizer>>,
    pub(crate) http_handler: Option<HttpHandler>,
    pub(crate) limits: Limits,
    pub(crate) shares_threads: bool,
    /// Present if the node [refuses lower levels](Self::refuse_lower_levels).
    pub(crate) old_clients: Option<Arc<OldClients>>,
}

/// A handler that takes requests one at a time, in the order in which each connection sent them.
pub trait InOrder<R: Request>: Send + Sync + 'static {
    type Admission: Send;

    /// Whether a short payload may outlive [`take`](Self::take). If not, it needn't be copied out of the connection's buffer.
    fn keeps_short_payloads(&self) -> bool {
        true
    }

    /// Refuses a bad payload, by a check that may take too long for [`take`](Self::take). Only its own connection waits.
    fn screen(
        &self,
        _payload: &[u8],
        _sender: Principal,
    ) -> impl Future<Output = Result<(), Refusal>> + Send {
        std::future::ready(Ok(()))
    }

    /// Waits until there is room for the payload, which has all arrived, so that a sender that stalls holds none.
    /// Meanwhile the connection isn't read, which pushes back on the sender.
    fn admit(&self, request: &R, payload_bytes: usize) -> impl Future<Output = Self::Admission> + Send;

    fn take(&self, request: R, payload: BytesMut, admission: Self::Admission, responder: Responder<R>);
}

impl Router {
    /// Answers each `R` in a task of its own. If the caller goes away, the task runs to its end unless `R` is
    /// [cancellable](Request::IS_CANCELLABLE).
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
        self.call_as(service, move |service, request, _| answer(service, request))
    }

    /// Like [`call`](Self::call), for an answer that depends on who is calling.
    pub fn call_as<S, R, F>(
        &mut self,
        service: &Arc<S>,
        answer: impl Fn(Arc<S>, R, Principal) -> F + Copy + Send + Sync + 'static,
    ) -> &mut Self
    where
        S: Send + Sync + 'static,
        R: Request,
        F: Future<Output = Result<R::Reply, Refusal>> + Send + 'static,
    {
        self.transfer_as(service, move |service, request, _, Call { principal, .. }| async move {
            Ok((answer(service, request, principal).await?, Bytes::new()))
        })
    }

    /// Like [`call`](Self::call), with payloads both ways. `answer` is called in the order of a connection's requests.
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
        self.transfer_as(service, move |service, request, payload, _| answer(service, request, payload))
    }

    /// Like [`transfer`](Self::transfer), for an answer that depends on who is calling, or on its share of memory.
    pub fn transfer_as<S, R, F>(
        &mut self,
        service: &Arc<S>,
        answer: impl Fn(Arc<S>, R, Bytes, Call) -> F + Copy + Send + Sync + 'static,
    ) -> &mut Self
    where
        S: Send + Sync + 'static,
        R: Request,
        F: Future<Output = Result<(R::Reply, Bytes), Refusal>> + Send + 'static,
    {
        self.accept(service, move |service, accepted, payload| {
            accepted.reply_in_task(|request, call| answer(service.clone(), request, payload, call));
        })
    }

    /// Hands each `R` and its payload to `take`, on the connection's task. It is charged as if it had a task of its own.
    pub fn accept<S: Send + Sync + 'static, R: Request>(
        &mut self,
        service: &Arc<S>,
        take: impl Fn(&Arc<S>, Accepted<R>, Bytes) + Copy + Send + Sync + 'static,
    ) -> &mut Self {
        let service = service.clone();
        self.add(
            R::METHOD,
            Box::new(move |incoming, envelope, message| {
                let service = service.clone();
                Box::pin(async move {
                    let Some((request, recheck, responder)) =
                        incoming.accept_request::<R>(envelope, &message, Dispatch::Task).await?
                    else {
                        return Ok(());
                    };
                    let (payload, reservation) = incoming.payload(envelope, responder.account()).await?;
                    let payload = Inbox::to_keep(payload);
                    let share = incoming.share_of(&request, responder.account());
                    if let Err(refusal) = recheck.check(request.access()) {
                        responder.reply(Err(refusal));
                        return Ok(());
                    }
                    let scheduler = incoming.scheduler.clone();
                    let accepted = Accepted { request, recheck, responder, scheduler, share, reservation };
                    take(&service, accepted, payload.freeze());
                    Ok(())
                })
            }),
        )
    }

    pub fn in_order<R: Request>(&mut self, service: &Arc<impl InOrder<R>>) -> &mut Self {
        let service = service.clone();
        self.add(
            R::METHOD,
            Box::new(move |incoming, envelope, message| {
                let service = service.clone();
                Box::pin(async move {
                    let Some((request, recheck, responder)) =
                        incoming.accept_request::<R>(envelope, &message, Dispatch::InOrder).await?
                    else {
                        return Ok(());
                    };
                    let (payload, _reservation) = incoming.payload(envelope, responder.account()).await?;
                    let payload =
                        if service.keeps_short_payloads() { Inbox::to_keep(payload) } else { payload };
                    if let Err(refusal) = service.screen(&payload, responder.principal()).await {
                        responder.reply(Err(refusal));
                        return Ok(());
                    }
                    let admission = service.admit(&request, payload.len()).await;
                    match recheck.check(request.access()) {
                        Ok(()) => service.take(request, payload, admission, responder),
                        Err(refusal) => responder.reply(Err(refusal)),
                    }
                    Ok(())
                })
            }),
        )
    }

    /// Tells each caller which node this is, and serves none that wants another.
    pub fn identify_as(&mut self, name: NodeName) -> &mut Self {
        self.add(
            Identify::METHOD,
            Box::new(move |incoming, envelope, message| {
                let name = name.clone();
                Box::pin(async move {
                    let accepted =
                        incoming.accept_request::<Identify>(envelope, &message, Dispatch::InOrder).await?;
                    let Some((request, _, responder)) = accepted else { return Ok(()) };
                    let is_wanted = request.accepts(&name);
                    responder.reply(Ok(name));
                    if is_wanted {
                        return Ok(());
                    }
                    runtime::sleep(WRONG_NODE_DELAY).await;
                    Err(io::Error::other("the caller wants another node"))
                })
            }),
        )
    }

    /// Without an authorizer, a secured node answers only those who have certificates.
    pub fn authorizer(&mut self, authorizer: Arc<dyn Authorizer>) -> &mut Self {
        self.authorizer = Some(authorizer);
        self
    }

    pub fn limits(&mut self, limits: Limits) -> &mut Self {
        self.limits = limits;
        self
    }

    /// Shares the node's threads fairly between clients, by the time that their connections and requests take. The
    /// work of other nodes and of operators doesn't wait for theirs.
    pub fn share_threads(&mut self) -> &mut Self {
        self.shares_threads = true;
        self
    }

    /// Refuses each request that was sent below this node's level, unless anyone may make it. An older program is thereby
    /// told to upgrade, and a current one sends the request again. The node also keeps a list of old clients.
    pub fn refuse_lower_levels(&mut self) -> &mut Self {
        let old_clients = self.old_clients.insert(Arc::default()).clone();
        self.call(&old_clients, |old_clients, ListOldClients| async move { Ok(old_clients.list()) })
    }

    /// Passes each HTTP connection to `http_handler`, which must enforce its own timeouts.
    pub fn http<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        http_handler: impl Fn(HttpConnection) -> F + Send + Sync + 'static,
    ) -> &mut Self {
        self.http_handler = Some(Box::new(move |connection| Box::pin(http_handler(connection))));
        self
    }

    fn add(&mut self, method: u16, route: Route) -> &mut Self {
        assert!(self.routes.insert(method, route).is_none(), "method {method} has two routes");
        self
    }

    pub(crate) async fn dispatch_next(&self, incoming: &mut IncomingConnection) -> io::Result<()> {
        let replies = incoming.await_request().await?;
        tokio::select! {
            biased;
            dispatched = self.dispatch(incoming) => dispatched,
            never = replies.probe_caller() => match never {},
        }
    }

    async fn dispatch(&self, incoming: &mut IncomingConnection) -> io::Result<()> {
        let (envelope, message, _reservation) = incoming.next().await?;
        if let Some(route) = self.routes.get(&envelope.method) {
            return route(incoming, envelope, message).await;
        }
        let reason =
            format!("this node doesn't answer method {}; is it the right kind of node?", envelope.method);
        incoming.refuse(envelope, Refusal::Invalid(reason)).await
    }
}
