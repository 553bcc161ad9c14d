//! When a gateway has been away, so that its clients may have given up on it without its seeing that.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::topics::RegisterGateway;
use runtime::Instant;

const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// A process whose timer hasn't run for this long has been paused.
const PAUSE_MIN: Duration = Duration::from_secs(1);
/// TCP retransmits at least this often.
const BACKOFF_MAX: Duration = Duration::from_secs(120);
const GAPS_MAX: usize = 16;

/// A gateway's pauses, and the lapses of its registration if it has one.
pub struct Absences(Mutex<State>);

struct State {
    pauses: Gaps,
    lapses: Gaps,
}

/// The times for which something that should be renewed wasn't.
struct Gaps {
    timeout: Duration,
    renewed: Option<Instant>,
    /// Oldest first.
    ended: VecDeque<Range<Instant>>,
}

impl Gaps {
    fn new(timeout: Duration, renewed: Option<Instant>) -> Self {
        Self { timeout, renewed, ended: VecDeque::new() }
    }

    fn renew(&mut self, as_of: Instant, now: Instant) {
        self.ended.extend(self.current(now));
        self.renewed = Some(as_of);
        if self.ended.len() > GAPS_MAX
            && let Some(oldest) = self.ended.pop_front()
        {
            self.ended[0].start = oldest.start;
        }
    }

    fn current(&self, now: Instant) -> Option<Range<Instant>> {
        self.renewed.filter(|renewed| now - *renewed >= self.timeout).map(|renewed| renewed..now)
    }

    /// Those that have reached `time` or begun after it.
    fn since(&self, time: Instant, now: Instant) -> impl Iterator<Item = Range<Instant>> {
        self.ended.iter().cloned().chain(self.current(now)).filter(move |gap| time <= gap.end)
    }

    /// What was sent in a gap may still be in TCP's back-off for about as long again.
    fn earliest_send(&self, last_heard: Instant, now: Instant) -> Instant {
        let may_hold_requests = |gap: &Range<Instant>| {
            gap.end - last_heard.max(gap.start) >= self.timeout
                && now - gap.end <= (2 * (gap.end - gap.start)).min(BACKOFF_MAX)
        };
        self.since(last_heard, now).find(may_hold_requests).map_or(now, |gap| gap.start.max(last_heard))
    }
}

impl Absences {
    /// Watches for pauses, for as long as the result is held.
    pub fn watch() -> Arc<Self> {
        let pauses = Gaps::new(PAUSE_MIN, Some(runtime::now()));
        let absences =
            Arc::new(Self(Mutex::new(State { pauses, lapses: Gaps::new(RegisterGateway::TIMEOUT, None) })));
        let watched = Arc::downgrade(&absences);
        runtime::spawn(async move {
            while let Some(absences) = watched.upgrade() {
                let now = runtime::now();
                absences.0.lock().pauses.renew(now, now);
                drop(absences);
                runtime::sleep(TICK_INTERVAL).await;
            }
        });
        absences
    }

    /// The leader has answered a registration that was `sent` then.
    pub fn handle_registered(&self, sent: Instant) {
        self.0.lock().lapses.renew(sent, runtime::now());
    }

    /// When a connection that has just been accepted may have been made. The kernel goes on taking them during a pause.
    pub fn earliest_connect(&self) -> Instant {
        let (now, state) = (runtime::now(), self.0.lock());
        let latest = state.pauses.current(now).or_else(|| state.pauses.ended.back().cloned());
        latest.filter(|pause| now - pause.end < 2 * TICK_INTERVAL).map_or(now, |pause| pause.start)
    }

    /// When a request that has just been read may have been sent, given when its connection was last known to be in use.
    pub fn earliest_send(&self, last_heard: Instant) -> Instant {
        let (now, state) = (runtime::now(), self.0.lock());
        state.pauses.earliest_send(last_heard, now).min(state.lapses.earliest_send(last_heard, now))
    }

    pub(super) fn has_any_since(&self, time: Instant, now: Instant) -> bool {
        let state = self.0.lock();
        state.pauses.since(time, now).chain(state.lapses.since(time, now)).next().is_some()
    }
}

#[test]
fn a_request_is_dated_back_only_if_its_connection_was_silent_through_a_recent_gap() {
    let at = |seconds| Instant::BOOT + Duration::from_secs(seconds);
    let mut gaps = Gaps::new(Duration::from_secs(3), Some(at(10)));
    assert_eq!(gaps.earliest_send(at(1), at(12)), at(12));
    assert_eq!(gaps.earliest_send(at(1), at(15)), at(10));
    assert_eq!(gaps.earliest_send(at(14), at(15)), at(15));
    (20..=50).for_each(|second| gaps.renew(at(second), at(second)));
    assert_eq!(gaps.earliest_send(at(12), at(40)), at(12));
    assert_eq!(gaps.earliest_send(at(12), at(41)), at(41));
    assert_eq!(gaps.earliest_send(at(21), at(30)), at(30));
}
