//! What a reader decides: the watermark, and the next frame of a file's one order (O6).

use std::collections::{BTreeMap, VecDeque};

use protocol::Version;

use super::position::Position;

/// How far one lease is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Progress {
    /// Every record of the lease that is at or below this is known. It begins as the lease's floor.
    pub promise: Position,
    /// [`Position::MAX`] until the lease is known to have ended. For a sealed lease, its last position will do.
    pub final_ceiling: Position,
}

impl Progress {
    /// The position up to which this lease can add no record. Past its final ceiling, that is all of them.
    fn complete_to(self) -> Position {
        if self.promise < self.final_ceiling { self.promise } else { Position::MAX }
    }
}

/// The position up to which every record of a file is known. Any lease that isn't listed is above `unlisted`.
pub fn watermark(leases: impl IntoIterator<Item = Progress>, unlisted: Position) -> Position {
    leases.into_iter().map(Progress::complete_to).fold(unlisted, Position::min)
}

/// Merges the frames of a file's leases by position.
///
/// A frame's positions are consecutive and are its own, so a pack comes out whole as soon as its first record may.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Merge<T> {
    start: Position,
    inputs: BTreeMap<Version, Input<T>>,
    newest_listed: Version,
    unlisted: Position,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Input<T> {
    frames: VecDeque<(Position, T)>,
    progress: Progress,
}

impl<T> Merge<T> {
    /// A merge for a reader that wants nothing at or below `start`.
    pub fn new(start: Position) -> Self {
        Self { start, inputs: BTreeMap::new(), newest_listed: Version(0), unlisted: start }
    }

    /// Takes the coordinator's list of leases, in the order of their grants and as of one moment. It must be no older than
    /// the last. Each lease comes with its floor as its promise, and the leases after them are all above `unlisted`.
    pub fn handle_list(&mut self, leases: impl IntoIterator<Item = (Version, Progress)>, unlisted: Position) {
        for (lease, listed) in leases {
            if lease > self.newest_listed {
                let progress = Progress { promise: listed.promise.max(self.start), ..listed };
                self.inputs.insert(lease, Input { frames: VecDeque::new(), progress });
                self.newest_listed = lease;
            } else if let Some(input) = self.inputs.get_mut(&lease) {
                input.progress.final_ceiling = listed.final_ceiling;
            }
        }
        self.unlisted = unlisted;
        self.forget_finished();
    }

    /// Whether the lease may have frames that the merge lacks.
    pub fn wants(&self, lease: Version) -> bool {
        self.inputs.get(&lease).is_some_and(|input| input.progress.complete_to() < Position::MAX)
    }

    /// Takes a wanted lease's next frame, whose records are at `first..=last`.
    pub fn push(&mut self, lease: Version, first: Position, last: Position, frame: T) {
        let input = self.inputs.get_mut(&lease).expect("the lease is wanted");
        if last > self.start {
            input.frames.push_back((first, frame));
            input.progress.promise = input.progress.promise.max(last);
        }
    }

    /// Takes a lease's promise, once every frame below the commit mark that came with it has been pushed. The promise of
    /// a lease that the list shows as sealed is [`Position::MAX`].
    pub fn handle_promise(&mut self, lease: Version, promise: Position) {
        if let Some(input) = self.inputs.get_mut(&lease) {
            input.progress.promise = input.progress.promise.max(promise);
        }
        self.forget_finished();
    }

    /// The position up to which every frame has been popped.
    pub fn popped_to(&self) -> Position {
        let waiting = self.inputs.values().filter_map(|input| input.frames.front());
        waiting.map(|(first, _)| first.previous()).fold(self.watermark(), Position::min)
    }

    /// The file's next frame, unless some lease could still put one before it.
    pub fn peek(&self) -> Option<&T> {
        self.inputs[&self.next_lease()?].frames.front().map(|(_, frame)| frame)
    }

    pub fn pop(&mut self) -> Option<T> {
        let lease = self.next_lease()?;
        let (_, frame) = self.inputs.get_mut(&lease)?.frames.pop_front()?;
        self.forget_finished();
        Some(frame)
    }

    fn watermark(&self) -> Position {
        watermark(self.inputs.values().map(|input| input.progress), self.unlisted)
    }

    fn next_lease(&self) -> Option<Version> {
        let fronts = self.inputs.iter().filter_map(|(lease, input)| Some((input.frames.front()?.0, *lease)));
        fronts.min().filter(|(first, _)| *first <= self.watermark()).map(|(_, lease)| lease)
    }

    fn forget_finished(&mut self) {
        self.inputs
            .retain(|_, input| !input.frames.is_empty() || input.progress.complete_to() < Position::MAX);
    }
}

/// Where in a chunk to start reading for the records above `start` (O11). Each entry of its sparse `index` has a frame's
/// first position and its offset in the chunk. The frame that begins at or below `start` may be a pack that goes past it.
pub fn seek(index: &[(Position, u32)], start: Position) -> u32 {
    index[..index.partition_point(|(first, _)| *first <= start)].last().map_or(0, |(_, offset)| *offset)
}
