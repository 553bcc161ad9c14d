//! Estimating how many bytes a second the server's processors could append, from the CPU time that it uses. No IO.
//!
//! A disk's estimate says nothing of the work of receiving and forwarding, which is the limit where disks are fast. CPU
//! time doesn't grow in step with the load, since batches grow too, and fewer bytes need a wake-up or a sync of their
//! own. It grows about as the square root, so a server that is half busy can do four times as much.

use std::time::Duration;

use protocol::messages::heartbeat::DiskReport;
use runtime::Instant;

/// A shorter sample would be thrown by bytes that are received in one, and synced in the next.
const SAMPLE_TIME_MIN: Duration = Duration::from_millis(500);
/// At a lower rate, the CPU time may well be for something else, such as reads.
const BYTES_PER_SECOND_MIN: f64 = 8e6;
/// A sample is forgotten after this long, since the cost of a byte changes with the size of the records.
const SAMPLE_AGE_MAX: Duration = Duration::from_secs(60);

/// What the process has done since it started.
#[derive(Clone, Copy)]
pub(crate) struct Usage {
    pub at: Instant,
    pub appended_bytes: u64,
    pub cpu_time: Duration,
}

pub(crate) struct CpuCapacity {
    cpu_count: usize,
    previous: Option<Usage>,
    /// The recent sample with the highest rate, which leaves the least to extrapolate.
    busiest: Option<Sample>,
}

#[derive(Clone, Copy)]
struct Sample {
    at: Instant,
    bytes_per_second: f64,
    /// The share of the processors' time that the process used.
    busy_share: f64,
}

impl CpuCapacity {
    pub fn new(cpu_count: usize) -> Self {
        Self { cpu_count, previous: None, busiest: None }
    }

    pub fn handle_usage(&mut self, usage: Usage) {
        let previous = *self.previous.get_or_insert(usage);
        let elapsed = usage.at - previous.at;
        if elapsed < SAMPLE_TIME_MIN {
            return;
        }
        self.previous = Some(usage);
        self.busiest.take_if(|busiest| usage.at - busiest.at >= SAMPLE_AGE_MAX);
        let bytes_per_second =
            (usage.appended_bytes - previous.appended_bytes) as f64 / elapsed.as_secs_f64();
        if bytes_per_second >= self.busiest.map_or(BYTES_PER_SECOND_MIN, |busiest| busiest.bytes_per_second) {
            let busy_cpus = usage.cpu_time.saturating_sub(previous.cpu_time).div_duration_f64(elapsed);
            let busy_share = (busy_cpus / self.cpu_count as f64).min(1.0);
            self.busiest = Some(Sample { at: usage.at, bytes_per_second, busy_share });
        }
    }

    /// In bytes a second, for all the disks together.
    fn estimate(&self) -> Option<u64> {
        self.busiest.map(|sample| (sample.bytes_per_second / sample.busy_share.powi(2)) as u64)
    }

    /// Lowers each disk's capacity to its part of the processors'. A disk that hasn't been measured stays so.
    pub fn limit(&self, disks: &mut [DiskReport]) {
        let Some(each) = self.estimate().and_then(|all| all.checked_div(disks.len() as u64)) else { return };
        for capacity in disks.iter_mut().filter_map(|disk| disk.capacity_bytes_per_second.as_mut()) {
            *capacity = each.min(*capacity);
        }
    }
}

#[cfg(test)]
mod tests {
    use protocol::DiskId;
    use protocol::messages::heartbeat::DiskHealth;

    use super::*;

    const MB: u64 = 1_000_000;

    /// A server with four processors, after some spells of load: their milliseconds, MB a second and busy processors.
    fn after(spells: &[(u64, u64, f64)]) -> CpuCapacity {
        let mut capacity = CpuCapacity::new(4);
        let mut usage = Usage { at: Instant::BOOT, appended_bytes: 0, cpu_time: Duration::from_secs(9) };
        capacity.handle_usage(usage);
        for &(ms, rate, busy_cpus) in spells {
            usage.at = usage.at + Duration::from_millis(ms);
            usage.appended_bytes += rate * MB * ms / 1000;
            usage.cpu_time += Duration::from_millis(ms).mul_f64(busy_cpus);
            capacity.handle_usage(usage);
        }
        capacity
    }

    #[test]
    fn the_busiest_recent_sample_decides() {
        let cases: &[(&str, &[_], _)] = &[
            ("saturated", &[(1000, 250, 4.0)], Some(250)),
            ("over its quota", &[(1000, 250, 5.0)], Some(250)),
            ("half busy", &[(1000, 60, 2.0)], Some(240)),
            ("idle", &[(1000, 0, 0.01)], None),
            ("busy with reads", &[(1000, 2, 3.0)], None),
            ("too soon to say", &[(250, 250, 4.0)], None),
            ("received, then synced", &[(250, 0, 4.0), (250, 120, 0.0)], Some(240)),
            ("a higher load", &[(1000, 10, 0.25), (1000, 250, 4.0)], Some(250)),
            ("a lower load", &[(1000, 250, 4.0), (1000, 10, 0.25)], Some(250)),
            ("smaller records for a minute", &[(1000, 250, 4.0), (60_000, 50, 4.0)], Some(50)),
            ("idle for a minute", &[(1000, 250, 4.0), (60_000, 0, 0.01)], None),
        ];
        for (name, spells, expected) in cases {
            assert_eq!(after(spells).estimate().map(|it| it / MB), *expected, "{name}");
        }
    }

    #[test]
    fn disks_share_the_processors_and_none_is_raised() {
        let report = |capacity: Option<u64>| DiskReport {
            disk: DiskId(1),
            device: 0,
            health: DiskHealth::Healthy,
            total_bytes: 0,
            free_bytes: 0,
            append_bytes_per_second: 0,
            capacity_bytes_per_second: capacity.map(|it| it * MB),
            append_latency: Duration::ZERO,
            damaged: Vec::new(),
            stalled: false,
        };
        for (busy_cpus, expected) in [(4.0, [Some(100), Some(40), None]), (0.0, [Some(900), Some(40), None])]
        {
            let mut disks = [Some(900), Some(40), None].map(report);
            after(&[(1000, 300, busy_cpus)]).limit(&mut disks);
            assert_eq!(disks.map(|disk| disk.capacity_bytes_per_second.map(|it| it / MB)), expected);
        }
    }
}
