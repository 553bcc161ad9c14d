//! How long each replica takes to sync a lease's batches, by which the coordinator tells which disks are slow.

use std::time::Duration;

#[derive(Default)]
pub(super) struct DelayMeter {
    /// For each replica, how many batches have been timed, and the sum of the fourth powers of their times in seconds.
    replicas: [(u32, f64); 3],
}

impl DelayMeter {
    pub fn record(&mut self, slot: usize, time: Duration) {
        let (batches, sum) = &mut self.replicas[slot];
        *batches = batches.saturating_add(1);
        *sum += time.as_secs_f64().powi(4);
    }

    /// Returns how many batches there have been since the last call, and each replica's delay. The fourth power makes a
    /// few stalls show, where a mean would hide them.
    pub fn take(&mut self) -> (u32, [Duration; 3]) {
        let replicas = std::mem::take(&mut self.replicas);
        let delay = |(batches, sum): (u32, f64)| (sum / f64::from(batches.max(1))).powf(0.25);
        let batches = replicas.iter().map(|(batches, _)| *batches).max().unwrap_or(0);
        (batches, replicas.map(|replica| Duration::from_secs_f64(delay(replica))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_stall_in_a_hundred_batches_shows_in_the_delay_of_its_replica_alone() {
        let mut meter = DelayMeter::default();
        for batch in 0..100 {
            meter.record(0, Duration::from_millis(2));
            meter.record(1, Duration::from_millis(if batch == 0 { 200 } else { 2 }));
        }
        let (batches, delays) = meter.take();
        assert_eq!((batches, delays.map(|delay| (delay.as_micros() + 500) / 1000)), (100, [2, 63, 0]));
        assert_eq!(meter.take(), (0, [Duration::ZERO; 3]));
    }
}
