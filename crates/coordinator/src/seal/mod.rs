//! The end of a failover: bringing a provisional seal's chunks to three holders, and making it final (S11, S13). These are
//! state machines with no lock, clock or IO. Only placement and the jitter of a back-off draw random numbers.
//!
//! Nobody can read such a chunk until a holder has adopted it, or its uncommitted end until three have. So this work waits
//! for no grace period or budget, but only takes turns at the disks that it copies from.
//!
//! | Module | Decides |
//! |---|---|
//! | [`manager`], [`start_queue`] | When each seal begins. Those that somebody awaits go first |
//! | [`attempt`] | The steps of one seal, which are repeated until it is final |
//! | [`chunk`], [`adoptions`] | The next call for one of its chunks |
//! | [`evidence`] | Which disks have that chunk, and where its next copy comes from and goes |
//! | [`new_end`] | When a seal's end or its mark may move, for want of a disk |
//!
//! `repair::seal_driver` carries the actions out. The machines only propose, and the catalog checks each change.

mod adoptions;
mod attempt;
mod chunk;
mod evidence;
mod manager;
mod new_end;
mod start_queue;
mod unlisted_copies;

use std::collections::{BTreeSet, VecDeque};

use protocol::messages::chunkserver_control::Leg;
use protocol::{ChunkDigest, Handle, LeaseId, Refusal};
use runtime::Instant;

pub use self::manager::SealManager;
pub use self::start_queue::STARTING_SEALS_MAX;
use self::unlisted_copies::UnlistedCopies;
use crate::catalog::{AdoptReceipt, Catalog, DiskNumber, Housekeeping, Row};
use crate::recovery::strays::Strays;
use crate::repair::recent_writes::RecentWrites;
use crate::repair::{Config, CopyError, Demand, Move, NO_TARGET};
use crate::servers::ServerRegistry;

/// What the leader knows at the moment of an event.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub catalog: &'a Catalog,
    pub servers: &'a ServerRegistry,
    pub strays: &'a Strays,
    pub config: &'a crate::Config,
    pub now: Instant,
    /// Whether many leases are being announced, handed over or failed over.
    pub has_backlog: bool,
}

impl<'a> Context<'a> {
    fn repair(&self) -> &'a Config {
        &self.config.repair
    }
}

/// Work for the driver.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// A call ends with one [`Event`], unless it is cancelled first.
    Call(CallId, Call),
    /// Drop the call, or the turn that it was given.
    Cancel(CallId),
    /// Record whose Kafka batches the seal has, for as long as it is provisional (S13).
    ListBatches(LeaseId),
    /// A holder has the whole chunk, so none of its frames is unreadable.
    ClearAlarm(Handle),
    /// Have these disks checked for replicas that the seal left out.
    Audit([DiskNumber; 3]),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallId {
    serial: u64,
    pub lease: LeaseId,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Call {
    /// Ask a disk to verify its replica and take the seal's version. It ends with [`Event::Adopted`].
    Adopt(SealedChunk, DiskNumber),
    /// Ask the repair manager for a turn at a source. It ends with [`Event::Turn`].
    AwaitTurn(Demand),
    /// It ends with [`Event::Copied`].
    Copy(SealedChunk, CopyPlan),
    /// It ends with [`Event::Proposed`].
    Propose(Housekeeping),
    /// Seal a chunk again from its stale replicas, if it has no holder but the one that is `away`. The `answered` disks have
    /// failed to adopt it. It ends with [`Event::Resealed`].
    Reseal { chunk: SealedChunk, answered: BTreeSet<DiskNumber>, away: Option<DiskNumber> },
    /// Follow the frames that these disks have between them. It ends with [`Event::Searched`].
    Search(SealedChunk, Vec<DiskNumber>),
    /// Seal a chunk again from these disks, without frames that were never acknowledged. It ends with [`Event::Cut`].
    Cut(SealedChunk, Vec<DiskNumber>, CutAt),
}

/// A provisional chunk, as the catalog had it when a call was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SealedChunk {
    pub handle: Handle,
    pub row: Row,
    /// The disks of the lease's three replicas.
    pub lease_disks: [DiskNumber; 3],
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyPlan {
    pub to: Move,
    /// The disks that may have some of the chunk, in the order to try them.
    pub sources: Vec<DiskNumber>,
    pub route: Vec<Leg>,
    pub is_urgent: bool,
    /// The holders beside which another target would be placed, should this one stall.
    pub staying: Vec<DiskNumber>,
    pub earlier_failures: u32,
    /// The seal's rows once this copy counts, if it is the last. The seal is then finalized in the copy's own log entry.
    pub final_rows: Option<Vec<Row>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CutAt {
    /// After what the first of the disks verifies of this many bytes.
    Bytes(u32),
    Prefix(ChunkDigest),
}

/// How a [`Call`] turned out.
#[derive(Debug)]
pub enum Event {
    Adopted(Adoption),
    /// The turn at this source lasts until its call is cancelled.
    Turn(DiskNumber),
    Copied(Result<(), CopyError>),
    Proposed(Result<(), Refusal>),
    /// The error says what the second seal is waiting for.
    Resealed(Result<Resealing, String>),
    /// `None` if no frame is missing.
    Searched(Option<Stop>),
    /// Whether the chunk was cut.
    Cut(bool),
}

/// What a disk made of a request to adopt a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Adoption {
    Has(AdoptReceipt),
    Lacks(AdoptReceipt),
    /// It said neither yes nor no, as a disk does that has a bad sector or takes no writes.
    Refused,
    Silent,
}

#[derive(Debug)]
pub enum Resealing {
    Done,
    /// The seal stands, since a copy that takes this route through the partial replicas gets all of the chunk.
    Needless(Vec<Leg>),
}

/// A walk has come to a frame that none of its disks gave, and that one of them may have had.
#[derive(Debug)]
pub struct Stop {
    pub prefix: ChunkDigest,
    /// Every disk has answered, and none has a read error there that may pass.
    pub is_for_good: bool,
}

/// Why an attempt to finalize a seal failed, as `repair status` shows it.
#[derive(Debug, thiserror::Error)]
pub enum Stuck {
    #[error("a chunk changed while its seal was being finalized")]
    ChunkChanged,
    #[error("{NO_TARGET}")]
    NoTarget,
    #[error(transparent)]
    Copy(CopyError),
    #[error("a chunk has just been sealed again")]
    SealedAgain,
    #[error("a sealed chunk has yet to be merged from its partial replicas")]
    Unmerged,
    #[error("{0}")]
    SecondSealWaits(String),
    #[error(transparent)]
    Refused(Refusal),
}

/// The actions that the driver has yet to take.
#[derive(Default)]
struct Outbox {
    actions: VecDeque<Action>,
    last_serial: u64,
}

/// What one seal's machines work with, for one input.
struct Step<'a> {
    cx: Context<'a>,
    lease: LeaseId,
    is_awaited: bool,
    /// When this leader learned of the seal.
    known_since: Instant,
    recent_writes: &'a mut RecentWrites,
    unlisted_copies: &'a UnlistedCopies,
    outbox: &'a mut Outbox,
}

impl Step<'_> {
    fn call(&mut self, call: Call) -> CallId {
        self.outbox.last_serial += 1;
        let id = CallId { serial: self.outbox.last_serial, lease: self.lease };
        self.act(Action::Call(id, call));
        id
    }

    fn cancel(&mut self, calls: impl IntoIterator<Item = CallId>) {
        self.outbox.actions.extend(calls.into_iter().map(Action::Cancel));
    }

    fn act(&mut self, action: Action) {
        self.outbox.actions.push_back(action);
    }
}
