//! A request that has been authorized and charged for, and the two ways to answer it: at once, or in a task.

use std::pin::pin;

use bytes::Bytes;
use protocol::{Refusal, Request};

use crate::peer::Recheck;
use crate::{Call, Reservation, Responder, Scheduler, Share};

/// It takes no task while it waits. Whoever keeps it for long must drop it once it [is abandoned](Self::is_abandoned).
pub struct Accepted<R: Request> {
    pub request: R,
    pub(crate) recheck: Recheck,
    pub(crate) responder: Responder<R>,
    pub(crate) scheduler: Scheduler,
    pub(crate) share: Option<Share>,
    /// The memory of its payload, if that was large.
    pub(crate) reservation: Option<Reservation>,
}

impl<R: Request> Accepted<R> {
    pub fn call(&self) -> Call {
        self.responder.call()
    }

    /// Whether its connection has ended.
    pub fn is_abandoned(&self) -> bool {
        self.responder.replies.closed.initialized()
    }

    /// Answers a request that has changed nothing, if it is still authorized. The work is in nobody's share of the threads.
    pub fn reply(self, reply: Result<R::Reply, Refusal>, payload: &[Bytes]) {
        match self.recheck.check(self.request.access()) {
            Ok(()) => self.responder.send(reply, payload),
            Err(refusal) => self.responder.reply(Err(refusal)),
        }
    }

    /// Answers it in a task of its own, in its caller's share of the threads.
    pub fn reply_in_task<F>(self, answer: impl FnOnce(R, Call) -> F)
    where
        F: Future<Output = Result<(R::Reply, Bytes), Refusal>> + Send + 'static,
    {
        let Self { request, recheck, responder, scheduler, share, reservation } = self;
        let kept = recheck.is_needed().then(|| request.clone());
        // Boxed, since each async function that a future is passed to keeps room for two copies of it. The
        // task would be several times the size that its request is charged for.
        let answering = Box::pin(answer(request, responder.call()));
        let answering = if_authorized(kept, recheck, answering);
        runtime::spawn(async move {
            let _reservation = reservation;
            scheduler.run(|| share, pin!(respond(answering, responder))).await;
        });
    }
}

/// Answers a token's request only if it is still authorized when its task gets a thread. A read may be a long poll, so
/// its token must also outlast it. A change that has been made is reported as made.
async fn if_authorized<R: Request, T>(
    request: Option<R>,
    recheck: Recheck,
    answering: impl Future<Output = Result<T, Refusal>>,
) -> Result<T, Refusal> {
    let check = |request: &Option<R>| request.as_ref().map_or(Ok(()), |it| recheck.check(it.access()));
    check(&request)?;
    let answer = answering.await?;
    if R::IS_READ_ONLY {
        check(&request)?;
    }
    Ok(answer)
}

async fn respond<R: Request>(
    answering: impl Future<Output = Result<(R::Reply, Bytes), Refusal>>,
    responder: Responder<R>,
) {
    let mut answering = pin!(answering);
    let answer = tokio::select! {
        biased;
        _ = responder.replies.closed.wait() => {
            if !R::IS_CANCELLABLE {
                let _orphan = responder.orphan();
                drop(answering.await);
            }
            return;
        }
        answer = &mut answering => answer,
    };
    match answer {
        Ok((reply, payload)) => responder.send(Ok(reply), &[payload]),
        Err(refusal) => responder.reply(Err(refusal)),
    }
}
