//! Which token each Kafka producer's id belongs to (K1).
//!
//! A producer has another stored writer id under each token (S8), so its retry under a second token would be stored again.
//! This table lets the leader refuse that.

use std::ops::Range;

use consensus::{BadPart, PartId};
use imbl::{OrdMap, OrdSet};
use protocol::level::Added;
use protocol::{FileId, LogIndex, TokenId};

use super::parts::{Diff, PartBytes, PartKey, Parts, Table};
use super::quotas::Ledger;
use super::snapshot::PRODUCER_ID_BLOCK;
use super::{Answer, Catalog};

/// An id is the log index of its block, followed by a counter of this many bits. No index is used twice, even after a restore (S19).
const COUNTER_BITS: u32 = 20;
/// A token takes a block under each leader that gives it an id. This many take about 10 MB.
const BLOCKS_MAX: usize = 100_000;

/// Only `owners` is in a snapshot.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct ProducerIdBlocks {
    owners: OrdMap<LogIndex, TokenId>,
    by_token: OrdSet<(TokenId, LogIndex)>,
    counts: Ledger<()>,
}

impl ProducerIdBlocks {
    fn insert(&mut self, block: LogIndex, token: TokenId) {
        self.owners.insert(block, token);
        self.by_token.insert((token, block));
        self.counts.resize(Some(token), 0, 1);
    }

    /// The oldest block of each token.
    fn oldest_blocks(&self) -> impl Iterator<Item = (TokenId, LogIndex)> {
        let of_next_token =
            |&(token, _): &(TokenId, LogIndex)| self.by_token.get_next(&(token, LogIndex(u64::MAX))).copied();
        std::iter::successors(self.by_token.get_min().copied(), of_next_token)
    }

    /// A block of a token that is long gone gives way first, and otherwise one of the token that has most.
    fn forget_one(&mut self, is_listed: impl Fn(TokenId) -> bool) {
        let of_largest = |(token, _): &(TokenId, LogIndex)| self.counts.largest_owner() == Some(Some(*token));
        let of_unlisted = self.oldest_blocks().find(|(token, _)| !is_listed(*token));
        if let Some((token, block)) = of_unlisted.or_else(|| self.oldest_blocks().find(of_largest)) {
            self.owners.remove(&block);
            self.by_token.remove(&(token, block));
            self.counts.resize(Some(token), 1, 0);
        }
    }
}

impl Table for ProducerIdBlocks {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(PRODUCER_ID_BLOCK, table.of(|it| &it.owners));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        self.insert(LogIndex::of_part(id)?, bytes.decode()?);
        Ok(())
    }
}

fn ids_of(LogIndex(block): LogIndex) -> Range<u64> {
    block << COUNTER_BITS..(block + 1) << COUNTER_BITS
}

impl Catalog {
    pub(super) fn add_producer_id_block(&mut self, token: TokenId) -> Answer {
        if self.kafka_producer_ids.owners.len() >= BLOCKS_MAX {
            self.kafka_producer_ids.forget_one(|token| self.tokens.is_listed(token));
        }
        self.kafka_producer_ids.insert(self.head.applied, token);
        Answer::ProducerIds(Added, ids_of(self.head.applied))
    }

    /// An id from no known block may be any token's that is older than the id. One that names no entry of the log was drawn at
    /// random, before level 3.
    pub fn may_use_producer_id(&self, token: Option<TokenId>, id: u64) -> bool {
        let block = LogIndex(id >> COUNTER_BITS);
        let may_be_older = |made: LogIndex| made < block && block <= self.head.applied;
        match self.owner_of_producer_id(id) {
            Some(owner) => Some(owner) == token,
            None => token.and_then(|it| self.tokens.made(it)).is_none_or(may_be_older),
        }
    }

    /// The other tokens under which a producer with this id may have written to a file. They include those that have ended.
    pub fn tokens_that_may_share_producer_id(&self, file: FileId, token: TokenId, id: u64) -> Vec<TokenId> {
        if self.owner_of_producer_id(id).is_some() {
            return Vec::new();
        }
        let others = self.tokens().filter(|it| it.id != token && self.may_use_producer_id(Some(it.id), id));
        others.filter(|it| self.is_in_scope(file, &it.scope)).map(|it| it.id).collect()
    }

    /// `None` if the id is from before level 3, or its block has been forgotten or lost.
    pub fn owner_of_producer_id(&self, id: u64) -> Option<TokenId> {
        self.kafka_producer_ids.owners.get(&LogIndex(id >> COUNTER_BITS)).copied()
    }
}

#[test]
fn a_full_table_forgets_the_blocks_of_removed_tokens_and_then_of_the_token_with_most() {
    let [quiet, busy, removed] = [1, 2, 3].map(TokenId);
    let mut table = ProducerIdBlocks::default();
    for (block, token) in (0..).zip([quiet, busy, busy, removed, busy]) {
        table.insert(LogIndex(block), token);
    }
    for left in [vec![0, 1, 2, 4], vec![0, 2, 4], vec![0, 4]] {
        table.forget_one(|token| token != removed);
        assert_eq!(Vec::from_iter(table.owners.keys().map(|block| block.0)), left);
    }
}
