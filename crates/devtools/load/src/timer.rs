//! Sleeping more finely than tokio does.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use runtime::Instant;
use tokio::sync::oneshot;

type Alarm = (Instant, oneshot::Sender<()>);

/// Tokio's timers fire a millisecond or two late. Latency counts from the intended send time, so that would be
/// charged to the system, and is more than a whole append takes. This wakes sleepers from a thread of its own,
/// which ends with the last clone.
#[derive(Clone)]
pub struct Timer {
    alarms: mpsc::Sender<Alarm>,
}

impl Timer {
    pub fn start() -> Self {
        let (alarms, incoming) = mpsc::channel();
        std::thread::spawn(move || ring(&incoming));
        Self { alarms }
    }

    pub async fn sleep_until(&self, deadline: Instant) {
        if deadline > runtime::now() {
            let (bell, rung) = oneshot::channel();
            self.alarms.send((deadline, bell)).expect("the timer's thread outlives its handles");
            _ = rung.await;
        }
    }
}

fn ring(incoming: &mpsc::Receiver<Alarm>) {
    let mut waiting = BTreeMap::<(Instant, u64), oneshot::Sender<()>>::new();
    for serial in 0.. {
        let now = runtime::now();
        while let Some(due) = waiting.first_entry().filter(|first| first.key().0 <= now) {
            _ = due.remove().send(());
        }
        let wait = waiting.keys().next().map_or(Duration::MAX, |first| first.0 - runtime::now());
        match incoming.recv_timeout(wait) {
            Ok((deadline, bell)) => _ = waiting.insert((deadline, serial), bell),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}
