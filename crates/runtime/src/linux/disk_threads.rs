//! The threads on which disk calls block.
//!
//! Tokio's blocking pool wakes the thread that has waited longest. Work then goes round every thread that a burst has started,
//! so each finds its caches cold and grows a heap of its own. A server therefore keeps its idle threads in a stack.

use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::thread::{self, ThreadId};
use std::time::Duration;

type Job = Box<dyn FnOnce() + Send>;

static POOL: OnceLock<Pool> = OnceLock::new();

struct Pool {
    /// The thread that finished a job last is on top.
    idle: Mutex<Vec<(ThreadId, Sender<Job>)>>,
    idle_timeout: Duration,
    after_job: fn(),
}

/// Has this process give each disk job to the thread that was used last. A thread calls `after_job` each time that it has
/// finished a task or a call, and goes back to tokio after `idle_timeout`. Only the first call counts.
pub fn reuse_threads(idle_timeout: Duration, after_job: fn()) {
    let _ = POOL.set(Pool { idle: Mutex::default(), idle_timeout, after_job });
}

/// Runs `job` on a disk thread. It never waits for another job, which may be on a disk that has hung.
pub(super) fn spawn(job: impl FnOnce() + Send + 'static) {
    match POOL.get() {
        Some(pool) if crate::knob!("LIFO", 1) == 0 => drop(tokio::task::spawn_blocking(|| { job(); (pool.after_job)() })),
        Some(pool) => pool.spawn(Box::new(job)),
        None => drop(tokio::task::spawn_blocking(job)),
    }
}

impl Pool {
    fn spawn(&'static self, job: Job) {
        let newest = self.idle().pop();
        match newest {
            Some((_, thread)) => {
                thread.send(job).expect("a thread that was taken off the stack waits for its job")
            }
            None => drop(tokio::task::spawn_blocking(|| self.work(job))),
        }
    }

    fn work(&self, first: Job) {
        let (sender, jobs) = mpsc::channel();
        let mut next = Some(first);
        while let Some(job) = next {
            job();
            (self.after_job)();
            next = self.wait_for_job(&sender, &jobs);
        }
    }

    fn wait_for_job(&self, sender: &Sender<Job>, jobs: &Receiver<Job>) -> Option<Job> {
        let own = thread::current().id();
        self.idle().push((own, sender.clone()));
        jobs.recv_timeout(self.idle_timeout).ok().or_else(|| {
            let was_taken = self.idle().extract_if(.., |(id, _)| *id == own).count() == 0;
            was_taken.then(|| jobs.recv().expect("this thread has a sender"))
        })
    }

    fn idle(&self) -> MutexGuard<'_, Vec<(ThreadId, Sender<Job>)>> {
        self.idle.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Barrier};

    use super::*;

    fn pool(idle_timeout: Duration) -> &'static Pool {
        Box::leak(Box::new(Pool { idle: Mutex::default(), idle_timeout, after_job: || {} }))
    }

    #[tokio::test]
    async fn no_job_waits_for_another_or_is_lost_to_a_thread_that_times_out() {
        let pool = pool(Duration::from_micros(20));
        let (done, finished) = mpsc::channel();
        for _ in 0..500 {
            let all_running = Arc::new(Barrier::new(4));
            for (all_running, done) in vec![(all_running.clone(), done.clone()); 3] {
                pool.spawn(Box::new(move || done.send(all_running.wait()).unwrap()));
            }
            all_running.wait();
        }
        drop(done);
        assert_eq!(finished.iter().count(), 1500);
    }
}
