//! The `Adopt` requests that are out for one chunk, and the changes of holders that their replies call for.
//!
//! A disk reads a replica to adopt it, which a busy one may do a minute after it was asked. So a request stays out while
//! the chunk's machine goes on without it, its reply counts whenever it comes, and the disk isn't asked again meanwhile.

use std::collections::{BTreeMap, VecDeque};

use super::evidence::Evidence;
use super::{Adoption, Call, CallId, Step};
use crate::catalog::{DiskNumber, HolderChange, Housekeeping};

pub type Reply = (DiskNumber, Adoption);

#[derive(Default)]
pub struct Adoptions {
    /// Each request, with its reply until that is taken.
    asked: BTreeMap<DiskNumber, (CallId, Option<Adoption>)>,
    unrecorded: VecDeque<Reply>,
    /// The reply whose change of holders is being committed.
    recording: Option<(CallId, Reply)>,
    /// Whether to try a copy that merges the partial replicas. It is set when something has been learned since the last try.
    pub should_try_merge: bool,
}

impl Adoptions {
    /// Sends a request, unless one is out to the same disk.
    pub fn ask(&mut self, disk: DiskNumber, evidence: &Evidence, step: &mut Step) {
        self.asked.entry(disk).or_insert_with(|| (step.call(Call::Adopt(evidence.chunk, disk)), None));
    }

    pub fn asked_disks(&self) -> impl Iterator<Item = DiskNumber> {
        self.asked.keys().copied()
    }

    pub fn calls(&self) -> impl Iterator<Item = CallId> {
        let unanswered = self.asked.values().filter(|(_, reply)| reply.is_none()).map(|(call, _)| *call);
        unanswered.chain(self.recording.map(|(call, _)| call))
    }

    /// Ignores the reply of a disk whose replica is about to change.
    pub fn cancel(&mut self, disk: DiskNumber, step: &mut Step) {
        step.cancel(self.asked.remove(&disk).filter(|(_, reply)| reply.is_none()).map(|(call, _)| call));
    }

    pub fn handle_reply(&mut self, call: CallId, adoption: Adoption) {
        if let Some((_, reply)) = self.asked.values_mut().find(|(own, _)| *own == call) {
            *reply = Some(adoption);
        }
    }

    pub fn take_reply(&mut self) -> Option<Reply> {
        let reply = self.asked.iter().find_map(|(disk, (_, reply))| Some((*disk, (*reply)?)))?;
        self.asked.remove(&reply.0);
        Some(reply)
    }

    /// Holders go first, so that a new holder never replaces one that has replied.
    pub fn queue_for_recording(&mut self, mut replies: Vec<Reply>, evidence: &Evidence) {
        replies.sort_by_key(|(disk, _)| !evidence.is_holder(*disk));
        self.unrecorded.extend(replies);
    }

    /// Returns whether every queued reply has been dealt with. A replica that missed the seal but matches it becomes a holder,
    /// and a holder that doesn't match is removed.
    pub fn record(&mut self, evidence: &mut Evidence, step: &mut Step) -> bool {
        while self.recording.is_none()
            && let Some(reply @ (disk, adoption)) = self.unrecorded.pop_front()
        {
            if adoption == Adoption::Silent {
                evidence.answered.remove(&disk);
            } else {
                evidence.answered.insert(disk);
            }
            if evidence.refresh(step.cx.catalog).is_none() || evidence.confirmed.len() == 3 {
                self.unrecorded.clear();
                break;
            }
            let (handle, version) = (evidence.chunk.handle, evidence.chunk.row.version);
            let change = match (adoption, evidence.is_holder(disk)) {
                (Adoption::Has(receipt), false) => {
                    runtime::cover("a late replica matched its seal");
                    let replaces = evidence.holder_replaced_by(disk, step.cx);
                    HolderChange::Add { handle, version, receipt, replaces }
                }
                (Adoption::Lacks(_), true) => {
                    runtime::cover("a holder lost a chunk between its report and the seal");
                    HolderChange::Remove { handle, version, disk }
                }
                _ => {
                    self.believe(reply, evidence);
                    continue;
                }
            };
            self.recording =
                Some((step.call(Call::Propose(Housekeeping::ChangeHolders(vec![change]))), reply));
        }
        self.recording.is_none()
    }

    pub fn handle_recorded(&mut self, is_committed: bool, evidence: &mut Evidence) {
        let (_, reply) = self.recording.take().expect("a chunk proposes nothing but its replies");
        if is_committed {
            self.believe(reply, evidence);
        }
    }

    fn believe(&mut self, (disk, adoption): Reply, evidence: &mut Evidence) {
        match adoption {
            Adoption::Has(_) => evidence.confirm(disk),
            Adoption::Lacks(receipt) => {
                evidence.lacking.insert(disk, receipt.incarnation);
                self.should_try_merge = true;
            }
            Adoption::Refused | Adoption::Silent => {}
        }
    }
}
