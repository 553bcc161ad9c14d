//! The rosters of Kafka's groups (K6). Without its roster, a group's members join again when its gateway changes.

use bytes::Bytes;
use protocol::level::Feature;
use protocol::messages::consumers::Superseded;
use protocol::messages::kafka_rosters::{FoundRoster, ROSTER_BYTES_MAX, SaveRoster};
use protocol::{Fingerprint, Nonce, Refusal, TokenId};
use serde::{Deserialize, Serialize};

use super::Catalog;
use super::evicting_table::{Entry, Evictable, EvictingTable};
use super::kafka_offsets::Name;
use super::snapshot::KAFKA_ROSTER;

pub(super) type KafkaRosters = EvictingTable<Roster>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Roster {
    version: Nonce,
    bytes: Bytes,
}

impl Evictable for Roster {
    const PART: u8 = KAFKA_ROSTER;
    const TABLE_BYTES_MAX: u64 = 64 << 20;

    fn heap_bytes(&self) -> usize {
        self.bytes.len()
    }
}

fn name_of(group: Fingerprint, token: Option<TokenId>) -> Name {
    let token = token.map(|it| it.0.to_le_bytes());
    Name::hashed(&[group.as_bytes(), token.as_slice().as_flattened()].concat())
}

impl Catalog {
    pub fn roster(&self, group: Fingerprint, token: Option<TokenId>) -> FoundRoster {
        let stored = self.kafka_rosters.entries().get(&name_of(group, token)).map(|it| &it.value);
        FoundRoster {
            version: stored.map(|it| it.version),
            bytes: stored.map(|it| it.bytes.clone()).unwrap_or_default(),
            history_mark: self.history_mark(),
        }
    }

    pub(super) fn save_roster(&mut self, request: SaveRoster) -> Result<(), Refusal> {
        self.require(Feature::KafkaRosters)?;
        let SaveRoster { group, seen, version, is_first, page, .. } = request;
        let stored = self.roster(group, self.caller);
        if stored.version == Some(version) || (stored.version.is_none() && page.is_empty()) {
            return Ok(());
        }
        if stored.version != seen {
            return Err(Superseded::Fenced.into());
        }
        let bytes = Bytes::from([if is_first { Bytes::new() } else { stored.bytes }, page].concat());
        if bytes.len() > ROSTER_BYTES_MAX {
            return Err(Refusal::Invalid(format!(
                "a group's roster may have at most {ROSTER_BYTES_MAX} bytes"
            )));
        }
        let name = name_of(group, self.caller);
        self.kafka_rosters.remove(name);
        if !bytes.is_empty() {
            let value = Roster { version, bytes };
            self.kafka_rosters.insert(name, Entry { owner: self.caller, saved: self.uptime(), value });
        }
        Ok(())
    }
}
