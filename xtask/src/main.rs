//! The project's own commands: checking, testing, simulating, fuzzing and measuring. CI runs the same ones.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod bench;
mod dist;
mod fuzz;
mod install;
mod mutants;
mod releases;
mod test;
mod workspace;

use anyhow::Result;
use clap::Parser;
use xshell::cmd;

use crate::workspace::Workspace;

/// Check, test and measure Tallyfs. Each command builds and installs what it needs
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Every check and test, or only the named stages
    Test(test::Options),
    /// Run the deterministic simulator: `sweep 1000` (the default), or `replay SEED`
    #[command(disable_help_flag = true)]
    Sim {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true, default_values = ["sweep", "1000"])]
        arguments: Vec<String>,
    },
    /// Put known bugs into a copy of the source, and see the tests catch each one
    Mutants(mutants::Options),
    /// Run the coverage-guided fuzzers, and minimise their corpus
    Fuzz(fuzz::Options),
    /// Install the programs that the stage `e2e` runs
    Install {
        /// Also those that the stage `interop` runs
        #[arg(long)]
        interop: bool,
    },
    /// Build the binary of the previous release, and print its path
    Releases,
    /// Build a manylinux wheel, a tarball and a Debian package in target/dist
    Dist,
    /// Measure a fresh cluster on this machine
    #[command(subcommand)]
    Bench(bench::Benchmark),
}

fn main() -> Result<()> {
    fuzz::wrap_rustc_if_asked()?;
    let task = Task::parse();
    let workspace = Workspace::enter()?;
    match task {
        Task::Test(options) => test::run(&workspace, &options),
        Task::Sim { arguments } => {
            Ok(cmd!(workspace.sh, "cargo run --release --locked --package tallyfs-sim -- {arguments...}")
                .env(workspace::LTO_VARIABLE, "false")
                .run()?)
        }
        Task::Mutants(options) => mutants::run(&workspace, &options),
        Task::Fuzz(options) => fuzz::run(&workspace, &options),
        Task::Install { interop } => install::for_tests(&workspace, interop),
        Task::Releases => releases::build(&workspace),
        Task::Dist => dist::build(&workspace),
        Task::Bench(benchmark) => benchmark.run(&workspace),
    }
}

#[test]
fn every_command_line_is_well_formed() {
    <Task as clap::CommandFactory>::command().debug_assert();
}
