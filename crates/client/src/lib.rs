//! The Rust API of Tallyfs.

mod append;
mod client;
mod error;
mod locate;
mod read;
mod tuning;

pub use append::{Ack, AppendOptions, Appender};
pub use bytes::Bytes;
pub use client::Client;
pub use error::{AppendError, Error, ErrorKind};
pub use locate::{ChunkState, Location};
pub use protocol::messages::namespace::{Entry, FileFacts, Opened};
pub use protocol::{Addr, ChunkSize, FileId, Offset, Sequence, WriterId};
pub use read::{Cursor, ReadOptions, Reader, Record, RecordKind, Split, Start};
pub use tuning::Tuning;
