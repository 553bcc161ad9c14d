//! The append path.
//!
//! [`packer`] collects an appender's records into frames, by the rules of [`framing`].
//! [`writer`] is the state machine for one writer's records, [`queue`] gives the writers on a lease their turns, and
//! [`route`] is what the client knows of that lease. [`lease_sender`] drives the three and sends the requests, [`acks`]
//! gives the application its outcomes, and [`supervisor`] handles timeouts and failover. [`flood`] moves a busy lease
//! to a separate connection. [`file_sender`] puts each writer on one of its file's leases, which [`offers`] picks.
//! [`numbered`] sends batches that another process may send too, and [`receipts`] finds acknowledged records' numbers.
//! [`pinned`] is a writer that never changes lease, for Kafka's producers.

mod acks;
mod closed_pack;
mod copies;
mod damaged;
mod file_sender;
mod flood;
mod framing;
mod guides;
mod late;
mod lease_sender;
mod limits;
mod numbered;
mod offers;
mod packer;
mod pinned;
mod primary_check;
mod queue;
mod receipts;
mod route;
mod supervisor;
#[cfg(test)]
mod tests;
mod writer;

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coordinator_client::{Purpose, WriterIds};
use protocol::frame::{MAX_PAYLOAD_BYTES, MAX_RECORD_BYTES};
use protocol::messages::members::FindLeader;
use protocol::messages::namespace::Opened;
use protocol::pack::{Compression, KafkaFields, NewRecord};
use protocol::{Access, ChunkSize, FileId, Rights, WriterId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub use self::acks::Ack;
use self::file_sender::FileSender;
pub(crate) use self::file_sender::FileSenders;
pub use self::limits::RecordLimits;
pub use self::numbered::{BatchName, NumberedOutcome};
use self::packer::{Admitted, Packer};
pub use self::pinned::{PinnedLease, PinnedWriter};
pub(crate) use self::primary_check::PrimaryCheck;
pub use self::receipts::Receipt;
use crate::{AppendError, Bucket, Client, Error, RelayedRequest};

/// What a record counts for against [`AppendOptions::max_outstanding_bytes`] beyond its payload, so that the number
/// of tiny records is bounded too.
const RECORD_OVERHEAD_BYTES: usize = 256;
const PACKED_RECORD_OVERHEAD_BYTES: usize = 16;

/// The longest that a pack may be held open.
const LINGER_MAX: Duration = Duration::from_secs(3600);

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
    /// How long a record waits for others to be packed and compressed with, up to an hour. A pack goes sooner if it is full,
    /// or at a [`flush`](Appender::flush). With the default, `None`, it waits for [`DEFAULT_LINGER`](Self::DEFAULT_LINGER),
    /// and only while nobody awaits its [`Ack`].
    pub linger: Option<Duration>,
    /// By default, packs are compressed with zstd wherever that saves a tenth.
    pub compression: Compression,
}

impl AppendOptions {
    /// How long a record that nobody awaits is held for others: 20 ms.
    pub const DEFAULT_LINGER: Duration = Duration::from_millis(20);
}

impl Default for AppendOptions {
    fn default() -> Self {
        Self {
            create: true,
            give_up_after: protocol::messages::layout::DEFAULT_RETRY_TIME,
            max_outstanding_bytes: 16 << 20,
            bucket: None,
            linger: None,
            compression: Compression::default(),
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
/// It packs, compresses, retries and fails over by itself. It is bound to the file, not to its name, and so follows a rename.
/// Records that are outstanding when it is dropped are still sent, but call [`flush`](Self::flush) before the program
/// exits.
pub struct Appender {
    opened: Opened,
    sender: Arc<FileSender>,
    packer: Arc<Packer>,
    /// The writer id that the primary stores. Under a token, it is derived from the packer's and the token.
    writer: WriterId,
    room_bytes: usize,
    known_numbers: tokio::sync::Mutex<receipts::KnownNumbers>,
}

/// A valid record that has room in its appender's queue, and is yet to be [submitted](Appender::submit). Dropping it frees
/// the room.
pub struct Reservation(OwnedSemaphorePermit);

impl Client {
    /// Opens a file for appending, and creates it if it is missing.
    pub async fn appender(&self, path: &str) -> Result<Appender, Error> {
        self.appender_with(path, AppendOptions::default()).await
    }

    /// Opens a file for appending, with the given options. Each call makes a new writer, with an id of its own.
    pub async fn appender_with(&self, path: &str, options: AppendOptions) -> Result<Appender, Error> {
        if options.linger.is_some_and(|linger| linger > LINGER_MAX) {
            return Err(Error::Invalid("a linger can be at most an hour".to_owned()));
        }
        match self.open_for_appending(path, &options).await? {
            (opened, Some(ids)) => self.new_appender(opened, ids, options).await,
            (opened, None) => self.appender_of(opened, options).await,
        }
    }

    /// The same for a file that has been looked up.
    #[doc(hidden)]
    pub async fn appender_of(&self, opened: Opened, options: AppendOptions) -> Result<Appender, Error> {
        let (mut ids, timeout) = (WriterIds::unbound(), self.config().timeout);
        if let Some(tokens) = &self.shared.file_tokens {
            let preparing = self.prepare(Purpose::Query, Access::File(Rights::APPEND, opened.file), timeout);
            let (prepared, stored) =
                futures::join!(preparing, tokens.stored_writer(opened.file, ids.sent, timeout));
            ids.stored = prepared.and(stored.map_err(Error::from))?;
        }
        self.new_appender(opened, ids, options).await
    }

    async fn new_appender(
        &self,
        opened: Opened,
        ids: WriterIds,
        options: AppendOptions,
    ) -> Result<Appender, Error> {
        self.declare_retry_time(opened.file, options.give_up_after).await?;
        let room_bytes = options.max_outstanding_bytes.clamp(1, Semaphore::MAX_PERMITS);
        let sender = FileSender::get(self, &opened, options.bucket);
        let packer = Arc::new(Packer::new(sender.clone(), ids.sent, room_bytes, &options));
        Ok(Appender {
            opened,
            sender,
            packer,
            writer: ids.stored,
            room_bytes,
            known_numbers: Default::default(),
        })
    }

    /// Coordinators that restart without one of their members elect no leader for longer than a call's timeout, and a
    /// writer that starts meanwhile is as patient as one that was running.
    async fn open_for_appending(
        &self,
        path: &str,
        options: &AppendOptions,
    ) -> Result<(Opened, Option<WriterIds>), Error> {
        self.refuse_in_snapshot("appended to")?;
        let began = runtime::now();
        let open = async || {
            if let Some(tokens) = &self.shared.file_tokens
                && let Some((opened, ids)) = tokens.open_writer(path.parse()?, self.config().timeout).await?
            {
                return Ok((opened, Some(ids)));
            }
            Ok((self.open(path, options.create).await?, None))
        };
        let opened = open().await;
        let time_left = options.give_up_after.saturating_sub(began.elapsed());
        if !matches!(opened, Err(Error::Unavailable(_) | Error::Unknown(_))) || time_left.is_zero() {
            return opened;
        }
        let again = async {
            self.call_within(&FindLeader, time_left).await?;
            open().await
        };
        match (opened, again.await) {
            (Err(Error::Unknown(_)), Err(error)) => Err(error.after("the file may have been made")),
            (_, again) => again,
        }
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
        let data = data.into();
        let record = NewRecord::of(&data);
        self.submit(self.reserve(record).await?, record, Some(&data), None)
    }

    /// Like [`append`](Self::append), for a record that is borrowed, and may have a key and headers. It is copied straight
    /// into its pack, so this is also the fastest way to append small records.
    ///
    /// # Errors
    ///
    /// Also [`Error::Invalid`] if a header's name is empty, or if the key and headers take over 64 KiB in a pack.
    pub async fn append_record(&self, record: NewRecord<'_>) -> Result<Ack, Error> {
        self.submit(self.reserve(record).await?, record, None, None)
    }

    /// The first half of [`append`](Self::append), which checks the record and waits for room.
    #[doc(hidden)]
    pub async fn reserve(&self, record: NewRecord<'_>) -> Result<Reservation, Error> {
        match self.try_reserve(record) {
            Some(reservation) => Ok(reservation),
            None => Box::pin(self.wait_for_room(record)).await,
        }
    }

    /// `None` if [`reserve`](Self::reserve) would wait or fail.
    #[doc(hidden)]
    pub fn try_reserve(&self, record: NewRecord<'_>) -> Option<Reservation> {
        check_record(&record, self.chunk_size()).ok()?;
        self.packer.room.clone().try_acquire_many_owned(self.room_for(&record)).ok().map(Reservation)
    }

    /// Fails if the cluster doesn't take such a record.
    #[doc(hidden)]
    pub fn check(&self, record: NewRecord<'_>) -> Result<(), Error> {
        check_record(&record, self.chunk_size())
    }

    async fn wait_for_room(&self, record: NewRecord<'_>) -> Result<Reservation, Error> {
        self.check(record)?;
        self.reserve_room(self.room_for(&record)).await
    }

    async fn reserve_room(&self, room: u32) -> Result<Reservation, Error> {
        self.packer.close_if_holding_over(self.room_bytes - room as usize);
        let acquired = self.packer.room.clone().acquire_many_owned(room).await;
        acquired.map(Reservation).map_err(|_| self.sender.closing_cause(self.packer.writer))
    }

    fn room_for(&self, record: &NewRecord<'_>) -> u32 {
        let overhead =
            if self.packer.framing().packs() { PACKED_RECORD_OVERHEAD_BYTES } else { RECORD_OVERHEAD_BYTES };
        self.room_bytes.min(record.appended_bytes() + overhead) as u32
    }

    /// Has this unused appender go on as the writer of one that has closed. A primary that has taken any of its records then
    /// refuses the closed one's late requests (S8). Each appender may have only one successor.
    #[doc(hidden)]
    pub fn succeed(&mut self, closed: &Self) {
        let route = |it: &Self| (it.file(), it.sender.bucket);
        assert!(closed.is_closed(), "one writer has one sender at a time");
        assert!(
            self.sender.bucket.is_some() && route(self) == route(closed),
            "W2: only a bucket keeps their leases in order"
        );
        self.packer.inherit(&closed.packer);
        self.writer = closed.writer;
    }

    /// The second half, which queues the record that was reserved for. Giving its value as `shared_value` too may save a
    /// copy. The deadline of a gateway's `request` replaces `give_up_after` for this record and its pack.
    #[doc(hidden)]
    pub fn submit(
        &self,
        reservation: Reservation,
        record: NewRecord<'_>,
        shared_value: Option<&Bytes>,
        request: Option<&RelayedRequest>,
    ) -> Result<Ack, Error> {
        self.submit_with(reservation, record, KafkaFields::default(), shared_value, request)
    }

    fn submit_with(
        &self,
        Reservation(permit): Reservation,
        record: NewRecord<'_>,
        fields: KafkaFields<'_>,
        shared_value: Option<&Bytes>,
        request: Option<&RelayedRequest>,
    ) -> Result<Ack, Error> {
        assert!(Arc::ptr_eq(permit.semaphore(), &self.packer.room), "the reservation is another appender's");
        let ack = self.packer.push(Admitted {
            record,
            fields,
            shared_value,
            room: permit.num_permits() as u32,
            request,
        })?;
        permit.forget();
        Ok(ack)
    }

    /// Adds as many of the records to the open pack as it and the queue have room for, at one lock for them all. Gives how
    /// many it took, which have consecutive offsets, and the first one's `Ack`. It stops at a record that would wait or fail.
    #[doc(hidden)]
    pub fn fill_pack<'a>(
        &self,
        records: impl Iterator<Item = NewRecord<'a>>,
        request: Option<&RelayedRequest>,
    ) -> Option<(usize, Ack)> {
        let valid = records.take_while(|record| check_record(record, self.chunk_size()).is_ok());
        self.packer.fill(valid.map(|it| (it, it.appended_bytes() + PACKED_RECORD_OVERHEAD_BYTES)), request)
    }

    /// Sends every record queued so far, and waits for their outcomes.
    ///
    /// # Errors
    ///
    /// Fails if any of this appender's records has, and with [`AppendError::Unknown`] if any of those may be in the
    /// file. So once a flush has failed, every later one does.
    pub async fn flush(&self) -> Result<(), AppendError> {
        let late_refusal = self.packer.close_now();
        if let Some(flushed) = self.sender.flush(self.packer.writer) {
            acks::or_stopped(flushed.await)?;
        }
        late_refusal.map_or(Ok(()), Err)
    }

    /// Whether one of the appender's records has failed, or it has learned that its file was removed or that its token no
    /// longer allows appending. It then takes no more records, even if the cause passes, so that no record follows a gap.
    /// A new appender starts afresh.
    pub fn is_closed(&self) -> bool {
        self.packer.room.is_closed() || self.sender.has_fatal_error()
    }

    /// The error that [`append`](Self::append) gives, if the appender [is closed](Self::is_closed).
    pub fn closing_cause(&self) -> Option<Error> {
        self.is_closed().then(|| self.sender.closing_cause(self.packer.writer))
    }

    /// The error that an outstanding record would fail with if it timed out now.
    pub fn timeout_cause(&self) -> Error {
        self.sender.timeout_cause(self.packer.writer)
    }

    /// The id that readers see on this appender's records, as [`Record::writer`](crate::Record::writer).
    pub fn writer(&self) -> WriterId {
        self.writer
    }

    /// The id of the file that it appends to, which a rename doesn't change.
    pub fn file(&self) -> FileId {
        self.sender.file
    }

    /// The file as it was when this appender was opened.
    #[doc(hidden)]
    pub fn opened(&self) -> &Opened {
        &self.opened
    }

    /// The cluster's chunk size.
    pub fn chunk_size(&self) -> ChunkSize {
        self.sender.chunk_size
    }

    /// The length of the longest record that [`append`](Self::append) takes: 1 MiB, unless chunks are too small for that.
    pub fn max_record_bytes(&self) -> usize {
        self.sender.chunk_size.max_record_bytes()
    }
}

#[inline]
fn check_record(record: &NewRecord<'_>, chunk_size: ChunkSize) -> Result<(), Error> {
    let bytes = record.value.len();
    Error::check_record(bytes, chunk_size.max_record_bytes())?;
    if !record.is_plain() {
        if record.headers.iter().any(|(name, _)| name.is_empty()) {
            return Err(Error::Invalid("a header's name can't be empty".to_owned()));
        }
        // A pack's payload has one byte besides its records.
        let added = 1 + record.packed_bytes_max() - bytes;
        let limit = (MAX_PAYLOAD_BYTES - MAX_RECORD_BYTES).min(chunk_size.max_payload_bytes() - bytes);
        if added > limit {
            return Err(Error::Invalid(format!(
                "the record's key and headers take {added} bytes, which is over the limit of {limit}"
            )));
        }
    }
    Ok(())
}

impl Drop for Appender {
    fn drop(&mut self) {
        self.packer.detach();
    }
}

impl fmt::Debug for Appender {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Appender").field("file", &self.file()).field("writer", &self.writer).finish()
    }
}
