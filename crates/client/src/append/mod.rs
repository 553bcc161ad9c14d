//! The append path.
//!
//! [`writer`] is the state machine for one writer's records, [`queue`] gives the writers on a lease their turns, and
//! [`route`] is what the client knows of that lease. [`lease_sender`] drives the three and sends the requests, [`acks`]
//! gives the application its outcomes, and [`supervisor`] handles timeouts and failover. [`flood`] moves a busy lease
//! to a separate connection. [`file_sender`] puts each writer on one of its file's leases, which [`offers`] picks.
//! [`numbered`] sends batches that another process may send too.

mod acks;
mod file_sender;
mod flood;
mod lease_sender;
mod numbered;
mod offers;
mod primary_check;
mod queue;
mod route;
mod supervisor;
#[cfg(test)]
mod tests;
mod writer;

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coordinator_client::Purpose;
use protocol::messages::members::FindLeader;
use protocol::messages::namespace::Opened;
use protocol::messages::tokens::GetWriterId;
use protocol::{Access, ChunkSize, FileId, Rights, WriterId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

pub use self::acks::Ack;
use self::acks::AckSender;
use self::file_sender::FileSender;
pub(crate) use self::file_sender::FileSenders;
pub use self::numbered::NumberedOutcome;
pub(crate) use self::primary_check::PrimaryCheck;
use self::writer::Deadlines;
use crate::{AppendError, Bucket, Client, Error};

/// What a record counts for against [`AppendOptions::max_outstanding_bytes`] beyond its payload, so that the number
/// of tiny records is bounded too.
const RECORD_OVERHEAD_BYTES: usize = 256;

/// The settings of one [`Appender`], for [`Client::appender_with`].
#[derive(Clone, Debug)]
pub struct AppendOptions {
    /// Create the file, and the directories above it, if they are missing. The default is `true`.
    pub create: bool,
    /// The delivery timeout: how long a record is retried before its [`Ack`] fails, and the appender with it. Opening
    /// the appender waits as long for the coordinators to elect a leader. The default is 60 s.
    pub give_up_after: Duration,
    /// The limit for backpressure: [`Appender::append`] waits while records of this many bytes have no outcome yet.
    /// The default is 16 MiB.
    pub max_outstanding_bytes: usize,
    /// All appenders of a file that have the same bucket, in any process, use the same lease. A record is then read after
    /// every record of its bucket that was acknowledged before it was appended, even on a wide file. With the default,
    /// `None`, the appender goes wherever there is most room.
    pub bucket: Option<Bucket>,
}

impl Default for AppendOptions {
    fn default() -> Self {
        Self {
            create: true,
            give_up_after: protocol::messages::layout::DEFAULT_RETRY_TIME,
            max_outstanding_bytes: 16 << 20,
            bucket: None,
        }
    }
}

/// One writer of one file. Its records reach the file in the order appended, through any failure (S8).
///
/// They also have no gap. If one record fails, so do all that are outstanding behind it, and the appender
/// [closes](Self::is_closed). Open a new one to go on.
///
/// A busy file may be *wide*, with several primaries, and each appender picks its own. Two appenders' records are then
/// not in the order of their acknowledgements, even if one was dropped before the other was opened. Use one appender,
/// or one [bucket](AppendOptions::bucket), for records whose order matters.
///
/// It batches, retries and fails over by itself. It is bound to the file, not to its name, and so follows a rename.
/// Records that are outstanding when it is dropped are still sent, but call [`flush`](Self::flush) before the program
/// exits.
pub struct Appender {
    sender: Arc<FileSender>,
    /// The writer id that it sends in requests.
    sent_writer: WriterId,
    /// The writer id that the primary stores. Under a token, it is derived from `sent_writer` and the token.
    writer: WriterId,
    give_up_after: Duration,
    room: Arc<Semaphore>,
    room_bytes: usize,
}

/// A valid record that has room in its appender's queue, and is yet to be [submitted](Appender::submit). Dropping it frees
/// the room.
pub struct Reservation {
    data: Bytes,
    permit: OwnedSemaphorePermit,
}

impl Client {
    /// Opens a file for appending, and creates it if it is missing.
    pub async fn appender(&self, path: &str) -> Result<Appender, Error> {
        self.appender_with(path, AppendOptions::default()).await
    }

    /// Opens a file for appending, with the given options. Each call makes a new writer, with an id of its own.
    pub async fn appender_with(&self, path: &str, options: AppendOptions) -> Result<Appender, Error> {
        let opened = self.open_for_appending(path, &options).await?;
        let writer = WriterId(runtime::random());
        let preparing =
            self.prepare(Purpose::Query, Access::File(Rights::APPEND, opened.file), self.config().timeout);
        let (prepared, stored_writer) =
            futures::future::join(preparing, self.stored_writer(opened.file, writer)).await;
        let stored_writer = prepared.and(stored_writer)?;
        self.declare_retry_time(opened.file, options.give_up_after).await?;
        let room_bytes = options.max_outstanding_bytes.clamp(1, Semaphore::MAX_PERMITS);
        let room = Arc::new(Semaphore::new(room_bytes));
        Ok(Appender {
            sender: FileSender::get(self, &opened, options.bucket),
            sent_writer: writer,
            writer: stored_writer,
            give_up_after: options.give_up_after,
            room,
            room_bytes,
        })
    }

    /// Coordinators that restart without one of their members elect no leader for longer than a call's timeout, and a
    /// writer that starts meanwhile is as patient as one that was running.
    async fn open_for_appending(&self, path: &str, options: &AppendOptions) -> Result<Opened, Error> {
        let began = runtime::now();
        let opened = self.open(path, options.create).await;
        let time_left = options.give_up_after.saturating_sub(began.elapsed());
        if !matches!(opened, Err(Error::Unavailable(_))) || time_left.is_zero() {
            return opened;
        }
        self.call_within(&FindLeader, time_left).await?;
        self.open(path, options.create).await
    }

    async fn stored_writer(&self, file: FileId, writer: WriterId) -> Result<WriterId, Error> {
        if !self.has_token() {
            return Ok(writer);
        }
        Ok(self.shared.coordinators.call(&GetWriterId { file, writer }, self.config().timeout).await?)
    }
}

impl Appender {
    /// Queues a record, waiting only while the queue is full. The [`Ack`] resolves to the record's outcome.
    ///
    /// If this fails or is cancelled, the record was not queued.
    ///
    /// # Errors
    ///
    /// [`Error::EmptyRecord`] or [`Error::RecordTooLarge`] for a bad length, and the reason for closing once the
    /// appender [is closed](Self::is_closed).
    pub async fn append(&self, data: impl Into<Bytes>) -> Result<Ack, Error> {
        self.submit(self.reserve(data.into()).await?, None)
    }

    /// The first half of [`append`](Self::append), which checks the record and waits for room.
    #[doc(hidden)]
    pub async fn reserve(&self, data: Bytes) -> Result<Reservation, Error> {
        Error::check_record(data.len(), self.max_record_bytes())?;
        let room = self.room_bytes.min(data.len() + RECORD_OVERHEAD_BYTES) as u32;
        let acquired = self.room.clone().acquire_many_owned(room).await;
        let permit = acquired.map_err(|_| self.sender.closing_cause(self.sent_writer))?;
        Ok(Reservation { data, permit })
    }

    /// The second half, which queues the record. A `deadline` replaces `give_up_after` for this record. Outcomes come in
    /// order, so it counts only once the earlier records are acknowledged.
    #[doc(hidden)]
    pub fn submit(&self, reservation: Reservation, deadline: Option<runtime::Instant>) -> Result<Ack, Error> {
        let Reservation { data, permit } = reservation;
        assert!(Arc::ptr_eq(permit.semaphore(), &self.room), "the reservation is another appender's");
        let deadline = deadline.unwrap_or_else(|| runtime::now() + self.give_up_after);
        let (outcome_sender, outcome) = oneshot::channel();
        let ack = AckSender { outcome: outcome_sender, room: permit.num_permits() as u32 };
        let sequence = self.sender.append(self, data, Deadlines::at(deadline), ack)?;
        permit.forget();
        Ok(Ack { sequence, outcome })
    }

    /// Waits for the outcome of every record queued so far.
    ///
    /// # Errors
    ///
    /// Fails if any of this appender's records has, and with [`AppendError::Unknown`] if any of those may be in the
    /// file. So once a flush has failed, every later one does.
    pub async fn flush(&self) -> Result<(), AppendError> {
        let Some(flushed) = self.sender.flush(self.sent_writer) else { return Ok(()) };
        flushed.await.unwrap_or_else(|_| Err(acks::stopped()))
    }

    /// Whether one of the appender's records has failed, or it has learned that its file was removed or that its token no
    /// longer allows appending. It then takes no more records, even if the cause passes, so that no record follows a gap.
    /// A new appender starts afresh.
    pub fn is_closed(&self) -> bool {
        self.room.is_closed() || self.sender.has_fatal_error()
    }

    /// The error that [`append`](Self::append) gives, if the appender [is closed](Self::is_closed).
    pub fn closing_cause(&self) -> Option<Error> {
        self.is_closed().then(|| self.sender.closing_cause(self.sent_writer))
    }

    /// The error that an outstanding record would fail with if it timed out now.
    pub fn timeout_cause(&self) -> Error {
        self.sender.timeout_cause(self.sent_writer)
    }

    /// The id that readers see on this appender's records, as [`Record::writer`](crate::Record::writer).
    pub fn writer(&self) -> WriterId {
        self.writer
    }

    /// The id of the file that it appends to, which a rename doesn't change.
    pub fn file(&self) -> FileId {
        self.sender.file
    }

    /// The cluster's chunk size.
    pub fn chunk_size(&self) -> ChunkSize {
        self.sender.chunk_size
    }

    /// The length of the longest record that [`append`](Self::append) takes: 256 KiB, unless chunks are too small for
    /// that.
    pub fn max_record_bytes(&self) -> usize {
        self.sender.chunk_size.max_record_bytes()
    }
}

impl Drop for Appender {
    fn drop(&mut self) {
        self.sender.detach(self.sent_writer);
    }
}

impl fmt::Debug for Appender {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Appender").field("file", &self.file()).field("writer", &self.writer).finish()
    }
}
