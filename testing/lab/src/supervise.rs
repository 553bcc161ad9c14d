//! Has a run take place in a process of its own, and outlives it, so that when the command returns, even from an
//! interruption, all of the run is already gone.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, ExitStatus};
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::process::WaitOptions;
use tokio::signal::unix::{SignalKind, signal};

use crate::rig::workspace::Workspace;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const REAP_TIMEOUT: Duration = Duration::from_secs(30);

/// Runs this same command line again, adding `--dirs DATA SCRATCH`.
pub fn in_workspace(under: &Path, keep: bool) -> Result<ExitStatus> {
    let tokio = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let _entered = tokio.enter();
    let [interrupt, terminate] = [SignalKind::interrupt(), SignalKind::terminate()].map(signal);
    let (mut interrupt, mut terminate) = (interrupt?, terminate?);
    // The run's orphaned children then become this process's, so that it can wait for them.
    rustix::process::set_child_subreaper(Some(rustix::process::getpid()))?;

    let space = Workspace::create(under, keep)?;
    let mut command = Command::new("/proc/self/exe");
    command.arg0("tallyfs-lab").args(std::env::args_os().skip(1));
    command.args([
        OsString::from("--dirs"),
        space.dirs.data.clone().into(),
        space.dirs.scratch.clone().into(),
    ]);
    let mut run = local::process::launch(command)?;
    let status = tokio.block_on(async {
        loop {
            tokio::select! {
                _ = interrupt.recv() => run.kill()?,
                _ = terminate.recv() => run.kill()?,
                () = tokio::time::sleep(POLL_INTERVAL) => {}
            }
            if let Some(status) = run.try_wait()? {
                return anyhow::Ok(status);
            }
        }
    });
    if keep {
        eprintln!("kept {} and {}", space.dirs.data.display(), space.dirs.scratch.display());
    }
    drop(space);
    let deadline = Instant::now() + REAP_TIMEOUT;
    while let Ok(reaped) = rustix::process::wait(WaitOptions::NOHANG) {
        match reaped {
            None if Instant::now() > deadline => break,
            None => std::thread::sleep(POLL_INTERVAL),
            Some(_) => {}
        }
    }
    status
}
