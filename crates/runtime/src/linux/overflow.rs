//! Keeping a process's tasks on one thread until that thread is busy.
//!
//! A work-stealing runtime wakes a second thread whenever two tasks are ready, and on a virtual machine a wake-up costs more
//! than most polls do. So tasks run on the *event loop*, which is a runtime with one thread. While that is busy enough for
//! queues to form, each task moves to the *overflow* runtime at its next poll, with its sockets, and later it moves back.

use std::future::poll_fn;
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::runtime::{Builder, Handle, Runtime};

use super::Linux;
use super::turns::Rest;
use crate::{Clock, Instant};

const WINDOW: Duration = Duration::from_millis(50);
/// Tasks overflow as soon as their polls have taken this much of one window.
const BUSY_TIME_MAX: Duration = Duration::from_millis(30);
/// How long tasks stay on the overflow threads after the last window that was too busy.
const RETURN_DELAY: Duration = Duration::from_millis(250);
/// What the overflow threads allocated has been freed by the time that they have been idle for this long.
const WAKING_PERIOD: Duration = Duration::from_secs(150);

static THREADS: OnceLock<Threads> = OnceLock::new();

struct Threads {
    event_loop: Handle,
    overflow: Option<Runtime>,
    load: Load,
    rest: Rest,
}

/// Makes `event_loop`, which should have one worker, the home of every task that this process [spawns](crate::spawn).
/// `overflow` describes the threads that take over while it is too busy, if there are any. Only the first call counts.
///
/// Every thread of both runtimes must call [`sleep_between_turns`] before it parks.
pub fn overflow_from(event_loop: Handle, overflow: Option<Builder>) -> io::Result<()> {
    let overflow = overflow.map(|mut builder| builder.enable_all().build()).transpose()?;
    let _ = THREADS.set(Threads { event_loop, overflow, load: Load::default(), rest: Rest::default() });
    Ok(())
}

/// Blocks a thread that has run out of work, for as long as a task is [resting](crate::rest_until).
pub fn sleep_between_turns() {
    rest().inspect(|rest| rest.sleep());
}

pub(super) fn rest() -> Option<&'static Rest> {
    Some(&THREADS.get()?.rest)
}

/// Wakes the overflow threads if they have lately fallen idle, so that each runs its hook as it parks again.
pub fn wake_idle_overflow() {
    let Some(Threads { overflow: Some(overflow), load, .. }) = THREADS.get() else { return };
    let until = load.overflows_until.load(Relaxed);
    let idle_time = nanoseconds(Linux.now().since_boot).checked_sub(until);
    if until > 0 && idle_time.is_some_and(|time| time < nanoseconds(WAKING_PERIOD)) {
        for _ in 0..overflow.metrics().num_workers() {
            // Each task holds its thread, so the next one wakes another.
            #[allow(clippy::disallowed_methods)]
            overflow.spawn(async { std::thread::sleep(Duration::from_millis(2)) });
        }
    }
}

pub(super) fn spawn(task: BoxFuture<'static, ()>) {
    match THREADS.get() {
        Some(threads) => threads.spawn(task),
        None => drop(tokio::spawn(task)),
    }
}

pub(super) fn may_move_tasks() -> bool {
    overflow().is_some()
}

pub(super) fn worker_count() -> usize {
    overflow().map_or_else(|| Handle::current().metrics(), Runtime::metrics).num_workers()
}

fn overflow() -> Option<&'static Runtime> {
    THREADS.get()?.overflow.as_ref()
}

impl Threads {
    /// A task moves by being spawned again. That polls it, and so gives whatever it waits for its new waker.
    fn spawn(&'static self, mut task: BoxFuture<'static, ()>) {
        let overflows = self.load.overflows(Linux.now());
        let home = self.overflow.as_ref().filter(|_| overflows).map_or(&self.event_loop, Runtime::handle);
        home.spawn(async move {
            let must_move = poll_fn(|context| {
                let began = Linux.now();
                if self.load.overflows(began) != overflows {
                    return Poll::Ready(true);
                }
                let polled = task.as_mut().poll(context);
                let ended = Linux.now();
                self.load.record_poll(began, ended);
                self.rest.end_if_due(ended);
                polled.map(|()| false)
            });
            if must_move.await {
                self.spawn(task);
            }
        });
    }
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
        let now = nanoseconds(ended.since_boot);
        if now >= self.window_began.load(Relaxed) + nanoseconds(WINDOW) {
            self.window_began.store(now, Relaxed);
            self.busy.store(0, Relaxed);
        }
        let time = nanoseconds(ended - began);
        if self.busy.fetch_add(time, Relaxed) + time > crate::knob!("K_BUSY", BUSY_TIME_MAX.as_millis() as u64) * 1_000_000 {
            self.overflows_until.store(now + nanoseconds(RETURN_DELAY), Relaxed);
        }
    }
}

pub(super) fn nanoseconds(time: Duration) -> u64 {
    time.as_nanos() as u64
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;
    use crate::linux::movable_socket::MovableSocket;
    use crate::net::listen;

    #[test]
    fn tasks_overflow_only_while_their_polls_take_most_of_a_thread() {
        let at = |micros| Instant::BOOT + Duration::from_micros(micros);
        let load = Load::default();
        let overflows_after = |millis: std::ops::Range<u64>, poll_micros: u64| {
            millis.clone().for_each(|ms| load.record_poll(at(ms * 1000), at(ms * 1000 + poll_micros)));
            load.overflows(at(millis.end * 1000))
        };
        assert!(!overflows_after(0..500, 500));
        assert!(overflows_after(500..540, 950));
        assert!(overflows_after(540..700, 100), "a short lull moved the tasks back");
        assert!(!overflows_after(700..1000, 500));
    }

    #[test]
    fn a_rest_ends_at_its_deadline_whether_its_thread_sleeps_or_stays_busy() {
        static ONE: OnceLock<Threads> = OnceLock::new();
        let event_loop = Builder::new_multi_thread()
            .worker_threads(1)
            .on_thread_park(|| _ = ONE.get().inspect(|threads| threads.rest.sleep()))
            .build()
            .unwrap();
        let (event_loop, load, rest) = (event_loop.handle().clone(), Load::default(), Rest::default());
        let threads = ONE.get_or_init(|| Threads { event_loop, overflow: None, load, rest });
        let (done, finished) = std::sync::mpsc::channel();
        threads.spawn(Box::pin(async move {
            for is_busy in [false, true, false] {
                let deadline = crate::now() + Duration::from_millis(2);
                let spinning = async {
                    loop {
                        crate::yield_now().await;
                    }
                };
                tokio::select! {
                    () = threads.rest.until(deadline) => assert!(crate::now() >= deadline),
                    () = spinning, if is_busy => {}
                }
            }
            done.send(()).unwrap();
        }));
        assert_eq!(finished.recv(), Ok(()));
    }

    #[test]
    fn a_task_keeps_its_sockets_and_timers_as_it_moves_both_ways() {
        let build =
            |name| Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build();
        let event_loop = build("loop").unwrap();
        let overflow = Builder::new_multi_thread()
            .worker_threads(2)
            .thread_name("overflow")
            .enable_all()
            .build()
            .unwrap();
        let threads = Threads {
            event_loop: event_loop.handle().clone(),
            overflow: Some(overflow),
            load: Load::default(),
            rest: Rest::default(),
        };
        let is_on = |name| std::thread::current().name() == Some(name);
        let (done, finished) = std::sync::mpsc::channel();
        Box::leak(Box::new(threads)).spawn(Box::pin(async move {
            let mut listener = listen("127.0.0.1:0").await.unwrap();
            let mut caller = MovableSocket::new(TcpStream::connect(listener.addr()).await.unwrap());
            let (mut callee, _) = listener.accept().await.unwrap();
            let (mut reader, mut writer) = tokio::io::split(&mut caller);
            // The read and the write are both blocked during the moves.
            let sent = vec![1; 32 << 20];
            let moving = async {
                while !is_on("overflow") {
                    std::thread::sleep(WINDOW);
                    crate::yield_now().await;
                }
                while !is_on("loop") {
                    crate::sleep(WINDOW).await;
                }
                callee.reader.read_exact(&mut vec![0; sent.len()]).await?;
                callee.writer.write_u8(7).await
            };
            let (reply, ..) = tokio::try_join!(reader.read_u8(), writer.write_all(&sent), moving).unwrap();
            done.send(reply).unwrap();
        }));
        assert_eq!(finished.recv(), Ok(7));
    }
}
