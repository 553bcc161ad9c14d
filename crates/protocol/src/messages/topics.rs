//! Gateway to coordinator: the files behind Kafka's topics, and the gateways that serve them.
//!
//! A topic is one file, or a directory whose files 0, 1, 2 and so on are its partitions.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::consumers::{ConsumerName, ConsumerState};
use super::housekeeping::Retention;
use super::kafka_configs::KafkaConfigs;
use super::namespace::{Creation, Opened};
use crate::level::{Added, Hint, Since};
use crate::{Addr, ClusterId, FileId, FilePath, LogIndex, Nonce, RecordNumber, Rights};

requests! {
    270: OpenTopic => OpenedTopic, |it| Path(Rights::ANY, &it.path), reads 36 << 10;
    271: CreateTopic => (), |it| Path(it.rights_needed(), &it.path), once creation;
    272: AddPartitions => (), |it| Path(Rights::ADMIN, &it.path), once nonce;
    273: RegisterGateway => GatewayList, |_| Gateway, repeatable "the leader forgets it within seconds";
    274: IsNewToGroup => bool, |it| Path(Rights::READ, &it.topic), reads 0;
    275: ForgetGroup => (), |_| Somewhere(Rights::ANY), once nonce;
    284: GetOffsetLeft => Option<u64>, |it| Path(Rights::READ, &it.topic), reads 0;
    1080: GetGroupOffset => GroupOffset, |it| Path(Rights::READ, &it.topic), reads 0;
}

/// The most partitions that a topic has.
pub const PARTITIONS_MAX: u32 = 256;

/// Looks a topic up. The first look-up of a file under a name also fixes its offsets, which is harmless to repeat or abandon.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenTopic {
    pub added: Added<1>,
    pub path: FilePath,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenedTopic {
    /// The id of the file or directory at the path.
    pub node: FileId,
    /// There is at least one.
    pub partitions: Vec<(Opened, OffsetRange)>,
    /// One for each partition.
    pub earlier: Hint<3, Vec<EarlierOffsets>>,
    /// Some of them say which batches the topic takes.
    pub configs: Hint<3, KafkaConfigs>,
}

/// The offsets that Kafka's clients see for one file's records. Earlier files of the same name had lower ones (K5).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OffsetRange {
    /// The offset of record 0.
    pub base: u64,
    /// An offset from here on may be a later file's.
    pub end: u64,
    /// The base and the end that the same file last had under this name, if it has left the name and come back.
    pub earlier: Hint<2, Option<(u64, u64)>>,
    /// The entry that gave the file this range, which it keeps as the range grows. It is zero for a range from before level 3.
    pub log_index: Since<3, LogIndex>,
    /// Where the file started then. No client has had a record from below this in the range.
    pub first_offset: Since<3, crate::Offset>,
}

impl OffsetRange {
    /// Ranges begin at multiples of this, so that an offset's last digits are its record's number.
    pub const STRIDE: u64 = 1_000_000_000_000;

    pub fn offset_of(self, number: RecordNumber) -> i64 {
        self.base.saturating_add(number.0).try_into().unwrap_or(i64::MAX)
    }

    /// `None` if the offset is negative, or is below the range.
    pub fn number_at(self, offset: i64) -> Option<RecordNumber> {
        u64::try_from(offset).ok()?.checked_sub(self.base).map(RecordNumber)
    }
}

/// What the offsets below a partition's range stand for (K5).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierOffsets {
    pub end: EarlierEnd,
    /// The name's last records left it by a move, so even a consumer at offset 0 has missed some.
    pub was_moved: bool,
    /// Where the file began when it got the name, if that is known. A consumer that comes in later has been overtaken by any
    /// trim beyond this.
    pub start: Option<RecordNumber>,
}

/// Where the records of a name's earlier files ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum EarlierEnd {
    #[default]
    Unknown,
    /// It will be known once the last file's leases have settled.
    Unsettled,
    /// None of them had this offset, or a higher one.
    At(u64),
}

impl EarlierOffsets {
    /// Whether a consumer at this offset may go on at the present file's start. `None` if that isn't known yet.
    pub fn lets_pass(self, offset: u64) -> Option<bool> {
        match self.end {
            _ if offset == 0 && !self.was_moved => Some(true),
            EarlierEnd::Unknown => Some(false),
            EarlierEnd::Unsettled => None,
            EarlierEnd::At(end) => Some(end <= offset),
        }
    }
}

/// Makes a topic with a maximum width of 1, unless something has its path. It is a file if it has one partition.
///
/// This is one step, so that no producer spreads its keys over only some of the partitions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreateTopic {
    pub added: Added<1>,
    pub creation: Creation,
    pub path: FilePath,
    pub partitions: u32,
    /// They come with the topic, so that no rule on a directory ever applies to a compacted one (K9).
    pub configs: Since<3, KafkaConfigs>,
    /// The topic's own rule. Without one, it follows its directory.
    pub retention: Since<4, Option<Retention>>,
}

impl CreateTopic {
    fn rights_needed(&self) -> Rights {
        if self.configs.values.is_empty() && self.retention.is_none() {
            Rights::APPEND
        } else {
            Rights::ADMIN
        }
    }
}

/// Gives a topic more partitions, in one step. If it is a file, that becomes partition 0 of a directory with its name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddPartitions {
    pub added: Added<1>,
    pub nonce: Nonce,
    pub path: FilePath,
    /// The id of what the caller found at `path`. Nothing else is changed (S20).
    pub node: FileId,
    /// How many it is to have in all.
    pub partitions: u32,
}

/// Asks where a group is in a partition, by the topic's name (K7). The topic must have been looked up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetGroupOffset {
    pub added: Added<4>,
    pub group: ConsumerName,
    pub topic: FilePath,
    pub index: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupOffset {
    /// The partition's present file, and the base of its offsets.
    pub file: FileId,
    pub base: u64,
    pub consumer: Option<ConsumerState>,
    /// The group has no consumer there, and is owed the partition from its start.
    pub is_new: bool,
    /// It outranks the rest.
    pub unread: Option<Unread>,
}

/// Why a group may not go on after a move. A later variant outranks an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Unread {
    /// The moved file's leases may have more records than the catalog knows of.
    Unsettled,
    /// The partition's earlier files had records from this offset on.
    From(u64),
    /// So had a partition that the topic now lacks.
    Elsewhere,
}

/// Asks for [`GroupOffset::is_new`] below level 4. For an id that is no file's, it says whether the group has run in the topic.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IsNewToGroup {
    pub added: Added<2>,
    pub group: ConsumerName,
    pub topic: FilePath,
    pub partition: FileId,
}

/// Asks for [`GroupOffset::unread`] at level 3. A leader of 0.4.0 may also answer with an offset that a fetch would pass.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetOffsetLeft {
    pub added: Added<3>,
    pub group: ConsumerName,
    pub topic: FilePath,
    pub index: u32,
}

impl GetOffsetLeft {
    /// These two are the answers where a fetch from the group's offset wouldn't show the verdict.
    pub const STOPPED: u64 = i64::MAX as u64;
    pub const UNSETTLED: u64 = Self::STOPPED - 1;
}

/// Makes a group new to the topics under `root`, even those that have gone, where the caller ran it or has `admin` (K7).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForgetGroup {
    pub added: Added<2>,
    pub nonce: Nonce,
    pub group: ConsumerName,
    pub root: FilePath,
}

/// Tells the leader that a gateway serves Kafka's clients, and asks which others do. Only the leader's memory has this.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegisterGateway {
    pub added: Added<1>,
    /// Where clients reach it.
    pub addr: Addr,
    /// The directory of its topics. Gateways with different ones are different clusters to Kafka's clients.
    pub root: FilePath,
    pub is_leaving: bool,
}

impl RegisterGateway {
    pub const INTERVAL: Duration = Duration::from_millis(500);
    /// The leader forgets a gateway that has been silent for this long.
    pub const TIMEOUT: Duration = Duration::from_secs(3);
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayList {
    pub cluster: ClusterId,
    pub addrs: Vec<Addr>,
    /// False while the leader is so new that a running gateway may have yet to register with it.
    pub is_complete: bool,
    /// A chunkserver that the leader hears from, drawn at random, on which the gateway can try its own reach.
    pub server: Hint<2, Option<Addr>>,
}
