//! The cluster's level, which says what its nodes may send and store.
//!
//! Each release adds one level, and also runs at the one before. A cluster stays at its level until an operator
//! finalizes the upgrade, so that its nodes can be upgraded one at a time, and taken back. What was stored at any older
//! level is still read, and such a cluster is migrated when it starts.
//!
//! Postcard has no tags, so a decoder must know which fields are there. Serde has no way to pass that down, so it is held
//! in a thread-local while a value is encoded or decoded.

use std::cell::Cell;
use std::fmt;
use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

use crate::{Access, Refusal, Rights};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Level(pub u8);

impl Level {
    /// The first release's level.
    pub const OLDEST: Self = Self(0);
    /// The oldest level at which this release sends, answers or decides anything.
    pub const OLDEST_RUNNING: Self = Self(2);
    /// This release's level, at which a new cluster starts.
    pub const NEWEST: Self = Self(4);

    pub fn has(self, feature: Feature) -> bool {
        self >= feature.level()
    }

    /// Refuses a feature that this level lacks, with the command that turns it on.
    pub fn require(self, feature: Feature) -> Result<(), Refusal> {
        if self.has(feature) {
            return Ok(());
        }
        Err(not_finalized(feature))
    }

    /// The number that a stored format has at this level, given the number that it had at level 0.
    pub fn format(self, first: u16) -> u16 {
        first + u16::from(self.0)
    }

    /// The level at which a stored format has this number, unless this program can't read that format.
    pub fn of_format(format: u32, first: u16) -> Option<Self> {
        let level = Self(format.checked_sub(first.into())?.try_into().ok()?);
        (level <= Self::NEWEST).then_some(level)
    }
}

/// The refusal of something that the cluster's level lacks.
pub fn not_finalized(what: impl fmt::Display) -> Refusal {
    Refusal::Invalid(format!(
        "{what} can't be used until the cluster's upgrade is finished; run `tallyfs upgrade finalize`"
    ))
}

/// The refusal of a request that was sent below the cluster's level. Every release can decode it.
pub fn too_old() -> Refusal {
    Refusal::Invalid(
        "the cluster has been upgraded to a newer release of Tallyfs than this program's; upgrade this program"
            .to_owned(),
    )
}

/// [`too_old`], as the kind of refusal that an old program does least harm with. An old gateway passes `Invalid` on as a 400,
/// on which shippers drop their batches. But an old reader that follows a file would wait out `Unavailable` in silence.
pub fn too_old_for(access: Access<'_>) -> Refusal {
    match access {
        Access::File(Rights::READ, _) => too_old(),
        _ => Refusal::Unavailable(too_old().to_string()),
    }
}

/// Why this program won't talk to a coordinator that runs below [`Level::OLDEST_RUNNING`].
pub const OUTDATED_CLUSTER: &str = "it runs at the level of 0.2.0 or earlier, and this release can't run beside it; either \
    upgrade the cluster to 0.3.0 and finalize that first, or stop every node and then start them all with this release";

impl fmt::Display for Level {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Everything that waits for a level. A variant's uses are its gates, which lets a later release find them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Feature {
    /// Frames may hold packs, and records over 256 KiB.
    #[error("keys, headers, compression and records over 256 KiB")]
    Packs,

    /// A producer's newest run fences its earlier ones (S23).
    #[error("producers' epochs")]
    ProducerEpochs,

    /// The catalog keeps the places of consumers, and the claims of pools (T11, T12).
    #[error("consumers")]
    Consumers,

    /// Many leases share each log entry and each call of a failover or a grant.
    #[error("failing leases over together")]
    LeaseGroups,

    /// On flash, long extents stay in a disk's log, and are listed on the disk instead of in memory.
    #[error("writing once on flash")]
    Shelf,

    /// Chunkservers save the log position of each confirmed change (S19).
    #[error("witnesses")]
    Witnesses,

    /// The catalog records how new each disk is, and so knows an old image of it (S10).
    #[error("the ages of disks")]
    DiskAges,

    /// A disk that returns with more than a seal has it reopened, and readers are told of that and of accepted losses (S11).
    #[error("amendments")]
    Amendments,

    /// The catalog numbers each file's records (T1 to T7).
    #[error("record numbers")]
    Numbers,

    /// Tokens and directories have quotas on bytes, and a file that is using up its chunk indices gets short ranges.
    #[error("quotas on bytes")]
    ByteQuotas,

    /// Primaries stamp frames, and the catalog knows the time of day of its rows (T10).
    #[error("reads by time")]
    Times,

    /// Files can be pinned as they are, and trims then leave their rows in the table (T13).
    #[error("snapshots")]
    Snapshots,

    /// Cold chunks can be stored as nine pieces instead of three replicas (S24).
    #[error("erasure coding")]
    Coding,

    /// A disk that was given to its clone goes back to the process that had it.
    #[error("giving a disk back")]
    DisplacedDisks,

    /// One of a server's disks can be emptied while the others stay in service.
    #[error("draining one disk")]
    DiskDrains,

    /// Retention waits for seals, and a trim to a cursor for the file's slowest writer (W8).
    #[error("holding back trims")]
    HeldTrims,

    /// The catalog knows which of a lease's processes have certainly stopped, and whether its primary gave a last commit mark (S10, S13).
    #[error("telling restarts from clones")]
    ProvedStops,

    /// The alarm for lost history is in the catalog, and so outlasts its leader (S19).
    #[error("recording the alarm for lost history")]
    RecordedAlarm,

    /// The catalog names the few servers that witness changes (S19).
    #[error("panels of witnesses")]
    WitnessPanels,

    /// A backup says which leases reported to it (S19).
    #[error("restoring a lease that took no record")]
    ReportsToBackups,

    /// The wait for a lease to run out goes on through elections (S3).
    #[error("timing a lease across elections")]
    InheritedExpiry,
    /// A writer's commit mark counts even after a seal, and no reopening is forgotten (S11).
    #[error("keeping evidence against seals")]
    ShortSeals,

    /// A consumer can be run only by the token that it belongs to (T11).
    #[error("consumers that belong to a token")]
    OwnedConsumers,

    /// Heartbeats bring the chunkservers' clocks, which decide whether the cluster's time of day may go back (T10).
    #[error("checking the leader's clock")]
    ClockVotes,

    /// A request for a producer's epoch is refused if a later one has been granted (S23).
    #[error("refusing late requests for epochs")]
    DatedRegistrations,

    /// A snapshot's log entry lists the files that the leader has waited for (T13).
    #[error("listing a snapshot's files in its entry")]
    AwaitedSnapshots,

    /// The catalog keeps the offsets that a second seal took back, for readers that resume there (S13).
    #[error("remembering what a second seal cut")]
    KnownCuts,

    /// The catalog remembers who committed the batches that changed hands, so that it can answer a resent commit (T11, T12).
    #[error("remembering who committed a batch")]
    KnownCommitters,

    /// A consumer's place comes with a list of the latest records that it has committed (T11).
    #[error("listing a consumer's committed records")]
    CommittedRecords,

    /// A numbered batch's retry follows its file through a rename (S23).
    #[error("retries across a rename")]
    BatchAliases,

    /// The catalog remembers what has lately been moved out of each directory.
    #[error("finding files that have left a directory")]
    Departures,

    /// The entry that finalizes an upgrade numbers no old record, since a loss may be about to be accepted (T7).
    #[error("numbering after finalizing")]
    NumberingAfterFinalizing,

    /// A consumer is excused a trim that takes only what it has committed (T6).
    #[error("excusing consumers a trim")]
    PassedTrims,

    /// Each file records how new its trimmed chunks and its losses were, so that a window of time knows if it lacks them (T10).
    #[error("telling a window of its trimmed records")]
    TimesOfTrims,

    /// Numbers leap at every frame that is given up on, and no new consumer begins beyond a loss (T5).
    #[error("stopping at lost records that had no numbers")]
    UnnumberedLosses,

    /// A client can learn the largest record before it has a file.
    #[error("asking for the chunk size")]
    ChunkSizeRequests,

    /// The catalog keeps the members of Kafka's groups, so that they outlive a gateway (K6).
    #[error("keeping Kafka groups' members")]
    KafkaRosters,

    /// A file that returns to a topic's name is known by its earlier offsets too (K5).
    #[error("earlier offsets of a topic")]
    EarlierOffsets,

    /// A Kafka producer's batches are found under its earlier tokens (K2).
    #[error("replacing a Kafka producer's token")]
    KafkaTokens,

    /// A crowd of new Kafka producers pushes out none that may still be retrying (K4).
    #[error("keeping Kafka's producers in a full table")]
    KeptKafkaWriters,

    /// The trash records the rules that each entry inherited, and `undelete` brings them back.
    #[error("bringing back directories' rules")]
    UndeletedRules,

    /// A server's maintenance is timed by the cluster's uptime.
    #[error("timing maintenance by uptime")]
    MaintenanceByUptime,

    /// A disk that is made on the bare mount point of a missing one begins drained.
    #[error("keeping data off bare mount points")]
    DrainedStandIns,

    /// `fsck` reads the files in the trash.
    #[error("checking the trash")]
    TrashChecks,

    /// A server that changes its address isn't counted as one more that has joined (S19).
    #[error("telling moved servers from new ones")]
    MovedServers,

    /// A disk shows that it can give up on a frame before the loss is noted (S10).
    #[error("dry runs of giving up")]
    GiveUpDryRuns,

    /// A server can ask whether a disk is gone for good, and then removes that disk's separate log.
    #[error("removing the logs of dead disks")]
    OrphanedLogs,

    /// A file can be purged out of the directory that it was removed with.
    #[error("purging part of a removed directory")]
    PurgesInsideTheTrash,

    /// A trim can take the first chunks of a lease that was open when history was lost (S19).
    #[error("trimming part of a restored lease")]
    TrimsOfAbandonedLeases,

    /// A restored catalog can list the pieces that it finds of a chunk, though there are fewer than nine (S19).
    #[error("taking back fewer than nine pieces")]
    TakenBackPieces,

    /// No trim takes a chunk that readers or Kafka's producers would go wrong without (W8).
    #[error("guarding every trim")]
    GuardedTrims,

    /// A retention rule can leave one of its limits to the directories above.
    #[error("retention rules that inherit a limit")]
    InheritedLimits,

    /// A chunk that can be read takes no new holder on a disk that is being drained, and a drain follows its disks.
    #[error("refusing copies onto draining disks")]
    ClosedDrains,

    /// Retention waits until a seal is final (W8).
    #[error("holding back retention for provisional seals")]
    RetentionAfterFinalSeals,

    /// A topic gets its retention in the entry that makes it.
    #[error("making a topic with its retention")]
    TopicsWithRetention,

    /// A compacted topic's partition goes on keeping everything if it comes back from the trash without its topic (K9).
    #[error("bringing back what compaction kept")]
    UndeletedCompaction,

    /// A resent frame may give its bound as a chunk's index, and so has room for a stamp at any offset (T10).
    #[error("stamps on all resent records")]
    ChunkBounds,

    /// A consumer's place is lowered whenever a lease settles short of it, and a group's commit excuses no trim (T11).
    #[error("checking consumers' places")]
    CheckedPlaces,

    /// A Kafka partition's last record may be a dead frame whose earlier copy has been trimmed (V7).
    #[error("ending a partition after a record that lost its first copy")]
    PartedEnds,

    /// After a late seal the leader decides what retention keeps, and the log refuses none of its trims (W8).
    #[error("letting retention go on after a late seal")]
    CatchUps,

    /// The leader judges each resent frame once, and the catalog keeps the verdict for every reader.
    #[error("judging duplicates once")]
    Verdicts,

    /// A holder can find the frame for a byte of an S3 object.
    #[error("reading files as S3 objects")]
    Objects,

    /// The catalog remembers removals, and renames within a directory too, and numbers each move by its entry of the log.
    #[error("following files through renames and removals")]
    Renames,

    /// Only a lease with a window stores resends, and a later writer asks the leader.
    #[error("windows for resends")]
    ResendWindows,

    /// A final seal is never reopened.
    #[error("seals that never change")]
    FinalSeals,

    /// A loss is one range of offsets, which no read starts in or crosses.
    #[error("losses as ranges")]
    LossRanges,

    /// A trim separates no resend from its first copy, and keeps the last stamp of what it drops.
    #[error("trims that change no answer")]
    OrderlyTrims,

    /// A topic that loses its file has ended.
    #[error("ending topics")]
    EndedTopics,

    /// A Kafka producer's id belongs to one token, and its batches to one range of offsets.
    #[error("Kafka producers that belong to a token")]
    ProducerIdBlocks,

    /// A token can have several secrets, and retire the older ones.
    #[error("renewing tokens")]
    TokenRenewals,

    /// The log refuses a snapshot whose name one above or beneath it has. Until then only the leader does.
    #[error("refusing a snapshot that would shadow another")]
    UnshadowedSnapshots,

    /// The catalog keeps the configs that Kafka's clients set, besides retention.
    #[error("Kafka's configs other than retention")]
    KafkaConfigs,

    /// The catalog knows how far the times of each file's records are ahead of their stamps (K8).
    #[error("searching for records whose times are ahead")]
    TimeLeads,

    /// A disk on a bare mount point begins drained even if its server has a new address, and none of its disks.
    #[error("keeping data off a moved server's bare mount points")]
    MovedStandIns,

    /// A disk's log keeps a pool of files that are all filler, and its sectors' checksums outlast a restart.
    #[error("a pool of segments")]
    FilledSegments,

    /// On a spinning disk, the log shows that a replica has begun, and its file's name is synced later.
    #[error("replicas that are born in the log")]
    Births,

    /// A lease's servers answer its clients' questions, and renew their file tokens.
    #[error("guides")]
    Guides,

    /// Coordinators that have no leader keep leases live (S3).
    #[error("stays")]
    Stays,

    /// The consumer of a directory or a pattern has one owner, one epoch and a ledger. A cursor keeps all of its own ledger.
    #[error("managing the consumer of a directory")]
    SetConsumers,

    /// Primaries and the leader refuse a gateway's request whose sender may have given up on it (S25).
    #[error("fencing relayed requests")]
    Fences,

    /// A numbered batch's retry finds its file though its path has none (S23).
    #[error("retries to a path that has no file")]
    BatchFiles,

    /// A group's note has every offset that a move has left behind, and a consumer shows that a seek has moved it (K7).
    #[error("stopping every group that a move leaves behind")]
    UnreadOffsets,
}

impl Feature {
    /// The first level that has the feature.
    pub fn level(self) -> Level {
        match self {
            Self::UnshadowedSnapshots => Level(4),
            Self::Packs
            | Self::ProducerEpochs
            | Self::Consumers
            | Self::LeaseGroups
            | Self::Shelf
            | Self::Witnesses
            | Self::DiskAges
            | Self::Amendments
            | Self::Numbers
            | Self::ByteQuotas
            | Self::Times
            | Self::Snapshots
            | Self::Coding
            | Self::DisplacedDisks
            | Self::DiskDrains
            | Self::HeldTrims => Level(1),
            Self::OwnedConsumers
            | Self::ClockVotes
            | Self::DatedRegistrations
            | Self::AwaitedSnapshots
            | Self::KnownCuts
            | Self::KnownCommitters
            | Self::CommittedRecords
            | Self::BatchAliases
            | Self::Departures
            | Self::NumberingAfterFinalizing
            | Self::PassedTrims
            | Self::TimesOfTrims
            | Self::UnnumberedLosses
            | Self::ChunkSizeRequests
            | Self::KafkaRosters
            | Self::EarlierOffsets
            | Self::KafkaTokens
            | Self::KeptKafkaWriters
            | Self::UndeletedRules
            | Self::MaintenanceByUptime
            | Self::DrainedStandIns
            | Self::TrashChecks
            | Self::MovedServers
            | Self::GiveUpDryRuns
            | Self::OrphanedLogs
            | Self::PurgesInsideTheTrash
            | Self::TrimsOfAbandonedLeases
            | Self::TakenBackPieces
            | Self::GuardedTrims
            | Self::RecordedAlarm
            | Self::WitnessPanels
            | Self::ReportsToBackups
            | Self::InheritedExpiry
            | Self::InheritedLimits
            | Self::ProvedStops
            | Self::ShortSeals
            | Self::ClosedDrains
            | Self::RetentionAfterFinalSeals => Level(2),
            Self::TopicsWithRetention | Self::UndeletedCompaction => Level(4),
            Self::ChunkBounds | Self::CheckedPlaces => Level(4),
            Self::PartedEnds | Self::CatchUps => Level(4),
            Self::Verdicts
            | Self::Objects
            | Self::Renames
            | Self::ResendWindows
            | Self::FinalSeals
            | Self::LossRanges
            | Self::OrderlyTrims
            | Self::EndedTopics
            | Self::TimeLeads
            | Self::Guides
            | Self::MovedStandIns
            | Self::FilledSegments
            | Self::Births
            | Self::KafkaConfigs
            | Self::TokenRenewals
            | Self::Stays
            | Self::ProducerIdBlocks => Level(3),

            Self::SetConsumers | Self::Fences | Self::BatchFiles => Level(4),
            Self::UnreadOffsets => Level(4),
        }
    }
}

thread_local!(static CURRENT: Cell<Level> = const { Cell::new(Level::NEWEST) });

/// Runs `work`, which encodes or decodes values, at `level`.
pub fn at<T>(level: Level, work: impl FnOnce() -> T) -> T {
    let outer = CURRENT.replace(level);
    let result = work();
    CURRENT.set(outer);
    result
}

fn has_reached(level: u8) -> bool {
    CURRENT.get() >= Level(level)
}

/// A field that level `N` added. Below that level it takes no bytes and decodes as its default, and encoding any other
/// value fails.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Since<const N: u8, T>(pub T);

/// Like [`Since`], but below level `N` any value is dropped. It suits statistics, and whatever else an older program
/// can do without.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Hint<const N: u8, T>(pub T);

/// Marks a variant or a request that level `N` added. It takes no bytes, and can't be encoded or decoded below that level.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Added<const N: u8>;

impl<const N: u8, T: Serialize + Default + PartialEq> Serialize for Since<N, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !has_reached(N) && self.0 != T::default() {
            return Added::<N>.serialize(serializer);
        }
        Hint::<N, _>(&self.0).serialize(serializer)
    }
}

impl<const N: u8, T: Serialize> Serialize for Hint<N, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if has_reached(N) { self.0.serialize(serializer) } else { serializer.serialize_unit() }
    }
}

impl<const N: u8> Serialize for Added<N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !has_reached(N) {
            return Err(ser::Error::custom(format_args!("the value needs level {N}")));
        }
        serializer.serialize_unit()
    }
}

impl<'de, const N: u8> Deserialize<'de> for Added<N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !has_reached(N) {
            return Err(de::Error::custom(format_args!("the value needs level {N}")));
        }
        <()>::deserialize(deserializer).map(|()| Self)
    }
}

macro_rules! added_field {
    ($($wrapper:ident),*) => {$(
        impl<'de, const N: u8, T: Deserialize<'de> + Default> Deserialize<'de> for $wrapper<N, T> {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if has_reached(N) {
                    return T::deserialize(deserializer).map(Self);
                }
                <()>::deserialize(deserializer).map(|()| Self::default())
            }
        }

        impl<const N: u8, T> From<T> for $wrapper<N, T> {
            fn from(value: T) -> Self {
                Self(value)
            }
        }

        impl<const N: u8, T> Deref for $wrapper<N, T> {
            type Target = T;

            fn deref(&self) -> &T {
                &self.0
            }
        }

        impl<const N: u8, T> DerefMut for $wrapper<N, T> {
            fn deref_mut(&mut self) -> &mut T {
                &mut self.0
            }
        }
    )*};
}

added_field!(Since, Hint);
