//! Raising the disks' stamps, and keeping a disk out of seals until the catalog has checked its stamp (S10).

use std::time::Duration;

use parking_lot::Mutex;
use protocol::level::Feature;
use protocol::messages::heartbeat::{DiskHealth, Heartbeat, HeartbeatReply};
use protocol::{DiskId, Refusal};

use crate::disks::Disks;

/// How often a disk that has no lease is stamped. Until a new lease's first stamp is in the catalog, an image can be this
/// old and not be known for one.
const IDLE_INTERVAL: Duration = Duration::from_secs(30);

/// The disks that this process has registered, and that the catalog therefore knows for old images or not.
#[derive(Default)]
pub(crate) struct CheckedDisks(Mutex<Vec<DiskId>>);

impl CheckedDisks {
    pub fn set(&self, disks: Vec<DiskId>) {
        *self.0.lock() = disks;
    }

    /// A disk that fails this must not say where a replica ends.
    pub fn require(&self, disk: DiskId) -> Result<(), Refusal> {
        let unchecked = || Refusal::Unavailable(format!("disk {disk} has yet to be registered"));
        self.0.lock().contains(&disk).then_some(()).ok_or_else(unchecked)
    }
}

/// Stamps the disks that worked when `heartbeat` was sent. A failed one may have been forgotten, and so left unchecked.
pub(crate) fn raise(disks: &Disks, heartbeat: &Heartbeat, reply: &HeartbeatReply) {
    let working = heartbeat.disks.iter().filter(|report| report.health != DiskHealth::Failed);
    let drivers = working.filter_map(|report| disks.driver(report.disk).ok());
    // A disk's format rises a moment after its server's level, and the old format has no stamp.
    for driver in drivers.filter(|driver| driver.store.level().has(Feature::DiskAges)) {
        // That is every routine heartbeat, and few of those that only fetch a lease.
        let interval =
            if driver.with(|shard| shard.has_leases()) { reply.interval / 2 } else { IDLE_INTERVAL };
        driver.store.raise_stamp(reply.log_position.index, interval);
    }
}
