//! Replays each target's corpus, and the inputs that once made it fail.

use std::fs;
use std::io::Read;
use std::panic::catch_unwind;
use std::path::{Path, PathBuf};

use flate2::read::GzDecoder;
use tallyfs_fuzz::{TARGETS, Target};

fn here() -> &'static Path {
    env!("CARGO_MANIFEST_DIR").as_ref()
}

fn files_under(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

fn replay(target: Target) {
    let run = |name: &Path, input: &[u8]| {
        assert!(catch_unwind(|| target.run(input)).is_ok(), "{} fails on {}", target.name, name.display());
    };
    for path in files_under(&here().join("regressions").join(target.name)) {
        run(&path, &fs::read(&path).unwrap());
    }
    let corpus = fs::read(here().join(format!("corpus/{}.tar.gz", target.name))).unwrap();
    let mut replayed = 0;
    for entry in tar::Archive::new(GzDecoder::new(&corpus[..])).entries().unwrap() {
        let (mut entry, mut input) = (entry.unwrap(), Vec::new());
        entry.read_to_end(&mut input).unwrap();
        run(&entry.path().unwrap(), &input);
        replayed += 1;
    }
    assert!(replayed > 10, "{} has next to no corpus", target.name);
}

#[test]
fn every_target_passes_its_corpus_and_its_regressions() {
    std::thread::scope(|threads| {
        for target in TARGETS {
            threads.spawn(|| replay(*target));
        }
    });
}

/// The `requests!` macros show the fuzzer their requests. One that implements `Request` by hand could be missed.
#[test]
fn every_request_is_fuzzed() {
    let sources =
        ["protocol", "consensus"].map(|name| files_under(&here().join(format!("../../crates/{name}/src"))));
    let mut declared = Vec::new();
    for path in sources.concat() {
        for line in fs::read_to_string(path).unwrap().lines().map(str::trim) {
            let by_hand = line.strip_prefix("const METHOD: u16 = ").and_then(|rest| rest.strip_suffix(';'));
            let in_macro = line.split_once(": ").map(|(number, _)| number);
            declared.extend(by_hand.or(in_macro).and_then(|number| number.parse::<u16>().ok()));
        }
    }
    let mut fuzzed = tallyfs_fuzz::methods();
    fuzzed.extend(tallyfs_fuzz::NOTICE_METHODS);
    // A guide's requests take their numbers from those that it passes on.
    fuzzed.retain(|method| *method < 20_000);
    // A held poll takes its number from the poll that it holds, which the scan can't work out.
    declared.extend([5202, 5231]);
    declared.sort();
    fuzzed.sort();
    assert_eq!(fuzzed, declared, "add the request to `visit_requests`");
}
