//! Carrying out one step of a trim, with the stamps that its file is to keep of the chunks (W8, T10).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use futures::{StreamExt, stream};
use protocol::level::{Added, Feature};
use protocol::messages::housekeeping::Keep;
use protocol::messages::places::FindLastStamp;
use protocol::{ChunkIndex, FileId, Holder, Refusal};

use super::Leader;
use crate::catalog::{Answer, Catalog, Housekeeping, LastStamp, PlannedTrim, Row, TrimCause};
use crate::repair::{chunkserver_calls, propose};

const FILES_AT_ONCE: usize = 16;
const CHUNKS_AT_ONCE: usize = 8;
/// A holder that hasn't answered by then may be paused, so the next is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(200);
const STAMP_TIMEOUT: Duration = Duration::from_secs(5);

impl Leader {
    /// Carries out a step of each file's retention.
    ///
    /// Below level 4 the log refuses that for five minutes after a late seal, so the step goes as a request. The log doesn't
    /// check a request against the rule, and so no change may be under way while the leader does.
    pub(super) async fn cut_by_rules(
        self: &Arc<Self>,
        catalog: &Catalog,
        cuts: Vec<(FileId, ChunkIndex)>,
    ) -> Result<(), Refusal> {
        let (paused, others) = cuts.into_iter().partition(|(file, _)| catalog.is_retention_paused(*file));
        self.cut_files(catalog, others, TrimCause::Retention).await?;
        for mut entry in self.plan_entries(catalog, paused, TrimCause::Request).await {
            let no_changes = self.changes_under_way.write().await;
            let has_same_rule = |file| self.read(|it| it.retention_of(file)) == catalog.retention_of(file);
            match &mut entry {
                Housekeeping::PlannedTrims(_, plans) => plans.retain(|plan| has_same_rule(plan.file)),
                Housekeeping::Trim { file, .. } if has_same_rule(*file) => {}
                _ => continue,
            }
            let answer = propose(self, entry).await?;
            drop(no_changes);
            self.send_discards_of_trim(answer).await;
        }
        Ok(())
    }

    /// Drops each file's chunks below its cut, unless it has changed too much since `catalog`, on which the cuts were chosen.
    pub(super) async fn cut_files(
        self: &Arc<Self>,
        catalog: &Catalog,
        cuts: Vec<(FileId, ChunkIndex)>,
        cause: TrimCause,
    ) -> Result<(), Refusal> {
        for entry in self.plan_entries(catalog, cuts, cause).await {
            self.send_discards_of_trim(propose(self, entry).await?).await;
        }
        Ok(())
    }

    async fn send_discards_of_trim(self: &Arc<Self>, answer: Answer) {
        let answer = self.failed_tails.withhold(answer);
        chunkserver_calls::send_discards(self, answer, self.config.repair.request_timeout).await;
    }

    async fn plan_entries(
        &self,
        catalog: &Catalog,
        cuts: Vec<(FileId, ChunkIndex)>,
        cause: TrimCause,
    ) -> Vec<Housekeeping> {
        if !catalog.has(Feature::OrderlyTrims) || cuts.is_empty() {
            let entry = |(file, until)| {
                let chunks_max = catalog.count_steps_to(file, until);
                let keep = Keep::From(catalog.chunk_size().start_of(until));
                match cause {
                    TrimCause::Retention => Housekeeping::Expire { files: vec![file], chunks_max },
                    TrimCause::Request | TrimCause::Force => Housekeeping::Trim { file, keep, chunks_max },
                }
            };
            return cuts.into_iter().map(entry).collect();
        }
        let plans = stream::iter(cuts).map(|(file, until)| self.plan_trim(catalog, file, until, cause));
        vec![Housekeeping::PlannedTrims(Added, plans.buffered(FILES_AT_ONCE).collect().await)]
    }

    async fn plan_trim(
        &self,
        catalog: &Catalog,
        file: FileId,
        until: ChunkIndex,
        cause: TrimCause,
    ) -> PlannedTrim {
        let mut known = BTreeMap::new();
        loop {
            let rows = catalog.rows_with_wanted_stamps(file, until, &known, self.clock.uptime());
            if rows.is_empty() {
                break;
            }
            let read = |row: Row| async move { (row.index, self.read_last_stamp(catalog, file, row).await) };
            known.extend(stream::iter(rows).map(read).buffered(CHUNKS_AT_ONCE).collect::<Vec<_>>().await);
        }
        let stamps = catalog.stamps_after_trim(file, until, &known, self.clock.uptime());
        let from = catalog.file(file).map(|it| it.start).unwrap_or_default();
        let parted_runs = catalog.count_parted_runs(file, until);
        PlannedTrim {
            file,
            cause,
            from,
            until,
            parted_runs,
            stamps,
            dead_numbers: catalog.dead_numbers_after_trim(file, until),
        }
    }

    /// The trim goes ahead without a stamp that can't be read, since it may be what gets rid of an unreadable chunk.
    async fn read_last_stamp(&self, catalog: &Catalog, file: FileId, row: Row) -> LastStamp {
        let (handle, version, digest) = (row.handle(file), row.version, row.digest());
        let mut disks = catalog.disks_of(file, &row);
        {
            let registry = self.registry.read();
            disks.retain(|disk| registry.is_up(*disk));
            disks.sort_by_key(|disk| registry.read_order(*disk));
        }
        let ask = |(Holder { addr, disk }, nth): (Holder, u32)| {
            Box::pin(async move {
                runtime::sleep(nth * HEDGE_DELAY).await;
                let (length, is_padded) = (digest.length, digest.padded);
                let request = FindLastStamp { added: Added, disk, handle, version, length, is_padded };
                self.batch_list_pool.call(&addr, &request, STAMP_TIMEOUT).await
            })
        };
        let calls =
            Vec::from_iter(disks.into_iter().filter_map(|disk| catalog.holder(disk)).zip(0..).map(ask));
        if calls.is_empty() {
            return LastStamp::Unreadable;
        }
        match select_ok(calls).await {
            Ok((stamp, _)) => stamp.map_or(LastStamp::Missing, LastStamp::At),
            Err(_) => LastStamp::Unreadable,
        }
    }
}
