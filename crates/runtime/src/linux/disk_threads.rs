//! The threads on which calls may block.
//!
//! Each job gets a thread at once, so that a hung disk holds up no other. Tokio's pool does the same, but it panics if the
//! kernel refuses it a thread, or leaves the job behind one that may never end. Here a node's reserve takes such jobs.

use std::collections::VecDeque;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock};
use std::thread::Builder;
use std::time::Duration;

use tokio::runtime::Handle;

/// An idle thread exits after this long, which frees its heap. That must be less than the time between an idle disk's pings.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// A job may wait for others, as a snapshot's loading does for its blocks, and a coordinator's log keeps one for good.
const RESERVE_THREADS: usize = 8;

type Job = Box<dyn FnOnce() + Send>;

static POOL: Pool = Pool::new(|pool| Builder::new().name("disk".to_owned()).spawn(|| pool.work()).map(drop));
static AFTER_WORK: OnceLock<fn()> = OnceLock::new();

/// Has every disk thread of this process call `hook` each time that it has finished a task or a call. Only the first hook counts.
pub fn on_thread_done(hook: fn()) {
    let _ = AFTER_WORK.set(hook);
}

/// Starts the threads that do the disks' work whenever no other can be started. They sleep until then.
pub fn reserve_threads() -> io::Result<()> {
    POOL.reserve(RESERVE_THREADS)
}

/// How many times a thread couldn't be started.
pub fn refused_threads() -> u64 {
    POOL.state().refusals
}

/// Runs `work` on a disk thread, in the caller's tokio runtime.
pub(super) fn spawn(work: impl FnOnce() + Send + 'static) {
    let tokio = Handle::current();
    POOL.spawn(Box::new(move || {
        let _entered = tokio.enter();
        work();
    }));
}

/// For `work` that was refused a thread of its own. The refusal stands in a process that has no reserve.
pub(super) fn give_to_reserve(work: impl FnOnce() + Send + 'static, refusal: io::Error) -> io::Result<()> {
    if POOL.state().reserve_count == 0 {
        return Err(refusal);
    }
    POOL.spawn(Box::new(work));
    Ok(())
}

struct Pool {
    start_thread: fn(&'static Pool) -> io::Result<()>,
    state: Mutex<State>,
    needs_reserve: Condvar,
}

struct State {
    jobs: VecDeque<Job>,
    /// The threads outside the reserve that are waiting for a job, or starting.
    idle_count: usize,
    /// Those of them that are asleep. The last is woken first, since its caches and its heap are warm, and the others can exit.
    sleepers: Vec<Arc<Condvar>>,
    reserve_count: usize,
    refusals: u64,
}

impl Pool {
    const fn new(start_thread: fn(&'static Pool) -> io::Result<()>) -> Self {
        let state = State {
            jobs: VecDeque::new(),
            idle_count: 0,
            sleepers: Vec::new(),
            reserve_count: 0,
            refusals: 0,
        };
        Self { start_thread, state: Mutex::new(state), needs_reserve: Condvar::new() }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no job runs under the lock")
    }

    fn reserve(&'static self, count: usize) -> io::Result<()> {
        for _ in 0..count {
            Builder::new().name("reserve".to_owned()).spawn(|| self.stand_by())?;
            self.state().reserve_count += 1;
        }
        Ok(())
    }

    fn spawn(&'static self, job: Job) {
        let mut state = self.state();
        state.jobs.push_back(job);
        if state.jobs.len() <= state.idle_count {
            let sleeper = state.sleepers.pop();
            drop(state);
            return sleeper.iter().for_each(|it| it.notify_one());
        }
        state.idle_count += 1;
        drop(state);
        let Err(refusal) = (self.start_thread)(self) else { return };
        let mut state = self.state();
        state.idle_count -= 1;
        state.refusals += 1;
        let has_reserve = state.reserve_count > 0;
        drop(state);
        assert!(has_reserve, "can't start a thread: {refusal}");
        self.needs_reserve.notify_one();
    }

    fn work(&self) {
        let (mut state, alarm) = (self.state(), Arc::new(Condvar::new()));
        loop {
            let mut has_timed_out = false;
            while state.jobs.is_empty() && !has_timed_out {
                state.sleepers.push(alarm.clone());
                let waited;
                (state, waited) =
                    alarm.wait_timeout(state, IDLE_TIMEOUT).expect("no job runs under the lock");
                state.sleepers.retain(|sleeper| !Arc::ptr_eq(sleeper, &alarm));
                has_timed_out = waited.timed_out();
            }
            state.idle_count -= 1;
            let Some(job) = state.jobs.pop_front() else { return };
            drop(state);
            run(job);
            state = self.state();
            state.idle_count += 1;
        }
    }

    fn stand_by(&self) {
        loop {
            let waited = self.needs_reserve.wait_while(self.state(), |it| it.jobs.len() <= it.idle_count);
            let job = waited.expect("no job runs under the lock").jobs.pop_front();
            job.into_iter().for_each(run);
        }
    }
}

fn run(job: Job) {
    // A node has aborted by now. In any other program, the job's owner hears of the panic.
    let _ = catch_unwind(AssertUnwindSafe(job));
    if let Some(hook) = AFTER_WORK.get() {
        hook();
    }
}

#[test]
fn the_reserve_does_every_job_that_is_refused_a_thread_though_one_never_ends() {
    static REFUSING: Pool = Pool::new(|_| Err(io::ErrorKind::WouldBlock.into()));
    REFUSING.reserve(2).unwrap();
    let (_kept, never) = std::sync::mpsc::channel::<()>();
    REFUSING.spawn(Box::new(move || _ = never.recv()));
    let (done, all_done) = std::sync::mpsc::channel();
    for done in vec![done; 100] {
        REFUSING.spawn(Box::new(move || done.send(()).unwrap()));
    }
    (0..100).for_each(|_| all_done.recv_timeout(Duration::from_secs(60)).unwrap());
    assert_eq!(REFUSING.state().refusals, 101);
}
