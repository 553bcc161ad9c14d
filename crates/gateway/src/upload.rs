//! Reading the rest of a request's body after it has been refused.
//!
//! Most senders look for an answer only once they have sent everything. If the gateway hung up sooner, they would see a broken
//! connection and not the refusal.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::{Request, header};

/// A request's body. If it is dropped before its end, the rest is discarded in the background.
pub struct Upload {
    /// `None` once it has ended.
    rest: Option<Incoming>,
    /// A sender that still waits for "100 Continue" is spared sending its body.
    awaits_continue: bool,
    discard_timeout: Duration,
}

impl Upload {
    pub fn wrap(request: Request<Incoming>, discard_timeout: Duration) -> Request<Self> {
        let awaits_continue = request.headers().contains_key(header::EXPECT);
        request.map(|body| Self { rest: Some(body), awaits_continue, discard_timeout })
    }
}

impl Body for Upload {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        self.awaits_continue = false;
        let Some(rest) = &mut self.rest else { return Poll::Ready(None) };
        let frame = ready!(Pin::new(rest).poll_frame(context));
        if !matches!(frame, Some(Ok(_))) {
            self.rest = None;
        }
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.rest.as_ref().map_or(SizeHint::with_exact(0), Body::size_hint)
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        let Some(mut rest) = self.rest.take().filter(|rest| !rest.is_end_stream() && !self.awaits_continue)
        else {
            return;
        };
        let discarding = async move {
            while let Some(Ok(_)) =
                std::future::poll_fn(|context| Pin::new(&mut rest).poll_frame(context)).await
            {}
        };
        let timeout = self.discard_timeout;
        runtime::spawn(async move { _ = runtime::timeout(timeout, discarding).await });
    }
}
