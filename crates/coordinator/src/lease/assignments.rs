//! What a heartbeat reply says of a server's leases: only what has changed since the last reply that the server applied.

use protocol::messages::heartbeat::Heartbeat;
use protocol::{Incarnation, LogPosition};
use rustc_hash::FxHashMap;

use crate::catalog::{AssignmentChanges, AssignmentSet, Catalog, ServerNumber};

/// A server that gives up on heartbeats may have several on their way at once.
const REPLIES_KEPT_MAX: usize = 4;

/// For each server, the last reply that it is known to have applied, and then the latest ones. Forgetting any is always
/// safe: the server then gets a whole list.
#[derive(Default)]
pub struct SentAssignments(FxHashMap<ServerNumber, Vec<Sent>>);

struct Sent {
    incarnation: Incarnation,
    log_position: LogPosition,
    set: AssignmentSet,
}

impl SentAssignments {
    /// Returns the changes for a reply, and the log position that they are since. With `None` they are the whole list.
    ///
    /// A log position names one state of the catalog. So if the server's is that of an earlier reply, it has exactly the
    /// leases that were sent then, and will have exactly those of `catalog` (S1, S10).
    pub fn next_reply(
        &mut self,
        server: ServerNumber,
        heartbeat: &Heartbeat,
        catalog: &Catalog,
    ) -> (Option<LogPosition>, AssignmentChanges) {
        let incarnation = heartbeat.incarnation;
        let replies = self.0.entry(server).or_default();
        replies.retain(|it| it.incarnation == incarnation);
        let applied = replies.iter().rposition(|it| Some(it.log_position) == heartbeat.leases_as_of);
        let reply = match applied {
            Some(nth) => {
                replies.drain(..nth);
                (heartbeat.leases_as_of, catalog.assignment_changes(incarnation, &replies[0].set))
            }
            None => (
                None,
                AssignmentChanges { new_or_changed: catalog.assignments(incarnation), sealed: Vec::new() },
            ),
        };
        // A whole list also asks the server to report everything again. If its position is one that the server has
        // already, no later heartbeat can show that it arrived.
        if applied.is_none() && heartbeat.leases_as_of == Some(catalog.log_position()) {
            return reply;
        }
        if replies.len() == REPLIES_KEPT_MAX {
            replies.remove(1);
        }
        let set = catalog.assignment_set(incarnation);
        replies.push(Sent { incarnation, log_position: catalog.log_position(), set });
        reply
    }

    pub fn forget(&mut self, server: ServerNumber) {
        self.0.remove(&server);
    }
}
