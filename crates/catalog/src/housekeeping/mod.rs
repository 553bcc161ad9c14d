//! The commands of repair, retention and the operator: all that happens to a chunk after it is recorded.

mod coding_rules;
mod counted_bytes;
mod decommission;
mod drop_preview;
mod expiry;
mod failed_tails;
mod holders;
mod holdings;
mod kept;
mod lease_copies;
mod orderly_trims;
mod piece_holders;
mod provisional_seals;
mod resend_horizon;
mod retention;
mod trash;
mod trim_holds;
mod trim_limit;
pub(crate) mod undeleted_rules;

use std::time::{Duration, SystemTime};

use protocol::inventory::Item;
use protocol::level::Added;
use protocol::messages::coding::SetCoding;
use protocol::messages::housekeeping::{DrainDisk, Keep, Limits, Mode, SetRetention, TrimTo};
use protocol::messages::layout::DeclareRetryTime;
use protocol::{Addr, DiskId, FileId, FilePath, Handle, LeaseId, LogIndex, Nonce, Refusal};
use serde::{Deserialize, Serialize};

pub use coding_rules::{CodingGoal, Form};
pub use expiry::{CatchUp, PROMPT_SEAL_TIME_MAX};
pub use failed_tails::FailedTail;
pub use holders::{AdoptReceipt, HolderChange, ReplicaState};
pub use holdings::Holdings;
pub use kept::Kept;
pub use lease_copies::{LEASE_COPIES_MAX, LeaseCopy};
pub use orderly_trims::{Leniency, PlannedTrim, TrimCause, TrimStep};
pub use piece_holders::PieceChange;
pub use provisional_seals::Reseal;
pub(super) use retention::DroppedChunks;
pub(super) use trash::PURGING;
pub use trim_holds::TrimHold;

use super::{Answer, Catalog, DiskNumber, Row, Uptime};

/// Variants are stored by position, so new ones go at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Housekeeping {
    /// Changes who holds chunks. Each change succeeds or fails by itself, and the first refusal is the answer.
    ChangeHolders(Vec<HolderChange>),
    /// Has a disk discard those of these replicas that the rules allow (S20).
    InvalidateReplicas {
        disk: DiskNumber,
        handles: Vec<Handle>,
    },
    /// Finalizes a seal. Three holders have confirmed each of `rows`, which are all of the lease's provisional chunks
    /// (S13).
    FinalizeSeal {
        lease: LeaseId,
        rows: Vec<Row>,
    },
    Reseal(Reseal),

    /// Drops a file's oldest chunks. Like the next two, it drops at most `chunks_max` chunks or files, so that no
    /// entry holds up a lease.
    Trim {
        file: FileId,
        keep: Keep,
        chunks_max: u32,
    },
    /// Trims each file by its retention.
    Expire {
        files: Vec<FileId>,
        chunks_max: u32,
    },
    /// Marks these entries of the trash for purging, and goes on freeing all that is marked.
    Purge {
        trash: Vec<(Uptime, FileId)>,
        chunks_max: u32,
    },
    Undelete {
        nonce: Nonce,
        seen: LogIndex,
        node: FileId,
        to: FilePath,
    },
    SetRetention(SetRetention),

    SetMode {
        addr: Addr,
        mode: Mode,
    },
    Forget(Vec<DiskId>),
    SetLimits(Limits),
    /// The disks after this one are to be filled from the others. `None` means all of them.
    SetRebalancedThrough(Option<DiskNumber>),
    /// Remembers that a trim has found its file at its path. It drops nothing, which is left to `Trim`.
    BeginTrim(TrimTo),
    /// Puts a server back in service, if it is still under the maintenance that was to end at `until`.
    EndMaintenance {
        addr: Addr,
        until: SystemTime,
    },
    /// Records that a disk has a copy of a skipped lease's chunks.
    AddLeaseCopy {
        lease: LeaseId,
        copy: LeaseCopy,
    },
    DeclareRetryTime(DeclareRetryTime),

    SetCoding(SetCoding),
    /// Like `ChangeHolders`, for the pieces of coded chunks (S24).
    ChangePieces(Added<1>, Vec<PieceChange>),
    /// Like `InvalidateReplicas`, for pieces as an audit has listed them.
    InvalidatePieces {
        added: Added<1>,
        disk: DiskNumber,
        items: Vec<Item>,
    },
    DrainDisk(DrainDisk),

    /// Takes the place of `Trim` and `Expire`, whose files keep no stamps.
    PlannedTrims(Added<3>, Vec<PlannedTrim>),
    /// Lets readers have all of the provisional seal with this version, since each of the lease's disks has it or is destroyed (S13).
    RaiseMark(Added<3>, LeaseId, protocol::Version),
    /// A disk has come back with the frames that a seal lacks, up to this offset (S11).
    NoteLateFrames(Added<3>, LeaseId, protocol::Offset),
    /// Numbers the records of a provisional seal that ends at its commit mark (T2).
    NumberSeal(Added<3>, LeaseId),
    /// A writer has proved this commit mark of a lease whose seal is provisional (S13).
    RaiseCommit(Added<3>, LeaseId, protocol::Offset),
    /// Each file's readers have waited this long for a chunk's servers, and the next leader is to let them catch up too (W8).
    HoldRetention(Added<4>, Vec<(FileId, Duration)>),
}

impl Catalog {
    pub(super) fn apply_housekeeping(&mut self, command: Housekeeping) -> Result<Answer, Refusal> {
        match command {
            Housekeeping::ChangeHolders(changes) => self.change_holders(&changes)?,
            Housekeeping::InvalidateReplicas { disk, handles } => {
                return Ok(self.invalidate_replicas(disk, &handles));
            }
            Housekeeping::SetCoding(request) => self.set_coding(request)?,
            Housekeeping::ChangePieces(_, changes) => self.change_pieces(changes)?,
            Housekeeping::InvalidatePieces { disk, items, .. } => {
                return self.invalidate_pieces(disk, &items);
            }
            Housekeeping::FinalizeSeal { lease, rows } => self.finalize_seal(lease, &rows)?,
            Housekeeping::Reseal(reseal) => self.reseal(&reseal)?,
            Housekeeping::RaiseMark(_, lease, version) => self.raise_mark(lease, version)?,
            Housekeeping::NumberSeal(_, lease) => self.tally_committed_seal(lease),
            Housekeeping::RaiseCommit(_, lease, mark) => self.raise_commit(lease, mark),
            Housekeeping::NoteLateFrames(_, lease, until) => self.note_late_frames(lease, until),
            Housekeeping::AddLeaseCopy { lease, copy } => self.add_lease_copy(lease, copy)?,

            Housekeeping::Trim { file, keep, chunks_max } => return self.trim(file, keep, chunks_max),
            Housekeeping::Expire { files, chunks_max } => return Ok(self.expire(&files, chunks_max)),
            Housekeeping::HoldRetention(_, waits) => self.hold_retentions(waits),
            Housekeeping::PlannedTrims(_, trims) => return self.apply_planned_trims(trims),
            Housekeeping::Purge { trash, chunks_max } => return Ok(self.purge(&trash, chunks_max)),
            Housekeeping::Undelete { nonce, seen, node, to } => {
                return self.apply_once(nonce, |it| it.undelete(node, &to, seen));
            }
            Housekeeping::SetRetention(request) => self.set_retention(request)?,
            Housekeeping::DeclareRetryTime(request) => self.raise_retry_time(request.file, request.time)?,

            Housekeeping::SetMode { addr, mode } => self.set_mode(&addr, mode)?,
            Housekeeping::DrainDisk(request) => self.drain_disk(&request)?,
            Housekeeping::Forget(disks) => disks.into_iter().for_each(|disk| self.forget(disk)),
            Housekeeping::SetLimits(limits) => self.head.limits = limits,
            Housekeeping::SetRebalancedThrough(disk) => self.head.rebalanced_through = disk,
            Housekeeping::BeginTrim(TrimTo { nonce, path, file, start, .. }) => {
                return self.apply_once(nonce, |it| {
                    it.check_may_trim(&path, file).map(|()| Answer::TrimTo(file, start))
                });
            }
            Housekeeping::EndMaintenance { addr, until } => self.end_maintenance(&addr, until)?,
        }
        Ok(Answer::Done)
    }

    pub fn limits(&self) -> Limits {
        self.head.limits
    }

    /// Whether the disk joined a cluster that had data already, and has yet to be given its share.
    pub fn is_awaiting_rebalance(&self, disk: DiskNumber) -> bool {
        Some(disk) > self.head.rebalanced_through
    }
}

/// The refusal of a command that was decided on an older state of the catalog.
fn stale_command(what: &str) -> Refusal {
    Refusal::Unavailable(what.to_owned())
}
