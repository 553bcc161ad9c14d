//! Having the verdicts reached that trims are waiting for, and naming those that take long (W8).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::housekeeping::{Keep, RetentionInfo};
use protocol::{FileId, Refusal};
use runtime::Instant;

use super::Leader;
use super::alarms::describe_first_few;
use crate::catalog::{Catalog, TrimHold};

/// A trim waits this long at a time. The judging goes on without it.
const JUDGING_TIMEOUT: Duration = Duration::from_millis(500);
const NOTICE_DELAY: Duration = Duration::from_secs(60);

/// Why each file's retention is waiting.
#[derive(Default)]
pub struct HeldTrims {
    /// For the sake of resends, and since when.
    for_resends: Mutex<BTreeMap<FileId, (Instant, TrimHold)>>,
    for_readers: Mutex<BTreeMap<FileId, String>>,
}

impl HeldTrims {
    /// Takes all the holds that a cycle of retention has met.
    pub fn replace(&self, holds: &BTreeMap<FileId, TrimHold>, for_readers: BTreeMap<FileId, String>) {
        *self.for_readers.lock() = for_readers;
        let mut held = self.for_resends.lock();
        let since = |file| held.get(file).map_or(runtime::now(), |(since, _)| *since);
        *held = holds.iter().map(|(file, hold)| (*file, (since(file), hold.clone()))).collect();
    }

    /// A sentence for each of the first few files at or beneath `top` whose retention is being held.
    pub fn notices(&self, catalog: &Catalog, top: FileId) -> Vec<String> {
        let mut reasons = self.for_readers.lock().clone();
        for (file, (since, hold)) in self.for_resends.lock().iter() {
            if since.elapsed() >= NOTICE_DELAY {
                reasons.insert(
                    *file,
                    format!("has waited {} s, since {}", since.elapsed().as_secs(), describe(hold)),
                );
            }
        }
        let sentence =
            |(file, reason)| format!("{}{} {reason}", RetentionInfo::HOLD_PREFIX, catalog.path_of(file));
        let within = reasons.into_iter().filter(|(file, _)| catalog.is_within(*file, top));
        describe_first_few(within, sentence, "files whose retention is waiting")
    }
}

pub fn describe(hold: &TrimHold) -> String {
    let resends = match hold {
        TrimHold::Window(lease) => format!("in lease {lease}"),
        TrimHold::OldResends(offsets) => format!("from offset {} to {}", offsets.start, offsets.end),
        TrimHold::Failovers => {
            return "its leases have failed one after another, and their chunks go together unless space is short; \
                    `tallyfs trim` can drop them sooner"
                .to_owned();
        }
    };
    format!(
        "the records that were resent {resends} have yet to be compared with their first copies; if that lasts, start or \
         forget the servers that `tallyfs status` names, or risk losing those records with `tallyfs trim --before OFFSET --force`"
    )
}

impl Leader {
    /// Whatever isn't judged in time makes the trim keep more, and the judging goes on for the next.
    pub(super) async fn judge_for_preview(self: &Arc<Self>, file: FileId, keep: Keep) -> Result<(), Refusal> {
        let (deadline, now) = (runtime::now() + 2 * JUDGING_TIMEOUT, self.clock.uptime());
        while let Some(hold) = self.query(move |catalog| catalog.hold_of_request(file, keep, now)).await?
            && runtime::now() < deadline
            && self.judge_for_trim(file, &hold).await
        {}
        Ok(())
    }

    /// Returns whether the trim should be tried again at once. A window is judged unasked, as soon as it can be.
    pub(super) async fn judge_for_trim(self: &Arc<Self>, file: FileId, hold: &TrimHold) -> bool {
        let TrimHold::OldResends(offsets) = hold else { return false };
        matches!(runtime::timeout(JUDGING_TIMEOUT, self.judge(file, offsets.clone())).await, Ok(Ok(())))
    }
}
