//! Keeps an order to discard a replica from undoing a later order to hold it (S20).
//!
//! Orders can be delayed for any time, and come from leaders long deposed. So they are put in order here, by
//! the decisions that they cite, and not by when they arrive.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use protocol::{DiskId, Handle, LogIndex};
use tokio::sync::Notify;

type Replica = (DiskId, Handle);

pub struct Claims {
    state: Mutex<State>,
    turn_ended: Notify,
    most_remembered: usize,
}

#[derive(Default)]
struct State {
    /// The newest decision under which each replica was asked for.
    claimed: BTreeMap<Replica, LogIndex>,
    /// The newest claim that has been forgotten. Any replica may have been its subject.
    forgotten: LogIndex,
    busy: BTreeSet<Replica>,
}

impl Claims {
    pub fn new(most_remembered: usize) -> Self {
        Self { state: Mutex::default(), turn_ended: Notify::new(), most_remembered }
    }

    /// Waits until no other order is at work on this replica.
    pub async fn turn(&self, disk: DiskId, handle: Handle) -> Turn<'_> {
        loop {
            let turn_ended = self.turn_ended.notified();
            if self.state.lock().busy.insert((disk, handle)) {
                return Turn { claims: self, replica: (disk, handle) };
            }
            turn_ended.await;
        }
    }
}

/// The sole right to change one replica.
pub struct Turn<'a> {
    claims: &'a Claims,
    replica: Replica,
}

impl Turn<'_> {
    /// Notes that a leader which knew of everything up to `log_position` may come to count on this replica.
    pub fn claim(&self, log_position: LogIndex) {
        let mut state = self.claims.state.lock();
        if state.claimed.len() >= self.claims.most_remembered {
            let newest = std::mem::take(&mut state.claimed).into_values().max();
            state.forgotten = state.forgotten.max(newest.unwrap_or_default());
        }
        let claimed = state.claimed.entry(self.replica).or_default();
        *claimed = log_position.max(*claimed);
    }

    /// An older claim is no obstacle: the catalog turns down what comes of it.
    pub fn may_discard(&self, log_position: LogIndex) -> bool {
        let state = self.claims.state.lock();
        log_position > state.forgotten
            && state.claimed.get(&self.replica).is_none_or(|claimed| log_position > *claimed)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.claims.state.lock().busy.remove(&self.replica);
        self.claims.turn_ended.notify_waiters();
    }
}
