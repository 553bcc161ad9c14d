//! The trait for the replicated state machine, and the parts that its snapshots are made of.

use bytes::Bytes;
use protocol::LogIndex;
use protocol::level::Level;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The most that one command may take when encoded. A part of a snapshot may be larger.
pub const MAX_COMMAND_BYTES: usize = 4 << 20;

/// A deterministic state machine. Cloning it must be cheap: a snapshot is written from a copy-on-write clone.
pub trait StateMachine: Default + Clone + Send + Sync + 'static {
    type Command: Serialize + DeserializeOwned + Send;
    type Outcome: Send + Sync + 'static;

    fn apply(&mut self, index: LogIndex, command: Self::Command) -> Self::Outcome;

    /// The level at which this machine's parts, and the commands that are proposed to it, are encoded. It never falls.
    fn level(&self) -> Level {
        Level::NEWEST
    }

    /// The level of a cluster whose log begins with this command.
    fn level_after(_first: &Self::Command) -> Level {
        Level::NEWEST
    }

    /// The parts that differ from those of `earlier`, or all of them, in ascending order of id.
    ///
    /// Each is encoded only when it is asked for. `None` says that the part has been removed.
    fn parts<'a>(
        &'a self,
        earlier: Option<&'a Self>,
    ) -> impl Iterator<Item = (PartId, Option<Vec<u8>>)> + Send + 'a;

    /// Called on a default machine, for each part of a snapshot in ascending order of id.
    fn restore_part(&mut self, id: PartId, bytes: &[u8]) -> Result<(), BadPart>;

    /// Does the work of [`restore_part`](Self::restore_part) that needs no machine, so that several threads can share it.
    fn prepare_part(id: PartId, bytes: Bytes) -> PreparedPart<Self> {
        Box::new(move |machine| machine.restore_part(id, &bytes))
    }

    /// Called after the last part, to rebuild whatever is derived from them.
    fn restored(&mut self);

    /// `Some` once the leaders confirm a change only when witnesses outside Raft can show its loss. A majority of the
    /// members may then go on after a restart without the rest (S18). The number is how far the log indices that
    /// witnesses report are ahead of Raft's.
    fn witness_offset(&self) -> Option<u64> {
        None
    }
}

/// What is left to do to restore a part.
pub type PreparedPart<M> = Box<dyn FnOnce(&mut M) -> Result<(), BadPart> + Send>;

/// Names a part of a snapshot: a kind, and two numbers whose meaning the machine chooses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartId(pub u8, pub u64, pub u64);

/// A part that passed its checksum, and still makes no sense to the machine.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BadPart(pub String);
