//! The simulation's true time, and its queue of future events. There is no tick: time jumps from one event to the next.

use std::collections::BTreeMap;
use std::mem;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Waker;
use std::time::Duration;

use parking_lot::Mutex;

use crate::random::{Random, mix};

pub(crate) struct Timeline {
    pub random: Random,
    now_ns: AtomicU64,
    trace: AtomicU64,
    queue: Mutex<EventQueue>,
}

#[derive(Default)]
struct EventQueue {
    events: BTreeMap<EventId, Event>,
    scheduled: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct EventId {
    at_ns: u64,
    serial: u64,
}

pub(crate) enum Event {
    Wake(Waker),
    Call(Box<dyn FnOnce() + Send>),
}

impl Timeline {
    pub fn new(seed: u64) -> Self {
        Self { random: Random::new(seed), now_ns: 0.into(), trace: 0.into(), queue: Mutex::default() }
    }

    pub fn now(&self) -> Duration {
        Duration::from_nanos(self.now_ns.load(Relaxed))
    }

    pub fn schedule(&self, at: Duration, event: Event) -> EventId {
        let mut queue = self.queue.lock();
        queue.scheduled += 1;
        let event_id =
            EventId { at_ns: at.as_nanos().try_into().unwrap_or(u64::MAX), serial: queue.scheduled };
        queue.events.insert(event_id, event);
        event_id
    }

    pub fn call_at(&self, at: Duration, call: impl FnOnce() + Send + 'static) {
        self.schedule(at, Event::Call(Box::new(call)));
    }

    pub fn cancel(&self, event_id: EventId) {
        let _event = self.queue.lock().events.remove(&event_id);
    }

    /// Lets `time` go by, and all that is due in it happen.
    pub fn advance(&self, time: Duration) {
        self.advance_to(self.now_ns.load(Relaxed) + time.as_nanos() as u64);
    }

    /// Jumps to the next event. False if there is none.
    pub fn skip_ahead(&self) -> bool {
        let next = self.queue.lock().events.first_key_value().map(|(next, _)| next.at_ns);
        next.filter(|&at_ns| at_ns < u64::MAX).map(|at_ns| self.advance_to(at_ns)).is_some()
    }

    fn advance_to(&self, now_ns: u64) {
        self.now_ns.store(now_ns.max(self.now_ns.load(Relaxed)), Relaxed);
        while let Some(event) = self.take_due(now_ns) {
            match event {
                Event::Wake(waker) => waker.wake(),
                Event::Call(call) => call(),
            }
        }
    }

    fn take_due(&self, now_ns: u64) -> Option<Event> {
        let mut queue = self.queue.lock();
        queue.events.first_entry().filter(|next| next.key().at_ns <= now_ns).map(|next| next.remove())
    }

    pub fn clear(&self) {
        let _events = mem::take(&mut self.queue.lock().events);
    }

    /// Folds something that happened into the trace.
    pub fn add_to_trace(&self, what: u64) {
        self.trace.store(mix(self.trace() ^ what).wrapping_add(self.now_ns.load(Relaxed)), Relaxed);
    }

    pub fn trace(&self) -> u64 {
        self.trace.load(Relaxed)
    }
}
