//! Sleeping more finely than tokio does.

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use parking_lot::Mutex;
use runtime::{Instant, Task};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;

/// Tokio's timers fire a millisecond or two late. Latency counts from the intended send time, so that would be
/// charged to the system, and is more than a whole append takes. This uses a timer of the kernel's, which the runtime
/// polls along with its sockets, so that no thread has to wake another.
#[derive(Clone)]
pub struct Timer {
    shared: Arc<Shared>,
    _ringing: Arc<Task>,
}

struct Shared {
    /// It is set for the earliest sleeper, under the lock of `sleepers`.
    alarm: AsyncFd<OwnedFd>,
    sleepers: Mutex<Sleepers>,
}

#[derive(Default)]
struct Sleepers {
    by_deadline: BTreeMap<(Instant, u64), oneshot::Sender<()>>,
    arrivals: u64,
}

impl Timer {
    /// It must be called within a runtime.
    #[allow(unsafe_code)]
    pub fn start() -> Self {
        let alarm = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC);
        let alarm = alarm.expect("the kernel gives a timer");
        // SAFETY: an `OwnedFd` stays open, and is the same descriptor, for as long as it is owned.
        let alarm = unsafe { AsyncFd::register(alarm) }.expect("a timer can be polled");
        let shared = Arc::new(Shared { alarm, sleepers: Mutex::default() });
        Self { _ringing: Arc::new(Task::spawn(shared.clone().ring())), shared }
    }

    pub async fn sleep_until(&self, deadline: Instant) {
        if deadline > runtime::now() {
            _ = self.shared.add_sleeper(deadline).await;
        }
    }
}

impl Shared {
    fn add_sleeper(&self, deadline: Instant) -> oneshot::Receiver<()> {
        let (bell, rung) = oneshot::channel();
        let Sleepers { by_deadline, arrivals } = &mut *self.sleepers.lock();
        if by_deadline.keys().next().is_none_or(|first| deadline < first.0) {
            self.set_alarm(deadline);
        }
        *arrivals += 1;
        by_deadline.insert((deadline, *arrivals), bell);
        rung
    }

    async fn ring(self: Arc<Self>) {
        while let Ok(mut ready) = self.alarm.readable().await {
            ready.clear_ready();
            let (by_deadline, now) = (&mut self.sleepers.lock().by_deadline, runtime::now());
            while let Some(due) = by_deadline.first_entry().filter(|first| first.key().0 <= now) {
                _ = due.remove().send(());
            }
            if let Some((deadline, _)) = by_deadline.keys().next() {
                self.set_alarm(*deadline);
            }
        }
    }

    /// Setting a timer also forgets that it has fired, so it is never read.
    fn set_alarm(&self, deadline: Instant) {
        let it_value = deadline.since_boot.try_into().expect("a deadline is within the kernel's range");
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.alarm, TimerfdTimerFlags::ABSTIME, &once).expect("the timer is open");
    }
}

#[tokio::test]
async fn a_sleeper_wakes_at_its_deadline_though_a_later_one_came_first() {
    let timer = Timer::start();
    let after = |micros| runtime::now() + std::time::Duration::from_micros(micros);
    let _distant = timer.shared.add_sleeper(after(3_600_000_000));
    let sleep = async |micros| {
        let deadline = after(micros);
        timer.sleep_until(deadline).await;
        assert!(runtime::now() >= deadline);
    };
    for _ in 0..20 {
        futures::future::join_all([3000, 1, 200, 200, 20].map(&sleep)).await;
    }
}
