//! The commands that change consumers.

use std::cell::LazyCell;
use std::ops::Range;

use protocol::level::{Added, Feature};
use protocol::messages::consumers::{
    BATCH_RECORDS_MAX, ChangeConsumer, ClaimRange, CommitRange, ConsumerChange, ConsumerEpoch,
    ConsumerHandle, ConsumerId, ConsumerName, ConsumerState, KnownTrim, Superseded,
};
use protocol::messages::numbers::FileNumbers;
use protocol::{Access, FileId, Nonce, Offset, RecordNumber, Refusal, Rights, TokenId};
use serde::{Deserialize, Serialize};

use super::table::{Consumer, Key, Runners, quota_units};
use super::{ConsumerPlace, RangeClaim};
use crate::{Answer, Catalog, Row};

/// The most unfinished ranges that one pool may have.
const CLAIMS_MAX: usize = 10_000;
/// Of how many ranges that changed hands one pool remembers the last claim.
const TAKEOVERS_MAX: usize = 256;

/// One of the many commits and claims that share a log entry (T11).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConsumerStep {
    Commit(CommitRange),
    /// A claim, with one that the leader has found to have lapsed.
    Claim(ClaimRange, Option<Nonce>),
}

impl Catalog {
    pub fn consumer(&self, file: FileId, name: &ConsumerName) -> Result<Option<ConsumerState>, Refusal> {
        self.require(Feature::Consumers)?;
        let file_start = self.live_file(file)?.start;
        Ok(self.consumers.find(file, name).map(|((_, id), consumer)| ConsumerState {
            handle: ConsumerHandle { file, id, epoch: consumer.place.epoch() },
            is_shared: consumer.place.is_shared(),
            place: consumer.place.lowest_unfinished(),
            known_trim: consumer.known_trim,
            file_start,
            metadata: consumer.metadata.clone(),
            // The answer is remembered, and a snapshot at an older level would leave this out.
            owner: consumer.owner.filter(|_| self.has(Feature::OwnedConsumers)).into(),
            is_with_members: (*consumer.members_epoch == Some(consumer.place.epoch())).into(),
            given_from: (*consumer.given_from).into(),
            was_sought: (*consumer.was_sought).into(),
        }))
    }

    /// The pool that a worker has joined, unless the worker has been fenced.
    pub fn pool(
        &self,
        ConsumerHandle { file, id, epoch }: ConsumerHandle,
    ) -> Result<&ConsumerPlace, Refusal> {
        self.live_file(file)?;
        let place = &self.consumers.get((file, id)).ok_or(Superseded::Fenced)?.place;
        place.check(epoch, true)?;
        Ok(place)
    }

    /// The number below which a request may be given a new range.
    pub fn claimable_below(&self, request: &ClaimRange) -> RecordNumber {
        let file = request.consumer.file;
        let until = request.until.filter(|until| self.may_have_reached(file, *until));
        until.unwrap_or_else(|| self.file_numbers(file).next)
    }

    pub(crate) fn change_consumer(&mut self, request: &ChangeConsumer) -> Result<Answer, Refusal> {
        let &ChangeConsumer { file, ref name, seen, change, .. } = request;
        if let ConsumerChange::OpenInSet { set, is_shared, is_new, .. } = change {
            return self.open_in_set(request, set, is_shared, is_new);
        }
        let before = self.consumer(file, name)?;
        let joins_pool = before.as_ref().is_some_and(|it| it.is_shared)
            && change == ConsumerChange::Open { is_shared: true };
        if !joins_pool && seen != before.as_ref().map(|it| it.handle.epoch) {
            return Err(Superseded::Fenced.into());
        }
        match (before.map(|it| (file, it.handle.id)), change) {
            (_, ConsumerChange::OpenInSet { .. }) => unreachable!("it has become a plain opening"),
            (None, ConsumerChange::Open { is_shared }) => {
                self.create_consumer(file, name, is_shared)?;
                if self.has(Feature::KafkaRosters) {
                    self.begin_possible_group(name, file, self.caller);
                }
            }
            (None, ConsumerChange::OpenForGroup { place: Some(place), has_members }) => {
                self.create_for_group(file, name, place, has_members)?
            }
            (None, ConsumerChange::Remove) if self.has(Feature::KafkaRosters) => {
                self.remove_implied_offset(name, file)?
            }
            (None, _) => return Err(Refusal::Invalid("the file has no consumer of that name".to_owned())),
            (Some(key), ConsumerChange::Open { is_shared }) => self.open_consumer(key, is_shared)?,
            (Some(key), ConsumerChange::Give(_, heir)) => self.give_consumer(key, heir)?,
            (Some(key), ConsumerChange::Seek(number)) => self.seek_consumer(key, number)?,
            (Some(key), ConsumerChange::OpenForGroup { place, has_members }) => {
                self.open_for_group(key, place, has_members)?
            }
            (Some(key), ConsumerChange::Remove) => {
                self.check_may_manage(key)?;
                self.remove_consumer(key);
                self.handle_offset_removed(name, file);
            }
        }
        if let ConsumerChange::OpenForGroup { has_members, .. } = change
            && self.has(Feature::KafkaRosters)
            && let Some((key, _)) = self.consumers.find(file, name)
        {
            let owner = self.update_consumer(key, |it| {
                *it.members_epoch = has_members.then_some(it.place.epoch());
                it.owner
            })?;
            self.begin_group(name, file, owner);
        }
        self.note_placing(file, name, change);
        Ok(Answer::Consumer(Added, self.consumer(file, name)?))
    }

    pub(super) fn create_consumer(
        &mut self,
        file: FileId,
        name: &ConsumerName,
        is_shared: bool,
    ) -> Result<Key, Refusal> {
        name.check().map_err(|error| Refusal::Invalid(error.to_string()))?;
        self.check_name_quota(quota_units(0))?;
        let (first, known_trim) = self.beginning_of(file)?;
        let place = ConsumerPlace::new(self.new_consumer_epoch(), is_shared, first);
        let consumer = self.new_consumer(name, place, known_trim);
        self.ledgers.names.resize(consumer.owner, 0, consumer.quota_units());
        let key = (file, ConsumerId(self.head.applied.0));
        self.consumers.insert(key, consumer);
        Ok(key)
    }

    pub(super) fn new_consumer(
        &self,
        name: &ConsumerName,
        place: ConsumerPlace,
        known_trim: KnownTrim,
    ) -> Consumer {
        Consumer {
            name: name.clone(),
            owner: self.caller,
            known_trim,
            place,
            runners: Runners::Any,
            metadata: String::new(),
            members_epoch: None.into(),
            given_from: None.into(),
            was_sought: false.into(),
            committed: self.no_committed_records().into(),
        }
    }

    pub(super) fn open_consumer(&mut self, key: Key, is_shared: bool) -> Result<(), Refusal> {
        self.check_may_run(key, self.caller)?;
        let epoch = self.new_consumer_epoch();
        let is_open = self.update_consumer(key, |it| it.place.open(epoch, is_shared))?;
        is_open.then_some(()).ok_or_else(|| {
            let reason = "that consumer is a pool with unfinished batches; open it as shared to finish them";
            Refusal::Invalid(reason.to_owned())
        })
    }

    fn seek_consumer(&mut self, key @ (file, _): Key, number: Option<RecordNumber>) -> Result<(), Refusal> {
        self.check_may_manage(key)?;
        let (first, known_trim) = self.beginning_of(file)?;
        let place = self.consumed_numbers(file).place_of_seek(number)?;
        self.check_reached(file, place)?;
        let epoch = self.new_consumer_epoch();
        let no_records = self.no_committed_records();
        self.update_consumer(key, |consumer| {
            // Whoever moves a consumer back wants the records from there on again, and the list can't say which those are.
            if place < consumer.place.committed_end() {
                if place <= first {
                    *consumer.committed = no_records;
                } else if let Some(records) = consumer.committed.as_mut() {
                    records.keep_newest(0);
                }
            }
            consumer.place.seek(epoch, place);
            consumer.known_trim = known_trim;
            consumer.metadata = String::new();
        })
    }

    fn remove_consumer(&mut self, key: Key) {
        if let Some(consumer) = self.consumers.remove(key) {
            self.ledgers.names.resize(consumer.owner, consumer.quota_units(), 0);
        }
    }

    /// Removes one consumer of a file that is being purged, and returns whether it had any.
    pub(crate) fn purge_a_consumer(&mut self, file: FileId) -> bool {
        let Some((key, consumer)) = self.consumers.of_file(file).next() else { return false };
        self.remember_purged_consumer(file, consumer.name.clone(), consumer.place.lowest_unfinished());
        self.remove_consumer(key);
        true
    }

    /// The lowest number that it hasn't committed, even in a file that has been removed.
    pub(crate) fn place_of_consumer(&self, file: FileId, name: &ConsumerName) -> Option<RecordNumber> {
        self.consumers.find(file, name).map(|(_, consumer)| consumer.place.lowest_unfinished())
    }

    /// The numbers from `end` on will be given to new records, though a base may have given them out before (T4).
    pub(crate) fn lower_places(&mut self, file: FileId, end: RecordNumber) {
        let past_end = self.consumers.of_file(file).filter(|(_, it)| end < it.place.next());
        let epoch = self.new_consumer_epoch();
        for key in Vec::from_iter(past_end.map(|(key, _)| key)) {
            self.update_consumer(key, |it| it.place.lower(epoch, end)).expect("it was just found");
        }
    }

    /// The consumers that are still among the numbers which a trim had thinned before they began, and have committed all
    /// of the file's first chunk.
    pub(crate) fn consumers_past_first_chunk(&self, file: FileId, row: &Row) -> Vec<Key> {
        let (numbers, start) = (self.file_numbers(file), self.file(file).map(|it| it.start));
        if !self.has(Feature::PassedTrims) || numbers.trimmed_below <= numbers.first {
            return Vec::new();
        }
        let end = LazyCell::new(|| self.number_after_chunk(file, row));
        let has_passed = |consumer: &Consumer| {
            let (place, trim) = (consumer.place.lowest_unfinished(), consumer.known_trim);
            Some(trim.start) == start && place < trim.below && end.is_some_and(|end| end <= place)
        };
        self.consumers.of_file(file).filter(|(_, it)| has_passed(it)).map(|(key, _)| key).collect()
    }

    pub(crate) fn excuse_trim(&mut self, consumers: Vec<Key>, start: Offset) {
        for key in consumers {
            self.update_consumer(key, |it| it.known_trim.start = start).expect("it was just found");
        }
    }

    /// Each step stands alone, and is refused if its token has ended by this place in the log.
    pub(crate) fn apply_consumer_steps(&mut self, steps: Vec<(Option<TokenId>, ConsumerStep)>) -> Answer {
        let apply = |(token, step): (Option<TokenId>, _)| {
            token.map_or(Ok(()), |token| self.check_not_ended(token))?;
            match step {
                ConsumerStep::Commit(request) => self.commit_range(request, token).map(|()| None),
                ConsumerStep::Claim(request, lapsed) => {
                    self.check_may_run((request.consumer.file, request.consumer.id), token)?;
                    self.claim_range(&request, lapsed)
                }
            }
        };
        Answer::ConsumerSteps(Added, steps.into_iter().map(apply).collect())
    }

    fn commit_range(
        &mut self,
        CommitRange { consumer, numbers, claim, metadata, records, .. }: CommitRange,
        token: Option<TokenId>,
    ) -> Result<(), Refusal> {
        let ConsumerHandle { file, id, epoch } = consumer;
        self.live_file(file)?;
        self.check_reached(file, numbers.end)?;
        self.check_may_run((file, id), token)?;
        let knows_committers = self.has(Feature::KnownCommitters);
        let at_level = |refusal| match refusal {
            Superseded::CommitterForgotten(_) if !knows_committers => Superseded::ClaimLapsed,
            other => other,
        };
        self.update_consumer((file, id), |it| {
            let end = numbers.end;
            match claim {
                Some(nonce) => {
                    it.place.commit_claim(epoch, &RangeClaim { numbers, nonce }).map_err(at_level)?
                }
                None => it.place.commit_to(epoch, end)?,
            }
            if it.place.next() == end {
                it.metadata = metadata;
            }
            Ok::<_, Refusal>(())
        })??;
        self.note_committed((file, id), records.0)
    }

    fn claim_range(
        &mut self,
        request: &ClaimRange,
        lapsed: Option<Nonce>,
    ) -> Result<Option<Range<RecordNumber>>, Refusal> {
        let ConsumerHandle { file, id, epoch } = request.consumer;
        let pool = self.pool(request.consumer)?;
        if let Some((end, rest)) = request.shorten_to.zip(request.claim_of_rest()) {
            // With no room for another claim, the range stays whole, since nothing else would finish it.
            let has_room = self.check_room_for_claim((file, id)).is_ok();
            return self.update_consumer((file, id), |it| {
                if has_room {
                    it.place.shorten(request.claim, end, rest);
                }
                it.place.range_of(request.claim)
            });
        }
        let end = self
            .number_after(file, pool.next(), self.range_length(request)?)
            .min(self.claimable_below(request));
        let has_range = lapsed.into_iter().chain([request.claim]).any(|nonce| pool.range_of(nonce).is_some());
        if !has_range && pool.next() < end {
            self.check_room_for_claim((file, id))?;
        }
        let has_room =
            pool.takeover_count() < TAKEOVERS_MAX && self.check_quota_for_claim((file, id)).is_ok();
        let takeovers_max = pool.takeover_count() + usize::from(has_room);
        Ok(self.update_consumer((file, id), |it| {
            let claimed = it.place.claim(epoch, request.claim, lapsed, end);
            it.place.forget_takeovers(takeovers_max);
            claimed
        })??)
    }

    fn range_length(&self, request: &ClaimRange) -> Result<u64, Refusal> {
        let file = self.file_info(request.consumer.file, self.live_file(request.consumer.file)?);
        let record_bytes = (file.payload_bytes / file.records.max(1)).max(1);
        Ok(u64::from(request.records_max.min(BATCH_RECORDS_MAX))
            .min(u64::from(request.bytes) / record_bytes)
            .max(1))
    }

    /// The refusal is a passing one, since every commit makes room.
    fn check_room_for_claim(&self, key: Key) -> Result<(), Refusal> {
        let consumer = self.consumers.get(key).ok_or(Superseded::Fenced)?;
        if consumer.place.claims().len() >= CLAIMS_MAX {
            return Err(Refusal::Unavailable(format!(
                "a pool may have at most {CLAIMS_MAX} unfinished batches"
            )));
        }
        self.check_quota_for_claim(key)
    }

    fn check_quota_for_claim(&self, key: Key) -> Result<(), Refusal> {
        let consumer = self.consumers.get(key).ok_or(Superseded::Fenced)?;
        let count = consumer.place.kept_claims();
        match quota_units(count + 1) - quota_units(count) {
            0 => Ok(()),
            more => {
                self.check_names_of(consumer.owner, more).map_err(|it| Refusal::Unavailable(it.to_string()))
            }
        }
    }

    pub(super) fn update_consumer<T>(
        &mut self,
        key: Key,
        change: impl FnOnce(&mut Consumer) -> T,
    ) -> Result<T, Refusal> {
        let knows_committers = self.has(Feature::KnownCommitters);
        let consumer = self.consumers.get_mut(key).ok_or(Superseded::Fenced)?;
        let units_before = consumer.quota_units();
        let outcome = change(consumer);
        if !knows_committers {
            consumer.place.forget_committers();
        }
        self.ledgers.names.resize(consumer.owner, units_before, consumer.quota_units());
        Ok(outcome)
    }

    pub(super) fn check_may_manage(&self, key: Key) -> Result<(), Refusal> {
        let owner = self.consumers.get(key).and_then(|consumer| consumer.owner);
        let Some(token) = self.caller.filter(|token| Some(*token) != owner) else { return Ok(()) };
        self.authorise_id(token, Access::File(Rights::ADMIN, key.0), self.now()).map_err(|_| {
            Refusal::Forbidden(format!(
                "token {token} didn't make that consumer, so it needs admin to move or remove it"
            ))
        })
    }

    /// Refuses a number that is beyond all that the file's leases have reserved.
    pub fn check_reached(&self, file: FileId, number: RecordNumber) -> Result<(), Refusal> {
        let beyond = || Refusal::Invalid(format!("number {number} is beyond the end of the file"));
        self.may_have_reached(file, number).then_some(()).ok_or_else(beyond)
    }

    fn consumed_numbers(&self, file: FileId) -> FileNumbers {
        match self.has(Feature::UnnumberedLosses) {
            true => self.file_numbers(file),
            false => self.tallies.get(file).numbers(),
        }
    }

    pub(super) fn beginning_of(&self, file: FileId) -> Result<(RecordNumber, KnownTrim), Refusal> {
        let numbers = self.consumed_numbers(file);
        Ok((numbers.first, KnownTrim { below: numbers.trimmed_below, start: self.live_file(file)?.start }))
    }

    pub(super) fn new_consumer_epoch(&self) -> ConsumerEpoch {
        ConsumerEpoch(self.head.applied.0)
    }
}
