//! Whether the disk takes writes, and whether it has to be probed.

use super::State;
use crate::StoreError;

impl<W> State<W> {
    pub fn check_writable(&self) -> Result<(), StoreError> {
        self.write_error.as_ref().map_or(Ok(()), |(error, _)| Err(error.clone()))
    }

    pub fn is_full(&self) -> bool {
        self.check_writable() == Err(StoreError::Full)
    }

    pub fn has_failed(&self) -> bool {
        self.write_error.is_some() && !self.is_full()
    }

    /// The error of the last write, for an operator, if the disk has failed.
    pub fn failure(&self) -> Option<String> {
        self.write_error.as_ref().filter(|_| self.has_failed()).map(|(_, cause)| cause.clone())
    }

    /// Fails every unconfirmed append, and refuses writes until a probe passes. Returns why they were refused before.
    pub fn handle_write_error(&mut self, error: StoreError, cause: String) -> Option<StoreError> {
        self.abort_pending(&error, |_| true);
        self.write_error.replace((error, cause)).map(|(before, _)| before)
    }

    pub fn handle_read_error(&mut self) {
        self.has_read_error = true;
    }

    pub fn has_read_error(&self) -> bool {
        self.has_read_error
    }

    pub fn needs_probe(&self) -> bool {
        self.write_error.is_some() || self.has_read_error
    }

    /// Returns whether writes were being refused.
    pub fn handle_probe_passed(&mut self) -> bool {
        self.has_read_error = false;
        !self.is_stamp_stuck && self.write_error.take().is_some()
    }
}
