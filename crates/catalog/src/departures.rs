//! The latest moves, so that whoever polls a directory can find a file that came and went between two of its listings.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use consensus::{BadPart, PartId};
use imbl::OrdMap;
use protocol::level::Feature;
use protocol::messages::namespace::{Departure, DeparturePage, ListDepartures};
use protocol::{ClusterId, FileId, FilePath, Refusal};
use serde::{Deserialize, Serialize};

use super::parts::{Diff, PartBytes, PartKey, Parts, Table};
use super::snapshot::MOVE;
use super::{Catalog, NodeLocation};

/// With paths of four names and 80 bytes, this is about 100,000 moves.
const MOVES_BYTES_MAX: usize = 16 << 20;
const MOVE_OVERHEAD_BYTES: usize = 56;
const DEPARTURES_PER_PAGE: usize = 1000;
const PATH_BYTES_PER_PAGE: usize = 256 << 10;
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
}

impl PastMove {
    fn bytes(&self) -> usize {
        MOVE_OVERHEAD_BYTES + self.from.as_str().len() + size_of_val(&self.directories[..])
    }

    /// The node and each directory above it, with the directory that each was in, and its name there.
    fn places(&self) -> impl Iterator<Item = (FileId, (FileId, &str))> {
        let directories = self.directories.iter().copied();
        std::iter::once(self.node).chain(directories.clone()).zip(directories.zip(self.from.names().rev()))
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Moves {
    by_number: OrdMap<MoveNumber, PastMove>,
    bytes: usize,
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
        while self.bytes > MOVES_BYTES_MAX {
            let &(number, ref oldest) = self.by_number.get_min().expect("those bytes are of some move");
            self.bytes -= oldest.bytes();
            self.by_number.remove(&number);
        }
    }
}

impl Table for Moves {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(MOVE, table.of(|it| &it.by_number));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        self.insert(PartKey::of_part(id)?, bytes.decode()?);
        Ok(())
    }
}

impl Catalog {
    /// To be called just before `node` goes to `new_directory`.
    pub(super) fn remember_move(&mut self, node: FileId, from: &FilePath, new_directory: FileId) {
        let directories = Vec::from_iter(self.ancestors(node).skip(1));
        let changes_directories = self.file(node).is_none() || directories[0] != new_directory;
        if self.has(Feature::Renames) || (self.has(Feature::Departures) && changes_directories) {
            // A consumer's id is an index too, and so shows which moves have come since it was made.
            let index = if self.has(Feature::Renames) { self.head.applied.0 } else { 0 };
            self.moves.push(
                self.next_move().max(MoveNumber(index)),
                PastMove {
                    node,
                    from: from.clone(),
                    directories,
                    newest_node: self.namespace.newest_node(),
                    follows: self.moves.remembered().end,
                },
            );
        }
    }

    /// An entry makes at most one move, so a lost history's numbers are all below the index that the log skipped to.
    fn next_move(&self) -> MoveNumber {
        MoveNumber(self.moves.remembered().end.max(self.history_mark()))
    }

    /// It may pass over many nodes, so it belongs on a clone. A file that has come back since is listed too.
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
            remembered: self.moves.remembered().start..self.next_move().0,
            paths: Vec::new().into(),
        };
        let Some(from) = list.from else { return Ok(page) };
        let (mut visits, mut path_bytes) = (0, 0);
        for (&MoveNumber(move_number), past) in self.moves.by_number.range(MoveNumber(from.move_number)..) {
            if visits >= VISITS_PER_PAGE {
                return Ok(DeparturePage { next: Some(Departure { move_number, file: FileId(0) }), ..page });
            }
            if !past.from.is_within(&list.path) && !list.path.is_within(&past.from) {
                continue;
            }
            let later_moves = self.moves.by_number.range(MoveNumber(move_number)..).skip(1);
            let is_directory = self.file(past.node).is_none();
            let later_moves = later_moves.take_while(|_| is_directory).inspect(|_| visits += 1);
            let nodes =
                EarlierTree::new(self, later_moves.map(|(_, later)| later)).taken_from(&list.path, past);
            visits += nodes.len();
            for (file, path) in nodes {
                let departure = Departure { move_number, file };
                if departure < from || past.newest_node < file || self.live_file(file).is_err() {
                    continue;
                }
                if page.departures.len() >= DEPARTURES_PER_PAGE || path_bytes >= PATH_BYTES_PER_PAGE {
                    return Ok(DeparturePage { next: Some(departure), ..page });
                }
                path_bytes += path.as_str().len();
                page.departures.push(departure);
                page.paths.push(path);
            }
        }
        Ok(page)
    }
}

/// The namespace with its latest moves undone, and with the directories that they left put back.
struct EarlierTree<'a> {
    catalog: &'a Catalog,
    /// The nodes that some move places. The first move to do so shows where each was to begin with.
    placed: BTreeSet<FileId>,
    by_directory: BTreeMap<FileId, Vec<(&'a str, FileId)>>,
}

impl<'a> EarlierTree<'a> {
    fn new(catalog: &'a Catalog, undone: impl Iterator<Item = &'a PastMove>) -> Self {
        let mut tree = Self { catalog, placed: BTreeSet::new(), by_directory: BTreeMap::new() };
        for (node, (directory, name)) in undone.flat_map(PastMove::places) {
            if tree.placed.insert(node) {
                tree.by_directory.entry(directory).or_default().push((name, node));
            }
        }
        tree
    }

    fn placed_in(&self, directory: FileId) -> impl Iterator<Item = (&'a str, FileId)> {
        self.by_directory.get(&directory).into_iter().flatten().copied()
    }

    fn has_stayed(&self, node: &FileId) -> bool {
        !self.placed.contains(node)
    }

    /// The part of a moved tree that was within `path`, and the paths that it had.
    fn taken_from(&self, path: &FilePath, past: &PastMove) -> BTreeMap<FileId, FilePath> {
        // Of the nodes that have had a name, the others were made after the first had left it.
        let child = |directory, name| {
            let placed = self.placed_in(directory).filter(|it| it.0 == name).map(|it| it.1);
            placed.chain(self.catalog.child(directory, name).filter(|it| self.has_stayed(it))).min()
        };
        let top = path.names().skip(past.from.names().count()).try_fold(past.node, child);
        let top_path = if past.from.is_within(path) { &past.from } else { path };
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
                let children = stayed.chain(self.placed_in(node));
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
            },
        );
    }
    assert_eq!(moves.remembered(), 70_000 - 65_536..70_000);
}
