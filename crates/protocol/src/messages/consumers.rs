//! Client to coordinator: consumers, whose places in files the catalog keeps (T11), and pools of workers (T12).

use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::LONG_POLL;
use crate::level::{Added, Hint};
use crate::{CommittedRecords, FileId, FilePath, Nonce, Offset, RecordNumber, Rights, TokenId};

requests! {
    250: GetConsumer => Option<ConsumerState>, |it| File(Rights::READ, it.file), reads 0;
    251: ChangeConsumer => Option<ConsumerState>, |it| File(Rights::READ, it.file), waits LONG_POLL, once nonce;
    252: ClaimRange => Claimed, |it| File(Rights::READ, it.consumer.file), waits LONG_POLL, once claim, cancellable true;
    253: RenewClaim => (), |it| File(Rights::READ, it.consumer.file), repeatable "it only decides when a claim lapses";
    254: CommitRange => (), |it| File(Rights::READ, it.consumer.file), waits LONG_POLL, repeatable "a place never goes back within an epoch";
    255: ListConsumers => ConsumerPage, |it| Path(Rights::READ, &it.path), reads super::PATHS_BYTES;
    256: GetLagReport => LagReport, |_| Observer, reads super::REPORT_BYTES;
    257: AdvanceDirectoryPlace => DirectoryPlace, |it| Path(Rights::READ, &it.path), repeatable "a place never goes back";
    830: GetCommittedRecords => Option<CommittedRecords>, |it| File(Rights::READ, it.consumer.file), reads 0;
    831: FindConsumersHorizon => Offset, |it| File(Rights::READ, it.file), reads 0;
}

/// A claim that hasn't been renewed for this long may be given to another worker (T12).
pub const CLAIM_TIMEOUT: Duration = Duration::from_secs(30);
pub const BATCH_RECORDS_MAX: u32 = 1_000_000;
const NAME_BYTES_MAX: usize = 255;
pub const METADATA_BYTES_MAX: usize = 255;

/// A consumer's name. Each file has names of its own.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ConsumerName(String);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a consumer's name is 1 to {NAME_BYTES_MAX} bytes long, has no control characters, and doesn't begin with a slash"
)]
pub struct BadConsumerName;

impl ConsumerName {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// A leading slash is refused so that a path which is given in the name's place is noticed.
    pub fn check(&self) -> Result<(), BadConsumerName> {
        let is_valid = (1..=NAME_BYTES_MAX).contains(&self.0.len())
            && !self.0.contains(char::is_control)
            && !self.0.starts_with('/');
        is_valid.then_some(()).ok_or(BadConsumerName)
    }
}

impl FromStr for ConsumerName {
    type Err = BadConsumerName;

    fn from_str(text: &str) -> Result<Self, BadConsumerName> {
        let name = Self(text.to_owned());
        name.check().map(|()| name)
    }
}

impl fmt::Display for ConsumerName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The index of the log entry that made a consumer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ConsumerId(pub u64);

/// The index of the log entry that last opened a consumer or set its place, so that none is given out twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ConsumerEpoch(pub u64);

/// A consumer as a client opened it. It is good until the consumer's epoch rises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerHandle {
    pub file: FileId,
    pub id: ConsumerId,
    pub epoch: ConsumerEpoch,
}

/// How far a file had been trimmed when a consumer was put at its beginning. The consumer isn't owed those records, though on a
/// wide file some of their numbers are ahead of it (T6).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownTrim {
    pub below: RecordNumber,
    pub start: Offset,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerState {
    pub handle: ConsumerHandle,
    pub is_shared: bool,
    /// The lowest number that hasn't been committed.
    pub place: RecordNumber,
    pub known_trim: KnownTrim,
    pub file_start: Offset,
    /// The text that came with the commit of this place.
    pub metadata: String,
    pub owner: Hint<2, Option<TokenId>>,
    /// Nobody has opened or moved it since a Kafka group's members did.
    pub is_with_members: Hint<2, bool>,
    /// The owner that it had before it was last given away.
    pub given_from: Hint<2, Option<Option<TokenId>>>,
    /// A seek has moved it, and no Kafka group has taken it up since.
    pub was_sought: Hint<4, bool>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetConsumer {
    pub added: Added<1>,
    pub file: FileId,
    pub name: ConsumerName,
}

/// Makes the caller's place for a consumer of a directory or a pattern if it is missing, and answers with what it then is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdvanceDirectoryPlace {
    pub added: Added<3>,
    pub path: FilePath,
    pub name: ConsumerName,
    pub checked_below: u64,
}

/// Where a consumer of a directory or a pattern is among the cluster's moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryPlace {
    /// It is owed the files that later moves have taken away.
    pub began: u64,
    /// No move below this has removed records that it was owed, unless a worker that allowed gaps has passed those.
    pub checked_below: u64,
}

/// The answer is `None` if some commit didn't say which records it had.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetCommittedRecords {
    pub added: Added<2>,
    pub consumer: ConsumerHandle,
}

/// Asks how far a trim to `offset` may go, if the consumers that it leaves ahead of it are to recognise every resend (W8).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindConsumersHorizon {
    pub added: Added<2>,
    pub file: FileId,
    pub offset: Offset,
    /// How long after its first send a record may be stored again.
    pub window: Duration,
}

/// Changes a consumer, and answers with what it then is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeConsumer {
    pub added: Added<1>,
    pub nonce: Nonce,
    pub file: FileId,
    pub name: ConsumerName,
    /// The epoch that the caller saw, if the consumer existed. Any other gives [`Superseded::Fenced`], so that a request which
    /// was held up on its way can't undo a later one (S22).
    pub seen: Option<ConsumerEpoch>,
    pub change: ConsumerChange,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConsumerChange {
    /// Makes the consumer at the file's beginning if it is missing. It raises the epoch, unless it joins a pool.
    Open {
        is_shared: bool,
    },
    /// Sets its place, with `None` to the file's beginning, and raises the epoch.
    Seek(Option<RecordNumber>),
    Remove,
    /// Opens the consumer as a Kafka group's offset, which raises the epoch. With a `place` it also moves the consumer there,
    /// or makes it there. A consumer that is made so belongs to one token: no other may run it, unless it has `admin`.
    OpenForGroup {
        place: Option<RecordNumber>,
        has_members: bool,
    },
    /// Makes a token its owner, which raises the epoch unless it was so already. It takes `admin`.
    Give(Added<2>, TokenId),
    /// Like `Open`, but refused unless the caller still has the set. A missing consumer is made at number 0, trimmed or not, if the
    /// set has a ledger or the file `is_new` to it.
    OpenInSet {
        added: Added<4>,
        set: super::set_consumers::SetHandle,
        is_shared: bool,
        is_new: bool,
    },
}

/// Asks for a pool's lowest lapsed range, or else for a new one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimRange {
    pub added: Added<1>,
    pub consumer: ConsumerHandle,
    /// Names the claim. A repeat gets the same range, for as long as the claim holds it.
    pub claim: Nonce,
    pub records_max: u32,
    /// A new range is sized to hold no more than this, going by the file's average record.
    pub bytes: u32,
    /// Where the worker stops. Without it, ranges go as far as the catalog has numbered the file.
    pub until: Option<RecordNumber>,
    /// Whether to wait, for up to a long poll, until there is a range to ask for.
    pub wait: bool,
    /// The claim's range has proved too large, and is to end here. The rest goes to the next worker that asks.
    pub shorten_to: crate::level::Since<3, Option<RecordNumber>>,
}

impl ClaimRange {
    /// The claim that the rest of a shortened range is left under, which no worker has.
    pub fn claim_of_rest(&self) -> Option<Nonce> {
        self.shorten_to.map(|end| Nonce(!self.claim.0 ^ end.0))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claimed {
    Range(Range<RecordNumber>),
    /// No range is free now.
    Nothing,
    /// Every number below the request's `until` has been committed.
    Finished,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RenewClaim {
    pub added: Added<1>,
    pub consumer: ConsumerHandle,
    pub claim: Nonce,
    /// Lets the claim lapse at once instead.
    pub release: bool,
}

/// Commits a claim's range, or without a claim every number below the range's end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitRange {
    pub added: Added<1>,
    pub consumer: ConsumerHandle,
    pub numbers: Range<RecordNumber>,
    pub claim: Option<Nonce>,
    /// Text that is kept with the place, as Kafka's clients expect.
    pub metadata: String,
    /// The records that this commits, if the caller knows them.
    pub records: Hint<2, Option<CommittedRecords>>,
}

/// Why a consumer or a worker may no longer commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Superseded {
    #[error(
        "this consumer has since been opened by another process, moved or removed, so it can commit nothing more; to \
         run several workers under one name, make them all shared"
    )]
    Fenced,
    #[error("the claim on this batch lapsed, and the batch has gone to another worker")]
    ClaimLapsed,
    #[error(
        "this batch has been committed, but the cluster no longer knows by which worker; if an earlier commit of it had \
         no clear answer, keep its output"
    )]
    CommitterForgotten(Added<2>),
}

/// Lists the consumers of the file at `path`, or of the files beneath it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListConsumers {
    pub added: Added<1>,
    pub path: FilePath,
    pub name: Option<ConsumerName>,
    pub from: Option<(FileId, ConsumerId)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerPage {
    pub consumers: Vec<ConsumerInfo>,
    pub next: Option<(FileId, ConsumerId)>,
}

/// A consumer, and how far behind it is. The file's end lags its appends by a heartbeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerInfo {
    pub name: String,
    pub path: String,
    pub file: FileId,
    pub is_shared: bool,
    /// The lowest number that hasn't been committed.
    pub place: RecordNumber,
    /// How many of a pool's batches have been claimed and not committed.
    pub unfinished_batches: u32,
    /// How many stored records it has yet to commit, duplicates included.
    pub lag_records: u64,
    /// The age of the first of those.
    pub lag: Duration,
    /// Its lag as a percentage of what the file's retention rule keeps, if there is one.
    pub retention_percent: Option<u32>,
    /// Records that it hadn't committed have been trimmed.
    pub is_overtaken: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetLagReport(pub Added<1>);

/// All the cluster's consumers, in a size that doesn't grow with their number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LagReport {
    pub count: u64,
    pub overtaken_count: u64,
    pub lag_records: u64,
    /// Those that retention is closest to, and then those that are furthest behind.
    pub worst: Vec<ConsumerInfo>,
}
