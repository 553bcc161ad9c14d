//! What is known of removed files, for as long as the moves before their removal are remembered.
//!
//! A directory is removed in one step, and the trash then shows what was in it. So only the top of a removed tree has a trace at
//! first, and each node beneath it gets one when a purge takes it out of its directory.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use protocol::level::Feature;
use protocol::messages::consumers::ConsumerName;
use protocol::messages::namespace::{GetRemoval, Removal};
use protocol::{FileId, FilePath, RecordNumber, Refusal};
use serde::{Deserialize, Serialize};

use crate::Catalog;

const TRACE_OVERHEAD_BYTES: usize = 128;
const PLACE_OVERHEAD_BYTES: usize = 32;
/// Any further consumer of a purged file is taken not to have finished it.
const PLACES_MAX: usize = 256;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Trace {
    /// The move that removed it, or a directory above it.
    removal: u64,
    directory: FileId,
    path: FilePath,
    is_file: bool,
    /// The number after the last record, once the file has been purged, unless it was never certain.
    end: Option<RecordNumber>,
    /// Where its consumers were when they were purged.
    places: Vec<(ConsumerName, RecordNumber)>,
}

impl Trace {
    fn bytes(&self) -> usize {
        let places = self.places.iter().map(|(name, _)| PLACE_OVERHEAD_BYTES + name.as_str().len());
        TRACE_OVERHEAD_BYTES + self.path.as_str().len() + places.sum::<usize>()
    }
}

/// Only `by_node` is in a snapshot.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Traces {
    pub by_node: OrdMap<FileId, Arc<Trace>>,
    by_removal: OrdSet<(u64, FileId)>,
    by_directory: OrdSet<(FileId, u64, FileId)>,
    pub bytes: usize,
}

impl Traces {
    pub fn insert(&mut self, node: FileId, trace: Trace) {
        self.remove(node);
        self.bytes += trace.bytes();
        self.by_removal.insert((trace.removal, node));
        self.by_directory.insert((trace.directory, trace.removal, node));
        self.by_node.insert(node, Arc::new(trace));
    }

    pub fn remove(&mut self, node: FileId) -> Option<Trace> {
        let trace = Arc::unwrap_or_clone(self.by_node.remove(&node)?);
        self.bytes -= trace.bytes();
        self.by_removal.remove(&(trace.removal, node));
        self.by_directory.remove(&(trace.directory, trace.removal, node));
        Some(trace)
    }

    /// Returns false if no node was removed before that move.
    pub fn forget_one_before(&mut self, number: u64) -> bool {
        let oldest = self.by_removal.get_min().copied().filter(|(removal, _)| *removal < number);
        oldest.and_then(|(_, node)| self.remove(node)).is_some()
    }

    /// The nodes that have been removed from a directory, or with it, by this move or a later one.
    pub fn in_directory(&self, directory: FileId, from_move: u64) -> impl Iterator<Item = (&str, FileId)> {
        let keys = self.by_directory.range((directory, from_move, FileId(0))..(directory + 1, 0, FileId(0)));
        keys.filter_map(|&(.., node)| Some((self.by_node[&node].path.names().next_back()?, node)))
    }

    pub fn is_file(&self, node: FileId) -> bool {
        self.by_node.get(&node).is_some_and(|trace| trace.is_file)
    }
}

impl Catalog {
    /// To be called just before `node` leaves its directory. It does nothing for a node that is in none.
    pub(super) fn leave_trace(&mut self, node: FileId, removal: u64) {
        let Some(directory) = self.ancestors(node).nth(1) else { return };
        if let Ok(path) = self.path_of(node).parse() {
            let is_file = self.file(node).is_some();
            let trace = Trace { removal, directory, path, is_file, end: None, places: Vec::new() };
            self.moves.keep_trace(node, trace);
        }
    }

    /// To be called just before a purge makes `node` an entry of the trash by itself.
    pub(crate) fn remember_purge(&mut self, node: FileId) {
        if let Some(removal) = self.trace_above(node).map(|trace| trace.removal) {
            self.leave_trace(node, removal);
        }
    }

    /// A seal can still move a place back (T4), so only that in a file whose numbers are final is kept.
    pub(crate) fn remember_purged_consumer(&mut self, file: FileId, name: ConsumerName, place: RecordNumber) {
        if self.has_final_numbers(file) {
            self.change_trace(file, |trace| {
                trace.places.extend((trace.places.len() < PLACES_MAX).then_some((name, place)));
            });
        }
    }

    /// To be called once the last of the file's chunks has gone. A trim numbers all that it drops (T6).
    pub(crate) fn remember_purged_end(&mut self, file: FileId) {
        let end = self.has_final_numbers(file).then(|| self.tallies.get(file).next());
        self.change_trace(file, |trace| trace.end = end);
    }

    fn change_trace(&mut self, node: FileId, change: impl FnOnce(&mut Trace)) {
        if let Some(mut trace) = self.moves.traces.remove(node) {
            change(&mut trace);
            self.moves.keep_trace(node, trace);
        }
    }

    fn has_final_numbers(&self, file: FileId) -> bool {
        self.leases_of(file).next().is_none()
            && !self.tallies.is_behind(file)
            && self.tallies.get(file).unsettled().next().is_none()
    }

    /// That of the node itself if it has been purged, and otherwise that of the entry of the trash which it is under.
    fn trace_above(&self, node: FileId) -> Option<&Trace> {
        self.moves.traces.by_node.get(&self.ancestors(node).last()?).map(Arc::as_ref)
    }

    /// `None` if that is no removed file, or its removal has been forgotten.
    pub(super) fn removal_of(&self, id: FileId, consumer: Option<&ConsumerName>) -> Option<Removal> {
        let trace = self.trace_above(id)?;
        let purged_place = |name| trace.places.iter().find(|(it, _)| it == name).map(|(_, place)| *place);
        let place = consumer.and_then(|name| self.place_of_consumer(id, name).or_else(|| purged_place(name)));
        let (end, is_final) = match self.node(id) {
            Some(node) => {
                node.file.as_ref().map(|_| (self.tallies.get(id).next(), self.has_final_numbers(id)))?
            }
            None => trace.is_file.then_some((trace.end.unwrap_or(RecordNumber(u64::MAX)), true))?,
        };
        Some(Removal { move_number: trace.removal, end, is_final, place })
    }

    /// It tells only of a file that was removed from within `scope`, or moved out of that. It may pass over every move, so it
    /// belongs on a clone.
    pub fn get_removal(&self, request: &GetRemoval, scope: &FilePath) -> Result<Option<Removal>, Refusal> {
        self.require(Feature::Renames)?;
        let is_in_scope = match self.node(request.file) {
            Some(_) => self.is_in_scope(request.file, scope),
            None => self.trace_above(request.file).is_some_and(|trace| trace.path.is_within(scope)),
        };
        let (id, consumer) = (request.file, request.consumer.as_ref());
        let removal = self.removal_of(id, consumer);
        if is_in_scope {
            return Ok(removal);
        }
        let Some(move_number) = self.move_out_of(scope, id) else { return Ok(None) };
        Ok(removal.or_else(|| {
            self.live_file(id).ok()?;
            let place = consumer.and_then(|name| self.place_of_consumer(id, name));
            Some(Removal {
                move_number,
                end: self.tallies.get(id).next(),
                is_final: self.has_final_numbers(id),
                place,
            })
        }))
    }

    /// The last move that took a node from within `scope`, by itself or with a directory above it.
    fn move_out_of(&self, scope: &FilePath, id: FileId) -> Option<u64> {
        // The node and the directories above it, as they were just after the move in hand.
        let mut chain = match self.node(id) {
            Some(_) => Vec::from_iter(self.ancestors(id)),
            None => vec![id],
        };
        for (number, past) in self.moves.by_number.iter().rev().take_while(|(_, past)| id <= past.newest_node)
        {
            for (node, from, directories) in past.leavers() {
                let Some(nth) = chain.iter().position(|it| *it == node) else { continue };
                if from.is_within(scope) {
                    return Some(number.0);
                }
                chain.truncate(nth + 1);
                chain.extend(directories);
            }
        }
        None
    }
}
