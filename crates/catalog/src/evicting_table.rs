//! A table that any token may fill, and that makes room by dropping entries.

use consensus::{BadPart, PartId};
use imbl::{OrdMap, OrdSet};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Uptime;
use super::kafka_offsets::Name;
use super::parts::{Diff, PartBytes, PartKey, Parts, Table};
use super::quotas::{Ledger, Owner};

const ENTRY_OVERHEAD_BYTES: u64 = 256;

pub(super) trait Evictable:
    Clone + PartialEq + Serialize + DeserializeOwned + Send + Sync + 'static
{
    const PART: u8;
    const TABLE_BYTES_MAX: u64;

    fn heap_bytes(&self) -> usize;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Entry<T> {
    pub owner: Owner,
    pub saved: Uptime,
    pub value: T,
}

impl<T: Evictable> Entry<T> {
    fn charge(&self) -> u64 {
        ENTRY_OVERHEAD_BYTES + self.value.heap_bytes() as u64
    }
}

/// Only `by_name` is in a snapshot.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct EvictingTable<T> {
    by_name: OrdMap<Name, Entry<T>>,
    by_age: OrdSet<(Owner, Uptime, Name)>,
    bytes: Ledger<()>,
}

impl<T> Default for EvictingTable<T> {
    fn default() -> Self {
        Self { by_name: OrdMap::new(), by_age: OrdSet::new(), bytes: Ledger::default() }
    }
}

impl<T: Evictable> EvictingTable<T> {
    pub fn entries(&self) -> &OrdMap<Name, Entry<T>> {
        &self.by_name
    }

    /// Each owner that has an entry.
    pub fn owners(&self) -> impl Iterator<Item = Owner> {
        let next = |owner: &Owner| {
            let later = Some(protocol::TokenId(owner.map_or(Some(0), |token| token.0.checked_add(1))?));
            self.by_age.get_next(&(later, Uptime::default(), Name::default())).map(|it| it.0)
        };
        std::iter::successors(self.by_age.get_min().map(|it| it.0), next)
    }

    /// The token with the most bytes gives up its oldest entries, so that one's flood can't push out another's few.
    pub fn insert(&mut self, name: Name, entry: Entry<T>) {
        self.remove(name);
        self.by_age.insert((entry.owner, entry.saved, name));
        self.bytes.resize(entry.owner, 0, entry.charge());
        self.by_name.insert(name, entry);
        while let Some(owner) = self.bytes.largest_owner().filter(|_| self.bytes.total() > T::TABLE_BYTES_MAX)
        {
            let oldest = self.by_age.get_next(&(owner, Uptime::default(), Name::default()));
            self.remove(oldest.expect("an owner with bytes has an entry").2);
        }
    }

    pub fn remove(&mut self, name: Name) -> Option<Entry<T>> {
        self.by_name.remove(&name).inspect(|entry| {
            self.by_age.remove(&(entry.owner, entry.saved, name));
            self.bytes.resize(entry.owner, entry.charge(), 0);
        })
    }
}

impl<T: Evictable> Table for EvictingTable<T> {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(T::PART, table.of(|it| &it.by_name));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        self.insert(PartKey::of_part(id)?, bytes.decode()?);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Evictable for () {
        const PART: u8 = 0;
        const TABLE_BYTES_MAX: u64 = 3 * ENTRY_OVERHEAD_BYTES;

        fn heap_bytes(&self) -> usize {
            0
        }
    }

    #[test]
    fn a_flood_pushes_out_only_its_own_oldest() {
        let mut table = EvictingTable::default();
        for (nth, token) in (0..).zip([1, 2, 2, 2]) {
            let saved = Uptime(std::time::Duration::from_secs(nth));
            let entry = Entry { owner: Some(protocol::TokenId(token)), saved, value: () };
            table.insert(Name::hashed(&nth.to_le_bytes()), entry);
        }
        assert_eq!(Vec::from_iter(table.by_age.iter().map(|(_, saved, _)| saved.0.as_secs())), [0, 2, 3]);
    }
}
