//! Taking turns at the scans that clients ask for.
//!
//! They take at most half of a disk's time between them, one at a time, and principals get equal shares of it. Callers that are
//! waiting for the same scan share it. None joins a scan that has begun, since it may have missed a later append.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use protocol::messages::coding::CheckedPieces;
use protocol::messages::data::{CHECK_QUEUE_TIMEOUT, Checked};
use protocol::{DiskId, Handle, Refusal};
use rpc::{FairQueue, Principal, WeakMap};
use tokio::sync::SetOnce;

#[derive(Default)]
pub struct CheckQueue {
    pub(super) checks: Waiting<Checked>,
    pub(super) piece_checks: Waiting<Option<CheckedPieces>>,
    pub(super) reports: Waiting<()>,
    pub(super) turns: Mutex<BTreeMap<DiskId, Arc<FairQueue>>>,
}

/// The outcomes of scans that have yet to begin.
type Waiting<T> = WeakMap<(DiskId, Handle), SetOnce<Result<T, Refusal>>>;

impl CheckQueue {
    pub(super) async fn share<T: Clone + Send + Sync + 'static>(
        &self,
        waiting: &Waiting<T>,
        (disk, handle): (DiskId, Handle),
        principal: Principal,
        scan: impl Future<Output = Result<T, Refusal>> + Send + 'static,
    ) -> Result<T, Refusal> {
        let outcome = waiting.get((disk, handle));
        let turns = self.turns.lock().entry(disk).or_insert_with(|| FairQueue::new(1)).clone();
        let mut turn = tokio::select! {
            biased;
            shared = outcome.wait() => return shared.clone(),
            turn = runtime::timeout(CHECK_QUEUE_TIMEOUT, turns.turn(principal)) => turn.map_err(|_| busy())?,
        };
        // The previous scan set its outcome before giving up the turn.
        if let Some(shared) = outcome.get() {
            return shared.clone();
        }
        waiting.remove(&(disk, handle));
        let shared = outcome.clone();
        runtime::spawn(async move {
            let began = runtime::now();
            let _ = shared.set(scan.await);
            turn.charge(began.elapsed());
            runtime::sleep(began.elapsed()).await;
            drop(turn);
        });
        outcome.wait().await.clone()
    }
}

fn busy() -> Refusal {
    Refusal::Unavailable(format!(
        "the disk was busy with other checks for {} s, and they may take only half of its time; try again",
        CHECK_QUEUE_TIMEOUT.as_secs()
    ))
}
