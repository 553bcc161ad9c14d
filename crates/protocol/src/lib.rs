//! The types that every part of Tallyfs shares: ids, frames and messages. No IO.
//!
//! The rules cited throughout as S1, S2 and so on are in `docs/protocol.md` and `docs/recovery.md`.

mod access;
mod authorization;
mod chunk;
pub mod coding;
mod committed_records;
pub mod frame;
mod ids;
pub mod inventory;
mod lease;
pub mod level;
pub mod messages;
pub mod pack;
mod path;
mod path_pattern;
mod principal;
mod refusal;
pub mod stats;
mod time_of_day;
pub mod verdict;
mod walker;
pub mod wire;
mod writer_run;

pub use access::{Access, Rights, Role};
pub use authorization::{
    Authorization, BadToken, FileToken, FileTokenRules, Fingerprint, NodeKey, RenewalTicket, Secret, Token,
    TokenKey,
};
pub use chunk::{Chunk, ChunkDigest, ChunkSize, Coding, Handle, Holder};
pub use committed_records::{COMMITTED_RUNS_MAX, CommittedRecords};
pub use ids::{
    Addr, ChunkIndex, ClusterId, DiskId, FileId, Incarnation, LeaderEpoch, LogIndex, LogPosition, Nonce,
    Offset, RecordNumber, Sequence, TokenId, Version, WriterId,
};
pub use lease::{ConcurrentLease, Lease, LeaseId, ReplicaSlot};
pub use path::{BadPath, FilePath, MAX_PATH_BYTES, shell_word};
pub use path_pattern::PathPattern;
pub use principal::Principal;
pub use refusal::Refusal;
pub use time_of_day::TimeOfDay;
pub use wire::Request;
pub use writer_run::WriterRun;
