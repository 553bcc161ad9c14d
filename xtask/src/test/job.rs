//! One command of the suite. Its output goes to a log, which is printed if it fails.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};

use super::tally::{Outcome, Tally};
use crate::workspace::Workspace;

pub fn logs(workspace: &Workspace) -> PathBuf {
    workspace.target.join("test-logs")
}

pub struct Job {
    name: String,
    command: Command,
    log: PathBuf,
    kind: Kind,
    cpu_time: Duration,
}

enum Kind {
    /// The tests can't run if this fails.
    Build,
    /// It counts as one test.
    Check,
    /// It writes a JUnit report here, of many tests.
    Runner(PathBuf),
}

impl Job {
    pub fn new(workspace: &Workspace, name: &str, command: xshell::Cmd) -> Self {
        let log = logs(workspace).join(format!("{name}.log"));
        Self {
            name: name.to_owned(),
            command: command.into(),
            log,
            kind: Kind::Check,
            cpu_time: Duration::ZERO,
        }
    }

    pub fn builds(self) -> Self {
        Self { kind: Kind::Build, ..self }
    }

    pub fn reports_to(self, report: PathBuf) -> Self {
        Self { kind: Kind::Runner(report), ..self }
    }

    pub fn run(mut self, tally: &Tally) {
        let began = Instant::now();
        let outcome = self.execute().unwrap_or_else(|error| Outcome::failure(format!("{error:#}")));
        let log = String::from_utf8_lossy(&fs::read(&self.log).unwrap_or_default()).into_owned();
        tally.add(
            &self.name,
            began.elapsed(),
            self.cpu_time,
            outcome,
            &log,
            matches!(self.kind, Kind::Build),
        );
    }

    fn execute(&mut self) -> Result<Outcome> {
        fs::create_dir_all(self.log.parent().expect("a log is in a directory"))?;
        let log = File::create(&self.log)?;
        if let Kind::Runner(stale) = &self.kind {
            _ = fs::remove_file(stale);
        }
        let command = self.command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let mut child = command.spawn().with_context(|| format!("can't run {:?}", command.get_program()))?;
        self.cpu_time = await_cpu_time(&child)?;
        let status = child.wait()?;
        let mut outcome = match &self.kind {
            Kind::Build => Outcome::default(),
            Kind::Check => Outcome { passed: status.success().into(), ..Outcome::default() },
            Kind::Runner(report) => {
                let report = fs::read_to_string(report);
                Outcome::from_junit(&report.with_context(|| format!("{status}, and no report"))?)?
            }
        };
        if !status.success() && outcome.failed.is_empty() {
            outcome.failed.push(status.to_string());
        }
        Ok(outcome)
    }
}

/// Waits until `child` has ended, and gives the CPU time of it and of the descendants that were waited for.
fn await_cpu_time(child: &Child) -> Result<Duration> {
    waitid(WaitId::Pid(Pid::from_child(child)), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)?;
    let stat = fs::read_to_string(format!("/proc/{}/stat", child.id()))?;
    let (_, after_name) = stat.rsplit_once(") ").context("a process's stat has no name")?;
    // These fields are utime, stime, cutime and cstime.
    let ticks: u64 = after_name.split(' ').skip(11).take(4).map(str::parse::<u64>).sum::<Result<_, _>>()?;
    Ok(Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second()))
}

#[test]
fn a_jobs_cpu_time_includes_that_of_its_children() {
    let spins_for_a_second = "sh -c 'ulimit -t 1; while :; do :; done'; true";
    let mut child = Command::new("sh").args(["-c", spins_for_a_second]).spawn().unwrap();
    assert_eq!(await_cpu_time(&child).unwrap().as_secs_f64().round(), 1.0);
    assert!(child.wait().unwrap().success());
}
