//! What openraft needs from us: types, a runtime, storage and a network.

mod apply;
#[cfg(test)]
mod conformance;
mod convert;
mod log_store;
mod network;
mod runtime_adapter;
mod snapshot_transfer;

use std::any::Any;
use std::fmt;

use std::time::Duration;

use bytes::Bytes;
use openraft::SnapshotPolicy;
use protocol::level::Level;

pub use self::apply::{Applier, LiveState};
pub use self::log_store::LogStore;
pub use self::network::Network;
pub use self::snapshot_transfer::SnapshotReceiver;
use crate::raft_types::RaftId;
use crate::{Config, StartError};

openraft::declare_raft_types!(
    pub Types:
        D = Command,
        R = Outcome,
        NodeId = RaftId,
        Node = String,
        AsyncRuntime = runtime_adapter::RuntimeAdapter,
);

pub type Raft<M> = openraft::Raft<Types, Applier<M>>;

/// A machine's command, encoded at a level.
#[derive(Clone, Debug)]
pub struct Command(pub Level, pub Bytes);

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a command of {} bytes", self.1.len())
    }
}

/// A machine's outcome with the time that it took, or `()` for an entry that isn't a command.
pub type Outcome = Box<dyn Any + Send + Sync>;

pub fn config(config: &Config) -> Result<openraft::Config, StartError> {
    let millis = |time: Duration| time.as_millis() as u64;
    let retry_millis = millis(config.heartbeat_interval);
    let config = openraft::Config {
        heartbeat_interval: millis(config.heartbeat_interval),
        election_timeout_min: millis(config.election_timeout_min),
        election_timeout_max: millis(config.election_timeout_max),
        enable_pre_vote: Some(true),
        // A member on an old image has to be sent entries that it once acknowledged. S18 makes that safe.
        allow_log_reversion: Some(true),
        // Followers start on an entry while the leader is still syncing it.
        broadcast_submitted_on_append: Some(true),
        // A slow apply must not hold up heartbeats. What waits are positions in the log, not entries.
        enable_unbounded_state_machine_buffer: Some(true),
        backoff: Some(format!("{retry_millis}ms ...{retry_millis}ms")),
        // openraft counts these in entries. We go by bytes instead.
        max_payload_entries: 4096,
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        ..openraft::Config::default()
    };
    config.validate().map_err(|error| StartError::Config(error.to_string()))
}
