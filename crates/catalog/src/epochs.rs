//! The leader epochs of the log, which tell whether a log position is in this history.

use protocol::level::Feature;
use protocol::{LeaderEpoch, LogIndex, LogPosition};

use super::Catalog;

impl Catalog {
    /// The position of the last command, for a leader to cite in what it sends to chunkservers.
    pub fn log_position(&self) -> LogPosition {
        let epoch = self.head.epoch.expect("a leader begins its leader epoch before it decides anything");
        let servers = if self.has(Feature::Witnesses) { self.servers_ever_joined() } else { 0 };
        LogPosition { index: self.head.applied, epoch, servers: servers.into() }
    }

    /// Whether `log_position` is in this history, or in one that was given up (S19).
    pub fn is_in_history(&self, log_position: LogPosition) -> bool {
        self.has_applied(log_position) || log_position.index < self.head.lost_history.abandoned_through
    }

    /// Whether this catalog has the effects of the entry at `log_position`.
    pub fn has_applied(&self, log_position: LogPosition) -> bool {
        let past = self.epochs.get_next(&log_position.index).map(|(_, epoch)| *epoch);
        log_position.index <= self.head.applied && past.or(self.head.epoch) == Some(log_position.epoch)
    }

    /// Records that the previous leader epoch ended at its last command. Raft's own entries follow that, at indices
    /// where a history that was lost may have had more commands.
    pub(super) fn begin_epoch(&mut self, epoch: LeaderEpoch, last_command: LogIndex) {
        if let Some(last) = self.head.epoch.replace(epoch) {
            self.epochs.insert(last_command, last);
        }
        if self.has(Feature::InheritedExpiry) {
            let undated = self.unsealed_leases().filter(|grant| grant.renewed_before.is_none());
            for lease in Vec::from_iter(undated.map(|grant| grant.lease.id)) {
                *self.leases.get_mut(lease).renewed_before = Some(self.uptime());
            }
        }
    }
}
