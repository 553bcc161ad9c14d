//! The latest moves and removals, so that whoever polls a directory can find a file that came and went between two of its listings.

mod removed;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use consensus::{BadPart, PartId};
use imbl::OrdMap;
use protocol::level::{Feature, Since};
use protocol::messages::namespace::{Departure, DeparturePage, ListDepartures};
use protocol::{ClusterId, FileId, FilePath, Refusal};
use serde::{Deserialize, Serialize};

use self::removed::{Trace, Traces};
use super::parts::{Diff, PartBytes, PartKey, Parts, Table};
use super::snapshot::{MOVE, REMOVED_NODE};
use super::{Catalog, NodeLocation};

/// With paths of four names and 80 bytes, this is about 100,000 moves, or 45,000 removals.
const MOVES_BYTES_MAX: usize = 16 << 20;
const MOVE_OVERHEAD_BYTES: usize = 56;
const DEPARTURES_PER_PAGE: usize = 1000;
const PATH_BYTES_PER_PAGE: usize = 256 << 10;
/// What a removal counts for against that.
const REMOVAL_BYTES: usize = 48;
const VISITS_PER_PAGE: usize = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct MoveNumber(pub u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct PastMove {
    node: FileId,
    from: FilePath,
    /// The directory that it left, and then each one above that. Any of them may have been removed since.
    directories: Vec<FileId>,
    /// No node with a higher id existed yet, so none of those left with it.
    newest_node: FileId,
    /// The number after the previous move's. No move has a number from this one up to this move's own.
    follows: u64,
    kind: Since<3, MoveKind>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
enum MoveKind {
    /// A rename, or a removal.
    #[default]
    Plain,
    /// A rename that removed this file, which had this path and these directories.
    Replacing(FileId, FilePath, Vec<FileId>),
    /// The node left the trash, where no listing had it.
    Undelete,
}

/// A node, the path that it left, and the directories above that.
type Leaver<'a> = (FileId, &'a FilePath, &'a [FileId]);

impl PastMove {
    fn leavers(&self) -> impl Iterator<Item = Leaver<'_>> {
        let replaced = match &*self.kind {
            MoveKind::Replacing(file, path, directories) => Some((*file, path, &directories[..])),
            MoveKind::Plain | MoveKind::Undelete => None,
        };
        std::iter::once((self.node, &self.from, &self.directories[..])).chain(replaced)
    }

    fn bytes(&self) -> usize {
        let paths =
            self.leavers().map(|(_, from, directories)| from.as_str().len() + size_of_val(directories));
        MOVE_OVERHEAD_BYTES + paths.sum::<usize>()
    }

    /// Each node that it took and each directory above those, with the directory that each was in, and its name there.
    fn places(&self) -> impl Iterator<Item = (FileId, (FileId, &str))> {
        self.leavers().flat_map(|(node, from, directories)| {
            let directories = directories.iter().copied();
            std::iter::once(node).chain(directories.clone()).zip(directories.zip(from.names().rev()))
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Moves {
    by_number: OrdMap<MoveNumber, PastMove>,
    bytes: usize,
    traces: Traces,
}

impl Moves {
    fn remembered(&self) -> std::ops::Range<u64> {
        let ends = self.by_number.get_min().zip(self.by_number.get_max());
        ends.map_or(0..0, |((_, first), (last, _))| first.follows..last.0.saturating_add(1))
    }

    fn insert(&mut self, number: MoveNumber, past: PastMove) {
        self.bytes += past.bytes();
        self.bytes -= self.by_number.insert(number, past).map_or(0, |old| old.bytes());
    }

    fn push(&mut self, number: MoveNumber, past: PastMove) {
        self.insert(number, past);
        self.make_room();
    }

    fn keep_trace(&mut self, node: FileId, trace: Trace) {
        self.traces.insert(node, trace);
        self.make_room();
    }

    /// A trace goes only once its removal has been forgotten, so no list of remembered moves lacks a file.
    fn make_room(&mut self) {
        while self.bytes + self.traces.bytes > MOVES_BYTES_MAX {
            if self.traces.forget_one_before(self.remembered().start) {
                continue;
            }
            let (number, oldest) = self.by_number.get_min().cloned().expect("those bytes are of some move");
            if self.by_number.len() == 1 {
                // Its number is all that shows how many moves have been forgotten.
                self.insert(number, PastMove { follows: number.0 + 1, ..oldest });
            } else {
                self.bytes -= oldest.bytes();
                self.by_number.remove(&number);
            }
        }
    }
}

impl Table for Moves {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(MOVE, table.of(|it| &it.by_number));
        parts.add_map(REMOVED_NODE, table.of(|it| &it.traces.by_node));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        match id.0 {
            MOVE => self.insert(PartKey::of_part(id)?, bytes.decode()?),
            _ => self.traces.insert(PartKey::of_part(id)?, bytes.decode()?),
        }
        Ok(())
    }
}

impl Catalog {
    /// To be called just before `node` goes to `new_directory`, and any file that it replaces there goes to the trash.
    pub(super) fn remember_move(
        &mut self,
        node: FileId,
        from: &FilePath,
        new_directory: FileId,
        replaced: Option<(FileId, &FilePath)>,
    ) {
        let changes_directories =
            self.file(node).is_none() || self.ancestors(node).nth(1) != Some(new_directory);
        if let Some((old, path)) = replaced.filter(|_| self.has(Feature::Renames)) {
            let kind = MoveKind::Replacing(old, path.clone(), self.ancestors(old).skip(1).collect());
            let number = self.push_move(node, from, kind);
            self.leave_trace(old, number);
        } else if self.has(Feature::Renames) || (self.has(Feature::Departures) && changes_directories) {
            self.push_move(node, from, MoveKind::Plain);
        }
    }

    /// To be called just before `node` goes to the trash.
    pub(super) fn remember_removal(&mut self, node: FileId, from: &FilePath) {
        if self.has(Feature::Renames) {
            let number = self.push_move(node, from, MoveKind::Plain);
            self.leave_trace(node, number);
        }
    }

    /// To be called just before `node` leaves the trash.
    pub(super) fn remember_undelete(&mut self, node: FileId) {
        if self.has(Feature::Renames) {
            self.moves.traces.remove(node);
            let from = self.path_of(node).parse().unwrap_or_else(|_| FilePath::root());
            self.push_move(node, &from, MoveKind::Undelete);
        }
    }

    fn push_move(&mut self, node: FileId, from: &FilePath, kind: MoveKind) -> u64 {
        // A consumer's id is an index too, and so shows which moves have come since it was made.
        let index = if self.has(Feature::Renames) { self.head.applied.0 } else { 0 };
        let number = self.next_move().max(MoveNumber(index));
        let past = PastMove {
            node,
            from: from.clone(),
            directories: self.ancestors(node).skip(1).collect(),
            newest_node: self.namespace.newest_node(),
            follows: self.moves.remembered().end,
            kind: kind.into(),
        };
        self.moves.push(number, past);
        number.0
    }

    /// An entry makes at most one move, so a lost history's numbers are all below the index that the log skipped to.
    pub(super) fn next_move(&self) -> MoveNumber {
        MoveNumber(self.moves.remembered().end.max(self.history_mark()))
    }

    /// It may pass over many nodes, so it belongs on a clone. A file that has come back or been removed since is listed too.
    pub fn list_departures(
        &self,
        cluster: ClusterId,
        list: &ListDepartures,
    ) -> Result<DeparturePage, Refusal> {
        self.require(Feature::Departures)?;
        let mut page = DeparturePage {
            cluster,
            departures: Vec::new(),
            next: None,
            // The lost history may have had any moves, so a restore forgets every older mark.
            remembered: self.moves.remembered().start.max(self.history_mark())..self.next_move().0,
            paths: Vec::new().into(),
            removed: BTreeMap::new().into(),
        };
        let Some(from) = list.from else { return Ok(page) };
        let (mut visits, mut path_bytes) = (0, 0);
        for (&MoveNumber(move_number), past) in self.moves.by_number.range(MoveNumber(from.move_number)..) {
            if visits >= VISITS_PER_PAGE {
                return Ok(DeparturePage { next: Some(Departure { move_number, file: FileId(0) }), ..page });
            }
            let mut nodes = BTreeMap::new();
            for (node, from, _) in past.leavers().filter(|_| *past.kind != MoveKind::Undelete) {
                if from.is_within(&list.path) || list.path.is_within(from) {
                    let later_moves = self.moves.by_number.range(MoveNumber(move_number)..).skip(1);
                    let is_directory = self.file(node).is_none() && !self.moves.traces.is_file(node);
                    let later_moves = later_moves.take_while(|_| is_directory).inspect(|_| visits += 1);
                    let tree = EarlierTree::new(self, move_number, later_moves.map(|(_, later)| later));
                    nodes.extend(tree.taken_from(&list.path, node, from));
                }
            }
            visits += nodes.len();
            for (file, path) in nodes {
                let departure = Departure { move_number, file };
                if departure < from || past.newest_node < file {
                    continue;
                }
                let removal = self.removal_of(file, list.consumer.as_ref());
                if removal.is_none() && self.live_file(file).is_err() {
                    continue;
                }
                if page.departures.len() >= DEPARTURES_PER_PAGE || path_bytes >= PATH_BYTES_PER_PAGE {
                    return Ok(DeparturePage { next: Some(departure), ..page });
                }
                path_bytes += path.as_str().len() + removal.map_or(0, |_| REMOVAL_BYTES);
                page.departures.push(departure);
                page.paths.push(path);
                page.removed.extend(removal.map(|removal| (file, removal)));
            }
        }
        Ok(page)
    }
}

/// The namespace with its latest moves and removals undone, and with the directories that they left put back.
struct EarlierTree<'a> {
    catalog: &'a Catalog,
    /// It is as it was when this move was made.
    move_number: u64,
    /// The nodes that some move places. The first move to do so shows where each was to begin with.
    placed: BTreeSet<FileId>,
    by_directory: BTreeMap<FileId, Vec<(&'a str, FileId)>>,
}

impl<'a> EarlierTree<'a> {
    fn new(catalog: &'a Catalog, move_number: u64, undone: impl Iterator<Item = &'a PastMove>) -> Self {
        let mut tree = Self { catalog, move_number, placed: BTreeSet::new(), by_directory: BTreeMap::new() };
        for past in undone {
            for (node, (directory, name)) in past.places() {
                if tree.placed.insert(node) {
                    tree.by_directory.entry(directory).or_default().push((name, node));
                }
            }
            // An entry of the trash was in no directory.
            tree.placed.insert(past.node);
        }
        tree
    }

    /// The entries of a directory that have since been moved, removed or purged.
    fn gone_from(&self, directory: FileId) -> impl Iterator<Item = (&'a str, FileId)> {
        let purged = self.catalog.moves.traces.in_directory(directory, self.move_number);
        let placed = self.by_directory.get(&directory).into_iter().flatten().copied();
        placed.chain(purged.filter(|(_, node)| self.has_stayed(node)))
    }

    fn has_stayed(&self, node: &FileId) -> bool {
        !self.placed.contains(node)
    }

    /// The part of the tree which `moved` took away from `from` that was within `path`, and the paths that it had.
    fn taken_from(&self, path: &FilePath, moved: FileId, from: &FilePath) -> BTreeMap<FileId, FilePath> {
        // Of the nodes that have had a name, the others were made after the first had left it.
        let child = |directory, name| {
            let gone = self.gone_from(directory).filter(|it| it.0 == name).map(|it| it.1);
            gone.chain(self.catalog.child(directory, name).filter(|it| self.has_stayed(it))).min()
        };
        let top = path.names().skip(from.names().count()).try_fold(moved, child);
        let top_path = if from.is_within(path) { from } else { path };
        let mut unvisited = Vec::from_iter(top.map(|top| (top, top_path.clone())));
        let mut nodes = BTreeMap::new();
        while let Some((node, path)) = unvisited.pop() {
            if let Entry::Vacant(entry) = nodes.entry(node) {
                let stayed = self.catalog.children(node, None).filter(|it| self.has_stayed(it));
                let stayed = stayed.filter_map(|id| match &self.catalog.namespace[id].location {
                    NodeLocation::In { name, .. } => Some((&**name, id)),
                    _ => None,
                });
                // A node whose path would have been too long wasn't there yet.
                let children = stayed.chain(self.gone_from(node));
                unvisited.extend(children.filter_map(|(name, id)| Some((id, path.join(name).ok()?))));
                entry.insert(path);
            }
        }
        nodes
    }
}

#[test]
fn the_oldest_moves_are_forgotten_and_their_numbers_are_not_used_again() {
    let mut moves = Moves::default();
    let from: FilePath = format!("/{}", "x".repeat(191)).parse().unwrap();
    for number in 0..70_000 {
        moves.push(
            MoveNumber(number),
            PastMove {
                node: FileId(1),
                from: from.clone(),
                directories: vec![FileId(0)],
                newest_node: FileId(1),
                follows: number,
                kind: Since::default(),
            },
        );
    }
    assert_eq!(moves.remembered(), 70_000 - 65_536..70_000);
}
