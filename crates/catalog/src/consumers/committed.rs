//! Keeping what consumers need in order to recognise a resend of a record that they have committed (T11, W8).

use protocol::level::Feature;
use protocol::messages::consumers::{ConsumerHandle, FindConsumersHorizon, Superseded};
use protocol::messages::layout::FindResendHorizon;
use protocol::{COMMITTED_RUNS_MAX, ChunkIndex, CommittedRecords, FileId, LeaseId, Offset, Refusal};

use super::table::{Key, RUNS_PER_UNIT};
use crate::{Catalog, Row, Stage, Uptime};

impl Catalog {
    /// `None` if some commit didn't say which records it had.
    pub fn committed_records(&self, handle: ConsumerHandle) -> Result<Option<CommittedRecords>, Refusal> {
        self.live_file(handle.file)?;
        Ok(self.consumers.get((handle.file, handle.id)).ok_or(Superseded::Fenced)?.committed.0.clone())
    }

    /// The list of a consumer that has committed nothing.
    pub(super) fn no_committed_records(&self) -> Option<CommittedRecords> {
        self.has(Feature::CommittedRecords).then(CommittedRecords::default)
    }

    /// No quota refuses a commit. A list that has no room to grow forgets its oldest runs instead.
    pub(super) fn note_committed(&mut self, key: Key, new: Option<CommittedRecords>) -> Result<(), Refusal> {
        let Some(new) = new.filter(|_| self.has(Feature::CommittedRecords)) else {
            return self.update_consumer(key, |it| *it.committed = None);
        };
        let limits = self.leases_of(key.0).map(|grant| grant.lease.limit);
        let end = self.chunk_size().start_of(limits.fold(self.live_file(key.0)?.next, ChunkIndex::max));
        let owner = self.consumers.get(key).and_then(|it| it.owner);
        let has_room = self.check_names_of(owner, (COMMITTED_RUNS_MAX / RUNS_PER_UNIT) as u64).is_ok();
        self.update_consumer(key, |it| {
            let records =
                it.committed.get_or_insert(CommittedRecords { runs: Vec::new(), unlisted_below: end });
            let charged_runs = (records.runs.len() + 1).next_multiple_of(RUNS_PER_UNIT) - 1;
            records.add_all(&new);
            records.keep_newest(if has_room { COMMITTED_RUNS_MAX } else { charged_runs });
            records.runs.shrink_to_fit();
        })
    }

    /// Whether a trim may take a first copy that a Kafka group has had. Its commits list nothing, and its fetches can't be
    /// stopped at the second. Kafka's producers make no such copies, so only a failover counts in a file of theirs.
    fn may_repeat_to_kafka(&self, file: FileId, last_dropped: &Row) -> bool {
        let mut rows =
            self.untrimmed_rows(file, ChunkIndex(0)).take_while(|it| it.lease <= last_dropped.lease);
        self.kafka_offsets.tenure_of(file).is_some()
            && (!self.has_kafka_writers(file) || rows.any(|it| it.version != it.lease))
    }

    /// A trim that overtakes a consumer stops it anyway, so one that has been abandoned holds nothing back for long.
    pub fn consumers_horizon(&self, request: &FindConsumersHorizon, now: Uptime) -> Result<Offset, Refusal> {
        let &FindConsumersHorizon { file, offset, window, .. } = request;
        let cut = self.chunk_size().index_of(offset);
        let next = self.live_file(file)?.next;
        let Some(last_dropped) = self.last_row_below(file, cut, |_| true) else { return Ok(offset) };
        let without_list = self.may_repeat_to_kafka(file, &last_dropped).then_some(Offset(u64::MAX));
        let forgetful = self.consumers.of_file(file).filter_map(|(_, consumer)| {
            let listed_from = consumer.committed.as_ref().map(|it| it.unlisted_below);
            let unlisted_below = listed_from.or(without_list).filter(|it| it.0 > 0)?;
            let unread = self.records_from(file, consumer.place.lowest_unfinished()).next();
            Some((unread.map_or(next, |it| it.chunk), unlisted_below)).filter(|it| last_dropped.index < it.0)
        });
        let Some((unread, unlisted_below)) = forgetful.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))) else {
            return Ok(offset);
        };
        let request = FindResendHorizon { file, offset: self.chunk_size().start_of(unread), window };
        let horizon = self.resend_horizon(&request, now)?;
        // A writer that loses its connection resends under the next lease, whether or not this one fails over.
        let has_ended =
            |version| self.lease(LeaseId { file, version }).is_none_or(|it| it.stage != Stage::Active);
        let rows = self.untrimmed_rows(file, self.chunk_size().index_of(horizon));
        let first_kept = rows.take_while(|it| it.lease <= last_dropped.lease).find(|it| has_ended(it.lease));
        let kept_from = first_kept.map(|row| self.chunk_size().start_of(row.index));
        Ok(kept_from.filter(|it| *it < unlisted_below).map_or(offset, |it| it.min(offset)))
    }
}
