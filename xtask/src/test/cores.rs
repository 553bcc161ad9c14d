//! Sharing the machine. Tests that run in real time reserve cores, and all other work uses those that aren't reserved.

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard};
use std::{fs, thread};

use anyhow::Result;
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};

pub struct Cores {
    pub all: Vec<usize>,
    sharing: Mutex<Sharing>,
}

struct Sharing {
    unreserved: BTreeSet<usize>,
    /// The threads that are in [`Cores::share`].
    threads: Vec<Pid>,
}

impl Cores {
    /// The cores that this process may use: no more of them than a container's quota pays for.
    pub fn available() -> Result<Self> {
        let (allowed, count) = (sched_getaffinity(None)?, thread::available_parallelism()?.get());
        let all = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).take(count));
        let sharing = Sharing { unreserved: all.iter().copied().collect(), threads: Vec::new() };
        Ok(Self { all, sharing: sharing.into() })
    }

    /// Runs `work`, and every process that it starts, on whichever cores are unreserved at each moment.
    pub fn share(&self, work: impl FnOnce()) {
        self.change(|sharing| sharing.threads.push(gettid()));
        work();
        self.lock().threads.retain(|thread| *thread != gettid());
    }

    /// Runs `work`, and every process that it starts, on `cores`. Shared work is kept off them meanwhile.
    pub fn reserve(&self, cores: &[usize], work: impl FnOnce()) {
        self.change(|sharing| sharing.unreserved.retain(|core| !cores.contains(core)));
        sched_setaffinity(None, &set_of(cores)).expect("this process may use these cores");
        work();
        self.change(|sharing| sharing.unreserved.extend(cores));
    }

    fn change(&self, change: impl FnOnce(&mut Sharing)) {
        let mut sharing = self.lock();
        change(&mut sharing);
        // The second pass finds what a thread started just before the first pass moved it.
        for _ in 0..2 {
            sharing
                .threads
                .iter()
                .for_each(|thread| move_with_descendants(*thread, &set_of(&sharing.unreserved)));
        }
    }

    fn lock(&self) -> MutexGuard<'_, Sharing> {
        self.sharing.lock().expect("nothing panics under the lock")
    }
}

fn set_of<'a>(cores: impl IntoIterator<Item = &'a usize>) -> CpuSet {
    let mut set = CpuSet::new();
    cores.into_iter().for_each(|core| set.set(*core));
    set
}

/// Errors are ignored, since any of the threads may end at any moment.
fn move_with_descendants(thread: Pid, cores: &CpuSet) {
    _ = sched_setaffinity(Some(thread), cores);
    let id = thread.as_raw_nonzero();
    for child in
        fs::read_to_string(format!("/proc/{id}/task/{id}/children")).unwrap_or_default().split_whitespace()
    {
        let entries = fs::read_dir(format!("/proc/{child}/task")).into_iter().flatten().flatten();
        let threads = entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?));
        threads.for_each(|thread| move_with_descendants(thread, cores));
    }
}

/// Divides all of `cores` in proportion to `shares`.
pub fn divide<const N: usize>(cores: &[usize], shares: [usize; N]) -> [&[usize]; N] {
    let start = |lane| cores.len() * shares[..lane].iter().sum::<usize>() / shares.iter().sum::<usize>();
    std::array::from_fn(|lane| &cores[start(lane)..start(lane + 1)])
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_running_grandchild_leaves_reserved_cores_and_returns_to_them() {
        let cores = Cores::available().unwrap();
        let (rest, reserved) = cores.all.split_at(1);
        if reserved.is_empty() {
            return eprintln!("SKIPPED: this needs two cores");
        }
        cores.share(|| {
            let mut shell = Command::new("sh");
            shell
                .args(["-c", "sh -c 'echo $$; exec cat'; true"])
                .stdin(Stdio::piped())
                .stdout(Stdio::piped());
            let mut child = shell.spawn().unwrap();
            let printed = BufReader::new(child.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
            let grandchild = Pid::from_raw(printed.parse().unwrap());
            let while_reserved = || {
                assert_eq!(sched_getaffinity(None), Ok(set_of(reserved)));
                assert_eq!(sched_getaffinity(grandchild), Ok(set_of(rest)));
            };
            thread::scope(|scope| drop(scope.spawn(|| cores.reserve(reserved, while_reserved))));
            assert_eq!(sched_getaffinity(grandchild), Ok(set_of(&cores.all)));
            child.wait().unwrap();
        });
    }
}
