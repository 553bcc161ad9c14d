//! The Rust API of Tallyfs, a distributed file system for durable record append. It runs under any tokio runtime.
//!
//! Start with [`Client`]. `docs/guide/client.md` in the repository says how the client behaves when things fail, and
//! marks such as "(S8)" cite the numbered safety rules of its protocol document.
//!
//! # Appending
//!
//! [`Appender::append`] waits only for room in the queue, so a loop of them is pipelined and batched. Each gives an
//! [`Ack`], which resolves once the record is synced on three disks.
//!
//! ```no_run
//! use tallyfs_client::{AppendError, Client};
//!
//! # async fn example() -> Result<(), tallyfs_client::Error> {
//! let client = Client::connect(["10.0.0.1:7400".into()]).await?;
//! let clicks = client.appender("/queues/clicks").await?;
//!
//! for click in 0..1000 {
//!     clicks.append(format!("click {click}")).await?;
//! }
//! clicks.flush().await?;
//!
//! match clicks.append("one more").await?.await {
//!     Ok(offset) => println!("saved at {offset}"),
//!     Err(AppendError::Refused(why)) => println!("not in the file: {why}"),
//!     Err(AppendError::Unknown(why)) => println!("perhaps in the file: {why}"),
//! }
//! # Ok(()) }
//! ```
//!
//! # Reading
//!
//! A [`Reader`] gives each record once, and each writer's in order, wherever it starts.
//!
//! ```no_run
//! use tallyfs_client::{Client, ReadOptions, Start};
//!
//! # async fn example(client: Client, saved: Option<String>) -> Result<(), tallyfs_client::Error> {
//! let from = match saved {
//!     Some(cursor) => Start::Cursor(cursor.parse()?),
//!     None => Start::Beginning,
//! };
//! let options = ReadOptions { from, follow: true, ..ReadOptions::default() };
//! let mut reader = client.reader("/queues/clicks", options).await?;
//! while let Some(record) = reader.next().await? {
//!     println!("{} bytes at {}; resume from {}", record.data.len(), record.offset, reader.cursor());
//! }
//! # Ok(()) }
//! ```
//!
//! A batch job divides the file into [`Split`]s, which can be serialised and sent to its workers.
//!
//! ```no_run
//! # async fn example(client: tallyfs_client::Client) -> Result<(), tallyfs_client::Error> {
//! for split in client.splits("/queues/clicks", 256 << 20).await? {
//!     let mut reader = client.read_split(&split).await?;
//!     while let Some(record) = reader.next().await? {
//!         println!("{}", record.offset);
//!     }
//! }
//! # Ok(()) }
//! ```
//!
//! # Consuming
//!
//! A [`Consumer`] has the cluster keep its place, and can share a file's records with other workers.
//!
//! ```no_run
//! # use tallyfs_client::{Client, ConsumeOptions, Error, Record};
//! # async fn crawl(_: &[Record]) -> Result<(), Error> { Ok(()) }
//! # async fn example(client: Client) -> Result<(), Error> {
//! let options = ConsumeOptions { shared: true, follow: true, ..ConsumeOptions::default() };
//! let mut consumer = client.consumer("crawlers", "/crawl/urls", options).await?;
//! while let Some(batch) = consumer.next().await? {
//!     crawl(&batch.records).await?;
//!     batch.commit().await?;
//! }
//! # Ok(()) }
//! ```

#![deny(missing_docs)]

mod append;
mod change;
mod client;
mod config;
mod consume;
mod error;
mod file_set;
mod found_file;
mod lines;
mod locations;
mod parse_time;
mod read;
mod relayed;
mod snapshots;
mod time_leads;
mod trash;
mod width;

pub use append::{Ack, AppendOptions, Appender, Receipt};
// For the gateway and the Python package.
#[doc(hidden)]
pub use append::{BatchName, NumberedOutcome, PinnedLease, PinnedWriter, RecordLimits, Reservation};
pub use bytes::Bytes;
pub use change::Change;
pub use client::Client;
pub use config::Config;
pub use consume::{Batch, BatchReceipt, BatchRest, ConsumeOptions, Consumer, FilesConsumer};
pub use error::{AppendError, Error, ErrorKind};
#[doc(hidden)]
pub use found_file::FoundFile;
pub use lines::{Line, LineSplitter};
pub use locations::{ChunkState, Location};
pub use parse_time::parse_time;
pub use protocol::messages::consumers::ConsumerInfo;
pub use protocol::messages::housekeeping::TrashEntry;
pub use protocol::messages::namespace::{Entry, FileInfo, Opened};
pub use protocol::messages::numbers::FileNumbers;
pub use protocol::messages::snapshots::SnapshotInfo;
pub use protocol::messages::width::{Bucket, WidthInfo, WidthLimits};
pub use protocol::pack::{Compression, NewRecord};
pub use protocol::{Addr, ChunkSize, ClusterId, FileId, Offset, RecordNumber, Sequence, Token, WriterId};
// For the gateways.
#[doc(hidden)]
pub use relayed::{Absences, RelayedRequest};
pub use rpc::Credentials;
// For the Kafka port, which passes packs on as they are stored.
#[doc(hidden)]
pub use read::{Moment, StoredFrame};
// For the S3 port.
pub use read::{
    Cursor, FilesCursor, FilesReader, Gap, Headers, OnGap, ReadOptions, Reader, ReaderMemory, Record,
    RecordKind, SealWatch, Split, Start, Stop,
};
#[doc(hidden)]
pub use {found_file::Listed, read::objects};
