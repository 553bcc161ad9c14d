//! How late 3,000 open-loop producers wake, on tokio's timer and on ours.

#![allow(clippy::disallowed_methods)]

use tallyfs_load::{Arrival, Arrivals, Rate, Timer, rng};

#[tokio::main]
async fn main() {
    for records_s in [500.0, 5_000.0, 50_000.0] {
        for (name, timer) in [("tokio", None), ("ours", Some(Timer::start()))] {
            let origin = runtime::now();
            let producers = (0..3000).map(|producer| {
                let (timer, rate) =
                    (timer.clone(), Rate { records_s: records_s / 3000.0, steps: Vec::new() });
                runtime::Task::spawn(async move {
                    let mut lateness = Vec::new();
                    for due in Arrivals::new(Arrival::Poisson, rate, 0.1..3.0, rng(1, &[producer])) {
                        match &timer {
                            Some(timer) => timer.sleep_until(origin + due).await,
                            None => runtime::sleep_until(origin + due).await,
                        }
                        lateness.push((origin + due).elapsed());
                    }
                    lateness
                })
            });
            let mut lateness = futures::future::join_all(producers).await.concat();
            lateness.sort();
            let [p50, p99] = [50, 99].map(|percent| lateness[lateness.len() * percent / 100]);
            println!("{records_s:6} records/s  {name:5}  p50 {p50:.2?}  p99 {p99:.2?}");
        }
    }
}
