//! The files that have lately left a partition's name, where a producer's retried batch may be stored already (K2).
//!
//! A departure is noted when the name is next served, or the file is, whichever comes first. No later session begins on a lease
//! that the file had been granted by then. So a batch's lease says under which name it was produced.

use std::ops::RangeInclusive;

use consensus::{BadPart, PartId};
use imbl::{OrdMap, OrdSet};
use protocol::level::Feature;
use protocol::{ChunkIndex, FileId, LeaseId, Version};
use serde::{Deserialize, Serialize};

use super::kafka_offsets::Name;
use super::kafka_writers::WRITER_RETENTION;
use super::parts::{Diff, PartBytes, PartKey, Parts, Table};
use super::snapshot::KAFKA_DEPARTURES;
use super::{Catalog, Uptime};

/// How many of a file's departures are kept, and how many of a name's are searched.
const DEPARTURES_MAX: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KafkaDeparture {
    name: Name,
    /// The offset that the file's record 0 had under the name.
    pub base: u64,
    /// The leases that served the name have versions above `after`, and up to `through`.
    after: Version,
    pub through: Version,
    noted: Uptime,
}

/// A name, the base of one of its ranges, and the file that had that range.
pub(super) type Tenure = (Name, u64, FileId);

pub(super) fn tenures_before(name: Name, base: u64) -> RangeInclusive<Tenure> {
    (name, 0, FileId(0))..=(name, base, FileId(0))
}

/// `by_name` isn't in a snapshot.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct KafkaDepartures {
    /// The newest come first.
    by_file: OrdMap<FileId, Vec<KafkaDeparture>>,
    by_name: OrdSet<Tenure>,
}

impl KafkaDepartures {
    fn of(&self, file: FileId) -> &[KafkaDeparture] {
        self.by_file.get(&file).map_or(&[], Vec::as_slice)
    }

    fn get(&self, (name, base, file): Tenure) -> Option<KafkaDeparture> {
        self.of(file).iter().find(|it| (it.name, it.base) == (name, base)).copied()
    }

    fn insert(&mut self, file: FileId, departures: Vec<KafkaDeparture>) {
        self.by_name.extend(departures.iter().map(|it| (it.name, it.base, file)));
        self.by_file.insert(file, departures);
    }

    pub fn remove(&mut self, file: FileId) -> Vec<KafkaDeparture> {
        let departures = self.by_file.remove(&file).unwrap_or_default();
        for departure in &departures {
            self.by_name.remove(&(departure.name, departure.base, file));
        }
        departures
    }
}

impl Table for KafkaDepartures {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(KAFKA_DEPARTURES, table.of(|it| &it.by_file));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        self.insert(FileId::of_part(id)?, bytes.decode()?);
        Ok(())
    }
}

impl Catalog {
    pub(super) fn note_kafka_departure(&mut self, tenure @ (name, base, file): Tenure) {
        // A session marks its file as having producers before it confirms the file's name.
        if self.has(Feature::EarlierOffsets)
            && self.has_kafka_writers(file)
            && self.kafka_departures.get(tenure).is_none()
            && let Some(through) = self.file(file).map(|it| it.version)
        {
            let mut departures = self.kafka_departures.remove(file);
            let after = departures.first().map_or(Version(0), |it| it.through);
            departures.insert(0, KafkaDeparture { name, base, after, through, noted: self.uptime() });
            departures.truncate(DEPARTURES_MAX);
            self.kafka_departures.insert(file, departures);
        }
    }

    /// Whether a lease may have sessions under a name that its file has left.
    pub fn is_of_earlier_name(&self, lease: LeaseId) -> bool {
        self.kafka_departures.of(lease.file).first().is_some_and(|it| lease.version <= it.through)
    }

    /// The other files that have lately left the name under which `file` is served, the last first. Removed ones don't count,
    /// since a batch that was acknowledged there would be lost.
    pub fn earlier_files(&self, file: FileId, now: Uptime) -> Vec<(FileId, KafkaDeparture)> {
        let Some((name, base, _)) = self.kafka_offsets.tenure_of(file) else { return Vec::new() };
        let table = &self.kafka_departures;
        let tenures = table.by_name.range(tenures_before(name, base)).rev().take(DEPARTURES_MAX);
        tenures
            .filter(|(_, _, other)| *other != file && self.live_file(*other).is_ok())
            .filter_map(|&tenure| Some((tenure.2, table.get(tenure)?)))
            .filter(|(_, departure)| now <= departure.noted + WRITER_RETENTION)
            .collect()
    }

    /// Whether a chunk's Kafka batches are known to have been produced under another name than the file's present one.
    pub fn was_produced_elsewhere(&self, file: FileId, chunk: ChunkIndex) -> bool {
        let name = self.kafka_offsets.tenure_of(file).map(|(name, ..)| name);
        let mut others = self.kafka_departures.of(file).iter().filter(|it| Some(it.name) != name);
        others.any(|departure| self.was_produced_before(departure, file, chunk))
    }

    /// Whether the Kafka batches of a settled chunk are known to have been produced under the name that the file left.
    pub fn was_produced_before(&self, departure: &KafkaDeparture, file: FileId, chunk: ChunkIndex) -> bool {
        if let Some(row) = self.table.row(file, chunk) {
            return departure.after < row.lease && row.lease <= departure.through;
        }
        // A trimmed chunk's lease is no longer known.
        let names = self.kafka_departures.of(file).iter().map(|it| it.name);
        names.chain(self.kafka_offsets.tenure_of(file).map(|(name, ..)| name)).all(|it| it == departure.name)
    }
}
