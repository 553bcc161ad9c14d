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
    ChangeConsumer, CommitRange, ConsumerChange, ConsumerHandle, ConsumerName, ConsumerState, GetConsumer,
    ListConsumers,
};
use protocol::messages::topics::{ForgetGroup, GetOffsetLeft, IsNewToGroup};
use protocol::{FileId, Nonce, RecordNumber};

use super::GroupRef;
use super::membership::Identity;
use super::table::{Group, GroupKey, SLOT_BYTES};
use crate::fetch::log_start::log_start_among;
use crate::topics::Partition;
use crate::{Context, errors};

/// A group's consumer on one file, if this gateway has it open. The lock keeps the group's commits and fetches there in order.
pub type Slot = tokio::sync::Mutex<Option<OpenConsumer>>;

pub struct OpenConsumer {
    handle: ConsumerHandle,
    /// The highest place that has been sent under this epoch, whether or not it arrived. Going lower takes a new epoch.
    highest: RecordNumber,
}

/// An offset that some group has committed.
pub struct StoredOffset {
    pub group: String,
    pub topic: TopicName,
    pub partition: i32,
    pub file: FileId,
}

impl GroupRef<'_> {
    /// The committed offset. It is for a topic that members follow, since a tool which shows lag must fence nobody.
    pub async fn fetch_offset(
        &self,
        topic: &str,
        file: FileId,
    ) -> Result<Option<ConsumerState>, ResponseError> {
        let slot = self.slot(file).await?;
        let mut open = slot.lock().await;
        let stored = self.read(file).await?;
        match (&*open, &stored) {
            (None, None) => Ok(None),
            (None, Some(state)) if self.was_moved_meanwhile(topic, state) => {
                Err(self.failed(file, &slot, &Error::Fenced))
            }
            (None, Some(_)) => {
                self.update_existing(|group| check_slot(group, file, &slot))
                    .or(Err(ResponseError::NotCoordinator))?;
                let change = ConsumerChange::OpenForGroup { place: None, has_members: true };
                let opened =
                    self.change(file, stored, change).await.map_err(|it| self.failed(file, &slot, &it))?;
                *open = opened.as_ref().map(OpenConsumer::new);
                Ok(opened)
            }
            (Some(open), Some(state)) if open.handle == state.handle => Ok(stored),
            (Some(_), _) => Err(self.failed(file, &slot, &Error::Fenced)),
        }
    }

    /// The offset that a stored place stands for. A native seek to the beginning of a trimmed wide file lands below the log's start.
    pub async fn place_in_log(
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

    /// Gives a partition's start as the offset of a group that has none there, where a reset to the end could skip records.
    /// That is if the partition is new to the group (K7), or if the offset may have been lost. It is stored only for members,
    /// since anybody else may be a tool that shows lag. At level 2, where gateways that come and go make members join again,
    /// they also get the start of an empty partition.
    pub async fn begin(
        &self,
        topic: &str,
        opened: Opened,
        is_followed: bool,
    ) -> Result<Option<RecordNumber>, ResponseError> {
        let file = opened.file;
        let (predates_loss, mark) =
            self.update(0, |group| Ok((group.predates_loss, group.history_mark())))?;
        let was_seen =
            |mark| self.context.broker.groups.lock().known_offsets.was_seen_before(&self.key, file, mark);
        let is_owed_all =
            (predates_loss && is_followed) || mark.is_some_and(was_seen) || self.is_new(topic, file).await?;
        let topics = &self.context.session.topics;
        if !is_owed_all
            && (!is_followed || topics.cluster_has(Feature::EndedTopics).await.map_err(for_coordinator)?)
        {
            return Ok(None);
        }
        let client = &self.context.session.client;
        let numbers = client.catalog_numbers_of(opened.clone()).await.map_err(|error| for_group(&error))?;
        let start = log_start_among(client, &opened, numbers).await.map_err(|error| for_group(&error))?;
        if !is_followed {
            return Ok(Some(start));
        }
        // The catalog's numbers may be a heartbeat behind.
        if !is_owed_all
            && (start < numbers.next
                || start < client.end_number_of(opened).await.map_err(|it| for_group(&it))?)
        {
            return Ok(None);
        }
        let slot = self.slot(file).await?;
        let mut open = slot.lock().await;
        let change = ConsumerChange::OpenForGroup { place: Some(start.min(numbers.next)), has_members: true };
        match self.change(file, None, change).await {
            Ok(made) => {
                *open = made.as_ref().map(OpenConsumer::new);
                Ok(Some(start))
            }
            // A token with no room for the consumer may still read, and learns of that when it commits.
            Err(Error::Invalid(_)) if !is_owed_all => Ok(None),
            Err(error) => Err(for_group(&error)),
        }
    }

    /// The group's offset in a file that was moved away, unless it had read all of that. A fetch from there is stopped (K7).
    pub async fn offset_left_behind(
        &self,
        topic: &str,
        index: i32,
        Partition { earlier, .. }: &Partition,
    ) -> Result<Option<i64>, ResponseError> {
        if !earlier.was_moved {
            return Ok(None);
        }
        let session = &self.context.session;
        let topic = session.topics.path_of(topic)?;
        let request =
            GetOffsetLeft { added: Added, group: self.key.name.clone(), topic, index: index as u32 };
        let left = session.client.call(&request).await.map_err(|it| for_group(&it))?;
        Ok(left.filter(|offset| earlier.lets_pass(*offset) != Some(true)).map(u64::cast_signed))
    }

    async fn is_new(&self, topic: &str, partition: FileId) -> Result<bool, ResponseError> {
        let session = &self.context.session;
        let topic = session.topics.path_of(topic)?;
        let request = IsNewToGroup { added: Added, group: self.key.name.clone(), topic, partition };
        session.client.call(&request).await.map_err(|it| for_group(&it))
    }

    /// Removing its offsets takes a group out of the topics that exist, and this out of those that have gone or been replaced.
    pub async fn forget_topics(&self) -> Result<(), ResponseError> {
        let root = self.context.broker.config.root.clone();
        let request =
            ForgetGroup { added: Added, nonce: Nonce(runtime::random()), group: self.key.name.clone(), root };
        self.context.session.client.change(&request).await.map_err(|it| for_group(&it))
    }

    /// With no `place`, the group is left with no offset.
    pub async fn commit_offset(
        &self,
        from: Identity<'_>,
        topic: &str,
        file: FileId,
        place: Option<RecordNumber>,
        metadata: &str,
    ) -> Result<(), ResponseError> {
        let slot = self.slot(file).await?;
        let mut open = slot.lock().await;
        let failed = |error| self.failed(file, &slot, &error);
        let check = |group: &mut Group| {
            group.handle_commit(runtime::now(), from)?;
            check_slot(group, file, &slot).map(|()| has_members(group))
        };
        self.update_existing(check)?;
        if open.as_ref().is_none_or(|it| it.needs_epoch_for(place)) {
            // If this is cancelled or its outcome is unknown, so is the epoch.
            let ours = open.take().map(|it| it.handle);
            let stored = self.read(file).await?;
            let has_members = self.update_existing(check)?;
            let was_moved = match ours {
                Some(_) => ours != stored.as_ref().map(|it| it.handle),
                None => stored.as_ref().is_some_and(|it| self.was_moved_meanwhile(topic, it)),
            };
            if has_members && was_moved {
                return Err(failed(Error::Fenced));
            }
            if place.is_none() {
                let is_implied = stored.is_none() && self.is_new(topic, file).await?;
                return self.remove(file, stored, is_implied).await.map_err(failed);
            }
            let change = ConsumerChange::OpenForGroup { place, has_members };
            *open = self.change(file, stored, change).await.map_err(failed)?.as_ref().map(OpenConsumer::new);
            if metadata.is_empty() {
                return Ok(());
            }
        }
        let (open, place) = open.as_mut().zip(place).ok_or(ResponseError::UnknownServerError)?;
        open.highest = place;
        let metadata = metadata.to_owned();
        let commit = CommitRange {
            added: Added,
            consumer: open.handle,
            numbers: place..place,
            claim: None,
            metadata,
            records: None.into(),
        };
        self.context.session.client.call(&commit).await.map_err(failed)
    }

    pub async fn delete_offset(&self, topic: &TopicName, file: FileId) -> Result<(), ResponseError> {
        let slot = self.slot(file).await?;
        let mut open = slot.lock().await;
        let stored = self.read_unused(topic, file).await?;
        let is_implied = stored.is_none() && self.is_new(topic, file).await?;
        self.update_existing(|group| check_slot(group, file, &slot))?;
        *open = None;
        self.remove(file, stored, is_implied).await.map_err(|it| for_group(&it))
    }

    /// The consumer, unless its topic is wanted by members of the caller's token, or of the token that owns it.
    pub async fn read_unused(
        &self,
        topic: &TopicName,
        file: FileId,
    ) -> Result<Option<ConsumerState>, ResponseError> {
        let stored = self.read(file).await?;
        let may_own = |token| stored.as_ref().is_some_and(|it| it.owner.is_none() || *it.owner == token);
        let table = self.context.broker.groups.lock();
        let groups = table.named(&self.key.name).filter(|(key, _)| **key == self.key || may_own(key.token));
        for member in groups.flat_map(|(_, membership)| membership.members().values()) {
            if member.profile.topics().ok_or(ResponseError::NonEmptyGroup)?.contains(&topic.0) {
                return Err(ResponseError::GroupSubscribedToTopic);
            }
        }
        Ok(stored)
    }

    /// An offset is implied if the group would be given the file's start (K7).
    async fn remove(
        &self,
        file: FileId,
        stored: Option<ConsumerState>,
        is_implied: bool,
    ) -> Result<(), Error> {
        if stored.is_some() || is_implied {
            self.change(file, stored, ConsumerChange::Remove).await?;
        }
        self.context.broker.groups.lock().known_offsets.remove(&self.key, file);
        Ok(())
    }

    /// Whether somebody has moved a consumer since an earlier gateway gave this group's members their places.
    fn was_moved_meanwhile(&self, topic: &str, stored: &ConsumerState) -> bool {
        !*stored.is_with_members
            && self.update_existing(|group| Ok(group.inherited_topics.contains(topic.as_bytes()))) == Ok(true)
    }

    /// It waits until the group's previous gateway can begin no change, which could undo one of this gateway's.
    async fn slot(&self, file: FileId) -> Result<Arc<Slot>, ResponseError> {
        self.context.broker.registry.until_known_to_others().await;
        match self.update(0, |group| Ok(group.slots.get(&file).cloned()))? {
            Some(slot) => Ok(slot),
            None => self.update(SLOT_BYTES, |group| Ok(group.slots.entry(file).or_default().clone())),
        }
    }

    pub async fn read(&self, file: FileId) -> Result<Option<ConsumerState>, ResponseError> {
        let request = GetConsumer { added: Added, file, name: self.key.name.clone() };
        let stored = self.context.session.client.call(&request).await.map_err(|error| for_group(&error))?;
        Ok(stored.inspect(|_| self.note_offset(file)))
    }

    fn note_offset(&self, file: FileId) {
        if let Ok(mark) = self.update_existing(|group| Ok(group.history_mark())) {
            self.context.broker.groups.lock().known_offsets.insert(&self.key, file, mark.unwrap_or(0));
        }
    }

    /// The change is refused if the consumer is no longer as it was `seen`.
    async fn change(
        &self,
        file: FileId,
        seen: Option<ConsumerState>,
        change: ConsumerChange,
    ) -> Result<Option<ConsumerState>, Error> {
        let request = change_request(&self.key, file, seen.map(|it| it.handle), change);
        Ok(self.context.session.client.call(&request).await?.inspect(|_| self.note_offset(file)))
    }

    fn failed(&self, file: FileId, slot: &Arc<Slot>, error: &Error) -> ResponseError {
        if *error == Error::Fenced && self.update_existing(|group| check_slot(group, file, slot)).is_ok() {
            tracing::info!(group = %self.key.name, "somebody else has moved a Kafka group's offset, so its members must join again");
            self.context.broker.groups.lock().expel_members(runtime::now(), &self.key);
        }
        for_group(error)
    }
}

impl OpenConsumer {
    fn new(state: &ConsumerState) -> Self {
        Self { handle: state.handle, highest: state.place }
    }

    fn needs_epoch_for(&self, place: Option<RecordNumber>) -> bool {
        place < Some(self.highest)
    }
}

fn change_request(
    key: &GroupKey,
    file: FileId,
    seen: Option<ConsumerHandle>,
    change: ConsumerChange,
) -> ChangeConsumer {
    let nonce = Nonce(runtime::random());
    ChangeConsumer {
        added: Added,
        nonce,
        file,
        name: key.name.clone(),
        seen: seen.map(|it| it.epoch),
        change,
    }
}

fn has_members(group: &Group) -> bool {
    !group.membership.members().is_empty()
}

/// Fails if the group has been forgotten and made again since `slot` was taken from it.
fn check_slot(group: &Group, file: FileId, slot: &Arc<Slot>) -> Result<(), ResponseError> {
    let is_current = group.slots.get(&file).is_some_and(|it| Arc::ptr_eq(it, slot));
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

fn for_group(error: &Error) -> ResponseError {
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
