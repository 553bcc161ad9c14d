//! Deduplicating retried requests: the answers to recent ones, by nonce.

use protocol::level::Level;
use protocol::wire::encode_at;
use protocol::{LogIndex, Nonce, Refusal};

use super::quotas::{Owner, units_for};
use super::{Answer, Catalog};

/// A retry comes within seconds, and the log can't take this many changes in that time. A long answer counts as several.
const ANSWERS_KEPT: u64 = 100_000;
/// Nor can it take this many entries.
const RETRY_ENTRIES: u64 = ANSWERS_KEPT / 2;
/// A token that has more answers than this displaces only its own, or those of one that has more.
const FLOOD_ANSWERS: u64 = ANSWERS_KEPT / 10;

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

    fn evict_old_answers(&mut self) {
        while self.ledgers.answers.total() > ANSWERS_KEPT
            && let Some(entry @ (_, index)) = self.answer_to_evict()
            && let Some((nonce, answer)) = self.answers.remove(&index)
        {
            self.ledgers.answers.refund(&index, answer_quota_units(&answer));
            self.indices.answers_by_owner.remove(&entry);
            self.indices.nonces.remove(&nonce);
        }
    }

    /// The oldest answer of the token that has most, so that one token's flood can't make another's retry go wrong. But if
    /// no token has many, that may be a moment old, and so the oldest of all goes first, once no retry can want it.
    fn answer_to_evict(&self) -> Option<(Owner, LogIndex)> {
        let ledger = &self.ledgers.answers;
        let (largest, &(oldest, _)) = (ledger.largest_owner()?, self.answers.get_min()?);
        if ledger.used_by(largest) <= FLOOD_ANSWERS && oldest + RETRY_ENTRIES < self.head.applied {
            return Some((ledger.owner(&oldest), oldest));
        }
        self.indices.answers_by_owner.get_next(&(largest, LogIndex(0))).copied()
    }
}

/// An answer is measured at the lowest level that can encode it, so it costs the same in every release and at every level.
pub(super) fn answer_quota_units(answer: &Result<Answer, Refusal>) -> u64 {
    let encoded = (0..=Level::NEWEST.0).find_map(|level| encode_at(Level(level), answer).ok());
    units_for(encoded.expect("the newest level can encode every answer").len())
}
