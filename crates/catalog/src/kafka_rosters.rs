//! The rosters of Kafka's groups (K6). Without its roster, a group's members join again when its gateway changes.

use bytes::Bytes;
use consensus::{BadPart, PartId};
use imbl::{OrdMap, OrdSet};
use protocol::level::Feature;
use protocol::messages::consumers::Superseded;
use protocol::messages::kafka_rosters::{FoundRoster, ROSTER_BYTES_MAX, SaveRoster};
use protocol::{Fingerprint, Nonce, Refusal, TokenId};
use serde::{Deserialize, Serialize};

use super::kafka_offsets::Name;
use super::parts::{Diff, PartBytes, PartKey, Parts, Table};
use super::quotas::{Ledger, Owner};
use super::snapshot::KAFKA_ROSTER;
use super::{Catalog, Uptime};

const BYTES_MAX: u64 = 64 << 20;
const ROSTER_OVERHEAD_BYTES: u64 = 256;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct StoredRoster {
    owner: Owner,
    saved: Uptime,
    version: Nonce,
    bytes: Bytes,
}

impl StoredRoster {
    fn charge(&self) -> u64 {
        ROSTER_OVERHEAD_BYTES + self.bytes.len() as u64
    }
}

/// Only `by_name` is in a snapshot.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct KafkaRosters {
    by_name: OrdMap<Name, StoredRoster>,
    by_age: OrdSet<(Owner, Uptime, Name)>,
    bytes: Ledger<()>,
}

impl KafkaRosters {
    fn insert(&mut self, name: Name, roster: StoredRoster) {
        self.by_age.insert((roster.owner, roster.saved, name));
        self.bytes.resize(roster.owner, 0, roster.charge());
        self.by_name.insert(name, roster);
    }

    fn remove(&mut self, name: Name) {
        if let Some(roster) = self.by_name.remove(&name) {
            self.by_age.remove(&(roster.owner, roster.saved, name));
            self.bytes.resize(roster.owner, roster.charge(), 0);
        }
    }

    /// The token with the most bytes gives up its oldest rosters, so that one's flood can't push out another's few.
    fn shrink_to(&mut self, bytes_max: u64) {
        while let Some(owner) = self.bytes.largest_owner().filter(|_| self.bytes.total() > bytes_max) {
            let oldest = self.by_age.get_next(&(owner, Uptime::default(), Name::default()));
            self.remove(oldest.expect("an owner with bytes has a roster").2);
        }
    }
}

impl Table for KafkaRosters {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(KAFKA_ROSTER, table.of(|it| &it.by_name));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        self.insert(PartKey::of_part(id)?, bytes.decode()?);
        Ok(())
    }
}

fn name_of(group: Fingerprint, token: Option<TokenId>) -> Name {
    let token = token.map(|it| it.0.to_le_bytes());
    Name::hashed(&[group.as_bytes(), token.as_slice().as_flattened()].concat())
}

impl Catalog {
    pub fn roster(&self, group: Fingerprint, token: Option<TokenId>) -> FoundRoster {
        let stored = self.kafka_rosters.by_name.get(&name_of(group, token));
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
            let roster = StoredRoster { owner: self.caller, saved: self.uptime(), version, bytes };
            self.kafka_rosters.insert(name, roster);
            self.kafka_rosters.shrink_to(BYTES_MAX);
        }
        Ok(())
    }
}

#[test]
fn a_flood_of_rosters_pushes_out_only_its_own_oldest() {
    let mut table = KafkaRosters::default();
    for (nth, token) in (0..).zip([1, 2, 2, 2]) {
        let saved = Uptime(std::time::Duration::from_secs(nth));
        let roster =
            StoredRoster { owner: Some(TokenId(token)), saved, version: Nonce(nth), bytes: Bytes::new() };
        table.insert(Name::hashed(&nth.to_le_bytes()), roster);
    }
    table.shrink_to(3 * ROSTER_OVERHEAD_BYTES);
    assert_eq!(Vec::from_iter(table.by_age.iter().map(|(_, saved, _)| saved.0.as_secs())), [0, 2, 3]);
}
