//! How long to leave between two entries of consumers' steps, so that many consumers share few entries.

use std::time::Duration;

use protocol::messages::consumers::ConsumerId;
use runtime::Instant;
use rustc_hash::FxHashMap;

/// A few consumers cost the log little, and so hardly wait.
const INTERVAL_PER_CONSUMER: Duration = Duration::from_micros(100);
const CROWD_MIN: usize = 32;
const INTERVAL_MAX: Duration = Duration::from_millis(40);
/// A consumer counts for this long after a step, or up to twice that.
const MEMORY: Duration = Duration::from_secs(1);
/// A consumer whose steps come closer together than this is working through a backlog, and each wait would slow it.
const BUSY_GAP: Duration = Duration::from_millis(100);
/// One that keeps up may commit a few batches close together by chance.
const BUSY_STEPS_MIN: u32 = 4;

#[derive(Default)]
pub(super) struct Pacing {
    /// Each recent consumer's last step, and how many in a row came close after the one before.
    recent: FxHashMap<ConsumerId, (Instant, u32)>,
    pruned_at: Option<Instant>,
}

impl Pacing {
    /// Gives whether the step should go without waiting for others.
    pub fn handle_step(&mut self, consumer: ConsumerId, now: Instant) -> bool {
        if self.pruned_at.is_none_or(|at| now - at >= MEMORY) {
            self.pruned_at = Some(now);
            self.recent.retain(|_, (last, _)| now - *last < MEMORY);
        }
        let busy = self.recent.get(&consumer).filter(|(last, _)| now - *last < BUSY_GAP);
        let streak = busy.map_or(0, |(_, streak)| streak.saturating_add(1));
        self.recent.insert(consumer, (now, streak));
        streak >= BUSY_STEPS_MIN
    }

    pub fn interval(&self) -> Duration {
        let crowd = self.recent.len().saturating_sub(CROWD_MIN);
        (INTERVAL_PER_CONSUMER * crowd as u32).min(INTERVAL_MAX)
    }
}

#[test]
fn only_a_crowd_waits_and_not_a_consumer_with_a_backlog() {
    let at = |millis| Instant::BOOT + Duration::from_millis(millis);
    let mut pacing = Pacing::default();
    assert!(!(0..32).any(|id| pacing.handle_step(ConsumerId(id), at(0))));
    assert_eq!(pacing.interval(), Duration::ZERO);
    assert!(!(0..1000).any(|id| pacing.handle_step(ConsumerId(id), at(500))));
    assert_eq!(pacing.interval(), INTERVAL_MAX);
    let hurries = [700, 750, 800, 850, 900].map(|millis| pacing.handle_step(ConsumerId(0), at(millis)));
    assert_eq!(hurries, [false, false, false, false, true]);
    assert!(!pacing.handle_step(ConsumerId(0), at(2000)));
    assert_eq!(pacing.interval(), Duration::ZERO);
}
