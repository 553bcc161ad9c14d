//! Keeps a client that is no member, as one that uses `assign`, from undoing a seek with a commit (T11).
//!
//! Such a commit has no generation, and looks like an administrator's reset. So it counts only if its client can know of the seek.

use kafka_protocol::ResponseError;
use protocol::Fingerprint;
use protocol::level::Feature;
use protocol::messages::consumers::{ConsumerHandle, ConsumerState};
use runtime::Instant;

use super::GroupRef;
use super::slots::{Seen, Stage};

impl GroupRef<'_> {
    /// Notes that the request's connection has been told of a consumer's place.
    pub fn handle_place_shown(&self, state: &ConsumerState) {
        if *state.was_sought || !self.knows_seeks() {
            let shown = &mut self.context.broker.groups.lock().shown_places;
            let first = shown.get(&key(state.handle, None)).unwrap_or(runtime::now());
            shown.insert(key(state.handle, None), first);
            shown.insert(key(state.handle, Some(self.context.connection)), first);
        }
    }

    /// Kafka's tool describes a group before it resets it, and no consumer does.
    pub fn handle_described(&self) {
        self.context.broker.groups.lock().shown_places.insert(self.key_of_tool(), runtime::now());
    }

    /// A connection that was made after the place was first shown may be that of the client which asked, or of one that it
    /// has told where to begin.
    pub fn check_knows_of_seek(
        &self,
        seen: Option<Seen>,
        state: &ConsumerState,
    ) -> Result<(), ResponseError> {
        let was_sought = match self.knows_seeks() {
            true => *state.was_sought,
            false => {
                let has_changed = |it: Seen| it.stage != Stage::Changing && it.handle != Some(state.handle);
                !*state.is_with_members
                    && seen.is_some_and(|it| it.file == state.handle.file && has_changed(it))
            }
        };
        let shown = &self.context.broker.groups.lock().shown_places;
        let is_earlier = |first: Instant| first <= self.context.connected_at;
        if !was_sought
            || shown.get(&key(state.handle, None)).is_some_and(is_earlier)
            || shown.get(&key(state.handle, Some(self.context.connection))).is_some()
            || shown.get(&self.key_of_tool()).is_some()
        {
            return Ok(());
        }
        tracing::warn!(group = %self.key.name, client = %self.context.client_id, "a commit is refused, since a seek has moved the Kafka group; restart that consumer, or have the client fetch the group's offsets first");
        Err(ResponseError::UnknownMemberId)
    }

    /// Below level 4, only a gateway that had the consumer open can tell.
    fn knows_seeks(&self) -> bool {
        self.context.session.client.known_level().has(Feature::UnreadOffsets)
    }

    fn key_of_tool(&self) -> Fingerprint {
        Fingerprint::of_parts([&self.context.connection.to_le_bytes(), self.key.name.as_str().as_bytes()])
    }
}

fn key(handle: ConsumerHandle, connection: Option<u64>) -> Fingerprint {
    Fingerprint::of(
        [handle.file.0, handle.epoch.0, connection.unwrap_or(0)].map(u64::to_le_bytes).as_flattened(),
    )
}
