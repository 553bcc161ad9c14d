//! Client to coordinator: the consumer of a directory or a pattern as a whole. Its place in each file is that file's consumer.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::LONG_POLL;
use super::consumers::{ConsumerEpoch, ConsumerId, ConsumerName, DirectoryPlace};
use crate::level::Added;
use crate::{FileId, FilePath, Nonce, Rights, TokenId};

requests! {
    1060: GetSetConsumer => Option<SetState>, |it| Path(Rights::READ, &it.path), reads LEDGER_BYTES_MAX + (8 << 10);
    1061: ListSetConsumers => Vec<SetState>, |it| Path(Rights::READ, &it.path), reads super::PATHS_BYTES;
    1062: ChangeSetConsumer => Option<SetHandle>, |it| Path(Rights::READ, &it.path), waits LONG_POLL, once nonce;
}

pub const LEDGER_BYTES_MAX: usize = 256 << 10;
pub const SETS_LISTED_MAX: usize = 900;

/// A set's consumer as a client opened it. It is good until the set's epoch rises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetHandle {
    pub id: ConsumerId,
    pub epoch: ConsumerEpoch,
}

/// What a consumer owes besides the files that are in its set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetLedger {
    /// It also owes the files that this move and later ones have taken away.
    pub mark: u64,
    /// Each file that left before that and is still watched, with its last move and the path that it left.
    pub departed: BTreeMap<FileId, (u64, FilePath)>,
}

impl SetLedger {
    pub fn bytes(&self) -> usize {
        self.departed.values().map(|(_, path)| 24 + path.as_str().len()).sum()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetState {
    pub path: FilePath,
    pub handle: SetHandle,
    pub owner: Option<TokenId>,
    /// Where it was among the moves before the cluster had such consumers, if it had run by then.
    pub inherited: Option<DirectoryPlace>,
    /// It has none until a worker has finished the first look. Only a request that asks for it gets it.
    pub ledger: Option<SetLedger>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetSetConsumer {
    pub added: Added<4>,
    pub path: FilePath,
    pub name: ConsumerName,
    pub wants_ledger: bool,
}

/// Lists those of one name whose sets are at `path` or beneath it. It is refused if there are over [`SETS_LISTED_MAX`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListSetConsumers {
    pub added: Added<4>,
    pub path: FilePath,
    pub name: ConsumerName,
}

/// The answer is `None` if the consumer has been removed, or another worker's first ledger was saved first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeSetConsumer {
    pub added: Added<4>,
    pub nonce: Nonce,
    pub path: FilePath,
    pub name: ConsumerName,
    /// The epoch that the caller saw, if the consumer existed. Any other is refused as fenced, unless this joins a pool (S22).
    pub seen: Option<ConsumerEpoch>,
    pub change: SetChange,
}

impl ChangeSetConsumer {
    pub fn check_size(&self) -> Result<(), crate::Refusal> {
        match &self.change {
            SetChange::Begin(ledger) | SetChange::Save(ledger) if ledger.bytes() > LEDGER_BYTES_MAX => Err(
                crate::Refusal::Invalid(format!("a consumer's ledger has at most {LEDGER_BYTES_MAX} bytes")),
            ),
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SetChange {
    /// Makes the consumer if it is missing. It raises the epoch, unless it joins a pool.
    Open {
        is_shared: bool,
    },
    /// Saves the ledger of a first look, unless there is one. From then on, each file's consumer is made at number 0.
    Begin(SetLedger),
    /// Saves a later state of the saved ledger. One with an earlier mark changes nothing.
    Save(SetLedger),
    /// Makes a token its owner, which raises the epoch unless it was so already. It takes `admin`.
    Give(TokenId),
    Remove,
}
