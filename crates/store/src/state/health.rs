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
        if self.has_failed_for_good {
            return self.check_writable().err();
        }
        self.write_error.replace((error, cause)).map(|(before, _)| before)
    }

    /// Keeps a failed disk from recovering, and returns whether it had failed.
    pub fn fail_for_good(&mut self) -> bool {
        if self.has_failed() {
            let cause = "it failed and was forgotten, so its log has been removed; if it works again, restart the server";
            self.write_error = Some((StoreError::Failed(cause.to_owned()), cause.to_owned()));
            self.has_failed_for_good = true;
        }
        self.has_failed_for_good
    }

    pub fn has_failed_for_good(&self) -> bool {
        self.has_failed_for_good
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
        !self.is_stamp_stuck && !self.has_failed_for_good && self.write_error.take().is_some()
    }
}
