//! Asks the leader where a group is in a partition (K7).

use client::Error;
use kafka_protocol::ResponseError;
use protocol::FileId;
use protocol::level::{Added, Feature};
use protocol::messages::consumers::GetConsumer;
use protocol::messages::topics::{GetGroupOffset, GetOffsetLeft, GroupOffset, IsNewToGroup, Unread};

use super::GroupRef;
use super::offsets::for_group;
use crate::topics::Partition;

/// A partition, with the name that a client knows it by.
#[derive(Clone, Copy)]
pub struct Named<'a> {
    pub topic: &'a str,
    pub index: i32,
    pub partition: &'a Partition,
}

impl Named<'_> {
    pub fn file(self) -> FileId {
        self.partition.opened.file
    }
}

impl GroupRef<'_> {
    /// If the name no longer stands for that file, the error is one that clients retry.
    pub async fn look_up(&self, at: Named<'_>) -> Result<GroupOffset, ResponseError> {
        let session = &self.context.session;
        let topic = session.topics.path_of(at.topic)?;
        let request =
            GetGroupOffset { added: Added, group: self.key.name.clone(), topic, index: at.index as u32 };
        let found = match session.client.known_level().has(Feature::UnreadOffsets) {
            true => session.client.call(&request).await,
            false => Box::pin(self.look_up_in_parts(request, at.partition)).await,
        };
        match found {
            Ok(found) if (found.file, found.base) == (at.file(), at.partition.offsets.base) => {
                found.consumer.iter().for_each(|_| self.note_offset(found.file));
                Ok(found)
            }
            Ok(_) | Err(Error::NotFound(_) | Error::Removed | Error::NotADirectory(_)) => {
                session.topics.forget(at.topic);
                Err(ResponseError::CoordinatorLoadInProgress)
            }
            Err(error) => Err(for_group(&error)),
        }
    }

    /// Below level 4 the leader may be of an earlier release, so it is asked only what that one can answer.
    async fn look_up_in_parts(
        &self,
        GetGroupOffset { group, topic, index, .. }: GetGroupOffset,
        Partition { opened, offsets, earlier, .. }: &Partition,
    ) -> Result<GroupOffset, Error> {
        let client = &self.context.session.client;
        let file = opened.file;
        let consumer = client.call(&GetConsumer { added: Added, file, name: group.clone() }).await?;
        let request =
            IsNewToGroup { added: Added, group: group.clone(), topic: topic.clone(), partition: file };
        let is_new = consumer.is_none() && client.call(&request).await?;
        let mut left = None;
        if client.known_level().has(Feature::EndedTopics) {
            left = client.call(&GetOffsetLeft { added: Added, group, topic, index }).await?;
        }
        let unread = left.and_then(|offset| match (offset, earlier.lets_pass(offset)) {
            (GetOffsetLeft::STOPPED, _) => Some(Unread::Elsewhere),
            (GetOffsetLeft::UNSETTLED, _) => Some(Unread::Unsettled),
            _ if consumer.is_some() || !earlier.was_moved => None,
            (_, None) => Some(Unread::Unsettled),
            (_, Some(passes)) => (!passes).then_some(Unread::From(offset)),
        });
        Ok(GroupOffset { file, base: offsets.base, consumer, is_new, unread })
    }

    /// Whether the group has had an offset under a topic's name, and so is owed all of any partition that it gets later.
    pub async fn has_run_in(&self, topic: &str) -> Result<bool, ResponseError> {
        let session = &self.context.session;
        let Ok(topic) = session.topics.path_of(topic) else { return Ok(false) };
        let request =
            IsNewToGroup { added: Added, group: self.key.name.clone(), topic, partition: FileId(0) };
        session.client.call(&request).await.map_err(|it| for_group(&it))
    }

    /// The error for a group that may not go on. No reply about offsets has room for a message.
    pub fn stop(&self, at: Named<'_>, unread: Unread) -> ResponseError {
        if unread == Unread::Unsettled {
            return ResponseError::CoordinatorLoadInProgress;
        }
        let Partition { path, offsets, earlier, .. } = at.partition;
        let resume_at = offsets.offset_of(earlier.start.unwrap_or_default());
        tracing::warn!(group = %self.key.name, %path, resume_at, "a Kafka group stops in a topic that has ended, whose last records it hadn't committed; to go on, move it with `tallyfs consumer seek --create`, or stop its members and reset it to the offset resume_at");
        ResponseError::PolicyViolation
    }
}
