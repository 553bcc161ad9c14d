//! The words that every part of Tallyfs shares: ids, frames and messages. No IO.
//!
//! The rules cited throughout as S1, S2 and so on are in `docs/protocol.md`.

mod access;
mod chunk;
pub mod frame;
mod ids;
pub mod inventory;
mod lease;
pub mod messages;
mod path;
mod principal;
mod refusal;
pub mod vitals;
mod warrant;
pub mod wire;

pub use access::{Access, Rights, Role};
pub use chunk::{Chunk, ChunkSize, Handle, Holder, Summary};
pub use ids::{
    Addr, ChunkIndex, ClusterId, Decision, DiskId, FileId, Incarnation, LogIndex, Nonce, Offset, Reign,
    Sequence, TokenId, Version, WriterId,
};
pub use lease::{Lease, LeaseId, Seat};
pub use path::{BadPath, FilePath, MAX_PATH_BYTES};
pub use principal::Principal;
pub use refusal::Refusal;
pub use warrant::{BadToken, Fingerprint, Pass, PassRules, Secret, Token, TokenKey, Warrant};
pub use wire::Request;
