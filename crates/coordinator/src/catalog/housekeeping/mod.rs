//! The commands of repair, retention and the operator: all that happens to a chunk after it is recorded.

mod holders;
mod preview;
mod reseal;
mod retention;
mod service;
mod trash;

use protocol::messages::housekeeping::{Keep, Limits, Mode, Retention};
use protocol::{Addr, DiskId, FileId, FilePath, Handle, LeaseId, Nonce, Refusal};
use serde::{Deserialize, Serialize};

pub use holders::{Proof, Replica, Revision};
pub use reseal::Reseal;

use super::{Answer, Catalog, DiskNumber, Row, Uptime};

/// Variants are stored by position, so new ones go at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Housekeeping {
    /// Changes who holds chunks. Each revision stands or falls by itself, and the first refusal is the answer.
    Revise(Vec<Revision>),
    /// Decides that a disk can do without these replicas, as far as the rules allow (S20).
    Condemn {
        disk: DiskNumber,
        handles: Vec<Handle>,
    },
    /// Three holders have confirmed each of these, which are all of the lease's provisional chunks (S13).
    Settle {
        lease: LeaseId,
        rows: Vec<Row>,
    },
    Reseal(Reseal),

    /// Like the next two, it drops `at_most` chunks or files, so that no entry holds up a lease.
    Trim {
        file: FileId,
        keep: Keep,
        at_most: u32,
    },
    /// Trims each file by its retention.
    Expire {
        files: Vec<FileId>,
        at_most: u32,
    },
    /// Dooms these entries of the trash, and goes on freeing all that is doomed.
    Purge {
        trash: Vec<(Uptime, FileId)>,
        at_most: u32,
    },
    Undelete {
        nonce: Nonce,
        node: FileId,
        to: FilePath,
    },
    SetRetention {
        path: FilePath,
        retention: Option<Retention>,
    },

    SetMode {
        addr: Addr,
        mode: Mode,
    },
    Forget(Vec<DiskId>),
    SetLimits(Limits),
    /// The disks after this one are to be filled from the others. `None` means all of them.
    BalancedTo(Option<DiskNumber>),
}

impl Catalog {
    pub(super) fn keep_up(&mut self, command: Housekeeping) -> Result<Answer, Refusal> {
        match command {
            Housekeeping::Revise(revisions) => self.revise(&revisions)?,
            Housekeeping::Condemn { disk, handles } => return Ok(self.condemn(disk, &handles)),
            Housekeeping::Settle { lease, rows } => self.settle(lease, &rows)?,
            Housekeeping::Reseal(reseal) => self.reseal(&reseal)?,

            Housekeeping::Trim { file, keep, at_most } => return self.trim(file, keep, at_most),
            Housekeeping::Expire { files, at_most } => return Ok(self.expire(&files, at_most)),
            Housekeeping::Purge { trash, at_most } => return Ok(self.purge(&trash, at_most)),
            Housekeeping::Undelete { nonce, node, to } => {
                return self.once(nonce, |it| it.undelete(node, &to));
            }
            Housekeeping::SetRetention { path, retention } => self.set_retention(&path, retention)?,

            Housekeeping::SetMode { addr, mode } => self.set_mode(&addr, mode)?,
            Housekeeping::Forget(disks) => disks.into_iter().for_each(|disk| self.forget(disk)),
            Housekeeping::SetLimits(limits) => self.head.limits = limits,
            Housekeeping::BalancedTo(disk) => self.head.balanced_to = disk,
        }
        Ok(Answer::Done)
    }

    pub fn limits(&self) -> Limits {
        self.head.limits
    }

    /// Whether the disk joined a cluster that had data already, and has yet to be given its share.
    pub fn is_newcomer(&self, disk: DiskNumber) -> bool {
        Some(disk) > self.head.balanced_to
    }
}

/// The catalog has moved on since the command was decided.
fn overtaken(what: &str) -> Refusal {
    Refusal::Unavailable(what.to_owned())
}
