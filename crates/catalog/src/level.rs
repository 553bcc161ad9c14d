//! The cluster's level, and the features that wait for it.

use protocol::Refusal;
use protocol::level::{Feature, Level};

use super::{Catalog, ROOT};

impl Catalog {
    pub fn level(&self) -> Level {
        // Until `Init` has made the root, the settings are only defaults.
        if self.namespace.get(ROOT).is_some() { *self.head.settings.level } else { Level(0) }
    }

    pub(super) fn finalize(&mut self, level: Level) {
        let had_numbers = self.has(Feature::Numbers);
        let had_rosters = self.has(Feature::KafkaRosters);
        let had_unread_offsets = self.has(Feature::UnreadOffsets);
        *self.head.settings.level = level.max(self.level());
        if self.has(Feature::Numbers) && !had_numbers {
            self.begin_numbering();
        }
        if self.has(Feature::ProducerIdBlocks) {
            self.kafka_writers.forget_tokens();
        }
        if self.has(Feature::EndedTopics) {
            self.kafka_departures = Default::default();
        }
        if !had_rosters {
            self.begin_groups_of(protocol::FileId(0)..=self.head.last_file);
        }
        if self.has(Feature::UnreadOffsets) && !had_unread_offsets {
            self.note_inferred_offsets();
            self.carry_suspension_of_groups();
        }
    }

    pub fn has(&self, feature: Feature) -> bool {
        self.level().has(feature)
    }

    /// Refuses a feature that the cluster's level lacks, with the command that turns it on.
    pub fn require(&self, feature: Feature) -> Result<(), Refusal> {
        self.level().require(feature)
    }
}
