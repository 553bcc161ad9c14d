//! Which gateway has claimed each of Kafka's groups (K6), so that a gateway which starts later takes none that is in use.

use protocol::level::Feature;
use protocol::messages::consumers::Superseded;
use protocol::{Addr, Fingerprint, LogIndex, Refusal};
use serde::{Deserialize, Serialize};

use super::Catalog;
use super::evicting_table::{Entry, Evictable, EvictingTable};
use super::kafka_offsets::Name;
use super::snapshot::KAFKA_CLAIM;

/// Gateways renew their claims, so those that dead ones have left are the first to go.
pub(super) type KafkaClaims = EvictingTable<GroupClaim>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GroupClaim {
    pub gateway: Addr,
    pub index: LogIndex,
}

impl Evictable for GroupClaim {
    const PART: u8 = KAFKA_CLAIM;
    const TABLE_BYTES_MAX: u64 = 64 << 20;

    fn heap_bytes(&self) -> usize {
        self.gateway.len()
    }
}

/// Gives a group to a gateway or to none, if its claim is still the one that was `seen`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlaceGroup {
    pub group: Fingerprint,
    pub seen: Option<LogIndex>,
    pub gateway: Option<Addr>,
}

impl Catalog {
    pub fn group_claim(&self, group: Fingerprint) -> Option<&GroupClaim> {
        self.kafka_claims.entries().get(&Name::hashed(group.as_bytes())).map(|it| &it.value)
    }

    pub(super) fn place_group(
        &mut self,
        PlaceGroup { group, seen, gateway }: PlaceGroup,
    ) -> Result<(), Refusal> {
        self.require(Feature::EndedTopics)?;
        if self.group_claim(group).map(|it| it.index) != seen {
            return Err(Superseded::Fenced.into());
        }
        let name = Name::hashed(group.as_bytes());
        self.kafka_claims.remove(name);
        if let Some(gateway) = gateway {
            let value = GroupClaim { gateway, index: self.head.applied };
            self.kafka_claims.insert(name, Entry { owner: None, saved: self.uptime(), value });
        }
        Ok(())
    }
}
