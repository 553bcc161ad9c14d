//! The cluster's level, and the features that wait for it.

use protocol::Refusal;
use protocol::level::{Feature, Level};

use super::Catalog;

impl Catalog {
    pub fn level(&self) -> Level {
        Level::NEWEST
    }

    pub fn has(&self, feature: Feature) -> bool {
        self.level().has(feature)
    }

    /// Refuses a feature that the cluster's level lacks, with the command that turns it on.
    pub fn require(&self, feature: Feature) -> Result<(), Refusal> {
        self.level().require(feature)
    }
}
