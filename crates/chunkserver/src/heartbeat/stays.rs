//! Keeping this server's leases live while the coordinators have no leader, as when they have all restarted (S3).

use std::sync::Arc;
use std::time::Duration;

use protocol::level::Feature;
use runtime::Instant;

use crate::driver::now;
use crate::server::Server;

/// How long a server that has no live lease waits before it looks again.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

/// The last renewal of all this server's leases.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LastRenewal {
    pub asked: Instant,
    pub lease_duration: Duration,
}

/// A server asks for stays once its leases have gone unrenewed for a third of their duration, which no ordinary election takes.
pub(crate) async fn run(server: Arc<Server>) {
    loop {
        let last = *server.heartbeat.last_renewal.lock();
        let Some(last) = last.filter(|it| it.asked.elapsed() < it.lease_duration) else {
            runtime::sleep(IDLE_INTERVAL).await;
            continue;
        };
        let due = last.asked + last.lease_duration / 3;
        if runtime::now() < due {
            runtime::sleep_until(due).await;
        } else if !extend_leases(&server, last.lease_duration).await {
            runtime::sleep(runtime::jitter(last.lease_duration / 20)).await;
        }
    }
}

async fn extend_leases(server: &Server, lease_duration: Duration) -> bool {
    let (as_primary, _) = server.leases.count_replicas();
    if as_primary == 0 || !server.identity.level().has(Feature::Stays) {
        return false;
    }
    let Some(asked) = server.coordinators.ask_for_stays(&server.heartbeat.members()).await else {
        return false;
    };
    runtime::cover("a quorum of stays keeps leases live");
    let live_until = replication::Instant((asked + lease_duration).since_boot);
    for driver in server.disks.drivers() {
        driver.with(|shard| shard.handle_stays(live_until, now()));
    }
    server.heartbeat.note_renewal(LastRenewal { asked, lease_duration });
    true
}
