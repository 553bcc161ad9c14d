//! Dating requests, so that none acts after its sender has given up and gone on (S25).

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use client::{Absences, RelayedRequest};
use parking_lot::Mutex;
use protocol::messages::fences::SenderId;
use runtime::Instant;

use crate::Shared;
use crate::failure::Failure;
use crate::request::Deadline;

/// Dates one connection's requests.
pub struct Dating {
    absences: Arc<Absences>,
    /// When the client was last known to be using the connection.
    last_heard: Mutex<Instant>,
}

impl Dating {
    pub fn new(absences: &Arc<Absences>) -> Self {
        Self { absences: absences.clone(), last_heard: absences.earliest_connect().into() }
    }

    pub fn handle_handshake(&mut self) {
        *self.last_heard.get_mut() = runtime::now();
    }

    /// A client sends its next request only after this one's answer.
    pub fn next_request(&self) -> Date {
        Date(self.absences.earliest_send(std::mem::replace(&mut self.last_heard.lock(), runtime::now())))
    }
}

/// When a request that changes something may have been sent. One that may have waited too long for this gateway is refused.
#[derive(Clone, Copy)]
pub struct Date(Instant);

impl FromRequestParts<Arc<Shared>> for Date {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &Arc<Shared>) -> Result<Self, Failure> {
        let date = *parts.extensions.get::<Self>().expect("the server adds it");
        if date.0.elapsed() >= RelayedRequest::PATIENCE {
            return Err(Failure::unavailable(
                "this gateway has been paused, and the request may have waited for it; nothing was done, so send it again",
            ));
        }
        Ok(date)
    }
}

impl Date {
    pub fn request(self, shared: &Shared, sender: Option<SenderId>, deadline: Deadline) -> Awaited {
        Awaited(RelayedRequest::new(&shared.absences, sender, self.0, deadline.at))
    }
}

/// A request that its sender is waiting for. The server drops this with its handler if the sender hangs up.
pub struct Awaited(pub RelayedRequest);

impl Drop for Awaited {
    fn drop(&mut self) {
        self.0.handle_hang_up();
    }
}
