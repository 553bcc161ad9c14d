//! Telling the application what became of its records.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use protocol::{Offset, Sequence};
use tokio::sync::{Semaphore, oneshot};

use super::writer::Outcome;
use crate::{AppendError, Error};

/// Resolves to the record's offset, once it is synced on three disks. Dropping this doesn't stop the append.
#[derive(Debug)]
pub struct Ack {
    pub(super) sequence: Sequence,
    pub(super) outcome: oneshot::Receiver<Result<Offset, AppendError>>,
}

impl Ack {
    pub fn sequence(&self) -> Sequence {
        self.sequence
    }
}

impl Future for Ack {
    type Output = Result<Offset, AppendError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.outcome).poll(context).map(|outcome| outcome.unwrap_or_else(|_| Err(stopped())))
    }
}

pub fn stopped() -> AppendError {
    AppendError::Unknown(Error::Unavailable("the runtime that the client ran on has shut down".to_owned()))
}

/// The other end of an [`Ack`].
pub struct AckSender {
    pub outcome: oneshot::Sender<Result<Offset, AppendError>>,
    /// What the record took of its appender's room.
    pub room: u32,
}

/// Settles one writer's receipts, in order.
pub struct PendingAcks {
    room: Arc<Semaphore>,
    freed: usize,
    completed: u64,
    /// Each waits until that many records are settled.
    flushes: VecDeque<(u64, oneshot::Sender<Result<(), AppendError>>)>,
    /// The worst that no flush has reported yet.
    failure: Option<AppendError>,
}

impl PendingAcks {
    pub fn new(room: Arc<Semaphore>) -> Self {
        Self { room, freed: 0, completed: 0, flushes: VecDeque::new(), failure: None }
    }

    /// Anything but an acknowledgement needs a `cause`.
    pub fn complete(&mut self, ack: AckSender, outcome: Outcome, cause: Option<&Error>) {
        let cause = || cause.expect("a failure has a cause").clone();
        let outcome = match outcome {
            Outcome::Acknowledged(offset) => Ok(offset),
            Outcome::Refused => Err(AppendError::Refused(cause())),
            Outcome::Unknown => Err(AppendError::Unknown(cause())),
        };
        if let Err(error) = &outcome
            && !matches!(self.failure, Some(AppendError::Unknown(_)))
        {
            runtime::cover("an appender gives up on a record");
            self.failure = Some(error.clone());
        }
        self.completed += 1;
        self.freed += ack.room as usize;
        let _ = ack.outcome.send(outcome);
        self.finish_flushes();
    }

    /// Done once for a whole answer, or a full appender would be woken for every record.
    pub fn give_back_room(&mut self) {
        self.room.add_permits(std::mem::take(&mut self.freed));
    }

    pub fn flush(&mut self, records: u64) -> oneshot::Receiver<Result<(), AppendError>> {
        let (done, flushed) = oneshot::channel();
        self.flushes.retain(|(_, done)| !done.is_closed());
        self.flushes.push_back((records, done));
        self.finish_flushes();
        flushed
    }

    fn finish_flushes(&mut self) {
        let mut reported = false;
        while let Some((_, done)) = self.flushes.pop_front_if(|(records, _)| *records <= self.completed) {
            reported |= done.send(self.failure.clone().map_or(Ok(()), Err)).is_ok();
        }
        // A flush that is already waiting covers the failed record too.
        if reported && self.flushes.is_empty() {
            self.failure = None;
        }
    }
}
