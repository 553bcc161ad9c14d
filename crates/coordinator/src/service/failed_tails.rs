//! Keeping the replicas of failed leases' last chunks for a while after retention has dropped them (V5).
//!
//! Readers no longer see those chunks, and retention goes on beyond them, but a late writer can still be told whether its records
//! were stored. Only this leader knows of them, so the next one's audits discard them.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use protocol::messages::chunkserver_control::Discard;
use protocol::{Addr, ChunkIndex, FileId, Handle, LeaseId, Offset};

use super::Leader;
use super::retention_holds::{Look, SeenRule};
use crate::catalog::{Answer, Catalog, DiskNumber, FailedTail, StoredChunk};
use crate::repair::chunkserver_calls;

#[derive(Default)]
pub struct FailedTails(Mutex<BTreeMap<LeaseId, KeptTail>>);

struct KeptTail {
    tail: FailedTail,
    seen: SeenRule,
    /// The requests that were held back.
    discards: Vec<(Addr, Discard)>,
}

impl FailedTails {
    /// Takes the tails' replicas out of a trim's requests to discard.
    pub(super) fn withhold(&self, answer: Answer) -> Answer {
        let Answer::Discard(mut discards) = answer else { return answer };
        let mut tails = self.0.lock();
        for (addr, discard) in &mut discards {
            for replica @ (handle, _) in std::mem::take(&mut discard.replicas) {
                let has_it = |kept: &&mut KeptTail| kept.tail.chunks.iter().any(|it| it.handle == handle);
                let Some(kept) = tails.get_mut(&handle.lease).filter(has_it) else {
                    discard.replicas.push(replica);
                    continue;
                };
                match kept.discards.iter_mut().find(|(_, held)| held.disk == discard.disk) {
                    Some((_, held)) => held.replicas.push(replica),
                    None => {
                        let held = Discard { replicas: vec![replica], pieces: Vec::new().into(), ..*discard };
                        kept.discards.push((addr.clone(), held));
                    }
                }
            }
        }
        discards.retain(|(_, discard)| !discard.replicas.is_empty() || !discard.pieces.is_empty());
        Answer::Discard(discards)
    }

    /// Whether an audit is to leave a replica for now, since it will be discarded later.
    pub fn is_withheld(&self, catalog: &Catalog, disk: DiskNumber, handle: Handle) -> bool {
        let id = catalog.holder(disk).map(|holder| holder.disk);
        let has_it =
            |(_, held): &(_, Discard)| Some(held.disk) == id && held.replicas.iter().any(|it| it.0 == handle);
        self.0.lock().get(&handle.lease).is_some_and(|kept| kept.discards.iter().any(has_it))
    }

    /// A lease's chunks, if all of them from `bound` on have been kept.
    pub(super) fn chunks_from(&self, lease: LeaseId, bound: Offset) -> Option<Vec<StoredChunk>> {
        self.0.lock().get(&lease).filter(|kept| kept.tail.start <= bound).map(|kept| kept.tail.chunks.clone())
    }
}

impl Leader {
    /// Notes the tails that these steps of retention are about to drop.
    pub(super) fn keep_failed_tails(&self, catalog: &Catalog, cuts: &[(FileId, ChunkIndex)]) {
        for &(file, cut) in cuts {
            for tail in catalog.failed_tails_below(file, cut, self.clock.uptime()) {
                let (lease, seen) = (tail.lease, SeenRule::of(file, catalog));
                self.failed_tails.0.lock().insert(lease, KeptTail { tail, seen, discards: Vec::new() });
            }
        }
    }

    /// Like any hold, a tail goes early if space is short or an operator sets a rule. It also goes with its file.
    pub(super) async fn discard_failed_tails(self: &Arc<Self>, Look { catalog, now, has_space }: Look<'_>) {
        let mut discards = Vec::new();
        self.failed_tails.0.lock().retain(|&LeaseId { file, .. }, kept| {
            let is_needed = now < kept.tail.needed_until && catalog.live_file(file).is_ok();
            let stays = is_needed && has_space && kept.seen.stands(file, catalog);
            if !stays {
                discards.append(&mut kept.discards);
            }
            stays
        });
        chunkserver_calls::send_discards(self, Answer::Discard(discards), self.config.repair.request_timeout)
            .await;
    }
}
