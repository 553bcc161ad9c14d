//! Batching the stamps that disks report, so that the whole cluster shares a few entries of the log each second (S10).

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use protocol::level::Added;
use protocol::messages::heartbeat::{DiskReport, Stamp};
use tokio::sync::Notify;

use super::Leader;
use crate::catalog::{Catalog, Command, DiskNumber};

const BATCHES_PER_HEARTBEAT: u32 = 4;
/// Keeps an entry of the log small, so that no seal waits long behind it.
const STAMPS_PER_ENTRY: usize = 8192;

#[derive(Default)]
pub struct StampQueue {
    waiting: Mutex<BTreeMap<DiskNumber, Stamp>>,
    arrived: Notify,
}

impl StampQueue {
    pub fn handle_reports(&self, catalog: &Catalog, reports: &[DiskReport]) {
        for report in reports {
            if let Some(disk) = catalog.disk_number(report.disk)
                && *report.stamp > catalog.stamp_of(disk)
            {
                self.waiting.lock().insert(disk, *report.stamp);
                self.arrived.notify_one();
            }
        }
    }
}

impl Leader {
    /// A batch that fails isn't retried, since the next heartbeats report its stamps again.
    pub(super) async fn record_stamps(self: Arc<Self>) {
        loop {
            self.stamps.arrived.notified().await;
            let waiting = Vec::from_iter(std::mem::take(&mut *self.stamps.waiting.lock()));
            for stamps in waiting.chunks(STAMPS_PER_ENTRY) {
                let _ = self.propose(Command::RecordStamps(Added, stamps.to_vec())).await;
            }
            runtime::sleep(self.config.heartbeat_interval / BATCHES_PER_HEARTBEAT).await;
        }
    }
}
