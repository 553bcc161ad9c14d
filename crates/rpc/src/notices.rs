//! Messages that a server sends its caller unasked. One may be lost, and a caller that doesn't listen for it ignores it.

use std::sync::{Arc, Weak};

use protocol::Addr;
use protocol::level::Level;
use protocol::messages::guides::Notice;
use protocol::wire::{Envelope, decode_at};
use protocol::{Request, wire};

use crate::Responder;
use crate::replies::Replies;

/// Nobody is charged for a notice, so a caller that has left this much unread gets none.
const BACKLOG_BYTES_MAX: usize = 64 << 10;

/// The server's handle on a caller. It doesn't keep the connection open.
pub struct Listener {
    replies: Weak<Replies>,
    level: Level,
}

impl<R: Request> Responder<R> {
    pub fn listener(&self) -> Listener {
        Listener { replies: Arc::downgrade(&self.replies), level: self.level() }
    }
}

impl Listener {
    pub fn is_open(&self) -> bool {
        self.replies.upgrade().is_some_and(|replies| !replies.closed.initialized())
    }

    /// Does nothing if the caller's level is too old for the notice.
    pub fn tell<N: Notice>(&self, notice: &N) {
        let Some(replies) = self.replies.upgrade() else { return };
        let outbox = &replies.outbox;
        if outbox.backlog_bytes() < BACKLOG_BYTES_MAX
            && outbox.push(self.level, Envelope::NO_CALL, N::METHOD, notice, 0, |_| {}).is_ok()
        {
            outbox.send(false);
        }
    }
}

/// What the caller's end does with each notice, given the server's address.
pub(crate) type NoticeHandler =
    Box<dyn Fn(&Addr, Envelope, &[u8]) -> Result<(), wire::BadWire> + Send + Sync>;

pub(crate) fn handler<N: Notice>(take: impl Fn(&Addr, N) + Send + Sync + 'static) -> NoticeHandler {
    Box::new(move |addr, envelope, message| {
        if envelope.method == N::METHOD {
            take(addr, decode_at(envelope.level, message)?);
        }
        Ok(())
    })
}
