//! Estimating how many bytes a second the server's processors could append, from the CPU time that it uses. No IO.
//!
//! A disk's estimate says nothing of the work of receiving and forwarding, which is the limit where disks are fast. So the
//! server measures what a byte has lately cost in CPU time, and reports no more than its processors could pay for.

use std::time::Duration;

use protocol::messages::heartbeat::DiskReport;
use runtime::Instant;

/// A shorter sample would be thrown by bytes that are received in one, and synced in the next.
const SAMPLE_TIME_MIN: Duration = Duration::from_millis(500);
/// At a lower rate, the CPU time may well be for something else, such as reads.
const BYTES_PER_SECOND_MIN: f64 = 8e6;
/// The share of the processors that is put down to fixed costs. A light load has a wake-up and a sync for each record, and
/// so would make a server look slower than its busier equals.
const FIXED_SHARE: f64 = 0.1;
/// A sample's weight falls by a factor of e in this time.
const SAMPLE_FADES_IN: Duration = Duration::from_secs(10);
/// There is no estimate once the samples have faded to less than this, which takes about a minute.
const SAMPLED_BYTES_MIN: f64 = 4e6;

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
    /// The faded sum of the samples' bytes.
    bytes: f64,
    /// How long all the processors together would have taken over those bytes, without the fixed costs.
    seconds: f64,
}

impl CpuCapacity {
    pub fn new(cpu_count: usize) -> Self {
        Self { cpu_count, previous: None, bytes: 0.0, seconds: 0.0 }
    }

    pub fn handle_usage(&mut self, usage: Usage) {
        let previous = *self.previous.get_or_insert(usage);
        let elapsed = usage.at - previous.at;
        if elapsed < SAMPLE_TIME_MIN {
            return;
        }
        self.previous = Some(usage);
        let weight = (-elapsed.div_duration_f64(SAMPLE_FADES_IN)).exp();
        self.bytes *= weight;
        self.seconds *= weight;

        let bytes = (usage.appended_bytes - previous.appended_bytes) as f64;
        if bytes >= BYTES_PER_SECOND_MIN * elapsed.as_secs_f64() {
            let busy_cpus = usage.cpu_time.saturating_sub(previous.cpu_time).div_duration_f64(elapsed);
            let busy_share = (busy_cpus / self.cpu_count as f64).clamp(FIXED_SHARE, 1.0);
            self.bytes += bytes;
            self.seconds += elapsed.as_secs_f64() * (busy_share - FIXED_SHARE) / (1.0 - FIXED_SHARE);
        }
    }

    /// In bytes a second, for all the disks together.
    fn estimate(&self) -> Option<u64> {
        (self.bytes >= SAMPLED_BYTES_MIN && self.seconds > 0.0)
            .then(|| (self.bytes / self.seconds).round() as u64)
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
    fn the_estimate_is_what_the_processors_could_pay_for() {
        let cases: &[(&str, &[_], _)] = &[
            ("saturated", &[(1000, 250, 4.0)], Some(250)),
            ("over its quota", &[(1000, 250, 5.0)], Some(250)),
            ("half of the way", &[(1000, 125, 2.2)], Some(250)),
            ("only fixed costs", &[(1000, 20, 0.3)], None),
            ("busy with reads", &[(1000, 2, 3.0)], None),
            ("too soon to say", &[(250, 250, 4.0)], None),
            ("received, then synced", &[(250, 0, 4.4), (250, 250, 0.0)], Some(250)),
            ("a cold start", &[(60_000, 0, 0.01), (500, 250, 4.0)], Some(250)),
            ("a pause", &[(1000, 250, 4.0), (20_000, 0, 0.01)], Some(250)),
            ("idle for a minute", &[(1000, 250, 4.0), (60_000, 0, 0.01)], None),
            ("one slow second", &[(10_000, 250, 4.0), (1000, 50, 4.0)], Some(230)),
            ("smaller records for good", &[(1000, 250, 4.0), (60_000, 50, 4.0)], Some(50)),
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
