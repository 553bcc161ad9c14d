//! Every file's consumers.

use std::sync::Arc;

use consensus::{BadPart, PartId};
use imbl::OrdMap;
use protocol::level::Since;
use protocol::messages::consumers::{ConsumerEpoch, ConsumerId, ConsumerName, KnownTrim};
use protocol::{CommittedRecords, FileId};
use serde::{Deserialize, Serialize};

use super::ConsumerPlace;
use crate::parts::{Diff, PartBytes, PartKey, Parts, Table};
use crate::quotas::Owner;
use crate::snapshot::CONSUMER;

/// This many claims take about as much memory as a name.
const CLAIMS_PER_UNIT: usize = 8;
/// So do this many runs of committed records.
pub(super) const RUNS_PER_UNIT: usize = 8;

pub(super) type Key = (FileId, ConsumerId);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Consumer {
    pub name: ConsumerName,
    /// The token that made it or was given it, against whose quota on names it counts.
    pub owner: Owner,
    pub known_trim: KnownTrim,
    pub place: ConsumerPlace,
    pub runners: Runners,
    pub metadata: String,
    /// The epoch under which a Kafka group's members last opened it.
    pub members_epoch: Since<2, Option<ConsumerEpoch>>,
    /// The owner that it had before it was last given away.
    pub given_from: Since<2, Option<Option<protocol::TokenId>>>,
    /// `None` if some commit didn't say which records it had.
    pub committed: Since<2, Option<CommittedRecords>>,
    /// A seek has moved it, and no Kafka group has taken it up since.
    pub was_sought: Since<4, bool>,
}

/// Which of the tokens that may read a file may run one of its consumers. A token with `admin` always may.
/// From level 2 on, only the owner may, whatever this says.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Runners {
    Any,
    /// Once that token has ended, the next to run the consumer becomes its owner.
    Owner,
    /// An administrator has set the offset of a Kafka group that hasn't run yet. The first token to run it becomes its owner.
    FirstComer,
}

impl Consumer {
    pub fn quota_units(&self) -> u64 {
        let runs = self.committed.as_ref().map_or(0, |it| it.runs.len());
        quota_units(self.place.kept_claims()) + (runs / RUNS_PER_UNIT) as u64
    }
}

pub(super) fn quota_units(claim_count: usize) -> u64 {
    1 + (claim_count / CLAIMS_PER_UNIT) as u64
}

/// Only `by_key` is in a snapshot.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Consumers {
    by_key: OrdMap<Key, Arc<Consumer>>,
    by_name: OrdMap<(FileId, ConsumerName), ConsumerId>,
}

impl Consumers {
    /// What each consumer counts for against its owner's quota on names.
    pub fn charges(&self) -> impl Iterator<Item = (Owner, u64)> {
        self.by_key.values().map(|consumer| (consumer.owner, consumer.quota_units()))
    }

    pub(super) fn get(&self, key: Key) -> Option<&Consumer> {
        self.by_key.get(&key).map(Arc::as_ref)
    }

    pub(super) fn get_mut(&mut self, key: Key) -> Option<&mut Consumer> {
        self.by_key.get_mut(&key).map(Arc::make_mut)
    }

    pub(super) fn find(&self, file: FileId, name: &ConsumerName) -> Option<(Key, &Consumer)> {
        let key = (file, *self.by_name.get(&(file, name.clone()))?);
        Some((key, self.get(key)?))
    }

    pub(super) fn iter_from(&self, from: Key) -> impl Iterator<Item = (Key, &Consumer)> {
        self.by_key.range(from..).map(|(key, consumer)| (*key, &**consumer))
    }

    pub(super) fn of_file(&self, file: FileId) -> impl Iterator<Item = (Key, &Consumer)> {
        self.iter_from((file, ConsumerId(0))).take_while(move |(key, _)| key.0 == file)
    }

    pub(super) fn insert(&mut self, key @ (file, id): Key, consumer: Consumer) {
        self.by_name.insert((file, consumer.name.clone()), id);
        self.by_key.insert(key, Arc::new(consumer));
    }

    pub(super) fn remove(&mut self, key: Key) -> Option<Arc<Consumer>> {
        self.by_key.remove(&key).inspect(|consumer| _ = self.by_name.remove(&(key.0, consumer.name.clone())))
    }
}

impl Table for Consumers {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(CONSUMER, table.of(|it| &it.by_key));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        self.insert(PartKey::of_part(id)?, bytes.decode()?);
        Ok(())
    }
}

impl PartKey for Key {
    fn to_numbers(&self) -> (u64, u64) {
        (self.0.0, self.1.0)
    }

    fn from_numbers(major: u64, minor: u64) -> Option<Self> {
        Some((FileId(major), ConsumerId(minor)))
    }
}
