//! Level 2's record of the files that have left a partition's name, in which its leaders look for producers' retries.
//!
//! Nothing here reads it. It is kept up only so that logs apply alike in every release, and finalizing drops it.

use std::ops::RangeInclusive;

use consensus::{BadPart, PartId};
use imbl::OrdMap;
use protocol::level::Feature;
use protocol::{FileId, Version};
use serde::{Deserialize, Serialize};

use super::kafka_offsets::Name;
use super::parts::{Diff, PartBytes, PartKey, Parts, Table};
use super::snapshot::KAFKA_DEPARTURES;
use super::{Catalog, Uptime};

/// How many of a file's departures are kept.
const DEPARTURES_MAX: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct KafkaDeparture {
    name: Name,
    /// The offset that the file's record 0 had under the name.
    base: u64,
    /// The leases that served the name have versions above `after`, and up to `through`.
    after: Version,
    through: Version,
    noted: Uptime,
}

/// A name, the base of one of its ranges, and the file that had that range.
pub(super) type Tenure = (Name, u64, FileId);

pub(super) fn tenures_before(name: Name, base: u64) -> RangeInclusive<Tenure> {
    (name, 0, FileId(0))..=(name, base, FileId(0))
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct KafkaDepartures {
    /// The newest come first.
    by_file: OrdMap<FileId, Vec<KafkaDeparture>>,
}

impl KafkaDepartures {
    fn of(&self, file: FileId) -> &[KafkaDeparture] {
        self.by_file.get(&file).map_or(&[], Vec::as_slice)
    }

    fn get(&self, (name, base, file): Tenure) -> Option<KafkaDeparture> {
        self.of(file).iter().find(|it| (it.name, it.base) == (name, base)).copied()
    }

    fn insert(&mut self, file: FileId, departures: Vec<KafkaDeparture>) {
        self.by_file.insert(file, departures);
    }

    pub fn remove(&mut self, file: FileId) -> Vec<KafkaDeparture> {
        self.by_file.remove(&file).unwrap_or_default()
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
            && !self.has(Feature::EndedTopics)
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
}
