//! Decides whether a disk is our cluster's while it opens, before its log or its replicas are touched.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use protocol::{Addr, ClusterId, DiskId};
use rpc::Identity;

use crate::heartbeat::task::await_cluster_id;

pub(super) struct Ownership {
    coordinators: Vec<Addr>,
    identity: Identity,
    /// The clusters that the disks have named, including those that are still opening.
    named: Mutex<BTreeSet<ClusterId>>,
    confirmed: OnceLock<ClusterId>,
    new_disks: Mutex<BTreeSet<DiskId>>,
}

impl Ownership {
    pub fn new(coordinators: Vec<Addr>, identity: Identity) -> Self {
        Self {
            coordinators,
            identity,
            named: Mutex::default(),
            confirmed: OnceLock::new(),
            new_disks: Mutex::default(),
        }
    }
}

impl store::Owner for Ownership {
    /// A plain restart needs no coordinator: its disks agree, and no log goes to a new device.
    fn cluster(&self, of_disk: ClusterId, must_be_sure: bool) -> BoxFuture<'_, ClusterId> {
        Box::pin(async move {
            if let Some(confirmed) = self.confirmed.get() {
                return *confirmed;
            }
            self.named.lock().extend(self.identity.cluster().into_iter().chain([of_disk]));
            if !must_be_sure && self.named.lock().len() == 1 {
                return of_disk;
            }
            let cluster = await_cluster_id(&self.coordinators, &self.identity).await;
            *self.confirmed.get_or_init(|| cluster)
        })
    }

    fn note_new_disk(&self, disk: DiskId) {
        self.new_disks.lock().insert(disk);
    }

    fn is_new_disk(&self, disk: DiskId) -> bool {
        self.new_disks.lock().contains(&disk)
    }
}
