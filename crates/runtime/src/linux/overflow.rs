//! Keeping a process's tasks on one thread until that thread is nearly full.
//!
//! A work-stealing runtime wakes a second thread whenever two tasks are ready, and on a virtual machine a wake-up costs more
//! than most polls do. So tasks run on the *event loop*, which is the one thread that owns the sockets and timers. While they
//! need more time than it has, those whose polls are long move to the *overflow threads*, and later they move back.

use std::future::poll_fn;
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::runtime::{Builder, Handle, Runtime};

use super::Linux;
use crate::{Clock, Instant};

const WINDOW: Duration = Duration::from_millis(20);
/// Polls may take this percentage of a window on the event loop, which needs the rest for its own system calls.
const BUSY_PERCENT_MAX: u64 = 90;
/// How long tasks stay on the overflow threads after the last window that was too busy.
const RETURN_DELAY: Duration = Duration::from_millis(50);
/// A task whose polls are shorter than this stays, since waking another thread for each would save the event loop little.
const LONG_POLL_MIN: Duration = Duration::from_micros(100);

static THREADS: OnceLock<Threads> = OnceLock::new();

struct Threads {
    event_loop: Handle,
    overflow: Runtime,
    load: Load,
}

/// Makes `event_loop`, which should have one worker, the home of every task that this process [spawns](crate::spawn).
/// `overflow` describes the threads that take over while it is too busy. Only the first call counts.
pub fn overflow_from(event_loop: Handle, overflow: &mut Builder) -> io::Result<()> {
    let _ = THREADS.set(Threads { event_loop, overflow: overflow.build()?, load: Load::default() });
    Ok(())
}

pub(super) fn spawn(task: BoxFuture<'static, ()>) {
    match THREADS.get() {
        Some(threads) => threads.spawn(task),
        None => drop(tokio::spawn(task)),
    }
}

pub(super) fn worker_count() -> usize {
    THREADS.get().map_or_else(|| Handle::current().metrics(), |it| it.overflow.metrics()).num_workers()
}

impl Threads {
    fn spawn(&'static self, work: BoxFuture<'static, ()>) {
        // A new task may be a TLS handshake, which is over in a few polls.
        self.place(MovableTask { work, poll_time: Duration::from_micros(crate::knob!("LP", 100) as u64) }, self.load.overflows(Linux.now()));
    }

    /// A task moves by being spawned again. That polls it, and so gives whatever it waits for its new waker.
    fn place(&'static self, mut task: MovableTask, overflows: bool) {
        let home = if overflows { self.overflow.handle() } else { &self.event_loop };
        let poll_time_min = if overflows { Duration::from_micros(crate::knob!("LP", 100) as u64) / 2 } else { Duration::from_micros(crate::knob!("LP", 100) as u64) };
        home.spawn(async move {
            let must_move = poll_fn(|context| {
                let began = Linux.now();
                if (self.load.overflows(began) && task.poll_time >= poll_time_min) != overflows {
                    return Poll::Ready(true);
                }
                // Its sockets and timers belong to the event loop wherever it runs.
                let _entered = overflows.then(|| self.event_loop.enter());
                let polled = task.work.as_mut().poll(context);
                let ended = Linux.now();
                self.load.record_poll(began, ended);
                task.poll_time = (task.poll_time * 7 + (ended - began)) / 8;
                polled.map(|()| false)
            });
            if must_move.await {
                self.place(task, !overflows);
            }
        });
    }
}

struct MovableTask {
    work: BoxFuture<'static, ()>,
    /// A moving average.
    poll_time: Duration,
}

/// How much time polls have lately taken. Every field is in nanoseconds, and a race between threads only blurs one window.
#[derive(Default)]
struct Load {
    window_began: AtomicU64,
    busy: AtomicU64,
    overflows_until: AtomicU64,
}

impl Load {
    fn overflows(&self, now: Instant) -> bool {
        nanoseconds(now.since_boot) < self.overflows_until.load(Relaxed)
    }

    fn record_poll(&self, began: Instant, ended: Instant) {
        self.busy.fetch_add(nanoseconds(ended - began), Relaxed);
        let now = nanoseconds(ended.since_boot);
        let window_began = self.window_began.load(Relaxed);
        let window = now.saturating_sub(window_began);
        if window >= nanoseconds(WINDOW)
            && self.window_began.compare_exchange(window_began, now, Relaxed, Relaxed).is_ok()
            && self.busy.swap(0, Relaxed) > window / 100 * crate::knob!("BP", 90) as u64
        {
            self.overflows_until.store(now + nanoseconds(RETURN_DELAY), Relaxed);
        }
    }
}

fn nanoseconds(time: Duration) -> u64 {
    time.as_nanos() as u64
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::net::{connect, listen};

    #[test]
    fn tasks_overflow_only_while_their_polls_nearly_fill_a_thread() {
        let at = |micros| Instant::BOOT + Duration::from_micros(micros);
        let load = Load::default();
        let overflows_after = |millis: std::ops::Range<u64>, poll_micros: u64| {
            millis.clone().for_each(|ms| load.record_poll(at(ms * 1000), at(ms * 1000 + poll_micros)));
            load.overflows(at(millis.end * 1000))
        };
        assert!(!overflows_after(0..500, 600));
        assert!(overflows_after(500..545, 990));
        assert!(overflows_after(545..570, 100), "a short lull moved the tasks back");
        assert!(!overflows_after(570..700, 600));
    }

    #[test]
    fn a_task_keeps_its_sockets_and_timers_as_it_moves_both_ways() {
        let build =
            |name| Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build();
        let event_loop = build("loop").unwrap();
        let overflow = Builder::new_multi_thread().worker_threads(2).thread_name("overflow").build().unwrap();
        let threads = Threads { event_loop: event_loop.handle().clone(), overflow, load: Load::default() };
        let is_on = |name| std::thread::current().name() == Some(name);
        let (done, finished) = std::sync::mpsc::channel();
        Box::leak(Box::new(threads)).spawn(Box::pin(async move {
            let mut listener = listen("127.0.0.1:0").await.unwrap();
            while !is_on("overflow") {
                std::thread::sleep(WINDOW);
                crate::yield_now().await;
            }
            let mut caller = connect(&listener.addr()).await.unwrap();
            let (mut callee, _) = listener.accept().await.unwrap();
            while !is_on("loop") {
                crate::sleep(WINDOW).await;
            }
            caller.writer.write_u8(7).await.unwrap();
            done.send(callee.reader.read_u8().await.unwrap()).unwrap();
        }));
        assert_eq!(finished.recv(), Ok(7));
    }
}
