//! How many connections a node keeps, counted so that no kind of caller can shut out a more trusted kind.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::Refusal;
use runtime::Instant;
use tokio::sync::Notify;

/// No stranger is put out sooner, so a crowd of honest callers waits its turn rather than failing.
const STRANGERS_TIME: Duration = Duration::from_secs(1);
const LOOK_AGAIN: Duration = Duration::from_millis(5);

/// Connections with a node's or an operator's certificate aren't counted.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Connections that have yet to make a request that takes any right. The oldest makes way for a new one.
    pub strangers: usize,
    /// Those that have made one. Beyond this, requests on new connections are refused.
    pub clients: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { strangers: 4096, clients: 65_536 }
    }
}

pub(crate) struct Door {
    limits: Limits,
    crowd: Mutex<Crowd>,
}

#[derive(Default)]
struct Crowd {
    arrivals: u64,
    /// By order of arrival.
    strangers: BTreeMap<u64, (Instant, Arc<Notify>)>,
    clients: usize,
}

/// One connection's part of the count.
pub(crate) struct Place {
    door: Arc<Door>,
    standing: Standing,
    pub put_out: Arc<Notify>,
}

enum Standing {
    Stranger(u64),
    Client,
    Uncounted,
}

impl Door {
    pub fn new(limits: Limits) -> Arc<Self> {
        Arc::new(Self { limits, crowd: Mutex::default() })
    }

    pub async fn enter(self: &Arc<Self>) -> Place {
        loop {
            match self.try_to_enter(runtime::now()) {
                Some(place) => return place,
                None => runtime::sleep(LOOK_AGAIN).await,
            }
        }
    }

    fn try_to_enter(self: &Arc<Self>, now: Instant) -> Option<Place> {
        let mut crowd = self.crowd.lock();
        if crowd.strangers.len() >= self.limits.strangers {
            let oldest = crowd.strangers.first_entry().filter(|it| now - it.get().0 >= STRANGERS_TIME)?;
            oldest.remove().1.notify_one();
        }
        crowd.arrivals += 1;
        let (number, put_out) = (crowd.arrivals, Arc::new(Notify::new()));
        crowd.strangers.insert(number, (now, put_out.clone()));
        Some(Place { door: self.clone(), standing: Standing::Stranger(number), put_out })
    }
}

impl Place {
    pub fn is_stranger(&self) -> bool {
        matches!(self.standing, Standing::Stranger(_))
    }

    pub fn stay_as_client(&mut self) -> Result<(), Refusal> {
        let Standing::Stranger(number) = self.standing else { return Ok(()) };
        let mut crowd = self.door.crowd.lock();
        if crowd.clients >= self.door.limits.clients {
            return Err(Refusal::Unavailable(format!(
                "this node has {} connections already; close some, or raise its --max-connections",
                crowd.clients
            )));
        }
        crowd.strangers.remove(&number);
        crowd.clients += 1;
        self.standing = Standing::Client;
        Ok(())
    }

    pub fn stop_counting(&mut self) {
        match std::mem::replace(&mut self.standing, Standing::Uncounted) {
            Standing::Stranger(number) => _ = self.door.crowd.lock().strangers.remove(&number),
            Standing::Client => self.door.crowd.lock().clients -= 1,
            Standing::Uncounted => {}
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.stop_counting();
    }
}
