//! Paths.

use proptest::prelude::*;
use tallyfs_protocol::FilePath;

fn path(text: &str) -> FilePath {
    text.parse().unwrap()
}

#[test]
fn a_path_has_one_spelling() {
    assert_eq!((path("/"), path("/a/b/")), (FilePath::root(), path("/a/b")));
    assert_eq!(path("/ä b/...").names().collect::<Vec<_>>(), ["ä b", "..."]);
}

#[test]
fn bad_paths_are_refused() {
    for text in ["", "a", "//", "//a", "/a//b", "/a//", "/.", "/a/../b", "/a\0", "/a\nb"] {
        assert!(text.parse::<FilePath>().is_err(), "{text:?}");
    }
}

#[test]
fn a_name_holds_255_bytes_and_a_path_4096() {
    let is_good = |text: String| text.parse::<FilePath>().is_ok();
    assert!(is_good(format!("/{}", "n".repeat(255))) && !is_good(format!("/{}", "n".repeat(256))));
    assert!(is_good("/n".repeat(2048)) && !is_good("/n".repeat(2048) + "n"));
}

#[test]
fn being_within_goes_by_whole_names() {
    assert!(path("/a/b").is_within(&path("/a")) && path("/a").is_within(&path("/a")));
    assert!(path("/a").is_within(&FilePath::root()));
    assert!(!path("/ab").is_within(&path("/a")) && !path("/a").is_within(&path("/a/b")));
}

proptest! {
    #[test]
    fn any_text_is_refused_or_splits_and_joins_back(text in "[/a.é\\n]{0,12}|/\\PC{0,300}") {
        if let Ok(parsed) = text.parse::<FilePath>() {
            prop_assert_eq!(&path(parsed.as_str()), &parsed);
            match parsed.split_last() {
                Some((above, name)) => prop_assert_eq!(&above.join(name).unwrap(), &parsed),
                None => prop_assert_eq!(text, "/"),
            }
        }
    }
}
