//! A machine's monotonic and wall clocks, which drift and step against the simulation's true time.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use runtime::Instant;

use crate::timeline::{Event, EventId, Timeline};

const MILLION: u64 = 1_000_000;
const WALL_TIME_AT_START: Duration = Duration::from_secs(1_800_000_000);

pub(crate) struct Clock {
    timeline: Arc<Timeline>,
    setting: Mutex<Setting>,
}

struct Setting {
    /// The true time at which the clock showed `reading`.
    since: Duration,
    reading: Instant,
    /// Microseconds counted in a true second.
    rate: u64,
    wall_time_at_start: SystemTime,
}

impl Clock {
    pub fn new(timeline: Arc<Timeline>) -> Self {
        let setting = Setting {
            since: timeline.now(),
            reading: Instant::BOOT
                + timeline.random.time(Duration::from_secs(1)..=Duration::from_secs(100_000)),
            rate: MILLION,
            wall_time_at_start: SystemTime::UNIX_EPOCH + WALL_TIME_AT_START,
        };
        Self { timeline, setting: Mutex::new(setting) }
    }

    pub fn now(&self) -> Instant {
        let setting = self.setting.lock();
        setting.reading + scale(self.timeline.now() - setting.since, setting.rate, MILLION)
    }

    pub fn wall_time(&self) -> SystemTime {
        self.setting.lock().wall_time_at_start + self.timeline.now()
    }

    pub fn reboot(&self) {
        self.set(Instant::BOOT + Duration::from_secs(1));
    }

    pub fn set_drift(&self, parts_per_million: i64) {
        self.set(self.now());
        self.setting.lock().rate = MILLION.strict_add_signed(parts_per_million);
    }

    pub fn step_wall_time(&self, seconds: i64) {
        let (start, step) =
            (&mut self.setting.lock().wall_time_at_start, Duration::from_secs(seconds.unsigned_abs()));
        *start = if seconds < 0 { *start - step } else { *start + step };
    }

    fn set(&self, reading: Instant) {
        let mut setting = self.setting.lock();
        (setting.since, setting.reading) = (self.timeline.now(), reading);
    }

    pub fn sleep_until(self: &Arc<Self>, deadline: Instant) -> Sleep {
        Sleep { clock: self.clone(), deadline, event_id: None }
    }

    pub fn sleep(self: &Arc<Self>, time: Duration) -> Sleep {
        self.sleep_until(self.now() + time)
    }
}

fn scale(time: Duration, multiplier: u64, divisor: u64) -> Duration {
    let nanos = u64::try_from(time.as_nanos()).unwrap_or(u64::MAX);
    let whole = (nanos / divisor).saturating_mul(multiplier);
    Duration::from_nanos(whole.saturating_add(nanos % divisor * multiplier / divisor))
}

pub(crate) struct Sleep {
    clock: Arc<Clock>,
    deadline: Instant,
    event_id: Option<EventId>,
}

impl Sleep {
    fn cancel(&mut self) {
        if let Some(event_id) = self.event_id.take() {
            self.clock.timeline.cancel(event_id);
        }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        self.cancel();
        let left = self.deadline - self.clock.now();
        if left.is_zero() {
            return Poll::Ready(());
        }
        let true_left = scale(left, MILLION, self.clock.setting.lock().rate) + Duration::from_nanos(2);
        let timeline = &self.clock.timeline;
        self.event_id =
            Some(timeline.schedule(timeline.now() + true_left, Event::Wake(context.waker().clone())));
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.cancel();
    }
}
