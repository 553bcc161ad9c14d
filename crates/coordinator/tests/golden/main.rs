//! Golden layouts and bytes for everything that nodes and clients send, and for the catalog's commands and snapshots.
//!
//! `level-N.txt` has those of level N. A released level's file changes only where something is renamed.
//! `UPDATE_GOLDEN=1 cargo test --workspace --test golden` rewrites the newest level's file.

#![allow(clippy::disallowed_methods)]

mod formats;
mod mistakes;
mod replay;
mod trace;

use std::collections::BTreeSet;

use protocol::level::Level;

use crate::formats::describe;

/// New methods that are sent at a released level on purpose. Their callers expect an earlier release to refuse them.
const PROBES: &[u16] = &[510, 511, 650, 790, 791, 792, 793, 794, 795];

fn path_of(level: Level) -> String {
    format!("{}/tests/golden/level-{level}.txt", env!("CARGO_MANIFEST_DIR"))
}

fn golden(level: Level) -> BTreeSet<String> {
    std::fs::read_to_string(path_of(level)).unwrap().lines().map(str::to_owned).collect()
}

fn has_root(lines: &BTreeSet<String>, root: &str) -> bool {
    lines.iter().any(|line| line.split_once(" is ").is_some_and(|(name, _)| name == root))
}

#[track_caller]
fn assert_same(golden: &BTreeSet<String>, found: &BTreeSet<String>, advice: &str) {
    let describe = |line| format!("{} {line}\n", if golden.contains(line) { "was:" } else { "now:" });
    let differences = String::from_iter(golden.symmetric_difference(found).map(describe));
    assert!(differences.is_empty(), "{advice}\n{differences}");
}

fn released_levels() -> impl Iterator<Item = Level> {
    (Level::OLDEST.0..Level::NEWEST.0).map(Level)
}

#[test]
fn each_released_level_is_encoded_as_it_was_released() {
    for level in released_levels() {
        let mut golden = golden(level);
        if level == Level::OLDEST {
            // The command that finalizes is logged at the cluster's level, once every member is known to understand it.
            assert!(golden.remove("type Command has 32 variants"));
            golden.extend(
                [
                    "type Command has 33 variants",
                    "type Command::Finalize (Level) = 0x2088",
                    "type Level (u8) = 0x88",
                ]
                .map(str::to_owned),
            );
        }
        let advice = format!(
            "The release of level {level} can't read this. A new field is a `Since` or a `Hint`, and a new variant goes \
             last and holds an `Added`. If you have only renamed something, rename it in the golden file too."
        );
        assert_same(&golden, &describe(level, &|root| has_root(&golden, root)), &advice);
    }
}

#[test]
fn a_new_request_cannot_be_encoded_at_a_released_level() {
    for level in released_levels() {
        let golden = golden(level);
        let is_new_request = |root: &str| {
            let method = root.strip_prefix("request ").map(|method| method.parse().unwrap());
            method.is_some_and(|method| !PROBES.contains(&method)) && !has_root(&golden, root)
        };
        let advice = "A new request holds an `Added`, unless it is one of `PROBES`.";
        assert_same(&BTreeSet::new(), &describe(level, &is_new_request), advice);
    }
}

#[test]
fn the_newest_level_is_encoded_as_its_golden_file_says() {
    let found = describe(Level::NEWEST, &|_| true);
    if std::env::var_os("UPDATE_GOLDEN").is_some() {
        std::fs::write(path_of(Level::NEWEST), String::from_iter(found.iter().flat_map(|line| [line, "\n"])))
            .unwrap();
    }
    let advice = "If this level is unreleased, run `UPDATE_GOLDEN=1 cargo test --workspace --test golden`.";
    assert_same(&golden(Level::NEWEST), &found, advice);
}
