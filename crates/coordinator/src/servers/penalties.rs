//! Benching the servers that leases keep failing with, and letting them off again.

use runtime::Instant;

use super::{Fitness, ServerRegistry};
use crate::catalog::{DiskNumber, ServerNumber};
use crate::failure_streak::FailureStreak;

/// A server that is never the accused sits out from its third failed lease in a row.
const FAILURES_FORGIVEN: u32 = 2;

#[derive(Clone, Copy, Default)]
pub struct Conduct {
    /// Leases that failed with this server in them, since it was last in one that worked.
    pub failures: FailureStreak,
    /// Those in which it was the accused. A slow disk's leases work too, so only time wipes these out.
    accusations: FailureStreak,
}

impl ServerRegistry {
    /// Counts a failed lease against all three of its servers, since the fault may be the accuser's, or lie
    /// between them. Leases that fail together count once.
    pub fn penalize(&mut self, replicas: &[(ServerNumber, bool)], granted: Instant, now: Instant) {
        for &(number, suspect) in replicas {
            let Some(state) = self.states.get_mut(&number) else { continue };
            let mut bench = |strikes: &mut FailureStreak, forgiven| {
                if strikes.last().is_none_or(|last| last <= granted) {
                    strikes.strike(now, &self.config);
                    state.benched_until = state.benched_until.max(now + strikes.wait(forgiven, &self.config));
                }
            };
            bench(&mut state.conduct.failures, FAILURES_FORGIVEN);
            if suspect {
                bench(&mut state.conduct.accusations, 0);
            }
            let is_news = suspect && !state.doubted && !state.in_failed_rack;
            state.doubted |= suspect;
            self.review(number, now);
            if is_news {
                self.suspect_rack_of(number, now);
            }
        }
        if self.copysets.len() < 3 {
            self.doubt_common_factor(replicas, now);
        }
    }

    /// With no server to spare, leaving out the accused puts both of the others in the next lease, however often one
    /// of them has falsely accused its peers. So the one that has failed the most leases in a row is left out instead.
    fn doubt_common_factor(&mut self, replicas: &[(ServerNumber, bool)], now: Instant) {
        let streak =
            |number| Some((self.states.get(&number)?.conduct.failures.strikes(now, &self.config), number));
        let mut streaks: Vec<_> = replicas.iter().filter_map(|(number, _)| streak(*number)).collect();
        streaks.sort_unstable();
        let [.., (next_longest, _), (longest, culprit)] = streaks[..] else { return };
        if longest <= FAILURES_FORGIVEN.max(next_longest) {
            return;
        }
        for &(number, _) in replicas.iter().filter(|(number, suspect)| *suspect || *number == culprit) {
            if let Some(state) = self.states.get_mut(&number) {
                state.doubted = number == culprit;
                self.review(number, now);
            }
        }
    }

    /// Nobody accuses a dead server that holds no lease, and being idle it would be the first choice for the next.
    /// So when two of a rack are in doubt at once, the rest sit out until their next heartbeats.
    fn suspect_rack_of(&mut self, suspect: ServerNumber, now: Instant) {
        let rack = self.states[&suspect].server.rack.clone();
        let mates: Vec<_> = self.states.iter().filter(|(_, state)| state.server.rack == rack).collect();
        let in_doubt = mates.iter().filter(|(_, state)| state.doubted && !state.missing).count();
        // New chunks must still be able to span two racks.
        if in_doubt < 2 || self.copysets.racks() <= 2 {
            return;
        }
        runtime::cover("a whole rack is suspected");
        for number in mates.into_iter().map(|(number, _)| *number).collect::<Vec<_>>() {
            self.states.get_mut(&number).expect("it was just listed").in_failed_rack = true;
            self.review(number, now);
        }
    }

    /// A lease with this disk in it has committed appends since `since`. Without this, in a small cluster that
    /// loses a server now and then, everyone would end up benched for having been nearby.
    pub(super) fn acquit(&mut self, disk: DiskNumber, since: Instant) {
        if let Some(state) = self.shelves.get(&disk).and_then(|shelf| self.states.get_mut(&shelf.server))
            && state.conduct.failures.last().is_some_and(|last| last < since)
        {
            state.conduct.failures = FailureStreak::default();
        }
    }

    /// Whether benching this server too would leave a lease nowhere better to go.
    pub fn cannot_spare(&self, number: ServerNumber) -> bool {
        let fit = self.copysets.len();
        self.states.get(&number).is_some_and(|state| state.fitness == Fitness::Fit)
            && (fit <= 3 || 2 * self.benched.len() >= fit)
    }
}
