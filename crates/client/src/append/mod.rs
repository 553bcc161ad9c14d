//! Appending. [`writer`] and [`route`] decide, [`sender`] moves the bytes, and [`supervisor`] keeps the time.

mod acks;
mod flood;
mod route;
mod sender;
mod supervisor;
#[cfg(test)]
mod tests;
mod writer;

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use protocol::messages::tokens::GetWriterId;
use protocol::{Access, ChunkSize, FileId, Rights, WriterId};
use tokio::sync::{Semaphore, oneshot};

pub use self::acks::Ack;
use self::acks::AckSender;
use self::sender::FileSender;
pub(crate) use self::sender::FileSenders;
use crate::{AppendError, Client, Error};

/// What a record counts for beyond its payload, so that the number of tiny ones is bounded too.
const RECORD_OVERHEAD_BYTES: usize = 256;

#[derive(Clone, Debug)]
pub struct AppendOptions {
    /// Create the file, and the directories above it, if they are missing.
    pub create: bool,
    /// How long a record is retried before its [`Ack`] fails.
    pub give_up_after: Duration,
    /// [`Appender::append`] waits while this much has no outcome yet.
    pub max_outstanding_bytes: usize,
}

impl Default for AppendOptions {
    fn default() -> Self {
        Self { create: true, give_up_after: Duration::from_secs(60), max_outstanding_bytes: 16 << 20 }
    }
}

/// One writer of one file. Its records reach the file in the order appended, through any failure (S8).
///
/// It is bound to the file, not to its name. Records that are outstanding when it is dropped are still sent.
pub struct Appender {
    sender: Arc<FileSender>,
    /// The id that it sends, and the one that the primary stores for that, which differ under a token.
    sent_writer: WriterId,
    writer: WriterId,
    chunk_size: ChunkSize,
    give_up_after: Duration,
    room: Arc<Semaphore>,
    room_bytes: usize,
}

impl Client {
    /// Opens a file for appending, and creates it if it is missing.
    pub async fn appender(&self, path: &str) -> Result<Appender, Error> {
        self.appender_with(path, AppendOptions::default()).await
    }

    pub async fn appender_with(&self, path: &str, options: AppendOptions) -> Result<Appender, Error> {
        let opened = self.open(path, options.create).await?;
        let writer = WriterId(runtime::random());
        let preparing = self.prepare(Access::File(Rights::APPEND, opened.file), self.config().timeout);
        let (prepared, stored_writer) =
            futures::future::join(preparing, self.stored_writer(opened.file, writer)).await;
        let stored_writer = prepared.and(stored_writer)?;
        let room_bytes = options.max_outstanding_bytes.clamp(1, Semaphore::MAX_PERMITS);
        let room = Arc::new(Semaphore::new(room_bytes));
        Ok(Appender {
            sender: FileSender::attach(self, &opened, writer, room.clone()),
            sent_writer: writer,
            writer: stored_writer,
            chunk_size: opened.chunk_size,
            give_up_after: options.give_up_after,
            room,
            room_bytes,
        })
    }

    async fn stored_writer(&self, file: FileId, writer: WriterId) -> Result<WriterId, Error> {
        if !self.has_token() {
            return Ok(writer);
        }
        Ok(self.shared.coordinators.call(&GetWriterId { file, writer }, self.config().timeout).await?)
    }
}

impl Appender {
    /// Queues a record, waiting only for room. The [`Ack`] tells what became of it.
    ///
    /// If this fails or is cancelled, the record was not queued.
    pub async fn append(&self, data: impl Into<Bytes>) -> Result<Ack, Error> {
        let data = data.into();
        Error::check_record(data.len(), self.max_record_bytes())?;
        let room = self.room_bytes.min(data.len() + RECORD_OVERHEAD_BYTES) as u32;
        let permit = self.room.acquire_many(room).await.expect("it is never closed");
        let (outcome_sender, outcome) = oneshot::channel();
        let ack = AckSender { outcome: outcome_sender, room };
        let sequence = self.sender.append(self.sent_writer, data, self.give_up_after, ack)?;
        permit.forget();
        Ok(Ack { sequence, outcome })
    }

    /// Waits for the outcome of every record queued so far. Fails if any since the last flush did, and with
    /// [`AppendError::Unknown`] if any of those is in doubt.
    pub async fn flush(&self) -> Result<(), AppendError> {
        self.sender.flush(self.sent_writer).await.unwrap_or_else(|_| Err(acks::stopped()))
    }

    /// Whether it has learned that its file was removed, or is beyond its token's reach. It then takes no more
    /// records, even if that is undone, so that none follows a gap unnoticed. A new appender starts afresh.
    pub fn is_closed(&self) -> bool {
        self.sender.has_fatal_error()
    }

    /// The error that an outstanding record would fail with if its time ran out now.
    pub fn timeout_cause(&self) -> Error {
        self.sender.timeout_cause()
    }

    /// The id that readers see on its records.
    pub fn writer(&self) -> WriterId {
        self.writer
    }

    pub fn file(&self) -> FileId {
        self.sender.file
    }

    pub fn chunk_size(&self) -> ChunkSize {
        self.chunk_size
    }

    pub fn max_record_bytes(&self) -> usize {
        self.chunk_size.max_record_bytes()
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
