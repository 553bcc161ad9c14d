//! The quick checks, and the whole test suite.

use std::time::Instant;

use anyhow::{Context, Result};
use clap::ValueEnum;
use xshell::cmd;

use crate::workspace::Workspace;
use crate::{install, mutants};

/// The test targets that `check` runs besides each crate's unit tests. The others take minutes, or need root.
const QUICK_TARGETS: &[&str] = &[
    "calls", "catalog", "checker", "disk", "draws", "format", "formats", "machines", "rules", "scripted",
    "seal", "store", "traffic", "traps",
];

#[derive(clap::Args)]
pub struct Options {
    /// [default: all, in this order]
    stages: Vec<Stage>,
    /// Passed on to the test runner of the `rust`, `sim` or `interop` stage
    #[arg(last = true)]
    arguments: Vec<String>,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Stage {
    /// Formatting, clippy, and the API documentation
    Lints,
    /// The licences, bans and sources of dependencies, as in deny.toml
    Dependencies,
    /// Every crate's tests, the model, the fuzzers' corpus, and the lab's scenarios on real processes
    Rust,
    /// The simulator's scripted tests and seeds
    Sim,
    /// Each known bug is put back, and must be caught
    Mutants,
    /// Other people's programs, the Python package, and the black-box checker
    Interop,
    /// The commands that measure a large catalog, at a size that only shows that they work
    Scale,
}

pub fn check(workspace: &Workspace) -> Result<()> {
    lint(workspace)?;
    let targets = QUICK_TARGETS.iter().flat_map(|target| ["--test", target]);
    Ok(cmd!(workspace.sh, "cargo test --quiet --workspace --locked --lib --bins {targets...}").run()?)
}

pub fn run(workspace: &Workspace, Options { stages, arguments }: &Options) -> Result<()> {
    for stage in if stages.is_empty() { Stage::value_variants() } else { stages } {
        let began = Instant::now();
        run_stage(workspace, *stage, arguments).with_context(|| format!("the stage {stage:?} failed"))?;
        eprintln!("{stage:?} passed in {:.0?}", began.elapsed());
    }
    Ok(())
}

fn run_stage(workspace: &Workspace, stage: Stage, arguments: &[String]) -> Result<()> {
    let sh = &workspace.sh;
    match stage {
        Stage::Lints => {
            lint(workspace)?;
            cmd!(sh, "cargo doc --no-deps --locked --package tallyfs-client")
                .env("RUSTDOCFLAGS", "--deny warnings")
                .run()?;
        }
        Stage::Dependencies => {
            install::cargo_subcommand(workspace, "deny")?;
            cmd!(sh, "cargo deny --locked check licenses bans sources").run()?;
        }
        Stage::Rust => {
            // The lab makes partitions with nftables, and cuts the power to ext4 on loop devices.
            install::debian_packages(workspace, &["nftables", "iproute2", "e2fsprogs", "mount"]);
            cmd!(
                sh,
                "cargo test --workspace --exclude tallyfs-sim --locked --no-fail-fast -- {arguments...}"
            )
            .run()?;
        }
        // Thousands of simulated clusters need an optimised build.
        Stage::Sim => {
            cmd!(sh, "cargo test --release --package tallyfs-sim --locked -- {arguments...}").run()?
        }
        Stage::Mutants => mutants::run(workspace, &mutants::Options::default())?,
        Stage::Interop => {
            install::debian_packages(
                workspace,
                &["chromium", "curl", "systemd", "syslog-ng-core", "syslog-ng-mod-http"],
            );
            cmd!(sh, "cargo build --locked --package tallyfs").run()?;
            cmd!(
                sh,
                "cargo clippy --locked --package tallyfs-python --features extension -- --deny warnings"
            )
            .run()?;
            install::python_environment(workspace, "dev")?;
            install::promtool(workspace);
            let binary = workspace.target.join("debug/tallyfs");
            cmd!(sh, "python -m pytest testing/interop {arguments...}")
                .env("TALLYFS_BINARY", binary)
                .run()?;
        }
        Stage::Scale => {
            let scale =
                "scale table --chunks 20000 --fake-servers 120 --coordinators 3 leader wipe".split(' ');
            cmd!(sh, "cargo run --locked --package tallyfs-lab -- {scale...}").run()?;
        }
    }
    Ok(())
}

fn lint(workspace: &Workspace) -> Result<()> {
    cmd!(workspace.sh, "cargo fmt --all --check").run()?;
    mutants::check_anchors(workspace)?;
    Ok(cmd!(workspace.sh, "cargo clippy --workspace --all-targets --locked -- --deny warnings").run()?)
}
