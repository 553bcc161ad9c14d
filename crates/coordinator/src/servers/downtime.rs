//! How long each server has been down, kept in the catalog so that grace periods outlast elections.
//!
//! It is counted in the cluster's [`Uptime`], which stands still while there is no leader.

use std::time::Duration;

use runtime::Instant;

use super::{ServerRegistry, ServerState};
use crate::catalog::{Catalog, ServerNumber, Uptime};

/// A server is recorded as down after this many heartbeat intervals, which is before it is missing, so that even a
/// leader that lasts a few seconds has something to pass on.
const INTERVALS_BEFORE_RECORDING: u32 = 2;

impl ServerState {
    /// How long no leader has heard from the server.
    pub fn silence(&self, now: Instant) -> Duration {
        self.last_heard.map_or(self.inherited_silence + (now - self.known_since), |heard| now - heard)
    }

    /// Whether the server was already silent under an earlier leader, and has been ever since.
    pub fn was_down_before_election(&self) -> bool {
        self.last_heard.is_none() && !self.inherited_silence.is_zero()
    }
}

impl ServerRegistry {
    pub(super) fn inherit_downtime(&mut self, catalog: &Catalog) {
        for (number, since) in catalog.down_since() {
            if let Some(state) = self.states.get_mut(number) {
                state.inherited_silence = catalog.uptime().since(*since).unwrap_or_default();
            }
        }
    }

    /// How the catalog's record of who is down has to change.
    ///
    /// When most servers are silent, and too few are left to hold a chunk, the cluster is being stopped or this leader is
    /// cut off. That counts as no server's downtime, or the next leader would copy the chunks of whichever servers came back last.
    pub fn downtime_changes(
        &self,
        catalog: &Catalog,
        now: Instant,
        uptime: Uptime,
    ) -> Vec<(ServerNumber, Option<Uptime>)> {
        let threshold = INTERVALS_BEFORE_RECORDING * self.config.heartbeat_interval;
        let is_silent = |state: &ServerState| state.downtime(now) > threshold;
        let are_nearly_all = |holds: &dyn Fn(&ServerState) -> bool| {
            let others = self.states.values().filter(|state| !holds(state)).count();
            others < 3 && 2 * others < self.states.keys().count()
        };
        let is_outage = are_nearly_all(&|state| state.missing);
        let has_ended = |number: &&ServerNumber| {
            is_outage || self.states.get(number).is_none_or(|it| it.last_heard.is_some() && !is_silent(it))
        };
        let mut changes: Vec<_> =
            catalog.down_since().keys().filter(has_ended).map(|number| (*number, None)).collect();
        if !are_nearly_all(&is_silent) {
            let unrecorded = self
                .states()
                .filter(|(number, it)| is_silent(it) && !catalog.down_since().contains_key(number));
            changes.extend(
                unrecorded
                    .map(|(number, it)| (number, Some(Uptime(uptime.0.saturating_sub(it.downtime(now)))))),
            );
        }
        changes
    }
}
