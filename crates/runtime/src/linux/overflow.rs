//! Keeping a process's tasks on as few threads as will do, and each task on one of them.
//!
//! A work-stealing runtime wakes a second thread whenever two tasks are ready, and on a virtual machine a wake-up costs more
//! than most polls do. So tasks run on the *event loop*, which is a runtime with one thread. While that is busy enough for
//! queues to form, the tasks that have [stepped aside](crate::step_aside) move to a second such runtime, the *side loop*. If that
//! divides the work badly, all move to the work-stealing *overflow* runtime. A task moves at its next poll, with its sockets.

use std::cell::Cell;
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
/// The load is judged each time that either kind of task has had this much more time.
const CHECK_INTERVAL: Duration = Duration::from_millis(1);
/// Tasks leave the event loop as soon as their polls have taken this much of one window.
const BUSY_TIME_MAX: Duration = Duration::from_millis(30);
/// The two loops divide the work badly if one has over that much, and over this many times what the other has.
const IMBALANCE_MAX: u64 = 3;
/// With more than two threads to go to, tasks leave the two loops once either has had this much.
const LOOP_TIME_MAX: Duration = Duration::from_millis(42);
/// How long tasks stay away after the last window that was too busy.
const RETURN_DELAY: Duration = Duration::from_millis(250);
/// What the overflow threads allocated has been freed by the time that they have been idle for this long.
const WAKING_PERIOD: Duration = Duration::from_secs(150);

static THREADS: OnceLock<Threads> = OnceLock::new();

thread_local! {
    /// Whether the task that this thread is polling has stepped aside.
    static IS_ASIDE: Cell<bool> = const { Cell::new(false) };
}

struct Threads {
    event_loop: Handle,
    others: Option<OtherThreads>,
    load: Load,
    rest: Rest,
}

struct OtherThreads {
    side_loop: Runtime,
    overflow: Runtime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Home {
    EventLoop,
    SideLoop,
    Overflow,
}

/// Makes `event_loop`, which should have one worker, the home of every task that this process [spawns](crate::spawn).
/// `overflow` describes the threads that take over while it is too busy, if there are any. Only the first call counts.
///
/// Every thread of each runtime must call [`sleep_between_turns`] before it parks.
pub fn overflow_from(event_loop: Handle, overflow: Option<Builder>) -> io::Result<()> {
    let _ = THREADS.set(Threads::new(event_loop, overflow)?);
    Ok(())
}

pub(super) fn step_aside() {
    IS_ASIDE.set(true);
}

/// Blocks a thread that has run out of work, for as long as a task is [resting](crate::rest_until).
pub fn sleep_between_turns() {
    rest().inspect(|rest| rest.sleep());
}

pub(super) fn rest() -> Option<&'static Rest> {
    Some(&THREADS.get()?.rest)
}

/// Wakes the other threads if they have lately fallen idle, so that each runs its hook as it parks again.
pub fn wake_idle_overflow() {
    let Some(Threads { others: Some(others), load, .. }) = THREADS.get() else { return };
    for (runtime, until) in
        [(&others.side_loop, &load.divides_until), (&others.overflow, &load.overflows_until)]
    {
        let until = until.load(Relaxed);
        let idle_time = nanoseconds(Linux.now().since_boot).checked_sub(until);
        if until > 0 && idle_time.is_some_and(|time| time < nanoseconds(WAKING_PERIOD)) {
            for _ in 0..runtime.metrics().num_workers() {
                // Each task holds its thread, so the next one wakes another.
                #[allow(clippy::disallowed_methods)]
                runtime.spawn(async { std::thread::sleep(Duration::from_millis(2)) });
            }
        }
    }
}

pub(super) fn spawn(task: BoxFuture<'static, ()>) {
    match THREADS.get() {
        Some(threads) => threads.spawn(task, IS_ASIDE.get()),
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
    Some(&THREADS.get()?.others.as_ref()?.overflow)
}

impl Threads {
    fn new(event_loop: Handle, overflow: Option<Builder>) -> io::Result<Self> {
        let build = |mut builder: Builder| {
            let overflow = builder.enable_all().build()?;
            io::Result::Ok(OtherThreads { side_loop: builder.worker_threads(1).build()?, overflow })
        };
        let others = overflow.map(build).transpose()?;
        let has_more_threads = others.as_ref().is_some_and(|it| it.overflow.metrics().num_workers() > 2);
        Ok(Self {
            event_loop,
            others,
            load: Load { has_more_threads, ..Load::default() },
            rest: Rest::default(),
        })
    }

    /// A task moves by being spawned again. That polls it, and so gives whatever it waits for its new waker.
    fn spawn(&'static self, mut task: BoxFuture<'static, ()>, mut is_aside: bool) {
        let home = self.load.home(is_aside, Linux.now());
        let runtime = match (home, &self.others) {
            (Home::SideLoop, Some(others)) => others.side_loop.handle(),
            (Home::Overflow, Some(others)) => others.overflow.handle(),
            _ => &self.event_loop,
        };
        runtime.spawn(async move {
            let must_move = poll_fn(|context| {
                let began = Linux.now();
                if self.load.home(is_aside, began) != home {
                    return Poll::Ready(true);
                }
                IS_ASIDE.set(is_aside);
                let polled = task.as_mut().poll(context);
                is_aside = IS_ASIDE.replace(false);
                let ended = Linux.now();
                self.load.record_poll(is_aside, began, ended);
                self.rest.end_if_due(ended);
                polled.map(|()| false)
            });
            if must_move.await {
                self.spawn(task, is_aside);
            }
        });
    }
}

/// How much time polls have lately taken. Times are in nanoseconds, and a race between threads only blurs one window.
#[derive(Default)]
struct Load {
    has_more_threads: bool,
    window_began: AtomicU64,
    /// That of the tasks which haven't stepped aside, and that of those which have.
    busy: [BusyTime; 2],
    divides_until: AtomicU64,
    overflows_until: AtomicU64,
}

/// Each loop adds to its own at every poll, so each has a cache line.
#[derive(Default)]
#[repr(align(64))]
struct BusyTime(AtomicU64);

impl Load {
    fn home(&self, is_aside: bool, now: Instant) -> Home {
        let now = nanoseconds(now.since_boot);
        if now < self.overflows_until.load(Relaxed) {
            Home::Overflow
        } else if is_aside && now < self.divides_until.load(Relaxed) {
            Home::SideLoop
        } else {
            Home::EventLoop
        }
    }

    fn record_poll(&self, is_aside: bool, began: Instant, ended: Instant) {
        let now = nanoseconds(ended.since_boot);
        if now >= self.window_began.load(Relaxed) + nanoseconds(WINDOW) {
            self.window_began.store(now, Relaxed);
            self.busy.iter().for_each(|busy| busy.0.store(0, Relaxed));
        }
        let time = nanoseconds(ended - began);
        let before = self.busy[usize::from(is_aside)].0.fetch_add(time, Relaxed);
        let own = before + time;
        if before / nanoseconds(CHECK_INTERVAL) == own / nanoseconds(CHECK_INTERVAL) {
            return;
        }
        let other = self.busy[usize::from(!is_aside)].0.load(Relaxed);
        let until = now + nanoseconds(RETURN_DELAY);
        if own + other > crate::knob!("K_BUSY", 30) * 1_000_000 {
 if crate::knob!("K_POOL", 0) == 1 { self.overflows_until.store(until, Relaxed); }
            self.divides_until.store(until, Relaxed);
        }
        let is_lopsided = own > nanoseconds(BUSY_TIME_MAX) && own > IMBALANCE_MAX * other && crate::knob!("K_POOL", 0) != 2;
        if is_lopsided || self.has_more_threads && own > nanoseconds(LOOP_TIME_MAX) {
            self.overflows_until.store(until, Relaxed);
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
    fn tasks_leave_the_event_loop_only_while_their_polls_take_most_of_a_thread() {
        use Home::{EventLoop, Overflow, SideLoop};

        let at = |micros| Instant::BOOT + Duration::from_micros(micros);
        let homes_after = |load: &Load, millis: std::ops::Range<u64>, poll_micros: [u64; 2]| {
            for ms in millis.clone() {
                load.record_poll(false, at(ms * 1000), at(ms * 1000 + poll_micros[0]));
                load.record_poll(true, at(ms * 1000), at(ms * 1000 + poll_micros[1]));
            }
            [false, true].map(|is_aside| load.home(is_aside, at(millis.end * 1000)))
        };
        let load = Load::default();
        assert_eq!(homes_after(&load, 0..500, [500, 0]), [EventLoop; 2]);
        assert_eq!(homes_after(&load, 500..540, [950, 0]), [Overflow; 2]);
        assert_eq!(
            homes_after(&load, 540..700, [100, 0]),
            [Overflow; 2],
            "a short lull moved the tasks back"
        );
        assert_eq!(homes_after(&load, 700..1000, [250, 250]), [EventLoop; 2]);
        assert_eq!(homes_after(&load, 1000..1100, [950, 600]), [EventLoop, SideLoop]);
        assert_eq!(homes_after(&load, 1100..1200, [100, 950]), [Overflow; 2]);

        let load = Load { has_more_threads: true, ..Load::default() };
        assert_eq!(homes_after(&load, 0..100, [700, 600]), [EventLoop, SideLoop]);
        assert_eq!(homes_after(&load, 100..200, [950, 600]), [Overflow; 2]);
    }

    #[test]
    fn a_rest_ends_at_its_deadline_whether_its_thread_sleeps_or_stays_busy() {
        static ONE: OnceLock<Threads> = OnceLock::new();
        let event_loop = Builder::new_multi_thread()
            .worker_threads(1)
            .on_thread_park(|| _ = ONE.get().inspect(|threads| threads.rest.sleep()))
            .build()
            .unwrap();
        let threads = ONE.get_or_init(|| Threads::new(event_loop.handle().clone(), None).unwrap());
        let (done, finished) = std::sync::mpsc::channel();
        let task = Box::pin(async move {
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
        });
        threads.spawn(task, false);
        assert_eq!(finished.recv(), Ok(()));
    }

    #[test]
    fn a_task_keeps_its_sockets_and_timers_as_it_moves_both_ways() {
        let build =
            |name| Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build();
        let event_loop = build("loop").unwrap();
        let mut overflow = Builder::new_multi_thread();
        overflow.worker_threads(2).thread_name("overflow");
        let threads = Threads::new(event_loop.handle().clone(), Some(overflow)).unwrap();
        let is_on = |name| std::thread::current().name() == Some(name);
        let (done, finished) = std::sync::mpsc::channel();
        let task = Box::pin(async move {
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
        });
        Box::leak(Box::new(threads)).spawn(task, false);
        assert_eq!(finished.recv(), Ok(7));
    }
}
