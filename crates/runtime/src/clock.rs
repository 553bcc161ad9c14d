//! Time.

use std::ops::{Add, Sub};
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;

use crate::host;

pub trait Clock {
    fn now(&self) -> Instant;
    fn wall_time(&self) -> SystemTime;
    fn cpu_time(&self) -> Duration;
    fn burn_cpu(&self, threads: usize, time: Duration) -> BoxFuture<'static, Option<f64>>;
    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()>;

    fn rest_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.sleep_until(deadline)
    }
}

/// A reading of this machine's monotonic clock, which keeps counting while the machine is suspended (S3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant {
    pub since_boot: Duration,
}

impl Instant {
    pub const BOOT: Self = Self { since_boot: Duration::ZERO };

    pub fn elapsed(self) -> Duration {
        now() - self
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, time: Duration) -> Self {
        Self { since_boot: self.since_boot.saturating_add(time) }
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        self.since_boot.saturating_sub(earlier.since_boot)
    }
}

pub fn now() -> Instant {
    host::with(|host| host.now())
}

/// The time of day. It can step either way, so it is for people and for retention, never for the protocol.
pub fn wall_time() -> SystemTime {
    host::with(|host| host.wall_time())
}

/// The CPU time that this process has used, on all of its threads.
pub fn cpu_time() -> Duration {
    host::with(|host| host.cpu_time())
}

/// Computes flat out for `time` on up to `threads` threads of its own, and gives how many cores the whole process got
/// meanwhile. The process's other work can't lower that. It is `None` if the threads couldn't be started.
pub fn burn_cpu(threads: usize, time: Duration) -> BoxFuture<'static, Option<f64>> {
    host::with(|host| host.burn_cpu(threads, time))
}

pub fn sleep_until(deadline: Instant) -> BoxFuture<'static, ()> {
    host::with(|host| host.sleep_until(deadline))
}

pub fn sleep(time: Duration) -> BoxFuture<'static, ()> {
    sleep_until(now() + time)
}

/// Sleeps until the next turn, which may come sooner if another task is resting too. Meanwhile, a thread that runs out of work
/// may leave its sockets and timers alone, so this delays the whole process. It must be awaited at once.
pub fn rest_until(deadline: Instant) -> BoxFuture<'static, ()> {
    host::with(|host| host.rest_until(deadline))
}

/// The deadline came first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Elapsed;

pub async fn timeout_at<T>(deadline: Instant, work: impl Future<Output = T>) -> Result<T, Elapsed> {
    tokio::select! {
        biased;
        done = work => Ok(done),
        () = async { sleep_until(deadline).await } => Err(Elapsed),
    }
}

/// The time counts from when `work` first has to wait, so work that is done at once costs no reading of the clock.
pub async fn timeout<T>(limit: Duration, work: impl Future<Output = T>) -> Result<T, Elapsed> {
    tokio::select! {
        biased;
        done = work => Ok(done),
        () = async { sleep(limit).await } => Err(Elapsed),
    }
}

/// Like [`timeout`], but it leaves out the time by which this task is woken late, as it is in a process that is paused or short of CPU.
/// The `work` gets several turns however late each of them is.
pub async fn timeout_unpaused<T>(limit: Duration, work: impl Future<Output = T>) -> Result<T, Elapsed> {
    const TURNS: u32 = 5;
    let mut work = std::pin::pin!(work);
    for _ in 1..TURNS {
        if let Ok(done) = timeout(limit / TURNS, &mut work).await {
            return Ok(done);
        }
    }
    timeout(limit / TURNS, work).await
}
