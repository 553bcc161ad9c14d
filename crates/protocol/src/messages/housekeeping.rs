//! Operator to coordinator: servers, repair, retention and the trash.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use super::changes::Once;
use super::heartbeat::DiskHealth;
use crate::{Addr, DiskId, FileId, FilePath, Handle, LogIndex, Nonce, Offset, Rights};

const HEARTBEAT_WAIT_MAX: Duration = Duration::from_secs(5);
/// Giving up reads and writes a whole replica, on a disk that may take seconds over each bad sector.
pub const GIVE_UP_WAIT_MAX: Duration = Duration::from_secs(60);

requests! {
    720: ListServers => Vec<ServerInfo>, |_| Observer, reads super::REPORT_BYTES;
    721: Once<SetMode> => (), |_| Admin, once nonce;
    722: Once<Forget> => (), |_| Admin, waits HEARTBEAT_WAIT_MAX, once nonce;
    723: GetRepairInfo => RepairInfo, |_| Observer, reads super::REPORT_BYTES;
    724: Once<SetLimits> => (), |_| Admin, once nonce;
    725: Once<Rebalance> => (), |_| Admin, once nonce;
    726: TrimTo => Offset, |it| Path(Rights::ADMIN, &it.path), waits TrimTo::VERDICT_WAIT_MAX, once nonce;
    727: Once<SetRetention> => (), |it| Path(Rights::ADMIN, &it.change.path), once nonce;
    728: GetRetention => Option<RetentionInfo>, |it| Path(Rights::READ, &it.path), reads 0;
    729: ListTrash => TrashPage, |it| Path(Rights::ADMIN, &it.within), reads super::PATHS_BYTES;
    730: Undelete => (), |it| Move(&it.path, &it.to), once nonce;
    731: EmptyTrash => (), |it| Path(Rights::ADMIN, &it.within), repeatable "each key names one removal";
    732: PreviewDrop => DropPreview, |it| match it {
        PreviewDrop::Trim(Trim { path, .. }) => Path(Rights::ADMIN, path),
        PreviewDrop::SetRetention { path, .. } => Path(Rights::ADMIN, path),
        PreviewDrop::Rename { from, to } | PreviewDrop::Undelete { from, to } => Move(from, to),
    }, waits HEARTBEAT_WAIT_MAX, reads 0;
    733: GiveUp => (), |_| Admin, waits GIVE_UP_WAIT_MAX, repeatable "it names the frame, and is refused unless a seal waits for it";
    734: Once<DrainDisk> => (), |_| Admin, once nonce;
    737: MeasureTrashFromAbove => u64, |it| Path(Rights::ANY, &it.path), reads 0;
    738: ListTrashFiles => super::namespace::FilesPage, |it| Path(Rights::ADMIN, &it.within), reads super::PATHS_BYTES;
    739: LocateInTrash => super::layout::Layout, |it| File(Rights::ADMIN, it.locate.file), reads super::LAYOUT_BYTES;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListServers;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerInfo {
    pub addr: Addr,
    pub rack: String,
    pub mode: Mode,
    /// How long the server has been missing, or `None` while it is up.
    pub silent_for: Option<Duration>,
    /// The unsealed leases in which it has a replica.
    pub leases: u64,
    /// How many of those are from before it last started. It can't hand those over, and they wait for their seals.
    pub earlier_leases: u64,
    /// If it is being drained, the first few seals and audits that this is waiting for, a sentence each.
    /// Under maintenance, it may have [`Self::OTHER_COPIES`].
    pub drain_waits_for: Vec<String>,
    pub disks: Vec<DiskInfo>,
}

impl ServerInfo {
    /// What a server under maintenance waits for before it can be stopped. Clients look for these very words.
    pub const OTHER_COPIES: &str =
        "its chunks to be readable without the servers that are down or under maintenance";
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskInfo {
    pub disk: DiskId,
    /// As last reported to this leader.
    pub health: Option<DiskHealth>,
    pub total_bytes: u64,
    pub free_bytes: u64,
    /// How many replicas the chunk table has on this disk, with the stale ones that provisional seals keep (S13).
    pub replicas: u64,
    pub replica_bytes: u64,
    /// The sum of the rates of its leases.
    pub load_bytes_per_second: u64,
    /// How long batches have lately waited for it, if there were any.
    pub delay: Option<Duration>,
    /// 100 if it is like its peers, and more if its delay is longer than its load explains.
    pub slowness_percent: u32,
    /// If this disk alone is being drained, the unsealed leases that still have a replica on it.
    pub leases_to_drain: crate::level::Hint<1, Option<u64>>,
    /// The missing disk on whose bare mount point this one was made.
    pub stands_in_for: crate::level::Hint<2, Option<DiskId>>,
}

/// A server that isn't in service gets no new leases or copies, and hands over the leases that it has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    #[default]
    InService,
    /// Its replicas move elsewhere.
    Draining,
    /// The server may be away until then without its replicas being copied.
    Maintenance { until: SystemTime },
}

/// Refused if it would leave too few servers in service to hold three replicas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetMode {
    pub addr: Addr,
    pub mode: Mode,
}

/// Begins or calls off the drain of one disk. Refused for the last of a server's disks that is in service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrainDisk {
    pub added: crate::level::Added<1>,
    pub addr: Addr,
    pub disk: DiskId,
    pub is_draining: bool,
}

/// Declares one of a server's disks destroyed, or all of them (S10). Refused for a disk that is working.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forget {
    pub addr: Addr,
    pub disk: Option<DiskId>,
}

/// Gives up on one disk's replica of a chunk, so that its seal stops waiting for an [`UnreadableFrame`] (S10). Refused
/// unless the seal is waiting for such a frame there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GiveUp {
    pub handle: Handle,
    pub disk: DiskId,
    /// The frame's offset, so that a resend gives up on no later frame.
    pub offset: Offset,
    /// Without this, it is refused for a frame that is known to have been acknowledged.
    pub even_if_acknowledged: bool,
}

/// A frame that a seal is waiting for: this disk can't read it or has it rotten, and no other has it (S10).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnreadableFrame {
    pub path: String,
    pub handle: Handle,
    /// Where the frame begins in its file.
    pub offset: Offset,
    pub addr: Addr,
    pub disk: DiskId,
    /// It is below a reported commit mark, so no seal may end before it. Other frames may have been acknowledged too.
    pub is_committed: bool,
    /// Its bytes can be read, and are wrong. Waiting won't mend that, but a disk that was thought lost may have the frame.
    pub is_rotten: bool,
    /// The disk has no frame here, but it is an old image, so there may have been one.
    pub is_past_old_image: crate::level::Hint<1, bool>,
}

impl UnreadableFrame {
    pub fn give_up(&self) -> GiveUp {
        GiveUp { handle: self.handle, disk: self.disk, offset: self.offset, even_if_acknowledged: false }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetRepairInfo;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairInfo {
    pub replication: ReplicationStats,
    /// Seals that three holders have yet to confirm (S13).
    pub provisional_seals: u64,
    pub copies_under_way: u64,
    /// Disks that have yet to be audited, or that hold replicas to be discarded.
    pub disks_to_reconcile: u64,
    pub rebalancing: bool,
    pub limits: Limits,
    pub totals: RepairTotals,
    /// Why chunks that need work aren't getting it, and how many each reason holds up.
    pub stuck: Vec<(String, u64)>,
    /// The first thousand of the frames that seals are waiting for.
    pub unreadable_frames: Vec<UnreadableFrame>,
}

/// Counts of chunks. One chunk may be in several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicationStats {
    pub chunks: u64,
    /// Fewer than three good replicas, or nine good pieces, are within reach.
    pub under_replicated: u64,
    /// Only one replica is, or only six pieces.
    pub one_copy: u64,
    pub unavailable: u64,
    /// Under-replicated, but left alone while their servers may yet return.
    pub in_grace: u64,
    /// On a draining server.
    pub to_drain: u64,
    /// In fewer racks than they could be.
    pub to_spread: u64,
    /// Replicated, and due to be coded.
    pub to_code: crate::level::Hint<1, u64>,
    /// Coded, and due to go back to replicas.
    pub to_uncode: crate::level::Hint<1, u64>,
    /// On three disks that are all in one rack, though the cluster has several.
    pub in_one_rack: crate::level::Hint<4, u64>,
    /// In two racks, though the cluster has more.
    pub in_two_racks: crate::level::Hint<4, u64>,
}

impl std::ops::AddAssign for ReplicationStats {
    fn add_assign(&mut self, other: Self) {
        *self = Self {
            chunks: self.chunks + other.chunks,
            under_replicated: self.under_replicated + other.under_replicated,
            one_copy: self.one_copy + other.one_copy,
            unavailable: self.unavailable + other.unavailable,
            in_grace: self.in_grace + other.in_grace,
            to_drain: self.to_drain + other.to_drain,
            to_spread: self.to_spread + other.to_spread,
            to_code: (*self.to_code + *other.to_code).into(),
            to_uncode: (*self.to_uncode + *other.to_uncode).into(),
            in_one_rack: (*self.in_one_rack + *other.in_one_rack).into(),
            in_two_racks: (*self.in_two_racks + *other.in_two_racks).into(),
        };
    }
}

/// What the present leader has done since it was elected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairTotals {
    pub copies: u64,
    pub copied_bytes: u64,
    pub failed_copies: u64,
    /// Excess replicas that were verified and reused, in place of a copy.
    pub adopted: u64,
    pub discarded: u64,
    pub scrubbed_bytes: u64,
}

/// Budgets for repair, rebalancing and scrubbing, in bytes a second. `None` is no limit. Zero stops all but
/// the copying of chunks that are down to one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// Into each server, and again out of it.
    pub server: Option<u64>,
    /// Into each rack, and again out of it.
    pub rack: Option<u64>,
    pub cluster: Option<u64>,
}

impl Limits {
    pub const NONE: Self = Self { server: None, rack: None, cluster: None };
}

impl Default for Limits {
    fn default() -> Self {
        Self { server: Some(100_000_000), rack: Some(1_000_000_000), cluster: Some(20_000_000_000) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetLimits(pub Limits);

/// Evens out what all disks hold. New disks are filled without being asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rebalance;

/// How much of a file a caller wants to keep. It is no request, since what it would drop grows with the file. A
/// [`PreviewDrop`] works out an offset for it, and a [`TrimTo`] drops what is below that (S22).
///
/// Only whole chunks go, and none above an open lease, so more is kept than was asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trim {
    pub path: FilePath,
    /// The id of the file that the caller found at `path`. No other file is trimmed (S20).
    pub file: FileId,
    pub keep: Keep,
}

impl Trim {
    /// The request that drops what `preview` counted for this trim, and nothing else.
    pub fn as_previewed(&self, preview: &DropPreview, nonce: Nonce) -> TrimTo {
        let is_forced = matches!(self.keep, Keep::OnlyFrom(..)).into();
        TrimTo {
            nonce,
            path: self.path.clone(),
            file: self.file,
            start: preview.start,
            is_forced,
            kept_from: (*preview.kept_from).into(),
        }
    }
}

/// Drops a file's chunks below `start` for good, and answers with where the file now starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrimTo {
    pub nonce: Nonce,
    pub path: FilePath,
    /// The id of the file that the caller found at `path`. No other file is trimmed (S20).
    pub file: FileId,
    /// The [`DropPreview::start`] of a [`Trim`]. No later append can have an offset below it.
    pub start: Offset,
    /// Whether that trim was to keep [`Keep::OnlyFrom`] an offset.
    pub is_forced: crate::level::Since<3, bool>,
    /// Its [`DropPreview::kept_from`]. A verdict that has come since the preview may keep more for the sake of those records.
    pub kept_from: crate::level::Since<3, Offset>,
}

impl TrimTo {
    /// The leader waits this long for the verdicts that a trim needs. After a failover, a window takes over ten seconds to close.
    pub const VERDICT_WAIT_MAX: Duration = Duration::from_secs(15);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Keep {
    From(Offset),
    Within(Retention),
    /// Like `From`, but more stays if a cut there could leave a writer's records out of order, as with `Within` (W8).
    InOrderFrom(crate::level::Added<2>, Offset),
    /// Like `From`, but nothing more stays for the sake of resends or of Kafka's log, so later records may be hidden (W8).
    OnlyFrom(crate::level::Added<3>, Offset),
}

/// How much of a file to keep. A chunk goes as soon as either limit lets it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// Counted from when the chunk was finished.
    pub age: Option<Duration>,
    pub bytes: Option<u64>,
    /// The limit that a rule leaves to the directories above, as a Kafka topic does with a config that it lacks.
    pub inherits: crate::level::Since<2, Option<RetentionLimit>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RetentionLimit {
    Age,
    Bytes,
}

impl Retention {
    pub const fn new(age: Option<Duration>, bytes: Option<u64>) -> Self {
        Self { age, bytes, inherits: crate::level::Since(None) }
    }

    pub fn has_limit(&self) -> bool {
        self.age.is_some() || self.bytes.is_some()
    }

    /// Whether this rule keeps every chunk that `other` does.
    pub fn keeps_as_much_as(self, other: Self) -> bool {
        self.age.unwrap_or(Duration::MAX) >= other.age.unwrap_or(Duration::MAX)
            && self.bytes.unwrap_or(u64::MAX) >= other.bytes.unwrap_or(u64::MAX)
    }

    /// What this rule comes to in a directory that keeps `above`.
    #[must_use]
    pub fn beneath(self, above: Self) -> Self {
        match *self.inherits {
            None => self,
            Some(RetentionLimit::Age) => Self { age: above.age, ..self },
            Some(RetentionLimit::Bytes) => Self { bytes: above.bytes, ..self },
        }
    }
}

/// A directory's retention applies to each file beneath it that has none nearer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetRetention {
    pub path: FilePath,
    /// The id of what the caller found at `path`. Nothing else gets the rule (S20).
    pub node: FileId,
    /// `None` goes back to that of the directories above. One with no limits keeps everything.
    pub retention: Option<Retention>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetRetention {
    pub path: FilePath,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionInfo {
    pub retention: Retention,
    pub set_on: FilePath,
    /// The rule on `set_on`, or the one that it inherits a limit from, is from before a loss of history, and has been neither
    /// resumed nor set again (S19).
    pub is_suspended: crate::level::Hint<2, bool>,
    /// The path is in a compacted topic, where the rule does nothing (K9).
    pub is_compacted: crate::level::Hint<3, bool>,
    /// Why the first few files at or beneath the path have more than their rules say. Below level 4 only `Status` tells.
    pub holds: crate::level::Hint<4, Option<Vec<String>>>,
}

impl RetentionInfo {
    /// Each sentence about a hold has this, and then the file's path.
    pub const HOLD_PREFIX: &str = "the retention of ";

    /// Refuses a rule that repeats a limit of the suspended one that it replaces or overrides. A new rule is in force at once,
    /// and its caller may only have copied that limit.
    pub fn check_revives_no_limit(&self, new: Option<Retention>) -> Result<(), crate::Refusal> {
        let (path, old, new) = (&self.set_on, self.retention, new.unwrap_or_default());
        let repeats_a_limit =
            old.age.is_some() && old.age == new.age || old.bytes.is_some() && old.bytes == new.bytes;
        if !(*self.is_suspended && repeats_a_limit) {
            return Ok(());
        }
        Err(crate::Refusal::Invalid(format!(
            "this would put a suspended limit of {path} in force, though history that was lost may have lifted it; change \
             both limits, or first run `tallyfs retention {} --forever` or `tallyfs accept-loss --resume retention`",
            crate::shell_word(path)
        )))
    }
}

/// Lists what was removed from `within` or beneath it, in order of path, a page at a time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListTrash {
    pub within: FilePath,
    /// The path and the id of the last entry of the page before.
    pub after: Option<(FilePath, FileId)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrashPage {
    pub entries: Vec<TrashEntry>,
    pub more: bool,
}

/// Asks how many bytes of the trash were at `path` when a directory above it was removed. Quotas charge those to that
/// directory's path alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MeasureTrashFromAbove {
    pub added: crate::level::Added<2>,
    pub path: FilePath,
}

/// Lists the files that can be brought back at `within` or beneath it, in order of id, a page at a time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListTrashFiles {
    pub added: crate::level::Added<2>,
    pub within: FilePath,
    pub from: FileId,
}

/// Locates the chunks of a file that may be in the trash, so that they can be checked. A purged file is `Removed`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocateInTrash {
    pub added: crate::level::Added<2>,
    pub locate: super::layout::Locate,
}

/// Names one removal of one file or directory. If that is brought back and removed again, it gets another key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TrashKey {
    /// When the entry expires, by the cluster's uptime.
    pub expires: Duration,
    pub node: FileId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrashEntry {
    pub key: TrashKey,
    pub path: FilePath,
    pub removed: SystemTime,
    pub expires: SystemTime,
    pub directory: bool,
}

/// Brings back what was last removed from `path`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Undelete {
    pub nonce: Nonce,
    /// The index of the caller's [`Revision`](super::changes::Revision). It is refused if the node has been removed again
    /// since, or if the retention rule at `to` has changed (S22).
    pub seen: LogIndex,
    pub path: FilePath,
    /// The id that a [`PreviewDrop`] gave. Nothing else is brought back (S20).
    pub node: FileId,
    pub to: FilePath,
}

/// Gives up these entries of the trash for good, and frees their space. Those that have left the trash, or weren't removed
/// from `within` or beneath it, are passed over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EmptyTrash {
    pub within: FilePath,
    pub entries: Vec<TrashKey>,
}

impl EmptyTrash {
    pub const ENTRIES_MAX: usize = 512;
}

/// A dry run: asks what a change would drop for good if it were made now. It takes the rights that the change does.
///
/// A rename or an undelete drops records by putting them under another retention rule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PreviewDrop {
    Trim(Trim),
    SetRetention { path: FilePath, retention: Option<Retention> },
    Rename { from: FilePath, to: FilePath },
    Undelete { from: FilePath, to: FilePath },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DropPreview {
    /// The id of the file or directory that was examined, for the change itself to name.
    pub node: FileId,
    /// For a trim, where the file would start.
    pub start: Offset,
    /// The rule that would apply from then on, if it has a limit. `None` too if other rules beneath would drop records.
    pub retention: Option<Retention>,
    pub files: u64,
    /// This includes duplicates.
    pub records: u64,
    pub payload_bytes: u64,
    /// How many more records a rule would drop once the open leases have ended, with nothing more appended.
    pub later_records: u64,
    /// Files under a rule on size whose primaries didn't report their latest appends in time, so more may go.
    pub uncounted_files: u64,
    /// The payload that would be left, in all the files that the change applies to.
    pub kept_bytes: u64,
    /// Leases that were never sealed. Nobody knows how many records they hold.
    pub unsealed_leases: u64,
    /// The coordinator stopped counting, so more would go than this says.
    pub is_partial: bool,
    /// Whether the node, and all that is beneath it, is known to keep from then on as much as it last did. For a rename,
    /// that counts only files that have had records, and no limit on size unless they leave a compacted topic.
    pub keeps_as_much: crate::level::Hint<2, bool>,
    /// For a trim, where the file would start if nothing more were kept for the sake of the later records (W8).
    pub kept_from: crate::level::Hint<3, Offset>,
}

impl DropPreview {
    /// Whether the change could cost any record that is there now.
    pub fn may_drop(&self) -> bool {
        self.files + self.later_records + self.uncounted_files > 0
    }

    /// Whether a rename or an undelete needs its caller's consent, since records would go now, or sooner than they would have.
    pub fn needs_consent(&self) -> bool {
        self.may_drop() || (self.retention.is_some() && !*self.keeps_as_much)
    }
}
