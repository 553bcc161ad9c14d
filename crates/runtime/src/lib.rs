//! The only way to reach the outside: tasks, clock, randomness, network and disk.
//!
//! Every function here asks the thread's current [`Host`]. That is the real machine, under a tokio runtime,
//! unless a simulator has [`enter`]ed a host of its own. Code above this crate can't tell which.

mod backoff;
mod clock;
pub mod disk;
mod failure_detector;
mod host;
mod linux;
pub mod net;
mod task;

pub use backoff::Backoff;
pub use clock::{
    Clock, Elapsed, Instant, burn_cpu, cpu_time, now, rest_until, sleep, sleep_until, timeout, timeout_at,
    timeout_unpaused, wall_time,
};
pub use failure_detector::FailureDetector;
pub use host::{
    Entered, ExecutorId, Host, cover, enter, executor_id, jitter, random, random_below, worker_count,
};
pub use linux::{
    guard_look_ups_against_forks, move_heap_to_huge_pages, overflow_from, sleep_between_turns,
    wake_idle_overflow,
};
pub use task::{Task, on_disk_thread, spawn, spawn_on_disk_thread, with_panic_handler, yield_now};

/// The process is short of memory or of file descriptors, which says nothing about the disk or the peer that it was using.
pub fn is_resource_exhaustion(error: &std::io::Error) -> bool {
    const ENFILE: i32 = 23;
    const EMFILE: i32 = 24;
    error.kind() == std::io::ErrorKind::OutOfMemory || matches!(error.raw_os_error(), Some(ENFILE | EMFILE))
}
