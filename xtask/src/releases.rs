//! The binary of the previous release, which the tests of an upgrade start from.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use crate::workspace::Workspace;

const VERSION: &str = "0.3.0";
const COMMIT: &str = "7c8f7889d67b444c2e7b1d6e07509cc75dcf5726";
/// Names the directory that has `tallyfs-VERSION`, which is built only if it is missing.
pub const VARIABLE: &str = "TALLYFS_RELEASES";

pub fn directory(Workspace { sh, target, .. }: &Workspace) -> Result<PathBuf> {
    Ok(sh.var_os(VARIABLE).map_or(Ok(target.join("releases")), std::path::absolute)?)
}

/// Builds it from this repository's history, once, and keeps only the binary.
pub fn build(workspace: &Workspace) -> Result<()> {
    let directory = workspace.sh.create_dir(directory(workspace)?)?;
    let binary = directory.join(format!("tallyfs-{VERSION}"));
    if !binary.exists() {
        let scratch = tempfile::tempdir_in(&directory)?;
        std::fs::rename(build_in(&workspace.sh, scratch.path())?, &binary)?;
    }
    println!("{}", binary.display());
    Ok(())
}

fn build_in(sh: &Shell, scratch: &Path) -> Result<PathBuf> {
    cmd!(sh, "git archive --output {scratch}/source.tar {COMMIT}")
        .run()
        .context("this needs the repository's history; in a shallow clone, run `git fetch --unshallow`")?;
    let _in_source = sh.push_dir(scratch);
    cmd!(sh, "tar --extract --file source.tar").run()?;
    cmd!(sh, "cargo build --quiet --locked --package tallyfs")
        .env("CARGO_TARGET_DIR", scratch.join("target"))
        .env("CARGO_INCREMENTAL", "0")
        .env("CARGO_PROFILE_DEV_DEBUG", "false")
        .run()?;
    Ok(scratch.join("target/debug/tallyfs"))
}
