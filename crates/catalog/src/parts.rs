//! How a table is saved as parts of a snapshot: one part for each entry of each map, so only what changed is written.

use std::collections::BTreeMap;

use consensus::{BadPart, PartId};
use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use protocol::wire::decode_message;
use protocol::{ChunkIndex, FileId, LeaseId, LogIndex, TokenId, Version};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A piece of the catalog that saves and restores itself. `snapshot.rs` says which kinds of part belong to which table.
pub(crate) trait Table: Sized {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>);
    /// Takes one of its parts. Parts come in order of id.
    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart>;
}

/// A value as it is now, and as it was in the snapshot that this one builds on.
pub(crate) struct Diff<'a, T> {
    pub now: &'a T,
    pub earlier: Option<&'a T>,
}

impl<'a, T> Diff<'a, T> {
    pub fn of<U>(&self, field: fn(&T) -> &U) -> Diff<'a, U> {
        Diff { now: field(self.now), earlier: self.earlier.map(field) }
    }
}

/// A part's id, and its bytes unless it has been removed.
type Part = (PartId, Option<Vec<u8>>);

/// The parts of one snapshot, by kind. None is encoded until it is asked for.
#[derive(Default)]
pub(crate) struct Parts<'a>(BTreeMap<u8, Box<dyn Iterator<Item = Part> + Send + 'a>>);

impl<'a> Parts<'a> {
    pub fn add(&mut self, kind: u8, parts: impl Iterator<Item = ((u64, u64), Option<Vec<u8>>)> + Send + 'a) {
        let parts = parts.map(move |((major, minor), bytes)| (PartId(kind, major, minor), bytes));
        assert!(self.0.insert(kind, Box::new(parts)).is_none(), "two tables have parts of kind {kind}");
    }

    /// Adds a value that has a part of its own, once it has differed from its default.
    pub fn add_value<V: Default + PartialEq + Serialize>(&mut self, kind: u8, value: Diff<V>) {
        let has_changed = value.now != value.earlier.unwrap_or(&V::default());
        self.add(kind, has_changed.then(|| ((0, 0), Some(encode(value.now)))).into_iter());
    }

    pub fn add_map<K: PartKey, V>(&mut self, kind: u8, map: Diff<'a, OrdMap<K, V>>)
    where
        V: PartialEq + Serialize + Send + Sync,
    {
        self.add(kind, differences(map).map(|(key, value)| (key.to_numbers(), value.map(encode))));
    }

    pub fn in_order(self) -> impl Iterator<Item = Part> + Send + 'a {
        self.0.into_values().flatten()
    }
}

/// The entries that differ between two states of a map. What the two still share isn't visited.
pub(crate) fn differences<K: Ord + Send + Sync, V: PartialEq + Send + Sync>(
    Diff { now, earlier }: Diff<'_, OrdMap<K, V>>,
) -> impl Iterator<Item = (&K, Option<&V>)> + Send {
    let everything = earlier.is_none().then(|| now.iter().map(|(key, value)| (key, Some(value))));
    let differences = earlier.into_iter().flat_map(|earlier| earlier.diff(now)).map(|item| match item {
        DiffItem::Add(key, value) | DiffItem::Update { new: (key, value), .. } => (key, Some(value)),
        DiffItem::Remove(key, _) => (key, None),
    });
    everything.into_iter().flatten().chain(differences)
}

pub(crate) fn restore_entry<K: PartKey, V: Clone + Serialize + DeserializeOwned>(
    map: &mut OrdMap<K, V>,
    id: PartId,
    bytes: impl PartBytes,
) -> Result<(), BadPart> {
    map.insert(K::of_part(id)?, bytes.decode()?);
    Ok(())
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("the catalog holds nothing above its own level")
}

/// The key of a map, as the two numbers of a part's id. The numbers must sort as the keys do.
pub(crate) trait PartKey: Ord + Clone + Send + Sync {
    fn to_numbers(&self) -> (u64, u64);
    fn from_numbers(major: u64, minor: u64) -> Option<Self>;

    fn of_part(PartId(kind, major, minor): PartId) -> Result<Self, BadPart> {
        Self::from_numbers(major, minor)
            .ok_or_else(|| BadPart(format!("no part of kind {kind} is numbered {major}, {minor}")))
    }
}

macro_rules! single_number_keys {
    ($($key:path),*) => {$(
        impl PartKey for $key {
            fn to_numbers(&self) -> (u64, u64) {
                (self.0, 0)
            }

            fn from_numbers(major: u64, minor: u64) -> Option<Self> {
                (minor == 0).then_some(Self(major))
            }
        }
    )*};
}

single_number_keys!(FileId, LogIndex, TokenId, protocol::messages::producers::ProducerEpoch);
single_number_keys!(crate::departures::MoveNumber);

impl PartKey for LeaseId {
    fn to_numbers(&self) -> (u64, u64) {
        (self.file.0, self.version.0.into())
    }

    fn from_numbers(major: u64, minor: u64) -> Option<Self> {
        Some(Self { file: FileId(major), version: Version(minor.try_into().ok()?) })
    }
}

impl PartKey for (FileId, ChunkIndex) {
    fn to_numbers(&self) -> (u64, u64) {
        (self.0.0, self.1.0.into())
    }

    fn from_numbers(major: u64, minor: u64) -> Option<Self> {
        Some((FileId(major), ChunkIndex(minor.try_into().ok()?)))
    }
}

/// The bytes of one part. The golden test stands in for them to learn each part's type, so it needs no list of its own.
pub trait PartBytes {
    fn raw(&self) -> &[u8];
    fn decode<T: Serialize + DeserializeOwned>(self) -> Result<T, BadPart>;
}

impl PartBytes for &[u8] {
    fn raw(&self) -> &[u8] {
        self
    }

    fn decode<T: DeserializeOwned>(self) -> Result<T, BadPart> {
        decode_message(self).map_err(|error| BadPart(error.to_string()))
    }
}
