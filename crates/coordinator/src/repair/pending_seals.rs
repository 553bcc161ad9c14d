//! The seals that are being finalized, and which of them somebody is waiting for (S13).

use std::collections::BTreeMap;

use protocol::LeaseId;
use tokio::sync::watch;

use crate::catalog::Catalog;

/// The leases whose seals are being finalized.
#[derive(Default)]
pub struct PendingSeals(BTreeMap<LeaseId, PendingSeal>);

#[derive(Default)]
struct PendingSeal {
    /// Why its last attempt failed.
    stuck_reason: Option<String>,
    is_awaited: watch::Sender<bool>,
}

impl PendingSeals {
    /// Returns whether the seal is new, and so needs a task.
    pub fn begin(&mut self, lease: LeaseId) -> bool {
        let is_new = !self.0.contains_key(&lease);
        self.0.entry(lease).or_default();
        is_new
    }

    pub fn end(&mut self, lease: LeaseId) {
        self.0.remove(&lease);
    }

    pub fn note_awaited(&mut self, lease: LeaseId) {
        self.0[&lease].is_awaited.send_if_modified(|is_awaited| !std::mem::replace(is_awaited, true));
    }

    pub fn is_awaited(&self, lease: LeaseId) -> bool {
        self.0.get(&lease).is_some_and(|seal| *seal.is_awaited.borrow())
    }

    pub fn until_awaited(&self, lease: LeaseId) -> impl Future<Output = ()> + use<> {
        let mut is_awaited = self.0[&lease].is_awaited.subscribe();
        async move { _ = is_awaited.wait_for(|is_awaited| *is_awaited).await }
    }

    pub fn note_stuck(&mut self, lease: LeaseId, reason: Option<String>) {
        self.0.entry(lease).or_default().stuck_reason = reason;
    }

    /// A seal that a trim or a purge has ended is held up by nothing, though its task may have yet to notice.
    pub fn stuck_reasons<'a>(&'a self, catalog: &'a Catalog) -> impl Iterator<Item = &'a String> {
        let current = self.0.iter().filter(|(lease, _)| catalog.provisional(**lease).is_some());
        current.filter_map(|(_, seal)| seal.stuck_reason.as_ref())
    }
}
