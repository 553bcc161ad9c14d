//! Tells a group that has been started afresh from one that goes on, for the offsets that nobody committed (K7).

use std::collections::BTreeSet;
use std::sync::Arc;

use super::membership::Membership;

/// The topics that have been cleared of earlier runs' uncommitted offsets. The lock is held while one is cleared.
pub type ClearedTopics = tokio::sync::Mutex<BTreeSet<String>>;

#[derive(Default)]
pub struct Run {
    /// Those that the group had when its offsets were last fetched.
    members: BTreeSet<String>,
    /// An earlier member may be joining again under a new id.
    pub may_go_on: bool,
    /// `None` unless this gateway saw the run begin.
    cleared: Option<Arc<ClearedTopics>>,
}

impl Run {
    pub fn handle_offset_fetch(&mut self, membership: &Membership) -> Option<Arc<ClearedTopics>> {
        let members = membership.members();
        if !members.keys().eq(&self.members) {
            if !std::mem::take(&mut self.may_go_on) && !members.keys().any(|it| self.members.contains(it)) {
                self.cleared = Some(Arc::default());
            }
            self.members = members.keys().cloned().collect();
        }
        self.cleared.clone()
    }
}
