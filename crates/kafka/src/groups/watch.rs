//! Finds the seeks and moves that a group's members wouldn't notice, since they have nothing to commit (T11, K7).

use std::time::Duration;

use futures::{StreamExt, stream};
use kafka_protocol::ResponseError;
use protocol::messages::topics::Unread;

use super::GroupRef;
use super::offset_requests::PARTITIONS_AT_ONCE;
use super::places::Named;
use super::table::Group;

/// A group's offsets are looked at with the first heartbeat that comes this long after the last look.
pub const WATCH_INTERVAL: Duration = Duration::from_secs(5);

impl GroupRef<'_> {
    /// Begins a look if one is due. Heartbeats don't wait for it, so a slow leader ends no session.
    pub fn watch(&self) {
        let take_turn =
            |group: &mut Group| Ok(group.next_watch.take_if(|it| *it <= runtime::now()).is_some());
        if self.update_existing(take_turn) != Ok(true) {
            return;
        }
        let context = self.context.clone();
        let key = self.key.clone();
        let tenure = self.tenure;
        runtime::spawn(async move {
            let group = GroupRef { context: &context, key, tenure };
            for topic in group.topics().unwrap_or_default() {
                group.watch_topic(&topic).await;
            }
            _ = group.update_existing(|group| Ok(group.next_watch.replace(runtime::now() + WATCH_INTERVAL)));
        });
    }

    /// Whatever fails is tried again at the next look.
    async fn watch_topic(&self, topic: &str) {
        let Ok(found) = self.context.session.topics.topic(topic).await else { return };
        let watch = |index: usize| {
            let at = Named { topic, index: index as i32, partition: &found.partitions[index] };
            async move { _ = self.watch_partition(at).await }
        };
        stream::iter(0..found.partitions.len()).for_each_concurrent(PARTITIONS_AT_ONCE, watch).await;
    }

    async fn watch_partition(&self, at: Named<'_>) -> Result<(), ResponseError> {
        let slot = self.slot(at).await?;
        let seen = slot.lock().await;
        let found = self.look_up(at).await?;
        self.check_unmoved(at, &slot, *seen, &found)?;
        // In its own partition a member may yet commit the moved file's end, but nothing can show that it has read a missing one.
        if found.unread == Some(Unread::Elsewhere) && seen.is_some_and(|it| it.offset().is_some()) {
            self.expel_members(at, &slot);
        }
        Ok(())
    }
}
