//! Acknowledgements: delivering each record's outcome to the application, and completing flushes.

use std::collections::VecDeque;
use std::fmt;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll};

use futures::future::{BoxFuture, Either, Shared};
use protocol::{Offset, Sequence};
use tokio::sync::{Notify, Semaphore, oneshot};

use super::Receipt;
use super::writer::Outcome;
use crate::{AppendError, Error};

/// Where a frame is stored, or why it may not be.
pub type FrameOutcome = Result<Receipt, AppendError>;
/// The outcome of a pack, which all its records share.
pub type SharedOutcome = Shared<BoxFuture<'static, FrameOutcome>>;

/// The outcome of one append. It resolves to the record's offset once the record is synced on three disks, or to an
/// [`AppendError`]. Dropping it doesn't stop the append.
///
/// Awaiting it sends the record without waiting for others to pack it with, unless the appender has a
/// [linger](crate::AppendOptions::linger).
pub struct Ack {
    sequence: Sequence,
    /// The sequence number of its frame's first record.
    first: Sequence,
    outcome: Either<oneshot::Receiver<FrameOutcome>, SharedOutcome>,
    /// Where to put the next sequence number when this is first awaited.
    report_to: Option<Arc<Progress>>,
}

impl Ack {
    pub(super) fn alone(sequence: Sequence, outcome: oneshot::Receiver<FrameOutcome>) -> Self {
        Self { sequence, first: sequence, outcome: Either::Left(outcome), report_to: None }
    }

    pub(super) fn in_pack(sequence: Sequence, first: Sequence, outcome: SharedOutcome) -> Self {
        Self { sequence, first, outcome: Either::Right(outcome), report_to: None }
    }

    pub(super) fn reporting_to(self, progress: Arc<Progress>) -> Self {
        Self { report_to: Some(progress), ..self }
    }

    /// The record's number among its writer's, from 0. Readers see it as
    /// [`Record::sequence`](crate::Record::sequence).
    pub fn sequence(&self) -> Sequence {
        self.sequence
    }

    /// Whether two records of one appender are in one pack. They then succeed or fail together, and their offsets differ as
    /// their sequence numbers do, so a program needs to keep only the first one's `Ack`.
    pub fn is_packed_with(&self, other: &Self) -> bool {
        self.first == other.first
    }

    /// Like awaiting it, for a program that also wants the record's [number](crate::Appender::number_of).
    pub async fn receipt(mut self) -> Result<Receipt, AppendError> {
        std::future::poll_fn(|context| self.poll_receipt(context)).await
    }

    fn poll_receipt(&mut self, context: &mut Context<'_>) -> Poll<FrameOutcome> {
        if let Some(progress) = self.report_to.take() {
            progress.after_last_awaited.store(self.sequence.0 + 1, Relaxed);
        }
        let outcome = match &mut self.outcome {
            Either::Left(own) => Pin::new(own).poll(context).map(or_stopped),
            Either::Right(shared) => Pin::new(shared).poll(context),
        };
        outcome.map_ok(|frame| frame.advanced_by(self.sequence.0 - self.first.0))
    }
}

impl Future for Ack {
    type Output = Result<Offset, AppendError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.poll_receipt(context).map_ok(|receipt| receipt.offset)
    }
}

impl fmt::Debug for Ack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Ack").field("sequence", &self.sequence).finish()
    }
}

pub fn or_stopped<T>(
    received: Result<Result<T, AppendError>, oneshot::error::RecvError>,
) -> Result<T, AppendError> {
    received.unwrap_or_else(|_| Err(stopped()))
}

/// The outcome of a record whose [`AckSender`] was dropped, which happens only at a panic or when the runtime shuts down.
pub fn stopped() -> AppendError {
    AppendError::Unknown(Error::Unavailable(
        "the client has panicked, or its runtime has shut down".to_owned(),
    ))
}

/// The sending half of the [`Ack`]s of one frame.
pub struct AckSender {
    pub outcome: oneshot::Sender<FrameOutcome>,
    /// The permits that its records hold of their appender's limit on outstanding bytes.
    pub room: u32,
}

/// What a packer is told of the frames that it has closed.
#[derive(Default)]
pub struct Progress {
    /// How many have their outcome.
    completed_frames: AtomicU64,
    /// The sequence number after the last record that was awaited while it had a frame to itself.
    pub after_last_awaited: AtomicU64,
    /// Most writers never wait for `completed_frames`, and they needn't pay for being told of each.
    is_watched: AtomicBool,
    frame_completed: Notify,
}

impl Progress {
    pub fn completed_frames(&self) -> u64 {
        self.completed_frames.load(SeqCst)
    }

    /// Waits until the number of completed frames satisfies `is_enough`.
    pub async fn wait_for(&self, is_enough: impl Fn(u64) -> bool) {
        self.is_watched.store(true, SeqCst);
        loop {
            let completed = self.frame_completed.notified();
            if is_enough(self.completed_frames()) {
                return;
            }
            completed.await;
        }
    }

    fn complete_frame(&self) {
        self.completed_frames.fetch_add(1, SeqCst);
        if self.is_watched.load(SeqCst) {
            self.frame_completed.notify_waiters();
        }
    }
}

/// Completes one writer's acks in order, and the flushes that wait for them.
pub struct PendingAcks {
    room: Arc<Semaphore>,
    /// Permits of completed records that have yet to be returned to `room`.
    freed: usize,
    progress: Arc<Progress>,
    /// Waiting flushes, each with the number of frames that must be completed first.
    flushes: VecDeque<(u64, oneshot::Sender<Result<(), AppendError>>)>,
    /// The worst failure so far. `Unknown` is worse than `Refused`. It is never cleared, since the flush that reported it
    /// may have been cancelled, or have been another task's.
    failure: Option<AppendError>,
}

impl PendingAcks {
    pub fn new(room: Arc<Semaphore>, progress: Arc<Progress>) -> Self {
        Self { room, freed: 0, progress, flushes: VecDeque::new(), failure: None }
    }

    /// For a writer whose user bounds its memory, and never flushes.
    pub fn without_appender() -> Self {
        Self::new(Arc::new(Semaphore::new(0)), Arc::default())
    }

    /// Gives a frame its outcome. Any outcome but an acknowledgement needs a `cause`.
    pub fn complete(&mut self, ack: AckSender, outcome: Outcome, cause: Option<&Error>) {
        let cause = || cause.expect("a failure has a cause").clone();
        let outcome = match outcome {
            Outcome::Acknowledged(receipt) => Ok(receipt),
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
        self.progress.complete_frame();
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

    pub fn flush(&mut self, frames: u64) -> oneshot::Receiver<Result<(), AppendError>> {
        let (done, flushed) = oneshot::channel();
        self.flushes.retain(|(_, done)| !done.is_closed());
        self.flushes.push_back((frames, done));
        self.finish_flushes();
        flushed
    }

    fn finish_flushes(&mut self) {
        let completed = self.progress.completed_frames();
        while let Some((_, done)) = self.flushes.pop_front_if(|(frames, _)| *frames <= completed) {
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
