//! Detects a busy lease that is under backpressure.
//!
//! A server applies backpressure by not reading a connection, which delays every file on that connection. So a lease
//! that is both busy and slow moves to another connection, and leaves the usual one to the quiet files.

use std::time::Duration;

use protocol::Offset;
use runtime::Instant;

use crate::Config;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// How long a lease stays on the other connection. Each move waits for the lease's requests to be answered, so moves
/// are kept rare.
const STAY_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default)]
pub struct Flood {
    /// The commit mark and the time at the start of this sample. The mark's growth shows what all of the lease's
    /// writers are sending, in any client.
    sample_began: Option<(Offset, Instant)>,
    grew_fast: bool,
    last_seen: Option<Instant>,
}

impl Flood {
    pub fn is_on(&self, now: Instant) -> bool {
        self.last_seen.is_some_and(|seen| now - seen < STAY_DURATION)
    }

    /// What a lease's successor starts with. It takes a new sample, since the gap in offsets between two leases isn't
    /// growth.
    pub fn for_next_lease(self) -> Self {
        Self { sample_began: None, ..self }
    }

    pub fn handle_reply(
        &mut self,
        commit: Offset,
        sent: Instant,
        wire_bytes: usize,
        now: Instant,
        config: &Config,
    ) {
        let (from, since) = *self.sample_began.get_or_insert((commit, now));
        let samples = (now - since).div_duration_f64(SAMPLE_INTERVAL);
        let grows_fast =
            commit.0.saturating_sub(from.0) as f64 > config.flood_bytes as f64 * samples.max(1.0);
        if samples >= 1.0 {
            (self.sample_began, self.grew_fast) = (Some((commit, now)), grows_fast);
        }
        let is_busy = grows_fast || self.grew_fast || wire_bytes > config.flood_bytes;
        if is_busy && now - sent >= config.stall_timeout {
            self.last_seen = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a file is set apart after two seconds of answers that each took `took_ms`.
    fn is_flood(bytes_per_second: u64, took_ms: u64) -> bool {
        let at = |millis| Instant::BOOT + Duration::from_millis(millis);
        let mut flood = Flood::default();
        for sent_ms in (0..2000).step_by(100) {
            let commit = Offset(bytes_per_second * sent_ms / 1000);
            flood.handle_reply(commit, at(sent_ms), 0, at(sent_ms + took_ms), &Config::default());
        }
        flood.is_on(at(2000 + took_ms))
    }

    #[test]
    fn only_a_file_that_is_both_busy_and_slow_is_set_apart() {
        assert!(is_flood(5_000_000, 500));
        assert!(!is_flood(5_000_000, 5));
        assert!(!is_flood(200_000, 500));
    }
}
