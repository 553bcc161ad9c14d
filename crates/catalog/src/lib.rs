//! The replicated state, and every way in which it changes. No IO, no clock and no randomness.
//!
//! No command does work that grows with leases or files that it doesn't name, and one that names many works through
//! them over several entries. A clone shares all its pages with the original, so a long scan runs on a clone, and holds
//! no lock.

mod amendments;
mod assignments;
mod batches;
mod byte_quotas;
mod chunk_table;
mod chunks;
mod clones;
mod command;
mod consumers;
mod cuts;
pub mod denials;
mod departures;
mod disk_seals;
mod epochs;
mod evicting_table;
mod failover_stats;
mod grants;
mod housekeeping;
mod kafka_beginnings;
mod kafka_claims;
mod kafka_configs;
mod kafka_departures;
mod kafka_ends;
mod kafka_offsets;
mod kafka_old_moves;
mod kafka_producer_ids;
mod kafka_rosters;
mod kafka_unread;
mod kafka_writers;
mod lease_index;
mod lease_table;
mod leases;
mod level;
mod losses;
mod lost_history;
mod mount_points;
mod namespace;
mod old_images;
mod page_format;
mod parts;
mod path_index;
mod path_limits;
mod pieces;
mod pins;
mod producers;
mod quotas;
mod request_dedup;
mod revisions;
mod rules;
mod seal_decision;
mod servers;
mod short_seals;
mod sizes;
mod snapshot;
mod stored_page;
mod suspensions;
pub mod tallies;
mod time_leads;
mod times;
mod token_secrets;
mod tokens;
mod topic_moves;
mod topics;
mod trimmed_stamps;
mod uptime;
mod verdicts;
mod width;
mod windows;
mod witness_panel;
#[cfg(test)]
mod work_tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, SystemTime};

use imbl::OrdMap;
use protocol::level::{Hint, Level, Since};
use protocol::messages::admin::Failover;
use protocol::messages::coding::CodingRule;
use protocol::messages::housekeeping::{Limits, Retention};
use protocol::messages::width::WidthLimits;
use protocol::{ChunkSize, DiskId, FileId, Incarnation, LeaderEpoch, LogIndex};
use serde::{Deserialize, Serialize};

pub use assignments::{AssignmentChanges, AssignmentSet};
pub use chunk_table::{ChunkTable, Holders, Row, Usage};
pub use chunks::Provisional;
pub use command::{Answer, Change, Command, LeaseTerms, Outcome, Proposal};
pub use consumers::{ConsumerPlace, ConsumerStep, RangeClaim};
pub use cuts::LastBatches;
pub use disk_seals::{Reopen, SealEnd};
pub use failover_stats::STORM_WINDOW;
pub use grants::MAX_LEASES_PER_SERVER;
pub use housekeeping::{
    AdoptReceipt, CatchUp, CodingGoal, FailedTail, Form, HolderChange, Holdings, Housekeeping, Kept,
    LEASE_COPIES_MAX, LeaseCopy, Leniency, PROMPT_SEAL_TIME_MAX, PieceChange, PlannedTrim, ReplicaState,
    Reseal, TrimCause, TrimHold, TrimStep,
};
pub use kafka_claims::{GroupClaim, PlaceGroup};
pub use kafka_writers::Fold;
pub use lease_index::LeaseCounts;
pub use leases::{Grant, Stage};
pub use namespace::{File, Node, NodeLocation, ROOT, Totals};
pub use parts::PartBytes;
pub use path_limits::MAX_PATH_DEPTH;
pub use pieces::Pieces;
pub use pins::AwaitedFiles;
pub use protocol::messages::housekeeping::Mode;
pub use seal_decision::{SealDecision, SealedChunk};
pub use servers::{Disk, DiskNumber, DiskState, Server, ServerNumber};
pub use tallies::{DecidedOrder, Numbering};
pub use trimmed_stamps::{LastStamp, TrimmedStamps};
pub use uptime::Uptime;
pub use verdicts::{ChunkStanding, Judgment, SearchContext, StoredChunk};
pub use width::Succession;
pub use witness_panel::{PanelMember, WitnessPanel, WitnessPanels, WitnessState};

/// What all members must agree on. Given to `init`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    pub chunk_size: ChunkSize,
    /// How long a lease lasts without a renewal (S3).
    pub lease_duration: Duration,
    /// How long a server may be missing before its chunks are copied elsewhere.
    pub repair_delay: Duration,
    /// How long a removed file can be brought back (S20).
    pub trash_retention: Duration,
    /// What the cluster's nodes may send and store. Only finalizing an upgrade changes it.
    pub level: Hint<1, Level>,
}

impl Settings {
    /// How long a primary may take a renewal to last, if its clock runs slow (S3).
    pub fn lease_duration_max(&self) -> Duration {
        self.lease_duration * 9 / 8
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            chunk_size: ChunkSize::DEFAULT,
            lease_duration: Duration::from_secs(10),
            repair_delay: Duration::from_secs(5 * 60),
            trash_retention: Duration::from_secs(24 * 60 * 60),
            level: Level::NEWEST.into(),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Catalog {
    head: Head,
    /// The leader epochs that have ended, by the index of each one's last command.
    epochs: OrdMap<LogIndex, LeaderEpoch>,
    servers: servers::Servers,
    old_images: old_images::OldImages,
    mount_points: mount_points::MountPoints,
    namespace: namespace::Namespace,
    answers: request_dedup::Answers,
    batches: batches::Batches,
    consumers: consumers::Consumers,
    set_consumers: consumers::SetConsumers,
    moves: departures::Moves,
    directory_places: evicting_table::EvictingTable<protocol::messages::consumers::DirectoryPlace>,
    producers: producers::Producers,
    kafka_offsets: kafka_offsets::KafkaOffsets,
    kafka_departures: kafka_departures::KafkaDepartures,
    kafka_producer_ids: kafka_producer_ids::ProducerIdBlocks,
    kafka_claims: kafka_claims::KafkaClaims,
    kafka_ends: kafka_ends::KafkaEnds,
    kafka_rosters: kafka_rosters::KafkaRosters,
    kafka_beginnings: kafka_beginnings::KafkaBeginnings,
    kafka_writers: kafka_writers::KafkaWriters,
    leases: lease_table::Leases,
    concurrent: lease_table::ConcurrentLeases,
    provisional: lease_table::ProvisionalSeals,
    windows: windows::Windows,
    /// For each disk, the last entry that told it to discard a replica of a chunk that is in the table (S20).
    last_discards: OrdMap<DiskNumber, LogIndex>,
    /// The same for pieces. It is kept apart, since coding discards replicas all the time on the disks that make pieces.
    last_piece_discards: OrdMap<DiskNumber, LogIndex>,
    coding_rules: rules::Rules<CodingRule, { snapshot::CODING_RULE }>,
    retentions: rules::Rules<Retention, { snapshot::RETENTION }>,
    trash_origins: rules::Rules<housekeeping::undeleted_rules::TrashOrigin, { snapshot::TRASH_ORIGIN }>,
    width_rules: rules::Rules<WidthLimits, { snapshot::WIDTH_RULE }>,
    revisions: revisions::Revisions,
    time_leads: time_leads::TimeLeads,
    kafka_configs: kafka_configs::ConfigTable,
    tokens: tokens::Tokens,
    /// Leases that ended with no fault: by a hand-over, or with their file's removal.
    planned_move_count: u64,
    ledgers: quotas::Ledgers,
    byte_settings: byte_quotas::ByteSettings,
    byte_rules: rules::Rules<protocol::messages::quotas::ByteLimit, { snapshot::BYTE_RULE }>,
    sizes: sizes::Sizes,
    table: ChunkTable,
    tallies: tallies::Tallies,
    pins: pins::Pins,
    verdicts: verdicts::Verdicts,
    /// Derived from the leases and the namespace, and so not in a snapshot.
    lease_index: lease_index::LeaseIndex,
    /// The token whose request is being applied.
    caller: quotas::Owner,
    /// What the command being applied has done so far.
    changes: Vec<Change>,
}

/// The catalog's counters and small values, which are one part of a snapshot.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Head {
    settings: Settings,
    applied: LogIndex,
    epoch: Option<LeaderEpoch>,
    /// The proposer's time of day at the last command, since the Unix epoch.
    clock: Duration,
    uptime: Uptime,
    last_file: FileId,
    file_count: u64,
    last_server: ServerNumber,
    last_disk: DiskNumber,
    /// Disks with later numbers have yet to be filled by rebalancing.
    rebalanced_through: Option<DiskNumber>,
    limits: Limits,
    failover_count: u64,
    /// Newest first.
    failovers: VecDeque<Failover>,
    /// How many failovers began in each recent second of uptime.
    failovers_by_second: BTreeMap<u64, u64>,
    file_tokens: tokens::FileTokens,
    lost_history: lost_history::LostHistory,
    last_grant: Option<protocol::LogPosition>,
    /// The last process at each address to have been refused for having a copy of a running disk, and that disk.
    refused_clones: BTreeMap<protocol::Addr, (Incarnation, DiskId)>,
    /// The latest disks to have moved, oldest first, each with the silent process that it was taken from.
    displaced: Since<1, VecDeque<(DiskId, Incarnation)>>,
    clock_differences: Since<1, times::ClockDifferences>,
    settled: Since<2, Option<times::Settled>>,
    witness_panels: Since<2, WitnessPanels>,
    /// The highest commit mark that a writer has shown beyond each seal.
    short_seals: Since<2, BTreeMap<protocol::LeaseId, protocol::Offset>>,
}

/// Marks a visit to a node or a lease, so that tests can count the work of a request.
fn count_visit() {
    #[cfg(test)]
    work_tests::count_visit();
}

impl Catalog {
    pub fn settings(&self) -> &Settings {
        &self.head.settings
    }

    pub fn chunk_size(&self) -> ChunkSize {
        self.head.settings.chunk_size
    }

    pub fn table(&self) -> &ChunkTable {
        &self.table
    }

    /// The cluster's uptime at the last command.
    pub fn uptime(&self) -> Uptime {
        self.head.uptime
    }

    /// The cluster's time of day at the last command.
    pub fn now(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + self.head.clock
    }
}
