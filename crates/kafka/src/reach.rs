//! Whether this gateway reaches any chunkserver. One that reaches only the leader would keep clients that it can't serve.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use protocol::Addr;
use protocol::messages::data::Ping;
use rpc::{Credentials, Identity, Pool};

const PING_TIMEOUT: Duration = Duration::from_secs(3);
/// A ping goes with each registration, so this many take six seconds.
const FAILURES_MAX: u32 = 12;

pub struct Reach {
    identity: Identity,
    last_reached: parking_lot::Mutex<Option<(Pool, Addr)>>,
    /// How many pings in a row have failed.
    failures: AtomicU32,
}

impl Reach {
    pub fn new(credentials: Option<Credentials>) -> Arc<Self> {
        let identity = Identity::client().with(credentials);
        Arc::new(Self { identity, last_reached: None.into(), failures: 0.into() })
    }

    /// Pings the server that answered last, or else one that the leader hears from. If it hears from none, no gateway does better.
    pub fn try_server(self: &Arc<Self>, suggested: Option<Addr>) {
        let Some(suggested) = suggested else { return self.failures.store(0, Relaxed) };
        let known = self.last_reached.lock().take();
        let (pool, addr) = known.unwrap_or_else(|| (Pool::new(self.identity.clone()), suggested));
        let reach = self.clone();
        runtime::spawn(async move {
            if pool.call(&addr, &Ping, PING_TIMEOUT).await.is_ok() {
                reach.failures.store(0, Relaxed);
                *reach.last_reached.lock() = Some((pool, addr));
            } else {
                reach.failures.fetch_add(1, Relaxed);
            }
        });
    }

    pub fn is_cut_off(&self) -> bool {
        self.failures.load(Relaxed) >= FAILURES_MAX
    }
}
