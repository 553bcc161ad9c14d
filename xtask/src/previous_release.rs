//! The previous release's binary, which the test of a rolling upgrade starts from.

use std::path::PathBuf;

use anyhow::{Context, Result};
use xshell::cmd;

use crate::workspace::Workspace;

/// Version 0.1.0.
const COMMIT: &str = "444491b1a9b91330a6c1792e084ecb9b1203368a";
/// Tells the tests where the binary is. If it is set already, nothing is built.
pub const VARIABLE: &str = "TALLYFS_PREVIOUS_BINARY";

pub fn binary(Workspace { sh, target, .. }: &Workspace) -> Result<PathBuf> {
    Ok(sh.var_os(VARIABLE).map_or(Ok(target.join(format!("tallyfs-{COMMIT:.7}"))), std::path::absolute)?)
}

/// Builds it from this repository's history, once, and keeps only the binary.
pub fn build(workspace: &Workspace) -> Result<()> {
    let (sh, binary) = (&workspace.sh, binary(workspace)?);
    if sh.var_os(VARIABLE).is_none() && !binary.exists() {
        let scratch = tempfile::tempdir_in(&workspace.target)?;
        let source = scratch.path();
        cmd!(sh, "git archive --output {source}/source.tar {COMMIT}").run().context(
            "this needs the repository's history; in a shallow clone, run `git fetch --unshallow`",
        )?;
        let _in_source = sh.push_dir(source);
        cmd!(sh, "tar --extract --file source.tar").run()?;
        cmd!(sh, "cargo build --quiet --locked --package tallyfs")
            .env("CARGO_TARGET_DIR", source.join("target"))
            .env("CARGO_INCREMENTAL", "0")
            .env("CARGO_PROFILE_DEV_DEBUG", "false")
            .run()?;
        std::fs::rename(source.join("target/debug/tallyfs"), &binary)?;
    }
    println!("{}", binary.display());
    Ok(())
}
