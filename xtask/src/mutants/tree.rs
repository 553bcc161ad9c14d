//! A copy of the source with every mutant in it. `$MUTANT` turns one on, so that one build serves them all.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use super::{LIST, Mutant};
use crate::workspace::{LTO_VARIABLE, Workspace};

/// What cargo needs in order to build any member of the workspace.
const SOURCES: [&str; 6] = ["Cargo.toml", "Cargo.lock", ".cargo", "crates", "testing", "xtask"];

const SWITCH_FILE: &str = "crates/protocol/src/lib.rs";
const SWITCH: &str = r#"
extern crate self as protocol;
pub fn is_mutant(name: &str) -> bool {
    static MUTANT: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| std::env::var("MUTANT").unwrap_or_default());
    *MUTANT == name
}
"#;

/// The new text of each file that changes. It fails if an edit doesn't find its place.
pub fn mutate(root: &Path, mutants: &BTreeMap<String, Mutant>) -> Result<BTreeMap<PathBuf, String>> {
    let read = |file: &Path| {
        fs::read_to_string(root.join(file)).with_context(|| format!("can't read {}", file.display()))
    };
    let mut insertions = BTreeMap::<_, Vec<_>>::new();
    for (name, mutant) in mutants {
        for edit in &mutant.edits {
            let places: Vec<_> = read(&edit.file)?.match_indices(&edit.at).map(|(place, _)| place).collect();
            let (file, count) = (edit.file.display(), places.len());
            ensure!(count == 1, "{file} has `{}` {count} times, not once; update {name} in {LIST}", edit.at);
            for (place, code) in [(places[0], &edit.before), (places[0] + edit.at.len(), &edit.after)] {
                let code = code.replace("MUTATED", &format!("protocol::is_mutant({name:?})"));
                insertions.entry(edit.file.clone()).or_default().push((place, format!(" {code} ")));
            }
        }
    }
    insertions
        .entry(SWITCH_FILE.into())
        .or_default()
        .push((read(SWITCH_FILE.as_ref())?.len(), SWITCH.to_owned()));

    let mut files = BTreeMap::new();
    for (file, mut insertions) in insertions {
        let mut text = read(&file)?;
        insertions.sort();
        insertions.iter().rev().for_each(|(place, code)| text.insert_str(*place, code));
        files.insert(file, text);
    }
    Ok(files)
}

pub struct Tree(PathBuf);

impl Tree {
    /// Brings the copy up to date. It leaves alone what hasn't changed, so that cargo doesn't build that again.
    pub fn update(workspace: &Workspace, mutants: &BTreeMap<String, Mutant>) -> Result<Self> {
        let (root, copy) = (&workspace.root, workspace.target.join("mutants"));
        let (mut mutated, sources) = (mutate(root, mutants)?, source_files(root)?);
        for stale in source_files(&copy)?.difference(&sources) {
            fs::remove_file(copy.join(stale))?;
        }
        for file in sources {
            let contents =
                mutated.remove(&file).map_or_else(|| fs::read(root.join(&file)), |text| Ok(text.into()))?;
            if fs::read(copy.join(&file)).ok().as_ref() != Some(&contents) {
                workspace.sh.write_file(copy.join(&file), contents)?;
            }
        }
        Ok(Self(copy))
    }

    /// Runs a cargo command in the copy, and returns the programs that it built: its tests, if it has `--no-run`.
    pub fn build(&self, command: &str) -> Result<Vec<PathBuf>> {
        let mut cargo = Command::new("cargo");
        cargo.args(command.split_whitespace()).args([
            "--quiet",
            "--message-format",
            "json-render-diagnostics",
        ]);
        cargo.env("CARGO_TARGET_DIR", self.0.join("target")).env("CARGO_PROFILE_DEV_DEBUG", "false");
        cargo.env(LTO_VARIABLE, "false");
        let output = cargo.current_dir(&self.0).stderr(Stdio::inherit()).output()?;
        ensure!(
            output.status.success(),
            "the mutated copy in {} doesn't build; update {LIST}",
            self.0.display()
        );
        let messages = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>().flatten();
        let wanted = messages.filter(|message| message["profile"]["test"] == command.contains("--no-run"));
        Ok(wanted.filter_map(|message| Some(message["executable"].as_str()?.into())).collect())
    }
}

/// The files in [`SOURCES`], relative to `root`.
fn source_files(root: &Path) -> Result<BTreeSet<PathBuf>> {
    let (mut files, mut unvisited) = (BTreeSet::new(), Vec::from(SOURCES.map(PathBuf::from)));
    while let Some(path) = unvisited.pop() {
        if root.join(&path).is_file() {
            files.insert(path);
        } else if let Ok(entries) = fs::read_dir(root.join(&path)) {
            for entry in entries {
                unvisited.push(path.join(entry?.file_name()));
            }
        }
    }
    Ok(files)
}
