//! The coverage marks in the source that this was built from.

#![allow(clippy::disallowed_methods)]

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

/// Code with a runtime calls the first. A pure state machine returns the second to its driver.
const CALLS: [&str; 2] = ["runtime::cover(", "Action::Cover("];

/// The marks in the shipped crates for which `is_reached` is false.
pub fn unreached(is_reached: impl Fn(&str) -> bool) -> BTreeSet<String> {
    let mut marks = BTreeSet::new();
    let crates = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../crates"));
    for part in crates.into_iter().flatten().flatten() {
        find(&part.path().join("src"), &mut marks);
    }
    marks.retain(|mark| !is_reached(mark));
    marks
}

fn find(path: &Path, marks: &mut BTreeSet<String>) {
    fs::read_dir(path).into_iter().flatten().flatten().for_each(|entry| find(&entry.path(), marks));
    let source = fs::read_to_string(path).unwrap_or_default();
    let calls = CALLS.iter().flat_map(|call| source.split(call).skip(1));
    marks.extend(
        calls.filter_map(|call| Some(call.trim_start().strip_prefix('"')?.split_once('"')?.0.to_owned())),
    );
}

#[test]
fn both_kinds_of_mark_are_found_unless_they_were_reached() {
    let marks = unreached(|mark| mark == "a reader looks back");
    assert!(marks.contains("a commit group was torn") && marks.contains("a primary recognises a repeat"));
    assert!(!marks.contains("a reader looks back"));
}
