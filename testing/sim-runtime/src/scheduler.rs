//! Runs one ready task at a time, chosen at random.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::process::Process;
use crate::timeline::{Event, Timeline};

/// The time that each poll of a task takes, so that timers and packets land among the tasks, and a loop that never
/// waits can't stop the clock.
const STEP_DURATION: Duration = Duration::from_micros(1);

pub(crate) struct Scheduler {
    timeline: Arc<Timeline>,
    tasks: RefCell<FxHashMap<u64, Task>>,
    ready: Arc<Mutex<Ready>>,
    spawned: Cell<u64>,
    pub steps: Cell<u64>,
    /// The name of the machine whose task is running.
    pub running: Arc<Mutex<Arc<str>>>,
}

struct Task {
    future: LocalBoxFuture<'static, ()>,
    process: Rc<Process>,
    task_waker: Arc<TaskWaker>,
}

#[derive(Default)]
struct Ready {
    /// The driver's tasks go first, so that it can inject a fault between any two steps of another process.
    urgent: Vec<u64>,
    others: Vec<u64>,
}

struct TaskWaker {
    task: u64,
    urgent: bool,
    is_queued: AtomicBool,
    ready: Arc<Mutex<Ready>>,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_queued.swap(true, Relaxed) {
            let ready = &mut *self.ready.lock();
            if self.urgent { &mut ready.urgent } else { &mut ready.others }.push(self.task);
        }
    }
}

impl Scheduler {
    pub fn new(timeline: Arc<Timeline>) -> Self {
        Self {
            timeline,
            tasks: RefCell::default(),
            ready: Arc::default(),
            spawned: Cell::new(0),
            steps: Cell::new(0),
            running: Arc::default(),
        }
    }

    pub fn spawn(&self, process: Rc<Process>, future: LocalBoxFuture<'static, ()>) {
        if !process.is_alive() {
            return;
        }
        let task = self.spawned.replace(self.spawned.get() + 1);
        let task_waker = Arc::new(TaskWaker {
            task,
            urgent: process.is_driver(),
            is_queued: false.into(),
            ready: self.ready.clone(),
        });
        task_waker.wake_by_ref();
        self.tasks.borrow_mut().insert(task, Task { future, process, task_waker });
    }

    /// Runs a task to its next await. False if nothing can ever happen again.
    pub fn step(&self) -> bool {
        let Some(id) = self.choose() else { return self.timeline.skip_ahead() };
        let Some(mut task) = self.tasks.borrow_mut().remove(&id) else { return true };
        let process = task.process.clone();
        let waker = Waker::from(task.task_waker.clone());
        task.task_waker.is_queued.store(false, Relaxed);
        if let Some(held_back) = &mut *process.paused.borrow_mut() {
            held_back.push(waker);
            self.tasks.borrow_mut().insert(id, task);
            return true;
        }
        if let Err(next_period) = process.charge_step() {
            self.timeline.schedule(next_period, Event::Wake(waker));
            self.tasks.borrow_mut().insert(id, task);
            return true;
        }

        let _entered = runtime::enter(process.clone());
        *self.running.lock() = process.hardware.name.clone();
        self.timeline.add_to_trace(id);
        if task.future.as_mut().poll(&mut Context::from_waker(&waker)).is_pending() && process.is_alive() {
            self.tasks.borrow_mut().insert(id, task);
        } else {
            drop(task);
        }
        self.steps.set(self.steps.get() + 1);
        process.count_step();
        self.timeline.advance(STEP_DURATION);
        true
    }

    fn choose(&self) -> Option<u64> {
        let ready = &mut *self.ready.lock();
        let queue = if ready.urgent.is_empty() { &mut ready.others } else { &mut ready.urgent };
        (!queue.is_empty()).then(|| queue.swap_remove(self.timeline.random.below(queue.len())))
    }

    /// Drops a dead process's tasks. Their destructors run, but whatever they ask of the host comes to nothing.
    pub fn reap(&self, process: &Rc<Process>) {
        let _entered = runtime::enter(process.clone());
        let dead: Vec<_> =
            self.tasks.borrow_mut().extract_if(|_, task| Rc::ptr_eq(&task.process, process)).collect();
        drop(dead);
    }
}
