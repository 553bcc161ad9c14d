//! The replicas on one disk. This crate's `README.md` has the layout.
//!
//! Every append goes into one log, in commit groups that all the disk's replicas share, and is drained into its
//! replica's own file unless reads would gain little by that. A replica's handle and version are in its file's name. The store knows
//! nothing of leases or of other servers: it is told what to append, which version to take and what to delete, and it
//! says that a thing is done only once a power cut could no longer undo it.
//!
//! | Layer | Modules | |
//! |---|---|---|
//! | Formats | `layout`, `identity`, `log` | What the bytes and names on the disk mean |
//! | Decisions | `state` | All that is known of the disk, and what it does next. No IO, lock or clock |
//! | The owner | `disk`, `chores` | Holds that state, and gives each call its turn |
//! | Procedures | `append`, `births`, `read`, `scan`, `lost_frames`, `seal`, `receive`, `pieces`, `quarantine`, `damage_list`, `lengths`, `stamp`, `log_home`, `upkeep`, `recovery` | The calls to the disk, in the order that makes a crash harmless |
//!
//! Any call may run beside any other, and a caller that stops waiting leaves nothing half done.

mod append;
mod births;
mod chores;
mod config;
mod damage_list;
mod directory_sync;
mod disk;
mod error;
mod identity;
mod inspect;
mod inspect_pieces;
mod layout;
mod lengths;
mod log;
mod log_home;
mod lost_frames;
mod orphaned_log;
mod owner;
mod pieces;
mod quarantine;
mod read;
mod receive;
mod recovery;
mod scan;
mod seal;
mod span;
mod stamp;
mod state;
mod store;
mod upkeep;
mod verbatim;

pub use config::Config;
pub use error::{OpenError, StoreError};
pub use identity::{RECORD_BYTES as IDENTITY_RECORD_BYTES, disk_named_in};
pub use inspect::{
    DiskInspection, InspectError, Inspection, ReplicaInspection, ReplicaLayout, inspect, inspect_frames,
    inspect_frames_from, inspect_layout, inspect_replica,
};
pub use inspect_pieces::{PieceInspection, inspect_piece, join_pieces, piece_at};
pub use layout::{
    CHUNKS, INCOMING, LOG, PIECES, QUARANTINE, ReplicaName, STAMP, SegmentId, birth_mark_in, identity_path,
    replica_at, replica_path,
};
pub use log::{Extent, SectorSums, Table};
pub use log_home::{find as log_home, is_pointer as is_log_pointer};
pub use orphaned_log::{OrphanedLog, disks_with_logs};
pub use owner::Owner;
use owner::check_owner;
pub use pieces::{IncomingPiece, Pieces, piece_path};
pub use receive::Incoming;
pub use recovery::{extents_in_index, extents_in_segment};
pub use state::{Appended, ReplicaInfo};
pub use store::{NewAppend, SMALL_PIECE_BYTES, Store};
pub use verbatim::Verbatim;
