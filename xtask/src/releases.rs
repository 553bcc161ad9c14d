//! The binaries of earlier releases, which the tests of an upgrade start from.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use crate::workspace::Workspace;

/// Each version, with its commit.
const RELEASES: [(&str, &str); 2] = [
    ("0.3.0", "7c8f7889d67b444c2e7b1d6e07509cc75dcf5726"),
    ("0.4.0", "348952f17fae7bf62535e351e175454ecddf3d84"),
];
/// Names the directory that has `tallyfs-VERSION`, which is built only if it is missing.
pub const VARIABLE: &str = "TALLYFS_RELEASES";

pub fn directory(Workspace { sh, target, .. }: &Workspace) -> Result<PathBuf> {
    Ok(sh.var_os(VARIABLE).map_or(Ok(target.join("releases")), std::path::absolute)?)
}

/// Builds each from this repository's history, once, and keeps only the binary.
pub fn build(workspace: &Workspace) -> Result<()> {
    let directory = workspace.sh.create_dir(directory(workspace)?)?;
    // The releases have most of their dependencies in common, so they share a build directory.
    let scratch = tempfile::tempdir_in(&directory)?;
    for (version, commit) in RELEASES {
        let binary = directory.join(format!("tallyfs-{version}"));
        if !binary.exists() {
            std::fs::rename(build_in(&workspace.sh, scratch.path(), commit)?, &binary)?;
        }
        println!("{}", binary.display());
    }
    Ok(())
}

fn build_in(sh: &Shell, scratch: &Path, commit: &str) -> Result<PathBuf> {
    let source = sh.create_dir(scratch.join(commit))?;
    cmd!(sh, "git archive --output {source}/source.tar {commit}")
        .run()
        .context("this needs the repository's history; in a shallow clone, run `git fetch --unshallow`")?;
    let _in_source = sh.push_dir(&source);
    cmd!(sh, "tar --extract --file source.tar").run()?;
    cmd!(sh, "cargo build --quiet --locked --package tallyfs")
        .env("CARGO_TARGET_DIR", scratch.join("target"))
        .env("CARGO_INCREMENTAL", "0")
        .env("CARGO_PROFILE_DEV_DEBUG", "false")
        .run()?;
    Ok(scratch.join("target/debug/tallyfs"))
}
