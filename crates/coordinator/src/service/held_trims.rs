//! Having the verdicts reached that trims are waiting for, and naming those that take long (W8).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::housekeeping::Keep;
use protocol::{FileId, Refusal};
use runtime::Instant;

use super::Leader;
use super::alarms::first_few;
use crate::catalog::{Catalog, TrimHold};

/// A trim waits this long at a time. The judging goes on without it.
const JUDGING_TIMEOUT: Duration = Duration::from_millis(500);
const NOTICE_DELAY: Duration = Duration::from_secs(60);

/// Why each file's retention is waiting, and since when.
#[derive(Default)]
pub struct HeldTrims(Mutex<BTreeMap<FileId, (Instant, TrimHold)>>);

impl HeldTrims {
    /// Takes all the holds that a cycle of retention has met.
    pub fn replace(&self, holds: BTreeMap<FileId, TrimHold>) {
        let mut held = self.0.lock();
        let since = |file| held.get(&file).map_or(runtime::now(), |(since, _)| *since);
        *held = holds.into_iter().map(|(file, hold)| (file, (since(file), hold))).collect();
    }

    pub fn notices(&self, catalog: &Catalog) -> Vec<String> {
        let held = self.0.lock();
        let lasting = held.iter().filter(|(file, (since, _))| {
            since.elapsed() >= NOTICE_DELAY && catalog.live_file(**file).is_ok()
        });
        let sentences = lasting.map(|(file, (since, hold))| {
            let waited = since.elapsed().as_secs();
            format!(
                "the retention of {} has waited {waited} s, since {}",
                catalog.path_of(*file),
                describe(hold)
            )
        });
        first_few(sentences, "files whose retention is waiting")
    }
}

pub fn describe(hold: &TrimHold) -> String {
    let resends = match hold {
        TrimHold::Window(lease) => format!("in lease {lease}"),
        TrimHold::OldResends(offsets) => format!("from offset {} to {}", offsets.start, offsets.end),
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
