//! Deduplicating retried requests: the answers to recent ones, by nonce.

use consensus::{BadPart, PartId};
use imbl::{OrdMap, OrdSet};
use protocol::level::Level;
use protocol::wire::encode_at;
use protocol::{LogIndex, Nonce, Refusal};

use super::parts::{Diff, PartBytes, Parts, Table, restore_entry};
use super::quotas::{Ledger, Owner, units_for};
use super::snapshot::{ANSWER, ANSWER_OWNER};
use super::{Answer, Catalog};

/// A retry comes within seconds, and the log can't take this many changes in that time. A long answer counts as several.
const ANSWERS_KEPT: u64 = 100_000;
/// Nor can it take this many entries.
const RETRY_ENTRIES: u64 = ANSWERS_KEPT / 2;
/// A token that has more answers than this displaces only its own, or those of one that has more.
const FLOOD_ANSWERS: u64 = ANSWERS_KEPT / 10;

/// The answers to the latest changes, so that a retry gets the same answer.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Answers {
    by_index: OrdMap<LogIndex, (Nonce, Result<Answer, Refusal>)>,
    ledger: Ledger<LogIndex>,
    by_nonce: OrdMap<Nonce, LogIndex>,
    by_owner: OrdSet<(Owner, LogIndex)>,
}

impl Answers {
    /// Derives what a snapshot leaves out, once the answers and their owners have all been restored.
    pub fn reindex(&mut self) {
        for (index, (nonce, answer)) in &self.by_index {
            self.ledger.recharge(index, answer_quota_units(answer));
            self.by_nonce.insert(*nonce, *index);
            self.by_owner.insert((self.ledger.owner(index), *index));
        }
    }

    fn insert(&mut self, index: LogIndex, nonce: Nonce, owner: Owner, answer: Result<Answer, Refusal>) {
        self.ledger.charge(index, owner, answer_quota_units(&answer));
        self.by_index.insert(index, (nonce, answer));
        self.by_nonce.insert(nonce, index);
        self.by_owner.insert((owner, index));
        self.evict(index);
    }

    fn evict(&mut self, now: LogIndex) {
        while self.ledger.total() > ANSWERS_KEPT
            && let Some(entry @ (_, index)) = self.answer_to_evict(now)
            && let Some((nonce, answer)) = self.by_index.remove(&index)
        {
            self.ledger.refund(&index, answer_quota_units(&answer));
            self.by_owner.remove(&entry);
            self.by_nonce.remove(&nonce);
        }
    }

    /// The oldest answer of the token that has most, so that one token's flood can't make another's retry go wrong. But if
    /// no token has many, that may be a moment old, and so the oldest of all goes first, once no retry can want it.
    fn answer_to_evict(&self, now: LogIndex) -> Option<(Owner, LogIndex)> {
        let ledger = &self.ledger;
        let (largest, &(oldest, _)) = (ledger.largest_owner()?, self.by_index.get_min()?);
        if ledger.used_by(largest) <= FLOOD_ANSWERS && oldest + RETRY_ENTRIES < now {
            return Some((ledger.owner(&oldest), oldest));
        }
        self.by_owner.get_next(&(largest, LogIndex(0))).copied()
    }
}

impl Table for Answers {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(ANSWER, table.of(|it| &it.by_index));
        Ledger::save(ANSWER_OWNER, table.of(|it| &it.ledger), parts);
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        match id.0 {
            ANSWER => restore_entry(&mut self.by_index, id, bytes),
            _ => self.ledger.restore(id, bytes),
        }
    }
}

impl Catalog {
    pub fn answer_to(&self, nonce: Nonce) -> Option<&Result<Answer, Refusal>> {
        Some(&self.answers.by_index[self.answers.by_nonce.get(&nonce)?].1)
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
        self.answers.insert(self.head.applied, nonce, self.caller, answer.clone());
        answer
    }
}

/// An answer is measured at the lowest level that can encode it, so it costs the same in every release and at every level.
fn answer_quota_units(answer: &Result<Answer, Refusal>) -> u64 {
    let encoded = (0..=Level::NEWEST.0).find_map(|level| encode_at(Level(level), answer).ok());
    units_for(encoded.expect("the newest level can encode every answer").len())
}
