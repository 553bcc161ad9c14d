//! Giving the memory that a chunkserver has freed back to the kernel.
//!
//! Faulting freed pages in again costs a tenth more CPU. So they are kept for a few seconds, and a busy server keeps them all,
//! in huge pages. They can come to half as much as is in use, so a server that is past its budget keeps none.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ffi::c_long;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use mimalloc::sys::mi_option_purge_delay;
use runtime::Instant;

/// How often the server's memory is compared with its budget, and how often spare memory goes back while it is past that.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// How often free memory goes back otherwise. The allocator does that about as often by itself, while it is busy.
const PURGE_INTERVAL: Duration = Duration::from_secs(4);
/// How often a thread that has work frees its heap's unused pages. A disk thread that has none does so by exiting.
const HEAP_INTERVAL: Duration = Duration::from_secs(2);

/// A server is busy while it uses this much CPU time between two checks.
const BUSY_CPU_TIME: Duration = Duration::from_millis(100);
/// A busy server's allocator waits this long before it gives free memory back. It must still note what it could give back.
const BUSY_PURGE_DELAY_MS: c_long = 3_600_000;
/// How much of the time between two checks may go on moving the heap to huge pages.
const MOVING_TIME_MAX: Duration = Duration::from_millis(20);

static IS_PAST_BUDGET: AtomicBool = AtomicBool::new(false);

/// The allocator gives unused memory back only while it is being asked for more, so a server that fell idle would
/// keep all that it needed at its busiest.
pub async fn keep_returning(budget_bytes: u64) -> Infallible {
    let usual_delay_ms = mimalloc::option_get(mi_option_purge_delay);
    let mut purged_at = runtime::now();
    let mut cpu_time = runtime::cpu_time();
    let mut moved = BTreeSet::new();
    loop {
        runtime::sleep(CHECK_INTERVAL).await;
        let is_past_budget = monitor::resident_bytes().is_some_and(|bytes| bytes > budget_bytes);
        IS_PAST_BUDGET.store(is_past_budget, Ordering::Relaxed);
        let earlier_cpu_time = std::mem::replace(&mut cpu_time, runtime::cpu_time());
        if !is_past_budget && cpu_time - earlier_cpu_time >= BUSY_CPU_TIME {
            purged_at = runtime::now();
            mimalloc::option_set(mi_option_purge_delay, BUSY_PURGE_DELAY_MS);
            let moving = runtime::on_disk_thread(async move {
                runtime::move_heap_to_huge_pages(&mut moved, MOVING_TIME_MAX);
                moved
            });
            moved = moving.await;
            continue;
        }
        // Giving a part of a huge page back splits it.
        moved.clear();
        if is_past_budget || purged_at.elapsed() >= PURGE_INTERVAL {
            purged_at = runtime::now();
            runtime::disk::release_buffers();
            // They would otherwise sleep on heaps whose blocks other threads have since freed.
            runtime::wake_idle_overflow();
            mimalloc::collect(true);
        }
        mimalloc::option_set(mi_option_purge_delay, if is_past_budget { 0 } else { usual_delay_ms });
    }
}

/// Each thread has a heap of its own, whose free pages no other thread can give back. A disk thread that is needed
/// only now and then doesn't exit.
pub fn collect_own_heap() {
    thread_local! {
        static COLLECTED_AT: Cell<Instant> = const { Cell::new(Instant::BOOT) };
    }
    let interval = if IS_PAST_BUDGET.load(Ordering::Relaxed) { CHECK_INTERVAL } else { HEAP_INTERVAL };
    let now = runtime::now();
    if now >= COLLECTED_AT.get() + interval {
        COLLECTED_AT.set(now);
        mimalloc::collect(false);
    }
}
