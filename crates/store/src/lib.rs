//! The replicas on one disk. `docs/reference/chunk-format.md` has the layout.
//!
//! A replica is one file that holds exactly its chunk's frames, with its handle and version in its name. The
//! store knows nothing of leases or of other servers: it is told what to append, which version to take and what
//! to delete, and it says that a thing is done only once a power cut could no longer undo it. Small appends get
//! there by way of a journal, which all the replicas share.
//!
//! Any call may run beside any other, and a caller that stops waiting leaves nothing half done.

mod append;
mod capacity;
mod chunk_locks;
mod config;
mod directory_sync;
mod error;
mod give_up;
mod health;
mod identity;
mod inspect;
mod journal;
mod layout;
mod meter;
mod open;
mod quarantine;
mod read;
mod receive;
mod replica_table;
mod seal;
mod sectors;
mod store;
mod verify;
mod watchdog;

pub use append::Syncing;
pub use config::Config;
pub use error::{OpenError, StoreError};
pub use identity::{RECORD_BYTES as IDENTITY_RECORD_BYTES, disk_named_in};
pub use inspect::{DiskInspection, InspectError, Inspection, ReplicaInspection, inspect, inspect_frames};
pub use journal::{JournalEntry, journal_entries};
pub use layout::{
    CHUNKS, INCOMING, QUARANTINE, identity_path, incomplete_path, is_kept_segment, parse_replica_name,
    replica_at, replica_path, segment_paths,
};
pub use receive::Incoming;
pub use replica_table::ReplicaInfo;
pub use store::{Appended, Store};
