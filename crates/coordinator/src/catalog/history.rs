//! What the catalog remembers of its own past: leader epochs, answers and failovers.

use protocol::messages::admin::{Failover, Reason};
use protocol::{Addr, LeaderEpoch, LeaseId, LogIndex, LogPosition, Nonce, Refusal};

use super::quotas::units_for;
use super::{Answer, Catalog, Change, Stage};

/// A retry comes within seconds, and the log can't take this many changes in that time. A long answer counts as several.
const ANSWERS_KEPT: u64 = 100_000;
const FAILOVERS_KEPT: usize = 32;

impl Catalog {
    /// The position of the last command, for a leader to cite in what it sends to chunkservers.
    pub fn log_position(&self) -> LogPosition {
        let epoch = self.head.epoch.expect("a leader begins its leader epoch before it decides anything");
        LogPosition { index: self.head.applied, epoch }
    }

    /// Whether `log_position` is in this history, or in one that was given up (S19).
    pub fn is_in_history(&self, log_position: LogPosition) -> bool {
        let past = self.epochs.get_next(&log_position.index).map(|(_, epoch)| *epoch);
        let is_ours =
            log_position.index <= self.head.applied && past.or(self.head.epoch) == Some(log_position.epoch);
        is_ours || log_position.index < self.head.lost_history.abandoned_through
    }

    pub fn failover_count(&self) -> u64 {
        self.head.failover_count
    }

    /// How many leases have ended, for any reason.
    pub fn lease_move_count(&self) -> u64 {
        self.head.failover_count + self.planned_move_count
    }

    /// The latest few, newest first.
    pub fn failovers(&self) -> impl Iterator<Item = &Failover> {
        self.head.failovers.iter()
    }

    pub fn answer_to(&self, nonce: Nonce) -> Option<&Result<Answer, Refusal>> {
        Some(&self.answers[self.indices.nonces.get(&nonce)?].1)
    }

    /// Records that the previous leader epoch ended at its last command. Raft's own entries follow that, at indices
    /// where a history that was lost may have had more commands.
    pub(super) fn begin_epoch(&mut self, epoch: LeaderEpoch, last_command: LogIndex) {
        if let Some(last) = self.head.epoch.replace(epoch) {
            self.epochs.insert(last_command, last);
        }
    }

    /// Makes a change unless it has been tried before, and gives the first try's answer.
    pub(super) fn apply_once(
        &mut self,
        nonce: Nonce,
        change: impl FnOnce(&mut Self) -> Result<Answer, Refusal>,
    ) -> Result<Answer, Refusal> {
        if let Some(answer) = self.answer_to(nonce) {
            return answer.clone();
        }
        let answer = change(self);
        let index = self.head.applied;
        self.answers.insert(index, (nonce, answer.clone()));
        self.ledgers.answers.charge(index, self.caller, answer_units(&answer));
        self.indices.nonces.insert(nonce, index);
        self.indices.answers_by_owner.insert((self.caller, index));
        self.evict_old_answers();
        answer
    }

    /// Evicts the oldest answers of the token that has most, so that one token's flood can't make another's retry
    /// take effect twice.
    fn evict_old_answers(&mut self) {
        while self.ledgers.answers.total() > ANSWERS_KEPT
            && let Some(owner) = self.ledgers.answers.largest_owner()
            && let Some(&entry @ (_, index)) = self.indices.answers_by_owner.get_next(&(owner, LogIndex(0)))
            && let Some((nonce, answer)) = self.answers.remove(&index)
        {
            self.ledgers.answers.refund(&index, answer_units(&answer));
            self.indices.answers_by_owner.remove(&entry);
            self.indices.nonces.remove(&nonce);
        }
    }

    /// Counts a lease that has just been fenced, or is about to be released, and has the leader log it.
    pub(super) fn record_lease_end(&mut self, lease: LeaseId) {
        let grant = self.leases[&lease].clone();
        match grant.stage {
            Stage::Ending { reason, .. } if reason != Reason::Removed => {
                self.record_failover(lease, reason, grant.suspect().map(|replica| replica.addr.clone()));
            }
            _ => self.planned_move_count += 1,
        }
        self.changes.push(Change::LeaseEnded(grant));
    }

    fn record_failover(&mut self, lease: LeaseId, reason: Reason, suspect: Option<Addr>) {
        let (path, at) = (self.path_of(lease.file), self.now());
        self.head.failover_count += 1;
        self.head.failovers.truncate(FAILOVERS_KEPT - 1);
        self.head.failovers.push_front(Failover { lease, path, at, reason, suspect, sealed_after: None });
    }

    pub(super) fn record_seal(&mut self, lease: LeaseId) {
        let now = self.now();
        if let Some(failover) = self.head.failovers.iter_mut().find(|failover| failover.lease == lease) {
            failover.sealed_after = Some(now.duration_since(failover.at).unwrap_or_default());
        }
    }
}

pub(super) fn answer_units(answer: &Result<Answer, Refusal>) -> u64 {
    units_for(super::snapshot::encode(answer).len())
}
