//! Excluding from placement, with back-off, the servers that leases keep failing with.

use std::time::Duration;

use runtime::Instant;

use super::{ServerRegistry, ServerState};
use crate::Config;
use crate::catalog::{DiskNumber, ServerNumber};
use crate::failure_streak::FailureStreak;

/// A server that is never the suspect is excluded from its third failed lease in a row.
const FAILURES_TOLERATED: u32 = 2;

#[derive(Clone, Copy, Default)]
pub struct FailureHistory {
    /// Leases that failed with this server in them, since it was last in one that worked.
    pub failures: FailureStreak,
    /// Those in which it was the suspect. A slow disk's leases work too, so only time resets this count.
    as_suspect: FailureStreak,
}

impl ServerRegistry {
    /// Counts a failed lease against all three of its servers, since the fault may be the reporter's, or lie
    /// between them. Leases that fail together count once. `replicas` says of each server whether it is the suspect.
    pub fn penalize(&mut self, replicas: &[(ServerNumber, bool)], granted: Instant, now: Instant) {
        for &(number, is_suspect) in replicas {
            let Some(state) = self.states.get_mut(&number) else { continue };
            let mut exclude = |streak: &mut FailureStreak, tolerated| {
                if streak.last_failure().is_none_or(|last| last <= granted) {
                    streak.record(now, &self.config);
                    state.excluded_until =
                        state.excluded_until.max(now + streak.delay(tolerated, &self.config));
                }
            };
            exclude(&mut state.history.failures, FAILURES_TOLERATED);
            if is_suspect {
                exclude(&mut state.history.as_suspect, 0);
            }
            let is_newly_suspected = is_suspect && !state.suspected && !state.in_failed_rack;
            state.suspected |= is_suspect;
            if is_suspect {
                self.doubt_reach(number);
            }
            self.update_eligibility(number, now);
            if is_newly_suspected {
                self.suspect_rack_of(number, now);
            }
        }
        // An excluded server is a spare too, and a better one than a suspect that hasn't been heard from.
        if self.copysets.len() < 3 && self.copysets.len() + self.excluded.len() <= 3 {
            self.suspect_most_failed(replicas, now);
        }
    }

    /// With no server to spare, leaving out the suspect puts both of the others in the next lease, however often one
    /// of them has falsely reported its peers. So the one that has failed the most leases in a row is left out instead.
    fn suspect_most_failed(&mut self, replicas: &[(ServerNumber, bool)], now: Instant) {
        let streak =
            |number| Some((self.states.get(&number)?.history.failures.count(now, &self.config), number));
        let mut streaks: Vec<_> = replicas.iter().filter_map(|(number, _)| streak(*number)).collect();
        streaks.sort_unstable();
        let [.., (next_longest, _), (longest, most_failed)] = streaks[..] else { return };
        if longest <= FAILURES_TOLERATED.max(next_longest) {
            return;
        }
        for &(number, _) in
            replicas.iter().filter(|(number, is_suspect)| *is_suspect || *number == most_failed)
        {
            if let Some(state) = self.states.get_mut(&number) {
                state.suspected = number == most_failed;
                self.update_eligibility(number, now);
            }
        }
    }

    /// Nobody reports a dead server that holds no lease, and being idle it would be the first choice for the next.
    /// So when two of a rack are suspected at once, the rest are excluded until their next heartbeats.
    fn suspect_rack_of(&mut self, suspect: ServerNumber, now: Instant) {
        let rack = self.states[&suspect].server.rack.clone();
        let rack_servers: Vec<_> =
            self.states.iter().filter(|(_, state)| state.server.rack == rack).collect();
        let suspected_count =
            rack_servers.iter().filter(|(_, state)| state.suspected && !state.missing).count();
        // New chunks must still be able to span two racks.
        if suspected_count < 2 || self.copysets.racks() <= 2 {
            return;
        }
        runtime::cover("a whole rack is suspected");
        for number in rack_servers.into_iter().map(|(number, _)| *number).collect::<Vec<_>>() {
            self.states.get_mut(&number).expect("it was just listed").in_failed_rack = true;
            self.update_eligibility(number, now);
        }
    }

    /// Resets the failure count of a disk's server, given that one of the disk's leases has committed appends since
    /// `since`. Otherwise, in a small cluster that loses a server now and then, all its peers would end up excluded.
    pub(super) fn reset_failures(&mut self, disk: DiskNumber, since: Instant) {
        if let Some(state) = self.disk_entries.get(&disk).and_then(|entry| self.states.get_mut(&entry.server))
            && state.history.failures.last_failure().is_some_and(|last| last < since)
        {
            state.history.failures = FailureStreak::default();
        }
    }

    /// How long the servers of these disks have to acknowledge a lease. It doubles, up to eightfold, each time that one
    /// of them is suspected.
    pub fn notify_timeout(&self, disks: &[DiskNumber], now: Instant) -> Duration {
        let states = disks.iter().filter_map(|disk| self.states.get(&self.disk_entries.get(disk)?.server));
        let count = states.map(|state| state.history.as_suspect.count(now, &self.config)).max();
        self.config.notify_timeout * (1 << count.unwrap_or(0).min(3))
    }
}

impl ServerState {
    /// `None` unless the server had lately been suspected when a lease was `granted`. Otherwise the time until which
    /// its silence doesn't end that lease.
    pub fn backoff_end(&self, granted: Instant, config: &Config) -> Option<Instant> {
        let streak = &self.history.as_suspect;
        let last =
            streak.last_failure().filter(|last| *last < granted && streak.count(granted, config) > 0)?;
        Some((last + streak.delay(0, config)).min(granted + config.heartbeat_timeout))
    }
}
