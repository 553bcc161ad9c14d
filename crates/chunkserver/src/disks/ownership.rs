//! Decides whether a disk is our cluster's while it opens, before its log or its replicas are touched.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use futures::future::BoxFuture;
use protocol::{Addr, ClusterId};
use rpc::Identity;
use tokio::sync::watch;

use crate::heartbeat::task::await_cluster_id;

/// Most starts have read every disk's identity by then, and so make no call.
const ASKING_DELAY: Duration = Duration::from_millis(100);

pub(super) struct Ownership {
    coordinators: Vec<Addr>,
    identity: Identity,
    /// The cluster that each of the server's directories has named, if it has.
    named: watch::Sender<BTreeMap<PathBuf, Option<ClusterId>>>,
    confirmed: OnceLock<ClusterId>,
}

impl Ownership {
    pub fn new(dirs: &[PathBuf], coordinators: Vec<Addr>, identity: Identity) -> Self {
        let named = watch::Sender::new(dirs.iter().map(|dir| (dir.clone(), None)).collect());
        Self { coordinators, identity, named, confirmed: OnceLock::new() }
    }

    /// The cluster that both a disk and a coordinator have named.
    pub fn confirmed(&self) -> Option<ClusterId> {
        self.confirmed.get().copied()
    }

    /// Whether a disk has named a cluster, and neither all the other disks nor a coordinator have named the same.
    pub fn is_in_doubt(&self) -> bool {
        let named = self.named.borrow();
        let Some(first) = named.values().flatten().next() else { return false };
        self.confirmed().is_none() && named.values().any(|it| *it != Some(*first))
    }
}

impl store::Owner for Ownership {
    /// A plain restart needs no coordinator, since every disk names the same cluster. Beside a disk that is slow, broken or
    /// blank, the others may all be foreign.
    fn cluster(&self, dir: &Path, of_disk: ClusterId, must_be_sure: bool) -> BoxFuture<'_, ClusterId> {
        self.named.send_modify(|named| _ = named.insert(dir.to_owned(), Some(of_disk)));
        Box::pin(async move {
            let joined = self.identity.cluster().filter(|joined| *joined == of_disk && !must_be_sure);
            if let Some(known) = self.confirmed.get().copied().or(joined) {
                return known;
            }
            let mut named = self.named.subscribe();
            let agreeing =
                async { drop(named.wait_for(|all| all.values().all(|it| *it == Some(of_disk))).await) };
            let asking = async {
                runtime::sleep(ASKING_DELAY).await;
                await_cluster_id(&self.coordinators, &self.identity, of_disk).await
            };
            tokio::select! {
                biased;
                () = agreeing, if !must_be_sure => of_disk,
                cluster = asking => if cluster == of_disk { *self.confirmed.get_or_init(|| cluster) } else { cluster },
            }
        })
    }
}
