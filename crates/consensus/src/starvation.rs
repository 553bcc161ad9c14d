//! Transferring leadership away from a member that is starved of CPU.
//!
//! Late timers alone would be the wrong sign: a flood of requests causes them too, and idle followers always look well.
//! So they only prompt a comparison, in which each member computes flat out and reports the CPU time that its process
//! got. Load can't lower that, so no client can cause an election this way.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use protocol::Addr;

use crate::StateMachine;
use crate::member::Member;
use crate::messages::{CpuShare, MeasureCpu};

/// The leader suspects starvation when a quarter of these timers fire late.
const TIMER_COUNT: usize = 20;
const TIMER_INTERVAL: Duration = Duration::from_millis(250);
const TIMER_LATENESS_MAX: Duration = Duration::from_millis(10);

/// A measurement ends at either limit. Both span several of the 100 ms periods in which CPU quotas are enforced.
const MEASURED_CPU_TIME: Duration = Duration::from_millis(250);
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// Measuring costs CPU time, so a leader that stays waits this long before it suspects starvation again.
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(20);

const STARVED_BELOW: CpuShare = CpuShare(200);
/// How many times the leader's share a successor must get. Members that are all short of CPU keep their leader.
const SUCCESSOR_ADVANTAGE: u32 = 4;

impl<M: StateMachine> Member<M> {
    pub async fn step_down_if_starved(&self) -> Infallible {
        loop {
            if !timers_are_late().await {
                continue;
            }
            let own = measure_cpu().await;
            let others = if own < STARVED_BELOW { self.measure_others().await } else { Vec::new() };
            for successor in successors(own, others) {
                runtime::cover("a starved leader transfers leadership");
                tracing::warn!(%successor, "this coordinator is starved of CPU, so it is transferring leadership");
                // A starved leader reads replies late, so none of its followers need seem to be answering heartbeats.
                self.step_down_for(&successor).await;
            }
            runtime::sleep(MEASUREMENT_INTERVAL).await;
        }
    }

    async fn measure_others(&self) -> Vec<(CpuShare, Addr)> {
        runtime::cover("a leader compares its share of CPU with the others'");
        let ask = async |addr: Addr| {
            let share =
                self.status_client.pool.call(&addr, &MeasureCpu, 3 * MEASUREMENT_TIMEOUT).await.ok()?;
            Some((share, addr))
        };
        let others = self.addrs().into_iter().filter(|addr| *addr != self.options.addr);
        join_all(others.map(ask)).await.into_iter().flatten().collect()
    }
}

async fn timers_are_late() -> bool {
    let mut late_count = 0;
    for _ in 0..TIMER_COUNT {
        let due = runtime::now() + runtime::jitter(TIMER_INTERVAL);
        runtime::sleep_until(due).await;
        late_count += usize::from(due.elapsed() > TIMER_LATENESS_MAX);
    }
    late_count >= TIMER_COUNT / 4
}

/// Keeps the process busy, without holding up its other tasks, and returns the share of a core that it got.
pub async fn measure_cpu() -> CpuShare {
    let began = runtime::now();
    let used_before = runtime::cpu_time();
    let used = || runtime::cpu_time() - used_before;
    while used() < MEASURED_CPU_TIME && began.elapsed() < MEASUREMENT_TIMEOUT {
        runtime::yield_now().await;
    }
    CpuShare((used().div_duration_f64(began.elapsed()).min(1.0) * 1000.0) as u32)
}

/// The members that are worth an election, best first.
fn successors(own: CpuShare, mut others: Vec<(CpuShare, Addr)>) -> Vec<Addr> {
    others.retain(|(share, _)| share.0 > own.0 * SUCCESSOR_ADVANTAGE);
    others.sort();
    others.into_iter().rev().map(|(_, addr)| addr).collect()
}
