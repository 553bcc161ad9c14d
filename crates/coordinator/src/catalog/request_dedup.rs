//! Deduplicating retried requests: the answers to recent ones, by nonce.

use protocol::{LogIndex, Nonce, Refusal};

use super::quotas::units_for;
use super::{Answer, Catalog};

/// A retry comes within seconds, and the log can't take this many changes in that time. A long answer counts as several.
const ANSWERS_KEPT: u64 = 100_000;

impl Catalog {
    pub fn answer_to(&self, nonce: Nonce) -> Option<&Result<Answer, Refusal>> {
        Some(&self.answers[self.indices.nonces.get(&nonce)?].1)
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
        self.ledgers.answers.charge(index, self.caller, answer_quota_units(&answer));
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
            self.ledgers.answers.refund(&index, answer_quota_units(&answer));
            self.indices.answers_by_owner.remove(&entry);
            self.indices.nonces.remove(&nonce);
        }
    }
}

pub(super) fn answer_quota_units(answer: &Result<Answer, Refusal>) -> u64 {
    units_for(super::snapshot::encode(answer).len())
}
