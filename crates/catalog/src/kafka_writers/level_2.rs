//! How the table of writers was bounded below level 3, where a crowd could push out a producer that was still retrying.

use std::collections::BTreeSet;
use std::time::Duration;

use protocol::TokenId;
use protocol::level::Feature;

use super::{Fold, KafkaWriters, REMOVALS_PER_STEP, WriterKey};
use crate::quotas::Owner;
use crate::{Catalog, Uptime};
#[cfg(test)]
use {super::*, protocol::messages::kafka_batches::BatchList};

/// A producer counts once for each file that it writes to. This many take about 150 MB.
pub(super) const WRITERS_MAX: u64 = 500_000;
/// A writer may be forgotten once it has been idle for this long, which is Kafka's default too.
const WRITER_RETENTION: Duration = Duration::from_secs(24 * 60 * 60);
/// In a full table, it is kept for this long. By default, clients stop retrying a batch within five minutes.
const CROWDED_RETENTION: Duration = Duration::from_secs(15 * 60);
/// Room beyond a full table, for producers that had begun before it filled.
const SPARE_WRITERS: u64 = 250_000;
/// How many of the tokens that have produced to a file are remembered.
const TOKENS_MAX: usize = 32;

impl KafkaWriters {
    /// Forgets some writers that have expired, whoever owns them. A token that has been replaced has no more folds of its own.
    fn expire_some(&mut self, now: Uptime) {
        for _ in 0..REMOVALS_PER_STEP {
            let Some(&(_, owner)) = self.owners_by_age.get_min() else { break };
            if !self.forget_oldest(owner, |folded| folded + WRITER_RETENTION < now) {
                break;
            }
        }
    }

    /// Whom a writer counts against if the leader doesn't remember its token: the same as before, or else the file's newest.
    fn likely_token(&self, key: WriterKey) -> Option<TokenId> {
        let newest = *self.files.get(&key.0)?.tokens.first()?;
        Some(self.writers.get(&key).and_then(|known| known.owner).unwrap_or(newest))
    }

    pub(super) fn is_crowded(&self, owner: Owner, now: Uptime, writers_max: u64) -> bool {
        self.counts.total() >= writers_max
            && self.counts.largest_owner() == Some(owner)
            && self.oldest(owner).is_some_and(|(folded, _)| now <= folded + CROWDED_RETENTION)
    }

    /// Forgets the owner's writer that has been idle for longest, if `is_due` takes its time. Returns whether it did.
    fn forget_oldest(&mut self, owner: Owner, is_due: impl Fn(Uptime) -> bool) -> bool {
        let Some((_, key)) = self.oldest(owner).filter(|(folded, _)| is_due(*folded)) else { return false };
        self.remove(key);
        self.files[&key.0].has_forgotten = true;
        true
    }

    /// If the table overflows, the owner with most writers gives way, so that one's flood can't push out another's few.
    fn add(
        &mut self,
        Fold { file, list, owners, .. }: Fold,
        file_owner: Owner,
        now: Uptime,
        writers_max: u64,
        spare: u64,
    ) {
        self.files.entry(file).or_default().has_forgotten |= list.is_partial;
        let mut charged = BTreeSet::from([file_owner]);
        for (writer, batches) in list.writers {
            let owner =
                owners.get(&writer).copied().or_else(|| self.likely_token((file, writer))).or(file_owner);
            charged.insert(owner);
            self.merge((file, writer), batches, owner, false, now);
            if let Some(largest) = self.counts.largest_owner().filter(|_| self.counts.total() > writers_max) {
                let has_no_spare = self.counts.total() > writers_max + spare;
                self.forget_oldest(largest, |folded| has_no_spare || folded + CROWDED_RETENTION < now);
            }
        }
        for _ in 0..REMOVALS_PER_STEP {
            let retention =
                if self.counts.total() > writers_max { CROWDED_RETENTION } else { WRITER_RETENTION };
            if !charged.iter().any(|owner| self.forget_oldest(*owner, |folded| folded + retention < now)) {
                break;
            }
        }
    }
}

impl Catalog {
    pub(super) fn add_kafka_writers_below_level_3(&mut self, fold: Fold, file_owner: Owner) {
        let Fold { file, token, .. } = fold;
        let now = self.uptime();
        let spare = if self.has(Feature::KeptKafkaWriters) { SPARE_WRITERS } else { 0 };
        self.kafka_writers.add(fold, file_owner, now, WRITERS_MAX, spare);
        if self.has(Feature::KafkaTokens) {
            self.kafka_writers.expire_some(now);
        }
        let tokens = &mut self.kafka_writers.files[&file].tokens;
        if let Some(token) = token.filter(|it| !tokens.contains(it)) {
            tokens.insert(0, token);
            tokens.truncate(TOKENS_MAX);
        }
    }
}

#[test]
fn writers_are_forgotten_after_a_day_or_by_their_own_owners_flood() {
    let batch = StoredBatch {
        sequence: protocol::Sequence(0),
        records: 1,
        place: Default::default(),
        checksum: None.into(),
    };
    let fold = |file, ids: std::ops::Range<u64>| Fold {
        file: FileId(file),
        list: BatchList { writers: ids.map(|id| (WriterId(id), vec![batch])).collect(), is_partial: false },
        ..Fold::default()
    };
    let [quiet, flooding] = [1, 2].map(|id| Some(protocol::TokenId(id)));
    let hours = |hours| Uptime(Duration::from_hours(hours));
    let kept = |table: &KafkaWriters| Vec::from_iter(table.writers.keys().map(|(_, writer)| writer.0));
    let mut table = KafkaWriters::default();
    table.add(fold(1, 0..2), quiet, hours(0), 5, 0);
    table.add(fold(2, 10..20), flooding, hours(1), 5, 0);
    assert_eq!(kept(&table), [0, 1, 17, 18, 19]);
    assert_eq!([1, 2].map(|file| table.files[&FileId(file)].has_forgotten), [false, true]);
    table.add(fold(1, 1..2), quiet, hours(25), 5, 0);
    assert_eq!(kept(&table), [1, 17, 18, 19]);
    assert!(table.files[&FileId(1)].has_forgotten);

    // With spare room, a flood pushes out only idle writers, and then has to wait.
    table.add(fold(2, 20..26), flooding, hours(26), 5, 3);
    assert_eq!(kept(&table), [1, 20, 21, 22, 23, 24, 25]);
    assert_eq!([quiet, flooding].map(|owner| table.is_crowded(owner, hours(26), 5)), [false, true]);
    assert!(!table.is_crowded(flooding, hours(27), 5));
    table.add(fold(2, 30..31), flooding, hours(27), 5, 3);
    assert_eq!(kept(&table), [1, 23, 24, 25, 30]);
}

#[test]
fn writers_count_against_the_token_that_produces_and_expire_without_it() {
    let [maker, quiet, flooding] = [1, 2, 3].map(TokenId);
    let file = FileId(1);
    let now = Uptime::default();
    let mut table = KafkaWriters::default();
    table.files.insert(file, KafkaFile { has_forgotten: false, tokens: vec![flooding, quiet].into() });
    let list =
        BatchList { writers: (0..6).map(|id| (WriterId(id), Vec::new())).collect(), is_partial: false };
    let owners = BTreeMap::from([(WriterId(0), quiet), (WriterId(1), flooding)]).into();
    table.add(Fold { file, list, owners, ..Fold::default() }, Some(maker), now, 5, 0);
    assert_eq!([maker, quiet, flooding].map(|it| table.is_crowded(Some(it), now, 5)), [false, false, true]);
    assert!(table.writers.contains_key(&(file, WriterId(0))));
    table.expire_some(now + WRITER_RETENTION);
    assert_eq!(table.writers.len(), 5);
    table.expire_some(now + 2 * WRITER_RETENTION);
    assert!(table.writers.is_empty() && table.owners_by_age.is_empty());
}
