//! How many chunks a concurrent lease is given, and when it is handed over for want of more (W1).
//!
//! A range that runs out with no leader stops its writers. What a range leaves unused is lost from the file's 2^32
//! indices. Rates are in bytes a second.

use std::time::Duration;

use protocol::ChunkSize;

use crate::Config;

/// A lease that ends early wastes the rest of its range, so none is given one for longer than this.
const RANGE_TIME_MAX: Duration = Duration::from_secs(600);

/// A range for a lease of this rate. It lasts for twice `age_limit`, and an idle one lasts through an election at
/// several times the rate that would have it split.
pub fn chunks_for(
    rate: u64,
    mean_disk_rate: f64,
    age_limit: Duration,
    lease_duration: Duration,
    size: ChunkSize,
    config: &Config,
) -> u32 {
    let until_rotation = rate as f64 * (2 * age_limit).min(RANGE_TIME_MAX).as_secs_f64();
    let surge_rate = 4.0 * config.balance.split_rate(mean_disk_rate);
    let through_election = (rate as f64).max(surge_rate) * lease_duration.as_secs_f64();
    let chunks = ((until_rotation + through_election) / f64::from(size.bytes())).ceil() as u32;
    chunks.clamp(2, config.chunk_allowance(size))
}

/// Whether a lease would use up its range before it expired, if the leader were lost now. Half of the range is used in
/// any case, since the largest may be too small for that.
pub fn is_running_out(used_bytes: u64, left_bytes: u64, rate: u64, lease_duration: Duration) -> bool {
    left_bytes <= used_bytes && left_bytes as f64 <= rate as f64 * lease_duration.as_secs_f64()
}
