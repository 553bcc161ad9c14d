//! How the table of writers is bounded from level 3 (K4). No writer is forgotten while it may retry, so new ones wait for room.

use std::time::Duration;

use super::{Fold, KafkaWriters, REMOVALS_PER_STEP, WriterKey};
use crate::Uptime;
use crate::quotas::Owner;

/// A producer counts once for each file that it writes to. This many take about 150 MB.
pub(super) const WRITERS_MAX: u64 = 500_000;
/// A gateway gives up on a batch of its own within a minute, and on its id after an idle one.
const DRAWN_ID_EXPIRY: Duration = Duration::from_secs(15 * 60);

#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub writers: u64,
    pub expiry: Duration,
}

impl KafkaWriters {
    fn next_expired(&self, now: Uptime, limits: Limits) -> Option<WriterKey> {
        let drawn =
            self.drawn_by_age.get_min().copied().filter(|(folded, _)| *folded + DRAWN_ID_EXPIRY < now);
        let oldest = || {
            self.oldest(self.owners_by_age.get_min()?.1).filter(|(folded, _)| *folded + limits.expiry < now)
        };
        drawn.or_else(oldest).map(|(_, key)| key)
    }

    /// Half as many again are kept for the owners that don't have most, so that one token's flood holds up only its own.
    fn has_room(&self, owner: Owner, spare: u64, now: Uptime, limits: Limits) -> bool {
        let reserved = if self.counts.largest_owner() == Some(owner) { 0 } else { limits.writers / 2 };
        self.counts.total() < limits.writers + reserved + spare || self.next_expired(now, limits).is_some()
    }

    pub(super) fn admits(&self, owner: Owner, now: Uptime, limits: Limits) -> bool {
        self.has_room(owner, 0, now, limits)
    }

    /// A writer enters the table only some time after it was admitted, so a fold may overfill it by a quarter. Beyond that, its
    /// chunks stay unfolded, where searches still find their batches.
    pub(super) fn takes(&self, fold: &Fold, file_owner: Owner, now: Uptime, limits: Limits) -> bool {
        let mut new =
            fold.list.writers.iter().filter(|(id, _)| !self.writers.contains_key(&(fold.file, *id)));
        new.all(|(id, _)| {
            self.has_room(fold.owners.get(id).copied().or(file_owner), limits.writers / 4, now, limits)
        })
    }

    /// It forgets at least as many expired writers as it adds, if there are that many.
    pub(super) fn add_and_expire(
        &mut self,
        Fold { file, list, owners, drawn, .. }: Fold,
        file_owner: Owner,
        now: Uptime,
        limits: Limits,
    ) {
        self.files.entry(file).or_default().has_forgotten |= list.is_partial;
        let removals = REMOVALS_PER_STEP + list.writers.len();
        for (id, batches) in list.writers {
            let known = self.writers.get(&(file, id));
            let owner = owners.get(&id).copied().or(known.map_or(file_owner, |it| it.owner));
            let is_drawn = drawn.contains(&id) || known.is_some_and(|it| *it.is_drawn);
            self.merge((file, id), batches, owner, is_drawn, now);
        }
        for _ in 0..removals {
            let Some(key) = self.next_expired(now, limits) else { break };
            if self.remove(key).is_some_and(|it| !*it.is_drawn) {
                self.files[&key.0].has_forgotten = true;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use protocol::messages::kafka_batches::BatchList;
    use protocol::{FileId, TokenId, WriterId};

    use super::*;

    const LIMITS: Limits = Limits { writers: 8, expiry: Duration::from_hours(24) };
    const QUIET: Owner = Some(TokenId(1));
    const FLOODING: Owner = Some(TokenId(2));

    fn fold(ids: Range<u64>) -> Fold {
        let writers = ids.map(|id| (WriterId(id), Vec::new())).collect();
        Fold { file: FileId(1), list: BatchList { writers, is_partial: false }, ..Fold::default() }
    }

    fn hours(hours: u64) -> Uptime {
        Uptime(Duration::from_hours(hours))
    }

    fn kept(table: &KafkaWriters) -> Vec<u64> {
        table.writers.keys().map(|(_, writer)| writer.0).collect()
    }

    #[test]
    fn a_crowd_pushes_out_no_producer_before_its_expiry_and_holds_up_its_own_token_first() {
        let mut table = KafkaWriters::default();
        table.add_and_expire(fold(0..2), QUIET, hours(0), LIMITS);
        table.add_and_expire(fold(2..8), FLOODING, hours(1), LIMITS);
        assert_eq!([QUIET, FLOODING].map(|it| table.admits(it, hours(23), LIMITS)), [true, false]);

        assert!(table.takes(&fold(8..10), FLOODING, hours(23), LIMITS));
        table.add_and_expire(fold(8..10), FLOODING, hours(23), LIMITS);
        assert_eq!(
            [9..10, 9..11].map(|ids| table.takes(&fold(ids), FLOODING, hours(23), LIMITS)),
            [true, false]
        );
        table.add_and_expire(fold(10..12), QUIET, hours(23), LIMITS);
        assert!(!table.admits(QUIET, hours(23), LIMITS));
        assert_eq!(kept(&table), Vec::from_iter(0..12));
        assert!(!table.files[&FileId(1)].has_forgotten);

        assert!(table.admits(FLOODING, hours(26), LIMITS));
        table.add_and_expire(fold(12..13), FLOODING, hours(26), LIMITS);
        assert_eq!(kept(&table), Vec::from_iter(8..13));
        assert!(table.files[&FileId(1)].has_forgotten);
    }

    #[test]
    fn only_the_ids_that_gateways_drew_are_forgotten_early() {
        let mut table = KafkaWriters::default();
        let drawn = std::collections::BTreeSet::from([WriterId(0), WriterId(1)]).into();
        table.add_and_expire(Fold { drawn, ..fold(0..3) }, QUIET, hours(0), LIMITS);
        table.add_and_expire(fold(1..2), QUIET, hours(1), LIMITS);
        assert_eq!(kept(&table), [1, 2]);
        table.add_and_expire(fold(0..0), QUIET, hours(2), LIMITS);
        assert_eq!(kept(&table), [2]);
        assert!(!table.files[&FileId(1)].has_forgotten);
    }
}
