//! A group's offset on a partition is the consumer of the group's name on the partition's file (T11).
//!
//! A gateway opens that consumer before it first tells a member where to begin, which fences any gateway that had the group
//! before. It opens one only under the epoch that it read while it was still the group's coordinator. So a gateway that was
//! paused can't undo what its successor has committed. A gateway that finds itself fenced expels the members, who
//! join again and resume from the offsets in the catalog.

use std::sync::Arc;

use client::{Error, ErrorKind, Opened};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::TopicName;
use protocol::level::{Added, Feature};
use protocol::messages::consumers::{
    ChangeConsumer, CommitRange, ConsumerChange, ConsumerName, ConsumerState, GetConsumer, ListConsumers,
};
use protocol::messages::topics::{ForgetGroup, GroupOffset, Unread};
use protocol::{FileId, Fingerprint, Nonce, RecordNumber};

use super::GroupRef;
use super::membership::Identity;
use super::places::Named;
use super::slots::{Seen, Slot, Stage, was_moved};
use super::table::{Group, SLOT_BYTES};
use crate::fetch::log_start::{log_start, log_start_among};
use crate::{Context, errors};

/// An offset that some group has committed.
pub struct StoredOffset {
    pub group: String,
    pub topic: TopicName,
    pub partition: i32,
    pub file: FileId,
}

/// What a client commits in one partition.
#[derive(Clone, Copy)]
pub struct Commit<'a> {
    pub from: Identity<'a>,
    pub offset: i64,
    /// What the offset stands for. With `None`, the group is left with no offset.
    pub place: Option<RecordNumber>,
    pub metadata: &'a str,
}

impl GroupRef<'_> {
    /// The offset of a group in a topic that its members follow, with its metadata.
    pub async fn fetch_for_members(&self, at: Named<'_>) -> Result<Option<(i64, String)>, ResponseError> {
        let slot = self.slot(at).await?;
        let mut seen = slot.lock().await;
        let found = self.look_up(at).await?;
        self.check_unmoved(at, &slot, *seen, &found)?;
        let is_open = seen.is_some_and(|it| it.is_of(found.file, found.base) && it.offset().is_some());
        if !is_open {
            *seen = Some(Seen::read(&found));
        }
        // Some clients never fetch from an offset below the log's start, and reset their member in silence.
        if let Some(unread) = found.unread {
            return Err(self.stop(at, unread));
        }
        let open = |place| ConsumerChange::OpenForGroup { place, has_members: true };
        if found.consumer.is_some() {
            let mut state = found.consumer.clone();
            if !is_open {
                self.update_existing(|group| check_slot(group, at, &slot))
                    .or(Err(ResponseError::NotCoordinator))?;
                state = self
                    .change(&mut seen, &found, open(None))
                    .await
                    .map_err(|it| self.failed(at, &slot, &it))?;
            }
            return self.offset_of(at, state.ok_or(ResponseError::UnknownServerError)?).await.map(Some);
        }
        let is_owed_all = self.is_owed_all(&found, true)?;
        let Some((start, place)) = self.start_for_members(&at.partition.opened, is_owed_all).await? else {
            return Ok(None);
        };
        match self.change(&mut seen, &found, open(Some(place))).await {
            Ok(_) => Ok(Some((at.partition.offsets.offset_of(start), String::new()))),
            // A token with no room for the consumer may still read, and learns of that when it commits.
            Err(Error::Invalid(_)) if !is_owed_all => Ok(None),
            Err(error) => Err(for_group(&error)),
        }
    }

    /// The same for anybody else. That may be a tool which shows lag, so nothing is stored and nobody is fenced.
    pub async fn fetch_for_outsider(&self, at: Named<'_>) -> Result<Option<(i64, String)>, ResponseError> {
        let found = self.look_up(at).await?;
        let is_stopped_by_fetch = |offset| at.partition.earlier.lets_pass(offset) != Some(true);
        match (found.unread, found.consumer.clone()) {
            (Some(Unread::From(offset)), _) if is_stopped_by_fetch(offset) => {
                Ok(Some((offset.cast_signed(), String::new())))
            }
            (Some(unread), _) => Err(self.stop(at, unread)),
            (None, Some(state)) => {
                self.handle_place_shown(&state);
                self.offset_of(at, state).await.map(Some)
            }
            (None, None) if self.is_owed_all(&found, false)? => {
                let start = log_start(&self.context.session.client, &at.partition.opened).await;
                let start = start.map_err(|error| for_group(&error))?;
                Ok(Some((at.partition.offsets.offset_of(start), String::new())))
            }
            (None, None) => Ok(None),
        }
    }

    async fn offset_of(&self, at: Named<'_>, state: ConsumerState) -> Result<(i64, String), ResponseError> {
        let place = self.place_in_log(at.partition.opened.clone(), &state).await?;
        Ok((at.partition.offsets.offset_of(place), state.metadata))
    }

    /// The offset that a stored place stands for. A native seek to the beginning of a trimmed wide file lands below the log's start.
    async fn place_in_log(
        &self,
        opened: Opened,
        state: &ConsumerState,
    ) -> Result<RecordNumber, ResponseError> {
        if state.known_trim.below <= state.place || state.known_trim.start < state.file_start {
            return Ok(state.place);
        }
        let client = &self.context.session.client;
        let numbers = client.catalog_numbers_of(opened.clone()).await.map_err(|it| for_group(&it))?;
        if state.place != numbers.first {
            return Ok(state.place);
        }
        log_start_among(client, &opened, numbers).await.map_err(|it| for_group(&it))
    }

    /// Whether a group with no offset is given the partition's start, since a reset to the end could skip records. That is if the
    /// partition is new to the group (K7), or if the offset may have been lost.
    fn is_owed_all(&self, found: &GroupOffset, is_followed: bool) -> Result<bool, ResponseError> {
        let (predates_loss, mark) =
            self.update(0, |group| Ok((group.predates_loss, group.history_mark())))?;
        let seen_in = self.context.broker.groups.lock().known_offsets.get(&self.key_of_offset(found.file));
        Ok(found.is_new || (predates_loss && is_followed) || (seen_in.is_some() && seen_in < mark))
    }

    /// The start that members are given, and the place to store for it. At level 2, where gateways that come and go make members
    /// join again, they also get the start of an empty partition.
    async fn start_for_members(
        &self,
        opened: &Opened,
        is_owed_all: bool,
    ) -> Result<Option<(RecordNumber, RecordNumber)>, ResponseError> {
        let session = &self.context.session;
        if !is_owed_all && session.topics.cluster_has(Feature::EndedTopics).await.map_err(for_coordinator)? {
            return Ok(None);
        }
        let client = &session.client;
        let numbers = client.catalog_numbers_of(opened.clone()).await.map_err(|error| for_group(&error))?;
        let start = log_start_among(client, opened, numbers).await.map_err(|error| for_group(&error))?;
        // The catalog's numbers may be a heartbeat behind.
        let is_given = is_owed_all
            || (numbers.next <= start
                && client.end_number_of(opened.clone()).await.map_err(|it| for_group(&it))? <= start);
        Ok(is_given.then_some((start, start.min(numbers.next))))
    }

    /// Removing its offsets takes a group out of the topics that exist, and this out of those that have gone or been replaced.
    pub async fn forget_topics(&self) -> Result<(), ResponseError> {
        let root = self.context.broker.config.root.clone();
        let request =
            ForgetGroup { added: Added, nonce: Nonce(runtime::random()), group: self.key.name.clone(), root };
        self.context.session.client.change(&request).await.map_err(|it| for_group(&it))
    }

    pub async fn commit_offset(&self, at: Named<'_>, commit: Commit<'_>) -> Result<(), ResponseError> {
        let Commit { from, place, metadata, .. } = commit;
        let slot = self.slot(at).await?;
        let mut seen = slot.lock().await;
        let failed = |error| self.failed(at, &slot, &error);
        let check = |group: &mut Group| {
            group.handle_commit(runtime::now(), from)?;
            check_slot(group, at, &slot).map(|()| has_members(group))
        };
        self.update_existing(check)?;
        let may_advance = |it: Seen| {
            it.is_of(at.file(), at.partition.offsets.base)
                && matches!(it.stage, Stage::Open(highest) if Some(highest) <= place)
        };
        if !seen.is_some_and(may_advance) {
            let found = self.look_up(at).await?;
            let has_members = self.update_existing(check)?;
            if has_members {
                self.check_unmoved(at, &slot, *seen, &found)?;
                self.check_skips_nothing(at, &slot, &mut seen, &found, commit.offset)?;
            } else if let Some(state) = &found.consumer {
                self.check_knows_of_seek(*seen, state)?;
            }
            if place.is_none() {
                return self.remove(&mut seen, &found).await.map_err(failed);
            }
            let change = ConsumerChange::OpenForGroup { place, has_members };
            self.change(&mut seen, &found, change).await.map_err(failed)?;
            if metadata.is_empty() {
                return Ok(());
            }
        }
        let (open, place) = seen.as_mut().zip(place).ok_or(ResponseError::UnknownServerError)?;
        open.stage = Stage::Open(place);
        let commit = CommitRange {
            added: Added,
            consumer: open.handle.ok_or(ResponseError::UnknownServerError)?,
            numbers: place..place,
            claim: None,
            metadata: metadata.to_owned(),
            records: None.into(),
        };
        let outcome = self.context.session.client.call(&commit).await;
        if outcome == Err(Error::Fenced) {
            open.stage = Stage::Read;
        }
        outcome.map_err(failed)
    }

    /// Refuses a member's commit that would take its group past an ended topic's last records (K7). kafka-go raises its offset to
    /// the log's start whenever it connects, so no fetch shows that it was behind.
    fn check_skips_nothing(
        &self,
        at: Named<'_>,
        slot: &Arc<Slot>,
        seen: &mut Option<Seen>,
        found: &GroupOffset,
        offset: i64,
    ) -> Result<(), ResponseError> {
        let earlier = at.partition.earlier;
        let is_at_earlier_end = u64::try_from(offset).is_ok_and(|it| 0 < it && it < found.base);
        let ended = seen.filter(|it| !it.is_of(found.file, found.base)).and_then(Seen::offset);
        match found.unread {
            Some(Unread::From(_)) | None if is_at_earlier_end => Ok(()),
            Some(Unread::Unsettled) => Err(ResponseError::CoordinatorLoadInProgress),
            Some(unread) => {
                self.expel_members(at, slot);
                Err(self.stop(at, unread))
            }
            // A group is owed nothing of a removed topic, but one that was reading it is told once.
            None => match ended.map(|it| earlier.lets_pass(it)) {
                Some(None) => Err(ResponseError::CoordinatorLoadInProgress),
                Some(Some(false)) if found.consumer.is_none() => {
                    *seen = Some(Seen::read(found));
                    tracing::warn!(group = %self.key.name, path = %at.partition.path, "a Kafka group's commit is refused once, since its topic was removed before it had committed all of that");
                    Err(ResponseError::PolicyViolation)
                }
                _ => Ok(()),
            },
        }
    }

    pub async fn delete_offset(&self, at: Named<'_>) -> Result<(), ResponseError> {
        let slot = self.slot(at).await?;
        let mut seen = slot.lock().await;
        let found = self.look_up(at).await?;
        self.check_unused(at.topic, found.consumer.as_ref())?;
        self.update_existing(|group| check_slot(group, at, &slot))?;
        self.remove(&mut seen, &found).await.map_err(|it| for_group(&it))
    }

    /// Removes an offset that has been listed, whether or not its file is served as a partition.
    pub async fn delete_stored(&self, offset: &StoredOffset) -> Result<(), ResponseError> {
        let slot = self.slot_of(&offset.topic, offset.partition).await?;
        let mut seen = slot.lock().await;
        let consumer = self.read_unused(offset).await?;
        self.tenure()?;
        let found = GroupOffset { file: offset.file, base: 0, consumer, is_new: false, unread: None };
        let outcome = self.remove(&mut seen, &found).await;
        *seen = None;
        outcome.map_err(|it| for_group(&it))
    }

    pub async fn read_unused(&self, offset: &StoredOffset) -> Result<Option<ConsumerState>, ResponseError> {
        let request = GetConsumer { added: Added, file: offset.file, name: self.key.name.clone() };
        let stored = self.context.session.client.call(&request).await.map_err(|error| for_group(&error))?;
        self.check_unused(&offset.topic, stored.as_ref()).map(|()| stored)
    }

    /// Fails if a topic is wanted by members of the caller's token, or of the token that owns the consumer.
    fn check_unused(&self, topic: &str, stored: Option<&ConsumerState>) -> Result<(), ResponseError> {
        let may_own = |token| stored.is_some_and(|it| it.owner.is_none() || *it.owner == token);
        let table = self.context.broker.groups.lock();
        let groups = table.named(&self.key.name).filter(|(key, _)| **key == self.key || may_own(key.token));
        for member in groups.flat_map(|(_, membership)| membership.members().values()) {
            if member.profile.topics().ok_or(ResponseError::NonEmptyGroup)?.contains(topic.as_bytes()) {
                return Err(ResponseError::GroupSubscribedToTopic);
            }
        }
        Ok(())
    }

    /// It also removes the start that the group would be given (K7).
    async fn remove(&self, seen: &mut Option<Seen>, found: &GroupOffset) -> Result<(), Error> {
        *seen = Some(Seen::read(found));
        if found.consumer.is_some() || found.is_new {
            self.change(seen, found, ConsumerChange::Remove).await?;
        }
        self.context.broker.groups.lock().known_offsets.remove(&self.key_of_offset(found.file));
        Ok(())
    }

    /// Expels the members if somebody else has moved their consumer.
    pub fn check_unmoved(
        &self,
        at: Named<'_>,
        slot: &Arc<Slot>,
        seen: Option<Seen>,
        found: &GroupOffset,
    ) -> Result<(), ResponseError> {
        let is_inherited =
            self.update_existing(|group| Ok(group.inherited_topics.contains(at.topic.as_bytes())));
        match was_moved(seen, is_inherited == Ok(true), found) {
            true => Err(self.failed(at, slot, &Error::Fenced)),
            false => Ok(()),
        }
    }

    pub async fn slot(&self, at: Named<'_>) -> Result<Arc<Slot>, ResponseError> {
        self.slot_of(at.topic, at.index).await
    }

    /// It waits until the group's previous gateway can begin no change, which could undo one of this gateway's.
    async fn slot_of(&self, topic: &str, index: i32) -> Result<Arc<Slot>, ResponseError> {
        self.context.broker.registry.until_known_to_others().await;
        let key = slot_key(topic, index);
        match self.update(0, |group| Ok(group.slots.get(&key).cloned()))? {
            Some(slot) => Ok(slot),
            None => self.update(SLOT_BYTES, |group| Ok(group.slots.entry(key).or_default().clone())),
        }
    }

    pub fn note_offset(&self, file: FileId) {
        if let Ok(mark) = self.update_existing(|group| Ok(group.history_mark())) {
            self.context
                .broker
                .groups
                .lock()
                .known_offsets
                .insert(self.key_of_offset(file), mark.unwrap_or(0));
        }
    }

    fn key_of_offset(&self, file: FileId) -> Fingerprint {
        Fingerprint::of_parts([&file.0.to_le_bytes(), self.key.name.as_str().as_bytes()])
    }

    /// The change is refused if the consumer is no longer as it was `found`.
    async fn change(
        &self,
        seen: &mut Option<Seen>,
        found: &GroupOffset,
        change: ConsumerChange,
    ) -> Result<Option<ConsumerState>, Error> {
        let before = Seen::read(found);
        let request = ChangeConsumer {
            added: Added,
            nonce: Nonce(runtime::random()),
            file: found.file,
            name: self.key.name.clone(),
            seen: before.handle.map(|it| it.epoch),
            change,
        };
        // If this is cancelled or its outcome is unknown, so is the epoch.
        *seen = Some(Seen { stage: Stage::Changing, ..before });
        let state = self.context.session.client.call(&request).await?;
        *seen = Some(before.changed_to(state.as_ref()));
        Ok(state.inspect(|_| self.note_offset(found.file)))
    }

    fn failed(&self, at: Named<'_>, slot: &Arc<Slot>, error: &Error) -> ResponseError {
        if *error == Error::Fenced {
            self.expel_members(at, slot);
        }
        for_group(error)
    }

    /// A group with no members keeps what it has seen, by which it refuses the commits that would undo a seek.
    pub fn expel_members(&self, at: Named<'_>, slot: &Arc<Slot>) {
        if self.update_existing(|group| check_slot(group, at, slot).map(|()| has_members(group))) == Ok(true)
        {
            tracing::info!(group = %self.key.name, "somebody else has moved a Kafka group's offset or its topic, so its members must join again");
            self.context.broker.groups.lock().expel_members(runtime::now(), &self.key);
        }
    }
}

fn slot_key(topic: &str, index: i32) -> Fingerprint {
    Fingerprint::of_parts([&index.to_le_bytes(), topic.as_bytes()])
}

fn has_members(group: &Group) -> bool {
    !group.membership.members().is_empty()
}

/// Fails if the group has been forgotten and made again since `slot` was taken from it.
fn check_slot(group: &Group, at: Named, slot: &Arc<Slot>) -> Result<(), ResponseError> {
    let is_current = group.slots.get(&slot_key(at.topic, at.index)).is_some_and(|it| Arc::ptr_eq(it, slot));
    is_current.then_some(()).ok_or(ResponseError::CoordinatorLoadInProgress)
}

/// The offsets of one group or of all, on the topics that the caller may read.
pub async fn list_offsets(
    context: &Context,
    group: Option<&ConsumerName>,
) -> Result<Vec<StoredOffset>, ResponseError> {
    let root = &context.broker.config.root;
    let path = match context.session.topics.read_scope().await.map_err(for_coordinator)? {
        Some(scope) if scope.is_within(root) => scope,
        Some(scope) if root.is_within(&scope) => root.clone(),
        _ => return Ok(Vec::new()),
    };
    let mut request = ListConsumers { added: Added, path, name: group.cloned(), from: None };
    let mut offsets = Vec::new();
    loop {
        let page = match context.session.client.call(&request).await {
            Err(Error::NotFound(_)) => return Ok(offsets),
            page => page.map_err(|error| for_group(&error))?,
        };
        offsets.extend(page.consumers.into_iter().filter_map(|it| {
            let (topic, partition) = context.session.topics.name_of(&it.path.parse().ok()?)?;
            Some(StoredOffset { group: it.name, topic, partition, file: it.file })
        }));
        request.from = page.next;
        if request.from.is_none() {
            return Ok(offsets);
        }
    }
}

pub fn for_group(error: &Error) -> ResponseError {
    match error {
        Error::Forbidden(_) => ResponseError::GroupAuthorizationFailed,
        // These replies have no room for a message.
        Error::Invalid(_) => {
            tracing::info!(%error, "a request about a Kafka group's offsets was refused");
            ResponseError::PolicyViolation
        }
        Error::Fenced | Error::Unauthenticated(_) => ResponseError::CoordinatorLoadInProgress,
        _ if error.kind() != ErrorKind::Failed => ResponseError::CoordinatorLoadInProgress,
        _ => errors::for_topic(error),
    }
}

/// Turns the error that clients retry when it is about a partition into the one that they retry when it is about a group.
pub fn for_coordinator(error: ResponseError) -> ResponseError {
    match error {
        ResponseError::NotLeaderOrFollower => ResponseError::CoordinatorLoadInProgress,
        other => other,
    }
}
