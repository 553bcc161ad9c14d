//! Gateway to coordinator: the files behind Kafka's topics, and the gateways that serve them.
//!
//! A topic is one file, or a directory whose files 0, 1, 2 and so on are its partitions.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::namespace::{Creation, Opened};
use crate::level::Added;
use crate::{Addr, ClusterId, FileId, FilePath, Nonce, Rights};

requests! {
    270: OpenTopic => OpenedTopic, |it| Path(Rights::ANY, &it.path), reads 16 << 10;
    271: CreateTopic => (), |it| Path(Rights::APPEND, &it.path), once creation;
    272: AddPartitions => (), |it| Path(Rights::ADMIN, &it.path), once nonce;
    273: RegisterGateway => GatewayList, |_| Gateway, repeatable "the leader forgets it within seconds";
}

/// The most partitions that a topic has.
pub const PARTITIONS_MAX: u32 = 256;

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
    pub partitions: Vec<Opened>,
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
}
