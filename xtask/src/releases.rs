//! The binaries of earlier releases, which the tests of a rolling upgrade start from.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use crate::workspace::Workspace;

/// Each release's version and commit. A cluster rolls only from the last. 0.2.0 is the last that stored a pack which can't be decoded,
/// and tests of such packs have it make their data.
const RELEASES: [(&str, &str); 2] = [
    ("0.2.0", "1542b66d09cd52833e44567a6fa86f2f797f2cb5"),
    ("0.3.0", "7c8f7889d67b444c2e7b1d6e07509cc75dcf5726"),
];
/// Names the directory that has a `tallyfs-VERSION` for each release. Only those that it lacks are built.
pub const VARIABLE: &str = "TALLYFS_RELEASES";

pub fn directory(Workspace { sh, target, .. }: &Workspace) -> Result<PathBuf> {
    Ok(sh.var_os(VARIABLE).map_or(Ok(target.join("releases")), std::path::absolute)?)
}

/// Builds each from this repository's history, once, and keeps only the binaries.
pub fn build(workspace: &Workspace) -> Result<()> {
    let directory = workspace.sh.create_dir(directory(workspace)?)?;
    let scratch = tempfile::tempdir_in(&directory)?;
    for (version, commit) in RELEASES {
        let binary = directory.join(format!("tallyfs-{version}"));
        if !binary.exists() {
            std::fs::rename(build_commit(&workspace.sh, commit, scratch.path())?, &binary)?;
        }
        println!("{}", binary.display());
    }
    Ok(())
}

/// The releases share one build directory in `scratch`, since most of their dependencies are the same.
fn build_commit(sh: &Shell, commit: &str, scratch: &Path) -> Result<PathBuf> {
    let source = sh.create_dir(scratch.join(commit))?;
    cmd!(sh, "git archive --output {source}/source.tar {commit}")
        .run()
        .context("this needs the repository's history; in a shallow clone, run `git fetch --unshallow`")?;
    let _in_source = sh.push_dir(source);
    // Cargo would take files with their commit's time for ones that it has already built.
    cmd!(sh, "tar --extract --touch --file source.tar").run()?;
    cmd!(sh, "cargo build --quiet --locked --package tallyfs")
        .env("CARGO_TARGET_DIR", scratch.join("target"))
        .env("CARGO_INCREMENTAL", "0")
        .env("CARGO_PROFILE_DEV_DEBUG", "false")
        .run()?;
    Ok(scratch.join("target/debug/tallyfs"))
}
