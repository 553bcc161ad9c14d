//! Running libFuzzer on the targets in `testing/fuzz`, and minimising their corpus.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::thread;

use anyhow::{Result, bail, ensure};
use xshell::{Shell, cmd};

use crate::install;
use crate::workspace::Workspace;

/// Set while cargo runs this program in place of rustc, for the workspace's own crates.
const WRAPPING_RUSTC: &str = "XTASK_WRAPS_RUSTC";
const COVERAGE_FLAGS: [&str; 6] = [
    "-Cdebug-assertions",
    "-Clto=off",
    "-Cpasses=sancov-module",
    "-Cllvm-args=-sanitizer-coverage-level=3",
    "-Cllvm-args=-sanitizer-coverage-inline-8bit-counters",
    "-Cllvm-args=-sanitizer-coverage-pc-table",
];

#[derive(clap::Args)]
pub struct Options {
    /// [default: all of them, side by side]
    targets: Vec<String>,
    #[arg(long, default_value_t = 1)]
    minutes: u64,
}

/// Becomes rustc with coverage counters, if that is what this process was started for. Dependencies get none, so that
/// the fuzzer spends its time on our code.
pub fn wrap_rustc_if_asked() -> Result<()> {
    let mut arguments = std::env::args_os().skip(1);
    match arguments.next().filter(|_| std::env::var_os(WRAPPING_RUSTC).is_some()) {
        Some(rustc) => Err(Command::new(rustc).args(arguments).args(COVERAGE_FLAGS).exec().into()),
        None => Ok(()),
    }
}

pub fn run(workspace: &Workspace, Options { targets, minutes }: &Options) -> Result<()> {
    let files = workspace.sh.read_dir("testing/fuzz/src/targets")?;
    let names = files.iter().filter_map(|file| file.file_stem()?.to_str()).filter(|name| *name != "mod");
    let mut known: Vec<_> = names.collect();
    ensure!(
        targets.iter().all(|target| known.contains(&target.as_str())),
        "the targets are {}",
        known.join(", ")
    );
    known.retain(|name| targets.is_empty() || targets.iter().any(|target| target == name));

    install::debian_packages(workspace, &["g++"]);
    cmd!(workspace.sh, "cargo build --release --locked --package tallyfs-fuzz --features libfuzzer")
        .env("RUSTC_WORKSPACE_WRAPPER", std::env::current_exe()?)
        .env(WRAPPING_RUSTC, "1")
        .run()?;
    let (root, build_dir) = (&workspace.root, &workspace.target);
    let outcomes: Vec<_> = thread::scope(|scope| {
        let runs = Vec::from_iter(
            known.iter().map(|name| scope.spawn(move || fuzz(root, build_dir, name, *minutes))),
        );
        runs.into_iter().map(|run| run.join().expect("a fuzzer's thread panicked")).collect()
    });
    let failures: Vec<_> =
        outcomes.into_iter().filter_map(|outcome| Some(outcome.err()?.to_string())).collect();
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

fn fuzz(root: &Path, build_dir: &Path, target: &str, minutes: u64) -> Result<()> {
    let (sh, scratch) = (Shell::new()?, tempfile::tempdir_in("/dev/shm")?);
    let corpus = root.join(format!("testing/fuzz/corpus/{target}.tar.gz"));
    let work = sh.create_dir(build_dir.join("fuzz").join(target))?;
    sh.change_dir(&work);
    sh.remove_path("minimal")?;
    sh.create_dir("minimal")?;
    sh.create_dir("inputs")?;
    if corpus.exists() {
        cmd!(sh, "tar -xzf {corpus} -C inputs").quiet().run()?;
    }

    let fuzzer = || {
        let mut fuzzer = Command::new(build_dir.join("release/tallyfs-fuzz"));
        fuzzer.args(["-max_len=320", "-len_control=0", "-entropic=0", "-timeout=60"]);
        fuzzer.env("FUZZ_TARGET", target).env("TMPDIR", scratch.path()).current_dir(&work);
        fuzzer
    };
    let (log, time) = (work.join("log"), format!("-max_total_time={}", minutes * 60 + 1));
    if !fuzzer().args([&time, "inputs"]).stderr(std::fs::File::create(&log)?).status()?.success() {
        bail!("{target} failed; see {}", log.display());
    }
    let merged = fuzzer().args(["-merge=1", "-use_counters=0", "minimal", "inputs"]).output()?;
    ensure!(merged.status.success(), "{target}: {}", String::from_utf8_lossy(&merged.stderr));
    cmd!(sh, "tar -czf {corpus} --sort=name --mtime=@0 --owner=0 --group=0 -C minimal .").quiet().run()?;
    println!(
        "{target}: {}",
        sh.read_file(log)?.lines().find(|line| line.contains("DONE")).unwrap_or_default()
    );
    Ok(())
}
