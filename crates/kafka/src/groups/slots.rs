//! What a gateway knows of a group's offset in one partition, and how it tells that somebody else has moved that (T11).

use protocol::messages::consumers::{ConsumerHandle, ConsumerState};
use protocol::messages::topics::GroupOffset;
use protocol::{FileId, RecordNumber};

/// The lock keeps the group's commits and fetches in the partition in order.
pub type Slot = tokio::sync::Mutex<Option<Seen>>;

/// The consumer, as the group's clients last saw it through this gateway.
#[derive(Clone, Copy, Debug)]
pub struct Seen {
    pub file: FileId,
    pub base: u64,
    pub handle: Option<ConsumerHandle>,
    pub stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stage {
    /// The gateway has only read it.
    Read,
    /// The gateway has sent a change, and hasn't heard what came of it.
    Changing,
    /// This is the highest place that has been sent under its epoch, whether or not it arrived. Going lower takes a new epoch.
    Open(RecordNumber),
}

impl Seen {
    pub fn read(found: &GroupOffset) -> Self {
        let handle = found.consumer.as_ref().map(|it| it.handle);
        Self { file: found.file, base: found.base, handle, stage: Stage::Read }
    }

    pub fn changed_to(self, state: Option<&ConsumerState>) -> Self {
        Self {
            handle: state.map(|it| it.handle),
            stage: state.map_or(Stage::Read, |it| Stage::Open(it.place)),
            ..self
        }
    }

    pub fn is_of(self, file: FileId, base: u64) -> bool {
        (self.file, self.base) == (file, base)
    }

    /// The last offset that was committed, if the consumer is open.
    pub fn offset(self) -> Option<u64> {
        let Stage::Open(place) = self.stage else { return None };
        Some(self.base.saturating_add(place.0))
    }
}

/// Whether somebody has moved a consumer since the group's members got their places. Inherited ones got those from another gateway.
pub fn was_moved(seen: Option<Seen>, is_inherited: bool, found: &GroupOffset) -> bool {
    let is_anothers = found.consumer.as_ref().is_some_and(|it| !*it.is_with_members);
    let has_changed = |seen: Seen| seen.handle != Seen::read(found).handle;
    match seen {
        None => is_inherited && is_anothers,
        Some(seen) if !seen.is_of(found.file, found.base) => is_anothers,
        Some(seen) if seen.stage == Stage::Changing => has_changed(seen) && is_anothers,
        Some(seen) => has_changed(seen),
    }
}
