//! Congestion control for one client's calls to the leader, as in TCP.
//!
//! A client makes a call for each file that is in trouble, and the leader answers in order of arrival. If the calls of all
//! clients take it longer than a timeout, every answer comes too late, and the retries keep it so. So a client makes
//! fewer calls when answers are late. After a timeout it makes one at a time, gives each longer, and makes more again only
//! as answers come in time.

use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use runtime::Instant;
use tokio::sync::Notify;

pub(crate) const TIMEOUT_MIN: Duration = Duration::from_secs(1);
const TIMEOUT_MAX: Duration = Duration::from_secs(8);
/// The timeout is at least this many times the latest delay.
const HEADROOM: u32 = 3;
/// An answer that is no later than this shows that the leader has time to spare. It is well short of a timeout, since
/// a leader with a longer queue is late with servers' heartbeats too, and then can't give out the leases that clients wait for.
const PROMPT_DELAY: Duration = Duration::from_millis(250);
/// Late answers leave a window this wide, since their cause may be a long link or a slow disk, which fewer calls
/// wouldn't help.
const LATE_CALLS_MAX: f64 = 4.0;
/// The window of a client that has met no trouble, which is more than a leader would let it have in flight.
const CALLS_MAX: f64 = 65_536.0;
/// The window while there is no leader, so that the next one doesn't get all of a client's waiting calls at once.
const LEADERLESS_CALLS_MAX: f64 = 16.0;

/// How many calls may be in flight, and how long each may take.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Allowance {
    calls_max: f64,
    timeout: Duration,
}

/// What an attempt has shown of the leader.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Signal {
    /// It answered after this long, not counting what a long poll may wait.
    Answered(Duration),
    /// It didn't answer within this limit.
    TimedOut(Duration),
    /// Several attempts in a row have found no leader.
    Absent,
}

impl Allowance {
    const INITIAL: Self = Self { calls_max: CALLS_MAX, timeout: TIMEOUT_MIN };

    fn after(self, signal: Signal) -> Self {
        let (calls_max, timeout) = match signal {
            // Calls that time out together had the same limit, so they double it only once.
            Signal::TimedOut(limit) => (1.0, self.timeout.max(2 * limit)),
            Signal::Absent => (self.calls_max.min(LEADERLESS_CALLS_MAX), self.timeout),
            Signal::Answered(delay) => {
                let calls_max = match self.calls_max {
                    calls_max if delay <= PROMPT_DELAY => calls_max + 1.0,
                    calls_max if calls_max < LATE_CALLS_MAX => {
                        (calls_max + 1.0 / calls_max).min(LATE_CALLS_MAX)
                    }
                    calls_max => (calls_max / 2.0).max(LATE_CALLS_MAX),
                };
                (calls_max, (self.timeout * 7 / 8).max(HEADROOM * delay))
            }
        };
        Self { calls_max: calls_max.clamp(1.0, CALLS_MAX), timeout: timeout.clamp(TIMEOUT_MIN, TIMEOUT_MAX) }
    }
}

/// Held by the call that is first, so that calls go on in the order in which they came.
type Line = tokio::sync::Mutex<()>;

pub(crate) struct Window {
    state: Mutex<State>,
    users: Line,
    background: Line,
    /// The heads of the other two lines take turns here. In one line, the calls with the longest timeouts would
    /// always be at its head, and the rest would time out before they got there.
    heads: Line,
    has_room: Notify,
}

struct State {
    allowance: Allowance,
    in_flight: usize,
    answer_count: u64,
}

/// A place in the window, for one attempt and the back-off after it.
pub(crate) struct Slot<'a>(&'a Window);

impl Default for Window {
    fn default() -> Self {
        let state = Mutex::new(State { allowance: Allowance::INITIAL, in_flight: 0, answer_count: 0 });
        let [users, background, heads] = Default::default();
        Self { state, users, background, heads, has_room: Notify::new() }
    }
}

impl Window {
    /// A place for a call that a user is waiting on, unless `deadline` comes first.
    pub async fn enter_by(&self, deadline: Instant) -> Option<Slot<'_>> {
        runtime::timeout_at(deadline, self.enter(&self.users)).await.ok()
    }

    /// A place for a background call. It waits past `deadline` for as long as the leader answers other calls, since it
    /// would only be made again, from the back of the line.
    pub async fn enter_in_background(&self, mut deadline: Instant) -> Option<Slot<'_>> {
        let mut entering = pin!(self.enter(&self.background));
        loop {
            let answer_count = self.state.lock().answer_count;
            if let Ok(slot) = runtime::timeout_at(deadline, &mut entering).await {
                return Some(slot);
            }
            if self.state.lock().answer_count == answer_count {
                return None;
            }
            deadline = runtime::now() + TIMEOUT_MAX;
        }
    }

    async fn enter(&self, line: &Line) -> Slot<'_> {
        let _head_of_line = line.lock().await;
        let _next_to_enter = self.heads.lock().await;
        loop {
            if let Some(slot) = self.try_enter() {
                return slot;
            }
            runtime::cover("a call waits for room in the client's window");
            self.has_room.notified().await;
        }
    }

    fn try_enter(&self) -> Option<Slot<'_>> {
        let mut state = self.state.lock();
        ((state.in_flight + 1) as f64 <= state.allowance.calls_max).then(|| {
            state.in_flight += 1;
            Slot(self)
        })
    }

    /// How long the next attempt may take.
    pub fn timeout(&self) -> Duration {
        self.state.lock().allowance.timeout
    }

    pub fn handle(&self, signal: Signal) {
        let mut state = self.state.lock();
        state.allowance = state.allowance.after(signal);
        state.answer_count += u64::from(matches!(signal, Signal::Answered(_)));
        self.has_room.notify_one();
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.0.state.lock().in_flight -= 1;
        self.0.has_room.notify_one();
    }
}

#[test]
fn timeouts_narrow_the_window_and_answers_widen_it_by_how_prompt_they_are() {
    let [prompt, slow, late] = [10, 500, 2000].map(|millis| Signal::Answered(Duration::from_millis(millis)));
    let timed_out = |seconds| Signal::TimedOut(Duration::from_secs(seconds));
    let cases: [(&[Signal], f64, u64); 8] = [
        (&[prompt], CALLS_MAX, 1000),
        (&[Signal::Absent], 16.0, 1000),
        (&[timed_out(1), timed_out(1), Signal::Absent], 1.0, 2000),
        (&[timed_out(1), timed_out(2), timed_out(4), timed_out(8)], 1.0, 8000),
        (&[timed_out(1), prompt], 2.0, 1750),
        (&[timed_out(1), slow, slow], 2.5, 1531),
        (&[Signal::Absent, late], 8.0, 6000),
        (&[Signal::Absent, slow, slow, slow], 4.0, 1500),
    ];
    for (signals, calls_max, timeout_ms) in cases {
        let allowance = signals.iter().fold(Allowance::INITIAL, |allowance, signal| allowance.after(*signal));
        let found = (allowance.calls_max, allowance.timeout.as_millis() as u64);
        assert_eq!(found, (calls_max, timeout_ms), "{signals:?}");
    }
}
