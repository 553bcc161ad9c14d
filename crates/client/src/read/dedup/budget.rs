//! How much a reader may scan in look-backs (S16). It does no IO.
//!
//! Nobody can check a resend's claim that its first send was long ago. A limit for each reader would let a writer make
//! that claim again for each reader that resumes from a cursor, so a cursor carries what its readers have spent.

use crate::Config;

/// A token bucket that look-backs draw on, and that reading forward refills.
pub struct LookBackBudget {
    bytes_max: u64,
    /// This much is always allowed, and never counted, so that ordinary failovers leave no debt.
    free_bytes: u64,
    /// What the readers that this one was resumed from had scanned in look-backs, beyond what they had read forward.
    inherited_debt_bytes: u64,
    look_back_bytes: u64,
    forward_bytes: u64,
}

impl LookBackBudget {
    /// A reader that allows repeats has no use for a long look-back, and gets only the free part.
    pub fn new(config: &Config, allows_repeats: bool, inherited_debt_bytes: u64) -> Self {
        let free_bytes = config.look_back_free_bytes.min(config.look_back_bytes_max);
        let bytes_max = if allows_repeats { free_bytes } else { config.look_back_bytes_max };
        Self { bytes_max, free_bytes, inherited_debt_bytes, look_back_bytes: 0, forward_bytes: 0 }
    }

    /// How many stored bytes a look-back may go back over. This reader's own look-backs don't lower it, since the
    /// filter remembers what they covered.
    pub fn limit_bytes(&self) -> u64 {
        let debt = self.inherited_debt_bytes.saturating_sub(self.forward_bytes);
        self.bytes_max.saturating_sub(debt).max(self.free_bytes)
    }

    /// What a reader that resumes from this one inherits.
    pub fn debt_bytes(&self) -> u64 {
        let spent = self.look_back_bytes.saturating_sub(self.free_bytes);
        self.inherited_debt_bytes.saturating_add(spent).saturating_sub(self.forward_bytes)
    }

    pub fn handle_look_back(&mut self, bytes: u64) {
        self.look_back_bytes += bytes;
    }

    pub fn handle_forward(&mut self, bytes: u64) {
        self.forward_bytes += bytes;
    }
}
