//! Records the latency of repeated operations, and gives percentiles for any span of time afterwards.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use runtime::Instant;

/// When each operation began, and how long it took.
#[derive(Clone, Default)]
pub struct LatencyRecorder(Arc<Mutex<Vec<(Instant, Duration)>>>);

impl LatencyRecorder {
    pub async fn time<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let began = runtime::now();
        let done = work.await?;
        self.0.lock().push((began, began.elapsed()));
        Ok(done)
    }

    pub fn all(&self) -> Latencies {
        self.those(|_| true)
    }

    /// The latencies of the operations that were under way at some moment of one of the spans.
    pub fn during(&self, spans: &[Range<Instant>]) -> Latencies {
        self.those(|&(began, took)| spans.iter().any(|span| began < span.end && span.start <= began + took))
    }

    fn those(&self, counts: impl Fn(&(Instant, Duration)) -> bool) -> Latencies {
        let mut times: Vec<_> = self.0.lock().iter().filter(|it| counts(it)).map(|(_, took)| *took).collect();
        times.sort_unstable();
        Latencies(times)
    }
}

pub struct Latencies(Vec<Duration>);

impl Latencies {
    pub fn count(&self) -> usize {
        self.0.len()
    }
}

impl fmt::Display for Latencies {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(last) = self.0.len().checked_sub(1) else { return f.write_str("none") };
        let [p50, p99, most] =
            [50, 99, 100].map(|percent| self.0[(last * percent).div_ceil(100)].as_secs_f64() * 1e3);
        write!(f, "p50 {p50:.1} ms, p99 {p99:.1} ms, max {most:.0} ms, of {}", self.0.len())
    }
}
