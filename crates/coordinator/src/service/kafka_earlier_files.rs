//! Finding a Kafka producer's last batches in the files that had its partition's name before (K2).

use std::sync::Arc;

use futures::future::try_join_all;
use protocol::messages::kafka_batches::{EarlierBatches, FindEarlierBatches, LATEST_BATCHES, keep_latest};
use protocol::{FileId, Refusal, TokenId, Version, WriterId};

use super::Leader;
use super::kafka_writers::FOLD_CHUNKS;
use crate::catalog::{Catalog, KafkaDeparture};

impl Leader {
    pub async fn find_earlier_batches(
        self: Arc<Self>,
        FindEarlierBatches { file, writer, .. }: FindEarlierBatches,
        token: Option<TokenId>,
    ) -> Result<Option<Vec<EarlierBatches>>, Refusal> {
        let files = self.read(|catalog| catalog.earlier_files(file, self.clock.uptime()));
        let search = async |(file, departure)| match self.search_earlier(file, departure, writer, token).await
        {
            // The next try leaves this file out.
            Err(Refusal::Removed) => Ok(None),
            found => found,
        };
        let found = Option::<Vec<_>>::from_iter(try_join_all(files.into_iter().map(&search)).await?);
        Ok(found.map(|of_files| of_files.concat()))
    }

    async fn search_earlier(
        self: &Arc<Self>,
        file: FileId,
        departure: KafkaDeparture,
        writer: WriterId,
        token: Option<TokenId>,
    ) -> Result<Option<Vec<EarlierBatches>>, Refusal> {
        if !self.settle_through(file, departure.through).await? {
            return Ok(None);
        }
        let mut tokens = Vec::from_iter(self.read(|it| it.kafka_tokens(file).to_vec()).into_iter().map(Some));
        tokens.extend((!tokens.contains(&token)).then_some(token));
        let mut lists = Vec::new();
        for under in tokens {
            let id = self.stored_writer(file, writer, under);
            // One state of the catalog must say both what is folded and what is not.
            let (prefixes, mut batches) = self.read(|catalog| {
                let counts = |chunk| catalog.was_produced_before(&departure, file, chunk);
                let rows = catalog.unfolded_rows(file).filter(|row| counts(row.index));
                let folded = catalog.folded_batches(file, id).iter().filter(|it| counts(it.place.chunk));
                (self.prefixes_of(catalog, file, rows), Vec::from_iter(folded.copied()))
            });
            for wave in prefixes.chunks(FOLD_CHUNKS) {
                for list in try_join_all(wave.iter().map(|it| self.list_batches(it, Some(id)))).await? {
                    batches.extend(list.writers.into_iter().flat_map(|(_, listed)| listed));
                }
            }
            keep_latest(&mut batches, LATEST_BATCHES);
            lists.extend((!batches.is_empty()).then_some((under == token, batches)));
        }
        if lists.is_empty() {
            return Ok(Some(Vec::new()));
        }
        let (opened, base) = (self.opened(file), departure.base);
        let number_all = |catalog: &Catalog| {
            let numbered = lists.iter().map(|&(is_own, ref batches)| {
                let batches = catalog.number_batches(file, batches)?;
                Ok(batches.map(|batches| EarlierBatches { file: opened.clone(), base, is_own, batches }))
            });
            numbered.collect()
        };
        self.await_numbers(file, number_all).await
    }

    /// Ends a file's leases up to a version, and returns whether they have settled within a long poll.
    async fn settle_through(self: &Arc<Self>, file: FileId, last: Version) -> Result<bool, Refusal> {
        let leases = self.read(|catalog| Vec::from_iter(catalog.leases_of(file).map(|it| it.lease.id)));
        for lease in leases.into_iter().filter(|it| it.version <= last) {
            self.end_sessions_on(lease).await;
        }
        let if_settled = |catalog: &Catalog| {
            catalog.live_file(file)?;
            Ok(catalog.are_leases_settled_through(file, last).then_some(()))
        };
        Ok(self.await_numbers(file, if_settled).await?.is_some())
    }
}
