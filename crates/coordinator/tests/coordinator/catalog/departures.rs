//! The files that moves and removals have taken from a path, compared with what listings before and after each would show.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use protocol::level::Added;
use protocol::messages::namespace::{Departure, DeparturePage, GetRemoval, ListDepartures};
use tallyfs_coordinator::catalog::Housekeeping;

use super::snapshots::Snapshot;
use super::*;

impl Log {
    fn departures(&self, within: &str, move_number: u64) -> DeparturePage {
        let from = Some(Departure { move_number, file: FileId(0) });
        let list = ListDepartures { added: Added, path: path(within), from, consumer: None.into() };
        self.list_departures(protocol::ClusterId(1), &list).unwrap()
    }

    fn live_paths(&self) -> BTreeMap<FileId, FilePath> {
        let files = (0..=3 * self.entries).map(FileId).filter(|id| self.live_file(*id).is_ok());
        files.map(|id| (id, path(&self.path_of(id)))).collect()
    }
}

fn any_path() -> impl Strategy<Value = String> {
    "(/[ab]){1,3}"
}

fn apply_step(log: &mut Log, (action, one, other): (u8, String, String)) {
    let in_trash = log.find_in_trash(&path(&one));
    let _ = match (action, in_trash) {
        (0..3, _) => log.try_create(&format!("{one}/{}", &other[1..2])),
        (3..6, _) => log.rename(&one, &other, true),
        (6, _) => log.remove(&one, true),
        (7, Some(node)) => {
            let nonce = Nonce(log.entries);
            log.apply_housekeeping(Housekeeping::Undelete { nonce, seen: UP_TO_DATE, node, to: path(&other) })
        }
        (_, node) => {
            let entry = node.and_then(|id| log.trash_entry(id, Uptime::ZERO, SystemTime::UNIX_EPOCH));
            let trash = Vec::from_iter(entry.map(|it| (Uptime(it.key.expires), it.key.node)));
            log.apply_housekeeping(Housekeeping::Purge { trash, chunks_max: other.len() as u32 })
        }
    };
}

proptest! {
    #[test]
    fn each_file_that_has_left_a_path_is_listed_through_later_moves_purges_and_undeletes(
        steps in prop::collection::vec((0..10_u8, any_path(), any_path()), 0..80),
    ) {
        let (mut log, mut snapshot, mut left) = (Log::new(0, 1), Snapshot::default(), BTreeSet::new());
        snapshot.update(&log);
        for step in steps {
            let before = log.live_paths();
            apply_step(&mut log, step);
            let after = log.live_paths();
            let gone = before.into_iter().filter(|(file, path)| after.get(file) != Some(path));
            left.extend(gone.map(|(file, path)| (Departure { move_number: log.entries, file }, path)));
            snapshot.update(&log);
        }
        prop_assert!(snapshot.restore() == log.catalog);
        for within in ["/", "/a", "/b/a", "/a/b/b"] {
            let page = log.departures(within, 0);
            for Departure { file, .. } in &page.departures {
                prop_assert_eq!(page.removed.contains_key(file), log.live_file(*file).is_err());
            }
            let expected = left.iter().filter(|(_, from)| from.is_within(&path(within))).cloned();
            let listed = page.departures.into_iter().zip(page.paths.0);
            prop_assert_eq!(Vec::from_iter(listed), Vec::from_iter(expected), "{}", within);
        }
    }
}

#[test]
fn a_purge_too_large_to_remember_forgets_its_own_removal_and_says_so_but_no_later_move() {
    for has_later_move in [false, true] {
        let mut log = Log::new(0, 1);
        let directory = format!("/big/{}", vec!["x".repeat(255); 15].join("/"));
        (0..4500).for_each(|nth| _ = log.create(&format!("{directory}/{nth}")));
        let later = log.create("/later");
        log.remove("/big", true).unwrap();
        let removal = log.entries;
        if has_later_move {
            log.remove("/later", false).unwrap();
        }
        while log.trash().next().is_some() {
            log.purge(1000);
        }
        let page = log.departures("/later", removal + 1);
        assert_eq!(page.remembered.start, removal + 1);
        assert_eq!(page.removed.contains_key(&later), has_later_move);
    }
}

#[test]
fn a_removal_is_final_only_once_its_lease_is_sealed_and_is_told_only_within_a_scope() {
    let mut log = Log::new(3, 3);
    let file = log.create("/dir/file");
    let lease = log.grant(file);
    log.remove("/dir", true).unwrap();
    let removal = |log: &Log, scope| {
        log.get_removal(&GetRemoval { added: Added, file, consumer: None }, &path(scope)).unwrap()
    };
    assert!(removal(&log, "/dir").unwrap().is_undecided());
    assert_eq!(removal(&log, "/other"), None);

    // Nobody knows whether a lease that was never sealed had records.
    log.apply(Command::Skip(lease)).unwrap();
    log.purge(1000);
    assert!(log.file(file).is_none());
    assert!(removal(&log, "/dir").is_some_and(|it| it.is_final && !it.took_nothing()));
    assert_eq!(removal(&log, "/other"), None);
}
