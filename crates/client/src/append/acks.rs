//! Acknowledgements: delivering each record's outcome to the application, and completing flushes.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use protocol::{Offset, Sequence};
use tokio::sync::{Semaphore, oneshot};

use super::writer::Outcome;
use crate::{AppendError, Error};

/// The outcome of one append. It resolves to the record's offset once the record is synced on three disks, or to an
/// [`AppendError`]. Dropping it doesn't stop the append.
#[derive(Debug)]
pub struct Ack {
    pub(super) sequence: Sequence,
    pub(super) outcome: oneshot::Receiver<Result<Offset, AppendError>>,
}

impl Ack {
    /// The record's number among its writer's, from 0. Readers see it as
    /// [`Record::sequence`](crate::Record::sequence).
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

/// The outcome of a record whose [`AckSender`] was dropped, which happens only at a panic or when the runtime shuts down.
pub fn stopped() -> AppendError {
    AppendError::Unknown(Error::Unavailable(
        "the client has panicked, or its runtime has shut down".to_owned(),
    ))
}

/// The sending half of an [`Ack`].
pub struct AckSender {
    pub outcome: oneshot::Sender<Result<Offset, AppendError>>,
    /// The permits that the record holds of its appender's limit on outstanding bytes.
    pub room: u32,
}

/// Completes one writer's acks in order, and the flushes that wait for them.
pub struct PendingAcks {
    room: Arc<Semaphore>,
    /// Permits of completed records that have yet to be returned to `room`.
    freed: usize,
    completed: u64,
    /// Waiting flushes, each with the number of records that must be completed first.
    flushes: VecDeque<(u64, oneshot::Sender<Result<(), AppendError>>)>,
    /// The worst failure so far. `Unknown` is worse than `Refused`. It is never cleared, since the flush that reported it
    /// may have been cancelled, or have been another task's.
    failure: Option<AppendError>,
}

impl PendingAcks {
    pub fn new(room: Arc<Semaphore>) -> Self {
        Self { room, freed: 0, completed: 0, flushes: VecDeque::new(), failure: None }
    }

    /// Gives a record its outcome. Any outcome but an acknowledgement needs a `cause`.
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
            self.room.close();
        }
        self.completed += 1;
        self.freed += ack.room as usize;
        let _ = ack.outcome.send(outcome);
        self.finish_flushes();
    }

    /// Why the appender takes no more records, if one has failed.
    pub fn refusal(&self) -> Option<Error> {
        self.failure.as_ref().map(|failure| Error::AppenderFailed(Box::new(failure.cause().clone())))
    }

    /// Returns the permits of completed records. It is called once for a whole reply, or a blocked appender would be
    /// woken for every record.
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
        while let Some((_, done)) = self.flushes.pop_front_if(|(records, _)| *records <= self.completed) {
            let _ = done.send(self.failure.clone().map_or(Ok(()), Err));
        }
    }
}

impl Drop for PendingAcks {
    /// An appender outlives this only after a panic, and must not wait for room then.
    fn drop(&mut self) {
        self.room.close();
    }
}
