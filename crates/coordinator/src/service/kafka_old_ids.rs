//! Which token may go on with a Kafka producer's id that is from no known block (K1).
//!
//! In each file, such an id belongs to the token that has got furthest with it. Any other would store its retries again.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::try_join_all;
use protocol::level::Added;
use protocol::messages::kafka_batches::StoredBatch;
use protocol::{FileId, LeaseId, Offset, Refusal, Sequence, TokenId, WriterId};

use super::Leader;
use crate::catalog::{Catalog, Command, Fold};

/// A producer, as one token shows it.
#[derive(Clone, Copy)]
pub(super) struct Claimant {
    pub id: u64,
    pub writer: WriterId,
    pub token: TokenId,
    /// The sequence number after its last stored batch under this token.
    pub next: Sequence,
}

impl Leader {
    /// Whether the claimant may append to this lease, whose commit mark is `mark`. If so, no other token may from now on.
    pub(super) async fn claim_producer_id(
        self: &Arc<Self>,
        lease: LeaseId,
        mark: Offset,
        Claimant { id, writer, token, next }: Claimant,
    ) -> Result<bool, Refusal> {
        let file = lease.file;
        let others = self.read(|catalog| catalog.tokens_that_may_share_producer_id(file, token, id));
        let rivals =
            BTreeSet::from_iter(others.into_iter().map(|it| self.stored_writer(file, writer, Some(it))));
        if rivals.is_empty() {
            return Ok(true);
        }
        let leads_folded = |catalog: &Catalog| furthest_folded(catalog, file, &rivals) < Some(next);
        let (prefixes, leads) = self.read(|catalog| {
            Ok::<_, Refusal>((self.unfolded_prefixes_below(catalog, lease, mark)?, leads_folded(catalog)))
        })?;
        let lists = try_join_all(prefixes.iter().map(|prefix| self.list_batches(prefix, None))).await?;
        let listed = lists.into_iter().flat_map(|list| list.writers).filter(|(it, _)| rivals.contains(it));
        if !leads || listed.flat_map(|(_, batches)| batches).any(|it| next <= it.next_sequence()) {
            return Ok(false);
        }
        // A first batch may be on its way for long, so the catalog shows the claim until then. Of two that race, the later sees the other.
        let stored = self.stored_writer(file, writer, Some(token));
        if next == Sequence(0) && self.read(|catalog| catalog.folded_batches(file, stored).is_none()) {
            let mut fold = Fold { file, ..Fold::default() };
            fold.list.writers.push((stored, Vec::new()));
            fold.owners.insert(stored, token);
            self.propose(Command::FoldKafkaBatches(Added, fold)).await?;
        }
        Ok(self.read(leads_folded))
    }
}

/// `None` if the catalog knows none of these writers.
fn furthest_folded(catalog: &Catalog, file: FileId, writers: &BTreeSet<WriterId>) -> Option<Sequence> {
    let known = writers.iter().filter_map(|writer| catalog.folded_batches(file, *writer));
    known.map(|batches| batches.last().map(StoredBatch::next_sequence).unwrap_or_default()).max()
}
