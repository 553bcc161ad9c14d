//! Implements openraft's `AsyncRuntime` on our `runtime`, so that Raft runs in the simulator too. tokio's channels need
//! no runtime, so those are used as they are.

use std::convert::Infallible;
use std::ops::{Add, AddAssign, Sub, SubAssign};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use openraft::{AsyncRuntime, TokioRuntime};
use tokio::sync::oneshot;

#[derive(Debug)]
pub struct RuntimeAdapter;

impl AsyncRuntime for RuntimeAdapter {
    type JoinError = oneshot::error::RecvError;
    type JoinHandle<T: Send + 'static> = oneshot::Receiver<T>;
    type Sleep = BoxFuture<'static, ()>;
    type Instant = Instant;
    type TimeoutError = &'static str;
    type Timeout<R, T: Future<Output = R> + Send> = Timeout<T>;
    type ThreadLocalRng = Random;
    type Mpsc = <TokioRuntime as AsyncRuntime>::Mpsc;
    type Watch = <TokioRuntime as AsyncRuntime>::Watch;
    type Oneshot = <TokioRuntime as AsyncRuntime>::Oneshot;
    type Mutex<T: Send + 'static> = <TokioRuntime as AsyncRuntime>::Mutex<T>;

    fn spawn<T: Future<Output: Send + 'static> + Send + 'static>(work: T) -> Self::JoinHandle<T::Output> {
        let (tell, result) = oneshot::channel();
        runtime::spawn(async { drop(tell.send(work.await)) });
        result
    }

    fn sleep(time: Duration) -> Self::Sleep {
        runtime::sleep(time)
    }

    fn sleep_until(deadline: Instant) -> Self::Sleep {
        runtime::sleep_until(deadline.into())
    }

    fn timeout<R, F: Future<Output = R> + Send>(limit: Duration, work: F) -> Timeout<F> {
        Timeout { work: Box::pin(work), deadline: Self::sleep(limit) }
    }

    fn timeout_at<R, F: Future<Output = R> + Send>(deadline: Instant, work: F) -> Timeout<F> {
        Timeout { work: Box::pin(work), deadline: Self::sleep_until(deadline) }
    }

    /// Nothing cancels these tasks, so one that gave no result panicked.
    fn is_panic(_: &Self::JoinError) -> bool {
        true
    }

    fn thread_rng() -> Random {
        Random
    }

    fn new(_threads: usize) -> Self {
        Self
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, _: F) -> T {
        unreachable!("openraft runs inside the host's executor, and never starts one")
    }
}

pub struct Timeout<F> {
    work: Pin<Box<F>>,
    deadline: BoxFuture<'static, ()>,
}

impl<F: Future> Future for Timeout<F> {
    type Output = Result<F::Output, &'static str>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        match self.work.poll_unpin(context) {
            Poll::Ready(done) => Poll::Ready(Ok(done)),
            Poll::Pending => self.deadline.poll_unpin(context).map(|()| Err("timed out")),
        }
    }
}

pub struct Random;

impl rand::TryRng for Random {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(runtime::random() as u32)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(runtime::random())
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        bytes.fill_with(|| runtime::random() as u8);
        Ok(())
    }
}

/// Counts from a day before the boot, because openraft subtracts from times that may be just after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Instant(Duration);

const BOOT: Duration = Duration::from_secs(24 * 60 * 60);

impl From<Instant> for runtime::Instant {
    fn from(instant: Instant) -> Self {
        Self { since_boot: instant.0.saturating_sub(BOOT) }
    }
}

impl openraft::Instant for Instant {
    fn now() -> Self {
        Self(BOOT + runtime::now().since_boot)
    }

    fn checked_add(&self, time: Duration) -> Option<Self> {
        self.0.checked_add(time).map(Self)
    }

    fn checked_sub(&self, time: Duration) -> Option<Self> {
        self.0.checked_sub(time).map(Self)
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, time: Duration) -> Self {
        Self(self.0.saturating_add(time))
    }
}

impl Sub<Duration> for Instant {
    type Output = Self;

    fn sub(self, time: Duration) -> Self {
        Self(self.0.saturating_sub(time))
    }
}

impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, time: Duration) {
        *self = *self + time;
    }
}

impl SubAssign<Duration> for Instant {
    fn sub_assign(&mut self, time: Duration) {
        *self = *self - time;
    }
}
