//! The checkout that the commands work in.

use std::path::{Path, PathBuf};

use anyhow::Result;
use xshell::{Shell, cmd};

/// The release profile optimises each whole program as it is linked. That is worth its minutes only for what is shipped or timed.
pub const LTO_VARIABLE: &str = "CARGO_PROFILE_RELEASE_LTO";

pub struct Workspace {
    /// Starts in the root of the checkout.
    pub sh: Shell,
    pub root: PathBuf,
    /// Cargo's build directory.
    pub target: PathBuf,
}

impl Workspace {
    pub fn enter() -> Result<Self> {
        let root =
            Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask is in the checkout").to_owned();
        let target =
            std::env::var_os("CARGO_TARGET_DIR").map_or(Ok(root.join("target")), std::path::absolute)?;
        let sh = Shell::new()?;
        sh.change_dir(&root);
        sh.set_var("CARGO_TARGET_DIR", &target);
        Ok(Self { sh, root, target })
    }

    /// Builds a package's binary with optimisation, and returns its path.
    pub fn build_release(&self, package: &str) -> Result<PathBuf> {
        cmd!(self.sh, "cargo build --release --locked --package {package}").quiet().run()?;
        Ok(self.target.join("release").join(package))
    }

    /// The binary to measure: `$TALLYFS`, or else this checkout's. Later commands find it in `$TALLYFS`.
    pub fn tallyfs(&self) -> Result<PathBuf> {
        let binary = match self.sh.var_os("TALLYFS") {
            Some(given) => std::path::absolute(given)?,
            None => self.build_release("tallyfs")?,
        };
        self.sh.set_var("TALLYFS", &binary);
        Ok(binary)
    }
}
