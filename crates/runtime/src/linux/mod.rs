//! The real host: Linux, under a tokio runtime.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod admission;
mod burn;
mod direct;
mod disk;
mod disk_threads;
mod held_dirs;
mod huge_pages;
mod machine;
mod mounts;
mod movable_socket;
mod names;
mod net;
mod overflow;
mod turns;

use std::pin::pin;
use std::task::{Context, Waker};
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use rand::TryRng;
use rustix::time::{ClockId, clock_gettime};

pub use self::direct::{has_huge_pages, release_buffers};
pub use self::disk_threads::{on_thread_done, refused_threads, reserve_threads};
pub use self::huge_pages::move_heap_to_huge_pages;
pub use self::names::guard_look_ups_against_forks;
pub use self::overflow::{overflow_from, sleep_between_turns, wake_idle_overflow};
use crate::{Clock, Host, Instant};

pub(crate) struct Linux;

impl Host for Linux {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        overflow::spawn(task);
    }

    fn spawn_on_disk_thread(&self, task: BoxFuture<'static, ()>) {
        disk_threads::spawn(move || disk::block_on(task));
    }

    fn wake_later(&self, waker: &Waker) {
        // Its first poll hands the waker to the scheduler. Waking it here would rouse another thread.
        let _ = pin!(tokio::task::yield_now()).poll(&mut Context::from_waker(waker));
    }

    fn worker_count(&self) -> usize {
        overflow::worker_count()
    }

    fn executor_id(&self) -> Option<crate::ExecutorId> {
        tokio::runtime::Handle::try_current().ok().map(|handle| crate::ExecutorId(handle.id()))
    }

    fn random(&self) -> u64 {
        // Asking the kernel each time leaves no state for a forked child to share with its parent (S8).
        rand::rngs::SysRng.try_next_u64().expect("the kernel gives random bytes")
    }

    fn cover(&self, _name: &'static str) {}
}

impl Clock for Linux {
    fn now(&self) -> Instant {
        let time = clock_gettime(ClockId::Boottime);
        Instant { since_boot: Duration::new(time.tv_sec as u64, time.tv_nsec as u32) }
    }

    fn wall_time(&self) -> SystemTime {
        SystemTime::now()
    }

    fn cpu_time(&self) -> Duration {
        let time = clock_gettime(ClockId::ProcessCPUTime);
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }

    fn burn_cpu(&self, threads: usize, time: Duration) -> BoxFuture<'static, Option<f64>> {
        Box::pin(burn::burn_cpu(threads, time))
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(deadline - self.now()))
    }

    fn rest_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        overflow::rest().map_or_else(|| self.sleep_until(deadline), |rest| rest.until(deadline))
    }
}
