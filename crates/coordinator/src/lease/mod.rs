//! The life of a lease at the leader, as state machines. Nothing here has a lock, a clock, randomness or IO.
//!
//! The catalog says which [`Stage`](crate::catalog::Stage) each lease is in. Its [`lifecycle`] does what that stage calls
//! for, and proposes the next: an [`announcement`], a rotation, a hand-over, or a [`failover`] that ends in a [`seal`].
//! The [`LeaseManager`] owns one for each lease. It takes events in `handle_*`, and gives out work from `poll_action` and
//! `poll_timeout`, which `service::leases` carries out.

pub(crate) mod age;
mod announcement;
mod assignments;
mod failover;
mod failover_queue;
mod failure_reports;
pub mod hand_over;
mod heartbeats;
mod heir;
mod lifecycle;
mod manager;
pub mod offers;
mod progress;
mod quiet_files;
pub mod seal;
mod width_limits;

use std::time::Duration;

use protocol::messages::chunkserver_control::{Fence, FenceReply};
use protocol::{Addr, FileId, Incarnation, LeaseId};
use runtime::Instant;

pub use self::failover_queue::Waiter;
pub use self::manager::LeaseManager;
use self::seal::{SealDecision, SealInput};
use crate::Config;
use crate::catalog::{Catalog, Command, DiskNumber, ServerNumber, Uptime};
use crate::servers::{ServerRegistry, ServerState};

/// What the leader knows at the moment of an event.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub catalog: &'a Catalog,
    pub servers: &'a ServerRegistry,
    pub config: &'a Config,
    pub now: Instant,
    pub uptime: Uptime,
    /// Every renewal by an earlier leader was asked for before this (S3).
    pub inherited_renewal: Instant,
    /// Whether no stay has kept a lease live that would otherwise have run out at this time (S3).
    pub has_no_stay_past: &'a dyn Fn(Instant) -> bool,
    /// Who is waiting for a change to this file.
    pub waiter: &'a dyn Fn(FileId) -> Waiter,
}

impl Context<'_> {
    fn server_state(&self, incarnation: Incarnation) -> Option<&ServerState> {
        self.servers.state_of(self.catalog.server_of_incarnation(incarnation)?)
    }
}

/// Work for the driver.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Lease(LeaseId, LeaseAction),
    /// Propose this once. If it is refused, its cause will be seen again.
    Propose(Command),
    /// Propose these in turn, and then call [`LeaseManager::handle_progress_recorded`].
    RecordProgress(Vec<Command>),
}

/// Work for one lease. A *call* ends with an [`Event`], unless it is cancelled first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LeaseAction {
    Call(Call),
    CancelCalls,
    /// Propose a move to another stage. The catalog shows whether it commits, and [`Event::Refused`] if it doesn't.
    Propose(Command),
    /// Place the lease's successors, and propose its seal with them. If that fails, say [`Event::DecisionRefused`].
    Seal(SealDecision),
    /// Propose to skip the lease (S12). If that fails, say [`Event::DecisionRefused`].
    Skip,
    /// Count the lease's failure against its servers. Each comes with whether it is the suspect.
    Penalize {
        servers: Vec<(ServerNumber, bool)>,
        granted: Instant,
    },
    /// Wake those who wait for the lease, which clients may now be told of.
    Announced,
    /// Have these disks checked for replicas beyond the seal.
    Audit([DiskNumber; 3]),
    /// The lease is sealed, and nothing more will be asked for it.
    Forgotten,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Call {
    /// Send `NotifyLease`.
    Notify {
        slot: usize,
        addr: Addr,
        timeout: Duration,
    },
    /// Wait for a round of the leader's quorum.
    ConfirmQuorum,
    Fence {
        slot: usize,
        addr: Addr,
        request: Fence,
    },
    /// Find how much of each chunk these disks hold between them (S10).
    Merge {
        input: SealInput,
        disks: Vec<DiskNumber>,
    },
}

/// How a [`LeaseAction`] turned out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Notified {
        slot: usize,
        is_acknowledged: bool,
    },
    QuorumConfirmed,
    /// `None` if the call failed.
    Fenced {
        slot: usize,
        reply: Option<FenceReply>,
    },
    /// `None` while the result can't be known.
    Merged(Option<seal::Merged>),
    Refused,
    DecisionRefused,
}
