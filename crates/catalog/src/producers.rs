//! The newest epoch of each producer, which fences its earlier runs (S23).
//!
//! An epoch is the position of the log entry that gave it out, so none is given out twice. That makes it safe to forget a
//! producer: its epoch is then refused as unknown, and it asks for another.

use consensus::{BadPart, PartId};
use imbl::{OrdMap, OrdSet};
use protocol::level::{Added, Feature, Since};
use protocol::messages::consumers::Superseded;
use protocol::messages::producers::{BadEpoch, ProducerEpoch, RegisterProducer};
use protocol::{Fingerprint, LogIndex, Refusal};
use serde::{Deserialize, Serialize};

use super::parts::{Diff, PartBytes, PartKey, Parts, Table};
use super::quotas::{Ledger, Owner};
use super::snapshot::PRODUCER;
use super::{Answer, Catalog, Uptime};

const PRODUCERS_MAX: u64 = 250_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Producer {
    owner: Owner,
    name: Fingerprint,
    /// The entry that registered it, or claimed its latest batch.
    last_used: LogIndex,
    registered: Since<2, Uptime>,
}

/// Only `by_epoch` is in a snapshot.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Producers {
    by_epoch: OrdMap<ProducerEpoch, Producer>,
    by_name: OrdMap<(Owner, Fingerprint), ProducerEpoch>,
    by_last_use: OrdSet<(Owner, LogIndex, ProducerEpoch)>,
    counts: Ledger<()>,
}

impl Producers {
    fn insert(&mut self, epoch: ProducerEpoch, producer: Producer) {
        self.remove(epoch);
        if let Some(&earlier) = self.by_name.get(&(producer.owner, producer.name)) {
            self.remove(earlier);
        }
        self.by_name.insert((producer.owner, producer.name), epoch);
        self.by_last_use.insert((producer.owner, producer.last_used, epoch));
        self.counts.resize(producer.owner, 0, 1);
        self.by_epoch.insert(epoch, producer);
    }

    fn remove(&mut self, epoch: ProducerEpoch) {
        let Some(Producer { owner, name, last_used, .. }) = self.by_epoch.remove(&epoch) else { return };
        self.by_name.remove(&(owner, name));
        self.by_last_use.remove(&(owner, last_used, epoch));
        self.counts.resize(owner, 1, 0);
    }

    fn evict_least_recent(&mut self, owner: Owner) {
        let first = self.by_last_use.get_next(&(owner, LogIndex(0), ProducerEpoch(0)));
        self.remove(first.expect("the owner has a producer").2);
    }

    /// Makes up for a producer that `owner` has just added. Whoever has most gives way, so that one token's flood of names
    /// can't push out another's few.
    fn make_room(&mut self, owner: Owner, per_token_max: u64, total_max: u64) {
        if owner.is_some() && self.counts.used_by(owner) > per_token_max.max(1) {
            self.evict_least_recent(owner);
        } else if let Some(largest) = self.counts.largest_owner().filter(|_| self.counts.total() > total_max)
        {
            self.evict_least_recent(largest);
        }
    }

    /// Lets a new batch through if its epoch is its producer's newest.
    pub fn admit(
        &mut self,
        owner: Owner,
        name: Fingerprint,
        epoch: ProducerEpoch,
        now: LogIndex,
    ) -> Result<(), BadEpoch> {
        let newest =
            *self.by_name.get(&(owner, name)).filter(|newest| epoch <= **newest).ok_or(BadEpoch::Unknown)?;
        if epoch < newest {
            return Err(BadEpoch::Fenced);
        }
        self.insert(epoch, Producer { last_used: now, ..self.by_epoch[&epoch] });
        Ok(())
    }
}

impl Table for Producers {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(PRODUCER, table.of(|it| &it.by_epoch));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        self.insert(PartKey::of_part(id)?, bytes.decode()?);
        Ok(())
    }
}

impl Catalog {
    pub(super) fn register_producer(&mut self, request: &RegisterProducer) -> Result<Answer, Refusal> {
        self.require(Feature::ProducerEpochs)?;
        let (owner, index) = (self.caller, self.head.applied);
        let epoch = ProducerEpoch(index.0);
        let newest =
            self.producers.by_name.get(&(owner, request.name)).map(|it| &self.producers.by_epoch[it]);
        if newest.zip(*request.asked).is_some_and(|(newest, asked)| Uptime(asked) < *newest.registered) {
            return Err(Superseded::Fenced.into());
        }
        let registered =
            Since(if self.has(Feature::DatedRegistrations) { self.uptime() } else { Uptime::ZERO });
        self.producers.insert(epoch, Producer { owner, name: request.name, last_used: index, registered });
        self.producers.make_room(owner, self.quota_report().names.quota.per_token, PRODUCERS_MAX);
        Ok(Answer::ProducerEpoch(Added, epoch))
    }
}

#[test]
fn a_flood_of_names_pushes_out_only_its_own_tokens_least_recently_used() {
    let name = |number: u64| Fingerprint::of(&number.to_le_bytes());
    let [quiet, flooding] = [1, 2].map(|id| Some(protocol::TokenId(id)));
    for (per_token_max, total_max, kept) in [(5, 100, 6), (100, 10, 10)] {
        let mut producers = Producers::default();
        for number in 0..50 {
            let owner = if number == 0 { quiet } else { flooding };
            let last_used = LogIndex(2 * number);
            producers.insert(
                ProducerEpoch(number),
                Producer { owner, name: name(number), last_used, registered: Since::default() },
            );
            producers.make_room(owner, per_token_max, total_max);
            let busy = number.min(1);
            assert_eq!(producers.admit(owner, name(busy), ProducerEpoch(busy), last_used + 1), Ok(()));
        }
        assert_eq!(producers.by_epoch.len(), kept);
        assert_eq!(producers.admit(quiet, name(0), ProducerEpoch(0), LogIndex(100)), Ok(()));
        assert_eq!(
            producers.admit(flooding, name(2), ProducerEpoch(2), LogIndex(101)),
            Err(BadEpoch::Unknown)
        );
    }
}
