//! Finding out how much CPU this process can get. Tasks wouldn't do for that, since their threads may be waiting for locks.

use std::thread;
use std::time::Duration;

use super::Linux;
use crate::Clock;

pub async fn burn_cpu(threads: usize, time: Duration) -> Option<f64> {
    let (sender, cores) = tokio::sync::oneshot::channel();
    thread::Builder::new().spawn(move || sender.send(measure(threads, time))).ok()?;
    cores.await.ok()?
}

fn measure(threads: usize, time: Duration) -> Option<f64> {
    let threads = threads.min(thread::available_parallelism().ok()?.get());
    let (began, used_before) = (Linux.now(), Linux.cpu_time());
    let spin = || while Linux.now() < began + time {};
    thread::scope(|scope| {
        for _ in 1..threads {
            thread::Builder::new().spawn_scoped(scope, spin).ok()?;
        }
        spin();
        Some((Linux.cpu_time() - used_before).div_duration_f64(Linux.now() - began))
    })
}
