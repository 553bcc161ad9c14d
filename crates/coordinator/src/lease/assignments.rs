//! What a heartbeat reply says of a server's leases: only what has changed since the last reply that the server applied.

use protocol::messages::heartbeat::Heartbeat;
use protocol::{Incarnation, LogPosition};
use rustc_hash::FxHashMap;

use crate::catalog::{AssignmentChanges, AssignmentSet, Catalog, ServerNumber};

/// The last reply to each server. Forgetting one is always safe: the server then gets a whole list.
#[derive(Default)]
pub struct SentAssignments(FxHashMap<ServerNumber, Sent>);

struct Sent {
    incarnation: Incarnation,
    log_position: LogPosition,
    set: AssignmentSet,
}

impl SentAssignments {
    /// Returns the changes for a reply, and the log position that they are since. With `None` they are the whole list.
    ///
    /// A log position names one state of the catalog. So if the server's is that of the last reply, it has exactly the
    /// leases that were sent, and will have exactly those of `catalog` (S1, S10).
    pub fn next_reply(
        &mut self,
        server: ServerNumber,
        heartbeat: &Heartbeat,
        catalog: &Catalog,
    ) -> (Option<LogPosition>, AssignmentChanges) {
        let incarnation = heartbeat.incarnation;
        let sent = Sent {
            incarnation,
            log_position: catalog.log_position(),
            set: catalog.assignment_set(incarnation),
        };
        match self.0.insert(server, sent) {
            Some(last)
                if last.incarnation == incarnation && Some(last.log_position) == heartbeat.leases_as_of =>
            {
                (Some(last.log_position), catalog.assignment_changes(incarnation, &last.set))
            }
            _ => (
                None,
                AssignmentChanges { new_or_changed: catalog.assignments(incarnation), sealed: Vec::new() },
            ),
        }
    }

    pub fn forget(&mut self, server: ServerNumber) {
        self.0.remove(&server);
    }
}
